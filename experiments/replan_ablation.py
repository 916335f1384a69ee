"""Remove each measure against churn in turn, or add a rejected one, and simulate the workloads."""

import argparse
import tempfile
from contextlib import ExitStack
from pathlib import Path
from unittest.mock import patch

import numpy as np
from joblib import Parallel, delayed
from tabulate import tabulate

from benchmarks.designs import Design
from benchmarks.throughput import describe_costs, run_window
from benchmarks.workloads import build_workload, get_provisioning_workload
from geltrun.te import planner_settings
from geltrun.te.replan_gain import ReplanGain
from geltrun.te.traffic_change import has_traffic_changed


def compare_inputs(policy, estimate, capacity_gbps):
    """Replace the estimated gain by fixed deadbands around the last plan's demand and shares."""
    if job := policy._job:
        matrix_gbps = estimate.demands.to_dense(len(job.matrix_gbps))
        has_changed = has_traffic_changed(job.matrix_gbps[job.sites], matrix_gbps[job.sites])
        excess_gbps = np.abs(capacity_gbps - job.capacity_gbps) - 5e-3 * job.capacity_gbps
        policy._gain = ReplanGain(float(has_changed or excess_gbps @ job.available_share > 0))


def accept_partial_grant(rollout, plan):
    """Send no second plan to a router that got 96% of its allowance in the first."""
    target = rollout.result.routings[plan.headend].allowance
    is_granted = plan.routing.allowance.fraction.sum() >= 0.96 * target.fraction.sum()
    return is_granted and plan.bridge_at_s == rollout._bridge_at_s


SCHEDULER, POLICY = "controller.scheduler", "controller.replan_policy"
NO_PARTIAL_REPLANS = {"controller.planning_job.PARTIAL_FRACTIONS": ()}
# Name: (changes to the planner's settings, replaced attributes under geltrun).
VARIANTS = {
    "default": ({}, {}),
    "fixed deadbands": ({}, {f"{POLICY}.ReplanPolicy.update_gain": compare_inputs}),
    "plan from the first read": ({}, {f"{SCHEDULER}.MAX_DEFERRED_FRACTION": 0.0}),
    "weak proximal term": ({"steady_churn_penalty": 0.0}, {}),
    "no proximal term": ({"churn_penalty": 0.0, "steady_churn_penalty": 0.0}, {}),
    "anchor at the last solution": (
        {"churn_penalty": 0.4},
        {"te.slice_routing.predict_anchor": lambda *_: None} | NO_PARTIAL_REPLANS,
    ),
    "no link penalty": ({"link_penalty": 0.0}, {}),
    "no link or budget penalty": ({"link_penalty": 0.0, "budget_penalty": 0.0}, {}),
    "no margin": ({"margin_deviations": 0.0}, {}),
    "no partial replans": ({}, NO_PARTIAL_REPLANS),
    "no pacing": ({}, {f"{POLICY}.PACED_INTERVAL_S": 0.0}),
    "no memory of idle pairs": ({}, {"te.pairs._IDLE_FRACTION": 0.0}),
    "new backup paths in every plan": ({}, {"te.policy_paths._BACKUP_LIFETIME": 1}),
    "replan cost 0.06 s": ({}, {f"{POLICY}.REPLAN_COST_S": 0.06}),
    "replan cost 1 s": ({}, {f"{POLICY}.REPLAN_COST_S": 1.0}),
    "partial grants": ({}, {"controller.rollout.Rollout._is_final": accept_partial_grant}),
}


def apply_variant(name: str, stack: ExitStack) -> None:
    settings, attributes = VARIANTS[name]
    stack.enter_context(patch.dict(vars(planner_settings.DEFAULT_PLANNER_SETTINGS), settings))
    for target, value in attributes.items():
        stack.enter_context(patch(f"geltrun.{target}", value))


def measure_variant(name: str, workload: str, seed: int, design: Design, deployment: Path) -> dict:
    with ExitStack() as stack:
        apply_variant(name, stack)
        result = run_window(workload, seed, (0, None), design, deployment)
    throughput = f"{result.compute_throughput('offered'):.3%}"
    return {"workload": workload, "variant": name, "of offered": throughput} | describe_costs(
        result
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", nargs="?", default="peak")
    parser.add_argument("--seed", type=int, default=1)
    Design.add_arguments(parser)
    arguments = parser.parse_args()
    if arguments.workers > 1 or arguments.release:
        parser.error("a variant applies only inside one process; use --jobs")
    workload, seed, design = arguments.workload, arguments.seed, Design.from_arguments(arguments)
    with tempfile.TemporaryDirectory(prefix="geltrun-experiment-") as root:
        network = get_provisioning_workload(workload)
        deployment = Path(arguments.deployments or root, f"{network}-{seed}")
        design.provision_scenario(build_workload(network, seed), deployment)
        rows = Parallel(arguments.jobs)(
            delayed(measure_variant)(name, workload, seed, design, deployment) for name in VARIANTS
        )
    print(tabulate(rows, "keys", "github", disable_numparse=True))


if __name__ == "__main__":
    main()
