"""Serves the connections of gRPC clients that arrive at a node's port.

gRPC cannot take over a socket, so their bytes are copied to a server on a private Unix socket,
which does its own TLS. That server and its threads start with the first connection.
"""

import asyncio
import secrets
import socket
from collections.abc import Callable
from contextlib import suppress

import grpc

from geltrun.node.caller_limits import ConnectionTable
from geltrun.node.frames.sockets import create_socket
from geltrun.node.transport import Credentials

CHUNK_BYTES = 2**16
MAX_CONNECTIONS_PER_OWNER = 1024  # each takes three file descriptors


class GrpcRelay:
    def __init__(
        self,
        build_server: Callable[[], grpc.aio.Server],
        credentials: Credentials | None,
        peers: dict[str, str],
    ) -> None:
        """``peers`` gets the TCP peer of each connection, by the server's name for that one."""
        self._build_server, self._credentials = build_server, credentials
        self._server: grpc.aio.Server | None = None
        self._start_lock = asyncio.Lock()
        self._name = _create_name()
        self._peers = peers
        self._tasks: dict[str, asyncio.Task[None]] = {}  # by the same name
        self._connections = ConnectionTable(MAX_CONNECTIONS_PER_OWNER)

    def record_call(self, name: str, caller: str) -> None:
        """``name`` is the server's for the call's connection."""
        if task := self._tasks.get(name):
            self._connections.record_use(task, caller)

    async def relay_connection(self, stream: socket.socket, content: bytes, peer: str) -> None:
        """``content`` has been read from ``stream``. Return once either end has closed."""
        await self._start_server()
        name, task = _create_name(), asyncio.current_task()
        assert task, "the frame server has created it"
        with create_socket(socket.AF_UNIX) as inner:
            inner.bind(f"\0{name}")
            inner.connect(f"\0{self._name}")
            inner.send(content)
            name = f"unix-abstract:{name}"
            self._peers[name], self._tasks[name] = peer, task
            self.record_call(name, peer.rpartition(":")[0])
            pairs = (stream, inner), (inner, stream)
            copies = [asyncio.create_task(_copy_bytes(*pair)) for pair in pairs]
            try:
                await asyncio.wait(copies, return_when=asyncio.FIRST_COMPLETED)
            finally:
                del self._peers[name], self._tasks[name]
                self._connections.remove_connection(task)
                for copy in copies:
                    copy.cancel()
                await asyncio.wait(copies)

    async def stop_server(self) -> None:
        if self._server:
            await self._server.stop(grace=None)

    async def _start_server(self) -> None:
        async with self._start_lock:
            if self._server:
                return
            server, address = self._build_server(), f"unix-abstract:{self._name}"
            if credentials := self._credentials:
                server_credentials = grpc.ssl_server_credentials(
                    [(credentials.private_key, credentials.certificate)],
                    credentials.authority,
                    require_client_auth=True,
                )
                server.add_secure_port(address, server_credentials)
            else:
                server.add_insecure_port(address)
            self._server = server
            await server.start()


def _create_name() -> str:
    """No other process can guess it, and bind it first."""
    return f"geltrun-grpc-{secrets.token_hex(16)}"


async def _copy_bytes(source: socket.socket, target: socket.socket) -> None:
    loop = asyncio.get_running_loop()
    with suppress(OSError):
        while chunk := await loop.sock_recv(source, CHUNK_BYTES):
            await loop.sock_sendall(target, chunk)
            if len(chunk) == CHUNK_BYTES:  # Neither call yields while it can make progress.
                await asyncio.sleep(0)
            del chunk  # It would otherwise stay in memory until the next one.
