import copy
from dataclasses import replace

import numpy as np
import pytest

from geltrun.lab.generator.presets import generate_scenario
from geltrun.model.codec import compute_digest
from geltrun.model.deployment import ControllerConfig, Network, PlanningModel
from geltrun.model.link_state import LinkState
from geltrun.model.path_constraints import PathConstraints
from geltrun.model.settings import Mode
from geltrun.model.traffic import DemandEstimate, Demands
from geltrun.router.headend import fit_policies
from geltrun.solver.paths import find_diverse_paths
from geltrun.te.plan_check import verify_routings
from geltrun.te.planner import Planner, PlanningError
from geltrun.te.policy_paths import PREFERRED_PATHS_PER_POLICY
from geltrun.te.slice_routing import route_slice
from tests.topologies import build_topology

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")

# From site 0 to site 3 there are a direct link, a path of two hops and a path of three hops.
LADDER = build_topology(
    [(0, 3, 10, 1), (0, 1, 10, 1), (1, 3, 10, 1), (0, 2, 10, 1), (2, 4, 10, 1), (4, 3, 10, 1)],
    site_count=6,
)
DEMO = generate_scenario("small", cycle_count=20, load=1.3)
DEMO_SITES = list(range(DEMO.topology.site_count))


def build_estimate(demands):
    if isinstance(demands, dict):
        source, target = np.array(list(demands), np.int32).reshape(-1, 2).T
        demands = Demands(source, target, np.array(list(demands.values()), float))
    return DemandEstimate(0, demands, np.full(len(demands.source), 0.1))


def build_config(topology, estimate, path_count=1, max_segment_depth=8):
    forecast, arc_count = estimate.demands, topology.arc_count
    paths = find_diverse_paths(
        topology,
        topology.arc_latency_ms,
        forecast.source,
        forecast.target,
        path_count,
        PathConstraints(max_segment_depth),
    )
    network = Network(topology, 1, np.zeros(topology.site_count, int), max_segment_depth, 100)
    model = PlanningModel(forecast, estimate.log_deviation, paths, np.ones(arc_count, bool))
    return ControllerConfig("test", network, 0, np.ones(arc_count), model, {})


def plan_ladder(rates, mode=Mode.BUDGETED, down_links=(), share=1.0, drained=(), **options):
    estimate = build_estimate(rates)
    return (
        Planner(build_config(LADDER, estimate, **options), mode)
        .compute_routings(
            estimate,
            LADDER.compute_arc_capacity(down_links),
            np.full(LADDER.arc_count, share),
            [0, 1],
            LinkState(drained_sites=frozenset(drained)),
        )
        .routings
    )


def get_limits(routing):
    return dict(zip(routing.policies.endpoint, routing.policies.rate_limit_gbps, strict=True))


@pytest.mark.parametrize("mode", Mode)
@pytest.mark.parametrize("rates", [{}, {(0, 0): 5, (0, 3): 1000, (0, 4): 0, (0, 5): 5}])
def test_every_reachable_endpoint_has_a_path_and_a_positive_limit(mode, rates):
    policies = plan_ladder(rates, mode)[0].policies
    assert list(policies.endpoint) == [1, 2, 3, 4]
    assert np.all(policies.paths.sum_by_demand(policies.compute_path_flow(np.ones(6))) > 0)
    assert np.all(np.isfinite(policies.rate_limit_gbps) == (mode is Mode.BUDGETED))


@pytest.mark.parametrize(
    ("options", "expected_gbps"),
    [
        ({}, 30),
        ({"max_segment_depth": 2}, 20),
        ({"max_segment_depth": 1}, 10),
        ({"down_links": [0]}, 20),
        ({"drained": [1]}, 20),
        ({"drained": [0, 3]}, 30),
        ({"share": 0.5}, 15),
        ({"share": 0.0}, 0),
    ],
)
def test_generated_paths_reach_the_maximum_flow(options, expected_gbps):
    limits = get_limits(plan_ladder({(0, 3): 40}, **options)[0])
    assert limits[3] == pytest.approx(expected_gbps, rel=0.01)


