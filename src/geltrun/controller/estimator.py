"""Estimate each pair's rate, and its uncertainty, from cumulative counter reads.

Differencing. Each pair keeps its last *trusted* read, and at most one later *suspect* read: one
that gave no plausible rate. A reset and a stray zero look alike, as do an idle pair and a repeated
value. The next read tells them apart: it is differenced against both, and the plausible rate that
is nearer to the current level is the measurement. Once a pair has been idle, its unchanged counter
is no longer suspect, so one plan can give its capacity to the pairs that start at the same time.

A corrupt value also looks like a surge. A step beyond the source's capacity waits for the next
read. A smaller one is followed at once, and *retracted* if the next read cancels it: the mean rate
over both intervals is then the earlier level.

Filtering. The log rate is observed with noise of variance R. The Kalman gain is ``1 - R / V``,
where V is the variance of the innovation. At a constant rate V is ``R * (1 + last gain)``, so the
level becomes the mean of ever more reads. V is larger in a read in which the pairs of one source
change by more than noise explains, and for an innovation far outside the noise. The reported
uncertainty is the root of S, the pair's long-run mean of squared innovations.

Steps. A router's report of a step replaces the level. An increment that began before that step is
no measurement.

Siblings. When a router leaves or enters service, each total of its site is divided anew at once.
The counters would show that move 10 to 20 s late, so it counts as a step. Until then, a router's
complete report replaces that assumption if it contradicts it.
"""

import math
from collections.abc import Collection
from dataclasses import replace
from typing import Any

import numpy as np

from geltrun.controller.trend import TrendTracker, compute_groups
from geltrun.model.arrays import BoolArray, FloatArray, IntArray, sum_by_index
from geltrun.model.classes import CLASS_COUNT, NO_CLASSES, TrafficClass
from geltrun.model.deployment import ControllerConfig
from geltrun.model.ingress import (
    MAX_DIVISION_ERROR,
    MAX_MOVE_DURATION_S,
    compute_ingress_fractions,
    redivide_demands,
)
from geltrun.model.messages import StepReport
from geltrun.model.traffic import (
    BYTES_PER_GIGABIT,
    MIN_READ_INTERVAL_S,
    READING_DELAY_S,
    SHORT_READING_S,
    CounterReads,
    DemandEstimate,
    Demands,
    DemandView,
    Telemetry,
    compute_pair_keys,
    split_pair_keys,
)
from geltrun.solver.compilation import compile_in_place, compile_inline

# The number of past cycles that a starting controller reads.
WARM_UP_CYCLES = 12

_NOISE_VARIANCE = 0.042**2  # R
_INITIAL_VARIANCE = 0.15**2  # S of a pair with one measurement
_MIN_VARIANCE_WEIGHT = 0.08  # of the newest squared innovation in S
_MIN_GAIN = 0.1
_MAX_SCORE = 10.0  # a squared innovation above this multiple of its expected variance is an outlier
_STEP_INNOVATION = 0.7  # a larger log change is a step: it has gain 1, and is clipped in S
_MAX_LOG_DEVIATION = 1.0
_UNMEASURED_LOG_DEVIATION = 0.5
_VIEW_LOG_DEVIATION = 0.08
_IDLE_GBPS = 1e-9  # added to rates before taking a logarithm

_MIN_ELAPSED_CYCLES = 0.01  # a read sooner than this after the last one is a duplicate
_MAX_WRAP_GROWTH = 4.0  # a decrease is a wrap only if its rate is below this multiple of the level
_MAX_OVERSUBSCRIPTION = 1000.0  # a rate above this multiple of the router's capacity is corrupt
_MAX_OMISSION_COUNT = 6  # a pair is idle once its router has omitted it this often in a row
_MAX_WAITING_FRACTION = 0.5  # of its part, in the estimate of a router that takes no traffic
_MAX_SETTLED_FRACTION = 0.15  # of its part; more than the noise of one read

