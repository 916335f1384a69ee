"""Deploys a small cluster by docs/guides/deployment.md, with one directory per machine.

Each machine has its own loopback address. An observer polls every router's `GetState`.
"""

import argparse
import asyncio
import hashlib
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

os.environ.setdefault("GRPC_VERBOSITY", "NONE")
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import grpc
import psutil

import geltrun
from geltrun.model.node import NodeId
from geltrun.node.transport import OBSERVER, Connector
from geltrun.protocols.rpc.clients import RouterClient
from geltrun.storage.deployment import list_node_files, read_network
from geltrun.storage.run_directory import RunDirectory

GELTRUN = str(Path(sys.executable).with_name("geltrun"))
FIRST_PORT, LAST_PORT = 25000, 25999
POLL_INTERVAL_S = 0.25
SITE_NAMES = ["ams", "fra", "lon", "mad", "mil", "par"]
BUNDLES = [(0, 1), (1, 2), (2, 3), (3, 4), (4, 5), (5, 0), (0, 3), (1, 4), (2, 5)]
CHILD_ENVIRONMENT = {
    name: value
    for name, value in os.environ.items()
    if name not in ("GRPC_VERBOSITY", "PYTHONUNBUFFERED")
}


class HarnessError(Exception):
    """A precondition of the experiment failed."""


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
        if not self.state:
            return 0.0
        return float(self.state.policies.compute_path_flow(self.state.offered_gbps).sum())

    def format_summary(self):
        return f"{self.kind} v{self.version} {self.admitted_gbps:.0f}/{self.offered_gbps:.0f} Gbps"


def wait_until(predicate, timeout_s, description=None):
    """Return whether `predicate` became true. With `description`, a timeout is a HarnessError."""
    deadline_s = time.monotonic() + timeout_s
    while time.monotonic() < deadline_s:
        if predicate():
            return True
        time.sleep(0.1)
    if description:
        raise HarnessError(f"timeout after {timeout_s} s: {description}")
    return False


def is_alive(process):
    with suppress(psutil.Error):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


def write_links_csv(path, site_names=SITE_NAMES, bundles=BUNDLES):
    rows = ["circuit_id,source,target,capacity_gbps,latency_ms"]
    for index, (source, target) in enumerate(bundles):
        for member in range(3):
            ends = f"{site_names[source]},{site_names[target]}"
            rows.append(f"C{index}-{member},{ends},100,{2 + index}")
    path.write_text("\n".join(rows) + "\n")


