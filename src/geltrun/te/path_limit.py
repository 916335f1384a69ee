"""Move fractional flows onto at most ``max_count`` paths per policy.

That is a packing problem. A local search starts from each policy's heaviest paths, and moves flows
between the paths of their policies. It minimizes the arcs' overload, weighted by class, plus a cost
for every Gbps that leaves its planned path. Its work is bounded, and equal inputs give equal flows.
See journal/packing-few-paths.md.
"""

from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import FloatArray, IntArray, build_offsets
from geltrun.model.classes import CLASS_LOSS_COSTS
from geltrun.model.packing import (
    EPSILON_GBPS,
    PAIR_FLOOR_FRACTION,
    compute_spare,
    fill_flows,
    limit_flows,
    shrink_flows,
)
from geltrun.model.paths import PathSet
from geltrun.solver.compilation import compile_inline, compile_kernel
from geltrun.solver.compiled_paths import merge_paths
from geltrun.te.latency import compute_latency_cost
from geltrun.te.path_finder import PathFinder

# Costs are relative to a Gbps of the lowest class above an arc's budget.
_CLASS_WEIGHTS = -np.diff(CLASS_LOSS_COSTS, append=0.0)  # of a class's load with the higher ones
_MOVE_COST = 0.03
_LATENCY_COST = 0.02  # of a moved flow on a path with the mean latency between sites
_BOUND_COST = 1.2  # of moved interactive traffic above its latency bound
# The rates are estimates, so the marginal cost rises from 0 to _FULL_COST in the last part.
_HEADROOM_FRACTION, _FULL_COST = 0.12, 0.25
_MIN_GAIN = 1e-4  # of the moved policy's rate
_ACCEPTED_COST = 2e-3  # per Gbps of flow, above the cost of the planned flows; less needs no search
_MAX_SWEEP_COUNT = 6
_MIN_CHAIN_COUNT, _CHAINS_PER_ARC, _MAX_CHAIN_LENGTH = 2000, 4, 6
_PATH_ROUND_COUNT = 2
_LAST_HOP_COUNT = 3
_FILL_ROUNDS = 6


class _Search(NamedTuple):
    demand_offset: IntArray
    path_demand: IntArray
    path_offset: IntArray
    arc: IntArray
    arc_offset: IntArray  # [arc + 1], into arc_path
    arc_path: IntArray  # the paths that cross each arc
    budget_gbps: FloatArray  # [arc]
    class_weight: FloatArray  # [class]
    planned_gbps: FloatArray  # [class, path]
    path_cost: FloatArray  # [class, path], of the flow above planned_gbps
    flow_gbps: FloatArray  # [class, path]
    load_gbps: FloatArray  # [class, arc], with the higher classes
    max_count: int


def route_on_few_paths(
    finder: PathFinder,
    paths: PathSet,
    class_flow_gbps: FloatArray,
    class_gbps: FloatArray,
    budget_gbps: FloatArray,
) -> tuple[PathSet, FloatArray]:
    """Return ``paths`` with further ones, and flows within the network's ``max_paths_per_policy``.

    ``class_gbps[class, demand]`` has the rates of ``finder.demands``.
    """
    max_count = finder.network.max_paths_per_policy
    if not max_count or _is_within_limit(paths, class_flow_gbps, max_count):
        return paths, class_flow_gbps
    arc_cost = compute_latency_cost(finder.network, _LATENCY_COST)
    flows = np.stack([class_flow_gbps, _keep_heaviest_paths(paths, class_flow_gbps, max_count)])
    max_cost = _sum_arc_costs(paths, class_flow_gbps, budget_gbps)
    max_cost += _ACCEPTED_COST * class_flow_gbps.sum()
    for _ in range(_PATH_ROUND_COUNT):
        if _sum_arc_costs(paths, flows[1], budget_gbps) <= max_cost:
            break
        load_gbps = paths.compute_arc_load(flows[1].sum(axis=0), len(budget_gbps))
        found = _find_spare_paths(finder, arc_cost, load_gbps, budget_gbps)
        paths, (index, *_) = merge_paths(paths, *found)
        previous, flows = flows, np.zeros((*flows.shape[:2], paths.path_count))
        np.add.at(flows.T, index, previous.T)
        path_cost = np.tile(paths.sum_along_paths(arc_cost), (len(class_gbps), 1))
        if len(class_gbps) > 1:
            path_cost[0] += _BOUND_COST * finder.find_unbounded_paths(paths)
        _pack_flows(paths, flows[0], flows[1], path_cost, budget_gbps, max_count)
    admitted_gbps = _admit_flows(paths, flows[1], class_gbps, budget_gbps)
    _use_spare_paths(paths, admitted_gbps, class_gbps, budget_gbps, max_count)
    return paths, admitted_gbps


