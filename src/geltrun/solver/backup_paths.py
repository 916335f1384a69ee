"""Search, for each demand, paths that do not fail together with its primary path.

A *risk* is a set of arcs that fail together. While a demand is searched, each risk on its primary
adds a penalty to all of its arcs, so an unavoidable risk does not prevent avoiding the others. The
search is A* from the routers of the target site, guided by one shortest path tree per source.

A router's penalty is small, so that backups stay short. If the primary and all backups then have a
*common router*, the demand gets a *bypass*: one more path, around that router if there is any.
"""

from functools import lru_cache
from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import FloatArray, IntArray, compact_indexes
from geltrun.model.path_constraints import NOT_DRAINED, PathConstraints
from geltrun.model.paths import PathSet
from geltrun.model.topology import Topology
from geltrun.solver.compilation import compile_inline, compile_kernel
from geltrun.solver.compiled_paths import CompiledPathSet, compile_paths
from geltrun.solver.path_search import Graph, Targets, search_guided
from geltrun.solver.paths import build_graph, build_site_targets, compute_router_distances

# In units of the mean weight of a shortest path.
RISK_PENALTY = 30.0
SITE_PENALTY = 1.5  # delays the expansion of the routers of the primary's transit sites
ROUTER_PENALTY = 1.5  # further delays that of the primary's own routers, where they have siblings
BYPASS_PENALTY = 1000.0  # delays the expansion of a common router until no other is left
REUSE_PENALTY = 0.5  # for an arc of the demand's earlier backups
HEURISTIC_FACTOR = 2.0  # overstates the remaining distance, so that fewer routers are expanded


class SharedRisks(NamedTuple):
    """For each bundle, the bundles that share a risk with it: itself, and one entry per group."""

    offset: IntArray  # [bundle + 1]
    bundle: IntArray


