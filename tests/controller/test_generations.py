"""A generation stops only the routers whose allowances its controller has given away."""

from dataclasses import replace
from functools import partial

import pytest

from checking import contended_network
from geltrun.lab.simulation.environment import WriteOutcome
from geltrun.model.codec import compute_digest
from geltrun.model.events import RoutersRevoked
from geltrun.model.messages import Fence, Generation, LinkStateUpdate
from geltrun.model.node import NodeId, Role
from geltrun.model.scenario import FaultKind
from geltrun.model.settings import LEASE_CYCLES, ClusterSettings
from geltrun.router.lease import RouterRecord
from geltrun.router.synchronization import Synchronizer
from tests.controller.scripted_cluster import (
    CONTROLLER,
    LAST_ROUTER,
    build_cluster,
    list_events,
    restart_controller,
    restart_router_without_store,
    run_cycles,
    run_seconds,
    start_cluster,
    start_second_controller,
)
from tests.controller.test_revocation import (
    compute_used_share,
    get_link,
    list_kinds,
    require_admission,
    set_links_failed,
)
from tests.topologies import build_topology

pytestmark = pytest.mark.usefixtures("silence_logging")


def forget_generation(cluster, sites):
    """``sites`` lose their disks while the hubs restart."""
    for site in 0, 1, *sites:
        cluster.stop_router(site)
    for site in sites:
        cluster.start_router(site)
        restart_router_without_store(cluster, site)
    for site in 0, 1:
        cluster.start_router(site)
    run_seconds(cluster, 5)


def test_router_whose_links_return_a_moment_after_those_of_a_member_is_not_revoked():
    """The controller reaches only router 2, which depends on hub 1. Router 3 has hub 0 too."""
    cluster = start_cluster(2)
    cluster.environment.delays_s[NodeId(Role.ROUTER, 3)] = None
    set_links_failed(cluster, [get_link(2, 0)], True)
    cluster.stop_router(1)
    run_seconds(cluster, 10)
    require_admission(cluster, [3])
    for site in 0, 3:
        cluster.link_layer._delay_s |= {(site, 1): 0.1, (1, site): 0.1}
    cluster.start_router(1)
    run_seconds(cluster, 10)
    assert list_kinds(cluster, [3]) == ["plan"]


@pytest.mark.parametrize(
    ("delay_s", "cut_s", "is_revoked"), [(0.9, 0.7, False), (3.0, 2.5, True), (5.0, 4.0, True)]
)
def test_router_behind_a_cut_hears_of_the_cut_before_its_allowance_is_given_away(
    delay_s, cut_s, is_revoked
):
    """Flooding from hub 1 to router 4 takes ``delay_s``. The hubs are cut apart for ``cut_s``."""
    cluster = start_cluster()
    set_links_failed(cluster, [get_link(2, 1), get_link(3, 1), get_link(4, 0)], True)
    run_seconds(cluster, 5)
    cluster.environment.delays_s[LAST_ROUTER] = None
    run_cycles(cluster, 0.4)
    cluster.link_layer._delay_s[1, 4] = delay_s
    cluster.extra_checks.append(partial(cluster._check_share, 0))
    for is_failed, duration_s in (True, cut_s), (False, 5 + delay_s):
        set_links_failed(cluster, [0, 1], is_failed)
        run_seconds(cluster, duration_s)
    assert bool(list_events(cluster, RoutersRevoked)) == is_revoked
    assert not {0, 1} & cluster.routers[2].synchronizer.database.link_state.down_links


def test_delayed_status_of_an_earlier_start_revives_no_generation():
    cluster = start_cluster()
    cluster.stop_router(4)
    run_seconds(cluster, 5)
    cluster.start_router(4)
    run_seconds(cluster, 5)
    controller, status = cluster.find_controller(CONTROLLER), cluster.routers[2].status
    forget_generation(cluster, [2, 3, 4])
    require_admission(cluster, [2, 3, 4])
    for _ in range(3):
        controller.run_step(partial(controller.core.receive_status, status))
        run_seconds(cluster, 1)
    assert not cluster.routers[2].status.find_generation(0).generation_id


