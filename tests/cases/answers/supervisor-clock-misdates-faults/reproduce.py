"""A router's machine starts with a wall clock that is an hour behind. It needs libfaketime.

The router takes the confirmed time and works. In cycle 8 it is killed, and is restarted at once.
"""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.faults import build_clock_variables
from harness.machine_cluster import HOST_A, HOST_B, MachineCluster
from harness.workspace import IS_CONTROL, run_reproduction


def summarize_status(status):
    return [each["node"] for each in status["unreachable_nodes"]], round(status["delivered_gbps"])


def test_state_before_the_fault(cluster):
    cluster.configure({"router-5": HOST_B})
    cluster.start_machine(HOST_A)
    cluster.start_machine(HOST_B, environment=build_clock_variables(0 if IS_CONTROL else -3600))
    cluster.sleep_until_cycle(5.4)
    live = cluster.read_json("status")
    assert not live["unreachable_nodes"] and live["delivered_gbps"] > 0.99 * live["offered_gbps"], (
        live
    )
    cluster.sleep_until_cycle(8.5)
    cluster.signal_node("router-5", signal.SIGKILL)
    cluster.sleep_until_cycle(12.5)
    cluster.collect_logs()
    print(cluster.run_operator_command("events").stdout)
    print(cluster.run_operator_command("report", expected_statuses=(0, 1)).stdout)
    expected = summarize_status(live)
    observed = summarize_status(cluster.read_json("status", "--time", live["time"]))
    return expected[0] != observed[0], (
        f"expected (unreachable nodes, delivered Gbps) in cycle {live['cycle']} as polled: "
        f"{expected};"
        f" observed from the logs: {observed}"
    )


run_reproduction(test_state_before_the_fault, MachineCluster)
