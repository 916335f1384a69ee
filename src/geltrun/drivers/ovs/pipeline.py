"""Translates a desired state into the flows and meters of a switch. No I/O.

A headend writes a packet's whole path into its two Ethernet addresses, and each switch pops one
segment, so no transit switch has state for a path. A segment is the index of an outgoing arc plus
1, and 0 means delivery. From the most significant bit:

    destination  class (6 bits)  1 0  unused (4 bits)  segments 6 to 1 (6 bits each)
    source       slice (6 bits)  1 0  unused (4 bits)  segments 12 to 7

A policy splits by 8 bits of the TCP or UDP source port, so a connection stays on one path. Each
path has a meter for its part of the rate limit: one for the policy drops some paths' packets first,
which overloads the others.

Counters are meters whose rate is never reached: a flow's counters lag by up to 0.5 s, and a limit's
are reset when it changes. See journal/open-vswitch.md for the alternatives.
"""

import math
import socket
from collections.abc import Iterator
from dataclasses import dataclass, field
from enum import IntEnum
from functools import cache, lru_cache

import numpy as np

from geltrun.drivers.ovs import openflow
from geltrun.drivers.ovs.openflow import (
    ETH_DST,
    ETH_SRC,
    METADATA,
    FlowKey,
    encode_instructions,
    encode_load,
    encode_move,
    encode_output,
)
from geltrun.model.arrays import FloatArray
from geltrun.model.classes import CLASS_COUNT, TrafficClass
from geltrun.model.deployment import Network, RouterConfig
from geltrun.model.device import DesiredState
from geltrun.model.errors import InputError
from geltrun.model.plan import PolicyTable

SEGMENT_BITS = 6
SEGMENTS_PER_ADDRESS = 6
MAX_SEGMENT_DEPTH = 2 * SEGMENTS_PER_ADDRESS
MAX_NEIGHBOUR_COUNT = 2**SEGMENT_BITS - 1
MAX_SLICE_COUNT = 64
TAG_OFFSET = 42  # of the class and of the slice
LOCAL_ADDRESS = 1 << 41  # the bit that marks a locally administered address
BUCKET_BITS = 8
BUCKET_COUNT = 2**BUCKET_BITS
BUCKET_OFFSET = 1  # in the source port; Linux prefers even ports

ACCESS_PORT: int = MAX_NEIGHBOUR_COUNT + 1  # an outgoing arc's port is its segment
HOST_ADDRESS = LOCAL_ADDRESS | 1  # the Ethernet destination of a delivered packet
ETH_TYPE_IPV4 = 0x0800
CLASS_DSCP = {TrafficClass.INTERACTIVE: 46, TrafficClass.DEFAULT: 0, TrafficClass.BULK: 8}

POLICY_BURST_S = 0.03
# It must pass the bursts of the policies. A full link gets at most this much more in any second,
# also from a switch that forwards its backlog.
POLICER_BURST_S = 0.035
MIN_BURST_KBIT = 17  # a full frame, or two of 1,000 bytes
SATURATED_BURST_S, SATURATED_BURST_KBIT = 0.005, 4  # half a batch, and half a packet
MAX_PADDING_BYTES, MAX_PADDING_COUNT = 60_000, 64
MAX_RATE_KBPS = 2**31
METER_INDEX_BITS = 28

_SEGMENT_MASK = 2**SEGMENT_BITS - 1
_ADDRESS_BITS = SEGMENT_BITS * SEGMENTS_PER_ADDRESS
_IS_IPV4 = openflow.ETH_TYPE.match(ETH_TYPE_IPV4)
_SOURCE_PORTS = {socket.IPPROTO_TCP: openflow.TCP_SRC, socket.IPPROTO_UDP: openflow.UDP_SRC}


class Table(IntEnum):
    PORT = 0
    CLASS = 1
    ENDPOINT = 2
    SPLIT = 3
    LEASE = 4  # after the split, so that its expiry leaves no overlapping flows in the cache
    LIMIT = 5
    ADMITTED = 6
    SEGMENT = 7
    CLASS_LOAD = 8  # this and the next only with classes
    CLASS_LIMIT = 9
    POLICER = 10
    OUTPUT = 11


