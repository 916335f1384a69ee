"""A router's restart or lateness causes no work that the slice's traffic does not need."""

import asyncio
import math
import time
from functools import partial
from unittest.mock import AsyncMock, Mock

import grpc
import pytest

from checking.invariants import InvariantError
from geltrun.controller.replan_policy import ReplanPolicy
from geltrun.controller.router_channels import RouterChannels
from geltrun.controller.session import RouterSession
from geltrun.model import outages
from geltrun.model.events import PlanSent, RolloutFinished, RoutersRevoked
from geltrun.model.messages import Fence
from geltrun.model.node import NodeId, Role
from geltrun.model.settings import LEASE_CYCLES
from tests.controller.scripted_cluster import (
    CONTROLLER,
    SETTINGS,
    list_events,
    restart_router_without_store,
    run_cycles,
    run_seconds,
    start_cluster,
    start_second_controller,
)
from tests.controller.test_revocation import (
    SITES,
    compute_used_share,
    get_link,
    list_kinds,
    set_links_failed,
)

pytestmark = pytest.mark.usefixtures("silence_logging")


def revoke_majority():
    """Only router 2 runs."""
    cluster = start_cluster(len(SITES))
    for site in SITES[1:]:
        cluster.stop_router(site)
    run_seconds(cluster, 5)
    assert [event.sites for event in list_events(cluster, RoutersRevoked)] == [SITES[1:]]
    return cluster


def test_routers_that_return_one_by_one_need_no_further_revocation():
    cluster = revoke_majority()
    for site in SITES[1:]:
        cluster.start_router(site)
        run_seconds(cluster, 1)
        assert list_kinds(cluster, [site]) == ["plan"]
    assert len(list_events(cluster, RoutersRevoked)) == 1
    assert compute_used_share(cluster, SITES) == pytest.approx(1)


def test_a_new_cycle_repeats_the_revocation_only_after_routers_have_stopped_returning():
    """Routers 3 to 5 return around the start of cycle 1, and router 6 stays down."""
    cluster = revoke_majority()
    cluster.environment.delays_s |= {NodeId(Role.ROUTER, site): 0.1 for site in SITES}
    cluster.run_until(SETTINGS.get_cycle_start(1) - 1)
    for site in 3, 4, 5:
        cluster.start_router(site)
        run_seconds(cluster, 1.2)
    assert len(list_events(cluster, RoutersRevoked)) == 1
    run_seconds(cluster, 5)
    assert [event.sites for event in list_events(cluster, RoutersRevoked)[1:]] == [(6,)]
    assert compute_used_share(cluster, SITES[:-1]) == pytest.approx(1)


@pytest.mark.parametrize("stopped_count", [7, 13], ids=["minority", "majority"])
def test_routers_that_return_within_a_round_trip_of_each_other_do_not_wait_for_the_last(
    stopped_count,
):
    cluster = start_cluster(15)
    sites = range(17 - stopped_count, 17)
    for site in sites:
        cluster.stop_router(site)
    run_seconds(cluster, 5)
    cluster.environment.delays_s[CONTROLLER] = 0.25
    for site in sites:
        cluster.start_router(site)
        run_seconds(cluster, 0.45)
    assert list_kinds(cluster, sites[:1]) == ["plan"]
    run_seconds(cluster, 5)
    assert list_kinds(cluster, sites) == ["plan"] * len(sites)


def test_a_returning_router_gets_no_plan_by_a_quorum_from_before_its_fence():
    cluster = start_cluster(len(SITES))
    cluster.stop_router(6)
    run_seconds(cluster, 5)
    cluster.environment.delays_s |= {NodeId(Role.ROUTER, site): None for site in SITES[:-1]}
    plan_count = len(list_events(cluster, PlanSent))
    cluster.start_router(6)
    run_seconds(cluster, 10)
    assert 6 not in [event.headend for event in list_events(cluster, PlanSent)[plan_count:]]


