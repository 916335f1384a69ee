from dataclasses import replace
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest

from checking.siblings import build_sibling_network
from geltrun.model.flows import TrafficReading
from geltrun.model.ingress import IngressState, IngressTimeline
from geltrun.model.intent import IntentKey, IntentKind, IntentRecord, Version
from geltrun.model.link_state import LinkStateDatabase
from geltrun.model.messages import LinkAdvertisement
from geltrun.model.node import NodeId, Role
from geltrun.model.plan import Allowance, Routing
from geltrun.router.ingress import IngressAnnouncement
from tests.intent_writes import build_write
from tests.simulated_sites import CYCLE_S, SimulatedSites, build_scenario

pytestmark = pytest.mark.usefixtures("silence_logging")


def test_a_returning_router_attracts_no_traffic_until_it_is_granted_an_allowance():
    def compute_state(fraction, is_empty=False):
        routing = Routing(policies, Allowance.from_dense(np.array([fraction])))
        return announcement.compute_state(
            True, is_empty, SimpleNamespace(routing=routing, drained_links=())
        )

    policies = build_sibling_network(1)[1].safe_routings[0].policies
    announcement = IngressAnnouncement(0, LinkStateDatabase(build_sibling_network(1)[0].topology))
    assert compute_state(0.0) is IngressState.UNREADY
    assert compute_state(0.1) is IngressState.READY
    assert compute_state(0.0) is IngressState.READY  # A rollout's first phase moves no traffic.
    assert compute_state(0.1, is_empty=True) is IngressState.UNREADY
    assert compute_state(0.0) is IngressState.UNREADY


def test_a_router_whose_only_exit_is_a_drained_sibling_attracts_no_traffic():
    topology = build_sibling_network(1)[0].topology
    [(sibling, sibling_links)] = topology.find_sibling_links(0).items()
    down_links = tuple(sorted(set(topology.find_router_links(0)) - sibling_links))
    drain = IntentRecord(IntentKey(IntentKind.ROUTER_DRAIN, sibling), Version(1), is_set=True)
    database = LinkStateDatabase(topology)
    database.merge_advertisements([LinkAdvertisement(0, 1, down_links), drain])
    assert IngressAnnouncement(0, database).compute_state(True, False, None) is IngressState.UNREADY


SHARED_LINKS = [("a1", "hub", 400), ("a2", "hub", 400), ("hub", "d", 100)]


@pytest.mark.parametrize("fault", ["freeze", "stopped_controller", "restarted_controller", "none"])
@pytest.mark.parametrize("restarts_router", [False, True])
@pytest.mark.parametrize(
    ("kind", "extra_links"),
    [
        (IntentKind.ROUTER_DRAIN, [("a1", "a2", 400)]),
        (IntentKind.ROUTER_DRAIN, [("a1", "a3", 400)]),
        (IntentKind.LINK_DRAIN, []),
    ],
)
def test_an_undrained_router_attracts_traffic_only_with_a_plan_for_it(
    kind, extra_links, restarts_router, fault
):
    cluster = SimulatedSites(build_scenario(SHARED_LINKS + extra_links, {("a", "d"): 80}))
    cluster.write_flag(kind, 0)
    if fault.endswith("controller"):
        cluster.stop_controllers()
    cluster.write_flag(IntentKind.FREEZE, 0, fault == "freeze")
    cluster.write_flag(kind, 0, is_set=False)
    if restarts_router:
        cluster.stop_router(0)
        cluster.start_router(0)
    cluster.run_seconds(CYCLE_S)  # A frozen controller renews the plans.
    assert cluster.compute_admitted_gbps() == pytest.approx(80)
    assert cluster.get_offered_rates(0).any() == (fault == "none")
    if fault == "freeze":
        cluster.write_flag(IntentKind.FREEZE, 0, is_set=False)
    elif fault == "stopped_controller":
        cluster.run_seconds(3 * CYCLE_S)
    elif fault == "restarted_controller":
        cluster.start_controller(cluster.machines[NodeId(Role.CONTROLLER, 0)])
        cluster.run_seconds(20)
    assert cluster.compute_admitted_gbps() == pytest.approx(80)
    assert cluster.routers[0].core.ingress_state is IngressState.READY


def test_an_undrained_router_attracts_traffic_at_once_with_its_plan_from_before_the_drain():
    cluster = SimulatedSites(build_scenario(SHARED_LINKS, {("a", "d"): 80}))
    cluster.write_flag(IntentKind.FREEZE, 0)
    cluster.write_flag(IntentKind.ROUTER_DRAIN, 0)
    cluster.write_flag(IntentKind.ROUTER_DRAIN, 0, is_set=False, duration_s=0)
    assert cluster.routers[0].core.ingress_state is IngressState.READY


