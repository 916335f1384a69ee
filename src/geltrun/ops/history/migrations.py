"""A run across migrations is evaluated on its largest topology.

Indexes are those of ``numbering``, and so mean the same in every deployment. A link or router is
absent, which has the effect of a fault, while no router's active deployment has it. A
resized link has the higher of its two capacities from the prepare step until the finish step, and
likewise the lower of two latencies.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator, Mapping
from dataclasses import replace
from functools import cache
from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.deployment import Network
from geltrun.model.errors import InputError
from geltrun.model.events import LogGap, MigrationStepApplied
from geltrun.model.link_state import select_own_links
from geltrun.model.migration import merge_topologies
from geltrun.model.scenario import FaultKind
from geltrun.model.topology import Topology
from geltrun.ops.history.faults import ROUTER_FAULTS, FaultInterval
from geltrun.ops.history.node_logs import NodeLogs


class CapacityChange(NamedTuple):
    since_s: float
    link: int
    capacity_gbps: FloatArray  # [direction]
    latency_ms: float | None = None  # None if it is unchanged


class GroupChange(NamedTuple):
    since_s: float
    group_links: Mapping[str, tuple[int, ...]]  # by shared-risk group


def find_capacity_changes(
    topologies: Mapping[str, Topology], merged: Topology, logs: NodeLogs
) -> list[CapacityChange]:
    """Return how the links differ from ``merged`` over time.

    ``topologies`` is by deployment ID, and starts with the run's first deployment.
    """

    @cache
    def compute_capacity(active_id: str, other_id: str) -> FloatArray:
        active = topologies[active_id]
        return merge_topologies(active, topologies.get(other_id, active)).compute_link_capacity()

    @cache
    def compute_latency(active_id: str, other_id: str) -> FloatArray:
        loaded = topologies[active_id], topologies.get(other_id, topologies[active_id])
        small, large = sorted((each.link_latency_ms for each in loaded), key=len)
        return np.append(np.minimum(small, large[: len(small)]), large[len(small) :])

    capacity_gbps, changes = merged.compute_link_capacity(), []
    latency_ms = merged.link_latency_ms.copy()
    first_step = MigrationStepApplied(-math.inf, next(iter(topologies)))
    steps = [
        (step, router)
        for router in range(merged.router_count)
        for step in (first_step, *logs.get_router_log(router).select_events(MigrationStepApplied))
    ]
    for step, router in sorted(steps, key=lambda each: each[0].time_s):
        loaded_gbps = compute_capacity(step.deployment_id, step.other_id)
        is_changed = (loaded_gbps != capacity_gbps[: len(loaded_gbps)]).any(axis=1)
        loaded_ms = compute_latency(step.deployment_id, step.other_id)
        is_changed |= loaded_ms != latency_ms[: len(loaded_ms)]
        for link in select_own_links(merged, router, np.flatnonzero(is_changed).tolist()):
            # A checkpoint shows only that the step was during the gap before it.
            for gap in logs.get_router_log(router).select_events(LogGap):
                if gap.time_s == step.time_s:
                    max_gbps = np.maximum(capacity_gbps[link], loaded_gbps[link])
                    changes.append(CapacityChange(gap.since_s, link, max_gbps))
            capacity_gbps[link], latency_ms[link] = loaded_gbps[link], loaded_ms[link]
            changes.append(CapacityChange(step.time_s, link, loaded_gbps[link], loaded_ms[link]))
    return changes


def apply_capacity_changes(
    merged: Topology, changes: list[CapacityChange], time_s: float
) -> Topology:
    if not changes:
        return merged
    capacity_gbps, latency_ms = merged.compute_link_capacity(), merged.link_latency_ms.copy()
    for change in changes:
        if change.since_s <= time_s:
            capacity_gbps[change.link] = change.capacity_gbps
            if change.latency_ms is not None:
                latency_ms[change.link] = change.latency_ms
    return replace(merged, link_latency_ms=latency_ms).replace_capacity(capacity_gbps)


def find_group_changes(topologies: Mapping[str, Topology], logs: NodeLogs) -> list[GroupChange]:
    """Return the groups of the deployment that a router has last made active, by ascending time."""
    first_topology = next(iter(topologies.values()))
    steps = (e for log in logs.by_writer.values() for e in log.select_events(MigrationStepApplied))
    changes = [GroupChange(-math.inf, first_topology.group_links)]
    for step in sorted(steps, key=lambda each: each.time_s):
        group_links = topologies.get(step.deployment_id, first_topology).group_links
        if group_links != changes[-1].group_links:
            changes.append(GroupChange(step.time_s, group_links))
    return changes


def find_absences(sizes: Mapping[str, tuple[int, int]], logs: NodeLogs) -> Iterator[FaultInterval]:
    """``sizes`` has each deployment's link and router count by ID, and starts with the first."""
    max_link_count, max_router_count = map(max, zip(*sizes.values(), strict=True))
    first_size = next(iter(sizes.values()))
    # An added router is stopped before the commit that removes it, and so never logs that step.
    active_sizes = dict.fromkeys(range(min(count for _, count in sizes.values())), first_size)
    steps = sorted(
        (step.time_s, router, step.deployment_id)
        for router in active_sizes
        for step in logs.get_router_log(router).select_events(MigrationStepApplied)
    )
    changes = [(-math.inf, first_size)]
    for time_s, router, deployment_id in steps:
        if deployment_id not in sizes:
            raise InputError(
                f"router-{router} ran deployment {deployment_id}; copy it to migration/"
            )
        active_sizes[router] = sizes[deployment_id]
        if (size := max(active_sizes.values())) != changes[-1][1]:
            changes.append((time_s, size))
    changes.append((math.inf, first_size))
    for (start_s, (link_count, router_count)), (end_s, _) in itertools.pairwise(changes):
        for link in range(link_count, max_link_count):
            yield FaultInterval(FaultKind.LINK_DOWN, link, start_s, end_s, "migration")
        for router in range(router_count, max_router_count):
            times_s = [e.time_s for e in logs.get_router_log(router).events if e.time_s < end_s]
            stopped_at_s = min(start_s, max(times_s, default=start_s))
            yield FaultInterval(FaultKind.ROUTER_RESTART, router, stopped_at_s, end_s, "migration")


