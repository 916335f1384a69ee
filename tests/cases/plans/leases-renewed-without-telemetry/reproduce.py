"""C31: while a slice's telemetry is down, no lease of the slice may be renewed.

The replayer is killed in cycle 1. In cycle 3 one router is killed, and 5 s later the controller.
The router starts again with its disk, and the controller starts in cycle 4. With --control no
router is killed.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.ring_cluster import RingCluster
from harness.workspace import IS_CONTROL, require_condition, run_reproduction


def run_test(workspace):
    with RingCluster(
        workspace, cycle_s=15, site_count=4, slice_count=1, start_delay_s=18
    ) as cluster:
        cluster.start_cluster()
        *healthy_sites, restarted_site = cluster.network.find_slice_routers(0)
        last_cycle = int(cluster.get_cycle()) + 1
        cluster.sleep_until_cycle(last_cycle + 0.3)
        cluster.kill_node("replayer-0")
        states = cluster.print_states("telemetry stops")
        safe_at_s = max(state.status.safe_at_s for state in states)
        cluster.sleep_until_cycle(last_cycle + 2)
        if not IS_CONTROL:
            cluster.kill_node(f"router-{restarted_site}")
        time.sleep(5)
        cluster.kill_node("controller-0")
        if not IS_CONTROL:
            cluster.start_node(f"router-{restarted_site}")
            require_condition(lambda: cluster.get_state(restarted_site), 20, "the router answers")
        cluster.sleep_until_cycle(last_cycle + 3)
        cluster.print_states("before the controller starts")
        cluster.start_node("controller-0")
        cluster.sleep_until_cycle(last_cycle + 5.2)
        states = cluster.print_states("1.2 cycles after the end of the leases")
        statuses = [states[site].status for site in healthy_sites]
        kinds = [str(status.kind) for status in statuses]
        extension_cycles = [
            round((status.safe_at_s - safe_at_s) / cluster.cycle_s, 1)
            for status in statuses
            if status.kind != "safe"
        ]
        return bool(extension_cycles), (
            f"expected: the routers {healthy_sites} use their safe plans from cycle "
            f"{last_cycle + 4}; "
            f"observed in cycle {last_cycle + 5}: {kinds}, leases extended by {extension_cycles} "
            "cycles"
        )


run_reproduction(run_test)
