"""Graph search kernels. ``geltrun.solver.paths`` is their interface."""

from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray
from geltrun.solver.compilation import compile_inline, compile_kernel

# Each use of an arc by a demand's earlier candidates multiplies its weight by this factor.
REUSE_FACTOR = 3.0
# A search that repeats a candidate applies this factor instead, at most MAX_REPEATS times.
REPEAT_FACTOR = 1000.0
MAX_REPEATS = 2
ROOT_COUNT = 32  # sources that are searched together, one per SIMD lane
# A label identifies a path. From the high bits, it has the path's hop count, the row of the history
# with the label of the path without its last arc, and that arc. The empty path has the label 0.
_HOP_SHIFT, _ROW_SHIFT = 49, 23
_ROW_MASK, _ARC_MASK = (1 << _HOP_SHIFT - _ROW_SHIFT) - 1, (1 << _ROW_SHIFT) - 1


class Graph(NamedTuple):
    """Adjacency lists. An edge is an arc's index in the order of tails."""

    offset: IntArray  # [site + 1], into the edges
    arc: IntArray  # [edge]
    head: IntArray  # [edge]
    weight: FloatArray  # [edge]
    arc_head: IntArray  # [arc]
    arc_edge: IntArray  # [arc]


@compile_kernel
def _grow_array(array: IntArray, min_length: int) -> IntArray:
    grown = np.empty(2 * min_length, array.dtype)
    for index in range(len(array)):
        grown[index] = array[index]
    return grown


@compile_kernel
def _label_sites(
    graph: Graph, roots: IntArray, is_transit: BoolArray, max_hops: int
) -> tuple[FloatArray, IntArray, IntArray]:
    """Run Bellman-Ford from all ``roots`` at once. Round ``h`` finds the best paths of ``h`` hops.

    Return ``distance[site, root]``, ``label[site, root]`` and ``history``. Under a hop limit the
    best paths form no tree, so each round appends the labels of its improved sites to ``history``.
    """
    site_count = len(is_transit)
    shape = site_count, ROOT_COUNT
    distance, label, frontier_distance = np.empty(shape), np.empty(shape, np.int64), np.empty(shape)
    frontier, is_reached = np.empty(site_count, np.uint32), np.empty(site_count, np.uint32)
    for site in range(site_count):
        is_reached[site] = False
        for root in range(ROOT_COUNT):
            distance[site, root], label[site, root] = np.inf, 0
    for root in range(len(roots)):
        distance[roots[root], root], is_reached[roots[root]] = 0.0, True
    history: IntArray = np.empty(0, np.int64)
    row_count = 0
    for hop_count in range(max_hops):
        if (row_count + site_count) * ROOT_COUNT > len(history):
            history = _grow_array(history, (row_count + 4 * site_count) * ROOT_COUNT)
        frontier_size = 0
        for site in range(site_count):
            is_improved = False
            if is_reached[site] and (is_transit[site] or hop_count == 0):
                row = history[(row_count + frontier_size) * ROOT_COUNT :]
                for root in range(ROOT_COUNT):
                    is_improved |= label[site, root] >> _HOP_SHIFT == hop_count
                    row[root] = label[site, root]
                    frontier_distance[frontier_size, root] = distance[site, root]
            frontier[frontier_size], is_reached[site] = site, False
            frontier_size += is_improved
        if frontier_size == 0:
            break
        for index in range(frontier_size):
            parent = (hop_count + 1) << _HOP_SHIFT | (row_count + index) << _ROW_SHIFT
            for edge in range(graph.offset[frontier[index]], graph.offset[frontier[index] + 1]):
                head, weight, new_label = (
                    graph.head[edge],
                    graph.weight[edge],
                    parent | graph.arc[edge],
                )
                is_reached[head] = True
                for root in range(ROOT_COUNT):  # the compiler vectorizes this loop
                    old, new = distance[head, root], frontier_distance[index, root] + weight
                    label[head, root] = new_label if new < old else label[head, root]
                    distance[head, root] = new if new < old else old
        row_count += frontier_size
    return distance, label, history


