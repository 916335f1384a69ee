"""Random departures from the history, on which shares are trained.

Inside static shares a slice's throughput depends on its own demand only. So the expected total is
the same whether slices surge one at a time or together, and a sample scales all of them alike:
their prices then differ because of the shares, not because of the draw. A load of 1.8 thus stands
for any one slice at 1.8 times its forecast. journal/share-training.md has the effect of the mix.
"""

from collections.abc import Iterable, Iterator, Sequence
from itertools import cycle, islice
from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import FloatArray, IntArray
from geltrun.model.ingress import IngressPairs
from geltrun.model.topology import Topology
from geltrun.model.traffic import TrafficSeries
from geltrun.te.provision.forecast import compute_forecast_fractions


class Stress(NamedTuple):
    load: float  # a sample's total over that of its history row
    site_sigma: float  # of a log-normal factor per source
    pair_sigma: float
    has_failures: bool = False
    weight: float = 1.0  # in the training objective


class StressSample(NamedTuple):
    rate_gbps: FloatArray  # [pair], those of the history by ingress router
    capacity_gbps: FloatArray  # [arc]
    weight: float


REPLAY = Stress(1.0, site_sigma=0.0, pair_sigma=0.0, weight=3.0)
FAILURES = Stress(1.05, site_sigma=0.1, pair_sigma=0.2, has_failures=True, weight=3.0)
HEAVY_DRIFT = Stress(1.3, site_sigma=0.25, pair_sigma=0.4)
SURGE = Stress(1.8, site_sigma=0.1, pair_sigma=0.2)
STRESS_MIXES = {
    "all": (FAILURES, HEAVY_DRIFT, SURGE),
    # On a sparse map this gains 3 points when large bundles fail. It is not the default because it
    # loses as much when slices surge. Use it where fibre cuts are the greater risk.
    # See journal/share-training.md.
    "failures": (FAILURES,),
}
BUSY_ROW_EXPONENT = 6  # a row is drawn in proportion to this power of its rank by total traffic
BURST_EXPONENT = 0.7  # at 1 the shares overfit the history's largest burst
MAX_FAILURE_COUNT = 3
BUNDLES_PER_FAILURE = 50
GROUP_FAILURE_ODDS = 0.5  # failures of shared-risk groups per failure of a bundle
ROWS_PER_REPLAY = 4


def schedule_stresses(mix: Sequence[Stress], sample_count: int, row_count: int) -> list[Stress]:
    """Repeat ``mix``, and interleave unchanged rows: the longer the history, the more of them."""
    stresses = list(islice(cycle(mix), sample_count))
    replay_count = min(row_count // ROWS_PER_REPLAY, 2 * sample_count)
    for index in np.linspace(sample_count, 0, replay_count, dtype=int):
        stresses.insert(index, REPLAY)
    return stresses


def draw_samples(
    topology: Topology, history: TrafficSeries, stresses: Iterable[Stress]
) -> Iterator[StressSample]:
    """Yield one sample for each of ``stresses``. Equal arguments give equal samples."""
    rng = np.random.default_rng(0)
    busy_weight, burst_weight = _weight_busy_rows(history), _weight_bursty_rows(history)
    failure_count = min(1 + topology.arc_count // 2 // BUNDLES_PER_FAILURE, MAX_FAILURE_COUNT)
    risks, risk_weight = _list_risks(topology)
    pairs = IngressPairs.from_site_pairs(history, topology)
    fraction = compute_forecast_fractions(topology)
    for stress in stresses:
        (row,) = _draw_indexes(rng, burst_weight if stress == REPLAY else busy_weight, 1)
        row_gbps = history.get_demands(row).rate_gbps
        site_factor = rng.lognormal(0, stress.site_sigma, topology.site_count)
        rate_gbps = row_gbps * site_factor[history.source]
        rate_gbps *= rng.lognormal(0, stress.pair_sigma, len(rate_gbps))
        rate_gbps *= stress.load * row_gbps.sum() / (rate_gbps.sum() or 1.0)
        capacity_gbps = topology.compute_arc_capacity()
        if stress.has_failures and risk_weight.any():
            failed = _draw_indexes(rng, risk_weight, failure_count)
            down_links = [link for risk in failed for link in risks[risk]]
            capacity_gbps = topology.compute_arc_capacity(down_links)
        ingress_gbps = pairs.split_rates(rate_gbps, fraction)
        yield StressSample(ingress_gbps, capacity_gbps, stress.weight)


def _list_risks(topology: Topology) -> tuple[list[Sequence[int]], FloatArray]:
    """Return the links of each bundle and shared-risk group, and its weight in the draws."""
    bundles: list[list[int]] = [[] for _ in range(topology.arc_count // 2)]
    for link, bundle in enumerate(topology.link_bundle):
        bundles[bundle].append(link)
    link_gbps = topology.compute_link_capacity().sum(axis=1)
    if topology.has_routers:  # The large links inside sites would take most of the draws.
        link_gbps *= topology.is_long_haul[topology.link_arcs[:, 0]]

    def compute_weights(risks: Sequence[Sequence[int]]) -> FloatArray:
        weight: FloatArray = np.array([link_gbps[list(links)].sum() ** 2 for links in risks])
        return weight / (weight.sum() or 1.0)

    groups = list(topology.group_links.values())
    weight = np.append(compute_weights(bundles), GROUP_FAILURE_ODDS * compute_weights(groups))
    return [*bundles, *groups], weight


def _weight_busy_rows(history: TrafficSeries) -> FloatArray:
    rank: FloatArray = 1.0 + np.argsort(np.argsort(history.rate_gbps.sum(axis=1), kind="stable"))
    return rank**BUSY_ROW_EXPONENT


def _weight_bursty_rows(history: TrafficSeries) -> FloatArray:
    """A row's weight grows with the squared excess of its pairs over their means."""
    mean_gbps = history.rate_gbps.mean(axis=0, dtype=np.float64)
    excess = np.array([np.sum(np.maximum(row - mean_gbps, 0) ** 2) for row in history.rate_gbps])
    weight: FloatArray = (1.0 + excess / (excess.mean() or 1.0)) ** BURST_EXPONENT
    return weight


def _draw_indexes(rng: np.random.Generator, weight: FloatArray, index_count: int) -> IntArray:
    return rng.choice(len(weight), index_count, p=weight / weight.sum())
