"""A controller's machine restarts with a wall clock that is an hour ahead. It needs libfaketime.

The controller takes the time from its routers and plans normally (docs/design/time.md).
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.faults import build_clock_variables
from harness.machine_cluster import HOST_B, MachineCluster
from harness.workspace import IS_CONTROL, require_condition, run_reproduction


def test_controller_with_wrong_clock(cluster):
    cluster.configure({"controller-0": HOST_B})
    cluster.start_machines()
    cluster.sleep_until_cycle(2.3)
    cluster.stop_machine(HOST_B)
    cluster.start_machine(HOST_B, environment=build_clock_variables(0 if IS_CONTROL else 3600))
    require_condition(
        lambda: cluster.read_json("status")["slices"][0]["controller"] == "up", 60, "restart"
    )
    first_cycle = int(cluster.get_cycle()) + 3
    cluster.sleep_until_cycle(first_cycle + 3.5)
    live = cluster.read_json("status")
    assert live["slices"][0]["plan_age_cycles"] in (0, 1), live["slices"]
    cluster.sleep_until_cycle(cluster.get_cycle() + 1.5)
    cluster.collect_logs()
    past_state = cluster.read_json("status", "--time", live["time"])["slices"][0]["controller"]
    print(cluster.run_operator_command("events").stdout)
    print(cluster.run_operator_command("report", expected_statuses=(0, 1)).stdout)
    cycles = json.loads((cluster.directory / "report.json").read_text())["cycles"][first_cycle:]
    excluded_count = sum(not cycle["are_controllers_up"] for cycle in cycles)
    return past_state != "up" or excluded_count, (
        f"expected: controller up as polled, 0 of {len(cycles)} later cycles excluded;"
        f" observed: controller {past_state}, {excluded_count} excluded"
    )


run_reproduction(test_controller_with_wrong_clock, MachineCluster)