class MeterKind(IntEnum):
    """A meter's index is ``site * CLASS_COUNT + class``, or that of a queue."""

    OFFERED = 1
    ADMITTED = 2
    LOAD = 3  # before the policer
    PASSED = 4
    DELIVERED = 5
    LIMIT = 6  # of a path; its index is a hash
    POLICER = 7
    CLASS_LOAD = 8  # its index is ``queue * CLASS_COUNT + class``
    CLASS_LIMIT = 9  # likewise; ``class_limits`` sets its rate

    def get_meter_id(self, index: int = 0) -> int:
        return self << METER_INDEX_BITS | index


# Without this flow, the policies admit nothing.
LEASE_FLOW = FlowKey(Table.LEASE, 0, b"")
LEASE_INSTRUCTIONS = encode_instructions(next_table=Table.LIMIT)


@dataclass
class Program:
    flows: dict[FlowKey, bytes] = field(default_factory=dict)  # the instructions of each
    rate_kbps: dict[int, int] = field(default_factory=dict)  # by meter ID
    meter_policy: dict[int, int] = field(default_factory=dict)  # the index, by a path's meter ID
    policer_kbps: FloatArray = field(default_factory=lambda: np.zeros(0))  # [slice, outgoing arc]

    def add_counter(self, kind: MeterKind, index: int = 0) -> int:
        return self.add_meter(kind, index, MAX_RATE_KBPS)

    def add_meter(self, kind: MeterKind, index: int, rate_kbps: int) -> int:
        self.rate_kbps[meter_id := kind.get_meter_id(index)] = rate_kbps
        return meter_id

    def add_path_meter(self, key: int, rate_kbps: int) -> int:
        """It gets the first free index from ``key`` on."""
        while MeterKind.LIMIT.get_meter_id(key % 2**METER_INDEX_BITS) in self.rate_kbps:
            key += 1
        return self.add_meter(MeterKind.LIMIT, key % 2**METER_INDEX_BITS, rate_kbps)


def get_site_prefix(site: int) -> int:
    """Return the site's IPv4 network, which has 24 bits: 10.0.0.0 for site 0, then 10.0.1.0."""
    return 10 << 24 | site << 8


def get_queue_index(slice_index: int, segment: int) -> int:
    """A *queue* is one slice's traffic on one outgoing arc."""
    return slice_index * ACCESS_PORT + segment


def check_network(network: Network) -> None:
    """Raise ``InputError`` if a packet's header cannot name each of its slices and paths."""
    topology = network.topology
    if network.max_segment_depth > MAX_SEGMENT_DEPTH:
        raise InputError(
            f"the deployment's --max-segment-depth is {network.max_segment_depth}; "
            f"the Open vSwitch driver supports {MAX_SEGMENT_DEPTH}"
        )
    if network.slice_count > MAX_SLICE_COUNT:
        raise InputError(
            f"the network has {network.slice_count} slices; "
            f"the Open vSwitch driver supports {MAX_SLICE_COUNT}"
        )
    count = np.bincount(topology.arc_tail[topology.arc_tail != topology.arc_head], minlength=1)
    if count.max() > MAX_NEIGHBOUR_COUNT:
        raise InputError(
            f"router {topology.router_names[count.argmax()]!r} has {count.max()} neighbours; "
            f"the Open vSwitch driver supports {MAX_NEIGHBOUR_COUNT}"
        )


def encode_meter(command: openflow.MeterCommand, meter_id: int, rate_kbps: int) -> bytes:
    return openflow.encode_meter(command, meter_id, rate_kbps, compute_burst(meter_id, rate_kbps))


def encode_bucket_drain(program: Program, meter_id: int) -> list[bytes]:
    """Return messages that take a full token bucket to the level that excess traffic leaves.

    They send padding through the meter of a path or a policer, and the next table drops it.
    """
    rate_kbps = program.rate_kbps[meter_id]
    kbit = compute_burst(meter_id, rate_kbps) - SATURATED_BURST_S * rate_kbps - SATURATED_BURST_KBIT
    frame_count = math.ceil(kbit * 125 / MAX_PADDING_BYTES)
    table, metadata = Table.POLICER, meter_id % 2**METER_INDEX_BITS
    if meter_id in program.meter_policy:
        table, metadata = Table.LIMIT, meter_id << 32 | program.meter_policy[meter_id]
    actions = encode_load(METADATA, metadata, bit_count=64) + openflow.encode_resubmit(table)
    message = openflow.encode_packet_out(actions, bytes(int(kbit * 125 / frame_count)))
    return [message] * min(frame_count, MAX_PADDING_COUNT)


