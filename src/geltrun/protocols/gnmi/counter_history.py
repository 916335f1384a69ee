"""The recent samples of all routers' counters, and the totals that the estimator receives.

The estimator gets the integral of each counter's rates, not the router's own values. It needs two
values for a rate, so a counter's first rate comes with a 0 from one cycle earlier.
"""

import math
from bisect import bisect_left
from typing import TypeVar

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray
from geltrun.model.classes import CLASS_COUNT, NO_CLASSES, TrafficClass
from geltrun.model.counter_rates import (
    BOUND_STEP_COUNT,
    SPAN_ERRORS,
    Counters,
    Samples,
    parse_counters,
    sum_rates,
)
from geltrun.model.limits import MAX_RATE_GBPS
from geltrun.model.traffic import BYTES_PER_GIGABIT, CounterReads, compute_pair_keys
from geltrun.protocols.gnmi.counter_samples import CounterSample

# A driver may poll a device that has a cache of its own, and then dates a value late by up to its
# polling interval. The counter's greatest recent age stands for that, and sets the span of a rate.
DATED_SPAN_AGES, MAX_DATED_SPAN_READS, AGE_DECAY = 10, 3, 0.98
MAX_STEP_DIFFERENCE = 0.05  # between the rates of two steps that agree
MAX_TIME_ERROR_S = 0.1  # between two reads of one dated value
# In errors of a value's time: a counter has a rate once its samples span this, which errs by 20%.
MIN_SPAN_ERRORS = 5
# The estimator takes an omitted pair for idle and ignores a repeated read, so a counter without a
# rate repeats its total. Until its first rate that is 1 byte at this time, and the 0 is a reset.
_UNMEASURED_TIME_S = -1e9
# Of a detected cache: the longest period, and its period in intervals between changes.
MAX_CACHE_S, CACHE_INTERVAL_COUNT = 300.0, 2
MIN_IDLE_S = 30.0  # in which such a cache refreshes all counters, if it does so in turn
_SAMPLE_FIELDS = "time_s", "byte_count"

_Array = TypeVar("_Array", FloatArray, BoolArray)
_Counters = np.ndarray[tuple[int, ...], np.dtype[np.void]]


