"""Both ends of the long-lived streams of ``forwarding.proto``."""

import asyncio
import logging
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Collection, Iterator
from contextlib import AbstractContextManager, aclosing, contextmanager
from dataclasses import dataclass
from typing import Any, TypeVar, cast

import grpc
from google.protobuf.message import Message

from geltrun.model.errors import InputError
from geltrun.model.flows import FlowUpdate, SiteConditions
from geltrun.model.messages import LinkStateUpdate
from geltrun.model.node import NodeId
from geltrun.node.call_handlers import FrameReceiver
from geltrun.node.context import Call, NodeContext
from geltrun.node.frames.channel import NodeChannel
from geltrun.node.frames.connection import CallHeader
from geltrun.node.frames.server import FrameCall
from geltrun.node.timer import wait_for_event
from geltrun.protocols.rpc.forwarding_messages import (
    decode_link_state,
    encode_conditions,
    encode_flow_update,
    encode_link_state,
)
from geltrun.protocols.rpc.generated import forwarding_pb2, forwarding_pb2_grpc

SENDER_METADATA_KEY = "geltrun-sender"
# Between a stream's end and the next.
REOPEN_DELAY_S = 0.2
SYNCHRONIZATION_TIMEOUT_S = 10.0

Value = TypeVar("Value")
# Called once per stream. It yields the whole state first, then each change.
ValueSource = Callable[[], AsyncGenerator[Value]]

logger = logging.getLogger(__name__)


class ForwardingClient:
    """A ``stream_*`` method keeps a stream open, across the router's restarts, until cancelled."""

    def __init__(self, channel: NodeChannel, sender: NodeId) -> None:
        self.max_reopen_delay_s = REOPEN_DELAY_S  # the delay doubles while streams fail at once
        self._reopen_events: list[asyncio.Event] = []  # by stream
        self._channel = channel
        self._metadata = ((SENDER_METADATA_KEY, str(sender)),)
        self.encode_link_state: Callable[[LinkStateUpdate], Message] = encode_link_state
        self.decode_response = decode_link_state
        # Called with the router's process ID while it is known for its link-state stream, else 0.
        self.record_process_id: Callable[[int], None] = lambda _: None

    def reopen_streams(self) -> None:
        """End the delay of those that are closed, because the router is known to be running."""
        for event in self._reopen_events:
            event.set()

    async def stream_flows(self, source: ValueSource[FlowUpdate]) -> None:
        await self._maintain_stream("StreamFlows", source, encode_flow_update)

    async def stream_link_state(self, source: ValueSource[LinkStateUpdate]) -> None:
        await self._maintain_stream("StreamLinkState", source, self.encode_link_state)

    async def stream_conditions(self, source: ValueSource[SiteConditions]) -> None:
        await self._maintain_stream("StreamConditions", source, encode_conditions)

    async def synchronize_database(self, update: LinkStateUpdate) -> LinkStateUpdate:
        """Raise ``grpc.aio.AioRpcError`` or ``InputError`` if there is no valid response."""
        response = await forwarding_pb2_grpc.ForwardingStub(self._channel).ExchangeLinkState(
            encode_link_state(update),
            metadata=self._metadata,
            timeout=SYNCHRONIZATION_TIMEOUT_S,
            wait_for_ready=True,
        )
        return self.decode_response(response)

    async def _maintain_stream(
        self, method_name: str, source: ValueSource[Value], encode: Callable[[Value], Message]
    ) -> None:
        delay_s, read_time = 0.0, asyncio.get_running_loop().time
        self._reopen_events.append(is_reopen_due := asyncio.Event())
        while True:
            opened_at_s = read_time()
            is_reopen_due.clear()
            await self._run_stream(method_name, source, encode)
            has_failed = read_time() < opened_at_s + self.max_reopen_delay_s
            delay_s = min(max(2 * delay_s * has_failed, REOPEN_DELAY_S), self.max_reopen_delay_s)
            await wait_for_event(is_reopen_due, delay_s)

    async def _run_stream(
        self, method_name: str, source: ValueSource[Value], encode: Callable[[Value], Message]
    ) -> None:
        async def generate_messages() -> AsyncGenerator[bytes]:
            async with aclosing(source()) as values:
                async for value in values:
                    yield encode(value).SerializeToString()

        header = CallHeader(f"/geltrun.v1.Forwarding/{method_name}", self._metadata)
        record_process_id = self.record_process_id if method_name == "StreamLinkState" else None
        await self._channel.send_stream(header, generate_messages, record_process_id)


@dataclass(frozen=True)
class StreamReceiver(FrameReceiver):
    """The server's end of one method's streams. Calling it serves one gRPC call.

    ``open_handler`` takes the sender's index. Its context lasts as long as the stream, and gives
    the function that handles each message.
    """

    context: NodeContext
    message_type: type[Message]
    list_senders: Callable[[], Collection[NodeId]]
    open_handler: Callable[[int], AbstractContextManager[Callable[[Any], None]]]
    carries_deltas: bool = False  # an invalid message then ends the stream; the next has everything

    async def __call__(
        self, messages: AsyncIterator[Message], call: Call
    ) -> forwarding_pb2.StreamSummary:
        summary = forwarding_pb2.StreamSummary()
        with self.open_stream(await self.authorize_sender(call), summary) as receive_message:
            async for message in messages:
                receive_message(message)
                del message  # It would otherwise stay in memory until the next one arrives.
        return summary

    async def serve_frames(self, call: FrameCall) -> None:
        if call.caller is None:
            sender = self.find_sender(_get_sender_name(call))
        else:
            sender = await self.authorize_sender(cast(Call, call))
        decode = self.message_type.FromString
        with self.open_stream(sender, forwarding_pb2.StreamSummary()) as receive_message:
            await call.read_all(lambda content: receive_message(decode(content)))

    async def authorize_sender(self, call: Call) -> NodeId:
        """Return the sender named in the metadata, if it is allowed and matches the caller."""
        try:
            sender = self.find_sender(_get_sender_name(call))
        except InputError as error:
            await call.abort(grpc.StatusCode.PERMISSION_DENIED, str(error))
        await self.context.authorize(call, [sender])
        return sender

    def find_sender(self, name: str) -> NodeId:
        if name not in map(str, self.list_senders()):
            raise InputError(f"sender {name[:40]!r} may not make this call on {self.context.node}")
        return NodeId.from_name(name)

    @contextmanager
    def open_stream(
        self, sender: NodeId, summary: forwarding_pb2.StreamSummary
    ) -> Iterator[Callable[[Message], None]]:
        """A message that raises ``InputError`` is counted in ``summary``; the first is logged."""

        def receive_message(message: Message) -> None:
            try:
                handle_message(message)
            except InputError as error:
                if self.carries_deltas:
                    raise
                if not summary.discarded_count:
                    logger.warning("discarded a message from %s: %s", sender, error)
                summary.discarded_count += 1
                summary.last_error = str(error)

        with self.open_handler(sender.index) as handle_message:
            yield receive_message


def _get_sender_name(call: Call | FrameCall) -> str:
    return str(dict(call.invocation_metadata() or ()).get(SENDER_METADATA_KEY))
