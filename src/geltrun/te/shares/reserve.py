"""The load that a slice retains beyond its claims, because its traffic may soon return.

A loan takes a reading and a transfer to come back, so it loses traffic if the lender was idle only
briefly. But a reserve is idle capacity, so a single fall does not cause one. Where the load
falls repeatedly, in short dips or bursts, a slice retains falls of up to that size until the next
one is overdue.
"""

import math
from collections import deque

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray

# Times are in reading intervals.
MAX_DIP_DURATION = 6.5
MAX_BURST_DURATION = 2.5
MAX_FALL_PERIOD = 13.5  # between two falls that count as repeated
DIP_HALF_LIFE = 90.0
HOLD_PERIOD_COUNT = 1.5  # how many of those periods a repeated fall is retained
RECALL_DELAY = 1.3  # from a change of the load to its transfer, without short readings
LARGE_CHANGE = 0.5  # of the load; smaller changes average out over a slice's arcs


class LoadReserve:
    def __init__(self, arc_count: int) -> None:
        self._level_gbps: FloatArray = np.zeros(arc_count)  # the sum of all changes
        self._levels: deque[tuple[float, FloatArray]] = deque()  # with the time of their end
        self._dip_gbps = self._fall_gbps = self.reserve_gbps = self._level_gbps
        # Any large fall. It is lent for other slices' claims, but not for their headroom.
        self._past_fall_gbps = self.soft_reserve_gbps = self._level_gbps
        self._fall_time = self._hold_end_time = np.full(arc_count, -math.inf)
        self._fall_period: FloatArray = np.zeros(arc_count)  # of the last repeated fall

    def record_change(self, change_gbps: FloatArray, load_gbps: FloatArray, time: float) -> None:
        """``change_gbps[arc]`` is due to traffic alone; rerouting leaves no reserve behind."""
        levels = self._levels
        elapsed = time - levels[-1][0] if levels else math.inf
        if elapsed > 0.5:
            levels.append((time, self._level_gbps))
            decay = 0.5 ** (elapsed / DIP_HALF_LIFE)
            self._dip_gbps = decay * self._dip_gbps
            self._past_fall_gbps = decay * self._past_fall_gbps
        while levels[0][0] < time - MAX_DIP_DURATION:
            levels.popleft()
        self._level_gbps = level_gbps = self._level_gbps + change_gbps
        past_gbps = np.array([each for _, each in levels])
        rebound_gbps = np.minimum(np.maximum.accumulate(past_gbps), level_gbps) - past_gbps
        past_gbps = past_gbps[[end > time - MAX_BURST_DURATION for end, _ in levels]]
        burst_gbps = past_gbps - np.maximum(np.minimum.accumulate(past_gbps), level_gbps)
        self._dip_gbps = np.vstack([self._dip_gbps, rebound_gbps, burst_gbps]).max(axis=0)
        max_fall_gbps = self._dip_gbps * 2 ** (MAX_FALL_PERIOD / DIP_HALF_LIFE)  # before its decay
        self._fall_gbps = (self._fall_gbps - change_gbps).clip(0.0, max_fall_gbps)
        # A first burst of one reading may start an alternation, so it is retained for one more.
        is_first = time - self._fall_time > DIP_HALF_LIFE
        is_held = self._update_holds(-change_gbps > LARGE_CHANGE * load_gbps, time)
        spike_gbps = np.minimum(-change_gbps, past_gbps[-1] - past_gbps[-2:][0])
        is_held |= is_first & (spike_gbps > LARGE_CHANGE * load_gbps)
        fall_gbps = self._fall_gbps * is_held
        self._past_fall_gbps = np.maximum(self._past_fall_gbps - change_gbps, 0.0)
        self.reserve_gbps, self.soft_reserve_gbps = (
            each * (each > LARGE_CHANGE * load_gbps) for each in (fall_gbps, self._past_fall_gbps)
        )

    def find_lendable_arcs(self, max_idle_gbps: FloatArray) -> BoolArray:
        """Return where lending the reserve would idle a mean of at most ``max_idle_gbps``."""
        return RECALL_DELAY * self.reserve_gbps < self._fall_period * max_idle_gbps

    def _update_holds(self, has_fallen: BoolArray, time: float) -> BoolArray:
        """Return the arcs on which the load is expected to return."""
        period = time - self._fall_time
        is_repeated = has_fallen & (period < MAX_FALL_PERIOD)
        end_time = np.where(is_repeated, time + HOLD_PERIOD_COUNT * period, -math.inf)
        self._hold_end_time = np.maximum(self._hold_end_time, end_time)
        self._fall_period = np.where(is_repeated, period, self._fall_period)
        self._fall_time = np.where(has_fallen, time, self._fall_time)
        is_held: BoolArray = self._hold_end_time > time
        return is_held