def compute_burst(meter_id: int, rate_kbps: int) -> int:
    """Return the size of the meter's token bucket, in kbit."""
    is_policer = meter_id >> METER_INDEX_BITS == MeterKind.POLICER
    burst_s = POLICER_BURST_S if is_policer else POLICY_BURST_S
    return MIN_BURST_KBIT + round(rate_kbps * burst_s)


class Pipeline:
    """Builds the programs of one configuration, without the lease flow."""

    def __init__(self, config: RouterConfig, kbps_per_gbps: float, has_policers: bool) -> None:
        check_network(config.network)
        self.config, self._kbps_per_gbps, self._has_policers = config, kbps_per_gbps, has_policers
        self.has_class_limits = has_policers and config.network.has_classes
        self._topology = topology = config.network.topology
        self._outgoing_arc = topology.find_outgoing_arcs(config.site)
        self._arc_segment = np.zeros(topology.arc_count, np.int64)
        for router in range(topology.router_count):
            arcs = topology.find_outgoing_arcs(router)
            self._arc_segment[arcs] = np.arange(1, len(arcs) + 1)
        self._static = Program()
        self._add_ingress_flows(self._static)
        self._add_transit_flows(self._static)

    def build_program(self, state: DesiredState) -> Program:
        program = Program(self._static.flows.copy(), self._static.rate_kbps.copy())
        self._add_links(program, state)
        self._add_policies(program, state.policies)
        return program

    def _add_ingress_flows(self, program: Program) -> None:
        flows, has_classes = program.flows, self.config.network.has_classes
        flows[FlowKey(Table.PORT, 0, openflow.IN_PORT.match(ACCESS_PORT) + _IS_IPV4)] = (
            encode_instructions(next_table=Table.CLASS)
        )
        for table in Table.ADMITTED, Table.OUTPUT:  # They drop the padding of a bucket's drain.
            flows[FlowKey(table, 1, openflow.IN_PORT.match(openflow.CONTROLLER_PORT))] = b""
        for traffic_class in TrafficClass if has_classes else [TrafficClass.DEFAULT]:
            dscp = CLASS_DSCP[traffic_class]
            match = _IS_IPV4 + openflow.IP_DSCP.match(dscp) if dscp else b""
            flows[FlowKey(Table.CLASS, bool(dscp), match)] = encode_instructions(
                metadata=traffic_class, next_table=Table.ENDPOINT
            )
            for site in range(self._topology.site_count):
                index = site * CLASS_COUNT + traffic_class
                match = METADATA.match(traffic_class) + _IS_IPV4
                match += openflow.IPV4_DST.match(get_site_prefix(site), 0xFFFFFF00)
                flows[FlowKey(Table.ADMITTED, 0, METADATA.match(index))] = encode_instructions(
                    program.add_counter(MeterKind.ADMITTED, index), next_table=Table.SEGMENT
                )
                flows[FlowKey(Table.ENDPOINT, 0, match)] = encode_instructions(
                    program.add_counter(MeterKind.OFFERED, index), b"", index, Table.SPLIT
                )

    def _add_transit_flows(self, program: Program) -> None:
        delivery = encode_load(ETH_DST, HOST_ADDRESS) + encode_output(ACCESS_PORT)
        program.flows[FlowKey(Table.SEGMENT, 0, ETH_DST.match(0, _SEGMENT_MASK))] = (
            encode_instructions(program.add_counter(MeterKind.DELIVERED), delivery)
        )
        last_offset = _ADDRESS_BITS - SEGMENT_BITS
        pop = (
            encode_move(ETH_DST, SEGMENT_BITS, ETH_DST, 0, last_offset)
            + encode_move(ETH_SRC, 0, ETH_DST, last_offset, SEGMENT_BITS)
            + encode_move(ETH_SRC, SEGMENT_BITS, ETH_SRC, 0, last_offset)
            + encode_load(ETH_SRC, 0, last_offset, SEGMENT_BITS)
        )
        next_table = Table.CLASS_LOAD if self.has_class_limits else Table.POLICER
        for slice_index, segment, index in self._list_queues():
            if self.has_class_limits:
                _add_class_flows(program, index)
            match = ETH_DST.match(segment, _SEGMENT_MASK)
            match += ETH_SRC.match(slice_index << TAG_OFFSET, MAX_SLICE_COUNT - 1 << TAG_OFFSET)
            program.flows[FlowKey(Table.SEGMENT, 0, match)] = encode_instructions(
                program.add_counter(MeterKind.LOAD, index), b"", index, next_table
            )
            program.flows[FlowKey(Table.OUTPUT, 0, METADATA.match(index))] = encode_instructions(
                program.add_counter(MeterKind.PASSED, index), pop + encode_output(segment)
            )

    def _list_queues(self) -> Iterator[tuple[int, int, int]]:
        """Yield each slice and segment, with the index of their meters."""
        for slice_index in range(self.config.network.slice_count):
            for segment in range(1, len(self._outgoing_arc) + 1):
                yield slice_index, segment, get_queue_index(slice_index, segment)

    def _add_links(self, program: Program, state: DesiredState) -> None:
        capacity_gbps, arcs = (
            self._topology.compute_arc_capacity(state.blocked_links),
            self._outgoing_arc,
        )
        for port in np.flatnonzero(capacity_gbps[arcs ^ 1]).tolist():
            program.flows[FlowKey(Table.PORT, 0, openflow.IN_PORT.match(port + 1))] = (
                encode_instructions(next_table=Table.SEGMENT)
            )
        share = state.policer_share if self._has_policers else np.ones_like(state.policer_share)
        program.policer_kbps = np.ceil(share * capacity_gbps[arcs] * self._kbps_per_gbps)
        rate_kbps = program.policer_kbps.tolist()
        for slice_index, segment, index in self._list_queues():
            if queue_kbps := int(min(rate_kbps[slice_index][segment - 1], MAX_RATE_KBPS)):
                meter_id = self._has_policers and program.add_meter(
                    MeterKind.POLICER, index, queue_kbps
                )
                program.flows[FlowKey(Table.POLICER, 0, METADATA.match(index))] = (
                    encode_instructions(meter_id, next_table=Table.OUTPUT)
                )

    def _add_policies(self, program: Program, policies: PolicyTable) -> None:
        paths, slice_index = policies.paths, self.config.slice_index
        segments, weights = self._arc_segment[paths.arc].tolist(), policies.weight.tolist()
        first_path, first_hop = paths.demand_offset.tolist(), paths.path_offset.tolist()
        limit_kbps = (policies.rate_limit_gbps * self._kbps_per_gbps).clip(0, MAX_RATE_KBPS)
        # The margin keeps a limit of exactly n kbit/s from being rounded down to n - 1.
        path_kbps = limit_kbps[paths.path_demand] * policies.compute_splits() + 1e-6
        rates_kbps = path_kbps.astype(np.int64).clip(1).tolist()
        indexes = (policies.endpoint * CLASS_COUNT + policies.policy_class).tolist()
        has_all_classes = self.config.network.has_classes and not policies.has_classes
        offsets = [each - TrafficClass.DEFAULT for each in TrafficClass] if has_all_classes else [0]
        for policy in np.flatnonzero(limit_kbps).tolist():
            used = [p for p in range(first_path[policy], first_path[policy + 1]) if weights[p]]
            split = tuple(
                (tuple(segments[first_hop[p] : first_hop[p + 1]]), weights[p]) for p in used
            )
            # Another split has other meters, so that it replaces paths and rates atomically.
            key = hash((indexes[policy], split))
            meter_ids = tuple(program.add_path_meter(key, rates_kbps[path]) for path in used)
            program.meter_policy |= dict.fromkeys(meter_ids, indexes[policy])
            for offset in offsets:
                program.flows |= _build_policy_flows(
                    indexes[policy] + offset, slice_index, split, meter_ids
                )


