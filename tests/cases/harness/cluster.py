"""What every cluster of the cases does: configure, start and stop nodes, and read their state."""

import asyncio
import json
import signal
import threading
import time
from functools import cached_property

import grpc
import numpy as np

from geltrun.model.node import NodeId
from geltrun.node.transport import OBSERVER, Connector
from geltrun.protocols.rpc.clients import RouterClient, fetch_controller_state
from geltrun.storage.run_directory import RunDirectory
from harness.workspace import fetch_text


def list_slice_nodes(slice_count, roles=("controller", "replayer")):
    return [f"{role}-{index}" for role in roles for index in range(slice_count)]


def list_routers(site_count):
    return [f"router-{site}" for site in range(site_count)]


def sum_rate_limits(state):
    """Return the Gbps that a router admits at most; 0 if ``state`` is None."""
    return float(state.policies.rate_limit_gbps.sum()) if state else 0.0


def compute_admitted_gbps(state):
    """Return the Gbps that a router sends on its paths; 0 if ``state`` is None."""
    return float(state.policies.compute_path_flow(state.offered_gbps).sum()) if state else 0.0


def compute_policy_gbps(state):
    """Return the Gbps that the rate limit of each policy of a router admits."""
    policies = state.policies
    return np.minimum(policies.select_rates(state.offered_gbps), policies.rate_limit_gbps)


def format_state(state):
    return f"{state.status.kind}/{sum_rate_limits(state):.0f}G" if state else "no reply"


