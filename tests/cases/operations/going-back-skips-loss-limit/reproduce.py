"""A prepare that retires a circuit must limit the loss, also when it goes back (O35)."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import SITES, CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction


def run_test(cluster):
    rates_gbps = {(a, b): 2.0 for a in SITES for b in SITES if a != b} | {("osl", "ams"): 550.0}
    scenario = {"rates_gbps": rates_gbps, "slice_count": 1}
    cluster.start_cluster(cycle_s=10, **scenario)
    cluster.require_success("circuit", "retire", "cluster", "OSL-AMS", "--force")
    old_id = cluster.read_router_states()[0].status.deployment_id
    cluster.provision_next("new", **scenario)
    for step in ("prepare", "commit", "finish") if IS_CONTROL else ("prepare", "commit"):
        cluster.run_step(step, "new")
    fraction_before = cluster.measure_settled_fraction(8, 3)
    result = cluster.run_command(
        "migrate", "prepare", "cluster", f"--to=cluster/migration/{old_id}"
    )
    if not result.returncode:
        cluster.run_step("commit", f"cluster/migration/{old_id}")
    fraction_after = cluster.measure_settled_fraction(8, 3)
    return (
        fraction_before - fraction_after > 0.01,
        "prepare exits with 2, and at most 1% of the traffic is lost",
        f"it exits with {result.returncode}, and delivery goes from {fraction_before:.1%} "
        f"to {fraction_after:.1%}",
    )


run_reproduction(run_test, CircuitCluster)
