"""Dates the counters that a driver caches, each by the read at which it changed."""

import math

import numpy as np

from geltrun.model.arrays import FloatArray, IntArray

MAX_REFRESH_INTERVAL_S = 300.0
MAX_READ_INTERVAL_S = 0.25  # a change between rarer reads has no known time
IDLE_INTERVAL_COUNT = 3  # a counter that misses so many refreshes is idle, and thus current


class RefreshTracker:
    def __init__(self) -> None:
        self._reset_counters(np.zeros(0, np.uint64), -math.inf)

    def _reset_counters(self, byte_count: IntArray, now_s: float) -> None:
        self._byte_count: IntArray = byte_count.copy()
        self._read_at_s = now_s
        self._changed_at_s = np.full(byte_count.shape, now_s)
        self._expires_at_s = np.full(byte_count.shape, now_s)
        self._interval_s = np.zeros(byte_count.shape)  # between its last two changes
        self._refresh_s = np.zeros(byte_count.shape)  # the shorter of its last two intervals

    def update(self, byte_count: IntArray, now_s: float) -> FloatArray:
        """Return the time at which each element of ``byte_count`` was collected."""
        if byte_count.shape != self._byte_count.shape or now_s < self._read_at_s:
            self._reset_counters(byte_count, now_s)
        has_changed = byte_count != self._byte_count
        elapsed_s = now_s - self._changed_at_s[has_changed]
        if now_s - self._read_at_s <= MAX_READ_INTERVAL_S:
            interval_s, age_s = np.minimum(elapsed_s, MAX_REFRESH_INTERVAL_S), np.zeros(1)
            # A counter that changes at every read is live, whatever the interval of the reads.
            interval_s *= self._changed_at_s[has_changed] < self._read_at_s
        else:  # The refreshes are taken to have kept their phase during the gap.
            interval_s = self._refresh_s[has_changed]
            age_s = elapsed_s % np.where(interval_s > 0, interval_s, np.inf)
            age_s *= (interval_s > 0) & (age_s < now_s - self._read_at_s)
        # One long interval may be a pause in the traffic.
        refresh_s = np.minimum(interval_s, self._interval_s[has_changed])
        self._expires_at_s[has_changed] = now_s + IDLE_INTERVAL_COUNT * refresh_s
        self._changed_at_s[has_changed], self._interval_s[has_changed] = now_s - age_s, interval_s
        self._refresh_s[has_changed] = refresh_s
        self._byte_count, self._read_at_s = byte_count.copy(), now_s
        return np.where(now_s < self._expires_at_s, self._changed_at_s, now_s)
