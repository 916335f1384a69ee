from dataclasses import replace

import clarabel
import numpy as np
import pytest
from scipy import optimize, sparse

from benchmarks.standard_form import build_standard_form, compute_objective
from geltrun.model.paths import PathSet
from geltrun.solver.flows import NewPaths, solve_flows
from geltrun.solver.problem import FlowProblem, SolverSettings, SolverStatus

PRECISE = SolverSettings(gap_tolerance=1e-8, max_iterations=50_000)


def build_problem(path_lists, demand_gbps, limit_gbps, **changes):
    paths, zeros = PathSet.from_lists(path_lists), np.zeros(len(limit_gbps))
    tier_gbps, limit_gbps = np.array(demand_gbps, float)[:, None], np.array(limit_gbps, float)
    cost = np.zeros(paths.path_count)
    problem = FlowProblem(paths, cost, tier_gbps, np.ones(1), limit_gbps, zeros)
    return replace(problem, **{name: np.array(value, float) for name, value in changes.items()})


def generate_problem(seed, split_penalty=0.0, link_penalty=0.0, max_hops=4, log_spread=1.0):
    """Return a congested problem with zero limits, zero tiers and demands without a path."""
    rng, demand_count, arc_count = np.random.default_rng(seed), 60, 8 * max_hops

    def draw_sizes(shape, zero_fraction):
        return rng.lognormal(0, log_spread, shape) * (rng.random(shape) > zero_fraction)

    def draw_path():
        return list(rng.choice(arc_count, rng.integers(1, max_hops + 1), replace=False))

    paths = PathSet.from_lists(
        [[draw_path() for _ in range(rng.integers(6))] for _ in range(demand_count)]
    )
    limit_gbps = 3 * draw_sizes(arc_count, 0.2 / max_hops)
    return FlowProblem(
        paths,
        rng.uniform(0, 0.05, paths.path_count),
        draw_sizes((demand_count, 3), 0.4),
        -np.sort(-rng.uniform(0, 3, 3)),
        limit_gbps,
        link_penalty * rng.integers(2, size=arc_count) / (limit_gbps + 1),
        split_penalty,
        rng.random(paths.path_count),
    )


def solve_with_clarabel(problem):
    form = build_standard_form(problem)
    identity = sparse.identity(len(form.upper))
    bound = np.concatenate([form.bound, form.upper, 0 * form.upper])
    settings = clarabel.DefaultSettings()
    settings.verbose = False
    solution = clarabel.DefaultSolver(
        sparse.diags(form.quadratic, format="csc"),
        form.linear,
        sparse.vstack([form.matrix, identity, -identity], "csc"),
        bound,
        [clarabel.NonnegativeConeT(len(bound))],
        settings,
    ).solve()
    assert solution.status == clarabel.SolverStatus.Solved
    return -solution.obj_val, np.array(solution.x[: problem.paths.path_count])


def assert_feasible(solution):
    problem, flow_gbps = solution.problem, solution.flow_gbps
    assert np.all(flow_gbps >= 0)
    load_gbps = problem.paths.compute_arc_load(flow_gbps, len(problem.limit_gbps))
    assert np.all(load_gbps <= problem.limit_gbps)
    assert np.all(problem.paths.sum_by_demand(flow_gbps) <= problem.demand_gbps * (1 + 1e-8))
    assert solution.objective == pytest.approx(compute_objective(problem, flow_gbps), rel=1e-9)