@compile_kernel
def search_shortest_paths(
    graph: Graph,
    is_transit: BoolArray,
    max_hops: int,
    source: IntArray,
    target: IntArray,
    last_arc: IntArray,
    max_weight: FloatArray,
) -> tuple[FloatArray, IntArray, IntArray, IntArray]:
    """Return ``distance[demand]``, and a PathSet's arrays for the paths below ``max_weight``.

    Unless ``last_arc[demand]`` is -1, the path continues over it, or is omitted if that is a loop.
    The last two arrays may have one value for all demands.
    """
    distance, demand_root = np.empty(len(source)), np.empty(len(source), np.uint32)
    demand_offset = np.empty(len(source) + 1, np.int32)
    path_offset = np.empty(len(source) + 1, np.int32)
    roots = np.empty(ROOT_COUNT, np.int32)
    arcs: IntArray = np.empty(4 * len(source), np.int32)
    demand_offset[0] = path_offset[0] = end = path_count = 0
    while end < len(source):
        start, root_count = end, 0
        while end < len(source):
            if end == start or source[end] != source[end - 1]:
                if root_count == ROOT_COUNT:
                    break
                roots[root_count], root_count = source[end], root_count + 1
            demand_root[end], end = root_count - 1, end + 1
        site_distance, label, history = _label_sites(
            graph, roots[:root_count], is_transit, max_hops
        )
        for demand in range(start, end):
            site, root = np.uint32(target[demand]), demand_root[demand]
            distance[demand], hop_label = site_distance[site, root], label[site, root]
            if distance[demand] < max_weight[min(demand, len(max_weight) - 1)]:
                hop_start, last = path_offset[path_count], last_arc[min(demand, len(last_arc) - 1)]
                hop_end = hop_start + (hop_label >> _HOP_SHIFT)
                if hop_end >= len(arcs):
                    arcs = _grow_array(arcs, hop_end + 1)
                arcs[hop_end], path_offset[path_count + 1] = last, hop_end + (last >= 0)
                last_site = graph.arc_head[last] if last >= 0 else -1
                is_valid = hop_label > 0 or last >= 0
                for hop in range(hop_end - 1, hop_start - 1, -1):
                    arcs[np.uint64(hop)] = hop_label & _ARC_MASK
                    is_valid &= graph.arc_head[hop_label & _ARC_MASK] != last_site
                    hop_label = history[(hop_label >> _ROW_SHIFT & _ROW_MASK) * ROOT_COUNT + root]
                path_count += is_valid
            demand_offset[demand + 1] = path_count
    return distance, demand_offset, path_offset[: path_count + 1], arcs[: path_offset[path_count]]


@compile_inline
def search_guided(
    graph: Graph,
    source: int,
    target: int,
    remaining_weight: FloatArray,
    remaining_hops: FloatArray,
    max_hops: int,
    distance: FloatArray,
    priority: FloatArray,
    scratch: IntArray,
    path: IntArray,
) -> int:
    """Run A* and write the edges to ``path``, last first. Return the hop count.

    ``distance`` is all ``inf`` on entry and on return. The bounds by site are so tight that few
    sites are expanded, so the queue is a plain array: ``queue[:closed_count]`` is closed.
    """
    queue, queue_index = scratch[0], scratch[1]
    parent, parent_edge, hop_count = scratch[2], scratch[3], scratch[4]
    queue[0], priority[0], distance[source], hop_count[source] = source, 0.0, 0.0, 0
    closed_count, queue_length = 0, 1
    while True:
        best_index, best_priority = closed_count, np.inf
        for index in range(closed_count, queue_length):
            site_priority = priority[np.uint64(index)]
            best_index = index if site_priority <= best_priority else best_index
            best_priority = min(best_priority, site_priority)
        site, displaced = queue[best_index], queue[closed_count]
        if site == target:
            break
        queue[best_index], queue[closed_count] = displaced, site
        priority[best_index], queue_index[displaced] = priority[closed_count], best_index
        closed_count += 1
        site_distance, site_hops = distance[site], hop_count[site]
        for edge in range(graph.offset[site], graph.offset[site + 1]):
            head, head_distance = graph.head[edge], site_distance + graph.weight[edge]
            if head_distance < distance[head] and site_hops + remaining_hops[head] < max_hops:
                if distance[head] == np.inf:
                    queue[queue_length], queue_index[head] = head, queue_length
                    queue_length += 1
                priority[queue_index[head]] = head_distance + remaining_weight[head]
                distance[head], hop_count[head] = head_distance, site_hops + 1
                parent[head], parent_edge[head] = site, edge
        distance[site] = -np.inf
    for index in range(queue_length):
        distance[queue[index]] = np.inf
    for hop in range(hop_count[target]):
        path[hop], site = parent_edge[site], parent[site]
    return int(hop_count[target])


