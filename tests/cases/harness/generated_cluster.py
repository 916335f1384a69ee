"""A cluster on a generated network, in which each node has its own directory.

With `has_namespaces`, every node and the operator get a network namespace behind a routing hub,
and the calling process moves into the hub's namespace. That needs root.
"""

import ctypes
import fcntl
import heapq
import multiprocessing
import os
import random
import select
import shutil
import signal
import struct
import time
from dataclasses import replace
from pathlib import Path

import numpy as np

from geltrun.lab.generator import dynamics
from geltrun.lab.generator.classes import assign_classes
from geltrun.lab.generator.network import NetworkShape
from geltrun.lab.generator.presets import Preset, generate_scenario
from geltrun.ops.formats.scenario import write_scenario
from geltrun.storage.deployment import read_network
from harness.cluster import Cluster, list_routers, list_slice_nodes
from harness.faults import FaultLibrary
from harness.workspace import PORT_RANGE, run_program

CLONE_NEWNET = 0x40000000
TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001


def write_workload(
    workspace,
    seed,
    cycle_s,
    cycle_count,
    site_count=20,
    slice_count=4,
    row_s=None,
    shift_period_s=0,
    build_faults=None,
    has_second_deployment=False,
    load=1.0,
):
    """Write `scenario` (peak traffic, classes), `deployment` and optionally `deployment-2`."""
    directory = workspace.root
    shape = NetworkShape(
        site_count=site_count,
        bundle_count=int(site_count * 2.2),
        link_count=int(site_count * 7.5),
        mean_utilization=0.7,
    )
    preset = Preset(shape, site_count * (site_count - 1), 1300.0 * site_count, slice_count)
    scenario = assign_classes(generate_scenario(preset, seed, cycle_count, load, hold_peak=True))
    scenario = replace(scenario, traffic=replace(scenario.traffic, interval_s=float(cycle_s)))
    options = ["--workers", "1", "--training-samples", "40"]
    write_scenario(scenario, directory / "scenario")
    workspace.run_geltrun("provision", "scenario", "deployment", *options)
    network = read_network(directory / "deployment")
    site_factor = np.where(network.site_slice % 2, 0.7, 1.3)
    if has_second_deployment:
        history = scenario.history
        history = replace(history, rate_gbps=history.rate_gbps * site_factor[history.source])
        write_scenario(replace(scenario, history=history), directory / "scenario-2")
        workspace.run_geltrun(
            "provision",
            "scenario-2",
            "deployment-2",
            "--from",
            "deployment",
            *options,
        )
    if row_s:
        repeat_count = round(cycle_s / row_s)
        rate_gbps = np.repeat(scenario.traffic.rate_gbps, repeat_count, axis=0)
        rate_gbps = rate_gbps * np.random.default_rng(seed).lognormal(0, 0.03, rate_gbps.shape)
        traffic = replace(scenario.traffic, rate_gbps=rate_gbps, interval_s=float(row_s))
        scenario = replace(scenario, traffic=traffic, rows_per_cycle=repeat_count)
    if shift_period_s:
        scenario = dynamics.add_shift(
            scenario, site_factor[scenario.traffic.source], shift_period_s / cycle_s
        )
    if build_faults:
        scenario = replace(scenario, faults=tuple(build_faults(network)))
    write_scenario(scenario, directory / "scenario")
    return network


def run_ip(lines, prefix=()):
    run_program(*prefix, "ip", "-batch", "-", input="\n".join(lines) + "\n")


def delay_packets(descriptor, delays_s, loss_probability):
    """Return each packet to the TUN device after ``delays_s[source, target]``, by node index."""
    packets = []
    while True:
        timeout_s = max(packets[0][0] - time.monotonic(), 0) if packets else None
        if select.select([descriptor], [], [], timeout_s)[0]:
            packet = os.read(descriptor, 65536)
            delay_s = delays_s.get((packet[14] - 1, packet[18] - 1), 0)
            if random.random() >= loss_probability:
                heapq.heappush(packets, (time.monotonic() + delay_s, packet))
        while packets and packets[0][0] <= time.monotonic():
            os.write(descriptor, heapq.heappop(packets)[1])


