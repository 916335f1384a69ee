"""The fluid data plane of a router process: a forwarder, its streams and its timer."""

import asyncio
import math
from collections import defaultdict
from collections.abc import AsyncGenerator, AsyncIterator, Collection, Sequence
from contextlib import suppress
from dataclasses import replace

import numpy as np

from geltrun.clock import node_clock
from geltrun.lab.dataplane.forwarder import Forwarder
from geltrun.lab.emulator.share_faults import apply_share_faults
from geltrun.model.arrays import FloatArray, resize_with_zeros
from geltrun.model.deployment import RouterConfig
from geltrun.model.errors import InputError
from geltrun.model.flows import CONTEXT_ENTRY, FlowUpdate, SiteConditions
from geltrun.model.link_state import select_own_links
from geltrun.model.messages import RouterState, RouterStatus
from geltrun.model.node import NodeId, Role
from geltrun.model.plan import Allowance, PolicyTable
from geltrun.model.shares import ShareMessage
from geltrun.node.context import Call, NodeContext
from geltrun.protocols.rpc.forwarding_messages import decode_conditions, decode_flow_update
from geltrun.protocols.rpc.generated import forwarding_pb2
from geltrun.protocols.rpc.streams import ForwardingClient, authorize_sender, consume_stream
from geltrun.router.data_plane import DataPlane, DataPlaneListener

# ruff: noqa: N802 (gRPC dictates the method names)

MAX_SCHEDULED_CONDITIONS = 8


