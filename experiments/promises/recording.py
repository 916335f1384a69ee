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
SUBSET_POLL_TIMEOUT_S = 8.0  # Hundreds of routers on one machine reply late during a rollout.
GC_FREEZE_INTERVAL_S = 2.0
INTERNED_FIELDS = ("allowance", "offered_gbps", "outgoing_arc", "capacity_gbps")
UNUSED_FIELDS = tuple(f"{name}_byte_count" for name in ("offered", "admitted", "sent", "dropped"))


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


async def poll_cluster(
    directory, network, record, interval_s, intent_interval_s=None, node_subset=None
):
    """Append the state of each router and controller to ``record``, forever.

    With ``node_subset`` only those nodes are polled, each at its own phase of the interval and
    with ``SUBSET_POLL_TIMEOUT_S``.
    """
    connector, values = Connector.from_directory(directory, OBSERVER), {}
    timeout_s = SUBSET_POLL_TIMEOUT_S if node_subset else POLL_TIMEOUT_S

    def intern_value(value):
        return values.setdefault(compute_digest(value), value)

    async def fetch_state(node, channel):
        if node.role is Role.CONTROLLER:
            return await fetch_controller_state(channel, timeout_s)
        state = await RouterClient(channel).get_state(timeout_s)
        status, policies = state.status, state.policies
        status = replace(
            status,
            advertisements=intern_value(status.advertisements),
            granted_units=values.setdefault(status.granted_units, status.granted_units),
        )
        return replace(
            state,
            status=status,
            policies=intern_value(replace(policies, paths=intern_value(policies.paths))),
            **{name: intern_value(getattr(state, name)) for name in INTERNED_FIELDS},
            **dict.fromkeys(UNUSED_FIELDS),
        )

    async def fetch_intent(_node, channel):
        stub, request = RouterOperationsStub(channel), GetOperationalStateRequest()
        state = decode_operational_state(await stub.GetOperationalState(request, timeout=timeout_s))
        return values.setdefault(state, state)

    async def poll_node(node, fetch_reply, polls, period_s):
        phase_s = period_s * node_subset.index(node) / len(node_subset) if node_subset else 0.0
        async with connector.open_channel(node) as channel:
            while True:
                sent_s = time.time()
                try:
                    reply = await fetch_reply(node, channel)
                except grpc.aio.AioRpcError:
                    reply = None
                polls[node].append(Call(sent_s, time.time(), reply))
                await asyncio.sleep(period_s - (time.time() - phase_s) % period_s)

    async def freeze_objects():
        """A full garbage collection of a long record would stop all polls for seconds."""
        while True:
            await asyncio.sleep(GC_FREEZE_INTERVAL_S)
            gc.collect()
            gc.freeze()

    nodes = node_subset or read_inventory(directory.inventory_path).list_nodes(network)
    nodes = [node for node in nodes if node.role is not Role.REPLAYER]
    routers = [node for node in nodes if node.role is Role.ROUTER]
    intent_interval_s = intent_interval_s or interval_s
    await asyncio.gather(
        freeze_objects(),
        *(poll_node(node, fetch_state, record.polls, interval_s) for node in nodes),
        *(
            poll_node(node, fetch_intent, record.intent_polls, intent_interval_s)
            for node in routers
        ),
    )
