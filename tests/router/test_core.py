import time
from dataclasses import replace

import numpy as np
import pytest

from checking.contended_network import build_contended_network
from geltrun.clock import _BootClock
from geltrun.model.clock import NodeClock
from geltrun.model.codec import compute_digest, encode_value
from geltrun.model.events import PlanRefused
from geltrun.model.intent import SHARE_MODE_KEY, IntentKind, IntentRecord, Version
from geltrun.model.link_state import MAX_SEQUENCE
from geltrun.model.messages import Fence, Generation, LinkAdvertisement, LinkStateUpdate, Refusal
from geltrun.model.paths import PathSet
from geltrun.model.plan import Allowance, ForwardingKind, Plan, Routing
from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import ShareMode
from geltrun.model.write_marker import WriteMarker
from geltrun.router.core import PendingWrite, Router, build_initial_record
from geltrun.router.lease import RouterRecord
from geltrun.router.sequencer import Sequencer
from tests.intent_writes import build_write

CONFIG = build_contended_network(2, False)[1].build_router_config(2)
ROUTING = replace(CONFIG.safe_routing, allowance=Allowance.from_dense(CONFIG.share))
FENCE = Fence(CONFIG.deployment_id, 0, 2, election_id=5)
PLAN = Plan(CONFIG.deployment_id, 0, 2, 5, 10, 0, 1197.0, 1200.0, boot_nonce=1, routing=ROUTING)
INITIAL_RECORD = build_initial_record(CONFIG)
LARGE_MEMBER_DOWN = LinkAdvertisement(origin=0, sequence=1, down_links=(1,))


def start_router(record=INITIAL_RECORD, now_s=0.0, marker=WriteMarker.CURRENT_BOOT):
    return Router(
        CONFIG,
        ClusterSettings(),
        record,
        lambda event: None,
        now_s,
        1,
        now_s <= 0,
        marker=marker,
    )


def send_request(router, request, now_s=0.0, is_durable=True):
    outcome = router.begin_request(request, now_s)
    is_pending = isinstance(outcome, PendingWrite)
    return router.finish_request(outcome, is_durable, now_s) if is_pending else outcome


def receive_response(router, neighbour, response, now_s):
    router.receive_response(neighbour, replace(response, clock_s=now_s), 0.01, now_s)


def start_planned_router():
    router = start_router()
    assert send_request(router, FENCE).refusal is None
    assert send_request(router, PLAN).refusal is None
    return router


def change_policies(**fields):
    return {"routing": replace(ROUTING, policies=replace(ROUTING.policies, **fields))}


def change_first_path(arcs):
    return change_policies(paths=PathSet.from_lists([[arcs, [2]], [[2, 0], [4]]]))


def repeat_first_path(count):
    paths = PathSet.from_lists([[[2]] * count, [[4]]])
    return change_policies(paths=paths, weight=np.ones(count + 1, np.uint32))


def compute_hub_limit(router):
    flow_gbps = router.policies.compute_path_flow(np.full(4, np.inf))
    return router.policies.paths.compute_arc_load(flow_gbps, 1)[0]


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"deployment_id": "other"}, Refusal.FOREIGN),
        ({"slice_index": 1}, Refusal.FOREIGN),
        ({"election_id": 4}, Refusal.FENCED),
        ({"election_id": 6}, Refusal.FENCED),
        ({"boot_nonce": 2}, Refusal.BOOT_NONCE),
        ({"version": 9}, Refusal.STALE),
        ({"version": 10, "cycle": 1}, Refusal.STALE),
        ({"version": 2**63 - 1}, Refusal.OVER_LIMIT),
        ({"bridge_at_s": 0.0, "safe_at_s": 0.0}, Refusal.EXPIRED),
        ({"safe_at_s": 1500.0}, Refusal.OVER_LIMIT),
        ({"safe_at_s": np.nan}, Refusal.MALFORMED),
        ({"drained_links": (99,)}, Refusal.MALFORMED),
        ({"settled_allowance": Allowance(np.int32([99]), np.zeros(1))}, Refusal.MALFORMED),
        (change_policies(endpoint=np.array([1, 0])), Refusal.MALFORMED),
        (change_policies(endpoint=np.arange(5)), Refusal.OVER_LIMIT),
        (change_policies(rate_limit_gbps=np.array([1.0])), Refusal.MALFORMED),
        (change_policies(rate_limit_gbps=np.array([1.0, np.nan])), Refusal.MALFORMED),
        (change_policies(rate_limit_gbps=np.array([1.0, np.inf])), Refusal.OVER_LIMIT),
        ({"drained_links": (0,) * 99}, Refusal.OVER_LIMIT),
        (repeat_first_path(65), Refusal.OVER_LIMIT),
        (repeat_first_path(1000), Refusal.OVER_LIMIT),
        (change_first_path([]), Refusal.MALFORMED),
        (change_first_path([99]), Refusal.MALFORMED),
        (change_first_path([1]), Refusal.MALFORMED),
        (change_first_path([4]), Refusal.MALFORMED),
        (change_first_path([2, 0, 1]), Refusal.MALFORMED),
        (change_first_path([2, 0, 1, 0, 1]), Refusal.OVER_LIMIT),
        (
            {"routing": replace(ROUTING, allowance=Allowance.from_dense(CONFIG.share + 0.01))},
            Refusal.OVER_LIMIT,
        ),
    ],
)
def test_invalid_plan_is_refused_whole(fields, expected):
    router = start_planned_router()
    policies = router.policies
    reply = send_request(router, replace(PLAN, **{"version": 11} | fields))
    assert (reply.refusal, reply.status.version) == (expected, PLAN.version)
    assert router.policies is policies


