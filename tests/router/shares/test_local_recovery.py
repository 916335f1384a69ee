"""The fault of one router, or of one region, concerns only those routers."""

import random

import numpy as np
import pytest

from checking.loan_invariants import LoanCluster
from checking.loan_schedules import draw_network
from geltrun.lab.simulation.environment import Environment
from geltrun.model.messages import ShareRecord
from geltrun.model.shares import GrantCopy, GrantRequest, RelayUpdate
from geltrun.router.shares.flooded import FloodedValues, RecordKind
from geltrun.router.shares.floor import REQUEST_TIMEOUT_S, FloorFallback
from tests.router.shares.test_reactions import (
    LOAN_AT_S,
    STEP_AT_S,
    TOPOLOGY,
    Ring,
    build_traffic,
    has_provisioned_shares,
    provision_ring,
    restart_router,
    start_loan,
)


def list_share_origins(ring, site):
    database = ring.cluster.routers[site].synchronizer.database
    entries = database.resets, database.revocations, database.share_records
    return sorted(entry.origin for each in entries for entry in each.values())


@pytest.mark.parametrize("site", range(6))
def test_a_restart_floods_one_record_of_the_share_protocol(site):
    ring = start_loan()
    restart_router(ring, site)
    ring.run_until(LOAN_AT_S + 60)
    assert list_share_origins(ring, (site + 3) % 6) == [site]


@pytest.mark.parametrize("site_count", [10, 40])
def test_a_restart_costs_each_router_a_constant_number_of_share_messages(site_count):
    def count_message(receiver, message):
        receivers.append(receiver)
        return (0.0,)

    generator, environment, receivers = random.Random(5), Environment(), []
    generator.randint = lambda *_: site_count
    cluster = LoanCluster(*draw_network(generator), environment, generator)
    cluster.link_layer.slow_probability[:] = 0
    cluster.share_network.readings.read_site = lambda *_: np.full(site_count, np.nan)
    cluster.start_nodes()
    cluster.scheduler.run_until(8)
    environment.draw_share_delays = count_message
    cluster.stop_router(site_count - 1)
    cluster.start_router(site_count - 1)
    cluster.scheduler.run_until(10)
    cluster.check_grants()
    assert 0 < len(receivers) < 12 * site_count
    database = cluster.routers[0].synchronizer.database
    assert (len(database.resets), database.revocations, database.share_records) == (1, {}, {})


def test_a_restarted_member_needs_no_message_from_another_slice():
    ring = start_loan(lambda receiver, message: {receiver, message.sender} != {0, 4})
    share = ring.get_granted_share(4)
    restart_router(ring, 4)
    ring.run_until(LOAN_AT_S + 0.3)
    # The relay divides its own arcs again while the member's links are down.
    is_own_arc = TOPOLOGY.arc_tail == 0
    share[is_own_arc], is_other_arc = ring.get_granted_share(0)[is_own_arc], TOPOLOGY.arc_tail != 4
    assert ring.get_granted_share(4)[is_other_arc] == pytest.approx(share[is_other_arc])


@pytest.mark.parametrize("site", [1, 5], ids=["relay", "member"])
def test_a_router_that_restarts_in_an_outage_gets_its_shares_by_flooding_and_ends_no_loan(site):
    ring = start_loan(lambda *_: True)
    expected_share = np.minimum(ring.get_granted_share(site), provision_ring().share[1])
    restart_router(ring, site)
    ring.run_until(LOAN_AT_S + 2)
    assert ring.get_granted_share(site) == pytest.approx(expected_share, abs=1e-4)
    assert ring.get_admitted_gbps(1) == pytest.approx(10)
    ring.run_until(LOAN_AT_S + 6)
    assert ring.get_granted_share(2)[4] > 0.8
    assert len(list_share_origins(ring, 2)) == 3  # its reset, its request and the copy


@pytest.mark.parametrize("delay_s", [2.0, 5.0])
def test_slow_share_messages_revoke_nothing(delay_s):
    ring = start_loan()
    ring.draw_share_delays = lambda receiver, message: (delay_s / 4,)
    for site in 0, 1, 4:
        restart_router(ring, site)
    ring.run_until(LOAN_AT_S + 60)
    assert not ring.cluster.routers[2].synchronizer.database.revocations


