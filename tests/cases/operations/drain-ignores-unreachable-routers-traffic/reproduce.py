"""Without --force, `drain` must not lose over 1% of all traffic (O20)."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import SITES, CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction


def run_test(cluster):
    # Site osl sends 550 Gbps over two circuits of 400 Gbps.
    rates_gbps = {(a, b): 110.0 if a == "osl" else 5.0 for a in SITES for b in SITES if a != b}
    cluster.start_cluster(rates_gbps=rates_gbps)
    directory = cluster.copy_with_unreachable_nodes([] if IS_CONTROL else ["router-5"])
    exit_status = cluster.run_command("drain", directory, "--link", "OSL-AMS").returncode
    fraction = cluster.measure_settled_fraction(10)
    return (
        fraction < 0.99,
        "the drain is refused, and all traffic is delivered",
        f"it exits with {exit_status}, and {fraction:.1%} is delivered",
    )


run_reproduction(run_test, CircuitCluster)
