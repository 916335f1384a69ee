"""Estimate each pair's rate, and its uncertainty, from cumulative counter reads.

Differencing. Each pair keeps its last *trusted* read, and at most one later *suspect* read: one
that gave no plausible rate. A reset and a stray zero look alike, as do an idle pair and a repeated
value. The next read tells them apart: it is differenced against both, and the plausible rate that
is nearer to the current level is the measurement.

Filtering. The log rate is a random walk observed with noise of variance R. The steady-state Kalman
gain of that model is ``1 - R / S``, where S is the variance of the innovations, learned per pair.
So a steady pair is averaged, and a volatile pair follows its last measurement.

Forecasting. A level tends to return to its long-run mean. The fraction of that excursion which
reverts in one cycle is fitted by least squares over all pairs, so it is 0 where steps persist.
"""

import numpy as np

from geltrun.model.arrays import FloatArray, IntArray, sum_by_index
from geltrun.model.classes import NO_CLASSES
from geltrun.model.deployment import ControllerConfig
from geltrun.model.traffic import (
    BYTES_PER_GIGABIT,
    CounterReads,
    DemandEstimate,
    Demands,
    DemandView,
    Telemetry,
    split_pair_keys,
)

# The number of past cycles that a starting controller reads.
WARM_UP_CYCLES = 12

_NOISE_VARIANCE = 0.042**2  # R
_INITIAL_VARIANCE = 0.15**2  # S of a pair with one measurement
_MIN_VARIANCE_WEIGHT = 0.08  # of the newest squared innovation in S
_MIN_GAIN = 0.4
_STEP_INNOVATION = 0.7  # a larger log change is a step: it has gain 1, and is clipped in S
_MAX_LOG_DEVIATION = 1.0
_UNMEASURED_LOG_DEVIATION = 0.5
_VIEW_LOG_DEVIATION = 0.08
_MEAN_WEIGHT = 0.08  # of the newest measurement in the long-run mean
_MAX_EXCURSION = 1.5
_MAX_REVERSION = 0.25
_REVERSION_MEMORY = 0.9  # per cycle, of the sums of the least-squares fit
_IDLE_GBPS = 1e-9  # added to rates before taking a logarithm

_MIN_ELAPSED_CYCLES = 0.01  # a read sooner than this after the last one is a duplicate
_MAX_WRAP_GROWTH = 4.0  # a decrease is a wrap only if its rate is below this multiple of the level
_MAX_OVERSUBSCRIPTION = 1000.0  # a rate above this multiple of the site's capacity is corrupt
_MAX_OMISSION_COUNT = 6  # a pair is idle once its router has omitted it this often in a row

_READ = np.dtype([("byte_count", np.uint64), ("time_s", np.float64)])
_NO_READ = np.array((0, np.nan), _READ)
_FILTER = np.dtype(
    [
        ("level_gbps", np.float64),
        ("variance", np.float64),  # S
        ("log_mean", np.float64),  # the long-run mean of the log rate
        ("measurement_count", np.int64),
        ("omission_count", np.int64),
    ]
)
_NEW_FILTER = np.array((0.0, _INITIAL_VARIANCE, 0.0, 0, 0), _FILTER)
_RecordArray = np.ndarray[tuple[int, ...], np.dtype[np.void]]


