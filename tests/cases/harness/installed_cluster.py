"""A cluster that is installed by docs/guides/deployment.md, with only the files that it lists.

Each machine has its own directory and loopback address. An observer polls every router's state.
"""

import argparse
import asyncio
import hashlib
import os
import random
import shutil
import signal
import sys
import threading
import time
from contextlib import suppress
from dataclasses import dataclass

import grpc
import psutil

from geltrun.model.node import NodeId
from geltrun.protocols.rpc.clients import RouterClient
from geltrun.storage.deployment import list_node_files, read_network
from harness.cluster import Cluster, compute_admitted_gbps, list_routers, list_slice_nodes
from harness.machine_cluster import find_supervised_pid
from harness.scenario_files import list_ring_bundles, write_table
from harness.workspace import is_alive, require_condition, run_reproduction, wait_until

POLL_INTERVAL_S = 0.25
SITE_NAMES = ["ams", "fra", "lon", "mad", "mil", "par"]
BUNDLES = list_ring_bundles(len(SITE_NAMES))


@dataclass
class Sample:
    time_s: float
    state: object  # RouterState, or None if the router did not respond

    @property
    def kind(self):
        return str(self.state.status.kind) if self.state else "down"

    @property
    def version(self):
        return self.state.status.version if self.state else None

    @property
    def boot_nonce(self):
        return self.state.status.boot_nonce if self.state else None

    @property
    def offered_gbps(self):
        return float(self.state.offered_gbps.sum()) if self.state else 0.0

    @property
    def admitted_gbps(self):
        return compute_admitted_gbps(self.state)

    def format_summary(self):
        return f"{self.kind} v{self.version} {self.admitted_gbps:.0f}/{self.offered_gbps:.0f} Gbps"


def write_links_csv(path, site_names=SITE_NAMES, bundles=BUNDLES):
    rows = [
        (f"C{index}-{member}", site_names[source], site_names[target], 100, 2 + index)
        for index, (source, target) in enumerate(bundles)
        for member in range(3)
    ]
    write_table(path, "circuit_id,source,target,capacity_gbps,latency_ms", rows)


