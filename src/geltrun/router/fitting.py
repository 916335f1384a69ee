"""The passes over a headend's paths, from which ``headend`` composes a fit.

``router.native`` compiles these functions, so they use only what numba supports. A ``Kernel`` runs
the same source on numpy where that code is not loaded.
"""

import numpy as np

from geltrun.model.arrays import FloatArray, replace_values, sum_by_index, take_values
from geltrun.model.packing import (
    EPSILON_GBPS,
    USABLE_FRACTION,
    compute_floor,
    compute_growth,
    compute_protected_rate,
    compute_spare,
    compute_width,
    fill_flows,
    grow_flows,
    serve_floors,
    shrink_flows,
)
from geltrun.model.paths import PathSet
from geltrun.model.plan import LIMIT_BIT_COUNT, round_down, round_flows, select_live_weights
from geltrun.router.native.kernel import Kernel, LocalPaths, Traffic

MAX_LIMIT_GBPS = 1e30  # exceeds every budget, and stands in for an infinite limit
MAX_SCALING_ROUNDS = 22
SCALING_TOLERANCE = 2e-3  # of the demand, on the loads' distance from their budgets
SCALING_MOMENTUM = 0.8
MAX_MOMENTUM_STEP = 0.7
MAX_ARC_PRICE = 70.0
FILL_ROUNDS = 3
GROWTH_ROUNDS = 2
# A limit above its traffic needs a precision of only 0.2%. More bits would be noise in the log.
HEADROOM_BIT_COUNT = 10
# Preferences of a policy's traffic for its backup paths and for being dropped. The preferences
# for its planned paths sum to 1.
BACKUP_PREFERENCE = 0.03
DROP_PREFERENCE = 0.001
MIN_LATENCY_MS = 1.0
IDLE_FRACTION = (1 - USABLE_FRACTION) / 10  # of a full budget; it gives idle policies their weights


@Kernel
def route_traffic(
    traffic: Traffic, offered_gbps: FloatArray, admitted_gbps: FloatArray, budget_gbps: FloatArray
) -> FloatArray:
    """Return the flows of traffic without classes. The plan would admit ``admitted_gbps``."""
    paths = traffic.paths
    width_gbps = compute_width(paths, budget_gbps)
    protected_gbps = np.minimum(admitted_gbps, compute_protected_rate(offered_gbps, width_gbps))
    min_gbps = np.maximum(protected_gbps, compute_floor(offered_gbps, width_gbps))
    no_flow_gbps = np.zeros(len(traffic.split))
    flow_gbps = _add_flows(traffic, no_flow_gbps, budget_gbps, no_flow_gbps + 1.0)
    return serve_floors(paths, flow_gbps, min_gbps, budget_gbps)


@Kernel
def serve_traffic_floors(
    traffic: Traffic, flow_gbps: FloatArray, budget_gbps: FloatArray
) -> FloatArray:
    floor_gbps = compute_floor(traffic.demand_gbps, compute_width(traffic.paths, budget_gbps))
    return serve_floors(traffic.paths, flow_gbps, floor_gbps, budget_gbps)


@Kernel
def compute_limits(
    traffic: Traffic,
    flow_gbps: FloatArray,
    offered_gbps: FloatArray,
    planned_limit_gbps: FloatArray,
    budget_gbps: FloatArray,
) -> FloatArray:
    """Grow the flows into the budget. Return the paths' weights, and then the policies' limits."""
    paths, idle_gbps = traffic.paths, planned_limit_gbps * (offered_gbps == 0)
    if idle_gbps.any():  # Their traffic can return before the next fit.
        flow_gbps = flow_gbps + _reserve_idle_flows(traffic, idle_gbps, flow_gbps, budget_gbps)
    weight, limit_gbps = round_flows(
        paths, grow_flows(paths, flow_gbps, budget_gbps, GROWTH_ROUNDS)
    )
    return np.concatenate((weight, _round_headroom(limit_gbps, offered_gbps)))


@Kernel
def compute_limit_load(traffic: Traffic, weight: FloatArray, limit_gbps: FloatArray) -> FloatArray:
    """Return each arc's load if every policy sends at its rate limit."""
    paths = traffic.paths
    policy_gbps = np.minimum(limit_gbps, MAX_LIMIT_GBPS)
    flow_gbps = paths.repeat_by_path(policy_gbps) * _normalize_weights(paths, weight)
    return paths.compute_arc_load(flow_gbps, len(traffic.arc_latency_ms))


def _add_flows(
    traffic: Traffic, flow_gbps: FloatArray, budget_gbps: FloatArray, is_allowed: FloatArray
) -> FloatArray:
    """Return ``flow_gbps`` plus nearly the most that fits, where ``is_allowed[path]`` is 1."""
    paths, spare_gbps = traffic.paths, compute_spare(traffic.paths, flow_gbps, budget_gbps)
    unserved_gbps = np.maximum(traffic.demand_gbps - paths.sum_by_demand(flow_gbps), 0.0)
    added_gbps: FloatArray = paths.repeat_by_path(unserved_gbps) * traffic.split * is_allowed
    if added_gbps.sum() >= USABLE_FRACTION * unserved_gbps.sum() and np.all(
        paths.compute_arc_load(added_gbps, len(spare_gbps)) <= spare_gbps
    ):
        return flow_gbps + added_gbps
    width_gbps = paths.compute_path_minimum(spare_gbps) * is_allowed
    # Traffic that the paths cannot carry must not strengthen a policy against the others.
    unserved_gbps = np.minimum(unserved_gbps, paths.sum_by_demand(width_gbps))
    split = traffic.split * (width_gbps > 0)
    # A backup's preference falls with the fourth power of its latency.
    latency_ms = paths.sum_along_paths(traffic.arc_latency_ms) + MIN_LATENCY_MS
    backup = width_gbps / (latency_ms * latency_ms * (latency_ms * latency_ms))
    preference = _normalize_weights(
        paths, np.maximum(split, BACKUP_PREFERENCE * _normalize_weights(paths, backup))
    )
    added_gbps = _scale_flows(paths, split, preference, unserved_gbps, spare_gbps)
    flow_gbps = flow_gbps + shrink_flows(paths, added_gbps, spare_gbps)
    return fill_flows(paths, flow_gbps, traffic.demand_gbps, budget_gbps, FILL_ROUNDS, is_allowed)