def limit_weighted_paths(
    paths: PathSet, class_flow_gbps: FloatArray, budget_gbps: FloatArray, max_count: int
) -> FloatArray:
    """Like ``route_on_few_paths``, but only on ``paths``, and up to the rates of the flows."""
    if _is_within_limit(paths, class_flow_gbps, max_count):
        return class_flow_gbps
    flow_gbps = _keep_heaviest_paths(paths, class_flow_gbps, max_count)
    _pack_flows(paths, class_flow_gbps, flow_gbps, 0 * flow_gbps, budget_gbps, max_count)
    class_gbps = np.array([paths.sum_by_demand(row) for row in class_flow_gbps])
    return _admit_flows(paths, flow_gbps, class_gbps, budget_gbps)


def _is_within_limit(paths: PathSet, class_flow_gbps: FloatArray, max_count: int) -> bool:
    return all(np.all(paths.sum_by_demand(1.0 * (row > 0)) <= max_count) for row in class_flow_gbps)


def _keep_heaviest_paths(paths: PathSet, class_flow_gbps: FloatArray, max_count: int) -> FloatArray:
    """Each policy keeps its total, so the result can exceed the budget."""
    kept_gbps = np.array([row * (paths.rank_paths(-row) < max_count) for row in class_flow_gbps])
    for kept, row in zip(kept_gbps, class_flow_gbps, strict=True):
        factor = paths.sum_by_demand(row) / (paths.sum_by_demand(kept) + EPSILON_GBPS)
        kept *= paths.repeat_by_path(factor)
    return kept_gbps


def _sum_arc_costs(paths: PathSet, class_flow_gbps: FloatArray, budget_gbps: FloatArray) -> float:
    """Return the weighted sum of ``_compute_arc_cost`` over all arcs and classes."""
    load_gbps = _compute_class_loads(paths, class_flow_gbps, len(budget_gbps))
    width_gbps = _HEADROOM_FRACTION * budget_gbps
    inside_gbps = np.clip(load_gbps - budget_gbps + width_gbps, 0.0, width_gbps)
    cost = _FULL_COST * inside_gbps**2 / (2 * width_gbps + EPSILON_GBPS)
    cost += np.maximum(load_gbps - budget_gbps, 0.0)
    return float(cost.sum(axis=1) @ _CLASS_WEIGHTS[-len(cost) :])


def _compute_class_loads(paths: PathSet, class_flow_gbps: FloatArray, arc_count: int) -> FloatArray:
    """Return ``[class, arc]``, each with the higher classes."""
    return np.cumsum([paths.compute_arc_load(row, arc_count) for row in class_flow_gbps], axis=0)


def _find_spare_paths(
    finder: PathFinder, arc_cost: FloatArray, load_gbps: FloatArray, budget_gbps: FloatArray
) -> list[PathSet]:
    """Return wide paths, paths with spare budget, and such paths with other last hops."""
    scale_gbps = budget_gbps.mean() + EPSILON_GBPS
    spare_gbps = np.maximum(budget_gbps - load_gbps, 0.0) + _HEADROOM_FRACTION * budget_gbps
    narrowness, fullness = (
        arc_cost + scale_gbps / (gbps + _MIN_GAIN * scale_gbps)
        for gbps in (budget_gbps, spare_gbps)
    )
    path_count = np.full(len(finder.demands.source), _LAST_HOP_COUNT, np.int32)
    return [
        finder.find_cheapest_paths(narrowness),
        finder.find_cheapest_paths(fullness),
        finder.find_last_hop_paths(fullness, spare_gbps, path_count),
    ]


