"""Route an exact matrix inside given limits with the controllers' objective.

It maximizes carried traffic, protects the first part of each demand, and then prefers low latency
and low utilization. Paths are generated from the arc prices.
"""

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.packing import fill_flows
from geltrun.model.paths import PathSet
from geltrun.model.traffic import Demands
from geltrun.solver.flows import solve_flows
from geltrun.solver.problem import FlowProblem, FlowSolution, SolverSettings
from geltrun.te.objective import (
    build_hedged_utility,
    compute_curvature,
    compute_relative_latency,
)
from geltrun.te.path_finder import PathFinder

MAX_PATH_ROUNDS = 30
MIN_PATH_GAIN = 0.002
# The matrix is exact, so the penalties only break ties and are smaller than a controller's.
LATENCY_COST = 0.01
LINK_PENALTY = 0.005
SPLIT_PENALTY = 0.002
SOLVER_SETTINGS = SolverSettings(gap_tolerance=1e-4)
MIN_SPLIT = 1e-4  # a smaller fraction of a demand's flow is a residual of the solver
ROUNDING_ERROR = 1e-9
FILL_ROUND_COUNT = 3


def route_demands(finder: PathFinder, previous: FlowSolution | None) -> FlowSolution:
    """Route ``finder.demands`` within ``finder.capacity_gbps``."""
    demands, limit_gbps = finder.demands, finder.capacity_gbps
    arc_cost = LATENCY_COST * compute_relative_latency(finder.network.topology)
    if previous is None:
        paths = finder.collect_paths(PathSet.from_lists([]), arc_cost + LINK_PENALTY)
    else:
        used_paths = previous.problem.paths.select_paths(previous.flow_gbps > 0)
        paths = finder.collect_paths(used_paths, arc_cost + previous.price)
    problem = _build_problem(paths, arc_cost, limit_gbps, demands)
    solution = solve_flows(problem, previous, SOLVER_SETTINGS)
    for _ in range(MAX_PATH_ROUNDS):
        paths = finder.add_priced_paths(paths, arc_cost + solution.price, MIN_PATH_GAIN)
        if paths.path_count == problem.paths.path_count:
            break
        previous, problem = solution, _build_problem(paths, arc_cost, limit_gbps, demands)
        solution = solve_flows(problem, previous, SOLVER_SETTINGS)
        if solution.objective <= previous.objective * (1 + SOLVER_SETTINGS.gap_tolerance):
            break
    return solution


def _build_problem(
    paths: PathSet, arc_cost: FloatArray, limit_gbps: FloatArray, demands: Demands
) -> FlowProblem:
    is_live = limit_gbps > 0
    # Without a maximum, the penalty of a very small link would exceed the value of its traffic.
    max_curvature = LINK_PENALTY / np.where(is_live, limit_gbps, np.inf)
    return FlowProblem(
        paths,
        paths.sum_along_paths(arc_cost),
        *build_hedged_utility(demands.rate_gbps, np.zeros(paths.demand_count)),
        limit_gbps=limit_gbps,
        curvature=np.minimum(compute_curvature(limit_gbps, is_live, LINK_PENALTY), max_curvature),
        background_gbps=np.zeros(len(limit_gbps)),
        split_penalty=SPLIT_PENALTY,
    )


def round_flows(solution: FlowSolution) -> tuple[PathSet, FloatArray]:
    """Return the used paths and their flows, without the solver's residuals.

    The gap is an aggregate, so a demand can be short although its paths have spare capacity.
    """
    paths, flow_gbps = solution.problem.paths, solution.flow_gbps
    is_significant = flow_gbps > MIN_SPLIT * paths.sum_by_demand(flow_gbps)[paths.path_demand]
    flow_gbps = flow_gbps * is_significant
    # Filling the used paths first keeps the number of paths low.
    for is_selected in (is_significant, np.ones(paths.path_count, bool)):
        flow_gbps[is_selected] = fill_flows(
            paths.select_paths(is_selected),
            flow_gbps[is_selected],
            solution.problem.demand_gbps,
            solution.problem.limit_gbps,
            FILL_ROUND_COUNT,
        )
    is_used = flow_gbps > ROUNDING_ERROR * paths.sum_by_demand(flow_gbps)[paths.path_demand]
    return paths.select_paths(is_used), flow_gbps[is_used]
