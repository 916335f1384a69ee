"""`events` must not list a controller as killed while the routers logged its plans.

Its machine is restored from a backup of 4 cycles earlier, which includes logs/. With --control the
backup is taken at the stop.
"""

import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.workspace import IS_CONTROL, print_log, run_reproduction

NODE, STOP_CYCLE = "controller-0", 6.5


def run_test(cluster):
    cluster.start_delay_s = 25
    cluster.start_cluster(cycle_s=10)
    directory, backup_directory = cluster.get_node_directory(NODE), cluster.root / "backup"
    cluster.sleep_until_cycle(STOP_CYCLE if IS_CONTROL else STOP_CYCLE - 4)
    shutil.copytree(directory, backup_directory)
    cluster.sleep_until_cycle(STOP_CYCLE)
    cluster.kill_node(NODE)
    shutil.rmtree(directory)
    shutil.copytree(backup_directory, directory)
    time.sleep(6)
    cluster.start_node(NODE)
    cluster.sleep_until_cycle(STOP_CYCLE + 2.8)
    for node in cluster.nodes:
        logs = cluster.get_node_directory(node) / "logs"
        shutil.copytree(logs, cluster.directory / "logs", dirs_exist_ok=True)
    print_log(cluster.run_geltrun("verify", "cluster", check=False).stdout)
    periods = [
        (round(each["start_cycle"], 1), round(each["end_cycle"], 1))
        for each in cluster.read_json("events", "cluster")["events"]
        if each["kind"].startswith("controller") and each["slice"] == 0 and each["end_cycle"] > 2
    ]
    return (
        any(start_cycle < STOP_CYCLE - 1.5 for start_cycle, _ in periods),
        f"an outage from cycle {STOP_CYCLE}, or from the last plan before it",
        f"outages in the cycles {periods}",
    )


run_reproduction(run_test, CircuitCluster)
