"""Shortest paths, diverse candidates and column generation.

``arc_weight[arc]`` is non-negative, and ``inf`` on an arc that must not be used. A demand leads
from the router ``source`` to the first router of the site ``target`` that its path reaches.
Searches are fastest when equal sources are adjacent. A source in its target site, and an
unreachable pair, get no path. No path visits a router twice. A demand's ``traffic_class`` selects
its exclusions.
"""

from collections.abc import Callable
from dataclasses import replace
from functools import lru_cache

import numpy as np

from geltrun.model.arrays import FloatArray, IntArray, build_offsets, select_rows
from geltrun.model.classes import NO_CLASSES, ClassArray
from geltrun.model.path_constraints import NO_CONSTRAINTS, NOT_DRAINED, PathConstraints
from geltrun.model.paths import PathSet
from geltrun.model.topology import Topology
from geltrun.solver.cancellation import check_cancellation
from geltrun.solver.compiled_paths import (
    CompiledPathSet,
    MergedPaths,
    append_paths,
    compute_demand_minimum,
    stack_paths,
)
from geltrun.solver.path_search import (
    Graph,
    Targets,
    search_detours,
    search_distances,
    search_shortest_paths,
)

# A detour search overstates the remaining distance by this factor, which halves its time.
HEURISTIC_FACTOR = 1.1

DemandIndex = IntArray | slice


def compute_distances(
    topology: Topology,
    arc_weight: FloatArray,
    source: IntArray,
    target: IntArray,
    constraints: PathConstraints = NO_CONSTRAINTS,
    traffic_class: ClassArray = NO_CLASSES,
) -> FloatArray:
    """Return each demand's least path weight: 0 inside a site, ``inf`` if unreachable."""
    return search_paths(topology, arc_weight, source, target, 0.0, constraints, traffic_class)[1]


def compute_router_distances(
    topology: Topology,
    arc_weight: FloatArray,
    sources: IntArray,
    constraints: PathConstraints = NO_CONSTRAINTS,
) -> FloatArray:
    """Return ``distance[index in sources, router]``. Exclusions are by pair, and do not apply."""
    _check_sources(topology, sources.astype(np.uint32))
    options = constraints.compute_drain_groups(topology), constraints.get_max_hops(topology)
    return search_distances(build_graph(topology, arc_weight), *options, sources.astype(np.int32))


def compute_distances_to_sites(
    topology: Topology, arc_weight: FloatArray, sites: IntArray
) -> FloatArray:
    """Return ``distance[index in sites, router]``, from the router to the site."""
    targets = build_site_targets(topology, NO_CONSTRAINTS)
    offset, index = select_rows(targets.offset.view(np.int32), sites)
    reverse_weight = arc_weight[np.arange(topology.arc_count) ^ 1]
    distance = compute_router_distances(topology, reverse_weight, targets.router[index])
    return np.minimum.reduceat(distance, offset[:-1])


def find_shortest_paths(
    topology: Topology,
    arc_weight: FloatArray,
    source: IntArray,
    target: IntArray,
    constraints: PathConstraints = NO_CONSTRAINTS,
) -> PathSet:
    """Return each demand's path of least weight; among equals, one with the fewest hops."""
    return search_paths(topology, arc_weight, source, target, np.inf, constraints)[0]


def search_paths(
    topology: Topology,
    arc_weight: FloatArray,
    source: IntArray,
    target: IntArray,
    max_weight: FloatArray | float,
    constraints: PathConstraints = NO_CONSTRAINTS,
    traffic_class: ClassArray = NO_CLASSES,
) -> tuple[CompiledPathSet, FloatArray]:
    """Return the shortest paths that weigh less than ``max_weight``, and every distance."""
    targets, distance = build_site_targets(topology, constraints), np.empty(len(source))

    def search(weight: FloatArray, index: DemandIndex) -> CompiledPathSet:
        limit = max_weight[index] if isinstance(max_weight, np.ndarray) else max_weight
        paths, distance[index] = _search_targets(
            topology, weight, source[index], target[index], targets, limit, constraints
        )
        return paths

    pairs = source, target, traffic_class
    return search_by_exclusions(topology, arc_weight, pairs, constraints, search), distance


