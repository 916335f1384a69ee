"""The streams to a router from the other nodes of its supervisor, over Unix sockets.

They carry the same messages to the same handlers as gRPC does, without its threads, whose wake-ups
cost more than handling a message. Only the same user may connect. See journal/data-plane.md.

A router that ``geltrun node`` or another user runs is reached by gRPC, even on the same machine.

A stream is a sequence of length-prefixed frames: the method's name, the sender's, then messages.
"""

import asyncio
import hashlib
import logging
import os
import socket
import struct
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Generator
from contextlib import aclosing, asynccontextmanager, closing, suppress

import grpc
from google.protobuf.message import DecodeError, Message

from geltrun.model.errors import InputError
from geltrun.model.limits import MAX_MESSAGE_BYTES
from geltrun.model.node import NodeId
from geltrun.node.context import NodeContext
from geltrun.node.inventory import InventoryEntry
from geltrun.protocols.rpc.generated import forwarding_pb2
from geltrun.protocols.rpc.streams import ForwardingClient, StreamReceiver, Value, ValueSource

MAX_SOCKET_PATH_BYTES = 107
PORT_PROBE_TIMEOUT_S = 1.0
FRAME_LENGTH = struct.Struct("<I")
PEER_CREDENTIALS = struct.Struct("iII")  # struct ucred: process, user and group ID

logger = logging.getLogger(__name__)


def get_socket_path(cluster_id: str, address: str) -> str:
    """Return a name in Linux's abstract namespace, which is released when its process exits.

    A node of another cluster finds no socket for ``address``, and gRPC refuses its calls.
    """
    path = f"\0geltrun/{cluster_id}/{address}"
    if len(path.encode()) > MAX_SOCKET_PATH_BYTES:
        return f"\0geltrun/{hashlib.sha256(path.encode()).hexdigest()}"
    return path


def build_forwarding_client(
    context: NodeContext, node: NodeId, channel: grpc.aio.Channel
) -> ForwardingClient:
    if node in context.unix_peers:
        return _UnixForwardingClient(context, node, channel)
    return ForwardingClient(channel, context.node)


class _UnixForwardingClient(ForwardingClient):
    def __init__(self, context: NodeContext, node: NodeId, channel: grpc.aio.Channel) -> None:
        super().__init__(channel, context.node)
        self._context, self._node = context, node

    async def _run_stream(
        self, method_name: str, source: ValueSource[Value], encode: Callable[[Value], Message]
    ) -> None:
        async def generate_frames() -> AsyncGenerator[bytes]:
            async with aclosing(source()) as values:
                async for value in values:
                    yield encode(value).SerializeToString()

        record_process_id = self.record_process_id if method_name == "StreamLinkState" else None
        arguments = self._context, self._node, method_name, generate_frames, record_process_id
        if not await run_unix_stream(*arguments):
            await super()._run_stream(method_name, source, encode)


async def run_unix_stream(
    context: NodeContext,
    node: NodeId,
    method_name: str,
    source: ValueSource[bytes],
    record_process_id: Callable[[int], None] | None = None,
) -> bool:
    """Send ``source`` to ``node`` until it ends, or the connection fails or closes.

    Return False if the caller must use gRPC: ``node`` may be running, but without a Unix socket.
    """

    async def write_frames() -> None:
        with suppress(OSError), closing(writer):
            await _write_frame(writer, method_name.encode())
            await _write_frame(writer, str(context.node).encode())
            async with aclosing(source()) as frames:
                async for frame in frames:
                    await _write_frame(writer, frame)
                    del frame  # It would otherwise stay in memory until the next one.

    entry = context.connector.inventory.get_entry(node)
    path = get_socket_path(context.connector.authenticator.cluster_id, entry.address)
    if not (connection := await _open_unix_connection(path)):
        if await _is_port_closed(entry):
            return True
        # The router may just have started. It opens its Unix socket before its port.
        if not (connection := await _open_unix_connection(path)):
            return False
    reader, writer = connection
    try:
        if record_process_id:
            record_process_id(_read_credentials(writer.transport)[0])
        async with asyncio.TaskGroup() as tasks:
            task = tasks.create_task(write_frames())
            with suppress(OSError):
                await reader.read(1)
            task.cancel()
    finally:
        writer.transport.abort()
        if record_process_id:
            record_process_id(0)
    return True


