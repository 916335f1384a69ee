"""Solve a FlowProblem by diagonally preconditioned primal-dual hybrid gradient (PDHG)."""

import numpy as np

from geltrun.model.arrays import FloatArray, IntArray
from geltrun.solver.compilation import compile_kernel
from geltrun.solver.paths import match_paths
from geltrun.solver.problem import (
    FlowProblem,
    FlowSolution,
    SolverSettings,
    SolverStatus,
    compute_relative_gap,
)

DEFAULT_SETTINGS = SolverSettings()
EPOCH_ITERATIONS = 40


@compile_kernel
def _iterate(
    demand_offset: IntArray,
    path_offset: IntArray,
    arc: IntArray,
    cost: FloatArray,
    quadratic: FloatArray,
    tier_end: FloatArray,
    tier_value: FloatArray,
    limit: FloatArray,
    curvature: FloatArray,
    background: FloatArray,
    path_step: FloatArray,
    arc_step: FloatArray,
    flow: FloatArray,
    price: FloatArray,
    marginal: FloatArray,
) -> None:
    point, slope = np.empty(len(flow)), np.empty(len(flow))
    for _ in range(EPOCH_ITERATIONS):
        load = np.zeros(len(price))
        for demand in range(len(demand_offset) - 1):
            first, last = demand_offset[demand], demand_offset[demand + 1]
            for path in range(first, last):
                weight = cost[path]
                for hop in range(path_offset[path], path_offset[path + 1]):
                    weight += price[arc[hop]]
                shrink = 1 / (1 + path_step[path] * quadratic[path])
                slope[path] = path_step[path] * shrink
                point[path] = flow[path] * shrink - slope[path] * weight
            level = tier_value[demand, 0]
            for tier in range(tier_end.shape[1]):
                floor = tier_value[demand, tier + 1] if tier + 1 < tier_end.shape[1] else -np.inf
                for _ in range(last - first):
                    excess, derivative = -tier_end[demand, tier], 0.0
                    for path in range(first, last):
                        if point[path] + slope[path] * level > 0:
                            excess += point[path] + slope[path] * level
                            derivative += slope[path]
                    if excess <= 1e-12 * tier_end[demand, tier] or derivative == 0:
                        break
                    level = max(level - excess / derivative, floor)
                if level > floor:
                    break
            marginal[demand] = level
            for path in range(first, last):
                updated = max(point[path] + slope[path] * level, 0.0)
                for hop in range(path_offset[path], path_offset[path + 1]):
                    load[arc[hop]] += 2 * updated - flow[path]
                flow[path] = updated
        for index in range(len(price)):
            step = arc_step[index]
            trial = price[index] + step * load[index]
            supply = (trial - curvature[index] * background[index]) / (step + curvature[index])
            price[index] = max(trial - step * min(supply, limit[index]), 0.0)


def solve_flows(
    problem: FlowProblem,
    warm_start: FlowSolution | None = None,
    settings: SolverSettings = DEFAULT_SETTINGS,
) -> FlowSolution:
    """``warm_start`` is any solution on the same arcs; its demands and paths may differ."""
    paths, limit = problem.paths, problem.limit_gbps.astype(float)
    curvature, background = problem.curvature.astype(float), problem.background_gbps.astype(float)
    size = problem.demand_gbps[paths.path_demand]
    bound = np.minimum(size, paths.compute_path_minimum(limit))
    anchor = np.zeros(len(size)) if problem.anchor_gbps is None else problem.anchor_gbps
    quadratic = problem.split_penalty / np.where(size > 0, size, np.inf)
    cost = problem.path_cost - quadratic * anchor
    value = np.broadcast_to(problem.tier_value, problem.tier_gbps.shape).astype(float, order="C")
    end = np.ascontiguousarray(np.cumsum(problem.tier_gbps, axis=1, dtype=float))
    flow, price, marginal = np.zeros(len(size)), np.zeros(len(limit)), np.zeros(len(end))
    if warm_start is not None:
        match = match_paths(paths, warm_start.problem.paths)
        flow = np.minimum(np.append(warm_start.flow_gbps, 0.0)[match], bound)
        price = warm_start.price.astype(np.float64)
    path_step = 4 * bound / np.diff(paths.path_offset)
    arc_step = 0.25 / np.maximum(paths.compute_arc_load(bound, len(limit)), 1e-30)
    count = 0
    while True:
        _iterate(
            paths.demand_offset,
            paths.path_offset,
            paths.arc,
            cost,
            quadratic,
            end,
            value,
            limit,
            curvature,
            background,
            path_step,
            arc_step,
            flow,
            price,
            marginal,
        )
        count += EPOCH_ITERATIONS
        load = np.maximum(paths.compute_arc_load(flow, len(limit)), 1e-200)
        feasible = flow * paths.compute_path_minimum(np.minimum(limit / load, 1))
        load = paths.compute_arc_load(feasible, len(limit))
        filled = paths.sum_by_demand(feasible)[:, None] - end + problem.tier_gbps
        lower = np.sum(value * np.clip(filled, 0, problem.tier_gbps))
        lower -= feasible @ (cost + quadratic / 2 * feasible)
        lower -= (curvature * load) @ (load / 2 + background)
        upper = np.sum(problem.tier_gbps * np.maximum(value - marginal[:, None], 0))
        profit = marginal[paths.path_demand] - cost - paths.sum_along_paths(price)
        for gain, square, most in (
            (profit, quadratic, bound),
            (price - curvature * background, curvature, limit),
        ):
            best = np.clip(gain / np.maximum(square, 1e-200), 0, most)
            upper += best @ (gain - square / 2 * best)
        is_solved = compute_relative_gap(lower, upper) <= settings.gap_tolerance
        if is_solved or count >= settings.max_iterations:
            status = SolverStatus.SOLVED if is_solved else SolverStatus.ITERATION_LIMIT
            return FlowSolution(problem, feasible, price, float(lower), float(upper), status, count)