add_flows = Kernel(_add_flows)
KERNELS = route_traffic, serve_traffic_floors, compute_limits, compute_limit_load, add_flows


def _reserve_idle_flows(
    traffic: Traffic, idle_gbps: FloatArray, flow_gbps: FloatArray, budget_gbps: FloatArray
) -> FloatArray:
    """Return the part of ``idle_gbps[policy]`` that fits beside ``flow_gbps``.

    Each policy keeps its split over the live paths, even where the budget is full.
    """
    paths = traffic.paths
    weight = select_live_weights(paths, traffic.split, budget_gbps)
    request_gbps = paths.repeat_by_path(idle_gbps) * _normalize_weights(paths, weight)
    spare_gbps = compute_spare(paths, flow_gbps, budget_gbps) + IDLE_FRACTION * budget_gbps
    growth = np.minimum(compute_growth(paths, request_gbps, spare_gbps), 1.0)
    return request_gbps * paths.repeat_by_path(growth)


def _round_headroom(limit_gbps: FloatArray, demand_gbps: FloatArray) -> FloatArray:
    """Return limits that are no higher, and that admit as much of ``demand_gbps``."""
    ceiling_gbps = round_down(demand_gbps * (1 + 2.0 ** (2 - LIMIT_BIT_COUNT)), LIMIT_BIT_COUNT)
    return np.minimum(
        np.maximum(ceiling_gbps, round_down(limit_gbps, HEADROOM_BIT_COUNT)), limit_gbps
    )


def _normalize_weights(paths: PathSet, weight: FloatArray) -> FloatArray:
    total = paths.sum_by_demand(weight)
    return weight / paths.repeat_by_path(replace_values(total, total <= 0, 1.0))


def _scale_flows(
    paths: LocalPaths,
    split: FloatArray,
    preference: FloatArray,
    demand_gbps: FloatArray,
    budget_gbps: FloatArray,
) -> FloatArray:
    """Return nearly the largest flows, close to ``split``. They may exceed the budget slightly.

    This is iterative scaling for maximum flow with a relative-entropy penalty. A demand divides in
    proportion to each path's preference times exp(-price), and an arc's price rises until its load
    fits. So one policy's burst moves others to their backups.
    """
    weight = split + preference * (paths.repeat_by_path(paths.sum_by_demand(split)) == 0)
    price: FloatArray = np.zeros(len(budget_gbps))
    last_step = price
    tolerance_gbps = SCALING_TOLERANCE * demand_gbps.sum()
    # The rounds skip the paths without flow, and the arcs that no flows can overload.
    max_flow_gbps = paths.repeat_by_path(demand_gbps) * (preference > 0)
    can_overload = paths.compute_arc_load(max_flow_gbps, len(budget_gbps)) > budget_gbps
    paths = paths.select_hops(max_flow_gbps > 0, can_overload)
    for _ in range(MAX_SCALING_ROUNDS):
        flow_gbps = _divide_demands(paths, demand_gbps, weight)
        load_gbps = paths.compute_arc_load(flow_gbps, len(budget_gbps))
        # The other arcs, about six in seven, have a price and a step of 0 after this round.
        arcs = ((load_gbps > budget_gbps) | (price > 0)).nonzero()[0]
        load_gbps, limit_gbps = take_values(load_gbps, arcs), take_values(budget_gbps, arcs)
        if np.abs(load_gbps - limit_gbps).sum() <= tolerance_gbps:
            break
        old_price = take_values(price, arcs)
        step = np.log((load_gbps + EPSILON_GBPS) / (limit_gbps + EPSILON_GBPS))
        step = SCALING_MOMENTUM * take_values(last_step, arcs) + step
        new_price = np.minimum(np.maximum(old_price + step, 0.0), MAX_ARC_PRICE)
        step = np.minimum(np.maximum(new_price - old_price, -MAX_MOMENTUM_STEP), MAX_MOMENTUM_STEP)
        price = sum_by_index(arcs, new_price, len(budget_gbps))
        last_step = sum_by_index(arcs, step, len(budget_gbps))
        weight = preference * np.exp(-paths.sum_along_paths(price))
    # A backup stays idle unless congestion has raised its part above its preference.
    is_minor = weight <= BACKUP_PREFERENCE * paths.repeat_by_path(paths.sum_by_demand(weight))
    return _divide_demands(paths, demand_gbps, weight * ~(is_minor & (split == 0)))


def _divide_demands(paths: PathSet, demand_gbps: FloatArray, weight: FloatArray) -> FloatArray:
    total_weight = np.maximum(paths.sum_by_demand(weight), DROP_PREFERENCE)
    return weight * paths.repeat_by_path(demand_gbps / total_weight)