class InstalledCluster(Cluster):
    """``processes`` is keyed by the index of a machine or the name of a node."""

    def __init__(self, workspace):
        super().__init__(workspace)
        self.subnet = f"127.{random.randint(100, 250)}.{random.randint(1, 250)}"
        self.machine_by_node = {}
        self.samples = {}  # by site

    def provision(self, utilization=0.7, cycle_count=60, slice_count=2):
        write_links_csv(self.root / "links.csv")
        options = "--utilization", utilization, "--cycles", cycle_count, "--slices", slice_count
        self.run_geltrun("import", "links.csv", "scenario", *options)
        self.run_geltrun("provision", "scenario", "deployment", "--workers", 1)
        self.network = read_network(self.root / "deployment")

    def install_version_3(self):
        """Return an executable of 0.3.0, from the checkout's history."""

        def remove_markers():
            for node in self.machine_by_node:
                path = (self.get_data_directory(node) / "store.sqlite").resolve()
                name = hashlib.sha256(bytes(path)).hexdigest()[:32]
                shutil.rmtree(f"/dev/shm/geltrun-{os.geteuid()}/{name}", ignore_errors=True)

        self.workspace.cleanup_callbacks.append(remove_markers)
        return self.workspace.extract_release("918a7ab", "0.3.0")

    def list_nodes(self):
        routers = list_routers(self.network.topology.site_count)
        return routers + list_slice_nodes(self.network.slice_count)

    def list_slice_sites(self, slice_index):
        return list(self.network.find_slice_routers(slice_index))

    def list_machines(self):
        return sorted(set(self.machine_by_node.values()))

    def get_machine_host(self, machine):
        return f"{self.subnet}.{machine + 1}"

    def get_machine_directory(self, machine):
        return self.root / f"machine-{machine}"

    def get_data_directory(self, node):
        return self.root / "data" / node

    def get_node_directory(self, node):
        return self.get_machine_directory(self.machine_by_node[node])

    def add_inventory_row(self, node, machine):
        self.machine_by_node[node], self.hosts[node] = machine, self.get_machine_host(machine)
        self.nodes = list(self.machine_by_node)
        self.write_inventory(self.nodes, data_parent=self.root / "data", has_metrics=True)

    def configure(self, machine_by_node=None, cycle_s=10, has_tls=True, start_delay_s=20):
        """By default every node has its own machine."""
        self.machine_by_node, self.ports, self.metrics_ports = {}, {}, {}
        default = {node: index for index, node in enumerate(self.list_nodes())}
        for node, machine in (machine_by_node or default).items():
            self.add_inventory_row(node, machine)
        self.run_configure(start_delay_s, cycle_s, has_tls=has_tls)
        for node in self.nodes:
            self.copy_node_files(node)

    def copy_node_files(self, node):
        """Copy only the files that the deployment guide lists for `node`."""
        source, target = self.directory, self.get_node_directory(node)
        names = ["run.json", "inventory.json", "faults.json"]
        names += [f"deployment/{n}" for n in list_node_files(self.network, NodeId.from_name(node))]
        if (source / "certificates").exists():
            names += [f"certificates/{n}" for n in ("authority.pem", f"{node}.pem", f"{node}.key")]
        else:
            names.append("cluster.key")
        for name in names:
            (target / name).parent.mkdir(parents=True, exist_ok=True)
            if (source / name).exists():
                shutil.copy(source / name, target / name)
        if node.startswith("replayer"):
            shutil.copytree(source / "scenario", target / "scenario", dirs_exist_ok=True)

    def start_process(self, name, *arguments, **options):
        process = super().start_process(name, *arguments, start_new_session=True, **options)
        self.workspace.known_processes.append(psutil.Process(process.pid))
        return process

    def start_machine(self, machine, *arguments, **options):
        directory, host = self.get_machine_directory(machine), self.get_machine_host(machine)
        return self.start_process(
            machine, "start", directory, "--host", host, *arguments, **options
        )

    def stop_process(self, key, signal_number=signal.SIGTERM):
        process, children = self.processes.pop(key), []
        if process.poll() is None:
            children = psutil.Process(process.pid).children(recursive=True)
            process.send_signal(signal_number)
        process.wait(30)
        self.workspace.known_processes += children
        wait_until(lambda: not any(map(is_alive, children)), 3)

    def find_supervised_pid(self, node):
        return find_supervised_pid(self.get_node_directory(node), node)

    def read_last_lines(self, name, line_count=5):
        lines = self.read_output(name).splitlines()
        return "\n".join(lines[-line_count:]).replace(str(self.root), ".")

    def start_observer(self, sites=None):
        sites = list(sites or range(self.network.topology.site_count))
        self.samples |= {site: [Sample(time.time(), None)] for site in sites}
        connector = self.open_connector()

        async def poll_router(site):
            async with connector.open_channel(NodeId.from_name(f"router-{site}")) as channel:
                client = RouterClient(channel)
                while True:
                    sent_at_s, state = time.time(), None
                    with suppress(grpc.aio.AioRpcError):
                        state = await client.get_state(3.0)
                    self.samples[site].append(Sample(sent_at_s, state))
                    await asyncio.sleep(POLL_INTERVAL_S)

        async def poll_routers():
            await asyncio.gather(*map(poll_router, sites))

        threading.Thread(target=lambda: asyncio.run(poll_routers()), daemon=True).start()

    def get_sample(self, site):
        return self.samples[site][-1]

    def list_samples(self, site, since_s):
        return [sample for sample in self.samples[site] if sample.time_s >= since_s]

    def wait_for_plans(self, sites=None, timeout_s=90, is_required=True):
        """Wait until each router, in a new sample, admits traffic by a plan."""
        since_s = time.time()

        def has_plans():
            samples = map(self.get_sample, sites or range(self.network.topology.site_count))
            return all(s.time_s > since_s and s.kind == "plan" and s.admitted_gbps for s in samples)

        if is_required:
            return require_condition(has_plans, timeout_s, "a plan on each router")
        return wait_until(has_plans, timeout_s)

    def wait_for_cycle_offset(self, offset_s):
        time.sleep((self.epoch_s + offset_s - time.time()) % self.cycle_s)

    def print_states(self, label):
        states = "; ".join(
            f"{site}: {self.get_sample(site).format_summary()}" for site in self.samples
        )
        print(f"[{time.time() - self.epoch_s:6.1f} s] {label}: {states}", flush=True)


def run_experiment(experiment, add_arguments=lambda parser: None):
    """Like ``run_reproduction``, for ``experiment(cluster, arguments)``."""
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    add_arguments(parser)
    arguments = parser.parse_args()
    run_reproduction(lambda cluster: experiment(cluster, arguments), InstalledCluster)
