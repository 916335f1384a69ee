import dataclasses
from functools import partial

import numpy as np
import pytest

from geltrun.model.codec import encode_value
from geltrun.model.errors import InputError
from geltrun.model.flows import FLOW_HEADER, Flows, FlowUpdate, SiteConditions
from geltrun.model.messages import (
    Fence,
    Generation,
    LinkAdvertisement,
    Refusal,
    RouterReply,
    RouterStatus,
)
from geltrun.model.paths import PathSet
from geltrun.model.plan import NO_POLICIES, Allowance, ForwardingKind, Plan, PolicyTable, Routing
from geltrun.model.traffic import CounterReads, Demands, DemandView
from geltrun.protocols.rpc import control_messages, forwarding_messages, telemetry_messages
from tests.topologies import build_topology

TOPOLOGY = build_topology([(0, 1, 100, 1), (1, 2, 100, 1)])
ALLOWANCE = Allowance.from_dense(np.array([0.5, 0, 0.25, 0]))
POLICIES = PolicyTable(
    np.int32([1, 2]),
    np.array([5.0, np.inf]),
    PathSet.from_lists([[[0]], [[0, 2]]]),
    np.uint32([1, 2**32 - 1]),
)
PLAN = Plan("id", 1, 0, 2**62, 7, -1, 10.5, 12.5, 2**64 - 1, Routing(POLICIES, ALLOWANCE))
READS = CounterReads(-3, np.int32([0, 1]), np.int32([2, 0]), np.uint64([0, 2**64 - 1]), np.ones(2))
VIEW = DemandView(4, Demands(READS.source, READS.target, np.array([0.0, 3.5])))
FLOWS = Flows(
    np.array([(5, 9.0, 1, 0, 0), (6, np.inf, 0, 2, 1)], FLOW_HEADER), np.ones(2), np.int32([0, 2])
)

REQUEST_CODEC = control_messages.encode_request, control_messages.decode_request
TELEMETRY_CODEC = (
    telemetry_messages.encode_telemetry,
    partial(telemetry_messages.decode_telemetry, router_count=3),
)
CASES = {
    "plan": (PLAN, *REQUEST_CODEC),
    "empty_plan": (
        dataclasses.replace(PLAN, routing=Routing(NO_POLICIES, ALLOWANCE)),
        *REQUEST_CODEC,
    ),
    "fence": (Fence("", 0, 0, 0), *REQUEST_CODEC),
    "reads": (READS, *TELEMETRY_CODEC),
    "view": (VIEW, *TELEMETRY_CODEC),
    "flows": (
        FlowUpdate(FLOWS, np.int64([6, 0, 0])),
        forwarding_messages.encode_flow_update,
        partial(forwarding_messages.decode_flow_update, topology=TOPOLOGY),
    ),
    "conditions": (
        SiteConditions(3.0, np.ones(3), (0,)),
        forwarding_messages.encode_conditions,
        partial(forwarding_messages.decode_conditions, topology=TOPOLOGY, router=0),
    ),
}


def list_array_fields(message):
    for field, value in message.ListFields():
        if isinstance(value, bytes):
            yield message, field.name, value
        elif hasattr(value, "ListFields"):
            yield from list_array_fields(value)


@pytest.mark.parametrize("case", CASES)
def test_a_value_survives_the_wire_unchanged(case):
    value, encode, decode = CASES[case]
    message = encode(value)
    received = decode(message.FromString(message.SerializeToString()))
    assert encode_value(received) == encode_value(value)


@pytest.mark.parametrize("refusal", [None, *Refusal])
def test_a_reply_survives_the_wire_unchanged(refusal):
    for kind in ForwardingKind:
        advertisements = (LinkAdvertisement(2, 2**60, (1,), (0, 1)), Generation(1, 2**50, 9.0))
        status = RouterStatus(1, "id", 5, 6, 7, kind, -np.inf, np.inf, advertisements)
        reply = RouterReply(6, 7, status, refusal, "detail")
        assert control_messages.decode_reply(control_messages.encode_reply(reply)) == reply


@pytest.mark.parametrize("case", ["plan", "reads", "view", "flows", "conditions"])
def test_an_array_of_the_wrong_length_is_refused(case):
    value, encode, decode = CASES[case]
    message = encode(value)
    for owner, name, content in list(list_array_fields(message)):
        for damaged in (b"", content[:-1], content[:-8], content * 2):
            setattr(owner, name, damaged)
            with pytest.raises(InputError):
                decode(message)
        setattr(owner, name, content)


@pytest.mark.parametrize(
    ("case", "field_name", "array", "expected_error"),
    [
        ("plan", "path_offset", np.int32([0, 4, 3]), "path_offset does not ascend"),
        ("plan", "policy_offset", np.int32([1, 1, 2]), "policy_offset does not ascend"),
        ("reads", "source", np.int32([0, 3]), "source holds 3"),
        ("reads", "source", np.int32([1, 1]), "not unique and sorted"),
        ("reads", "read_time_s", np.array([0, np.nan]), "read_time_s"),
        ("view", "rate_gbps", np.array([0, np.inf]), "rate_gbps holds inf"),
        ("flows", "rate_gbps", np.array([1, np.nan]), "rate_gbps holds nan"),
        ("flows", "segment", np.int32([0, -1]), "segment holds -1"),
        ("flows", "header", np.array([(0, 0, 3, 1, 0)] * 2, FLOW_HEADER), "headend holds 3"),
        ("flows", "min_generation", np.int64([2**63 - 1, 0, 0]), "min_generation holds"),
        ("conditions", "offered_gbps", np.array([0, -1.0, 0]), "offered_gbps holds -1"),
    ],
)
def test_an_invalid_value_is_named(case, field_name, array, expected_error):
    value, encode, decode = CASES[case]
    message = encode(value)
    (owner,) = [owner for owner, name, _ in list_array_fields(message) if name == field_name]
    setattr(owner, field_name, array.tobytes())
    with pytest.raises(InputError, match=expected_error):
        decode(message)


def test_the_transition_of_an_older_router_reads_as_static_shares():
    status = RouterStatus(1, "id", 5, 6, 7, ForwardingKind.PLAN, 0.0, 0.0, ())
    message = control_messages.encode_status(status)
    record = message.intent.add(kind="share_mode", sequence=1, share_mode="transition")
    assert control_messages.decode_status(message).advertisements[0].share_mode == "static"
    record.share_mode = "other"
    with pytest.raises(InputError, match="unknown value 'other'"):
        control_messages.decode_status(message)
