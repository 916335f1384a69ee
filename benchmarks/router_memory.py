"""Measures the peak memory of one router process against the number of flows that cross it.

This process is the router's controller and all of its neighbours, over mutual TLS. The first row
has the flows of the safe plans. In the others two bundles carry every flow, as they do when they
are a region's only connection.

With ``--relay`` the router is the relay of the largest slice, and this process is also its members
and the other relays. Their traffic and grants change without pause.
"""

import argparse
import asyncio
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import AsyncExitStack, nullcontext
from pathlib import Path

import grpc
import numpy as np
import psutil
from tabulate import tabulate

from benchmarks.durability import TIMEOUT_S, PlanSender
from benchmarks.relay_peers import RelayPeer, list_relays
from geltrun.lab.supervisor.local_run import reserve_loopback_ports
from geltrun.model.arrays import select_rows
from geltrun.model.classes import CLASS_COUNT
from geltrun.model.deployment import Deployment, Network
from geltrun.model.flows import FLOW_HEADER, NO_FLOWS, Flows, FlowUpdate
from geltrun.model.messages import INITIAL_SEQUENCE, Fence, LinkStateUpdate
from geltrun.model.node import NodeId, Role
from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import ShareMode
from geltrun.node.certificates import issue_certificates
from geltrun.node.context import Call, NodeContext
from geltrun.node.entry import NodeOptions
from geltrun.node.frames.sockets import raise_descriptor_limit
from geltrun.node.inventory import get_node_slice, list_nodes
from geltrun.node.transport import Connector
from geltrun.protocols.rpc.clients import RouterClient
from geltrun.protocols.rpc.forwarding_messages import encode_flow_update, encode_link_state
from geltrun.protocols.rpc.generated import forwarding_pb2, forwarding_pb2_grpc
from geltrun.protocols.rpc.streams import SENDER_METADATA_KEY, StreamReceiver
from geltrun.storage.deployment import read_deployment
from geltrun.storage.run_directory import RunDirectory, RunManifest, write_json

START_DELAY_S = 10.0
UPDATES_PER_ROW = 8
RELAY_BID_COUNT = 10  # of the relay, before the first row
RELAY_TIMEOUT_S = 120.0


class Neighbour(forwarding_pb2_grpc.ForwardingServicer):
    """Witnesses each write, and synchronizes as version 0.5.0 does, with an empty database."""

    def __init__(self, context: NodeContext, router: NodeId, has_update: asyncio.Event) -> None:
        def build_receiver(message_type: type, handle_message: Callable) -> StreamReceiver:
            return StreamReceiver(
                context, message_type, lambda: [router], lambda _: nullcontext(handle_message)
            )

        self.confirmations: asyncio.Queue[forwarding_pb2.LinkStateUpdate] = asyncio.Queue()
        self.StreamFlows = build_receiver(forwarding_pb2.FlowUpdate, lambda _: has_update.set())
        self.StreamLinkState = build_receiver(
            forwarding_pb2.LinkStateUpdate,
            lambda message: self.confirmations.put_nowait(build_confirmation(message)),
        )

    async def ExchangeLinkState(self, message: object, _: Call) -> object:  # noqa: N802 (gRPC)
        return build_confirmation(message)


def build_confirmation(message: forwarding_pb2.LinkStateUpdate) -> forwarding_pb2.LinkStateUpdate:
    update = LinkStateUpdate(
        record_sequence=INITIAL_SEQUENCE + 1,
        witnessed_sequence=message.record_sequence,
        clock_s=time.time(),
    )
    return encode_link_state(update)


def collect_flows(deployment: Deployment, arc: int) -> Flows:
    """Return the flows that the safe plans send over ``arc``."""
    parts = [NO_FLOWS]
    for headend, routing in enumerate(deployment.safe_routings):
        paths = routing.policies.paths
        for hop in np.flatnonzero(paths.arc == arc):
            if routing.policies.weight[path := paths.hop_path[hop]]:
                segment = paths.arc[hop + 1 : paths.path_offset[path + 1]]
                header = np.array([(1, np.inf, headend, len(segment), 0)], FLOW_HEADER)
                parts.append(Flows(header, np.ones(1), segment))
    return Flows.from_parts(parts)


