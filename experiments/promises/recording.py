"""What the audit's clients sent and received. ``sent_s`` and ``received_s`` are on their clock."""

import asyncio
import gc
import time
from collections import defaultdict
from dataclasses import dataclass, field, replace
from typing import NamedTuple

import grpc

from geltrun.model.codec import compute_digest
from geltrun.model.node import NodeId, Role
from geltrun.node.inventory import read_inventory
from geltrun.node.transport import OBSERVER, Connector
from geltrun.protocols.rpc.clients import RouterClient, fetch_controller_state
from geltrun.protocols.rpc.generated.operations_pb2 import GetOperationalStateRequest
from geltrun.protocols.rpc.generated.operations_pb2_grpc import RouterOperationsStub
from geltrun.protocols.rpc.operations_messages import decode_operational_state

POLL_TIMEOUT_S = 1.0
GC_FREEZE_INTERVAL_S = 2.0
INTERNED_FIELDS = ("policies", "allowance", "offered_gbps")
UNUSED_FIELDS = ("offered_byte_count", "admitted_byte_count", "sent_byte_count")


class Call(NamedTuple):
    sent_s: float
    received_s: float
    reply: object  # None if the call failed


class Action(NamedTuple):
    """An injected fault, or an operator's command."""

    name: str
    target: NodeId | int | str
    start_s: float
    end_s: float
    error: str = ""


@dataclass
class Record:
    is_passive: bool  # the faults are then unknown
    polls: dict[NodeId, list[Call]] = field(default_factory=lambda: defaultdict(list))
    intent_polls: dict[NodeId, list[Call]] = field(default_factory=lambda: defaultdict(list))
    faults: list[Action] = field(default_factory=list)
    drills: list[Action] = field(default_factory=list)
    commands: list[Action] = field(default_factory=list)


async def poll_cluster(directory, network, record, interval_s):
    """Append the state of each router and controller to ``record``, forever."""
    connector, values = Connector.from_directory(directory, OBSERVER), {}

    def intern_value(value):
        return values.setdefault(compute_digest(value), value)

    async def fetch_state(node, channel):
        if node.role is Role.CONTROLLER:
            return await fetch_controller_state(channel, POLL_TIMEOUT_S)
        state = await RouterClient(channel).get_state(POLL_TIMEOUT_S)
        return replace(
            state,
            status=replace(state.status, advertisements=intern_value(state.status.advertisements)),
            **{name: intern_value(getattr(state, name)) for name in INTERNED_FIELDS},
            **dict.fromkeys(UNUSED_FIELDS),
        )

    async def fetch_intent(_node, channel):
        stub, request = RouterOperationsStub(channel), GetOperationalStateRequest()
        state = decode_operational_state(
            await stub.GetOperationalState(request, timeout=POLL_TIMEOUT_S)
        )
        return values.setdefault(state, state)

    async def poll_node(node, fetch_reply, polls):
        async with connector.open_channel(node) as channel:
            while True:
                sent_s = time.time()
                try:
                    reply = await fetch_reply(node, channel)
                except grpc.aio.AioRpcError:
                    reply = None
                polls[node].append(Call(sent_s, time.time(), reply))
                await asyncio.sleep(interval_s - time.time() % interval_s)

    async def freeze_objects():
        """A full garbage collection of a long record would stop all polls for seconds."""
        while True:
            await asyncio.sleep(GC_FREEZE_INTERVAL_S)
            gc.collect()
            gc.freeze()

    nodes = read_inventory(directory.inventory_path).list_nodes(network)
    nodes = [node for node in nodes if node.role is not Role.REPLAYER]
    routers = [node for node in nodes if node.role is Role.ROUTER]
    await asyncio.gather(
        freeze_objects(),
        *(poll_node(node, fetch_state, record.polls) for node in nodes),
        *(poll_node(node, fetch_intent, record.intent_polls) for node in routers),
    )