class EmulatedDataPlane(DataPlane):
    """Also serves ``StreamFlows`` and ``StreamConditions`` of ``forwarding.proto``."""

    def __init__(self, context: NodeContext, config: RouterConfig) -> None:
        super().__init__(context, config)
        self._forwarder = Forwarder(
            config, context.settings, context.event_log.append, node_clock.read_time()
        )
        self._topology = config.network.topology
        self._expires_at_s = math.inf
        self._scheduled_conditions: dict[float, SiteConditions] = {}  # by effective_at_s
        self._conditions = SiteConditions(-math.inf, np.zeros(self._topology.site_count), ())
        # Only the latest update is kept, so a slow or paused neighbour takes bounded memory.
        self._flow_updates: dict[int, FlowUpdate] = {}  # by neighbour
        self._flows_changed = defaultdict[int, asyncio.Event](asyncio.Event)
        # A restarted neighbour can open a stream before the keepalive has ended its previous one.
        self._latest_flow_call: dict[NodeId, Call] = {}
        self._wake_at_s = self._reading_at_s = -math.inf
        self._deadline_moved = asyncio.Event()

    async def run(self, listener: DataPlaneListener) -> None:
        while True:
            now_s = node_clock.read_time()
            for effective_at_s in sorted(self._scheduled_conditions):
                if effective_at_s <= now_s:
                    self._conditions = conditions = self._scheduled_conditions.pop(effective_at_s)
                    listener.set_conditions(conditions.offered_gbps, conditions.down_links)
            reading = self._conditions.get_reading(now_s)
            if reading and reading.arrives_at_s != self._reading_at_s:
                self._reading_at_s = reading.arrives_at_s
                listener.receive_reading(reading.rate_gbps)
            self._update_ingress(now_s)
            for neighbour, update in self._forwarder.advance(node_clock.read_time()).items():
                self._flow_updates[neighbour] = update
                self._flows_changed[neighbour].set()
            self._wake_at_s = self._get_next_deadline()
            self._deadline_moved.clear()
            with suppress(TimeoutError):
                async with asyncio.timeout(self._wake_at_s - node_clock.read_time()):
                    await self._deadline_moved.wait()

    async def run_adjacency(self, neighbour: int, client: ForwardingClient) -> None:
        async def generate_updates() -> AsyncGenerator[FlowUpdate]:
            while True:
                self._flows_changed[neighbour].clear()
                if neighbour in self._flow_updates:
                    yield self._flow_updates[neighbour]
                await self._flows_changed[neighbour].wait()

        await client.stream_flows(generate_updates)

    def set_config(self, config: RouterConfig, now_s: float) -> None:
        def resize_conditions(conditions: SiteConditions) -> SiteConditions:
            return replace(
                conditions,
                offered_gbps=resize_with_zeros(conditions.offered_gbps, topology.site_count),
                down_links=tuple(select_own_links(topology, config.site, conditions.down_links)),
            )

        self.config, topology = config, config.network.topology
        self._topology = topology
        self._conditions = resize_conditions(self._conditions)
        scheduled = self._scheduled_conditions.items()
        self._scheduled_conditions = {time_s: resize_conditions(each) for time_s, each in scheduled}
        self._forwarder.set_config(config, now_s)
        for neighbour in self._flow_updates.keys() - self._forwarder.neighbours:
            del self._flow_updates[neighbour]
        self._reschedule_timer()

    def set_policies(self, policies: PolicyTable, expires_at_s: float, now_s: float) -> None:
        self.policies, self._expires_at_s = policies, expires_at_s
        self._update_ingress(now_s)
        # The event loop's timer follows neither a suspend nor a correction of the clock.
        if not now_s < self._wake_at_s <= self._forwarder.get_next_deadline():
            self._deadline_moved.set()

    def set_policer_share(self, policer_share: FloatArray, now_s: float) -> None:
        self._forwarder.set_policer_share(policer_share, now_s)
        self._reschedule_timer()

    def set_down_links(self, own_down_links: Collection[int], now_s: float) -> None:
        self._forwarder.set_down_links(own_down_links, now_s)
        self._reschedule_timer()

    def expedite_repair(self, failed_links: Collection[int], now_s: float) -> None:
        self._forwarder.expedite_repair(failed_links, now_s)
        self._reschedule_timer()

    def filter_share_message(self, message: ShareMessage) -> ShareMessage | None:
        faults = self._conditions.share_faults
        return apply_share_faults(message, self.config.site, faults, self.config.network)

    def get_causal_context(self, sites: Sequence[int] | None = None) -> bytes:
        entries = np.empty(self._topology.site_count, CONTEXT_ENTRY)
        entries["site"] = np.arange(len(entries))
        entries["generation"] = self._forwarder.get_vector_clock()
        return (entries if sites is None else entries[list(sites)]).tobytes()

    def merge_causal_context(self, token: bytes, sites: Sequence[int] | None = None) -> None:
        entries = np.frombuffer(token, CONTEXT_ENTRY, len(token) // CONTEXT_ENTRY.itemsize)
        if sites is not None:
            entries = entries[np.isin(entries["site"], sites)]
        self._forwarder.merge_generations(entries["site"], entries["generation"])

    def read_state(self, status: RouterStatus, allowance: Allowance, now_s: float) -> RouterState:
        forwarder = self._forwarder
        return replace(
            super().read_state(status, allowance, now_s),
            offered_gbps=self._conditions.offered_gbps,
            offered_byte_count=forwarder.offered.read_counts(now_s),
            admitted_byte_count=forwarder.admitted.read_counts(now_s),
            capacity_gbps=forwarder.reading.capacity_gbps,
            slice_load_gbps=forwarder.reading.slice_load_gbps,
            policer_drop_gbps=forwarder.reading.policer_drop_gbps,
            sent_byte_count=forwarder.transmitted.read_counts(now_s),
            dropped_byte_count=forwarder.dropped.read_counts(now_s),
            delivered_gbps=forwarder.reading.delivered_gbps,
        )

    def schedule_conditions(self, conditions: SiteConditions) -> None:
        # After a reconnection the replayer repeats itself.
        if conditions.effective_at_s <= self._conditions.effective_at_s:
            return
        scheduled = self._scheduled_conditions
        scheduled[conditions.effective_at_s] = conditions
        self._reschedule_timer()
        if len(scheduled) > MAX_SCHEDULED_CONDITIONS:
            last = scheduled.pop(max(scheduled))
            raise InputError(
                f"{MAX_SCHEDULED_CONDITIONS} conditions are scheduled before "
                f"effective_at_s {last.effective_at_s}"
            )

    async def StreamFlows(
        self, messages: AsyncIterator[forwarding_pb2.FlowUpdate], call: Call
    ) -> forwarding_pb2.StreamSummary:
        def handle_update(message: forwarding_pb2.FlowUpdate) -> None:
            update = decode_flow_update(message, self._topology, self.config.site)
            self._latest_flow_call[sender] = call
            self._forwarder.receive_update(sender.index, update, node_clock.read_time())
            self._reschedule_timer()

        neighbours = [NodeId(Role.ROUTER, site) for site in self._forwarder.neighbours]
        sender = await authorize_sender(self.context, call, neighbours)
        try:
            return await consume_stream(messages, sender, handle_update)
        finally:
            if self._latest_flow_call.get(sender) is call:
                del self._latest_flow_call[sender]
                self._forwarder.withdraw_flows(sender.index, node_clock.read_time())
                self._reschedule_timer()

    async def StreamConditions(
        self, messages: AsyncIterator[forwarding_pb2.SiteConditions], call: Call
    ) -> forwarding_pb2.StreamSummary:
        def handle_conditions(message: forwarding_pb2.SiteConditions) -> None:
            self.schedule_conditions(decode_conditions(message, self._topology, self.config.site))

        replayer = NodeId(Role.REPLAYER, self.config.slice_index)
        sender = await authorize_sender(self.context, call, [replayer])
        return await consume_stream(messages, sender, handle_conditions)

    def _update_ingress(self, now_s: float) -> None:
        offered_gbps = self._conditions.offered_gbps
        self._forwarder.set_ingress(self.policies, offered_gbps, self._expires_at_s, now_s)

    def _get_next_deadline(self) -> float:
        arrivals_s = (each.arrives_at_s for each in self._conditions.readings)
        reading_at_s = next((each for each in arrivals_s if each > self._reading_at_s), math.inf)
        return min(self._forwarder.get_next_deadline(), reading_at_s, *self._scheduled_conditions)

    def _reschedule_timer(self) -> None:
        if self._get_next_deadline() < self._wake_at_s:
            self._deadline_moved.set()