HAND_SOLVED = {
    "two short demands beat one long": (
        build_problem([[[0, 1]], [[0]], [[1]]], [9, 8, 8], [10, 10]),
        [2, 8, 8],
    ),
    "the cheaper path fills first": (
        build_problem([[[0], [1]]], [12], [10, 10], path_cost=[0.002, 0.001]),
        [2, 10],
    ),
    "the link penalty equalizes marginal costs": (
        build_problem([[[0], [1]]], [9], [99, 99], curvature=[0.01, 0.02]),
        [6, 3],
    ),
    "the split penalty centres on the anchor": (
        build_problem([[[0], [1]]], [10], [99, 99], split_penalty=0.1, anchor_gbps=[6, 0]),
        [8, 2],
    ),
    "tiers fill in order of value": (
        build_problem(
            [[[0]], [[0]]], [], [7], tier_gbps=[[2, 9, 0], [3, 0, 9]], tier_value=[9, 0.5, 0.2]
        ),
        [4, 3],
    ),
    "eight paths share one bottleneck": (
        build_problem([[[0, arc] for arc in range(1, 9)]], [99], [8] + [1e4] * 8, split_penalty=1),
        [1] * 8,
    ),
    "closed arc, zero demand, no path": (
        build_problem([[[0], [1]], [[1]], []], [5, 0, 3], [0, 4]),
        [0, 4, 0],
    ),
    "tiny limits and a tiny demand": (
        build_problem([[[0], [1], [2]], [[2]]], [5, 1e-200], [1e-30, 1e-300, 4]),
        [0, 0, 4, 0],
    ),
    "more arcs than 16-bit indexes hold": (
        build_problem([[[69_999], [69_999 - 2**16]]], [9], [2] * 69_999 + [3]),
        [3, 2],
    ),
    "unprofitable path": (build_problem([[[0]]], [5], [9], path_cost=[2]), [0]),
    "no demands": (build_problem([], [], [1]), []),
}


@pytest.mark.parametrize("name", HAND_SOLVED)
def test_hand_solved_problem(name):
    problem, expected_gbps = HAND_SOLVED[name]
    solution = solve_flows(problem, settings=PRECISE)
    assert solution.status is SolverStatus.SOLVED
    assert solution.flow_gbps == pytest.approx(expected_gbps, abs=5e-3)
    assert_feasible(solution)


def test_demand_far_below_the_gap_tolerance_is_routed():
    solution = solve_flows(build_problem([[[0]], [[0]]], [1e3, 1e-9], [2e3]))
    assert solution.flow_gbps / [1e3, 1e-9] == pytest.approx([1, 1], rel=1e-3)


@pytest.mark.parametrize("seed", range(3))
def test_paths_added_during_a_solve_give_the_optimum_over_all_paths(seed):
    problem = replace(generate_problem(seed, 0.1, 0.1), anchor_gbps=0.0)
    paths, cost = problem.paths, problem.path_cost
    is_added = np.arange(paths.path_count) % 3 > 0
    initial = replace(problem, paths=paths.select_paths(~is_added), path_cost=cost[~is_added])
    added = NewPaths(paths.select_paths(is_added), cost[is_added])
    solution = solve_flows(initial, None, PRECISE, lambda *_: added, max_rounds=1)
    assert solution.objective == pytest.approx(solve_flows(problem, None, PRECISE).objective)
    assert compute_objective(solution.problem, solution.flow_gbps) == pytest.approx(
        solution.objective
    )


def test_price_is_the_marginal_tier_value():
    problem = HAND_SOLVED["tiers fill in order of value"][0]
    assert solve_flows(problem, settings=PRECISE).price == pytest.approx([0.5], abs=1e-5)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("max_hops", [4, 50])
@pytest.mark.parametrize("penalties", [(0.1, 0.1), (1e-4, 0.1), (0.0, 0.1), (0.02, 0.0)])
def test_bounds_enclose_clarabel_optimum(seed, max_hops, penalties):
    problem = generate_problem(seed, *penalties, max_hops)
    solution = solve_flows(problem, settings=SolverSettings(gap_tolerance=1e-5))
    expected = solve_with_clarabel(problem)[0]
    assert solution.status is SolverStatus.SOLVED
    assert solution.objective - 1e-5 <= expected <= solution.upper_bound + 1e-5
    assert_feasible(solution)


