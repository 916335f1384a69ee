import asyncio
import os

from geltrun.protocols.rpc.unix_streams import get_socket_path, serve_unix_streams
from tests.router.loopback_cluster import run_in_event_loop


@run_in_event_loop
async def test_a_stream_of_another_user_is_closed(monkeypatch):
    monkeypatch.setattr(os, "geteuid", lambda: os.getuid() + 1)
    address = f"test-{os.getpid()}"
    async with serve_unix_streams(address, None):
        reader, writer = await asyncio.open_unix_connection(get_socket_path(address))
        assert await reader.read() == b""
        writer.close()
