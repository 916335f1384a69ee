"""Routers that are down or cut off neither block their slice nor keep their part of its share."""

from dataclasses import replace
from functools import partial

import pytest

from checking.invariants import InvariantError
from geltrun.lab.simulation.environment import WriteOutcome
from geltrun.model.events import FenceAccepted, RoutersRevoked
from geltrun.model.intent import IntentKind
from geltrun.model.messages import LinkAdvertisement, LoanRevocation
from geltrun.model.node import NodeId, Role
from geltrun.model.scenario import FaultKind
from geltrun.model.settings import LEASE_CYCLES
from geltrun.router.heal_delay import HealDelay
from tests.controller.scripted_cluster import (
    CONTROLLER,
    LAST_ROUTER,
    list_events,
    restart_controller,
    restart_router_without_store,
    run_cycles,
    run_seconds,
    start_cluster,
    start_second_controller,
    write_intent,
)
from tests.lab.simulation import planted_bugs

SITES = (2, 3, 4, 5, 6)
HUB_ARC = 1  # the adversarial planner divides all that is available on it


def compute_used_share(cluster, sites):
    share = cluster.deployment.share[0]
    allowances = (cluster.routers[site].core.allowance.to_dense(len(share)) for site in sites)
    return sum(allowances)[HUB_ARC] / share[HUB_ARC]


def list_kinds(cluster, sites):
    return [cluster.routers[site].status.kind for site in sites]


def set_links_failed(cluster, links, is_failed):
    for link in links:
        cluster.log_external_fault(FaultKind.LINK_DOWN, link, is_failed)
        cluster.link_layer.set_link_failure(link, is_failed)


def require_admission(cluster, sites):
    """From now on, fail at the first event after which one of ``sites`` admits nothing."""

    def check_admission():
        assert all(cluster.routers[site].core.admits_traffic for site in sites)

    cluster.extra_checks.append(check_admission)


def run_until_fenced(cluster, router_count):
    fence_count = len(list_events(cluster, FenceAccepted)) + router_count
    for _ in range(2000):
        run_seconds(cluster, 0.001)
        if len(list_events(cluster, FenceAccepted)) >= fence_count:
            return
    pytest.fail(f"fewer than {router_count} routers were fenced")


def get_link(site, hub):
    return 2 * site - 2 + hub


@pytest.mark.parametrize("down_count", [1, 2, 3, 4])
@pytest.mark.parametrize("keeps_stores", [True, False])
def test_rebooted_routers_have_the_whole_share_within_5_s(down_count, keeps_stores):
    cluster, sites = start_cluster(len(SITES)), SITES[down_count:]
    for site in SITES:
        cluster.stop_router(site)
        cluster.erase_memory(NodeId(Role.ROUTER, site))
    restart_controller(cluster)
    for site in sites:
        cluster.start_router(site)
        if not keeps_stores:
            restart_router_without_store(cluster, site)
    for duration_s in 5, *[290] * (LEASE_CYCLES + 2):
        run_seconds(cluster, duration_s)
        assert list_kinds(cluster, sites) == ["plan"] * len(sites)
        assert compute_used_share(cluster, sites) == pytest.approx(1)


def test_isolated_router_yields_its_share_and_gets_it_back():
    cluster, links = start_cluster(), [get_link(4, hub) for hub in (0, 1)]
    set_links_failed(cluster, links, True)
    run_seconds(cluster, 2)
    assert compute_used_share(cluster, [2, 3]) == pytest.approx(1)
    set_links_failed(cluster, links, False)
    run_seconds(cluster, 5)
    assert compute_used_share(cluster, [4]) > 0
    assert compute_used_share(cluster, [2, 3, 4]) == pytest.approx(1)


def test_router_that_only_the_controller_cannot_reach_is_not_revoked():
    cluster = start_cluster()
    cluster.environment.delays_s[LAST_ROUTER] = None
    restart_controller(cluster)
    run_cycles(cluster, 2)
    assert (list_kinds(cluster, [4]), list_events(cluster, RoutersRevoked)) == (["plan"], [])