def test_a_router_attracts_no_traffic_while_its_plan_avoids_an_undrained_link():
    cluster = SimulatedSites(build_scenario(SHARED_LINKS, {("a", "d"): 40}))
    cluster.write_flag(IntentKind.FREEZE, 0)
    cluster.write_flag(IntentKind.LINK_DRAIN, 0)
    cluster.stop_controllers()
    cluster.write_flag(IntentKind.LINK_DRAIN, 0, is_set=False)
    assert cluster.compute_admitted_gbps() == pytest.approx(40)


def test_a_router_with_a_plan_for_its_drain_carries_traffic_as_a_last_resort():
    cluster = SimulatedSites(build_scenario(SHARED_LINKS, {("a", "d"): 10}))
    cluster.write_flag(IntentKind.ROUTER_DRAIN, 0)
    cluster.stop_controllers()
    cluster.write_flag(IntentKind.ROUTER_DRAIN, 0, is_set=False)
    cluster.stop_router(1)
    cluster.run_seconds(5)
    assert cluster.compute_admitted_gbps() == pytest.approx(10)


@pytest.mark.parametrize("fraction", [0.85, 1.0])
@pytest.mark.parametrize("has_standby", [False, True])
def test_the_next_controller_plans_for_a_site_whose_routers_have_uneven_traffic(
    has_standby, fraction, monkeypatch
):
    def get_fractions(*_):
        return np.array([fraction, 1 - fraction, 1, 1])

    for name in "get_fractions", "compute_mean_fractions":
        monkeypatch.setattr(IngressTimeline, name, get_fractions)
    scenario = build_scenario(SHARED_LINKS, {("a", "d"): 80})
    cluster = SimulatedSites(replace(scenario, controllers_per_slice=1 + has_standby))
    cluster.run_seconds(3 * CYCLE_S)
    (leader,) = (each for each in cluster.controllers[0] if not each.core.is_standby)
    cluster.stop_controller(leader)
    if not has_standby:
        cluster.start_controller(cluster.machines[leader.node])
    versions = []
    for _ in range(30):
        cluster.run_seconds(1)
        versions.append(cluster.routers[0].core.get_status().version)
        assert cluster.compute_admitted_gbps() == pytest.approx(80)
    cluster.run_seconds(CYCLE_S)
    assert cluster.routers[0].core.get_status().version > versions[0]
    assert cluster.compute_admitted_gbps() == pytest.approx(80)


@pytest.mark.parametrize("return_s", [3, 7, 15])
@pytest.mark.parametrize("is_controller_down", [False, True])
def test_a_controller_that_starts_after_a_return_plans_for_both_siblings(
    is_controller_down, return_s
):
    cluster = SimulatedSites(build_scenario(SHARED_LINKS, {("a", "d"): 80}))
    cluster.stop_router(1)
    cluster.run_seconds(23)
    if is_controller_down:
        cluster.stop_controllers()
    cluster.start_router(1)
    cluster.run_seconds(return_s * (1 + 2 * is_controller_down))
    if not is_controller_down:
        cluster.stop_controllers()
    cluster.start_controller(cluster.machines[NodeId(Role.CONTROLLER, 0)])
    cluster.run_seconds(3)
    for _ in range(20):
        cluster.run_seconds(1)
        assert cluster.compute_admitted_gbps() == pytest.approx(80)
    assert cluster.get_offered_rates(1).any()


def test_a_controller_that_starts_after_an_undrain_plans_for_both_siblings():
    cluster = SimulatedSites(build_scenario(SHARED_LINKS, {("a", "d"): 80}))
    cluster.write_flag(IntentKind.ROUTER_DRAIN, 1, duration_s=23)
    write = build_write(IntentKind.ROUTER_DRAIN, 1, False, int(1000 * cluster.scheduler.now_s))
    cluster.routers[0].run_step(partial(cluster.routers[0].core.receive_intent, write))
    cluster.run_seconds(5)
    cluster.stop_controllers()
    cluster.start_controller(cluster.machines[NodeId(Role.CONTROLLER, 0)])
    for _ in range(20):
        cluster.run_seconds(1)
        assert cluster.compute_admitted_gbps() == pytest.approx(80)


def test_a_controller_that_starts_after_a_change_of_links_keeps_an_uneven_division(monkeypatch):
    for name in "get_fractions", "compute_mean_fractions":
        monkeypatch.setattr(IngressTimeline, name, lambda *_: np.array([0.875, 0.125, 1, 1]))
    cluster = SimulatedSites(build_scenario(SHARED_LINKS, {("a", "d"): 80}))
    cluster.run_seconds(CYCLE_S)
    cluster.stop_controllers()
    cluster.stop_router(1)
    cluster.start_router(1)
    cluster.run_seconds(8)
    cluster.start_controller(cluster.machines[NodeId(Role.CONTROLLER, 0)])
    for _ in range(20):
        cluster.run_seconds(1)
        assert cluster.compute_admitted_gbps() == pytest.approx(80)


