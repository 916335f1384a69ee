"""Figures that the report lacks, from the policies in a simulated run's logs."""

import itertools

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.events import ForwardingChanged
from geltrun.model.ingress import split_demands
from geltrun.model.scenario import Scenario
from geltrun.solver.paths import search_paths
from geltrun.solver.throughput import maximize_throughput
from geltrun.storage.event_log import read_events
from geltrun.storage.run_directory import RunDirectory

SETTLED_TOLERANCE = 0.01
DETOUR_FACTOR = 1.5
MIN_DETOURED_FRACTION = 0.01  # of a pair's traffic


def get_router_rates(scenario: Scenario, router: int, time_s: float) -> FloatArray:
    """Return the Gbps that ``router`` is offered while all of its siblings are in service."""
    site = scenario.topology.router_site.item(router)
    site_gbps = scenario.get_offered_rates(site, 0, time_s)
    return site_gbps / scenario.topology.site_router_count.item(site)


def read_changes(directory: RunDirectory, site: int) -> list[ForwardingChanged]:
    return list(read_events(directory.get_event_log_path(f"router-{site}"), [ForwardingChanged]))


def compute_admitted_rates(
    scenario: Scenario, directory: RunDirectory, start_s: float
) -> FloatArray:
    """Return each pair's mean admitted Gbps from ``start_s`` on. No router may be down."""
    traffic, end_s = scenario.traffic, scenario.cycle_count * scenario.cycle_s
    admitted_gigabits = np.zeros(len(traffic.source))
    for router, site in enumerate(scenario.topology.router_site):
        changes = read_changes(directory, router)
        changed_at_s = [change.time_s for change in changes]
        times_s = np.append(changed_at_s, np.arange(traffic.row_count + 1) * traffic.interval_s)
        pair_index = scenario.select_site_rates(site, np.arange(len(traffic.source), dtype=float))
        for since_s, until_s in itertools.pairwise(np.unique(times_s.clip(start_s, end_s))):
            table = changes[np.searchsorted(changed_at_s, since_s, "right") - 1].policies
            flow_gbps = table.compute_path_flow(get_router_rates(scenario, router, since_s))
            pair = table.select_rates(pair_index).astype(int)[table.paths.path_demand]
            np.add.at(admitted_gigabits, pair, flow_gbps * (until_s - since_s))
    return admitted_gigabits / (end_s - start_s)


def measure_step_response(scenario: Scenario, directory: RunDirectory, step_s: float) -> float:
    """Return the whole seconds until the admitted traffic stays within 1% of its settled value.

    Both are fractions of each row's optimum. The settled value is the median from half a cycle to
    one cycle after the step. The result is infinite if it is not reached within half a cycle.
    """
    time_s = step_s + np.arange(scenario.cycle_s)
    rows = [scenario.get_row(0, each) for each in time_s]
    admitted_gbps = np.zeros(len(time_s))
    for router, site in enumerate(scenario.topology.router_site):
        changes = read_changes(directory, router)
        latest = np.searchsorted([change.time_s for change in changes], time_s, "right") - 1
        states = list(zip(rows, latest.tolist(), strict=True))
        state_gbps = {}
        for row, index in set(states):
            offered_gbps = scenario.select_site_rates(site, scenario.traffic.rate_gbps[row])
            offered_gbps /= scenario.topology.site_router_count[site]
            state_gbps[row, index] = changes[index].policies.compute_path_flow(offered_gbps).sum()
        admitted_gbps += [state_gbps[state] for state in states]
    topology, solution, optimum_gbps = scenario.topology, None, {}
    for row in dict.fromkeys(rows):
        demands = split_demands(scenario.traffic.get_demands(row), topology)
        solution = maximize_throughput(topology, topology.compute_arc_capacity(), demands, solution)
        optimum_gbps[row] = solution.upper_bound_gbps
    early, late = np.array_split(admitted_gbps / [optimum_gbps[row] for row in rows], 2)
    is_low = early < (1 - SETTLED_TOLERANCE) * np.median(late)
    return np.inf if is_low[-1] else float(np.flatnonzero(is_low).max(initial=-1) + 1)


def count_needless_detours(scenario: Scenario, directory: RunDirectory, time_s: float) -> int:
    """Count the pairs whose detoured traffic would fit their lowest-latency path at ``time_s``."""
    topology = scenario.topology
    traffic = split_demands(scenario.traffic.get_demands(scenario.get_row(0, time_s)), topology)
    latency_ms, spare_gbps = topology.arc_latency_ms, topology.compute_arc_capacity()
    shortest, lowest_ms = search_paths(topology, latency_ms, traffic.source, traffic.target, np.inf)
    detoured_gbps, pair_ms = np.zeros((2, topology.router_count, topology.site_count))
    pair_ms[traffic.source, traffic.target] = lowest_ms
    for site in range(topology.router_count):
        table = [each for each in read_changes(directory, site) if each.time_s <= time_s][
            -1
        ].policies
        flow_gbps = table.compute_path_flow(get_router_rates(scenario, site, time_s))
        spare_gbps -= table.paths.compute_arc_load(flow_gbps, topology.arc_count)
        endpoint = table.endpoint[table.paths.path_demand]
        limit_ms = DETOUR_FACTOR * pair_ms[site, endpoint]
        is_detour = table.paths.sum_along_paths(latency_ms) > limit_ms
        np.add.at(detoured_gbps[site], endpoint, flow_gbps * is_detour)
    pair_gbps = detoured_gbps[traffic.source, traffic.target]
    is_detoured = pair_gbps > MIN_DETOURED_FRACTION * traffic.rate_gbps
    room_gbps = shortest.sum_by_demand(shortest.compute_path_minimum(spare_gbps))
    return int(np.sum(is_detoured & (pair_gbps <= room_gbps)))
