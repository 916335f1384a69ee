"""A latency bound applies to a bundle's slowest live member, and wins over a soft ceiling.

Site s0 reaches s2 directly, and over a detour through s1.
"""

from dataclasses import replace

import numpy as np
import pytest
from pytest import approx

from benchmarks.simulated_run import simulate_and_evaluate, simulate_in_directory
from geltrun import api
from geltrun.lab.evaluation.report import EvaluationOptions, check_run, compute_report
from geltrun.model.classes import TrafficClass
from geltrun.model.policy import CeilingRule, LatencyRule, OperatorPolicy, SitePairs
from geltrun.model.scenario import Fault, FaultKind, Scenario
from geltrun.model.traffic import TrafficSeries
from geltrun.ops.formats.topology_csv import write_topology
from geltrun.storage.deployment import write_deployment
from geltrun.te.latency import compute_sample_latency
from geltrun.te.provision.pipeline import ProvisionSettings, provision_deployment
from tests.topologies import build_topology

pytestmark = pytest.mark.usefixtures("silence_logging")

BOUND = OperatorPolicy(latency_bounds=(LatencyRule(45, SitePairs(("s0",), ("s2",))),))
MIXED_BUNDLE = [(0, 2, 100, 10), (0, 2, 100, 70), (0, 1, 400, 21), (1, 2, 400, 21)]
FAST_LINK = [(0, 2, 100, 10), (0, 1, 400, 40), (1, 2, 400, 40)]
SOFT_CEILING = (CeilingRule(0.25, links=("0",)),)
OUTAGE = (Fault(FaultKind.CONTROLLER_KILL, 0, 0),)
EVALUATION = EvaluationOptions(breakdown_cycle_count=0, worker_count=1)


def build_scenario(links, interactive_gbps, default_gbps=0.0, faults=()):
    rate_gbps = np.array([[interactive_gbps, default_gbps]] * 3, float)
    classes = np.int8([TrafficClass.INTERACTIVE, TrafficClass.DEFAULT])
    traffic = TrafficSeries(np.int32([0, 0]), np.int32([2, 2]), rate_gbps, 0.0, 300.0, classes)
    return Scenario(build_topology(links), traffic, traffic, 1, faults=faults)


def provision_policy(scenario, policy):
    settings = ProvisionSettings(1, worker_count=1, operator_policy=policy)
    return provision_deployment(scenario.topology, scenario.history, settings)


def simulate_policy(scenario, policy):
    return simulate_and_evaluate(scenario, provision_policy(scenario, policy), EVALUATION)


def list_interactive_paths(scenario, **options):
    plan = api.plan_traffic(scenario.topology, scenario.traffic.get_demands(0), **options)
    return [path.sites for path in plan.demands[0].paths if path.fraction > 1e-3]


@pytest.mark.parametrize("faults", [(), OUTAGE], ids=["controllers", "safe-plans"])
def test_interactive_traffic_avoids_a_bundle_with_a_member_above_its_bound(faults):
    report = simulate_policy(build_scenario(MIXED_BUNDLE, 150, faults=faults), BOUND)
    assert report.latency_stretch == approx(42 / 40, rel=1e-3)
    assert report.classes["interactive"].within_latency_bound == approx(1)


@pytest.mark.parametrize(
    ("down_links", "expected"), [([], ("s0", "s1", "s2")), ([1], ("s0", "s2"))]
)
def test_only_a_live_member_counts(down_links, expected):
    scenario = build_scenario(MIXED_BUNDLE, 50)
    assert list_interactive_paths(scenario, policy=BOUND, down_links=down_links) == [expected]


def test_the_latencies_by_which_routers_select_relays_are_the_means():
    """Routers of every release must select the same ones."""
    assert compute_sample_latency(build_topology(MIXED_BUNDLE))[0, 2] == 40


def test_a_bound_that_only_the_mean_of_a_bundle_meets_is_refused():
    policy = OperatorPolicy(latency_bounds=(LatencyRule(41, SitePairs(("s0",), ("s2",))),))
    with pytest.raises(api.InputError, match="the shortest permitted path takes 42 ms"):
        provision_policy(build_scenario(MIXED_BUNDLE, 50), policy)


def test_verify_and_the_report_find_traffic_on_a_member_above_its_bound():
    """The run's own bundle has two members of 40 ms, and so the same mean."""
    scenario = build_scenario([(0, 2, 100, 40)] * 2 + MIXED_BUNDLE[2:], 150)
    deployment = provision_policy(scenario, BOUND)
    with simulate_in_directory(scenario, deployment, 1) as directory:
        mixed = build_topology(MIXED_BUNDLE)
        network = replace(deployment.network, topology=mixed)
        write_deployment(replace(deployment, network=network), directory.deployment_directory)
        write_topology(mixed, directory.scenario_directory)
        assert check_run(directory, EVALUATION).operations["latency_bounds"].status == "violated"
        report = compute_report(directory, False, EVALUATION)
    assert report.classes["interactive"].within_latency_bound < 0.01


@pytest.mark.parametrize("faults", [(), OUTAGE], ids=["controllers", "safe-plans"])
@pytest.mark.parametrize("latency_bounds", [BOUND.latency_bounds, ()], ids=["rule", "global"])
@pytest.mark.parametrize("default_gbps", [0, 40])
def test_only_interactive_traffic_exceeds_a_soft_ceiling_for_its_bound(
    faults, latency_bounds, default_gbps
):
    policy = OperatorPolicy(SOFT_CEILING, latency_bounds=latency_bounds)
    report = simulate_policy(build_scenario(FAST_LINK, 45, default_gbps, faults), policy)
    assert report.classes["interactive"].within_latency_bound > 0.999
    assert report.cycles[-1].delivered_gbps == approx(45 + default_gbps, rel=1e-3)
    assert report.cycles[-1].max_utilization == approx(0.45, abs=0.02)


@pytest.mark.parametrize("has_deployment", [False, True])
def test_plan_exceeds_a_soft_ceiling_for_a_latency_bound(has_deployment):
    scenario, policy = build_scenario(FAST_LINK, 45, 40), replace(BOUND, ceilings=SOFT_CEILING)
    deployment = provision_policy(scenario, policy) if has_deployment else None
    assert list_interactive_paths(scenario, policy=policy, deployment=deployment) == [("s0", "s2")]


def test_a_hard_ceiling_wins_over_a_latency_bound():
    policy = replace(BOUND, ceilings=(CeilingRule(0.25, is_hard=True, links=("0",)),))
    cycle = simulate_policy(build_scenario(FAST_LINK, 45), policy).cycles[-1]
    assert cycle.max_utilization <= 0.25
    assert cycle.delivered_gbps == approx(45, rel=1e-3)