def deliver_short_readings(cluster, read_rates, is_cached=False):
    """A driver has them at all times, and the emulator only at the start of a traffic row."""
    for index, router in list(cluster.routers.items()):
        reading = TrafficReading(cluster.scheduler.now_s, read_rates(index), is_cached)
        router.receive_short_reading(reading)
    deliver_next = partial(deliver_short_readings, cluster, read_rates, is_cached)
    cluster.scheduler.call_later(0.5, deliver_next)


def test_cached_readings_do_not_undo_the_division_for_a_returned_router():
    cluster = SimulatedSites(build_scenario(SHARED_LINKS, {("a", "d"): 80}))
    cluster.write_flag(IntentKind.ROUTER_DRAIN, 1, duration_s=30)
    cached_gbps = {index: cluster.get_offered_rates(index) for index in cluster.routers}
    deliver_short_readings(cluster, cached_gbps.get, is_cached=True)
    cluster.write_flag(IntentKind.ROUTER_DRAIN, 1, False, duration_s=8)
    assert cluster.get_offered_rates(1).any()
    assert cluster.compute_admitted_gbps() == pytest.approx(80)


def return_idle_router(fraction, has_controller, monkeypatch):
    """Router 1 gets only ``fraction`` of its site's traffic."""

    def get_fractions(timeline, time_s, *_):
        own_fraction = fraction * timeline.get_state(time_s)[1]
        return np.array([1 - own_fraction, own_fraction, 1, 1])

    for name in "get_fractions", "compute_mean_fractions":
        monkeypatch.setattr(IngressTimeline, name, get_fractions)
    cluster = SimulatedSites(build_scenario(SHARED_LINKS, {("a", "d"): 80}))
    cluster.run_seconds(CYCLE_S)
    deliver_short_readings(cluster, cluster.get_offered_rates)
    if not has_controller:
        cluster.stop_controllers()
    cluster.stop_router(1)
    cluster.run_seconds(10 * has_controller)
    cluster.start_router(1)
    if not has_controller:
        cluster.run_seconds(8)
        cluster.start_controller(cluster.machines[NodeId(Role.CONTROLLER, 0)])
    return cluster


@pytest.mark.parametrize(("fraction", "has_controller"), [(0.0, False), (0.0, True), (0.125, True)])
def test_the_readings_correct_an_even_division_that_the_traffic_does_not_follow(
    fraction, has_controller, monkeypatch
):
    cluster = return_idle_router(fraction, has_controller, monkeypatch)
    cluster.run_seconds(6)
    for _ in range(20):
        cluster.run_seconds(1)
        assert cluster.compute_admitted_gbps() == pytest.approx(80)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the first plan divides it evenly")
def test_the_return_of_an_idle_router_throttles_no_sibling(monkeypatch):
    cluster = return_idle_router(0.0, True, monkeypatch)
    cluster.run_seconds(3)
    assert cluster.compute_admitted_gbps() == pytest.approx(80)


def test_a_router_that_is_cut_off_with_its_destination_keeps_its_traffic():
    links = [("y", "d", 400), ("a1", "d", 400), ("a2", "x", 400), ("x", "y", 400)]
    cluster = SimulatedSites(build_scenario(links, {("a", "d"): 80}))
    cluster.link_layer.set_link_failure(0, True)
    cluster.run_seconds(10)
    assert cluster.compute_admitted_gbps() > 39


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has a link to another site")
@pytest.mark.parametrize("has_controller", [False, True])
def test_a_router_that_is_cut_off_with_another_site_leaves_the_traffic_to_its_sibling(
    has_controller,
):
    links = [("x", "hub", 400), ("a1", "x", 400), ("a2", "hub", 400), ("hub", "d", 400)]
    cluster = SimulatedSites(build_scenario(links, {("a", "d"): 80}))
    if not has_controller:
        cluster.stop_controllers()
    for is_failed, expected_gbps in (True, [0, 80]), (False, [40, 40]):
        cluster.link_layer.set_link_failure(0, is_failed)
        cluster.run_seconds(10)
        assert [cluster.get_offered_rates(e).sum() for e in (0, 1)] == pytest.approx(expected_gbps)
        assert cluster.compute_admitted_gbps() == pytest.approx(80)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a drained router has heirs")
def test_a_router_inherits_from_a_sibling_whose_only_link_is_drained():
    links = [("a2", "hub", 400), ("a1", "hub", 400), ("hub", "d", 100)]
    cluster = SimulatedSites(build_scenario(links, {("a", "d"): 80}))
    cluster.stop_controllers()
    cluster.write_flag(IntentKind.LINK_DRAIN, 0, duration_s=15)
    if cluster.get_offered_rates(1).any():
        pytest.fail("router a2 still has traffic")
    assert cluster.compute_admitted_gbps() == pytest.approx(80)