def _add_class_flows(program: Program, queue_index: int) -> None:
    """The lowest class needs no counter, and the highest no limit."""
    for each in TrafficClass:
        match, index = METADATA.match(queue_index), queue_index * CLASS_COUNT + each
        match += ETH_DST.match(each << TAG_OFFSET, MAX_SLICE_COUNT - 1 << TAG_OFFSET)
        for table, kind, has_meter in (
            (Table.CLASS_LOAD, MeterKind.CLASS_LOAD, each < CLASS_COUNT - 1),
            (Table.CLASS_LIMIT, MeterKind.CLASS_LIMIT, each > 0),
        ):
            meter_id = has_meter and program.add_counter(kind, index)
            instructions = encode_instructions(meter_id, next_table=table + 1)
            program.flows[FlowKey(table, 0, match)] = instructions


@lru_cache(2048)
def _build_policy_flows(
    index: int,
    slice_index: int,
    split: tuple[tuple[tuple[int, ...], int], ...],
    meter_ids: tuple[int, ...],
) -> dict[FlowKey, bytes]:
    """``split`` has each path's segments and weight.

    A path takes the buckets below the sum of the weights up to its own, except those of earlier
    paths, which have a higher priority. Fragments and other packets without ports cannot be split,
    so they take the path with the highest rate limit.
    """
    flows, is_policy = {}, METADATA.match(index)
    weights, summed_weight = [weight for _, weight in split], 0
    total_weight, heaviest_path = sum(weights), weights.index(max(weights))
    for path, ((segments, weight), meter_id) in enumerate(zip(split, meter_ids, strict=True)):
        summed_weight += weight
        path_key, priority = meter_id << 32 | index, len(split) - path
        flows[FlowKey(Table.LIMIT, 0, METADATA.match(path_key))] = encode_instructions(
            meter_id, b"", index, Table.ADMITTED
        )
        actions = _encode_path(segments, index % CLASS_COUNT, slice_index)
        instructions = encode_instructions(0, actions, path_key, Table.LEASE)
        bucket_count = summed_weight * BUCKET_COUNT // total_weight
        matches = [(priority, each) for each in _list_bucket_matches(bucket_count)]
        if path == heaviest_path:
            if bucket_count == BUCKET_COUNT:  # The next flow takes its buckets too.
                matches = []
            matches.append((0, b""))
            if path:  # The switch gives a fragment port 0, which is in the first bucket.
                matches.append((len(split) + 1, _IS_IPV4 + openflow.IS_FRAGMENT))
        for priority, match in matches:
            flows[FlowKey(Table.SPLIT, priority, is_policy + match)] = instructions
    return flows


