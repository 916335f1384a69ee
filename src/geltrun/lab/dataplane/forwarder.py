"""One router's part of the fluid data plane. No I/O.

The forwarder holds the latest flows from each neighbour and from its own headend. Each step sums
them per outgoing arc, applies the slice policer and the capacity (both drop the lowest class
first), logs the reading, pops a segment and returns an update for each neighbour whose flows
changed.

Updates travel by different routes at different speeds, so an arc can hold flows that never existed
together. It therefore counts no flow that its headend is known to have replaced:

1. the arc also carries a higher generation of the same headend; or
2. the generation is below ``min_generation``, the vector clock of the acknowledgments that
   preceded a plan or a migration step. It travels with those, and from there with every flow
   update. A headend that is cut off can acknowledge nothing, so the cut ends its generation; or
3. the lease of the flow has expired. Its renewals travel apart from it (see ``renewals``).

What remains is a subset of a causally consistent state of the headends, whatever the delays. The
rules read neither capacity nor shares, so an overload that the headends do cause is measured in
full. Only those flows can cause a drop. Replaced flows are still on the wire, so a reading adds
them as far as they fit the share and the capacity. Deliveries and byte counters are integrated over
time, where delays cancel, so they apply no rule. A paused headend cannot withdraw its expired
flows, so its neighbours do. See journal/data-plane.md.
"""

import math
from collections.abc import Collection, Iterator
from dataclasses import replace

import msgspec
import numpy as np

from geltrun.lab.dataplane.counters import ByteCounters
from geltrun.lab.dataplane.flow_arrays import have_changed, pop_segments
from geltrun.lab.dataplane.headend_flows import HeadendFlows
from geltrun.lab.dataplane.links import (
    compute_pass_fraction,
    limit_by_priority,
    limit_replaced_load,
    schedule_by_priority,
)
from geltrun.lab.dataplane.pacing import URGENT_STEP_INTERVAL_S, StepPacer
from geltrun.lab.dataplane.renewals import REQUEST_INTERVAL_S, REQUEST_MARGIN_S, RenewalTree
from geltrun.lab.dataplane.spanning_tree import UpstreamRouters
from geltrun.model.arrays import (
    BoolArray,
    FloatArray,
    IntArray,
    resize_with_zeros,
    sum_by_index,
)
from geltrun.model.classes import CLASS_COUNT, TrafficClass
from geltrun.model.deployment import Network, RouterConfig
from geltrun.model.events import EventSink, LinkLoadChanged
from geltrun.model.flows import MAX_GENERATION, NO_FLOWS, Flows, FlowUpdate, join_headers
from geltrun.model.limits import MAX_TIME_S
from geltrun.model.plan import PolicyTable
from geltrun.model.policer import police_load
from geltrun.model.settings import ClusterSettings, Mode
from geltrun.model.topology import Topology

# For this long after a link fails, changes to the flows that cross it are urgent.
URGENT_DURATION_S = 2.0
SAMPLES_PER_CYCLE = 60  # logged readings, while replaced flows are in transit


