"""Move interactive traffic off the arcs that lower classes need.

One solve has two demands per pair: its interactive flow within the bound, and its lower classes.
Interactive headroom then gets only the budget that default traffic leaves.

The same solve without the bound gives the maximum of ``priority_cost.py``.
"""

from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray
from geltrun.model.classes import TrafficClass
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
    merge_flows,
    merge_paths,
    stack_paths,
)
from geltrun.solver.flows import NewPaths, select_new_paths, solve_flows
from geltrun.solver.problem import FlowProblem, FlowSolution
from geltrun.te.objective import compute_default_value
from geltrun.te.path_finder import PathFinder
from geltrun.te.planner_settings import PlannerSettings
from geltrun.te.priority_cost import ClassFlows, compute_carried

_INTERACTIVE_FACTOR = 2.0  # the value of interactive traffic over that of default traffic
_LATENCY_FACTORS = (30.0, 900.0)  # of the searches for a cheaper path inside the bound
_FILL_ROUNDS = 3
_MAX_SHORTFALL = 1e-6  # of a pair's interactive flow; a smaller one is a rounding error


class _InteractiveTerms(NamedTuple):
    rate_gbps: FloatArray  # [pair]
    value_factor: float  # its value over that of default traffic
    may_exceed_bound: bool


@dataclass(frozen=True, eq=False)
class JointProblem:
    finder: PathFinder
    class_gbps: FloatArray  # [class, pair]
    budget_gbps: FloatArray  # [arc]
    arc_cost: FloatArray  # [arc]
    settings: PlannerSettings
    limit_price: FloatArray  # [arc], from which a solve starts


def route_interactive_jointly(
    problem: JointProblem,
    paths: PathSet,
    class_flow_gbps: FloatArray,
    reserved_gbps: FloatArray,
    min_gain_gbps: FloatArray,
) -> tuple[tuple[PathSet, FloatArray] | None, FloatArray]:
    """Return interactive flows that serve each pair as ``class_flow_gbps[class, path]`` does.

    With their headroom, they are at most ``reserved_gbps[pair]``. Return None instead if even
    without headroom, neither default traffic nor all traffic gains its part of ``min_gain_gbps``.
    Also return the arcs' prices.
    """
    bounded_gbps = class_flow_gbps[0] * ~problem.finder.find_unbounded_paths(paths)
    fixed_gbps, rate_gbps = class_flow_gbps[0] - bounded_gbps, paths.sum_by_demand(bounded_gbps)
    budget_gbps = compute_spare(paths, fixed_gbps, problem.budget_gbps)
    solution = _solve_jointly(
        replace(problem, budget_gbps=budget_gbps),
        paths,
        np.stack([bounded_gbps, class_flow_gbps[1:].sum(axis=0)]),
        _InteractiveTerms(rate_gbps, _INTERACTIVE_FACTOR, may_exceed_bound=False),
    )
    old_gbps = np.minimum([paths.sum_by_demand(row) for row in class_flow_gbps], problem.class_gbps)
    served_gbps = solution.problem.paths.sum_by_demand(solution.flow_gbps)[paths.demand_count :]
    default_gbps = np.minimum(served_gbps, problem.class_gbps[TrafficClass.DEFAULT])
    gain_gbps = default_gbps.sum() - old_gbps[1].sum(), served_gbps.sum() - old_gbps[1:].sum()
    if np.all(gain_gbps < min_gain_gbps):
        return None, solution.limit_price
    flows = _split_halves(solution.problem.paths, solution.flow_gbps)
    paths, (old_gbps, fixed_gbps, flow_gbps, lower_gbps) = merge_flows(
        (paths, bounded_gbps), (paths, fixed_gbps), *flows
    )
    # The solver's result is scaled to fit the budget, which costs interactive traffic too.
    for is_allowed in flow_gbps > 0, ~problem.finder.find_unbounded_paths(paths):
        flow_gbps = fill_flows(paths, flow_gbps, rate_gbps, budget_gbps, _FILL_ROUNDS, is_allowed)
    if np.any(paths.sum_by_demand(flow_gbps) < (1 - _MAX_SHORTFALL) * rate_gbps):
        flow_gbps = old_gbps
    headroom_gbps = np.maximum(reserved_gbps - paths.sum_by_demand(flow_gbps + fixed_gbps), 0.0)
    growth = headroom_gbps / (rate_gbps + EPSILON_GBPS)
    request_gbps = flow_gbps * growth.take(paths.path_demand)
    flow_gbps = flow_gbps + fixed_gbps
    flow_gbps += _fit_headroom(problem, paths, request_gbps, flow_gbps, lower_gbps)
    return (paths, flow_gbps), solution.limit_price


def maximize_classes(problem: JointProblem, start: ClassFlows) -> ClassFlows:
    """Return the ``flow_gbps[class, path]`` that keep only the order of the classes.

    Return ``start`` itself if it is well within ``max_throughput_cost`` of those.
    """
    paths, class_flow_gbps = start
    factor = compute_default_value(problem.finder.network, problem.settings)
    terms = _InteractiveTerms(problem.class_gbps[0], factor, may_exceed_bound=True)
    start_gbps = np.stack([class_flow_gbps[0], class_flow_gbps[1:].sum(axis=0)])
    solution = _solve_jointly(problem, paths, start_gbps, terms)
    min_gbps = (1 - problem.settings.max_throughput_cost / 2) * solution.flow_gbps.sum()
    if compute_carried(*start, problem.class_gbps).sum() >= min_gbps:
        return start
    flows = _split_halves(solution.problem.paths, fill_tiers(solution, _FILL_ROUNDS))
    paths, (interactive_gbps, lower_gbps) = merge_flows(*flows)
    default_gbps = limit_flows(paths, lower_gbps, problem.class_gbps[TrafficClass.DEFAULT])
    return paths, np.stack([interactive_gbps, default_gbps, lower_gbps - default_gbps])


