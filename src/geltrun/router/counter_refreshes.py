"""Dates the counters that a driver caches, by the reads at which they change."""

import math

import numpy as np

from geltrun.model.arrays import BoolArray, IntArray

MAX_REFRESH_INTERVAL_S = 12.0  # rarer changes are those of sporadic traffic
MAX_READ_INTERVAL_S = 0.25  # a change between rarer reads has no known time
IDLE_INTERVAL_COUNT = 2  # counters that miss so many refreshes are idle, and thus current


class RefreshTracker:
    def __init__(self) -> None:
        self._read_at_s = -math.inf
        self._reset_counters(np.zeros(0, np.uint64))

    def _reset_counters(self, byte_count: IntArray) -> None:
        self._byte_count: IntArray = byte_count.copy()
        self._has_changed: BoolArray = np.zeros(byte_count.shape, bool)  # at _changed_at_s
        self._changed_at_s: float = -math.inf
        self._expires_at_s: float = -math.inf

    def update(self, byte_count: IntArray, now_s: float) -> float:
        """Return the time of ``byte_count``, or ``now_s`` if counters are refreshed in turn."""
        if byte_count.shape != self._byte_count.shape or now_s < self._changed_at_s:
            self._reset_counters(byte_count)
        if (has_changed := byte_count != self._byte_count).any():
            interval_s = now_s - self._changed_at_s
            common_count = np.count_nonzero(has_changed & self._has_changed)
            is_joint = 2 * common_count > np.count_nonzero(has_changed | self._has_changed)
            is_regular = is_joint and interval_s <= MAX_REFRESH_INTERVAL_S
            is_regular &= now_s - self._read_at_s <= MAX_READ_INTERVAL_S
            self._expires_at_s = now_s + (IDLE_INTERVAL_COUNT * interval_s if is_regular else 0.0)
            self._byte_count, self._has_changed = byte_count.copy(), has_changed
            self._changed_at_s = now_s
        self._read_at_s = now_s
        return self._changed_at_s if now_s < self._expires_at_s else now_s