@pytest.mark.parametrize("is_reachable", [False, True])
def test_router_that_returns_with_an_expired_generation_stops_no_other(is_reachable):
    """Only router 4 remembers it. If it was down, the others have a later one."""
    cluster = start_cluster()
    for _ in range(12):
        cluster.stop_router(2)
        run_seconds(cluster, 2)
        cluster.start_router(2)
        run_seconds(cluster, 2)
    generation = cluster.routers[4].status.find_generation(0)
    cluster.stop_controller(cluster.find_controller(CONTROLLER))
    cluster.stop_router(4)
    forget_generation(cluster, [2, 3])
    if is_reachable:
        cluster.start_router(4)
        restart_router_without_store(cluster, 4)
        forget_generation(cluster, [2, 3, 4])
    cluster.start_controller(cluster.machines[CONTROLLER])
    run_cycles(cluster, LEASE_CYCLES + 1)
    require_admission(cluster, [2, 3])
    cluster.link_layer.speakers[0].originate_advertisements([generation])
    if not is_reachable:
        cluster.start_router(4)
    run_cycles(cluster, 1)
    assert compute_used_share(cluster, [2, 3, 4]) == pytest.approx(1)


def test_generation_from_a_time_in_the_future_stops_no_router_beyond_its_lease():
    cluster = start_cluster()
    cluster.stop_controller(cluster.find_controller(CONTROLLER))
    cluster.link_layer.speakers[0].originate_advertisements([Generation(0, 2**30, 6000.0)])
    run_cycles(cluster, LEASE_CYCLES)
    assert list_kinds(cluster, [2, 3, 4]) == ["safe"] * 3
    cluster.run_until(5000.0)  # Its members' plans are valid from now on.
    assert list_kinds(cluster, [2, 3, 4]) == ["empty"] * 3


@pytest.mark.parametrize("field", ["quarantined_until_s", "empty_until_s"])
def test_quarantine_from_a_time_in_the_future_ends_after_one_lease(field):
    cluster = start_cluster()
    cluster.stop_controller(cluster.find_controller(CONTROLLER))
    router = cluster.routers[4]
    router.core._recovery.record = replace(router.core._record, **{field: 1e6})
    router.originate_advertisements([])
    run_cycles(cluster, LEASE_CYCLES)
    assert list_kinds(cluster, [4]) == ["safe"]


def test_router_that_joins_a_generation_on_a_stopped_clock_stays_revoked():
    cluster = start_cluster()
    router = cluster.routers[4]
    cluster.stop_controller(controller := cluster.find_controller(CONTROLLER))
    generation = Generation(0, 2**30, 6000.0)
    router.originate_advertisements([generation])
    status = router.status
    fence = Fence(status.deployment_id, 0, 4, 2**30, status.election_id, generation=generation)
    router.receive_request(fence, controller)
    run_seconds(cluster, 1)
    assert router.status.election_id == fence.election_id
    router.core.advance(5000.0)  # the true time
    assert router.status.kind == "empty"


def test_generation_of_routers_with_another_time_stops_no_router():
    """Hub 1 keeps a wrong time, so its bundles are down although they have a signal."""
    cluster = start_cluster()
    hub = cluster.link_layer.speakers[1]
    cluster.stop_controller(cluster.find_controller(CONTROLLER))
    hub.read_clock = lambda: cluster.scheduler.now_s + 1000
    hub.originate_advertisements([Generation(1, 1, 1200.0)])
    run_seconds(cluster, 1)
    hub.originate_advertisements([Generation(0, 2**30, 2400.0)])
    run_seconds(cluster, 5)
    assert list_kinds(cluster, [2, 3, 4]) == ["plan"] * 3


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="without a controller, a revoked router admits nothing until its slice's leases end",
)
def test_revoked_router_that_returns_without_a_controller_admits_traffic():
    cluster = start_cluster()
    cluster.stop_router(4)
    run_seconds(cluster, 5)
    cluster.stop_controller(cluster.find_controller(CONTROLLER))
    cluster.start_router(4)
    run_seconds(cluster, 10)
    assert cluster.routers[4].core.admits_traffic


def test_router_with_a_full_disk_keeps_its_vote_when_another_stops():
    """It cannot save a new election ID, and the third router is no majority alone."""
    cluster = start_cluster()
    fill_disks(cluster, [3])
    run_cycles(cluster, 1)
    cluster.stop_router(4)
    run_cycles(cluster, LEASE_CYCLES + 1)
    assert list_kinds(cluster, [2, 3]) == ["plan", "safe"]