def fetch_metrics(port, host="127.0.0.1"):
    """Return each sample by its name and labels. This needs a cluster without certificates."""
    lines = fetch_text(f"http://{host}:{port}/metrics").splitlines()
    samples = (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
    return {name: float(value) for name, value in samples}


class Cluster:
    """Unmodified ``geltrun node`` processes. ``directory`` is the operator's cluster directory.

    A subclass supplies a scenario, and says on which hosts and in which directories its nodes run.
    """

    def __init__(self, workspace):
        self.workspace, self.root = workspace, workspace.root
        self.run_geltrun = workspace.run_geltrun
        self.read_output = workspace.read_output
        self.directory = self.root / "cluster"
        self.nodes = []
        self.processes = {}  # by node, or by the name of a machine
        self.node_directories = {}  # of the nodes that do not run in ``directory``
        self.hosts, self.ports, self.metrics_ports = {}, {}, {}  # by node
        self._channels = {}

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for node in list(self.processes):
            self.kill_node(node)

    @property
    def routers(self):
        return [node for node in self.nodes if node.startswith("router")]

    def get_host(self, node):
        return self.hosts.get(node, "127.0.0.1")

    def write_inventory(self, nodes, name="inventory.csv", data_parent="data", has_metrics=False):
        """A node keeps its ports in every inventory. ``data_parent`` holds the data directories."""
        port_maps = [self.ports, self.metrics_ports] if has_metrics else [self.ports]
        rows = []
        for node in nodes:
            for ports in port_maps:
                ports[node] = ports.get(node) or self.workspace.allocate_port()
            node_ports = [ports[node] for ports in port_maps]
            rows.append((node, self.get_host(node), *node_ports, f"{data_parent}/{node}"))
        header = f"node,host,port,{'metrics_port,' * has_metrics}data_directory"
        return self.workspace.write_csv(name, header, rows)

    def run_configure(
        self, start_delay_s, cycle_s=None, options=(), has_tls=False, deployment="deployment"
    ):
        """Write ``directory`` from the workspace's scenario, inventory.csv and ``deployment``."""
        self.run_geltrun(
            "configure",
            "scenario",
            f"--deployment={deployment}",
            "--inventory=inventory.csv",
            "--output=cluster",
            f"--start-delay={start_delay_s}",
            *([f"--cycle-seconds={cycle_s}"] if cycle_s else []),
            *options,
        )
        if has_tls:
            self.run_geltrun("certify", "cluster", "authority")
        self.read_schedule()

    def read_schedule(self):
        settings = json.loads((self.directory / "run.json").read_text())["settings"]
        self.epoch_s, self.cycle_s = settings["epoch_s"], settings["cycle_s"]

    def get_cycle(self):
        """Return the fractional cycles since the start of cycle 0."""
        return (time.time() - self.epoch_s) / self.cycle_s

    def sleep_until(self, elapsed_s):
        """``elapsed_s`` counts from the start of cycle 0."""
        time.sleep(max(self.epoch_s + elapsed_s - time.time(), 0))

    def sleep_until_cycle(self, cycle):
        self.sleep_until(cycle * self.cycle_s)

    def get_node_directory(self, node):
        return self.node_directories.get(node, self.directory)

    def start_process(self, name, *arguments, prefix=(), **options):
        command = [*prefix, self.workspace.program, *arguments]
        self.processes[name] = self.workspace.start_process(name, command, **options)
        return self.processes[name]

    def start_node(self, node, *arguments, directory=None, **options):
        directory = directory or self.get_node_directory(node)
        return self.start_process(node, "node", directory, node, *arguments, **options)

    def start_nodes(self, excluded=()):
        for node in self.nodes:
            if node not in self.processes and node not in excluded:
                self.start_node(node)

    def kill_node(self, node, signal_number=signal.SIGKILL):
        process = self.processes.pop(node)
        process.send_signal(signal_number)
        process.wait(60)

    def signal_node(self, node, signal_number):
        self.processes[node].send_signal(signal_number)

    def list_exited_nodes(self):
        """Return the exit status of each node that has ended by itself."""
        statuses = {node: process.poll() for node, process in self.processes.items()}
        return {node: status for node, status in statuses.items() if status is not None}

    def read_log_entries(self, node, message):
        lines = self.read_output(node).splitlines()
        return [json.loads(line) for line in lines if f'"message":"{message}' in line]

    def fetch_metrics(self, node):
        return fetch_metrics(self.metrics_ports[node], self.get_host(node))

    @cached_property
    def _loop(self):
        loop = asyncio.new_event_loop()
        threading.Thread(target=loop.run_forever, daemon=True).start()
        return loop

    def run_coroutine(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result(60)

    def open_connector(self, caller=OBSERVER):
        return Connector.from_directory(RunDirectory(self.directory), caller)

    def open_channel(self, node, caller=OBSERVER):
        return self.open_connector(caller).open_channel(NodeId.from_name(node))

    def get_channel(self, node, caller=OBSERVER):
        """Return a channel that stays open. Call this only inside ``run_coroutine``."""
        if (node, caller) not in self._channels:
            self._channels[node, caller] = self.open_channel(node, caller)
        return self._channels[node, caller]

    def close_channel(self, node):
        self.run_coroutine(self._channels.pop((node, OBSERVER)).close())

    def get_state(self, site, timeout_s=1.0):
        """Return the reply to ``Router/GetState``, or None if the call fails."""
        return self.get_states(timeout_s, [site])[0]

    def get_states(self, timeout_s=0.5, sites=None):
        async def fetch_states():
            nodes = self.routers if sites is None else [f"router-{site}" for site in sites]
            channels = map(self.get_channel, nodes)
            return await asyncio.gather(*(_fetch_state(channel, timeout_s) for channel in channels))

        return self.run_coroutine(fetch_states())

    def read_router_states(self, sites=None, timeout_s=3.0):
        """Return the state of each router that responds, by site.

        This reads the inventory again and opens new channels, so no reconnection delays it.
        """
        connector = self.open_connector()
        nodes = [node for node in connector.inventory.entries if node.startswith("router")]
        if sites is not None:
            nodes = [f"router-{site}" for site in sites]

        async def read_state(node):
            async with connector.open_channel(NodeId.from_name(node)) as channel:
                return await _fetch_state(channel, timeout_s)

        async def read_states():
            return await asyncio.gather(*map(read_state, nodes))

        return {state.status.site: state for state in self.run_coroutine(read_states()) if state}

    def fetch_state(self, node):
        """Return the state of a router that must respond."""

        async def call_router():
            async with self.open_channel(node) as channel:
                return await RouterClient(channel).get_state()

        return self.run_coroutine(call_router())

    def get_controller_state(self, node):
        async def fetch_state():
            try:
                return await fetch_controller_state(self.get_channel(node), 1.0)
            except grpc.aio.AioRpcError:
                return None

        return self.run_coroutine(fetch_state())

    def send_request(self, request, timeout_s=20.0):
        """Send ``request`` with the credentials of its slice's controller, and return the reply."""

        async def call_router():
            caller = f"controller-{request.slice_index}"
            channel = self.get_channel(f"router-{request.headend}", caller)
            return await RouterClient(channel).send_request(request, timeout_s)

        return self.run_coroutine(call_router())

    def print_states(self, label=""):
        states = self.get_states()
        prefix = f"cycle {self.get_cycle():6.2f} {label}"
        print(prefix, *map(format_state, states), sep="  ", flush=True)
        return states


async def _fetch_state(channel, timeout_s):
    try:
        return await RouterClient(channel).get_state(timeout_s)
    except grpc.aio.AioRpcError:
        return None