def _admit_flows(
    paths: PathSet, class_flow_gbps: FloatArray, class_gbps: FloatArray, budget_gbps: FloatArray
) -> FloatArray:
    """Fit the flows to the budget, and then raise them to ``class_gbps``, in order of class.

    As at a headend, only interactive traffic precedes the floors of the other classes.
    """
    admitted_gbps, rows = np.zeros_like(class_flow_gbps), range(len(class_gbps))
    planned_gbps = np.array([paths.sum_by_demand(row) for row in class_flow_gbps])
    floor_gbps = np.minimum(planned_gbps, PAIR_FLOOR_FRACTION * class_gbps)
    steps = [(0, floor_gbps), (0, planned_gbps)]
    steps += [(row, gbps) for gbps in (floor_gbps, planned_gbps) for row in rows[1:]]
    for row, rate_gbps in steps + [(row, class_gbps) for row in rows]:
        flow_gbps, planned = admitted_gbps[row], class_flow_gbps[row]
        room_gbps = compute_spare(paths, admitted_gbps.sum(axis=0) - flow_gbps, budget_gbps)
        missing_gbps = np.maximum(rate_gbps[row] - paths.sum_by_demand(flow_gbps), 0.0)
        request_gbps = limit_flows(paths, planned, missing_gbps)
        flow_gbps += shrink_flows(paths, request_gbps, compute_spare(paths, flow_gbps, room_gbps))
        is_used = 1.0 * (planned > 0)
        flow_gbps[:] = fill_flows(
            paths, flow_gbps, rate_gbps[row], room_gbps, _FILL_ROUNDS, is_used
        )
    return admitted_gbps


def _use_spare_paths(
    paths: PathSet,
    class_flow_gbps: FloatArray,
    class_gbps: FloatArray,
    budget_gbps: FloatArray,
    max_count: int,
) -> None:
    """Move the policies that lose traffic to their widest paths, in place, if their class gains.

    The search has counted on the planned flows, and what does not fit of those leaves spare budget.
    """
    for flow_gbps, rate_gbps in zip(class_flow_gbps, class_gbps, strict=True):
        is_short = paths.sum_by_demand(flow_gbps) < (1 - _MIN_GAIN) * rate_gbps
        room_gbps = compute_spare(paths, class_flow_gbps.sum(axis=0) - flow_gbps, budget_gbps)
        kept_gbps = flow_gbps * ~is_short[paths.path_demand]
        width_gbps = paths.compute_path_minimum(compute_spare(paths, kept_gbps, room_gbps))
        is_widest = (paths.rank_paths(-width_gbps) < max_count) & is_short[paths.path_demand]
        moved_gbps = fill_flows(
            paths, kept_gbps, rate_gbps, room_gbps, _FILL_ROUNDS, 1.0 * is_widest
        )
        floor_gbps = np.minimum(paths.sum_by_demand(flow_gbps), PAIR_FLOOR_FRACTION * rate_gbps)
        has_floors = np.all(paths.sum_by_demand(moved_gbps) >= (1 - _MIN_GAIN) * floor_gbps)
        if has_floors and moved_gbps.sum() > (1 + _MIN_GAIN) * flow_gbps.sum():
            flow_gbps[:] = moved_gbps


