"""One misconfigured router must not block commands that need three routers (O29, O31)."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction


def run_test(cluster):
    cluster.start_cluster()
    cluster.kill_node("router-5")
    if (
        not IS_CONTROL
    ):  # The machine returns with a wrong cluster.key. In the control it stays down.
        path = cluster.get_node_directory("router-5") / "cluster.key"
        path.write_text(path.read_text().strip()[::-1])
        cluster.start_node("router-5")
    time.sleep(10)
    commands = [
        ("shares", "cluster", "static"),
        ("drain", "cluster", "--site", "osl", "--force"),
        ("freeze", "cluster", "--slice=1"),
    ]
    exit_statuses = [cluster.run_command(*each).returncode for each in commands]
    return (
        any(exit_statuses),
        "shares static, drain --site osl --force and freeze exit with [0, 0, 0]",
        f"they exit with {exit_statuses}; the share mode record is "
        f"{cluster.read_intent().share_mode}",
    )


run_reproduction(run_test, CircuitCluster)