def test_revoked_router_without_a_controller_falls_back_together_with_its_slice():
    cluster = start_cluster()
    cluster.stop_router(4)
    run_cycles(cluster, 1)
    cluster.stop_controller(cluster.find_controller(CONTROLLER))
    cluster.start_router(4)
    run_cycles(cluster, LEASE_CYCLES - 1)
    assert list_kinds(cluster, [2, 3, 4]) == ["plan", "plan", "empty"]
    run_cycles(cluster, 1)
    assert list_kinds(cluster, [2, 3, 4]) == ["safe"] * 3


def start_leader_on_each_side(sides=(SITES[:2], SITES[2:]), cycle_count=LEASE_CYCLES + 1):
    cluster = start_cluster(len(SITES), instance_count=2)
    links = [0, 1]
    for hub, sites in enumerate(sides):
        links += [get_link(site, 1 - hub) for site in sites]
        other_controller = cluster.machines[NodeId(Role.CONTROLLER, 0, 1 - hub)]
        routers = (cluster.machines[NodeId(Role.ROUTER, site)] for site in sites)
        cluster.environment.blocked_pairs += [{other_controller, each} for each in routers]
    set_links_failed(cluster, links, True)
    run_cycles(cluster, cycle_count)
    assert list_kinds(cluster, SITES) == ["plan"] * len(SITES)
    assert {event.sites for event in list_events(cluster, RoutersRevoked)} == set(sides)
    return cluster, sides, links


def test_heal_whose_bundles_come_up_late_stops_only_one_side(monkeypatch):
    cluster, sides, links = start_leader_on_each_side()
    monkeypatch.setattr(HealDelay, "_has_uninformed_router", lambda *_: True)
    cluster.link_layer.speakers[0].originate_advertisements([LoanRevocation(0)])
    require_admission(
        cluster, max(sides, key=lambda sites: cluster.routers[sites[0]].status.find_generation(0))
    )
    set_links_failed(cluster, links, False)
    run_seconds(cluster, 1.2)
    cluster.environment.blocked_pairs.clear()
    run_seconds(cluster, 5)
    assert list_kinds(cluster, SITES) == ["plan"] * len(SITES)


@pytest.mark.parametrize("cycle_count", [0.3, 0.6])
@pytest.mark.parametrize("sides", [(SITES[:2], SITES[2:]), (SITES[2:], SITES[:2])])
def test_a_heal_revokes_the_smaller_side_whichever_had_the_leader(sides, cycle_count):
    cluster, _, links = start_leader_on_each_side(sides, cycle_count)
    kinds = set()
    cluster.extra_checks.append(lambda: kinds.update(list_kinds(cluster, SITES[2:])))
    cluster.environment.blocked_pairs.clear()
    set_links_failed(cluster, links, False)
    run_seconds(cluster, 5)
    assert kinds == {"plan"}
    assert list_kinds(cluster, SITES) == ["plan"] * len(SITES)


def test_each_side_of_a_cut_has_a_leader_and_the_heal_leaves_one():
    cluster, _, links = start_leader_on_each_side()
    cluster.environment.blocked_pairs.clear()
    set_links_failed(cluster, links, False)
    run_seconds(cluster, 5)
    assert list_kinds(cluster, SITES) == ["plan"] * len(SITES)
    assert compute_used_share(cluster, SITES) == pytest.approx(1)
    assert sum(not each.core.is_standby for each in cluster.controllers[0]) == 1


@pytest.mark.parametrize("delay_s", [0.01, 0.05, 0.1, 0.15, 0.2, 0.25, 0.3])
def test_two_instances_that_revoke_together_stop_no_connected_router(delay_s):
    cluster = start_cluster()
    cluster.environment.delays_s[NodeId(Role.ROUTER, 3)] = 0.1
    cluster.stop_router(4)
    run_until_fenced(cluster, 1)
    run_seconds(cluster, delay_s)
    require_admission(cluster, [2, 3])
    start_second_controller(cluster)
    run_seconds(cluster, 5)
    assert compute_used_share(cluster, [2, 3]) == pytest.approx(1)


