"""Remove or replace one part of the planner, the forecast or the headend at a time.

Prints the admitted fraction of offered traffic, with churn in parentheses. See
journal/allowances-and-hedging.md, journal/sampled-allowances.md and journal/headend-fitting.md.
"""

import argparse
from collections.abc import Sequence
from contextlib import ExitStack
from dataclasses import replace
from functools import partial
from unittest.mock import patch

import numpy as np
from joblib import Parallel, delayed
from tabulate import tabulate

from benchmarks.settled_cycles import measure_cycles, plan_cycles
from benchmarks.throughput import get_provisioning_workload, provision_workload
from benchmarks.workloads import build_workload
from geltrun.model.arrays import sum_by_index
from geltrun.model.packing import EPSILON_GBPS, compute_spare, fill_flows, shrink_flows
from geltrun.model.plan import PolicyTable
from geltrun.model.settings import Mode
from geltrun.router.headend import fit_policies
from geltrun.solver.compiled_paths import compute_demand_minimum
from geltrun.solver.flows import solve_flows
from geltrun.te.latency import compute_relative_latency
from geltrun.te.planner import Planner
from geltrun.te.planner_settings import PlannerSettings

CYCLE_COUNTS = {"peak": 13, "heavy-drift-1.3": 13, "longhaul": 16, "abilene-0.9": 576}
INTRA_CYCLE_SIGMA = 0.15


def iterate_claims(traffic, paths, entry_arc, flow_gbps, spare_gbps):
    """Move spare budget toward the entries that limit single bursts, by multiplicative updates."""
    rate_gbps, deviation = traffic.demands.rate_gbps, traffic.log_deviation
    hop_key = paths.path_demand[paths.hop_path].astype(np.int64) * len(entry_arc) + paths.arc
    _, hop_group, group_size = np.unique(hop_key, return_inverse=True, return_counts=True)
    claim = paths.compute_arc_load(rate_gbps[paths.path_demand], len(entry_arc))
    for _ in range(6):
        total = sum_by_index(entry_arc, claim, len(spare_gbps)) + EPSILON_GBPS
        entry_gbps = (spare_gbps / total)[entry_arc] * claim + EPSILON_GBPS
        # A path's headroom is a smooth minimum over its hops.
        hop_term = (group_size[hop_group] / entry_gbps[paths.arc]) ** 2
        path_gbps = sum_by_index(paths.hop_path, hop_term, paths.path_count) ** -0.5
        margin = np.log(np.maximum(paths.sum_by_demand(flow_gbps + path_gbps) / rate_gbps, 1))
        probability = (deviation / (deviation + margin)) ** 2
        hop_value = (probability[paths.path_demand] * path_gbps**3)[paths.hop_path] * hop_term
        claim = np.sqrt(entry_gbps * sum_by_index(paths.arc, hop_value, len(entry_arc)))
    return claim


def sum_claims(traffic, paths, entry_arc, flow_gbps, spare_gbps):
    claim_gbps = flow_gbps + 0.3 * traffic.demands.rate_gbps[paths.path_demand]
    return paths.compute_arc_load(claim_gbps, len(entry_arc))


def divide_by_claims(compute_claims, traffic, paths, entry_arc, selection, settings):
    """Divide all spare budget in proportion to the result of ``compute_claims``."""
    flow_gbps = selection.class_flow_gbps.sum(axis=0)
    spare_gbps = compute_spare(selection.paths, flow_gbps, selection.allocation.budget_gbps)
    claim = compute_claims(traffic, paths, entry_arc, flow_gbps, spare_gbps) + EPSILON_GBPS
    part_gbps = claim * (spare_gbps[entry_arc] / np.bincount(entry_arc, claim)[entry_arc])
    return paths.compute_arc_load(flow_gbps, len(entry_arc)) + part_gbps


def plan_with_background(
    planner, estimate, capacity_gbps, share, sites, compute_routings=Planner.compute_routings
):
    """Add the link penalty on own load plus the other slices' load in the whole-network solve."""
    network = planner.solve_network(estimate.demands, capacity_gbps)
    paths, curvature = network.problem.paths, network.problem.curvature
    is_foreign = ~np.isin(estimate.demands.source, sites)[paths.path_demand]
    price = curvature * paths.compute_arc_load(network.flow_gbps * is_foreign, len(share))

    latency = compute_relative_latency(planner._network.topology)
    arc_cost = PlannerSettings.latency_cost * latency + price

    def solve_with_penalty(problem, *arguments):
        return solve_flows(replace(problem, curvature=problem.curvature + curvature), *arguments)

    with (
        patch("geltrun.te.allocation.solve_flows", solve_with_penalty),
        patch("geltrun.te.allocation._Stage.arc_cost", arc_cost),
    ):
        return compute_routings(planner, estimate, capacity_gbps, share, sites)


def keep_policies(policies, budget_gbps, offered_gbps):
    return policies


