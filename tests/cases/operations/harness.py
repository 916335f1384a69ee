"""A small cluster of unchanged `geltrun node` processes, each with its own cluster directory.

Commands run through the `geltrun` executable. State is read with the documented observer RPCs.
"""

import asyncio
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

os.environ.setdefault("GRPC_VERBOSITY", "NONE")
os.environ.setdefault("GRPC_ENABLE_FORK_SUPPORT", "0")

import grpc
import numpy as np

from geltrun.model.intent import Intent, IntentRecord
from geltrun.model.node import NodeId
from geltrun.node.transport import OBSERVER, Connector
from geltrun.protocols.rpc.clients import RouterClient
from geltrun.storage.deployment import read_network
from geltrun.storage.run_directory import RunDirectory

GELTRUN = str(Path(sys.executable).with_name("geltrun"))
PORT_RANGE = range(27000, 28000)
SITES = ["ams", "fra", "lon", "par", "mil", "osl"]
# (circuit_id, source, target, capacity_gbps). Site osl has exactly two circuits.
LINKS = [
    ("AMS-FRA-1", "ams", "fra", 400),
    ("AMS-FRA-2", "ams", "fra", 400),
    ("AMS-LON", "ams", "lon", 400),
    ("LON-PAR", "lon", "par", 400),
    ("PAR-MIL", "par", "mil", 400),
    ("FRA-MIL", "fra", "mil", 400),
    ("FRA-PAR", "fra", "par", 400),
    ("OSL-AMS", "osl", "ams", 400),
    ("OSL-LON", "osl", "lon", 400),
]


class HarnessError(Exception):
    """A precondition of the test failed."""


def print_log(message):
    print(f"[{time.strftime('%H:%M:%S')}] {message}", flush=True)


def wait_until(predicate, timeout_s, interval_s=0.3):
    """Return the first true result of predicate, or its last result after timeout_s."""
    deadline_s = time.monotonic() + timeout_s
    while not (result := predicate()) and time.monotonic() < deadline_s:
        time.sleep(interval_s)
    return result


def write_scenario(
    directory, sites=SITES, links=LINKS, rates_gbps=None, slice_count=2, settings=""
):
    """rates_gbps maps (source, target) to a constant rate. The default is 20 Gbps per pair."""
    directory.mkdir(parents=True)
    (directory / "sites.csv").write_text(
        "site,latitude,longitude\n" + "".join(f"{site},,\n" for site in sites)
    )
    (directory / "links.csv").write_text(
        "circuit_id,source,target,capacity_gbps,latency_ms\n"
        + "".join(",".join(map(str, link)) + ",2\n" for link in links)
    )
    (directory / "scenario.toml").write_text(f"slice_count = {slice_count}\n{settings}")
    rates_gbps = rates_gbps or {(a, b): 20.0 for a in SITES for b in SITES if a != b}
    for name, row_count, start_time in (
        ("traffic", 120, 1_700_100_000),
        ("history", 12, 1_700_000_000),
    ):
        np.savez(
            directory / f"{name}.npz",
            source=np.array([pair[0] for pair in rates_gbps]),
            target=np.array([pair[1] for pair in rates_gbps]),
            rate_gbps=np.tile(list(rates_gbps.values()), (row_count, 1)),
            start_time=start_time,
            interval_s=300,
        )
    return directory


def format_link_failures(circuit_ids, start_cycle):
    """Return events of scenario.toml after which the circuits have no signal."""
    return "".join(
        f'[[events]]\nkind = "link_down"\nlink = "{each}"\nstart_cycle = {start_cycle}\n'
        for each in circuit_ids
    )


def run_program(*arguments):
    subprocess.run(list(map(str, arguments)), check=True)


def enter_private_namespaces():
    """Execute the script again in its own mount and network namespaces. This needs root."""
    if not os.environ.get("HAS_PRIVATE_NAMESPACES"):
        command = ["unshare", "--mount", "--net", sys.executable, *sys.argv]
        os.execvpe("unshare", command, os.environ | {"HAS_PRIVATE_NAMESPACES": "1"})
    run_program("ip", "link", "set", "lo", "up")