@compile_kernel
def search_detours(
    graph: Graph,
    remaining_weight: FloatArray,
    remaining_hops: FloatArray,
    source: IntArray,
    target: IntArray,
    shortest_offset: IntArray,
    shortest_arc: IntArray,
    max_detours: int,
    max_hops: int,
) -> tuple[IntArray, IntArray, IntArray]:
    """Return (detour_count[demand], hop_count[detour], arcs) for the given shortest paths."""
    site_count = len(graph.offset) - 1
    # Loops fill the arrays: np.full, np.zeros and copy would each be compiled separately.
    base_weight = np.empty(len(graph.arc))
    for edge in range(len(graph.arc)):
        base_weight[edge] = graph.weight[edge]
    distance, priority = np.empty(site_count), np.empty(site_count)
    for site in range(site_count):
        distance[site] = np.inf
    scratch = np.empty((5, site_count), np.uint32)
    found = np.empty((max_detours + 2, site_count), np.uint32)
    length = np.empty(max_detours + 2, np.int32)
    detour_count = np.empty(len(source), np.int32)
    hop_count = np.empty(len(source) * max_detours, np.int32)
    arcs: IntArray = np.empty(0, np.int32)
    path_end, arc_end = 0, 0
    for demand in range(len(source)):
        length[0] = shortest_offset[demand + 1] - shortest_offset[demand]
        for hop in range(length[0]):
            found[0, hop] = graph.arc_edge[shortest_arc[shortest_offset[demand + 1] - 1 - hop]]
            graph.weight[found[0, hop]] *= REUSE_FACTOR
        count, repeat_count, end = 1, 0, target[demand]
        while length[0] > 0 and count <= max_detours and repeat_count <= MAX_REPEATS:
            length[count] = search_guided(
                graph, source[demand], end, remaining_weight[end], remaining_hops[end],
                max_hops, distance, priority, scratch, found[count],
            )  # fmt: skip
            is_repeat = False
            for other in range(count):
                is_equal = length[other] == length[count]
                for hop in range(length[count]):
                    is_equal &= found[other, hop] == found[count, hop]
                is_repeat |= is_equal
            for hop in range(length[count]):
                graph.weight[found[count, hop]] *= REPEAT_FACTOR if is_repeat else REUSE_FACTOR
            repeat_count += is_repeat
            count += not is_repeat
        detour_count[demand] = count - 1
        if arc_end + count * site_count > len(arcs):
            arcs = _grow_array(arcs, arc_end + count * site_count)
        for index in range(count):
            for hop in range(length[index]):
                edge = found[index, length[index] - 1 - hop]
                graph.weight[edge], arcs[arc_end + hop] = base_weight[edge], graph.arc[edge]
            if index > 0:
                hop_count[path_end] = length[index]
                path_end, arc_end = path_end + 1, arc_end + length[index]
    return detour_count, hop_count[:path_end], arcs[:arc_end]
