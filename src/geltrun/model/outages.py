"""When a solution is for a large outage, so that the one from before it is worth keeping.

``controller.restoration`` keeps routings, and ``router.shares.bids`` a bid.
"""

import math

MIN_OUTAGE_FRACTION = 0.05  # of the traffic or of the capacity
# A region can fail in many small steps. Within this time, they count as one outage.
MAX_ONSET_S = 60.0


def is_outage(lost_fraction: float) -> bool:
    return lost_fraction > MIN_OUTAGE_FRACTION


class OutageOnset:
    def __init__(self) -> None:
        self._started_at_s = math.inf  # of the first solution that has lacked anything

    def record_solution(self, lost_fraction: float, now_s: float) -> bool:
        """Take what a solution lacks of the kept one. Return whether it replaces that one."""
        self._started_at_s = min(self._started_at_s, now_s)
        is_lasting = now_s > self._started_at_s + MAX_ONSET_S
        if is_replaced := not lost_fraction or (is_lasting and not is_outage(lost_fraction)):
            self._started_at_s = math.inf
        return is_replaced
