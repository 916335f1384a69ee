"""A router is killed twice, and retention deletes the record of its first restart in between.

The supervisor restarts it at once each time. It takes about 7 minutes, to fill 1 MiB of log.
"""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.machine_cluster import HOST_A, HOST_B, MachineCluster
from harness.workspace import IS_CONTROL, require_condition, run_reproduction


def summarize_status(status):
    fraction = status["delivered_gbps"] / status["offered_gbps"]
    return [each["node"] for each in status["unreachable_nodes"]], f"{fraction:.0%}"


def test_state_between_restarts(cluster):
    cluster.configure(
        {"router-1": HOST_B},
        cycle_s=1,
        row_gbps=[60] * 18000,
        noise=0.3,
        settings="cycle_s = 4500\n",
        options=["--cycles", 2],
        start_delay_s=20,
    )
    cluster.start_machine(HOST_A)
    cluster.start_machine(HOST_B, "--retained-log-mib", 1)
    log_directory = cluster.get_machine_directory(HOST_B) / "logs"
    require_condition(
        (log_directory / "router-1.events.1").exists, 200, "the second segment starts"
    )
    if not IS_CONTROL:
        cluster.signal_node("router-1", signal.SIGKILL)
    require_condition((log_directory / "router-1.events.10").exists, 600, "segment 10 starts")
    live = cluster.read_json("status", "--timeout", 10)
    assert not live["unreachable_nodes"], live
    require_condition(
        (log_directory / "router-1.events.17").exists, 600, "retention deletes segment 1"
    )
    cluster.signal_node("router-1", signal.SIGKILL)
    cluster.sleep_until_cycle(cluster.get_cycle() + 4)
    for host in cluster.machines:
        cluster.stop_machine(host)
    cluster.collect_logs()
    events = cluster.read_json("events")["events"]
    outages = [
        (round(e["start_cycle"], 1), round(e["end_cycle"], 1))
        for e in events
        if e["kind"] == "router_restart" and e["end"]
    ]
    print(
        cluster.run_operator_command(
            "report", "--cycle", live["cycle"], expected_statuses=(0, 1)
        ).stdout
    )
    expected = summarize_status(live)
    observed = summarize_status(cluster.read_json("status", "--time", live["time"]))
    return expected[0] != observed[0], (
        f"expected (unreachable nodes, delivered) in cycle {live['cycle']} as polled: {expected};"
        f" observed from the logs: {observed}, with outages in cycles {outages}"
    )


run_reproduction(test_state_between_restarts, MachineCluster)