def start_router_with_forgotten_generation(cluster, is_revoked):
    """Router 4 is down while the others forget its generation, all in one cycle."""
    for _ in range(2):
        cluster.stop_router(2)
        run_seconds(cluster, 2)
        cluster.start_router(2)
        run_seconds(cluster, 2)
    cluster.stop_controller(cluster.find_controller(CONTROLLER))
    cluster.stop_router(4)
    forget_generation(cluster, [2, 3])
    run_seconds(cluster, 100)
    if is_revoked:
        cluster.start_controller(cluster.machines[CONTROLLER])
    else:  # It takes part with an empty disk, and is then restored from a backup.
        machine = cluster.machines[LAST_ROUTER]
        record = machine.record
        cluster.start_router(4)
        restart_router_without_store(cluster, 4)
        forget_generation(cluster, [2, 3, 4])
        controller = cluster.start_controller(cluster.machines[CONTROLLER])
        run_seconds(cluster, 5)
        cluster.stop_controller(controller)
        cluster.stop_router(4)
        cluster.log_external_fault(FaultKind.ROUTER_DISK_LOSS, 4, is_active=True)
        machine.record = record
    run_seconds(cluster, 5)
    if list_kinds(cluster, [2, 3]) != ["plan"] * 2:
        pytest.fail("routers 2 and 3 have no plans before router 4 returns")
    cluster.start_router(4)
    run_seconds(cluster, 0.1)


def test_generation_outranks_a_forgotten_one_of_the_same_cycle():
    cluster = start_cluster()
    start_router_with_forgotten_generation(cluster, is_revoked=True)
    assert list_kinds(cluster, [2, 3, 4]) == ["plan", "plan", "empty"]


def test_router_that_returns_with_a_recent_forgotten_generation_stops_no_other():
    cluster = start_cluster()
    start_router_with_forgotten_generation(cluster, is_revoked=False)
    assert list_kinds(cluster, [2, 3]) == ["plan"] * 2


@pytest.mark.parametrize(
    "is_wall_clock_set",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="an announcement seems recent after a stop of all of a router's clocks",
            ),
        ),
    ],
)
def test_announcement_that_waited_on_a_stopped_machine_stops_no_router(is_wall_clock_set):
    def stop_machine(request, sender):
        if isinstance(request, Fence) and request.generation and not router.is_paused:
            cluster.set_process_paused(router, True)
            cluster.stop_controller(sender)
        receive_request(request, sender)

    cluster = start_cluster(2)
    router = cluster.routers[3]
    receive_request, router.receive_request = router.receive_request, stop_machine
    cluster.stop_router(2)
    run_seconds(cluster, 5)
    cluster.start_router(2)
    run_seconds(cluster, 60)
    if not (router.is_paused and cluster.routers[2].core.admits_traffic):
        pytest.fail("router 2 has not returned during the announcement")
    stop_s = cluster.scheduler.now_s - cluster.link_layer.paused_at_s[3]
    router.boot_offset_s -= stop_s
    cluster.step_wall_clock(router.node, 0.0 if is_wall_clock_set else -stop_s)
    cluster.set_process_paused(router, False)
    run_seconds(cluster, 5)
    assert list_kinds(cluster, [2, 3]) == ["plan"] * 2


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="resumed machines vote with their stopped clocks"
)
def test_router_that_starts_beside_stopped_machines_admits_nothing_on_their_time():
    def check_clock():
        router = cluster.routers[2]
        error_s = router.read_clock() - cluster.scheduler.now_s
        assert abs(error_s) < 2 or not router.core.admits_traffic

    cluster = build_cluster(3, slices=(0, 1))
    cluster.start_nodes()
    run_cycles(cluster, 0.5)
    cluster.stop_router(3)
    hubs = [cluster.routers[0], cluster.routers[1]]
    for hub in hubs:
        cluster.set_process_paused(hub, True)
    run_seconds(cluster, 2)
    cluster.stop_router(2)
    cluster.start_router(2)
    run_seconds(cluster, 13)
    cluster.extra_checks.append(check_clock)
    for hub in hubs:
        hub.boot_offset_s -= 15
        cluster.set_process_paused(hub, False)
    run_seconds(cluster, 10)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a revoked router that boots before all members stops when the first of them returns",
)
def test_member_that_returns_with_its_plan_after_a_power_loss_stops_no_revoked_router():
    cluster = start_cluster()
    cluster.stop_router(4)
    run_seconds(cluster, 5)
    cluster.stop_controller(cluster.find_controller(CONTROLLER))
    for site in range(4):
        cluster.stop_router(site)
    for site in 0, 1, 4, 2:
        run_seconds(cluster, 5)
        cluster.start_router(site)
    run_seconds(cluster, 5)
    assert cluster.routers[4].core.admits_traffic


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a generation does not say whether any member uses the revoked allowance",
)
def test_paused_member_without_the_revoked_allowance_stops_no_router_when_it_resumes():
    cluster = start_cluster()
    cluster.environment.draw_solve_duration = lambda _: 1e4  # So the members get no new plans.
    cluster.stop_router(4)
    run_seconds(cluster, 5)
    cluster.stop_controller(cluster.find_controller(CONTROLLER))
    cluster.link_layer.set_paused(2, True)
    run_seconds(cluster, 5)
    for site in 0, 1, 3:
        cluster.stop_router(site)
    for site in 0, 1, 4:
        cluster.start_router(site)
    run_seconds(cluster, 20)
    if not (list_events(cluster, RoutersRevoked) and cluster.routers[4].core.admits_traffic):
        pytest.fail("router 4 has not returned from a forgotten revocation")
    cluster.link_layer.set_paused(2, False)
    run_seconds(cluster, 5)
    assert cluster.routers[4].core.admits_traffic


