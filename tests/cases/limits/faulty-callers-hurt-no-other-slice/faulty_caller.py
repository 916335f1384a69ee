"""Sends each kind of request as fast as it can: faulty_caller.py DIRECTORY CALLER ROUTER SEED."""

import asyncio
import json
import os
import random
import sys
import time
from collections import Counter
from contextlib import AsyncExitStack, suppress
from dataclasses import replace
from functools import partial
from pathlib import Path

import grpc
import numpy as np
from pygnmi.spec.v080 import gnmi_pb2

from geltrun.model.limits import MAX_MESSAGE_BYTES, MAX_PATHS_PER_POLICY
from geltrun.model.messages import NONCE_BITS, Fence, Generation
from geltrun.model.node import NodeId, Role
from geltrun.model.paths import PathSet
from geltrun.model.plan import Plan
from geltrun.node.frames.channel import NodeChannel
from geltrun.node.frames.connection import PREFACE
from geltrun.node.frames.sockets import raise_descriptor_limit
from geltrun.node.transport import OBSERVER, Connector
from geltrun.protocols.rpc.clients import RouterClient
from geltrun.protocols.rpc.control_messages import compute_max_plan_bytes, encode_request
from geltrun.protocols.rpc.generated import control_pb2, operations_pb2
from geltrun.storage.deployment import read_router_config
from geltrun.storage.run_directory import RunDirectory

PHASE_S, MAX_EXTENSION_COUNT = 2.0, 15  # A phase is extended until it has a result.
CALLS_PER_GRPC_CHANNEL = 60
READ_REQUEST_BYTES = 2**20  # the limit of the protocol reference
SEND_REQUEST = "/geltrun.v1.Router/SendRequest"
FORBIDDEN_METHODS = [
    "/geltrun.v1.Router/GetTime",
    "/geltrun.v1.RouterOperations/WriteIntent",
    "/geltrun.v1.DeploymentFiles/StoreFile",
    "/geltrun.v1.Forwarding/ExchangeLinkState",
    "/geltrun.v1.Forwarding/StreamLinkState",
    "/geltrun.v1.Shares/StreamLoans",
    "/gnmi.gNMI/Set",
]


