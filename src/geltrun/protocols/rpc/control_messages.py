"""Conversions between model values and the messages of ``control.proto``.

A decoder raises ``InputError`` if a message's arrays are inconsistent with each other. Whether a
plan fits the topology and the router's limits is decided by the router, which replies with a
refusal.
"""

import math
from collections.abc import Collection
from dataclasses import asdict
from typing import Any

import numpy as np

from geltrun.model.classes import CLASS_COUNT
from geltrun.model.errors import InputError
from geltrun.model.messages import (
    Advertisement,
    Fence,
    Generation,
    GrantReset,
    LinkAdvertisement,
    LoanRevocation,
    Refusal,
    RouterReply,
    RouterRequest,
    RouterState,
    RouterStatus,
)
from geltrun.model.paths import PathSet
from geltrun.model.plan import Allowance, ForwardingKind, Plan, PolicyTable, Routing
from geltrun.protocols.rpc.generated import control_pb2, forwarding_pb2
from geltrun.protocols.rpc.intent_messages import decode_intent, encode_intent
from geltrun.protocols.rpc.packed_arrays import (
    FLOAT64,
    INT32,
    UINT32,
    UINT64,
    pack_array,
    pack_classes,
    unpack_array,
    unpack_classes,
    unpack_offered_rates,
    unpack_offsets,
    unpack_rates,
)

_REFUSAL_BY_NUMBER: dict[int, Refusal | None] = {control_pb2.REFUSAL_NONE: None} | {
    control_pb2.Refusal.Value(f"REFUSAL_{refusal.name}"): refusal for refusal in Refusal
}
_KIND_BY_NUMBER = {
    control_pb2.ForwardingKind.Value(f"FORWARDING_KIND_{kind.name}"): kind
    for kind in ForwardingKind
}


def encode_request(request: RouterRequest) -> control_pb2.RouterRequest:
    if isinstance(request, Fence):
        return control_pb2.RouterRequest(fence=control_pb2.Fence(**asdict(request)))
    plan = control_pb2.Plan(
        deployment_id=request.deployment_id,
        slice_index=request.slice_index,
        headend=request.headend,
        election_id=request.election_id,
        version=request.version,
        cycle=request.cycle,
        bridge_at_s=request.bridge_at_s,
        safe_at_s=request.safe_at_s,
        boot_nonce=request.boot_nonce,
        policies=_encode_policies(request.routing.policies),
        allowance=_encode_allowance(request.routing.allowance),
        drained_links=request.drained_links,
    )
    return control_pb2.RouterRequest(plan=plan)


def decode_request(message: control_pb2.RouterRequest) -> RouterRequest:
    if message.HasField("fence"):
        fence = message.fence
        return Fence(
            fence.deployment_id,
            fence.slice_index,
            fence.headend,
            fence.election_id,
            fence.previous_election_id,
            fence.request_id,
            _decode_generation(fence.generation) if fence.HasField("generation") else None,
            fence.next_generation_id,
            fence.active_election_id,
            fence.heartbeat_at_s,
            fence.is_announcement,
        )
    if not message.HasField("plan"):
        raise InputError("the request holds neither a plan nor a fence")
    plan = message.plan
    return Plan(
        deployment_id=plan.deployment_id,
        slice_index=plan.slice_index,
        headend=plan.headend,
        election_id=plan.election_id,
        version=plan.version,
        cycle=plan.cycle,
        bridge_at_s=plan.bridge_at_s,
        safe_at_s=plan.safe_at_s,
        boot_nonce=plan.boot_nonce,
        routing=_decode_routing(plan),
        drained_links=tuple(plan.drained_links),
    )


def encode_reply(reply: RouterReply) -> control_pb2.RouterReply:
    return control_pb2.RouterReply(
        election_id=reply.election_id,
        version=reply.version,
        status=encode_status(reply.status),
        refusal=f"REFUSAL_{reply.refusal.name}" if reply.refusal else None,
        detail=reply.detail,
        request_id=reply.request_id,
        policies=_encode_policies(reply.routing.policies) if reply.routing else None,
        allowance=_encode_allowance(reply.routing.allowance) if reply.routing else None,
        safe_allowance=_encode_allowance(reply.safe_allowance) if reply.safe_allowance else None,
    )