@lru_cache(maxsize=2)
def _find_shared_risks(topology: Topology) -> SharedRisks:
    rows = [[bundle] for bundle in range(topology.arc_count // 2)]
    for links in topology.group_links.values():
        members = sorted(set(topology.link_bundle[list(links)].tolist()))
        for bundle in members:
            rows[bundle] += members
    table = PathSet.from_lists([rows])
    return SharedRisks(table.path_offset.view(np.uint32), table.arc.view(np.uint32))


def find_backup_paths(
    topology: Topology,
    arc_weight: FloatArray,
    primaries: PathSet,
    path_count: IntArray,
    constraints: PathConstraints,
) -> CompiledPathSet:
    """Return ``path_count[demand]`` paths, which repeat a path if there is no other, and a bypass.

    A demand has at most one primary. It has a finite weight and satisfies ``constraints``.
    The caller applies the exclusions, with ``search_by_exclusions``.
    """
    primaries, router_count = compile_paths(primaries), topology.router_count
    source = topology.arc_tail.take(primaries.arc.take(primaries.path_offset[:-1]))
    sources, source_row = compact_indexes(source)
    unlimited = constraints.remove_hop_limit()
    distance = compute_router_distances(topology, arc_weight, sources, unlimited)
    hop_distance = _count_hops(
        topology, np.isfinite(arc_weight).tobytes(), tuple(sources.tolist()), unlimited
    )
    reachable = distance[np.isfinite(distance)]
    unit = reachable.sum() / max(len(reachable), 1) or 1.0
    path_end, path_offset, arc = _search_backup_paths(
        build_graph(topology, arc_weight[np.arange(topology.arc_count) ^ 1] / unit),
        _find_shared_risks(topology), build_site_targets(topology, constraints),
        HEURISTIC_FACTOR / unit * distance, hop_distance, source_row,
        primaries.path_offset, primaries.arc,
        path_count.take(primaries.path_demand).astype(np.int32),
        min(constraints.get_max_hops(topology), router_count),
    )  # fmt: skip
    return CompiledPathSet(path_end.take(primaries.demand_offset), path_offset, arc)


@lru_cache(maxsize=8)
def _count_hops(
    topology: Topology, is_usable: bytes, sources: tuple[int, ...], constraints: PathConstraints
) -> FloatArray:
    """Return ``hop_count[index in sources, router]``; inf where the search must not enter."""
    weight, index = np.where(np.frombuffer(is_usable, bool), 1.0, np.inf), np.array(sources, int)
    hop_count = compute_router_distances(topology, weight, index, constraints)
    group = constraints.compute_drain_groups(topology)
    hop_count[(group != NOT_DRAINED) & (group != group[index, None])] = np.inf
    return hop_count


@compile_inline
def _penalize_primary(
    graph: Graph,
    risks: SharedRisks,
    sites: Targets,
    primary: IntArray,
    remaining_weight: FloatArray,
    sign: float,
) -> None:
    last_site = source_site = graph.router_site[graph.arc_head[primary[0] ^ 1]]
    for hop in range(len(primary)):
        bundle = primary[hop] >> 1
        for index in range(risks.offset[bundle], risks.offset[bundle + 1]):
            graph.weight[graph.arc_edge[2 * risks.bundle[index]]] += sign * RISK_PENALTY
            graph.weight[graph.arc_edge[2 * risks.bundle[index] + 1]] += sign * RISK_PENALTY
        router = graph.arc_head[primary[hop]]
        site = graph.router_site[router]
        start, end = sites.offset[site], sites.offset[site + 1]
        if end > start + 1:
            remaining_weight[router] += sign * ROUTER_PENALTY
        if site != last_site and site != source_site and hop < len(primary) - 1:
            for index in range(start, end):
                remaining_weight[sites.router[index]] += sign * SITE_PENALTY
        last_site = site


@compile_inline
def _count_visits(graph: Graph, arcs: IntArray, visit_count: IntArray, increment: int) -> None:
    for arc in arcs:
        visit_count[graph.arc_head[arc]] += increment


@compile_inline
def _count_common_routers(
    graph: Graph, arcs: IntArray, visit_count: IntArray, path_count: int
) -> int:
    common_count = 0
    for arc in arcs:
        common_count += visit_count[graph.arc_head[arc]] >= path_count
    return common_count


@compile_inline
def _penalize_common_routers(
    graph: Graph,
    primary: IntArray,
    visit_count: IntArray,
    path_count: int,
    remaining_weight: FloatArray,
    weight: FloatArray,
) -> None:
    """Write ``weight``. The egress has the highest penalty, so its sibling takes precedence."""
    for router in range(len(weight)):
        weight[router] = remaining_weight[router]
        weight[router] += BYPASS_PENALTY * (visit_count[router] == path_count)
    egress = graph.arc_head[primary[-1]]
    weight[egress] += BYPASS_PENALTY * (visit_count[egress] == path_count)


@compile_inline
def _find_egress_range(sites: Targets, egress: int) -> tuple[int, int]:
    """Select the routers of the site of ``egress``; the drained ones only if it is drained."""
    site = sites.router_target[egress]
    start, end = np.int64(sites.offset[site]), np.int64(sites.offset[site + 1])
    count, is_fallback = 0, False
    for index in range(start, end):
        count += not sites.is_fallback[index]
        is_fallback |= sites.is_fallback[index] and sites.router[index] == egress
    return int(start), int(end if is_fallback else start + count)


@compile_kernel
def _search_backup_paths(
    graph: Graph,
    risks: SharedRisks,
    sites: Targets,
    remaining_weight: FloatArray,
    remaining_hops: FloatArray,
    source_row: IntArray,
    primary_offset: IntArray,
    primary_arc: IntArray,
    backup_count: IntArray,
    max_hops: int,
) -> tuple[IntArray, IntArray, IntArray]:
    """Return the arrays of a ``PathSet`` with one demand per primary.

    ``source_row`` and ``backup_count`` are by primary. An edge of ``graph`` has the weight of its
    arc's reverse.
    """
    router_count, path_count = len(graph.offset) - 1, backup_count.sum() + len(backup_count)
    visit_count = np.empty(router_count, np.int32)  # by the demand's paths
    visit_count.fill(0)
    demand_offset = np.empty(len(backup_count) + 1, np.int32)
    distance, priority = np.empty(router_count), np.empty(router_count)
    distance.fill(np.inf)
    bypass_weight = np.empty(router_count)
    routers = np.arange(router_count).astype(np.int32)
    scratch, edges = np.empty((5, router_count), np.uint32), np.empty(router_count, np.uint32)
    path_offset, arc = np.empty(path_count + 1, np.int32), np.empty(path_count * max_hops, np.int32)
    demand_offset[0] = path_offset[0] = path = end = 0
    for index in range(len(backup_count)):
        primary = primary_arc[primary_offset[index] : primary_offset[index + 1]]
        source = graph.arc_head[primary[0] ^ 1]
        first, last = _find_egress_range(sites, graph.arc_head[primary[-1]])
        egresses = sites.router[first:last]
        row, start, count = source_row[index], end, backup_count[index] + 1
        _penalize_primary(graph, risks, sites, primary, remaining_weight[row], 1.0)
        _count_visits(graph, primary, visit_count, 1)
        avoidable = primary[: len(primary) - (len(egresses) == 1)]
        for found_count in range(1, count + (count > 1)):
            weight, common_count = remaining_weight[row], 0
            if found_count == count:
                common_count = _count_common_routers(graph, avoidable, visit_count, count)
                if common_count == 0:
                    break
                _penalize_common_routers(graph, primary, visit_count, count, weight, bypass_weight)
                weight = bypass_weight
            hop_count = search_guided(
                graph, egresses, routers, source, weight, remaining_hops[row],
                max_hops, distance, priority, scratch, edges,
            )  # fmt: skip
            for hop in range(hop_count):
                arc[end + hop] = graph.arc[edges[hop]] ^ 1
            found = arc[end : end + hop_count]
            _count_visits(graph, found, visit_count, 1)
            if 0 < common_count == _count_common_routers(graph, avoidable, visit_count, count + 1):
                _count_visits(graph, found, visit_count, -1)
                break
            for hop in range(hop_count):
                graph.weight[edges[hop]] += REUSE_PENALTY
            path, end = path + 1, end + hop_count
            path_offset[path] = end
        for hop in range(start, end):
            graph.weight[graph.arc_edge[arc[hop] ^ 1]] -= REUSE_PENALTY
        _count_visits(graph, arc[start:end], visit_count, -1)
        _count_visits(graph, primary, visit_count, -1)
        _penalize_primary(graph, risks, sites, primary, remaining_weight[row], -1.0)
        demand_offset[index + 1] = path
    return demand_offset, path_offset[: path + 1], arc[:end]
