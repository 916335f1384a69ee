"""A controller is paused, and the operator restarts its machine's service to recover it."""

import json
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.machine_cluster import HOST_B, MachineCluster
from harness.workspace import IS_CONTROL, require_condition, run_reproduction


def test_pause_ends_at_restart(cluster):
    cluster.configure({"controller-0": HOST_B})
    cluster.start_machines()
    cluster.sleep_until_cycle(2.3)
    cluster.signal_node("controller-0", signal.SIGSTOP)
    time.sleep(2)
    if IS_CONTROL:
        cluster.signal_node("controller-0", signal.SIGCONT)
    time.sleep(1)
    cluster.stop_machine(HOST_B)
    cluster.start_machine(HOST_B)
    require_condition(
        lambda: cluster.read_json("status")["slices"][0]["controller"] == "up", 60, "restart"
    )
    first_cycle = int(cluster.get_cycle()) + 2
    cluster.sleep_until_cycle(first_cycle + 2.5)
    live = cluster.read_json("status")
    assert (live["slices"][0]["controller"], live["slices"][0]["plan_age_cycles"] <= 1) == (
        "up",
        True,
    )
    cluster.sleep_until_cycle(cluster.get_cycle() + 1.5)
    cluster.collect_logs()
    past_state = cluster.read_json("status", "--time", live["time"])["slices"][0]["controller"]
    open_kinds = [e["kind"] for e in cluster.read_json("events")["events"] if e["end"] is None]
    print(cluster.run_operator_command("report", expected_statuses=(0, 1)).stdout)
    cycles = json.loads((cluster.directory / "report.json").read_text())["cycles"][first_cycle:]
    excluded_count = sum(not cycle["are_controllers_up"] for cycle in cycles)
    return past_state != "up" or "controller_pause" in open_kinds or excluded_count, (
        f"expected: controller up as polled, no open pause, 0 of {len(cycles)} later cycles "
        "excluded;"
        f" observed: controller {past_state}, open events {open_kinds}, {excluded_count} excluded"
    )


run_reproduction(test_pause_ends_at_restart, MachineCluster)
