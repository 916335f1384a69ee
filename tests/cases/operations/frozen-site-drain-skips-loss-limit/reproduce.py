"""Without --force, a site's drain must lose at most 1%, also in a frozen slice (O20)."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import SITES, CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction, wait_until


def run_test(cluster):
    rates_gbps = {(a, b): 2.0 for a in SITES for b in SITES if a != b} | {("osl", "ams"): 550.0}
    cluster.start_cluster(cycle_s=20, slice_count=1, rates_gbps=rates_gbps)
    if not IS_CONTROL:
        cluster.require_success("freeze", "cluster", "--slice=0")
    process = cluster.start_command("drain", "cluster", "--site=lon", "--timeout=60")
    if not IS_CONTROL:  # The manual says that such a drain completes only after `unfreeze`.
        wait_until(lambda: process.poll() is not None or cluster.read_intent().drained_sites, 120)
        cluster.require_success("unfreeze", "cluster", "--slice=0")
    result = cluster.finish_command(process)
    fraction = cluster.measure_settled_fraction(10, 10)
    return (
        fraction < 0.99,
        "the drain exits with 2, and all traffic is delivered",
        f"it exits with {result.returncode}, and {fraction:.1%} is delivered",
    )


run_reproduction(run_test, CircuitCluster)
