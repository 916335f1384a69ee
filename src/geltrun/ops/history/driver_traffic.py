"""The traffic of the routers that have a driver, and so do not carry the scenario's."""

import itertools
import math
from bisect import bisect_left, bisect_right
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

import numpy as np

from geltrun.model.arrays import FloatArray, resize_with_zeros
from geltrun.model.classes import CLASS_COUNT, NO_CLASSES, TrafficClass
from geltrun.model.events import (
    ConditionsApplied,
    DriverStarted,
    DriverStatusChanged,
    Event,
    LinkLoadChanged,
    LogGap,
    OfferedRatesChanged,
    RouterStarted,
)
from geltrun.model.node import NodeId, Role
from geltrun.model.scenario import Scenario
from geltrun.model.traffic import Demands, compute_pair_keys, split_pair_keys
from geltrun.ops.history.applied_conditions import list_driver_periods
from geltrun.ops.history.history import History
from geltrun.ops.history.ingress import (
    find_ingress_timeline,
    list_periods_out_of_service,
    list_vacated_periods,
)
from geltrun.ops.history.interruptions import merge_gaps, subtract_gaps, sum_gaps
from geltrun.ops.history.node_logs import NodeLog
from geltrun.ops.history.reading import read_corrected_events
from geltrun.storage.event_log import read_events
from geltrun.storage.run_directory import RunDirectory


def add_unmeasured_periods(history: History, directory: RunDirectory) -> History:
    """The emulated data plane logs a reading at its start. A driver of release 0.4 logs none."""
    periods = {
        router: list_unreadable_periods(history.logs.get_router_log(router))
        for router in range(history.network.topology.router_count)
    }
    for router in periods if directory.inventory_path.exists() else ():
        path = directory.get_event_log_path(NodeId(Role.ROUTER, router))
        events = read_events(path, [LinkLoadChanged, DriverStarted])
        first = next((e for e in events if not isinstance(e, LogGap)), DriverStarted(math.inf))
        starts = history.logs.get_router_log(router).select_events(RouterStarted)
        if starts and isinstance(first, DriverStarted):
            drivers = history.logs.get_router_log(router).select_events(DriverStarted)
            periods[router].append(LogGap((drivers or [first])[0].time_s, starts[0].time_s))
    return replace(history, unmeasured_periods=periods)


def list_unreadable_periods(log: NodeLog) -> list[LogGap]:
    if not log.event_counts[DriverStatusChanged]:
        return []
    changes = log.select_events(ConditionsApplied, DriverStarted, DriverStatusChanged)
    return [
        LogGap(following.time_s, change.time_s)
        for change, following in itertools.pairwise([*changes, Event(math.inf)])
        if isinstance(change, DriverStatusChanged) and not change.is_readable
    ]


def find_driver_periods(history: History) -> dict[int, list[LogGap]]:
    """Return them by router, for those that have any."""
    logs = map(history.logs.get_router_log, range(history.network.topology.router_count))
    return {router: each for router, each in enumerate(map(list_driver_periods, logs)) if each}


