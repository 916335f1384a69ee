"""A router's machine is lost with its disk and its log, and a new machine replaces it."""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.machine_cluster import HOST_B, MachineCluster
from harness.workspace import IS_CONTROL, run_reproduction


def test_cycles_before_replacement(cluster):
    cluster.configure({"router-5": HOST_B}, row_gbps=(60, 60), noise=0.5)
    cluster.start_machines()
    cluster.sleep_until_cycle(4.4)
    live = cluster.read_json("status")
    assert live["delivered_gbps"] > 0.97 * live["offered_gbps"], live
    cluster.sleep_until_cycle(6.5)
    cluster.kill_machine(HOST_B)
    directory = cluster.get_machine_directory(HOST_B)
    old_log = (directory / "logs" / "router-5.events").read_bytes()
    shutil.rmtree(directory)
    shutil.copytree(cluster.directory, directory)
    cluster.start_machine(HOST_B)
    cluster.sleep_until_cycle(12.5)
    for host in cluster.machines:
        cluster.stop_machine(host)
    cluster.collect_logs()
    path = cluster.directory / "logs" / "router-5.events"
    path.write_bytes((old_log if IS_CONTROL else b"") + path.read_bytes())
    print(cluster.run_operator_command("verify", expected_statuses=(0, 1)).stdout)
    result = cluster.run_operator_command(
        "report", "--cycle", live["cycle"], expected_statuses=(0, 1)
    )
    print(result.stdout)
    violated = [line.split()[0] for line in result.stdout.splitlines() if " violated " in line]
    has_unknown_interval = "Unknown for" in result.stdout
    return violated, (
        f"expected no violation in cycle {live['cycle']}, where a poll saw"
        f" {live['delivered_gbps'] / live['offered_gbps']:.1%} delivered;"
        f" observed violated: {violated}, unknown interval printed: {has_unknown_interval}"
    )


run_reproduction(test_cycles_before_replacement, MachineCluster)