@pytest.mark.parametrize("mode", Mode)
def test_no_path_uses_a_dead_link_or_transits_a_drained_site(mode):
    routings = plan_ladder({(0, 3): 40, (1, 3): 1}, mode, [0], drained=[1], path_count=3)
    arcs = routings[0].policies.paths.arc
    assert not {0, 1} & set(arcs)
    assert 1 not in LADDER.arc_tail[arcs]
    assert list(routings[1].policies.endpoint) == [0, 2, 3, 4]


PROTECTION_CONFLICT = pytest.mark.xfail(
    reason="This protected fifth would cost a tenth of the throughput; a plan gives up at most 2%.",
    raises=AssertionError,
    strict=True,
)


@pytest.mark.parametrize("long_gbps", [1.5, pytest.param(10, marks=PROTECTION_CONFLICT)])
def test_long_pair_does_not_starve_behind_two_short_pairs(long_gbps):
    routings = plan_ladder({(0, 1): 20, (0, 3): long_gbps, (1, 3): 20}, down_links=[0, 3])
    assert get_limits(routings[0])[3] == pytest.approx(long_gbps / 5, rel=0.05)


FLOOR_CONFLICT = pytest.mark.xfail(
    reason="This floor would cost a fifth of the throughput, and a plan gives up at most 3.5%.",
    raises=AssertionError,
    strict=True,
)


@pytest.mark.parametrize("long_gbps", [30, pytest.param(200, marks=FLOOR_CONFLICT)])
def test_budget_below_the_protected_fraction_serves_every_pair(long_gbps):
    rates = {(0, 1): 200, (0, 3): long_gbps, (1, 3): 200}
    routings = plan_ladder(rates, down_links=[0, 3])
    for (source, target), rate_gbps in rates.items():
        assert get_limits(routings[source])[target] >= 0.019 * rate_gbps


@pytest.mark.parametrize(
    ("long_gbps", "cost"), [(10, 0.02), (200, 0.035)], ids=["protected part", "floor"]
)
def test_a_priority_that_conflicts_with_throughput_gets_all_that_its_limit_allows(long_gbps, cost):
    """Each Gbps of the long pair displaces two, and so costs 1 of the maximum of 20 Gbps."""
    routings = plan_ladder({(0, 1): 200, (0, 3): long_gbps, (1, 3): 200}, down_links=[0, 3])
    assert get_limits(routings[0])[3] == pytest.approx(20 * cost, rel=0.05)
    assert get_limits(routings[0])[1] + get_limits(routings[1])[3] >= 0.99 * 20 * (1 - 2 * cost)


@pytest.mark.parametrize("mode", Mode)
def test_light_traffic_takes_the_lowest_latency_path(mode):
    policies = plan_ladder({(0, 3): 1}, mode, path_count=3)[0].policies
    flow_gbps = policies.compute_path_flow(np.eye(6)[3])
    assert policies.paths.compute_arc_load(flow_gbps, LADDER.arc_count)[0] > 0.95


def test_headend_repairs_a_failure_with_its_backups():
    routing = plan_ladder({(0, 3): 8, (1, 3): 1}, path_count=2)[0]
    budget_gbps = routing.allowance.to_dense(LADDER.arc_count) * LADDER.compute_arc_capacity([0])
    offered_gbps = 8 * np.eye(6)[3]
    repaired = fit_policies(routing.policies, budget_gbps, offered_gbps)
    assert repaired.compute_path_flow(offered_gbps).sum() == pytest.approx(8, rel=1e-4)


def test_allowances_sum_to_the_whole_share_of_each_used_arc():
    routings = plan_ladder({(0, 3): 2, (1, 3): 1}, share=0.4).values()
    total = sum(routing.allowance.to_dense(LADDER.arc_count) for routing in routings)
    used_arcs = np.concatenate([routing.policies.paths.arc for routing in routings])
    assert total[used_arcs] == pytest.approx(0.4)
    assert total.max() <= 0.4


