"""Conversions between model values and the messages of ``forwarding.proto``.

A decoder raises ``InputError`` unless the message is valid for the receiving ``router``.
"""

import math
from dataclasses import fields
from operator import attrgetter
from typing import Any

import numpy as np

from geltrun.model.arrays import resize_with_zeros
from geltrun.model.errors import InputError
from geltrun.model.flows import (
    FLOW_HEADER,
    MAX_GENERATION,
    FlowLeases,
    Flows,
    FlowUpdate,
    LeaseKind,
    SiteConditions,
    TrafficReading,
)
from geltrun.model.limits import MAX_LINK_COUNT, MAX_SITE_COUNT, check_count
from geltrun.model.link_state import MAX_SEQUENCE
from geltrun.model.messages import LinkStateUpdate
from geltrun.model.topology import Topology
from geltrun.protocols.rpc.advertisement_messages import (
    add_advertisements,
    count_down_links,
    decode_advertisements,
)
from geltrun.protocols.rpc.generated import forwarding_pb2
from geltrun.protocols.rpc.packed_arrays import (
    FLOAT64,
    INT32,
    INT64,
    check_range,
    pack_array,
    unpack_array,
    unpack_measured_rates,
    unpack_offered_rates,
    unpack_rates,
)

# Most updates are a hello or a few advertisements, so these fields decide what one costs.
_SCALAR_NAMES = [each.name for each in fields(LinkStateUpdate) if each.type in (int, float, bool)]
_get_scalars = attrgetter(*_SCALAR_NAMES)
_SCALAR_NAME_BY_FIELD = {
    forwarding_pb2.LinkStateUpdate.DESCRIPTOR.fields_by_name[name]: name for name in _SCALAR_NAMES
}


def encode_flow_update(update: FlowUpdate) -> forwarding_pb2.FlowUpdate:
    message = forwarding_pb2.FlowUpdate(
        header=update.flows.header.tobytes(),
        rate_gbps=pack_array(update.flows.rate_gbps, FLOAT64),
        segment=pack_array(update.flows.segment, INT32),
        min_generation=pack_array(update.min_generation, INT64),
        site_count=len(update.min_generation),
    )
    if leases := update.leases:
        message.lease_generation = pack_array(leases.generation, INT64)
        message.lease_expires_at_s = pack_array(leases.expires_at_s, FLOAT64)
        message.lease_kind = leases.kind
    return message


def decode_flow_update(message: forwarding_pb2.FlowUpdate, topology: Topology) -> FlowUpdate:
    """The segments need not form a path. A router drops a flow whose next one is not its own."""

    def unpack_by_router(name: str, dtype: np.dtype[Any]) -> np.ndarray[Any, Any]:
        array = unpack_array(message, name, dtype, message.site_count or router_count)
        return array if len(array) == router_count else resize_with_zeros(array, router_count)

    header, router_count = unpack_array(message, "header", FLOW_HEADER), topology.router_count
    check_range(header["headend"], "headend", router_count)
    segment = unpack_array(message, "segment", INT32, int(np.add.reduce(header["segment_count"])))
    check_range(segment, "segment", topology.arc_count)
    flows = Flows(header, unpack_rates(message, "rate_gbps", len(header)), segment)
    min_generation = unpack_by_router("min_generation", INT64)
    check_range(min_generation, "min_generation", MAX_GENERATION)
    if not (message.lease_generation or message.lease_expires_at_s):
        return FlowUpdate(flows, min_generation)
    generation = unpack_by_router("lease_generation", INT64)
    check_range(generation, "lease_generation", MAX_GENERATION)
    if np.isnan(expires_at_s := unpack_by_router("lease_expires_at_s", FLOAT64)).any():
        raise InputError("field lease_expires_at_s holds nan")
    if message.lease_kind >= len(LeaseKind):
        raise InputError(f"lease_kind is {message.lease_kind}; expected below {len(LeaseKind)}")
    leases = FlowLeases(generation, expires_at_s, LeaseKind(message.lease_kind))
    return FlowUpdate(flows, min_generation, leases)


def encode_link_state(update: LinkStateUpdate) -> forwarding_pb2.LinkStateUpdate:
    scalars = zip(_SCALAR_NAMES, _get_scalars(update), strict=True)
    message = forwarding_pb2.LinkStateUpdate(**{name: value for name, value in scalars if value})
    if update.clock_voters or update.clock_vote_offsets_s:
        message.clock_voters.extend(update.clock_voters)
        message.clock_vote_offsets_s.update(update.clock_vote_offsets_s)
    return add_advertisements(message, update.advertisements) if update.advertisements else message


