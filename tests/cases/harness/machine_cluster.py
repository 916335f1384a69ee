"""A cluster of supervised machines on loopback addresses, used through the command line only.

Each machine has its own copy of the cluster directory. The operator's directory runs no node, and
gets the logs from ``collect_logs``, as in docs/guides/deployment.md.
"""

import json
import os
import shutil
import signal
import urllib.parse
from contextlib import suppress

import numpy as np
import psutil

from harness.cluster import Cluster, list_routers, list_slice_nodes
from harness.scenario_files import (
    list_ring_bundles,
    list_site_pairs,
    write_rates,
    write_settings,
    write_sites,
    write_table,
)
from harness.workspace import fetch_text, kill_processes, list_process_tree, require_condition

SITES = ["ams", "ber", "cph", "dub", "edi", "fra"]
BUNDLES = list_ring_bundles(len(SITES))
HOST_A, HOST_B, HOST_C = "127.0.0.1", "127.0.0.2", "127.0.0.3"


def write_scenario(
    directory, row_gbps=(20, 20), settings="", sites=SITES, bundles=BUNDLES, noise=0.1
):
    """Each bundle has two links of 100 Gbps. ``row_gbps`` has a pair's mean rate in each row."""
    write_sites(directory, sites, [(45 + 2 * index, 7 * index % 20) for index in range(len(sites))])
    rows = [
        (sites[source], sites[target], 100, 5, f"{sites[source]}-{sites[target]}-{member}")
        for source, target in bundles
        for member in (1, 2)
    ]
    write_table(directory / "links.csv", "source,target,capacity_gbps,latency_ms,circuit_id", rows)
    pairs, generator = list_site_pairs(SITES), np.random.default_rng(1)
    for name, means, start_s in ("traffic", row_gbps, 1.7e9), ("history", [row_gbps[0]] * 4, 1.6e9):
        factor = generator.uniform(1 - noise, 1 + noise, (len(means), len(pairs)))
        write_rates(directory / name, pairs, np.array(means, float)[:, None] * factor, start_s, 300)
    write_settings(directory, 2, settings)


def find_supervised_pid(machine_directory, node):
    rows = json.loads((machine_directory / "processes.json").read_text())
    return next((row["pid"] for row in rows if row["node"] == node), None)


class MachineCluster(Cluster):
    """``processes`` has the supervisors, by host."""

    def run_operator_command(self, command, *arguments, **options):
        return self.run_geltrun(*command.split(), self.directory, *arguments, **options)

    def read_json(self, command, *arguments, **options):
        return json.loads(
            self.run_operator_command(command, *arguments, "--json", **options).stdout
        )

    def configure(self, node_hosts=None, cycle_s=4, start_delay_s=14, options=(), **scenario):
        """``node_hosts`` lists the standbys, and the nodes that are not on ``HOST_A``."""
        write_scenario(self.root / "scenario", **scenario)
        self.run_geltrun(
            "provision", "scenario", "deployment", "--training-samples=8", "--workers=1"
        )
        nodes = [*list_routers(len(SITES)), *list_slice_nodes(2)]
        self.hosts = dict.fromkeys(nodes, HOST_A) | (node_hosts or {})
        self.nodes, self.machines = list(self.hosts), sorted(set(self.hosts.values()))
        self.write_inventory(self.nodes, data_parent="nodes")
        self.run_configure(start_delay_s, cycle_s, options)
        for host in self.machines:
            shutil.copytree(self.directory, self.get_machine_directory(host))

    def get_machine_directory(self, host):
        return self.root / f"m{host[-1]}"

    def start_machine(self, host, *options, environment=None):
        arguments = "start", self.get_machine_directory(host), "--host", host, *options
        self.start_process(host, *arguments, environment=environment)

    def start_machines(self, *options):
        for host in self.machines:
            self.start_machine(host, *options)

    def stop_machine(self, host):
        """Send SIGTERM to the supervisor, as a service manager does."""
        self.kill_node(host, signal.SIGTERM)

    def kill_machine(self, host):
        """Send SIGKILL to the supervisor and to all of its nodes, as in a crash of the machine."""
        process = self.processes.pop(host)
        with suppress(psutil.NoSuchProcess):
            kill_processes(list_process_tree(psutil.Process(process.pid)))
        process.wait(30)

    def signal_node(self, node, signal_number):
        directory = self.get_machine_directory(self.hosts[node])
        os.kill(find_supervised_pid(directory, node), signal_number)

    def collect_logs(self, *hosts):
        (self.directory / "logs").mkdir(exist_ok=True)
        for host in hosts or self.machines:
            for path in (self.get_machine_directory(host) / "logs").iterdir():
                with suppress(FileNotFoundError):  # Retention may delete a segment meanwhile.
                    shutil.copy(path, self.directory / "logs")

    def start_web(self, directory=None, *options):
        self.web_port = port = self.workspace.allocate_port()
        self.start_process("web", "web", directory or self.directory, "--port", port, *options)
        require_condition(lambda: f":{port}/" in self.read_output("web"), 60, "web serves")

    def fetch_page_state(self, **query):
        url = f"http://127.0.0.1:{self.web_port}/state.json?{urllib.parse.urlencode(query, True)}"
        return json.loads(fetch_text(url, 40))
