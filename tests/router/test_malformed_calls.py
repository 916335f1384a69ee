"""Every field of every request to a router or a replayer is replaced by extreme values."""

import math
from contextlib import suppress
from copy import deepcopy

import grpc
import numpy as np
from pygnmi.spec.v080 import gnmi_pb2

from geltrun.model.codec import compute_digest
from geltrun.model.flows import FLOW_HEADER, SiteConditions
from geltrun.model.intent import IntentKind
from geltrun.model.limits import MAX_MESSAGE_BYTES
from geltrun.model.messages import Fence, LinkAdvertisement, LinkStateUpdate
from geltrun.model.plan import Plan
from geltrun.node.transport import OPERATOR
from geltrun.protocols.rpc.control_messages import encode_request
from geltrun.protocols.rpc.forwarding_messages import encode_conditions, encode_link_state
from geltrun.protocols.rpc.generated import (
    control_pb2,
    forwarding_pb2,
    operations_pb2,
    telemetry_pb2,
)
from geltrun.protocols.rpc.operations_messages import encode_intent_write
from geltrun.protocols.rpc.streams import SENDER_METADATA_KEY
from tests.intent_writes import build_write
from tests.router.loopback_cluster import ROUTING, LoopbackCluster, run_in_event_loop

MAX_REFUSAL_BYTES = 2000


def list_extreme_values(field, value):
    match value:
        case bool():
            return []
        case int():
            return [-1, 2**63 - 1 if field.type == field.TYPE_INT64 else 2**31 - 1]
        case float():
            return [math.nan, math.inf, -1e308, 1e308]
        case str():
            return ["", "\0/" * 2**16]
        case bytes():
            return [b"", value[:-1], b"\xff" * len(value), b"\x7f" * len(value), value * 1000]
    if field.type == field.TYPE_STRING:
        return [[""], ["\0/" * 2**10]]
    if field.type == field.TYPE_BYTES:
        return [[b""], [b"\xff"]]
    return [[-1], [2**31 - 1], list(range(10**5))]


def mutate_fields(message):
    for field in message.DESCRIPTOR.fields:
        value = getattr(message, field.name)
        if field.full_name == "geltrun.v1.LinkStateUpdate.advertisements":
            mutants = mutate_fields(control_pb2.LinkAdvertisement.FromString(value[0]))
            replacements = [[b"\xff"], *([each.SerializeToString()] for each in mutants)]
        elif field.message_type is None:
            replacements = list_extreme_values(field, value)
        elif field.full_name == "gnmi.PathElem.key":
            replacements = [{"": ""}, {"name": "\0/" * 2**10}, {"\0/" * 2**10: ""}]
        elif field.message_type.GetOptions().map_entry:
            replacements = [{-1: 1}, {2**31 - 1: 1}, {0: -1}, {0: 2**63 - 1}]
        elif hasattr(value, "add"):
            replacements = ([each] for first in value[:1] for each in mutate_fields(first))
        else:
            replacements = mutate_fields(value) if message.HasField(field.name) else []
        for replacement in replacements:
            mutant = deepcopy(message)
            mutant.ClearField(field.name)
            try:
                mutant.MergeFrom(type(message)(**{field.name: replacement}))
            except ValueError:  # the field is unsigned
                continue
            yield mutant


def list_requests(status):
    """The plan's version is stale, so that no mutant is a valid plan."""
    lease_s = status.bridge_at_s, status.safe_at_s
    plan = Plan("square", 0, 0, 1, 0, 0, *lease_s, status.boot_nonce, ROUTING)
    flows = forwarding_pb2.FlowUpdate(
        header=bytes(FLOW_HEADER.itemsize), rate_gbps=bytes(8), min_generation=bytes(32)
    )
    conditions = encode_conditions(SiteConditions(0.0, np.zeros(4), ()))
    write = encode_intent_write(build_write(IntentKind.LINK_DRAIN, 0))
    file = operations_pb2.DeploymentFile(deployment_id="absent", name="../name")
    link_state = encode_link_state(LinkStateUpdate((LinkAdvertisement(9, 1, ()),)))
    return [
        ("controller-0", "Router/SendRequest", encode_request(plan)),
        ("controller-0", "Router/SendRequest", encode_request(Fence("square", 0, 0, 1, 1))),
        ("router-1", "Forwarding/StreamFlows", flows),
        ("router-1", "Forwarding/StreamLinkState", link_state),
        ("router-1", "Forwarding/ExchangeLinkState", link_state),
        ("replayer-0", "Forwarding/StreamConditions", conditions),
        (OPERATOR, "RouterOperations/WriteIntent", write),
        (OPERATOR, "DeploymentFiles/StoreFile", file),
    ]


def has_settled_plan(state):
    """Router 3 does not run, so the policies change until both of its neighbours have said so."""
    advertisements = state.status.advertisements
    down_links = {link for each in advertisements for link in getattr(each, "down_links", ())}
    return len(state.policies.weight) and down_links == {1, 3}


def describe_plan(state):
    status = state.status
    lease = status.kind, status.election_id, status.version, status.bridge_at_s, status.safe_at_s
    return *lease, compute_digest(state.allowance), compute_digest(state.policies)


