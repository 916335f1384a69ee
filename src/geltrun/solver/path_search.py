"""Graph search kernels. ``geltrun.solver.paths`` is their interface."""

from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import FloatArray, IntArray
from geltrun.solver.compilation import compile_inline, compile_kernel

# Each use of an arc by a demand's earlier candidates multiplies its weight by this factor.
REUSE_FACTOR = 3.0
# A search that repeats a candidate applies this factor instead, at most MAX_REPEATS times.
REPEAT_FACTOR = 1000.0
MAX_REPEATS = 2


class Graph(NamedTuple):
    """Adjacency lists. An edge is an arc's index in the order of tails."""

    offset: IntArray  # [site + 1], into the edges
    arc: IntArray  # [edge]
    head: IntArray  # [edge]
    weight: FloatArray  # [edge]


@compile_kernel
def _grow_array(array: IntArray, min_length: int) -> IntArray:
    grown = np.empty(2 * min_length, np.int32)
    for index in range(len(array)):
        grown[index] = array[index]
    return grown


@compile_inline
def _label_sites(
    graph: Graph,
    root: int,
    max_hops: int,
    distance: FloatArray,
    frontier_distance: FloatArray,
    label: IntArray,
    labels: IntArray,
) -> None:
    """Run Bellman-Ford from ``root``, where round ``h`` finds the best paths of ``h`` hops.

    Under a hop limit the best paths form no tree, so each round appends one row of ``labels``
    (site, last arc, parent row, hop count) per improved site. ``label[site]`` is its last row.
    """
    for site in range(len(distance)):
        distance[site], label[site] = np.inf, 0
    distance[root] = 0.0
    labels[0, 0], labels[0, 3] = root, 0
    start, end = 0, 1
    for hop_count in range(1, max_hops + 1):
        if start == end:
            break
        label_count = end
        # Unsigned indexes, because numba tests every signed index for a negative value.
        for parent in range(start, end):
            frontier_distance[parent - start] = distance[np.uint32(labels[parent, 0])]
        for parent in range(start, end):
            tail, tail_distance = np.uint32(labels[parent, 0]), frontier_distance[parent - start]
            for edge in range(graph.offset[tail], graph.offset[tail + 1]):
                head, head_distance = graph.head[edge], tail_distance + graph.weight[edge]
                if head_distance < distance[head]:
                    is_new = label[head] < end
                    row = np.uint32(label_count if is_new else label[head])
                    label_count += is_new
                    distance[head], label[head] = head_distance, row
                    labels[row, 0], labels[row, 1] = head, graph.arc[edge]
                    labels[row, 2], labels[row, 3] = parent, hop_count
        start, end = end, label_count


@compile_kernel
def search_shortest_paths(
    graph: Graph, source: IntArray, target: IntArray, max_hops: int, max_weight: FloatArray
) -> tuple[FloatArray, IntArray, IntArray]:
    """Return (distance[demand], hop_count[demand], arcs); hop_count is 0 for an omitted path."""
    site_count = len(graph.offset) - 1
    max_hops = min(max_hops, site_count)
    site_distance, frontier_distance = np.empty(site_count), np.empty(site_count)
    label = np.empty(site_count, np.int32)
    labels = np.empty((site_count * max_hops + 1, 4), np.int32)
    distance = np.empty(len(source))
    hop_count = np.empty(len(source), np.int32)
    arcs: IntArray = np.empty(0, np.int32)
    end = 0
    for demand in range(len(source)):
        if demand == 0 or source[demand] != source[demand - 1]:
            _label_sites(
                graph, source[demand], max_hops, site_distance, frontier_distance, label, labels
            )
        distance[demand] = site_distance[target[demand]]
        row = label[target[demand]] if distance[demand] < max_weight[demand] else 0
        hop_count[demand] = labels[row, 3]
        end += hop_count[demand]
        if end > len(arcs):
            arcs = _grow_array(arcs, end)
        for hop in range(hop_count[demand]):
            arcs[end - 1 - hop], row = labels[row, 1], labels[row, 2]
    return distance, hop_count, arcs[:end]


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
    arc_edge, base_weight = np.empty(len(graph.arc), np.int32), np.empty(len(graph.arc))
    for edge in range(len(graph.arc)):
        arc_edge[graph.arc[edge]], base_weight[edge] = edge, graph.weight[edge]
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
            found[0, hop] = arc_edge[shortest_arc[shortest_offset[demand + 1] - 1 - hop]]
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


@compile_kernel
def search_last_hop_paths(
    graph: Graph,
    source: IntArray,
    target: IntArray,
    max_count: IntArray,
    last_hops: Graph,
    max_hops: int,
) -> tuple[IntArray, IntArray, IntArray]:
    """Return (path_count[demand], hop_count[path], arcs). ``last_hops`` lists arcs by head."""
    site_count = len(graph.offset) - 1
    max_hops = min(max_hops, site_count)
    distance, frontier_distance = np.empty(site_count), np.empty(site_count)
    label = np.empty(site_count, np.int32)
    labels = np.empty((site_count * max_hops + 1, 4), np.int32)
    max_path_count = 0
    for count in max_count:
        max_path_count += count
    path_count, hop_count = np.empty(len(source), np.int32), np.empty(max_path_count, np.int32)
    arcs = np.empty(max_path_count * max_hops, np.int32)
    path = end = 0
    for demand in range(len(source)):
        if demand == 0 or source[demand] != source[demand - 1]:
            _label_sites(
                graph, source[demand], max_hops - 1, distance, frontier_distance, label, labels
            )
        path_count[demand], first = 0, np.int64(last_hops.offset[target[demand]])
        last = min(first + max_count[demand], np.int64(last_hops.offset[target[demand] + 1]))
        for edge in range(first, last):
            row, is_valid = label[last_hops.head[edge]], distance[last_hops.head[edge]] < np.inf
            length = labels[row, 3]
            arcs[end + length], hop_count[path] = last_hops.arc[edge], length + 1
            for hop in range(length):
                is_valid &= labels[row, 0] != target[demand]
                arcs[end + length - 1 - hop], row = labels[row, 1], labels[row, 2]
            path_count[demand] += is_valid
            path, end = path + is_valid, end + is_valid * (length + 1)
    return path_count, hop_count[:path], arcs[:end]
