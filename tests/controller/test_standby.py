"""Several instances of one slice's controller."""

import random
from dataclasses import replace

import pytest

from checking.invariants import InvariantError
from geltrun.controller.operations_service import OperationsService
from geltrun.lab.simulation.processes import RouterProcess
from geltrun.model.events import LeadershipChanged, PlanSent, RolloutFinished
from geltrun.model.node import NodeId, Role
from tests.controller.scripted_cluster import (
    CONTROLLER,
    LAST_ROUTER,
    build_cluster,
    list_bridge_cycles,
    list_events,
    restart_router_without_store,
    run_cycles,
    run_seconds,
    start_cluster,
    start_second_controller,
)
from tests.controller.test_revocation import get_link, set_links_failed
from tests.lab.simulation import planted_bugs

SITES = (2, 3, 4, 5, 6)


def list_leaders(cluster):
    running = (each for each in cluster.controllers[0] if not each.is_paused)
    return sorted(each.node.instance for each in running if not each.core.is_standby)


def count_takeovers(cluster):
    return sum(not event.is_standby for event in list_events(cluster, LeadershipChanged))


def find_last_sender(cluster, site):
    """Return the name of the instance whose plan the router holds."""
    status = cluster.routers[site].status
    return next(
        writer
        for _, writer, event in cluster.history
        if isinstance(event, PlanSent)
        and (event.headend, event.election_id, event.version)
        == (site, status.election_id, status.version)
    )


def block_messages(cluster, instance, sites, to_routers=True, from_routers=True):
    controller = NodeId(Role.CONTROLLER, 0, instance)
    for router in (NodeId(Role.ROUTER, site) for site in sites):
        cluster.environment.blocked_channels += [(controller, router)] * to_routers
        cluster.environment.blocked_channels += [(router, controller)] * from_routers


FAULTS = {
    "kill": lambda cluster: cluster.stop_controller(cluster.find_controller(CONTROLLER)),
    "pause": lambda cluster: cluster.find_controller(CONTROLLER).set_paused(True),
    "partition": lambda cluster: block_messages(cluster, 0, SITES),
    "lost requests": lambda cluster: block_messages(cluster, 0, SITES, from_routers=False),
    "lost replies": lambda cluster: block_messages(cluster, 0, SITES, to_routers=False),
    "most routers": lambda cluster: block_messages(cluster, 0, SITES[:3]),
    "one router": lambda cluster: block_messages(cluster, 0, SITES[-1:]),
}


def test_first_instance_leads_without_interruption():
    cluster = start_cluster(len(SITES), instance_count=3)
    run_cycles(cluster, 2)
    assert (list_leaders(cluster), count_takeovers(cluster)) == ([0], 1)
    writers = {writer for _, writer, event in cluster.history if isinstance(event, RolloutFinished)}
    assert writers == {"controller-0"}


@pytest.mark.parametrize(("instance_count", "expected_values"), [(1, [0]), (2, [1, 0])])
def test_cut_off_leader_reports_that_it_was_replaced(instance_count, expected_values):
    def read_standby_metric(controller):
        service = OperationsService(context=None)
        service.set_core(controller.core)
        [sample] = service.collect_samples()
        return sample.value

    cluster = start_cluster(len(SITES), instance_count=instance_count)
    assert list(map(read_standby_metric, cluster.controllers[0])) == [0, 1][:instance_count]
    block_messages(cluster, 0, SITES)
    run_seconds(cluster, 70)
    assert list(map(read_standby_metric, cluster.controllers[0])) == expected_values


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("delay_s", [0.0, 0.7, 1.4])
def test_standby_installs_plans_within_10_s_and_keeps_the_slice(fault, delay_s):
    cluster = start_cluster(len(SITES), instance_count=2)
    run_seconds(cluster, delay_s)
    FAULTS[fault](cluster)
    run_seconds(cluster, 10)
    assert {find_last_sender(cluster, site) for site in SITES} == {"controller-0-1"}

    run_seconds(cluster, 60)
    cluster.environment.blocked_channels.clear()
    if process := cluster.find_controller(CONTROLLER):
        process.set_paused(False)
    else:
        cluster.start_controller(cluster.machines[CONTROLLER])
    run_cycles(cluster, 0.5)
    assert (list_leaders(cluster), count_takeovers(cluster)) == ([1], 2)
    assert list_bridge_cycles(cluster) == [5, 5, 5]


