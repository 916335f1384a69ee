"""Carries a router's share messages: service ``Shares`` of ``shares.proto``, and its clients."""

import asyncio
import itertools
import logging
from collections.abc import AsyncGenerator, AsyncIterator, Callable
from contextlib import nullcontext, suppress
from functools import cache, partial
from typing import Any

import grpc
from google.protobuf.message import Message

from geltrun.model.codec import encode_value
from geltrun.model.deployment import Network
from geltrun.model.node import NodeId, Role
from geltrun.model.shares import ShareMessage
from geltrun.node.context import Call, NodeContext
from geltrun.protocols.rpc.generated import shares_pb2
from geltrun.protocols.rpc.share_messages import decode_share_message
from geltrun.protocols.rpc.streams import REOPEN_DELAY_S, SENDER_METADATA_KEY, StreamReceiver
from geltrun.protocols.rpc.unix_streams import run_unix_stream
from geltrun.storage.selection import DeploymentCatalog

# A connection is closed after this long without a message, or without progress.
IDLE_TIMEOUT_S = 60.0
ENVELOPES_PER_CREDIT = 3
_SERVICE_NAME = "geltrun.v1.Shares"

logger = logging.getLogger(__name__)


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
        self._last_message: ShareMessage | None = None
        self.StreamLoans = _CreditingReceiver(
            context,
            self.envelope_type,
            lambda: [
                NodeId(Role.ROUTER, site) for site in range(get_network().topology.router_count)
            ],
            lambda sender: nullcontext(partial(self._handle_envelope, sender)),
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
        if message is not self._last_message:  # It is encoded once for all of its receivers.
            self._last_message = message
            self._last_encoder = cache(partial(self._encode_envelope, message))
        self._mailboxes[receiver].encoders[type(message)] = self._last_encoder
        self._mailboxes[receiver].has_messages.set()

    def _encode_envelope(self, message: ShareMessage) -> bytes:
        return shares_pb2.ShareEnvelope(message=encode_value(message)).SerializeToString()

    def _handle_envelope(self, sender: int, envelope: Any) -> None:
        network, site = self._get_network(), self._context.node.index
        if sender < network.topology.router_count:
            self.receive_message(decode_share_message(envelope.message, network, sender, site))

    async def _serve_mailbox(self, receiver: int) -> None:
        node = NodeId(Role.ROUTER, receiver)
        if self._catalog.is_added_router(node):
            self._context = await asyncio.to_thread(self._context.reload_inventory)
        if str(node) not in self._context.connector.inventory.entries:
            del self._mailboxes[receiver]  # The router is fetching the address from a mirror.
            return
        mailbox = self._mailboxes[receiver]
        # An idle Unix socket costs no keepalives.
        while node in self._context.unix_peers and await run_unix_stream(
            self._context, node, "StreamLoans", mailbox.generate_envelopes
        ):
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
        start_call = channel.stream_stream(f"/{_SERVICE_NAME}/StreamLoans")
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
        self.encoders: dict[type, Callable[[], bytes]] = {}  # by message type
        self.has_messages = asyncio.Event()

    async def generate_envelopes(self) -> AsyncGenerator[bytes]:
        while await self.has_messages.wait():
            yield self.take_envelope()

    def take_envelope(self) -> bytes:
        encode_envelope = self.encoders.pop(next(iter(self.encoders)))
        if not self.encoders:
            self.has_messages.clear()
        return encode_envelope()


class _CreditingReceiver(StreamReceiver):
    """Only gRPC needs credits. The buffer of a Unix socket bounds a sender's backlog."""

    async def __call__(self, messages: AsyncIterator[Message], call: Call) -> Any:
        async def read_envelopes() -> AsyncIterator[Message]:
            counts = itertools.count(1)
            async for envelope in messages:
                yield envelope
                del envelope  # It would otherwise stay in memory until the next one arrives.
                if next(counts) % ENVELOPES_PER_CREDIT == 0:
                    await call.write(shares_pb2.ShareCredit())

        await super().__call__(read_envelopes(), call)
