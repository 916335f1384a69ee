"""A controller and its routers, wired together in memory. Each event also checks the invariants."""

from collections import Counter
from dataclasses import replace
from itertools import product

import numpy as np
import pytest

from checking import contended_network
from geltrun.controller.reservations import ReservationTable
from geltrun.lab.simulation.processes import RouterProcess
from geltrun.model.codec import compute_digest
from geltrun.model.events import PlanSent
from geltrun.model.intent import IntentKind
from geltrun.model.messages import RouterReply
from geltrun.model.node import NodeId, Role
from geltrun.model.plan import NO_POLICIES, Allowance, ForwardingKind, Plan, Routing
from geltrun.model.scenario import FaultKind
from geltrun.model.settings import LEASE_CYCLES
from geltrun.te.planner import PlanningError
from tests.controller.scripted_cluster import (
    CONTROLLER,
    LAST_ROUTER,
    SETTINGS,
    build_cluster,
    list_bridge_cycles,
    restart_controller,
    restart_router_without_store,
    run_cycles,
    run_seconds,
    start_cluster,
    write_intent,
)


def test_each_cycle_from_the_first_takes_two_plans_per_router():
    cluster = start_cluster()
    assert list_bridge_cycles(cluster) == [4, 4, 4]
    run_cycles(cluster, 2)
    sent = [event for *_, event in cluster.history if isinstance(event, PlanSent)]
    counts = Counter((SETTINGS.get_cycle(event.time_s), event.headend) for event in sent)
    # The first plan of router 2 grants its whole target and has no earlier lease to renew.
    assert counts == dict.fromkeys(product(range(3), (2, 3, 4)), 2) | {(0, 2): 1}


@pytest.mark.parametrize("delay_s", [0.125, 3.0, 25.0])
def test_settled_policies_do_not_depend_on_message_timing(delay_s):
    def list_digests(cluster):
        run_cycles(cluster, 3.45)
        return [compute_digest(router.core.policies) for router in cluster.routers.values()]

    delayed = start_cluster()
    delayed.environment.delays_s[LAST_ROUTER] = delay_s
    assert list_digests(delayed) == list_digests(start_cluster())


def test_unresponsive_router_does_not_shorten_the_other_leases():
    cluster = start_cluster()
    cluster.environment.delays_s[LAST_ROUTER] = None
    run_cycles(cluster, 6)
    assert list_bridge_cycles(cluster) == [10, 10, 4]


def test_rollouts_that_preempt_each_other_extend_the_bridge_time():
    cluster = start_cluster()
    cluster.environment.delays_s[LAST_ROUTER] = 10.0
    run_seconds(cluster, 140)
    for step in range(10):
        cluster.log_external_fault(FaultKind.LINK_DOWN, 2 + step % 3 * 2, step % 6 < 3)
        cluster.link_layer.set_link_failure(2 + step % 3 * 2, step % 6 < 3)
        run_seconds(cluster, 10)
    assert list_bridge_cycles(cluster) == [5, 5, 5]


def test_minority_falls_back_to_its_safe_plan():
    cluster = start_cluster()
    cluster.environment.delays_s = {NodeId(Role.ROUTER, 3): None, LAST_ROUTER: None}
    run_cycles(cluster, 5)
    assert cluster.routers[2].status.kind == "safe"


def test_reservation_table_is_rebuilt_at_once_if_every_router_responds():
    cluster = start_cluster()
    cluster.machines[CONTROLLER].record = None
    restart_controller(cluster)
    run_cycles(cluster, 1)
    assert list_bridge_cycles(cluster) == [5, 5, 5]


def test_versions_do_not_repeat_after_a_slice_loses_every_store():
    cluster = start_cluster()
    last_version = max(router.status.version for router in cluster.routers.values())
    cluster.machines[CONTROLLER].record = None
    for site in (2, 3, 4):
        restart_router_without_store(cluster, site)
    restart_controller(cluster)
    history_length = len(cluster.history)
    run_cycles(cluster, 1)
    events = [event for *_, event in cluster.history[history_length:]]
    assert min(event.version for event in events if isinstance(event, PlanSent)) > last_version


