"""The kernels of ``geltrun.solver.flows``, which describes the method.

Indexes are unsigned, because numba tests every signed index for a negative value.
"""

from typing import NamedTuple

from geltrun.model.arrays import FloatArray, IntArray
from geltrun.solver.compilation import compile_kernel

# A price difference of this size moves at most one whole demand, which bounds rounding errors.
PRICE_RESOLUTION = 1e-6
# A demand does not move for a smaller price difference, which would be a rounding error.
MIN_GAIN = 1e-12
# A step is shortened if the curvature that it meets exceeds the modelled one by this factor.
MAX_CURVATURE_RATIO = 1.5
# A feasible load is at most this fraction of the limit, so that it fits in any order of summation.
MAX_FILL = 1 - 1e-9
MIN_DIVISOR = 1e-100


class DemandArrays(NamedTuple):
    path_start: IntArray  # [demand]
    path_end: IntArray  # [demand]
    tier_gbps: FloatArray  # [demand, tier]
    tier_value: FloatArray  # [demand, tier]
    inverse_size: FloatArray  # [demand], 1 / demand_gbps
    split_penalty: float


class PathArrays(NamedTuple):
    hop_start: IntArray  # [path]
    hop_end: IntArray  # [path]
    hop_arc: IntArray  # [hop]
    cost: FloatArray  # [path], the marginal cost at zero flow
    max_flow: FloatArray  # [path], the least of its demand and its arcs' limits
    flow: FloatArray  # [path], the iterate; it may overload an arc


class ArcArrays(NamedTuple):
    """Every array is ``[arc]``."""

    limit: FloatArray
    idle_price: FloatArray  # curvature * background_gbps
    curvature: FloatArray
    limit_price: FloatArray  # the multiplier of load <= limit
    penalty: FloatArray  # the augmented Lagrangian's price per Gbps of overload
    load: FloatArray
    price: FloatArray  # the augmented Lagrangian's derivative by load
    model_slope: FloatArray  # the derivative of price by load that a step assumes


@compile_kernel
def load_flows(paths: PathArrays, limit: FloatArray, load: FloatArray) -> None:
    """Lower ``max_flow`` to the limits, clip the flows to it, and add them to ``load``."""
    hop_start, hop_end, hop_arc, _, max_flow, flow = paths
    for path in range(len(flow)):
        for hop in range(hop_start[path], hop_end[path]):
            max_flow[path] = min(max_flow[path], limit[hop_arc[hop]])
        flow[path] = min(flow[path], max_flow[path])
        if flow[path] > 0:
            for hop in range(hop_start[path], hop_end[path]):
                load[hop_arc[hop]] += flow[path]


@compile_kernel
def find_level(
    demands: DemandArrays, demand: int, path_count: int, threshold: FloatArray, slope: FloatArray
) -> float:
    """Return the level that is a marginal utility of ``sum(slope * max(level - threshold, 0))``.

    A scan finds the tier in which the sum ends. The sum is convex in the level, so Newton's method
    descends from that tier's value in finitely many steps. Without an active path the root is inf
    or NaN, which ends the search.
    """
    tier, tier_end = 0, demands.tier_gbps[demand, 0]
    while tier + 1 < demands.tier_gbps.shape[1]:
        total, next_value = 0.0, demands.tier_value[demand, tier + 1]
        for index in range(path_count):
            total += slope[index] * max(next_value - threshold[index], 0.0)
        if total < tier_end:
            break
        tier += 1
        tier_end += demands.tier_gbps[demand, tier]
    level: float = demands.tier_value[demand, tier]
    while True:
        numerator, denominator = tier_end, 0.0
        for index in range(path_count):
            active_slope = slope[index] * (level > threshold[index])
            numerator += active_slope * threshold[index]
            denominator += active_slope
        root = numerator / denominator
        if not root < level:
            return level
        level = root


@compile_kernel
def _apply_changes(
    paths: PathArrays, arcs: ArcArrays, first: int, path_count: int, change: FloatArray
) -> float:
    """Change one demand's flows. Return the change of the arcs' cost, by the trapezoid rule."""
    hop_start, hop_end, hop_arc, _, _, flow = paths
    limit, idle_price, curvature, limit_price, penalty, load, price, _ = arcs
    cost_change = 0.0
    for index in range(path_count):
        step, path = change[index], first + index
        if step != 0:
            flow[path] += step
            for hop in range(hop_start[path], hop_end[path]):
                arc = hop_arc[hop]
                new_load = load[arc] + step
                new_price = max(limit_price[arc] + penalty[arc] * (new_load - limit[arc]), 0.0)
                new_price += idle_price[arc] + curvature[arc] * new_load
                cost_change += step * (price[arc] + new_price)
                load[arc], price[arc] = new_load, new_price
    return cost_change / 2


