"""What a late grant costs, and the work after a fault that would make grants late."""

import numpy as np
import pytest

from geltrun.model.link_state import LinkStateDatabase
from geltrun.model.messages import LinkAdvertisement, ShareRecord
from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import ShareMode
from geltrun.router.shares import agent
from geltrun.router.shares.agent import ShareAgent
from geltrun.router.shares.flooded import RecordKind
from geltrun.router.shares.floor import REQUEST_TIMEOUT_S
from geltrun.router.shares.inputs import ShareInputs
from tests.router.shares.test_reactions import (
    LOAN_AT_S,
    TOPOLOGY,
    provision_ring,
    restart_router,
    start_loan,
)
from tests.router.test_overload import set_overloaded


@pytest.mark.parametrize(
    ("restarted_sites", "stopped_routers"),
    [
        pytest.param([4], [], id="a borrower's router"),
        pytest.param([5], [], id="a lender's router"),
        pytest.param([0, 3, 4], [], id="three routers"),
        pytest.param([4], [0], id="beside a dead router of the slice"),
        pytest.param([4], [5], id="beside a dead router of another slice"),
    ],
)
def test_grants_that_are_4_seconds_late_end_no_loan_of_another_owner(
    restarted_sites, stopped_routers
):
    restart_at_s = LOAN_AT_S + 23
    ring = start_loan(lambda _, each: 0 <= each.sent_at_s - restart_at_s < 4)
    for site in stopped_routers:
        ring.cluster.stop_router(site)
    ring.run_until(restart_at_s)
    for site in restarted_sites:
        restart_router(ring, site)
    for delay_s in range(70):
        ring.run_until(restart_at_s + delay_s)
        assert ring.get_granted_share(2)[4] > 0.8, delay_s
    assert not ring.cluster.routers[1].synchronizer.database.revocations


@pytest.mark.parametrize("may_revoke", [False, True])
def test_a_copy_ends_the_floor_on_the_arcs_of_an_owner_that_returns_later(monkeypatch, may_revoke):
    """The revocation that follows a failure in an outage ends the floor too, and every loan."""
    if not may_revoke:
        monkeypatch.setattr(ShareAgent, "_needs_loans_back", lambda *_: False)
    ring, expected_share = start_loan(lambda *_: True), provision_ring().share[1]
    if not may_revoke:
        expected_share = np.minimum(ring.get_granted_share(3), expected_share)
    for time_s, has_failed in (LOAN_AT_S + 8, True), (LOAN_AT_S + 10, False):
        for link in 5, 0:
            ring.cluster.link_layer.set_link_failure(link, has_failed)
        if has_failed:
            restart_router(ring, 3)
        ring.cluster.scheduler.run_until(time_s)  # Router 0 keeps an allowance while cut off.
    assert ring.get_granted_share(3) == pytest.approx(expected_share, abs=1e-4)


def test_a_restart_among_overloaded_routers_revokes_nothing():
    ring = start_loan()
    restart_router(ring, 4)
    set_overloaded(ring, True)
    ring.run_until(LOAN_AT_S + 10)
    assert not ring.cluster.routers[1].synchronizer.database.revocations


def test_an_overloaded_minority_leaves_the_floor_by_a_cut_four_times_as_late():
    ring, routers = start_loan(), [1, 2]
    for router in range(6):
        ring.cluster.stop_router(router)
    for router in routers:
        ring.cluster.start_router(router)
        ring.cluster.routers[router].sequencer.is_overloaded = True
    for delay_s, has_grants in (12, False), (17, True):
        ring.run_until(LOAN_AT_S + delay_s)
        assert ring.get_granted_share(1)[np.isin(TOPOLOGY.arc_tail, routers)].all() == has_grants
    assert not ring.cluster.routers[1].synchronizer.database.revocations