@pytest.mark.parametrize(("is_paused", "is_cut"), [(True, True), (True, False), (False, True)])
def test_isolated_router_that_returns_with_a_forgotten_generation_stops_no_other(is_paused, is_cut):
    cluster = start_cluster()
    cluster.stop_router(4)
    run_seconds(cluster, 5)
    cluster.stop_controller(cluster.find_controller(CONTROLLER))
    cluster.link_layer.set_paused(0, is_paused)
    links = [0, 1, *(get_link(site, 0) for site in (2, 3, 4))] if is_cut else []
    set_links_failed(cluster, links, True)
    run_seconds(cluster, 2)
    for site in 1, 2, 3:
        cluster.stop_router(site)
    for site in 2, 3:
        cluster.log_external_fault(FaultKind.ROUTER_DISK_LOSS, site, is_active=True)
        cluster.machines[NodeId(Role.ROUTER, site)].record = None
    for site in 1, 2, 3, 4:
        cluster.start_router(site)
    run_seconds(cluster, 5)
    cluster.start_controller(cluster.machines[CONTROLLER])
    run_seconds(cluster, 5)
    if list_kinds(cluster, [2, 3, 4]) != ["plan"] * 3:
        pytest.fail("a router has no plan before hub 0 resumes")
    require_admission(cluster, [2, 3, 4])
    cluster.link_layer.set_paused(0, False)
    set_links_failed(cluster, links, False)
    run_seconds(cluster, 5)


def test_cut_off_router_of_the_same_slice_revives_no_forgotten_generation():
    cluster = start_cluster()
    for site in 3, 4:
        cluster.stop_router(site)
    run_seconds(cluster, 5)
    cluster.stop_controller(cluster.find_controller(CONTROLLER))
    cluster.start_router(3)
    run_seconds(cluster, 5)
    set_links_failed(cluster, links := [get_link(3, hub) for hub in (0, 1)], True)
    cluster.stop_router(2)
    forget_generation(cluster, [])
    cluster.start_router(4)
    run_seconds(cluster, 5)
    if not cluster.routers[4].core.admits_traffic:
        pytest.fail("router 4 admits nothing before router 3 returns")
    set_links_failed(cluster, links, False)
    run_seconds(cluster, 5)
    assert cluster.routers[4].core.admits_traffic


def test_revoked_router_that_discards_its_generation_stays_revoked():
    cluster = start_cluster()
    cluster.stop_router(4)
    run_seconds(cluster, 5)
    cluster.stop_controller(cluster.find_controller(CONTROLLER))
    cluster.start_router(4)
    for is_failed in False, True, False:
        set_links_failed(cluster, [get_link(4, hub) for hub in (0, 1)], is_failed)
        run_seconds(cluster, 5)
        assert list_kinds(cluster, [2, 3, 4]) == ["plan", "plan", "empty"]
    cluster.start_controller(cluster.machines[CONTROLLER])
    run_seconds(cluster, 5)
    assert list_kinds(cluster, [2, 3, 4]) == ["plan"] * 3