def test_frozen_controller_without_a_copy_of_a_lost_plan_does_not_leave_the_router_empty():
    cluster = start_cluster()
    write_intent(cluster, IntentKind.FREEZE, 0)
    site = max((2, 3, 4), key=lambda site: cluster.routers[site].core.allowance.fraction.sum())
    restart_router_without_store(cluster, site)
    restart_controller(cluster)
    for cycle_count in 0.1, 2 * LEASE_CYCLES:
        run_cycles(cluster, cycle_count)
        assert {cluster.routers[each].status.kind for each in (2, 3, 4)} == {"plan"}
        assert cluster.routers[site].core.policies.rate_limit_gbps.sum() > 0


@pytest.mark.parametrize("restarts_controller", [False, True])
def test_restored_routers_of_a_frozen_slice_avoid_a_drained_site(restarts_controller):
    cluster, drained_site = start_cluster(), 1
    backups = {node: machine.record for node, machine in cluster.machines.items()}
    write_intent(cluster, IntentKind.SITE_DRAIN, drained_site)
    write_intent(cluster, IntentKind.FREEZE, 0)
    run_cycles(cluster, 1)
    cluster.environment.draw_surviving_record = lambda machine: backups[machine.node]
    for process in [*cluster.routers.values(), *cluster.controllers[0] * restarts_controller]:
        cluster.crash_process(process)
    run_seconds(cluster, 5)
    for router in cluster.routers.values():
        policies = router.core.policies
        assert policies.rate_limit_gbps.all()
        assert drained_site not in cluster.scenario.topology.arc_tail[policies.paths.arc]
        assert router.status.kind == "plan"


def test_restart_with_an_unresponsive_router_renews_the_other_leases():
    cluster = start_cluster()
    cluster.environment.delays_s[LAST_ROUTER] = None
    restart_controller(cluster)
    run_cycles(cluster, 1)
    assert list_bridge_cycles(cluster) == [5, 5, 4]


@pytest.mark.parametrize("outage_cycles", [0, 2, 6])
def test_returning_controller_grants_all_that_a_unresponsive_router_leaves_within_5_s(
    outage_cycles,
):
    cluster = start_cluster()
    share, unresponsive_router = cluster.deployment.share[0], cluster.routers[4].core
    reserved = unresponsive_router.config.safe_routing.allowance.to_dense(len(share))
    if outage_cycles < LEASE_CYCLES:
        reserved = reserved.clip(min=unresponsive_router.allowance.to_dense(len(share)))
    cluster.environment.delays_s[LAST_ROUTER] = None
    cluster.stop_controller(cluster.controllers[0][0])
    run_cycles(cluster, outage_cycles)
    cluster.start_controller(cluster.machines[CONTROLLER])
    cluster.run_until(cluster.scheduler.now_s + 5.0)
    assert list_bridge_cycles(cluster)[:2] == [outage_cycles + LEASE_CYCLES] * 2
    granted = sum(cluster.routers[site].core.allowance.to_dense(len(share)) for site in (2, 3))
    assert granted == pytest.approx(share - reserved, abs=0.001)


@pytest.mark.parametrize("cycle_count", range(3))
def test_clone_of_a_live_controller_keeps_the_share(cycle_count):
    cluster = start_cluster()
    run_cycles(cluster, cycle_count)
    original = cluster.machines[CONTROLLER]
    clone = replace(original)
    *majority, minority = (cluster.machines[NodeId(Role.ROUTER, site)] for site in (2, 3, 4))
    cluster.environment.blocked_pairs = [{clone, minority}, *({original, m} for m in majority)]
    cluster.start_controller(clone)
    run_cycles(cluster, 6)
    assert list_bridge_cycles(cluster)[:2] == [cycle_count + 10] * 2


@pytest.mark.parametrize("restored_sites", [[2], [3], [2, 3]])
def test_controller_and_routers_that_roll_back_together_keep_the_share(restored_sites):
    cluster = start_cluster()
    backups = {node: machine.record for node, machine in cluster.machines.items()}
    run_cycles(cluster, 1)
    cluster.environment.delays_s[LAST_ROUTER] = None
    cluster.environment.draw_surviving_record = lambda machine: backups[machine.node]
    for process in cluster.controllers[0][0], *map(cluster.routers.get, restored_sites):
        cluster.crash_process(process)
    run_cycles(cluster, 6)
    assert list_bridge_cycles(cluster)[:2] == [11, 11]


