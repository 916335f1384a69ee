"""Pause each of 14 routers once for 5.5 s while it is on the CPU, and count the pauses in `events`.

With --control each router is paused while it sleeps.
"""

import json
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.generated_cluster import GeneratedCluster, write_workload
from harness.workspace import IS_CONTROL, run_reproduction

SITE_COUNT = 14


def wait_for_state(process_id, state):
    deadline_s = time.time() + 1.5
    while (
        time.time() < deadline_s
        and Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()[0] != state
    ):
        time.sleep(0.001)


def reproduce(workspace):
    network = write_workload(
        workspace, seed=1, cycle_s=300, cycle_count=2, site_count=SITE_COUNT, slice_count=3
    )
    with GeneratedCluster(workspace, network) as cluster:
        cluster.configure(20)
        cluster.start_nodes()
        for index, node in enumerate(cluster.routers):
            cluster.sleep_until(5 + 6.5 * index)
            wait_for_state(cluster.processes[node].pid, "S" if IS_CONTROL else "R")
            cluster.signal_node(node, signal.SIGSTOP)
            time.sleep(5.5)
            cluster.signal_node(node, signal.SIGCONT)
        time.sleep(6)
    events = json.loads(cluster.run_geltrun("events", cluster.directory, "--json").stdout)["events"]
    print(
        *(
            line
            for line in cluster.run_command("verify", "cluster", "--workers", 1).stdout.splitlines()
            if line.startswith("overload")
        )
    )
    paused_count = len({each["sites"][0] for each in events if each["kind"] == "router_pause"})
    return (
        paused_count < SITE_COUNT,
        f"routers with a pause in `events`: expected {SITE_COUNT}, observed {paused_count}",
    )


run_reproduction(reproduce)