def test_member_that_returns_with_an_expired_plan_stops_no_other():
    """Without telemetry, the controller revokes router 4 but extends no lease."""
    cluster = start_cluster()
    cluster.find_controller(CONTROLLER).core.receive_telemetry = lambda *_: None
    run_cycles(cluster, 3)
    cluster.stop_router(4)
    run_seconds(cluster, 5)
    cluster.stop_controller(cluster.find_controller(CONTROLLER))
    for site in 2, 3:
        cluster.stop_router(site)
    forget_generation(cluster, [])
    cluster.start_router(4)
    run_cycles(cluster, 1)
    require_admission(cluster, [4])
    cluster.start_router(2)
    run_seconds(cluster, 5)
    assert list_kinds(cluster, [2, 4]) == ["safe"] * 2


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="routers that are cut off together keep a generation that all others have forgotten",
)
def test_cut_off_group_revives_no_forgotten_generation():
    cluster = start_cluster(has_chain=True)
    cluster.stop_router(4)
    run_seconds(cluster, 5)
    cluster.stop_controller(cluster.find_controller(CONTROLLER))
    links = [get_link(site, hub) for site in (2, 3, 4) for hub in (0, 1)]
    set_links_failed(cluster, links, True)
    cluster.stop_router(2)
    restart_router_without_store(cluster, 3)
    cluster.stop_router(3)
    cluster.start_router(2)
    restart_router_without_store(cluster, 2)
    for site in 3, 4:
        cluster.start_router(site)
    cluster.start_controller(cluster.machines[CONTROLLER])
    run_seconds(cluster, 10)
    cluster.stop_controller(cluster.find_controller(CONTROLLER))
    if list_kinds(cluster, [2, 3, 4]) != ["plan"] * 3:
        pytest.fail("a router has no plan before the hubs return")
    set_links_failed(cluster, links, False)
    run_seconds(cluster, 5)
    assert list_kinds(cluster, [2, 3, 4]) == ["plan"] * 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like any healed partition")
def test_a_member_on_its_safe_plan_stops_no_router_when_a_partition_heals():
    cluster = start_cluster(has_chain=True)
    links = [get_link(site, hub) for site in (2, 3) for hub in (0, 1)]
    links += cluster.routers[3].synchronizer.bundles[4]
    cluster.stop_controller(cluster.find_controller(CONTROLLER))
    run_cycles(cluster, 4)
    set_links_failed(cluster, links, True)
    cluster.environment.delays_s |= {cluster.routers[site].node: None for site in (2, 3)}
    run_seconds(cluster, 5)
    cluster.environment.draw_solve_duration = lambda _: 60.0
    controller = cluster.start_controller(cluster.machines[CONTROLLER])
    run_seconds(cluster, 30)
    cluster.stop_controller(controller)
    if list_kinds(cluster, [2, 3, 4]) != ["safe"] * 3 or not list_events(cluster, RoutersRevoked):
        pytest.fail("router 4 has not revoked the others on its safe plan")
    set_links_failed(cluster, links, False)
    run_seconds(cluster, 5)
    assert list_kinds(cluster, [2, 3, 4]) == ["safe"] * 3


@pytest.mark.parametrize("late_sites", [[], [4], [2, 3]])
def test_a_controller_spreads_no_generation_that_only_an_isolated_router_knows(late_sites):
    cluster = start_cluster()
    cluster.stop_router(3)
    run_seconds(cluster, 5)
    cluster.stop_controller(cluster.find_controller(CONTROLLER))
    set_links_failed(cluster, [get_link(4, hub) for hub in (0, 1)], True)
    forget_generation(cluster, [2])
    cluster.start_router(3)
    run_seconds(cluster, 10)
    assert cluster.routers[3].core.admits_traffic
    assert [site for site, each in cluster.routers.items() if each.core._generation] == [4]
    cluster.environment.delays_s |= {cluster.routers[site].node: 0.1 for site in late_sites}
    require_admission(cluster, [3])
    cluster.start_controller(cluster.machines[CONTROLLER])
    run_seconds(cluster, 10)
    assert list_kinds(cluster, [2, 3]) == ["plan"] * 2