_READ = np.dtype([("byte_count", np.uint64), ("time_s", np.float64)])
_NO_READ = np.array((0, np.nan), _READ)
_FILTER = np.dtype(
    [
        ("level_gbps", np.float64),
        ("variance", np.float64),  # S
        ("gain", np.float64),  # of the last measurement
        ("step_time_s", np.float64),  # of the last reported step
        ("measurement_count", np.int64),
        ("omission_count", np.int64),
        ("has_been_idle", np.bool_),
        ("has_suspect_surge", np.bool_),
    ],
    align=True,
)
_NEW_FILTER = np.array((0.0, _INITIAL_VARIANCE, 1.0, -np.inf, 0, 0, False, False), _FILTER)
_RecordArray = np.ndarray[tuple[int, ...], np.dtype[np.void]]
_Record = Any  # one element of a _RecordArray


class Estimator:
    """Tracks the forecast's pairs and every pair ever read. A pair starts at its forecast."""

    def __init__(self, config: ControllerConfig, interval_s: float) -> None:
        topology = config.network.topology
        forecast = config.planning_model.build_estimate().demands
        self._has_classes = forecast.has_classes
        self._interval_s = interval_s
        self._topology = topology
        self._router_capacity_gbps = sum_by_index(
            topology.arc_tail,
            topology.compute_arc_capacity() * (topology.arc_tail != topology.arc_head),
            topology.router_count,
        )
        self._is_in_service: BoolArray = np.ones(topology.router_count, bool)
        self._divided_at_s = np.full(topology.router_count, -np.inf)  # by source; scenario time
        self._view: DemandView | None = None
        self._trend = TrendTracker(topology.router_count)
        # By source: the time of its last step report, the pairs' keys and their earlier filters.
        self._last_steps: dict[int, tuple[float, IntArray, _RecordArray]] = {}
        # All of shape [pair], in ascending order of the key.
        self._set_keys(forecast.pair_keys)
        self._trusted_read = np.full(len(self._key), _NO_READ)
        self._suspect_read = np.full(len(self._key), _NO_READ)
        # The state before the last measurement. Without a read, that one cannot be retracted.
        self._earlier_read = np.full(len(self._key), _NO_READ)
        self._earlier_filter = np.full(len(self._key), _NEW_FILTER)
        self._filter = np.full(len(self._key), _NEW_FILTER)
        self._filter["level_gbps"] = forecast.rate_gbps

    def update(self, telemetry: Telemetry, max_time_s: float = math.inf) -> None:
        """A read after the scenario time ``max_time_s`` is dated in the future."""
        if isinstance(telemetry, CounterReads):
            self._update_counters(telemetry, max_time_s)
        elif self._view is None or telemetry.cycle >= self._view.cycle:
            self._view = telemetry

    def apply_steps(self, source: int, report: StepReport, time_s: float) -> bool:
        """Return whether the estimate has changed. ``time_s`` is the report's scenario time."""
        if not report.rates_gbps:
            return self._withdraw_steps(source, time_s)
        column, rate_gbps = np.reshape(report.rates_gbps, (-1, 2)).T
        target, pair_class = np.divmod(column.astype(np.int64), CLASS_COUNT)
        is_valid = (column >= 0) & (target < self._topology.site_count) & (rate_gbps >= 0)
        is_valid &= self._has_classes | (pair_class == TrafficClass.DEFAULT)
        if self._view is not None or not is_valid.any():
            return False
        if report.is_complete and not self._is_division_wrong(source, rate_gbps.sum(), time_s):
            return False
        key = compute_pair_keys(np.full_like(target, source), target, pair_class.astype(np.int8))
        pairs = self._register_pairs(key[is_valid])
        max_gbps = _MAX_OVERSUBSCRIPTION * self._router_capacity_gbps[source]
        step_time_s, state = time_s - READING_DELAY_S - SHORT_READING_S, self._filter
        is_new = state["step_time_s"][pairs] < step_time_s
        is_new &= ~(self._trusted_read["time_s"][pairs] >= step_time_s + MIN_READ_INTERVAL_S)
        pairs, rate_gbps = pairs[is_new], np.minimum(rate_gbps[is_valid][is_new], max_gbps)
        if len(pairs):
            self._last_steps[source] = time_s, self._key[pairs], state[pairs]
        filters, inflation = state[pairs], np.full(len(self._router_capacity_gbps), np.inf)
        innovation = np.log((rate_gbps + _IDLE_GBPS) / (filters["level_gbps"] + _IDLE_GBPS))
        _update_filters(self._key[pairs], filters, rate_gbps, innovation, inflation)
        state[pairs] = filters
        state["step_time_s"][pairs], state["omission_count"][pairs] = step_time_s, 0
        self._earlier_read[pairs] = _NO_READ
        self._trend.reset_groups(self._group[pairs])
        return len(pairs) > 0

    def list_steps(self) -> tuple[IntArray, FloatArray]:
        """Return the keys of the pairs that have had a step, and the scenario time of the last."""
        has_step = self._filter["step_time_s"] > -np.inf
        return self._key[has_step], self._filter["step_time_s"][has_step]

    def set_routers_in_service(self, is_in_service: BoolArray, time_s: float) -> bool:
        """Return whether the estimate has changed. ``time_s`` is the scenario time."""
        has_changed, self._is_in_service = is_in_service != self._is_in_service, is_in_service
        return self._redivide_sites(has_changed, time_s)

    def anticipate_returns(self, routers: Collection[int], time_s: float) -> bool:
        """Likewise, for ``routers`` whose reads do not yet show their part of a site's traffic."""
        is_returning = np.isin(np.arange(self._topology.router_count), list(routers))
        return self._redivide_sites(is_returning, time_s)

    def select_underloaded_routers(self, routers: Collection[int]) -> BoolArray:
        """Return ``[router]``: those of ``routers`` with far less than an even part of a site."""
        is_selected, gbps, even_gbps = self._sum_router_rates(routers, self._filter["level_gbps"])
        return np.asarray(is_selected & (gbps < _MAX_WAITING_FRACTION * even_gbps))

    def select_unsettled_routers(self, routers: Collection[int]) -> BoolArray:
        """Likewise, those whose traffic is absent, or has changed much with the last read."""
        state, earlier_gbps = self._filter, self._earlier_filter["level_gbps"]
        earlier_gbps = np.where(state["measurement_count"] > 1, earlier_gbps, state["level_gbps"])
        is_selected, gbps, even_gbps = self._sum_router_rates(routers, state["level_gbps"])
        change_gbps = np.abs(gbps - self._sum_router_rates(routers, earlier_gbps)[1])
        margin_gbps = _MAX_SETTLED_FRACTION * even_gbps
        return np.asarray(is_selected & ((gbps < margin_gbps) | (change_gbps > margin_gbps)))

    def _is_division_wrong(self, source: int, reported_gbps: float, time_s: float) -> bool:
        """Return whether the router's estimate is still an assumption, and far from its reading."""
        measured_at_s = self._divided_at_s[source] + MAX_MOVE_DURATION_S + 2 * MIN_READ_INTERVAL_S
        assumed_gbps = self._filter["level_gbps"][self._pairs.source == source].sum()
        is_close = math.isclose(assumed_gbps, reported_gbps, rel_tol=MAX_DIVISION_ERROR)
        return bool(time_s < measured_at_s and self._is_in_service[source] and not is_close)

    def _sum_router_rates(
        self, routers: Collection[int], rate_gbps: FloatArray
    ) -> tuple[BoolArray, FloatArray, FloatArray]:
        """Return by router: whether it is of ``routers``, its sum, and an even part of its site."""
        topology, is_in_service = self._topology, self._is_in_service
        gbps = sum_by_index(self._pairs.source, rate_gbps, topology.router_count)
        site_gbps = np.bincount(topology.router_site, gbps)[topology.router_site]
        even_gbps = site_gbps * compute_ingress_fractions(topology, is_in_service)
        return np.isin(np.arange(topology.router_count), list(routers)), gbps, even_gbps

    def _redivide_sites(self, is_moved: BoolArray, time_s: float) -> bool:
        """Divide the traffic of each site with a router of ``is_moved`` evenly again."""
        topology, state, is_in_service = self._topology, self._filter, self._is_in_service
        has_changed = topology.find_sites_with(is_moved)
        is_affected = (has_changed & (topology.site_router_count > 1))[topology.router_site]
        if not is_affected.any():
            return False
        self._divided_at_s[is_affected] = time_s
        pairs = np.flatnonzero(is_affected[self._pairs.source])
        is_active = state["omission_count"][pairs] < _MAX_OMISSION_COUNT
        levels = self._pairs.select_pairs(pairs).build_demands(
            state["level_gbps"][pairs] * is_active
        )
        state["level_gbps"][pairs] = redivide_demands(levels, topology, is_in_service).rate_gbps
        state["omission_count"][pairs], self._earlier_read[pairs] = 0, _NO_READ
        # A starting controller has yet to receive its reads of the past.
        pairs = pairs[state["measurement_count"][pairs] > 0]
        state["step_time_s"][pairs] = time_s + MAX_MOVE_DURATION_S
        self._trend.reset_groups(self._group[pairs])
        self._last_steps = {s: each for s, each in self._last_steps.items() if not is_affected[s]}
        return True

    def _withdraw_steps(self, source: int, time_s: float) -> bool:
        if (last := self._last_steps.pop(source, None)) is None:
            return False
        reported_at_s, key, earlier_filter = last
        if reported_at_s != time_s:
            return False
        pairs = np.searchsorted(self._key, key)
        self._filter[pairs], self._earlier_read[pairs] = earlier_filter, _NO_READ
        return True

    def compute_estimate(self, cycle: int) -> DemandEstimate:
        if self._view is not None:
            demands = self._view.demands
            if self._topology.has_routers:
                demands = redivide_demands(demands, self._topology, self._is_in_service)
            return DemandEstimate(cycle, demands, np.full(len(demands.source), _VIEW_LOG_DEVIATION))
        rate_gbps, log_deviation = np.empty((2, len(self._key)))
        _read_filters(
            self._filter, self._trusted_read, float(cycle), float(self._interval_s),
            rate_gbps, log_deviation,
        )  # fmt: skip
        rate_gbps *= self._trend.compute_factors(self._group)
        demands = self._pairs.build_demands(np.minimum(rate_gbps, self._max_gbps))
        if not self._has_classes:
            demands = replace(demands, traffic_class=NO_CLASSES)
        return DemandEstimate(cycle, demands, log_deviation)

    def _update_counters(self, reads: CounterReads, max_time_s: float) -> None:
        router_count = self._topology.router_count
        self._has_classes |= reads.has_classes
        # A timestamp from the future would make every later read look late. A cycle's first
        # read is requested early.
        start_s = reads.cycle * self._interval_s
        max_time_s = min(max(max_time_s, start_s), start_s + self._interval_s)
        is_valid = (
            (np.minimum(reads.source, reads.target) >= 0)
            & (reads.source < router_count)
            & (reads.target < self._topology.site_count)
            & np.isfinite(reads.read_time_s)
            & (reads.read_time_s <= max_time_s)
        )
        key = reads.pair_keys[is_valid]
        pairs = self._register_pairs(key)
        read_index = np.full(len(self._key), -1)
        read_index[pairs] = np.flatnonzero(is_valid)
        has_reported = np.zeros(router_count, bool)
        has_reported[key >> 32] = has_reported[list(reads.empty_sites)] = True
        measured_gbps, innovation = np.full((2, len(self._key)), np.nan)
        score_sums = np.zeros((2, router_count))
        _measure_rates(
            self._key, self._filter, self._trusted_read, self._suspect_read,
            self._earlier_filter, self._earlier_read,
            read_index, np.require(reads.byte_count, np.uint64, ["C", "W"]),
            np.require(reads.read_time_s, np.float64, ["C", "W"]),
            has_reported, self._router_capacity_gbps, _MIN_ELAPSED_CYCLES * self._interval_s,
            measured_gbps, innovation, score_sums,
        )  # fmt: skip
        if reads.complete_sites:
            is_absent = (read_index < 0) & np.isin(self._key >> 32, reads.complete_sites)
            is_absent &= np.isnan(self._suspect_read["time_s"]) & np.isnan(
                self._trusted_read["time_s"]
            )
            self._filter["omission_count"][is_absent] = _MAX_OMISSION_COUNT
        # At constant rates, the mean of n scores is 1 with a standard error of sqrt(2 / n).
        count = np.maximum(score_sums[0], 1)
        inflation = np.maximum(score_sums[1] / count - np.sqrt(2 / count), 1.0)
        _update_filters(self._key, self._filter, measured_gbps, innovation, inflation)
        level_gbps, time_s = self._filter["level_gbps"], self._trusted_read["time_s"]
        self._trend.record_levels(self._group, level_gbps, ~np.isnan(measured_gbps), time_s)

    def _set_keys(self, key: IntArray) -> None:
        source, target, pair_class = split_pair_keys(key)
        self._key, self._pairs = key, Demands(source, target, np.zeros(len(key)), pair_class)
        self._group = compute_groups(self._pairs)
        self._max_gbps = self._router_capacity_gbps.take(source)

    def _register_pairs(self, key: IntArray) -> IntArray:
        """Return the index of each key, after inserting the unknown ones."""
        pairs = np.empty(len(key), np.int64)
        _find_keys(self._key, key, pairs)
        new_key = np.unique(key[pairs < 0])
        if len(new_key) == 0:
            return pairs
        position = np.searchsorted(self._key, new_key)
        self._set_keys(np.insert(self._key, position, new_key))
        self._trusted_read = np.insert(self._trusted_read, position, _NO_READ)
        self._suspect_read = np.insert(self._suspect_read, position, _NO_READ)
        self._earlier_read = np.insert(self._earlier_read, position, _NO_READ)
        self._earlier_filter = np.insert(self._earlier_filter, position, _NEW_FILTER)
        self._filter = np.insert(self._filter, position, _NEW_FILTER)
        return np.searchsorted(self._key, key)


