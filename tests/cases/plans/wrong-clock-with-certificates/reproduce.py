"""C84, C88: in a cluster with certificates, a wrong wall clock must not stop a router's traffic.

By default router-3's wall clock steps 2 days back, and the router is then restarted.
With --step router-3 keeps running, and its neighbours are restarted one at a time.
With --control the cluster has no certificates, and the clock fault is the same.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.cluster import sum_rate_limits
from harness.ring_cluster import RingCluster
from harness.workspace import IS_CONTROL, measure_delay, require_condition, run_reproduction

SITE, NEIGHBOURS = 3, (2, 4, 7)
ROUTER = f"router-{SITE}"
WALL_OFFSET_S = -2 * 86400
TIMEOUT_S = 60


def run_test(workspace):
    with RingCluster(
        workspace, cycle_s=10, has_tls=not IS_CONTROL, preloaded_nodes=[ROUTER]
    ) as cluster:
        cluster.start_cluster()
        cluster.sleep_until_cycle(int(cluster.get_cycle()) + 1.3)
        before_gbps = cluster.print_states("before")[SITE].delivered_gbps
        cluster.faults.set_faults(ROUTER, wall_offset_s=WALL_OFFSET_S)
        for site in NEIGHBOURS if "--step" in sys.argv else [SITE]:
            cluster.kill_node(f"router-{site}")
            cluster.start_node(f"router-{site}")
            if site != SITE:
                require_condition(lambda: cluster.has_plan(site), 30, f"router-{site} holds a plan")  # noqa: B023
                time.sleep(5)

        def carries_traffic():
            """Read from the neighbours, because the observer's handshake with the router can
            fail too.
            """
            states, arc_head = cluster.get_states(), cluster.network.topology.arc_head
            return any(
                state.slice_load_gbps[:, arc_head[state.outgoing_arc] == SITE].sum() > 0
                and state.capacity_gbps[arc_head[state.outgoing_arc] == SITE].sum() > 0
                for state in (states[each] for each in NEIGHBOURS)
                if state
            ) and (states[SITE] is None or sum_rate_limits(states[SITE]) > 0)

        time.sleep(6)
        delay_s = measure_delay(carries_traffic, TIMEOUT_S, 0.5)
        cluster.print_states("after ")
        print(f"exit status of {ROUTER}: {cluster.processes[ROUTER].poll()}")
        print(
            *[
                line[-200:]
                for line in cluster.read_output(ROUTER).splitlines()
                if "certificate" in line.lower()
            ][-1:]
        )
        observed = (
            f"all of its links are down after {TIMEOUT_S + 6} s"
            if delay_s is None
            else f"it does within {delay_s + 6:.1f} s"
        )
        return delay_s is None, (
            f"expected: {ROUTER} carries traffic ({before_gbps:.0f} Gbps delivered before) with a "
            "wall clock "
            f"{WALL_OFFSET_S} s off; observed: {observed}"
        )


run_reproduction(run_test)