@compile_kernel
def sweep_demands(
    demands: DemandArrays,
    paths: PathArrays,
    arcs: ArcArrays,
    order: IntArray,
    moved: IntArray,
    scratch: FloatArray,
) -> int:
    """Step each demand of ``order`` in turn. Write those that changed to ``moved``; count them."""
    hop_start, hop_end, hop_arc, cost, max_flow, flow = paths
    threshold, slope, path_price, change = scratch[0], scratch[1], scratch[2], scratch[3]
    moved_count = 0
    for demand in order:
        first = demands.path_start[demand]
        path_count = demands.path_end[demand] - first
        split_curvature = demands.split_penalty * demands.inverse_size[demand]
        for index in range(path_count):
            path = first + index
            price, price_slope = 0.0, PRICE_RESOLUTION * demands.inverse_size[demand]
            for hop in range(hop_start[path], hop_end[path]):
                price += arcs.price[hop_arc[hop]]
                price_slope += arcs.model_slope[hop_arc[hop]]
            path_price[index] = price
            slope[index] = (max_flow[path] > 0) / (price_slope + split_curvature)
            threshold[index] = price + cost[path] - price_slope * flow[path]
        level = find_level(demands, demand, path_count, threshold, slope)
        has_moved = False
        for index in range(path_count):
            change[index] = slope[index] * max(level - threshold[index], 0.0) - flow[first + index]
            has_moved |= abs(change[index]) > MIN_GAIN * slope[index]
        if not has_moved:
            continue
        moved[moved_count] = demand
        moved_count += 1
        # The model ignores that the demand's paths share arcs, and that a slack arc can fill.
        modelled, measured = 0.0, 2 * _apply_changes(paths, arcs, first, path_count, change)
        for index in range(path_count):
            modelled += change[index] * change[index] / max(slope[index], MIN_DIVISOR)
            measured += change[index] * (split_curvature * change[index] - 2 * path_price[index])
        if measured > MAX_CURVATURE_RATIO * modelled:
            for index in range(path_count):
                change[index] *= modelled / measured - 1
            _apply_changes(paths, arcs, first, path_count, change)
    return moved_count


@compile_kernel
def compute_demand_bounds(
    demands: DemandArrays,
    paths: PathArrays,
    order: IntArray,
    price: FloatArray,
    arc_scale: FloatArray,
    feasible_flow: FloatArray,
    feasible_load: FloatArray,
    scratch: FloatArray,
) -> tuple[float, float, float]:
    """Scale each flow by the least ``arc_scale`` on its path, and return three sums over demands.

    They are the utility less the path costs of the scaled flows and of the iterate, and the most
    that any flows could gain if they also paid ``price``.
    """
    hop_start, hop_end, hop_arc, cost, max_flow, flow = paths
    threshold, slope = scratch[0], scratch[1]
    feasible_value = iterate_value = best_value = 0.0
    for demand in order:
        first = demands.path_start[demand]
        path_count = demands.path_end[demand] - first
        curvature = demands.split_penalty * demands.inverse_size[demand]
        response = 1 / max(curvature, 1e-3 * PRICE_RESOLUTION * demands.inverse_size[demand])
        feasible_total = total = 0.0
        for index in range(path_count):
            path = first + index
            weight, scale = cost[path], 1.0
            for hop in range(hop_start[path], hop_end[path]):
                weight += price[hop_arc[hop]]
                scale = min(scale, arc_scale[hop_arc[hop]])
            threshold[index], slope[index] = weight, response * (max_flow[path] > 0)
            scaled = feasible_flow[path] = flow[path] * scale
            if scaled < flow[path]:
                for hop in range(hop_start[path], hop_end[path]):
                    feasible_load[hop_arc[hop]] += scaled - flow[path]
            feasible_total, total = feasible_total + scaled, total + flow[path]
            feasible_value -= scaled * (cost[path] + curvature / 2 * scaled)
            iterate_value -= flow[path] * (cost[path] + curvature / 2 * flow[path])
        level = find_level(demands, demand, path_count, threshold, slope)
        for tier in range(demands.tier_gbps.shape[1]):
            width, value = demands.tier_gbps[demand, tier], demands.tier_value[demand, tier]
            feasible_value += value * min(max(feasible_total, 0.0), width)
            iterate_value += value * min(max(total, 0.0), width)
            best_value += width * max(value - level, 0.0)
            feasible_total, total = feasible_total - width, total - width
        inverse_curvature = 1 / max(curvature, MIN_DIVISOR)
        for index in range(path_count):
            gain = max(level - threshold[index], 0.0)
            best_flow = min(gain * inverse_curvature, max_flow[first + index])
            best_value += best_flow * (gain - curvature / 2 * best_flow)
    return feasible_value, iterate_value, best_value
