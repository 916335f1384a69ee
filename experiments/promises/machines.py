"""A configured cluster without a supervisor, in which each node has its own cluster directory.

Only ``logs`` is shared, so a node has no deployment file that was not sent to it.
"""

import asyncio
import multiprocessing
import os
import shutil
import subprocess
import sys
from contextlib import contextmanager

import numpy as np
import psutil

from experiments.promises.commands import GELTRUN
from geltrun.cli.main import main as run_geltrun
from geltrun.clock import node_clock
from geltrun.lab.supervisor.host_faults import HostFaults
from geltrun.lab.supervisor.local_run import reserve_loopback_ports
from geltrun.node.entry import NodeOptions
from geltrun.node.inventory import list_nodes, read_inventory
from geltrun.storage.deployment import read_network
from geltrun.storage.run_directory import RunDirectory

START_DELAY_S = 40
# Each child imports the main module again, which would otherwise delay its start by seconds.
PRELOADED_MODULES = ["experiments.promise_audit", __name__, "geltrun.lab.supervisor.preload"]


class Machines:
    def __init__(self, directory):
        self.directory, self.network = directory, read_network(directory.deployment_directory)
        self._inventory, self._processes = read_inventory(directory.inventory_path), {}
        self.nodes = self._inventory.list_nodes(self.network)
        os.environ.update(OPENBLAS_NUM_THREADS="1", OMP_NUM_THREADS="1")  # as the command does
        self._context = multiprocessing.get_context("forkserver")
        self._context.set_forkserver_preload(PRELOADED_MODULES)
        directory.log_directory.mkdir(exist_ok=True)
        for node in self.nodes:
            root = self.get_root(node)
            shutil.copytree(directory.root, root, ignore=shutil.ignore_patterns("logs"))
            (root / "logs").symlink_to(directory.log_directory.resolve())
            map_stopped_time(root, "w+")

    def get_root(self, node):
        return self.directory.root.parent / "machines" / str(node)

    def get_host_faults(self, node):
        return HostFaults(NodeOptions(RunDirectory(self.get_root(node)), self._inventory, node))

    def get_process(self, node):
        return psutil.Process(self._processes[node].pid)

    def start_node(self, node, program=None):
        """Run ``geltrun node`` of this version, or of the command line ``program``."""
        arguments = self.get_root(node), node, self.get_host_faults(node), program
        self._processes[node] = self._context.Process(target=run_node, args=arguments)
        self._processes[node].start()

    async def kill_nodes(self, nodes):
        processes = [self._processes.pop(node) for node in nodes]
        for process in processes:
            process.kill()
        while any(process.is_alive() for process in processes):
            await asyncio.sleep(0.01)

    def close(self):
        asyncio.run(self.kill_nodes(list(self._processes)))


def map_stopped_time(root, mode="r+"):
    """Return an array of one value: the seconds that the node's boot clock has not counted."""
    return np.memmap(root.with_suffix(".stopped"), float, mode, shape=1)


def run_node(root, node, host_faults, program):
    arguments = ["node", str(root), str(node)]
    with root.with_suffix(".log").open("a") as log_file:
        os.dup2(log_file.fileno(), sys.stderr.fileno())
    if program:
        os.execv(program[0], [*program, *arguments])
    host_faults.intercept_system_calls()
    read_boot_clock, stopped_s = node_clock.read_boot_clock, map_stopped_time(root)
    node_clock.read_boot_clock = lambda: read_boot_clock() - stopped_s.item()
    sys.exit(run_geltrun(arguments))


@contextmanager
def configure_machines(output_directory, controllers_per_slice=1, program=GELTRUN, has_tls=False):
    """Configure ``cluster`` from ``scenario`` and ``deployment`` in ``output_directory``.

    With ``has_tls``, each node has a certificate and its own loopback address.
    """
    nodes = list_nodes(read_network(output_directory / "deployment"), controllers_per_slice)
    with reserve_loopback_ports(nodes) as inventory:
        rows = ["node,host,port,data_directory"]
        for index, (name, entry) in enumerate(inventory.entries.items(), 1):
            host = f"127.0.2.{index}" if has_tls else entry.host
            rows.append(f"{name},{host},{entry.port},data/{name}")
        (output_directory / "inventory.csv").write_text("\n".join(rows))
        command = [*program, "configure", "scenario", "--deployment=deployment", "--output=cluster"]
        command += ["--inventory=inventory.csv", f"--start-delay={START_DELAY_S}"]
        subprocess.run(command, cwd=output_directory, check=True, stdout=subprocess.DEVNULL)
        if has_tls:
            command = [*program, "certify", "cluster", "authority"]
            subprocess.run(command, cwd=output_directory, check=True, stdout=subprocess.DEVNULL)
        machines = Machines(RunDirectory(output_directory / "cluster"))
        try:
            yield machines
        finally:
            machines.close()