def sample_flows(flows: Flows, flow_count: int, generator: np.random.Generator) -> Flows:
    """Return ``flow_count`` of ``flows``, repeated if necessary, at new small rates."""
    rows = np.resize(np.arange(len(flows.header)), flow_count)
    segment = flows.segment[select_rows(flows.segment_offset, rows)[1]]
    return Flows(flows.header[rows], generator.uniform(0, 1e-6, flow_count), segment)


def build_context(options: NodeOptions, site: int) -> NodeContext:
    node, root = NodeId(Role.ROUTER, site), options.directory.root
    connector = Connector.from_directory(options.directory, str(node))
    address = options.inventory.get_entry(node).address
    directories = options.directory.deployment_directory, root
    return NodeContext(node, ClusterSettings(), *directories, None, connector, address)


def list_peer_sites(network: Network, relay_site: int) -> set[int]:
    members = network.find_slice_routers(network.router_slice[relay_site])
    return {*members, *list_relays(network)} - {relay_site}


async def start_neighbour(
    stack: AsyncExitStack,
    options: NodeOptions,
    site: int,
    has_update: asyncio.Event,
    peer: RelayPeer | None,
) -> object:
    """Return the neighbour's open ``StreamFlows`` call."""

    def add_services(server: grpc.aio.Server) -> None:
        forwarding_pb2_grpc.add_ForwardingServicer_to_server(service, server)
        if peer:
            peer.service.add_to_server(server)

    context = build_context(options, site)
    service = Neighbour(context, options.node, has_update)
    await stack.enter_async_context(context.serve(add_services))
    channel = await stack.enter_async_context(context.connector.open_channel(options.node))
    stub = forwarding_pb2_grpc.ForwardingStub(channel)
    arguments = {"metadata": [(SENDER_METADATA_KEY, str(context.node))], "wait_for_ready": True}

    async def generate_confirmations() -> AsyncIterator[forwarding_pb2.LinkStateUpdate]:
        while True:
            yield await service.confirmations.get()

    stack.callback(stub.StreamLinkState(generate_confirmations(), **arguments).cancel)
    return stub.StreamFlows(**arguments)