def test_policy_with_the_most_paths_is_accepted():
    plan = replace(PLAN, version=11, **repeat_first_path(16))
    assert send_request(start_planned_router(), plan).refusal is None


@pytest.mark.parametrize(
    "fields",
    [
        {"generation": Generation(1, 5, 1200.0)},
        {"generation": Generation(0, 2**63 - 1, 1200.0)},
        {"generation": Generation(0, 5, 1e18)},
        {"next_generation_id": 2**63 - 1},
        {"election_id": 2**63 - 1, "previous_election_id": 5},
    ],
)
def test_invalid_fence_is_refused_before_its_generation_is_flooded(fields):
    router = start_planned_router()
    fence = replace(FENCE, generation=Generation(0, 5, 1200.0), announce_until_s=3.0)
    reply = send_request(router, replace(fence, **fields))
    assert reply.refusal and reply.status.kind == "plan"
    assert not any(router.synchronizer.take_updates(0.0).values())


@pytest.mark.parametrize("limit_gbps", [0.0, 5e-324, 1.0, 1.7e308])
@pytest.mark.parametrize("scale", [1e-322, 1e-300, 1e-35, 1.0])
@pytest.mark.parametrize("weight", [0, 2**32 - 1])
def test_extreme_values_in_a_plan_give_flows_within_the_share(limit_gbps, scale, weight):
    """A neighbour rejects a flow that is not finite, together with those of the other slices."""
    router, offered_gbps = start_planned_router(), np.array([800.0, 0.0, 0.0, 0.0])
    policies = replace(
        ROUTING.policies,
        rate_limit_gbps=np.full(2, limit_gbps),
        weight=np.full(4, weight, np.uint32),
    )
    routing = Routing(policies, Allowance.from_dense(CONFIG.share * scale))
    router.set_offered(offered_gbps, 0.0)
    assert not send_request(router, replace(PLAN, version=11, routing=routing), 2.0).refusal
    flow_gbps = router.policies.compute_path_flow(offered_gbps)
    load_gbps = policies.paths.compute_arc_load(flow_gbps, len(CONFIG.share))
    assert (load_gbps <= CONFIG.share * CONFIG.network.topology.compute_arc_capacity()).all()


def test_retry_is_acknowledged_and_failed_write_is_not():
    router = start_planned_router()
    assert router.begin_request(PLAN, 0.0).refusal is None
    reply = send_request(router, replace(PLAN, version=11), is_durable=False)
    assert (reply.refusal, reply.status.version) == (Refusal.STORE_FAILED, PLAN.version)


def test_a_fence_that_cannot_be_stored_is_logged_as_a_refusal():
    logged = []
    router = Router(CONFIG, ClusterSettings(), INITIAL_RECORD, logged.append, 0.0, 1, True)
    send_request(router, FENCE, is_durable=False)
    refusals = [event.refusal for event in logged if isinstance(event, PlanRefused)]
    assert refusals == [Refusal.STORE_FAILED]


def test_fence_replaces_only_the_election_that_it_names():
    router = start_planned_router()
    assert send_request(router, replace(FENCE, election_id=6)).refusal is Refusal.FENCED
    reply = send_request(router, replace(FENCE, election_id=6, previous_election_id=5))
    assert (reply.status.election_id, reply.routing.allowance) == (6, ROUTING.allowance)