def apply_driver_traffic(
    scenario: Scenario, history: History, directory: RunDirectory, spill_directory: Path
) -> Scenario:
    """Return ``scenario`` with each site's mean offered rates, as its drivers measured them.

    That applies to the rows in which all routers of the site have a driver. In the others, an
    emulated router still carries its part of the scenario's traffic. A site also has the
    scenario's while a replayer withholds it, for lack of a router in service.
    """
    topology, settings = history.network.topology, history.manifest.settings
    periods, site_count = find_driver_periods(history), topology.site_count
    if not periods or not history.logged_cycles:
        return scenario
    sites = np.unique(topology.router_site[list(periods)]).tolist()
    pairs, row_count = _list_pairs(scenario, sites, site_count), scenario.rows_per_cycle
    rows = [cycle * row_count + row for cycle in history.logged_cycles for row in range(row_count)]
    shape = rows[-1] + 1, len(pairs.source)
    rate_gbps = np.memmap(spill_directory / "driver-traffic", np.float32, "w+", shape=shape)
    columns, row_s = scenario.traffic.find_pairs_in(pairs), settings.cycle_s / row_count
    for row in rows:
        scenario_row = min(row, scenario.traffic.row_count - 1)
        rate_gbps[row, columns] = scenario.traffic.rate_gbps[scenario_row]
    starts_s = [settings.epoch_s + row * row_s for row in rows]
    ingress = find_ingress_timeline(history)
    for site in sites:
        routers = topology.find_site_routers(site)
        own = slice(*pairs.source.searchsorted([site, site + 1]))
        own_pairs, cleared_rows = pairs.select_pairs(own), set()
        withheld = list_periods_out_of_service(ingress, routers) if ingress else []
        for router in routers:
            excluded = withheld + list_vacated_periods(ingress, history.faults, router)
            for reading, end_s in _read_rates(history, directory, router):
                offered_gbps = select_rates(reading.offered_gbps, own_pairs, site_count)
                first = max(bisect_right(starts_s, reading.time_s) - 1, 0)
                for index in range(first, bisect_left(starts_s, end_s)):
                    row, span = rows[index], LogGap(starts_s[index] + row_s, starts_s[index])
                    if any(subtract_gaps(span, periods.get(each, [])) for each in routers):
                        continue
                    if row not in cleared_rows:
                        cleared_rows.add(row)
                        withheld_s = sum_gaps(merge_gaps(withheld, span.since_s, span.time_s))
                        rate_gbps[row, own] *= withheld_s / row_s
                    overlap = LogGap(min(span.time_s, end_s), max(span.since_s, reading.time_s))
                    overlap_s = sum_gaps(subtract_gaps(overlap, excluded))
                    rate_gbps[row, own] += offered_gbps * (overlap_s / row_s)
    traffic = pairs.build_series(
        rate_gbps, scenario.traffic.start_time_s, scenario.traffic.interval_s
    )
    return replace(scenario, topology=topology, traffic=traffic)  # with any added site


def _read_rates(
    history: History, directory: RunDirectory, router: int
) -> Iterator[tuple[OfferedRatesChanged, float]]:
    """Yield each reading of ``router`` with the time of its next one."""
    path = directory.get_event_log_path(NodeId(Role.ROUTER, router))
    corrections = history.logs.get_router_log(router).clock_corrections
    events = read_corrected_events(path, [OfferedRatesChanged], -math.inf, corrections)
    readings = (event for event in events if isinstance(event, OfferedRatesChanged))
    last = OfferedRatesChanged(math.inf, np.zeros(0))
    for reading, following in itertools.pairwise(itertools.chain(readings, [last])):
        yield reading, following.time_s


def _list_pairs(scenario: Scenario, sources: list[int], site_count: int) -> Demands:
    """Return the scenario's pairs, and every pair that starts at one of ``sources``."""
    has_classes = scenario.traffic.has_classes
    classes = range(CLASS_COUNT) if has_classes else [TrafficClass.DEFAULT]
    grid = np.meshgrid(sources, range(site_count), classes)
    keys = compute_pair_keys(*(axis.ravel() for axis in grid))
    source, target, pair_class = split_pair_keys(np.union1d(keys, scenario.traffic.pair_keys))
    return Demands(source, target, np.zeros(len(source)), pair_class if has_classes else NO_CLASSES)


def select_rates(offered_gbps: FloatArray, pairs: Demands, site_count: int) -> FloatArray:
    """``offered_gbps`` is ``[site]`` or ``[class, site]``, and ``pairs`` have a single source."""
    offered_gbps = resize_with_zeros(offered_gbps, site_count)
    if offered_gbps.ndim == 2 and pairs.has_classes:
        return offered_gbps[pairs.pair_class, pairs.target]
    total_gbps = np.atleast_2d(offered_gbps).sum(axis=0)
    return np.where(pairs.pair_class == TrafficClass.DEFAULT, total_gbps[pairs.target], 0.0)