@pytest.mark.parametrize("delay_s", [0.0, 0.3, 0.6])
def test_a_router_that_returns_during_a_revocation_causes_no_further_campaign(delay_s):
    """A new cycle repeats the revocation, whose two round trips take 1.2 s."""
    cluster = revoke_majority()
    cluster.environment.delays_s[CONTROLLER] = 0.3
    cluster.run_until(SETTINGS.get_cycle_start(1) + 0.01)
    controller = cluster.find_controller(CONTROLLER).core
    election_id = controller.election_id
    run_seconds(cluster, delay_s)
    cluster.start_router(3)
    run_seconds(cluster, 10)
    assert controller.election_id == election_id
    assert list_events(cluster, RoutersRevoked)[-1].sites == SITES[2:]
    assert compute_used_share(cluster, SITES[:2]) == pytest.approx(1)


def test_routers_that_return_after_the_announcement_vote_like_the_revoked_ones():
    cluster = revoke_majority()
    cluster.environment.delays_s[CONTROLLER] = 0.3
    cluster.run_until(SETTINGS.get_cycle_start(1) + 0.65)
    controller = cluster.find_controller(CONTROLLER).core
    election_id = controller.election_id
    for site in 3, 4, 5:
        cluster.start_router(site)
    run_seconds(cluster, 10)
    assert controller.election_id == election_id
    assert compute_used_share(cluster, SITES[:-1]) == pytest.approx(1)


@pytest.mark.parametrize("has_plan", [False, True])
def test_a_router_that_stops_again_needs_a_further_revocation_only_after_a_plan(has_plan):
    cluster = start_cluster(len(SITES))
    cluster.stop_router(6)
    run_seconds(cluster, 5)
    if not has_plan:
        cluster.environment.delays_s |= {NodeId(Role.ROUTER, site): 0.4 for site in SITES[:-1]}
    cluster.start_router(6)
    run_seconds(cluster, 2 if has_plan else 0.5)
    assert list_kinds(cluster, [6]) == ["plan" if has_plan else "empty"]
    cluster.stop_router(6)
    run_seconds(cluster, 15)
    assert len(list_events(cluster, RoutersRevoked)) == 1 + has_plan
    assert compute_used_share(cluster, SITES[:-1]) == pytest.approx(1)


def test_a_new_cycle_restarts_no_revocation_that_has_yet_to_be_announced():
    cluster = start_cluster(len(SITES))
    cluster.environment.delays_s[CONTROLLER] = 0.4
    cluster.run_until(SETTINGS.get_cycle_start(1) - 0.9)
    cluster.stop_router(6)
    run_seconds(cluster, 0.89)
    controller = cluster.find_controller(CONTROLLER).core
    election_id = controller.election_id
    run_seconds(cluster, 20)
    [revocation] = list_events(cluster, RoutersRevoked)
    assert controller.election_id == election_id
    assert revocation.until_s == SETTINGS.get_cycle_start(1 + LEASE_CYCLES)
    assert compute_used_share(cluster, SITES[:-1]) == pytest.approx(1)


def test_the_solve_without_stopped_routers_runs_beside_their_revocation():
    cluster = start_cluster(7, has_chain=True)
    cluster.environment.delays_s[CONTROLLER] = 0.4
    cluster.environment.draw_solve_duration = lambda _: 0.5
    for site in 7, 8:
        cluster.stop_router(site)
    run_seconds(cluster, 15)
    [revocation] = list_events(cluster, RoutersRevoked)
    rollout = list_events(cluster, RolloutFinished)[-1]
    assert rollout.unacknowledged_sites == revocation.sites
    assert rollout.planned_at_s < revocation.time_s


