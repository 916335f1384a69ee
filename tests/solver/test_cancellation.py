import numpy as np
import pytest

from geltrun.model.paths import PathSet
from geltrun.solver.cancellation import Cancellation, SolveCancelledError, allow_cancellation
from geltrun.solver.flows import NewPaths, solve_flows
from geltrun.solver.problem import SolverStatus
from geltrun.solver.throughput import build_throughput_problem

PATHS = PathSet.from_lists([[[0, 1]], [[0]], [[1]]])
PROBLEM = build_throughput_problem(PATHS, np.full(2, 10.0), np.full(3, 30.0))


def test_solve_ends_in_the_round_after_its_cancellation_and_later_solves_run():
    cancellation, prices = Cancellation(), []

    def find_paths(_, price):
        cancellation.is_requested = True
        prices.append(price)
        return NewPaths(PathSet.from_lists([[], [], []]), np.zeros(0))

    with allow_cancellation(cancellation), pytest.raises(SolveCancelledError):
        solve_flows(PROBLEM, find_paths=find_paths, max_rounds=5)
    assert len(prices) == 1
    assert solve_flows(PROBLEM).status is SolverStatus.SOLVED
