"""Recovery from machine faults on real processes, in cycles of full length.

Every node of the demo network has its own loopback address, as on its own machine. Each row gives
the longest time for which any router admitted no traffic after it had loaded its store.
"""

import argparse
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import ExitStack
from pathlib import Path

import numpy as np
from tabulate import tabulate

from benchmarks.commands import run_geltrun
from geltrun.lab.supervisor.local_run import reserve_loopback_ports
from geltrun.model import events
from geltrun.model.node import NodeId, Role
from geltrun.node.context import STORE_FILE_NAME
from geltrun.node.inventory import list_nodes
from geltrun.storage.deployment import read_network
from geltrun.storage.event_log import read_events
from geltrun.storage.run_directory import RunDirectory
from geltrun.storage.store import forget_boot

START_DELAY_S = 15
SUSPEND_S = 20.0
WALL, MONOTONIC, BOOT = range(3)
# Runs `geltrun`. Its first argument names a file with the errors of those three clocks.
LAUNCHER = """
import mmap, os, runpy, sys, time
from geltrun.clock import node_clock
errors_s = memoryview(mmap.mmap(os.open(sys.argv.pop(1), os.O_RDWR), 0)).cast("d")
read_clock = time.clock_gettime
time.clock_gettime = lambda clock: read_clock(clock) + errors_s[1 + (clock == time.CLOCK_BOOTTIME)]
time.monotonic = lambda: time.clock_gettime(time.CLOCK_MONOTONIC)
node_clock.read_wall_clock = lambda: time.time() + errors_s[0]
runpy.run_module("geltrun", run_name="__main__")
"""


class ProcessCluster:
    def __init__(self, root: Path, stack: ExitStack, observation_s: float) -> None:
        run_geltrun("generate", "small", root / "scenario")
        run_geltrun("provision", root / "scenario", root / "deployment")
        self.network = read_network(root / "deployment")
        self.nodes = list_nodes(self.network)
        self.routers = [node for node in self.nodes if node.role is Role.ROUTER]
        self.directory = RunDirectory(root / "cluster")
        self.processes: dict[NodeId, subprocess.Popen[bytes]] = {}
        self.root = root
        self._observation_s = observation_s
        entries = stack.enter_context(reserve_loopback_ports(self.nodes)).entries.items()
        rows = [
            f"{name},127.0.0.{host},{entry.port},nodes/{name}\n"
            for host, (name, entry) in enumerate(entries, 2)
        ]
        (root / "nodes.csv").write_text("node,host,port,data_directory\n" + "".join(rows))
        options = "--deployment", root / "deployment", "--inventory", root / "nodes.csv"
        output = "--output", self.directory.root
        run_geltrun(
            "configure", root / "scenario", *options, *output, "--start-delay", START_DELAY_S
        )
        stack.callback(self.cut_power, self.nodes)
        self.clock_errors_s = {
            node: np.memmap(root / f"{node}.clock", np.float64, "w+", shape=3)
            for node in self.nodes
        }
        self.start_nodes(self.nodes)
        time.sleep(START_DELAY_S)

    def start_nodes(self, nodes: Iterable[NodeId], directory: Path | None = None) -> None:
        for node in sorted(set(nodes) - self.processes.keys()):
            arguments = self.root / f"{node}.clock", "node", directory or self.directory.root, node
            command = [sys.executable, "-c", LAUNCHER, *map(str, arguments)]
            with (self.root / f"{node}.log").open("ab") as log:
                self.processes[node] = subprocess.Popen(command, stderr=log)

    def cut_power(self, nodes: Iterable[NodeId]) -> None:
        processes = {node: self.processes.pop(node) for node in self.processes.keys() & nodes}
        for process in processes.values():
            process.kill()
        for node, process in processes.items():
            process.wait()
            forget_boot(self.get_data_directory(node) / STORE_FILE_NAME)

    def set_wall_clocks(self, nodes: Iterable[NodeId], offset_s: float) -> None:
        for node in nodes:
            self.clock_errors_s[node][WALL] = offset_s

    def get_data_directory(self, node: NodeId) -> Path:
        return self.directory.root / "nodes" / str(node)

    def list_neighbours(self, router: NodeId) -> list[NodeId]:
        topology = self.network.topology
        sites = topology.arc_head[topology.find_outgoing_arcs(router.index)]
        return [self.routers[site] for site in sites]

    def observe_fault(self, inject_fault: Callable[[], object]) -> list[list[events.Event]]:
        """Start every node and inject the fault. Return the running routers' events since then."""
        self.start_nodes(self.nodes)
        time.sleep(2 * self._observation_s)
        counts = {node: len(self._read_log(node)) for node in self.routers}
        inject_fault()
        time.sleep(self._observation_s)
        return [self._read_log(node)[counts[node] :] for node in counts.keys() & self.processes]

    def _read_log(self, node: NodeId) -> list[events.Event]:
        return list(read_events(self.directory.get_event_log_path(node)))