def test_strictly_concave_problem_has_clarabel_flows():
    problem = generate_problem(1, split_penalty=0.5, link_penalty=0.1)
    flow_gbps = solve_flows(problem, settings=PRECISE).flow_gbps
    assert flow_gbps == pytest.approx(solve_with_clarabel(problem)[1], abs=5e-3)


@pytest.mark.parametrize("seed", range(5))
def test_bounds_enclose_highs_optimum_without_penalties(seed):
    problem = generate_problem(seed)
    form = build_standard_form(problem)
    bounds = np.column_stack([0 * form.upper, form.upper])
    expected = -optimize.linprog(form.linear, form.matrix, form.bound, bounds=bounds).fun
    solution = solve_flows(problem, settings=PRECISE)
    assert solution.status is SolverStatus.SOLVED
    assert solution.objective - 1e-6 <= expected <= solution.upper_bound + 1e-9


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("split_penalty", [0.0, 0.02])
def test_sizes_may_span_many_orders_of_magnitude(seed, split_penalty):
    solution = solve_flows(generate_problem(seed, split_penalty, 0.02, log_spread=6.0))
    assert solution.status is SolverStatus.SOLVED
    assert_feasible(solution)


@pytest.mark.parametrize("max_iterations", [0, 1, 3, 12])
def test_iteration_limit_returns_feasible_flows_and_a_valid_bound(max_iterations):
    problem = generate_problem(1, 0.02, 0.1)
    warm_start = solve_flows(replace(problem, limit_gbps=100 * problem.limit_gbps + 1))
    solution = solve_flows(problem, warm_start, SolverSettings(1e-9, max_iterations))
    assert solution.status is SolverStatus.ITERATION_LIMIT
    assert solution.iteration_count == max_iterations
    assert solution.upper_bound >= solve_with_clarabel(problem)[0]
    assert_feasible(solution)


def test_warm_start_survives_reordered_and_scaled_demands_and_a_new_path():
    first = solve_flows(
        build_problem([[[0, 1]], [[0]], [[1]]], [9, 8, 8], [10, 10, 1]), None, PRECISE
    )
    changed = build_problem([[[1]], [[0, 2, 1], [0, 1]], [[0]]], [16, 18, 16], [20, 20, 1])
    solution = solve_flows(changed, first, SolverSettings(max_iterations=0))
    assert solution.flow_gbps == pytest.approx([16, 0, 4, 16])
    assert solution.status is SolverStatus.SOLVED


def test_warm_start_from_two_demands_does_not_overfill_one():
    first = solve_flows(build_problem([[[0]], [[1]]], [5, 5], [99, 99]))
    assert_feasible(solve_flows(build_problem([[[0], [1]]], [5], [99, 99]), first))


def test_solve_is_repeatable_and_leaves_its_warm_start_unchanged():
    problem = generate_problem(3, 0.02, 0.1)
    warm_start = solve_flows(replace(problem, limit_gbps=2 * problem.limit_gbps))
    first, second = (solve_flows(problem, warm_start) for _ in range(2))
    assert np.array_equal(first.flow_gbps, second.flow_gbps)
    assert np.array_equal(first.price, second.price)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"path_cost": [0, 0]}, "path_cost has shape"),
        ({"tier_gbps": [[1], [1]]}, "tier_gbps has shape"),
        ({"tier_gbps": [[np.nan]]}, "tier_gbps must be finite and non-negative, but contains nan"),
        ({"curvature": [-1]}, "curvature must be finite and non-negative"),
        ({"tier_gbps": [[1, 1]], "tier_value": [1, 2]}, "tier_value must not increase"),
    ],
)
def test_malformed_problem_is_refused(changes, message):
    with pytest.raises(ValueError, match=message):
        solve_flows(build_problem([[[0]]], [1], [1], **changes))


def test_arc_index_out_of_range_is_refused():
    with pytest.raises(ValueError, match="arc index"):
        solve_flows(build_problem([[[1]]], [1], [1]))
