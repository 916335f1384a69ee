"""After cycle 0, one node that cannot start makes `geltrun start` start none of the machine's
nodes.

Trigger `port`: another socket listens on the controller's port. Trigger `key`: its key is missing.
Trigger `data`: its data directory is a symbolic link to a volume that is not mounted.
"""

import json
import socket
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.installed_cluster import run_experiment

OBSERVATION_S = 30


def add_arguments(parser):
    parser.add_argument("--trigger", choices=["port", "key", "data"], default="data")


def check_machine_restart(cluster, arguments):
    cluster.provision()
    sites = cluster.list_slice_sites(1)
    colocated_nodes = ["controller-0", *(f"router-{site}" for site in sites)]
    cluster.configure({node: int(node not in colocated_nodes) for node in cluster.list_nodes()})
    for machine in cluster.list_machines():
        cluster.start_machine(machine)
    cluster.start_observer()
    cluster.wait_for_plans()
    time.sleep(3)
    cluster.stop_process(0)
    directory, trigger = (
        cluster.get_machine_directory(0),
        not arguments.control and arguments.trigger,
    )
    if trigger == "port":
        entry = json.loads((directory / "inventory.json").read_text())["entries"]["controller-0"]
        listener = socket.create_server((entry["host"], entry["port"]))
        cluster.workspace.cleanup_callbacks.append(listener.close)
    elif trigger == "key":
        (directory / "certificates" / "controller-0.key").unlink()
    elif trigger == "data":
        data_directory = cluster.get_data_directory("controller-0")
        data_directory.rename(cluster.root / "detached-volume")
        data_directory.symlink_to(cluster.root / "mount-point" / "controller-0")
    supervisor = cluster.start_machine(0)
    has_plans = cluster.wait_for_plans(sites, OBSERVATION_S, is_required=False)
    cluster.print_states("after the restart of machine 0")
    print(cluster.read_last_lines(0, 1))
    running_count = sum(cluster.get_sample(site).state is not None for site in sites)
    return not has_plans, (
        f"expected: the {len(sites)} routers of slice 1 start, and only controller-0 is retried; "
        f"observed: {running_count} run, supervisor exit status {supervisor.poll()}"
    )


run_experiment(check_machine_restart, add_arguments)
