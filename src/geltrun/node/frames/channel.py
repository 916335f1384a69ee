"""A node's calls to another node. gRPC's stubs take a ``NodeChannel`` in the place of their own.

A server that does not answer the preface, such as a node of version 0.5.0, is called by gRPC.
"""

import asyncio
import hmac
import logging
import math
import os
import random
import socket
import time
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Iterable, Iterator
from contextlib import aclosing, asynccontextmanager, closing, contextmanager, suppress
from dataclasses import replace
from functools import partial
from typing import Any, Self

import grpc
import msgspec
from google.protobuf.message import DecodeError

from geltrun.model.errors import InputError, shorten_message
from geltrun.model.node import NodeId
from geltrun.node.frames.connection import (
    PREFACE,
    SERVER_TOKEN_METHOD,
    CallHeader,
    Connection,
    FrameKind,
    Status,
    describe_error,
    encode_call,
    encode_frame,
    is_tls_refusal,
)
from geltrun.node.frames.peer_warnings import PeerWarnings
from geltrun.node.frames.sockets import (
    close_on_error,
    connect_tcp,
    connect_unix,
    get_process_path,
    get_socket_path,
    read_exactly,
    start_tls,
)
from geltrun.node.inventory import Inventory, is_loopback_host
from geltrun.node.socket_owner import can_find_peer_user, find_listening_user
from geltrun.node.transport import Connector

CONNECT_TIMEOUT_S = 8.0
MIN_BACKOFF_S = 0.1
MAX_BACKOFF_S = 1.0
BACKOFF_MULTIPLIER = 1.6
BACKOFF_JITTER = 0.2
MAX_IDLE_CONNECTIONS = 4

_STATUS_CODES = {code.value[0]: code for code in grpc.StatusCode}

MessageSource = Callable[[], AsyncGenerator[bytes]]

logger = logging.getLogger(__name__)
_warnings = PeerWarnings()


def _build_error(code: grpc.StatusCode, details: object) -> grpc.aio.AioRpcError:
    return grpc.aio.AioRpcError(code, grpc.aio.Metadata(), grpc.aio.Metadata(), str(details))


@contextmanager
def _convert_cancellation() -> Iterator[None]:
    """grpc.aio raises ``CancelledError`` for some lost connections, which would end the task."""
    try:
        yield
    except asyncio.CancelledError as error:
        if (task := asyncio.current_task()) and task.cancelling():
            raise
        raise _build_error(grpc.StatusCode.UNAVAILABLE, "the connection is lost") from error


class _FrameClient:
    """The calls of one connection."""

    def __init__(
        self, stream: socket.socket, identity: tuple[tuple[str, str], ...], process_id: int = 0
    ) -> None:
        self.process_id = process_id  # of the server, if this is a Unix socket
        self.is_unix = stream.family == socket.AF_UNIX
        self._connection = Connection(stream)
        self._identity = identity  # the metadata that only the first call needs

    @property
    def is_open(self) -> bool:
        return not self._connection.is_closed

    async def aclose(self) -> None:
        self._connection.close()

    async def run_call(self, header: CallHeader, request: bytes) -> AsyncGenerator[bytes | Status]:
        """Yield each response, and then the status."""
        with suppress(OSError):  # The server may have sent a status before it closed.
            call = self._encode_call(header)
            await self._connection.send(call + encode_frame(FrameKind.MESSAGE, request))
        try:
            while (frame := await self._connection.read_frame())[0] == FrameKind.MESSAGE:
                yield frame[1]
            status = msgspec.msgpack.decode(frame[1], type=Status)
        except (OSError, InputError, ValueError, msgspec.DecodeError) as error:
            raise _build_error(grpc.StatusCode.UNAVAILABLE, error) from error
        yield status

    async def send_stream(self, header: CallHeader, source: MessageSource) -> str:
        """Return the server's reason if it has refused the stream."""

        async def send_messages() -> None:
            with suppress(OSError):  # The read below then fails too, with the server's reason.
                await connection.send(self._encode_call(header))
                async with aclosing(source()) as messages:
                    async for message in messages:
                        await connection.send(encode_frame(FrameKind.MESSAGE, message))
                        del message  # It would otherwise stay in memory until the next one.
                connection.close()

        connection = self._connection
        async with asyncio.TaskGroup() as tasks:
            task = tasks.create_task(send_messages())
            reason = await _read_status_details(connection)
            task.cancel()
        return describe_error(error) if is_tls_refusal(error := connection.read_error) else reason

    def _encode_call(self, header: CallHeader) -> bytes:
        identity, self._identity = self._identity, ()
        return encode_call(header._replace(metadata=header.metadata + identity))