def decode_reply(message: control_pb2.RouterReply) -> RouterReply:
    if message.refusal not in _REFUSAL_BY_NUMBER:
        raise InputError(f"field refusal holds the unknown value {message.refusal}")
    return RouterReply(
        message.election_id,
        message.version,
        decode_status(message.status),
        _REFUSAL_BY_NUMBER[message.refusal],
        message.detail,
        message.request_id,
        _decode_routing(message) if message.HasField("policies") else None,
        _decode_allowance(message.safe_allowance) if message.HasField("safe_allowance") else None,
    )


def encode_status(status: RouterStatus) -> control_pb2.RouterStatus:
    return control_pb2.RouterStatus(
        site=status.site,
        deployment_id=status.deployment_id,
        boot_nonce=status.boot_nonce,
        election_id=status.election_id,
        version=status.version,
        kind=f"FORWARDING_KIND_{status.kind.name}",
        bridge_at_s=status.bridge_at_s,
        safe_at_s=status.safe_at_s,
        software_version=status.software_version,
        clock_s=status.clock_s,
        abstains=status.abstains,
        granted_units=status.granted_units,
        heartbeat_age_s=status.heartbeat_age_s,
        **encode_advertisements(status.advertisements),
    )


def decode_status(message: control_pb2.RouterStatus) -> RouterStatus:
    if message.kind not in _KIND_BY_NUMBER:
        raise InputError(f"field kind holds the unknown value {message.kind}")
    return RouterStatus(
        site=message.site,
        deployment_id=message.deployment_id,
        boot_nonce=message.boot_nonce,
        election_id=message.election_id,
        version=message.version,
        kind=_KIND_BY_NUMBER[message.kind],
        bridge_at_s=message.bridge_at_s,
        safe_at_s=message.safe_at_s,
        advertisements=decode_advertisements(message),
        software_version=message.software_version,
        clock_s=message.clock_s,
        abstains=message.abstains,
        granted_units=unpack_array(message, "granted_units", np.dtype("<u2")).tobytes(),
        heartbeat_age_s=message.heartbeat_age_s
        if message.HasField("heartbeat_age_s")
        else math.inf,
    )


def encode_advertisements(entries: Collection[Advertisement]) -> dict[str, Any]:
    """Return the fields that hold ``entries`` in a status or in a link-state update."""
    return {
        "advertisements": [vars(each) for each in entries if isinstance(each, LinkAdvertisement)],
        "intent": encode_intent(entries),
        "generations": [vars(each) for each in entries if isinstance(each, Generation)],
        "loan_revocations": [vars(each) for each in entries if isinstance(each, LoanRevocation)],
        "grant_resets": [vars(each) for each in entries if isinstance(each, GrantReset)],
    }


def decode_advertisements(
    message: control_pb2.RouterStatus | forwarding_pb2.LinkStateUpdate,
) -> tuple[Advertisement, ...]:
    return (
        *map(_decode_link_advertisement, message.advertisements),
        *decode_intent(message.intent),
        *map(_decode_generation, message.generations),
        *(LoanRevocation(each.until_s) for each in message.loan_revocations),
        *(GrantReset(each.origin, each.time_s) for each in message.grant_resets),
    )


def encode_state(state: RouterState) -> control_pb2.RouterState:
    share = state.policer_share
    return control_pb2.RouterState(
        status=encode_status(state.status),
        policies=_encode_policies(state.policies),
        allowance=_encode_allowance(state.allowance),
        time_s=state.time_s,
        offered_gbps=pack_array(state.offered_gbps, FLOAT64),
        offered_byte_count=pack_array(state.offered_byte_count, UINT64),
        admitted_byte_count=pack_array(state.admitted_byte_count, UINT64),
        outgoing_arc=pack_array(state.outgoing_arc, INT32),
        capacity_gbps=pack_array(state.capacity_gbps, FLOAT64),
        slice_count=len(state.slice_load_gbps),
        slice_load_gbps=pack_array(state.slice_load_gbps, FLOAT64),
        policer_drop_gbps=pack_array(state.policer_drop_gbps, FLOAT64),
        sent_byte_count=pack_array(state.sent_byte_count, UINT64),
        dropped_byte_count=pack_array(state.dropped_byte_count, UINT64),
        delivered_gbps=state.delivered_gbps,
        policer_share=b"" if share is None else pack_array(share, FLOAT64),
        has_classes=state.offered_gbps.ndim == 2,
        ungranted_arc_count=state.ungranted_arc_count,
    )