class Cluster:
    def __init__(self, program=GELTRUN):
        self.root = Path(tempfile.mkdtemp(prefix="gl-"))
        self.operator_directory = self.root / "cluster"
        self.program = program
        self.subnet = f"127.{random.randint(100, 250)}.{random.randint(1, 250)}"
        self.machine_by_node = {}
        self.processes = {}  # by machine index or node name
        self.samples = {}  # by site
        self.cleanup_callbacks = []
        self.known_processes = []
        self._next_port = FIRST_PORT
        self._is_closed = False
        self._observer_threads = []

    def run_geltrun(self, *arguments, program=None, check=True, timeout_s=240, prefix=()):
        command = [*prefix, program or self.program, *map(str, arguments)]
        result = subprocess.run(
            command,
            cwd=self.root,
            capture_output=True,
            text=True,
            timeout=timeout_s,
            env=CHILD_ENVIRONMENT,
        )
        if check and result.returncode:
            raise HarnessError(f"{command} exited with {result.returncode}: {result.stderr[-900:]}")
        return result

    def provision(self, utilization=0.7, cycle_count=60, slice_count=2):
        write_links_csv(self.root / "links.csv")
        options = "--utilization", utilization, "--cycles", cycle_count, "--slices", slice_count
        self.run_geltrun("import", "links.csv", "scenario", *options)
        self.run_geltrun("provision", "scenario", "deployment", "--workers", 1)
        self.network = read_network(self.root / "deployment")

    def install_version_3(self):
        """Return an executable of 0.3.0: $GELTRUN_0_3_0, or one from the checkout's history."""

        def remove_markers():
            for node in self.machine_by_node:
                path = (self.get_data_directory(node) / "store.sqlite").resolve()
                name = hashlib.sha256(bytes(path)).hexdigest()[:32]
                shutil.rmtree(f"/dev/shm/geltrun-{os.geteuid()}/{name}", ignore_errors=True)

        self.cleanup_callbacks.append(remove_markers)
        if program := os.environ.get("GELTRUN_0_3_0"):
            return program
        checkout, directory = Path(geltrun.__file__).parents[2], self.root / "version-3"
        directory.mkdir()
        archive = subprocess.check_output(["git", "-C", checkout, "archive", "918a7ab", "src"])
        subprocess.run(["tar", "-x", "-C", directory], input=archive, check=True)
        metadata_directory = directory / "src" / "geltrun_te-0.3.0.dist-info"
        metadata_directory.mkdir()
        (metadata_directory / "METADATA").write_text("Name: geltrun-te\nVersion: 0.3.0\n")
        program = directory / "geltrun"
        program.write_text(f'#!/bin/sh\nPYTHONPATH={directory}/src exec {GELTRUN} "$@"\n')
        program.chmod(0o755)
        return str(program)

    def list_nodes(self):
        slices = range(self.network.slice_count)
        names = [f"router-{site}" for site in range(self.network.topology.site_count)]
        return names + [
            f"{role}-{index}" for role in ("controller", "replayer") for index in slices
        ]

    def list_slice_sites(self, slice_index):
        return list(self.network.find_slice_routers(slice_index))

    def list_machines(self):
        return sorted(set(self.machine_by_node.values()))

    def get_host(self, machine):
        return f"{self.subnet}.{machine + 1}"

    def get_machine_directory(self, machine):
        return self.root / f"machine-{machine}"

    def get_data_directory(self, node):
        return self.root / "data" / node

    def find_free_port(self, host):
        while self._next_port < LAST_PORT:
            self._next_port += 1
            with suppress(OSError), socket.socket() as probe:
                probe.bind((host, self._next_port))
                return self._next_port
        raise HarnessError(f"no free port on {host}")

    def add_inventory_row(self, node, machine):
        self.machine_by_node[node], host = machine, self.get_host(machine)
        ports = f"{self.find_free_port(host)},{self.find_free_port(host)}"
        with (self.root / "inventory.csv").open("a") as file:
            file.write(f"{node},{host},{ports},{self.get_data_directory(node)}\n")

    def configure(
        self, machine_by_node=None, cycle_s=10, has_tls=True, start_delay_s=20, options=()
    ):
        """By default every node has its own machine."""
        (self.root / "inventory.csv").write_text("node,host,port,metrics_port,data_directory\n")
        default = {node: index for index, node in enumerate(self.list_nodes())}
        for node, machine in (machine_by_node or default).items():
            self.add_inventory_row(node, machine)
        self.run_geltrun(
            "configure",
            "scenario",
            "--deployment",
            "deployment",
            "--inventory",
            "inventory.csv",
            "--output",
            "cluster",
            "--cycle-seconds",
            cycle_s,
            "--start-delay",
            start_delay_s,
            *options,
        )
        if has_tls:
            self.run_geltrun("certify", "cluster", "authority")
        settings = json.loads((self.operator_directory / "run.json").read_text())["settings"]
        self.epoch_s, self.cycle_s = settings["epoch_s"], cycle_s
        for node in self.machine_by_node:
            self.copy_node_files(node)

    def copy_node_files(self, node):
        """Copy only the files that the deployment guide lists for `node`."""
        source = self.operator_directory
        target = self.get_machine_directory(self.machine_by_node[node])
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

    def start_process(self, key, command, **options):
        with (self.root / f"output-{key}.log").open("ab") as log:
            defaults = {"stdout": log, "stderr": log, "cwd": self.root, "env": CHILD_ENVIRONMENT}
            process = subprocess.Popen(
                list(map(str, command)),
                stdin=subprocess.DEVNULL,
                start_new_session=True,
                **(defaults | options),
            )
        self.processes[key] = process
        self.known_processes.append(psutil.Process(process.pid))
        return process

    def start_machine(self, machine, *arguments, program=None, prefix=(), **options):
        directory, host = self.get_machine_directory(machine), self.get_host(machine)
        command = [*prefix, program or self.program, "start", directory, "--host", host, *arguments]
        return self.start_process(machine, command, **options)

    def start_node(self, node, *arguments, program=None, prefix=(), **options):
        directory = self.get_machine_directory(self.machine_by_node[node])
        command = [*prefix, program or self.program, "node", directory, node, *arguments]
        return self.start_process(node, command, **options)

    def stop_process(self, key, signal_number=signal.SIGTERM):
        process, children = self.processes.pop(key), []
        if process.poll() is None:
            children = psutil.Process(process.pid).children(recursive=True)
            process.send_signal(signal_number)
        process.wait(30)
        self.known_processes += children
        wait_until(lambda: not any(map(is_alive, children)), 3)

    def find_supervised_pid(self, node):
        path = self.get_machine_directory(self.machine_by_node[node]) / "processes.json"
        rows = json.loads(path.read_text())
        return next((row["pid"] for row in rows if row["node"] == node), None)

    def read_output(self, key, line_count=5):
        lines = (self.root / f"output-{key}.log").read_text().splitlines()
        return "\n".join(lines[-line_count:]).replace(str(self.root), ".")

    def start_observer(self, sites=None):
        sites = list(sites or range(self.network.topology.site_count))
        self.samples |= {site: [Sample(time.time(), None)] for site in sites}
        connector = Connector.from_directory(RunDirectory(self.operator_directory), OBSERVER)

        async def poll_router(site):
            async with connector.open_channel(NodeId.from_name(f"router-{site}")) as channel:
                client = RouterClient(channel)
                while not self._is_closed:
                    sent_at_s, state = time.time(), None
                    with suppress(grpc.aio.AioRpcError):
                        state = await client.get_state(3.0)
                    self.samples[site].append(Sample(sent_at_s, state))
                    await asyncio.sleep(POLL_INTERVAL_S)

        async def poll_routers():
            await asyncio.gather(*map(poll_router, sites))

        thread = threading.Thread(target=lambda: asyncio.run(poll_routers()), daemon=True)
        self._observer_threads.append(thread)
        thread.start()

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

        return wait_until(has_plans, timeout_s, is_required and "routers have no plans")

    def wait_for_cycle_offset(self, offset_s):
        time.sleep((self.epoch_s + offset_s - time.time()) % self.cycle_s)

    def print_states(self, label):
        states = "; ".join(
            f"{site}: {self.get_sample(site).format_summary()}" for site in self.samples
        )
        print(f"[{time.time() - self.epoch_s:6.1f} s] {label}: {states}", flush=True)

    def close(self):
        self._is_closed = True
        processes = list(self.known_processes)
        for process in self.known_processes:
            with suppress(psutil.Error):
                processes += process.children(recursive=True)
        for process in processes:
            with suppress(psutil.Error):
                process.kill()
        wait_until(lambda: not any(map(is_alive, processes)), 3)
        for thread in self._observer_threads:
            thread.join(5)
        for callback in reversed(self.cleanup_callbacks):
            callback()
        if os.environ.get("KEEP_OUTPUT"):
            print(f"kept {self.root}", file=sys.stderr)
        else:
            shutil.rmtree(self.root, ignore_errors=True)


def run_experiment(experiment, add_arguments=lambda parser: None):
    """`experiment(cluster, arguments)` returns whether the bug shows, and the last line."""
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    add_arguments(parser)
    arguments, cluster = parser.parse_args(), Cluster()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        has_bug, line = experiment(cluster, arguments)
        status = int(bool(has_bug))
    except Exception as error:  # noqa: BLE001
        traceback.print_exc()
        status, line = 2, f"the harness failed: {error!r}"
    finally:
        cluster.close()
    print(line, flush=True)
    os._exit(status)
