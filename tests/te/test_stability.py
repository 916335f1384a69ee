"""The two bounds of docs/design/mathematics.md on how far a change of view moves a solution."""

from dataclasses import replace

import numpy as np
import pytest

from geltrun.model.settings import Mode
from geltrun.solver.problem import SolverSettings
from geltrun.te.planner import Planner
from geltrun.te.planner_settings import PlannerSettings
from geltrun.te.slice_routing import route_slice
from tests.te.test_planner import DEMO, DEMO_SITES, build_config, build_estimate
from tests.topologies import build_topology

EXACT = SolverSettings(1e-10, 50_000)
SETTINGS = PlannerSettings(network_solver=EXACT, slice_solver=EXACT)


def solve_slice(config, demands, view):
    """Return the default mode's solution for ``view``, after it has settled on ``demands``."""
    inputs = config.planning_model, DEMO.topology.compute_arc_capacity(), config.share, DEMO_SITES
    previous = route_slice(config.network, build_estimate(demands), *inputs).selection
    # The bounds compare solutions on equal paths, so this step keeps all paths and adds none.
    settings = replace(SETTINGS, path_rounds=0, idle_path_margin=1e30)
    result = route_slice(
        config.network, build_estimate(view), *inputs, previous=previous, settings=settings
    )
    return result.selection.allocation.solutions[0]


def solve_two_views(mode, load, seed):
    """Return the terms of the bounds, for two views that differ by up to 15% on each pair."""
    demands = DEMO.traffic.get_demands(0)
    config = build_config(DEMO.topology, build_estimate(demands), path_count=4)
    capacity_gbps = DEMO.topology.compute_arc_capacity()
    exponent = np.random.default_rng(seed).integers(2, size=(2, len(demands.source)))
    views = [replace(demands, rate_gbps=row) for row in load * demands.rate_gbps * 1.15**exponent]
    solutions = [
        solve_slice(config, replace(demands, rate_gbps=load * demands.rate_gbps), view)
        if mode is Mode.BUDGETED
        else Planner(config, mode, SETTINGS).solve_network(view, capacity_gbps)
        for view in views
    ]
    paths, arc_count = solutions[0].problem.paths, len(capacity_gbps)
    rate_gbps = np.array([view.rate_gbps[paths.path_demand] for view in views])
    flow_gbps = np.array([solution.flow_gbps for solution in solutions])
    split = flow_gbps / rate_gbps
    load_gbps = np.array([paths.compute_arc_load(row, arc_count) for row in flow_gbps])
    view_error_gbps = paths.compute_arc_load((rate_gbps[1] - rate_gbps[0]) * split[1], arc_count)
    curvature = solutions[0].problem.curvature
    problem = solutions[0].problem
    split_weight = rate_gbps[0] * (problem.split_penalty / problem.demand_gbps)[paths.path_demand]
    return {
        "splits": split_weight * rate_gbps[0] @ (split[1] - split[0]) ** 2,
        "loads": curvature @ (load_gbps[1] - load_gbps[0]) ** 2,
        "priced_error": (solutions[1].price - solutions[0].price) @ view_error_gbps,
        "squared_error": curvature @ view_error_gbps**2,
        "max_utilization": (load_gbps / capacity_gbps).max(),
    }


@pytest.mark.parametrize("mode", [Mode.BUDGETED, Mode.REGULARIZED])
@pytest.mark.parametrize("seed", range(5))
def test_view_error_bounds_the_disagreement_below_capacity(mode, seed):
    terms = solve_two_views(mode, 0.35, seed)
    assert terms["max_utilization"] < 0.999
    assert 0 < terms["splits"] <= terms["squared_error"] / 4
    assert 0 < terms["loads"] <= terms["squared_error"]


@pytest.mark.parametrize("mode", [Mode.BUDGETED, Mode.REGULARIZED])
@pytest.mark.parametrize("seed", range(5))
def test_priced_view_error_bounds_the_disagreement_at_capacity(mode, seed):
    terms = solve_two_views(mode, 1.2, seed)
    assert terms["max_utilization"] > 0.999
    assert 0 < terms["splits"] + terms["loads"] <= 1.001 * terms["priced_error"]


def test_default_mode_penalizes_only_regularized_arcs():
    topology = build_topology([(0, 1, 100, 1), (1, 3, 100, 1), (0, 2, 100, 1), (2, 3, 100, 1)])
    estimate = build_estimate({(0, 3): 80})
    config = build_config(topology, estimate)
    model = replace(config.planning_model, is_regularized=np.arange(topology.arc_count) < 4)
    inputs = config.network, estimate, model, topology.compute_arc_capacity(), config.share, [0]

    def compute_regularized_fraction(link_penalty):
        settings = replace(
            SETTINGS, link_penalty=link_penalty, budget_penalty=0.01, churn_penalty=0
        )
        load_gbps = route_slice(*inputs, settings=settings).selection.allocation.load_gbps
        return load_gbps[2] / (load_gbps[2] + load_gbps[6])

    assert compute_regularized_fraction(0.0) == pytest.approx(1 / 2, abs=0.01)
    assert compute_regularized_fraction(0.02) == pytest.approx(1 / 4, abs=0.01)
