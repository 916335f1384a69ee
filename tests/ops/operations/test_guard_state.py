"""The guard's verdict on the state of real cores, beside what those cores then admit."""

from dataclasses import replace

import pytest

from geltrun.model.errors import InputError
from geltrun.model.intent import IntentKind
from geltrun.model.scenario import FaultKind
from geltrun.model.shares import ShareMode
from geltrun.ops.operations.guard import Change
from geltrun.ops.operations.impact import Reaction
from tests.simulated_sites import CYCLE_S, SimulatedSites, build_scenario

pytestmark = pytest.mark.usefixtures("silence_logging")

A1, A2 = 0, 1
# The traffic of both routers of site a fills 80% of the last link.
SHARED_LINKS = [("a1", "hub", 400), ("a2", "hub", 400), ("a1", "a2", 400), ("hub", "d", 100)]
SHARED_SCENARIO = build_scenario(SHARED_LINKS, {("a", "d"): 80})
FREEZE = Change(frozen_slice=0)
A1_DRAIN = Change(sites=frozenset([A1]), withdrawn_routers=frozenset([A1]))


def build_migration(cluster, **network_fields):
    source = cluster.deployment
    network = replace(source.network, **network_fields)
    return Change(migration=(source, replace(source, network=network, deployment_id="new")))


def test_drain_of_the_link_to_a_drained_relay_is_refused():
    cluster = SimulatedSites(SHARED_SCENARIO)
    cluster.write_flag(IntentKind.ROUTER_DRAIN, A1)
    cluster.link_layer.set_link_failure(1, True)
    cluster.run_seconds(10)
    assert cluster.compute_admitted_gbps() == pytest.approx(80)
    guard = cluster.build_guard(Change(frozenset([2])))
    assert guard.predict_loss().interactive_gbps == pytest.approx(80, rel=1e-3)
    with pytest.raises(InputError, match="cut off site"):
        guard.check_change()


def test_freeze_is_refused_until_the_sibling_of_a_drained_router_has_its_plan():
    cluster = SimulatedSites(SHARED_SCENARIO)
    cluster.build_guard(FREEZE).check_change()
    cluster.write_flag(IntentKind.ROUTER_DRAIN, A1, duration_s=0.01)
    with pytest.raises(InputError, match=r"no plans yet .* interactive"):
        cluster.build_guard(FREEZE).check_change()
    cluster.run_seconds(10)
    cluster.build_guard(FREEZE).check_change()


def test_freeze_is_accepted_although_current_plans_carry_less_than_the_optimum():
    links = [("a", "hub", 400), ("b", "hub", 400), ("c", "hub", 400), ("hub", "d", 100)]
    cluster = SimulatedSites(build_scenario(links, {(site, "d"): 33.3 for site in "abc"}))
    assert cluster.compute_admitted_gbps() < 99.8
    cluster.build_guard(FREEZE).check_change()


def test_prediction_has_no_traffic_at_a_router_whose_frozen_plan_is_for_its_drain():
    cluster = SimulatedSites(SHARED_SCENARIO)
    cluster.write_flag(IntentKind.ROUTER_DRAIN, A1)
    cluster.write_flag(IntentKind.FREEZE, 0)
    cluster.write_flag(IntentKind.ROUTER_DRAIN, A1, is_set=False)
    change = Change(sites=frozenset([A2]), withdrawn_routers=frozenset([A2]))
    predicted_gbps = cluster.build_guard(change).predict_loss().total_gbps
    cluster.write_flag(IntentKind.ROUTER_DRAIN, A2)
    assert predicted_gbps == pytest.approx(80 - cluster.compute_admitted_gbps(), abs=0.1)
    assert predicted_gbps > 10


@pytest.mark.parametrize("downtime_s", [0, 2])
def test_freeze_of_a_lender_is_refused_while_the_owner_of_its_loan_is_down(downtime_s):
    links = [("a", "hub", 400), ("b", "hub", 400), ("hub", "d", 100)]
    scenario = build_scenario(links, {("a", "d"): 5, ("b", "d"): 80})
    history = build_scenario(links, {("a", "d"): 80, ("b", "d"): 5}).history
    scenario = replace(scenario, history=history, slice_count=2)
    cluster = SimulatedSites(scenario, ShareMode.DYNAMIC, site_slice=(0, 1, 1, 1))
    assert cluster.compute_admitted_gbps() == pytest.approx(85)
    cluster.build_guard(FREEZE).check_change()
    cluster.stop_router(scenario.topology.get_router_index("hub"))
    cluster.run_seconds(downtime_s)
    with pytest.raises(InputError, match="this would lose"):
        cluster.build_guard(FREEZE).check_change()


@pytest.mark.parametrize("outage_slices", [(), (0,), (1,)])
def test_drain_is_predicted_without_the_loans_that_an_outage_prevents(outage_slices):
    links = [("a", "z", 100), ("a", "hub", 400), ("b", "hub", 400), ("hub", "z", 100)]
    scenario = build_scenario(links, {("a", "z"): 80, ("b", "z"): 5})
    history = build_scenario(links, {("a", "z"): 80, ("b", "z"): 85}).history
    scenario = replace(scenario, history=history, slice_count=2)
    cluster = SimulatedSites(scenario, ShareMode.DYNAMIC, site_slice=(0, 1, 1, 0))
    for index in outage_slices:
        cluster.share_network.slice_faults[index].add(FaultKind.SHARE_OUTAGE)
    cluster.run_seconds(100)
    predicted_gbps = cluster.build_guard(Change(frozenset([0]))).predict_loss().total_gbps
    cluster.write_flag(IntentKind.LINK_DRAIN, 0)
    assert predicted_gbps == pytest.approx(85 - cluster.compute_admitted_gbps(), abs=1)
    assert bool(predicted_gbps) == bool(outage_slices)


