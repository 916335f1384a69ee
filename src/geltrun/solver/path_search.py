"""Graph search kernels. ``geltrun.solver.paths`` is their interface."""

from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray
from geltrun.model.path_constraints import NOT_DRAINED
from geltrun.solver.compilation import compile_inline, compile_kernel
from geltrun.solver.vectors import WIDE_LANE_COUNT, relax_row

# Each use of an arc by a demand's earlier candidates multiplies its weight by this factor.
REUSE_FACTOR = 3.0
# A search that repeats a candidate applies this factor instead, at most MAX_REPEATS times.
REPEAT_FACTOR = 1000.0
MAX_REPEATS = 2
ROOT_COUNT = WIDE_LANE_COUNT  # sources that are searched together, one per SIMD lane
_CACHE_LINE_BYTES = 64
_TYPICAL_MAX_HOPS = 16  # the history starts with room for so many rounds
# A label identifies a path. From the high bits, it has the path's hop count, the row of the history
# with the label of the path without its last arc, and that arc. The empty path has the label 0.
_HOP_SHIFT, _ROW_SHIFT = 49, 23
_ROW_MASK, _ARC_MASK = (1 << _HOP_SHIFT - _ROW_SHIFT) - 1, (1 << _ROW_SHIFT) - 1


class Graph(NamedTuple):
    """Adjacency lists. An edge is an arc's index in the order of tails."""

    offset: IntArray  # [router + 1], into the edges
    arc: IntArray  # [edge]
    head: IntArray  # [edge]
    weight: FloatArray  # [edge]
    arc_head: IntArray  # [arc]
    arc_edge: IntArray  # [arc]
    router_site: IntArray  # [router]


class Targets(NamedTuple):
    """The routers at which a path to each target may end, with the drained ones last."""

    offset: IntArray  # [target + 1]
    router: IntArray
    is_fallback: BoolArray  # by index in ``router``; it is used only if no earlier one is reachable
    router_target: IntArray  # [router]


@compile_kernel
def _grow_array(array: IntArray, min_length: int) -> IntArray:
    grown = np.empty(2 * min_length, array.dtype)
    for index in range(len(array)):
        grown[index] = array[index]
    return grown


@compile_kernel
def _allocate_rows(row_count: int) -> FloatArray:
    """Return a ``[row, root]`` table that starts at a cache line."""
    buffer = np.empty((row_count + 1) * ROOT_COUNT)
    start = -np.int64(buffer.ctypes.data) % _CACHE_LINE_BYTES // buffer.itemsize
    return buffer[start : start + row_count * ROOT_COUNT].reshape(row_count, ROOT_COUNT)


@compile_kernel
def _label_routers(
    graph: Graph, roots: IntArray, drain_group: IntArray, max_hops: int
) -> tuple[FloatArray, IntArray, IntArray]:
    """Run Bellman-Ford from all ``roots`` at once. Round ``h`` finds the best paths of ``h`` hops.

    Return ``distance[router, root]``, ``label[router, root]`` and ``history``. Under a hop limit
    the best paths form no tree, so each round appends its improved routers' labels to ``history``.
    """
    router_count = len(drain_group)
    distance, start_distance = _allocate_rows(router_count), _allocate_rows(router_count)
    label = _allocate_rows(router_count).view(np.int64)
    frontier, is_reached = np.empty(router_count, np.uint32), np.empty(router_count, np.uint32)
    for router in range(router_count):
        is_reached[router] = False
        for root in range(ROOT_COUNT):
            distance[router, root], label[router, root] = np.inf, 0
    for root in range(len(roots)):
        distance[roots[root], root], is_reached[roots[root]] = 0.0, True
    history: IntArray = np.empty(min(max_hops, _TYPICAL_MAX_HOPS) * label.size, np.int64)
    row_count = 0
    for hop_count in range(max_hops):
        if (row_count + router_count) * ROOT_COUNT > len(history):
            history = _grow_array(history, (row_count + 4 * router_count) * ROOT_COUNT)
        frontier_size = 0
        for router in range(router_count):
            is_improved = False
            if is_reached[router]:
                row = history[(row_count + frontier_size) * ROOT_COUNT :]
                for root in range(ROOT_COUNT):
                    is_improved |= label[router, root] >> _HOP_SHIFT == hop_count
                    row[root] = label[router, root]
                    start_distance[frontier_size, root] = distance[router, root]
                if drain_group[router] != NOT_DRAINED:
                    is_improved = False
                    for root in range(len(roots)):
                        if drain_group[roots[root]] == drain_group[router]:
                            is_improved |= label[router, root] >> _HOP_SHIFT == hop_count
                        else:
                            start_distance[frontier_size, root] = np.inf
            frontier[frontier_size], is_reached[router] = router, False
            frontier_size += is_improved
        if frontier_size == 0:
            break
        for index in range(frontier_size):
            parent = (hop_count + 1) << _HOP_SHIFT | (row_count + index) << _ROW_SHIFT
            for edge in range(graph.offset[frontier[index]], graph.offset[frontier[index] + 1]):
                head, arrival = graph.head[edge], parent | graph.arc[edge]
                is_reached[head] = True
                relax_row(distance, label, head, start_distance, index, graph.weight[edge], arrival)
        row_count += frontier_size
    return distance, label, history


