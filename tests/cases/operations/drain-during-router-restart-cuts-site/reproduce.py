"""Without --force, a drain must not cut a site off, also while its router restarts (O20)."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction


def run_test(cluster):
    cluster.start_cluster(cycle_s=20, slice_count=1)
    cluster.require_success("drain", "cluster", "--link=OSL-LON")
    command = ["drain", "cluster", "--link=OSL-AMS", "--timeout=60"]
    if "--retire" in sys.argv:
        command = ["circuit", "retire", "cluster", "OSL-AMS"]
    if not IS_CONTROL:
        cluster.kill_node("router-5")
        time.sleep(2)
    process = cluster.start_command(*command)
    if not IS_CONTROL:
        time.sleep(12)
        cluster.start_node("router-5")
    result = cluster.finish_command(process)
    fraction = cluster.measure_settled_fraction(15, 10)
    osl_gbps = cluster.read_router_states()[5].delivered_gbps
    return (
        fraction < 0.99,
        "the command exits with 2, and osl receives 100 Gbps",
        f"it exits with {result.returncode}, osl receives {osl_gbps:.0f} Gbps, "
        f"and {fraction:.1%} of all traffic is delivered",
    )


run_reproduction(run_test, CircuitCluster)
