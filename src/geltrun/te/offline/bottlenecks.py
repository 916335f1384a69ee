"""Find the full arcs that limit demands: as a cut of the network, or in series on a path."""

from collections import defaultdict
from collections.abc import Iterator

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import connected_components, dijkstra

from geltrun.model.arrays import BoolArray, FloatArray, IntArray
from geltrun.model.packing import compute_floor, compute_protected_rate
from geltrun.model.topology import Topology, compute_utilization
from geltrun.solver.paths import compute_distances, search_paths
from geltrun.te.offline.prediction import NetworkRouting

FULL_UTILIZATION = 0.99  # of a slice's limit
MIN_PRICE = 0.02  # in carried Gbps per Gbps; a lower one can be due to latency
MIN_SHORTFALL_GBPS = 1e-6  # a smaller one is a rounding error


def find_demands_over_cuts(
    routing: NetworkRouting, rate_gbps: FloatArray, is_selected_arc: BoolArray | bool = True
) -> BoolArray:
    """Return the demands that cross a cut with less capacity than their ``rate_gbps`` in total.

    No routing avoids a loss at such a cut, so the loss is not an error of the solver. Only cuts
    with a selected arc count.
    """
    topology, source, target = routing.topology, routing.demands.source, routing.demands.target
    is_limited = rate_gbps - routing.carried_gbps > MIN_SHORTFALL_GBPS
    is_over_cut = np.zeros(len(source), bool)
    for is_own, budget_gbps, is_full in _list_slice_loads(routing):
        ends = source[is_own & is_limited], target[is_own & is_limited]
        for is_inside in list_cuts(topology, (budget_gbps > 0) & ~is_full, *ends):
            is_crossing = is_own & is_inside[source] & ~topology.find_sites_with(is_inside)[target]
            is_cut_arc = is_inside[topology.arc_tail] & ~is_inside[topology.arc_head]
            excess_gbps = rate_gbps[is_crossing].sum() - budget_gbps[is_cut_arc].sum()
            if excess_gbps > MIN_SHORTFALL_GBPS and (is_cut_arc & is_selected_arc).any():
                is_over_cut |= is_crossing
    return is_over_cut


def find_full_arcs(routing: NetworkRouting) -> BoolArray:
    """Return the arcs on which any slice is at its limit."""
    is_full: BoolArray = np.any([each for _, _, each in _list_slice_loads(routing)], axis=0)
    return is_full


def list_limit_weights(routing: NetworkRouting, is_selected: BoolArray) -> list[FloatArray]:
    """Estimate by arc what one more Gbps adds to the selected demands: by price, then if full."""
    demands, is_live = routing.demands, routing.limit_gbps > 0
    price = routing.limit_price * (routing.limit_price > MIN_PRICE) * is_live
    weight, pairs = np.where(is_live, price, np.inf), (demands.source, demands.target)
    distance = compute_distances(
        routing.topology, weight, *pairs, routing.constraints, demands.traffic_class
    )
    # A limited demand's paths cost what its traffic is worth. A higher price is another class's.
    shortfall_gbps = is_selected * (demands.rate_gbps - routing.carried_gbps)
    value = distance[np.where(np.isfinite(distance), shortfall_gbps, -np.inf).argmax()]
    return [np.minimum(price / np.clip(value, MIN_PRICE, None), 1.0), 1.0 * find_full_arcs(routing)]


def find_narrow_arcs(routing: NetworkRouting) -> IntArray:
    """Return the arcs whose width caps the priority of a limited demand, full or not."""
    demands, paths = routing.demands, routing.paths
    demand = np.repeat(paths.path_demand, np.diff(paths.path_offset))  # [hop]
    hop_slice = routing.allocations[0].finder.network.router_slice[demands.source[demand]]
    width_gbps = np.array([each.budget_gbps for each in routing.allocations])[hop_slice, paths.arc]
    rate_gbps = demands.rate_gbps[demand]
    compute_priority = compute_floor if demands.has_classes else compute_protected_rate
    max_gbps = compute_priority(rate_gbps, np.full_like(rate_gbps, np.inf))
    is_limited = rate_gbps - routing.carried_gbps[demand] > MIN_SHORTFALL_GBPS
    return np.unique(paths.arc[is_limited & (compute_priority(rate_gbps, width_gbps) < max_gbps)])


def list_series_bottlenecks(routing: NetworkRouting) -> list[tuple[int, ...]]:
    """Return the full bundles on each limited demand's path with the fewest, if it has several.

    The sets are ordered by the descending shortfall of their demands.
    """
    topology, demands = routing.topology, routing.demands
    shortfall_gbps = demands.rate_gbps - routing.carried_gbps
    total_gbps: dict[tuple[int, ...], float] = defaultdict(float)
    for is_own, budget_gbps, is_full in _list_slice_loads(routing):
        limited = np.flatnonzero(is_own & (shortfall_gbps > MIN_SHORTFALL_GBPS))
        weight = np.where(budget_gbps > 0, is_full + 1 / topology.router_count, np.inf)
        ends = demands.source[limited], demands.target[limited]
        paths, _ = search_paths(topology, weight, *ends, np.inf)
        for path in np.flatnonzero(paths.sum_along_paths(is_full.astype(float)) > 1):
            arcs = paths.arc[paths.path_offset[path] : paths.path_offset[path + 1]]
            bundles = tuple(sorted((arcs[is_full[arcs]] // 2).tolist()))
            total_gbps[bundles] += shortfall_gbps[limited[paths.path_demand[path]]]
    return sorted(total_gbps, key=lambda bundles: -total_gbps[bundles])


def _list_slice_loads(routing: NetworkRouting) -> Iterator[tuple[BoolArray, FloatArray, BoolArray]]:
    """Yield each slice's mask of demands, its budget by arc, and its mask of full arcs."""
    for index, allocation in enumerate(routing.allocations):
        is_own = allocation.finder.network.router_slice[routing.demands.source] == index
        flow_gbps = routing.flow_gbps * is_own[routing.paths.path_demand]
        load_gbps = routing.paths.compute_arc_load(flow_gbps, routing.topology.arc_count)
        utilization = compute_utilization(load_gbps, allocation.budget_gbps)
        yield is_own, allocation.budget_gbps, utilization > FULL_UTILIZATION


def list_cuts(
    topology: Topology, has_spare: BoolArray, source: IntArray, target: IntArray
) -> Iterator[BoolArray]:
    """Yield the routers that a source reaches over spare arcs, and those that miss a target."""
    ends = topology.arc_tail[has_spare], topology.arc_head[has_spare]
    graph = csr_array((np.ones(len(ends[0])), ends), (topology.router_count,) * 2)
    component = connected_components(graph, connection="strong")[1]
    representative = np.unique(component, return_index=True)[1][component]
    yield from np.isfinite(dijkstra(graph, indices=np.unique(representative[source])))
    ends_by_site = (representative[topology.router_site == site] for site in np.unique(target))
    for routers in {tuple(np.unique(each)) for each in ends_by_site}:
        yield np.isinf(dijkstra(graph.T, indices=routers, min_only=True))