@compile_kernel
def search_distances(
    graph: Graph, drain_group: IntArray, max_hops: int, sources: IntArray
) -> FloatArray:
    """Return ``distance[index in sources, router]``."""
    table = np.empty((len(sources), len(drain_group)))
    for start in range(0, len(sources), ROOT_COUNT):
        roots = sources[start : start + ROOT_COUNT]
        distance = _label_routers(graph, roots, drain_group, max_hops)[0]
        for root in range(len(roots)):
            for router in range(len(drain_group)):
                table[start + root, router] = distance[router, root]
    return table


@compile_inline
def _select_egress(
    targets: Targets, target: int, root: int, distance: FloatArray, label: IntArray
) -> int:
    """Of equally distant routers, the one with the fewest hops has no other on its path."""
    best = targets.router[targets.offset[target]]
    for index in range(targets.offset[target] + 1, targets.offset[target + 1]):
        router = targets.router[index]
        is_first_fallback = targets.is_fallback[index] and not targets.is_fallback[index - 1]
        if is_first_fallback and distance[best, root] < np.inf:
            break
        is_nearer = distance[router, root] < distance[best, root]
        is_equal = distance[router, root] == distance[best, root]
        best = router if is_nearer | is_equal & (label[router, root] < label[best, root]) else best
    return int(best)


@compile_inline
def _find_target_distances(targets: Targets, distance: FloatArray, least: FloatArray) -> None:
    """Set ``least[target, root]`` to the distance of the nearest router that is no fallback."""
    for target in range(len(least)):
        for root in range(ROOT_COUNT):
            least[target, root] = np.inf
        for index in range(targets.offset[target], targets.offset[target + 1]):
            router = targets.router[index]
            if not targets.is_fallback[index]:
                for root in range(ROOT_COUNT):
                    least[target, root] = min(least[target, root], distance[router, root])


@compile_kernel
def search_shortest_paths(
    graph: Graph,
    drain_group: IntArray,
    max_hops: int,
    source: IntArray,
    targets: Targets,
    target: IntArray,
    last_arc: IntArray,
    max_weight: FloatArray,
) -> tuple[FloatArray, IntArray, IntArray, IntArray]:
    """Return ``distance[demand]``, and a PathSet's arrays for the paths below ``max_weight``.

    Unless ``last_arc[demand]`` is -1, the path continues over it, or is omitted if it has
    visited the site that this arc enters. The last two arrays may have one value for all demands.
    """
    distance, demand_root = np.empty(len(source)), np.empty(len(source), np.uint32)
    demand_offset = np.empty(len(source) + 1, np.int32)
    path_offset = np.empty(len(source) + 1, np.int32)
    roots, target_distance = np.empty(ROOT_COUNT, np.int32), _allocate_rows(len(targets.offset) - 1)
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
        router_distance, label, history = _label_routers(
            graph, roots[:root_count], drain_group, max_hops
        )
        _find_target_distances(targets, router_distance, target_distance)
        for demand in range(start, end):
            router, root = source[demand], demand_root[demand]
            limit = max_weight[min(demand, len(max_weight) - 1)]
            if targets.router_target[router] != target[demand]:
                distance[demand], demand_offset[demand + 1] = (
                    target_distance[target[demand], root],
                    path_count,
                )
                if limit <= distance[demand] < np.inf:
                    continue
                router = np.uint32(
                    _select_egress(targets, target[demand], root, router_distance, label)
                )
            distance[demand], hop_label = router_distance[router, root], label[router, root]
            if distance[demand] < limit:
                hop_start, last = path_offset[path_count], last_arc[min(demand, len(last_arc) - 1)]
                hop_end = hop_start + (hop_label >> _HOP_SHIFT)
                if hop_end >= len(arcs):
                    arcs = _grow_array(arcs, hop_end + 1)
                arcs[hop_end], path_offset[path_count + 1] = last, hop_end + (last >= 0)
                last_site = graph.router_site[graph.arc_head[last]] if last >= 0 else -1
                is_valid = hop_label > 0 or last >= 0
                for hop in range(hop_end - 1, hop_start - 1, -1):
                    arcs[np.uint64(hop)] = hop_label & _ARC_MASK
                    is_valid &= (
                        graph.router_site[graph.arc_head[hop_label & _ARC_MASK]] != last_site
                    )
                    hop_label = history[(hop_label >> _ROW_SHIFT & _ROW_MASK) * ROOT_COUNT + root]
                path_count += is_valid
            demand_offset[demand + 1] = path_count
    return distance, demand_offset, path_offset[: path_count + 1], arcs[: path_offset[path_count]]


