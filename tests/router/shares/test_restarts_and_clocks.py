"""What a restart, a wrong clock or one silent router does to a loan on the ring."""

from functools import partial

import numpy as np
import pytest

from checking.share_exploration import CONFIGS, TIMING, VIEW
from geltrun.model.events import ClockStepped
from geltrun.model.intent import IntentKey, IntentKind, IntentRecord, IntentWrite, Version
from geltrun.model.messages import LoanRevocation
from geltrun.model.node import NodeId, Role
from geltrun.model.shares import PackedArray, RelayUpdate, SliceGrants
from geltrun.router.shares.grants import HeldGrants
from geltrun.router.shares.owner import ShareOwner
from geltrun.router.shares.records import compute_grant_digest
from geltrun.router.shares.reservations import ShareReservations
from geltrun.router.shares.timing import FLOODING_BOUND_S
from tests.controller.scripted_cluster import write_intent
from tests.intent_writes import build_write
from tests.router.shares.test_reactions import (
    LOAN_AT_S,
    TOPOLOGY,
    Ring,
    has_provisioned_shares,
    provision_ring,
    restart_router,
    start_loan,
)


@pytest.mark.parametrize("site", [0, 2], ids=["relay", "member"])
def test_a_router_uses_its_loans_within_two_seconds_of_a_restart(site):
    ring = start_loan()
    restart_router(ring, site)
    ring.run_until(LOAN_AT_S + FLOODING_BOUND_S)
    assert not any(each.core.shares.ungranted_arc_count for each in ring.cluster.routers.values())
    ring.run_until(LOAN_AT_S + 2)
    assert ring.get_admitted_gbps(2) == pytest.approx(150)


@pytest.mark.parametrize(
    "restarted_sites",
    [[2], [], range(6)],
    ids=["owner", "message outage", "all routers"],
)
def test_a_frozen_slice_lends_again_after_its_loans_have_ended(restarted_sites):
    ring = start_loan(lambda _, each: not restarted_sites and each.sent_at_s < LOAN_AT_S + 50)
    router = ring.cluster.routers[0]
    router.run_step(partial(router.core.receive_intent, build_write(IntentKind.FREEZE, 1)))
    ring.run_until(LOAN_AT_S + 1)
    frozen_share = ring.get_granted_share(1)
    for change_router in ring.cluster.stop_router, ring.cluster.start_router:
        for site in restarted_sites:
            change_router(site)
    ring.run_until(LOAN_AT_S + (3 if restarted_sites == [2] else 100))
    assert ring.get_admitted_gbps(2) == pytest.approx(150)
    assert (ring.get_granted_share(1) > frozen_share - 1e-4).all()


def write_freeze(ring, is_set=True, age_s=0):
    router, now_s = ring.cluster.routers[0], ring.cluster.scheduler.now_s
    version = Version(round(1000 * now_s), step=age_s)
    record = IntentRecord(IntentKey(IntentKind.FREEZE, 1), version, is_set)
    router.run_step(partial(router.core.receive_intent, IntentWrite((record,))))
    ring.run_until(now_s + 2)


def test_a_freeze_that_is_repeated_while_an_owner_is_down_ends_no_loan():
    ring = start_loan()
    write_freeze(ring)
    ring.cluster.stop_router(2)
    write_freeze(ring, age_s=2)
    ring.cluster.start_router(2)
    ring.run_until(LOAN_AT_S + 30)
    assert ring.get_admitted_gbps(2) == pytest.approx(150)


def test_a_repeated_freeze_does_not_hold_the_shares_of_an_earlier_freeze():
    ring = start_loan(lambda _, each: each.sent_at_s < LOAN_AT_S + 70)
    write_freeze(ring)
    write_freeze(ring, is_set=False)
    ring.run_until(LOAN_AT_S + 60)
    write_freeze(ring)
    write_freeze(ring, age_s=2)
    ring.run_until(LOAN_AT_S + 120)
    assert (ring.get_granted_share(1) > provision_ring().share[1] - 1e-4).all()


def test_a_frozen_slice_lends_after_all_routers_restart_and_an_owner_loses_its_disk():
    ring = start_loan()
    write_intent(ring.cluster, IntentKind.FREEZE, 1)
    ring.run_until(LOAN_AT_S + 1)
    for site in range(6):
        ring.cluster.stop_router(site)
    ring.cluster.machines[NodeId(Role.ROUTER, 2)].record = None
    for site in range(6):
        ring.cluster.start_router(site)
    ring.run_until(LOAN_AT_S + 100)
    assert ring.get_admitted_gbps(2) == pytest.approx(150)