class _GrpcClient:
    """Like ``_FrameClient``. It is used for one connection, so that an upgraded peer is noticed."""

    is_unix, process_id = False, 0

    def __init__(self, channel: grpc.aio.Channel) -> None:
        self._channel = channel

    @property
    def is_open(self) -> bool:
        return self._channel.get_state() is grpc.ChannelConnectivity.READY

    async def aclose(self) -> None:
        await self._channel.close(None)

    async def run_call(self, header: CallHeader, request: bytes) -> AsyncGenerator[bytes | Status]:
        start_call: Any = self._channel.unary_stream(header.method)
        call = start_call(request, metadata=header.metadata + header.binary_metadata)
        with _convert_cancellation():
            async for response in call:
                yield response
            metadata = await call.trailing_metadata()
        yield Status(0, "", tuple(each for each in metadata if each[0][-4:] == "-bin"))

    async def send_stream(self, header: CallHeader, source: MessageSource) -> str:
        async def send_messages() -> None:
            # Both errors mean that the call has ended, which the reads below report.
            with suppress(grpc.aio.AioRpcError, asyncio.InvalidStateError):
                await call.wait_for_connection()
                async with aclosing(source()) as messages:
                    async for message in messages:
                        await call.write(message)

        call: Any = self._channel.stream_stream(header.method)(metadata=header.metadata)
        async with asyncio.TaskGroup() as tasks:
            task = tasks.create_task(send_messages())
            with suppress(grpc.aio.AioRpcError), _convert_cancellation():
                while await call.read() is not grpc.aio.EOF:
                    pass
            task.cancel()
        return ""


_Client = _FrameClient | _GrpcClient