@compile_in_place
def _find_keys(sorted_key: IntArray, key: IntArray, match: IntArray) -> None:
    """Set each key's index in ``sorted_key``, or -1. Only a key out of sequence needs a search."""
    low = 0
    for index in range(len(key)):
        if low == len(sorted_key) or sorted_key[low] != key[index]:
            low, high = 0, len(sorted_key)
            while low < high:
                middle = (low + high) // 2
                low, high = (middle + 1, high) if sorted_key[middle] < key[index] else (low, middle)
        is_found = low < len(sorted_key) and sorted_key[low] == key[index]
        match[index] = low if is_found else -1
        low += is_found


@compile_inline
def _compute_gain(variance: float) -> float:
    return 1 - _NOISE_VARIANCE / max(variance, _NOISE_VARIANCE / (1 - _MIN_GAIN))


@compile_inline
def _compute_log_ratio(rate_gbps: float, reference_gbps: float) -> float:
    return math.log((rate_gbps + _IDLE_GBPS) / (reference_gbps + _IDLE_GBPS))


@compile_inline
def _compute_plausible_rate(
    earlier: _Record, byte_count: int, time_s: float, level_gbps: float, capacity_gbps: float
) -> float:
    """Return the rate since the read ``earlier``; NaN if that is absent or the rate implausible."""
    increase = byte_count - earlier["byte_count"]  # modulo 2**64
    bytes_per_gbps = (time_s - earlier["time_s"]) * BYTES_PER_GIGABIT
    rate_gbps: float = increase / bytes_per_gbps
    if byte_count < earlier["byte_count"]:
        # ``byte_count`` was sent since the earlier read, whether the counter wrapped or was reset.
        known_gbps = max(level_gbps, min(byte_count / bytes_per_gbps, capacity_gbps))
        is_plausible = byte_count > 0 and rate_gbps < _MAX_WRAP_GROWTH * known_gbps
    else:
        is_plausible = rate_gbps <= _MAX_OVERSUBSCRIPTION * capacity_gbps
    return rate_gbps if is_plausible else math.nan


