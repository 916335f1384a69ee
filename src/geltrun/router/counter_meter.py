"""Derives a router's offered rates from its device's byte counters. No I/O."""

import math

import numpy as np

from geltrun.model.arrays import FloatArray, IntArray
from geltrun.model.traffic import BYTES_PER_GIGABIT


class CounterMeter:
    """Measures the mean rates of successive intervals that last at least ``interval_s``."""

    def __init__(self, interval_s: float) -> None:
        self._interval_s = interval_s
        self._byte_count: IntArray = np.zeros(0, np.uint64)
        self._counted_at_s = math.inf

    def measure_rates(self, byte_count: IntArray, counted_at_s: float) -> FloatArray | None:
        """Return Gbps at the end of an interval; NaN for a counter that was reset."""
        previous, duration_s = self._byte_count, counted_at_s - self._counted_at_s
        is_continued = previous.shape == byte_count.shape and duration_s >= 0
        if is_continued and duration_s < self._interval_s:
            return None
        self._byte_count, self._counted_at_s = byte_count.copy(), counted_at_s
        if not is_continued:
            return None
        rate_gbps = (byte_count - previous) / (duration_s * BYTES_PER_GIGABIT)
        return np.where(byte_count >= previous, rate_gbps, np.nan)
