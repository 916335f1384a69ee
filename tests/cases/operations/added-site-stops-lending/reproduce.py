"""A slice that has gained a site still lends its idle capacity."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction
from operations.added_site import check_throughput, commit_added_site, start_borrowing_cluster


def run_test(cluster):
    start_borrowing_cluster(cluster)
    commit_added_site(cluster, ["fra", "ams"] if IS_CONTROL else ["ams", "fra"])
    cluster.start_node("router-6")
    cluster.run_step("finish", "new")
    if "--stop-router" in sys.argv:
        cluster.kill_node("router-6")
    return check_throughput(cluster)


run_reproduction(run_test, CircuitCluster)
