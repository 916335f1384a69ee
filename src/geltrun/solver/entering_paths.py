"""Search one router's shortest paths into some sites, each over another last arc."""

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray, build_offsets
from geltrun.model.topology import Topology
from geltrun.solver.compilation import compile_inline, compile_kernel
from geltrun.solver.compiled_paths import CompiledPathSet
from geltrun.solver.path_search import Graph
from geltrun.solver.paths import build_graph


class EnteringPathSearch:
    """Unlike the searches of ``solver.paths``, each source has its own set of arcs."""

    def __init__(
        self, topology: Topology, arc_weight: FloatArray, max_hops: int, max_path_count: int
    ) -> None:
        self._graph = build_graph(topology, arc_weight)
        self._limits = max_hops, max_path_count
        # An arc inside a site is no candidate, since its prefix has entered the site already.
        arcs = np.flatnonzero(topology.is_long_haul)
        site = topology.arc_head_site[arcs]
        self._site_offset = build_offsets(np.bincount(site, minlength=topology.site_count))
        self._site_arc = arcs[np.argsort(site, kind="stable")]

    def find_paths(
        self, source: int, is_allowed: BoolArray, is_target: BoolArray
    ) -> CompiledPathSet:
        """Return paths by site, the shortest first. The masks are ``[arc]`` and ``[site]``."""
        graph, site_offset = self._graph, self._site_offset
        is_valid = len(is_allowed) == len(graph.arc) and len(is_target) == len(site_offset) - 1
        if not (is_valid and 0 <= source < len(graph.router_site)):
            raise IndexError("source, is_allowed or is_target does not fit the topology")
        inputs = graph, site_offset, self._site_arc, int(source), is_allowed, is_target
        return CompiledPathSet(*_search_entering_paths(*inputs, *self._limits))


@compile_inline
def _label_prefixes(
    graph: Graph,
    source: int,
    is_allowed: BoolArray,
    distance: FloatArray,
    start_distance: FloatArray,
    hop_count: IntArray,
    frontier: IntArray,
    last_arc: IntArray,
) -> None:
    """Run Bellman-Ford. ``last_arc[hop, router]`` is set where that round improved the router."""
    for router in range(len(distance)):
        distance[router], hop_count[router] = np.inf, -1
    distance[source], hop_count[source] = 0.0, 0
    for hop in range(len(last_arc)):
        count = 0
        for router in range(len(distance)):
            frontier[count], start_distance[count] = router, distance[router]
            count += hop_count[router] == hop
        if count == 0:
            break
        for index in range(count):
            for edge in range(graph.offset[frontier[index]], graph.offset[frontier[index] + 1]):
                arc, head = graph.arc[edge], graph.head[edge]
                via = start_distance[index] + graph.weight[edge]
                if (via <= distance[head]) & is_allowed[np.uint32(arc)]:
                    is_tie = hop_count[head] == hop + 1 and arc < last_arc[hop, head]
                    if via < distance[head] or is_tie:
                        distance[head], hop_count[head], last_arc[hop, head] = via, hop + 1, arc


@compile_kernel
def _search_entering_paths(
    graph: Graph,
    site_offset: IntArray,
    site_arc: IntArray,
    source: int,
    is_allowed: BoolArray,
    is_target: BoolArray,
    max_hops: int,
    max_path_count: int,
) -> tuple[IntArray, IntArray, IntArray]:
    """Return the arrays of a PathSet. ``site_arc`` lists the arcs that enter each site."""
    router_count = len(graph.router_site)
    distance, start_distance = np.empty(router_count), np.empty(router_count + 1)
    hop_count, frontier = np.empty(router_count, np.int32), np.empty(router_count + 1, np.int32)
    last_arc = np.empty((max_hops - 1, router_count), np.int32)
    _label_prefixes(
        graph, source, is_allowed, distance, start_distance, hop_count, frontier, last_arc
    )
    demand_offset, weight = np.empty(len(site_offset), np.int32), np.empty(len(site_arc))
    path_offset = np.empty(len(site_arc) + 1, np.int32)
    arcs = np.empty(len(site_arc) * max_hops, np.int32)
    demand_offset[0] = path_offset[0] = path = 0
    for site in range(len(is_target)):
        candidates = range(site_offset[site], site_offset[site + is_target[site]])
        for index in candidates:
            arc = site_arc[index]
            via = distance[graph.arc_head[arc ^ 1]] + graph.weight[graph.arc_edge[arc]]
            weight[index] = via if is_allowed[arc] else np.inf
        while path - demand_offset[site] < max_path_count:
            best, best_weight = -1, np.inf
            for index in candidates:
                if weight[index] < best_weight:
                    best, best_weight = index, weight[index]
            if best < 0:
                break
            weight[best], router = np.inf, graph.arc_head[site_arc[best] ^ 1]
            start, length, is_new = path_offset[path], hop_count[router], True
            arcs[start + length], path_offset[path + 1] = site_arc[best], start + length + 1
            for hop in range(length - 1, -1, -1):
                is_new &= graph.router_site[router] != site
                arcs[start + hop] = last_arc[hop, router]
                router = graph.arc_head[last_arc[hop, router] ^ 1]
            path += is_new
        demand_offset[site + 1] = path
    return demand_offset, path_offset[: path + 1], arcs[: path_offset[path]]