def test_a_restarted_relay_resumes_its_role_only_after_a_lease_and_ends_no_loan():
    def list_relays():
        views = (each.sequencer.share_agent._view for each in ring.cluster.routers.values())
        return {view.relays[1] for view in views}

    ring = start_loan()
    restart_router(ring, 1)
    for delay_s in range(2, 100):
        ring.run_until(LOAN_AT_S + delay_s)
        assert ring.get_admitted_gbps(2) == pytest.approx(150), delay_s
        assert delay_s > 40 or list_relays() == {3}
    assert list_relays() == {1}


def test_routers_that_start_as_a_minority_leave_the_floor_within_five_seconds():
    ring = start_loan()
    for site in range(6):
        ring.cluster.stop_router(site)
    for site in 1, 2:
        ring.cluster.start_router(site)
    ring.run_until(LOAN_AT_S + 5)
    for site in 1, 2:
        assert ring.get_granted_share(site)[np.isin(TOPOLOGY.arc_tail, [1, 2])].all()
    assert not ring.cluster.routers[1].synchronizer.database.revocations


def test_adjacent_dead_routers_are_not_awaited_a_second_after_their_failure():
    ring = Ring()
    ring.run_until(STEP_AT_S + 25)
    for site in 4, 5:
        ring.cluster.stop_router(site)
    ring.run_until(STEP_AT_S + 26)
    for router in ring.cluster.routers.values():
        assert np.flatnonzero(router.sequencer.share_agent._view.is_isolated).tolist() == [4, 5]
    assert len(list_share_origins(ring, 2)) == 1


def test_no_router_leaves_its_shares_when_dead_routers_return():
    def check_shares():
        for site in range(4):
            assert ring.get_granted_share(site)[TOPOLOGY.arc_tail < 4].all()

    ring = start_loan()
    for site in 4, 5:
        ring.cluster.stop_router(site)
    ring.run_until(LOAN_AT_S + 20)
    for site in 4, 5:
        ring.cluster.start_router(site)
    ring.cluster.scheduler.run_until(LOAN_AT_S + 22, check_shares)
    assert not any(each.core.shares.ungranted_arc_count for each in ring.cluster.routers.values())


def test_a_heal_puts_no_router_on_the_floor_inside_its_own_side():
    def check_shares():
        assert ring.get_granted_share(2)[4] and ring.get_granted_share(0)[0]

    ring = Ring(traffic=build_traffic([[10, 150]] * 10))
    for time_s, has_failed in (10, True), (100, False):
        ring.run_until(time_s)
        for link in 1, 3:
            ring.cluster.link_layer.set_link_failure(link, has_failed)
    ring.cluster.scheduler.run_until(101.5, check_shares)
    assert not any(each.core.shares.ungranted_arc_count for each in ring.cluster.routers.values())
    assert len([site for site in list_share_origins(ring, 2) if site not in (2, 3)]) == 1


def test_a_cut_replaces_an_older_record_that_only_the_router_outside_remembers():
    ring = start_loan()
    link_layer = ring.cluster.link_layer
    for time_s, site in (5, 5), (15, 4), (25, 5):  # Router 0 writes three cuts.
        link_layer.set_paused(site, True)
        ring.cluster.scheduler.run_until(LOAN_AT_S + time_s)
        link_layer.set_paused(site, False)
        ring.cluster.scheduler.run_until(LOAN_AT_S + time_s + 5)
    link_layer.set_paused(5, True)
    for change_router in ring.cluster.stop_router, ring.cluster.start_router:
        for site in range(5):
            change_router(site)
    ring.cluster.scheduler.run_until(LOAN_AT_S + 45)
    records = ring.cluster.routers[0].synchronizer.database.share_records
    record = max((e for e in records.values() if e.origin == 0), key=lambda e: e.sequence)
    assert record.kind == RecordKind.CUTS and record.sequence > 1000 * (LOAN_AT_S + 30)
    link_layer.set_paused(5, False)
    ring.cluster.scheduler.run_until(LOAN_AT_S + 46)
    assert ring.cluster.routers[5].synchronizer.database.share_records[record.key] == record