@compile_inline
def _select_rate(trusted_gbps: float, suspect_gbps: float, state: _Record) -> float:
    """Return the rate that is nearer to the level of ``state``; NaN if neither is a measurement."""
    # An active pair's unchanged counter may be a cached value. If the next read is unchanged
    # too, the difference from the suspect read gives the zero.
    level_gbps = state["level_gbps"]
    is_repeated = trusted_gbps == 0 and level_gbps > 0 and not state["has_been_idle"]
    if math.isnan(trusted_gbps) or is_repeated:
        return suspect_gbps
    if math.isnan(suspect_gbps):
        return trusted_gbps
    trusted_error = abs(_compute_log_ratio(trusted_gbps, level_gbps))
    suspect_error = abs(_compute_log_ratio(suspect_gbps, level_gbps))
    return suspect_gbps if suspect_error < trusted_error else trusted_gbps


@compile_inline
def _compute_score(state: _Record, innovation: float) -> float:
    """Return the squared innovation over its variance at a constant rate."""
    return float(innovation * innovation / (_NOISE_VARIANCE * (1 + state["gain"])))


@compile_inline
def _is_outlier(state: _Record, rate_gbps: float) -> bool:
    """Return whether noise cannot explain ``rate_gbps``, or it is NaN."""
    innovation = _compute_log_ratio(rate_gbps, state["level_gbps"])
    return not _compute_score(state, innovation) <= _MAX_SCORE