def test_returning_router_that_does_not_answer_delays_no_other():
    cluster = revoke_majority()
    cluster.environment.delays_s[NodeId(Role.ROUTER, 6)] = None
    for site in SITES[1:]:
        cluster.start_router(site)
    run_seconds(cluster, 2)
    assert list_kinds(cluster, SITES) == ["plan"] * 4 + ["empty"]


def resume_deposed_leader():
    """A second instance has given the revoked routers plans. Then routers 2 and 3 lose theirs."""
    cluster = revoke_majority()
    first = cluster.find_controller(CONTROLLER)
    cluster.set_process_paused(first, True)
    cluster.environment.blocked_pairs += [
        {first.machine, cluster.machines[NodeId(Role.ROUTER, site)]} for site in SITES
    ]
    for site in SITES[1:]:
        cluster.start_router(site)
    run_seconds(cluster, 2)
    second = start_second_controller(cluster)
    run_seconds(cluster, 10)
    assert list_kinds(cluster, SITES) == ["plan"] * len(SITES)
    cluster.stop_controller(second)
    restart_router_without_store(cluster, 2)
    run_seconds(cluster, 2)
    del cluster.environment.blocked_pairs[0]
    cluster.set_process_paused(first, False)
    cluster.connect_controller(first)
    run_seconds(cluster, 60)
    return cluster


@pytest.mark.parametrize("min_outage_fraction", [outages.MIN_OUTAGE_FRACTION, 1.0])
def test_revoked_routers_do_not_vote_with_a_member_that_has_restarted(
    monkeypatch, min_outage_fraction
):
    monkeypatch.setattr(outages, "MIN_OUTAGE_FRACTION", min_outage_fraction)
    assert list_kinds(resume_deposed_leader(), [2]) == ["empty"]


def test_the_checker_detects_a_vote_with_a_member_that_has_restarted(monkeypatch):
    monkeypatch.setattr(RouterSession, "has_voted_since", lambda *_: True)
    # The plan for the outage has the whole share. The earlier one fits beside the others by chance.
    monkeypatch.setattr(outages, "MIN_OUTAGE_FRACTION", 1.0)
    with pytest.raises(InvariantError, match="share"):
        resume_deposed_leader()


def test_brief_restart_during_a_rolling_restart_keeps_the_plans(monkeypatch):
    monkeypatch.setattr(ReplanPolicy, "update_gain", lambda *_: None)  # No traffic is lost.
    cluster = start_cluster(len(SITES))
    run_cycles(cluster, 1)
    set_links_failed(cluster, [get_link(2, 0)], True)  # The first failure is repaired at once.
    run_seconds(cluster, 2)
    plan_count = len(list_events(cluster, PlanSent))
    election_id = cluster.find_controller(CONTROLLER).core.election_id
    for site in SITES[1:]:
        cluster.stop_router(site)
        run_seconds(cluster, 0.05)
        cluster.start_router(site)
        run_seconds(cluster, 0.95)
        assert list_kinds(cluster, SITES) == ["plan"] * len(SITES)
    assert cluster.find_controller(CONTROLLER).core.election_id == election_id
    assert len(list_events(cluster, PlanSent)) == plan_count


def test_slow_routers_finish_each_rollout_while_link_state_keeps_changing():
    cluster = start_cluster(len(SITES))
    cluster.environment.delays_s |= {NodeId(Role.ROUTER, site): 1.0 for site in SITES}
    rollout_count = len(list_events(cluster, RolloutFinished))
    for site in SITES:
        set_links_failed(cluster, [get_link(site, 0)], True)
        run_seconds(cluster, 0.8)
    run_seconds(cluster, 20)
    rollouts = list_events(cluster, RolloutFinished)[rollout_count:]
    assert [each.unacknowledged_sites for each in rollouts] == [(), ()]


