"""Predict how one matrix is routed once the network has settled.

With a deployment, each slice's demands are routed inside its shares and its segment depth. Without
one, the whole network is a single slice.
"""

import copy
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, build_offsets
from geltrun.model.classes import LatencyBound
from geltrun.model.deployment import Deployment, Network
from geltrun.model.packing import EPSILON_GBPS
from geltrun.model.paths import PathSet
from geltrun.model.shares import ShareMode
from geltrun.model.topology import Topology
from geltrun.model.traffic import Demands
from geltrun.solver.compiled_paths import merge_paths
from geltrun.te.allocation import Allocation
from geltrun.te.offline.routing import (
    refine_routing,
    reroute_classes,
    round_flows,
    route_demands,
    select_used_paths,
)
from geltrun.te.path_finder import PathFinder
from geltrun.te.shares.prices import Prices
from geltrun.te.shares.settled import SharePredictor

# Rounds of claims and prices until the shares have settled.
COLD_ROUND_COUNT = 100
WARM_ROUND_COUNT = 24


@dataclass(frozen=True, eq=False)
class NetworkRouting:
    topology: Topology  # with the live capacity
    demands: Demands
    paths: PathSet
    flow_gbps: FloatArray  # [path], positive and within capacity
    allocations: list[Allocation]  # [slice]
    share: FloatArray  # [slice, arc]
    prices: Prices | None  # of the dynamic shares
    is_optimal: bool  # exactly, and not only within the solver's tolerance
    unrefined_gbps: FloatArray  # [demand], carried before the exact program

    @cached_property
    def carried_gbps(self) -> FloatArray:
        """[demand]."""
        return self.paths.sum_by_demand(self.flow_gbps)

    @cached_property
    def latency_ms(self) -> FloatArray:
        """[demand], the mean over its carried traffic; 0 if there is none."""
        path_delay = self.flow_gbps * self.paths.sum_along_paths(self.topology.arc_latency_ms)
        return self.paths.sum_by_demand(path_delay) / (self.carried_gbps + EPSILON_GBPS)


@dataclass(frozen=True, eq=False)
class Predictor:
    demands: Demands  # only those that find_routed_demands selects
    deployment: Deployment | None = None
    max_utilization: float = 1.0
    share_mode: ShareMode = ShareMode.DYNAMIC
    latency_bound: LatencyBound | None = None  # replaces the deployment's
    drained_sites: frozenset[int] = frozenset()
    held_share: FloatArray | None = None  # [slice, arc], the dynamic shares that frozen slices keep

    def predict_baseline(self, topology: Topology) -> NetworkRouting:
        """Solve twice, so that a warm start from the result gains nothing by itself."""
        return self.predict_routing(topology, self.predict_routing(topology, is_refined=False))

    def predict_routing(
        self, topology: Topology, previous: NetworkRouting | None = None, is_refined: bool = True
    ) -> NetworkRouting:
        """``topology`` has the live capacity. ``previous``, any earlier result, is a warm start."""
        capacity_gbps = topology.compute_arc_capacity()
        network = self._build_network(topology)
        if self.latency_bound and self.demands.has_classes:
            network = replace(network, latency_bound=self.latency_bound)
        share, prices = self._settle_shares(capacity_gbps, previous)
        demand_slice = network.site_slice[self.demands.source]
        allocations, rounded = [], []
        is_optimal, unrefined_gbps = is_refined, np.zeros(len(demand_slice))
        for index, slice_share in enumerate(share):
            demands = self.demands.select_pairs(demand_slice == index)
            limit_gbps = self.max_utilization * slice_share * capacity_gbps
            finder = PathFinder(network, demands, limit_gbps, self.drained_sites)
            allocations.append(
                route_demands(finder, previous.allocations[index] if previous else None)
            )
            first_paths, first_gbps = round_flows(finder, allocations[-1])
            paths, flow_gbps = first_paths, first_gbps
            if previous or is_refined:  # The first solve of a baseline is only its warm start.
                paths, flow_gbps = reroute_classes(finder, paths, flow_gbps)
            unrefined_gbps[demand_slice == index] = paths.sum_by_demand(flow_gbps)
            if is_refined:
                # Rerouting can spread a small loss over too many demands for the exact program.
                refined = refine_routing(finder, first_paths, first_gbps)
                if not refined.is_optimal and flow_gbps is not first_gbps:
                    refined = refine_routing(finder, paths, flow_gbps)
                paths, flow_gbps, _, is_slice_optimal = refined
                is_optimal &= is_slice_optimal
            rounded.append(select_used_paths(paths, flow_gbps))
        slice_paths, slice_flow_gbps = zip(*rounded, strict=True)
        paths = merge_paths(
            *(
                _expand_demands(each, demand_slice == index)
                for index, each in enumerate(slice_paths)
            ),
        ).paths
        flow_gbps = np.empty(paths.path_count)
        order = np.argsort(demand_slice[paths.path_demand], kind="stable")
        flow_gbps[order] = np.concatenate(slice_flow_gbps)
        return NetworkRouting(
            topology,
            self.demands,
            paths,
            flow_gbps,
            allocations,
            share,
            prices,
            is_optimal,
            unrefined_gbps,
        )

    def _build_network(self, topology: Topology) -> Network:
        if self.deployment is not None:
            return replace(self.deployment.network, topology=topology)
        site_count = topology.site_count
        return Network(topology, 1, np.zeros(site_count, np.int32), site_count, site_count)

    def _settle_shares(
        self, capacity_gbps: FloatArray, previous: NetworkRouting | None
    ) -> tuple[FloatArray, Prices | None]:
        """Return ``share[slice, arc]``, and the routers' prices if the shares are dynamic."""
        if self.deployment is None:
            return np.ones((1, len(capacity_gbps))), None
        if self.share_mode is not ShareMode.DYNAMIC:
            return self.deployment.share, None
        predictor = SharePredictor(self.deployment.network, self.deployment.share)
        round_count = COLD_ROUND_COUNT
        if previous and previous.prices:
            predictor.prices, round_count = copy.deepcopy(previous.prices), WARM_ROUND_COUNT
        share = predictor.compute_shares(
            self.demands, capacity_gbps, self.drained_sites, round_count, self.held_share
        )
        return share, predictor.prices


def find_routed_demands(demands: Demands) -> BoolArray:
    """Return which demands use a link."""
    is_routed: BoolArray = (demands.rate_gbps > 0) & (demands.source != demands.target)
    return is_routed


def _expand_demands(paths: PathSet, is_selected: BoolArray) -> PathSet:
    """Return the ``paths`` of the selected demands, with no path for every other demand."""
    offset = build_offsets(is_selected.astype(np.int32))
    return replace(paths, demand_offset=paths.demand_offset[offset])