def fill_disks(cluster, sites):
    failure = WriteOutcome(is_stored=False, is_reported=False)
    cluster.environment.draw_write_outcome = lambda node: (
        failure if node.index in sites else WriteOutcome()
    )


def test_router_without_a_store_gets_a_plan_from_a_new_leader_beside_a_full_disk():
    cluster = start_cluster()
    fill_disks(cluster, [3])
    restart_router_without_store(cluster, 2)
    restart_controller(cluster)
    require_admission(cluster, [3, 4])
    run_seconds(cluster, 20)
    assert list_kinds(cluster, [2, 3, 4]) == ["plan"] * 3


def test_revoked_router_that_returns_with_a_full_disk_admits_traffic():
    cluster = start_cluster()
    fill_disks(cluster, [4])
    cluster.stop_router(4)
    run_seconds(cluster, 5)
    cluster.start_router(4)
    run_seconds(cluster, 60)
    assert cluster.routers[4].core.admits_traffic


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a new leader sends no plans while most routers of its slice cannot write",
)
def test_router_gets_plans_from_a_new_leader_beside_a_majority_of_full_disks():
    cluster = start_cluster()
    fill_disks(cluster, [3, 4])
    restart_controller(cluster)
    run_cycles(cluster, LEASE_CYCLES + 1)
    assert list_kinds(cluster, [2]) == ["plan"]


def test_refusals_before_a_restart_do_not_delay_the_retry_after_it():
    cluster = start_cluster()
    fill_disks(cluster, [3])
    run_cycles(cluster, 1)
    outcomes = iter([WriteOutcome(is_stored=False, is_reported=False)] * 2)
    cluster.environment.draw_write_outcome = lambda node: (
        next(outcomes, WriteOutcome()) if node.index == 3 else WriteOutcome()
    )
    restart_router_without_store(cluster, 3)
    run_seconds(cluster, 4)
    assert list_kinds(cluster, [3]) == ["plan"]


def test_volatile_fences_of_a_majority_are_no_quorum():
    """After a restart, routers 3 and 4 would be a majority for the previous leader."""
    cluster = start_cluster()
    fill_disks(cluster, [3, 4])
    version = cluster.routers[2].status.version
    restart_controller(cluster)
    cluster.find_controller(CONTROLLER).core._election._needs_volatile_fences = lambda: True
    run_cycles(cluster, 2)
    assert [cluster.routers[site].status.abstains for site in (2, 3, 4)] == [False, True, True]
    assert cluster.routers[2].status.version == version


def test_router_with_a_full_disk_votes_for_a_restarted_controller():
    cluster = start_cluster()
    fill_disks(cluster, [3])
    cluster.stop_router(4)
    restart_controller(cluster)
    require_admission(cluster, [2, 3])
    run_cycles(cluster, LEASE_CYCLES + 1)
    assert list_kinds(cluster, [2]) == ["plan"]


@pytest.mark.parametrize("cycle_s", [0.01, 1.0, 300.0])
@pytest.mark.parametrize("age_s", [1e3, 1e9])
def test_first_election_id_is_within_the_limit_of_a_router(cycle_s, age_s):
    cluster, settings = start_cluster(), ClusterSettings().replace_cycle(cycle_s)
    election = cluster.find_controller(CONTROLLER).core._election
    election._settings, previous_id = settings, election.election_id
    election.start_term(age_s)
    assert election.election_id > previous_id
    RouterRecord(2).check_fence(Fence("contended", 0, 2, election.election_id), settings, age_s)


def test_echo_of_the_generation_of_another_slice_completes_no_revocation(monkeypatch):
    """Both controllers have the nonce 1. Hub 1 hears only of its own slice's generation."""
    cluster = build_cluster(3, slices=(0, 1))
    cluster.start_nodes()
    run_cycles(cluster, 0.5)
    database = cluster.routers[1].core.synchronizer.database
    is_newer = database.is_newer
    monkeypatch.setattr(
        database, "is_newer", lambda entry: entry.key != ("generation", 0) and is_newer(entry)
    )
    cluster.stop_router(0)
    set_links_failed(cluster, [get_link(4, 1)], True)
    run_seconds(cluster, 10)
    assert [event.sites for event in list_events(cluster, RoutersRevoked)] == [(0,)]


