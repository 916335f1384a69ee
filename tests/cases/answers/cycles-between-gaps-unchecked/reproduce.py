"""One router's machine loses power twice, and each loss tears the last record of its log.

Between the two losses every log is complete, and links are above 100% (mode lp, a traffic peak).
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.machine_cluster import HOST_B, MachineCluster
from harness.workspace import IS_CONTROL, require_condition, run_reproduction

PEAK_CYCLES = range(13, 16)


def cut_power(cluster, cycle):
    cluster.sleep_until_cycle(cycle)
    cluster.kill_machine(HOST_B)
    if not IS_CONTROL:
        path = cluster.get_machine_directory(HOST_B) / "logs" / "router-5.events"
        os.truncate(path, path.stat().st_size - 7)
    cluster.sleep_until_cycle(cycle + 1)
    cluster.start_machine(HOST_B)
    require_condition(
        lambda: not cluster.read_json("status")["unreachable_nodes"], 60, "router-5 responds"
    )


def test_overload_between_gaps(cluster):
    row_gbps = [140 if cycle in PEAK_CYCLES else 10 for cycle in range(20)]
    cluster.configure(
        {"router-5": HOST_B}, row_gbps=row_gbps, options=["--mode", "lp", "--cycles", 2]
    )
    cluster.start_machines()
    cut_power(cluster, 3.5)
    cluster.sleep_until_cycle(14.4)
    live = cluster.read_json("status")
    assert live["max_utilization"] > 1.05 and not live["unreachable_nodes"], live
    cut_power(cluster, 18.5)
    cluster.sleep_until_cycle(cluster.get_cycle() + 4)
    for host in cluster.machines:
        cluster.stop_machine(host)
    cluster.collect_logs()
    result = cluster.run_operator_command("verify", expected_statuses=(0, 1))
    period = cluster.run_operator_command(
        "report", "--cycle", live["cycle"], expected_statuses=None
    )
    print(result.stdout, period.stderr)
    [verdict] = [
        line.split()[1] for line in result.stdout.splitlines() if line.startswith("overload")
    ]
    return verdict != "violated" or period.returncode != 1, (
        f"expected: overload violated (polled {live['max_utilization']:.0%} in cycle "
        f"{live['cycle']}),"
        f" report --cycle exits 1; observed: {verdict}, verify exits {result.returncode},"
        f" report --cycle exits {period.returncode}"
    )


run_reproduction(test_overload_between_gaps, MachineCluster)
