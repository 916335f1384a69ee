import json
from types import SimpleNamespace

import numpy as np
import pytest
from pygnmi.create_gnmi_path import gnmi_path_degenerator, gnmi_path_generator
from pygnmi.spec.v080 import gnmi_pb2

from geltrun.model.paths import PathSet
from geltrun.model.plan import PolicyTable
from geltrun.node.call_errors import RequestError
from geltrun.protocols.gnmi.subscription import MAX_STREAMED_LEAF_COUNT, Subscription
from geltrun.protocols.gnmi.tree import build_columns
from tests.router.loopback_cluster import TOPOLOGY, run_in_event_loop


async def generate_no_requests():
    for request in ():
        yield request


def stream_demands(state, max_update_count=128, **fields):
    subscription = {"path": gnmi_path_generator("geltrun/demands"), "mode": "ON_CHANGE"} | fields
    request = gnmi_pb2.SubscriptionList(subscription=[subscription])
    state.data_plane_error = ""
    subscription = Subscription(build_columns(TOPOLOGY), lambda: state, request, max_update_count)
    return subscription.generate_responses(generate_no_requests())


@run_in_event_loop
async def test_a_stream_sends_heartbeats_and_deletions():
    state = SimpleNamespace(
        time_s=1.0, counted_at_s={}, offered_byte_count=np.uint64([0, 5, 2**64 - 1])
    )
    responses = stream_demands(state, heartbeat_interval=10**9)
    assert len((await anext(responses)).update.update) == 2
    assert (await anext(responses)).sync_response
    state.offered_byte_count = np.uint64([0, 0, 2**64 - 1])
    [update] = (await anext(responses)).update.update
    [deleted] = (await anext(responses)).update.delete
    assert json.loads(update.val.json_val) == 2**64 - 1
    assert gnmi_path_degenerator(deleted) == "geltrun/demands/demand[site=1]/offered-octets"


@run_in_event_loop
async def test_a_stream_of_too_many_leaves_is_refused():
    state = SimpleNamespace(
        time_s=1.0, counted_at_s={}, offered_byte_count=np.ones(MAX_STREAMED_LEAF_COUNT + 1)
    )
    with pytest.raises(RequestError, match="use mode POLL"):
        async for response in stream_demands(state):
            assert not response.sync_response


@run_in_event_loop
async def test_bundling_can_be_disabled():
    state = SimpleNamespace(time_s=1.0, counted_at_s={}, offered_byte_count=np.uint64([0, 5, 7]))
    responses = stream_demands(state, max_update_count=1)
    assert [len((await anext(responses)).update.update) for _ in range(3)] == [1, 1, 0]


@run_in_event_loop
async def test_an_inactive_policy_reports_why_each_segment_list_is_invalid():
    paths = PathSet.from_lists([[[0], [2, 5]], [[0, 4], [2]]])
    policies = PolicyTable(np.int32([1, 2]), np.ones(2), paths, np.uint32([1, 0, 0, 0]))
    state = SimpleNamespace(
        time_s=1.0,
        counted_at_s={},
        policies=policies,
        outgoing_arc=np.int32([0, 2]),
        capacity_gbps=np.array([9, 0]),
    )
    subscriptions = [{"path": gnmi_path_generator(".../invalid-reason")}]
    request = gnmi_pb2.SubscriptionList(subscription=subscriptions, mode="ONCE", encoding="PROTO")
    subscription = Subscription(build_columns(TOPOLOGY), lambda: state, request)
    updates = (await anext(subscription.generate_responses(generate_no_requests()))).update.update
    reasons = {update.path.elem[-3].key["id"]: update.val.string_val for update in updates}
    assert reasons == {"2": "ZERO_WEIGHT", "3": "FIRST_SID_UNRESOLVABLE"}