@compile_inline
def _copy_filter(origin: _Record, destination: _Record) -> None:
    destination["level_gbps"] = origin["level_gbps"]
    destination["variance"] = origin["variance"]
    destination["gain"] = origin["gain"]


@compile_in_place
def _update_filters(
    key: IntArray,
    filters: _RecordArray,
    measured_gbps: FloatArray,
    innovation: FloatArray,
    inflation: FloatArray,
) -> None:
    """Apply each measurement that is not NaN.

    ``inflation[source]`` is V over its value at a constant rate. An outlier adds to it.
    """
    for pair in range(len(filters)):
        state, rate_gbps = filters[pair], measured_gbps[pair]
        if math.isnan(rate_gbps):
            continue
        level_gbps, gain = state["level_gbps"], 1.0
        change = min(max(innovation[pair], -_STEP_INNOVATION), _STEP_INNOVATION)
        state["measurement_count"] += 1
        state["has_been_idle"] |= rate_gbps == 0
        if state["measurement_count"] > 1:
            weight = max(1 / state["measurement_count"], _MIN_VARIANCE_WEIGHT)
            weight *= min(level_gbps, rate_gbps) > 0  # a pause says nothing about an active rate
            state["variance"] += weight * (change * change - state["variance"])
            if change == innovation[pair]:
                outlier_ratio = _compute_score(state, change) / _MAX_SCORE
                factor = inflation[key[pair] >> 32] + outlier_ratio**3
                gain = _compute_gain(factor * _NOISE_VARIANCE * (1 + state["gain"]))
        state["gain"], state["level_gbps"] = gain, (1 - gain) * level_gbps + gain * rate_gbps


