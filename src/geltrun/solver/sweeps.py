"""The kernels of ``geltrun.solver.flows``, which describes the method.

A vector holds either one value for each path of a block, or the four values of one arc.
"""

from typing import NamedTuple, cast

import numpy as np

from geltrun.model.arrays import FloatArray, IntArray
from geltrun.solver.blocks import MIN_DIVISOR, PROHIBITIVE_COST, BlockArrays, DemandArrays
from geltrun.solver.compilation import compile_in_place, compile_inline
from geltrun.solver.vectors import (
    LANE_COUNT,
    Matrix,
    Vector,
    fill_vector,
    find_least_lane,
    get_lane,
    load_vector,
    prefetch_row,
    select_maximum,
    select_minimum,
    select_within_bound,
    store_vector,
    sum_lanes,
    transpose_vectors,
)

# A price difference of this size moves at most one whole demand, which bounds rounding errors.
PRICE_RESOLUTION = 1e-6
# A step is shortened if the curvature that it meets exceeds the modelled one by this factor.
MAX_CURVATURE_RATIO = 1.5
# An arc's activity is the fraction of its penalty that a step assumes. It is 1 at the limit and
# decays with each sweep below it, so that steps over slack arcs lengthen.
ACTIVITY_DECAY = 0.5
MIN_ACTIVITY = 0.01
# A limit price of 1 raises an arc's penalty by this multiple, so high prices are reached sooner.
BOTTLENECK_WEIGHT = 1.5
# Above this limit price the penalty grows in proportion, for traffic of a higher priority.
HIGH_PRICE = 3.0
PREFETCH_DISTANCE = 8  # in demands
PREFETCH_HOPS = 5
ONE = cast(int, np.uint64(1))  # has the type of a block count
# The lanes of an arc's state. Its price is the sum of the two terms, each clipped at 0.
CURVATURE_TERM, LIMIT_TERM, MODEL_SLOPE, LOAD = range(LANE_COUNT)
# The lanes of ``arc_table``. The last two are inputs of the bounds.
LIMIT, CLOSED_PRICE, PRICE, SCALE = range(LANE_COUNT)


class ArcArrays(NamedTuple):
    state: FloatArray  # [arc, lane], with the padding arcs; it is linear in the load
    derivative: FloatArray  # of the state by the load
    table: FloatArray  # [arc, lane], with the padding arcs
    limit_price: FloatArray  # [arc]
    activity: FloatArray  # [arc]


class Scratch(NamedTuple):
    """Each array is ``[block of the current demand, lane]``."""

    threshold: FloatArray
    slope: FloatArray
    price: FloatArray
    change: FloatArray


@compile_inline
def _reduce_hop(result: tuple[Vector, Vector], row: Vector) -> tuple[Vector, Vector]:
    return result[0] + select_maximum(row, 0.0), select_minimum(result[1], row)


@compile_inline
def _reduce_paths(blocks: BlockArrays, block: int, table: FloatArray) -> tuple[Matrix, Matrix]:
    """Return, by column of ``table[arc]``, each path's sum of positive values and its minimum.

    The compiler removes the work for a result that the caller does not use.
    """
    first = second = third = fourth = fill_vector(0.0), fill_vector(np.inf)
    for hop in range(blocks.hop_start[block], blocks.hop_end[block]):
        first = _reduce_hop(first, load_vector(table, blocks.arc[hop, 0]))
        second = _reduce_hop(second, load_vector(table, blocks.arc[hop, 1]))
        third = _reduce_hop(third, load_vector(table, blocks.arc[hop, 2]))
        fourth = _reduce_hop(fourth, load_vector(table, blocks.arc[hop, 3]))
    return (
        transpose_vectors(first[0], second[0], third[0], fourth[0]),
        transpose_vectors(first[1], second[1], third[1], fourth[1]),
    )


