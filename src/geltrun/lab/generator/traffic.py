"""Synthetic traffic: a gravity matrix, drift, a daily cycle and heavy-tailed noise.

    rate[t, pair] = matrix[pair] * daily_factor[t, pair] * exp(noise[t, pair])

The noise is a sum of AR(1) processes. Its changes from one cycle to the next are 6.5% at the
traffic-weighted median, 21% at p90 and 62% at p99; on Abilene they are 6.3%, 25% and 91%.
"""

from collections.abc import Iterator
from dataclasses import dataclass, replace
from itertools import islice

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.traffic import Demands, TrafficSeries

CYCLE_S = 300.0
DAY_S = 86_400.0
FIRST_DAY_S = 1_767_571_200.0  # 2026-01-05 00:00 UTC
PEAK_LEAD_S = 6 * CYCLE_S  # from the start of the traffic to the global peak
PEAK_LOCAL_TIME_S = 20 * 3600.0
DAILY_AMPLITUDE = 0.25

SITE_MASS_SIGMA = 0.6
PAIR_SIGMA = 1.0  # common to both directions of a pair
DIRECTION_SIGMA = 0.4
LOCALITY_MS = 20.0  # the latency at which a pair's expected rate is halved
NEW_PAIR_FRACTION = 0.01  # pairs absent from the history

NOISE_CORRELATION = 0.8
PAIR_STEP_SCALE = 0.06
SITE_STEP_SCALE = 0.012
MAX_STEP = 25.0  # in units of the scale; the steps are Student's t with 2 degrees of freedom
SURGE_CORRELATION = 0.9
PAIR_SURGE_PROBABILITY = 1e-4  # per cycle
PAIR_SURGE_FACTORS = (3.0, 14.0)
SITE_SURGE_PROBABILITY = 1e-4
SITE_SURGE_FACTORS = (1.5, 2.5)
BURN_IN_STEPS = 16
STEPS_PER_HISTORY_ROW = 4


@dataclass(frozen=True, eq=False)
class Drift:
    """How the traffic's matrix differs from the history's. The peak total does not change."""

    site_sigma: float = 0.1  # of a log-normal factor per source
    pair_sigma: float = 0.25
    source_factor: FloatArray | None = None  # [site], a further factor on each site's traffic


ORDINARY_DRIFT = Drift()
HEAVY_DRIFT = Drift(site_sigma=0.25, pair_sigma=0.5)


@dataclass(frozen=True)
class TrafficSettings:
    cycle_count: int = 12
    load: float = 1.0  # scales the traffic, but not the history
    drift: Drift = ORDINARY_DRIFT
    hold_peak: bool = False  # stop the daily cycle at the global peak
    history_row_count: int = 72
    history_interval_s: float = 3600.0


def generate_gravity_matrix(
    rng: np.random.Generator, latency_ms: FloatArray, max_pair_count: int
) -> Demands:
    """Return the heaviest pairs, totalling 1 Gbps. A pair of infinite latency gets no traffic."""
    mass = rng.lognormal(0, SITE_MASS_SIGMA, len(latency_ms))
    affinity = np.triu(rng.lognormal(0, PAIR_SIGMA, latency_ms.shape), 1)
    matrix = np.outer(mass, mass) * (affinity + affinity.T) / (latency_ms + LOCALITY_MS)
    matrix *= rng.lognormal(0, DIRECTION_SIGMA, matrix.shape)
    matrix.flat[np.argsort(-matrix, axis=None)[max_pair_count:]] = 0
    source, target = np.array(np.nonzero(matrix), np.int32)
    return Demands(source, target, matrix[source, target] / matrix.sum())


def scale_demands(demands: Demands, factor: float | FloatArray) -> Demands:
    return replace(demands, rate_gbps=demands.rate_gbps * factor)


def apply_drift(
    rng: np.random.Generator, matrix: Demands, site_count: int, drift: Drift
) -> Demands:
    site_factor = rng.lognormal(0, drift.site_sigma, site_count)
    if drift.source_factor is not None:
        site_factor *= drift.source_factor
    factor = site_factor[matrix.source] * rng.lognormal(0, drift.pair_sigma, len(matrix.source))
    return scale_demands(matrix, factor / np.average(factor, weights=matrix.rate_gbps))


