"""A cluster of unmodified `geltrun node` processes, each in its own cluster directory.

With `has_namespaces`, every node and the operator get a network namespace behind a routing hub,
and the calling process moves into the hub's namespace. That needs root. Otherwise the nodes listen
on free loopback ports.
"""

import asyncio
import ctypes
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import time
import urllib.request
from dataclasses import replace
from pathlib import Path

os.environ.update(
    OPENBLAS_NUM_THREADS="1",
    OMP_NUM_THREADS="1",
    GRPC_ENABLE_FORK_SUPPORT="0",
    GRPC_VERBOSITY="NONE",
)

import numpy as np

GELTRUN = str(Path(sys.executable).parent / "geltrun")
CLONE_NEWNET = 0x40000000
FIRST_PORT = int(os.environ.get("FIRST_PORT", 20000))


def run_geltrun(*arguments, cwd=None):
    result = subprocess.run(
        [GELTRUN, *map(str, arguments)], cwd=cwd, capture_output=True, text=True
    )
    if result.returncode:
        raise RuntimeError(
            f"geltrun {arguments} exited with {result.returncode}: {result.stderr[-800:]}"
        )
    return result.stdout


def write_workload(
    directory,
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
    from geltrun.lab.generator import dynamics
    from geltrun.lab.generator.classes import assign_classes
    from geltrun.lab.generator.network import NetworkShape
    from geltrun.lab.generator.presets import Preset, generate_scenario
    from geltrun.ops.formats.scenario import write_scenario
    from geltrun.storage.deployment import read_network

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
    run_geltrun("provision", "scenario", "deployment", *options, cwd=directory)
    network = read_network(directory / "deployment")
    site_factor = np.where(network.site_slice % 2, 0.7, 1.3)
    if has_second_deployment:
        history = scenario.history
        history = replace(history, rate_gbps=history.rate_gbps * site_factor[history.source])
        write_scenario(replace(scenario, history=history), directory / "scenario-2")
        run_geltrun(
            "provision",
            "scenario-2",
            "deployment-2",
            "--from",
            "deployment",
            *options,
            cwd=directory,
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


def find_free_ports(count):
    ports = []
    for port in range(FIRST_PORT, FIRST_PORT + 1000):
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
            except OSError:
                continue
        ports.append(port)
        if len(ports) == count:
            return ports
    raise RuntimeError(f"fewer than {count} free ports from {FIRST_PORT}")


def run_ip(lines, prefix=()):
    subprocess.run(
        [*prefix, "ip", "-batch", "-"], input="\n".join(lines) + "\n", text=True, check=True
    )


class Cluster:
    def __init__(
        self, directory, network, controllers_per_slice=1, has_namespaces=False, has_tls=False
    ):
        self.directory, self.network = Path(directory), network
        self.has_namespaces, self.has_tls = has_namespaces, has_tls
        self.root = self.directory / "cluster"
        slices = range(network.slice_count)
        self.routers = [f"router-{site}" for site in range(network.topology.site_count)]
        self.controllers = [
            f"controller-{index}" + (f"-{instance}" if instance else "")
            for index in slices
            for instance in range(controllers_per_slice)
        ]
        self.nodes = self.routers + self.controllers + [f"replayer-{index}" for index in slices]
        self.processes, self.namespaces, self.node_options = {}, {}, []
        self.hosts = dict.fromkeys(self.nodes, "127.0.0.1")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for node in list(self.processes):
            self.kill_node(node)
        for name in self.namespaces.values():
            subprocess.run(["ip", "netns", "delete", name])

    def create_namespaces(self):
        def add_namespace(key):
            self.namespaces[key] = name = f"audit-{os.getpid()}-{key}"
            subprocess.run(["ip", "netns", "add", name], check=True)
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
        ports = find_free_ports(2 * len(self.nodes))
        self.metrics_ports = dict(zip(self.nodes, ports[1::2], strict=False))
        rows = [
            f"{node},{self.hosts[node]},{port},{self.metrics_ports[node]},data" + f"/{node}"
            for node, port in zip(self.nodes, ports[::2], strict=False)
        ]
        (self.directory / "inventory.csv").write_text(
            "\n".join(["node,host,port,metrics_port,data_directory", *rows])
        )
        run_geltrun(
            "configure",
            "scenario",
            "--deployment=deployment",
            "--output=cluster",
            "--inventory=inventory.csv",
            f"--start-delay={start_delay_s}",
            *options,
            cwd=self.directory,
        )
        if self.has_tls:
            run_geltrun("certify", "cluster", "authority", cwd=self.directory)
        self.settings = json.loads((self.root / "run.json").read_text())["settings"]
        self.epoch_s = self.settings["epoch_s"]
        shutil.copytree(
            self.root, self.directory / "template", ignore=shutil.ignore_patterns("logs")
        )
        (self.root / "logs").mkdir(exist_ok=True)
        for node in self.nodes:
            self.replace_disk(node)

    def get_node_root(self, node):
        return self.directory / "machines" / node

    def replace_disk(self, node, source=None):
        """Replace the node's directory by `source`, or the configured one. Keep its event logs."""
        root = self.get_node_root(node)
        shutil.rmtree(root, ignore_errors=True)
        shutil.copytree(source or self.directory / "template", root)
        (root / "logs").symlink_to((self.root / "logs").resolve())

    def back_up_disk(self, node):
        """Copy the node's directory while the process is stopped, and return the copy's path."""
        target = self.directory / "backups" / node
        shutil.rmtree(target, ignore_errors=True)
        self.send_signal(node, signal.SIGSTOP)
        try:
            shutil.copytree(self.get_node_root(node), target, ignore=shutil.ignore_patterns("logs"))
        finally:
            self.send_signal(node, signal.SIGCONT)
        return target

    def start_node(self, node):
        root = self.get_node_root(node)
        options = ["--insecure"] if self.has_namespaces and not self.has_tls else []
        options += self.node_options
        with Path(f"{root}.log").open("a") as log_file:
            self.processes[node] = subprocess.Popen(
                [*self.get_prefix(node), GELTRUN, "node", str(root), node, *options],
                stdout=log_file,
                stderr=log_file,
            )

    def start_nodes(self):
        for node in self.nodes:
            self.start_node(node)

    def kill_node(self, node, signal_number=signal.SIGKILL):
        process = self.processes.pop(node)
        process.send_signal(signal_number)
        process.wait()

    def send_signal(self, node, signal_number):
        if node in self.processes:
            self.processes[node].send_signal(signal_number)

    def set_blackholes(self, pairs, is_active, is_port_only=False):
        """Drop packets of each (source, target) in `pairs`. None matches every host.

        With `is_port_only`, the connections that the target opens to the source still work.
        """
        hosts = self.hosts | {None: "all"}
        action = "add" if is_active else "delete"
        run_ip(
            [
                f"rule {action} priority {100 + id(pairs) // 16 % 30000} "
                f"from {hosts[source]} to {hosts[target]}"
                + (f" ipproto tcp dport {FIRST_PORT}-{FIRST_PORT + 999}" if is_port_only else "")
                + " blackhole"
                for source, target in pairs
            ]
        )

    def run_command(self, *arguments, timeout_s=400):
        """Run an operator's command in the directory that holds `cluster`."""
        return subprocess.run(
            [*self.get_prefix("operator"), GELTRUN, *map(str, arguments)],
            cwd=self.directory,
            capture_output=True,
            text=True,
            timeout=timeout_s,
        )

    def open_channel(self, node):
        from geltrun.model.node import NodeId
        from geltrun.node.transport import OBSERVER, Connector
        from geltrun.storage.run_directory import RunDirectory

        return Connector.from_directory(RunDirectory(self.root), OBSERVER).open_channel(
            NodeId.from_name(node)
        )

    def read_states(self, sites=None):
        """Return the `GetState` response of each router that answers within 2 s, by site."""
        from geltrun.protocols.rpc.clients import RouterClient

        async def read_state(site):
            async with self.open_channel(f"router-{site}") as channel:
                return await RouterClient(channel).get_state(2.0)

        async def read_all():
            return await asyncio.gather(*map(read_state, sites), return_exceptions=True)

        sites = list(range(len(self.routers)) if sites is None else sites)
        return {
            site: state
            for site, state in zip(sites, asyncio.run(read_all()), strict=False)
            if not isinstance(state, Exception)
        }

    def read_metric(self, node, name):
        """Return the sample whose name and labels are `name`, or 0. This needs plain HTTP."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        text = (
            opener.open(f"http://{self.hosts[node]}:{self.metrics_ports[node]}/metrics", timeout=5)
            .read()
            .decode()
        )
        return sum(
            float(line.split()[-1]) for line in text.splitlines() if line.startswith(f"{name} ")
        )

    def sleep_until(self, offset_s):
        time.sleep(max(0.0, self.epoch_s + offset_s - time.time()))


def compute_admitted_gbps(state):
    return float(state.policies.compute_path_flow(state.offered_gbps).sum())


def run_reproduction(reproduce):
    """Exit with 0, 1 or 2 by `reproduce(directory, is_control)`: (has_bug, last line)."""
    import tempfile
    import traceback

    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with tempfile.TemporaryDirectory() as directory:
            has_bug, line = reproduce(Path(directory), "--control" in sys.argv)
    except Exception:  # noqa: BLE001 (any failure is reported)
        traceback.print_exc()
        print("the harness failed")
        sys.exit(2)
    print(line)
    sys.exit(int(has_bug))
