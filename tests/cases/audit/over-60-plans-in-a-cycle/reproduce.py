"""Stop four routers in turn for 8 s each, and count the other routers' plans in that 300 s cycle.

With --control no router stops.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import Cluster, run_reproduction, write_workload

MAX_PLAN_COUNT = 60


def reproduce(directory, is_control):
    network = write_workload(
        directory, seed=1, cycle_s=300, cycle_count=2, site_count=12, slice_count=3
    )
    with Cluster(directory, network) as cluster:
        cluster.configure(20)
        cluster.start_nodes()
        for index, node in enumerate([] if is_control else cluster.routers[:4]):
            cluster.sleep_until(10 + 25 * index)
            cluster.kill_node(node)
            cluster.sleep_until(18 + 25 * index)
            cluster.start_node(node)
        cluster.sleep_until(110)
        plan_count = max(
            cluster.read_metric(node, 'geltrun_events_total{event="PlanAccepted"}')
            for node in cluster.routers[4:]
        )
    assert plan_count, "no router accepted a plan"
    return (
        plan_count > MAX_PLAN_COUNT,
        f"plans of one router in the first 110 s of cycle 0: expected at most {MAX_PLAN_COUNT}, "
        f"observed {plan_count:.0f}",
    )


run_reproduction(reproduce)