def decode_state(message: control_pb2.RouterState) -> RouterState:
    bytes_per_site = FLOAT64.itemsize * (CLASS_COUNT if message.has_classes else 1)
    site_count = len(message.offered_gbps) // bytes_per_site
    offered_gbps = unpack_offered_rates(message, message.has_classes, site_count)
    offered_byte_count, admitted_byte_count = (
        unpack_array(message, name, UINT64, offered_gbps.size).reshape(offered_gbps.shape)
        for name in ("offered_byte_count", "admitted_byte_count")
    )
    outgoing_arc = unpack_array(message, "outgoing_arc", INT32)
    arc_count = len(outgoing_arc)
    shape, size = (message.slice_count, arc_count), message.slice_count * arc_count
    share = None
    if message.policer_share:
        share = unpack_rates(message, "policer_share", size).reshape(shape)
    return RouterState(
        status=decode_status(message.status),
        policies=_decode_policies(message.policies),
        allowance=_decode_allowance(message.allowance),
        time_s=message.time_s,
        offered_gbps=offered_gbps,
        offered_byte_count=offered_byte_count,
        admitted_byte_count=admitted_byte_count,
        outgoing_arc=outgoing_arc,
        capacity_gbps=unpack_rates(message, "capacity_gbps", arc_count),
        slice_load_gbps=unpack_rates(message, "slice_load_gbps", size).reshape(shape),
        policer_drop_gbps=unpack_rates(message, "policer_drop_gbps", size).reshape(shape),
        sent_byte_count=unpack_array(message, "sent_byte_count", UINT64, arc_count),
        dropped_byte_count=unpack_array(message, "dropped_byte_count", UINT64, arc_count),
        delivered_gbps=message.delivered_gbps,
        policer_share=share,
        ungranted_arc_count=message.ungranted_arc_count,
    )


def _decode_link_advertisement(message: control_pb2.LinkAdvertisement) -> LinkAdvertisement:
    return LinkAdvertisement(
        message.origin, message.sequence, tuple(message.down_links), tuple(message.generation_ids)
    )


def _decode_generation(message: control_pb2.Generation) -> Generation:
    return Generation(message.slice_index, message.generation_id, message.until_s)


def _decode_routing(message: control_pb2.Plan | control_pb2.RouterReply) -> Routing:
    return Routing(_decode_policies(message.policies), _decode_allowance(message.allowance))


def _encode_policies(policies: PolicyTable) -> control_pb2.PolicyTable:
    return control_pb2.PolicyTable(
        endpoint=pack_array(policies.endpoint, INT32),
        rate_limit_gbps=pack_array(policies.rate_limit_gbps, FLOAT64),
        policy_offset=pack_array(policies.paths.demand_offset, INT32),
        path_offset=pack_array(policies.paths.path_offset, INT32),
        arc=pack_array(policies.paths.arc, INT32),
        weight=pack_array(policies.weight, UINT32),
        traffic_class=pack_classes(policies.traffic_class),
    )


def _decode_policies(message: control_pb2.PolicyTable) -> PolicyTable:
    endpoint = unpack_array(message, "endpoint", INT32)
    rate_limit_gbps = unpack_array(message, "rate_limit_gbps", FLOAT64, len(endpoint))
    weight = unpack_array(message, "weight", UINT32)
    arc = unpack_array(message, "arc", INT32)
    policy_offset = unpack_offsets(message, "policy_offset", len(endpoint), len(weight))
    path_offset = unpack_offsets(message, "path_offset", len(weight), len(arc))
    paths = PathSet(policy_offset, path_offset, arc)
    traffic_class = unpack_classes(message, len(endpoint))
    return PolicyTable(endpoint, rate_limit_gbps, paths, weight, traffic_class)


def _encode_allowance(allowance: Allowance) -> control_pb2.Allowance:
    return control_pb2.Allowance(
        arc=pack_array(allowance.arc, INT32), fraction=pack_array(allowance.fraction, FLOAT64)
    )


def _decode_allowance(message: control_pb2.Allowance) -> Allowance:
    arc = unpack_array(message, "arc", INT32)
    return Allowance(arc, unpack_array(message, "fraction", FLOAT64, len(arc)))