class GeneratedCluster(Cluster):
    def __init__(
        self, workspace, network, controllers_per_slice=1, has_namespaces=False, has_tls=False
    ):
        super().__init__(workspace)
        self.network, self.has_namespaces, self.has_tls = network, has_namespaces, has_tls
        self.controllers = [
            f"controller-{index}" + (f"-{instance}" if instance else "")
            for index in range(network.slice_count)
            for instance in range(controllers_per_slice)
        ]
        self.nodes = list_routers(network.topology.site_count) + self.controllers
        self.nodes += list_slice_nodes(network.slice_count, ["replayer"])
        self.namespaces, self.node_options = {}, []
        self.faults = FaultLibrary(self.root, [])

    def __exit__(self, *_):
        super().__exit__()
        for name in self.namespaces.values():
            run_program("ip", "netns", "delete", name, expected_statuses=None)

    def create_namespaces(self):
        def add_namespace(key):
            self.namespaces[key] = name = f"audit-{os.getpid()}-{key}"
            run_program("ip", "netns", "add", name)
            return name

        descriptor = os.open(f"/run/netns/{add_namespace('hub')}", os.O_RDONLY)
        if ctypes.CDLL(None, use_errno=True).setns(descriptor, CLONE_NEWNET):
            raise OSError(ctypes.get_errno(), "setns failed")
        for key, value in (
            ("ip_forward", "1"),
            ("conf/all/rp_filter", "0"),
            ("conf/default/rp_filter", "0"),
        ):
            Path("/proc/sys/net/ipv4", key).write_text(value)
        run_ip(["link set lo up", "rule add priority 10 iif lo lookup main"])
        for index, node in enumerate([*self.nodes, "operator"], 1):
            name, self.hosts[node] = add_namespace(node), f"10.77.{index}.2"
            run_ip(
                [
                    f"link add name hub{index} type veth peer name uplink netns {name}",
                    f"address add 10.77.{index}.1/24 dev hub{index}",
                    f"link set hub{index} up",
                ]
            )
            run_ip(
                [
                    "link set lo up",
                    f"address add 10.77.{index}.2/24 dev uplink",
                    "link set uplink up",
                    f"route add default via 10.77.{index}.1",
                ],
                self.get_prefix(node),
            )

    def get_prefix(self, node):
        return (
            ["nsenter", f"--net=/run/netns/{self.namespaces[node]}"] if self.has_namespaces else []
        )

    def configure(self, start_delay_s, *options):
        if self.has_namespaces:
            self.create_namespaces()
        self.write_inventory(self.nodes, has_metrics=True)
        self.run_configure(start_delay_s, options=options, has_tls=self.has_tls)
        shutil.copytree(
            self.directory, self.root / "template", ignore=shutil.ignore_patterns("logs")
        )
        (self.directory / "logs").mkdir(exist_ok=True)
        for node in self.nodes:
            self.replace_disk(node)

    def get_node_directory(self, node):
        return self.root / "machines" / node

    def replace_disk(self, node, source=None):
        """Replace the node's directory by `source`, or the configured one. Keep its event logs."""
        root = self.get_node_directory(node)
        shutil.rmtree(root, ignore_errors=True)
        shutil.copytree(source or self.root / "template", root)
        (root / "logs").symlink_to((self.directory / "logs").resolve())

    def back_up_disk(self, node):
        """Copy the node's directory while the process is stopped, and return the copy's path."""
        target = self.root / "backups" / node
        shutil.rmtree(target, ignore_errors=True)
        self.signal_node(node, signal.SIGSTOP)
        try:
            shutil.copytree(
                self.get_node_directory(node), target, ignore=shutil.ignore_patterns("logs")
            )
        finally:
            self.signal_node(node, signal.SIGCONT)
        return target

    def start_node(self, node):
        options = ["--insecure"] if self.has_namespaces and not self.has_tls else []
        variables = self.faults.list_variables(node, self.get_node_directory(node))
        return super().start_node(
            node, *options, *self.node_options, prefix=self.get_prefix(node), environment=variables
        )

    def signal_node(self, node, signal_number):
        if node in self.processes:
            super().signal_node(node, signal_number)

    def set_blackholes(self, pairs, is_active, is_port_only=False):
        """Drop packets of each (source, target) in `pairs`. None matches every host.

        With `is_port_only`, the connections that the target opens to the source still work.
        """
        hosts = self.hosts | {None: "all"}
        ports = f"{PORT_RANGE[0]}-{PORT_RANGE[-1]}"
        action = "add" if is_active else "delete"
        run_ip(
            [
                f"rule {action} priority {100 + id(pairs) // 16 % 30000} "
                f"from {hosts[source]} to {hosts[target]}"
                + (f" ipproto tcp dport {ports}" if is_port_only else "")
                + " blackhole"
                for source, target in pairs
            ]
        )

    def enable_latency(self, loss_probability=0.0):
        """Delay each packet by its sites' shortest path. Other nodes are in their slice."""
        from scipy import sparse

        topology, sites = self.network.topology, []
        for node in self.nodes:
            role, index, instance = f"{node}-0".split("-")[:3]
            is_router, index = role == "router", int(index)
            candidates = [index] if is_router else self.network.find_slice_routers(index)
            sites.append(candidates[int(instance) % len(candidates)])
        graph = sparse.csr_array((topology.arc_latency_ms, (topology.arc_tail, topology.arc_head)))
        latency_ms = sparse.csgraph.dijkstra(graph)
        print(f"the longest one-way latency is {latency_ms.max():.0f} ms", flush=True)
        delays_s = {
            (source, target): float(latency_ms[source_site, target_site]) / 1000
            for source, source_site in enumerate(sites)
            for target, target_site in enumerate(sites)
        }
        descriptor = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", b"delay", IFF_TUN_NO_PI))
        Path("/proc/sys/net/ipv4/conf/delay/rp_filter").write_text("0")
        rules = [f"rule add priority 32000 iif hub{n + 1} lookup 77" for n in range(len(sites))]
        routes = ["link set delay up txqueuelen 20000", "route add default dev delay table 77"]
        run_ip(routes + rules)
        context = multiprocessing.get_context("fork")
        arguments = descriptor, delays_s, loss_probability
        context.Process(target=delay_packets, args=arguments, daemon=True).start()

    def run_command(self, *arguments, timeout_s=400):
        """Run a command in the operator's namespace, and accept any exit status."""
        prefix = self.get_prefix("operator")
        return self.run_geltrun(*arguments, check=False, prefix=prefix, timeout_s=timeout_s)