async def _open_unix_connection(
    path: str,
) -> tuple[asyncio.StreamReader, asyncio.StreamWriter] | None:
    try:
        reader, writer = await asyncio.open_unix_connection(path)
    except OSError as error:
        logger.debug("cannot open the Unix socket %r: %s", path, error)
        return None
    if _is_same_user(writer.transport):
        return reader, writer
    writer.transport.abort()
    return None


async def _is_port_closed(entry: InventoryEntry) -> bool:
    try:
        async with asyncio.timeout(PORT_PROBE_TIMEOUT_S):
            _, writer = await asyncio.open_connection(entry.host, entry.port)
    except OSError as error:
        return isinstance(error, ConnectionRefusedError)
    writer.transport.abort()
    return False


def _read_credentials(transport: asyncio.BaseTransport) -> tuple[int, ...]:
    credentials = transport.get_extra_info("socket").getsockopt(
        socket.SOL_SOCKET, socket.SO_PEERCRED, PEER_CREDENTIALS.size
    )
    return PEER_CREDENTIALS.unpack(credentials)


def _is_same_user(transport: asyncio.BaseTransport) -> bool:
    _, user_id, _ = _read_credentials(transport)
    if user_id != os.geteuid():
        logger.warning("closed a stream of user %d; expected user %d", user_id, os.geteuid())
    return user_id == os.geteuid()


async def _write_frame(writer: asyncio.StreamWriter, content: bytes) -> None:
    writer.write(FRAME_LENGTH.pack(len(content)) + content)
    await writer.drain()


@asynccontextmanager
async def serve_unix_streams(path: str, *services: object) -> AsyncIterator[None]:
    """Serve the methods of the gRPC ``services`` that are a ``StreamReceiver``."""
    receivers = {
        name: method
        for service in services
        for name, method in vars(service).items()
        if isinstance(method, StreamReceiver)
    }
    transports: set[asyncio.BaseTransport] = set()
    server = await asyncio.get_running_loop().create_unix_server(
        lambda: _StreamProtocol(receivers, transports), path
    )
    try:
        yield
    finally:
        server.close()
        for transport in transports:
            transport.close()


class _StreamProtocol(asyncio.Protocol):
    """Handles each message as it arrives. A task per stream would double the event loop's work."""

    def __init__(
        self, receivers: dict[str, StreamReceiver], transports: set[asyncio.BaseTransport]
    ) -> None:
        self._receivers = receivers
        self._transports = transports
        self._buffer = bytearray()
        self._consumer = self._consume_frames()
        next(self._consumer)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = transport
        self._transports.add(transport)
        if not _is_same_user(transport):
            transport.close()

    def connection_lost(self, exc: Exception | None) -> None:
        self._transports.remove(self._transport)
        self._consumer.close()

    def data_received(self, data: bytes) -> None:
        self._buffer += data
        try:
            while end := self._find_frame_end():
                self._consumer.send(bytes(self._buffer[FRAME_LENGTH.size : end]))
                del self._buffer[:end]
        except (InputError, DecodeError, UnicodeDecodeError) as error:
            logger.warning("closed a stream: %.200s", error)
            self._transport.close()

    def _find_frame_end(self) -> int | None:
        if len(self._buffer) < FRAME_LENGTH.size:
            return None
        (length,) = FRAME_LENGTH.unpack_from(self._buffer)
        if length > MAX_MESSAGE_BYTES:
            raise InputError(f"a frame has {length} bytes; expected at most {MAX_MESSAGE_BYTES}")
        end = FRAME_LENGTH.size + length
        return end if end <= len(self._buffer) else None

    def _consume_frames(self) -> Generator[None, bytes]:
        method_name = (yield).decode()
        if not (receiver := self._receivers.get(method_name)):
            raise InputError(f"method {method_name[:40]!r} is not one of {list(self._receivers)}")
        sender = receiver.find_sender((yield).decode())
        with receiver.open_stream(sender, forwarding_pb2.StreamSummary()) as receive_message:
            while True:
                receive_message(receiver.message_type.FromString((yield)))
