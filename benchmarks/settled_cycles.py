"""Replay estimators, planners and headends without the protocol, one settled state per cycle.

Unlike the simulation, this accepts any planner settings. It has no rollout and no faults.
"""

import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass

import numpy as np

from benchmarks.workloads import build_router_matrix
from geltrun.controller.estimator import WARM_UP_CYCLES, Estimator
from geltrun.lab.emulator.feed import TelemetryFeed
from geltrun.model.arrays import FloatArray, take_matches
from geltrun.model.deployment import Deployment
from geltrun.model.plan import PolicyTable
from geltrun.model.scenario import Scenario
from geltrun.model.settings import Mode
from geltrun.model.topology import Topology
from geltrun.model.traffic import DemandEstimate
from geltrun.router.headend import fit_policies
from geltrun.solver.compiled_paths import match_paths
from geltrun.solver.paths import compute_distances
from geltrun.te.planner import Planner
from geltrun.te.planner_settings import PlannerSettings

# The cycles before this one only warm up the estimators and planners.
FIRST_MEASURED_CYCLE = 8
FIRST_PLANNED_CYCLE = 5

FitFunction = Callable[[PolicyTable, FloatArray, FloatArray], PolicyTable]


@dataclass(frozen=True, eq=False)
class PlannedCycle:
    offered_gbps: FloatArray  # [source, target]
    policies: list[PolicyTable]  # [site]
    budget_gbps: FloatArray  # [site, arc]
    estimates: list[DemandEstimate]  # [slice]
    planning_s: list[float]  # [slice], CPU time


def plan_cycles(
    scenario: Scenario, deployment: Deployment, mode: Mode, settings: PlannerSettings
) -> Iterator[PlannedCycle]:
    network, topology = deployment.network, scenario.topology
    capacity_gbps = topology.compute_arc_capacity()
    configs = [deployment.build_controller_config(index) for index in range(network.slice_count)]
    planners = [Planner(config, mode, settings) for config in configs]
    estimators = [Estimator(config, scenario.traffic.interval_s) for config in configs]
    feeds = [
        TelemetryFeed(scenario, network.router_slice, config.slice_index) for config in configs
    ]
    for cycle in range(-WARM_UP_CYCLES, scenario.traffic.row_count):
        for estimator, feed in zip(estimators, feeds, strict=True):
            estimator.update(*feed.read(cycle, cycle))
        if cycle < FIRST_PLANNED_CYCLE:
            continue
        estimates = [estimator.compute_estimate(cycle) for estimator in estimators]
        routings, planning_s = {}, []
        for config, planner, estimate in zip(configs, planners, estimates, strict=True):
            sites = network.find_slice_routers(config.slice_index)
            start_s = time.process_time()
            result = planner.compute_routings(estimate, capacity_gbps, config.share, sites)
            planning_s.append(time.process_time() - start_s)
            routings |= result.routings
        if cycle < FIRST_MEASURED_CYCLE:
            continue
        offered_gbps = build_router_matrix(scenario.traffic.get_demands(cycle), topology)
        budget_gbps = np.full((topology.router_count, topology.arc_count), np.inf)
        if mode is Mode.BUDGETED:
            for site, routing in routings.items():
                budget_gbps[site] = routing.allowance.to_dense(topology.arc_count) * capacity_gbps
        policies = [routings[site].policies for site in range(topology.router_count)]
        yield PlannedCycle(offered_gbps, policies, budget_gbps, estimates, planning_s)


def measure_cycles(
    topology: Topology, cycles: list[PlannedCycle], fit: FitFunction = fit_policies
) -> dict[str, str]:
    """Return formatted measures of the traffic that the headends admit, before any link drops."""
    pairs = np.indices((topology.router_count, topology.site_count))
    distance_ms = compute_distances(topology, topology.arc_latency_ms, *pairs.reshape(2, -1))
    distance_ms = distance_ms.reshape(pairs.shape[1:])
    load_gbps = np.zeros((len(cycles), topology.arc_count))
    admitted_gbps = moved_gbps = least_delay = 0.0
    previous: dict[int, PolicyTable] = {}
    for index, cycle in enumerate(cycles):
        for site, offered_gbps in enumerate(cycle.offered_gbps):
            policies = fit(cycle.policies[site], cycle.budget_gbps[site], offered_gbps)
            paths, flow_gbps = policies.paths, policies.compute_path_flow(offered_gbps)
            policy_gbps = paths.sum_by_demand(flow_gbps)
            load_gbps[index] += paths.compute_arc_load(flow_gbps, topology.arc_count)
            admitted_gbps += flow_gbps.sum()
            least_delay += policy_gbps @ distance_ms[site, policies.endpoint]
            old = previous.get(site, policies)
            old_split = take_matches(old.compute_splits(), match_paths(paths, old.paths), 0.0)
            moved_gbps += (flow_gbps - policy_gbps[paths.path_demand] * old_split).clip(0).sum()
            previous[site] = policies
    capacity_gbps = topology.compute_arc_capacity()
    utilization = load_gbps[:, capacity_gbps > 0] / capacity_gbps[capacity_gbps > 0]
    return {
        "admitted": f"{admitted_gbps / sum(cycle.offered_gbps.sum() for cycle in cycles):.2%}",
        "excess Gbps": f"{(load_gbps - capacity_gbps).clip(0).sum() / len(cycles):.0f}",
        "worst link": f"{utilization.max():.0%}",
        "p99 link": f"{np.quantile(utilization, 0.99):.1%}",
        "stretch": f"{load_gbps.sum(axis=0) @ topology.arc_latency_ms / least_delay:.3f}",
        "churn": f"{moved_gbps / admitted_gbps * len(cycles) / (len(cycles) - 1):.1%}",
        "planning ms": f"{1e3 * np.mean([cycle.planning_s for cycle in cycles]):.0f}",
    }