def set_controller_absent(cluster, fault, is_absent):
    if fault != "partition":
        process = cluster.find_controller(CONTROLLER)
        if fault == "suspend" and not is_absent:
            process.boot_offset_s -= cluster.scheduler.now_s - process._paused_at_s
        process.set_paused(is_absent)
    else:
        cluster.environment.delays_s[CONTROLLER] = None if is_absent else 0.0


@pytest.mark.parametrize("fault", ["pause", "partition"])
def test_returning_controller_does_not_repeat_a_revocation_that_no_router_remembers(fault):
    cluster = start_cluster()
    cluster.stop_router(4)
    run_seconds(cluster, 5)
    set_controller_absent(cluster, fault, True)
    for site in 0, 1, 2, 3:
        cluster.stop_router(site)
    for site in 0, 1, 4:
        cluster.start_router(site)
    run_seconds(cluster, 20)
    require_admission(cluster, [4])
    set_controller_absent(cluster, fault, False)
    run_cycles(cluster, 0.5)
    assert compute_used_share(cluster, [4]) == pytest.approx(1)


@pytest.mark.parametrize("fault", ["pause", "suspend", "partition"])
def test_returning_controller_does_not_finish_the_revocation_of_a_router_that_is_back(fault):
    cluster = start_cluster()
    cluster.stop_router(4)
    run_until_fenced(cluster, 2)
    if fault != "partition":
        set_controller_absent(cluster, fault, True)
    else:  # The replies to the fences still arrive.
        routers = (NodeId(Role.ROUTER, site) for site in (2, 3, 4))
        cluster.environment.blocked_channels += [(CONTROLLER, router) for router in routers]
        run_seconds(cluster, 1)
        set_controller_absent(cluster, fault, True)
        cluster.environment.blocked_channels.clear()
    run_seconds(cluster, 1)
    cluster.start_router(4)
    run_seconds(cluster, 20)
    require_admission(cluster, [4])
    set_controller_absent(cluster, fault, False)
    run_cycles(cluster, 0.5)
    assert compute_used_share(cluster, [2, 3, 4]) == pytest.approx(1)


def test_revoked_router_that_returns_behind_a_cut_gets_a_plan_within_5_s():
    cluster = start_cluster()
    cluster.stop_router(4)
    set_links_failed(cluster, [0, 1, get_link(2, 1), get_link(3, 1), get_link(4, 0)], True)
    cluster.stop_router(1)
    run_seconds(cluster, 10)
    for site in 1, 4:
        cluster.start_router(site)
    version = cluster.routers[4].status.version
    run_seconds(cluster, 5)
    status = cluster.routers[4].status
    assert (status.kind, status.version > version) == ("plan", True)
    assert status.find_generation(0) == cluster.routers[2].status.find_generation(0)
    assert status.find_generation(0).generation_id


def reconnect_router_ahead_of_its_revocation():
    """Router 4's link to hub 1 returns while the generation is still on its way to that hub."""
    cluster = start_cluster(has_chain=True)
    own_links = sorted(set().union(*cluster.routers[4].synchronizer.bundles.values()))
    cluster.environment.delays_s |= {CONTROLLER: 0.1, LAST_ROUTER: None}
    set_links_failed(cluster, own_links, True)
    run_until_fenced(cluster, 1)
    for site in 0, 2, 3:
        cluster.link_layer._delay_s |= {(site, 1): 1.5, (1, site): 1.5}
    set_links_failed(cluster, [get_link(4, 1)], False)
    run_seconds(cluster, 5)
    cluster.environment.delays_s.clear()
    run_seconds(cluster, 30)
    assert compute_used_share(cluster, [2, 3, 4]) == pytest.approx(1)


