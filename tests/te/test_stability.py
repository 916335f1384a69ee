"""The two bounds of docs/mathematics.md on the disagreement between controllers."""

from dataclasses import replace

import numpy as np
import pytest

from geltrun.model.settings import Mode
from geltrun.solver.problem import SolverSettings
from geltrun.te.planner import Planner
from geltrun.te.planner_settings import PlannerSettings
from tests.te.test_planner import DEMO, build_config, build_estimate

SETTINGS = PlannerSettings(network_solver=SolverSettings(1e-10, 50_000))


def solve_two_views(load, seed):
    """Return the terms of the bounds, for two views that differ by up to 15% on each pair."""
    demands = DEMO.traffic.get_demands(0)
    config = build_config(DEMO.topology, build_estimate(demands), path_count=4)
    capacity_gbps = DEMO.topology.compute_arc_capacity()
    exponent = np.random.default_rng(seed).integers(2, size=(2, len(demands.source)))
    views = [replace(demands, rate_gbps=row) for row in load * demands.rate_gbps * 1.15**exponent]
    solutions = [
        Planner(config, Mode.REGULARIZED, SETTINGS).solve_network(view, capacity_gbps)
        for view in views
    ]
    paths, arc_count = solutions[0].problem.paths, len(capacity_gbps)
    rate_gbps = np.array([view.rate_gbps[paths.path_demand] for view in views])
    flow_gbps = np.array([solution.flow_gbps for solution in solutions])
    split = flow_gbps / rate_gbps
    load_gbps = np.array([paths.compute_arc_load(row, arc_count) for row in flow_gbps])
    view_error_gbps = paths.compute_arc_load((rate_gbps[1] - rate_gbps[0]) * split[1], arc_count)
    curvature = solutions[0].problem.curvature
    return {
        "splits": SETTINGS.split_penalty * rate_gbps[0] @ (split[1] - split[0]) ** 2,
        "loads": curvature @ (load_gbps[1] - load_gbps[0]) ** 2,
        "priced_error": (solutions[1].price - solutions[0].price) @ view_error_gbps,
        "squared_error": curvature @ view_error_gbps**2,
        "max_utilization": (load_gbps / capacity_gbps).max(),
    }


@pytest.mark.parametrize("seed", range(5))
def test_view_error_bounds_the_disagreement_below_capacity(seed):
    terms = solve_two_views(0.35, seed)
    assert terms["max_utilization"] < 0.999
    assert 0 < terms["splits"] <= terms["squared_error"] / 4
    assert 0 < terms["loads"] <= terms["squared_error"]


@pytest.mark.parametrize("seed", range(5))
def test_priced_view_error_bounds_the_disagreement_at_capacity(seed):
    terms = solve_two_views(1.2, seed)
    assert terms["max_utilization"] > 0.999
    assert 0 < terms["splits"] + terms["loads"] <= 1.001 * terms["priced_error"]
