"""Utilization ceilings in simulations, across slices.

s0 --\\                 Every site is a slice. The bundle from s2 to s3 has 100 Gbps, and so do
      s2 == s3          the detours through s4 and s5.
s1 --/  \\s4/ \\s5/
"""

import numpy as np
import pytest
from pytest import approx

from benchmarks.simulated_run import simulate_and_evaluate
from geltrun import api
from geltrun.lab.evaluation.report import EvaluationOptions
from geltrun.model.classes import TrafficClass
from geltrun.model.paths import PathSet
from geltrun.model.plan import PolicyTable
from geltrun.model.policy import CeilingRule, OperatorPolicy
from geltrun.model.scenario import Fault, FaultKind, Scenario
from geltrun.model.shares import ShareMode
from geltrun.model.traffic import TrafficSeries
from geltrun.router.headend import PolicyFitter
from geltrun.te.provision.pipeline import ProvisionSettings, provision_deployment
from tests.topologies import build_topology

pytestmark = pytest.mark.usefixtures("silence_logging")

LINKS = [(0, 2, 800, 1), (1, 2, 800, 1), (2, 3, 50, 10), (2, 3, 50, 10)]
LINKS += [(2, 4, 100, 20), (4, 3, 100, 20), (2, 5, 100, 30), (5, 3, 100, 30)]
SOFT, HARD = CeilingRule(0.6), CeilingRule(0.6, is_hard=True)
OUTAGE = tuple(Fault(FaultKind.CONTROLLER_KILL, index, 0) for index in range(6))


def build_scenario(rates_gbps, history_gbps=None, faults=(), classes=()):
    """The rates are those of s0 and s1 to s3."""
    source, target = np.array([0, 1], np.int32), np.array([3, 3], np.int32)
    traffic, history = (
        TrafficSeries(
            source, target, np.array([row] * 3, float), 0.0, 300.0, *map(np.int8, classes)
        )
        for row in (rates_gbps, history_gbps or rates_gbps)
    )
    return Scenario(build_topology(LINKS), traffic, history, 6, faults=faults)


def provision_rules(scenario, *rules):
    settings = ProvisionSettings(6, worker_count=1, operator_policy=OperatorPolicy(rules))
    return provision_deployment(scenario.topology, scenario.history, settings)


def simulate_rules(scenario, *rules, **options):
    evaluation = EvaluationOptions(breakdown_cycle_count=0, worker_count=1)
    return simulate_and_evaluate(scenario, provision_rules(scenario, *rules), evaluation, **options)


def test_without_a_ceiling_the_shortest_route_exceeds_it():
    assert simulate_rules(build_scenario([70, 30])).max_utilization > 0.7


@pytest.mark.parametrize("rule", [SOFT, HARD])
@pytest.mark.parametrize("share_mode", [ShareMode.DYNAMIC, ShareMode.STATIC])
@pytest.mark.parametrize("faults", [(), OUTAGE], ids=["controllers", "safe-plans"])
def test_traffic_that_fits_stays_under_the_ceiling(rule, share_mode, faults):
    report = simulate_rules(build_scenario([100, 40], faults=faults), rule, share_mode=share_mode)
    assert report.max_utilization <= 0.6
    assert report.cycles[-1].delivered_gbps == approx(140)


@pytest.mark.parametrize("rule", [SOFT, HARD])
def test_slices_lend_the_capacity_under_the_ceiling(rule):
    cycle = simulate_rules(build_scenario([140, 10], [20, 130]), rule).cycles[-1]
    assert cycle.max_utilization <= 0.6
    assert cycle.delivered_gbps == approx(150)


@pytest.mark.parametrize("rule", [SOFT, HARD])
@pytest.mark.parametrize("faults", [(), OUTAGE], ids=["controllers", "safe-plans"])
def test_the_ceiling_follows_the_live_capacity(rule, faults):
    faults = (*faults, Fault(FaultKind.LINK_DOWN, 2, 1, offset_s=100.0))
    cycle = simulate_rules(build_scenario([80, 40], faults=faults), rule).cycles[-1]
    assert cycle.max_utilization <= 0.6
    assert cycle.delivered_gbps == approx(120)


