"""`verify` must accept a circuit change that skipped a drained site (O32, A24, A28)."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction


def run_test(cluster):
    cluster.start_cluster(has_own_directories=False)
    cluster.require_success("drain", "cluster", "--site", "osl")
    cluster.kill_node("router-5")
    time.sleep(3)
    if not IS_CONTROL:
        cluster.require_success("circuit", "resize", "cluster", "PAR-MIL", "--capacity-gbps=800")
    cluster.start_node("router-5")
    cluster.wait_for_plans()
    time.sleep(6)
    output = cluster.run_command("verify", "cluster").stdout
    line = next(each for each in output.splitlines() if each.startswith("durability"))
    return line.split()[1] != "held", "durability held", " ".join(line.split())


run_reproduction(run_test, CircuitCluster)
