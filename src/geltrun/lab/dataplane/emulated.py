"""The fluid data plane of a router process: a forwarder, its streams and its timer."""

import asyncio
import math
from collections import defaultdict, deque
from collections.abc import AsyncGenerator, Callable, Collection, Iterator
from contextlib import contextmanager, nullcontext
from dataclasses import replace

import numpy as np

from geltrun.clock import node_clock
from geltrun.lab.dataplane.forwarder import Forwarder
from geltrun.model.arrays import FloatArray, resize_with_zeros
from geltrun.model.deployment import RouterConfig
from geltrun.model.device import Measurements
from geltrun.model.errors import InputError
from geltrun.model.events import ConditionsApplied
from geltrun.model.flows import FlowUpdate, SiteConditions, TrafficReading
from geltrun.model.ingress import IngressReport, IngressState
from geltrun.model.link_state import select_own_links
from geltrun.model.node import NodeId, Role
from geltrun.model.plan import PolicyTable
from geltrun.model.topology import Topology
from geltrun.node.context import NodeContext
from geltrun.node.timer import DeadlineTimer
from geltrun.protocols.rpc.forwarding_messages import decode_conditions, decode_flow_update
from geltrun.protocols.rpc.generated import forwarding_pb2
from geltrun.protocols.rpc.streams import ForwardingClient, StreamReceiver
from geltrun.router.data_plane import DataPlane, DataPlaneListener
from geltrun.router.pauses import MIN_PAUSE_S

# This only bounds the memory. A replayer paces conditions by its own clock, which may be ahead, and
# each router of the site that returns or fails adds one.
MAX_SCHEDULED_CONDITIONS = 256
MAX_PAST_CONDITIONS = 8
COUNTER_RENEWAL_INTERVAL_S = MIN_PAUSE_S / 3


def find_lost_siblings(
    topology: Topology, router: int, down_links: Collection[int]
) -> frozenset[int]:
    """Return those that no live path leads to. A link between two paused routers stays up."""
    siblings = set(topology.find_site_routers(topology.router_site[router])) - {router}
    if not (siblings and down_links):
        return frozenset()
    is_live = topology.find_connecting_arcs(topology.select_known_links(down_links))
    siblings.difference_update(topology.arc_head[is_live & (topology.arc_tail == router)].tolist())
    if not siblings:  # Most are neighbours, which saves the search.
        return frozenset()
    is_reachable = topology.find_reachable_routers([router], is_live)
    return frozenset(each for each in siblings if not is_reachable[each])