async def measure_router(
    deployment: Deployment,
    options: NodeOptions,
    process_id: int,
    flow_counts: list[int],
    peers: dict[int, RelayPeer],
) -> list[tuple[int, float, float]]:
    config = deployment.build_router_config(options.node.index)
    topology, generator = config.network.topology, np.random.default_rng(101)
    sender = PlanSender(config, options.directory.read_manifest().settings, generator)
    arcs = topology.find_outgoing_arcs(config.site) ^ 1
    arc_flows = [collect_flows(deployment, arc) for arc in arcs]
    safe_counts = np.array([len(flows.header) for flows in arc_flows])
    is_busiest = np.isin(range(len(arcs)), np.argsort([len(f.segment) for f in arc_flows])[-2:])
    min_generation, has_update, rows = np.zeros(topology.router_count, int), asyncio.Event(), []
    async with AsyncExitStack() as stack:
        sites = topology.arc_tail[arcs].tolist()
        tasks = await stack.enter_async_context(asyncio.TaskGroup())
        for site, peer in peers.items():
            stack.callback(tasks.create_task(peer.run_forever()).cancel)
            if site not in sites:
                context = build_context(options, site)
                await stack.enter_async_context(context.serve(peer.service.add_to_server))
        calls = [
            await start_neighbour(stack, options, site, has_update, peers.get(site))
            for site in sites
        ]
        connector = Connector.from_directory(options.directory, f"controller-{config.slice_index}")
        client = RouterClient(await stack.enter_async_context(connector.open_channel(options.node)))
        fence = Fence(config.deployment_id, config.slice_index, config.site, election_id=1)
        boot_nonce = (await client.send_request(fence, TIMEOUT_S)).status.boot_nonce
        async with asyncio.timeout(RELAY_TIMEOUT_S):
            while peers and max(each.bid_count for each in peers.values()) < RELAY_BID_COUNT:
                await sender.install_plan(client, boot_nonce)
                await asyncio.sleep(1.0)
        for counts in [safe_counts, *(is_busiest * count // 2 for count in flow_counts)]:
            cpu_s = -sum(psutil.Process(process_id).cpu_times())
            for _ in range(UPDATES_PER_ROW):
                await sender.install_plan(client, boot_nonce)
                await client.get_state(TIMEOUT_S)
                has_update.clear()
                for call, flows, count in zip(calls, arc_flows, counts, strict=True):
                    update = FlowUpdate(sample_flows(flows, count, generator), min_generation)
                    await call.write(encode_flow_update(update))
                await asyncio.wait_for(has_update.wait(), TIMEOUT_S)
            cpu_s += sum(psutil.Process(process_id).cpu_times())
            rows.append((counts.sum(), read_peak_mib(process_id), 1e3 * cpu_s / UPDATES_PER_ROW))
        # A server that is stopped with open streams logs each of them.
        psutil.Process(process_id).kill()
        await asyncio.sleep(0.5)
    return rows


def read_peak_mib(process_id: int) -> float:
    status = Path(f"/proc/{process_id}/status").read_text()
    return int(re.findall(r"VmHWM:\s*(\d+) kB", status)[0]) / 1024


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("deployment_directory", type=Path)
    parser.add_argument("--flows", type=int, nargs="*", default=[50_000, 100_000, 150_000])
    parser.add_argument("--relay", action="store_true")
    parser.add_argument("--classes", action="store_true", help="the relay's claims have classes")
    arguments = parser.parse_args(argv)
    deployment = read_deployment(arguments.deployment_directory)
    network, topology = deployment.network, deployment.network.topology
    site, peer_sites = int(np.bincount(topology.arc_tail).argmax()), set()
    if arguments.relay:
        site = list_relays(network)[np.bincount(network.router_slice).argmax()]
        peer_sites = list_peer_sites(network, site)
    neighbours = topology.arc_head[topology.find_outgoing_arcs(site)].tolist()
    nodes = [NodeId(Role.ROUTER, each) for each in (site, *peer_sites.union(neighbours))]
    nodes.append(NodeId(Role.CONTROLLER, int(deployment.network.router_slice[site])))
    raise_descriptor_limit()
    all_nodes = list_nodes(deployment.network)  # The router also calls its relays.
    with tempfile.TemporaryDirectory() as name, reserve_loopback_ports(all_nodes) as inventory:
        directory = RunDirectory(Path(name))
        directory.deployment_directory.symlink_to(arguments.deployment_directory.resolve())
        write_json(inventory, directory.inventory_path)
        names = {str(node): get_node_slice(deployment.network, node) for node in nodes}
        issue_certificates(names, directory.certificate_directory, Path(name, "authority"), 1)
        share_mode = ShareMode.DYNAMIC if arguments.relay else ShareMode.STATIC
        settings = ClusterSettings(epoch_s=time.time() + START_DELAY_S, share_mode=share_mode)
        directory.write_manifest(RunManifest(settings.replace_cycle(10.0), 1, is_simulated=False))
        options = NodeOptions(directory, inventory, nodes[0])
        class_count = CLASS_COUNT if arguments.classes else 1
        peers = {
            each: RelayPeer(build_context(options, each), network, site, class_count)
            for each in peer_sites
        }
        command = [sys.executable, "-m", "geltrun", "node", name, str(nodes[0])]
        process = subprocess.Popen(command)
        try:
            rows = asyncio.run(
                measure_router(deployment, options, process.pid, arguments.flows, peers)
            )
        finally:
            process.kill()
            process.wait()
    headers = [f"flows from {len(neighbours)} neighbours", "peak (MiB)", "CPU per update (ms)"]
    print(tabulate(rows, headers, "github", floatfmt=".0f"))


if __name__ == "__main__":
    main()
