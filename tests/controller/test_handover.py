"""Allowance moves between a site's routers before their traffic does, on a link of 100 Gbps."""

from dataclasses import replace

import numpy as np
import pytest

from geltrun.model.classes import TrafficClass
from geltrun.model.ingress import IngressTimeline
from geltrun.model.intent import IntentKind
from geltrun.model.shares import ShareMode
from geltrun.model.traffic import TrafficSeries
from tests.simulated_sites import CYCLE_S, SimulatedSites, build_scenario

pytestmark = pytest.mark.usefixtures("silence_logging")

LINKS = [("a1", "a2", 400), ("a1", "hub", 400), ("a2", "hub", 400), ("hub", "d", 100)]
SAMPLE_INTERVAL_S = 0.01


def start_cluster(
    interactive_gbps, default_gbps, share_mode=ShareMode.STATIC, links=LINKS, **options
):
    classes = np.int8([TrafficClass.INTERACTIVE, TrafficClass.DEFAULT])
    rate_gbps = np.tile([1.0 * interactive_gbps, default_gbps], (10, 1))
    traffic = TrafficSeries(np.int32([0, 0]), np.int32([1, 1]), rate_gbps, 0.0, CYCLE_S, classes)
    scenario = build_scenario(links, {("a", "d"): 1})
    cluster = SimulatedSites(
        replace(scenario, traffic=traffic, history=traffic), share_mode, **options
    )
    cluster.environment.draw_message_delays = lambda *_: (0.02,)
    return cluster


def measure_loss(cluster, duration_s=6.0, max_limit_gbps=100):
    """Return the gigabits that each class loses, and check the limits against the link."""
    gigabits = np.zeros(len(TrafficClass))
    for _ in range(round(duration_s / SAMPLE_INTERVAL_S)):
        cluster.run_seconds(SAMPLE_INTERVAL_S)
        limit_gbps = 0.0
        for index in cluster.routers.keys() & {0, 1}:
            policies = cluster.routers[index].core.policies
            offered_gbps = policies.select_rates(cluster.get_offered_rates(index))
            loss_gbps = (offered_gbps - policies.rate_limit_gbps).clip(min=0.0)
            np.add.at(gigabits, policies.policy_class, SAMPLE_INTERVAL_S * loss_gbps)
            limit_gbps += policies.rate_limit_gbps[policies.endpoint == 1].sum()
        assert limit_gbps <= max_limit_gbps
    return gigabits


def set_drain(cluster, is_set):
    cluster.write_flag(IntentKind.ROUTER_DRAIN, 0, is_set, duration_s=0)


@pytest.mark.parametrize("share_mode", ShareMode)
def test_drain_reboot_and_undrain_lose_no_interactive_traffic_on_a_link_at_80_percent(share_mode):
    cluster = start_cluster(60, 20, share_mode)
    set_drain(cluster, True)
    assert measure_loss(cluster)[TrafficClass.INTERACTIVE] == 0
    cluster.stop_router(0)
    cluster.run_seconds(5)
    cluster.start_router(0)
    cluster.run_seconds(0.1)
    set_drain(cluster, False)
    assert measure_loss(cluster)[TrafficClass.INTERACTIVE] == 0
    assert cluster.get_offered_rates(0).sum() == pytest.approx(40)
    assert cluster.compute_admitted_gbps() == pytest.approx(80)


def test_drain_and_undrain_lose_under_a_gigabit_where_both_divisions_fit():
    cluster = start_cluster(45, 15)
    for is_set in True, False:
        set_drain(cluster, is_set)
        assert measure_loss(cluster).sum() < 1


