"""What successive snapshots of a running cluster show.

Samples can reveal that a promise is at risk, but only the logs can show that it held.
"""

from collections import deque
from dataclasses import dataclass, replace

from geltrun.ops.inspection.snapshot import Cluster, Snapshot
from geltrun.ops.inspection.status import ClusterStatus
from geltrun.ops.inspection.timeline import TimelineEntry
from geltrun.ops.web.content import HistoryPoint, Overview, build_overview, find_worst_state
from geltrun.ops.web.problems import MAX_LOST_FRACTION, OVERLOAD_UTILIZATION, count_missed_cycles
from geltrun.ops.web.reports import CycleFigures, PromiseRow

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
        self._max_versions: dict[int, int] = {}  # by site

    def add_snapshot(self, snapshot: Snapshot) -> Samples:
        settings, overview = snapshot.cluster.manifest.settings, build_overview(snapshot)
        status, cycle = overview.status, (snapshot.time_s - settings.epoch_s) / settings.cycle_s
        figures = CycleFigures(
            cycle, status.offered_gbps, status.delivered_gbps, status.max_utilization
        )
        slice_states = [
            find_worst_state(row.routers, count_missed_cycles(row, settings.cycle_s))
            for row in status.slices
        ]
        self._points.append(HistoryPoint(figures, slice_states))
        self._link_snapshots.append(replace(snapshot, routers={}))
        self._update_entries(overview, cycle)
        return Samples(
            snapshot,
            overview,
            self._check_promises(snapshot, overview),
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

    def _check_promises(self, snapshot: Snapshot, overview: Overview) -> dict[str, PromiseRow]:
        checks = {
            "isolation": _check_isolation(overview),
            "durability": self._check_durability(snapshot),
            "overload": self._check_overload(),
            "fallback": _check_fallback(snapshot),
            "throughput": _check_throughput(overview.status),
        }
        if not snapshot.routers:
            return dict.fromkeys(checks, PromiseRow("unknown", "no router responds"))
        missing_count = overview.site_states.count("unreachable")
        passing_status = "unknown" if missing_count else "ok"
        suffix = f"; unreachable routers: {missing_count}" if missing_count else ""
        return {
            name: PromiseRow(passing_status if is_ok else "attention", detail + suffix)
            for name, (is_ok, detail) in checks.items()
        }

    def _check_durability(self, snapshot: Snapshot) -> tuple[bool, str]:
        regressed_count = 0
        for site, router in snapshot.routers.items():
            self._max_versions[site] = max(self._max_versions.get(site, 0), router.version)
            regressed_count += router.version < self._max_versions[site]
        return not regressed_count, f"routers behind a version they reported: {regressed_count}"

    def _check_overload(self) -> tuple[bool, str]:
        peak = max(point.figures.max_utilization or 0.0 for point in self._points)
        detail = f"worst link {peak:.1%} in the last {len(self._points)} samples"
        return peak <= OVERLOAD_UTILIZATION, detail


def _check_isolation(overview: Overview) -> tuple[bool, str]:
    kinds = [problem.kind for problem in overview.problems]
    down_count, policed_count = kinds.count("controller_unreachable"), kinds.count("policer_drops")
    detail = f"unreachable controllers: {down_count}; slices above their shares: {policed_count}"
    return down_count + policed_count == 0, detail


def _check_fallback(snapshot: Snapshot) -> tuple[bool, str]:
    unleased_count = sum(not router.has_lease for router in snapshot.routers.values())
    return not unleased_count, f"routers without a lease: {unleased_count}"


def _check_throughput(status: ClusterStatus) -> tuple[bool, str]:
    """No central solver delivers more than is offered, so this ratio is a lower bound."""
    if not status.offered_gbps or status.delivered_gbps is None:
        return False, "no traffic is offered"
    ratio = status.delivered_gbps / status.offered_gbps
    return ratio >= 1 - MAX_LOST_FRACTION, f"{ratio:.1%} of offered traffic is delivered"
