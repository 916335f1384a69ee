"""Repeating a freeze must change nothing (O17), also while a router restarts."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.workspace import IS_CONTROL, HarnessError, run_reproduction
from operations.added_site import start_borrowing_cluster


def run_test(cluster):
    start_borrowing_cluster(cluster)
    lender_option = f"--slice={cluster.read_active_network().site_slice[0]}"
    cluster.require_success("freeze", "cluster", lender_option)
    if (fraction := cluster.measure_settled_fraction(5, 5)) < 0.99:
        raise HarnessError(f"the delivered fraction is {fraction:.3f} after the first freeze")
    cluster.kill_node("router-0")
    if not IS_CONTROL:
        cluster.require_success("freeze", "cluster", lender_option)
    cluster.start_node("router-0")
    fraction = cluster.measure_settled_fraction(60, 10)
    return fraction < 0.95, "at least 95% is delivered", f"{fraction:.1%}, 70 s after the restart"


run_reproduction(run_test, CircuitCluster)
