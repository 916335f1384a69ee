"""Carries a router's share messages: service ``Shares`` of ``shares.proto``, and its clients."""

import asyncio
import itertools
import logging
from collections.abc import AsyncGenerator, AsyncIterator, Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property

import grpc

from geltrun.model.codec import encode_value
from geltrun.model.deployment import Network
from geltrun.model.node import NodeId, Role
from geltrun.model.shares import ShareMessage
from geltrun.node.context import Call, NodeContext
from geltrun.protocols.rpc.generated import shares_pb2, shares_pb2_grpc
from geltrun.protocols.rpc.share_messages import decode_share_message
from geltrun.protocols.rpc.streams import (
    REOPEN_DELAY_S,
    SENDER_METADATA_KEY,
    authorize_sender,
    consume_stream,
)
from geltrun.protocols.rpc.unix_streams import run_unix_stream

# A connection is closed after this long without a message, or without progress.
IDLE_TIMEOUT_S = 60.0
ENVELOPES_PER_CREDIT = 3
_METHOD_PATH = "/geltrun.v1.Shares/StreamLoans"

logger = logging.getLogger(__name__)


@dataclass
class _Envelope:
    message: ShareMessage
    causal_context: bytes

    @cached_property
    def content(self) -> bytes:
        """Serialized once, however many receivers it has."""
        return shares_pb2.ShareEnvelope(
            message=encode_value(self.message), causal_context=self.causal_context
        ).SerializeToString()


class ShareSender:
    """Keeps the newest unsent message of each type for each receiver, and connects on demand."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self.tasks = asyncio.TaskGroup()  # the caller enters it
        self._mailboxes: dict[int, _Mailbox] = {}
        self._last_envelope: _Envelope | None = None

    def send_message(self, receiver: int, message: ShareMessage, causal_context: bytes) -> None:
        if receiver not in self._mailboxes:
            self._mailboxes[receiver] = _Mailbox()
            self.tasks.create_task(self._serve_mailbox(receiver))
        envelope = self._last_envelope
        if not (
            envelope and envelope.message is message and envelope.causal_context == causal_context
        ):
            envelope = self._last_envelope = _Envelope(message, causal_context)
        self._mailboxes[receiver].envelopes[type(message)] = envelope
        self._mailboxes[receiver].has_messages.set()

    async def _serve_mailbox(self, receiver: int) -> None:
        node = NodeId(Role.ROUTER, receiver)
        if str(node) not in self._context.connector.inventory.entries:
            self._context = self._context.reload_inventory()
        mailbox = self._mailboxes[receiver]
        while node in self._context.unix_peers:  # An idle Unix socket costs no keepalives.
            await run_unix_stream(self._context, node, "StreamLoans", mailbox.generate_envelopes)
            await asyncio.sleep(REOPEN_DELAY_S)
        async with self._context.open_channel(node) as channel:
            with suppress(TimeoutError):
                while True:
                    await self._run_stream(channel, mailbox)
                    await asyncio.sleep(REOPEN_DELAY_S)
            del self._mailboxes[receiver]

    async def _run_stream(self, channel: grpc.aio.Channel, mailbox: "_Mailbox") -> None:
        metadata = ((SENDER_METADATA_KEY, str(self._context.node)),)
        start_call: grpc.aio.StreamStreamMultiCallable[bytes, bytes]
        start_call = channel.stream_stream(_METHOD_PATH)
        call = start_call(metadata=metadata, wait_for_ready=True)
        try:
            for sent_count in itertools.count():
                async with asyncio.timeout(IDLE_TIMEOUT_S):
                    await call.wait_for_connection()
                    if sent_count > ENVELOPES_PER_CREDIT and sent_count % ENVELOPES_PER_CREDIT == 0:
                        await call.read()
                    await mailbox.has_messages.wait()
                    if call.done():
                        return
                    await call.write(mailbox.take_envelope())
        except (grpc.aio.AioRpcError, asyncio.InvalidStateError) as error:
            logger.debug("a share stream ended: %s", error)
        finally:
            call.cancel()


class _Mailbox:
    def __init__(self) -> None:
        self.envelopes: dict[type, _Envelope] = {}
        self.has_messages = asyncio.Event()

    async def generate_envelopes(self) -> AsyncGenerator[bytes]:
        while await self.has_messages.wait():
            yield self.take_envelope()

    def take_envelope(self) -> bytes:
        envelope = self.envelopes.pop(next(iter(self.envelopes)))
        if not self.envelopes:
            self.has_messages.clear()
        return envelope.content


class ShareService:
    def __init__(
        self,
        context: NodeContext,
        get_network: Callable[[], Network],
        receive_message: Callable[[ShareMessage, bytes], None],
    ) -> None:
        self._context = context
        self._get_network = get_network
        self._receive_message = receive_message

    def add_to_server(self, server: grpc.aio.Server) -> None:
        shares_pb2_grpc.add_SharesServicer_to_server(self, server)

    async def StreamLoans(  # noqa: N802 (gRPC dictates the name)
        self, envelopes: AsyncIterator[shares_pb2.ShareEnvelope], call: Call
    ) -> None:
        def handle_envelope(envelope: shares_pb2.ShareEnvelope) -> None:
            network, site = self._get_network(), self._context.node.index
            if sender.index < network.topology.site_count:
                message = decode_share_message(envelope.message, network, sender.index, site)
                self._receive_message(message, envelope.causal_context)

        async def read_envelopes() -> AsyncIterator[shares_pb2.ShareEnvelope]:
            counts = itertools.count(1)
            async for envelope in envelopes:
                yield envelope
                del envelope  # It would otherwise stay in memory until the next one arrives.
                if next(counts) % ENVELOPES_PER_CREDIT == 0:
                    await call.write(shares_pb2.ShareCredit())

        site_count = self._get_network().topology.site_count
        sender = await authorize_sender(
            self._context, call, [NodeId(Role.ROUTER, site) for site in range(site_count)]
        )
        await consume_stream(read_envelopes(), sender, handle_envelope)