@compile_in_place
def _measure_rates(
    key: IntArray,
    filters: _RecordArray,
    trusted_reads: _RecordArray,
    suspect_reads: _RecordArray,
    earlier_filters: _RecordArray,
    earlier_reads: _RecordArray,
    read_index: IntArray,
    byte_count: IntArray,
    read_time_s: FloatArray,
    has_reported: BoolArray,
    router_capacity_gbps: FloatArray,
    min_elapsed_s: float,
    measured_gbps: FloatArray,
    innovation: FloatArray,
    score_sums: FloatArray,
) -> None:
    """Give each pair its read ``read_index[pair]``, or none if -1. Fill the last three arrays.

    ``score_sums[:, source]`` is the number of measurements and the sum of their clipped scores.
    """
    for pair in range(len(key)):
        state, trusted, suspect = filters[pair], trusted_reads[pair], suspect_reads[pair]
        source, index = key[pair] >> 32, read_index[pair]
        if index < 0:
            state["omission_count"] += has_reported[source]
            continue
        state["omission_count"] = 0
        count, time_s = byte_count[index], read_time_s[index]
        if time_s < trusted["time_s"] + min_elapsed_s or time_s < suspect["time_s"] + min_elapsed_s:
            continue
        if trusted["time_s"] < state["step_time_s"] - SHORT_READING_S:
            trusted["byte_count"], trusted["time_s"] = count, time_s
            suspect["byte_count"], suspect["time_s"] = 0, math.nan
            continue
        level_gbps, capacity_gbps = state["level_gbps"], router_capacity_gbps[source]
        rate_gbps = _select_rate(
            _compute_plausible_rate(trusted, count, time_s, level_gbps, capacity_gbps),
            _compute_plausible_rate(suspect, count, time_s, level_gbps, capacity_gbps),
            state,
        )
        earlier_state, earlier = earlier_filters[pair], earlier_reads[pair]
        is_paused = count == trusted["byte_count"]  # which neither is nor cancels a corrupt value
        if not (math.isnan(earlier["time_s"]) or is_paused):
            earlier_gbps = earlier_state["level_gbps"]
            mean_gbps = _compute_plausible_rate(earlier, count, time_s, earlier_gbps, capacity_gbps)
            if _is_outlier(earlier_state, rate_gbps) and not _is_outlier(earlier_state, mean_gbps):
                _copy_filter(earlier_state, state)
                level_gbps, rate_gbps = earlier_gbps, mean_gbps
        max_gbps = max(capacity_gbps, level_gbps * math.exp(_STEP_INNOVATION))
        state["has_suspect_surge"] = rate_gbps > max_gbps and not state["has_suspect_surge"]
        if math.isnan(rate_gbps) or state["has_suspect_surge"]:
            suspect["byte_count"], suspect["time_s"] = count, time_s
            continue
        log_ratio = _compute_log_ratio(rate_gbps, level_gbps)
        score = _compute_score(state, log_ratio)
        is_retractable = not is_paused and not score <= _MAX_SCORE
        earlier["byte_count"] = trusted["byte_count"]
        earlier["time_s"] = trusted["time_s"] if is_retractable else math.nan
        _copy_filter(state, earlier_state)
        trusted["byte_count"], trusted["time_s"] = count, time_s
        suspect["byte_count"], suspect["time_s"] = 0, math.nan
        measured_gbps[pair], innovation[pair] = rate_gbps, log_ratio
        score_sums[0, source] += 1
        score_sums[1, source] += min(score, _MAX_SCORE)


@compile_in_place
def _read_filters(
    filters: _RecordArray,
    trusted_reads: _RecordArray,
    cycle: float,
    interval_s: float,
    level_gbps: FloatArray,
    log_deviation: FloatArray,
) -> None:
    """Each cycle without a measurement adds one step of the random walk, of variance gain^2 S."""
    for pair, state in enumerate(filters):
        level_gbps[pair] = state["level_gbps"] * (state["omission_count"] < _MAX_OMISSION_COUNT)
        variance = max(state["variance"], _NOISE_VARIANCE)
        missed_cycles = cycle - trusted_reads[pair]["time_s"] / interval_s
        if missed_cycles > 0:  # It is NaN for a pair that has a reported step, and no read yet.
            variance *= 1 + missed_cycles * _compute_gain(variance) ** 2
        log_deviation[pair] = min(math.sqrt(variance), _MAX_LOG_DEVIATION)
        if state["measurement_count"] == 0:
            log_deviation[pair] = _UNMEASURED_LOG_DEVIATION
