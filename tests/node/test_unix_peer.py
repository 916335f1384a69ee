import asyncio
import os

from geltrun.model.node import NodeId
from geltrun.protocols.rpc.unix_streams import get_socket_path, run_unix_stream, serve_unix_streams
from tests.router.loopback_cluster import LoopbackCluster, run_in_event_loop


@run_in_event_loop
async def test_a_stream_of_another_user_is_closed(monkeypatch):
    monkeypatch.setattr(os, "geteuid", lambda: os.getuid() + 1)
    path = get_socket_path("square", f"test-{os.getpid()}")
    async with serve_unix_streams(path):
        reader, writer = await asyncio.open_unix_connection(path)
        assert await reader.read() == b""
        writer.close()


@run_in_event_loop
async def test_nothing_is_sent_to_a_socket_of_another_user(tmp_path, monkeypatch):
    async def read_stream(reader, writer):
        received.put_nowait(await reader.read())
        writer.close()

    cluster, received = LoopbackCluster(tmp_path, []), asyncio.Queue()
    monkeypatch.setattr(os, "geteuid", lambda: os.getuid() + 1)
    path, context = (
        get_socket_path("square", cluster.get_address("router-1")),
        cluster._build_context("router-0"),
    )
    async with await asyncio.start_unix_server(read_stream, path):
        await run_unix_stream(context, NodeId.from_name("router-1"), "StreamFlows", None)
        assert await received.get() == b""
