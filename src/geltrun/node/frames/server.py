"""A node's listening sockets, and its end of each framed call."""

import asyncio
import logging
import socket
from collections.abc import Callable, Iterable, Mapping
from contextlib import aclosing, closing, nullcontext, suppress
from types import SimpleNamespace
from typing import Any, NoReturn, cast

import grpc
import msgspec
from google.protobuf.message import DecodeError

from geltrun.model.errors import InputError, shorten_message
from geltrun.model.limits import MAX_MESSAGE_BYTES
from geltrun.node.call_errors import RequestError
from geltrun.node.call_handlers import FrameReceiver, wrap_handler
from geltrun.node.caller_limits import CallerLimits, ConnectionTable
from geltrun.node.frames.connection import (
    PREFACE,
    SERVER_TOKEN_METHOD,
    CallHeader,
    Connection,
    FrameKind,
    FrameSizeError,
    Status,
    describe_error,
    encode_frame,
    encode_status,
    is_tls_refusal,
)
from geltrun.node.frames.grpc_relay import GrpcRelay
from geltrun.node.frames.peer_warnings import PeerWarnings
from geltrun.node.frames.sockets import find_peer_process, read_exactly, start_tls
from geltrun.node.transport import Credentials

HANDSHAKE_TIMEOUT_S = 60.0
MAX_CONNECTIONS_PER_OWNER = 4096
# An error closes its connection, and a faulty caller opens another as soon as it has the status.
# So the status waits for a budget, which is charged the cost of a TLS handshake.
ERROR_CPU_S = 0.002

# Takes the metadata of a connection's first call, its certificate's name and its TCP peer. Returns
# the caller, or raises ``InputError``.
IdentifyCaller = Callable[[Mapping[str, str], str, str], str]

logger = logging.getLogger(__name__)


class FrameCall:
    """The part of ``grpc.aio.ServicerContext`` that the methods use."""

    def __init__(self, connection: Connection, header: CallHeader, caller: str | None) -> None:
        self.caller = caller  # None on a Unix socket, whose user may take any sender's name
        self.done_callbacks: list[Callable[[Any], None]] = []
        self.trailing_metadata: tuple[tuple[str, bytes], ...] = ()
        self._connection = connection
        self._metadata = header.metadata + header.binary_metadata

    def invocation_metadata(self) -> tuple[tuple[str, str | bytes], ...]:
        return self._metadata

    def set_trailing_metadata(self, metadata: Iterable[tuple[str, bytes]]) -> None:
        self.trailing_metadata = tuple(metadata)

    def add_done_callback(self, callback: Callable[[Any], None]) -> None:
        self.done_callbacks.append(callback)

    async def abort(self, code: grpc.StatusCode, details: str) -> NoReturn:
        raise RequestError(code, details)

    async def read(self) -> bytes:
        kind, content = await self._connection.read_frame()
        _check_kind(kind, FrameKind.MESSAGE)
        return content

    async def read_all(self, handle_message: Callable[[bytes], None]) -> None:
        """Handle each request as it arrives. Waking a task for it would double the loop's work."""

        def handle_frame(kind: int, content: bytes) -> bool:
            _check_kind(kind, FrameKind.MESSAGE)
            handle_message(content)
            return True

        await self._connection.read_frames(handle_frame)