def search_paths_backward(
    topology: Topology,
    arc_weight: FloatArray,
    source: IntArray,
    target: IntArray,
    max_weight: FloatArray | float,
    constraints: PathConstraints,
    traffic_class: ClassArray,
) -> CompiledPathSet:
    """Like ``search_paths``, with one search per target site instead of one per source.

    Ties may be broken differently. ``constraints`` has no drained routers.
    """
    graph, arc_count = _build_backward_adjacency(topology), topology.arc_count
    routers = _build_router_targets(len(graph.router_site))
    drain_group = np.full(len(graph.router_site), NOT_DRAINED, np.int32)
    limit = np.where(topology.router_site.take(source) == target, 0.0, max_weight)
    _check_pairs(topology, source.astype(np.uint32), target.astype(np.uint32), topology.site_count)

    def search(weight: FloatArray, index: DemandIndex) -> CompiledPathSet:
        _check_weights(weight)
        edge_weight = np.append(weight, np.zeros(topology.router_count)).take(graph.arc)
        site = target[index].astype(np.min_scalar_type(topology.site_count))
        order = np.argsort(site, kind="stable")  # a radix sort
        _, demand_offset, path_offset, arc = search_shortest_paths(
            graph._replace(weight=edge_weight),
            drain_group,
            constraints.get_max_hops(topology) + 1,
            site.take(order).astype(np.uint32) + np.uint32(topology.router_count),
            routers,
            source[index].take(order).astype(np.uint32),
            np.full(1, -1, np.int32),
            limit[index].take(order),
        )
        # Reversing all three arrays reverses each path. Each then drops its arc from the site.
        np.subtract(path_offset, np.arange(len(path_offset), dtype=np.int32), out=path_offset)
        offsets = demand_offset[-1] - demand_offset[::-1], path_offset[-1] - path_offset[::-1]
        rank = np.empty(len(order), np.intp)
        rank[order[::-1]] = np.arange(len(order))
        return CompiledPathSet(*offsets, arc[arc < arc_count][::-1].copy()).select_demands(rank)

    pairs = source, target, traffic_class
    return search_by_exclusions(topology, arc_weight, pairs, constraints, search)


def search_by_exclusions(
    topology: Topology,
    arc_weight: FloatArray,
    pairs: tuple[IntArray, IntArray, ClassArray],
    constraints: PathConstraints,
    search: Callable[[FloatArray, DemandIndex], CompiledPathSet],
) -> CompiledPathSet:
    """Call ``search`` for each set of demands with equal exclusions, and join the results.

    It receives ``arc_weight`` with ``inf`` on the excluded arcs, and the indexes of the demands.
    """
    check_cancellation()
    if not constraints.exclusions:
        return search(arc_weight, slice(None))
    groups = constraints.group_by_exclusions(topology, *pairs)
    found = [
        search(np.where(is_excluded, np.inf, arc_weight), index) for index, is_excluded in groups
    ]
    if len(found) == 1:
        return found[0]
    rank = np.empty(len(pairs[0]), np.intp)
    rank[np.concatenate([index for index, _ in groups])] = np.arange(len(rank))
    return stack_paths(*found).select_demands(rank)


def find_paths_over_arcs(
    topology: Topology,
    arc_weight: FloatArray,
    source: IntArray,
    last_arc: IntArray,
    constraints: PathConstraints,
) -> CompiledPathSet:
    """Return each demand's shortest path that ends with ``last_arc``, unless that has a loop.

    The caller applies the exclusions, with ``search_by_exclusions``.
    """
    prefix = replace(constraints, max_hops=constraints.get_max_hops(topology) - 1)
    tail, targets = topology.arc_tail.take(last_arc), _build_router_targets(topology.router_count)
    return _search_targets(topology, arc_weight, source, tail, targets, np.inf, prefix, last_arc)[0]


def find_diverse_paths(
    topology: Topology,
    arc_weight: FloatArray,
    source: IntArray,
    target: IntArray,
    path_count: int,
    constraints: PathConstraints = NO_CONSTRAINTS,
    traffic_class: ClassArray = NO_CLASSES,
) -> PathSet:
    """Return up to ``path_count`` paths per demand that share few arcs, the shortest first."""
    if constraints.drained_routers:
        raise ValueError("constraints has drained_routers; expected none for diverse paths")

    def search(weight: FloatArray, index: DemandIndex) -> CompiledPathSet:
        ends = source[index], target[index]
        return _search_diverse_paths(topology, weight, *ends, path_count, constraints.max_hops)

    pairs = source, target, traffic_class
    return search_by_exclusions(topology, arc_weight, pairs, constraints, search)


def _search_diverse_paths(
    topology: Topology,
    arc_weight: FloatArray,
    source: IntArray,
    target: IntArray,
    path_count: int,
    max_hops: int | None,
) -> CompiledPathSet:
    constraints, sites = PathConstraints(max_hops), np.arange(topology.site_count)
    shortest = find_shortest_paths(topology, arc_weight, source, target, constraints)
    is_usable = np.isfinite(arc_weight)
    # A multiplicative penalty needs positive weights.
    min_weight = 0.01 * arc_weight[is_usable].sum() / max(is_usable.sum(), 1) or 1.0
    arc_weight = np.maximum(arc_weight, min_weight)
    # Searches with equal targets read the same distances, which then stay in the cache.
    order = np.argsort(target)
    ordered = shortest.select_demands(order)
    detour_count, hop_count, arc = search_detours(
        build_graph(topology, arc_weight),
        HEURISTIC_FACTOR * compute_distances_to_sites(topology, arc_weight, sites),
        compute_distances_to_sites(topology, np.where(is_usable, 1.0, np.inf), sites),
        source[order].astype(np.uint32),
        target[order].astype(np.int32),
        ordered.path_offset[ordered.demand_offset],
        ordered.arc,
        path_count - 1,
        constraints.get_max_hops(topology),
    )
    detours = PathSet(build_offsets(detour_count), build_offsets(hop_count), arc)
    return append_paths(shortest, detours.select_demands(np.argsort(order))).paths


