"""A running router whose only circuit is retired costs the other routers no traffic.

With --control that circuit has capacity.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.monitored_cluster import MonitoredCluster
from harness.workspace import IS_CONTROL, require_condition, run_reproduction

MEASUREMENT_S = 24


def check_promise(workspace):
    capacity_gbps = 100 if IS_CONTROL else 0
    links = [(*ends, 100) for ends in ("ab", "bc", "ac", "cd")] + [("a", "e", capacity_gbps)]
    traffic = {("a", "b"): 150, ("c", "b"): 30, ("b", "c"): 20}
    cluster = MonitoredCluster(workspace, links, [traffic] * 4, slice_count=2, cycle_s=300)
    cluster.start_nodes()
    key = 'geltrun_router_lease_state{state="plan"}'
    linked_routers = cluster.routers[:-1]
    require_condition(
        lambda: all(cluster.fetch_metrics(name)[key] for name in linked_routers), 120, "plans"
    )
    time.sleep(20)
    first_counts, ungranted_counts = cluster.fetch_byte_counts(), []
    for _ in range(MEASUREMENT_S // 3):
        time.sleep(3)
        metrics = map(cluster.fetch_metrics, linked_routers)
        ungranted_counts.append(int(sum(each["geltrun_router_ungranted_arcs"] for each in metrics)))
    offered_bytes, admitted_bytes = cluster.fetch_byte_counts() - first_counts
    fraction = admitted_bytes / offered_bytes
    return fraction < 0.95, (
        f"expected at least 95% admitted; observed {fraction:.1%},"
        f" with {ungranted_counts} ungranted arcs"
    )


run_reproduction(check_promise)
