"""Shared code of the reproduction scripts: scenarios, a cluster of processes, and measurements."""

import asyncio
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from contextlib import suppress
from pathlib import Path

import numpy as np

from geltrun.model.node import NodeId
from geltrun.node.transport import OBSERVER, Connector
from geltrun.protocols.rpc.clients import RouterClient
from geltrun.storage.deployment import read_network
from geltrun.storage.run_directory import RunDirectory

GELTRUN = str(Path(sys.executable).parent / "geltrun")
IS_CONTROL = "--control" in sys.argv
KEEPS_DIRECTORY = "--keep" in sys.argv
IS_REAL_TIME = "--real-time" in sys.argv
PORT_RANGE = range(23100, 24000)
PORT_BLOCK_SIZE = 20
_block_locks = []


def run_geltrun(*arguments):
    result = subprocess.run([GELTRUN, *map(str, arguments)], capture_output=True, text=True)
    if result.returncode:
        raise RuntimeError(f"geltrun {arguments[0]} exited {result.returncode}: {result.stderr}")
    return result.stdout


def find_free_ports(port_count):
    """The first port of each block stays bound, so that concurrent scripts select other blocks."""
    ports = []
    for first_port in PORT_RANGE[::PORT_BLOCK_SIZE]:
        try:
            _block_locks.append(socket.create_server(("127.0.0.1", first_port)))
        except OSError:
            continue
        for port in range(first_port + 1, first_port + PORT_BLOCK_SIZE):
            with suppress(OSError), socket.create_server(("127.0.0.1", port)):
                ports.append(port)
        if len(ports) >= port_count:
            return ports[:port_count]
    raise RuntimeError(f"{PORT_RANGE} has fewer than {port_count} free ports")


def write_scenario(directory, links, traffic, history=None, interval_s=300.0, settings=""):
    """``links`` has (source, target, capacity_gbps, latency_ms[, reverse_capacity_gbps]).

    ``traffic`` maps (source, target[, class]) to its Gbps per row. ``history`` maps the same keys
    to one rate; it defaults to the first row of ``traffic``.
    """
    directory.mkdir(parents=True)
    sites = sorted({site for link in links for site in link[:2]})
    rows = ["site,latitude,longitude", *(f"{site},," for site in sites)]
    (directory / "sites.csv").write_text("\n".join(rows) + "\n")
    rows = ["source,target,capacity_gbps,latency_ms,reverse_capacity_gbps"]
    rows += [",".join(map(str, (*link, link[2])[:5])) for link in links]
    (directory / "links.csv").write_text("\n".join(rows) + "\n")
    if history is None:
        history = {pair: rates[0] for pair, rates in traffic.items()}
    history = {pair: [rate_gbps] * 8 for pair, rate_gbps in history.items()}
    for name, series, start_s, step_s in (
        ("traffic", traffic, 1.7e9, interval_s),
        ("history", history, 1.7e9 - 86400, 3600.0),
    ):
        keys = dict(
            zip(
                ("source", "target", "traffic_class"),
                map(np.array, zip(*series, strict=False)),
                strict=False,
            )
        )
        rate_gbps = np.array(list(series.values()), float).T
        np.savez(
            directory / name,
            rate_gbps=rate_gbps,
            start_time=start_s,
            interval_s=float(step_s),
            **keys,
        )
    (directory / "scenario.toml").write_text("format_version = 3\n" + settings)


class Cluster:
    """One ``geltrun node`` process per node, on loopback."""

    def __init__(
        self, work_directory, cycle_s=None, start_delay_s=12, options=(), instance_count=1
    ):
        scenario, deployment = work_directory / "scenario", work_directory / "deployment"
        if not deployment.exists():
            run_geltrun("provision", scenario, deployment, "--workers", 1)
        self.network = read_network(deployment)
        self.topology, self.site_slice = self.network.topology, self.network.site_slice
        self.nodes = [f"router-{site}" for site in range(self.topology.site_count)]
        for index in range(self.network.slice_count):
            self.nodes += [f"replayer-{index}", f"controller-{index}"]
            self.nodes += [f"controller-{index}-{each}" for each in range(1, instance_count)]
        self.ports = dict(zip(self.nodes, find_free_ports(len(self.nodes)), strict=False))
        rows = ["node,host,port,data_directory"]
        rows += [f"{node},127.0.0.1,{port},nodes/{node}" for node, port in self.ports.items()]
        inventory = work_directory / "inventory.csv"
        inventory.write_text("\n".join(rows) + "\n")
        self.directory, self.processes = work_directory / "cluster", {}
        options = [*options, *(["--cycle-seconds", cycle_s] if cycle_s else [])]
        run_geltrun(
            "configure", scenario, "--deployment", deployment, "--inventory", inventory,
            "--output", self.directory, "--start-delay", start_delay_s, *options,
        )  # fmt: skip
        settings = json.loads((self.directory / "run.json").read_text())["settings"]
        self.epoch_s, self.cycle_s = settings["epoch_s"], settings["cycle_s"]
        self.loop, self._channels = asyncio.new_event_loop(), {}

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for node in list(self.processes):
            self.kill_node(node)

    def start_nodes(self):
        for node in self.nodes:
            if node not in self.processes:
                self.start_node(node)

    def start_node(self, node, directory=None):
        with open(self.get_log_path(node), "ab") as log:  # noqa: PTH123
            command = [GELTRUN, "node", directory or self.directory, node]
            self.processes[node] = subprocess.Popen(command, stdout=log, stderr=log)

    def kill_node(self, node, signal_number=signal.SIGKILL):
        process = self.processes.pop(node)
        process.send_signal(signal_number)
        process.wait()

    def get_log_path(self, node):
        return self.directory.parent / f"{node}.log"

    def require_enough_cpu(self):
        for node in self.nodes:
            if "short of CPU time" in self.get_log_path(node).read_text():
                raise RuntimeError(f"{node} logged a lack of CPU time")

    def sleep_until_cycle(self, cycle):
        time.sleep(max(self.epoch_s + cycle * self.cycle_s - time.time(), 0))

    def get_cycle(self):
        return (time.time() - self.epoch_s) / self.cycle_s

    def get_client(self, site, caller=OBSERVER):
        if (site, caller) not in self._channels:
            connector = Connector.from_directory(RunDirectory(self.directory), caller)
            self._channels[site, caller] = connector.open_channel(
                NodeId.from_name(f"router-{site}")
            )
        return RouterClient(self._channels[site, caller])

    def read_states(self, timeout_s=2.0):
        """Return each router's ``GetState`` response, or None if the call failed."""

        async def gather_states():
            sites = range(self.topology.site_count)
            calls = [self.get_client(site).get_state(timeout_s) for site in sites]
            return await asyncio.gather(*calls, return_exceptions=True)

        states = self.loop.run_until_complete(gather_states())
        return [None if isinstance(state, Exception) else state for state in states]

    def send_request(self, request, timeout_s=20.0):
        """Call ``SendRequest`` as the controller of the slice that ``request.headend`` is in."""

        async def call_router():
            caller = f"controller-{self.site_slice[request.headend]}"
            return await self.get_client(request.headend, caller).send_request(request, timeout_s)

        return self.loop.run_until_complete(call_router())