@pytest.mark.parametrize(("min_group_size", "is_deferred"), [(3, True), (4, False)])
def test_a_group_that_restarts_without_share_messages_revokes_later(
    monkeypatch, min_group_size, is_deferred
):
    monkeypatch.setattr(agent, "MIN_GROUP_SIZE", min_group_size)
    ring = start_loan(lambda *_: True)
    for router in 0, 2, 4:
        restart_router(ring, router)
    for delay_s, is_revoked in (10, not is_deferred), (17, True):
        ring.run_until(LOAN_AT_S + delay_s)
        assert bool(ring.cluster.routers[1].synchronizer.database.revocations) == is_revoked
        assert ring.get_granted_share(2).all() == is_revoked


@pytest.mark.parametrize("has_overloaded_neighbour", [False, True])
def test_grants_that_are_late_after_a_heal_among_overloaded_neighbours_end_no_loan(
    has_overloaded_neighbour,
):
    """The minority is smaller than ``MIN_GROUP_SIZE``, and no relay is overloaded itself."""
    heal_at_s = LOAN_AT_S + 25
    ring = start_loan(lambda _, each: 0 <= each.sent_at_s - heal_at_s < 8)
    for router in ring.cluster.routers.values():
        router.sequencer.has_overloaded_neighbour = has_overloaded_neighbour
    for time_s, has_failed in (heal_at_s, True), (heal_at_s + 18, False):
        for link in 3, 5:
            ring.cluster.link_layer.set_link_failure(link, has_failed)
        ring.cluster.scheduler.run_until(time_s)
    revocations = ring.cluster.routers[1].synchronizer.database.revocations
    assert bool(revocations) != has_overloaded_neighbour
    assert all(ring.get_granted_share(router).all() for router in range(6))


def list_request_times(share_agent, inputs, start_s, end_s):
    """Return when ``share_agent`` has a request to flood, while it gets no share message."""
    times_s = []
    for now_s in np.arange(start_s, end_s, 0.25).tolist():
        share_agent.update_inputs(inputs, now_s)
        share_agent.run_protocol(now_s)
        records = [each for each in share_agent.advertisements if isinstance(each, ShareRecord)]
        times_s += [now_s] * any(each.kind == RecordKind.REQUEST for each in records)
    return times_s


def test_the_floors_timeouts_count_from_the_release_of_a_returning_groups_links():
    database, settings = LinkStateDatabase(TOPOLOGY), ClusterSettings(share_mode=ShareMode.DYNAMIC)
    database.merge_advertisements([LinkAdvertisement(0, 1, (5,)), LinkAdvertisement(2, 1, (2,))])
    config = provision_ring().build_router_config(2)
    held, released = (
        ShareInputs.from_database(config, settings, database, e) for e in (False, True)
    )
    share_agent = ShareAgent(held, settings, 100.0, is_first_start=False)
    assert not list_request_times(share_agent, held, 100.0, 110.0)
    assert list_request_times(share_agent, released, 110.0, 113.0)[0] == 110.0 + REQUEST_TIMEOUT_S


@pytest.mark.parametrize(("min_group_size", "is_deferred"), [(2, True), (3, False)])
def test_the_majority_revokes_later_too_when_a_group_heals(
    monkeypatch, min_group_size, is_deferred
):
    """The minority has written a cut, which puts all other routers on the floor of its arcs."""
    monkeypatch.setattr(agent, "MIN_GROUP_SIZE", min_group_size)
    heal_at_s = LOAN_AT_S + 25
    ring = start_loan(lambda _, each: each.sent_at_s >= heal_at_s)
    for time_s, has_failed in (heal_at_s, True), (heal_at_s + 10, False):
        for link in 3, 5:
            ring.cluster.link_layer.set_link_failure(link, has_failed)
        ring.cluster.scheduler.run_until(time_s)
    assert bool(ring.cluster.routers[1].synchronizer.database.revocations) != is_deferred
    ring.cluster.scheduler.run_until(heal_at_s + 18)
    assert all(ring.get_granted_share(router).all() for router in range(6))
