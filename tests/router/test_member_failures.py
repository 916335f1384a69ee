"""The hubs 0 and 1 are joined by link 0 of 30 Gbps and link 1 of 70 Gbps."""

from dataclasses import replace

import pytest

from checking import contended_network
from checking.invariants import InvariantError
from geltrun.lab.simulation import flooding
from geltrun.model.events import LinkStatusChanged
from geltrun.model.link_state import LinkState
from tests.controller.scripted_cluster import list_events, run_seconds, start_cluster
from tests.controller.test_revocation import get_link, set_links_failed

HUBS = (0, 1)

pytestmark = pytest.mark.usefixtures("silence_logging")


def get_down_links(cluster):
    return cluster.routers[2].synchronizer.database.link_state.down_links


def restart_without_signal(cluster, sites):
    """Return a function that makes one of ``sites`` read its interfaces."""

    def report_signal(site):
        speaker = cluster.link_layer.speakers[site]
        del speaker.set_down_links
        speaker.synchronizer.set_signal_unknown(False)
        cluster.link_layer._report_down_links(site)

    for site in sites:
        cluster.stop_router(site)
    for site in sites:
        speaker = cluster._create_speaker(site)
        speaker.synchronizer.set_signal_unknown(True)
        speaker.set_down_links = lambda _: None
        cluster.link_layer.attach_speakers({site: speaker})
    return report_signal


@pytest.mark.parametrize("failed_link", [0, 1])
def test_bundle_fits_either_member_until_one_end_knows_the_signal(failed_link):
    cluster = start_cluster()
    set_links_failed(cluster, [failed_link], True)
    run_seconds(cluster, 2)
    report_signal = restart_without_signal(cluster, HUBS)
    cluster.extra_checks.append(lambda: get_down_links(cluster) or pytest.fail("both are up"))
    run_seconds(cluster, 5)
    assert get_down_links(cluster) == {1}
    report_signal(0)
    run_seconds(cluster, 1)
    assert get_down_links(cluster) == {failed_link}


@pytest.mark.parametrize("reverse_gbps", [(70.0, 30.0), (30.0, 10.0), (0.0, 70.0)])
@pytest.mark.parametrize("failed_link", [0, 1])
def test_bundle_of_unknown_signal_fits_either_member_in_both_directions(
    monkeypatch, failed_link, reverse_gbps
):
    """The cluster checks the rate limits against the live member."""
    network = contended_network.build_contended_network.__wrapped__
    topology = contended_network._build_topology(3, has_chain=False)
    topology = replace(topology, reverse_capacity_gbps=dict(enumerate(reverse_gbps)))
    monkeypatch.setattr(contended_network, "_build_topology", lambda *_: topology)
    monkeypatch.setattr(contended_network, "build_contended_network", network)
    cluster = start_cluster()
    set_links_failed(cluster, [failed_link], True)
    run_seconds(cluster, 2)
    report_signal = restart_without_signal(cluster, HUBS)
    run_seconds(cluster, 5)
    assert topology.compute_arc_capacity(get_down_links(cluster)).all()
    report_signal(0)
    run_seconds(cluster, 1)
    assert cluster.routers[2].synchronizer.database.link_state == LinkState({failed_link})


def test_bundle_keeps_its_capacity_if_one_end_knows_the_signal():
    cluster = start_cluster()
    restart_without_signal(cluster, [0])
    run_seconds(cluster, 5)
    assert not get_down_links(cluster)


def pause_routers(cluster, monkeypatch, sites):
    """Their neighbours' hold time is 12 s, as after a late hello."""
    monkeypatch.setattr(flooding, "PAUSE_DETECTION_DELAY_S", 12.0)
    for site in sites:
        cluster.link_layer.set_paused(site, True)
    run_seconds(cluster, 2)


def fail_large_member(cluster):
    """The cluster checks the rate limits from 1 s after the failure."""
    set_links_failed(cluster, [1], True)
    run_seconds(cluster, 3)


@pytest.mark.parametrize("sites", [[2], [3], [2, 3, 4], [0, 4]])
def test_router_that_misses_a_member_failure_is_cut_off_within_a_second(monkeypatch, sites):
    cluster = start_cluster()
    pause_routers(cluster, monkeypatch, sites)
    fail_large_member(cluster)
    for site in sites:
        cluster.link_layer.set_paused(site, False)
    run_seconds(cluster, 3)
    assert get_down_links(cluster) == {1}


def test_paused_router_stays_cut_off_when_its_neighbour_restarts(monkeypatch):
    cluster = start_cluster()
    pause_routers(cluster, monkeypatch, [2, 3])
    set_links_failed(cluster, [1], True)
    run_seconds(cluster, 0.8)
    cluster.stop_router(1)
    cluster.start_router(1)
    run_seconds(cluster, 3)
    assert cluster.routers[4].synchronizer.database.link_state.down_links == {1, 2, 3, 4, 5}


def test_member_failure_takes_no_link_to_a_running_router_down():
    cluster = start_cluster(has_chain=True)
    fail_large_member(cluster)
    assert {event.link for event in list_events(cluster, LinkStatusChanged)} <= {0, 1}
    assert get_down_links(cluster) == {1}


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(InvariantError, match="limits"),
    reason="a member that fails between two paused routers overloads its bundle for the hold time",
)
def test_member_failure_between_two_paused_routers_is_repaired_within_a_second(monkeypatch):
    cluster = start_cluster()
    pause_routers(cluster, monkeypatch, HUBS)
    fail_large_member(cluster)


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(InvariantError, match="limits"),
    reason="a failed member overloads its bundle until the headends hear of it, however far away",
)
def test_member_failure_behind_slow_links_is_repaired_within_a_second():
    cluster = start_cluster()
    cluster.link_layer._delay_s |= {(hub, site): 1.2 for hub in HUBS for site in (2, 3, 4)}
    for hub in HUBS:
        clocks = cluster.link_layer.speakers[hub].synchronizer.clocks
        clocks.latencies_s |= dict.fromkeys((2, 3, 4), 1.2)
    fail_large_member(cluster)


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(InvariantError, match="limits"),
    reason="a stalled headend that may be short of CPU time keeps its limits for the hold time",
)
def test_member_failure_behind_a_starved_router_is_repaired_within_a_second(monkeypatch):
    cluster = start_cluster()
    for hub in HUBS:
        cluster.link_layer.speakers[hub].synchronizer.probes.exempt_neighbours = frozenset([3])
    pause_routers(cluster, monkeypatch, [3])
    fail_large_member(cluster)


def test_router_that_restarts_during_its_probe_accepts_nothing_from_the_paused_one():
    def check_blocked():
        assert get_link(3, 0) in cluster.link_layer.speakers[0].synchronizer.blocked_links

    cluster = start_cluster()
    cluster.set_process_paused(cluster.routers[3], True, extra_hold_time_s=11.0)
    set_links_failed(cluster, [1], True)
    run_seconds(cluster, 0.5)
    cluster.stop_router(0)
    cluster.start_router(0)
    cluster.extra_checks.append(check_blocked)
    run_seconds(cluster, 5)


def test_partial_heal_of_a_bundle_is_not_overloaded_by_a_paused_router():
    cluster = start_cluster()
    cluster.set_process_paused(cluster.routers[3], True, extra_hold_time_s=11.0)
    for links, is_failed in ([0, 1], True), ([0], False):
        set_links_failed(cluster, links, is_failed)
        run_seconds(cluster, 2)
    assert get_down_links(cluster) == {1, get_link(3, 0), get_link(3, 1)}
