"""B2, C68: a router whose last write failed must resume its acknowledged plan after a restart.

The router's fsync fails with EIO for one second, in which it refuses a plan. Its controller is then
killed, and the router is killed and started again on a healthy disk. With --control no fsync fails.
"""

import errno
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.cluster import format_state, sum_rate_limits
from harness.ring_cluster import RingCluster
from harness.workspace import IS_CONTROL, measure_delay, require_condition, run_reproduction

SITE = 3
ROUTER = f"router-{SITE}"
DEADLINE_S = 5


def run_test(workspace):
    with RingCluster(workspace, cycle_s=10, preloaded_nodes=[ROUTER]) as cluster:
        cluster.start_cluster()
        cycle = int(cluster.get_cycle()) + 1
        cluster.sleep_until_cycle(cycle - 0.02)
        if not IS_CONTROL:
            cluster.faults.set_faults(ROUTER, sync_errno=errno.EIO)
            require_condition(
                lambda: cluster.read_log_entries(ROUTER, "PlanRefused"), 5, "a refusal"
            )
        cluster.sleep_until_cycle(cycle + 0.08)
        cluster.kill_node(f"controller-{cluster.network.site_slice[SITE]}")
        time.sleep(0.1)
        cluster.faults.set_faults(ROUTER)
        version = cluster.print_states("before the restart")[SITE].status.version
        cluster.kill_node(ROUTER)
        cluster.start_node(ROUTER)
        require_condition(lambda: cluster.get_state(SITE), 20, f"{ROUTER} answers")
        time.sleep(1)
        state = cluster.get_state(SITE)
        delay_s = measure_delay(
            lambda: sum_rate_limits(cluster.get_state(SITE)) > 0, 5 * cluster.cycle_s
        )
        return delay_s is None or delay_s > DEADLINE_S, (
            f"expected: {ROUTER} admits traffic within {DEADLINE_S} s, by version {version} or "
            "later; observed: "
            f"{format_state(state)} with version {state.status.version}, and traffic after "
            f"{delay_s and round(delay_s + 1, 1)} s"
        )


run_reproduction(run_test)