@compile_inline
def _add_flow(blocks: BlockArrays, block: int, change: Vector, arcs: ArcArrays) -> float:
    """Update the flows and the arcs. Return twice the arcs' added cost, by the trapezoid rule."""
    store_vector(blocks.flow, block, load_vector(blocks.flow, block) + change)
    cost = fill_vector(0.0)
    for hop in range(blocks.hop_start[block], blocks.hop_end[block]):
        hop_cost = fill_vector(0.0)
        for lane in range(LANE_COUNT):
            arc, step = blocks.arc[hop, lane], get_lane(change, lane)
            old = load_vector(arcs.state, arc)
            new = old + step * load_vector(arcs.derivative, arc)
            store_vector(arcs.state, arc, new)
            hop_cost = hop_cost + step * (select_maximum(old, 0.0) + select_maximum(new, 0.0))
        cost = cost + hop_cost
    return get_lane(cost, CURVATURE_TERM) + get_lane(cost, LIMIT_TERM)


@compile_inline
def _compute_utility(demands: DemandArrays, demand: int, flow_gbps: float) -> float:
    utility = 0.0
    for tier in range(demands.tier_gbps.shape[1]):
        filled_gbps = min(flow_gbps, demands.tier_gbps[demand, tier])
        utility += filled_gbps * demands.tier_value[tier]
        flow_gbps -= filled_gbps
    return utility


@compile_inline
def _compute_max_profit(demands: DemandArrays, demand: int, unit_cost: float) -> float:
    """Return the maximum over the flow of its utility less ``unit_cost`` times the flow."""
    profit = 0.0
    for tier in range(demands.tier_gbps.shape[1]):
        margin = max(demands.tier_value[tier] - unit_cost, 0.0)
        profit += margin * demands.tier_gbps[demand, tier]
    return profit


@compile_inline
def _find_level(demands: DemandArrays, demand: int, block_count: int, scratch: Scratch) -> float:
    """Return the level that is a marginal utility of ``sum(slope * max(level - threshold, 0))``.

    Each lane assumes that the paths with flow are those whose threshold is at most its own, and
    solves one linear equation per tier. A wrong assumption can only overstate the level.
    """
    level = fill_vector(np.inf)
    for index in range(block_count):
        bound, lane_level = load_vector(scratch.threshold, index), fill_vector(-np.inf)
        numerator = denominator = fill_vector(0.0)
        for other in range(block_count):
            for lane in range(LANE_COUNT):
                threshold, slope = scratch.threshold[other, lane], scratch.slope[other, lane]
                active_slope = select_within_bound(slope, threshold, bound)
                numerator = numerator + active_slope * threshold
                denominator = denominator + active_slope
        inverse = 1.0 / denominator
        for tier in range(demands.tier_gbps.shape[1]):
            numerator = numerator + demands.tier_gbps[demand, tier]
            root = select_minimum(numerator * inverse, demands.tier_value[tier])
            lane_level = select_maximum(lane_level, root)
        level = select_minimum(level, lane_level)
    return find_least_lane(level)


@compile_inline
def _step_demand(
    demands: DemandArrays,
    demand: int,
    block_count: int,
    blocks: BlockArrays,
    arcs: ArcArrays,
    min_gain: float,
    scratch: Scratch,
) -> bool:
    """Take a proximal step, unless the flows are within ``min_gain`` per Gbps of the best."""
    first, inverse_size = demands.block_start[demand], demands.inverse_size[demand]
    split_curvature = demands.split_curvature[demand]
    total, total_cost, least_cost = fill_vector(0.0), fill_vector(0.0), fill_vector(np.inf)
    for index in range(block_count):
        block = first + index
        sums = _reduce_paths(blocks, block, arcs.state)[0]
        price: Vector = sums[CURVATURE_TERM] + sums[LIMIT_TERM]
        flow = load_vector(blocks.flow, block)
        cost = price + (load_vector(blocks.cost, block) + split_curvature * flow)
        curvature = sums[MODEL_SLOPE] + (PRICE_RESOLUTION * inverse_size + split_curvature)
        store_vector(scratch.price, index, price)
        store_vector(scratch.slope, index, 1.0 / curvature)
        store_vector(scratch.threshold, index, cost - curvature * flow)
        total, total_cost = total + flow, total_cost + cost * flow
        least_cost = select_minimum(least_cost, cost)
    profit = _compute_utility(demands, demand, sum_lanes(total)) - sum_lanes(total_cost)
    max_profit = _compute_max_profit(demands, demand, find_least_lane(least_cost))
    if (max_profit - profit) * inverse_size <= min_gain:
        return False
    level = _find_level(demands, demand, block_count, scratch)
    # The model ignores that the demand's paths share arcs, and that a slack arc can fill.
    modelled = measured = 0.0
    for index in range(block_count):
        slope, price = load_vector(scratch.slope, index), load_vector(scratch.price, index)
        flow = slope * select_maximum(level - load_vector(scratch.threshold, index), 0.0)
        change: Vector = flow - load_vector(blocks.flow, first + index)
        store_vector(scratch.change, index, change)
        block_modelled = sum_lanes(change / slope * change)
        if block_modelled == 0:  # Most steps move flow inside one block.
            continue
        modelled += block_modelled
        measured += sum_lanes(change * (split_curvature * change - 2.0 * price))
        measured += _add_flow(blocks, first + index, change, arcs)
    if measured > MAX_CURVATURE_RATIO * modelled:
        for index in range(block_count):
            change = (modelled / measured - 1) * load_vector(scratch.change, index)
            _add_flow(blocks, first + index, change, arcs)
    return True


