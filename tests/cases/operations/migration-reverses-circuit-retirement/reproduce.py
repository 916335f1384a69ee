"""A migration must not silently reverse a later, confirmed `circuit retire` (O26, O33)."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import LINKS, CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction


def run_test(cluster):
    cluster.start_cluster(cycle_s=20, slice_count=1)
    rates_gbps = {("ams", "fra"): 300.0}
    if not IS_CONTROL:
        cluster.provision_next("new", rates_gbps=rates_gbps, slice_count=1)
    cluster.require_success("circuit", "retire", "cluster", "AMS-FRA-2")
    cluster.require_success("circuit", "resize", "cluster", "AMS-FRA-1", "--capacity-gbps=100")
    if IS_CONTROL:
        links = [("AMS-FRA-1", "ams", "fra", 100), *LINKS[2:]]
        cluster.provision_next("new", links=links, rates_gbps=rates_gbps, slice_count=1)
    result = cluster.run_command("migrate", "prepare", "cluster", "--to=new")
    if not result.returncode:
        cluster.run_step("commit", "new")
        cluster.run_step("finish", "new")
    time.sleep(3)
    capacity_gbps = cluster.read_active_network().topology.compute_link_capacity()[:2, 0]
    return (
        capacity_gbps.sum() > 100 and "AMS-FRA-2" not in result.stdout,
        "prepare refuses or names the circuits, or their capacities stay [100, 0]",
        f"it exits with {result.returncode}, and the capacities are {capacity_gbps.tolist()}",
    )


run_reproduction(run_test, CircuitCluster)
