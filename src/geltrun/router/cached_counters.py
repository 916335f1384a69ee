"""Derives the offered rates of a device that caches its counters. No I/O.

Between two refreshes such a counter looks idle, and a refresh looks like a burst. So each rate is
measured between changes of its counter, and holds until the next is overdue. The *period* is the
median of a counter's recent intervals, for the counter that changes most often. A device is *live*
while a counter changes in successive polls. A change during a *gap* in the polls has no known time,
so it gives neither a period nor a rate. A device may cache only some counters, or some for longer,
so each counter also has its own period, and is live or not.
"""

import math
from collections import deque
from statistics import median_low

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray
from geltrun.model.traffic import BYTES_PER_GIGABIT
from geltrun.router.counter_refreshes import MAX_REFRESH_INTERVAL_S

IDLE_PERIOD_COUNT = 2.0  # a counter that is unchanged for so many refresh periods has rate 0
MIN_SPAN_POLLS = 5  # of a rate, since the time of a change errs by up to one poll
MAX_POLL_RATIO = 2.5  # a poll interval above this multiple of the median is a gap
# That median is of the polls with a change, since each refresh can delay its poll. The first polls
# count in any case, so that early gaps do not set it.
RECENT_POLL_COUNT, FIRST_POLL_COUNT = 15, 3
MAX_STRAY_BYTES = 2**20  # a smaller step may be a few packets on an idle device, and no refresh
RECENT_INTERVAL_COUNT = 5  # of each counter; one refresh outside the schedule shortens two


