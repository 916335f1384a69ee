"""What successive snapshots of a running cluster show.

Samples can reveal that a promise is at risk, but only the logs can show that it held.
"""

from collections import deque

from geltrun.lab.verification.traffic import (
    MIN_THROUGHPUT_VS_CENTRAL,
    UTILIZATION_TOLERANCE,
    compute_ratio,
)
from geltrun.model.settings import LEASE_CYCLES
from geltrun.ops.inspection.snapshot import Snapshot
from geltrun.ops.inspection.status import ClusterStatus, SliceRow, describe_cluster
from geltrun.ops.web.content import (
    LISTED_DEMAND_COUNT,
    HistoryPoint,
    PageState,
    PromiseRow,
    build_page_state,
    find_worst_state,
)

MAX_POINT_COUNT = 720


class LiveHistory:
    def __init__(self) -> None:
        self._points: deque[HistoryPoint] = deque(maxlen=MAX_POINT_COUNT)
        self._max_versions: dict[int, int] = {}  # by site

    def add_snapshot(self, snapshot: Snapshot) -> PageState:
        settings = snapshot.cluster.manifest.settings
        status = describe_cluster(snapshot, LISTED_DEMAND_COUNT)
        self._points.append(
            HistoryPoint(
                (snapshot.time_s - settings.epoch_s) / settings.cycle_s,
                status.offered_gbps,
                status.delivered_gbps,
                None,
                status.max_utilization,
                [_find_slice_state(row, settings.cycle_s) for row in status.slices],
            )
        )
        checks = {
            "isolation": _check_isolation(status),
            "durability": self._check_durability(snapshot),
            "overload": self._check_overload(),
            "fallback": _check_fallback(snapshot),
            "throughput": _check_throughput(status),
        }
        if not snapshot.routers:
            checks = dict.fromkeys(checks, (False, "no router answers"))
        promises = [
            PromiseRow(name, "ok" if is_ok else "attention", detail)
            for name, (is_ok, detail) in checks.items()
        ]
        return build_page_state(snapshot, status, list(self._points), promises)

    def _check_durability(self, snapshot: Snapshot) -> tuple[bool, str]:
        regressed_count = 0
        for site, router in snapshot.routers.items():
            self._max_versions[site] = max(self._max_versions.get(site, 0), router.version)
            regressed_count += router.version < self._max_versions[site]
        return not regressed_count, f"{regressed_count} routers are behind a version they reported"

    def _check_overload(self) -> tuple[bool, str]:
        peak = max(point.max_utilization or 0.0 for point in self._points)
        detail = f"worst link {peak:.1%} in the last {len(self._points)} samples"
        return peak <= 1 + UTILIZATION_TOLERANCE, detail


def _find_slice_state(row: SliceRow, cycle_s: float) -> str:
    """A cycle counts as missed from its middle, because its rollout takes some time."""
    lease_age_cycles = LEASE_CYCLES - (row.lease_remaining_s or 0.0) / cycle_s
    return find_worst_state(row.routers, int(lease_age_cycles - 0.5))


def _check_isolation(status: ClusterStatus) -> tuple[bool, str]:
    down_count = sum(row.controller == "unreachable" for row in status.slices)
    policed_count = sum(bool(row.policer_drop_gbps) for row in status.slices)
    detail = f"{down_count} controllers unreachable; {policed_count} slices above their shares"
    return down_count + policed_count == 0, detail


def _check_fallback(snapshot: Snapshot) -> tuple[bool, str]:
    unleased_count = sum(not router.has_lease for router in snapshot.routers.values())
    return not unleased_count, f"{unleased_count} routers forward without a lease"


def _check_throughput(status: ClusterStatus) -> tuple[bool, str]:
    """No central solver delivers more than is offered, so this ratio is a lower bound."""
    ratio = compute_ratio(status.delivered_gbps or 0.0, status.offered_gbps or 0.0)
    return ratio >= MIN_THROUGHPUT_VS_CENTRAL, f"{ratio:.1%} of offered traffic is delivered"
