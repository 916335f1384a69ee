"""Without --force, a drain must lose at most 1%, also while a frozen router restarts (O20)."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction, wait_until
from operations.frozen_spur import OSL_SITE, start_frozen_cluster


def run_test(cluster):
    start_frozen_cluster(cluster, cycle_s=30)
    if not IS_CONTROL:
        cluster.kill_node(f"router-{OSL_SITE}")
    process = cluster.start_command("drain", "cluster", "--link=OSL-AMS", "--timeout=60")
    if not IS_CONTROL:
        wait_until(lambda: process.poll() is not None or cluster.read_intent().drained_links, 20)
        cluster.start_node(f"router-{OSL_SITE}")
    result = cluster.finish_command(process)
    fraction = cluster.measure_settled_fraction(30, 10)
    return (
        fraction < 0.99,
        "the command exits with 2, or at least 99% is delivered",
        f"it exits with {result.returncode}, and {fraction:.1%} is delivered",
    )


run_reproduction(run_test, CircuitCluster)