def _pack_flows(
    paths: PathSet,
    planned_gbps: FloatArray,
    flow_gbps: FloatArray,
    path_cost: FloatArray,
    budget_gbps: FloatArray,
    max_count: int,
) -> None:
    """Improve ``flow_gbps[class, path]`` in place. Each policy keeps its total."""
    arc_count = len(budget_gbps)
    arc_offset = build_offsets(np.bincount(paths.arc, minlength=arc_count))
    arc_path = paths.hop_path[np.argsort(paths.arc, kind="stable")]
    is_closed = paths.compute_path_minimum(budget_gbps) <= 0
    load_gbps = _compute_class_loads(paths, flow_gbps, arc_count)
    search = _Search(  # The copies have one array type each, so the kernels compile once.
        np.array(paths.demand_offset, np.int32),
        np.array(paths.path_demand, np.int32),
        np.array(paths.path_offset, np.int32),
        np.array(paths.arc, np.int32),
        np.array(arc_offset, np.int32),
        np.array(arc_path, np.int32),
        np.array(budget_gbps, np.float64),
        np.array(_CLASS_WEIGHTS[-len(flow_gbps) :]),
        np.array(planned_gbps, np.float64, order="C"),
        np.where(is_closed, np.inf, path_cost + _MOVE_COST),
        flow_gbps,
        load_gbps,
        max_count,
    )
    for _ in range(2):
        _descend(search)
        arcs = np.flatnonzero(load_gbps[-1] > (1 - _HEADROOM_FRACTION / 2) * budget_gbps)
        if not len(arcs):
            break
        count = max(_MIN_CHAIN_COUNT, _CHAINS_PER_ARC * len(arcs))
        draws = np.random.default_rng(0).random((count, _MAX_CHAIN_LENGTH, 2))
        _try_chains(search, np.resize(arcs, count), draws)
    _descend(search)


@compile_inline
def _compute_arc_cost(load_gbps: float, budget_gbps: float) -> float:
    width_gbps = _HEADROOM_FRACTION * budget_gbps
    inside_gbps = min(load_gbps, budget_gbps) - budget_gbps + width_gbps
    cost = _FULL_COST * inside_gbps * inside_gbps / (2 * width_gbps) if inside_gbps > 0 else 0.0
    return cost + max(load_gbps - budget_gbps, 0.0)


@compile_inline
def _compute_added_cost(search: _Search, row: int, path: int, gbps: float) -> float:
    excess_gbps = search.flow_gbps[row, path] - search.planned_gbps[row, path]
    moved_gbps = max(excess_gbps + gbps, 0.0) - max(excess_gbps, 0.0)
    cost: float = search.path_cost[row, path] * moved_gbps if moved_gbps else 0.0
    for hop in range(search.path_offset[path], search.path_offset[path + 1]):
        arc = search.arc[hop]
        for level in range(row, len(search.class_weight)):
            load_gbps, budget_gbps = search.load_gbps[level, arc], search.budget_gbps[arc]
            cost += search.class_weight[level] * (
                _compute_arc_cost(load_gbps + gbps, budget_gbps)
                - _compute_arc_cost(load_gbps, budget_gbps)
            )
    return cost


@compile_inline
def _add_load(search: _Search, row: int, path: int, gbps: float) -> None:
    for hop in range(search.path_offset[path], search.path_offset[path + 1]):
        for level in range(row, len(search.class_weight)):
            search.load_gbps[level, search.arc[hop]] += gbps


@compile_inline
def _move_flow(search: _Search, row: int, source: int, target: int, gbps: float) -> None:
    _add_load(search, row, source, -gbps)
    _add_load(search, row, target, gbps)
    search.flow_gbps[row, source] -= gbps
    search.flow_gbps[row, target] += gbps


@compile_inline
def _find_fullest_arc(search: _Search, path: int) -> tuple[int, float]:
    """Also return its load above its budget, which can be negative."""
    fullest, max_gbps = 0, -np.inf
    for hop in range(search.path_offset[path], search.path_offset[path + 1]):
        arc = search.arc[hop]
        excess_gbps = search.load_gbps[-1, arc] - search.budget_gbps[arc]
        if excess_gbps > max_gbps:
            fullest, max_gbps = arc, excess_gbps
    return fullest, max_gbps


@compile_kernel
def _find_move(search: _Search, row: int, path: int, draw: float) -> tuple[int, float, float]:
    """Return the target, the Gbps and the cost of the best move from ``path``; -1 if none.

    A ``draw`` in [0, 1) selects the target instead.
    """
    demand, flow_gbps = search.path_demand[path], search.flow_gbps[row, path]
    start, end = search.demand_offset[demand], search.demand_offset[demand + 1]
    used_count = 0
    for other in range(start, end):
        used_count += search.flow_gbps[row, other] > 0
    if draw >= 0:
        start += int(draw * (end - start))
        end = start + 1
    best_target, best_gbps, best_cost = -1, 0.0, np.inf
    excess_gbps = _find_fullest_arc(search, path)[1]
    for option, gbps in enumerate((flow_gbps, excess_gbps, flow_gbps / 2, flow_gbps / 8)):
        if option and not (search.max_count > 1 and _MIN_GAIN * flow_gbps < gbps < flow_gbps):
            continue
        removal_cost = _compute_added_cost(search, row, path, -gbps)
        _add_load(search, row, path, -gbps)
        has_slot = option == 0 or used_count < search.max_count
        for target in range(start, end):
            if target != path and (has_slot or search.flow_gbps[row, target] > 0):
                cost = removal_cost + _compute_added_cost(search, row, target, gbps)
                if cost < best_cost:
                    best_target, best_gbps, best_cost = target, gbps, cost
        _add_load(search, row, path, gbps)
    return best_target, best_gbps, best_cost