def test_restarted_controller_sends_no_plan_that_predates_a_drain(monkeypatch):
    def record_request(router, request, sender):
        requests.append(request)
        receive_request(router, request, sender)

    requests, receive_request = [], RouterProcess.receive_request
    cluster = start_cluster()
    write_intent(cluster, IntentKind.LINK_DRAIN, 2)
    monkeypatch.setattr(RouterProcess, "receive_request", record_request)
    restart_controller(cluster)
    run_cycles(cluster, 0.2)
    assert {each.drained_links for each in requests if isinstance(each, Plan)} == {(2,)}


@pytest.mark.parametrize("offset_s", [-1e6, -20.0, 20.0, 1e6])
def test_controller_that_starts_with_a_wrong_clock_renews_the_leases_within_5_s(offset_s):
    cluster = start_cluster()
    cluster.stop_controller(cluster.controllers[0][0])
    run_cycles(cluster, 1)
    cluster.environment.clock_offsets_s[CONTROLLER] = offset_s
    cluster.start_controller(cluster.machines[CONTROLLER])
    run_seconds(cluster, 5)
    assert list_bridge_cycles(cluster) == [5, 5, 5]


def test_controller_corrects_an_error_that_only_one_router_can_detect():
    cluster = build_cluster(3)
    cluster.environment.clock_offsets_s = {CONTROLLER: -1.9, LAST_ROUTER: 0.5}
    cluster.start_nodes()
    run_seconds(cluster, 5)
    assert list_bridge_cycles(cluster) == [4, 4, 4]


def test_solver_failure_renews_no_lease(monkeypatch):
    def fail_planning(*_):
        raise PlanningError("planted")

    cluster = start_cluster()
    monkeypatch.setattr(contended_network.AdversarialPlanner, "compute_routings", fail_planning)
    run_cycles(cluster, 4)
    assert [router.status.kind for router in cluster.routers.values()] == ["safe"] * 3


@pytest.mark.parametrize("offset_s", [-700.0, 400.0])
def test_router_with_a_wrong_clock_is_corrected_and_gets_plans(offset_s):
    cluster = start_cluster()
    run_cycles(cluster, 1)
    cluster.environment.clock_offsets_s[LAST_ROUTER] = offset_s
    cluster.crash_process(cluster.routers[4])
    run_cycles(cluster, 7)
    assert list_bridge_cycles(cluster) == [12, 12, 12]
    assert cluster.routers[4].status.kind == "plan"


def test_rebuild_with_a_missing_router_counts_the_safe_allowance_that_a_migration_left():
    cluster = start_cluster()
    config = cluster.deployment.build_controller_config(0)
    reduced = Allowance.from_dense(0.1 * config.share)
    table = ReservationTable(config, SETTINGS, version=0)
    for site in 2, 3:
        reply = RouterReply(1, 0, cluster.routers[site].status, safe_allowance=reduced)
        table.record_fenced(reply, has_plan_in_flight=False, now_s=0.0)
    now_s = SETTINGS.get_cycle_start(LEASE_CYCLES + 1)
    table.finish_rebuild({4}, now_s)
    assert table.compute_available_share([4], now_s) == pytest.approx(0.2 * config.share)


@pytest.mark.parametrize("cycle_count", range(3))
def test_restarted_controller_reserves_the_plan_of_a_wrong_clock(cycle_count):
    cluster = start_cluster()
    run_cycles(cluster, cycle_count)
    cluster.environment.clock_offsets_s[LAST_ROUTER] = -20 * SETTINGS.cycle_s
    cluster.crash_process(cluster.routers[4])
    run_cycles(cluster, 1)
    restart_controller(cluster)
    run_cycles(cluster, 8)
    assert cluster.routers[4].status.kind == "plan"
    assert list_bridge_cycles(cluster)[:2] == [cycle_count + 13] * 2


