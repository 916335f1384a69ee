"""A router process in an emulated network.

It adds three things to ``RouterService``: the streams of traffic, the scenario's share faults, and
the causal context on each control message that lets one headend's traffic replace another's.
"""

import asyncio
import math
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import contextmanager
from typing import Any, TypeVar

import numpy as np
from google.protobuf.unknown_fields import UnknownFieldSet

from geltrun.clock import node_clock
from geltrun.lab.dataplane.emulated import EmulatedDataPlane
from geltrun.lab.emulator.share_faults import apply_share_faults
from geltrun.model.arrays import BoolArray
from geltrun.model.intent import IntentKind
from geltrun.model.messages import LinkStateUpdate
from geltrun.model.node import NodeId, Role
from geltrun.model.scenario import FaultKind
from geltrun.model.shares import ShareMessage, SliceClaims
from geltrun.node.causal_context import (
    CONTEXT_ENTRY,
    CONTEXT_METADATA_KEY,
    get_causal_context,
)
from geltrun.node.context import Call, NodeContext
from geltrun.node.transport import OPERATOR
from geltrun.protocols.rpc.forwarding_messages import decode_link_state, encode_link_state
from geltrun.protocols.rpc.generated import control_pb2, forwarding_pb2, operations_pb2
from geltrun.protocols.rpc.packed_arrays import INT64, pack_array, unpack_array
from geltrun.protocols.rpc.share_streams import ShareTransport
from geltrun.protocols.rpc.streams import ForwardingClient
from geltrun.router.adjacency import Adjacency
from geltrun.router.data_plane import DataPlaneListener
from geltrun.router.service import RouterService
from geltrun.storage.selection import DeploymentCatalog

DRAIN_KINDS = IntentKind.LINK_DRAIN, IntentKind.SITE_DRAIN, IntentKind.ROUTER_DRAIN

Reply = TypeVar("Reply")


