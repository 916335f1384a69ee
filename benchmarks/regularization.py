"""What the link penalty, the split penalty, link pruning and the budgets each contribute."""

import argparse
from collections.abc import Sequence
from dataclasses import replace

import numpy as np
from joblib import Parallel, delayed
from tabulate import tabulate

from benchmarks.settled_cycles import measure_cycles, plan_cycles
from benchmarks.throughput import provision_workload
from benchmarks.workloads import build_workload
from geltrun.model.deployment import Deployment
from geltrun.model.packing import EPSILON_GBPS
from geltrun.model.settings import Mode
from geltrun.solver.problem import FlowSolution
from geltrun.te.planner import Planner
from geltrun.te.planner_settings import PlannerSettings

DEFAULT_WORKLOADS = "peak", "uniform", "half-load"
# Name: (mode, settings, whether links are pruned).
VARIANTS = {
    "lp": (Mode.LP, PlannerSettings(), True),
    "link penalty only": (Mode.REGULARIZED, PlannerSettings(split_penalty=0), True),
    "split penalty only": (Mode.REGULARIZED, PlannerSettings(link_penalty=0), True),
    "regularized": (Mode.REGULARIZED, PlannerSettings(), True),
    "regularized, no pruning": (Mode.REGULARIZED, PlannerSettings(), False),
    "link penalty 0.1": (Mode.REGULARIZED, PlannerSettings(link_penalty=0.1), True),
    "link penalty 0.3": (Mode.REGULARIZED, PlannerSettings(link_penalty=0.3), True),
    "budgeted": (Mode.BUDGETED, PlannerSettings(), True),
}


def compute_disagreement(first: FlowSolution, second: FlowSolution) -> float:
    """Return the fraction of traffic that two solutions on the same paths route differently."""
    paths = first.problem.paths
    first_split, second_split = (
        flow_gbps / (paths.sum_by_demand(flow_gbps) + EPSILON_GBPS)[paths.path_demand]
        for flow_gbps in (first.flow_gbps, second.flow_gbps)
    )
    difference = paths.sum_by_demand(np.abs(first_split - second_split)) / 2
    return float(np.average(difference, weights=first.problem.demand_gbps))


def measure_variant(
    workload: str, variant: str, deployment: Deployment, seed: int, cycle_count: int
) -> dict[str, str]:
    mode, settings, is_pruned = VARIANTS[variant]
    model = deployment.planning_model
    model = replace(model, is_regularized=model.is_regularized | (not is_pruned))
    deployment = replace(deployment, planning_model=model)
    scenario = build_workload(workload, seed, cycle_count, deployment.network.site_slice)
    cycles = list(plan_cycles(scenario, deployment, mode, settings))
    capacity_gbps = scenario.topology.compute_arc_capacity()
    planners = [Planner(deployment.build_controller_config(i), mode, settings) for i in (0, 1)]
    disagreement = [
        compute_disagreement(
            planners[0].solve_network(cycle.estimates[0].demands, capacity_gbps),
            planners[1].solve_network(cycle.estimates[1].demands, capacity_gbps),
        )
        for cycle in cycles
    ]
    return {
        "workload": workload,
        "variant": variant,
        "disagreement": f"{np.mean(disagreement):.2%}",
        **measure_cycles(scenario.topology, cycles),
    }


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="*", default=DEFAULT_WORKLOADS, help="of one network")
    parser.add_argument("--seed", type=int, default=101)
    parser.add_argument("--cycles", type=int, default=16)
    parser.add_argument("--jobs", type=int, default=1)
    arguments = parser.parse_args(argv)
    deployment = provision_workload(arguments.workloads[0], arguments.seed, arguments.jobs)
    rows = Parallel(arguments.jobs)(
        delayed(measure_variant)(workload, variant, deployment, arguments.seed, arguments.cycles)
        for workload in arguments.workloads
        for variant in VARIANTS
    )
    print(f"{deployment.planning_model.is_regularized.mean():.0%} of the arcs are regularized.\n")
    print(tabulate(rows, "keys", "github", disable_numparse=True))


if __name__ == "__main__":
    main()