def test_lease_passes_through_the_bridge():
    router, kinds = start_planned_router(), []
    for now_s in (1196.0, 1197.0, 1200.0):
        router.advance(now_s)
        kinds.append(router.get_status().kind)
    assert kinds == ["plan", "bridge", "safe"]


def test_fence_that_changes_nothing_needs_no_write():
    assert start_planned_router().begin_request(FENCE, 1.0).refusal is None


def test_status_tells_the_age_of_the_active_instance_s_heartbeat():
    router, poll = start_planned_router(), replace(FENCE, election_id=0)
    ages_s = [
        send_request(router, replace(poll, active_election_id=sender), now_s).status.heartbeat_age_s
        for sender, now_s in [(0, 1.0), (5, 2.0), (4, 3.0), (0, 9.0)]
    ]
    assert ages_s == [np.inf, 0.0, 1.0, 7.0]


def test_generation_revokes_the_plan_until_the_next_one():
    router, generation = start_planned_router(), Generation(0, 7, until_s=1500.0)
    router.receive_advertisements([replace(generation, slice_index=1)], 1.0)
    assert router.policies.rate_limit_gbps.any()
    router.receive_advertisements([generation], 1.0)
    assert not router.policies.rate_limit_gbps.any()
    assert send_request(router, replace(PLAN, version=11), 2.0).refusal is Refusal.FENCED
    reply = send_request(router, replace(FENCE, generation=generation), 3.0)
    assert (reply.status.kind, reply.status.safe_at_s) == ("empty", 1500.0)
    assert reply.routing.policies is ROUTING.policies and not router.allowance.fraction.any()
    assert send_request(router, replace(PLAN, version=11), 4.0).status.kind == "plan"
    assert router.policies.rate_limit_gbps.any()


def test_announcement_of_a_generation_from_the_future_is_accepted_once_it_is_flooded():
    router, generation = start_planned_router(), Generation(0, 5, until_s=6000.0)
    router.receive_advertisements([generation], 1.0)
    fence = replace(FENCE, generation=generation, announce_until_s=3.0)
    assert not send_request(router, fence, 1.0).refusal


def test_generation_keeps_the_plan_of_a_router_to_which_it_was_proposed():
    router = start_planned_router()
    send_request(router, replace(FENCE, next_generation_id=7))
    router.receive_advertisements([Generation(0, 7, until_s=1500.0)], 1.0)
    assert router.policies.rate_limit_gbps.any()


@pytest.mark.parametrize("has_later_plan", [False, True])
def test_proposal_covers_the_reported_plan_despite_a_later_fence(has_later_plan):
    router, election_id = start_planned_router(), FENCE.election_id + 8
    send_request(router, replace(FENCE, next_generation_id=7))
    fence = replace(FENCE, election_id=election_id, previous_election_id=FENCE.election_id)
    assert not send_request(router, replace(fence, next_generation_id=election_id)).refusal
    if has_later_plan:
        assert not send_request(router, replace(PLAN, election_id=election_id, version=11)).refusal
    router.receive_advertisements([Generation(0, 7, until_s=1500.0)], 1.0)
    assert router.get_status().kind == ("empty" if has_later_plan else "plan")


@pytest.mark.parametrize("generation", [None, Generation(0, 9, until_s=1500.0)])
def test_fence_of_another_generation_is_refused_and_revokes_nothing(generation):
    router = start_planned_router()
    send_request(router, replace(FENCE, next_generation_id=7))
    router.receive_advertisements([Generation(0, 7, until_s=1500.0)], 1.0)
    reply = send_request(router, replace(FENCE, generation=generation), 2.0)
    assert (reply.refusal, reply.status.kind) == (Refusal.FENCED, "plan")


def test_generation_revokes_a_plan_that_is_being_written():
    router = start_planned_router()
    pending = router.begin_request(replace(PLAN, version=11), 1.0)
    router.receive_advertisements([Generation(0, 7, until_s=1500.0)], 1.0)
    assert router.finish_request(pending, True, 2.0).status.kind == "empty"
    assert not router.policies.rate_limit_gbps.any()


def test_router_without_a_store_is_empty_for_one_lease():
    router = start_router(record=None, now_s=310.0)
    for neighbour in 0, 1:
        receive_response(router, neighbour, LinkStateUpdate(), 310.0)
    router.advance(311.0)
    assert (len(router.policies.endpoint), router.get_next_deadline()) == (0, 1500.0)
    router.advance(1500.0)
    assert router.get_status().kind is ForwardingKind.SAFE


