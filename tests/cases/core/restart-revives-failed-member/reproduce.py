"""B3, C35: a failed member must stay down while the routers at both of its ends restart.

The replayers restart too, and return 10 s after the routers. --control restarts only one end.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.ring_cluster import RingCluster
from harness.workspace import IS_CONTROL, require_condition, run_reproduction

EVENTS = '[[events]]\nkind = "link_down"\nlink = 0\nstart_cycle = 0\n'
LIVE_CAPACITY_GBPS = 100  # of arcs 0 and 1, between sites 0 and 1


def read_utilization(cluster):
    states = filter(None, (cluster.get_state(site, 0.1) for site in (0, 1)))
    loads_gbps = [each.slice_load_gbps[:, each.outgoing_arc < 2].sum() for each in states]
    return max(loads_gbps, default=0) / LIVE_CAPACITY_GBPS


def run_test(workspace):
    routers = ["router-0"] if IS_CONTROL else ["router-0", "router-1"]
    replayers = ["replayer-0", "replayer-1"]
    with RingCluster(workspace, cycle_s=30, events=EVENTS, pair_gbps=60) as cluster:
        cluster.start_cluster()
        peaks = []
        for _ in range(2):
            time.sleep(3)
            for node in routers + replayers:
                cluster.kill_node(node)
            time.sleep(1)
            samples = []
            for nodes, duration_s in (routers, 10), (replayers, 3):
                for node in nodes:
                    cluster.start_node(node)
                end_s = time.monotonic() + duration_s
                while time.monotonic() < end_s:
                    samples.append((read_utilization(cluster), time.monotonic()))
                    time.sleep(0.03)
            require_condition(lambda: cluster.has_plan(0), 20, "router-0 admits traffic")
            times_s = [time_s for utilization, time_s in samples if utilization > 1.05] or [0]
            peaks.append(max(samples)[0])
            print(f"peak {peaks[-1]:.0%}, above 105% for {times_s[-1] - times_s[0]:.1f} s")
        return max(peaks) > 1.05, (
            f"expected: at most 105% of the live member's capacity; observed: {max(peaks):.0%}"
        )


run_reproduction(run_test)
