import json
from types import SimpleNamespace

import grpc
import numpy as np
import pytest
from pygnmi.create_gnmi_path import gnmi_path_degenerator, gnmi_path_generator
from pygnmi.spec.v080 import gnmi_pb2

from geltrun.gnmi.reader import GnmiReader
from geltrun.gnmi.selection import RequestError
from geltrun.gnmi.subscription import MAX_STREAMED_LEAF_COUNT, Subscription
from geltrun.gnmi.tree import build_columns
from geltrun.model.settings import ClusterSettings
from tests.router.loopback_cluster import TOPOLOGY, run_in_event_loop


async def generate_no_requests():
    for request in ():
        yield request


def stream_demands(state, **fields):
    subscription = {"path": gnmi_path_generator("geltrun/demands"), "mode": "ON_CHANGE"} | fields
    request = gnmi_pb2.SubscriptionList(subscription=[subscription])
    subscription = Subscription(build_columns(TOPOLOGY), lambda: state, request)
    return subscription.generate_responses(generate_no_requests())


@run_in_event_loop
async def test_a_stream_sends_heartbeats_and_deletions():
    state = SimpleNamespace(time_s=1.0, offered_byte_count=np.uint64([0, 5, 2**64 - 1]))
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
    state = SimpleNamespace(time_s=1.0, offered_byte_count=np.ones(MAX_STREAMED_LEAF_COUNT + 1))
    with pytest.raises(RequestError, match="use mode POLL"):
        async for response in stream_demands(state):
            assert not response.sync_response


def encode_demands(*demands):
    content = json.dumps(
        {"demand": [{"site": site, "offered-octets": count} for site, count in demands]}
    )
    notification = {"update": [{"val": {"json_val": content.encode()}}]}
    return gnmi_pb2.GetResponse(notification=[notification]).SerializeToString()


@pytest.mark.parametrize(
    ("response", "expected"),
    [
        (encode_demands((0, 7)), [7]),
        (encode_demands((1, 7)), []),
        (encode_demands((0, 7), (0, 8)), []),
        (encode_demands((0, -1)), []),
        (encode_demands((0, "7")), []),
        (b"", []),
        (b"\xff", []),
    ],
)
@run_in_event_loop
async def test_a_malformed_response_is_a_lost_read(response, expected):
    async def get_response(request, call):
        return response

    methods = {"Get": grpc.unary_unary_rpc_method_handler(get_response)}
    server = grpc.aio.server(handlers=[grpc.method_handlers_generic_handler("gnmi.gNMI", methods)])
    port = server.add_insecure_port("127.0.0.1:0")
    await server.start()
    async with grpc.aio.insecure_channel(f"127.0.0.1:{port}") as channel:
        await channel.channel_ready()
        [reads] = await GnmiReader([channel], ClusterSettings()).read(0, 0, 60)
    await server.stop(None)
    assert reads.byte_count.tolist() == expected
