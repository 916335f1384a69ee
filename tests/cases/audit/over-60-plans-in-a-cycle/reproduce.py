"""Stop four routers in turn for 8 s each, and count the other routers' plans in that 300 s cycle.

With --control no router stops.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.generated_cluster import GeneratedCluster, write_workload
from harness.workspace import IS_CONTROL, run_reproduction

MAX_PLAN_COUNT = 60


def reproduce(workspace):
    network = write_workload(
        workspace, seed=1, cycle_s=300, cycle_count=2, site_count=12, slice_count=3
    )
    with GeneratedCluster(workspace, network) as cluster:
        cluster.configure(20)
        cluster.start_nodes()
        for index, node in enumerate([] if IS_CONTROL else cluster.routers[:4]):
            cluster.sleep_until(10 + 25 * index)
            cluster.kill_node(node)
            cluster.sleep_until(18 + 25 * index)
            cluster.start_node(node)
        cluster.sleep_until(110)
        plan_count = max(
            cluster.fetch_metrics(node).get('geltrun_events_total{event="PlanAccepted"}', 0)
            for node in cluster.routers[4:]
        )
    assert plan_count, "no router accepted a plan"
    return (
        plan_count > MAX_PLAN_COUNT,
        f"plans of one router in the first 110 s of cycle 0: expected at most {MAX_PLAN_COUNT}, "
        f"observed {plan_count:.0f}",
    )


run_reproduction(reproduce)