def test_a_copy_for_an_earlier_run_of_a_router_is_ignored():
    ring, updates = start_loan(), []
    ring.is_lost = lambda _, each: (
        isinstance(each, RelayUpdate) and each.copy and updates.append(each)
    )
    restart_router(ring, 4)
    ring.run_until(LOAN_AT_S + 1)
    ring.is_lost = lambda *_: True
    restart_router(ring, 4)
    ring.run_until(LOAN_AT_S + 1.5)
    ring.cluster.routers[4].receive_share_message(updates[0])
    assert not ring.get_granted_share(4).any()


@pytest.mark.parametrize("kind", RecordKind)
@pytest.mark.parametrize(
    "payload", [b"", b"\x91\x93\x01\xc4\x00\x00", b"\x94\x63\xcb" + bytes(8) * 2]
)
def test_a_malformed_record_stops_no_loan(kind, payload):
    ring = start_loan()
    ring.cluster.routers[5].originate_advertisements([ShareRecord(5, int(kind), 1, payload)])
    restart_router(ring, 4)
    ring.run_until(LOAN_AT_S + 5)
    assert ring.get_admitted_gbps(2) == pytest.approx(150)


def test_a_router_without_share_messages_ends_the_floor_after_a_restart_of_all_routers():
    ring = start_loan(lambda receiver, _: receiver == 5)
    for site in range(6):
        restart_router(ring, site)
    ring.run_until(LOAN_AT_S + 6)
    assert all(has_provisioned_shares(ring, site) for site in range(6))


def test_the_shares_of_both_sides_fit_each_arc_late_in_a_partition():
    ring = Ring(traffic=build_traffic([[10, 150]] * 10))
    ring.run_until(10)
    for link in 3, 5:
        ring.cluster.link_layer.set_link_failure(link, True)
    for time_s in range(15, 120, 10):
        ring.run_until(time_s)
        share = np.array([ring.get_granted_share(site) for site in range(6)])
        assert (share[::2].max(axis=0) + share[1::2].max(axis=0) <= 1).all(), time_s


@pytest.mark.parametrize(("links", "is_held"), [([1, 3], True), ([1], False), ([1, 2], False)])
def test_only_a_failure_between_two_groups_of_routers_lasts_at_least_a_second(links, is_held):
    ring = start_loan()
    for time_s, has_failed in (0.1, True), (0.9, False):
        for link in links:
            ring.cluster.link_layer.set_link_failure(link, has_failed)
        ring.run_until(LOAN_AT_S + time_s)
    database = ring.cluster.routers[0].synchronizer.database
    assert bool(database.link_state.down_links) == is_held
    ring.run_until(LOAN_AT_S + 1.2)
    assert not database.link_state.down_links


def test_copies_for_an_earlier_request_do_not_defer_the_flooded_one():
    fallback = FloorFallback(4, flooded := FloodedValues(4))
    earlier, request = (GrantRequest(4, 1.0, fresh_at_s, ()) for fresh_at_s in (2.0, 9.0))
    fallback.set_request(request, 10.0)
    copy = GrantCopy((earlier,), np.zeros((2, 6)), np.zeros(12, "<u2"))
    fallback.record_relay_copy(copy, 11.0)
    fallback.flood_request(True, False, 10.0 + REQUEST_TIMEOUT_S)
    assert RecordKind.REQUEST in flooded.unflooded


def test_a_relay_that_returns_leaves_the_floor_without_a_message_from_another_slice():
    ring = start_loan()
    ring.cluster.link_layer.set_paused(1, True)
    ring.cluster.scheduler.run_until(LOAN_AT_S + 20)
    ring.is_lost = lambda receiver, message: receiver % 2 != message.sender % 2
    ring.cluster.link_layer.set_paused(1, False)
    ring.cluster.scheduler.run_until(LOAN_AT_S + 21)
    agent = ring.cluster.routers[1].sequencer.share_agent
    assert agent._relay_router == 1 and agent._cuts.known_ids
    assert ring.get_granted_share(1)[TOPOLOGY.arc_tail != 1].all()
