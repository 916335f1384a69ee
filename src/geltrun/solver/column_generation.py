"""Solve a flow problem over all paths, by alternating solves and searches at the arcs' prices."""

import logging
from collections.abc import Callable
from dataclasses import replace

from geltrun.model.paths import PathSet
from geltrun.solver.flows import solve_flows
from geltrun.solver.problem import FlowProblem, FlowSolution, SolverSettings, SolverStatus

logger = logging.getLogger(__name__)


def generate_columns(
    paths: PathSet,
    build_problem: Callable[[PathSet, FlowSolution | None], FlowProblem],
    update_paths: Callable[[FlowSolution], PathSet | None],
    warm_start: FlowSolution | None,
    settings: SolverSettings,
    max_rounds: int,
) -> FlowSolution:
    """Return the last solution, with the iteration count of all solves.

    ``build_problem`` also receives the latest solution. ``update_paths`` returns the paths of the
    next solve, or None if no path would gain enough.
    """
    solution = solve_flows(build_problem(paths, warm_start), warm_start, settings)
    iteration_count = solution.iteration_count
    for _ in range(max_rounds):
        if (updated := update_paths(solution)) is None:
            break
        solution = solve_flows(build_problem(updated, solution), solution, settings)
        iteration_count += solution.iteration_count
    return replace(solution, iteration_count=iteration_count)


def finish_solve(solution: FlowSolution, settings: SolverSettings) -> FlowSolution:
    """Continue a solve that reached its iteration limit, and then retry it without a warm start.

    Every solution is feasible, so the best one is returned even if none reaches the tolerance.
    """
    iteration_count = solution.iteration_count
    for warm_start in solution, None:
        if solution.status is SolverStatus.SOLVED:
            break
        retry = solve_flows(solution.problem, warm_start, settings)
        iteration_count += retry.iteration_count
        if retry.status is SolverStatus.SOLVED or not solution.objective >= retry.objective:
            solution = retry
    if solution.status is not SolverStatus.SOLVED:
        logger.warning(
            "the solver's gap is %.2g after %d iterations; expected at most %.2g",
            solution.gap, iteration_count, settings.gap_tolerance,
        )  # fmt: skip
    return replace(solution, iteration_count=iteration_count)
