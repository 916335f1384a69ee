"""Conversions between model values and the messages of ``control.proto``.

A field has the same name on both sides, so only those of different types are listed here.

A decoder raises ``InputError`` if a message's arrays are inconsistent with each other. Whether a
plan fits the topology and the router's limits is decided by the router, which replies with a
refusal.
"""

import math
from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np
from msgspec import UNSET

from geltrun.model.classes import CLASS_COUNT
from geltrun.model.deployment import Network
from geltrun.model.errors import InputError
from geltrun.model.limits import MAX_LINK_COUNT, MAX_PATHS_PER_POLICY, MAX_SITE_COUNT, check_count
from geltrun.model.messages import (
    Fence,
    Generation,
    Refusal,
    RouterReply,
    RouterRequest,
    RouterState,
    RouterStatus,
    StepReport,
)
from geltrun.model.paths import PathSet
from geltrun.model.plan import Allowance, ForwardingKind, Plan, PolicyTable, Routing
from geltrun.protocols.rpc.advertisement_messages import (
    NO_ADVERTISEMENTS,
    add_advertisements,
    decode_advertisement,
    decode_advertisements,
)
from geltrun.protocols.rpc.generated import control_pb2
from geltrun.protocols.rpc.packed_arrays import (
    FLOAT64,
    INT32,
    UINT32,
    UINT64,
    decode_fields,
    encode_fields,
    pack_array,
    pack_classes,
    unpack_array,
    unpack_classes,
    unpack_measured_rates,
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


def compute_max_plan_bytes(network: Network, path_count: int = MAX_PATHS_PER_POLICY) -> int:
    """Return a bound on the request of a valid plan with ``path_count`` paths per policy."""
    topology = network.topology
    policy_bytes = 20 + path_count * (8 + 4 * network.max_segment_depth)
    array_bytes = CLASS_COUNT * topology.site_count * policy_bytes
    return array_bytes + 24 * topology.arc_count + 3 * topology.link_count + 1024


def encode_request(request: RouterRequest, has_policies: bool = True) -> control_pb2.RouterRequest:
    if isinstance(request, Fence):
        generation = request.generation and encode_fields(
            request.generation, control_pb2.Generation
        )
        fence = encode_fields(request, control_pb2.Fence, generation=generation)
        return control_pb2.RouterRequest(fence=fence)
    policies = _encode_policies(request.routing.policies) if has_policies else None
    allowance = _encode_allowance(request.routing.allowance)
    settled = _encode_allowance(request.settled_allowance) if request.settled_allowance else None
    plan = encode_fields(
        request, control_pb2.Plan, policies=policies, allowance=allowance, settled_allowance=settled
    )
    return control_pb2.RouterRequest(plan=plan)


def decode_request(
    message: control_pb2.RouterRequest, policies: PolicyTable | None = None
) -> RouterRequest:
    """``policies`` are those of a plan that omits its own."""
    fence, plan = message.fence, message.plan
    if message.HasField("fence"):
        router_count = len(fence.generation.revoked_sites)
        check_count("the generation", "revoked routers", router_count, 0, MAX_SITE_COUNT)
        has_generation = fence.HasField("generation")
        generation = decode_advertisement(fence.generation, Generation) if has_generation else None
        nonce = fence.resumed_boot_nonce if fence.HasField("resumed_boot_nonce") else None
        return decode_fields(fence, Fence, generation=generation, resumed_boot_nonce=nonce)
    if not message.HasField("plan"):
        raise InputError("the request holds neither a plan nor a fence")
    check_count("the plan", "drained links", len(plan.drained_links), 0, MAX_LINK_COUNT)
    routing = Routing(
        policies or _decode_policies(plan.policies), _decode_allowance(plan.allowance)
    )
    is_handover, links = plan.HasField("settled_allowance"), tuple(plan.drained_links)
    settled = _decode_allowance(plan.settled_allowance) if is_handover else UNSET
    return decode_fields(
        plan, Plan, routing=routing, drained_links=links, settled_allowance=settled
    )


def encode_reply(reply: RouterReply) -> control_pb2.RouterReply:
    return encode_fields(
        reply,
        control_pb2.RouterReply,
        status=encode_status(reply.status),
        refusal=reply.refusal and f"REFUSAL_{reply.refusal.name}",
        safe_allowance=reply.safe_allowance and _encode_allowance(reply.safe_allowance),
        cursor=0,
        is_delta=False,
        **_encode_routing(reply.routing),
    )


def decode_reply(message: control_pb2.RouterReply) -> RouterReply:
    if message.refusal not in _REFUSAL_BY_NUMBER:
        raise InputError(f"field refusal holds the unknown value {message.refusal}")
    has_safe_allowance = message.HasField("safe_allowance")
    return decode_fields(
        message,
        RouterReply,
        status=decode_status(message.status),
        refusal=_REFUSAL_BY_NUMBER[message.refusal],
        routing=_decode_routing(message) if message.HasField("policies") else None,
        safe_allowance=_decode_allowance(message.safe_allowance) if has_safe_allowance else None,
    )


def encode_status(status: RouterStatus) -> control_pb2.RouterStatus:
    kind, entries = f"FORWARDING_KIND_{status.kind.name}", status.advertisements
    steps = status.step_report
    step_report = steps and vars(steps) | {"rates_gbps": dict(steps.rates_gbps)}
    message = encode_fields(
        status, control_pb2.RouterStatus, kind=kind, step_report=step_report, **NO_ADVERTISEMENTS
    )
    return add_advertisements(message, entries)


def decode_status(message: control_pb2.RouterStatus) -> RouterStatus:
    if message.kind not in _KIND_BY_NUMBER:
        raise InputError(f"field kind holds the unknown value {message.kind}")
    has_heartbeat = message.HasField("heartbeat_age_s")
    is_resumable = message.HasField("resumable_bridge_at_s")
    steps = message.step_report
    step_report = decode_fields(
        steps, StepReport, rates_gbps=tuple(sorted(steps.rates_gbps.items()))
    )
    return decode_fields(
        message,
        RouterStatus,
        kind=_KIND_BY_NUMBER[message.kind],
        advertisements=decode_advertisements(message),
        granted_units=unpack_array(message, "granted_units", np.dtype("<u2")).tobytes(),
        heartbeat_age_s=message.heartbeat_age_s if has_heartbeat else math.inf,
        resumable_bridge_at_s=message.resumable_bridge_at_s if is_resumable else None,
        step_report=step_report if message.HasField("step_report") else None,
    )


def encode_state(state: RouterState) -> control_pb2.RouterState:
    share, expired_fields = state.policer_share, _encode_routing(state.expired_routing)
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
        expired_policies=expired_fields["policies"],
        expired_allowance=expired_fields["allowance"],
        data_plane_error=state.data_plane_error,
        device_lag_s=state.device_lag_s,
        device_error=state.device_error,
        admitted_gbps=b"" if (gbps := state.admitted_gbps) is None else pack_array(gbps, FLOAT64),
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
    admitted_gbps = None
    if message.admitted_gbps:
        admitted_gbps = unpack_measured_rates(message, "admitted_gbps", offered_gbps.size)
        admitted_gbps = admitted_gbps.reshape(offered_gbps.shape)
    expired_routing = None
    if message.HasField("expired_policies"):
        expired_routing = Routing(
            _decode_policies(message.expired_policies), _decode_allowance(message.expired_allowance)
        )
    return RouterState(
        status=decode_status(message.status),
        policies=_decode_policies(message.policies),
        allowance=_decode_allowance(message.allowance),
        time_s=message.time_s,
        offered_gbps=offered_gbps,
        offered_byte_count=offered_byte_count,
        admitted_byte_count=admitted_byte_count,
        outgoing_arc=outgoing_arc,
        capacity_gbps=unpack_measured_rates(message, "capacity_gbps", arc_count),
        slice_load_gbps=unpack_measured_rates(message, "slice_load_gbps", size).reshape(shape),
        policer_drop_gbps=unpack_measured_rates(message, "policer_drop_gbps", size).reshape(shape),
        sent_byte_count=unpack_array(message, "sent_byte_count", UINT64, arc_count),
        dropped_byte_count=unpack_array(message, "dropped_byte_count", UINT64, arc_count),
        delivered_gbps=message.delivered_gbps,
        policer_share=share,
        ungranted_arc_count=message.ungranted_arc_count,
        expired_routing=expired_routing,
        data_plane_error=message.data_plane_error,
        device_lag_s=message.device_lag_s,
        device_error=message.device_error,
        admitted_gbps=admitted_gbps,
    )


def encode_routings(routings: Mapping[int, Routing]) -> list[control_pb2.Plan]:
    return [
        control_pb2.Plan(headend=router, **_encode_routing(e)) for router, e in routings.items()
    ]


def decode_routings(messages: Iterable[control_pb2.Plan]) -> dict[int, Routing]:
    return {message.headend: _decode_routing(message) for message in messages}


def _encode_routing(routing: Routing | None) -> dict[str, Any]:
    return {
        "policies": routing and _encode_policies(routing.policies),
        "allowance": routing and _encode_allowance(routing.allowance),
    }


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