def test_a_restart_that_no_neighbour_notices_ends_the_owners_loans_without_share_messages():
    ring, arcs = start_loan(lambda *_: True), TOPOLOGY.find_outgoing_arcs(1)
    assert (ring.get_granted_share(2) > provision_ring().share[0] + 0.1)[arcs].any()
    restart_router(ring, 1)
    ring.run_until(LOAN_AT_S + 0.1)
    assert not ring.cluster.routers[2].synchronizer.database.link_state.down_links
    policer_share = ring.cluster.routers[1].core.shares.policer_share[0]
    assert (ring.get_granted_share(2)[arcs] <= policer_share).all()


def test_an_owner_that_forgot_its_grants_polices_at_the_provisioned_shares():
    ring = start_loan(lambda receiver, _: receiver == 5)
    restart_router(ring, 2)
    ring.run_until(LOAN_AT_S + 3.5)
    shares, arcs = ring.cluster.routers[2].core.shares, TOPOLOGY.find_outgoing_arcs(2)
    assert shares.has_unknown_grants
    assert shares.policer_share == pytest.approx(provision_ring().share[:, arcs])


@pytest.mark.parametrize("step_s", [20.0, -30.0])
def test_a_clock_step_changes_no_share_while_another_router_is_unreachable(step_s):
    ring, reference = (start_loan(lambda receiver, _: receiver == 5) for _ in range(2))
    for offset_s in range(45):
        if offset_s in (0, 3):
            ring.cluster.routers[2].step_clock(-step_s if offset_s else step_s)
        for each in ring, reference:
            each.run_until(LOAN_AT_S + offset_s + 1)
        for site in range(6):
            assert (ring.get_granted_share(site) == reference.get_granted_share(site)).all()
    assert not any(isinstance(event, ClockStepped) for _, event in ring.events)


def test_an_owner_replaces_a_recall_whose_shares_are_already_its_target():
    def receive_acknowledgments(issued_at_s, now_s):
        time_s = np.array([now_s, issued_at_s, now_s + 40, -np.inf]).repeat(2).reshape(4, 2, 1)
        records = owner._checksum.build_records(time_s, np.zeros((2, 1), "<u2"))
        records.checksum[:, 0] += np.array([VIEW.relays[0], VIEW.relays[1]], np.uint64)
        owner.receive_update(RelayUpdate(0, now_s, records, records, None), VIEW, now_s)

    owner = ShareOwner(CONFIGS[0], TIMING, 0.0, is_first_start=False)
    receive_acknowledgments(-1.0, 1.0)
    owner.issue_grant(VIEW, -np.inf, 1.0)
    receive_acknowledgments(1.0, 2.0)
    assert owner.issue_at_s == 2.0


def test_a_revocation_from_a_clock_that_was_far_ahead_is_withdrawn():
    ring = start_loan()
    ring.cluster.routers[5].originate_advertisements([LoanRevocation(5, 1, (), 3600.0)])
    ring.run_until(LOAN_AT_S + 1)
    assert ring.cluster.routers[0].synchronizer.database.revocations == {5: LoanRevocation(5, 2)}
    assert ring.get_admitted_gbps(2) == pytest.approx(150)


def test_a_recall_reserves_a_provisioned_share_that_a_migration_has_raised():
    share, raised_share = np.array([[0.6], [0.1]]), np.array([[0.6], [0.6]])
    reservations = ShareReservations(share[None], TIMING, 0.0, is_first_start=False)
    reservations.issue_grant(share, np.inf, 5.0)
    reservations.record_acknowledgments(np.array([[5.0], [45.0]]), True)
    reservations.set_provisioned_shares(np.array([share, raised_share]))
    assert reservations.compute_reservations(6.0) == pytest.approx(raised_share)


def test_relays_that_cannot_reach_each_other_leave_the_provisioned_shares():
    ring = Ring(lambda receiver, message: {receiver, message.sender} == {0, 1})
    for time_s in range(10, 200):
        ring.run_until(time_s)
        assert all(has_provisioned_shares(ring, site) for site in range(6)), time_s


def test_traffic_crosses_an_owner_that_grants_nothing():
    ring = Ring(lambda _, message: message.sender == 2)
    ring.run_until(55)
    assert ring.get_granted_share(1)[4] == pytest.approx(provision_ring().share[1, 4], abs=1e-4)
    assert ring.get_admitted_gbps(1) == pytest.approx(40)


@pytest.mark.parametrize(("issued_at_s", "expected_s"), [(71.0, 71.0), (99.0, 0.0)])
def test_no_headend_acknowledges_a_grant_from_a_clock_that_is_far_ahead(issued_at_s, expected_s):
    """After the owner's correction, that would pass for an acknowledgment of its new grants."""
    held = HeldGrants(CONFIGS[1], TIMING, 0.0)
    arrays = np.full((2, 3), issued_at_s), np.full(3, compute_grant_digest(1, 0), np.uint64)
    grants = SliceGrants(*map(PackedArray.from_array, arrays), held.provisioned_units)
    held.merge_grants(grants, [0], VIEW.is_reachable, 70.0)
    assert held.renew_leases(70.0)[0, 0] == expected_s