def test_router_that_has_just_gone_safe_keeps_its_allowance_beside_a_missing_one():
    cluster = start_cluster()
    cluster.environment.delays_s[LAST_ROUTER] = None
    for site in 2, 3:
        restart_router_without_store(cluster, site)
    restart_controller(cluster)
    run_cycles(cluster, LEASE_CYCLES)
    share = cluster.deployment.share[0]
    held = sum(router.core.allowance.to_dense(len(share)) for router in cluster.routers.values())
    assert [cluster.routers[site].status.kind for site in (2, 3)] == ["plan", "plan"]
    assert np.all(held > 0.9 * share)  # the missing router alone holds a third


def test_late_routers_bring_their_allowances_while_another_stays_missing():
    cluster = build_cluster(5)
    late_router, missing_router = NodeId(Role.ROUTER, 5), NodeId(Role.ROUTER, 6)
    cluster.environment.delays_s = {late_router: None, missing_router: None}
    cluster.start_nodes()
    run_cycles(cluster, 0.1)
    del cluster.environment.delays_s[late_router]
    run_cycles(cluster, 0.4)
    share = cluster.deployment.share[0]
    held = sum(router.core.allowance.to_dense(len(share)) for router in cluster.routers.values())
    assert held == pytest.approx(share, abs=0.001)


@pytest.mark.parametrize(("arc", "fraction"), [(10**6, 0.1), (-1, 0.1), (0, np.nan), (0, -5.0)])
def test_router_that_reports_an_invalid_allowance_counts_as_unresponsive(
    monkeypatch, arc, fraction
):
    def corrupt_reply(router, controller, reply):
        if router.node == LAST_ROUTER:
            reply = replace(reply, safe_allowance=Allowance(np.int32([arc]), np.array([fraction])))
        send_reply(router, controller, reply)

    cluster, send_reply = start_cluster(), RouterProcess._send_reply
    monkeypatch.setattr(RouterProcess, "_send_reply", corrupt_reply)
    restart_controller(cluster)
    run_cycles(cluster, 1)
    assert list_bridge_cycles(cluster) == [5, 5, 4]


def test_first_plans_after_a_missing_report_stop_no_router():
    def check_allowances():
        assert all(cluster.routers[site].core.allowance.fraction.any() for site in (4, 5, 6, 7))

    cluster = start_cluster(router_count=7)
    for site in 2, 3, 8:
        cluster.stop_router(site)
    run_cycles(cluster, 0.1)
    cluster.stop_controller(cluster.controllers[0][0])
    for site in 2, 3, 8:
        cluster.start_router(site)
    cluster.environment.delays_s[cluster.routers[8].node] = None
    run_cycles(cluster, 1)
    cluster.extra_checks.append(check_allowances)
    cluster.start_controller(cluster.machines[CONTROLLER])
    run_cycles(cluster, 0.1)
    assert list_bridge_cycles(cluster) == [5, 5, 5]


def test_router_on_its_safe_plan_keeps_that_allowance_in_an_overbooked_table():
    cluster = start_cluster()
    config, status = cluster.deployment.build_controller_config(0), cluster.routers[2].status
    table, target = ReservationTable(config, SETTINGS, 0), Allowance.from_dense(config.share)
    routing = Routing(NO_POLICIES, target)
    table.record_fenced(RouterReply(1, 0, status, routing=routing), False, 150.0)
    safe_status = replace(status, site=3, kind=ForwardingKind.SAFE, bridge_at_s=0.0)
    table.record_fenced(RouterReply(1, 0, safe_status), False, 150.0)
    granted = dict(table.grant_allowances({3: target}, 150.0))[3]
    assert granted.fraction == pytest.approx(config.safe_allowances[3].fraction)


def test_a_lost_store_counts_its_lease_from_the_start_and_not_from_the_end_of_the_start():
    """The bound on leases grows by a cycle 1 ms after the router has started."""
    cluster = start_cluster()
    cluster.stop_controller(cluster.find_controller(CONTROLLER))
    cluster.run_until(SETTINGS.get_cycle_start(1) - 2 * SETTINGS.clock_error_s - 0.001)
    restart_router_without_store(cluster, 4)
    cluster.run_until(SETTINGS.get_cycle_start(LEASE_CYCLES) - 1)
    assert cluster.routers[4].status.kind is ForwardingKind.EMPTY
    run_seconds(cluster, 2)
    assert cluster.routers[4].status.kind is ForwardingKind.SAFE