@pytest.mark.parametrize("seed", range(20))
def test_instances_do_not_alternate_in_a_partial_partition(seed):
    cluster, generator = start_cluster(len(SITES), instance_count=3), random.Random(seed)
    blocked_counts = [generator.randint(1, 3) for _ in range(3)]
    for instance, site_count in enumerate(blocked_counts):
        for site in generator.sample(SITES, site_count):
            directions = generator.choice([(True, True), (True, False), (False, True)])
            block_messages(cluster, instance, [site], *directions)
    run_seconds(cluster, 20)
    takeover_count = count_takeovers(cluster)
    run_cycles(cluster, 0.7)
    assert count_takeovers(cluster) == takeover_count
    renewed_count = sum(router.status.bridge_at_s > 1400 for router in cluster.routers.values())
    assert (renewed_count >= 3) == (min(blocked_counts) < 3)


@pytest.mark.parametrize(("instance_count", "max_poll_count"), [(1, 3), (2, 300)])
def test_slow_router_is_polled_no_more_often(monkeypatch, instance_count, max_poll_count):
    def record_request(router, request, sender):
        requests.append(request)
        receive_request(router, request, sender)

    requests, receive_request = [], RouterProcess.receive_request
    cluster = start_cluster(len(SITES), instance_count)
    cluster.environment.delays_s[LAST_ROUTER] = 0.6
    monkeypatch.setattr(RouterProcess, "receive_request", record_request)
    run_cycles(cluster, 0.99)
    polls = [
        each for each in requests if (each.headend, each.election_id) == (LAST_ROUTER.index, 0)
    ]
    assert len(polls) <= max_poll_count
    assert count_takeovers(cluster) == instance_count - 1


@pytest.mark.parametrize("delay_s", [2, 3, 5])
def test_slow_router_causes_a_takeover_only_if_the_leader_cannot_reach_it(delay_s):
    cluster = start_cluster(len(SITES), instance_count=2)
    cluster.environment.delays_s[LAST_ROUTER] = delay_s
    run_seconds(cluster, 90)
    assert count_takeovers(cluster) == 1
    block_messages(cluster, 0, [LAST_ROUTER.index])
    run_seconds(cluster, 50)
    assert (list_leaders(cluster), count_takeovers(cluster)) == ([1], 2)


@pytest.mark.parametrize("delay_s", [0.6, 1, 2, 3, 5])
def test_slow_slice_causes_no_takeover(delay_s):
    cluster = start_cluster(len(SITES), instance_count=2)
    cluster.environment.delays_s |= {NodeId(Role.ROUTER, site): delay_s for site in SITES}
    run_seconds(cluster, 90)
    assert count_takeovers(cluster) == 1, "needless takeovers"
    cluster.stop_controller(cluster.find_controller(CONTROLLER))
    run_seconds(cluster, 60)
    assert (list_leaders(cluster), count_takeovers(cluster)) == ([1], 2)


@pytest.mark.parametrize("reconnection_s", [0.0, 1.5])
def test_restart_of_a_router_causes_no_takeover(reconnection_s):
    cluster = start_cluster(len(SITES), instance_count=2)
    cluster.stop_router(4)
    run_seconds(cluster, 30)
    cluster.start_router(4)
    block_messages(cluster, 0, [4])
    run_seconds(cluster, reconnection_s)
    cluster.environment.blocked_channels.clear()
    cluster.connect_controller(cluster.find_controller(CONTROLLER))
    run_seconds(cluster, 30)
    assert count_takeovers(cluster) == 1


