"""The streams to a router from the other nodes of its supervisor, over Unix sockets.

They carry the same messages to the same handlers as gRPC does, without its threads, whose wake-ups
cost more than handling a message. Only the same user may connect. See journal/data-plane.md.

A stream is a sequence of length-prefixed frames: the method's name, the sender's, then messages.
"""

import asyncio
import logging
import os
import socket
import struct
from collections.abc import AsyncGenerator, AsyncIterator, Callable
from contextlib import aclosing, asynccontextmanager, closing, suppress
from dataclasses import dataclass
from typing import NoReturn

import grpc
from google.protobuf.message import DecodeError, Message

from geltrun.model.errors import InputError
from geltrun.model.limits import MAX_MESSAGE_BYTES
from geltrun.model.node import NodeId
from geltrun.node.context import NodeContext
from geltrun.protocols.rpc.generated import forwarding_pb2, shares_pb2
from geltrun.protocols.rpc.streams import SENDER_METADATA_KEY, ForwardingClient, Value, ValueSource

FRAME_LENGTH = struct.Struct("<I")
PEER_CREDENTIALS = struct.Struct("iII")  # struct ucred: process, user and group ID
MESSAGE_TYPES: dict[str, type[Message]] = {
    "StreamFlows": forwarding_pb2.FlowUpdate,
    "StreamLinkState": forwarding_pb2.LinkStateUpdate,
    "StreamConditions": forwarding_pb2.SiteConditions,
    "StreamLoans": shares_pb2.ShareEnvelope,
}

logger = logging.getLogger(__name__)


def get_socket_path(address: str) -> str:
    """Return a name in Linux's abstract namespace, which is released when its process exits."""
    return f"\0geltrun/{address}"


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

        await run_unix_stream(self._context, self._node, method_name, generate_frames)


async def run_unix_stream(
    context: NodeContext, node: NodeId, method_name: str, source: ValueSource[bytes]
) -> None:
    """Send ``source`` to ``node``. Return when it ends, or the connection fails or closes."""

    async def write_frames() -> None:
        with suppress(OSError), closing(writer):
            await _write_frame(writer, method_name.encode())
            await _write_frame(writer, str(context.node).encode())
            async with aclosing(source()) as frames:
                async for frame in frames:
                    await _write_frame(writer, frame)
                    del frame  # It would otherwise stay in memory until the next one.

    try:
        path = get_socket_path(context.connector.inventory.get_entry(node).address)
        reader, writer = await asyncio.open_unix_connection(path)
    except OSError as error:
        logger.debug("cannot open %s: %s", method_name, error)
        return
    try:
        if _is_same_user(writer):
            async with asyncio.TaskGroup() as tasks:
                task = tasks.create_task(write_frames())
                with suppress(OSError):
                    await reader.read(1)
                task.cancel()
    finally:
        writer.transport.abort()


def _is_same_user(writer: asyncio.StreamWriter) -> bool:
    credentials = writer.get_extra_info("socket").getsockopt(
        socket.SOL_SOCKET, socket.SO_PEERCRED, PEER_CREDENTIALS.size
    )
    _, user_id, _ = PEER_CREDENTIALS.unpack(credentials)
    if user_id != os.geteuid():
        logger.warning("closed a stream of user %d; expected user %d", user_id, os.geteuid())
    return bool(user_id == os.geteuid())


@dataclass(frozen=True, eq=False)
class _UnixCall:
    """The part of ``grpc.aio.ServicerContext`` that a handler uses."""

    sender_name: str

    def invocation_metadata(self) -> list[tuple[str, str]]:
        return [(SENDER_METADATA_KEY, self.sender_name)]

    def auth_context(self) -> dict[str, list[bytes]]:
        """The peer's user owns the cluster key, so it may act as any node."""
        return {"x509_common_name": [self.sender_name.encode()]}

    async def write(self, _: Message) -> None:
        """A sender needs no credits, because the socket's buffer bounds its backlog."""

    async def abort(self, _: grpc.StatusCode, detail: str) -> NoReturn:
        raise InputError(detail)


@asynccontextmanager
async def serve_unix_streams(address: str, *services: object) -> AsyncIterator[None]:
    """Pass each stream to the one of the gRPC ``services`` that has its method."""
    tasks: set[asyncio.Task[None]] = set()

    def accept_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        if not _is_same_user(writer):
            writer.close()
            return
        tasks.add(task := asyncio.create_task(_handle_stream(reader, services)))
        task.add_done_callback(tasks.remove)
        task.add_done_callback(lambda _: writer.close())

    try:
        with closing(await asyncio.start_unix_server(accept_stream, get_socket_path(address))):
            yield
    finally:
        for task in tasks:
            task.cancel()


async def _write_frame(writer: asyncio.StreamWriter, content: bytes) -> None:
    writer.write(FRAME_LENGTH.pack(len(content)) + content)
    await writer.drain()


async def _handle_stream(reader: asyncio.StreamReader, services: tuple[object, ...]) -> None:
    async def read_messages() -> AsyncIterator[Message]:
        while True:
            yield MESSAGE_TYPES[method_name].FromString(await _read_frame(reader))

    try:
        method_name = (await _read_frame(reader)).decode()
        if method_name not in MESSAGE_TYPES:
            raise InputError(f"method {method_name[:40]!r} is not one of {list(MESSAGE_TYPES)}")
        call = _UnixCall((await _read_frame(reader)).decode())
        (service,) = (each for each in services if hasattr(each, method_name))
        await getattr(service, method_name)(read_messages(), call)
    except (asyncio.IncompleteReadError, ConnectionError) as error:
        logger.debug("stream ended: %s", error)
    except (InputError, DecodeError, UnicodeDecodeError) as error:
        logger.warning("closed a stream: %.200s", error)


async def _read_frame(reader: asyncio.StreamReader) -> bytes:
    (length,) = FRAME_LENGTH.unpack(await reader.readexactly(FRAME_LENGTH.size))
    if length > MAX_MESSAGE_BYTES:
        raise InputError(f"a frame has {length} bytes; expected at most {MAX_MESSAGE_BYTES}")
    return await reader.readexactly(length)