class Estimator:
    """Tracks the forecast's pairs and every pair ever read. A pair starts at its forecast."""

    def __init__(self, config: ControllerConfig, interval_s: float) -> None:
        topology = config.network.topology
        forecast = config.planning_model.build_estimate().demands
        self._has_classes = forecast.has_classes
        self._interval_s = interval_s
        self._site_capacity_gbps = sum_by_index(
            topology.arc_tail,
            topology.compute_arc_capacity() * (topology.arc_tail != topology.arc_head),
            topology.site_count,
        )
        self._view: DemandView | None = None
        self._reversion_sums = np.zeros(2)  # of -excursion * innovation, and of excursion^2
        # All of shape [pair], in ascending order of the key.
        self._key = forecast.pair_keys
        self._trusted_read = np.full(len(self._key), _NO_READ)
        self._suspect_read = np.full(len(self._key), _NO_READ)
        self._filter = np.full(len(self._key), _NEW_FILTER)
        self._filter["level_gbps"] = forecast.rate_gbps

    def update(self, telemetry: Telemetry) -> None:
        if isinstance(telemetry, CounterReads):
            self._update_counters(telemetry)
        elif self._view is None or telemetry.cycle >= self._view.cycle:
            self._view = telemetry

    def compute_estimate(self, cycle: int) -> DemandEstimate:
        if self._view is not None:
            demands = self._view.demands
            return DemandEstimate(cycle, demands, np.full(len(demands.source), _VIEW_LOG_DEVIATION))
        source, target, pair_class = split_pair_keys(self._key)
        product_sum, square_sum = self._reversion_sums
        reversion = np.clip(product_sum / (square_sum or 1.0), 0.0, _MAX_REVERSION)
        rate_gbps = self._filter["level_gbps"] * np.exp(-reversion * self._compute_excursions())
        rate_gbps = np.minimum(rate_gbps, self._site_capacity_gbps[source])
        rate_gbps[self._filter["omission_count"] >= _MAX_OMISSION_COUNT] = 0.0
        # Each cycle without a measurement adds one step of the random walk, of variance gain^2 S.
        missed_cycles = np.maximum(cycle - self._trusted_read["time_s"] / self._interval_s, 0.0)
        variance = np.maximum(self._filter["variance"], _NOISE_VARIANCE)
        variance *= 1 + missed_cycles * _compute_gain(variance) ** 2
        log_deviation = np.where(
            self._filter["measurement_count"] > 0,
            np.minimum(np.sqrt(variance), _MAX_LOG_DEVIATION),
            _UNMEASURED_LOG_DEVIATION,
        )
        demands = Demands(
            source, target, rate_gbps, pair_class if self._has_classes else NO_CLASSES
        )
        return DemandEstimate(cycle, demands, log_deviation)

    def _update_counters(self, reads: CounterReads) -> None:
        site_count = len(self._site_capacity_gbps)
        self._has_classes |= reads.has_classes
        # A timestamp from the future would make every later read look late.
        is_valid = (
            (np.minimum(reads.source, reads.target) >= 0)
            & (np.maximum(reads.source, reads.target) < site_count)
            & np.isfinite(reads.read_time_s)
            & (reads.read_time_s <= (reads.cycle + 1) * self._interval_s)
        )
        pairs = self._register_pairs(reads.pair_keys[is_valid])
        has_reported = np.bincount(reads.source[is_valid], minlength=site_count) > 0
        self._filter["omission_count"] += has_reported[self._key >> 32]
        self._filter["omission_count"][pairs] = 0

        read = np.full(len(self._key), _NO_READ)
        read["byte_count"][pairs] = reads.byte_count[is_valid]
        read["time_s"][pairs] = reads.read_time_s[is_valid]
        last_time_s = np.fmax(self._trusted_read["time_s"], self._suspect_read["time_s"])
        read[read["time_s"] < last_time_s + _MIN_ELAPSED_CYCLES * self._interval_s] = _NO_READ

        measured_gbps = self._measure_rates(read)
        is_measured = ~np.isnan(measured_gbps)
        np.copyto(self._trusted_read, read, where=is_measured)
        np.copyto(self._suspect_read, read, where=~np.isnan(read["time_s"]))
        np.copyto(self._suspect_read, _NO_READ, where=is_measured)
        self._update_filter(np.flatnonzero(is_measured), measured_gbps[is_measured])

    def _register_pairs(self, key: IntArray) -> IntArray:
        """Return the index of each key, after inserting the unknown ones."""
        pairs = np.searchsorted(self._key, key)
        new_key = np.unique(key[np.append(self._key, -1)[pairs] != key])
        if len(new_key) == 0:
            return pairs
        position = np.searchsorted(self._key, new_key)
        self._key = np.insert(self._key, position, new_key)
        self._trusted_read = np.insert(self._trusted_read, position, _NO_READ)
        self._suspect_read = np.insert(self._suspect_read, position, _NO_READ)
        self._filter = np.insert(self._filter, position, _NEW_FILTER)
        return np.searchsorted(self._key, key)

    def _measure_rates(self, read: _RecordArray) -> FloatArray:
        """Return ``measured_gbps[pair]``; NaN where ``read`` is absent or suspect."""
        trusted_gbps = self._compute_plausible_rates(self._trusted_read, read)
        suspect_gbps = self._compute_plausible_rates(self._suspect_read, read)
        level_gbps = self._filter["level_gbps"]
        # An active pair's unchanged counter may be a cached value. If the next read is unchanged
        # too, the difference from the suspect read gives the zero.
        trusted_gbps[(trusted_gbps == 0) & (level_gbps > 0)] = np.nan
        trusted_error = np.abs(_compute_log_ratio(trusted_gbps, level_gbps))
        suspect_error = np.abs(_compute_log_ratio(suspect_gbps, level_gbps))
        is_suspect_nearer = np.isnan(trusted_gbps) | (suspect_error < trusted_error)
        return np.where(is_suspect_nearer, suspect_gbps, trusted_gbps)

    def _compute_plausible_rates(self, earlier: _RecordArray, later: _RecordArray) -> FloatArray:
        byte_count = later["byte_count"] - earlier["byte_count"]  # modulo 2**64
        rate_gbps = byte_count / ((later["time_s"] - earlier["time_s"]) * BYTES_PER_GIGABIT)
        is_plausible = np.where(
            later["byte_count"] < earlier["byte_count"],
            (later["byte_count"] > 0) & (rate_gbps < _MAX_WRAP_GROWTH * self._filter["level_gbps"]),
            rate_gbps <= _MAX_OVERSUBSCRIPTION * self._site_capacity_gbps[self._key >> 32],
        )
        return np.where(is_plausible, rate_gbps, np.nan)

    def _update_filter(self, pairs: IntArray, measured_gbps: FloatArray) -> None:
        level_gbps, variance = self._filter["level_gbps"][pairs], self._filter["variance"][pairs]
        measurement_count = self._filter["measurement_count"][pairs]
        excursion = self._compute_excursions()[pairs]
        is_first = measurement_count == 0
        signed_innovation = _compute_log_ratio(measured_gbps, level_gbps)
        innovation = np.abs(signed_innovation)
        weight = np.maximum(1 / (measurement_count + 1), _MIN_VARIANCE_WEIGHT) * ~is_first
        variance += weight * (np.minimum(innovation, _STEP_INNOVATION) ** 2 - variance)
        # An innovation far outside S is a change of rate and not noise, so it raises its own gain.
        gain = _compute_gain(np.maximum(variance, innovation**2 / 2))
        gain[is_first | (innovation > _STEP_INNOVATION)] = 1.0
        self._filter["level_gbps"][pairs] = (1 - gain) * level_gbps + gain * measured_gbps
        self._filter["variance"][pairs] = variance
        self._filter["measurement_count"][pairs] = measurement_count + 1

        change = np.clip(signed_innovation, -_STEP_INNOVATION, _STEP_INNOVATION)
        self._reversion_sums *= _REVERSION_MEMORY
        self._reversion_sums += np.sum(level_gbps * excursion * [-change, excursion], axis=1)
        # A step enters the mean only once the next measurement confirms it.
        mean_weight = np.where(is_first, 1.0, _MEAN_WEIGHT * (innovation <= _STEP_INNOVATION))
        log_error = np.log(measured_gbps + _IDLE_GBPS) - self._filter["log_mean"][pairs]
        self._filter["log_mean"][pairs] += mean_weight * log_error

    def _compute_excursions(self) -> FloatArray:
        """Return ``log(level / long-run mean)`` of each pair; 0 before its first measurement."""
        excursion = np.log(self._filter["level_gbps"] + _IDLE_GBPS) - self._filter["log_mean"]
        excursion = np.clip(excursion, -_MAX_EXCURSION, _MAX_EXCURSION)
        return np.where(self._filter["measurement_count"] > 0, excursion, 0.0)


def _compute_gain(variance: FloatArray) -> FloatArray:
    gain: FloatArray = 1 - _NOISE_VARIANCE / np.maximum(variance, _NOISE_VARIANCE / (1 - _MIN_GAIN))
    return gain


def _compute_log_ratio(rate_gbps: FloatArray, reference_gbps: FloatArray) -> FloatArray:
    log_ratio: FloatArray = np.log((rate_gbps + _IDLE_GBPS) / (reference_gbps + _IDLE_GBPS))
    return log_ratio