def test_leader_without_telemetry_yields_before_the_leases_end():
    cluster = start_cluster(len(SITES), instance_count=2)
    cluster.find_controller(CONTROLLER).core.receive_telemetry = lambda *_: None
    run_cycles(cluster, 2)
    assert (list_leaders(cluster), list_bridge_cycles(cluster)) == ([1], [6, 6, 6])


def test_heartbeats_that_a_paused_router_reads_late_do_not_delay_the_takeover():
    cluster = start_cluster(router_count=1, instance_count=2)
    cluster.set_process_paused(cluster.routers[2], True)
    run_seconds(cluster, 30)
    FAULTS["kill"](cluster)
    run_seconds(cluster, 30)
    cluster.set_process_paused(cluster.routers[2], False)
    run_seconds(cluster, 5)
    assert find_last_sender(cluster, 2) == "controller-0-1"


def test_two_controllers_under_one_name_do_not_alternate():
    cluster = start_cluster()
    start_second_controller(cluster)
    run_seconds(cluster, 10)
    for site in 2, 3, 4:
        cluster.crash_process(cluster.routers[site])
        run_cycles(cluster, 1)
    assert (count_takeovers(cluster), len(list_leaders(cluster))) == (0, 1)


def set_reachable_sites(cluster, *site_sets):
    cluster.environment.blocked_pairs = [
        {controller.machine, cluster.machines[NodeId(Role.ROUTER, site)]}
        for controller, sites in zip(cluster.controllers[0], site_sets, strict=True)
        for site in {2, 3, 4} - sites
    ]


def erase_fence_of_second_instance():
    """The second instance leads routers 2 and 3. Then 3 loses its store and joins the first."""
    cluster = start_cluster()
    cluster.environment.delays_s[LAST_ROUTER] = None
    start_second_controller(cluster)
    cluster.environment.delays_s.clear()
    set_reachable_sites(cluster, {4}, {2, 3})
    run_seconds(cluster, 10)
    set_reachable_sites(cluster, {3, 4}, {2})
    restart_router_without_store(cluster, 3)
    return cluster


def test_deposed_instance_does_not_give_away_the_allowance_of_a_router_that_lost_its_store():
    cluster = erase_fence_of_second_instance()
    version = cluster.routers[4].status.version
    run_cycles(cluster, 2)
    assert cluster.routers[4].status.version == version


def return_quorum_to_deposed_instance():
    """Router 3 gets its vote back after one lease."""
    cluster = erase_fence_of_second_instance()
    run_cycles(cluster, 7)
    assert list_bridge_cycles(cluster)[1:] == [11, 11]
    set_reachable_sites(cluster, set(), {2, 4})
    run_cycles(cluster, 2)
    assert list_bridge_cycles(cluster) == [13, 11, 13]


def test_deposed_instance_that_regains_a_quorum_is_noticed(monkeypatch):
    return_quorum_to_deposed_instance()
    planted_bugs.ignore_lower_election_ids(monkeypatch)
    with pytest.raises(InvariantError, match="share"):
        return_quorum_to_deposed_instance()


def test_status_of_a_router_that_never_replied_does_not_make_the_leader_campaign():
    cluster = build_cluster(router_count=5, instance_count=2)
    block_messages(cluster, 0, [2], from_routers=False)
    cluster.environment.delays_s |= {NodeId(Role.ROUTER, site): 0.2 for site in (3, 4, 5)}
    cluster.start_nodes()
    standby = cluster.controllers[0][1]
    standby.set_paused(True)
    for site in 2, 6:
        cluster.stop_router(site)
    run_seconds(cluster, 10)
    cluster.start_router(2)
    run_seconds(cluster, 10)
    standby.set_paused(False)
    run_seconds(cluster, 60)
    assert (list_leaders(cluster), count_takeovers(cluster)) == ([1], 2)


