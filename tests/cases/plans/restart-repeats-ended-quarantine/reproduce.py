"""C68, B4: without a controller, a router that restarts with its disk must admit traffic within 5
s.

The slice's controller is killed, and a router's disk is replaced by an empty one. Its quarantine
ends after one lease, and it uses its safe plan. It is then killed and started again with that same
disk. With --control the disk is not replaced.
"""

import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.cluster import sum_rate_limits
from harness.ring_cluster import RingCluster
from harness.workspace import IS_CONTROL, measure_delay, require_condition, run_reproduction

SITE = 3
ROUTER = f"router-{SITE}"
DEADLINE_S = 5


def run_test(workspace):
    with RingCluster(workspace, cycle_s=10) as cluster:
        cluster.start_cluster()
        cluster.kill_node(f"controller-{cluster.network.site_slice[SITE]}")
        cluster.kill_node(ROUTER)
        if not IS_CONTROL:
            shutil.rmtree(cluster.get_data_directory(ROUTER))
        cluster.start_node(ROUTER)
        require_condition(
            lambda: (state := cluster.get_state(SITE)) and state.status.kind == "safe",
            70,
            "fallback",
        )
        time.sleep(2)
        cluster.print_states("before the restart")
        cluster.kill_node(ROUTER)
        cluster.start_node(ROUTER)
        require_condition(lambda: cluster.get_state(SITE), 20, f"{ROUTER} answers")
        cluster.print_states("after the restart ")
        delay_s = measure_delay(
            lambda: sum_rate_limits(cluster.get_state(SITE)) > 0, 6 * cluster.cycle_s
        )
        return delay_s is None or delay_s > DEADLINE_S, (
            f"expected: {ROUTER} admits traffic within {DEADLINE_S} s of its restart; "
            f"observed: after {delay_s and round(delay_s, 1)} s"
        )


run_reproduction(run_test)
