"""Operations that keep path flows inside per-arc budgets, shared by planners and headends.

A headend runs them as machine code (see ``router.native``), so they use only what numba supports.
"""

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, replace_values
from geltrun.model.paths import PathSet

# Far below one bit per second. It replaces a zero divisor.
EPSILON_GBPS = 1e-30
# Computed limits use this fraction of a budget, so that rounding errors cannot exceed it.
USABLE_FRACTION = 1 - 1e-9
# Each demand's floor is served before the rest of any other, so that no pair starves. Its protected
# part is preferred. Both are capped by a part of one path, so that a large demand evicts no others.
PAIR_FLOOR_FRACTION = 0.02
MAX_FLOOR_WIDTH = 0.5
PROTECTED_FRACTION = 0.2
_FLOOR_FILL_ROUNDS = 3


def compute_width(paths: PathSet, budget_gbps: FloatArray) -> FloatArray:
    """Return the most that any one path of each demand can carry."""
    return np.maximum(-paths.compute_demand_minimum(-paths.compute_path_minimum(budget_gbps)), 0.0)


def compute_floor(rate_gbps: FloatArray, width_gbps: FloatArray) -> FloatArray:
    floor_gbps: FloatArray = np.minimum(
        PAIR_FLOOR_FRACTION * rate_gbps, MAX_FLOOR_WIDTH * width_gbps
    )
    return floor_gbps


def compute_protected_rate(rate_gbps: FloatArray, width_gbps: FloatArray) -> FloatArray:
    protected_gbps: FloatArray = PROTECTED_FRACTION * np.minimum(rate_gbps, width_gbps)
    return np.maximum(protected_gbps, compute_floor(rate_gbps, width_gbps))


def limit_flows(paths: PathSet, flow_gbps: FloatArray, limit_gbps: FloatArray) -> FloatArray:
    """Scale each demand's flows down to a total of at most ``limit_gbps[demand]``."""
    factor: FloatArray = np.minimum(
        limit_gbps / (paths.sum_by_demand(flow_gbps) + EPSILON_GBPS), 1.0
    )
    return flow_gbps * paths.repeat_by_path(factor)


def shrink_flows(paths: PathSet, flow_gbps: FloatArray, budget_gbps: FloatArray) -> FloatArray:
    """Scale each path's flow down by the overload of its most overloaded arc."""
    load_gbps = paths.compute_arc_load(flow_gbps, len(budget_gbps))
    factor = np.minimum(budget_gbps / (load_gbps + EPSILON_GBPS), 1.0)
    return flow_gbps * paths.compute_path_minimum(factor)


def compute_spare(paths: PathSet, flow_gbps: FloatArray, budget_gbps: FloatArray) -> FloatArray:
    """Return each arc's unused budget."""
    if not flow_gbps.any():
        return budget_gbps
    return np.maximum(budget_gbps - paths.compute_arc_load(flow_gbps, len(budget_gbps)), 0.0)


def fill_flows(
    paths: PathSet,
    flow_gbps: FloatArray,
    demand_gbps: FloatArray,
    budget_gbps: FloatArray,
    round_count: int,
    is_allowed: BoolArray | FloatArray | bool = True,
) -> FloatArray:
    """Add each demand's unserved part to its allowed paths, in proportion to spare budget."""
    for _ in range(round_count):
        unserved_gbps = np.maximum(demand_gbps - paths.sum_by_demand(flow_gbps), 0.0)
        if np.all(unserved_gbps <= (1 - USABLE_FRACTION) * np.abs(demand_gbps)):
            break
        spare_gbps = compute_spare(paths, flow_gbps, budget_gbps)
        path_spare_gbps = paths.compute_path_minimum(spare_gbps) * is_allowed
        fraction = unserved_gbps / (paths.sum_by_demand(path_spare_gbps) + EPSILON_GBPS)
        request_gbps = path_spare_gbps * paths.repeat_by_path(np.minimum(fraction, 1.0))
        flow_gbps = flow_gbps + shrink_flows(paths, request_gbps, spare_gbps)
    return flow_gbps


def serve_floors(
    paths: PathSet, flow_gbps: FloatArray, floor_gbps: FloatArray, budget_gbps: FloatArray
) -> FloatArray:
    """Give ``floor_gbps[demand]`` priority, and spread a smaller budget over all of its demands."""
    served_gbps = paths.sum_by_demand(flow_gbps) / USABLE_FRACTION
    if np.all(served_gbps >= floor_gbps):
        return flow_gbps
    kept_gbps = limit_flows(paths, flow_gbps, floor_gbps)
    added_gbps = fill_flows(paths, 0 * flow_gbps, floor_gbps - served_gbps, budget_gbps, 1)
    reserved_gbps = shrink_flows(paths, kept_gbps + added_gbps, budget_gbps)
    reserved_gbps = fill_flows(paths, reserved_gbps, floor_gbps, budget_gbps, _FLOOR_FILL_ROUNDS)
    spare_gbps = compute_spare(paths, reserved_gbps, budget_gbps)
    return reserved_gbps + shrink_flows(paths, flow_gbps - kept_gbps, spare_gbps)


def compute_growth(paths: PathSet, flow_gbps: FloatArray, spare_gbps: FloatArray) -> FloatArray:
    """Return, by demand, a multiple of its flows. Together these multiples fit ``spare_gbps``."""
    arc_growth = spare_gbps / (paths.compute_arc_load(flow_gbps, len(spare_gbps)) + EPSILON_GBPS)
    path_growth = replace_values(paths.compute_path_minimum(arc_growth), flow_gbps <= 0, np.inf)
    growth = paths.compute_demand_minimum(path_growth)
    return replace_values(growth, np.isinf(growth), 0.0)


def grow_flows(
    paths: PathSet, flow_gbps: FloatArray, budget_gbps: FloatArray, round_count: int
) -> FloatArray:
    """Scale each demand's flows up into the spare budget, without changing its split."""
    growing_gbps = flow_gbps
    for _ in range(round_count):
        spare_gbps = compute_spare(paths, flow_gbps, budget_gbps)
        growth = paths.repeat_by_path(compute_growth(paths, growing_gbps, spare_gbps))
        flow_gbps = flow_gbps + growing_gbps * growth
        growing_gbps = growing_gbps * (growth > 1e-6)
    return flow_gbps