def fill_tiers(solution: FlowSolution, round_count: int) -> FloatArray:
    """The solver scales all flows on an overloaded arc alike. Move that loss to the last tier."""
    problem, paths = solution.problem, solution.problem.paths
    flow_gbps: FloatArray = np.zeros(paths.path_count)
    for rate_gbps in np.cumsum(problem.tier_gbps.T, axis=0):
        missing_gbps = np.maximum(rate_gbps - paths.sum_by_demand(flow_gbps), 0.0)
        added_gbps = limit_flows(paths, (solution.flow_gbps - flow_gbps).clip(0), missing_gbps)
        spare_gbps = compute_spare(paths, flow_gbps, problem.limit_gbps)
        flow_gbps = flow_gbps + shrink_flows(paths, added_gbps, spare_gbps)
        for is_allowed in solution.flow_gbps > 0, True:
            flow_gbps = fill_flows(
                paths, flow_gbps, rate_gbps, problem.limit_gbps, round_count, is_allowed
            )
    return flow_gbps


def _solve_jointly(
    problem: JointProblem, paths: PathSet, start_gbps: FloatArray, terms: _InteractiveTerms
) -> FlowSolution:
    """The solution's demands are the interactive pairs, followed by their lower classes.

    ``start_gbps[2, path]`` has the flows of both.
    """
    finder, settings, pair_count = problem.finder, problem.settings, paths.demand_count
    budget_gbps, (interactive_gbps, lower_gbps) = problem.budget_gbps, start_gbps
    tier_gbps = np.zeros((2 * pair_count, len(problem.class_gbps)))
    tier_gbps[:pair_count, 0] = terms.rate_gbps
    tier_gbps[pair_count:, 1:] = problem.class_gbps[1:].T
    rate_gbps = tier_gbps.sum(axis=1)
    default_value = compute_default_value(finder.network, settings)
    tier_value = np.array([terms.value_factor * default_value, default_value, 1.0])

    def find_allowed_paths(interactive: PathSet) -> BoolArray:
        return ~problem.finder.find_unbounded_paths(interactive) | terms.may_exceed_bound

    def stack_with_cost(interactive: PathSet, lower: PathSet) -> tuple[PathSet, FloatArray]:
        stacked = stack_paths(interactive, lower)
        cost = stacked.sum_along_paths(problem.arc_cost)
        is_unbounded = problem.finder.find_unbounded_paths(interactive)
        cost[: interactive.path_count] += settings.bound_cost * is_unbounded
        return stacked, cost

    def find_paths(least_cost: FloatArray, price: FloatArray) -> NewPaths | None:
        max_cost = np.where(rate_gbps > 0, least_cost - settings.min_path_gain, 0.0)
        first_cost, second_cost = max_cost.reshape(2, -1)
        weight = price + problem.arc_cost
        cheapest = finder.find_cheapest_paths(weight, np.maximum(first_cost, second_cost))
        # While a pair's cheaper path is above its bound, search with more weight on latency.
        candidates = [cheapest]
        for factor in _LATENCY_FACTORS:
            last = candidates[-1]
            is_cheaper = last.sum_along_paths(weight) < first_cost.take(last.path_demand)
            is_slow = last.sum_by_demand(1.0 * (is_cheaper & finder.find_unbounded_paths(last))) > 0
            if is_slow.any():
                max_weight = np.where(is_slow, np.inf, 0.0)
                candidates.append(
                    finder.find_cheapest_paths(price + factor * problem.arc_cost, max_weight)
                )
        interactive = merge_paths(*candidates).paths
        interactive = interactive.select_paths(find_allowed_paths(interactive))
        found, cost = stack_with_cost(interactive, cheapest)
        gain = max_cost.take(found.path_demand) - cost - found.sum_along_paths(price)
        return select_new_paths(found, cost, gain, rate_gbps, budget_gbps, settings.round_gain)

    # Each half starts from its own paths. The searches add the few others that it needs.
    lower_gbps = limit_flows(paths, lower_gbps, rate_gbps[pair_count:])
    is_first = np.diff(paths.path_demand, prepend=-1) > 0
    is_interactive = (is_first | (interactive_gbps > 0)) & find_allowed_paths(paths)
    is_lower = is_first | (lower_gbps > 0)
    start_gbps = np.append(interactive_gbps[is_interactive], lower_gbps[is_lower])
    joint = FlowProblem(
        *stack_with_cost(paths.select_paths(is_interactive), paths.select_paths(is_lower)),
        tier_gbps,
        tier_value,
        budget_gbps,
        np.zeros(len(budget_gbps)),
        settings.churn_penalty,
        start_gbps,
    )
    inflation = max(tier_value @ tier_gbps.sum(axis=0) / (rate_gbps.sum() + EPSILON_GBPS), 1.0)
    solver = replace(settings.slice_solver, value_scale=inflation)
    start = replace(FlowSolution.from_flows(joint, start_gbps), limit_price=problem.limit_price)
    return solve_flows(joint, start, solver, find_paths, settings.path_rounds)


def _split_halves(stacked: PathSet, flow_gbps: FloatArray) -> list[tuple[PathSet, FloatArray]]:
    """Return the flows of interactive traffic, and those of the lower classes."""
    halves = map(stacked.select_demands, np.arange(stacked.demand_count).reshape(2, -1))
    flows_gbps = np.split(flow_gbps, [stacked.demand_offset[stacked.demand_count // 2]])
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
