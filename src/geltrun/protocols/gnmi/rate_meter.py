"""The rates of one router's counters, from samples that may be cached or wrong.

A *burst* is three samples taken back to back. Its median discards one stray value. A counter that
changes twice within it is *live*; any other is cached or idle, and needs a long window. A rate is
accepted only if the previous rate or the rate within the burst supports it. Otherwise the value is
*suspect*, and the next one is differenced against both it and the last trusted value.
See journal/gnmi-reader.md.
"""

from collections.abc import Sequence

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray
from geltrun.protocols.gnmi.counter_samples import CounterSample

BURST_SAMPLE_COUNT = 3
# A router can start to cache at any time, so at least every tenth read is a burst.
MAX_READS_PER_BURST = 10
MAX_RATE_GROWTH = 2.0
# Over this window, values that are up to 10 s old give an error of at most 5%.
CACHED_WINDOW_S = 200.0
# A counter is idle, not cached, once it is unchanged for this long and two lifetimes of its cache.
IDLE_TIME_S, IDLE_CACHE_COUNT = 30.0, 2
MAX_CACHE_S = 300.0  # also assumed after a first change, and while a router repeats a timestamp
MAX_DATED_RATE_CHANGE = 0.05  # between successive rates by a cache's timestamps
NOISE_MARGIN = 1.1
NOISE_DECAY = 0.95  # per step, of the amplitude with which such rates have alternated

_POINT = np.dtype([("byte_count", np.float64), ("time_s", np.float64)])
# In bytes per second, except for the span of the mean.
_SMOOTHING = np.dtype(
    [
        *((name, float) for name in ("change", "reversal", "noise", "mean", "span_s")),
        ("was_flat", bool),
    ]
)
_COUNTER = np.dtype(
    [
        ("trusted", _POINT),
        ("suspect", _POINT),
        ("last_change", _POINT),
        ("last_live", _POINT),  # the last one that gave a rate while the counter was live
        ("bytes_per_s", np.float64),  # the last accepted rate
        ("suspect_bytes_per_s", np.float64),
        ("step_bytes_per_s", np.float64),  # between its last two changes, while it is not live
        ("cache_s", np.float64),  # between its last two changes; 0 if live, NaN before any
        ("is_live", np.bool_),
        ("live_bytes_per_s", np.float64),  # at last_live
        ("cached_change_count", np.int64),  # since it was live
        ("first_dated", _POINT),  # the ends of its last step, by the cache's timestamps
        ("last_dated", _POINT),
        ("smoothing", _SMOOTHING),
    ]
)
_NO_POINT = np.array((np.nan, np.nan), _POINT)
_Points = np.ndarray[tuple[int, ...], np.dtype[np.void]]


