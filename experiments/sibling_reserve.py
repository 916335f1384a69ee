"""Measure what installed plans lose when a router's traffic moves and no controller replans.

    python -m experiments.sibling_reserve fleet default sibling_reserve_factor=0 --cache CASE

The shares stay as they were. Only the headends of two slices count, and their losses are relative
to the traffic that has to move. See journal/room-for-siblings.md.
"""

import argparse
import pickle
import time
from dataclasses import replace
from pathlib import Path
from unittest.mock import patch

import numpy as np

from benchmarks.simulated_run import provision_scenario
from geltrun.lab.generator.presets import generate_scenario
from geltrun.model.ingress import IngressPairs, split_demands
from geltrun.model.settings import Mode
from geltrun.model.traffic import DemandEstimate
from geltrun.router.headend import fit_policies
from geltrun.te.parallel import create_parallel
from geltrun.te.planner import Planner
from geltrun.te.planner_settings import PlannerSettings
from geltrun.te.provision import safe_plans
from geltrun.te.shares.settled import compute_settled_shares

READING_ERROR = 0.04
LOG_DEVIATION = 0.065
PLANNED_ROWS = (0, 1, 2, 2)
SLICES = (0, 1)
FAILURE_COUNT = 6


def prepare_case(preset, seed, router_count, load):
    """Return the scenario, the deployment and the settled shares."""
    scenario = generate_scenario(preset, seed, 4, load, hold_peak=True, router_count=router_count)
    deployment, topology = provision_scenario(scenario, None), scenario.topology
    demands = split_demands(scenario.traffic.get_demands(2), topology)
    capacity_gbps = topology.compute_arc_capacity()
    share = compute_settled_shares(deployment.network, deployment.share, demands, capacity_gbps)
    return scenario, deployment, share


def plan_network(scenario, deployment, share, settings):
    """Return each router's routing, and the mean CPU time of the slices' last steps."""
    topology, routings, times_s = scenario.topology, {}, []
    pairs = IngressPairs.from_site_pairs(scenario.traffic, topology)
    for index in SLICES:
        config, rng = deployment.build_controller_config(index), np.random.default_rng(index)
        planner = Planner(config, Mode.BUDGETED, settings)
        capacity_gbps = topology.compute_arc_capacity() * share[index] / config.share
        for row in PLANNED_ROWS:
            demands = split_demands(scenario.traffic.get_demands(row), topology)
            error = rng.lognormal(0, READING_ERROR, len(scenario.traffic.source))[pairs.site_pair]
            demands = demands.build_demands(demands.rate_gbps * error)
            estimate = DemandEstimate(0, demands, np.full(len(error), LOG_DEVIATION))
            routers, start_s = config.network.find_slice_routers(index), time.process_time()
            result = planner.compute_routings(estimate, capacity_gbps, config.share, routers)
        times_s.append(time.process_time() - start_s)
        routings |= result.routings
    return routings, np.mean(times_s)