def decode_link_state(message: forwarding_pb2.LinkStateUpdate) -> LinkStateUpdate:
    """Check only the sizes. The link-state database validates each advertisement."""
    values: dict[str, Any] = {"record_sequence": 0}
    has_advertisements = False
    for field, value in message.ListFields():
        if name := _SCALAR_NAME_BY_FIELD.get(field):
            values[name] = value
        elif field.name == "clock_voters":
            check_count("the update", "clock voters", len(value), 0, MAX_SITE_COUNT)
            values[field.name] = frozenset(value)
        elif field.name == "clock_vote_offsets_s":
            check_count("the update", "clock votes", len(value), 0, MAX_SITE_COUNT)
            values[field.name] = dict(value)
        else:
            has_advertisements = True
    sequences = message.record_sequence, message.witnessed_sequence
    if min(sequences) < 0 or max(sequences) > MAX_SEQUENCE:
        raise InputError(f"the record sequences are {sequences}; expected 0 to {MAX_SEQUENCE}")
    if has_advertisements:
        # The sender's topology is larger if this router has missed a migration.
        check_count("the update", "advertisements", len(message.advertisements), 0, MAX_SITE_COUNT)
        # Each down link takes at least a byte.
        if sum(map(len, message.advertisements[:])) > 2 * MAX_LINK_COUNT:
            check_count(
                "the update", "down links", count_down_links(message), 0, 2 * MAX_LINK_COUNT
            )
        values["advertisements"] = decode_advertisements(message)
    return LinkStateUpdate(**values)


def encode_conditions(conditions: SiteConditions) -> forwarding_pb2.SiteConditions:
    return forwarding_pb2.SiteConditions(
        effective_at_s=conditions.effective_at_s,
        offered_gbps=pack_array(conditions.offered_gbps, FLOAT64),
        down_links=conditions.down_links,
        share_faults=conditions.share_faults,
        site_count=conditions.offered_gbps.shape[-1],
        has_classes=conditions.offered_gbps.ndim == 2,
        **_encode_readings("reading", conditions.readings),
        **_encode_readings("short_reading", conditions.short_readings),
    )


def _encode_readings(prefix: str, readings: tuple[TrafficReading, ...]) -> dict[str, Any]:
    return {
        f"{prefix}_time_s": pack_array(np.array([each.arrives_at_s for each in readings]), FLOAT64),
        f"{prefix}_gbps": b"".join(pack_array(each.rate_gbps, FLOAT64) for each in readings),
    }


def decode_conditions(
    message: forwarding_pb2.SiteConditions, topology: Topology, router: int
) -> SiteConditions:
    if not math.isfinite(message.effective_at_s):
        raise InputError(f"field effective_at_s holds {message.effective_at_s}")
    down_links = np.array(message.down_links, np.int32)
    check_range(down_links, "down_links", topology.link_count)
    is_own = (topology.link_source[down_links] == router) | (
        topology.link_target[down_links] == router
    )
    if not is_own.all():
        raise InputError(f"link {down_links[~is_own][0]} does not end at site {router}")
    site_count = topology.site_count
    offered_gbps = unpack_offered_rates(
        message, message.has_classes, message.site_count or site_count
    )
    return SiteConditions(
        message.effective_at_s,
        resize_with_zeros(offered_gbps, site_count),
        tuple(np.unique(down_links).tolist()),
        _decode_readings(message, "reading", offered_gbps.shape, site_count),
        tuple(message.share_faults),
        _decode_readings(message, "short_reading", offered_gbps.shape, site_count),
    )


def _decode_readings(
    message: forwarding_pb2.SiteConditions, prefix: str, shape: tuple[int, ...], site_count: int
) -> tuple[TrafficReading, ...]:
    time_s = unpack_array(message, f"{prefix}_time_s", FLOAT64)
    rate_gbps = unpack_measured_rates(message, f"{prefix}_gbps", len(time_s) * math.prod(shape))
    rate_gbps = resize_with_zeros(rate_gbps.reshape(len(time_s), *shape), site_count)
    return tuple(map(TrafficReading, time_s.tolist(), rate_gbps))
