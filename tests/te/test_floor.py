"""The floor against starvation serves every pair, and lets no large demand evict small ones."""

from dataclasses import replace

import numpy as np
import pytest

from geltrun import api
from geltrun.model.scenario import Fault, FaultKind
from geltrun.model.settings import Mode
from geltrun.router.headend import fit_policies
from geltrun.te.planner import Planner
from tests.controller.test_demand_changes import HUB, INTERACTIVE, simulate_rows
from tests.router.test_headend import build_policies, fit_and_admit
from tests.te.test_planner import build_config, build_estimate
from tests.test_classes import BULK, DEFAULT, build_scenario, build_series, run_scenario
from tests.topologies import build_topology

TRIANGLE = build_topology([(0, 1, 100, 1), (0, 2, 100, 1), (2, 1, 100, 1)])
LARGE_RATES_GBPS = [900, 9000, 9e6]


@pytest.mark.parametrize("large_gbps", LARGE_RATES_GBPS)
def test_plan_carries_small_demands_beside_a_large_one(large_gbps):
    rates = {("s0", "s1"): large_gbps, ("s0", "s2"): 100, ("s2", "s1"): 100}
    plan = api.plan_traffic(TRIANGLE, api.build_demands(TRIANGLE, rates))
    assert [each.carried_gbps for each in plan.demands] == pytest.approx([100] * 3, rel=1e-3)


@pytest.mark.parametrize("large_gbps", LARGE_RATES_GBPS)
def test_controller_carries_small_demands_beside_a_large_one(large_gbps):
    estimate = build_estimate({(0, 1): large_gbps, (0, 2): 100, (2, 1): 100})
    config, capacity_gbps = build_config(TRIANGLE, estimate), TRIANGLE.compute_arc_capacity()
    planner = Planner(config, Mode.BUDGETED)
    for _ in range(3):
        result = planner.compute_routings(estimate, capacity_gbps, config.share, [0, 1, 2])
        admitted_gbps = 0.0
        for site, offered_gbps in enumerate(estimate.demands.to_dense(3)):
            routing = result.routings[site]
            budget_gbps = routing.allowance.to_dense(TRIANGLE.arc_count) * capacity_gbps
            policies = fit_policies(routing.policies, budget_gbps, offered_gbps, config.network)
            admitted_gbps += policies.compute_path_flow(offered_gbps).sum()
        assert admitted_gbps == pytest.approx(300, rel=3e-3)


@pytest.mark.parametrize("large_gbps", LARGE_RATES_GBPS)
def test_headend_carries_small_demands_beside_a_large_one(large_gbps):
    policies = build_policies([[[0], [1, 2]], [[1]], [[2]]], [1, 1, 1, 1], [200, 100, 100])
    flow_gbps = fit_and_admit(policies, [100] * 3, [large_gbps, 100, 100])
    assert flow_gbps.sum() == pytest.approx(300, rel=0.01)


@pytest.mark.parametrize(("large_gbps", "expected_gbps"), [(300, 6), (2000, 7)])
def test_plan_gives_a_large_demand_its_floor_behind_short_pairs(large_gbps, expected_gbps):
    """The floor is 2% of the demand. As under a controller, it may cost 3.5% of 200 Gbps."""
    rates = {("s0", "s1"): large_gbps, ("s0", "s2"): 100, ("s2", "s1"): 100}
    plan = api.plan_traffic(TRIANGLE, api.build_demands(TRIANGLE, rates), down_links=[0])
    expected = [expected_gbps, 100 - expected_gbps, 100 - expected_gbps]
    assert [demand.carried_gbps for demand in plan.demands] == pytest.approx(expected, rel=1e-3)


def test_headend_gives_its_floor_to_a_pair_that_outgrew_its_plan():
    policies = build_policies([[[0, 1, 2]], [[0]], [[1]], [[2]]], [1] * 4, [0.01] + [99.99] * 3)
    assert fit_and_admit(policies, [100] * 3, [100, 500, 500, 500])[0] == pytest.approx(2, rel=0.01)


def test_a_pair_with_narrow_short_paths_gets_its_floor_on_a_wide_one():
    # The path 0-1-2-3 is wide, but three other pairs fill it. The direct link is narrow.
    topology = build_topology([(0, 3, 0.1, 1), (0, 1, 100, 1), (1, 2, 100, 1), (2, 3, 100, 1)])
    estimate = build_estimate({(0, 1): 200, (0, 3): 50, (1, 2): 200, (2, 3): 200})
    config = build_config(topology, estimate)
    result = Planner(config, Mode.BUDGETED).compute_routings(
        estimate, topology.compute_arc_capacity(), config.share, range(4)
    )
    assert result.routings[0].policies.rate_limit_gbps[2] >= 0.02 * 50


def test_headend_gives_bulk_its_floor_on_half_of_a_narrow_arc():
    policies = build_policies([[[0]], [[1], [0]]], [1, 1, 0], [4, 1])
    policies = replace(policies, traffic_class=np.array([DEFAULT, BULK], np.int8))
    offered_gbps = policies.scatter_rates(np.array([100.0, 100.0]), (3, 4))
    fitted = fit_policies(policies, np.array([4.0, 0.0]), offered_gbps)
    assert fitted.rate_limit_gbps == pytest.approx([2, 2], rel=0.01)


@pytest.mark.parametrize(
    "new_gbps",
    [
        50,
        pytest.param(
            400,
            marks=pytest.mark.xfail(
                reason="A safe plan reserves a fixed part of a full link for unknown traffic.",
                raises=AssertionError,
                strict=True,
            ),
        ),
    ],
)
def test_a_site_without_history_does_not_starve_on_a_safe_plan(tmp_path, new_gbps):
    scenario = build_scenario(
        {(0, DEFAULT): 200, (1, DEFAULT): new_gbps},
        cycle_count=1,
        history=build_series({(0, DEFAULT): 200}, 3).merge_classes(),
        slice_count=1,
        faults=(Fault(FaultKind.CONTROLLER_KILL, 0, 0),),
    )
    report = run_scenario(tmp_path, replace(scenario, traffic=scenario.traffic.merge_classes()))
    assert report["cycles"][0]["starved_pair_count"] == 0


@pytest.mark.parametrize("rates_gbps", [(180, 0), (180, 60, 20, 5)])
def test_a_pair_keeps_an_otherwise_idle_link_between_its_bursts(rates_gbps):
    topology = build_topology([(0, 2, 200, 1), (1, 2, 200, 1), (2, 3, 100, 1)])
    config = build_config(topology, build_estimate({(0, 3): 90}))
    planner, capacity_gbps = Planner(config, Mode.BUDGETED), topology.compute_arc_capacity()
    for rate_gbps in rates_gbps:
        estimate = build_estimate({(0, 3): rate_gbps})
        result = planner.compute_routings(estimate, capacity_gbps, config.share, range(4))
    allowance = result.routings[0].allowance.to_dense(topology.arc_count)
    assert allowance[topology.find_arc("s2", "s3")] > 0.96


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="A router's floor yields to its interactive traffic."
)
def test_a_pair_does_not_starve_behind_its_own_routers_interactive_traffic():
    [cycle] = simulate_rows(HUB, {(0, 3, INTERACTIVE): [300] * 30, (0, 3, BULK): [90] * 30})
    assert cycle.starved_pair_count == 0