def measure_variant(case, variant):
    scenario, deployment, share = case[:3]
    topology, network, demands = (
        scenario.topology,
        deployment.network,
        scenario.traffic.get_demands(2),
    )
    changes = {k: float(v) for k, v in (e.split("=") for e in variant.split(",") if "=" in e)}
    if variant.startswith("safe"):
        routings, step_s, model = {}, 0.0, deployment.planning_model
        expected = deployment.share + safe_plans.DYNAMIC_WEIGHT * (share - deployment.share)
        with patch.object(
            safe_plans, "SAFE_SETTINGS", replace(safe_plans.SAFE_SETTINGS, **changes)
        ):
            for index in SLICES:
                shares = deployment.share[index], expected[index]
                routings |= safe_plans.route_forecast(network, model, index, *shares)
    else:
        routings, step_s = plan_network(scenario, deployment, share, PlannerSettings(**changes))
    factor = share / deployment.share

    def admit_traffic(router, offered_gbps, capacity_gbps):
        policies, allowance = routings[router].policies, routings[router].allowance
        budget_gbps = allowance.to_dense(topology.arc_count) * capacity_gbps
        siblings = topology.find_site_routers(topology.router_site[router])
        for sibling in siblings if "inherit" in variant else ():
            if not offered_gbps[sibling].any():  # Routers do this only on safe plans.
                fraction = routings[sibling].allowance.to_dense(topology.arc_count)
                budget_gbps += fraction / (len(siblings) - 1) * capacity_gbps
        budget_gbps *= factor[network.router_slice[router]]
        fitted = fit_policies(policies, budget_gbps, offered_gbps[router], network)
        flow_gbps = fitted.compute_path_flow(offered_gbps[router])
        return flow_gbps.sum(), fitted.paths.compute_arc_load(flow_gbps, topology.arc_count)

    def build_matrix(absent_router=-1, matrix=demands):
        ingress = split_demands(matrix, topology, np.arange(topology.router_count) != absent_router)
        return ingress.to_dense(topology.site_count, topology.router_count)

    def compute_loss(is_affected, offered_gbps, capacity_gbps):
        new_gbps = [admit_traffic(r, offered_gbps, capacity_gbps)[0] for r in routers[is_affected]]
        return admitted_gbps[is_affected].sum() - sum(new_gbps)

    routers, capacity_gbps = np.array(list(routings)), topology.compute_arc_capacity()
    offered_gbps, next_gbps = build_matrix(), build_matrix(-1, scenario.traffic.get_demands(3))
    results = [admit_traffic(router, offered_gbps, capacity_gbps) for router in routers]
    admitted_gbps, load_gbps = map(np.array, zip(*results, strict=True))
    stale_gbps = admitted_gbps.sum() - compute_loss(routers >= 0, next_gbps, capacity_gbps)
    site, withdrawals, failures = topology.router_site[routers], [], []
    for row in np.unique(site, return_index=True)[1]:
        lost_gbps = compute_loss(site == site[row], build_matrix(routers[row]), capacity_gbps)
        withdrawals.append(np.sum(site == site[row]) * np.array([lost_gbps, admitted_gbps[row]]))
    for row in np.random.default_rng(0).choice(len(routers), FAILURE_COUNT, replace=False):
        through_gbps = load_gbps[:, topology.arc_head == routers[row]].sum(axis=1)
        damaged_gbps = topology.compute_arc_capacity(topology.find_router_links(routers[row]))
        is_affected = (site == site[row]) | (through_gbps > 0)
        lost_gbps = compute_loss(is_affected, build_matrix(routers[row]), damaged_gbps)
        failures.append([lost_gbps, admitted_gbps[row] + through_gbps.sum()])
    return (
        f"admits {admitted_gbps.sum() / offered_gbps[routers].sum():.2%}, "
        f"a cycle later {stale_gbps / next_gbps[routers].sum():.2%}; "
        f"withdrawal loses {format_losses(withdrawals)}; failure {format_losses(failures)}; "
        f"step {1e3 * step_s:.0f} ms; "
        f"{np.mean([each.policies.paths.path_count for each in routings.values()]):.0f} paths; "
        f"latency {load_gbps.sum(axis=0) @ topology.arc_latency_ms / admitted_gbps.sum():.2f} ms: "
        f"{variant}"
    )


def format_losses(rows):
    lost_gbps, moved_gbps = np.transpose(rows)
    return f"{lost_gbps.sum() / moved_gbps.sum():.1%} (worst {max(lost_gbps / moved_gbps):.0%})"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("preset")
    parser.add_argument(
        "variants",
        nargs="+",
        help="a comma-separated list of safe, inherit and settings as NAME=VALUE",
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--routers", type=int)
    parser.add_argument("--load", type=float, default=1.0)
    parser.add_argument("--cache", type=Path, required=True, help="a file for the provisioned case")
    arguments = parser.parse_args()
    if not arguments.cache.exists():
        case = prepare_case(arguments.preset, arguments.seed, arguments.routers, arguments.load)
        arguments.cache.write_bytes(pickle.dumps(case))
    case = pickle.loads(arguments.cache.read_bytes())
    tasks = [(measure_variant, (case, variant), {}) for variant in arguments.variants]
    print(*create_parallel(min(len(tasks), 4))(tasks), sep="\n")


if __name__ == "__main__":
    main()
