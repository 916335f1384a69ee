"""Slices lend while an added site's router runs in an open migration."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction
from operations.added_site import check_throughput, commit_added_site, start_borrowing_cluster


def run_test(cluster):
    start_borrowing_cluster(cluster)
    commit_added_site(cluster, ["fra", "ams"])
    cluster.start_node("router-6")
    if IS_CONTROL:
        cluster.run_step("finish", "new")
    return check_throughput(cluster)


run_reproduction(run_test, CircuitCluster)
