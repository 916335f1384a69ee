"""A GET-only HTTP server. Sockets are served in threads, and responses built on the event loop."""

import asyncio
import logging
import socket
import socketserver
import ssl
import threading
from collections.abc import Callable, Coroutine, Iterator, Mapping
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler
from typing import Any

MAX_CONNECTIONS = 32
TIMEOUT_S = 30.0

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class Request:
    path: str
    host: str  # the Host header
    peer_name: str | None  # the common name of the client's certificate; None without TLS


@dataclass(frozen=True)
class Response:
    body: bytes
    content_type: str = "text/plain; charset=utf-8"
    status: HTTPStatus = HTTPStatus.OK
    headers: Mapping[str, str] = field(default_factory=dict)


BuildResponse = Callable[[Request], Coroutine[None, None, Response]]


@contextmanager
def serve_http(
    host: str, port: int, build_response: BuildResponse, tls: ssl.SSLContext | None = None
) -> Iterator[int]:
    """Listen during the block, on the running event loop, and yield the bound port."""
    with _Server(host, port, build_response) as server:
        if tls:
            # The handshake then runs in the connection's thread, at its first read.
            server.socket = tls.wrap_socket(
                server.socket, server_side=True, do_handshake_on_connect=False
            )
        server.socket.setblocking(False)
        server.loop.add_reader(server.socket, server.handle_request)
        try:
            yield server.socket.getsockname()[1]
        finally:
            server.loop.remove_reader(server.socket)


class _Server(socketserver.ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True
    request_queue_size = MAX_CONNECTIONS

    def __init__(self, host: str, port: int, build_response: BuildResponse) -> None:
        self.address_family = socket.AF_INET6 if ":" in host else socket.AF_INET
        self.build_response = build_response
        self.loop = asyncio.get_running_loop()
        self._connection_limit = threading.Semaphore(MAX_CONNECTIONS)
        super().__init__((host, port), _Handler)

    def verify_request(self, request: Any, client_address: Any) -> bool:
        return self._connection_limit.acquire(blocking=False)

    def finish_request(self, request: Any, client_address: Any) -> None:
        try:
            with suppress(OSError):  # a failed handshake, a timeout or a disconnection
                super().finish_request(request, client_address)
        finally:
            self._connection_limit.release()

    def handle_error(self, request: Any, client_address: Any) -> None:
        logger.exception("HTTP request from %s failed", client_address[0])


class _Handler(BaseHTTPRequestHandler):
    server: _Server
    timeout = TIMEOUT_S

    def do_GET(self) -> None:
        path = self.path.partition("?")[0]
        request = Request(path, self.headers.get("Host", ""), self._get_peer_name())
        coroutine = self.server.build_response(request)
        response = asyncio.run_coroutine_threadsafe(coroutine, self.server.loop).result(TIMEOUT_S)
        self.send_response(response.status)
        self.send_header("Content-Type", response.content_type)
        self.send_header("Content-Length", str(len(response.body)))
        for name, value in response.headers.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(response.body)

    def log_message(self, format: str, *arguments: Any) -> None:
        logger.debug(format, *arguments)

    def _get_peer_name(self) -> str | None:
        if not isinstance(self.connection, ssl.SSLSocket):
            return None
        certificate: Any = self.connection.getpeercert()
        return str(dict(names[0] for names in certificate["subject"]).get("commonName"))