def test_revocation_waits_until_the_neighbours_of_the_router_have_echoed_it(monkeypatch):
    reconnect_router_ahead_of_its_revocation()
    planted_bugs.revoke_without_echo(monkeypatch)
    with pytest.raises(InvariantError, match="share"):
        reconnect_router_ahead_of_its_revocation()


def test_router_that_alone_has_its_links_down_is_revoked():
    cluster = start_cluster()
    cluster.routers[4].set_down_links([get_link(4, hub) for hub in (0, 1)])
    run_seconds(cluster, 2)
    assert compute_used_share(cluster, [2, 3]) == pytest.approx(1)


@pytest.mark.parametrize("delay_s", [0.0, 0.02, 0.04, 0.06, 0.1])
def test_late_reply_of_an_isolated_router_does_not_delay_its_revocation(delay_s):
    cluster = start_cluster()
    cluster.environment.delays_s[LAST_ROUTER] = delay_s
    set_links_failed(cluster, [get_link(4, hub) for hub in (0, 1)], True)
    run_seconds(cluster, 1)
    assert compute_used_share(cluster, [2, 3]) == pytest.approx(1)


def test_routers_that_all_forget_the_generation_have_plans_within_5_s():
    cluster = start_cluster()
    cluster.stop_router(4)
    run_seconds(cluster, 10)
    for site in 0, 1, 2, 3:
        cluster.stop_router(site)
    for site in 2, 3:
        cluster.start_router(site)
        restart_router_without_store(cluster, site)
    for site in 0, 1:
        cluster.start_router(site)
    run_seconds(cluster, 5)
    assert compute_used_share(cluster, [2, 3]) == pytest.approx(1)


def test_clock_of_an_isolated_router_does_not_keep_the_controller_wrong():
    cluster = start_cluster(router_count=2)
    set_links_failed(cluster, [get_link(3, hub) for hub in (0, 1)], True)
    run_seconds(cluster, 5)
    for process in cluster.routers[3], cluster.find_controller(CONTROLLER):
        process.clock.correct_offset(-20.0)
    run_cycles(cluster, 1)
    assert cluster.routers[2].status.safe_at_s == cluster.settings.get_cycle_start(1 + LEASE_CYCLES)


@pytest.mark.parametrize("is_running", [False, True])
def test_outdated_link_state_of_a_disconnected_router_does_not_prevent_its_revocation(is_running):
    cluster = start_cluster()
    router, controller = cluster.routers[4], cluster.find_controller(CONTROLLER)
    # Hub 1 issued this before it lost its store, on a clock that was ahead.
    advertisement = LinkAdvertisement(1, sequence=10**9, down_links=())
    if is_running:
        set_links_failed(cluster, [get_link(4, hub) for hub in (0, 1)], True)
        run_seconds(cluster, 1)
        router.run_step(partial(router.core.receive_advertisements, [advertisement]))
    else:
        status = replace(router.status, advertisements=(advertisement,))
        controller.run_step(partial(controller.core.receive_status, status))
        cluster.stop_router(4)
    cluster.stop_router(3)
    run_seconds(cluster, 3)
    assert compute_used_share(cluster, [2]) == pytest.approx(1)


def restart_router_after_freeze():
    cluster = start_cluster()
    cluster.stop_router(4)
    run_seconds(cluster, 5)
    write_intent(cluster, IntentKind.FREEZE, 0)
    restart_controller(cluster)
    run_seconds(cluster, 5)
    cluster.start_router(4)
    return cluster


def test_router_that_was_down_at_a_freeze_gets_its_safe_allowance():
    cluster = restart_router_after_freeze()
    run_seconds(cluster, 5)
    assert compute_used_share(cluster, [4]) == pytest.approx(0.333)
    assert compute_used_share(cluster, [2, 3, 4]) == pytest.approx(1)