class DailyCycle:
    """Each site peaks in its local evening, and a pair follows the mean of its two sites."""

    def __init__(self, matrix: Demands, longitude: FloatArray) -> None:
        site_phasor = np.exp(
            2j * np.pi * (np.nan_to_num(longitude) / 360 - PEAK_LOCAL_TIME_S / DAY_S)
        )
        self._phasor = (
            DAILY_AMPLITUDE * (site_phasor[matrix.source] + site_phasor[matrix.target]) / 2
        )
        peak_day_fraction = -np.angle((self._phasor * matrix.rate_gbps).sum()) / (2 * np.pi) % 1
        self.peak_time_s: float = FIRST_DAY_S + CYCLE_S * round(peak_day_fraction * DAY_S / CYCLE_S)

    def compute_factor(self, time_s: float) -> FloatArray:
        """Return each pair's rate at Unix time ``time_s`` over its daily mean."""
        return np.asarray(1 + (self._phasor * np.exp(2j * np.pi * (time_s / DAY_S % 1))).real)

    def compute_max_factor(self) -> FloatArray:
        return np.asarray(1 + np.abs(self._phasor))

    def scale_to_peak(self, matrix: Demands, peak_gbps: float) -> Demands:
        """Scale daily mean rates so that they total ``peak_gbps`` at the global peak."""
        total_gbps = (matrix.rate_gbps * self.compute_factor(self.peak_time_s)).sum()
        return scale_demands(matrix, peak_gbps / float(total_gbps))


def generate_traffic(
    rng: np.random.Generator,
    matrix: Demands,
    longitude: FloatArray,
    peak_gbps: float,
    settings: TrafficSettings,
) -> tuple[TrafficSeries, TrafficSeries]:
    """Return (history, traffic). More cycles extend the traffic and change no earlier row."""
    history_rng, drift_rng, traffic_rng = rng.spawn(3)
    daily_cycle = DailyCycle(matrix, longitude)
    start_time_s = daily_cycle.peak_time_s - PEAK_LEAD_S

    def sample_rates(mean: Demands, time_s: FloatArray, noise: Iterator[FloatArray]) -> FloatArray:
        rate_gbps = np.empty((len(time_s), len(mean.source)), np.float32)
        for row, row_time_s in enumerate(time_s):
            rate_gbps[row] = mean.rate_gbps * daily_cycle.compute_factor(row_time_s) * next(noise)
        return rate_gbps

    time_s = start_time_s + settings.history_interval_s * np.arange(-settings.history_row_count, 0)
    noise = _generate_noise(history_rng, matrix, len(longitude), STEPS_PER_HISTORY_ROW)
    rate_gbps = sample_rates(daily_cycle.scale_to_peak(matrix, peak_gbps), time_s, noise)
    is_old = drift_rng.random(len(matrix.source)) >= NEW_PAIR_FRACTION
    history = matrix.build_series(rate_gbps, float(time_s[0]), settings.history_interval_s)

    drifted = apply_drift(drift_rng, matrix, len(longitude), settings.drift)
    time_s = start_time_s + CYCLE_S * np.arange(settings.cycle_count)
    if settings.hold_peak:
        time_s[:] = daily_cycle.peak_time_s
    noise = _generate_noise(traffic_rng, matrix, len(longitude), 1)
    rate_gbps = sample_rates(
        daily_cycle.scale_to_peak(drifted, peak_gbps * settings.load), time_s, noise
    )
    return history.select_pairs(is_old), matrix.build_series(rate_gbps, start_time_s, CYCLE_S)


def _generate_noise(
    rng: np.random.Generator, matrix: Demands, site_count: int, steps_per_row: int
) -> Iterator[FloatArray]:
    """Yield ``factor[pair]``, with a mean of 1, for each row."""
    pair_noise = _generate_log_noise(
        rng, len(matrix.source), PAIR_STEP_SCALE, PAIR_SURGE_PROBABILITY, PAIR_SURGE_FACTORS
    )
    site_noise = _generate_log_noise(
        rng, site_count, SITE_STEP_SCALE, SITE_SURGE_PROBABILITY, SITE_SURGE_FACTORS
    )
    steps = zip(pair_noise, site_noise, strict=True)
    for pair_level, site_level in islice(steps, BURN_IN_STEPS, None, steps_per_row):
        factor = np.exp(pair_level + site_level[matrix.source])
        yield factor / factor.mean()


def _generate_log_noise(
    rng: np.random.Generator,
    length: int,
    step_scale: float,
    surge_probability: float,
    surge_factors: tuple[float, float],
) -> Iterator[FloatArray]:
    level, surge = np.zeros((2, length))
    min_surge, max_surge = np.log(surge_factors)
    while True:
        step = step_scale * rng.standard_t(2, length).clip(-MAX_STEP, MAX_STEP)
        level = NOISE_CORRELATION * level + step
        surge *= SURGE_CORRELATION
        surging = np.flatnonzero(rng.random(length) < surge_probability)
        surge[surging] = rng.uniform(min_surge, max_surge, len(surging))
        yield level + surge