class FrameServer:
    """Takes gRPC's registrations of services in the place of a ``grpc.aio.Server``.

    It serves the methods with one request, and each ``FrameReceiver``.
    A Unix socket reaches only the latter.
    """

    def __init__(
        self,
        credentials: Credentials | None,
        identify_caller: IdentifyCaller,
        limits: CallerLimits,
        relay: GrpcRelay,
        server_token: str = "",
    ) -> None:
        self._server_token = server_token
        self._credentials, self._identify_caller = credentials, identify_caller
        self._limits, self._relay = limits, relay
        self._connections = ConnectionTable(MAX_CONNECTIONS_PER_OWNER)
        self._warnings = PeerWarnings()
        self._services: list[grpc.GenericRpcHandler] = []
        self._handlers: dict[str, Any] = {}  # by path
        self._tasks: set[asyncio.Task[None]] = set()

    def add_generic_rpc_handlers(self, services: Iterable[grpc.GenericRpcHandler]) -> None:
        self._services += services

    def add_registered_method_handlers(self, *_: object) -> None:
        """A service also passes the same handlers to ``add_generic_rpc_handlers``."""

    def accept_socket(self, stream: socket.socket) -> None:
        self._tasks.add(task := asyncio.create_task(self._serve_socket(stream)))
        task.add_done_callback(self._tasks.remove)
        task.add_done_callback(self._connections.remove_connection)
        task.add_done_callback(lambda _: stream.close())

    async def aclose(self) -> None:
        for task in self._tasks:
            task.cancel()
        if self._tasks:
            await asyncio.wait(self._tasks)
        await self._relay.stop_server()

    async def _serve_socket(self, stream: socket.socket) -> None:
        # A cancelled task keeps its traceback, whose frames refer to it. Collecting thousands of
        # such cycles would pause the process.
        with suppress(asyncio.CancelledError):
            await (self._serve_unix if stream.family == socket.AF_UNIX else self._serve_tcp)(stream)

    async def _serve_unix(self, stream: socket.socket) -> None:
        if find_peer_process(stream) is not None:
            await self._serve_calls(stream, lambda _: None)

    async def _serve_tcp(self, stream: socket.socket) -> None:
        with suppress(OSError):  # also a timeout
            host, port, *_ = stream.getpeername()
            peer = f"ipv6:[{host}]:{port}" if ":" in host else f"ipv4:{host}:{port}"
            self._connections.record_use(task := _get_task(), host)
            run_steps = self._limits.get_host_budget(host).run_steps
            async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
                if (content := await run_steps(read_exactly(stream, PREFACE))) == PREFACE:
                    stream, peer_name = await run_steps(self._finish_handshake(stream, host))

            def identify_caller(metadata: Mapping[str, str]) -> str:
                try:
                    return self._identify_caller(metadata, peer_name, peer)
                except InputError as error:
                    self._warnings.warn_once(f"refused a connection from {host}: {error}")
                    raise RequestError(grpc.StatusCode.PERMISSION_DENIED, str(error)) from error

            if content == PREFACE:
                await self._serve_calls(stream, identify_caller)
            elif content:
                self._connections.remove_connection(task)
                await self._relay.relay_connection(stream, content, peer)

    async def _finish_handshake(
        self, stream: socket.socket, host: str
    ) -> tuple[socket.socket, str]:
        """Return the socket to use, and the name in the peer's certificate."""
        stream.send(PREFACE)
        if not self._credentials:
            return stream, ""
        try:
            secure = await start_tls(stream, self._credentials, None)
        except OSError as error:
            if is_tls_refusal(error):
                self._warnings.warn_once(f"TLS with {host} failed: {describe_error(error)}")
            raise
        certificate: Any = secure.getpeercert()
        attributes = (each for names in certificate["subject"] for each in names)
        return secure, ",".join(value for key, value in attributes if key == "commonName")

    async def _serve_calls(
        self, stream: socket.socket, identify_caller: Callable[[Mapping[str, str]], str | None]
    ) -> None:
        """An error ends the connection, since it may have unread frames of the failed call."""
        task, caller = _get_task(), None
        with closing(Connection(stream)) as connection, suppress(OSError):
            connection.on_close = task.cancel
            try:
                while True:
                    connection.max_message_bytes = 0  # No caller's limits apply between calls.
                    kind, content = await connection.read_frame()
                    _check_kind(kind, FrameKind.CALL)
                    header = msgspec.msgpack.decode(content, type=CallHeader)
                    caller = caller or identify_caller(dict(header.metadata))
                    connection.max_message_bytes = MAX_MESSAGE_BYTES
                    if caller is not None:
                        self._connections.record_use(task, caller)
                        get_max_bytes = self._limits.get_caller(caller).get_max_request_bytes
                        connection.max_message_bytes = get_max_bytes(header.method)
                    if header.method == SERVER_TOKEN_METHOD:  # It ends the connection.
                        raise RequestError(grpc.StatusCode.OK, self._server_token)
                    await self._serve_call(connection, header, caller)
            except Exception as error:  # noqa: BLE001 (the caller gets it as the status)
                if not connection.is_closed:
                    status = _convert_error(error)
                    if stream.family == socket.AF_UNIX:
                        self._warnings.warn_once(f"closed a stream: {status.details}")
                    budget = self._limits.get_caller(caller or "").error_budget
                    await budget.wait_until_ready()
                    budget.record_cpu_time(ERROR_CPU_S)
                    await connection.send(encode_status(status))

    async def _serve_call(
        self, connection: Connection, header: CallHeader, caller: str | None
    ) -> None:
        call, frames = FrameCall(connection, header, caller), b""
        try:
            handler = self._find_handler(header.method)
            if isinstance(handler, FrameReceiver):
                with nullcontext() if caller is None else self._limits.open_call(call):
                    await handler.serve_frames(call)
            elif caller is None or handler is None:
                detail = f"method {header.method[:80]!r} is not served on this socket"
                raise RequestError(grpc.StatusCode.UNIMPLEMENTED, detail)
            elif handler.response_streaming:
                async with aclosing(handler.stream_stream(None, call)) as responses:
                    async for response in responses:
                        content = handler.response_serializer(response)
                        await _send_response(connection, encode_frame(FrameKind.MESSAGE, content))
            else:
                content = handler.response_serializer(await handler.stream_unary(None, call))
                frames = encode_frame(FrameKind.MESSAGE, content)
            status = Status(0, "", call.trailing_metadata)
            await _send_response(connection, frames + encode_status(status))
        finally:
            for callback in call.done_callbacks:
                callback(call)

    def _find_handler(self, path: str) -> Any:
        """Return a ``FrameReceiver``, a handler of ``wrap_handler``, or None."""
        if path not in self._handlers:
            details = cast(grpc.HandlerCallDetails, SimpleNamespace(method=path))
            handler: Any = next(filter(None, (s.service(details) for s in self._services)), None)
            if handler and not handler.request_streaming:
                self._handlers[path] = wrap_handler(handler, path, self._limits)
            elif handler and isinstance(
                method := handler.stream_unary or handler.stream_stream, FrameReceiver
            ):
                self._handlers[path] = method
        return self._handlers.get(path)


def _get_task() -> asyncio.Task[Any]:
    task = asyncio.current_task()
    assert task, "accept_socket has created it"
    return task


async def _send_response(connection: Connection, frames: bytes) -> None:
    """A caller that has exited closes the connection, and is no failure of the method."""
    try:
        await connection.send(frames)
    except OSError:
        connection.close()
        raise


def _check_kind(kind: int, expected_kind: FrameKind) -> None:
    if kind != expected_kind:
        raise InputError(f"a frame has kind {kind}; expected {expected_kind:d}")


def _convert_error(error: Exception) -> Status:
    code = grpc.StatusCode.UNKNOWN
    if isinstance(error, RequestError):
        code = error.code
    elif isinstance(error, FrameSizeError):
        code = grpc.StatusCode.RESOURCE_EXHAUSTED
    elif isinstance(error, InputError | DecodeError | msgspec.DecodeError | UnicodeDecodeError):
        code = grpc.StatusCode.INVALID_ARGUMENT
    else:
        logger.error("a method failed", exc_info=error)
        return Status(code.value[0], shorten_message(repr(error)))
    return Status(code.value[0], shorten_message(str(error)))