def test_standby_with_a_wrong_clock_polls_until_most_routers_agree():
    cluster = start_cluster(router_count=2)
    standby = cluster.find_controller(CONTROLLER)
    start_second_controller(cluster)
    run_cycles(cluster, 1)
    standby.clock.correct_offset(-20.0)
    router = cluster.routers[2]
    get_status, poll_count = router.core.get_status, standby.core._monitor._contacts[2].request_id
    router.core.get_status = lambda: replace(get_status(), clock_s=standby.read_clock())
    while standby.core._monitor._contacts[2].request_id == poll_count:
        run_seconds(cluster, 1)
    run_seconds(cluster, 1)
    assert standby.read_clock() < cluster.scheduler.now_s - 19
    del router.core.get_status
    run_seconds(cluster, 3)
    assert standby.read_clock() == pytest.approx(cluster.scheduler.now_s, abs=0.5)


@pytest.mark.parametrize("is_leader_killed", [False, True])
def test_revoked_router_gets_a_plan_while_no_instance_has_telemetry(is_leader_killed):
    cluster = start_cluster(len(SITES), instance_count=3)
    for controller in cluster.controllers[0]:
        controller.core.receive_telemetry = lambda *_: None
    run_cycles(cluster, 2)
    cluster.stop_router(4)
    run_seconds(cluster, 5)
    if is_leader_killed:
        FAULTS["kill"](cluster)
    cluster.start_router(4)
    run_seconds(cluster, 10)
    assert cluster.routers[4].core.allowance.fraction.any()
    (leader,) = list_leaders(cluster)
    run_cycles(cluster, 2)
    assert (list_leaders(cluster), leader > 0) == ([leader], is_leader_killed)


@pytest.mark.parametrize("index", range(10))
def test_only_one_standby_takes_over_at_any_phase_of_their_polls(index):
    """In one case the heartbeats time out between the poll of instance 0 and that of instance 1."""
    phases_s = 0.05 * index + 0.01, 0.05 * index + 0.06
    cluster = build_cluster(3, instance_count=3)
    nodes = cluster.list_controller_nodes(0)
    cluster.environment.delays_s = dict.fromkeys(nodes, 0.04)
    cluster.start_nodes()
    for node, phase_s in zip(nodes[:2], phases_s, strict=True):
        cluster.crash_process(cluster.find_controller(node), 10 + phase_s)
    run_seconds(cluster, 20)
    assert list_leaders(cluster) == [2]
    cluster.stop_controller(cluster.find_controller(nodes[2]))
    run_seconds(cluster, 10)
    assert (list_leaders(cluster), count_takeovers(cluster)) == ([0], 2)


def test_an_unlisted_copy_takes_over_when_a_router_restarts_without_its_leader():
    cluster = start_cluster()
    second = start_second_controller(cluster)
    run_seconds(cluster, 110)
    assert [each.core.is_standby for each in cluster.controllers[0]] == [True, False]
    cluster.stop_controller(second)
    for site in 2, 3, 4:
        restart_router_without_store(cluster, site)
    run_seconds(cluster, 10)
    assert all(each.core.allowance.fraction.any() for each in cluster.routers.values())


def test_a_standby_replaces_a_leader_that_misses_a_router_beside_adjacent_failed_ones():
    """No router advertises the link between those as down."""
    cluster = start_cluster(7, instance_count=2, has_chain=True)
    for site in 7, 8:
        cluster.stop_router(site)
    block_messages(cluster, 0, SITES[1:2])
    run_seconds(cluster, 10)
    assert (list_leaders(cluster), find_last_sender(cluster, SITES[1])) == ([1], "controller-0-1")


def test_instances_do_not_alternate_beside_a_cut_that_only_the_leader_reaches_across():
    cluster = start_cluster(7, instance_count=2, has_chain=True)
    links = [get_link(site, hub) for site in (7, 8) for hub in (0, 1)]
    set_links_failed(cluster, [*links, cluster.scenario.topology.link_count - 2], True)
    block_messages(cluster, 1, [7, 8])
    run_seconds(cluster, 10)
    block_messages(cluster, 0, SITES[1:2])
    run_seconds(cluster, 40)
    assert list_leaders(cluster) == [0]
    assert count_takeovers(cluster) <= 3