def test_only_a_silent_router_that_returns_gets_a_new_channel():
    connected_at_s = dict.fromkeys([1, 2, 3], time.monotonic() - 10) | {4: math.inf}
    channels = RouterChannels([1, 2, 3, 4], lambda each: Mock(connected_at_s=connected_at_s[each]))
    assert not channels.take_returned_routers({1, 2, 4})
    channels.record_status(2)
    assert not channels.take_returned_routers({1, 2, 4})
    assert channels.take_returned_routers(set()) == {1}
    assert not channels.take_returned_routers(set())


def list_sent_requests(requests):
    """Queue all of ``requests`` before any reply. Return the sent ones by concurrent call."""
    channels, calls = RouterChannels([1, 2], lambda _: Mock()), []
    for request in list(filter(channels.queue_request, requests)):
        send = AsyncMock()
        asyncio.run(channels.send_requests(request, send))
        calls.append([each.args[0] for each in send.await_args_list])
    assert channels.queue_request(requests[0])
    return calls


def test_a_router_has_only_one_open_poll():
    polls = [Fence("id", 0, 1, 0, request_id=each) for each in (1, 2)]
    heartbeat = Fence("id", 0, 1, 0, request_id=3, active_election_id=5)
    fence, other_poll = Fence("id", 0, 1, 5), Fence("id", 0, 2, 0)
    calls = list_sent_requests([*polls, heartbeat, fence, other_poll])
    assert calls == [[polls[0], heartbeat], [fence], [other_poll]]


def test_only_the_last_request_follows_an_open_one():
    fences = [Fence("id", 0, 1, election_id) for election_id in (5, 5, 6, 7, 7)]
    assert list_sent_requests(fences[:2]) == [[fences[0]]]
    assert list_sent_requests(fences) == [[fences[0], fences[-1]]]


class FakeChannel:
    """Its calls wait until it is closed, unless it has a ``reply``."""

    def __init__(self, reply=None):
        self._reply, self._is_closed = reply, asyncio.Event()

    async def send_request(self, request, timeout_s):
        if self._reply is None:
            await self._is_closed.wait()
            raise grpc.aio.AioRpcError(grpc.StatusCode.CANCELLED, None, None)
        return self._reply

    async def close(self, _):
        self._is_closed.set()


def test_an_open_request_moves_to_the_new_channel_of_a_returning_router(monkeypatch):
    async def replace_channel_during_call():
        fakes = [FakeChannel("reply"), FakeChannel()]
        channels = RouterChannels([1], lambda _: fakes.pop())
        call = asyncio.create_task(channels.send_request(Fence("id", 0, 1, 5), 10.0))
        await asyncio.sleep(0)
        await channels.replace_channel(1)
        return await call

    monkeypatch.setattr("geltrun.controller.router_channels.RouterClient", lambda channel: channel)
    assert asyncio.run(replace_channel_during_call()) == "reply"


@pytest.mark.parametrize("is_stopped", [True, False])
def test_links_that_are_reported_one_by_one_share_one_repair(is_stopped):
    """Router 4 stops or returns, and the report of hub 1 takes 0.3 s longer than that of hub 0."""
    cluster = start_cluster()
    if not is_stopped:
        cluster.stop_router(4)
        run_seconds(cluster, 20)
    cluster.link_layer._delay_s |= {(1, site): 0.3 for site in (0, 2, 3, 4)}
    rollout_count = len(list_events(cluster, RolloutFinished))
    (cluster.stop_router if is_stopped else cluster.start_router)(4)
    run_seconds(cluster, 20)
    assert len(list_events(cluster, RolloutFinished)) == rollout_count + 1


def test_closed_connections_spare_adjacent_routers_the_timeout_of_a_poll():
    """No router reports the link between routers 3 and 4."""
    cluster = start_cluster(has_chain=True)
    core = cluster.find_controller(CONTROLLER).core
    for site in 3, 4:
        cluster.stop_router(site)
        cluster.find_controller(CONTROLLER).run_step(partial(core.record_disconnection, site))
    run_seconds(cluster, 0.2)
    assert core.disconnected_routers == {3, 4}