def compute_admitted_gbps(state):
    """Return the Gbps that each policy of a router admits."""
    policies = state.policies
    return np.minimum(policies.select_rates(state.offered_gbps), policies.rate_limit_gbps)


def measure_cycles(cluster, first_cycle, end_cycle, measure_states):
    """Return, for each cycle, the mean of ``measure_states(states)`` over 200 evenly spaced
    reads.
    """
    means = []
    for cycle in range(first_cycle, end_cycle):
        samples = []
        for index in range(200):
            cluster.sleep_until_cycle(cycle + (index + 0.5) / 200)
            samples.append(measure_states(cluster.read_states()))
        means.append(np.mean(samples, axis=0))
    return np.array(means)


def check_bottleneck_throughput(work_directory, capacity_gbps, first_cycle, end_cycle, cycle_s):
    """Check B5 where each pair has one path, and all pairs cross one arc of ``capacity_gbps``.

    A central solver without rate limits then delivers min(offered, capacity) for any estimate.
    Admitted traffic is an upper bound of what the cluster delivers.
    """

    def measure_states(states):
        offered_gbps = sum(state.offered_gbps.sum() for state in states)
        admitted_gbps = sum(compute_admitted_gbps(state).sum() for state in states)
        return admitted_gbps, min(offered_gbps, capacity_gbps)

    with Cluster(work_directory, None if IS_REAL_TIME else cycle_s, start_delay_s=20) as cluster:
        cluster.start_nodes()
        means = measure_cycles(cluster, first_cycle, end_cycle, measure_states)
        cluster.require_enough_cpu()
    ratios = means[:, 0] / means[:, 1]
    observed = ", ".join(
        f"{admitted_gbps:.1f} of {central_gbps:.1f} Gbps ({admitted_gbps / central_gbps:.1%})"
        for admitted_gbps, central_gbps in means
    )
    return bool(ratios.min() < 0.95), (
        f"expected: at least 95% of central in cycles {first_cycle} to {end_cycle - 1}; "
        f"observed: {observed}"
    )


def check_central_throughput(cluster, first_cycle, end_cycle):
    """Check B5 by the polled admitted traffic and the central baseline of ``geltrun report``."""

    def measure_states(states):
        return sum(compute_admitted_gbps(state).sum() for state in states)

    admitted_gbps = measure_cycles(cluster, first_cycle, end_cycle, measure_states)
    time.sleep(7)  # The logs are complete only up to each router's last heartbeat.
    cluster.require_enough_cpu()
    for node in list(cluster.processes):
        cluster.kill_node(node, signal.SIGTERM)
    subprocess.run([GELTRUN, "report", cluster.directory, "--workers=1"], capture_output=True)
    cycles = json.loads((cluster.directory / "report.json").read_text())["cycles"]
    central_gbps = [cycles[cycle]["central_gbps"] for cycle in range(first_cycle, end_cycle)]
    observed = ", ".join(
        f"{admitted:.1f} of {central:.1f} Gbps ({admitted / central:.1%})"
        for admitted, central in zip(admitted_gbps, central_gbps, strict=True)
    )
    return bool((admitted_gbps / central_gbps).min() < 0.95), (
        f"expected: at least 95% of central in cycles {first_cycle} to {end_cycle - 1}; "
        f"observed: {observed}"
    )


def run_reproduction(reproduce_bug):
    """``reproduce_bug(work_directory)`` returns (has_bug, summary)."""
    work_directory = Path(tempfile.mkdtemp(prefix="g"))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        has_bug, summary = reproduce_bug(work_directory)
        status = int(has_bug)
    except Exception as error:  # noqa: BLE001
        traceback.print_exc()
        status, summary = 2, f"harness failure: {error!r}"
    finally:
        if KEEPS_DIRECTORY:
            print(f"kept {work_directory}")
        else:
            shutil.rmtree(work_directory, ignore_errors=True)
    print(summary, flush=True)
    os._exit(status)