@pytest.mark.parametrize("mode", Mode)
def test_copied_planner_gives_equal_plans_whatever_the_original_computes(mode):
    first, second = (build_estimate(DEMO.traffic.get_demands(row)) for row in range(2))
    config = build_config(DEMO.topology, first, 2)
    budget = DEMO.topology.compute_arc_capacity(), config.share
    planner = Planner(config, mode)
    planner.compute_routings(first, *budget, DEMO_SITES)
    early_copy, late_copy = copy.copy(planner), copy.copy(planner)
    expected = compute_digest(early_copy.compute_routings(second, *budget, DEMO_SITES).routings)
    assert planner.compute_routings(second, *budget, []).routings == {}
    assert (
        compute_digest(late_copy.compute_routings(second, *budget, DEMO_SITES).routings) == expected
    )


def test_generated_paths_do_not_accumulate():
    config = build_config(DEMO.topology, build_estimate(DEMO.traffic.get_demands(0)))
    rng, selection, path_counts = np.random.default_rng(1), None, []
    for row in range(DEMO.traffic.row_count):
        result = route_slice(
            config.network,
            build_estimate(DEMO.traffic.get_demands(row)),
            config.planning_model,
            DEMO.topology.compute_arc_capacity(),
            rng.uniform(0, 1, DEMO.topology.arc_count).round(1),
            DEMO_SITES,
            previous=selection,
        )
        selection = result.selection
        path_counts.append(selection.allocation.paths.path_count)
        for routing in result.routings.values():
            assert np.diff(routing.policies.paths.demand_offset).max() <= PREFERRED_PATHS_PER_POLICY
    assert max(path_counts[-5:]) < 1.3 * max(path_counts[:5])


@pytest.mark.parametrize("rate_gbps", [np.nan, np.inf, -1])
def test_invalid_estimate_is_a_planning_error(rate_gbps):
    with pytest.raises(PlanningError, match=r"rate_gbps\[0\]"):
        plan_ladder({(0, 3): rate_gbps})


def test_verification_refuses_each_kind_of_invalid_plan():
    routing = plan_ladder({(0, 3): 40})[0]
    policies = routing.policies
    network = build_config(LADDER, build_estimate({})).network

    def verify_changed_plan(network=network, share=1.0, **changes):
        routings = {0: replace(routing, policies=replace(policies, **changes))}
        shares = np.full(LADDER.arc_count, share)
        verify_routings(network, routings, LADDER.compute_arc_capacity(), shares)

    verify_changed_plan()
    for factor in (1.01, np.nan):
        with pytest.raises(PlanningError, match="load in Gbps of headend 0"):
            verify_changed_plan(rate_limit_gbps=factor * policies.rate_limit_gbps)
    with pytest.raises(PlanningError, match="sum of allowances"):
        verify_changed_plan(share=0.9)
    with pytest.raises(PlanningError, match="does not lead to its endpoint"):
        verify_changed_plan(paths=replace(policies.paths, arc=policies.paths.arc ^ 1))
    with pytest.raises(PlanningError, match="max_segment_depth is 2"):
        verify_changed_plan(replace(network, max_segment_depth=2))


def test_no_traffic_takes_a_long_detour_while_the_shortest_path_has_room():
    policies = plan_ladder({(0, 3): 9.5})[0].policies
    flow_gbps = policies.compute_path_flow(9.5 * np.eye(6)[3])
    assert policies.paths.compute_arc_load(flow_gbps, LADDER.arc_count)[0] == pytest.approx(9.5)


@pytest.mark.parametrize("seed", range(4))
def test_one_step_follows_a_large_change_of_budgets_and_demand(seed):
    demands, rng = DEMO.traffic.get_demands(0), np.random.default_rng(seed)
    config = build_config(DEMO.topology, build_estimate(demands))
    planner, capacity_gbps = Planner(config, Mode.BUDGETED), DEMO.topology.compute_arc_capacity()
    planner.compute_routings(build_estimate(demands), capacity_gbps, config.share, DEMO_SITES)
    rate_gbps = demands.rate_gbps * rng.lognormal(0, 0.7, len(demands.source))
    capacity_gbps = capacity_gbps * rng.choice([0, 0.2, 1, 1, 2], len(capacity_gbps))
    inputs = build_estimate(replace(demands, rate_gbps=rate_gbps)), capacity_gbps, config.share
    first_gbps, *_, settled_gbps = (
        planner.compute_routings(*inputs, DEMO_SITES).diagnostics["planned_gbps"] for _ in range(8)
    )
    assert first_gbps > 0.997 * settled_gbps


