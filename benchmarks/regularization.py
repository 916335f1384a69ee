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
from geltrun.model.arrays import FloatArray, take_matches
from geltrun.model.deployment import Deployment
from geltrun.model.packing import EPSILON_GBPS
from geltrun.model.settings import Mode
from geltrun.model.traffic import DemandEstimate
from geltrun.solver.compiled_paths import match_paths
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
    "budgeted, no link penalty": (Mode.BUDGETED, PlannerSettings(link_penalty=0), True),
    "budgeted, no churn penalty": (
        Mode.BUDGETED,
        PlannerSettings(churn_penalty=0, steady_churn_penalty=0),
        True,
    ),
    "budgeted, no pruning": (Mode.BUDGETED, PlannerSettings(), False),
    "budgeted, no link or budget penalty": (
        Mode.BUDGETED,
        PlannerSettings(link_penalty=0, budget_penalty=0),
        True,
    ),
}


def compute_disagreement(first: FlowSolution, second: FlowSolution) -> float:
    """Return the fraction of traffic that ``second`` routes otherwise than ``first``."""

    def compute_splits(solution: FlowSolution) -> FloatArray:
        paths, flow_gbps = solution.problem.paths, solution.flow_gbps
        return flow_gbps / (paths.sum_by_demand(flow_gbps) + EPSILON_GBPS)[paths.path_demand]

    paths = first.problem.paths
    other = take_matches(compute_splits(second), match_paths(paths, second.problem.paths), 0.0)
    difference = paths.sum_by_demand(np.maximum(compute_splits(first) - other, 0.0))
    return float(np.average(difference, weights=first.problem.demand_gbps))


def measure_variant(
    workload: str, variant: str, deployment: Deployment, seed: int, cycle_count: int
) -> dict[str, str]:
    mode, settings, is_pruned = VARIANTS[variant]
    model = deployment.planning_model
    model = replace(model, is_regularized=model.is_regularized | (not is_pruned))
    deployment = replace(deployment, planning_model=model)
    scenario = build_workload(workload, seed, cycle_count, deployment.network.router_slice)
    cycles = list(plan_cycles(scenario, deployment, mode, settings))
    capacity_gbps = scenario.topology.compute_arc_capacity()
    config, sites = deployment.build_controller_config(0), deployment.network.find_slice_routers(0)
    planners = [Planner(config, mode, settings) for _ in range(2)]

    def solve_view(planner: Planner, estimate: DemandEstimate) -> FlowSolution:
        if mode is not Mode.BUDGETED:
            return planner.solve_network(estimate.demands, capacity_gbps)
        result = planner.compute_routings(estimate, capacity_gbps, config.share, sites)
        return result.selection.allocation.solutions[-1]

    disagreement = [
        compute_disagreement(*map(solve_view, planners, cycle.estimates)) for cycle in cycles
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