@pytest.mark.parametrize("is_drained", [False, True], ids=["failure", "drain"])
def test_a_sibling_keeps_its_allowance_until_the_traffic_returns(is_drained):
    cluster = start_cluster(0, 80)
    if is_drained:
        set_drain(cluster, True)
    else:
        cluster.stop_router(0)
    cluster.run_seconds(20)
    if is_drained:
        set_drain(cluster, False)
    else:
        cluster.start_router(0)
    for _ in range(1000):
        if cluster.get_offered_rates(0).any():
            break
        assert cluster.compute_admitted_gbps() == pytest.approx(80)
        cluster.run_seconds(SAMPLE_INTERVAL_S)
    cluster.run_seconds(0.5)
    assert cluster.get_offered_rates(0).any()
    assert cluster.compute_admitted_gbps() == pytest.approx(80)


def test_a_drain_that_ends_before_its_plan_restores_the_allowances():
    cluster = start_cluster(60, 20)
    fractions = [cluster.routers[index].core.allowance.fraction.tolist() for index in (0, 1)]
    set_drain(cluster, True)
    cluster.run_seconds(0.5)
    assert cluster.routers[0].core.allowance.fraction.tolist() != fractions[0]
    set_drain(cluster, False)
    cluster.run_seconds(0.4)
    assert [cluster.routers[e].core.allowance.fraction.tolist() for e in (0, 1)] == fractions


def test_the_reserve_of_a_drained_router_leaves_its_sibling_a_margin_for_errors():
    cluster = start_cluster(60, 20)
    set_drain(cluster, True)
    cluster.run_seconds(5)
    bottleneck_arc = cluster.scenario.topology.link_arcs[LINKS.index(("hub", "d", 100)), 0]
    allowance = cluster.routers[1].core.allowance.to_dense(cluster.scenario.topology.arc_count)
    assert 100 * allowance[bottleneck_arc] > 1.08 * 80


@pytest.mark.parametrize("fraction", [0.0, 0.1])
def test_the_drain_of_a_router_with_little_traffic_throttles_no_sibling(fraction, monkeypatch):
    def get_fractions(timeline, time_s, *_):
        own_fraction = fraction * timeline.get_state(time_s)[0]
        return np.array([own_fraction, 1 - own_fraction, 1, 1])

    for name in "get_fractions", "compute_mean_fractions":
        monkeypatch.setattr(IngressTimeline, name, get_fractions)
    cluster = start_cluster(0, 80)
    cluster.run_seconds(CYCLE_S)
    set_drain(cluster, True)
    assert measure_loss(cluster).sum() < 1


def test_a_returning_router_gets_its_planned_allowance_although_its_backup_path_has_room():
    """It moves traffic to that path only once it has metered. For its sibling it is too long."""
    detour = [("a1", "x", 100), ("x", "y", 100), ("y", "z", 100), ("z", "d", 100)]
    cluster = start_cluster(0, 80, links=LINKS[1:] + detour, max_segment_depth=4)
    set_drain(cluster, True)
    cluster.run_seconds(20)
    set_drain(cluster, False)
    assert measure_loss(cluster, max_limit_gbps=200).sum() < 8


def test_a_controller_that_stops_during_a_handover_leaves_the_planned_allowances():
    cluster = start_cluster(0, 80)
    set_drain(cluster, True)
    cluster.run_seconds(20)
    set_drain(cluster, False)
    cluster.run_seconds(0.8)
    cluster.stop_controllers()
    cluster.run_seconds(20)
    assert cluster.get_offered_rates(0).any()
    assert cluster.compute_admitted_gbps() == pytest.approx(80)


@pytest.mark.parametrize("change", ["drain", "undrain", "return"])
def test_routers_finish_a_handover_of_classes_whose_controller_has_stopped(change):
    cluster = start_cluster(60, 20)
    if change == "return":
        cluster.stop_router(0)
        cluster.run_seconds(20)
        cluster.start_router(0)
    else:
        set_drain(cluster, True)
    if change == "undrain":
        cluster.run_seconds(20)
        set_drain(cluster, False)
    cluster.run_seconds(0.6)
    cluster.stop_controllers()
    measure_loss(cluster, 10)
    assert cluster.compute_admitted_gbps() == pytest.approx(80)
