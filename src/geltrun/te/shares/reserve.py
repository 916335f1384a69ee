"""The load that a slice retains beyond its claims, because its traffic may soon return.

A loan takes a reading and a transfer to come back, so it loses traffic if the lender was idle only
briefly. A slice therefore retains what it needed in its last readings. On an arc whose load has
fallen and quickly risen again, it also retains later falls of up to that size.
"""

import math
from collections import deque

import numpy as np

from geltrun.model.arrays import FloatArray

# Times are in reading intervals.
HOLD_TIME = 1.5
MAX_DIP_DURATION = 6.5
DIP_HALF_LIFE = 90.0


class LoadReserve:
    def __init__(self, arc_count: int) -> None:
        self._level_gbps: FloatArray = np.zeros(arc_count)  # the sum of all changes
        self._levels: deque[tuple[float, FloatArray]] = deque()  # with the time of their end
        self._dip_gbps = self._fall_gbps = self.reserve_gbps = self._level_gbps

    def record_change(self, change_gbps: FloatArray, time: float) -> None:
        """``change_gbps[arc]`` is due to traffic alone; rerouting leaves no reserve behind."""
        levels = self._levels
        elapsed = time - levels[-1][0] if levels else math.inf
        if elapsed > 0.5:
            levels.append((time, self._level_gbps))
            self._dip_gbps = self._dip_gbps * 0.5 ** (elapsed / DIP_HALF_LIFE)
        while levels[0][0] < time - MAX_DIP_DURATION:
            levels.popleft()
        self._level_gbps = level_gbps = self._level_gbps + change_gbps
        past_gbps = np.array([each for _, each in levels])
        rebound_gbps = np.minimum(np.maximum.accumulate(past_gbps), level_gbps) - past_gbps
        self._dip_gbps = np.maximum(self._dip_gbps, rebound_gbps.max(axis=0))
        self._fall_gbps = (self._fall_gbps - change_gbps).clip(0.0, self._dip_gbps)
        recent_gbps = [each - level_gbps for end, each in levels if end > time - HOLD_TIME]
        self.reserve_gbps = np.max([self._fall_gbps, *recent_gbps], axis=0)
