"""The traffic that one slice plans: one demand per router and other site, with its classes.

Classes with different exclusions are separate demands, each of which counts as a pair below.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, sum_by_index
from geltrun.model.classes import CLASS_COUNT
from geltrun.model.deployment import Network
from geltrun.model.ingress import find_local_pairs
from geltrun.model.packing import EPSILON_GBPS
from geltrun.model.topology import Topology
from geltrun.model.traffic import DemandEstimate, Demands, expand_classes, match_pairs

# An idle or unobserved pair is planned at this fraction of the mean rate of a pair.
_MIN_RATE_FRACTION = 1e-3
_MIN_RATE_GBPS = 1e-9
_MIN_LOG_DEVIATION = 0.01
_UNOBSERVED_LOG_DEVIATION = 0.5
_IDLE_FRACTION = 0.05  # a pair is idle below this fraction of its last active rate
_ACTIVE_RATE_DECAY = 0.98  # per plan, while the pair is idle or below its peak


@dataclass(frozen=True, eq=False)
class SliceTraffic:
    demands: Demands  # as from ``PathConstraints.merge_classes``
    class_gbps: FloatArray  # [class, pair]; one row without classes; 0 for another demand's class
    log_deviation: FloatArray  # [pair]
    active_gbps: FloatArray  # [pair], its rate; for an idle pair, the rate at which it may resume
    peak_gbps: FloatArray  # [pair], the decaying maximum of its rate
    sibling_gbps: (
        FloatArray  # [pair], its increase if a router of its site leaves or enters service
    )
    has_idle_sibling: BoolArray  # [pair], whether a router of its site is out of service

    @property
    def has_classes(self) -> bool:
        return len(self.class_gbps) > 1

    @property
    def resume_factor(self) -> FloatArray:
        """[pair], ``active_gbps`` over the rate; exactly 1 unless the pair is idle."""
        rate_gbps = self.demands.rate_gbps
        return 1 + (self.active_gbps - rate_gbps) / (rate_gbps + EPSILON_GBPS)


def complete_estimate(
    estimate: DemandEstimate,
    routers: Sequence[int],
    network: Network,
    last_active_gbps: FloatArray | float = 0.0,
    last_peak_gbps: FloatArray | float = 0.0,
) -> SliceTraffic:
    """Return a positive rate for every class of every pair from ``routers`` to another site.

    ``last_active_gbps[pair]`` gives the rates at which idle pairs may resume.
    """
    topology, sources = network.topology, np.sort(np.array(routers, np.int32))
    site_count, known = topology.site_count, estimate.demands
    router_row = np.full(topology.router_count, -1)
    router_row[sources] = np.arange(len(sources))
    index = np.flatnonzero((router_row >= 0).take(known.source))
    index = index[~find_local_pairs(known.select_pairs(index), topology)]
    known = known.select_pairs(index)
    row, target = np.nonzero(topology.router_site[sources, None] != np.arange(site_count))
    column = known.target - (known.target > topology.router_site.take(known.source))
    pair = router_row[known.source] * (site_count - 1) + column
    has_classes = known.has_classes or network.has_classes
    cell = known.pair_class.astype(np.intp) * has_classes * len(target) + pair

    class_gbps: FloatArray = np.zeros((CLASS_COUNT if has_classes else 1, len(target)))
    class_gbps.put(cell, known.rate_gbps)
    min_rate_gbps = _MIN_RATE_FRACTION * class_gbps.sum() / max(class_gbps.size, 1)
    class_gbps = np.maximum(class_gbps, max(min_rate_gbps, _MIN_RATE_GBPS))
    class_deviation = np.full(class_gbps.shape, _UNOBSERVED_LOG_DEVIATION)
    class_deviation.put(cell, np.maximum(estimate.log_deviation[index], _MIN_LOG_DEVIATION))
    demands = Demands(sources[row], target.astype(np.int32), class_gbps.sum(axis=0))
    if has_classes and (constraints := network.build_path_constraints()).separates_classes(
        topology
    ):
        by_class = expand_classes(demands, class_gbps)
        merged = constraints.merge_classes(topology, by_class)
        class_gbps = constraints.compute_class_rates(topology, by_class, merged)
        class_deviation = class_deviation[:, match_pairs(merged.source, merged.target, demands)]
        demands = merged
    rate_gbps = demands.rate_gbps
    deviation = (class_deviation * class_gbps).sum(axis=0) / rate_gbps
    # A pair's deviation rests on few samples, so it is shrunk toward the traffic-weighted mean.
    deviation = np.sqrt(deviation * np.sum(deviation * rate_gbps / rate_gbps.sum()))
    is_idle = rate_gbps < _IDLE_FRACTION * last_active_gbps
    active_gbps = np.where(is_idle, _ACTIVE_RATE_DECAY * last_active_gbps, rate_gbps)
    peak_gbps = np.maximum(_ACTIVE_RATE_DECAY * last_peak_gbps, active_gbps)
    siblings = _compute_sibling_rates(estimate.demands, demands, active_gbps, topology)
    return SliceTraffic(demands, class_gbps, deviation, active_gbps, peak_gbps, *siblings)


def _compute_sibling_rates(
    estimate: Demands, demands: Demands, active_gbps: FloatArray, topology: Topology
) -> tuple[FloatArray, BoolArray]:
    """Return ``SliceTraffic.sibling_gbps`` and ``has_idle_sibling``.

    An idle router of a busy site is out of service, and returns with ``active_gbps``.
    """
    site, source = topology.router_site, demands.source
    if topology.router_count == topology.site_count:
        return np.zeros(len(source)), np.zeros(len(source), bool)
    router_gbps = sum_by_index(estimate.source, estimate.rate_gbps, topology.router_count)
    mean_gbps = sum_by_index(site, router_gbps, 0) / topology.site_router_count
    is_in_service = router_gbps >= _IDLE_FRACTION * mean_gbps[site]
    sibling_count = sum_by_index(site, 1.0 * is_in_service, 0)[site] - 1
    growth = np.divide(1, sibling_count, np.zeros(len(site)), where=sibling_count > 0)
    sibling_gbps = np.where(
        is_in_service.take(source), growth.take(source) * demands.rate_gbps, active_gbps
    )
    return sibling_gbps, topology.find_sites_with(~is_in_service).take(site).take(source)
