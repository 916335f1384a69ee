"""Slices lend while an added site's router runs in an open migration."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parent.parent))
from added_site import check_throughput, commit_added_site, start_borrowing_cluster
from harness import run_reproduction


def run_test(cluster, is_control):
    start_borrowing_cluster(cluster)
    commit_added_site(cluster, ["fra", "ams"])
    cluster.start_node("router-6")
    if is_control:
        cluster.run_step("finish", "new")
    return check_throughput(cluster)


run_reproduction(run_test)