def test_restart_does_not_end_the_empty_lease():
    record = encode_value(RouterRecord(CONFIG.site, empty_until_s=1500.0))
    router = start_router(record, now_s=310.0)
    for now_s in 310.0, 1499.0, 1500.0:
        for neighbour in 0, 1:
            receive_response(router, neighbour, LinkStateUpdate(), now_s)
        assert router.policies.rate_limit_gbps.any() == (now_s == 1500.0)


def build_planned_record():
    """Return a stored plan, and its sequence."""
    pending = start_planned_router().begin_request(replace(PLAN, version=11), 50.0)
    return pending.record, pending.next_record.sequence


def test_restarted_router_admits_traffic_once_its_neighbours_have_responded():
    record, sequence = build_planned_record()
    router = start_router(record, now_s=100.0)
    receive_response(router, 0, LinkStateUpdate(witnessed_sequence=sequence), 100.0)
    assert not router.policies.rate_limit_gbps.any()
    receive_response(router, 1, LinkStateUpdate(), 100.0)
    assert compute_digest(router.policies) == compute_digest(ROUTING.policies)
    assert compute_hub_limit(router) > 0.44 * 100


def test_starting_router_forwards_only_for_neighbours_that_have_responded():
    router = start_router(build_planned_record()[0], now_s=100.0)
    receive_response(router, 0, LinkStateUpdate(), 100.0)
    assert (router.synchronizer.blocked_links, router.synchronizer.down_links) == ({3}, set())
    receive_response(router, 1, LinkStateUpdate(), 100.0)
    assert not router.synchronizer.blocked_links
    assert router.get_status().advertisements == (LinkAdvertisement(2, 100_000, ()),)


def test_routers_that_all_restart_together_resume_their_plans_after_the_timeout():
    router = start_router(build_planned_record()[0], now_s=100.0)
    for neighbour in 0, 1:
        receive_response(router, neighbour, LinkStateUpdate(record_sequence=0), 200.0)
    assert (router.policies.rate_limit_gbps.any(), router.get_next_deadline()) == (False, 201.0)
    router.advance(201.0)
    assert compute_digest(router.policies) == compute_digest(ROUTING.policies)


@pytest.mark.parametrize("responded_at_s", [100.0, 110.0])
def test_store_behind_a_witness_counts_as_lost(responded_at_s):
    record, sequence = build_planned_record()
    router = start_router(record, now_s=100.0)
    receive_response(router, 0, LinkStateUpdate(), 100.0)
    receive_response(router, 1, LinkStateUpdate(witnessed_sequence=sequence + 1), responded_at_s)
    erased = start_router(router.begin_unsolicited_write().record, 120.0).get_status()
    assert (erased.kind, erased.election_id, erased.version) == (ForwardingKind.EMPTY, 0, 0)
    status = router.get_status()
    assert (status.kind, status.election_id, status.version) == ("empty", 0, 0)
    assert len(router.policies.endpoint) == 0


@pytest.mark.parametrize("witnessed_sequence", [10**7, MAX_SEQUENCE])
def test_write_after_a_late_witness_survives_a_restart(witnessed_sequence):
    late_response = LinkStateUpdate(witnessed_sequence=witnessed_sequence)
    router = start_router(None, now_s=100.0)
    receive_response(router, 0, LinkStateUpdate(), 100.0)
    send_request(router, FENCE, 102.0)
    receive_response(router, 1, late_response, 103.0)
    pending = router.begin_request(replace(FENCE, next_generation_id=1), 104.0)
    assert pending.next_record.sequence <= MAX_SEQUENCE
    restarted = start_router(pending.record, now_s=110.0)
    receive_response(restarted, 1, late_response, 110.0)
    assert restarted.get_status().election_id == FENCE.election_id


def test_witness_saves_the_sequences_that_it_has_heard():
    router = start_router()
    router.synchronizer.record_update(0, LinkStateUpdate(record_sequence=77), 0.0)
    restarted = start_router(router.begin_request(FENCE, 0.0).record, now_s=100.0)
    assert restarted.synchronizer.build_update(0, 100.0).witnessed_sequence == 77


def test_restarted_router_supersedes_its_earlier_advertisement():
    router = start_router()
    router.receive_advertisements([LinkAdvertisement(2, 10**12, down_links=(2,))], 0.0)
    assert router.synchronizer.take_updates(0.0)[0] == [LinkAdvertisement(2, 10**12 + 1, ())]


