"""Shortest paths, diverse candidates and column generation.

``arc_weight[arc]`` is non-negative, and ``inf`` on an arc that must not be used. ``source`` and
``target`` are unique pairs of sites; searches are fastest when equal sources are adjacent.
``max_hops=None`` is no hop limit. A self pair or an unreachable pair gets no path. No path visits
a site twice.
"""

from functools import lru_cache

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray, build_offsets
from geltrun.model.paths import PathSet
from geltrun.model.topology import Topology
from geltrun.solver.compiled_paths import (
    CompiledPathSet,
    MergedPaths,
    compute_demand_minimum,
    merge_paths,
)
from geltrun.solver.path_search import Graph, search_detours, search_shortest_paths

# A detour search overstates the remaining distance by this factor, which halves its time.
HEURISTIC_FACTOR = 1.1


def compute_distances(
    topology: Topology,
    arc_weight: FloatArray,
    source: IntArray,
    target: IntArray,
    max_hops: int | None = None,
) -> FloatArray:
    """Return each demand's least path weight: 0 for a self pair, ``inf`` if unreachable."""
    return search_paths(topology, arc_weight, source, target, max_hops, 0.0)[1]


def find_shortest_paths(
    topology: Topology,
    arc_weight: FloatArray,
    source: IntArray,
    target: IntArray,
    max_hops: int | None = None,
) -> PathSet:
    """Return each demand's path of least weight; among equals, one with the fewest hops."""
    return search_paths(topology, arc_weight, source, target, max_hops, np.inf)[0]


def search_paths(
    topology: Topology,
    arc_weight: FloatArray,
    source: IntArray,
    target: IntArray,
    max_hops: int | None,
    max_weight: FloatArray | float,
    drained_sites: frozenset[int] = frozenset(),
    last_arc: IntArray | int = -1,
) -> tuple[CompiledPathSet, FloatArray]:
    """Return the shortest paths that weigh less than ``max_weight``, and every distance.

    No path transits ``drained_sites``. ``last_arc[demand]`` extends a path beyond its target.
    """
    ends = np.array([source, target]).astype(np.uint32)
    if len(source) and ends.max() >= topology.router_count:
        raise ValueError(f"source or target has a site outside 0 to {topology.router_count - 1}")
    distance, demand_offset, path_offset, arc = search_shortest_paths(
        build_graph(topology, arc_weight),
        find_transit_sites(topology.router_count, drained_sites),
        topology.router_count if max_hops is None else int(max_hops),
        ends[0],
        ends[1],
        np.array(last_arc, np.int32, ndmin=1),
        np.array(max_weight, np.float64, ndmin=1),
    )
    return CompiledPathSet(demand_offset, path_offset, arc), distance


def find_diverse_paths(
    topology: Topology,
    arc_weight: FloatArray,
    source: IntArray,
    target: IntArray,
    path_count: int,
    max_hops: int | None = None,
) -> PathSet:
    """Return up to ``path_count`` paths per demand that share few arcs, the shortest first."""
    shortest = find_shortest_paths(topology, arc_weight, source, target, max_hops)
    is_usable = np.isfinite(arc_weight)
    # A multiplicative penalty needs positive weights.
    min_weight = 0.01 * arc_weight[is_usable].sum() / max(is_usable.sum(), 1) or 1.0
    arc_weight = np.maximum(arc_weight, min_weight)
    # Searches with equal targets read the same distances, which then stay in the cache.
    order = np.argsort(target)
    ordered = shortest.select_demands(order)
    detour_count, hop_count, arc = search_detours(
        build_graph(topology, arc_weight),
        HEURISTIC_FACTOR * _compute_distances_to_sites(topology, arc_weight),
        _compute_distances_to_sites(topology, np.where(is_usable, 1.0, np.inf)),
        source[order].astype(np.int32),
        target[order].astype(np.int32),
        ordered.path_offset[ordered.demand_offset],
        ordered.arc,
        path_count - 1,
        topology.router_count if max_hops is None else int(max_hops),
    )
    detours = PathSet(build_offsets(detour_count), build_offsets(hop_count), arc)
    return merge_paths(shortest, detours.select_demands(np.argsort(order)), are_disjoint=True).paths


def add_priced_paths(
    topology: Topology,
    paths: PathSet,
    arc_weight: FloatArray,
    source: IntArray,
    target: IntArray,
    max_hops: int | None = None,
    min_gain: float = 1e-3,
) -> MergedPaths:
    """Add each demand's shortest path where it improves on the demand's paths by ``min_gain``.

    ``arc_weight`` is the price plus the cost of an arc. ``min_gain`` must be positive.
    """
    threshold = compute_demand_minimum(paths, paths.sum_along_paths(arc_weight)) - min_gain
    added = search_paths(topology, arc_weight, source, target, max_hops, threshold)[0]
    return merge_paths(paths, added, are_disjoint=True)


def build_graph(topology: Topology, arc_weight: FloatArray) -> Graph:
    if not (min_weight := arc_weight.min(initial=0)) >= 0:
        raise ValueError(f"arc_weight must be non-negative, but its minimum is {min_weight}")
    graph = _build_adjacency(topology)
    return graph._replace(weight=arc_weight.take(graph.arc).astype(np.float64, copy=False))


@lru_cache(maxsize=4)
def _build_adjacency(topology: Topology) -> Graph:
    arc, arc_head = (
        np.argsort(topology.arc_tail, kind="stable"),
        topology.arc_head.astype(np.uint32),
    )
    offset = build_offsets(np.bincount(topology.arc_tail, minlength=topology.router_count))
    edges = arc.astype(np.int32), arc_head[arc], np.zeros(len(arc))
    return Graph(offset.astype(np.uint32), *edges, arc_head, np.argsort(arc).astype(np.uint32))


@lru_cache(maxsize=4)
def find_transit_sites(site_count: int, drained_sites: frozenset[int]) -> BoolArray:
    return ~np.isin(np.arange(site_count), list(drained_sites))


def _compute_distances_to_sites(topology: Topology, arc_weight: FloatArray) -> FloatArray:
    """Return ``distance[target, site]``, from the site to the target."""
    shape = (topology.router_count, topology.router_count)
    target, site = np.indices(shape).reshape(2, -1)
    reverse_weight = arc_weight[np.arange(topology.arc_count) ^ 1]
    return compute_distances(topology, reverse_weight, target, site).reshape(shape)