@pytest.fixture
def heir_cluster():
    cluster = SimulatedSites(SHARED_SCENARIO)
    cluster.write_flag(IntentKind.ROUTER_DRAIN, A1)
    cluster.stop_controllers()
    cluster.run_seconds(4 * CYCLE_S)
    assert cluster.compute_admitted_gbps() == pytest.approx(80)
    return cluster


def test_migration_is_refused_if_it_ends_an_inheritance(heir_cluster):
    change = build_migration(heir_cluster)
    with pytest.raises(InputError, match=r"lose 30(\.\d+)? Gbps of interactive"):
        heir_cluster.build_guard(change).check_change()


def test_router_drain_without_a_controller_is_predicted_with_the_plans_in_force():
    cluster = SimulatedSites(SHARED_SCENARIO)
    cluster.stop_controllers()
    predicted_gbps = cluster.build_guard(A1_DRAIN).predict_loss().total_gbps
    cluster.write_flag(IntentKind.ROUTER_DRAIN, A1, duration_s=7.5)
    assert predicted_gbps == pytest.approx(80 - cluster.compute_admitted_gbps(), abs=0.1)
    assert predicted_gbps > 10
    cluster.run_seconds(2.5)  # The sibling inherits after 8 s.
    assert cluster.compute_admitted_gbps() == pytest.approx(80)


def test_router_that_cannot_store_a_plan_is_predicted_on_its_safe_plan():
    cluster = SimulatedSites(SHARED_SCENARIO)
    snapshot = cluster.build_guard(FREEZE, has_failed_write=True).snapshot
    reactions = [snapshot.find_reaction(router, snapshot.faults) for router in (A1, A2)]
    assert reactions == [Reaction.SAFE_PLAN, Reaction.NEW_PLAN]


BUNDLE_LINKS = [("a", "b", 400), ("a", "b", 400), ("a", "c", 400), ("c", "b", 400)]
BUNDLE_SCENARIO = build_scenario(BUNDLE_LINKS, {("a", "b"): 600})


@pytest.mark.parametrize("is_frozen", [False, True])
@pytest.mark.parametrize(("max_path_count", "expected_gbps"), [(1, 200), (2, 0)])
def test_drain_is_predicted_within_the_path_limit(max_path_count, expected_gbps, is_frozen):
    cluster = SimulatedSites(BUNDLE_SCENARIO, max_paths_per_policy=max_path_count)
    cluster.write_flag(IntentKind.FREEZE, 0, is_frozen)
    loss = cluster.build_guard(Change(frozenset([0]))).predict_loss()
    assert loss.total_gbps == pytest.approx(expected_gbps, rel=0.05)


def test_migration_to_a_lower_path_limit_is_checked_as_a_reduction():
    cluster = SimulatedSites(build_scenario(BUNDLE_LINKS[1:], {("a", "b"): 600}))
    change = build_migration(cluster, max_paths_per_policy=1)
    assert change.is_reduction
    with pytest.raises(InputError, match="this would lose"):
        cluster.build_guard(change).check_change()


def test_freeze_is_refused_if_a_stopped_router_would_return_to_a_plan_for_a_failure():
    links = [("a1", "d", 20), ("a2", "d", 200), ("a1", "a2", 400), ("a2", "e", 400)]
    cluster = SimulatedSites(build_scenario(links, {("a", "d"): 180}))
    cluster.link_layer.set_link_failure(2, True)
    cluster.run_seconds(10)
    cluster.stop_router(A1)
    cluster.link_layer.set_link_failure(2, False)
    cluster.run_seconds(20)
    assert cluster.compute_admitted_gbps() == pytest.approx(180)
    guard = cluster.build_guard(FREEZE)
    cluster.write_flag(IntentKind.FREEZE, 0)
    cluster.start_router(A1)
    cluster.run_seconds(20)
    assert cluster.compute_admitted_gbps() < 0.99 * 180
    with pytest.raises(InputError, match="this would lose"):
        guard.check_change()


def test_a_router_that_returns_in_a_freeze_is_predicted_within_the_share_of_its_slice():
    cluster = SimulatedSites(build_scenario(SHARED_LINKS, {("a", "d"): 140}))
    cluster.stop_router(A1)
    cluster.run_seconds(20)
    cluster.write_flag(IntentKind.FREEZE, 0)
    snapshot = cluster.build_guard(FREEZE).snapshot
    faults = frozenset(each for each in snapshot.faults if each.kind.name == "FREEZE")
    model = snapshot.build_model(cluster.deployment.deployment_id, faults)
    cluster.start_router(A1)
    cluster.run_seconds(20)
    assert model.delivered_gbps.sum() == pytest.approx(cluster.compute_admitted_gbps(), rel=0.01)