@compile_inline
def search_guided(
    graph: Graph,
    sources: IntArray,
    router_target: IntArray,
    target: int,
    remaining_weight: FloatArray,
    remaining_hops: FloatArray,
    max_hops: int,
    distance: FloatArray,
    priority: FloatArray,
    scratch: IntArray,
    path: IntArray,
) -> int:
    """Run A* from all ``sources`` to the first router with ``router_target[router] == target``.

    Write the edges to ``path``, last first, and return the hop count.
    ``distance`` is all ``inf`` on entry and on return. The bounds by router are so tight that few
    routers are expanded, so the queue is a plain array: ``queue[:closed_count]`` is closed.
    """
    queue, queue_index = scratch[0], scratch[1]
    parent, parent_edge, hop_count = scratch[2], scratch[3], scratch[4]
    closed_count, queue_length = 0, len(sources)
    for index, source in enumerate(sources):
        queue[index], priority[index] = source, remaining_weight[source]
        distance[source], hop_count[source] = 0.0, 0
    while True:
        best_index, best_priority = closed_count, np.inf
        for index in range(closed_count, queue_length):
            router_priority = priority[np.uint64(index)]
            best_index = index if router_priority <= best_priority else best_index
            best_priority = min(best_priority, router_priority)
        router, displaced = queue[best_index], queue[closed_count]
        if router_target[router] == target:
            break
        queue[best_index], queue[closed_count] = displaced, router
        priority[best_index], queue_index[displaced] = priority[closed_count], best_index
        closed_count += 1
        router_distance, router_hops = distance[router], hop_count[router]
        for edge in range(graph.offset[router], graph.offset[router + 1]):
            head, head_distance = graph.head[edge], router_distance + graph.weight[edge]
            if head_distance < distance[head] and router_hops + remaining_hops[head] < max_hops:
                if distance[head] == np.inf:
                    queue[queue_length], queue_index[head] = head, queue_length
                    queue_length += 1
                priority[queue_index[head]] = head_distance + remaining_weight[head]
                distance[head], hop_count[head] = head_distance, router_hops + 1
                parent[head], parent_edge[head] = router, edge
        distance[router] = -np.inf
    for index in range(queue_length):
        distance[queue[index]] = np.inf
    path_length = hop_count[router]
    for hop in range(path_length):
        path[hop], router = parent_edge[router], parent[router]
    return int(path_length)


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
    router_count = len(graph.offset) - 1
    # Loops fill the arrays: np.full, np.zeros and copy would each be compiled separately.
    base_weight = np.empty(len(graph.arc))
    for edge in range(len(graph.arc)):
        base_weight[edge] = graph.weight[edge]
    distance, priority = np.empty(router_count), np.empty(router_count)
    for router in range(router_count):
        distance[router] = np.inf
    scratch = np.empty((5, router_count), np.uint32)
    found = np.empty((max_detours + 2, router_count), np.uint32)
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
                graph, source[demand : demand + 1], graph.router_site, end, remaining_weight[end],
                remaining_hops[end], max_hops, distance, priority, scratch, found[count],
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
        if arc_end + count * router_count > len(arcs):
            arcs = _grow_array(arcs, arc_end + count * router_count)
        for index in range(count):
            for hop in range(length[index]):
                edge = found[index, length[index] - 1 - hop]
                graph.weight[edge], arcs[arc_end + hop] = base_weight[edge], graph.arc[edge]
            if index > 0:
                hop_count[path_end] = length[index]
                path_end, arc_end = path_end + 1, arc_end + length[index]
    return detour_count, hop_count[:path_end], arcs[:arc_end]