class RateMeter:
    """The public attributes describe the last call of ``update``."""

    def __init__(self) -> None:
        self.key: IntArray = np.zeros(0, np.int32)  # [counter], ascending; every one ever listed
        self.bytes_per_s: FloatArray = np.zeros(0)  # [counter]; NaN if no rate was accepted
        self.is_listed = np.zeros(0, bool)  # [counter]
        self.anomalies: list[str] = []
        self._counters = np.zeros(0, _COUNTER)
        self._last_start_s = self._last_time_s = np.nan  # of the previous samples
        self._has_old_timestamp = False  # in any of them
        self.has_cache_timestamps = False  # the samples of the last burst had one cached_at_s
        self._reads_since_burst = 0

    def needs_burst(self, sample: CounterSample) -> bool:
        """Return False if ``sample`` continues what the last burst established."""
        if self._reads_since_burst >= MAX_READS_PER_BURST - 1:
            return True
        if not np.array_equal(sample.key, self.key[self.is_listed]):
            return True
        counters = self._counters[self.is_listed]
        rate = _compute_rates(counters["trusted"], self._align_sample(sample)[self.is_listed], 0.0)
        last_rate = counters["bytes_per_s"]
        is_steady = (rate <= MAX_RATE_GROWTH * last_rate) & (MAX_RATE_GROWTH * rate >= last_rate)
        is_unchanged = sample.byte_count == counters["last_change"]["byte_count"]
        return not np.where(counters["is_live"], is_steady, is_unchanged).all()

    @property
    def has_live_counter(self) -> bool:
        return bool(self._counters["is_live"].any())

    def update(self, samples: Sequence[CounterSample]) -> None:
        """Measure the rates up to ``samples``, which is one sample or a burst."""
        for sample in samples:
            self._register_counters(sample.key)
        points = np.stack([self._align_sample(sample) for sample in samples])
        burst_rate: FloatArray = np.zeros(len(self.key))
        self._reads_since_burst += 1
        if len(samples) == BURST_SAMPLE_COUNT:
            self._reads_since_burst = 0
            self._counters["is_live"] = _is_live(points["byte_count"], self._counters["is_live"])
            burst_rate = np.fmax(_compute_rates(points[:-1], points[1:], 0.0).min(axis=0), 0.0)
            self.has_cache_timestamps = samples[0].cached_at_s - samples[-1].cached_at_s == 0
        median_index = np.argsort(points["byte_count"], axis=0, kind="stable")[len(samples) // 2]
        point = points[median_index, np.arange(len(self.key))]
        self._measure_rates(point, burst_rate, all(each.has_old_timestamp for each in samples))
        if self.has_cache_timestamps and len(samples) == BURST_SAMPLE_COUNT:
            self._measure_dated_rates(point, samples[0].cached_at_s)
        self._has_old_timestamp = any(each.has_old_timestamp for each in samples)
        if (np.diff(points["byte_count"], axis=0) < 0).any():
            self.anomalies.append("a stray value was discarded")
        self._last_start_s, self._last_time_s = samples[0].time_s, samples[-1].time_s

    def mark_unchanged_counters_idle(self) -> None:
        """Give rate 0 to the counters that have never changed, unless a cache has shown.

        They count as live counters that have stopped, so any change gives an interim rate.
        """
        counters, point = self._counters, self._counters["last_change"].copy()
        point["time_s"] = self._last_time_s
        is_idle = np.isnan(counters["cache_s"]) & self.is_listed & np.isnan(self.bytes_per_s)
        is_idle &= point["byte_count"] == counters["trusted"]["byte_count"]
        if not (self._has_old_timestamp or counters["cached_change_count"].any()):
            self.bytes_per_s[is_idle] = counters["cache_s"][is_idle] = 0.0
            counters["last_live"][is_idle] = point[is_idle]
            counters["live_bytes_per_s"][is_idle] = np.inf

    def _register_counters(self, key: IntArray) -> None:
        """A counter that was never listed was 0 at the previous read."""
        if np.array_equal(key, self.key):
            return
        new_key = np.setdiff1d(key, self.key, assume_unique=True)
        position, zero = np.searchsorted(self.key, new_key), (0.0, self._last_time_s)
        absent = np.nan, np.nan
        fields = zero, absent, zero, absent, 0.0, 0.0, 0.0, np.nan, False, 0.0, 0, absent, absent
        new_counter = np.array((*fields, np.zeros((), _SMOOTHING)), _COUNTER)
        self.key = np.insert(self.key, position, new_key)
        self.is_listed = np.insert(self.is_listed, position, False)
        self._counters = np.insert(self._counters, position, new_counter)

    def _align_sample(self, sample: CounterSample) -> _Points:
        points = np.zeros(len(self.key), _POINT)
        points["byte_count"][np.searchsorted(self.key, sample.key)] = sample.byte_count
        points["time_s"] = sample.time_s
        return points

    def _measure_cache_lifetimes(self, point: _Points, is_cached: BoolArray) -> None:
        """``is_cached`` marks the counters that have changed at ``point`` without being live."""
        counters = self._counters
        cache_s, changed_at_s = counters["cache_s"], counters["last_change"]["time_s"]
        lifetime_s = np.minimum(point["time_s"] - changed_at_s, MAX_CACHE_S)
        # Reads that are further apart than a cache's lifetime do not show it.
        lifetime_s[changed_at_s >= self._last_start_s] = 0.0
        np.copyto(cache_s, np.where(np.isnan(cache_s), MAX_CACHE_S, lifetime_s), where=is_cached)
        cache_s[counters["is_live"]] = 0.0
        counters["cached_change_count"] += is_cached
        counters["cached_change_count"][counters["is_live"]] = 0

    def _measure_dated_rates(self, point: _Points, cached_at_s: float) -> None:
        """Accept two successive steps that agree, and from then on each plausible one."""
        counters, point = self._counters, point.copy()
        elapsed_s, point["time_s"] = point["time_s"] - self._last_time_s, cached_at_s
        first, last = counters["first_dated"], counters["last_dated"]
        earlier_rate, step_rate = _compute_rates(first, last, 0.0), _compute_rates(last, point, 0.0)
        is_steady = np.abs(step_rate - earlier_rate) < MAX_DATED_RATE_CHANGE * earlier_rate
        is_plausible = cached_at_s - last["time_s"] < 2 * elapsed_s
        is_plausible &= (step_rate <= MAX_RATE_GROWTH * earlier_rate) & (
            counters["bytes_per_s"] > 0
        )
        is_accepted = (is_steady | is_plausible) & ~counters["is_live"] & self.is_listed
        rate = self._smooth_alternating_rates(earlier_rate, step_rate, cached_at_s - last["time_s"])
        for rates in self.bytes_per_s, counters["bytes_per_s"]:
            np.copyto(rates, rate, where=is_accepted)
        # The long window restarts, so that its mean never replaces a later rate.
        np.copyto(counters["trusted"], counters["last_change"], where=is_accepted & (rate > 0))
        np.copyto(counters["suspect"], _NO_POINT, where=is_accepted)
        is_new = last["time_s"] != cached_at_s
        np.copyto(first, last, where=is_new)
        np.copyto(last, point, where=is_new)

    def _smooth_alternating_rates(
        self, earlier_rate: FloatArray, step_rate: FloatArray, step_s: FloatArray
    ) -> FloatArray:
        """A second cache behind the dated one makes steps alternate. Average those that do."""
        is_new = ~np.isnan(step_rate)
        state, rate, step_s = self._counters["smoothing"][is_new], step_rate[is_new], step_s[is_new]
        change = np.nan_to_num(rate - earlier_rate[is_new])
        is_flat = abs(change) <= MAX_DATED_RATE_CHANGE * rate
        reversal = np.minimum(abs(change), abs(state["change"])) * (change * state["change"] < 0)
        noise = np.maximum(NOISE_DECAY * state["noise"], np.minimum(reversal, state["reversal"]))
        max_error = NOISE_MARGIN * np.min([noise, rate, state["mean"]], axis=0)
        is_noise = abs(rate - state["mean"]) < max_error
        state["span_s"] *= abs(rate - state["mean"]) <= 2 * np.minimum(rate, state["mean"])
        state["span_s"] = np.minimum(state["span_s"], CACHED_WINDOW_S / 2) + step_s
        state["mean"] += (rate - state["mean"]) * (step_s / state["span_s"])
        # Two flat steps end an alternation, so changes that are 30 s apart are followed.
        for name, value in ("change", change), ("reversal", reversal):
            state[name] = np.where(is_flat, state[name] * ~state["was_flat"], value)
        state["noise"], state["was_flat"] = noise, is_flat
        self._counters["smoothing"][is_new] = state
        smoothed_rate = step_rate.copy()
        smoothed_rate[is_new] = np.where(is_noise, state["mean"], rate)
        return smoothed_rate

    def _compute_interim_rates(self, point: _Points, has_changed: BoolArray) -> FloatArray:
        """Return the rates of the counters that were live within the long window; otherwise NaN.

        Most have stopped. If their router has started to cache, these rates approach the true ones.
        """
        counters = self._counters
        rate = _compute_rates(counters["last_live"], point, 0.0)
        is_recent = point["time_s"] - counters["last_live"]["time_s"] <= CACHED_WINDOW_S
        is_plausible = rate <= MAX_RATE_GROWTH * counters["live_bytes_per_s"]
        # A probe after a stop must not restore the bytes from before the stop.
        rate = np.minimum(rate, MAX_RATE_GROWTH * counters["step_bytes_per_s"])
        # A stop has at most one more change, for the bytes since the previous read.
        may_have_stopped = (counters["cache_s"] == 0) & (counters["cached_change_count"] <= 1)
        is_known = has_changed | may_have_stopped
        is_valid = is_recent & is_plausible & is_known & ~counters["is_live"]
        return np.where(is_valid, np.where(has_changed, rate, 0.0), np.nan)

    def _measure_rates(self, point: _Points, burst_rate: FloatArray, is_old: bool) -> None:
        counters, is_listed = self._counters, point["byte_count"] > 0
        is_live, last_change = counters["is_live"], counters["last_change"]
        has_changed = is_listed & (point["byte_count"] != last_change["byte_count"])
        is_cached = has_changed & ~is_live & (last_change["byte_count"] > 0)
        # A counter that is live at its first change was idle, not cached, until the previous read.
        was_idle = np.isnan(counters["cache_s"]) & (last_change["time_s"] < self._last_start_s)
        counters["trusted"]["time_s"][was_idle & is_live & self.is_listed] = self._last_time_s
        self._measure_cache_lifetimes(point, is_cached)
        # A cached counter has no rate within a burst, so an earlier step supports its first rate.
        # Behind a cache that outlives a read, the first value is too old for that.
        has_support = is_cached & (counters["bytes_per_s"] == 0) & (counters["cache_s"] == 0)
        step_rate = np.where(has_support, counters["step_bytes_per_s"], 0.0)
        np.copyto(
            counters["step_bytes_per_s"], _compute_rates(last_change, point, 0.0), where=is_cached
        )
        np.copyto(last_change, point, where=has_changed)

        window_s = np.where(is_live, 0.0, CACHED_WINDOW_S)
        earlier = np.stack([counters["trusted"], counters["suspect"]])
        candidates = _compute_rates(earlier, point, window_s)
        expected_rate = np.maximum(counters["bytes_per_s"], burst_rate)
        max_rate = MAX_RATE_GROWTH * np.fmax(
            expected_rate, np.fmax(counters["suspect_bytes_per_s"], step_rate)
        )
        error = np.where(candidates <= max_rate, np.abs(candidates - expected_rate), np.inf)
        # A repeated value may be a whole lifetime of the cache old.
        is_current = has_changed | is_live
        is_due = (
            is_current & is_listed & ~(point["time_s"] - earlier["time_s"] <= window_s).any(axis=0)
        )
        rate = np.where(error[0] <= error[1], candidates[0], candidates[1])
        rate[~is_due | np.isinf(error).all(axis=0)] = np.nan
        cache_s = MAX_CACHE_S if is_old else counters["cache_s"]
        idle_time_s = np.fmax(IDLE_CACHE_COUNT * cache_s, IDLE_TIME_S)
        if np.isnan(counters["cache_s"]).all() and not self.has_cache_timestamps:
            # Until any counter of the router changes, its cache may have the longest lifetime.
            idle_time_s = np.fmax(idle_time_s, MAX_CACHE_S)
        rate[is_listed & (point["time_s"] - last_change["time_s"] > idle_time_s)] = 0.0

        is_trusted = ~np.isnan(rate) | (is_listed & np.isnan(earlier["time_s"][0]))
        is_suspect = is_due & ~is_trusted
        np.copyto(counters["trusted"], point, where=is_trusted)
        np.copyto(counters["suspect"], _NO_POINT, where=is_trusted)
        np.copyto(counters["suspect"], point, where=is_suspect)
        np.copyto(counters["suspect_bytes_per_s"], 0.0, where=is_trusted)
        np.copyto(counters["suspect_bytes_per_s"], np.fmin(*candidates), where=is_suspect)
        np.copyto(counters["bytes_per_s"], rate, where=~np.isnan(rate))
        was_listed_count = np.count_nonzero(self.is_listed)
        np.copyto(counters["last_live"], point, where=is_live & ~np.isnan(rate))
        np.copyto(counters["live_bytes_per_s"], rate, where=is_live & ~np.isnan(rate))
        rate = np.where(np.isnan(rate), self._compute_interim_rates(point, has_changed), rate)
        self.bytes_per_s, self.is_listed = rate, is_listed
        anomalies = {
            "a counter is 0 or missing": np.count_nonzero(is_listed) < was_listed_count,
            "a counter decreased or jumped, so its rate waits for the next read": is_suspect.any(),
            "a counter is cached or has stopped, so its rate needs a long window": is_cached.any(),
        }
        self.anomalies = [text for text, has_occurred in anomalies.items() if has_occurred]


def _is_live(byte_count: FloatArray, was_live: BoolArray) -> BoolArray:
    """``byte_count`` is ``[sample, counter]``. A burst with a stray value gives no information."""
    change = np.diff(byte_count, axis=0)
    return np.where((change < 0).any(axis=0), was_live, (change > 0).all(axis=0))


def _compute_rates(earlier: _Points, later: _Points, window_s: FloatArray | float) -> FloatArray:
    """Return bytes per second; NaN for a decrease, or unless more than ``window_s`` has elapsed."""
    byte_count = later["byte_count"] - earlier["byte_count"]
    elapsed_s = later["time_s"] - earlier["time_s"]
    is_valid = (byte_count >= 0) & (elapsed_s > window_s)
    rate: FloatArray = byte_count / np.where(is_valid, elapsed_s, np.nan)
    return rate
