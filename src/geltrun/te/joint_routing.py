"""Move interactive traffic off the arcs that lower classes need.

One solve has two demands per pair: its interactive flow within the bound, and its lower classes.
Interactive headroom then gets only the budget that default traffic leaves.

If the latency bound costs too much throughput, the flows move toward a second solve without it.
"""

from collections.abc import Callable
from dataclasses import dataclass, replace

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray
from geltrun.model.packing import (
    EPSILON_GBPS,
    compute_floor,
    compute_spare,
    compute_width,
    fill_flows,
    limit_flows,
    shrink_flows,
)
from geltrun.model.paths import PathSet
from geltrun.solver.compiled_paths import (
    compile_paths,
    compute_demand_minimum,
    merge_flows,
    merge_paths,
)
from geltrun.solver.flows import NewPaths, solve_flows
from geltrun.solver.problem import FlowProblem
from geltrun.te.objective import compute_default_value
from geltrun.te.path_finder import PathFinder
from geltrun.te.planner_settings import PlannerSettings

_INTERACTIVE_FACTOR = 2.0  # the value of interactive traffic over that of default traffic
_LATENCY_FACTORS = (30.0, 900.0)  # of the searches for a cheaper path inside the bound
_BOUND_COST = 0.2  # of a path above the latency bound; below the value of bulk traffic
_FILL_ROUNDS = 3
_MAX_SHORTFALL = 1e-6  # of a pair's interactive flow; a smaller one is a rounding error

_JointFlows = list[tuple[PathSet, FloatArray]]  # of interactive traffic, and of the lower classes


@dataclass(frozen=True, eq=False)
class JointProblem:
    finder: PathFinder
    class_gbps: FloatArray  # [class, pair]
    budget_gbps: FloatArray  # [arc]
    arc_cost: FloatArray  # [arc]
    find_unbounded_paths: Callable[[PathSet], BoolArray]
    settings: PlannerSettings


def route_interactive_jointly(
    problem: JointProblem, paths: PathSet, class_flow_gbps: FloatArray, reserved_gbps: FloatArray
) -> tuple[PathSet, FloatArray]:
    """Return interactive flows that serve each pair as ``class_flow_gbps[class, path]`` does.

    With their headroom, they are at most ``reserved_gbps[pair]``.
    """
    bounded_gbps = class_flow_gbps[0] * ~problem.find_unbounded_paths(paths)
    fixed_gbps, rate_gbps = class_flow_gbps[0] - bounded_gbps, paths.sum_by_demand(bounded_gbps)
    budget_gbps = compute_spare(paths, fixed_gbps, problem.budget_gbps)
    flows = _solve_jointly(
        problem, paths, bounded_gbps, class_flow_gbps[1:].sum(axis=0), budget_gbps
    )
    flows = _limit_bound_loss(problem, flows, budget_gbps, float(fixed_gbps.sum()))
    paths, (old_gbps, fixed_gbps, flow_gbps, lower_gbps) = merge_flows(
        (paths, bounded_gbps), (paths, fixed_gbps), *flows
    )
    # The solver's result is scaled to fit the budget, which costs interactive traffic too.
    for is_allowed in flow_gbps > 0, ~problem.find_unbounded_paths(paths):
        flow_gbps = fill_flows(paths, flow_gbps, rate_gbps, budget_gbps, _FILL_ROUNDS, is_allowed)
    if np.any(paths.sum_by_demand(flow_gbps) < (1 - _MAX_SHORTFALL) * rate_gbps):
        flow_gbps = old_gbps
    headroom_gbps = np.maximum(reserved_gbps - paths.sum_by_demand(flow_gbps + fixed_gbps), 0.0)
    growth = headroom_gbps / (rate_gbps + EPSILON_GBPS)
    request_gbps = flow_gbps * growth.take(paths.path_demand)
    flow_gbps = flow_gbps + fixed_gbps
    return paths, flow_gbps + _fit_headroom(problem, paths, request_gbps, flow_gbps, lower_gbps)


def _limit_bound_loss(
    problem: JointProblem, flows: _JointFlows, budget_gbps: FloatArray, fixed_gbps: float
) -> _JointFlows:
    """Move ``flows`` toward those without a latency bound, until their loss is within limits."""
    settings, offered_gbps = problem.settings, problem.class_gbps.sum()
    carried_gbps = fixed_gbps + sum(flow_gbps.sum() for _, flow_gbps in flows)
    missing_gbps = (1 - settings.max_bound_loss) * offered_gbps - carried_gbps
    if missing_gbps <= 0:
        return flows
    paths, (interactive_gbps, lower_gbps) = merge_flows(*flows)
    unbounded = _solve_jointly(
        problem, paths, interactive_gbps, lower_gbps, budget_gbps, may_exceed_bound=True
    )
    paths, merged_gbps = merge_flows(*flows, *unbounded)
    old_gbps, new_gbps = np.reshape(merged_gbps, (2, 2, -1))
    gain_gbps = new_gbps.sum() - old_gbps.sum()
    missing_gbps = min(missing_gbps, gain_gbps - settings.max_total_loss * carried_gbps)
    if missing_gbps <= 0:
        return flows
    return [(paths, each) for each in old_gbps + missing_gbps / gain_gbps * (new_gbps - old_gbps)]


