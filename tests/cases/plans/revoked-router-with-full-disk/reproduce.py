"""B2, B4: a revoked router that returns with a full disk admits traffic beside a controller.

This script needs root, for a loop mount. With --control the disk is not filled.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.faults import fail_store_writes
from harness.ring_cluster import RingCluster
from harness.workspace import IS_CONTROL, HarnessError, require_condition, run_reproduction

SITE = 3
ROUTER = f"router-{SITE}"
DURATION_S = 20


def run_test(workspace):
    with RingCluster(workspace, cycle_s=60, pair_gbps=38.0) as cluster:
        mount_point = cluster.mount_disk(ROUTER)
        cluster.start_cluster()
        controller = f"controller-{cluster.network.site_slice[SITE]}"
        cluster.kill_node(ROUTER)
        require_condition(
            lambda: cluster.read_log_entries(controller, "RoutersRevoked"), 40, "a revocation"
        )
        time.sleep(5)
        if not IS_CONTROL:
            fail_store_writes(mount_point)
        cluster.start_node(ROUTER)
        for _ in range(DURATION_S):
            time.sleep(1)
            cluster.print_states()
        if not IS_CONTROL and "cannot write" not in cluster.read_output(ROUTER):
            raise HarnessError(f"no write of {ROUTER} failed")
        has_plan = cluster.has_plan(SITE)
        return not has_plan, (
            f"expected: {ROUTER} admits traffic {DURATION_S} s after its start; "
            f"observed: it admits {'traffic' if has_plan else 'nothing'}"
        )


run_reproduction(run_test)
