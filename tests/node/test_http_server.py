import asyncio
import socket

from geltrun.node import http_server
from geltrun.node.cpu_budget import CpuBudget
from geltrun.node.http_server import MAX_CONNECTIONS, Response, serve_http
from geltrun.node.monitoring.endpoint import serve_metrics
from tests.router.loopback_cluster import TIMEOUT_S, run_in_event_loop

REQUEST = b"GET /a?b HTTP/1.1\r\nHost: localhost\r\n\r\n"


async def echo_path(request):
    return Response(request.path.encode())


async def send_request(port, content):
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    writer.write(content)
    response = await reader.read()
    writer.close()
    return response


@run_in_event_loop
async def test_malformed_and_oversized_requests_are_refused():
    oversized_request = REQUEST[:-2] + b"Content-Length: 1000000\r\n\r\n"
    with serve_http("127.0.0.1", 0, echo_path) as port:
        for content in [b"\xff\r\n\r\n", oversized_request] * MAX_CONNECTIONS:
            assert b" 400 " in await send_request(port, content)
        assert b" 501 " in await send_request(port, REQUEST.replace(b"GET", b"PUT"))
        assert (await send_request(port, REQUEST)).endswith(b"\r\n\r\n/a")


@run_in_event_loop
async def test_excess_and_idle_connections_are_closed(monkeypatch):
    monkeypatch.setattr(http_server, "MAX_CONNECTIONS", 1)
    monkeypatch.setattr(http_server, "TIMEOUT_S", 2.0)
    with serve_http("127.0.0.1", 0, echo_path) as port:
        idle_reader, idle_writer = await asyncio.open_connection("127.0.0.1", port)
        assert await send_request(port, b"") == b""
        assert not idle_reader.at_eof()
        assert await idle_reader.read() == b""
        idle_writer.close()
        assert b" 200 " in await send_request(port, REQUEST)


@run_in_event_loop
async def test_scrapes_wait_for_their_budget_and_an_abandoned_one_is_not_computed(monkeypatch):
    def collect_samples():
        collections.append(None)
        return []

    async def wait_until_ready(_):
        waiting_tasks.put_nowait(asyncio.current_task())
        await is_ready.wait()

    collections, waiting_tasks, is_ready = [], asyncio.Queue(), asyncio.Event()
    monkeypatch.setattr(CpuBudget, "wait_until_ready", wait_until_ready)
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    request = REQUEST.replace(b"/a?b", b"/metrics")
    with serve_metrics("127.0.0.1", port, [collect_samples], None):
        async with asyncio.timeout(TIMEOUT_S):
            _, writer = await asyncio.open_connection("127.0.0.1", port)
            writer.write(request)
            task = await waiting_tasks.get()
            writer.close()
            await asyncio.wait([task])
            is_ready.set()
            assert b" 200 " in await send_request(port, request)
    assert len(collections) == 1
