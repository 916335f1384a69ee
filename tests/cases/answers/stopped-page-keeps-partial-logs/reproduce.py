"""The page is open while the cluster restarts and stops, and logs arrive one machine at a time."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.machine_cluster import HOST_A, HOST_B, MachineCluster
from harness.workspace import IS_CONTROL, require_condition, run_reproduction


def summarize_status(status):
    return status["cycle"], [each["node"] for each in status["unreachable_nodes"]]


def test_page_of_stopped_cluster(cluster):
    nodes = ["router-0", "router-1", "controller-0", "replayer-0"]
    cluster.configure(dict.fromkeys(nodes, HOST_B))
    if not IS_CONTROL:
        cluster.start_web()
    for stop_cycle in 3.5, 11.5:
        cluster.start_machines()
        cluster.sleep_until_cycle(stop_cycle)
        for host in cluster.machines:
            cluster.stop_machine(host)
        for host in HOST_A, HOST_B:
            cluster.collect_logs(host)
            time.sleep(3)
    if IS_CONTROL:
        cluster.start_web()
    time.sleep(30)
    state = require_condition(
        lambda: (each := cluster.fetch_page_state())["overview"] and each, 60, "figures"
    )
    expected = summarize_status(cluster.read_json("status"))
    observed = summarize_status(state["overview"]["status"])
    kinds = [problem["kind"] for problem in state["overview"]["problems"]]
    return expected != observed, (
        f"expected (cycle, unreachable nodes) as `status` reads them: {expected}; observed on the"
        f" page 30 s after the last copy: {observed}, badge {state['phase']}, problems {kinds}"
    )


run_reproduction(test_page_of_stopped_cluster, MachineCluster)
