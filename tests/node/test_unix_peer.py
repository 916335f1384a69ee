import asyncio
import os

from geltrun.model.node import NodeId
from geltrun.node.frames.connection import CallHeader
from geltrun.node.frames.sockets import get_socket_path
from tests.router.loopback_cluster import LoopbackCluster, run_in_event_loop


@run_in_event_loop
async def test_a_stream_of_another_user_is_closed(tmp_path, monkeypatch):
    cluster = LoopbackCluster(tmp_path, [], has_unix_streams=True)
    monkeypatch.setattr(os, "geteuid", lambda: os.getuid() + 1)
    path = get_socket_path("square", cluster.get_address("router-0"))
    async with cluster._build_context("router-0").serve(lambda _: None):
        reader, writer = await asyncio.open_unix_connection(path)
        assert await reader.read() == b""
        writer.close()


@run_in_event_loop
async def test_nothing_is_sent_to_a_socket_of_another_user(tmp_path, monkeypatch):
    async def read_stream(reader, writer):
        received.put_nowait(await reader.read())
        writer.close()

    cluster, received = LoopbackCluster(tmp_path, [], has_unix_streams=True), asyncio.Queue()
    monkeypatch.setattr(os, "geteuid", lambda: os.getuid() + 1)
    path, context = (
        get_socket_path("square", cluster.get_address("router-1")),
        cluster._build_context("router-0"),
    )
    async with await asyncio.start_unix_server(read_stream, path):
        channel = context.open_channel(NodeId.from_name("router-1"))
        await channel.send_stream(CallHeader("/geltrun.v1.Forwarding/StreamFlows"), None)
        assert await received.get() == b""