def compute_outage(log: list[events.Event]) -> float:
    """Return the total time without an admitting plan; infinity if the log ends without one."""
    outage_s, since_s = 0.0, None
    for event in log:
        if isinstance(event, events.ClockStepped) and since_s is not None:
            since_s += event.step_s
        elif isinstance(event, events.ForwardingChanged):
            outage_s += 0.0 if since_s is None else event.time_s - since_s
            is_admitting = event.version and event.policies.rate_limit_gbps.any()
            since_s = None if is_admitting else event.time_s
    return outage_s if since_s is None else float("inf")


def measure_restarts(cluster: ProcessCluster) -> Iterator[tuple[str, float]]:
    def reboot_nodes(nodes: list[NodeId], down_nodes: list[NodeId], offset_s: float = 0.0) -> float:
        def inject_fault() -> None:
            cluster.cut_power(nodes + down_nodes)
            cluster.set_wall_clocks(nodes, offset_s)
            cluster.start_nodes(set(nodes) - set(down_nodes))

        logs = cluster.observe_fault(inject_fault)
        cluster.set_wall_clocks(nodes, 0.0)
        return max(map(compute_outage, logs))

    controllers = [node for node in cluster.nodes if node.role is Role.CONTROLLER]
    routers = [cluster.routers[site] for site in cluster.network.find_slice_routers(0)]
    first, neighbour = routers[0], cluster.list_neighbours(routers[0])[0]
    cases = {
        "a slice reboots, and one of its routers stays down": (routers, [first]),
        "every node reboots, and one router stays down": (cluster.nodes, [first]),
        "a router reboots without controllers and one neighbour": (
            [first],
            [*controllers, neighbour],
        ),
        "every router but one reboots without controllers": (
            cluster.routers,
            [*controllers, first],
        ),
    }
    for name, arguments in cases.items():
        yield name, reboot_nodes(*arguments)
    for offset_s in 3600.0, -3600.0:
        name = f"two adjacent routers start with clocks {offset_s:+.0f} s off"
        yield name, reboot_nodes([first, neighbour], [], offset_s)


def measure_clock_step(cluster: ProcessCluster) -> float:
    nodes = [cluster.routers[site] for site in cluster.network.find_slice_routers(0)]
    nodes += [NodeId(Role.CONTROLLER, 0), NodeId(Role.REPLAYER, 0)]
    logs = cluster.observe_fault(lambda: cluster.set_wall_clocks(nodes, 20.0))
    cluster.set_wall_clocks(nodes, 0.0)
    return max(map(compute_outage, logs))


def measure_suspend(cluster: ProcessCluster, stopped_clocks: list[int]) -> float:
    """Suspend two adjacent routers, and stop ``stopped_clocks`` meanwhile."""

    def suspend_machine() -> None:
        for node in nodes:
            cluster.processes[node].send_signal(signal.SIGSTOP)
        time.sleep(SUSPEND_S)
        for node in nodes:
            cluster.clock_errors_s[node][stopped_clocks] -= SUSPEND_S
            cluster.processes[node].send_signal(signal.SIGCONT)

    nodes = [cluster.routers[0], cluster.list_neighbours(cluster.routers[0])[0]]
    outages_s = list(map(compute_outage, cluster.observe_fault(suspend_machine)))
    if sum(map(bool, outages_s)) < len(nodes):
        raise RuntimeError("a resumed router admitted traffic without a synchronization")
    return max(outages_s)