class Forwarder:
    """Call ``advance`` at ``get_next_deadline``, which any input can move forward."""

    _config: RouterConfig
    _capacity_gbps: FloatArray  # [port], of the live members
    _cut_routers: list[int]  # the neighbours that have no capacity towards this router

    def __init__(
        self, config: RouterConfig, settings: ClusterSettings, log: EventSink, now_s: float
    ) -> None:
        self._settings = settings
        self._log = log
        self._down_links: Collection[int] = ()
        self._upstream = UpstreamRouters(config.router)
        self._load_ports(config)
        topology, port_count = self._topology, self._port_count

        self._min_generation = np.zeros(topology.router_count, np.int64)
        self._received = {config.router: NO_FLOWS}  # by sending router
        self._sent = [NO_FLOWS] * port_count

        self._pacer = StepPacer(settings, config.network.max_segment_depth)
        self._renewals = RenewalTree(topology, config.router)
        self._ingress = HeadendFlows(config.router, self._pacer, self._renewals, now_s)
        self._urgent_until_s = np.full(topology.arc_count, -math.inf)
        self._max_urgent_until_s = -math.inf
        # Of the flows at the last step:
        self._header, self._sender = NO_FLOWS.header, np.zeros(0, np.int32)
        self._has_expired_flows = False
        self._lease_check_at_s, self._request_at_s = math.inf, -math.inf

        self.offered = ByteCounters(topology.site_count)
        self.admitted = ByteCounters(topology.site_count)
        self.transmitted = ByteCounters(port_count)
        self.dropped = ByteCounters(port_count)
        no_load_gbps = np.zeros_like(config.policer_share)
        self.reading = LinkLoadChanged(now_s, self._capacity_gbps, no_load_gbps, no_load_gbps, 0.0)
        self._logged_reading = self.reading
        log(self.reading)

    @property
    def generation(self) -> int:
        return self._ingress.generation

    def set_ingress(
        self, policies: PolicyTable, offered_gbps: FloatArray, expires_at_s: float, now_s: float
    ) -> None:
        """Start a new generation if this headend's flows change, or expire earlier than sent."""
        ingress = self._ingress
        # min_generation is ahead after a restart with a clock that stepped back.
        is_changed = ingress.generation < (
            min_generation := self._min_generation.item(ingress.router)
        )
        if policies is not ingress.policies or offered_gbps is not self.offered.rate_gbps:
            flow_gbps = policies.compute_path_flow(offered_gbps)
            is_changed |= ingress.set_flows(policies, flow_gbps)
            admitted_gbps = policies.paths.sum_by_demand(flow_gbps)
            if offered_gbps is not self.offered.rate_gbps:
                self.offered.set_rates(offered_gbps, now_s)
            self.admitted.set_rates(
                policies.scatter_rates(admitted_gbps, offered_gbps.shape), now_s
            )
        if is_changed or expires_at_s < ingress.promised_until_s:
            self._request_step(ingress.router, now_s)
            ingress.start_generation(min_generation, now_s)
        ingress.set_expiry(expires_at_s, now_s)

    def set_config(self, config: RouterConfig, now_s: float) -> None:
        """Keep the flows and the counters. A migration adds or removes only the last ports."""
        policer_share = self._config.policer_share
        if _changes_exclusions(self._config.network, config.network):
            self._pacer.record_command(has_drain=True, now_s=now_s)
        self._load_ports(config)
        topology, port_count = self._topology, self._port_count
        self._min_generation = resize_with_zeros(self._min_generation, topology.router_count)
        self._renewals.set_topology(topology)
        self._header, self._sender = self._header[:0], self._sender[:0]
        self._urgent_until_s = resize_with_zeros(self._urgent_until_s, topology.arc_count)

        def discard_if_invalid(flows: Flows) -> Flows:
            is_valid = np.all(flows.segment < topology.arc_count)
            is_valid &= np.all(flows.header["headend"] < topology.router_count)
            return flows if is_valid else NO_FLOWS

        senders = self._received.keys() & {config.router, *self.neighbours}
        self._received = {router: discard_if_invalid(self._received[router]) for router in senders}
        self._sent = [*map(discard_if_invalid, self._sent), *[NO_FLOWS] * port_count][:port_count]
        for counters in self.offered, self.admitted:
            counters.set_length(topology.site_count)
        for counters in self.transmitted, self.dropped:
            counters.set_length(port_count)
        # The reading's loads belong to its capacity. The step that follows at once renews both.
        self._pacer.request_step(now_s - URGENT_STEP_INTERVAL_S, is_urgent=True)
        self.reading = msgspec.structs.replace(
            self.reading,
            capacity_gbps=resize_with_zeros(self.reading.capacity_gbps, port_count),
            slice_load_gbps=resize_with_zeros(self.reading.slice_load_gbps, port_count),
            policer_drop_gbps=resize_with_zeros(self.reading.policer_drop_gbps, port_count),
        )
        self.set_policer_share(resize_with_zeros(policer_share, port_count), now_s)

    def set_policer_share(self, policer_share: FloatArray, now_s: float) -> None:
        self._config = replace(self._config, policer_share=policer_share)
        self._pacer.request_step(now_s, is_urgent=False)

    def set_down_links(self, own_down_links: Collection[int], now_s: float) -> None:
        self._down_links = own_down_links
        capacity_gbps, cut_routers = self._compute_port_state(own_down_links)
        if (
            not np.array_equal(capacity_gbps, self._capacity_gbps)
            or cut_routers != self._cut_routers
        ):
            self._capacity_gbps, self._cut_routers = capacity_gbps, cut_routers
            self._pacer.request_step(now_s, is_urgent=True)

    def set_link_state(self, down_links: Collection[int], now_s: float) -> None:
        """End the generations of the headends from which ``down_links`` newly cut off this router.

        If such a headend returns with the same generation, its neighbour's vector clock renews it.
        """
        self._renewals.set_down_links(down_links)
        if new_routers := list(self._upstream.find_new_cuts(self._topology, down_links)):
            header = join_headers([*self._received.values(), *self._sent])
            latest_generation = np.full_like(self._min_generation, -1)
            np.maximum.at(latest_generation, header["headend"], header["generation"])
            next_generation = np.zeros_like(latest_generation)
            next_generation[new_routers] = latest_generation[new_routers] + 1
            self.merge_vector_clock(next_generation)
            self._pacer.request_step(now_s, is_urgent=False)

    def expedite_repair(self, failed_links: Collection[int], now_s: float) -> None:
        """Give priority to the flows that cross ``failed_links``, anywhere in the network."""
        link_bundle = self._topology.link_bundle
        # An advertisement can name links that only a later deployment has.
        bundles = [link_bundle[link] for link in failed_links if 0 <= link < len(link_bundle)]
        if bundles:
            self._max_urgent_until_s = now_s + URGENT_DURATION_S
            self._urgent_until_s.reshape(-1, 2)[bundles] = self._max_urgent_until_s
            if any(self._is_urgent(sent, now_s) for sent in self._sent):
                self._pacer.request_step(now_s, is_urgent=True)

    def record_command(self, has_drain: bool, now_s: float) -> None:
        """An operator's command has called this router."""
        self._pacer.record_command(has_drain, now_s)

    def get_vector_clock(self) -> IntArray:
        """Return ``min_generation[router]``, with the current generation of this headend."""
        vector_clock = self._min_generation.copy()
        vector_clock[self._config.router] = self.generation
        return vector_clock

    def merge_vector_clock(self, generation: IntArray) -> None:
        """Merge another router's ``generation[router]``. Entries out of range are ignored."""
        if len(generation) != len(self._min_generation):
            generation = resize_with_zeros(generation, len(self._min_generation))
        if generation.item(generation.argmax()) >= MAX_GENERATION:
            generation = generation * (generation < MAX_GENERATION)
        self._min_generation = np.maximum(self._min_generation, generation)

    def receive_update(self, neighbour: int, update: FlowUpdate, now_s: float) -> None:
        self._min_generation = np.maximum(self._min_generation, update.min_generation)
        if update.leases:
            self._renewals.receive_leases(neighbour, update.leases, now_s)
            is_same = not have_changed(self._received.get(neighbour, NO_FLOWS), update.flows, 0.0)
            if is_same and not self._has_expired_flows:
                return
        self._request_step(neighbour, now_s)
        self._received[neighbour] = update.flows

    def withdraw_flows(self, neighbour: int, now_s: float) -> None:
        self.receive_update(neighbour, FlowUpdate(NO_FLOWS, self._min_generation), now_s)

    def get_next_deadline(self) -> float:
        return min(
            self._pacer.get_next_deadline(),
            self._renewals.get_next_deadline(),
            self._ingress.renew_at_s,
            self._lease_check_at_s,
        )

    def advance(self, now_s: float) -> dict[int, FlowUpdate]:
        """Run a step if one is due, and return the updates to send, by neighbour."""
        if now_s < self.get_next_deadline():
            return {}
        if now_s >= self._ingress.renew_at_s:
            self._ingress.renew_lease(now_s)
        updates = self._run_step(now_s) if now_s >= self._pacer.get_next_deadline() else {}
        leases = self._renewals.advance(lambda router: self._get_sent_flows(router).header, now_s)
        if now_s >= self._lease_check_at_s and not leases:
            leases = dict.fromkeys(self._check_leases(now_s), self._renewals.build_request())
        for neighbour, neighbour_leases in leases.items():
            flows = self._get_sent_flows(neighbour)
            updates[neighbour] = FlowUpdate(flows, self._min_generation, neighbour_leases)
        return updates

    def _get_sent_flows(self, neighbour: int) -> Flows:
        return self._sent[self.neighbours.index(neighbour)]

    def _run_step(self, now_s: float) -> dict[int, FlowUpdate]:
        is_full_step = self._pacer.start_step(now_s)
        flows = self._ingress.take_flows(self._header["headend"], self._topology.router_count)
        if flows is not None:
            self._received[self._config.router] = flows
        updates = {}
        for port, flows in enumerate(self._forward_flows(now_s)):
            sent = self._sent[port]
            if (is_full_step or self._is_urgent(sent, now_s)) and have_changed(sent, flows):
                self._sent[port] = flows
                updates[self.neighbours[port]] = FlowUpdate(flows, self._min_generation)
        return updates

    def _load_ports(self, config: RouterConfig) -> None:
        """A port is an index into ``outgoing_arc``."""
        topology = config.network.topology
        self._config = config
        self._topology: Topology = topology
        self.outgoing_arc: IntArray = topology.find_outgoing_arcs(config.router)
        self.neighbours: list[int] = topology.arc_head[self.outgoing_arc].tolist()
        self._port_count: int = len(self.outgoing_arc)
        self._arc_port = np.full(topology.arc_count, -1, np.int16)
        self._arc_port[self.outgoing_arc] = np.arange(self._port_count)
        down_links = [link for link in self._down_links if link < topology.link_count]
        self._capacity_gbps, self._cut_routers = self._compute_port_state(down_links)

    def _compute_port_state(self, down_links: Collection[int]) -> tuple[FloatArray, list[int]]:
        capacity_gbps, arcs = self._topology.compute_arc_capacity(down_links), self.outgoing_arc
        cut_routers = self._topology.arc_head[arcs[capacity_gbps[arcs ^ 1] == 0]]
        return capacity_gbps[arcs], cut_routers.tolist()

    def _request_step(self, sender: int, now_s: float) -> None:
        """Call this before the flows from ``sender`` are replaced."""
        self._pacer.request_step(
            now_s, self._is_urgent(self._received.get(sender, NO_FLOWS), now_s)
        )

    def _is_urgent(self, flows: Flows, now_s: float) -> bool:
        if now_s >= self._max_urgent_until_s:
            return False
        return bool((self._urgent_until_s[flows.segment] > now_s).any())

    def _forward_flows(self, now_s: float) -> Iterator[Flows]:
        """Update the reading, and return the flows that leave by each port."""
        flows, is_unexpired = self._collect_flows(now_s)
        segment_count = flows.header["segment_count"].astype(np.intp)
        first_hop = segment_count.cumsum() - segment_count
        is_delivered = segment_count == 0
        port = np.full(len(is_delivered), -1, np.int16)
        if len(flows.segment):
            port = self._arc_port.take(flows.segment.take(first_hop, mode="clip"))
            port[is_delivered] = -1
        is_current = is_unexpired & self._find_current_flows(flows, port)

        transit = port.argsort(kind="stable")[np.count_nonzero(port < 0) :]
        header, port = flows.header.take(transit), port.take(transit)
        rate_gbps, is_current = flows.rate_gbps.take(transit), is_current.take(transit)
        shape = (1, *self._config.policer_share.shape)
        queue = self._config.network.router_slice.take(header["headend"]) * self._port_count + port
        if np.count_nonzero(header["class_offset"]):
            shape = (CLASS_COUNT, *shape[1:])
            flow_class = header["class_offset"].astype(np.int32) + TrafficClass.DEFAULT
            queue += flow_class * (shape[1] * self._port_count)
        current_gbps = rate_gbps * is_current
        load_gbps = sum_by_index(queue, current_gbps, math.prod(shape)).reshape(shape)
        replaced_gbps = sum_by_index(queue, rate_gbps - current_gbps, math.prod(shape))
        delivered_gbps = float(flows.rate_gbps[is_delivered].sum())
        pass_fraction = self._apply_links(
            load_gbps, replaced_gbps.reshape(shape).sum(axis=0), delivered_gbps, now_s
        )

        # A replaced flow is forwarded as before: each arc decides for itself what to count.
        rate_gbps *= pass_fraction.take(queue)
        sent_gbps = sum_by_index(port, rate_gbps, self._port_count)
        self.transmitted.set_rates(np.minimum(sent_gbps, self._capacity_gbps), now_s)
        if len(passed := rate_gbps.nonzero()[0]) < len(port):
            header, rate_gbps = header.take(passed), rate_gbps.take(passed)
            port, transit = port.take(passed), transit.take(passed)
        port_offset = port.searchsorted(np.arange(self._port_count + 1))
        return pop_segments(header, rate_gbps, flows.segment, first_hop.take(transit), port_offset)

    def _collect_flows(self, now_s: float) -> tuple[Flows, BoolArray]:
        """Return the flows that arrive, and whether each is unexpired.

        Those of an adjacent headend stop when they expire.
        """
        # A cut-off neighbour's stream, and so its last update, outlives its links.
        parts = {
            router: part
            for router, part in self._received.items()
            if router not in self._cut_routers
        }
        flows = Flows.from_parts(list(parts.values()))
        self._header = flows.header
        self._sender = np.array(list(parts), np.int32).repeat(
            [len(each.header) for each in parts.values()]
        )
        expires_at_s = self._renewals.compute_expiry(flows.header)
        first_expiry_s = float(expires_at_s.min(initial=math.inf))
        self._has_expired_flows = first_expiry_s <= now_s
        if self._has_expired_flows:
            flows.rate_gbps[self._compute_stop_times(expires_at_s) <= now_s] = 0.0
        self._schedule_lease_check(expires_at_s, first_expiry_s, now_s)
        return flows, expires_at_s > now_s

    def _compute_stop_times(self, expires_at_s: FloatArray) -> FloatArray:
        """Only an adjacent headend's flows stop. The step that resends them is postponed too."""
        is_adjacent = self._sender == self._header["headend"]
        return np.where(is_adjacent, expires_at_s + 2 * self._pacer.backoff_s, np.inf)

    def _schedule_lease_check(
        self, expires_at_s: FloatArray, first_expiry_s: float, now_s: float
    ) -> None:
        # The minimum bounds the wait after a backward step of the clock.
        self._request_at_s = min(self._request_at_s, now_s + REQUEST_INTERVAL_S)
        check_at_s = max(first_expiry_s - REQUEST_MARGIN_S, self._request_at_s)
        if first_expiry_s < check_at_s:
            stops_at_s = self._compute_stop_times(expires_at_s)
            check_at_s = float(stops_at_s[stops_at_s > now_s].min(initial=check_at_s))
        self._lease_check_at_s = check_at_s if check_at_s < MAX_TIME_S else math.inf

    def _check_leases(self, now_s: float) -> set[int]:
        """Return the neighbours from which to request renewals."""
        expires_at_s, senders = self._renewals.compute_expiry(self._header), set()
        is_expiring = expires_at_s - REQUEST_MARGIN_S <= now_s
        if now_s >= self._request_at_s and is_expiring.any():
            self._request_at_s = now_s + REQUEST_INTERVAL_S
            is_expiring &= self._renewals.find_renewable_flows(self._header, self._min_generation)
            senders = set(self._sender[is_expiring].tolist()) - {self._config.router}
        if (self._compute_stop_times(expires_at_s) <= now_s).any():
            self._pacer.request_step(now_s, is_urgent=False)
        self._schedule_lease_check(expires_at_s, float(expires_at_s.min(initial=math.inf)), now_s)
        return senders

    def _find_current_flows(self, flows: Flows, port: IntArray) -> BoolArray:
        """Apply rules 1 and 2 of the module docstring. Port -1 is local delivery."""
        generation, headend = flows.header["generation"], flows.header["headend"]
        key = headend * (self._port_count + 1) + port + 1
        latest_generation = np.repeat(self._min_generation, self._port_count + 1)
        np.maximum.at(latest_generation, key, generation)
        is_current: BoolArray = generation == latest_generation[key]
        return is_current

    def _apply_links(
        self, load_gbps: FloatArray, replaced_gbps: FloatArray, delivered_gbps: float, now_s: float
    ) -> FloatArray:
        """Count and log ``load_gbps[class, slice, port]``, and return the fraction that passes."""
        capacity_gbps = self._capacity_gbps
        policed_gbps = slice_load_gbps = load_gbps.sum(axis=0)
        share = np.ones_like(slice_load_gbps)
        if self._settings.mode is Mode.BUDGETED:
            share = self._config.policer_share
            policed_gbps = police_load(slice_load_gbps, share, capacity_gbps)
        passed_gbps = schedule_by_priority(
            limit_by_priority(load_gbps, policed_gbps), capacity_gbps
        )
        self.dropped.set_rates((load_gbps - passed_gbps).sum(axis=(0, 1)), now_s)
        # Loss on a bundle without a live member does not count as a policer drop.
        policer_drop_gbps = (slice_load_gbps - policed_gbps) * (capacity_gbps > 0)
        if np.count_nonzero(replaced_gbps):
            replaced_gbps = limit_replaced_load(
                replaced_gbps, slice_load_gbps, share, capacity_gbps
            )
            slice_load_gbps = slice_load_gbps + replaced_gbps
        if not (
            capacity_gbps is self.reading.capacity_gbps
            and delivered_gbps == self.reading.delivered_gbps
            and slice_load_gbps.tobytes() == self.reading.slice_load_gbps.tobytes()
            and policer_drop_gbps.tobytes() == self.reading.policer_drop_gbps.tobytes()
            and replaced_gbps.any() == self.reading.replaced_gbps.any()
        ):
            arrays = capacity_gbps, slice_load_gbps, policer_drop_gbps
            self.reading = LinkLoadChanged(
                now_s, *arrays, delivered_gbps, replaced_gbps.sum(axis=0)
            )
            self._log_reading()
        return compute_pass_fraction(load_gbps, passed_gbps) * (capacity_gbps > 0)

    def _log_reading(self) -> None:
        """Sample the readings during a change. Log those that are settled or next to a fault."""
        reading, logged = self.reading, self._logged_reading
        is_due = reading.time_s >= logged.time_s + self._settings.cycle_s / SAMPLES_PER_CYCLE
        if (
            is_due
            or not reading.replaced_gbps.any()
            or reading.capacity_gbps is not logged.capacity_gbps
            or _has_drops(reading)
            or _has_drops(logged)
        ):
            self._logged_reading = reading
            self._log(reading)


def _changes_exclusions(old: Network, new: Network) -> bool:
    """Traffic must leave a newly excluded link as promptly as a drained one."""
    old_rules, new_rules = (
        (each.get_operator_policy().exclusions, each.topology.link_tags, each.topology.site_tags)
        for each in (old, new)
    )
    return bool(new.get_operator_policy().exclusions) and old_rules != new_rules


def _has_drops(reading: LinkLoadChanged) -> bool:
    is_overloaded = reading.slice_load_gbps.sum(axis=0) > reading.capacity_gbps
    return bool(reading.policer_drop_gbps.any() or is_overloaded.any())
