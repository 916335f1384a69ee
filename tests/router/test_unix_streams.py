import asyncio
from dataclasses import replace

import numpy as np
import pytest

from geltrun.model.flows import SiteConditions
from geltrun.model.limits import MAX_MESSAGE_BYTES
from geltrun.model.node import NodeId
from geltrun.node.frames.connection import (
    FRAME_HEADER,
    CallHeader,
    FrameKind,
    encode_call,
    encode_frame,
)
from geltrun.node.frames.sockets import get_socket_path
from geltrun.protocols.rpc.forwarding_messages import encode_conditions
from geltrun.protocols.rpc.streams import SENDER_METADATA_KEY, ForwardingClient
from tests.router.loopback_cluster import OFFERED_GBPS, LoopbackCluster, run_in_event_loop

NAMES = ["replayer-0", *(f"router-{site}" for site in range(4))]


def encode_frames(method_name, sender, *messages):
    header = CallHeader(f"/geltrun.v1.{method_name}", ((SENDER_METADATA_KEY, sender),))
    return encode_call(header) + b"".join(encode_frame(FrameKind.MESSAGE, m) for m in messages)


@run_in_event_loop
async def test_flows_are_withdrawn_and_return_with_a_transit_router(tmp_path):
    async with LoopbackCluster(tmp_path, NAMES, has_unix_streams=True) as cluster:
        await cluster.install_plan()
        await cluster.wait_for_state("router-3", lambda state: state.delivered_gbps == OFFERED_GBPS)
        await cluster.stop_node("router-2")
        await cluster.stop_node("router-1")
        await cluster.wait_for_state("router-3", lambda state: state.delivered_gbps == 0)
        cluster.start_node("router-1")
        await cluster.wait_for_state("router-3", lambda state: state.delivered_gbps == OFFERED_GBPS)


@pytest.mark.parametrize("name", ["router-0", "router-3"])
@run_in_event_loop
async def test_router_without_a_supervisor_is_reached_until_one_takes_over(tmp_path, name):
    others = [each for each in NAMES if each != name]
    async with LoopbackCluster(tmp_path, others, has_unix_streams=True) as cluster:
        cluster.start_node(name, is_supervised=False)
        await cluster.install_plan()
        await cluster.wait_for_state("router-3", lambda state: state.delivered_gbps == OFFERED_GBPS)
        await cluster.stop_node(name)
        cluster.start_node(name)
        await cluster.wait_for_state("router-3", lambda state: state.delivered_gbps == OFFERED_GBPS)


@run_in_event_loop
async def test_frames_may_arrive_in_any_pieces(tmp_path):
    messages = [
        encode_conditions(SiteConditions(rate_gbps, np.full(4, rate_gbps), ())).SerializeToString()
        for rate_gbps in (6.0, 7.0)
    ]
    content = encode_frames("Forwarding/StreamConditions", "replayer-0", *messages)
    async with LoopbackCluster(tmp_path, NAMES[1:], has_unix_streams=True) as cluster:
        await cluster.install_plan()
        path = get_socket_path("square", cluster.get_address("router-0"))
        _, writer = await asyncio.open_unix_connection(path)
        for start in range(0, len(content), 3):
            writer.write(content[start : start + 3])
            await asyncio.sleep(0.001)
        await cluster.wait_for_state("router-0", lambda state: state.offered_gbps[3] == 7)
        writer.close()


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        (encode_frames("Forwarding/ExchangeLinkState", "router-1"), "is not served"),
        (encode_frames("Router/SendRequest", "controller-0", b""), "is not served"),
        (encode_frame(FrameKind.CALL, b"\xff"), "Expected `array`"),
        (encode_frame(FrameKind.MESSAGE, b""), "has kind 2"),
        (encode_frames("Forwarding/StreamFlows", "router-3"), "may not make this call"),
        (encode_frames("Forwarding/StreamFlows", "router-1", b"\xff"), "Error parsing message"),
        (FRAME_HEADER.pack(MAX_MESSAGE_BYTES + 1, FrameKind.MESSAGE), "expected at most"),
    ],
)
@run_in_event_loop
async def test_a_malformed_stream_is_closed(tmp_path, caplog, content, expected):
    async with LoopbackCluster(tmp_path, NAMES, has_unix_streams=True) as cluster:
        await cluster.install_plan()
        path = get_socket_path("square", cluster.get_address("router-0"))
        reader, writer = await asyncio.open_unix_connection(path)
        writer.write(content)
        assert expected.encode() in await reader.read()
        writer.close()
        assert expected in caplog.text
        await cluster.wait_for_state("router-3", lambda state: state.delivered_gbps == OFFERED_GBPS)


@run_in_event_loop
async def test_stream_of_another_cluster_is_refused(tmp_path):
    async def generate_conditions():
        yield SiteConditions(7.0, np.full(4, 7.0), ())

    async with LoopbackCluster(tmp_path, NAMES[1:], has_unix_streams=True) as cluster:
        await cluster.install_plan()
        context, node = cluster._build_context("replayer-0"), NodeId.from_name("router-0")
        authenticator = replace(context.connector.authenticator, cluster_id="other")
        connector = replace(context.connector, authenticator=authenticator)
        async with replace(context, connector=connector).open_channel(node) as channel:
            client = ForwardingClient(channel, context.node)
            await client._run_stream("StreamConditions", generate_conditions, encode_conditions)
        state = await cluster.wait_for_state("router-0", lambda _: True)
        assert not state.offered_gbps.any()
