"""Search, for each demand, paths that do not fail together with its primary path.

A *risk* is a set of arcs that fail together. While a demand is searched, each risk on its primary
adds a penalty to all of its arcs, so an unavoidable risk does not prevent avoiding the others. The
search is A* from the target, guided by one shortest path tree per source.
"""

from functools import lru_cache
from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import FloatArray, IntArray, build_offsets, compact_indexes
from geltrun.model.paths import PathSet
from geltrun.model.topology import Topology
from geltrun.solver.compilation import compile_in_place, compile_inline
from geltrun.solver.compiled_paths import CompiledPathSet, compile_paths
from geltrun.solver.path_search import Graph, search_guided
from geltrun.solver.paths import build_graph, search_paths

# In units of the mean weight of a shortest path.
RISK_PENALTY = 30.0
SITE_PENALTY = 1.5  # delays the expansion of the primary's transit sites
REUSE_PENALTY = 0.5  # for an arc of the demand's earlier backups
HEURISTIC_FACTOR = 2.0  # overstates the remaining distance, so that fewer sites are expanded


class SharedRisks(NamedTuple):
    """For each bundle, the bundles that share a risk with it: itself, and one entry per group."""

    offset: IntArray  # [bundle + 1]
    bundle: IntArray


class _Workspace(NamedTuple):
    graph: Graph  # reversed: an edge has the weight of its arc's reverse
    arc_edge: IntArray  # [arc], the edge that traverses it backward
    distance: FloatArray  # [site]
    priority: FloatArray  # [site]
    scratch: IntArray  # [5, site]
    edges: IntArray  # [site]


@lru_cache(maxsize=2)
def _find_shared_risks(topology: Topology) -> SharedRisks:
    rows = [[bundle] for bundle in range(topology.arc_count // 2)]
    for links in topology.group_links.values():
        members = np.unique(topology.link_bundle[list(links)]).tolist()
        for bundle in members:
            rows[bundle] += members
    table = PathSet.from_lists([rows])
    return SharedRisks(table.path_offset, table.arc)


def find_backup_paths(
    topology: Topology,
    arc_weight: FloatArray,
    primaries: PathSet,
    path_count: IntArray,
    max_hops: int,
    drained_sites: frozenset[int] = frozenset(),
) -> PathSet:
    """Return ``path_count[demand]`` paths, which repeat a path if there is no other.

    A demand has at most one primary. It has a finite weight and at most ``max_hops`` arcs.
    """
    primaries, site_count = compile_paths(primaries), topology.site_count
    path_count = path_count * np.diff(primaries.demand_offset)
    source = topology.arc_tail[primaries.arc[primaries.path_offset[:-1]]]
    sources, source_row = compact_indexes(source)
    pairs = np.repeat(sources, site_count), np.tile(np.arange(site_count), len(sources))
    distance, hop_distance = (
        search_paths(topology, weight, *pairs, None, 0.0, drained_sites)[1].reshape(-1, site_count)
        for weight in (arc_weight, np.where(np.isfinite(arc_weight), 1.0, np.inf))
    )
    # The search enters no site that is too many hops from the source.
    hop_distance[:, list(drained_sites)] = np.inf
    hop_distance[np.arange(len(sources)), sources] = 0.0
    is_reachable = np.isfinite(distance)
    unit = distance[is_reachable].sum() / max(is_reachable.sum(), 1) or 1.0
    graph = build_graph(topology, arc_weight[np.arange(topology.arc_count) ^ 1] / unit)
    workspace = _Workspace(
        graph,
        np.argsort(graph.arc ^ 1).astype(np.uint32),
        np.full(site_count, np.inf),
        np.empty(site_count),
        np.empty((5, site_count), np.uint32),
        np.empty(site_count, np.uint32),
    )
    path_offset = np.zeros(path_count.sum() + 1, np.int32)
    arc = np.empty(path_count.sum() * min(max_hops, site_count), np.int32)
    risks = _find_shared_risks(topology)
    _search_backup_paths(
        workspace, risks, HEURISTIC_FACTOR / unit * distance, hop_distance, source_row,
        primaries.path_offset, primaries.arc, path_count[primaries.path_demand].astype(np.int32),
        int(max_hops), path_offset, arc,
    )  # fmt: skip
    return CompiledPathSet(build_offsets(path_count), path_offset, arc[: path_offset[-1]])


@compile_inline
def _penalize_primary(
    workspace: _Workspace,
    risks: SharedRisks,
    primary: IntArray,
    remaining_weight: FloatArray,
    sign: float,
) -> None:
    graph, arc_edge = workspace.graph, workspace.arc_edge
    for hop in range(len(primary)):
        bundle = primary[hop] >> 1
        for index in range(risks.offset[bundle], risks.offset[bundle + 1]):
            graph.weight[arc_edge[2 * risks.bundle[index]]] += sign * RISK_PENALTY
            graph.weight[arc_edge[2 * risks.bundle[index] + 1]] += sign * RISK_PENALTY
        if hop > 0:
            remaining_weight[graph.head[arc_edge[primary[hop]]]] += sign * SITE_PENALTY


@compile_in_place
def _search_backup_paths(
    workspace: _Workspace,
    risks: SharedRisks,
    remaining_weight: FloatArray,
    remaining_hops: FloatArray,
    source_row: IntArray,
    primary_offset: IntArray,
    primary_arc: IntArray,
    path_count: IntArray,
    max_hops: int,
    path_offset: IntArray,
    arc: IntArray,
) -> None:
    """Fill the last two arrays. ``source_row`` and ``path_count`` are by primary."""
    graph, arc_edge, distance, priority, scratch, edges = workspace
    path = end = 0
    for index in range(len(path_count)):
        primary = primary_arc[primary_offset[index] : primary_offset[index + 1]]
        source, target = graph.head[arc_edge[primary[0]]], graph.head[arc_edge[primary[-1] ^ 1]]
        row, start = source_row[index], end
        _penalize_primary(workspace, risks, primary, remaining_weight[row], 1.0)
        for _ in range(path_count[index]):
            hop_count = search_guided(
                graph, target, source, remaining_weight[row], remaining_hops[row],
                max_hops, distance, priority, scratch, edges,
            )  # fmt: skip
            for hop in range(hop_count):
                arc[end + hop] = graph.arc[edges[hop]] ^ 1
                graph.weight[edges[hop]] += REUSE_PENALTY
            path, end = path + 1, end + hop_count
            path_offset[path] = end
        for hop in range(start, end):
            graph.weight[arc_edge[arc[hop]]] -= REUSE_PENALTY
        _penalize_primary(workspace, risks, primary, remaining_weight[row], -1.0)
