"""B4, C62: during a telemetry outage, a restarted router must return to its safe plan.

Slice 0's replayer is killed, and its controller keeps running. Once the slice is on its safe plans,
one router is killed and started again 6 s later with its disk. With --control the replayer keeps
running. With --no-controller the controller is killed together with the replayer.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.cluster import sum_rate_limits
from harness.ring_cluster import RingCluster
from harness.workspace import IS_CONTROL, measure_delay, require_condition, run_reproduction

DEADLINE_S = 10


def run_test(workspace):
    with RingCluster(workspace, cycle_s=10) as cluster:
        cluster.start_cluster()
        site = cluster.network.find_slice_routers(0)[-1]
        router = f"router-{site}"
        if not IS_CONTROL:
            cluster.kill_node("replayer-0")
            if "--no-controller" in sys.argv:
                cluster.kill_node("controller-0")
            require_condition(lambda: cluster.get_state(site).status.kind == "safe", 60, "fallback")
        cluster.sleep_until_cycle(int(cluster.get_cycle()) + 1.5)
        cluster.print_states("before the restart")
        cluster.kill_node(router)
        time.sleep(6)
        cluster.start_node(router)
        require_condition(lambda: cluster.get_state(site), 20, f"{router} answers")
        cluster.print_states(f"{router} answers")
        delay_s = measure_delay(
            lambda: sum_rate_limits(cluster.get_state(site)) > 0, 6 * cluster.cycle_s
        )
        cluster.print_states("end")
        observed = (
            "never"
            if delay_s is None
            else f"after {delay_s:.1f} s ({delay_s / cluster.cycle_s:.1f} cycles)"
        )
        return delay_s is None or delay_s > DEADLINE_S, (
            f"expected: {router} admits traffic within {DEADLINE_S} s of its start; observed: "
            f"{observed}"
        )


run_reproduction(run_test)
