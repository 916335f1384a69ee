"""Designs that shorten a warm solve's column generation. See journal/planning-step-roofline.md.

Slice 0 plans successive cycles inside its provisioned shares, and real headends admit the traffic.
"""

import time
from contextlib import ExitStack
from functools import partialmethod
from unittest.mock import patch

import numpy as np
from tabulate import tabulate

from benchmarks.simulated_run import provision_scenario
from benchmarks.solver_instances import build_parser
from benchmarks.workloads import build_workload
from geltrun.controller.estimator import WARM_UP_CYCLES, Estimator
from geltrun.lab.emulator.feed import TelemetryFeed
from geltrun.model.ingress import split_demands
from geltrun.model.settings import Mode
from geltrun.router.headend import fit_policies
from geltrun.solver.compiled_paths import merge_paths
from geltrun.solver.flows import Iterate, NewPaths
from geltrun.te.allocation import _Stage
from geltrun.te.planner import Planner

CYCLE_COUNT = 8
LARGE_GAIN = 3e-5  # of the slice's traffic
find_new_paths, add_paths, run_epoch = _Stage._find_new_paths, Iterate.add_paths, Iterate.run_epoch


def compute_gain(stage, least_cost, price, new):
    cost = new.cost + new.paths.sum_along_paths(price) + stage.settings.min_path_gain
    return least_cost[new.paths.path_demand] - cost


def find_attainable_paths(stage, least_cost, price, min_gain):
    """End when the gain that the churn penalty permits is under ``min_gain`` of the traffic."""
    if not (new := find_new_paths(stage, least_cost, price)) or stage.previous is None:
        return new
    gain, pair = compute_gain(stage, least_cost, price, new), new.paths.path_demand
    penalty = np.broadcast_to(stage.split_penalty, len(least_cost))[pair]
    moved = np.minimum(gain / (2 * penalty), 1.0)
    gain_gbps = (gain - penalty * moved) * moved @ stage.rate_gbps[pair]
    return new if gain.max() >= 1 or gain_gbps > min_gain * stage.rate_gbps.sum() else None


def find_several_paths(stage, least_cost, price):
    """From the second round on, a pair with a large gain gets up to four more last hops."""
    round_count = vars(stage)["round_count"] = vars(stage).get("round_count", 0) + 1
    new = find_new_paths(stage, least_cost, price)
    if not new or stage.previous is None or round_count < 2:
        return new
    pair, total_gbps = new.paths.path_demand, stage.rate_gbps.sum()
    gain = compute_gain(stage, least_cost, price, new).clip(max=1) * stage.rate_gbps[pair]
    is_large = gain > LARGE_GAIN * total_gbps
    if gain @ is_large <= stage.settings.round_gain * total_gbps:
        return new
    path_count, weight = np.zeros(len(least_cost), np.int32), price + stage.arc_cost
    path_count[pair[is_large]] = 30
    paths = stage.finder.find_last_hop_paths(weight, stage.budget_gbps, path_count)
    cost = paths.sum_along_paths(weight)
    is_kept = cost < least_cost[paths.path_demand] - stage.settings.min_path_gain
    paths = merge_paths(new.paths, paths.select_paths(is_kept & (paths.rank_paths(cost) < 4))).paths
    return NewPaths(paths, stage._compute_path_cost(paths))


def add_to_working_set(iterate, new):
    add_paths(iterate, new)
    iterate._working_set = np.union1d(iterate._working_set, new.paths.path_demand).astype(np.uint64)
    iterate.skips_full_sweep = not new.moves_anchor


def run_partial_epoch(iterate, sweep_count, min_gain):
    """After a round, visit only the demands that moved or got a path."""
    if not vars(iterate).pop("skips_full_sweep", False):
        return run_epoch(iterate, sweep_count, min_gain)
    for _ in range(sweep_count):
        iterate._sweep_demands(1, iterate._overload_price, min_gain)
    return None


VARIANTS = {
    "as built": [],
    **{
        f"attainable gain of {gain}": [
            (_Stage, "_find_new_paths", partialmethod(find_attainable_paths, min_gain=gain))
        ]
        for gain in (1e-4, 3e-4)
    },
    "several paths": [(_Stage, "_find_new_paths", find_several_paths)],
    "no full sweep": [
        (Iterate, "add_paths", add_to_working_set),
        (Iterate, "run_epoch", run_partial_epoch),
    ],
}


def compute_admitted_fraction(routings, capacity_gbps, matrix_gbps):
    admitted_gbps = 0.0
    for router, routing in routings.items():
        budget_gbps = routing.allowance.to_dense(len(capacity_gbps)) * capacity_gbps
        policies = fit_policies(routing.policies, budget_gbps, matrix_gbps[router])
        admitted_gbps += policies.compute_path_flow(matrix_gbps[router]).sum()
    return admitted_gbps / matrix_gbps[list(routings)].sum()


def measure_plans(config, estimates, matrices_gbps):
    """Return the warm steps' mean ms, sweeps, and percent admitted of this cycle and the next."""
    planner, rows = Planner(config, Mode.BUDGETED), []
    capacity_gbps = config.network.topology.compute_arc_capacity()
    for index, estimate in enumerate(estimates[:-1]):
        start_s, routers = time.thread_time(), list(config.safe_allowances)
        result = planner.compute_routings(estimate, capacity_gbps, config.share, routers)
        row = [1e3 * (time.thread_time() - start_s), result.diagnostics["slice_iteration_count"]]
        for matrix_gbps in matrices_gbps[index : index + 2]:
            row.append(100 * compute_admitted_fraction(result.routings, capacity_gbps, matrix_gbps))
        rows.append(row)
    return np.mean(rows[1:], axis=0)


def main():
    arguments = build_parser(__doc__).parse_args()
    scenario = build_workload(arguments.workload, arguments.seed, CYCLE_COUNT)
    config = provision_scenario(scenario, arguments.workers).build_controller_config(0)
    topology, estimator = scenario.topology, Estimator(config, scenario.traffic.interval_s)
    feed, estimates, matrices_gbps = TelemetryFeed(scenario, config.network.router_slice, 0), [], []
    for cycle in range(1, CYCLE_COUNT):
        for read in feed.read(cycle if estimates else -WARM_UP_CYCLES, cycle):
            estimator.update(read)
        estimates.append(estimator.compute_estimate(cycle))
        is_in_service = np.ones(topology.router_count, bool)
        demands = split_demands(scenario.traffic.get_demands(cycle - 1), topology, is_in_service)
        matrices_gbps.append(demands.to_dense(topology.site_count, topology.router_count))
    rows = []
    measure_plans(config, estimates[:3], matrices_gbps)  # loads the kernels
    for name, patches in VARIANTS.items():
        with ExitStack() as stack:
            for replacement in patches:
                stack.enter_context(patch.object(*replacement))
            rows.append([name, *measure_plans(config, estimates, matrices_gbps)])
    print(tabulate(rows, ["design", "ms", "sweeps", "fresh", "stale"], "github", ".3f"))


if __name__ == "__main__":
    main()