def test_response_that_a_generation_has_overtaken_brings_no_bundle_up():
    synchronizer = Synchronizer(build_topology([(0, 1, 100, 1)]), 0, ClusterSettings(), True)
    for now_s, failed_links in (1.0, [0]), (2.0, []):
        synchronizer.set_failed_links(failed_links)
        synchronizer.advance(now_s)
    update = LinkStateUpdate((Generation(1, 7, 1200.0),), clock_s=3.0)
    assert not synchronizer.select_accepted(1, update)
    for response, expected_links in (replace(update, advertisements=()), {0}), (update, set()):
        synchronizer.record_response(1, response, 0.1, 3.0)
        synchronizer.merge_advertisements(synchronizer.select_accepted(1, response))
        synchronizer.advance(3.0)
        assert synchronizer.down_links == expected_links
    assert synchronizer.database.generations.keys() == {1}


def replace_topology(monkeypatch, topology):
    network = contended_network.build_contended_network.__wrapped__
    monkeypatch.setattr(contended_network, "_build_topology", lambda *_: topology)
    monkeypatch.setattr(contended_network, "build_contended_network", network)


def remove_direction(monkeypatch, sites, direction):
    """Direction 0 leads from ``sites`` to the hubs."""
    topology = contended_network._build_topology(3, has_chain=False)
    capacity_gbps = topology.compute_link_capacity()
    capacity_gbps[[get_link(site, hub) for site in sites for hub in (0, 1)], direction] = 0
    replace_topology(monkeypatch, topology.replace_capacity(capacity_gbps))


def test_standby_leads_a_slice_whose_majority_only_receives_traffic(monkeypatch):
    remove_direction(monkeypatch, [2, 3], 0)
    assert list_kinds(start_cluster(instance_count=2), [2, 3, 4]) == ["plan"] * 3


def test_unresponsive_router_that_only_sends_traffic_is_not_revoked(monkeypatch):
    remove_direction(monkeypatch, [4], 1)
    cluster = start_cluster()
    cluster.environment.delays_s[LAST_ROUTER] = None
    require_admission(cluster, [4])
    run_cycles(cluster, 1)


def test_router_whose_bundles_keep_only_a_retired_member_is_revoked(monkeypatch):
    topology = contended_network._build_topology(3, has_chain=False)
    fields = "source", "target", "capacity_gbps", "latency_ms"
    links = zip(*(getattr(topology, f"link_{name}").tolist() for name in fields), strict=True)
    topology = build_topology([*links, (4, 0, 0, 1), (4, 1, 0, 1)])
    replace_topology(monkeypatch, topology)
    cluster = start_cluster()
    set_links_failed(cluster, [get_link(4, hub) for hub in (0, 1)], True)
    cluster.environment.delays_s[LAST_ROUTER] = None
    run_seconds(cluster, 5)
    assert [event.sites for event in list_events(cluster, RoutersRevoked)] == [(4,)]
    assert compute_used_share(cluster, [2, 3]) == pytest.approx(1)
    set_links_failed(cluster, [get_link(4, hub) for hub in (0, 1)], False)
    del cluster.environment.delays_s[LAST_ROUTER]
    run_seconds(cluster, 20)
    assert list_kinds(cluster, [2, 3, 4]) == ["plan"] * 3


@pytest.mark.parametrize("field", ["election_id", "version"])
def test_highest_value_that_one_router_accepts_locks_no_controller_out(field):
    cluster = start_cluster()
    cluster.stop_controller(controller := cluster.find_controller(CONTROLLER))
    router = cluster.routers[3]
    status, plan = router.status, router.core.forwarding.get_leased_plan()
    fence = Fence(status.deployment_id, 0, 3, 0, status.election_id)
    request = replace(plan if field == "version" else fence, **{field: 2**63 - 1})
    limit = int(router.core.begin_request(request, router.read_clock()).detail.split()[-1])
    request = replace(request, **{field: limit})
    cluster._sent_digests.add((3, compute_digest(request)))
    router.receive_request(request, controller)
    run_seconds(cluster, 1)
    assert getattr(router.status, field) == limit
    restart_router_without_store(cluster, 2)
    cluster.start_controller(cluster.machines[CONTROLLER])
    run_seconds(cluster, 5)
    assert all(getattr(each.status, field) > limit for each in cluster.routers.values())
    assert list_kinds(cluster, [2, 3, 4]) == ["plan"] * 3


