"""`start` must not stop a surviving node whose inventory entry is unchanged.

With --old=EXECUTABLE, version 0.4.0 starts the nodes. Otherwise processes.json gets that version's
fields. With --control the current version writes it.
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

NEW_GELTRUN = GELTRUN
OLD_GELTRUN = next((e.removeprefix("--old=") for e in sys.argv if e.startswith("--old=")), None)


def start_supervisor(cluster, executable):
    command = [executable, "start", cluster.directory, "--host", cluster.host]
    cluster.processes["start"] = subprocess.Popen(command, stdout=subprocess.DEVNULL)


def is_running(process):
    with suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


def run_test(cluster):
    cluster.workspace.program = OLD_GELTRUN or NEW_GELTRUN
    cluster.configure_cluster()
    start_supervisor(cluster, cluster.workspace.program)
    processes, path = {}, cluster.directory / "processes.json"
    try:
        cluster.wait_for_plans()
        rows = json.loads(path.read_text())
        processes = {row["node"]: psutil.Process(row["pid"]) for row in rows}
        cluster.kill_node("start")
        if not (OLD_GELTRUN or IS_CONTROL):
            for row in rows:
                del row["data_directory"]
            path.write_text(json.dumps(rows))
        start_supervisor(cluster, NEW_GELTRUN)
        time.sleep(15)
        nodes = [node for node, process in processes.items() if not is_running(process)]
    finally:
        cluster.processes["start"].terminate()
        cluster.processes["start"].wait()
        for process in filter(is_running, processes.values()):
            process.kill()
    return bool(nodes), "start adopts every node", f"it killed {len(nodes)} of {len(processes)}"


run_reproduction(run_test, CircuitCluster)
