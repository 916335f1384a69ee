"""Retry a solve that reached its iteration limit."""

import logging
from dataclasses import replace

from geltrun.solver.flows import solve_flows
from geltrun.solver.problem import FlowSolution, SolverSettings, SolverStatus

logger = logging.getLogger(__name__)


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
