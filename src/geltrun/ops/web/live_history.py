"""What successive snapshots of a running cluster show."""

from collections import deque
from dataclasses import dataclass, replace

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.ops.inspection.missing_traffic import add_missing_traffic, sum_offered_rates
from geltrun.ops.inspection.recording import Recording
from geltrun.ops.inspection.snapshot import Cluster, Snapshot
from geltrun.ops.inspection.timeline import TimelineEntry
from geltrun.ops.web.content import (
    HistoryPoint,
    Overview,
    build_figures,
    build_overview,
    find_worst_state,
)
from geltrun.ops.web.problems import count_missed_cycles
from geltrun.ops.web.promises import check_promises
from geltrun.ops.web.reports import PromiseRow

MAX_POINT_COUNT = 720
MAX_ENDED_ENTRY_COUNT = 500
MAX_LINK_HISTORY_BYTES = 2**27


@dataclass(frozen=True, repr=False)
class Samples:
    """The latest poll and those before it. It is immutable, because other threads read it."""

    snapshot: Snapshot
    overview: Overview
    promises: dict[str, PromiseRow]
    history: list[HistoryPoint]
    timeline: list[TimelineEntry]
    link_snapshots: list[Snapshot]  # without their routers


class LiveHistory:
    def __init__(self, cluster: Cluster) -> None:
        # A snapshot has three arrays of this shape.
        snapshot_count = MAX_LINK_HISTORY_BYTES // (3 * cluster.share.nbytes + 1) + 1
        self._link_snapshots: deque[Snapshot] = deque(maxlen=min(snapshot_count, MAX_POINT_COUNT))
        self._points: deque[HistoryPoint] = deque(maxlen=MAX_POINT_COUNT)
        self._open_entries: dict[object, TimelineEntry] = {}  # by kind and subject
        self._ended_entries: deque[TimelineEntry] = deque(maxlen=MAX_ENDED_ENTRY_COUNT)
        self._max_versions: dict[int, int] = {}  # by router
        self._site_gbps: dict[int, FloatArray] = {}  # when routers last measured all of it

    def add_snapshot(self, snapshot: Snapshot, recording: Recording | None) -> Samples:
        snapshot = self._add_last_known_traffic(snapshot, recording)
        settings, overview = snapshot.settings, build_overview(snapshot)
        status, figures = overview.status, build_figures(snapshot, overview.status)
        slice_states = [
            find_worst_state(
                (overview.router_states[e] for e in snapshot.network.find_slice_routers(row.slice)),
                count_missed_cycles(row, settings.cycle_s),
            )
            for row in status.slices
        ]
        self._points.append(HistoryPoint(figures, slice_states))
        self._link_snapshots.append(replace(snapshot, routers={}))
        self._update_entries(overview, figures.cycle)
        history = [point.figures for point in self._points]
        return Samples(
            snapshot,
            overview,
            check_promises(overview, history, self._count_regressed_routers(snapshot)),
            list(self._points),
            [*self._ended_entries, *self._open_entries.values()],
            list(self._link_snapshots),
        )

    def _update_entries(self, overview: Overview, cycle: float) -> None:
        time, previous_entries, self._open_entries = overview.status.time, self._open_entries, {}
        for problem in overview.problems:
            key = problem.kind, problem.slice, problem.sites, problem.link
            new_entry = TimelineEntry(time, None, cycle, None, *key, "seen by a poll")
            self._open_entries[key] = previous_entries.pop(key, new_entry)
        for entry in previous_entries.values():
            self._ended_entries.append(replace(entry, end=time, end_cycle=cycle))

    def _add_last_known_traffic(self, snapshot: Snapshot, recording: Recording | None) -> Snapshot:
        """``recording`` supplies the scenario's traffic, and that which no poll has seen."""
        if not snapshot.routers:
            return snapshot
        topology, is_in_service = snapshot.topology, snapshot.is_in_service
        for site in np.flatnonzero(topology.find_sites_with(is_in_service)).tolist():
            members = topology.find_site_routers(site)
            if all(each in snapshot.routers for each in members if is_in_service[each]):
                routers = filter(None, map(snapshot.routers.get, members))
                rates_gbps = [router.offered_gbps for router in routers]
                self._site_gbps[site] = sum_offered_rates(rates_gbps, topology.site_count)
        if recording:
            return recording.traffic.complete_snapshot(snapshot, self._site_gbps)
        return add_missing_traffic(snapshot, self._site_gbps, is_in_service)

    def _count_regressed_routers(self, snapshot: Snapshot) -> int:
        regressed_count = 0
        for site, router in snapshot.routers.items():
            self._max_versions[site] = max(self._max_versions.get(site, 0), router.version)
            regressed_count += router.version < self._max_versions[site]
        return regressed_count
