"""Random departures from the history, on which shares are trained.

A sample is a busy row of the history with one kind of shift, scaled to a random load. The kinds
and the shifted slices are taken in rotation, which gives a less noisy gradient than independent
draws. journal/share-training.md has the effect of the mix.
"""

from enum import Enum, auto
from itertools import count, islice
from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import FloatArray, IntArray
from geltrun.model.deployment import Network
from geltrun.model.traffic import TrafficSeries
from geltrun.solver.paths import compute_distances


class Stress(Enum):
    NONE = auto()  # a row of the history, unchanged
    FAILURE = auto()
    HEAVY_DRIFT = auto()
    SITE_SURGE = auto()
    REGION_SHIFT = auto()
    SLICE_SHIFT = auto()


DEFAULT_MIX = (
    *(Stress.SLICE_SHIFT, Stress.FAILURE, Stress.HEAVY_DRIFT),
    *(Stress.SLICE_SHIFT, Stress.FAILURE, Stress.REGION_SHIFT),
    *(Stress.SLICE_SHIFT, Stress.FAILURE, Stress.SITE_SURGE),
)
BUSY_ROW_EXPONENT = 4  # a row is drawn in proportion to this power of its total
LOAD_RANGE = (0.95, 1.4)  # a sample's total over its row's
FAILURE_LOAD_RANGE = (0.95, 1.15)
# Of the log-normal factors per source and per pair.
ORDINARY_SIGMAS = (0.1, 0.2)
HEAVY_SIGMAS = (0.3, 0.5)
MAX_SURGING_FRACTION = 0.08
SURGE_FACTOR_RANGE = (1.5, 3.5)
REGION_FRACTION_RANGE = (0.1, 0.5)
REGION_FACTOR_RANGE = (1.2, 2.0)
SHIFTED_SLICE_FRACTION = 0.25
SLICE_FACTOR_RANGE = (1.4, 2.6)
FAILED_BUNDLE_FRACTION = 0.015  # on average, beyond the first bundle
EXTRA = 0.3


class StressSample(NamedTuple):
    rate_gbps: FloatArray  # [pair of the history]
    capacity_gbps: FloatArray  # [arc]


class StressSampler:
    """The same arguments and calls always give the same samples."""

    def __init__(self, network: Network, history: TrafficSeries) -> None:
        self._network = network
        self._history = history
        self._capacity_gbps = network.topology.compute_arc_capacity()
        self._rng = np.random.default_rng(0)
        self._row_weight = history.rate_gbps.sum(axis=1, dtype=np.float64) ** BUSY_ROW_EXPONENT
        self._slice_rotation = (
            index for _ in count() for index in self._rng.permutation(network.slice_count)
        )

    def draw_sample(self, stress: Stress) -> StressSample:
        rng, history = self._rng, self._history
        row_gbps = history.get_demands(self._draw_indexes(self._row_weight, 1)[0]).rate_gbps
        capacity_gbps = self._capacity_gbps.copy()
        if stress is Stress.NONE:
            return StressSample(row_gbps, capacity_gbps)
        site_sigma, pair_sigma = HEAVY_SIGMAS if stress is Stress.HEAVY_DRIFT else ORDINARY_SIGMAS
        site_factor = self._draw_shift(stress)
        site_factor *= rng.lognormal(0, site_sigma, len(site_factor))
        rate_gbps = row_gbps * site_factor[history.source]
        rate_gbps *= rng.lognormal(0, pair_sigma, len(rate_gbps))
        load = rng.uniform(*(FAILURE_LOAD_RANGE if stress is Stress.FAILURE else LOAD_RANGE))
        rate_gbps *= load * row_gbps.sum() / (rate_gbps.sum() or 1.0)
        if (stress is Stress.FAILURE or rng.random() < EXTRA) and len(capacity_gbps):
            # Failures are mostly local, so one sample of a large network can hold several.
            bundle_count = 1 + rng.poisson(FAILED_BUNDLE_FRACTION * len(capacity_gbps) / 2)
            arcs = self._draw_indexes(capacity_gbps**2, bundle_count)
            capacity_gbps[arcs] = capacity_gbps[arcs ^ 1] = 0.0
        return StressSample(rate_gbps, capacity_gbps)

    def _draw_shift(self, stress: Stress) -> FloatArray:
        """Return the factor on each site's sourced traffic."""
        rng, network = self._rng, self._network
        factor = np.ones(network.topology.site_count)
        if stress is Stress.SITE_SURGE:
            site_count = 1 + int(rng.uniform(0, MAX_SURGING_FRACTION) * len(factor))
            factor[rng.permutation(len(factor))[:site_count]] = rng.uniform(*SURGE_FACTOR_RANGE)
        elif stress is Stress.REGION_SHIFT:
            factor[self._draw_region()] = rng.uniform(*REGION_FACTOR_RANGE)
        elif stress is Stress.SLICE_SHIFT:
            slice_count = max(round(SHIFTED_SLICE_FRACTION * network.slice_count), 1)
            slices = list(islice(self._slice_rotation, slice_count))
            factor[np.isin(network.site_slice, slices)] = rng.uniform(*SLICE_FACTOR_RANGE)
        return factor

    def _draw_region(self) -> IntArray:
        """Return the sites nearest to a random site, by latency and then by hops."""
        topology = self._network.topology
        sites = np.arange(topology.site_count)
        centre = np.full_like(sites, self._rng.integers(len(sites)))
        latency_ms = compute_distances(topology, topology.arc_latency_ms + 1e-3, centre, sites)
        site_count = 1 + int(self._rng.uniform(*REGION_FRACTION_RANGE) * len(sites))
        return np.argsort(latency_ms, kind="stable")[:site_count]

    def _draw_indexes(self, weight: FloatArray, index_count: int) -> IntArray:
        probability = weight / weight.sum() if weight.any() else None
        return self._rng.choice(len(weight), index_count, p=probability)
