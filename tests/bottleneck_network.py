"""Four sites in a line, without coordinates, with one bottleneck and names that look like code.

    A --400-- B --2 x 50-- C --400-- D

A offers C 250 Gbps, of which at most 100 fit. D offers B 20 Gbps.
"""

from contextlib import contextmanager
from dataclasses import replace

import numpy as np

from geltrun.lab.supervisor.local_run import reserve_loopback_ports
from geltrun.model.node import NodeId, Role
from geltrun.model.scenario import Scenario
from geltrun.model.traffic import TrafficSeries
from geltrun.ops.formats.scenario import write_scenario
from tests.commands import read_process_ids, run_command, start_command, wait_until
from tests.topologies import build_topology

A, B, C, D = SITE_NAMES = ("</script><img src=x>", 'Zürich "1" \\ $data', "007", "1e3")
NODES = [NodeId(role, index) for role in Role for index in range(4 if role is Role.ROUTER else 2)]


def write_bottleneck_scenario(directory, cycle_count, faults=()):
    topology = build_topology([(0, 1, 400, 1), (1, 2, 50, 2), (1, 2, 50, 2), (2, 3, 400, 1)])
    topology = replace(topology, site_names=SITE_NAMES)
    source, target = np.array([[0, 3], [2, 1]], np.int32)
    traffic = TrafficSeries(source, target, np.tile([250.0, 20.0], (cycle_count, 1)), 0.0, 300.0)
    write_scenario(Scenario(topology, traffic, traffic, 2, faults=tuple(faults)), directory)
    return directory


@contextmanager
def configure_tls_cluster(tmp_path, *extra_options):
    """Yield the directory of a cluster on loopback, whose ports are reserved during the block."""
    directory, inventory_path = tmp_path / "cluster", tmp_path / "inventory.csv"
    with reserve_loopback_ports(NODES) as inventory:
        rows = [
            f"{node},{entry.host},{entry.port},{entry.metrics_port},{entry.data_directory}\n"
            for node, entry in inventory.entries.items()
        ]
        inventory_path.write_text("node,host,port,metrics_port,data_directory\n" + "".join(rows))
        scenario_directory = write_bottleneck_scenario(tmp_path / "scenario", 4)
        options = ["--inventory", inventory_path, "--cycle-seconds", 1.5, "--start-delay", 3]
        options += extra_options
        assert run_command("configure", scenario_directory, "--output", directory, *options) == 0
        assert run_command("certify", directory, tmp_path / "authority") == 0
        yield directory


@contextmanager
def start_nodes(directory):
    with start_command("start", directory, "--host", "127.0.0.1") as supervisor:
        wait_until(lambda: len(read_process_ids(directory)) == len(NODES))
        yield supervisor


@contextmanager
def start_tls_cluster(tmp_path, *extra_options):
    """Yield the directory of a cluster on loopback that runs until the block ends."""
    with configure_tls_cluster(tmp_path, *extra_options) as directory, start_nodes(directory):
        yield directory