async def send_bytes(channel, caller, method, content):
    """Return the status code, and the response or the error's text."""
    metadata = [(SENDER_METADATA_KEY, caller)]
    try:
        call = channel.unary_unary(f"/geltrun.v1.{method}")(content, metadata=metadata)
        return grpc.StatusCode.OK, await call
    except grpc.aio.AioRpcError as error:
        return error.code(), error.details()


@run_in_event_loop
async def test_malformed_calls_get_short_refusals_and_leave_the_plan_in_force(tmp_path):
    async with LoopbackCluster(tmp_path, ["router-0", "router-1", "router-2"], (), 300) as cluster:
        await cluster.install_plan()
        before = await cluster.wait_for_state("router-0", has_settled_plan)
        for caller, method, message in list_requests(before.status):
            channel = await cluster.connect(caller, "router-0")
            for mutant in mutate_fields(message):
                code, reply = await send_bytes(channel, caller, method, mutant.SerializeToString())
                assert code in (grpc.StatusCode.OK, grpc.StatusCode.INVALID_ARGUMENT), reply
                assert len(reply) < MAX_REFUSAL_BYTES, method
            code, _ = await send_bytes(channel, caller, method, message.SerializeToString()[:-1])
            assert code is grpc.StatusCode.INVALID_ARGUMENT
        code, _ = await send_bytes(channel, caller, method, bytes(MAX_MESSAGE_BYTES + 1))
        assert code is grpc.StatusCode.RESOURCE_EXHAUSTED
        code, reply = await send_bytes(channel, "x" * 7000, "Forwarding/ExchangeLinkState", b"")
        assert code is grpc.StatusCode.PERMISSION_DENIED and len(reply) < MAX_REFUSAL_BYTES
        after = await cluster.wait_for_state("router-0", lambda state: True)
        assert describe_plan(after) == describe_plan(before)
        assert (await cluster.install_plan(version=2)).refusal is None


async def read_stream_status(channel, method, *contents, timeout_s=None):
    """Return the status code and its text, after any responses."""
    call = channel.stream_stream(method)(iter(contents), timeout=timeout_s)
    with suppress(grpc.aio.AioRpcError):
        async for _ in call:
            pass
    return await call.code(), await call.details()


@run_in_event_loop
async def test_malformed_gnmi_calls_get_short_refusals(tmp_path, caplog):
    path, encoding = gnmi_pb2.Path(elem=[{"name": "interfaces"}]), gnmi_pb2.JSON_IETF
    subscription = {"subscription": [{"path": path}], "encoding": encoding}
    requests = {
        "/gnmi.gNMI/Get": gnmi_pb2.GetRequest(path=[path], encoding=encoding),
        "/gnmi.gNMI/Subscribe": gnmi_pb2.SubscribeRequest(
            subscribe=subscription | {"mode": "ONCE"}
        ),
    }
    expected_codes = "OK", "INVALID_ARGUMENT", "UNIMPLEMENTED", "NOT_FOUND", "RESOURCE_EXHAUSTED"
    async with LoopbackCluster(tmp_path, ["router-0"]) as cluster:
        channel = await cluster.connect(OPERATOR, "router-0")
        for method, message in requests.items():
            for mutant in mutate_fields(message):
                code, text = await read_stream_status(channel, method, mutant.SerializeToString())
                assert code.name in expected_codes, text
                assert len(text) < MAX_REFUSAL_BYTES
            code, _ = await read_stream_status(channel, method, b"\xff")
            assert code is grpc.StatusCode.INVALID_ARGUMENT
        for mode in "STREAM", "POLL":
            first = gnmi_pb2.SubscribeRequest(subscribe=subscription | {"mode": mode})
            code, _ = await read_stream_status(channel, method, first.SerializeToString(), b"\xff")
            assert code is grpc.StatusCode.INVALID_ARGUMENT
        code, _ = await read_stream_status(channel, "/gnmi.gNMI/Absent")
        assert code is grpc.StatusCode.UNIMPLEMENTED
    assert "Traceback" not in caplog.text


@run_in_event_loop
async def test_malformed_telemetry_reads_are_refused(tmp_path, caplog):
    method = "/geltrun.v1.Telemetry/Read"
    async with LoopbackCluster(tmp_path, ["replayer-0"]) as cluster:
        channel = await cluster.connect("controller-0", "replayer-0")
        code, _ = await read_stream_status(channel, method, b"\xff")
        assert code is grpc.StatusCode.INVALID_ARGUMENT
        for first_cycle, last_cycle, timeout_s, expected_code in [
            (1, 0, None, "INVALID_ARGUMENT"),
            (-(2**63), 2**63 - 1, None, "INVALID_ARGUMENT"),
            (2**63 - 1, 2**63 - 1, 0.2, "DEADLINE_EXCEEDED"),
            (-(2**63), -(2**63), None, "OK"),
            (0, 0, None, "OK"),
        ]:
            request = telemetry_pb2.ReadRequest(first_cycle=first_cycle, last_cycle=last_cycle)
            content = request.SerializeToString()
            code, text = await read_stream_status(channel, method, content, timeout_s=timeout_s)
            assert code.name == expected_code, text
    assert "Traceback" not in caplog.text
