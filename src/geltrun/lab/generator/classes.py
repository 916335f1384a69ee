"""Divide a scenario's traffic into classes, without changing the total of any two sites.

    rate[t, pair, class] = rate[t, pair] * weight[t, pair, class] / sum of the pair's weights

The log of a weight is the sum of the class's constant, a term that the history and the traffic have
in common, a drift that only the traffic has, and AR(1) noise.
"""

import math
from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from geltrun.lab.generator.traffic import CYCLE_S, NOISE_CORRELATION
from geltrun.model.arrays import FloatArray
from geltrun.model.classes import CLASS_COUNT, CLASS_NAMES
from geltrun.model.errors import InputError
from geltrun.model.limits import check_traffic_size
from geltrun.model.packing import EPSILON_GBPS
from geltrun.model.scenario import Scenario
from geltrun.model.traffic import TrafficSeries

DEFAULT_CLASS_MIX = (15.0, 45.0, 40.0)
PAIR_SIGMA = 0.6
DRIFT_SIGMA = 0.2
NOISE_SIGMA = 0.08
CALIBRATION_ROUNDS = 8
_RANDOM_STREAM = 14


def assign_classes(scenario: Scenario, mix: Sequence[float] = DEFAULT_CLASS_MIX) -> Scenario:
    """Return ``scenario`` with traffic and history divided in the proportions ``mix[class]``."""
    if len(mix) != CLASS_COUNT or min(mix) < 0 or not 0 < sum(mix) < math.inf:
        raise InputError(
            f"the class mix is {list(mix)}; expected a number of at least 0 for each of "
            f"{', '.join(CLASS_NAMES)}, not all 0"
        )
    pair_rng, history_rng, traffic_rng = np.random.default_rng(
        [_RANDOM_STREAM, scenario.seed % 2**64]
    ).spawn(3)
    shape = scenario.topology.site_count, scenario.topology.site_count, CLASS_COUNT
    log_weight = pair_rng.normal(0, PAIR_SIGMA, shape)
    fraction = np.array(mix) / sum(mix)
    history = _divide_series(history_rng, scenario.history.merge_classes(), log_weight, fraction)
    log_weight += pair_rng.normal(0, DRIFT_SIGMA, shape)
    traffic = _divide_series(traffic_rng, scenario.traffic.merge_classes(), log_weight, fraction)
    return replace(scenario, history=history, traffic=traffic)


def _divide_series(
    rng: np.random.Generator, series: TrafficSeries, log_weight: FloatArray, fraction: FloatArray
) -> TrafficSeries:
    """``log_weight`` is ``[source, target, class]``. Row 0 gets ``fraction[class]`` in total."""
    classes = np.flatnonzero(fraction).astype(np.int8)
    weight = np.exp(log_weight[series.source, series.target][:, classes])
    check_traffic_size("the traffic with classes", series.row_count, weight.size)
    for _ in range(CALIBRATION_ROUNDS):
        class_gbps = series.rate_gbps[0] @ _normalize_rows(weight) + EPSILON_GBPS
        weight *= fraction[classes] * class_gbps.sum() / class_gbps

    correlation = NOISE_CORRELATION ** (series.interval_s / CYCLE_S)
    noise = rng.normal(0, NOISE_SIGMA, weight.shape)
    rate_gbps = np.empty((series.row_count, weight.size), series.rate_gbps.dtype)
    for row, total_gbps in enumerate(series.rate_gbps):
        rate_gbps[row] = (total_gbps[:, None] * _normalize_rows(weight * np.exp(noise))).ravel()
        noise = rng.normal(correlation * noise, NOISE_SIGMA * math.sqrt(1 - correlation**2))
    return replace(
        series,
        source=series.source.repeat(len(classes)),
        target=series.target.repeat(len(classes)),
        rate_gbps=rate_gbps,
        traffic_class=np.tile(classes, len(series.source)),
    )


def _normalize_rows(weight: FloatArray) -> FloatArray:
    return np.asarray(weight / weight.sum(axis=1, keepdims=True))
