"""A drained site that is switched off must not make a freeze fail (O31)."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import SITES, CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction


def run_test(cluster):
    cluster.start_cluster(cycle_s=10)
    site = SITES.index("osl")
    slice_index = int(cluster.read_active_network().site_slice[site])
    cluster.require_success("drain", "cluster", "--site=osl")
    if not IS_CONTROL:
        cluster.kill_node(f"router-{site}")
    cluster.kill_node(f"controller-{slice_index}")
    cluster.measure_settled_fraction(delay_s=4, sample_count=1)
    exit_statuses = [
        cluster.run_command(command, "cluster", f"--slice={slice_index}").returncode
        for command in ("freeze", "freeze", "unfreeze")
    ]
    return (
        any(exit_statuses),
        "freeze, its repetition and unfreeze exit with 0",
        f"they exit with {exit_statuses}",
    )


run_reproduction(run_test, CircuitCluster)
