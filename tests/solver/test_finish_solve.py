import numpy as np
import pytest

from geltrun.model.paths import PathSet
from geltrun.solver.flows import finish_solve, solve_flows
from geltrun.solver.problem import SolverSettings, SolverStatus
from geltrun.solver.throughput import build_throughput_problem

PATHS = PathSet.from_lists([[[0, 1]], [[0]], [[1]]])
PROBLEM = build_throughput_problem(PATHS, np.full(2, 10.0), np.full(3, 30.0))
ONE_ITERATION = SolverSettings(1e-9, max_iterations=1)


def test_solve_that_reached_its_iteration_limit_is_finished(caplog):
    solution = solve_flows(PROBLEM, None, ONE_ITERATION)
    assert solution.status is SolverStatus.ITERATION_LIMIT
    finished = finish_solve(solution, SolverSettings(1e-4))
    assert finished.flow_gbps == pytest.approx([0, 10, 10], abs=0.01)
    assert not caplog.records


def test_solve_that_cannot_finish_is_feasible_and_logged(caplog):
    solution = solve_flows(PROBLEM, None, ONE_ITERATION)
    finished = finish_solve(solution, ONE_ITERATION)
    assert finished.status is SolverStatus.ITERATION_LIMIT
    assert finished.objective >= solution.objective
    assert np.all(PATHS.compute_arc_load(finished.flow_gbps, 2) <= 10)
    assert "expected at most 1e-09" in caplog.text
