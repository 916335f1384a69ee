"""Cumulative byte counters of piecewise constant rates."""

import math

import numpy as np

from geltrun.model.arrays import FloatArray, IntArray, resize_with_zeros
from geltrun.model.traffic import BYTES_PER_GIGABIT


class ByteCounters:
    """An array of uint64 counters that start at 0 and wrap at 2**64."""

    def __init__(self, length: int) -> None:
        self.rate_gbps: FloatArray = np.zeros(length)
        self._byte_count: IntArray = np.zeros(length, np.uint64)
        self._counted_until_s = 0.0
        self._expires_at_s = math.inf

    def renew_rates(self, expires_at_s: float, now_s: float) -> None:
        """Nothing is counted from ``expires_at_s`` until the next call."""
        if now_s > self._expires_at_s:
            self._count_bytes(now_s)
        self._expires_at_s = expires_at_s

    def set_rates(self, rate_gbps: FloatArray, now_s: float) -> None:
        """Rates of another shape, as when traffic starts to have classes, reset the counters."""
        self._count_bytes(now_s)
        if rate_gbps.shape != self.rate_gbps.shape:
            self._byte_count = np.zeros(rate_gbps.shape, np.uint64)
        self.rate_gbps = rate_gbps

    def set_length(self, length: int) -> None:
        self.rate_gbps = resize_with_zeros(self.rate_gbps, length)
        self._byte_count = resize_with_zeros(self._byte_count, length)

    def read_counts(self, now_s: float) -> IntArray:
        self._count_bytes(now_s)
        return np.array(self._byte_count)

    def _count_bytes(self, now_s: float) -> None:
        # A clock that steps back must not make a counter decrease.
        elapsed_s = max(min(now_s, self._expires_at_s) - self._counted_until_s, 0.0)
        self._counted_until_s = now_s
        if elapsed_s and np.count_nonzero(self.rate_gbps):
            increment = np.rint(self.rate_gbps * (elapsed_s * BYTES_PER_GIGABIT)) % 2.0**64
            self._byte_count += increment.astype(np.uint64)