def test_successor_in_a_frozen_slice_does_not_renew_the_empty_allowance_of_a_first_phase():
    cluster = restart_router_after_freeze()
    version = cluster.routers[4].status.version
    while cluster.routers[4].status.version == version and cluster.get_cycle() == 0:
        run_seconds(cluster, 0.005)
    assert compute_used_share(cluster, [4]) < 1e-9
    restart_controller(cluster)
    run_seconds(cluster, 5)
    assert compute_used_share(cluster, [4]) == pytest.approx(0.333)


def test_expired_announcement_does_not_leave_a_revoked_router_reserved():
    cluster = start_cluster()
    cluster.stop_controller(cluster.find_controller(CONTROLLER))
    cluster.stop_router(4)
    run_seconds(cluster, 1)
    cluster.environment.delays_s[NodeId(Role.ROUTER, 3)] = None
    cluster.start_controller(cluster.machines[CONTROLLER])
    run_seconds(cluster, 10)
    cluster.environment.delays_s = {NodeId(Role.ROUTER, 3): 0.1}
    run_seconds(cluster, 20)
    assert compute_used_share(cluster, [2, 3]) == pytest.approx(1)


def test_isolated_router_is_not_told_of_a_generation_that_it_could_spread_later():
    cluster = start_cluster()
    set_links_failed(cluster, [get_link(4, hub) for hub in (0, 1)], True)
    run_cycles(cluster, 1)
    assert compute_used_share(cluster, [2, 3]) == pytest.approx(1)
    assert not cluster.routers[4].status.find_generation(0).generation_id


def test_router_with_a_full_disk_reserves_only_its_safe_allowance_after_its_lease():
    cluster, failure = start_cluster(), WriteOutcome(is_stored=False, is_reported=False)
    environment = cluster.environment
    environment.draw_write_outcome = lambda n: failure if n == LAST_ROUTER else WriteOutcome()
    run_cycles(cluster, LEASE_CYCLES + 2)
    for _ in range(3):
        run_cycles(cluster, 1)
        assert compute_used_share(cluster, [2, 3, 4]) == pytest.approx(1)
    del environment.draw_write_outcome
    run_seconds(cluster, 10)
    assert list_kinds(cluster, [2, 3, 4]) == ["plan"] * 3


def test_member_keeps_its_plans_allowance_when_a_site_returns():
    cluster = start_cluster(5)
    cluster.stop_router(6)
    run_seconds(cluster, 5)
    cluster.stop_controller(cluster.controllers[0][0])
    links = [0, 1, 3, 5, 7, 9, 10]
    set_links_failed(cluster, links, True)
    run_seconds(cluster, 5)
    core = cluster.routers[2].core
    expected_total = core.allowance.fraction.sum()
    set_links_failed(cluster, links, False)
    for _ in range(20):
        run_seconds(cluster, 0.25)
        assert core.allowance.fraction.sum() == expected_total, "router-2 changed its allowance"


def test_member_and_revoked_router_do_not_share_a_link_when_a_cut_heals():
    """Site 6 starts behind a cut with hub 1, which has restarted and forgotten the generation."""
    cluster = start_cluster(5)
    cluster.stop_router(6)
    run_seconds(cluster, 5)
    write_intent(cluster, IntentKind.FREEZE, 0)
    cluster.stop_controller(cluster.controllers[0][0])
    set_links_failed(cluster, [0, 1, 3, 5, 7, 9, 10], True)
    run_seconds(cluster, 5)
    assert not cluster.link_layer.speakers[1].synchronizer.database.generations
    cluster.start_router(6)
    run_seconds(cluster, 5)
    assert list_kinds(cluster, [2, 6]) == ["plan"] * 2
    cluster.link_layer._delay_s[1, 6] = 0.3
    set_links_failed(cluster, [0, 1], False)
    run_seconds(cluster, 5)
    assert list_kinds(cluster, [2, 6]) == ["plan", "empty"]
    assert compute_used_share(cluster, SITES) == pytest.approx(1)