class EmulatedRouterService(RouterService):
    _data_plane: EmulatedDataPlane

    def __init__(self, context: NodeContext, locked_at_monotonic_s: float = math.inf) -> None:
        is_added = DeploymentCatalog(context.deployment_directory).is_added_router(context.node)
        data_plane_type = _AddedSiteDataPlane if is_added else EmulatedDataPlane
        super().__init__(context, locked_at_monotonic_s, data_plane_type)
        self.StreamFlows = self._data_plane.flow_receiver
        self.StreamConditions = self._data_plane.condition_receiver

    async def SendRequest(  # noqa: N802 (gRPC dictates the name)
        self, message: control_pb2.RouterRequest, call: Call
    ) -> control_pb2.RouterReply:
        await self._context.authorize(call, [self._controller])
        config = self._data_plane.config
        # A rogue controller must not hide the flows of other slices.
        self._merge_causal_context(call, config.network.router_slice == config.slice_index)
        return self._attach_generation(await super().SendRequest(message, call), call)

    async def GetOperationalState(  # noqa: N802 (gRPC dictates the name)
        self, message: object, call: Call
    ) -> operations_pb2.OperationalState:
        return self._attach_generation(await super().GetOperationalState(message, call), call)

    async def WriteIntent(  # noqa: N802 (gRPC dictates the name)
        self, message: operations_pb2.IntentWrite, call: Call
    ) -> operations_pb2.OperationalState:
        await self._context.authorize(call, [OPERATOR])
        self._merge_causal_context(call, is_trusted=True)
        has_drain = any(record.kind in DRAIN_KINDS for record in message.records)
        self._data_plane.forwarder.record_command(has_drain, node_clock.read_time())
        return self._attach_generation(await super().WriteIntent(message, call), call)

    async def ExchangeLinkState(  # noqa: N802 (gRPC dictates the name)
        self, message: forwarding_pb2.LinkStateUpdate, call: Call
    ) -> forwarding_pb2.LinkStateUpdate:
        return self._append_vector_clock(await super().ExchangeLinkState(message, call))

    async def WatchIngress(  # noqa: N802 (gRPC dictates the name)
        self, _: object, call: Call
    ) -> AsyncIterator[forwarding_pb2.IngressAnnouncement]:
        await self._context.authorize(call, [NodeId(Role.REPLAYER, self._controller.index)])
        async for report in self._data_plane.watch_ingress_state():
            yield forwarding_pb2.IngressAnnouncement(
                state=report.state, lost_siblings=report.lost_siblings
            )

    def _merge_causal_context(self, call: Call, is_trusted: BoolArray | bool) -> None:
        """Merge the entries of the routers with ``is_trusted[router]``."""
        content = get_causal_context(call.invocation_metadata())
        entries = np.frombuffer(content, CONTEXT_ENTRY, len(content) // CONTEXT_ENTRY.itemsize)
        vector_clock = np.zeros(self._data_plane.config.network.topology.router_count, np.int64)
        entries = entries[entries["site"] < len(vector_clock)]
        vector_clock[entries["site"]] = entries["generation"]
        self._data_plane.forwarder.merge_vector_clock(vector_clock * is_trusted)

    def _attach_generation(self, reply: Reply, call: Call) -> Reply:
        data_plane = self._data_plane
        entry = np.array((data_plane.config.router, data_plane.forwarder.generation), CONTEXT_ENTRY)
        call.set_trailing_metadata(((CONTEXT_METADATA_KEY, entry.tobytes()),))
        return reply

    def _build_share_transport(self) -> ShareTransport:
        return _EmulatedShareTransport(self._data_plane)

    @contextmanager
    def _open_link_state(
        self, neighbour: int
    ) -> Iterator[Callable[[forwarding_pb2.LinkStateUpdate], None]]:
        def handle_update(message: forwarding_pb2.LinkStateUpdate) -> None:
            if _can_move_capacity(message):
                self._merge_vector_clock(message)
            handle_link_state(message)

        with super()._open_link_state(neighbour) as handle_link_state:
            yield handle_update

    def _encode_link_state(self, update: LinkStateUpdate) -> forwarding_pb2.LinkStateUpdate:
        message = encode_link_state(update)
        return self._append_vector_clock(message) if _can_move_capacity(message) else message

    def _decode_response(self, message: forwarding_pb2.LinkStateUpdate) -> LinkStateUpdate:
        """The flows from before a neighbour's pause must be retired before its bundle is up."""
        self._merge_vector_clock(message)
        return decode_link_state(message)

    def _append_vector_clock(
        self, message: forwarding_pb2.LinkStateUpdate
    ) -> forwarding_pb2.LinkStateUpdate:
        vector_clock = pack_array(self._data_plane.forwarder.get_vector_clock(), INT64)
        suffix = forwarding_pb2.EmulatedLinkState(vector_clock=vector_clock)
        message.MergeFromString(suffix.SerializeToString())
        return message

    def _merge_vector_clock(self, message: forwarding_pb2.LinkStateUpdate) -> None:
        suffix = forwarding_pb2.EmulatedLinkState()
        fields: Any = UnknownFieldSet(message)  # Parsing it again would copy every advertisement.
        for field in fields:
            if field.field_number == suffix.VECTOR_CLOCK_FIELD_NUMBER and type(field.data) is bytes:
                suffix.vector_clock = field.data
        self._data_plane.forwarder.merge_vector_clock(unpack_array(suffix, "vector_clock", INT64))

    async def _run_streams(self, adjacency: Adjacency, client: ForwardingClient) -> None:
        client.encode_link_state = self._encode_link_state
        client.decode_response = self._decode_response
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(adjacency.run_streams(client))
            tasks.create_task(self._data_plane.stream_flows(adjacency.neighbour, client))


def _can_move_capacity(message: forwarding_pb2.LinkStateUpdate) -> bool:
    records = message.loan_revocations or message.share_records or message.intent
    return bool(message.response_id or records)


class _AddedSiteDataPlane(EmulatedDataPlane):
    """No replayer serves a router that a migration has added, so it has no traffic or faults."""

    async def run(self, listener: DataPlaneListener) -> None:
        listener.set_conditions(self.conditions.offered_gbps, self.conditions.down_links)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(super().run(listener))
            while True:
                listener.receive_reading(self.conditions.offered_gbps)
                await asyncio.sleep(self.context.settings.share_reading_interval_s)


class _EmulatedShareTransport(ShareTransport):
    envelope_type = forwarding_pb2.EmulatedShareEnvelope

    def __init__(self, data_plane: EmulatedDataPlane) -> None:
        super().__init__(data_plane.context, lambda: data_plane.config.network)
        self._data_plane = data_plane

    def send_message(self, receiver: int, message: ShareMessage) -> None:
        faults = self._data_plane.conditions.share_faults
        if passed := apply_share_faults(message, message.sender, faults, self._get_network()):
            super().send_message(receiver, passed)

    def _build_envelope(
        self, message: ShareMessage, content: bytes
    ) -> forwarding_pb2.EmulatedShareEnvelope:
        envelope = forwarding_pb2.EmulatedShareEnvelope(message=content)
        if not isinstance(message, SliceClaims):  # Those move no capacity.
            envelope.vector_clock = pack_array(self._data_plane.forwarder.get_vector_clock(), INT64)
        return envelope

    def _deliver_message(
        self, message: ShareMessage, envelope: forwarding_pb2.EmulatedShareEnvelope
    ) -> None:
        if envelope.vector_clock:
            vector_clock = unpack_array(envelope, "vector_clock", INT64)
            self._data_plane.forwarder.merge_vector_clock(vector_clock)
        if FaultKind.SHARE_OUTAGE not in self._data_plane.conditions.share_faults:
            self.receive_message(message)
