"""``plan CLUSTER`` keeps the traffic of a site whose circuits are all cut.

With --control each site is one router, and the scenario has no routers.csv.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.four_site_cluster import PAIR_GBPS, TOTAL_GBPS, RouterCluster
from harness.workspace import IS_CONTROL, print_log, run_reproduction

CUT = '[[events]]\nkind = "link_down"\nsrlg = "d-duct"\nstart_cycle = 1\n'
UNREACHABLE_GBPS = 6 * PAIR_GBPS  # from and to site D


def check_promise(workspace):
    with RouterCluster(workspace, has_routers=not IS_CONTROL, settings=CUT) as cluster:
        cluster.start_nodes()
        cluster.sleep_until_cycle(1.7)
        plan = cluster.run_query("plan", "--upgrades", 200)
        print_log(plan["notes"], plan["summary"], plan["upgrades"])
        print_log("status offers", cluster.run_query("status")["offered_gbps"])
    summary = plan["summary"]
    gained_gbps = max((each["gained_gbps"] for each in plan["upgrades"]), default=0)
    observed = tuple(
        map(round, (summary["offered_gbps"], summary["unreachable_gbps"], gained_gbps))
    )
    expected = tuple(map(round, (TOTAL_GBPS, UNREACHABLE_GBPS, UNREACHABLE_GBPS)))
    has_bug = any(abs(a - b) > 20 for a, b in zip(observed, expected, strict=True))
    return has_bug, f"(offered, unreachable, gain of a new circuit) of {expected} Gbps", observed


run_reproduction(check_promise)
