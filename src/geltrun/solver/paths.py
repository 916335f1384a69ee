"""Shortest paths, diverse candidates and column generation.

``arc_weight[arc]`` is non-negative, and ``inf`` on an arc that must not be used. ``source`` and
``target`` are unique pairs of sites; searches are fastest when equal sources are adjacent.
``max_hops=None`` is no hop limit. A self pair or an unreachable pair gets no path. No path visits
a site twice.
"""

from functools import lru_cache
from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import FloatArray, IntArray, build_offsets
from geltrun.model.paths import PathSet
from geltrun.model.topology import Topology
from geltrun.solver.compiled_paths import CompiledPathSet, compile_paths
from geltrun.solver.path_hashing import match_keys
from geltrun.solver.path_search import (
    Graph,
    search_detours,
    search_last_hop_paths,
    search_shortest_paths,
)

# A detour search overstates the remaining distance by this factor, which halves its time.
HEURISTIC_FACTOR = 1.1


class MergedPaths(NamedTuple):
    paths: PathSet
    first_index: IntArray  # [path of the first set], its index in paths
    second_index: IntArray  # [path of the second set]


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
) -> tuple[PathSet, FloatArray]:
    """Return the shortest paths that weigh less than ``max_weight``, and every distance."""
    sites = np.concatenate([source, target])
    if sites.min(initial=0) < 0 or sites.max(initial=-1) >= topology.site_count:
        raise ValueError(f"source or target has a site outside 0 to {topology.site_count - 1}")
    distance, hop_count, arc = search_shortest_paths(
        build_graph(topology, arc_weight),
        source.astype(np.int32),
        target.astype(np.int32),
        topology.site_count if max_hops is None else int(max_hops),
        np.full(len(source), max_weight, np.float64),
    )
    has_path = hop_count > 0
    demand_offset = build_offsets(has_path.astype(np.int32))
    return CompiledPathSet(demand_offset, build_offsets(hop_count[has_path]), arc), distance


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
        topology.site_count if max_hops is None else int(max_hops),
    )
    detours = PathSet(build_offsets(detour_count), build_offsets(hop_count), arc)
    return concatenate_paths(shortest, detours.select_demands(np.argsort(order))).paths


def find_last_hop_paths(
    topology: Topology,
    arc_weight: FloatArray,
    arc_width: FloatArray,
    source: IntArray,
    target: IntArray,
    path_count: IntArray,
    max_hops: int,
) -> PathSet:
    """Return the shortest path over each of a target's ``path_count[demand]`` widest arcs."""
    arc = np.flatnonzero(np.isfinite(arc_weight))
    arc = arc[np.lexsort((-arc_width[arc], topology.arc_head[arc]))].astype(np.int32)
    offset = build_offsets(np.bincount(topology.arc_head[arc], minlength=topology.site_count))
    tail = topology.arc_tail[arc].astype(np.uint32)
    found_count, hop_count, path_arc = search_last_hop_paths(
        build_graph(topology, arc_weight),
        source.astype(np.int32),
        target.astype(np.int32),
        path_count.astype(np.int32),
        Graph(offset.astype(np.uint32), arc, tail, arc_weight[arc].astype(np.float64)),
        int(max_hops),
    )
    return CompiledPathSet(build_offsets(found_count), build_offsets(hop_count), path_arc)


def add_priced_paths(
    topology: Topology,
    paths: PathSet,
    arc_weight: FloatArray,
    source: IntArray,
    target: IntArray,
    max_hops: int | None = None,
    min_gain: float = 1e-3,
    max_weight: FloatArray | float = np.inf,
) -> MergedPaths:
    """Add each demand's shortest path where it improves on the demand's paths by ``min_gain``.

    ``arc_weight`` is the price plus the cost of an arc. A path must also weigh ``min_gain`` less
    than ``max_weight``, the value of the demand's traffic. ``min_gain`` must be positive.
    """
    best_weight = compute_demand_minimum(paths, paths.sum_along_paths(arc_weight))
    threshold = np.minimum(best_weight, max_weight) - min_gain
    added = search_paths(topology, arc_weight, source, target, max_hops, threshold)[0]
    return concatenate_paths(paths, added)


def merge_paths(first: PathSet, second: PathSet) -> MergedPaths:
    """Return, for the same demands, the paths of ``first`` followed by those new in ``second``."""
    match = match_paths(second, first)
    is_new = match < 0
    paths, first_index, new_index = concatenate_paths(first, second.select_paths(is_new))
    second_index = np.append(first_index, -1).take(match)
    second_index[np.flatnonzero(is_new)] = new_index
    return MergedPaths(paths, first_index, second_index)


@lru_cache(maxsize=1)  # a solve matches the same sets for its anchor and for its warm start
def match_paths(paths: PathSet, reference: PathSet) -> IntArray:
    """Return each path's index in ``reference``, or -1. The sets' demands may differ."""
    table = np.full(4 << reference.path_count.bit_length(), -1, np.int32)
    return match_keys(compile_paths(paths).path_key, compile_paths(reference).path_key, table)


def compute_demand_minimum(paths: PathSet, path_value: FloatArray) -> FloatArray:
    """Return the least value among each demand's paths, or ``inf`` if it has none."""
    minimum = np.full(paths.demand_count, np.inf)
    np.minimum.at(minimum, paths.path_demand, path_value)
    return minimum


def concatenate_paths(first: PathSet, second: PathSet) -> MergedPaths:
    """Like ``merge_paths``, for sets that have no path in common."""
    return MergedPaths(*compile_paths(first).concatenate_paths(compile_paths(second)))


def build_graph(topology: Topology, arc_weight: FloatArray) -> Graph:
    if not np.all(arc_weight >= 0):
        raise ValueError(f"arc_weight must be non-negative, but its minimum is {arc_weight.min()}")
    offset, arc, head = _build_adjacency(topology)
    return Graph(offset, arc, head, arc_weight.take(arc).astype(np.float64))


@lru_cache(maxsize=4)
def _build_adjacency(topology: Topology) -> tuple[IntArray, IntArray, IntArray]:
    arc = np.argsort(topology.arc_tail, kind="stable")
    offset = build_offsets(np.bincount(topology.arc_tail, minlength=topology.site_count))
    return offset.astype(np.uint32), arc.astype(np.int32), topology.arc_head[arc].astype(np.uint32)


def _compute_distances_to_sites(topology: Topology, arc_weight: FloatArray) -> FloatArray:
    """Return ``distance[target, site]``, from the site to the target."""
    shape = (topology.site_count, topology.site_count)
    target, site = np.indices(shape).reshape(2, -1)
    reverse_weight = arc_weight[np.arange(topology.arc_count) ^ 1]
    return compute_distances(topology, reverse_weight, target, site).reshape(shape)
