"""Carries a router's share messages: service ``Shares`` of ``shares.proto``, and its clients."""

import asyncio
import itertools
import time
from collections.abc import AsyncGenerator, AsyncIterator, Callable
from contextlib import AbstractContextManager, nullcontext
from functools import partial
from typing import Any

import grpc
from google.protobuf.message import Message

from geltrun.model.deployment import Network
from geltrun.model.node import NodeId, Role
from geltrun.model.shares import ShareMessage
from geltrun.node.context import Call, NodeContext
from geltrun.node.frames.connection import CallHeader
from geltrun.node.timer import wait_for_event
from geltrun.protocols.rpc.generated import shares_pb2
from geltrun.protocols.rpc.share_codec import ShareDecoder, ShareEncoder
from geltrun.protocols.rpc.share_messages import check_share_message
from geltrun.protocols.rpc.streams import REOPEN_DELAY_S, SENDER_METADATA_KEY, StreamReceiver
from geltrun.storage.selection import DeploymentCatalog

# The messages for an unreachable router are discarded this long after the last one.
RETRY_TIMEOUT_S = 60.0
RETRY_DELAY_FRACTION = 0.25  # of the newest message's age; a relay can have many stopped members
ENVELOPES_PER_CREDIT = 3
_SERVICE_NAME = "geltrun.v1.Shares"


class ShareTransport:
    """Keeps the newest unsent message of each type for each receiver, and connects on demand."""

    envelope_type: type[Message] = shares_pb2.ShareEnvelope
    receive_message: Callable[[ShareMessage], None]  # the caller sets it before it serves

    def __init__(self, context: NodeContext, get_network: Callable[[], Network]) -> None:
        self._context = context
        self._get_network = get_network
        self._catalog = DeploymentCatalog(context.deployment_directory)
        self.tasks = asyncio.TaskGroup()  # the caller enters it
        self._mailboxes: dict[int, _Mailbox] = {}
        self.StreamLoans = _CreditingReceiver(
            context,
            self.envelope_type,
            lambda: [
                NodeId(Role.ROUTER, router) for router in range(get_network().topology.router_count)
            ],
            self._open_stream,
        )

    def add_to_server(self, server: grpc.aio.Server) -> None:
        handler = grpc.stream_stream_rpc_method_handler(
            self.StreamLoans,
            self.envelope_type.FromString,
            shares_pb2.ShareCredit.SerializeToString,
        )
        service = grpc.method_handlers_generic_handler(_SERVICE_NAME, {"StreamLoans": handler})
        server.add_generic_rpc_handlers([service])

    def send_message(self, receiver: int, message: ShareMessage) -> None:
        if receiver not in self._mailboxes:
            self._mailboxes[receiver] = _Mailbox()
            self.tasks.create_task(self._serve_mailbox(receiver))
        mailbox = self._mailboxes[receiver]
        if mailbox.compute_retry_delay() > REOPEN_DELAY_S:
            mailbox.is_reopen_due.set()
        mailbox.messages[type(message)], mailbox.filled_at_s = message, time.monotonic()
        mailbox.has_messages.set()

    async def _generate_envelopes(self, mailbox: "_Mailbox") -> AsyncGenerator[bytes]:
        encoder = ShareEncoder()
        while await mailbox.has_messages.wait():
            message = mailbox.take_message()
            envelope = self._build_envelope(message, encoder.encode_message(message))
            yield envelope.SerializeToString()

    def _build_envelope(self, message: ShareMessage, content: bytes) -> Message:
        return shares_pb2.ShareEnvelope(message=content)

    def _open_stream(self, sender: int) -> AbstractContextManager[Callable[[Any], None]]:
        if mailbox := self._mailboxes.get(sender):
            mailbox.is_reopen_due.set()  # A router that has returned awaits the reply.
        return nullcontext(partial(self._open_envelope, sender, ShareDecoder()))

    def _open_envelope(self, sender: int, decoder: ShareDecoder, envelope: Any) -> None:
        network, router = self._get_network(), self._context.node.index
        message = decoder.decode_message(envelope.message)
        if sender < network.topology.router_count:
            check_share_message(message, network, sender, router)
            self._deliver_message(message, envelope)

    def _deliver_message(self, message: ShareMessage, envelope: Any) -> None:
        self.receive_message(message)

    async def _serve_mailbox(self, receiver: int) -> None:
        node = NodeId(Role.ROUTER, receiver)
        await self._reload_address(node)
        if str(node) not in self._context.connector.inventory.entries:
            del self._mailboxes[receiver]  # The router is fetching the address from a mirror.
            return
        mailbox = self._mailboxes[receiver]
        metadata = ((SENDER_METADATA_KEY, str(self._context.node)),)
        header = CallHeader(f"/{_SERVICE_NAME}/StreamLoans", metadata)
        while time.monotonic() < mailbox.filled_at_s + RETRY_TIMEOUT_S:
            mailbox.is_reopen_due.clear()
            source = partial(self._generate_envelopes, mailbox)
            await self._context.open_channel(node).send_stream(header, source)
            await wait_for_event(mailbox.is_reopen_due, mailbox.compute_retry_delay())
            await self._reload_address(node)
        del self._mailboxes[receiver]

    async def _reload_address(self, node: NodeId) -> None:
        if self._catalog.is_added_router(node):
            self._context = await asyncio.to_thread(self._context.reload_inventory)


class _Mailbox:
    def __init__(self) -> None:
        self.messages: dict[type, ShareMessage] = {}
        self.has_messages = asyncio.Event()
        self.is_reopen_due = asyncio.Event()
        self.filled_at_s = 0.0  # on the monotonic clock

    def compute_retry_delay(self) -> float:
        return max(RETRY_DELAY_FRACTION * (time.monotonic() - self.filled_at_s), REOPEN_DELAY_S)

    def take_message(self) -> ShareMessage:
        message = self.messages.pop(next(iter(self.messages)))
        if not self.messages:
            self.has_messages.clear()
        return message


class _CreditingReceiver(StreamReceiver):
    """Only gRPC needs credits. With frames, the socket's buffers bound a sender's backlog."""

    async def __call__(self, messages: AsyncIterator[Message], call: Call) -> Any:
        async def read_envelopes() -> AsyncIterator[Message]:
            counts = itertools.count(1)
            async for envelope in messages:
                yield envelope
                del envelope  # It would otherwise stay in memory until the next one arrives.
                if next(counts) % ENVELOPES_PER_CREDIT == 0:
                    await call.write(shares_pb2.ShareCredit())

        await super().__call__(read_envelopes(), call)
