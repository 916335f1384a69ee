"""C16: a router must be sent at most 60 plans in a cycle.

The demo network runs one cycle of 300 s without any fault, at 1.3 times its load, with 70% of its
pairs switching on and off. The script stops early once a router has accepted a 61st plan. With
--control the traffic is the demo's own.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.ring_cluster import RingCluster
from harness.workspace import IS_CONTROL, measure_delay, run_reproduction

MAX_PLAN_COUNT = 60


def run_test(workspace):
    options = [] if IS_CONTROL else ["--rows-per-cycle=30", "--on-off=0.7", "--load=1.3"]
    workspace.run_geltrun("generate", "small", "scenario", "--cycles=2", *options)
    with RingCluster(workspace, start_delay_s=20) as cluster:

        def count_plans():
            return max(
                sum(
                    entry["cycle"] == 0
                    for entry in cluster.read_log_entries(router, "PlanAccepted")
                )
                for router in cluster.routers
            )

        cluster.start_cluster()
        measure_delay(
            lambda: count_plans() > MAX_PLAN_COUNT or cluster.get_cycle() > 1, cluster.cycle_s, 2
        )
        change_count = sum(
            len(cluster.read_log_entries(router, "LinkStatusChanged")) for router in cluster.routers
        )
        return count_plans() > MAX_PLAN_COUNT, (
            f"expected: at most {MAX_PLAN_COUNT} plans per router in cycle 0; observed: "
            f"{count_plans()} "
            f"after {cluster.get_cycle() * cluster.cycle_s:.0f} s, with {change_count} changes of "
            "link state"
        )


run_reproduction(run_test)
