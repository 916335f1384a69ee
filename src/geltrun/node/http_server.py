"""Serves GET requests with Tornado. See journal/http-server.md."""

import asyncio
import logging
import ssl
from collections.abc import Callable, Coroutine, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass, field
from http import HTTPStatus
from typing import Any, cast

from tornado.http1connection import HTTP1Connection
from tornado.httpserver import HTTPServer
from tornado.httputil import HTTPHeaders, HTTPServerRequest, ResponseStartLine
from tornado.iostream import IOStream
from tornado.netutil import bind_sockets

from geltrun.node.cpu_budget import CpuBudget

MAX_CONNECTIONS = 32
MAX_REQUEST_BYTES = 2**16
TIMEOUT_S = 30.0

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class Request:
    path: str
    host: str  # the Host header
    peer_name: str | None  # the common name of the client's certificate; None without TLS
    query: str = ""


@dataclass(frozen=True)
class Response:
    body: bytes
    content_type: str = "text/plain; charset=utf-8"
    status: HTTPStatus = HTTPStatus.OK
    headers: Mapping[str, str] = field(default_factory=dict)


BuildResponse = Callable[[Request], Coroutine[None, None, Response]]


@contextmanager
def serve_http(
    host: str,
    port: int,
    build_response: BuildResponse,
    tls: ssl.SSLContext | None = None,
    budget: CpuBudget | None = None,
) -> Iterator[int]:
    """Listen during the block, on the running event loop, and yield the bound port."""
    # Any peer could otherwise fill the log with failed handshakes and malformed requests.
    logging.getLogger("tornado.general").setLevel(logging.ERROR)
    tasks: set[asyncio.Task[None]] = set()

    # The routing of tornado.web would cost a router 3 MiB more.
    def handle_request(request: HTTPServerRequest) -> None:
        tasks.add(task := asyncio.create_task(respond(request)))
        task.add_done_callback(tasks.remove)
        if budget:  # Only open connections are bounded, so no other request may wait for it.
            cast(HTTP1Connection, request.connection).set_close_callback(cast(Any, task.cancel))

    async def respond(request: HTTPServerRequest) -> None:
        response = _send_response(request, build_response)
        await (budget.run_steps(response) if budget else response)

    server = _BoundedServer(
        handle_request, ssl_options=tls, no_keep_alive=True, max_body_size=MAX_REQUEST_BYTES
    )
    sockets = bind_sockets(port, host)
    server.add_sockets(sockets)
    try:
        yield sockets[0].getsockname()[1]
    finally:
        server.stop()


class _BoundedServer(HTTPServer):
    """Tornado limits neither the number of connections nor the time to send a response."""

    def handle_stream(self, stream: IOStream, address: tuple[Any, ...]) -> None:
        if len(self._timers) >= MAX_CONNECTIONS:
            stream.close()
            return
        super().handle_stream(stream, address)
        self._timers[stream] = asyncio.get_running_loop().call_later(TIMEOUT_S, stream.close)

    def initialize(self, *arguments: Any, **options: Any) -> None:
        super().initialize(*arguments, **options)
        self._timers: dict[IOStream, asyncio.TimerHandle] = {}

    def on_close(self, server_conn: Any) -> None:
        super().on_close(server_conn)
        self._timers.pop(server_conn.stream).cancel()


async def _send_response(request: HTTPServerRequest, build_response: BuildResponse) -> None:
    response = Response(b"the only method is GET", status=HTTPStatus.NOT_IMPLEMENTED)
    try:
        if request.method == "GET":
            host = request.headers.get("Host", "")
            peer_name = _get_peer_name(request)
            response = await build_response(Request(request.path, host, peer_name, request.query))
    except Exception:
        logger.exception("HTTP request from %s failed", request.remote_ip)
        response = Response(b"see the server's log", status=HTTPStatus.INTERNAL_SERVER_ERROR)
    headers = HTTPHeaders(response.headers)
    headers["Content-Type"], headers["Connection"] = response.content_type, "close"
    headers["Content-Length"] = str(len(response.body))
    start_line = ResponseStartLine("HTTP/1.1", response.status.value, response.status.phrase)
    assert request.connection is not None
    body = b"" if request.method == "HEAD" else response.body
    request.connection.write_headers(start_line, headers, body)
    request.connection.finish()


def _get_peer_name(request: HTTPServerRequest) -> str | None:
    if request.protocol != "https":
        return None
    certificate: Any = request.get_ssl_certificate()
    return str(dict(names[0] for names in certificate["subject"]).get("commonName"))