def test_a_replan_has_the_shortest_paths_of_its_own_failures_and_drains():
    estimate = build_estimate({(0, 3): 1})
    planner = Planner(build_config(LADDER, estimate), Mode.BUDGETED)
    for down_links, drained_sites, expected_sites in [
        ([], [], [3]),
        ([], [], [3]),
        ([0], [], [1, 3]),
        ([0], [1], [2, 4, 3]),
        ([0], [], [1, 3]),
        ([], [], [3]),
    ]:
        budget = LADDER.compute_arc_capacity(down_links), np.ones(LADDER.arc_count)
        drains = LinkState(drained_sites=frozenset(drained_sites))
        result = planner.compute_routings(estimate, *budget, [0], drains)
        policies = result.routings[0].policies
        paths = policies.paths.select_demands(np.flatnonzero(policies.endpoint == 3))
        assert list(LADDER.arc_head[paths.arc[: paths.path_offset[1]]]) == expected_sites


def test_an_idle_pair_keeps_its_split_and_the_allowance_to_resume():
    active, idle = (build_estimate({(0, 3): rate_gbps, (1, 3): 2}) for rate_gbps in (24, 0))
    planner = Planner(build_config(LADDER, active), Mode.BUDGETED)
    budget = LADDER.compute_arc_capacity(), np.ones(LADDER.arc_count)
    before, *_, after = (
        planner.compute_routings(estimate, *budget, [0, 1]).routings[0]
        for estimate in (active, idle, idle, idle)
    )
    offered_gbps = 24 * np.eye(6)[3]
    load_before_gbps, load_after_gbps = (
        table.paths.compute_arc_load(
            table.compute_splits() * offered_gbps[table.endpoint][table.paths.path_demand],
            LADDER.arc_count,
        )
        for table in (before.policies, after.policies)
    )
    assert load_after_gbps == pytest.approx(load_before_gbps, abs=1.0)
    budget_gbps = after.allowance.to_dense(LADDER.arc_count) * budget[0]
    policies = fit_policies(after.policies, budget_gbps, offered_gbps)
    assert policies.compute_path_flow(offered_gbps).sum() == pytest.approx(24)


def test_a_plan_keeps_the_splits_to_which_the_headend_has_moved():
    planner = Planner(build_config(LADDER, build_estimate({(0, 3): 4})), Mode.BUDGETED)
    budget = LADDER.compute_arc_capacity(), np.ones(LADDER.arc_count)
    offered_gbps, loads_gbps = 16 * np.eye(6)[3], []
    for rate_gbps in 4, 16:
        estimate = build_estimate({(0, 3): rate_gbps})
        policies = planner.compute_routings(estimate, *budget, [0]).routings[0].policies
        table = fit_policies(policies, budget[0], offered_gbps)
        flow_gbps = table.compute_path_flow(offered_gbps)
        loads_gbps.append(table.paths.compute_arc_load(flow_gbps, LADDER.arc_count))
    assert loads_gbps[1] == pytest.approx(loads_gbps[0], abs=0.2)


def test_a_new_headend_is_served_in_one_plan_and_moves_no_other_traffic():
    estimate = build_estimate({(0, 3): 4, (1, 3): 4, (2, 3): 4})
    planner = Planner(build_config(LADDER, estimate), Mode.BUDGETED)
    inputs = estimate, LADDER.compute_arc_capacity(), np.ones(LADDER.arc_count)
    first, _, last = (planner.compute_routings(*inputs, each) for each in ([0, 1], [1], [0, 1, 2]))
    assert last.diagnostics["planned_gbps"] == pytest.approx(12, abs=0.05)
    before_gbps, after_gbps = (
        table.paths.compute_arc_load(table.compute_path_flow(4 * np.eye(6)[3]), LADDER.arc_count)
        for table in (first.routings[0].policies, last.routings[0].policies)
    )
    assert after_gbps == pytest.approx(before_gbps, abs=0.05)