def _solve_jointly(
    problem: JointProblem,
    paths: PathSet,
    interactive_gbps: FloatArray,
    lower_gbps: FloatArray,
    budget_gbps: FloatArray,
    may_exceed_bound: bool = False,
) -> _JointFlows:
    finder, settings, pair_count = problem.finder, problem.settings, paths.demand_count
    tier_gbps = np.zeros((2 * pair_count, len(problem.class_gbps)))
    tier_gbps[:pair_count, 0] = paths.sum_by_demand(interactive_gbps)
    tier_gbps[pair_count:, 1:] = problem.class_gbps[1:].T
    rate_gbps = tier_gbps.sum(axis=1)
    default_value = compute_default_value(finder.network, settings)
    tier_value = np.array([_INTERACTIVE_FACTOR * default_value, default_value, 1.0])

    def find_allowed_paths(interactive: PathSet) -> BoolArray:
        return ~problem.find_unbounded_paths(interactive) | may_exceed_bound

    def stack_with_cost(interactive: PathSet, lower: PathSet) -> tuple[PathSet, FloatArray]:
        interactive = interactive.select_paths(find_allowed_paths(interactive))
        stacked = _stack_paths(interactive, lower)
        cost = stacked.sum_along_paths(problem.arc_cost)
        cost[: interactive.path_count] += _BOUND_COST * problem.find_unbounded_paths(interactive)
        return stacked, cost

    def find_paths(current: FlowProblem, price: FloatArray) -> NewPaths | None:
        price = np.where(budget_gbps > 0, price, np.inf)
        total_cost = current.path_cost + current.paths.sum_along_paths(price)
        max_cost = compute_demand_minimum(current.paths, total_cost) - settings.min_path_gain
        cheapest = finder.find_cheapest_paths(price + problem.arc_cost)
        shorter = [
            finder.find_cheapest_paths(price + f * problem.arc_cost) for f in _LATENCY_FACTORS
        ]
        found, cost = stack_with_cost(merge_paths(cheapest, *shorter).paths, cheapest)
        gain = np.maximum(max_cost.take(found.path_demand) - cost - found.sum_along_paths(price), 0)
        total_gain = np.minimum(gain, 1.0) @ rate_gbps.take(found.path_demand)
        if total_gain <= settings.round_gain * rate_gbps.sum():
            return None
        return NewPaths(found.select_paths(gain > 0), cost[gain > 0])

    lower_gbps = limit_flows(paths, lower_gbps, rate_gbps[pair_count:])
    joint = FlowProblem(
        *stack_with_cost(paths, paths),
        tier_gbps,
        tier_value,
        budget_gbps,
        np.zeros(len(budget_gbps)),
        settings.churn_penalty,
        np.append(interactive_gbps[find_allowed_paths(paths)], lower_gbps),
    )
    # The gap is relative to an objective that the tiers' values inflate.
    inflation = max(tier_value @ tier_gbps.sum(axis=0) / (rate_gbps.sum() + EPSILON_GBPS), 1.0)
    solver = settings.slice_solver
    solver = replace(solver, gap_tolerance=solver.gap_tolerance / inflation)
    solution = solve_flows(joint, None, solver, find_paths, settings.path_rounds)
    stacked = solution.problem.paths
    halves = map(stacked.select_demands, np.arange(2 * pair_count).reshape(2, -1))
    flows_gbps = np.split(solution.flow_gbps, [stacked.demand_offset[pair_count]])
    return list(zip(halves, flows_gbps, strict=True))


def _fit_headroom(
    problem: JointProblem,
    paths: PathSet,
    request_gbps: FloatArray,
    interactive_gbps: FloatArray,
    lower_gbps: FloatArray,
) -> FloatArray:
    """Return the part of ``request_gbps[path]`` that displaces no default and little bulk."""
    _, default_gbps, bulk_gbps = problem.class_gbps
    budget_gbps = compute_spare(paths, interactive_gbps, problem.budget_gbps)
    floor_gbps = compute_floor(bulk_gbps, compute_width(paths, budget_gbps))
    priority_gbps = limit_flows(paths, lower_gbps, default_gbps + floor_gbps)
    # A pair's lower classes use its headroom, so it is free as far as they have the same paths.
    free_gbps = np.minimum(request_gbps, priority_gbps)
    spare_gbps = compute_spare(paths, priority_gbps, budget_gbps)
    added_gbps = shrink_flows(paths, request_gbps - free_gbps, spare_gbps)
    idle_gbps = np.maximum(free_gbps + added_gbps - lower_gbps, 0.0)
    load_gbps = paths.compute_arc_load(idle_gbps, len(budget_gbps))
    excess_gbps = np.maximum(load_gbps - compute_spare(paths, lower_gbps, budget_gbps), 0.0)
    carried_gbps = interactive_gbps.sum() + lower_gbps.sum()
    max_excess_gbps = problem.settings.max_throughput_cost * carried_gbps
    removed_fraction = max(1 - max_excess_gbps / (excess_gbps.sum() + EPSILON_GBPS), 0.0)
    kept_gbps = shrink_flows(paths, idle_gbps, load_gbps - removed_fraction * excess_gbps)
    headroom_gbps: FloatArray = np.maximum(free_gbps + added_gbps - idle_gbps + kept_gbps, 0.0)
    return shrink_flows(paths, headroom_gbps, budget_gbps)


def _stack_paths(first: PathSet, second: PathSet) -> PathSet:
    """Return the demands of ``first``, followed by those of ``second``."""
    return compile_paths(
        PathSet(
            np.append(first.demand_offset[:-1], second.demand_offset + first.path_count),
            np.append(first.path_offset[:-1], second.path_offset + len(first.arc)),
            np.append(first.arc, second.arc),
        )
    )
