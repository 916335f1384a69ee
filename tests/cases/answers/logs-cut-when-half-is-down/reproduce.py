"""A machine with over half of the nodes crashes. The other machine runs on, and then has a
fault.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from datetime import datetime

from harness.machine_cluster import HOST_A, HOST_B, MachineCluster
from harness.workspace import IS_CONTROL, run_reproduction


def test_logs_are_read_to_their_end(cluster):
    cluster.configure(dict.fromkeys(["router-0", "router-1", "controller-0"], HOST_B))
    cluster.start_machines()
    cluster.sleep_until_cycle(2.5)
    if not IS_CONTROL:
        cluster.kill_machine(HOST_A)
    cluster.sleep_until_cycle(11)
    cluster.signal_node("router-1", signal.SIGKILL)
    cluster.sleep_until_cycle(13)
    live = cluster.read_json("status")
    cluster.sleep_until_cycle(cluster.get_cycle() + 2)
    collected_at_s = time.time()
    cluster.collect_logs()
    timeline = cluster.read_json("events")
    omitted_s = collected_at_s - datetime.fromisoformat(timeline["until"]).timestamp()
    is_listed = any(
        e["kind"] == "router_restart" and e["sites"] == ["ber"] for e in timeline["events"]
    )
    past = cluster.run_operator_command("status", "--time", live["time"], expected_statuses=None)
    print(past.stderr, cluster.run_operator_command("verify", expected_statuses=(0, 1)).stdout)
    return omitted_s > 10 or not is_listed or past.returncode, (
        "expected: events reach the end of the logs, list the restart of ber, status --time exits "
        "0;"
        f" observed: {omitted_s:.0f} s omitted, restart listed: {is_listed}, exit {past.returncode}"
    )


run_reproduction(test_logs_are_read_to_their_end, MachineCluster)
