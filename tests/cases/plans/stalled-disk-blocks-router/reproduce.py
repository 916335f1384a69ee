"""C12: a stalled disk must not delay the lease timer. This script needs root, for a loop mount.

The slice's controller is killed. The router's ext4 file system is frozen with fsfreeze from 5 s
before its lease ends until 10 s after. With --control it is not frozen. With --controller-up the
controller keeps running, and the script only checks that traffic flows.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.cluster import sum_rate_limits
from harness.ring_cluster import RingCluster
from harness.workspace import IS_CONTROL, run_program, run_reproduction

SITE = 3
ROUTER = f"router-{SITE}"
MAX_LATENESS_S = 2.0


def run_test(workspace):
    has_controller = "--controller-up" in sys.argv
    with RingCluster(workspace, cycle_s=10) as cluster:
        mount_point = cluster.mount_disk(ROUTER)
        cluster.start_cluster()
        if not has_controller:
            cluster.kill_node(f"controller-{cluster.network.site_slice[SITE]}")
        time.sleep(1)
        safe_at_s = cluster.get_state(SITE).status.safe_at_s
        time.sleep(safe_at_s - 5 - time.time())
        cluster.print_states("before")
        if not IS_CONTROL:
            run_program("fsfreeze", "--freeze", mount_point)
        is_frozen, lateness_s, down_times_s = not IS_CONTROL, None, []
        arc_head = cluster.network.topology.arc_head
        while (now_s := time.time()) < safe_at_s + 16:
            if is_frozen and now_s > safe_at_s + 10:
                cluster.print_states("frozen")
                run_program("fsfreeze", "--unfreeze", mount_point)
                is_frozen = False
            states = cluster.get_states(0.3)
            state = states[SITE]
            if (
                lateness_s is None
                and state
                and state.status.kind == "safe"
                and sum_rate_limits(state) > 0
            ):
                lateness_s = round(time.time() - safe_at_s, 1)
            if not sum(
                each.capacity_gbps[arc_head[each.outgoing_arc] == SITE].sum()
                for each in states
                if each
            ):
                down_times_s.append(now_s)
            time.sleep(0.1)
        cluster.print_states("after ")
        down_s = down_times_s[-1] - down_times_s[0] if down_times_s else 0.0
        if has_controller:
            return (
                down_s > 0,
                f"expected: the links of {ROUTER} stay up; observed: all were down for "
                f"{down_s:.1f} s",
            )
        return lateness_s is None or lateness_s > MAX_LATENESS_S or down_s > 0, (
            f"expected: {ROUTER} uses its safe plan within {MAX_LATENESS_S} s of safe_at, and its "
            "links stay up; "
            f"observed: after {lateness_s} s, and all of its links were down for {down_s:.1f} s"
        )


run_reproduction(run_test)