class CounterHistory:
    def __init__(self, site_count: int, cache_s: float, read_interval_s: float) -> None:
        """``cache_s`` is the declared cache period."""
        self._declared_cache_s, self._read_interval_s = cache_s, read_interval_s
        self._cache_s = np.full(site_count, float(cache_s))  # [site], declared or measured
        self._has_changed = np.zeros(site_count, bool)  # [site], any of its counters
        self._dtype = _build_dtype(cache_s, read_interval_s)
        self._counters: _Counters = np.zeros(0, self._dtype)  # ascending; every one ever listed
        self._first_time_s, self._last_time_s = np.full((2, site_count), np.nan)  # [site]

    def start_deployment(self, router_count: int, site_count: int) -> None:
        """Keep the samples, and give a new estimator each counter's last rate as its first."""
        rows = self._counters
        rows = rows[(rows["site"] < router_count) & (rows["key"] // CLASS_COUNT < site_count)]
        rows["total_bytes"], rows["total_time_s"], self._counters = 1.0, _UNMEASURED_TIME_S, rows

        def resize_array(array: _Array, value: float) -> _Array:
            added_count = max(router_count - len(array), 0)
            return np.pad(array[:router_count], (0, added_count), constant_values=value)

        self._cache_s = resize_array(self._cache_s, self._declared_cache_s)
        self._has_changed = resize_array(self._has_changed, False)
        self._first_time_s = resize_array(self._first_time_s, np.nan)
        self._last_time_s = resize_array(self._last_time_s, np.nan)

    def record_steps(self, pair_key: IntArray, time_s: FloatArray) -> None:
        """Each of these pairs' rates changed at its time, so no later rate may span that."""
        rows = self._counters
        target, pair_class = np.divmod(rows["key"], CLASS_COUNT)
        row_key = compute_pair_keys(rows["site"], target, pair_class.astype(np.int8))
        _, row, pair = np.intersect1d(row_key, pair_key, assume_unique=True, return_indices=True)
        is_new = time_s[pair] > rows["step_at_s"][row] + MAX_TIME_ERROR_S
        rows["step_at_s"][row[is_new]], rows["last_gbps"][row[is_new]] = (
            time_s[pair[is_new]],
            np.nan,
        )

    def add_samples(self, samples: dict[int, CounterSample], cached_sites: set[int]) -> None:
        """``samples`` is by site, and omits counters that are 0.

        ``cached_sites`` have a cache that is not declared.
        """
        if cached_sites or self._counters["time_errors_s"].any():
            self._extend_history()
        added = [self._build_new_counters(site, sample.key) for site, sample in samples.items()]
        if any(map(len, added)):
            counters = np.concatenate([self._counters, *added])
            self._counters = counters[np.lexsort((counters["key"], counters["site"]))]
        for site, sample in samples.items():
            self._add_sample(site, sample, site in cached_sites)

    def _extend_history(self) -> None:
        """Allocate the samples that the longest cache period needs."""
        cache_s = max(self._cache_s.max(), self._read_interval_s)
        dtype, earlier = _build_dtype(cache_s, self._read_interval_s), self._counters
        if dtype.itemsize > self._dtype.itemsize:
            self._dtype, self._counters = dtype, np.zeros(len(earlier), dtype)
            self._counters["time_s"] = np.nan
            for name in dtype.names or ():
                columns = np.s_[:, -earlier[name].shape[-1] :] if name in _SAMPLE_FIELDS else ...
                self._counters[name][columns] = earlier[name]

    def _add_sample(self, site: int, sample: CounterSample, is_cached: bool) -> None:
        counters = self._select_site(site)
        byte_count, age_s = np.zeros((2, len(counters)))
        index = np.searchsorted(counters["key"], sample.key)
        byte_count[index], age_s[index] = sample.byte_count, sample.age_s
        counters["max_age_s"] = np.maximum(AGE_DECAY * counters["max_age_s"], age_s)
        time_s, is_repeated = sample.time_s - age_s, byte_count == counters["byte_count"][:, -1]
        is_new = ~(time_s <= counters["time_s"][:, -1] + MAX_TIME_ERROR_S * is_repeated)
        has_changed = ~is_repeated & ~np.isnan(counters["time_s"][:, -1])
        if not is_cached:
            self._cache_s[site] = self._declared_cache_s
        elif has_changed.any():
            self._measure_cache_period(site, has_changed, sample.time_s)
        self._has_changed[site] |= has_changed.any()
        counters["changed_at_s"][~is_repeated] = time_s[~is_repeated]
        for name, values in ("time_s", time_s), ("byte_count", byte_count):
            counters[name][is_new] = np.column_stack([counters[name][:, 1:], values])[is_new]
        counters["has_new_sample"] = is_new
        self._first_time_s[site] = np.fmin(self._first_time_s[site], sample.time_s)
        self._last_time_s[site] = sample.time_s

    def _measure_cache_period(self, site: int, has_changed: BoolArray, time_s: float) -> None:
        counters = self._select_site(site)
        interval_s = time_s - float(np.median(counters["changed_at_s"][has_changed]))
        cache_s = CACHE_INTERVAL_COUNT * max(interval_s, self._read_interval_s)
        if (counters["total_time_s"] == _UNMEASURED_TIME_S).all() and not self._has_changed[site]:
            cache_s = MAX_CACHE_S  # The first value had an unknown age.
        elif self._cache_s[site] == 0:
            # Such a counter was taken for idle. Its rate is that since its last change.
            was_idle = has_changed & (counters["changed_at_s"] < counters["time_s"][:, -1])
            counters["time_s"][was_idle, :-1] = np.nan
            counters["time_s"][was_idle, -1] = counters["changed_at_s"][was_idle]
            cache_s = interval_s
        self._cache_s[site] = min(cache_s, MAX_CACHE_S)

    def measure_rates(self) -> tuple[FloatArray, list[int]]:
        """Return each counter's Gbps or NaN, and the sites at which one has an impossible value."""
        rows, count = self._counters, len(self._counters)
        cache_s, limit_gbps = self._cache_s[rows["site"]], np.full(count, MAX_RATE_GBPS)
        # The rate of a live counter spans one read, which the estimator skips after a step.
        has_long_span = (cache_s > 0) | (
            DATED_SPAN_AGES * rows["max_age_s"] > self._read_interval_s
        )
        has_step = has_long_span & (rows["step_at_s"] > -np.inf)
        is_outdated = has_step[:, None] & (rows["time_s"] < (rows["step_at_s"] + cache_s)[:, None])
        time_s = np.where(is_outdated, np.nan, rows["time_s"])
        started_at_s = np.fmin.reduce(time_s, axis=1)
        samples = Samples(time_s, rows["byte_count"], np.arange(count), limit_gbps, started_at_s)
        counters = parse_counters(samples, cache_s)
        max_span_s = MAX_DATED_SPAN_READS * self._read_interval_s
        min_span_s = np.clip(DATED_SPAN_AGES * rows["max_age_s"], 1e-3, max_span_s)
        error_s = self._update_time_errors(counters)
        gbps, _ = sum_rates(counters, count, np.maximum(min_span_s, SPAN_ERRORS * error_s))
        is_warmed_up = self.is_warmed_up[rows["site"]] | (
            rows["total_time_s"] != _UNMEASURED_TIME_S
        )
        warm_up_s = self._compute_warm_up()[rows["site"]]
        is_warmed_up &= ~has_step | (time_s[:, -1] - started_at_s > warm_up_s)
        is_measured = rows["has_new_sample"] & is_warmed_up & ~counters.is_held
        fault_count = counters.reset_count + counters.decrease_count + counters.excess_count
        is_faulty = rows["has_new_sample"] & counters.is_held & (fault_count > 0)
        gbps = np.where(is_measured, gbps, np.nan)
        gbps[rows["has_new_sample"] & self._find_unchanged_counters()] = 0.0
        rows["has_new_sample"] = False
        rows["last_gbps"] = np.where(np.isnan(gbps), rows["last_gbps"], gbps)
        gbps = np.where(rows["total_time_s"] == _UNMEASURED_TIME_S, rows["last_gbps"], gbps)
        return gbps, np.unique(rows["site"][is_faulty]).tolist()

    def _update_time_errors(self, counters: Counters) -> FloatArray:
        """Return by how much each dated counter's values are misdated, as a second cache does.

        Such a value gives a step that is above or below both of its neighbours. One step like
        that may be a burst, so the result is the second largest recent error.
        """
        rows = self._counters
        if counters.step_gbps.shape[1] >= BOUND_STEP_COUNT:
            gbps = counters.step_gbps[:, -BOUND_STEP_COUNT:]
            median_gbps = np.median(gbps, axis=1)
            change = np.abs(gbps[:, 1] - median_gbps) / np.maximum(median_gbps, 1e-9)
            is_spike = (rows["max_age_s"] > 0) & (change > MAX_STEP_DIFFERENCE) & (change <= 1)
            error_s = np.where(is_spike & rows["has_new_sample"], change * self._read_interval_s, 0)
            errors_s = np.column_stack([AGE_DECAY * rows["time_errors_s"], error_s])
            rows["time_errors_s"] = np.sort(errors_s, axis=1)[:, 1:]
        time_error_s: FloatArray = rows["time_errors_s"][:, 0].copy()
        return time_error_s

    def _find_unchanged_counters(self) -> BoolArray:
        """Return those that have never changed, although a detected cache has been refreshed."""
        site = self._counters["site"]
        is_refreshed = self._has_changed & (self._cache_s > 0) & (self._declared_cache_s == 0)
        is_refreshed &= self._last_time_s - self._first_time_s > MIN_IDLE_S
        is_unchanged: BoolArray = self._counters["changed_at_s"] == self._first_time_s[site]
        is_unchanged &= is_refreshed[site]
        return is_unchanged

    @property
    def is_warmed_up(self) -> BoolArray:
        """[site]: whether its samples span enough time for rates, despite its cache."""
        warm_up_s = self._compute_warm_up()
        if not (self._declared_cache_s or self._has_changed[self._cache_s == 0].any()):
            # No router is known to be live, so one without a change may have any cache.
            warm_up_s[~self._has_changed] = MAX_CACHE_S
        is_warmed_up: BoolArray = self._last_time_s - self._first_time_s > warm_up_s
        return is_warmed_up

    def _compute_warm_up(self) -> FloatArray:
        """Return for each site the time that the samples of a rate must span."""
        error_count = MIN_SPAN_ERRORS if self._declared_cache_s else SPAN_ERRORS
        warm_up_s = error_count * np.minimum(self._cache_s, self._read_interval_s)
        return np.asarray(np.maximum(warm_up_s, self._cache_s))

    def integrate_rates(
        self, gbps: FloatArray, sites: list[int], cycle: int, time_s: float, interval_s: float
    ) -> tuple[CounterReads, CounterReads]:
        """Return some earlier reads, and the totals of ``sites`` at the scenario time ``time_s``.

        A first rate needs a read of 0. The estimator accepts a stop after two equal reads.
        """
        rows, has_rate = self._counters, ~np.isnan(gbps)
        total_bytes, total_time_s = rows["total_bytes"], rows["total_time_s"]
        is_first = has_rate & (total_time_s == _UNMEASURED_TIME_S)
        total_bytes[is_first], total_time_s[is_first] = 0.0, time_s - interval_s
        has_stopped = (gbps == 0) & ~is_first & ~rows["is_idle"]
        total_time_s[has_stopped] = (total_time_s[has_stopped] + time_s) / 2
        earlier = _build_reads(cycle, rows[is_first | has_stopped])
        rows["is_idle"][has_rate] = gbps[has_rate] == 0
        total_bytes[has_rate] += (gbps * BYTES_PER_GIGABIT * (time_s - total_time_s))[has_rate]
        total_time_s[has_rate] = time_s
        is_listed = np.isin(rows["site"], sites) & (rows["byte_count"][:, -1] > 0)
        return earlier, _build_reads(cycle, rows[is_listed])

    def _select_site(self, site: int) -> _Counters:
        """Return a view."""
        start, end = (bisect_left(self._counters["site"], index) for index in (site, site + 1))
        return self._counters[start:end]

    def _build_new_counters(self, site: int, key: IntArray) -> _Counters:
        """A new counter was 0 at the previous read."""
        new_key = np.setdiff1d(key, self._select_site(site)["key"], assume_unique=True)
        added = np.zeros(len(new_key), self._dtype)
        added["site"], added["key"], added["time_s"] = site, new_key, np.nan
        added["time_s"][:, -1] = added["changed_at_s"] = self._last_time_s[site]
        added["total_bytes"], added["total_time_s"] = 1.0, _UNMEASURED_TIME_S
        added["step_at_s"], added["last_gbps"] = -np.inf, np.nan
        return added


def _build_reads(cycle: int, counters: _Counters) -> CounterReads:
    pair_class = (counters["key"] % CLASS_COUNT).astype(np.int8)
    return CounterReads(
        cycle,
        counters["site"].copy(),
        counters["key"] // CLASS_COUNT,
        (counters["total_bytes"] % 2.0**64).astype(np.uint64),
        counters["total_time_s"].copy(),
        pair_class if np.any(pair_class != TrafficClass.DEFAULT) else NO_CLASSES,
    )


def _build_dtype(cache_s: float, read_interval_s: float) -> np.dtype[np.void]:
    span_s = SPAN_ERRORS * min(cache_s, read_interval_s) + BOUND_STEP_COUNT * cache_s
    shape = (math.ceil(span_s / read_interval_s) + BOUND_STEP_COUNT + 2,)
    return np.dtype(
        [
            *((name, np.int32) for name in ("site", "key")),
            *((name, float, shape) for name in _SAMPLE_FIELDS),  # oldest first
            *((name, bool) for name in ("has_new_sample", "is_idle")),
            *((name, float) for name in ("max_age_s", "changed_at_s", "step_at_s", "last_gbps")),
            ("time_errors_s", float, (2,)),  # the largest recent ones, ascending
            *((name, float) for name in ("total_bytes", "total_time_s")),  # in scenario time
        ]
    )
