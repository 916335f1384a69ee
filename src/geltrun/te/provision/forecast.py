"""Summarize a traffic history as one peak matrix and each pair's variability."""

import math

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.classes import TrafficClass
from geltrun.model.traffic import Demands, TrafficSeries

PEAK_ROW_FRACTION = 0.15
# Every pair is assumed to have made one further log change of this size, for short histories.
PRIOR_LOG_CHANGE = 0.15
MAX_LOG_CHANGE = 1.0


def remove_self_pairs(history: TrafficSeries) -> TrafficSeries:
    return history.select_pairs(history.source != history.target)


def compute_forecast(history: TrafficSeries) -> Demands:
    """Return each pair's mean over the busiest rows, or over all rows if that is higher."""
    order = np.argsort(-history.rate_gbps.sum(axis=1, dtype=np.float64), kind="stable")
    peak_rows = order[: math.ceil(PEAK_ROW_FRACTION * history.row_count)]
    rate_gbps = np.maximum(
        history.rate_gbps[peak_rows].mean(axis=0, dtype=np.float64),
        history.rate_gbps.mean(axis=0, dtype=np.float64),
    )
    return history.build_demands(rate_gbps)


def compute_class_fraction(history: TrafficSeries, forecast: Demands) -> FloatArray:
    """Return ``fraction[class, pair]`` of each pair of ``forecast``, which has no classes."""
    rate_gbps = compute_forecast(history).split_by_class(forecast)
    rate_gbps[TrafficClass.DEFAULT, ~rate_gbps.any(axis=0)] = 1.0
    return np.asarray(rate_gbps / rate_gbps.sum(axis=0))


def compute_log_deviation(history: TrafficSeries) -> FloatArray:
    """Return each pair's mean absolute log change between consecutive rows."""
    log_rate = np.log(np.maximum(history.rate_gbps, 1e-12))
    change = np.minimum(np.abs(np.diff(log_rate, axis=0)), MAX_LOG_CHANGE)
    total_change: FloatArray = change.sum(axis=0, dtype=np.float64) + PRIOR_LOG_CHANGE
    return total_change / history.row_count