def test_settled_policies_do_not_depend_on_the_order_of_inputs():
    first, second = start_planned_router(), start_planned_router()
    offered_gbps = np.array([800.0, 5.0, 0.0, 0.0])
    first.set_offered(offered_gbps, 1.0)
    assert first.policies is ROUTING.policies
    first.receive_advertisements([LARGE_MEMBER_DOWN], 5.0)
    second.receive_advertisements([LARGE_MEMBER_DOWN], 1.0)
    for router, now_s in (first, 5.0), (second, 1.0):
        for neighbour in 0, 1:  # Both flood the failure too.
            update = LinkStateUpdate((LARGE_MEMBER_DOWN,), clock_s=now_s)
            router.synchronizer.record_update(neighbour, update, now_s)
    second.set_offered(np.full(4, 999.0), 2.0)
    second.set_offered(offered_gbps, 4.0)
    second.advance(second.get_next_deadline())
    assert first.policies.rate_limit_gbps[0] >= 800
    assert compute_digest(first.policies) == compute_digest(second.policies)


def test_drain_waits_for_the_plan_and_a_later_shutdown_changes_nothing():
    router = start_planned_router()
    router.receive_intent(build_write(IntentKind.LINK_DRAIN, 2), 0.0)
    assert router.synchronizer.database.link_state.drained_links == {2}
    assert router.policies is ROUTING.policies
    send_request(router, replace(PLAN, version=11, drained_links=(2,)))
    drained_policies = router.policies
    assert compute_hub_limit(router) == 0
    router.set_down_links([2], 1.0)
    assert router.policies is drained_policies


def test_resumed_router_admits_nothing_until_a_neighbour_has_responded():
    router = start_planned_router()
    router.record_pause(20.0)
    router.advance(100.0)
    assert not router.policies.rate_limit_gbps.any()
    assert router.synchronizer.list_awaited_neighbours() == [0, 1]
    receive_response(router, 0, LinkStateUpdate((LARGE_MEMBER_DOWN,)), 100.0)
    assert 0 < compute_hub_limit(router) <= 0.9 * 30


def test_healed_bundle_is_used_only_with_the_link_state_behind_it():
    router = start_planned_router()
    router.set_down_links([2, 3], 10.0)
    router.set_down_links([], 20.0)
    assert compute_hub_limit(router) == 0
    receive_response(router, 0, LinkStateUpdate((LARGE_MEMBER_DOWN,)), 20.1)
    assert 0 < compute_hub_limit(router) <= 0.9 * 30


@pytest.mark.parametrize("mode", ShareMode)
def test_a_change_of_the_share_mode_stops_no_traffic(mode):
    router = start_planned_router()
    router.receive_advertisements([IntentRecord(SHARE_MODE_KEY, Version(1), share_mode=mode)], 1.0)
    assert router.policies.rate_limit_gbps.any()


def test_write_that_spans_a_clock_correction_keeps_the_later_quarantine():
    router = start_router(None, now_s=310.0)
    for neighbour in 0, 1:
        receive_response(router, neighbour, LinkStateUpdate(), 310.0)
    pending = router.begin_request(FENCE, 310.0)
    router.synchronizer.clocks.correction_s = 900.0
    router.record_clock_step(900.0, 1210.0)
    for neighbour in 0, 1:
        receive_response(router, neighbour, LinkStateUpdate(), 1210.0)
    assert router.finish_request(pending, True, 1211.0).status.safe_at_s == 2400.0


def test_bundle_to_a_starting_neighbour_with_another_time_is_down():
    router = start_router(build_planned_record()[0], now_s=100.0)
    receive_response(router, 0, LinkStateUpdate(), 100.0)
    response = LinkStateUpdate(record_sequence=0, clock_s=40.0, is_clock_provisional=True)
    router.receive_response(1, response, 0.01, 100.0)
    router.advance(101.0)
    assert router.admits_traffic and router.synchronizer.down_links == {3}


@pytest.mark.parametrize("is_suspend", [False, True], ids=["SIGSTOP", "suspend"])
def test_router_admits_nothing_after_a_pause_or_a_suspend(monkeypatch, is_suspend):
    """In a suspend, only the wall clock and ``CLOCK_BOOTTIME`` advance."""

    def read_clock(clock_id=time.CLOCK_MONOTONIC):
        return min(true_s, 1.0) if is_suspend and clock_id != time.CLOCK_BOOTTIME else true_s

    true_s, router, admitted_gbps = 0.0, start_planned_router(), []
    with monkeypatch.context() as patch:
        patch.setattr(time, "clock_gettime", read_clock)
        patch.setattr(time, "monotonic", read_clock)
        clock = NodeClock(_BootClock().read_time, lambda: true_s)
        sequencer = Sequencer(router, clock, has_share_agent=False)
        for true_s in 1.0, 21.0:
            assert sequencer.observe_clock(cpu_s=0.5) == true_s
            admitted_gbps.append(router.policies.rate_limit_gbps.sum())
    receive_response(router, 0, LinkStateUpdate(), 21.1)
    assert admitted_gbps[1] == 0 < admitted_gbps[0] == router.policies.rate_limit_gbps.sum()