@compile_inline
def _prepare_arcs(arcs: ArcArrays, overload_price: float) -> None:
    """Update ``activity``, and set the arcs' state and derivative for one sweep."""
    state, derivative, arc_table, limit_price, activity = arcs
    for arc in range(len(limit_price)):
        limit, load = arc_table[arc, LIMIT], state[arc, LOAD]
        multiplier, curvature = max(limit_price[arc], 0.0), derivative[arc, CURVATURE_TERM]
        weight = 1 + BOTTLENECK_WEIGHT * max(min(multiplier, 1.0), multiplier / HIGH_PRICE)
        penalty = derivative[arc, LIMIT_TERM] = overload_price * weight / max(limit, MIN_DIVISOR)
        is_active = max(multiplier, load - limit) > 0
        activity[arc] = 1.0 if is_active else max(ACTIVITY_DECAY * activity[arc], MIN_ACTIVITY)
        state[arc, CURVATURE_TERM] = arc_table[arc, CLOSED_PRICE] + curvature * load
        state[arc, LIMIT_TERM] = multiplier + penalty * (load - limit)
        state[arc, MODEL_SLOPE] = curvature + activity[arc] * penalty


@compile_in_place
def sweep_demands(
    demands: DemandArrays,
    blocks: BlockArrays,
    arcs: ArcArrays,
    order: IntArray,
    overload_price: float,
    min_gain: float,
    scratch: Scratch,
) -> int:
    """Step each demand of ``order`` in turn. Move those that changed to its start; count them."""
    _prepare_arcs(arcs, overload_price)
    moved_count = 0
    for index in range(len(order)):
        # The hardware cannot predict a sparse order. Fetch a demand's offsets, then its blocks.
        distant = order[min(index + 2 * PREFETCH_DISTANCE, len(order) - 1)]
        prefetch_row(demands.block_start, distant)
        prefetch_row(demands.tier_gbps, distant)
        prefetch_row(demands.inverse_size, distant)
        prefetch_row(demands.split_curvature, distant)
        middle = order[min(index + 3 * PREFETCH_DISTANCE // 2, len(order) - 1)]
        prefetch_row(blocks.hop_start, demands.block_start[middle])
        prefetch_row(blocks.hop_end, demands.block_start[middle])
        block = demands.block_start[order[min(index + PREFETCH_DISTANCE, len(order) - 1)]]
        prefetch_row(blocks.cost, block)
        prefetch_row(blocks.flow, block)
        prefetch_row(blocks.arc, blocks.hop_start[block])
        prefetch_row(blocks.arc, blocks.hop_start[block] + PREFETCH_HOPS)
        demand = order[moved_count] = order[index]
        block_count = demands.block_end[demand] - demands.block_start[demand]
        # With constant counts in the commonest case, the compiler removes the step's outer loops.
        if block_count == 1 and demands.tier_gbps.shape[1] == 1:
            moved_count += _step_demand(demands, demand, ONE, blocks, arcs, min_gain, scratch)
        else:
            moved_count += _step_demand(
                demands, demand, block_count, blocks, arcs, min_gain, scratch
            )
    for arc in range(len(arcs.limit_price)):
        arcs.limit_price[arc] = max(arcs.state[arc, LIMIT_TERM], 0.0)
    return moved_count


@compile_in_place
def compute_least_costs(
    demands: DemandArrays, blocks: BlockArrays, arc_table: FloatArray, least_cost: FloatArray
) -> None:
    """Set each demand's least sum of a path's cost and its ``PRICE``; inf without an open path."""
    for demand in range(len(least_cost)):
        first, cost = demands.block_start[demand], fill_vector(np.inf)
        for index in range(np.uint64((demands.path_count[demand] + LANE_COUNT - 1) // LANE_COUNT)):
            price = _reduce_paths(blocks, first + index, arc_table)[0][PRICE]
            cost = select_minimum(cost, load_vector(blocks.path_cost, first + index) + price)
        least = find_least_lane(cost)
        least_cost[demand] = least if least < PROHIBITIVE_COST else np.inf


@compile_in_place
def load_flows(
    blocks: BlockArrays, flow: FloatArray, arc_table: FloatArray, clips: bool, load: FloatArray
) -> None:
    """Add ``flow[block, lane]`` to ``load[arc]``. If ``clips``, first cap it at each ``LIMIT``."""
    for block in range(np.uint64(len(flow))):
        added = load_vector(flow, block)
        if clips:
            added = select_minimum(added, _reduce_paths(blocks, block, arc_table)[1][LIMIT])
            store_vector(flow, block, added)
        for hop in range(blocks.hop_start[block], blocks.hop_end[block]):
            for lane in range(LANE_COUNT):
                load[blocks.arc[hop, lane]] += get_lane(added, lane)


@compile_in_place
def compute_demand_bounds(
    demands: DemandArrays,
    blocks: BlockArrays,
    arc_table: FloatArray,
    feasible_flow: FloatArray,
    scratch: Scratch,
) -> tuple[float, float, float]:
    """Scale each flow by the least ``SCALE`` on its path, and return three sums over demands.

    They are the utility less the path costs of the scaled flows and of the iterate, and the most
    that any flows could gain if they also paid ``PRICE``.
    """
    feasible_value = iterate_value = best_value = 0.0
    feasible_cost = iterate_cost = best_profit = fill_vector(0.0)
    for demand in range(np.uint64(len(demands.inverse_size))):
        first, inverse_size = demands.block_start[demand], demands.inverse_size[demand]
        block_count = demands.block_end[demand] - first
        curvature = demands.split_curvature[demand]
        slope, least_cost = 1 / max(curvature, MIN_DIVISOR), fill_vector(np.inf)
        feasible_total = total = 0.0
        for index in range(block_count):
            block = first + index
            sums, minima = _reduce_paths(blocks, block, arc_table)
            cost, flow = load_vector(blocks.cost, block), load_vector(blocks.flow, block)
            least_cost = select_minimum(least_cost, sums[PRICE] + cost)
            store_vector(scratch.threshold, index, sums[PRICE] + cost)
            store_vector(scratch.slope, index, fill_vector(slope))
            store_vector(scratch.change, index, select_minimum(minima[LIMIT], 1 / inverse_size))
            scaled = flow * minima[SCALE]
            store_vector(feasible_flow, block, scaled)
            feasible_total, total = feasible_total + sum_lanes(scaled), total + sum_lanes(flow)
            feasible_cost = feasible_cost + scaled * (cost + curvature / 2 * scaled)
            iterate_cost = iterate_cost + flow * (cost + curvature / 2 * flow)
        level = find_least_lane(least_cost)
        if curvature > 0:
            level = _find_level(demands, demand, block_count, scratch)
        feasible_value += _compute_utility(demands, demand, feasible_total)
        iterate_value += _compute_utility(demands, demand, total)
        best_value += _compute_max_profit(demands, demand, level)
        for index in range(block_count):
            gain = select_maximum(level - load_vector(scratch.threshold, index), 0.0)
            max_flow = load_vector(scratch.change, index)
            best_flow = select_minimum(gain * slope, max_flow)
            best_profit = best_profit + best_flow * (gain - curvature / 2 * best_flow)
    return (
        feasible_value - sum_lanes(feasible_cost),
        iterate_value - sum_lanes(iterate_cost),
        best_value + sum_lanes(best_profit),
    )
