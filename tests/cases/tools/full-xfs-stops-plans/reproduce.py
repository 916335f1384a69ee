"""A router whose disk is full keeps taking plans (docs/design/recovery.md). This needs root.

The disk has XFS. With --control it has ext4.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.faults import fill_disk
from harness.ring_cluster import RingCluster
from harness.workspace import IS_CONTROL, print_log, run_reproduction

SITE = 3
ROUTER = f"router-{SITE}"
CYCLE_COUNT = 6


def run_test(workspace):
    with RingCluster(workspace, cycle_s=10) as cluster:
        mount_point = cluster.mount_disk(ROUTER, "ext4" if IS_CONTROL else "xfs", 300)
        cluster.start_cluster()
        for _ in range(CYCLE_COUNT):
            fill_disk(mount_point)
            time.sleep(cluster.cycle_s)
            cluster.print_states()
        lines = cluster.read_output(ROUTER).splitlines()
        print_log(*[line for line in lines if "space" in line][:1])
        status = cluster.get_state(SITE, 5).status
        return (
            status.kind != "plan" or status.has_failed_write,
            f"{ROUTER} has a current plan",
            f"its kind is {status.kind}, and has_failed_write is {status.has_failed_write}",
        )


run_reproduction(run_test)