def find_replaced_periods(
    networks: Mapping[str, Network], merged: Network, logs: NodeLogs
) -> dict[int, list[LogGap]]:
    """Return, by router, when it was in another slice than it is in ``merged``."""
    periods = defaultdict(list)
    for name, network in networks.items():
        is_replaced = network.router_slice != merged.site_slice[: len(network.router_slice)]
        for router in np.flatnonzero(is_replaced).tolist():
            log = logs.get_router_log(router)
            steps = [e for e in log.select_events(MigrationStepApplied) if e.deployment_id == name]
            for start, last in log.list_processes():
                if any(start.time_s <= step.time_s <= last.time_s for step in steps):
                    periods[router].append(LogGap(last.time_s, start.time_s))
    return dict(periods)


def exclude_absences(
    faults: list[FaultInterval], absences: list[FaultInterval], end_s: float
) -> list[FaultInterval]:
    """An inferred outage of an added router starts at its first commit, if that has happened."""
    added_at_s = {
        each.target: each.end_s
        for each in absences
        if each.kind in ROUTER_FAULTS and each.start_s == -math.inf
    }
    kept_faults = []
    for fault in faults:
        is_outage = fault.origin == "inferred" and fault.kind in ROUTER_FAULTS
        if not is_outage or (start_s := added_at_s.get(fault.target, -math.inf)) <= fault.start_s:
            kept_faults.append(fault)
        elif start_s < min(fault.end_s, end_s):
            kept_faults.append(replace(fault, start_s=start_s))
    return sorted(kept_faults, key=lambda fault: fault.start_s)