def test_router_that_starts_beside_a_paused_one_gets_no_generation_from_it():
    """Only the paused hub 1 remembers the generation, and router 4 has no live link to it."""
    cluster = start_cluster()
    cluster.stop_router(4)
    run_seconds(cluster, 5)
    cluster.stop_controller(cluster.find_controller(CONTROLLER))
    cluster.link_layer.set_paused(1, True)
    set_links_failed(cluster, [0, 1, get_link(4, 1)], True)
    for site in 2, 3:
        cluster.stop_router(site)
    cluster.stop_router(0)
    cluster.start_router(0)
    cluster.start_router(4)
    run_seconds(cluster, 5)
    require_admission(cluster, [4])
    cluster.log_external_fault(FaultKind.ROUTER_DISK_LOSS, 2, is_active=True)
    cluster.machines[NodeId(Role.ROUTER, 2)].record = None
    cluster.start_router(2)
    run_seconds(cluster, 5)
    cluster.link_layer.set_paused(1, False)
    run_seconds(cluster, 5)
    assert list_kinds(cluster, [4]) == ["plan"]
    assert not cluster.routers[2].synchronizer.down_links


def test_router_that_holds_its_links_down_joins_no_generation():
    """The routers behind those links would seem disconnected, and be revoked."""
    cluster, replies = start_cluster(), []
    cluster.stop_controller(cluster.find_controller(CONTROLLER))
    cluster.stop_router(2)
    run_seconds(cluster, 10)
    cluster.start_router(2)
    router = cluster.routers[2]
    while not router.synchronizer.is_synchronized:
        run_seconds(cluster, 0.0001)
    cluster.link_layer._delay_s[1, 2] = 3.0
    election_id = router.status.election_id
    fence = Fence(router.status.deployment_id, 0, 2, election_id + 1, election_id)
    fence = replace(fence, next_generation_id=fence.election_id)
    router.run_step(lambda _: router.sequencer.submit_request(fence, replies.append))
    run_seconds(cluster, 0.9)
    assert router.synchronizer.down_links and router.status.election_id == election_id
    run_seconds(cluster, 5)
    assert [reply.refusal for reply in replies] == [None]


def test_a_replaced_leader_does_not_repeat_an_announcement_that_no_member_has_received():
    """The other members have left its generation, so it would stop them."""

    def block_announcement(sender, receiver):
        if sender is first.machine and first.core._election._generation.generation_id:
            channels[:] = [{sender, each.machine} for each in cluster.routers.values()]
            del cluster.environment.draw_message_delays
        return type(cluster.environment).draw_message_delays(cluster.environment, sender, receiver)

    cluster = start_cluster(4)
    first, channels = cluster.find_controller(CONTROLLER), cluster.environment.blocked_pairs
    cluster.environment.draw_message_delays = block_announcement
    cluster.stop_router(5)
    run_seconds(cluster, 5)
    second = start_second_controller(cluster)
    channels.append({second.machine, cluster.routers[3].machine})
    run_cycles(cluster, 0.3)
    assert {cluster.routers[site].status.election_id for site in (2, 4)} == {
        second.core.election_id
    }
    channels.remove({first.machine, cluster.routers[3].machine})
    run_seconds(cluster, 20)
    assert list_kinds(cluster, [2, 3, 4]) == ["plan"] * 3
    assert not cluster.routers[2].core._generation


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it was sent before the heal")
def test_an_announcement_that_arrives_after_a_heal_stops_no_router():
    cluster = start_cluster(has_chain=True)
    links = [get_link(site, hub) for site in (2, 3) for hub in (0, 1)]
    links += cluster.routers[3].synchronizer.bundles[4]
    cluster.environment.delays_s |= {cluster.routers[site].node: None for site in (2, 3)}
    cluster.environment.delays_s[cluster.routers[4].node] = 0.6
    set_links_failed(cluster, links, True)
    election = cluster.find_controller(CONTROLLER).core._election
    for _ in range(3000):
        if not election._generation.generation_id:
            run_seconds(cluster, 0.01)
    if cluster.routers[4].core._generation or not election._generation.generation_id:
        pytest.fail("no announcement is in flight")
    set_links_failed(cluster, links, False)
    run_seconds(cluster, 3)
    assert list_kinds(cluster, [2, 3, 4]) == ["plan"] * 3