class NodeChannel:
    """Each open call has a connection, which a later call reuses if this one succeeds.

    A call raises ``grpc.aio.AioRpcError`` as gRPC's do.
    """

    def __init__(self, connector: Connector, node: NodeId, has_unix_socket: bool = False) -> None:
        self._connector, self._node, self._has_unix_socket = connector, node, has_unix_socket
        self._entry = connector.inventory.get_entry(node)
        connector.check_addresses(Inventory({str(node): self._entry}))
        self._idle_clients: list[_Client] = []
        self._retry_lock = asyncio.Lock()
        self._backoff_s = 0.0  # unless the last attempt to connect has failed
        self._connect_error = ""  # likewise
        self._timeouts: set[asyncio.Timeout] = set()  # of the calls that wait
        self._is_closed = False
        self.connected_at_s = -math.inf  # monotonic; when the server last answered a preface

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close(None)

    async def close(self, _grace_s: None = None) -> None:
        """Open calls then fail, but the owner of a ``send_stream`` must cancel it."""
        self._is_closed = True
        for timeout in self._timeouts:
            if not timeout.expired():
                timeout.reschedule(0.0)
        while self._idle_clients:
            await self._idle_clients.pop().aclose()

    def unary_unary(self, method: str, **codecs: Any) -> Callable[..., Any]:
        return partial(self._call_unary, method, codecs)

    def unary_stream(self, method: str, **codecs: Any) -> Callable[..., Any]:
        return partial(self._call_streaming, method, codecs)

    def stream_unary(self, method: str, **codecs: Any) -> None:
        """A stub binds every method of its service. These are called with ``send_stream``."""

    stream_stream = stream_unary

    async def send_stream(
        self,
        header: CallHeader,
        source: MessageSource,
        record_process_id: Callable[[int], None] | None = None,
    ) -> None:
        """Connect once, and send ``source`` until it ends or the connection does.

        ``record_process_id`` gets the server's if it runs on this machine, and 0 at the end.
        """
        try:
            client = self._connect_unix() or await self._connect_tcp()
        except OSError as error:
            if isinstance(error, socket.gaierror | PermissionError) or is_tls_refusal(error):
                _warnings.warn_once(f"cannot connect to {self._node}: {describe_error(error)}")
            logger.debug("cannot connect to %s: %s", self._node, error)
            return
        try:
            # The node may just have started. It opens its Unix socket before its port.
            if not client.is_unix and (unix_client := self._connect_unix()):
                client, tcp_client = unix_client, client
                await tcp_client.aclose()
            if record_process_id:
                record_process_id(client.process_id or self._find_process_id())
            if reason := await client.send_stream(header, source):
                _warnings.warn_once(f"{self._node} refused {header.method}: {reason}")
        finally:
            if record_process_id:
                record_process_id(0)
            await client.aclose()

    async def _call_unary(
        self, method: str, codecs: dict[str, Any], request: Any, **options: Any
    ) -> Any:
        responses = [
            each async for each in self._call_streaming(method, codecs, request, **options)
        ]
        if len(responses) != 1:
            detail = f"the call has {len(responses)} responses; expected 1"
            raise _build_error(grpc.StatusCode.INTERNAL, detail)
        return responses[0]

    async def _call_streaming(
        self,
        method: str,
        codecs: dict[str, Any],
        request: Any,
        timeout: float | None = None,
        metadata: Iterable[tuple[str, str]] = (),
        wait_for_ready: bool = False,
    ) -> AsyncGenerator[Any]:
        deadline_s = None if timeout is None else asyncio.get_running_loop().time() + timeout
        interceptors, client, status = self._connector.interceptors, None, None
        binary_metadata = tuple(each for i in interceptors for each in i.build_metadata(method))
        header = CallHeader(method, tuple(metadata), binary_metadata)
        try:
            async with self._limit_wait(deadline_s):
                client = await self._take_client(wait_for_ready)
            content = codecs["request_serializer"](request)
            async with aclosing(client.run_call(header, content)) as results:
                while True:
                    async with self._limit_wait(deadline_s):
                        result = await anext(results)
                    if isinstance(result, Status):
                        break
                    yield _decode_response(codecs["response_deserializer"], result)
            if (status := result).code:
                code = _STATUS_CODES.get(status.code, grpc.StatusCode.UNKNOWN)
                raise _build_error(code, status.details)
            for interceptor in interceptors:
                interceptor.record_trailing_metadata(status.binary_metadata)
        finally:
            has_space = len(self._idle_clients) < MAX_IDLE_CONNECTIONS and not self._is_closed
            if client and status and not status.code and has_space:
                self._idle_clients.append(client)
            elif client:
                await client.aclose()

    @asynccontextmanager
    async def _limit_wait(self, deadline_s: float | None) -> AsyncIterator[None]:
        try:
            async with asyncio.timeout_at(0.0 if self._is_closed else deadline_s) as timeout:
                self._timeouts.add(timeout)
                yield
        except TimeoutError:
            if self._is_closed:
                raise _build_error(grpc.StatusCode.CANCELLED, "the channel is closed") from None
            detail = "; ".join(filter(None, ["Deadline Exceeded", self._connect_error]))
            raise _build_error(grpc.StatusCode.DEADLINE_EXCEEDED, detail) from None
        finally:
            self._timeouts.discard(timeout)

    async def _take_client(self, waits_for_ready: bool) -> _Client:
        """While the server is down, only one of the calls that wait for it tries to connect.

        The others then connect together, since each handshake takes several round trips.
        """
        while True:
            try:
                if not (waits_for_ready and self._backoff_s and self._retry_lock.locked()):
                    return await self._reuse_or_connect()
            except OSError as error:
                if not waits_for_ready:
                    raise _build_error(grpc.StatusCode.UNAVAILABLE, self._connect_error) from error
                self._backoff_s = self._backoff_s or MIN_BACKOFF_S
            if client := await self._retry_connection():
                return client

    async def _retry_connection(self) -> _Client | None:
        """Return None if another call has connected."""
        async with self._retry_lock:
            while self._backoff_s:
                jitter = random.uniform(1 - BACKOFF_JITTER, 1 + BACKOFF_JITTER)
                await asyncio.sleep(self._backoff_s * jitter)
                with suppress(OSError):
                    return await self._reuse_or_connect()
                backoff_s = max(BACKOFF_MULTIPLIER * self._backoff_s, MIN_BACKOFF_S)
                self._backoff_s = min(backoff_s, MAX_BACKOFF_S)
        return None

    async def _reuse_or_connect(self) -> _Client:
        while self._idle_clients:
            if (client := self._idle_clients.pop()).is_open:
                return client
            await client.aclose()
        try:
            client = await self._connect_tcp()
        except OSError as error:
            reason = describe_error(error) or f"no response in {CONNECT_TIMEOUT_S:g} s"
            self._connect_error = f"cannot connect to {self._entry.address}: {reason}"
            raise
        self._backoff_s, self._connect_error = 0.0, ""
        return client

    def _find_process_id(self) -> int:
        """Return 0 unless this user runs the server, under this node's own host."""
        authenticator, entries = self._connector.authenticator, self._connector.inventory.entries
        if (entry := entries.get(authenticator.name)) and entry.host == self._entry.host:
            path = get_process_path(authenticator.cluster_id, self._entry.address)
            if result := connect_unix(path):
                result[0].close()
                return result[1]
        return 0

    def _connect_unix(self) -> _FrameClient | None:
        path = get_socket_path(self._connector.authenticator.cluster_id, self._entry.address)
        if not self._has_unix_socket or not (result := connect_unix(path)):
            return None
        return _FrameClient(result[0], (), result[1])

    async def _connect_tcp(self) -> _Client:
        connector, entry = self._connector, self._entry
        async with asyncio.timeout(CONNECT_TIMEOUT_S):
            with close_on_error(await connect_tcp(entry.host, entry.port)) as stream:
                await self._verify_listener(*stream.getpeername()[:2])
                stream.send(PREFACE)
                if await read_exactly(stream, PREFACE) != PREFACE:
                    stream.close()
                    return await self._connect_grpc()
                self.connected_at_s = time.monotonic()
                if connector.credentials:  # The server must prove that it is this node.
                    stream = await start_tls(stream, connector.credentials, str(self._node))
        return _FrameClient(stream, connector.authenticator.build_metadata(self._node))

    async def _verify_listener(self, host: str, port: int) -> None:
        """Without certificates, any local user can listen on the port of a stopped node."""
        authenticator = self._connector.authenticator
        if not (authenticator.key and is_loopback_host(host) and can_find_peer_user()):
            return
        if (user_id := find_listening_user(host, port)) is None:
            raise ConnectionResetError("the server has stopped listening")
        if user_id in (0, os.geteuid(), authenticator.key_owner_id):  # They can read the key.
            return
        expected_token = authenticator.compute_server_token(str(self._node), user_id)
        if not hmac.compare_digest(await _fetch_server_token(host, port), expected_token.encode()):
            raise PermissionError(
                f"user {user_id} listens there, and does not prove that it has the cluster key"
            )

    async def _connect_grpc(self) -> _GrpcClient:
        channel = replace(self._connector, interceptors=()).open_channel(self._node)
        try:
            while (state := channel.get_state(True)) is not grpc.ChannelConnectivity.READY:
                if state is grpc.ChannelConnectivity.TRANSIENT_FAILURE:
                    raise ConnectionError("the server accepts neither frames nor gRPC")
                await channel.wait_for_state_change(state)
        except BaseException:
            await channel.close(None)
            raise
        return _GrpcClient(channel)


async def _fetch_server_token(host: str, port: int) -> bytes:
    """The call has no token of its own. The result is empty if the server has none."""
    with await connect_tcp(host, port) as stream:
        stream.send(PREFACE + encode_call(CallHeader(SERVER_TOKEN_METHOD)))
        if await read_exactly(stream, PREFACE) == PREFACE:
            with closing(Connection(stream)) as connection:
                return (await _read_status_details(connection)).encode()
    return b""


async def _read_status_details(connection: Connection) -> str:
    with suppress(OSError, ValueError, InputError, msgspec.DecodeError):
        content = (await connection.read_frame())[1]
        return shorten_message(msgspec.msgpack.decode(content, type=Status).details)
    return ""


def _decode_response(decode: Callable[[bytes], Any], content: bytes) -> Any:
    try:
        return decode(content)
    except DecodeError as error:
        raise _build_error(grpc.StatusCode.INTERNAL, error) from error


Channel = grpc.aio.Channel | NodeChannel