class Cluster:
    """root/cluster is the operator's directory, and root/machines/NODE is that of a node."""

    def __init__(self):
        self.root = Path(tempfile.mkdtemp(prefix="m"))
        self.directory = self.root / "cluster"
        self.processes, self.commands, self.ports = {}, [], {}
        self.has_own_directories = True
        self.host = "127.0.0.1"
        self.start_delay_s = 15

    def allocate_port(self):
        for port in random.sample(PORT_RANGE, len(PORT_RANGE)):
            with socket.socket() as probe:
                try:
                    probe.bind(("127.0.0.1", port))
                except OSError:
                    continue
            # The abstract socket reserves the port among concurrent runs of this harness.
            reservation = socket.socket(socket.AF_UNIX)
            try:
                reservation.bind(f"\0geltrun-operations-port-{port}")
            except OSError:
                reservation.close()
                continue
            reservation.detach()
            return port
        raise HarnessError(f"no free port in {PORT_RANGE}")

    def write_inventory(self, nodes, name="inventory.csv"):
        for node in nodes:
            if node not in self.ports:
                self.ports[node] = self.allocate_port()
        rows = [f"{node},{self.host},{self.ports[node]},data/{node}\n" for node in nodes]
        (self.root / name).write_text("node,host,port,data_directory\n" + "".join(rows))
        return name

    def configure_cluster(
        self, cycle_s=30, options=(), provision_options=(), standbys=(), has_tls=False, **scenario
    ):
        if not (self.root / "scenario").exists():
            write_scenario(self.root / "scenario", **scenario)
        self.site_count = len(scenario.get("sites", SITES))
        slices = range(scenario.get("slice_count", 2))
        self.nodes = [f"{role}-{index}" for role in ("controller", "replayer") for index in slices]
        self.nodes += [*standbys, *(f"router-{site}" for site in range(self.site_count))]
        self.require_success("provision", "scenario", "first", *provision_options)
        self.require_success(
            "configure", "scenario", "--deployment=first", "--output=cluster",
            f"--inventory={self.write_inventory(self.nodes)}", f"--cycle-seconds={cycle_s}",
            f"--start-delay={self.start_delay_s}", *options,
        )  # fmt: skip
        if has_tls:
            self.require_success("certify", "cluster", "authority")

    def start_cluster(self, has_own_directories=True, **configuration):
        self.has_own_directories = has_own_directories
        self.configure_cluster(**configuration)
        for node in self.nodes:
            if has_own_directories:
                self.copy_directory(node)
            self.start_node(node)
        self.wait_for_plans()

    def wait_for_plans(self, timeout_s=120):
        def has_plans():
            states = self.read_router_states().values()
            return len(states) == self.site_count and all(
                each.status.kind == "plan" and each.status.version for each in states
            )

        if not wait_until(has_plans, timeout_s, 1):
            raise HarnessError(f"a router has no plan after {timeout_s} s")
        if not wait_until(lambda: self.measure_delivered_fraction() > 0.995, 60, 1):
            raise HarnessError(f"delivered fraction is {self.measure_delivered_fraction():.3f}")
        print_log("every router has a plan, and all traffic is delivered")

    def wait_for_cycle(self, cycle):
        settings = json.loads((self.directory / "run.json").read_text())["settings"]
        time.sleep(max(settings["epoch_s"] + cycle * settings["cycle_s"] - time.time(), 0))

    def add_circuit(self, circuit_id, *sites):
        options = "--capacity-gbps=400", "--latency-ms=2"
        self.require_success("circuit", "add", "cluster", circuit_id, *sites, *options)

    def copy_with_unreachable_nodes(self, nodes):
        """Return a copy of the operator's directory, from which calls to nodes are refused."""
        directory = shutil.copytree(self.directory, self.root / "partitioned-operator")
        self.set_unreachable_nodes(directory, nodes)
        return directory

    def set_unreachable_nodes(self, directory, nodes):
        inventory = json.loads((directory / "inventory.json").read_text())
        for node in nodes:
            inventory["entries"][node]["port"] = self.allocate_port()
        (directory / "inventory.json").write_text(json.dumps(inventory))

    def get_node_directory(self, node):
        return self.root / "machines" / node if self.has_own_directories else self.directory

    def copy_directory(self, node):
        shutil.copytree(self.directory, self.get_node_directory(node), dirs_exist_ok=True)

    def distribute_inventory(self):
        for node in self.nodes:
            shutil.copy(self.directory / "inventory.json", self.get_node_directory(node))

    def start_node(self, node):
        with (self.root / f"{node}.stderr").open("a") as log_file:
            self.processes[node] = subprocess.Popen(
                [GELTRUN, "node", str(self.get_node_directory(node)), node],
                stdout=log_file, stderr=log_file,
            )  # fmt: skip

    def kill_node(self, node):
        process = self.processes.pop(node)
        process.kill()
        process.wait()

    def read_node_output(self, node):
        return (self.root / f"{node}.stderr").read_text()

    def list_exited_nodes(self):
        return {n: p.returncode for n, p in self.processes.items() if p.poll() is not None}

    def start_command(self, *arguments, environment=None):
        process = subprocess.Popen(
            [GELTRUN, *map(str, arguments)], cwd=self.root, text=True,
            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, env=os.environ | (environment or {}),
        )  # fmt: skip
        process.started_at_s = time.monotonic()
        self.commands.append(process)
        return process

    def finish_command(self, process, is_quiet=False):
        output = process.communicate(timeout=280)[0]
        lines = [each for each in output.splitlines() if each.strip() and "%|" not in each]
        if not is_quiet:
            duration_s = time.monotonic() - process.started_at_s
            command = " ".join(process.args[1:])
            print_log(f"geltrun {command}: exit {process.returncode}, {duration_s:.1f} s")
            print("".join(f"    {line[:260]}\n" for line in lines[-8:]), end="", flush=True)
        return subprocess.CompletedProcess(process.args, process.returncode, "\n".join(lines))

    def run_command(self, *arguments, is_quiet=False):
        return self.finish_command(self.start_command(*arguments), is_quiet)

    def require_success(self, *arguments):
        result = self.run_command(*arguments)
        if result.returncode:
            raise HarnessError(f"{arguments} exited with {result.returncode}; expected 0")
        return result

    def provision_next(self, name, **scenario):
        write_scenario(self.root / f"{name}-scenario", **scenario)
        return self.require_success("provision", f"{name}-scenario", name, "--from=cluster")

    def run_migration(self, target, *options):
        for step in "prepare", "commit", "finish":
            self.run_step(step, target, *options)

    def run_step(self, step, target, *options):
        """finish is refused until the last controller has sent plans, so it is retried."""
        for _ in range(15 if step == "finish" else 1):
            if not self.run_command(
                "migrate", step, "cluster", "--to", target, *options
            ).returncode:
                return
            time.sleep(2)
        raise HarnessError(f"migrate {step} --to {target} failed")

    def read_router_states(self):
        """Return the result of Router/GetState by site, for the routers that respond."""
        connector = Connector.from_directory(RunDirectory(self.directory), OBSERVER)

        async def read_state(name):
            async with connector.open_channel(NodeId.from_name(name)) as channel:
                try:
                    return await RouterClient(channel).get_state(3.0)
                except grpc.aio.AioRpcError:
                    return None

        async def read_states():
            names = [name for name in connector.inventory.entries if name.startswith("router")]
            return await asyncio.gather(*map(read_state, names))

        return {state.status.site: state for state in asyncio.run(read_states()) if state}

    def measure_delivered_fraction(self):
        states = self.read_router_states().values()
        offered_gbps = sum(float(each.offered_gbps.sum()) for each in states)
        return sum(each.delivered_gbps for each in states) / offered_gbps if offered_gbps else 0.0

    def measure_settled_fraction(self, delay_s=15, sample_count=10):
        """Return the highest delivered fraction of sample_count samples after delay_s."""
        time.sleep(delay_s)
        return max(time.sleep(1) or self.measure_delivered_fraction() for _ in range(sample_count))

    def read_intent(self):
        states = self.read_router_states().values()
        entries = (each for state in states for each in state.status.advertisements)
        return Intent.from_records(each for each in entries if isinstance(each, IntentRecord))

    def read_active_network(self):
        deployment_id = next(iter(self.read_router_states().values())).status.deployment_id
        directory = self.directory / "migration" / deployment_id
        return read_network(directory if directory.exists() else self.directory / "deployment")

    def read_json(self, *arguments):
        result = self.run_command(*arguments, "--json", is_quiet=True)
        return None if result.returncode else json.loads(result.stdout)

    def close(self):
        for process in [*self.processes.values(), *self.commands]:
            process.kill()
            process.wait()
        if os.environ.get("KEEP_DIRECTORY"):
            print_log(f"kept {self.root}")
        else:
            shutil.rmtree(self.root, ignore_errors=True)


def run_reproduction(run_test):
    """run_test(cluster, is_control) returns (has_bug, expected, observed)."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    signal.signal(signal.SIGINT, signal.default_int_handler)  # A child must not inherit SIG_IGN.
    cluster = Cluster()
    try:
        has_bug, expected, observed = run_test(cluster, "--control" in sys.argv)
        exit_status, line = int(has_bug), f"expected: {expected}; observed: {observed}"
    except Exception as error:  # noqa: BLE001 (status 1 would mean that the bug shows)
        traceback.print_exc()
        exit_status, line = 2, f"harness failed: {error!r}"
    finally:
        cluster.close()
    print(line, flush=True)
    sys.exit(exit_status)