def _encode_path(segments: tuple[int, ...], traffic_class: int, slice_index: int) -> bytes:
    bits = sum(segment << hop * SEGMENT_BITS for hop, segment in enumerate(segments))
    later_bits, first_bits = divmod(bits, 1 << _ADDRESS_BITS)
    destination = traffic_class << TAG_OFFSET | LOCAL_ADDRESS | first_bits
    source = slice_index << TAG_OFFSET | LOCAL_ADDRESS | later_bits
    return encode_load(ETH_DST, destination) + encode_load(ETH_SRC, source)


@cache
def _list_bucket_matches(bucket_count: int) -> list[bytes]:
    """Return matches for the first ``bucket_count`` buckets, one per bit that is set in it.

    A port's bucket is its bits in reverse order, so any run of ports is split evenly.
    """
    if bucket_count == BUCKET_COUNT:
        return [_IS_IPV4 + openflow.IP_PROTO.match(protocol) for protocol in _SOURCE_PORTS]
    matches, value = [], 0
    for bit in range(BUCKET_BITS):
        if bucket_count >> BUCKET_BITS - 1 - bit & 1:
            mask = (2 << bit) - 1
            matches += [
                _IS_IPV4
                + openflow.IP_PROTO.match(protocol)
                + port.match(value << BUCKET_OFFSET, mask << BUCKET_OFFSET)
                for protocol, port in _SOURCE_PORTS.items()
            ]
            value |= 1 << bit
    return matches