@pytest.mark.parametrize("faults", [(), OUTAGE], ids=["controllers", "safe-plans"])
def test_a_hard_ceiling_drops_the_excess_and_bounds_the_optimum(faults):
    report = simulate_rules(build_scenario([150, 90], [100, 50], faults), HARD)
    assert report.max_utilization <= 0.6
    assert report.cycles[-1].optimum_gbps == approx(180, rel=1e-3)
    assert report.cycles[-1].delivered_gbps == approx(180, rel=0.01)


@pytest.mark.parametrize("faults", [(), OUTAGE], ids=["controllers", "safe-plans"])
def test_a_soft_ceiling_yields_instead_of_dropping(faults):
    cycle = simulate_rules(build_scenario([150, 90], [100, 50], faults), SOFT).cycles[-1]
    assert cycle.delivered_gbps == approx(240)
    assert 0.8 <= cycle.max_utilization <= 0.92


def test_a_soft_ceiling_yields_up_to_a_hard_one_in_order_of_class():
    classes = [[TrafficClass.BULK, TrafficClass.DEFAULT]]
    report = simulate_rules(
        build_scenario([200, 200], [100, 50], classes=classes), SOFT, CeilingRule(0.8, True)
    )
    assert report.max_utilization <= 0.8
    assert report.cycles[-1].classes["default"].delivered_gbps == approx(200, rel=0.03)
    assert report.cycles[-1].delivered_gbps >= 0.95 * 240


@pytest.mark.parametrize("has_deployment", [False, True])
@pytest.mark.parametrize("load", [1, 2])
def test_max_utilization_predicts_a_hard_ceiling(has_deployment, load):
    scenario = build_scenario([100, 40])
    options = {"deployment": provision_rules(scenario)} if has_deployment else {}
    inputs = scenario.topology, scenario.traffic.get_demands(0)
    summary = api.plan_traffic(*inputs, max_utilization=0.6, load=load, **options).summary
    cycle = simulate_rules(build_scenario([100 * load, 40 * load], [100, 40]), HARD).cycles[-1]
    assert summary.max_utilization <= 0.6 + 1e-8
    assert summary.carried_gbps == approx(cycle.delivered_gbps, rel=0.01)


@pytest.mark.parametrize("load", [1, 1.7])
def test_plan_predicts_the_peak_under_a_soft_ceiling(load):
    scenario = build_scenario([100 * load, 40 * load], [100, 40])
    inputs = scenario.topology, scenario.traffic.get_demands(0)
    summary = api.plan_traffic(*inputs, deployment=provision_rules(scenario, SOFT)).summary
    assert summary.carried_gbps == approx(140 * load)
    assert summary.max_utilization == approx(
        simulate_rules(scenario, SOFT).cycles[-1].max_utilization, abs=0.03
    )


def test_a_rule_for_one_link_limits_only_its_bundle():
    scenario, rule = build_scenario([150, 90]), CeilingRule(0.3, True, links=("2",))
    cycle = simulate_rules(scenario, rule).cycles[-1]
    assert cycle.optimum_gbps == approx(230, rel=1e-3)
    assert 0.98 * 230 <= cycle.delivered_gbps <= 230


@pytest.mark.parametrize(
    ("offered_gbps", "expected_gbps"), [(5, [5, 0]), (9, [6, 3]), (15, [9, 6]), (30, [10, 10])]
)
def test_a_headend_fills_its_backups_before_it_exceeds_a_soft_budget(offered_gbps, expected_gbps):
    paths, weight = PathSet.from_lists([[[0], [1]]]), np.array([1, 0], np.uint32)
    fitter = PolicyFitter(PolicyTable(np.zeros(1, np.int32), np.array([6.0]), paths, weight), None)
    fitter.set_offered(offered := np.array([offered_gbps], float))
    fitted = fitter.fit_budget(np.full(2, 10.0), np.zeros(2), np.full(2, 0.6))
    assert fitted.compute_path_flow(offered) == approx(expected_gbps, abs=0.05)
    assert np.all(fitter.compute_limit_load(fitted) <= 10)
    surge = fitted.compute_path_flow(np.array([100.0]))
    assert surge.max() == approx(10, rel=0.01)
