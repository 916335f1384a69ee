"""S5: a router must refuse the streams of another cluster, on its Unix socket too.

With --control the old nodes end before the new cluster starts. With --drain the old cluster has a
drain and a freeze instead of a circuit change.
"""

import json
import os
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.workspace import GELTRUN, IS_CONTROL, HarnessError, run_reproduction, wait_until


def start_supervisor(cluster):
    command = [GELTRUN, "start", cluster.directory, "--host", cluster.host]
    with (cluster.root / "start.stderr").open("a") as file:
        cluster.processes["start"] = subprocess.Popen(command, stdout=file, stderr=file)


def read_process_ids(directory):
    with suppress(FileNotFoundError):
        return {e["node"]: e["pid"] for e in json.loads((directory / "processes.json").read_text())}
    return {}


def kill_processes(process_ids):
    while process_ids:
        with suppress(ProcessLookupError):
            os.kill(process_ids.popitem()[1], signal.SIGKILL)


def replace_cluster(cluster, is_control, old_ids):
    cluster.configure_cluster()
    start_supervisor(cluster)
    cluster.wait_for_plans()
    if "--drain" in sys.argv:
        cluster.require_success("drain", "cluster", "--link=FRA-PAR")
        cluster.require_success("freeze", "cluster", "--slice=0")
    else:
        cluster.require_success("circuit", "resize", "cluster", "FRA-PAR", "--capacity-gbps=800")
    old_ids |= read_process_ids(cluster.directory)
    cluster.kill_node("start")
    kill_processes(old_ids if is_control else {"router-0": old_ids.pop("router-0")})
    cluster.require_success(
        "configure", "scenario", "--deployment=first", "--output=new",
        "--inventory=inventory.csv", "--cycle-seconds=10", "--start-delay=20",
    )  # fmt: skip
    cluster.directory = cluster.root / "new"
    start_supervisor(cluster)
    if not wait_until(lambda: 0 in cluster.read_router_states(), 60):
        raise HarnessError("router-0 of the new cluster does not respond")
    time.sleep(3)
    kill_processes(old_ids)
    cluster.sleep_until_cycle(6)  # Every quarantine has ended.
    states, intent = cluster.read_router_states(), cluster.read_intent()
    if len(states) < cluster.site_count:
        raise HarnessError(f"only routers {sorted(states)} respond")
    fraction = cluster.measure_settled_fraction(0, 3)
    cluster.run_command("migrate", "status", "new")
    return (
        intent != type(intent)() or fraction < 0.95,
        "the new cluster has no intent, and delivers its traffic",
        f"it delivers {fraction:.1%}, with {intent}",
    )


def run_test(cluster):
    old_ids = {}
    try:
        return replace_cluster(cluster, IS_CONTROL, old_ids)
    finally:
        kill_processes(old_ids)
        if supervisor := cluster.processes.get("start"):
            supervisor.terminate()
            supervisor.wait()


run_reproduction(run_test, CircuitCluster)