class EmulatedDataPlane(DataPlane):
    is_emulated = True
    first_report_timeout_s = math.inf  # Its replayer reports once it runs.

    def __init__(self, context: NodeContext, config: RouterConfig) -> None:
        super().__init__(context, config)
        self.forwarder = Forwarder(
            config, context.settings, context.event_log.append, node_clock.read_time()
        )
        self._topology = config.network.topology
        self._expires_at_s = math.inf
        self._scheduled_conditions: dict[float, SiteConditions] = {}  # by effective_at_s
        self.conditions = SiteConditions(-math.inf, np.zeros(self._topology.site_count), ())
        self._past_conditions = deque[SiteConditions](maxlen=MAX_PAST_CONDITIONS)
        # Only the latest update is kept, so a slow or paused neighbour takes bounded memory.
        self._flow_updates: dict[int, FlowUpdate] = {}  # by neighbour
        self._flows_changed = defaultdict[int, asyncio.Event](asyncio.Event)
        # A restarted neighbour can open a stream before the keepalive has ended its previous one.
        self._latest_flow_handlers: dict[int, object] = {}  # by neighbour
        self._reading_at_s = -math.inf
        self._short_readings: list[TrafficReading] = []  # of the conditions, until they arrive
        self._timer = DeadlineTimer()
        self._counters_renewed_at_s = -math.inf
        self._ingress_report = IngressReport(IngressState.UNREADY)
        self._ingress_changed = asyncio.Event()
        self.flow_receiver = StreamReceiver(
            context,
            forwarding_pb2.FlowUpdate,
            lambda: [NodeId(Role.ROUTER, router) for router in self.forwarder.neighbours],
            self._open_flow_handler,
        )
        self.condition_receiver = StreamReceiver(
            context,
            forwarding_pb2.SiteConditions,
            lambda: [NodeId(Role.REPLAYER, config.slice_index)],
            lambda _: nullcontext(self._handle_conditions),
        )

    async def run(self, listener: DataPlaneListener) -> None:
        log = self.context.event_log.append
        log(ConditionsApplied(node_clock.read_time(), self.conditions.effective_at_s))
        while True:
            self._renew_counters(now_s := node_clock.read_time())
            if self.conditions.effective_at_s > now_s:
                self._reschedule_conditions()
            for effective_at_s in sorted(self._scheduled_conditions):
                if effective_at_s <= now_s:
                    self.conditions = conditions = self._scheduled_conditions.pop(effective_at_s)
                    log(ConditionsApplied(now_s, effective_at_s))
                    self._past_conditions.append(conditions)
                    self._short_readings = list(conditions.short_readings)
                    listener.set_conditions(conditions.offered_gbps, conditions.down_links)
            reading = self.conditions.get_reading(now_s)
            if reading and reading.arrives_at_s != self._reading_at_s:
                self._reading_at_s = reading.arrives_at_s
                listener.receive_reading(reading.rate_gbps)
            while self._short_readings and self._short_readings[0].arrives_at_s <= now_s:
                listener.receive_short_reading(self._short_readings.pop(0))
            self._update_ingress(now_s)
            for neighbour, update in self.forwarder.advance(node_clock.read_time()).items():
                self._flow_updates[neighbour] = update
                self._flows_changed[neighbour].set()
            await self._timer.wait_until(self._get_wake_time())

    async def stream_flows(self, neighbour: int, client: ForwardingClient) -> None:
        async def generate_updates() -> AsyncGenerator[FlowUpdate]:
            while True:
                self._flows_changed[neighbour].clear()
                if neighbour in self._flow_updates:
                    yield self._flow_updates[neighbour]
                await self._flows_changed[neighbour].wait()

        await client.stream_flows(generate_updates)

    async def watch_ingress_state(self) -> AsyncGenerator[IngressReport]:
        while True:
            is_changed = self._ingress_changed
            yield self._ingress_report
            await is_changed.wait()

    def set_ingress_state(self, state: IngressState, now_s: float) -> None:
        self._set_ingress_report(replace(self._ingress_report, state=state))

    def set_config(self, config: RouterConfig, now_s: float) -> None:
        def resize_conditions(conditions: SiteConditions) -> SiteConditions:
            return replace(
                conditions,
                offered_gbps=resize_with_zeros(conditions.offered_gbps, topology.site_count),
                down_links=tuple(select_own_links(topology, config.router, conditions.down_links)),
            )

        self.config, topology = config, config.network.topology
        self._topology = topology
        self.conditions = resize_conditions(self.conditions)
        self._past_conditions = deque(
            map(resize_conditions, self._past_conditions), MAX_PAST_CONDITIONS
        )
        scheduled = self._scheduled_conditions.items()
        self._scheduled_conditions = {time_s: resize_conditions(each) for time_s, each in scheduled}
        self.forwarder.set_config(config, now_s)
        for neighbour in self._flow_updates.keys() - self.forwarder.neighbours:
            del self._flow_updates[neighbour]
        self._reschedule_timer()

    def set_policies(self, policies: PolicyTable, expires_at_s: float, now_s: float) -> None:
        self.policies, self._expires_at_s = policies, expires_at_s
        self._update_ingress(now_s)
        # The event loop's timer follows neither a suspend nor a correction of the clock.
        if self.conditions.effective_at_s > now_s:
            self._timer.set_deadline(-math.inf)
        elif abs(now_s - self._counters_renewed_at_s) >= COUNTER_RENEWAL_INTERVAL_S:
            self._renew_counters(now_s)  # The router is awake anyway, so this spares it a wake-up.
            self._timer.set_deadline(self._get_wake_time())
        elif not now_s < self._timer.deadline_s <= self.forwarder.get_next_deadline():
            self._timer.set_deadline(min(self._timer.deadline_s, self._get_next_deadline()))

    def set_policer_share(self, policer_share: FloatArray, now_s: float) -> None:
        self.forwarder.set_policer_share(policer_share, now_s)
        self._reschedule_timer()

    def set_down_links(self, own_down_links: Collection[int], now_s: float) -> None:
        self.forwarder.set_down_links(own_down_links, now_s)
        self._reschedule_timer()

    def set_link_state(self, down_links: Collection[int], now_s: float) -> None:
        self.forwarder.set_link_state(down_links, now_s)
        lost = find_lost_siblings(self._topology, self.config.router, down_links)
        self._set_ingress_report(replace(self._ingress_report, lost_siblings=lost))
        self._reschedule_timer()

    def expedite_repair(self, failed_links: Collection[int], now_s: float) -> None:
        self.forwarder.expedite_repair(failed_links, now_s)
        self._reschedule_timer()

    def get_measurements(self, now_s: float) -> Measurements:
        forwarder = self.forwarder
        return Measurements(
            offered_gbps=self.conditions.offered_gbps,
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
        if conditions.effective_at_s <= self.conditions.effective_at_s:
            return
        scheduled = self._scheduled_conditions
        scheduled[conditions.effective_at_s] = conditions
        self._timer.limit_deadline(conditions.effective_at_s)
        if len(scheduled) > MAX_SCHEDULED_CONDITIONS:
            last = scheduled.pop(max(scheduled))
            raise InputError(
                f"{MAX_SCHEDULED_CONDITIONS} conditions are scheduled before "
                f"effective_at_s {last.effective_at_s}"
            )

    @contextmanager
    def _open_flow_handler(
        self, neighbour: int
    ) -> Iterator[Callable[[forwarding_pb2.FlowUpdate], None]]:
        def handle_update(message: forwarding_pb2.FlowUpdate) -> None:
            update = decode_flow_update(message, self._topology)
            self._latest_flow_handlers[neighbour] = handle_update
            self.forwarder.receive_update(neighbour, update, node_clock.read_time())
            self._reschedule_timer()

        try:
            yield handle_update
        finally:
            if self._latest_flow_handlers.get(neighbour) is handle_update:
                self.forwarder.withdraw_flows(neighbour, node_clock.read_time())
                self._reschedule_timer()

    def _set_ingress_report(self, report: IngressReport) -> None:
        if report != self._ingress_report:
            self._ingress_changed.set()
            self._ingress_report, self._ingress_changed = report, asyncio.Event()

    def _handle_conditions(self, message: forwarding_pb2.SiteConditions) -> None:
        self.schedule_conditions(decode_conditions(message, self._topology, self.config.router))

    def _reschedule_conditions(self) -> None:
        """The clock has stepped back, so the conditions took effect too early."""
        past, now_s = self._past_conditions, node_clock.read_time()
        due_times_s = (each.effective_at_s for each in past if each.effective_at_s <= now_s)
        first_due_s = max(due_times_s, default=-math.inf)
        self._scheduled_conditions |= {
            each.effective_at_s: each for each in past if each.effective_at_s >= first_due_s
        }
        past.clear()
        self.conditions = replace(self.conditions, effective_at_s=-math.inf, readings=())
        self._reading_at_s = -math.inf

    def _renew_counters(self, now_s: float) -> None:
        """A paused router forwards nothing, although it is still offered its traffic."""
        forwarder, self._counters_renewed_at_s = self.forwarder, now_s
        for counters in forwarder.admitted, forwarder.transmitted, forwarder.dropped:
            counters.renew_rates(now_s + MIN_PAUSE_S, now_s)

    def _update_ingress(self, now_s: float) -> None:
        offered_gbps = self.conditions.offered_gbps
        self.forwarder.set_ingress(self.policies, offered_gbps, self._expires_at_s, now_s)

    def _get_next_deadline(self) -> float:
        arrivals_s = (each.arrives_at_s for each in self.conditions.readings)
        reading_at_s = next((each for each in arrivals_s if each > self._reading_at_s), math.inf)
        reading_at_s = min([reading_at_s, *(each.arrives_at_s for each in self._short_readings)])
        return min(self.forwarder.get_next_deadline(), reading_at_s, *self._scheduled_conditions)

    def _get_wake_time(self) -> float:
        renew_at_s = self._counters_renewed_at_s + 2 * COUNTER_RENEWAL_INTERVAL_S
        return min(self._get_next_deadline(), renew_at_s)

    def _reschedule_timer(self) -> None:
        self._timer.limit_deadline(self.forwarder.get_next_deadline())
