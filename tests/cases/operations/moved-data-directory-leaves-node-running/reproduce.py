"""`start` must stop a surviving node whose data_directory the inventory has since moved.

With --control its port changes too.
"""

import json
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import psutil

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.workspace import GELTRUN, IS_CONTROL, run_reproduction


def start_supervisor(cluster):
    command = [GELTRUN, "start", cluster.directory, "--host", cluster.host]
    cluster.processes["start"] = subprocess.Popen(command)


def is_running(process):
    with suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


def run_test(cluster):
    cluster.configure_cluster()
    start_supervisor(cluster)
    processes = {}
    try:
        cluster.wait_for_plans()
        rows = json.loads((cluster.directory / "processes.json").read_text())
        processes = {row["node"]: psutil.Process(row["pid"]) for row in rows}
        cluster.kill_node("start")
        path = cluster.directory / "inventory.json"
        inventory = json.loads(path.read_text())
        inventory["entries"]["router-0"]["data_directory"] = "other-disk/router-0"
        if IS_CONTROL:
            inventory["entries"]["router-0"]["port"] = cluster.workspace.allocate_port()
        path.write_text(json.dumps(inventory))
        start_supervisor(cluster)
        time.sleep(20)
    finally:
        cluster.processes["start"].terminate()
        exit_status = cluster.processes["start"].wait()
        nodes = [node for node, process in processes.items() if is_running(process)]
        for node in nodes:
            processes[node].kill()
    observed = f"start exits with {exit_status}, and {nodes} still run"
    return bool(nodes), "SIGTERM to start leaves no node", observed


run_reproduction(run_test, CircuitCluster)