@compile_kernel
def _descend(search: _Search) -> None:
    """Apply each flow's best move while that lowers the cost."""
    for _ in range(_MAX_SWEEP_COUNT):
        has_moved = False
        for row in range(len(search.class_weight)):
            for path in range(len(search.path_demand)):
                flow_gbps = search.flow_gbps[row, path]
                if flow_gbps > 0:
                    target, gbps, cost = _find_move(search, row, path, np.float64(-1.0))
                    if cost < -_MIN_GAIN * flow_gbps:
                        _move_flow(search, row, path, target, gbps)
                        has_moved = True
        if not has_moved:
            break


@compile_inline
def _draw_flow(search: _Search, arc: int, draw: float) -> tuple[int, int]:
    """Return the class and the path of a flow on ``arc``; the path is -1 if there is none."""
    count, selected_row, selected_path = 0, 0, -1
    for index in range(search.arc_offset[arc], search.arc_offset[arc + 1]):
        for row in range(len(search.class_weight)):
            count += search.flow_gbps[row, search.arc_path[index]] > 0
    count = int(draw * count)
    for index in range(search.arc_offset[arc], search.arc_offset[arc + 1]):
        for row in range(len(search.class_weight)):
            if count >= 0 and search.flow_gbps[row, search.arc_path[index]] > 0:
                count, selected_row, selected_path = count - 1, row, search.arc_path[index]
    return selected_row, selected_path


@compile_kernel
def _try_chains(search: _Search, first_arcs: IntArray, draws: FloatArray) -> None:
    """Move a flow off each of ``first_arcs``, then one off the fullest arc of its new path, etc.

    A chain is kept as soon as it has lowered the cost, and otherwise undone.
    """
    moves = np.empty((_MAX_CHAIN_LENGTH, 3), np.int64)
    move_gbps = np.empty((_MAX_CHAIN_LENGTH, 3))  # the moved Gbps, and the two earlier flows
    for chain in range(len(first_arcs)):
        arc, count, total_cost, total_gbps = int(first_arcs[chain]), 0, 0.0, 0.0
        for step in range(_MAX_CHAIN_LENGTH):
            row, path = _draw_flow(search, arc, draws[chain, step, 0])
            if path < 0:
                break
            draw = draws[chain, step, 1] if count == 0 else -1.0
            target, gbps, cost = _find_move(search, row, path, draw)
            if target < 0 or (count and row == moves[count - 1, 0] and path == moves[count - 1, 2]):
                continue
            moves[count, 0], moves[count, 1], moves[count, 2] = row, path, target
            move_gbps[count, 0], move_gbps[count, 1] = gbps, search.flow_gbps[row, path]
            move_gbps[count, 2] = search.flow_gbps[row, target]
            _move_flow(search, row, path, target, gbps)
            count, total_cost, total_gbps = count + 1, total_cost + cost, total_gbps + gbps
            if total_cost < -_MIN_GAIN * total_gbps:
                count = 0
                break
            if _find_fullest_arc(search, target)[1] > 0:
                arc = _find_fullest_arc(search, target)[0]
        for index in range(count - 1, -1, -1):
            row, path, target = moves[index, 0], moves[index, 1], moves[index, 2]
            _move_flow(search, row, target, path, move_gbps[index, 0])
            search.flow_gbps[row, path] = move_gbps[index, 1]
            search.flow_gbps[row, target] = move_gbps[index, 2]