def repeat_empty_fields(numbers, byte_count):
    """Empty submessages are what takes longest to parse."""
    return b"".join(bytes([n << 3 | 2, 0]) for n in numbers) * (byte_count // 2 // len(numbers))


class FaultyCaller:
    def __init__(self, directory, name, router, seed):
        self.name, self.random = name, random.Random(f"{name} {seed}")
        self.connector = Connector.from_directory(directory, name)
        self.settings = directory.read_manifest().settings
        self.config = config = read_router_config(directory.deployment_directory, router)
        self.router = NodeId(Role.ROUTER, router)
        self.recipient = config.deployment_id, config.slice_index, router
        paths = directory.deployment_directory.iterdir()
        self.largest_file_name = max(paths, key=lambda path: path.stat().st_size).name
        self.counts = Counter()  # of the current phase's results

    def list_phases(self):
        """Return each name, number of concurrent calls, callee and function for one call."""

        def build_phase(name, call_count, method, content=b"", node=self.router):
            return name, call_count, node, partial(self.send_bytes, [method], content)

        file = operations_pb2.DeploymentFile(name=self.largest_file_name).SerializeToString()
        subscription = gnmi_pb2.SubscribeRequest(
            subscribe={"subscription": [{"mode": "SAMPLE"}], "encoding": "PROTO"}
        ).SerializeToString()
        get = gnmi_pb2.GetRequest(encoding="PROTO").SerializeToString()
        many_paths = repeat_empty_fields([2], READ_REQUEST_BYTES)
        forbidden = partial(self.send_bytes, FORBIDDEN_METHODS, b"")
        phases = [
            build_phase("states", 1500, "/geltrun.v1.Router/GetState"),
            build_phase("status streams", 1500, "/geltrun.v1.Router/WatchStatus"),
            build_phase("files", 1500, "/geltrun.v1.DeploymentFiles/ReadFile", file),
            build_phase("oversized", 4, SEND_REQUEST, bytes(MAX_MESSAGE_BYTES)),
            build_phase("gNMI Get", 500, "/gnmi.gNMI/Get", get),
            build_phase("gNMI paths", 50, "/gnmi.gNMI/Get", many_paths),
            build_phase("gNMI Subscribe", 50, "/gnmi.gNMI/Subscribe", subscription),
            ("forbidden methods", 1500, self.router, forbidden),
            ("idle connections", 1500, self.router, self.hold_connection),
        ]
        if self.name == OBSERVER:
            index = (self.config.slice_index + 1) % self.config.network.slice_count
            controller, service = NodeId(Role.CONTROLLER, index), "/geltrun.v1.ControllerOperations"
            sites = operations_pb2.GetFrozenPlansRequest(sites=list(range(128)) * 8000)
            content = sites.SerializeToString()
            return [
                *phases,
                build_phase("intent", 1500, "/geltrun.v1.RouterOperations/GetOperationalState"),
                build_phase("freeze", 1500, f"{service}/GetFreeze", node=controller),
                build_phase("frozen plans", 50, f"{service}/GetFrozenPlans", content, controller),
            ]
        poll = encode_request(Fence(*self.recipient, 0)).SerializeToString()
        plan_bytes = max(compute_max_plan_bytes(self.config.network), READ_REQUEST_BYTES)
        entries = [0] * (plan_bytes - 100)
        routers = control_pb2.RouterRequest(fence={"generation": {"revoked_sites": entries}})
        links = control_pb2.RouterRequest(plan={"drained_links": entries})
        return [
            *phases,
            build_phase("polls", 2000, SEND_REQUEST, poll),
            build_phase("revoked routers", 4, SEND_REQUEST, routers.SerializeToString()),
            build_phase("drained links", 4, SEND_REQUEST, links.SerializeToString()),
            build_phase(
                "plans and fences", 4, SEND_REQUEST, repeat_empty_fields([1, 2], plan_bytes)
            ),
            ("generations", 1, self.router, self.announce_generation),
            ("plans", 1, self.router, self.send_plan),
        ]

    async def send_bytes(self, methods, content, channel):
        codecs = {"request_serializer": bytes, "response_deserializer": bytes}
        call = channel.unary_stream(self.random.choice(methods), **codecs)(content)
        try:
            async for _ in call:
                self.counts["responses"] += 1
        finally:
            if isinstance(channel, NodeChannel):
                await call.aclose()
            else:
                call.cancel()

    async def hold_connection(self, channel):
        entry = self.connector.inventory.get_entry(self.router)
        with suppress(OSError):
            reader, writer = await asyncio.open_connection(entry.host, entry.port)
            try:
                writer.write(PREFACE if isinstance(channel, NodeChannel) else b"PRI * HTTP/2.0")
                self.counts["connections"] += 1
                await reader.read()
            finally:
                writer.close()

    async def send_fence(self, client, has_new_generation):
        status = (await client.send_request(Fence(*self.recipient, 0), 10)).status
        network, index = self.config.network, self.config.slice_index
        generation = status.find_generation(index)
        last_round = max(status.election_id, generation.generation_id) >> NONCE_BITS
        election_id = (last_round // network.slice_count + 1) * network.slice_count + index
        election_id <<= NONCE_BITS
        if has_new_generation:
            until_s = self.settings.compute_lease_bound(time.time())
            routers = tuple(map(int, network.find_slice_routers(index)))
            generation = Generation(index, election_id, until_s, routers)
        fields = *self.recipient, election_id, status.election_id, 0
        generation = generation if generation.generation_id else None
        fence = Fence(*fields, generation, announce_until_s=time.time() + 3)
        return await client.send_request(fence, 10)

    async def announce_generation(self, channel):
        reply = await self.send_fence(RouterClient(channel), True)
        self.counts[reply.refusal or "accepted"] += 1

    async def send_plan(self, channel):
        """Each policy of the safe plan repeats its paths as often as a plan may."""
        client, routing = RouterClient(channel), self.config.safe_routing
        status, paths = (await self.send_fence(client, False)).status, routing.policies.paths
        arcs = [each.tolist() for each in np.split(paths.arc, paths.path_offset[1:-1])]
        bounds = zip(paths.demand_offset[:-1], paths.demand_offset[1:], strict=True)
        lists = [(arcs[a:b] * MAX_PATHS_PER_POLICY)[:MAX_PATHS_PER_POLICY] for a, b in bounds]
        paths, generator = PathSet.from_lists(lists), np.random.default_rng(status.version)
        for version in range(status.version + 1, status.version + 1000):
            weight = generator.integers(1, 1000, paths.path_count, np.uint32)
            policies = replace(routing.policies, paths=paths, weight=weight)
            end_s = self.settings.compute_lease_bound(time.time() - 1)
            lease = self.settings.get_cycle(time.time()), end_s, end_s
            fields = *self.recipient, status.election_id, version, *lease, status.boot_nonce
            reply = await client.send_request(
                Plan(*fields, replace(routing, policies=policies)), 10
            )
            self.counts[reply.refusal or "accepted"] += 1

    async def run_phase(self, call_count, node, make_call, is_grpc):
        async def repeat_call(channel):
            while True:
                try:
                    await make_call(channel)
                except grpc.aio.AioRpcError as error:
                    self.counts[error.code().name] += 1
                await asyncio.sleep(0)

        open_channel = (
            self.connector.open_channel if is_grpc else partial(NodeChannel, self.connector)
        )
        async with AsyncExitStack() as stack:
            tasks = []
            for index in range(call_count):
                if index % CALLS_PER_GRPC_CHANNEL == 0:
                    channel = await stack.enter_async_context(open_channel(node))
                tasks.append(asyncio.create_task(repeat_call(channel)))
            for _ in range(MAX_EXTENSION_COUNT):
                for task in (await asyncio.wait(tasks, timeout=PHASE_S))[0]:
                    task.result()
                if self.counts.keys() - {"UNAVAILABLE", "DEADLINE_EXCEEDED"}:
                    break
            while tasks := [task for task in tasks if task.cancel()]:
                await asyncio.wait(tasks, timeout=0.1)

    async def run_phases(self):
        phases = [(*each, is_grpc) for each in self.list_phases() for is_grpc in (False, True)]
        self.random.shuffle(phases)
        for name, *arguments in phases:
            self.counts = Counter()
            await self.run_phase(*arguments)
            transport = "gRPC" if arguments[-1] else "frames"
            record = {"time_s": round(time.time(), 1), "phase": name, "transport": transport}
            print(json.dumps(record | {"results": self.counts}), flush=True)


if __name__ == "__main__":
    raise_descriptor_limit()
    os.nice(5)  # It stands for a program on another machine.
    directory, name, router, seed = sys.argv[1:]
    caller = FaultyCaller(RunDirectory(Path(directory)), name, int(router), seed)
    asyncio.run(caller.run_phases())
