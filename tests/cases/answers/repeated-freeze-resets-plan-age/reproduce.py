"""`freeze` is repeated on a slice that has been frozen for 8 cycles."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.machine_cluster import MachineCluster
from harness.workspace import IS_CONTROL, run_reproduction


def test_plan_age(cluster):
    cluster.configure()
    cluster.start_machines()
    for cycle in [1.2] if IS_CONTROL else [1.2, 9.2]:
        cluster.sleep_until_cycle(cycle)
        cluster.run_operator_command("freeze", "--slice", 0)
    cluster.sleep_until_cycle(10.3)
    live = cluster.read_json("status")
    cluster.sleep_until_cycle(cluster.get_cycle() + 1)
    cluster.collect_logs()
    past = cluster.read_json("status", "--time", live["time"])
    expected, observed = (each["slices"][0]["plan_age_cycles"] for each in (past, live))
    return observed is not None and observed < expected - 1, (
        f"expected plan_age_cycles {expected}, as the logs give; observed {observed} in the live "
        "status"
    )


run_reproduction(test_plan_age, MachineCluster)
