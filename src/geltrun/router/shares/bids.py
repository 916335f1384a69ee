"""Which of its solver's bids a relay uses after routers or links have returned. No I/O.

A bid for a large outage has given away the shares of what was down, and a solve for 1,000 routers
takes 3 to 13 s. Meanwhile the relay uses its bid from before the outage. One that has none stops
lending. See journal/returning-regions.md.
"""

import math
from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.outages import OutageOnset, is_outage
from geltrun.model.packing import EPSILON_GBPS

NO_BID: FloatArray = np.zeros((0, 0), np.float16)
# The loss, in seconds of the traffic, for which a further transfer of shares is worth while.
MIN_WAIT_LOSS_S = 0.25
# During a return, a job waits for as long as a solve takes, up to this, after each such step.
MAX_QUIET_TIME_S, MIN_STEP_FRACTION = 2.0, 0.01


class _Bid(NamedTuple):
    root: FloatArray  # as in ``SliceClaims``
    capacity_gbps: FloatArray  # [arc], of the last job that has confirmed it


class BidHistory:
    def __init__(self, capacity_gbps: FloatArray) -> None:
        """Each ``capacity_gbps`` is 0 on the arcs that the relay cannot reach."""
        self.root = NO_BID  # the bid in force
        self.job_at_s = -math.inf  # the earliest start of the next job
        self._capacity_gbps = self._job_gbps = self._step_gbps = capacity_gbps
        self._solved = self._earlier = _Bid(NO_BID, 0 * capacity_gbps)
        self._onset = OutageOnset()
        self.solve_s = 0.0  # of the last job that had a new bid

    @property
    def is_outdated(self) -> bool:
        """Whether the solver's last bid is not in force."""
        return self.root is not self._solved.root

    def set_capacity(self, capacity_gbps: FloatArray, now_s: float) -> bool:
        """Return whether ``root`` has changed."""
        self._capacity_gbps, has_changed = capacity_gbps, self._select_bid(capacity_gbps)
        if not self.is_outdated:
            self._step_gbps = self._solved.capacity_gbps
        elif _measure_growth(capacity_gbps, self._step_gbps) > MIN_STEP_FRACTION:
            self._step_gbps = np.maximum(self._step_gbps, capacity_gbps)
            self.job_at_s = now_s + min(self.solve_s, MAX_QUIET_TIME_S)
        return has_changed

    def record_job(self, capacity_gbps: FloatArray) -> None:
        self._job_gbps = self._capacity_gbps = capacity_gbps

    def record_result(self, root: FloatArray | None, duration_s: float, now_s: float) -> bool:
        """``root`` is None if the bid is the same. Return whether ``self.root`` has changed."""
        self.solve_s = self.solve_s if root is None else duration_s
        self._solved = _Bid(self._solved.root if root is None else root, self._job_gbps)
        lost_fraction = _measure_growth(self._earlier.capacity_gbps, self._job_gbps)
        if self._onset.record_solution(lost_fraction, now_s) or not self._earlier.root.size:
            self._earlier = self._solved
        return self._select_bid(self._capacity_gbps)

    def _select_bid(self, capacity_gbps: FloatArray) -> bool:
        previous, self.root = self.root, self._solved.root
        growth = _measure_growth(capacity_gbps, self._solved.capacity_gbps)
        if is_outage(growth) and growth * self.solve_s > MIN_WAIT_LOSS_S:
            self.root = self._earlier.root.copy()
            if self._earlier is self._solved:
                self.root[-1] = 1.0
        return not np.array_equal(previous, self.root)


def _measure_growth(capacity_gbps: FloatArray, previous_gbps: FloatArray) -> float:
    """Return the fraction of ``capacity_gbps`` that ``previous_gbps`` lacks."""
    added_gbps = np.maximum(capacity_gbps - previous_gbps, 0.0).sum()
    return float(added_gbps / (capacity_gbps.sum() + EPSILON_GBPS))