def pool_rates(policies, budget_gbps, offered_gbps):
    """Move unused rate between policies, and keep every split."""
    paths, split = policies.paths, policies.compute_splits()
    demand_gbps = offered_gbps[policies.endpoint]
    limit_gbps = np.minimum(demand_gbps, policies.rate_limit_gbps)
    for _ in range(6):
        spare_gbps = compute_spare(paths, limit_gbps[paths.path_demand] * split, budget_gbps)
        request_gbps = (demand_gbps - limit_gbps).clip(0)[paths.path_demand] * split
        granted_gbps = shrink_flows(paths, request_gbps, spare_gbps) / (split + EPSILON_GBPS)
        increase_gbps = compute_demand_minimum(paths, np.where(split > 0, granted_gbps, np.inf))
        limit_gbps = limit_gbps + np.nan_to_num(increase_gbps, posinf=0.0)
    return replace(policies, rate_limit_gbps=limit_gbps)


def spill_excess(policies, budget_gbps, offered_gbps):
    """Put excess on any path with spare budget, and never move admitted traffic."""
    admitted_gbps = policies.compute_path_flow(offered_gbps)
    demand_gbps = offered_gbps[policies.endpoint]
    flow_gbps = fill_flows(policies.paths, admitted_gbps, demand_gbps, budget_gbps, 6)
    limit_gbps = policies.paths.sum_by_demand(flow_gbps)
    fitted = PolicyTable.from_flows(policies.endpoint, policies.paths, flow_gbps)
    return replace(fitted, rate_limit_gbps=limit_gbps)


DIVISION = "te.allowances._divide_budget"
SEVEN_TIERS = {
    "te.objective._TIER_END_DEVIATIONS": np.array([-2.0, -1.0, -0.4, 0.0, 0.5, 1.2, 2.5]),
    "te.objective._TIER_VALUE": np.array([1.0, 0.92, 0.77, 0.58, 0.39, 0.2, 0.07]),
}
# Name: (changes to the settings, replaced attributes under geltrun).
PLANNER_VARIANTS = {
    "default": ({}, {}),
    "shortest paths only": ({"path_rounds": 0, "cold_path_rounds": 0}, {}),
    "sampled allowances": ({"refinement_steps": 40}, {}),
    "with the network solve": ({}, {"te.planner.Planner.compute_routings": plan_with_background}),
    "no headroom": ({"deviation_factor": 0}, {}),
    "seven tiers": ({}, SEVEN_TIERS),
    "no budget penalty": ({"budget_penalty": 0}, {}),
    "no churn penalty": ({"churn_penalty": 0, "steady_churn_penalty": 0}, {}),
    "no limit on detours": ({"max_stretch": 1e9}, {}),
    "no burst paths": ({"burst_path_count": 0}, {}),
    "no backups": ({"backup_path_count": 0}, {}),
    "claims by summed load": ({}, {DIVISION: partial(divide_by_claims, sum_claims)}),
    "claims by iteration": ({}, {DIVISION: partial(divide_by_claims, iterate_claims)}),
}
HEADEND_VARIANTS = {
    "headend: no fitting": keep_policies,
    "headend: pooling only": pool_rates,
    "headend: pooling and spill-over": spill_excess,
}


def measure_variant(workload, variant, deployment, seed):
    """Return measures by row name. The default planner also runs with each headend variant."""
    scenario = build_workload(workload, seed, CYCLE_COUNTS[workload])
    changes, attributes = PLANNER_VARIANTS[variant]
    with ExitStack() as stack:
        for name, value in attributes.items():
            stack.enter_context(patch(f"geltrun.{name}", value))
        cycles = list(plan_cycles(scenario, deployment, Mode.BUDGETED, PlannerSettings(**changes)))
    rng = np.random.default_rng(seed)

    def vary_rates(rate_gbps):
        return rate_gbps * rng.lognormal(
            -(INTRA_CYCLE_SIGMA**2) / 2, INTRA_CYCLE_SIGMA, rate_gbps.shape
        )

    def fit_to_earlier_sample(cycle, current):
        policies = map(
            fit_policies, cycle.policies, cycle.budget_gbps, vary_rates(cycle.offered_gbps)
        )
        return replace(current, policies=list(policies))

    runs = {variant: (cycles, fit_policies)}
    if variant == "default":
        varied = [replace(cycle, offered_gbps=vary_rates(cycle.offered_gbps)) for cycle in cycles]
        stale = list(map(fit_to_earlier_sample, cycles, varied))
        runs |= {name: (cycles, fit) for name, fit in HEADEND_VARIANTS.items()}
        runs["varying traffic: no fitting"] = varied, keep_policies
        runs["varying traffic: fitted one sample late"] = stale, keep_policies
        runs["varying traffic: fitted in time"] = varied, fit_policies
    return {name: measure_cycles(scenario.topology, *run) for name, run in runs.items()}


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=101)
    parser.add_argument("--jobs", type=int, default=1)
    arguments = parser.parse_args(argv)
    rows, deployments = {}, {}
    for workload in CYCLE_COUNTS:
        network = get_provisioning_workload(workload)
        if network not in deployments:
            deployments[network] = provision_workload(network, arguments.seed, arguments.jobs)
        for results in Parallel(arguments.jobs)(
            delayed(measure_variant)(workload, variant, deployments[network], arguments.seed)
            for variant in PLANNER_VARIANTS
        ):
            for name, measures in results.items():
                row = rows.setdefault(name, {"variant": name})
                row[workload] = f"{measures['admitted']} ({measures['churn']})"
    print(tabulate(rows.values(), "keys", "github"))


if __name__ == "__main__":
    main()
