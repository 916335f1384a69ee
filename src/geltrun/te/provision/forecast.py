"""Summarize a traffic history as one peak matrix and each pair's variability."""

import math
from typing import NamedTuple

import numpy as np
from msgspec import UNSET, UnsetType

from geltrun.model.arrays import FloatArray, IntArray
from geltrun.model.classes import NO_CLASSES, TrafficClass
from geltrun.model.ingress import (
    compute_offered_fractions,
    find_routers_in_service,
    redivide_demands,
)
from geltrun.model.packing import EPSILON_GBPS
from geltrun.model.path_constraints import PathConstraints
from geltrun.model.paths import PathSet
from geltrun.model.topology import Topology
from geltrun.model.traffic import Demands, TrafficSeries, expand_classes, match_pairs

PEAK_ROW_FRACTION = 0.15
# Every pair is assumed to have made one further log change of this size, for short histories.
PRIOR_LOG_CHANGE = 0.15
MAX_LOG_CHANGE = 1.0
# A pair without history gets this part of its gravity rate, and all of them at most this part of
# the forecast's total.
UNSEEN_PAIR_FRACTION = 0.3
MAX_UNSEEN_TOTAL = 0.01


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


def compute_forecast_fractions(topology: Topology) -> FloatArray:
    """Return each router's part of its site's forecast; 0 for one whose circuits are retired."""
    return compute_offered_fractions(topology, find_routers_in_service(topology, ()))


def redivide_forecast(forecast: Demands, topology: Topology) -> Demands:
    """Return ``forecast`` in the parts that the routers have after a change of circuits."""
    divided = redivide_demands(forecast, topology, compute_forecast_fractions(topology) > 0)
    return forecast if np.allclose(divided.rate_gbps, forecast.rate_gbps, atol=0) else divided


def compute_class_fraction(history: TrafficSeries, forecast: Demands) -> FloatArray:
    """Return ``fraction[class, pair]`` of each pair of ``forecast``, which has no classes."""
    rate_gbps = compute_forecast(history).split_by_class(forecast)
    rate_gbps[TrafficClass.DEFAULT, ~rate_gbps.any(axis=0)] = 1.0
    return np.asarray(rate_gbps / rate_gbps.sum(axis=0))


class SplitForecast(NamedTuple):
    """A forecast whose pairs are divided as far as their classes have different exclusions."""

    demands: Demands
    pair: IntArray  # [demand], its index in the forecast; ascending
    class_fraction: FloatArray  # [class, demand], of its pair's rate; one row without classes

    def select_paths(
        self, topology: Topology, constraints: PathConstraints, candidates: PathSet
    ) -> PathSet:
        """Return, by demand, the ``candidates`` of its pair that it may use."""
        paths, traffic_class = candidates.select_demands(self.pair), self.demands.traffic_class
        return paths.select_paths(~constraints.find_excluded_paths(topology, paths, traffic_class))


def split_forecast(
    topology: Topology,
    constraints: PathConstraints,
    forecast: Demands,
    class_fraction: FloatArray | UnsetType,
) -> SplitForecast:
    pair: IntArray = np.arange(len(forecast.source))
    if class_fraction is UNSET:
        return SplitForecast(forecast, pair, np.ones((1, len(pair))))
    if not constraints.separates_classes(topology):
        return SplitForecast(forecast, pair, class_fraction)
    fractions = expand_classes(forecast, class_fraction)
    merged = constraints.merge_classes(topology, fractions)
    pair = match_pairs(merged.source, merged.target, forecast)
    demands = merged.build_demands(merged.rate_gbps * forecast.rate_gbps[pair])
    return SplitForecast(
        demands, pair, constraints.compute_class_rates(topology, fractions, merged)
    )


def add_unseen_pairs(forecast: Demands, topology: Topology) -> Demands:
    """Give every pair without traffic a rate from a gravity model, in the highest class."""
    site_count, router_count = topology.site_count, topology.router_count
    rate_gbps = forecast.to_dense(site_count, router_count)
    rate_gbps = rate_gbps.reshape(router_count, -1, site_count).swapaxes(1, 2)
    pair_gbps = rate_gbps.sum(axis=2)
    total_gbps = pair_gbps.sum() + EPSILON_GBPS
    added_gbps = np.outer(pair_gbps.sum(axis=1), pair_gbps.sum(axis=0)) * (pair_gbps == 0)
    added_gbps[range(router_count), topology.router_site] = 0.0
    max_scale = MAX_UNSEEN_TOTAL * total_gbps / (added_gbps.sum() + EPSILON_GBPS)
    added_gbps *= min(UNSEEN_PAIR_FRACTION / total_gbps, max_scale)
    rate_gbps[:, :, 0] += added_gbps
    source, target, pair_class = np.array(np.nonzero(rate_gbps), np.int32)
    traffic_class = pair_class.astype(np.int8) if forecast.has_classes else NO_CLASSES
    return Demands(source, target, rate_gbps[rate_gbps > 0], traffic_class)


def compute_log_deviation(history: TrafficSeries) -> FloatArray:
    """Return each pair's mean absolute log change between consecutive rows."""
    log_rate = np.log(np.maximum(history.rate_gbps, 1e-12))
    change = np.minimum(np.abs(np.diff(log_rate, axis=0)), MAX_LOG_CHANGE)
    total_change: FloatArray = change.sum(axis=0, dtype=np.float64) + PRIOR_LOG_CHANGE
    return total_change / history.row_count