class CachedCounterMeter:
    def __init__(self, declared_period_s: float, previous_period_s: float = 0.0) -> None:
        """``declared_period_s`` is the greatest age of a counter's value, or 0 if it is unknown.

        ``previous_period_s`` is the last ``cache_period_s`` of the agent's previous process.
        """
        self._declared_period_s = declared_period_s
        self.cache_period_s = previous_period_s  # the last one measured; 0 if the device is live
        self._poll_intervals_s = deque[float](maxlen=RECENT_POLL_COUNT)
        self._reset_counters(np.zeros(0, np.uint64), math.inf)

    def _reset_counters(self, byte_count: IntArray, now_s: float) -> None:
        self._byte_count: IntArray = byte_count.copy()
        self._started_at_s = self._polled_at_s = now_s
        self._period_s, self._is_live = math.inf, False
        # [..., recent interval], between changes, and whether those were in successive polls
        self._intervals_s = np.full((*byte_count.shape, RECENT_INTERVAL_COUNT), np.inf)
        self._is_successive = np.zeros(self._intervals_s.shape, bool)
        self._own_period_s = np.zeros(byte_count.shape)  # 0 until it has two intervals
        self._is_counter_live = np.zeros(byte_count.shape, bool)
        self._changed_at_s = np.full(byte_count.shape, -np.inf)
        self._was_stray = np.zeros(byte_count.shape, bool)  # its last step
        self._change_poll_s = np.zeros(byte_count.shape)  # the poll interval of each last change
        # The start of each counter's next span, and the bytes and the duration of its last one.
        self._start_count: IntArray = byte_count.copy()
        self._start_s = np.full(byte_count.shape, -np.inf)
        self._span_bytes, self._span_s = np.zeros((2, *byte_count.shape))

    @property
    def expected_period_s(self) -> float:
        """It is 0 if nothing suggests that the device caches its counters."""
        return self._declared_period_s or self.cache_period_s

    def measure_rates(self, byte_count: IntArray, now_s: float) -> FloatArray | None:
        """Take every poll. Return Gbps, with NaN where unknown; None if the device is live."""
        if byte_count.shape != self._byte_count.shape or now_s < self._polled_at_s:
            self._reset_counters(byte_count, now_s)
        elif now_s > self._polled_at_s:
            self._record_changes(byte_count, now_s)
        return None if self._is_live else self._compute_rates()

    def select_rates(self, live_gbps: FloatArray) -> FloatArray:
        """Replace the rates of the cached counters. All are those of the last poll."""
        is_cached = ~self._is_counter_live
        if self._is_live:
            is_cached &= np.maximum(self._own_period_s, self._declared_period_s) > 0
        return np.where(is_cached, self._compute_rates(), live_gbps)

    def _compute_rates(self) -> FloatArray:
        now_s = self._polled_at_s
        if self._period_s == math.inf:
            # Rates for only the counters that were refreshed first would make the others look idle.
            max_period_s = self.expected_period_s or MAX_REFRESH_INTERVAL_S
            first_at_s = self._started_at_s if self.expected_period_s else -math.inf
            unchanged_s = now_s - self._changed_at_s.max(initial=first_at_s)
            is_idle = unchanged_s > IDLE_PERIOD_COUNT * max_period_s
            return np.full(self._byte_count.shape, 0.0 if is_idle else np.nan)
        default_s = max(self._period_s, self._declared_period_s * self._is_live)
        period_s = np.where(self._own_period_s > 0, self._own_period_s, default_s)
        span_s = np.where(self._span_s > 0, self._span_s, np.maximum(period_s, self._period_s))
        is_active = now_s - self._changed_at_s <= self._get_idle_time()
        return np.where(is_active, self._span_bytes / span_s / BYTES_PER_GIGABIT, 0.0)

    def _record_changes(self, byte_count: IntArray, now_s: float) -> None:
        poll_s, interval_s = now_s - self._polled_at_s, now_s - self._changed_at_s
        has_grown, is_reset = byte_count > self._byte_count, byte_count < self._byte_count
        if has_grown.any() or len(self._poll_intervals_s) < FIRST_POLL_COUNT:
            self._poll_intervals_s.append(poll_s)
        max_poll_s = MAX_POLL_RATIO * median_low(self._poll_intervals_s)
        is_dated, follows_gap = has_grown & (poll_s <= max_poll_s), self._change_poll_s > max_poll_s
        is_stray = has_grown & (byte_count - self._byte_count <= MAX_STRAY_BYTES)
        # The pauses between stray packets say nothing about the refreshes of later traffic.
        has_started = has_grown & ~is_stray & self._was_stray
        self._was_stray[has_grown] = is_stray[has_grown]
        self._intervals_s[has_started[..., None] & ~self._is_successive] = np.inf
        self._own_period_s[has_started] = 0.0
        follows_gap |= has_started & (interval_s > poll_s)
        if (has_interval := is_dated & ~follows_gap & np.isfinite(interval_s)).any():
            # A longer period must not return its last rate to a counter that is already idle.
            self._span_bytes[interval_s > self._get_idle_time()] = 0.0
            has_traffic = not is_stray[has_interval].all()
            self._record_intervals(has_interval, interval_s, poll_s, max_poll_s, has_traffic)
        is_resumed = is_dated & (follows_gap | (interval_s >= self._get_idle_time()))
        span_s = now_s - self._start_s
        is_measured = is_dated & (is_resumed | (span_s >= MIN_SPAN_POLLS * poll_s))
        start_count = np.where(is_resumed, self._byte_count, self._start_count)
        self._span_bytes[is_measured] = (byte_count - start_count)[is_measured]
        # The first change after a pause or a gap has the bytes of one period, which 0 stands for.
        self._span_s[is_measured] = np.where(is_resumed, 0.0, span_s)[is_measured]
        is_start = is_measured | is_reset | (has_grown & ~is_dated)
        self._start_count[is_start], self._start_s[is_start] = byte_count[is_start], now_s
        has_changed = has_grown | is_reset
        self._changed_at_s[has_changed], self._change_poll_s[has_changed] = now_s, poll_s
        self._byte_count, self._polled_at_s = byte_count.copy(), now_s

    def _record_intervals(
        self,
        has_interval: BoolArray,
        interval_s: FloatArray,
        poll_s: float,
        max_poll_s: float,
        has_traffic: bool,
    ) -> None:
        """``interval_s`` is the time since each counter's previous change."""
        new_s = interval_s[has_interval]
        for recent, value in (self._intervals_s, new_s), (self._is_successive, new_s <= poll_s):
            recent[has_interval] = np.column_stack([recent[has_interval][:, 1:], value])
        sorted_s = np.sort(self._intervals_s)
        count = np.isfinite(sorted_s).sum(axis=-1, keepdims=True)
        low_s, high_s = (
            np.take_along_axis(sorted_s, index, axis=-1)[..., 0]
            for index in (np.maximum(count - 1, 0) // 2, count // 2)
        )
        is_declared = self._declared_period_s > 2 * poll_s
        # A cache whose period is close to the polling interval also changes in most polls.
        if is_declared or not self._declared_period_s:
            is_frequent = (high_s <= max_poll_s) | self._is_successive[..., -2:].all(axis=-1)
            self._is_counter_live |= has_interval & is_frequent
        self._is_counter_live &= self._is_successive.any(axis=-1)
        # The intervals of a counter that has stopped say nothing about the present.
        is_current = interval_s <= new_s.max()
        self._period_s = float(high_s[is_current].min(initial=MAX_REFRESH_INTERVAL_S))
        max_period_s = MAX_REFRESH_INTERVAL_S
        if is_declared:
            # The declaration is the cluster's, so traffic can show a longer period of this device.
            measured_s = self._period_s if has_traffic else self.cache_period_s
            max_period_s = max(self._declared_period_s, measured_s)
        self._period_s = min(self._period_s, max_period_s)
        self._own_period_s = np.where(count[..., 0] > 1, np.minimum(low_s, max_period_s), 0.0)
        self._is_live = bool(self._is_counter_live[is_current].any())
        if self._is_live:
            self.cache_period_s = 0.0
        elif has_traffic:
            self.cache_period_s = self._period_s

    def _get_idle_time(self) -> FloatArray:
        period_s = np.maximum(self._own_period_s, max(self._period_s, self._declared_period_s))
        return IDLE_PERIOD_COUNT * period_s