def measure_missed_migration(cluster: ProcessCluster) -> float:
    """A router returns on a new machine, with no store and only the first deployment."""

    def replace_machine() -> None:
        cluster.cut_power([node])
        cluster.start_nodes([node], directory)

    root, node = cluster.directory.root, cluster.routers[-1]
    ignore = shutil.ignore_patterns("nodes", "logs")
    directory = shutil.copytree(root, cluster.root / "replacement", ignore=ignore)
    (directory / "logs").symlink_to(cluster.directory.log_directory)
    capacity_gbps = 2 * cluster.network.topology.link_capacity_gbps[0]
    run_geltrun("circuit", "resize", root, 0, "--capacity-gbps", capacity_gbps)
    outage_s = max(map(compute_outage, cluster.observe_fault(replace_machine)))
    cluster.cut_power([node])
    cluster.observe_fault(lambda: None)
    return outage_s


def measure_pause_detection(cluster: ProcessCluster) -> float:
    def pause_router() -> None:
        paused_at_s.append(time.time())
        cluster.processes[cluster.routers[0]].send_signal(signal.SIGSTOP)

    paused_at_s: list[float] = []
    logs = cluster.observe_fault(pause_router)
    cluster.processes[cluster.routers[0]].send_signal(signal.SIGCONT)
    losses = (event for log in logs for event in log if isinstance(event, events.NeighbourLost))
    return max(event.time_s for event in losses if event.neighbour == 0) - paused_at_s[0]


def measure_restore(cluster: ProcessCluster) -> tuple[float, float]:
    """Return the outage, and the highest rate limit of a router through the drained site."""

    def restore_slice() -> None:
        cluster.cut_power(nodes)
        for node in nodes:
            shutil.rmtree(cluster.get_data_directory(node))
            shutil.copytree(cluster.root / "backup" / str(node), cluster.get_data_directory(node))
        cluster.start_nodes(nodes)

    def compute_transit(event: events.ForwardingChanged) -> float:
        paths = event.policies.paths
        flow_gbps = (
            event.policies.rate_limit_gbps[paths.path_demand] * event.policies.compute_splits()
        )
        is_transit = cluster.network.topology.arc_tail[paths.arc] == site
        is_transit[paths.path_offset[:-1]] = False
        return float(flow_gbps[paths.hop_path[is_transit]].sum())

    nodes = [cluster.routers[site] for site in cluster.network.find_slice_routers(0)]
    site = max(nodes, key=lambda node: len(cluster.list_neighbours(node))).index
    nodes.append(NodeId(Role.CONTROLLER, 0))
    shutil.copytree(cluster.directory.root / "nodes", cluster.root / "backup")
    site_name = cluster.network.topology.site_names[site]
    run_geltrun("drain", cluster.directory.root, "--site", site_name, "--force")
    run_geltrun("freeze", cluster.directory.root, "--slice", 0)
    logs = cluster.observe_fault(restore_slice)
    changes = (each for log in logs for each in log if isinstance(each, events.ForwardingChanged))
    return max(map(compute_outage, logs)), max(map(compute_transit, changes))


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--seconds", type=float, default=20.0, help="to observe each fault; a longer outage is inf"
    )
    observation_s = parser.parse_args(argv).seconds
    with tempfile.TemporaryDirectory() as root, ExitStack() as stack:
        cluster = ProcessCluster(Path(root), stack, observation_s)
        rows = [("the wall clock of a slice's nodes steps by 20 s", measure_clock_step(cluster))]
        detection_s = measure_pause_detection(cluster)
        rows += measure_restarts(cluster)
        rows += [
            ("two adjacent routers resume from a suspend", measure_suspend(cluster, [MONOTONIC])),
            ("the same, with stopped boot clocks", measure_suspend(cluster, [MONOTONIC, BOOT])),
            ("a wiped router has missed a migration", measure_missed_migration(cluster)),
        ]
        outage_s, transit_gbps = measure_restore(cluster)
    rows.append(("a frozen slice is restored from before a drain", outage_s))
    print(tabulate(rows, ["fault", "longest outage, s"], "github", floatfmt=".2f"))
    print(f"\nRate limits through the drained site after that restore: {transit_gbps:.1f} Gbps")
    print(f"The last neighbour of a paused router took its links down after {detection_s:.2f} s")


if __name__ == "__main__":
    main()
