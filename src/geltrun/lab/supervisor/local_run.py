"""A whole cluster on loopback, for a fixed number of cycles."""

import asyncio
import os
import socket
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, replace

import psutil

from geltrun.clock import node_clock
from geltrun.lab.supervisor.machine import supervise_nodes
from geltrun.lab.supervisor.roles import RoleLoader, load_emulated_role
from geltrun.model.node import NodeId, Role
from geltrun.model.settings import ClusterSettings
from geltrun.model.topology import Topology
from geltrun.node.entry import NodeOptions
from geltrun.node.frames.sockets import raise_descriptor_limit
from geltrun.node.inventory import Inventory, InventoryEntry, list_nodes
from geltrun.node.monitoring.targets import write_targets
from geltrun.storage.deployment import read_network
from geltrun.storage.run_directory import RUN_SUPERVISOR_NAME, RunDirectory, write_json

MIN_CONNECT_TIME_S = 1.5
# CPU time of all nodes to start serving, connect, fence the routers and propagate the first flows.
CONNECT_CPU_S = 2.0
CONNECT_CPU_S_PER_ROUTER = 0.15
CONNECT_CPU_S_PER_ARC = 0.015
# Memory is sampled this long before each cycle's end. It locks the nodes' page tables, which would
# delay the next rollout.
QUIET_CYCLES = 0.25
MAX_REPORT_DELAY_S = 3.0


@dataclass
class ResourceUsage:
    """Of all processes of one role, sampled once per cycle."""

    max_resident_mib: float = 0.0  # of the largest process, counting shared pages in full
    max_total_mib: float = 0.0  # proportional set size, which counts shared pages once
    cpu_s: float = 0.0  # of the processes alive at the end


async def run_local_cluster(
    directory: RunDirectory,
    on_cycle_end: Callable[[int], None],
    controllers_per_slice: int = 1,
    load_role: RoleLoader = load_emulated_role,
    on_started: Callable[[ClusterSettings], None] = lambda _: None,
) -> None:
    """Run the prepared ``directory``, and set the epoch in its manifest."""
    manifest, network = directory.read_manifest(), read_network(directory.deployment_directory)

    def set_epoch(router_load_s: float) -> None:
        connect_time_s = _estimate_connect_time(network.topology, router_load_s)
        epoch_s = node_clock.read_time() + connect_time_s + 2 * manifest.settings.clock_error_s
        settings = replace(manifest.settings, epoch_s=epoch_s)
        directory.write_manifest(replace(manifest, settings=settings))

    usage: dict[Role, ResourceUsage] = defaultdict(ResourceUsage)
    nodes = list_nodes(network, controllers_per_slice)
    # An inventory without this log marks a configured cluster, which no later run may replace.
    directory.log_directory.mkdir(exist_ok=True)
    directory.get_event_log_path(RUN_SUPERVISOR_NAME).touch()
    with create_loopback_inventory(directory, nodes) as inventory:
        options = [NodeOptions(directory, inventory, node) for node in nodes]
        async with supervise_nodes(
            options, RUN_SUPERVISOR_NAME, set_epoch, load_role
        ) as supervisor:
            on_started(settings := directory.read_manifest().settings)
            reporter = asyncio.create_task(_report_cycles(directory, on_cycle_end))
            while (cycle := settings.get_cycle(node_clock.read_time())) < manifest.cycle_count:
                end_s = settings.get_cycle_start(max(cycle, 0) + 1)
                await asyncio.sleep(
                    end_s - QUIET_CYCLES * settings.cycle_s - node_clock.read_time()
                )
                await asyncio.to_thread(_sample_memory, supervisor.get_process_ids(), usage)
                await asyncio.sleep(end_s - node_clock.read_time())
            _sample_cpu_time(supervisor.get_process_ids(), usage)
    await reporter
    write_json(usage, directory.resource_usage_path)


def _estimate_connect_time(topology: Topology, router_load_s: float) -> float:
    """Return how long the loaded nodes need before cycle 0, on their part of this machine."""
    # The load average also counts threads that wait for other cores than this process may use.
    load_per_core = min(os.getloadavg()[0] / (os.cpu_count() or 1), 1.0)
    core_count = len(os.sched_getaffinity(0)) / (1 + load_per_core)
    cpu_s = CONNECT_CPU_S + CONNECT_CPU_S_PER_ROUTER * topology.router_count
    cpu_s += CONNECT_CPU_S_PER_ARC * topology.arc_count
    return MIN_CONNECT_TIME_S + max(router_load_s, cpu_s / core_count)


async def _report_cycles(directory: RunDirectory, on_cycle_end: Callable[[int], None]) -> None:
    manifest = directory.read_manifest()
    for cycle in range(manifest.cycle_count):
        # Reading all logs would otherwise compete with the next cycle's rollout.
        delay_s = QUIET_CYCLES * manifest.settings.cycle_s * (cycle + 1 < manifest.cycle_count)
        report_at_s = manifest.settings.get_cycle_start(cycle + 1) + min(
            delay_s, MAX_REPORT_DELAY_S
        )
        await asyncio.sleep(report_at_s - node_clock.read_time())
        await asyncio.to_thread(on_cycle_end, cycle)


@contextmanager
def create_loopback_inventory(directory: RunDirectory, nodes: list[NodeId]) -> Iterator[Inventory]:
    raise_descriptor_limit()
    with reserve_loopback_ports(nodes) as inventory:
        write_json(inventory, directory.inventory_path)
        write_targets(directory)
        yield inventory


@contextmanager
def reserve_loopback_ports(nodes: Sequence[NodeId]) -> Iterator[Inventory]:
    """Hold each node's ports, so that no other socket takes them while the node is down.

    With ``SO_REUSEADDR`` on both sockets, the node can listen on a port that is only bound here.
    """
    with ExitStack() as stack:

        def reserve_port() -> int:
            reservation = stack.enter_context(socket.socket())
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reservation.bind(("127.0.0.1", 0))
            return int(reservation.getsockname()[1])

        entries = {
            str(node): InventoryEntry("127.0.0.1", reserve_port(), f"nodes/{node}", reserve_port())
            for node in nodes
        }
        yield Inventory(entries)


def _sample_memory(process_ids: Mapping[NodeId, int], usage: dict[Role, ResourceUsage]) -> None:
    total_mib = dict.fromkeys(Role, 0.0)
    for node, process_id in process_ids.items():
        with suppress(psutil.Error):
            memory, role_usage = psutil.Process(process_id).memory_full_info(), usage[node.role]
            total_mib[node.role] += memory.pss / 2**20
            role_usage.max_resident_mib = max(role_usage.max_resident_mib, memory.rss / 2**20)
            role_usage.max_total_mib = max(role_usage.max_total_mib, total_mib[node.role])


def _sample_cpu_time(process_ids: Mapping[NodeId, int], usage: dict[Role, ResourceUsage]) -> None:
    for node, process_id in process_ids.items():
        with suppress(psutil.Error):
            usage[node.role].cpu_s += sum(psutil.Process(process_id).cpu_times()[:2])