def test_response_to_a_request_from_before_a_failure_does_not_restore_the_bundle():
    """A paused neighbour answers it on resuming, before it reads that its plan was revoked."""
    router = start_planned_router()
    router.set_down_links([2], 10.7)
    router.set_down_links([], 12.0)
    router.receive_response(0, LinkStateUpdate(clock_s=12.0), 2.0, 12.01)
    assert router.synchronizer.down_links == {2}
    receive_response(router, 0, LinkStateUpdate(), 12.03)
    assert not router.synchronizer.down_links


def start_synchronized_router(record, now_s, marker=WriteMarker.CURRENT_BOOT):
    router = start_router(record, now_s, marker)
    for neighbour in 0, 1:
        receive_response(router, neighbour, LinkStateUpdate(), now_s)
    return router


def save_request(router, request, now_s):
    pending = router.begin_request(request, now_s)
    assert not router.finish_request(pending, True, now_s).refusal
    return pending


def test_restored_plan_is_not_reported_even_after_a_further_restart():
    router = start_synchronized_router(build_planned_record()[0], 100.0, WriteMarker.INVALID)
    record = save_request(router, FENCE, 100.0).record
    assert send_request(start_synchronized_router(record, 110.0), FENCE, 110.0).routing is None


@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_lost_write_on_a_clock_that_was_ahead_is_told_from_a_later_write(is_rolled_back):
    lost_write = save_request(start_planned_router(), replace(PLAN, version=11), 101.0)
    router = start_synchronized_router(None, 99.5)
    save_request(router, FENCE, 99.6)
    record = save_request(router, PLAN, 99.7).record
    later_write = save_request(router, replace(PLAN, version=12), 100.5)
    sequence = (later_write if is_rolled_back else lost_write).next_record.sequence
    restarted = start_router(record, 110.0)
    receive_response(restarted, 0, LinkStateUpdate(witnessed_sequence=sequence), 110.0)
    assert restarted.get_status().version == (0 if is_rolled_back else PLAN.version)


def test_router_admits_nothing_before_cycle_0_until_its_clock_is_confirmed():
    router = start_router(now_s=-3600.0)
    assert not router.policies.rate_limit_gbps.any()
    receive_response(router, 0, LinkStateUpdate(), -3599.0)
    assert router.policies.rate_limit_gbps.any()


def test_fence_does_not_make_a_start_with_an_early_clock_a_first_start():
    router = start_router(now_s=-3600.0)
    send_request(router, FENCE, -3600.0)
    router.synchronizer.clocks.correction_s = 3700.0
    router.record_clock_step(3700.0, 100.0)
    for neighbour in 0, 1:
        receive_response(router, neighbour, LinkStateUpdate(), 100.0)
    assert (router.get_status().kind, router.admits_traffic) == ("empty", False)


def test_lost_write_on_a_clock_that_was_slightly_ahead_erases_no_store():
    lost_write = save_request(start_planned_router(), replace(PLAN, version=11), 99.55)
    router = start_synchronized_router(None, 99.5)
    save_request(router, FENCE, 99.6)
    restarted = start_router(save_request(router, PLAN, 99.7).record, 110.0)
    response = LinkStateUpdate(witnessed_sequence=lost_write.next_record.sequence)
    receive_response(restarted, 0, response, 110.0)
    assert restarted.get_status().version == PLAN.version


def test_plan_from_before_a_backward_clock_step_during_its_write_is_refused():
    router = start_planned_router()
    plan = replace(PLAN, version=11, bridge_at_s=90_900.0, safe_at_s=91_200.0)
    pending = router.begin_request(plan, 90_000.0)
    router.synchronizer.clocks.correction_s = -90_000.0
    router.record_clock_step(-90_000.0, 1.0)
    reply = router.finish_request(pending, True, 2.0)
    assert (reply.refusal, reply.status.safe_at_s) == (Refusal.OVER_LIMIT, 1200.0)