def add_priced_paths(
    topology: Topology,
    paths: PathSet,
    arc_weight: FloatArray,
    source: IntArray,
    target: IntArray,
    constraints: PathConstraints = NO_CONSTRAINTS,
    min_gain: float = 1e-3,
    traffic_class: ClassArray = NO_CLASSES,
) -> MergedPaths:
    """Add each demand's shortest path where it improves on the demand's paths by ``min_gain``.

    ``arc_weight`` is the price plus the cost of an arc. ``min_gain`` must be positive.
    """
    threshold = compute_demand_minimum(paths, paths.sum_along_paths(arc_weight)) - min_gain
    added, _ = search_paths(
        topology, arc_weight, source, target, threshold, constraints, traffic_class
    )
    return append_paths(paths, added)


def _check_weights(arc_weight: FloatArray) -> None:
    if not (min_weight := arc_weight.min(initial=0)) >= 0:
        raise ValueError(f"arc_weight must be non-negative, but its minimum is {min_weight}")


def build_graph(topology: Topology, arc_weight: FloatArray) -> Graph:
    _check_weights(arc_weight)
    graph = _build_adjacency(topology)
    return graph._replace(weight=arc_weight.take(graph.arc).astype(np.float64, copy=False))


@lru_cache(maxsize=4)
def _build_adjacency(topology: Topology) -> Graph:
    return _list_edges(topology.arc_tail, topology.arc_head, topology.router_site)


@lru_cache(maxsize=4)
def _build_backward_adjacency(topology: Topology) -> Graph:
    """Each arc is reversed. A further node for each site has an arc to each of its routers."""
    site, sites = topology.router_site, np.arange(topology.site_count)
    return _list_edges(
        np.append(topology.arc_head, topology.router_count + site),
        np.append(topology.arc_tail, np.arange(topology.router_count)),
        np.append(site, sites),
    )


def _list_edges(arc_tail: IntArray, arc_head: IntArray, node_site: IntArray) -> Graph:
    arc, arc_head = np.argsort(arc_tail, kind="stable"), arc_head.astype(np.uint32)
    offset = build_offsets(np.bincount(arc_tail, minlength=len(node_site)))
    edges = arc.astype(np.int32), arc_head[arc], np.zeros(len(arc))
    arc_edge, site = np.argsort(arc).astype(np.uint32), node_site.astype(np.int32)
    return Graph(offset.astype(np.uint32), *edges, arc_head, arc_edge, site)


@lru_cache(maxsize=4)
def build_site_targets(topology: Topology, constraints: PathConstraints) -> Targets:
    is_fallback = ~constraints.find_egress_routers(topology)
    router = np.lexsort((is_fallback, topology.router_site)).astype(np.uint32)
    offset = build_offsets(topology.site_router_count).view(np.uint32)
    return Targets(offset, router, is_fallback[router], topology.router_site.astype(np.int32))


@lru_cache(maxsize=2)
def _build_router_targets(router_count: int) -> Targets:
    """Return targets that are single routers."""
    offset, is_fallback = np.arange(router_count + 1, dtype=np.uint32), np.zeros(router_count, bool)
    return Targets(offset, offset[:-1], is_fallback, offset[:-1].view(np.int32))


def _check_sources(topology: Topology, source: IntArray) -> None:
    """``source`` is unsigned."""
    if source.max(initial=0) >= topology.router_count:
        raise ValueError(f"source has a router outside 0 to {topology.router_count - 1}")


def _check_pairs(topology: Topology, source: IntArray, target: IntArray, target_count: int) -> None:
    """Both arrays are unsigned."""
    _check_sources(topology, source)
    if target.max(initial=0) >= target_count:
        raise ValueError(f"target has a site outside 0 to {target_count - 1}")


def _search_targets(
    topology: Topology,
    arc_weight: FloatArray,
    source: IntArray,
    target: IntArray,
    targets: Targets,
    max_weight: FloatArray | float,
    constraints: PathConstraints,
    last_arc: IntArray | int = -1,
) -> tuple[CompiledPathSet, FloatArray]:
    source, target = source.astype(np.uint32), target.astype(np.uint32)
    _check_pairs(topology, source, target, len(targets.offset) - 1)
    distance, demand_offset, path_offset, arc = search_shortest_paths(
        build_graph(topology, arc_weight),
        constraints.compute_drain_groups(topology),
        constraints.get_max_hops(topology),
        source,
        targets,
        target,
        np.array(last_arc, np.int32, ndmin=1),
        np.array(max_weight, np.float64, ndmin=1),
    )
    return CompiledPathSet(demand_offset, path_offset, arc), distance
