"""The cost of each link failure."""

from bisect import bisect_left, bisect_right
from dataclasses import dataclass

import numpy as np

from geltrun.lab.evaluation.replay import CycleReplay

RECOVERED_FRACTION = 0.999  # of the throughput at the end of the cycle
REPAIRED_DROP_FRACTION = 1e-7  # of admitted traffic


@dataclass(frozen=True)
class FailureRecovery:
    """Times are on the node clock, since the failure. Gigabits are counted to the cycle's end."""

    dropped_gigabits: float  # admitted, then dropped by a link
    lost_gigabits: float  # the shortfall from the throughput at the end of the cycle
    repair_s: float | None  # until links first drop nothing; None if they never do
    recovery_s: float


def compute_recovery(
    replay: CycleReplay, failed_at_s: float, settled_at_s: float
) -> FailureRecovery:
    first = bisect_left(replay.boundary_s, failed_at_s)
    stop = bisect_right(replay.boundary_s, settled_at_s)
    elapsed_s = np.array(replay.boundary_s[first : stop + 1]) - failed_at_s
    names = "admitted", "delivered", "healthy_drop"
    admitted, delivered, dropped = (replay.interval_gbps[name][first:stop] for name in names)
    settled = delivered[-1]
    is_repaired = dropped <= REPAIRED_DROP_FRACTION * admitted
    low_intervals = np.flatnonzero(delivered < RECOVERED_FRACTION * settled)
    return FailureRecovery(
        float(np.maximum(dropped, 0.0) @ np.diff(elapsed_s)),
        float(np.maximum(settled - delivered, 0.0) @ np.diff(elapsed_s)),
        float(elapsed_s[is_repaired.argmax()]) if is_repaired.any() else None,
        float(elapsed_s[low_intervals.max(initial=-1) + 1]),
    )
