"""O11: a router's drain completes once no traffic needs that router.

Site a and its router a1 are drained, and then b1. With --control, site a is not drained.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.site_cluster import SiteCluster, SiteScenario
from harness.workspace import IS_CONTROL, run_reproduction

ROUTERS = ["a1", "a2", "b1", "b2"]
LINKS = [("a1", "a2", 400, 0.1), ("b1", "b2", 400, 0.1), ("a1", "b1", 400, 2), ("a2", "b2", 400, 2)]
RATES_GBPS = {("a", "b"): 40.0, ("b", "a"): 40.0}


def run_test(workspace):
    cluster = SiteCluster(workspace, SiteScenario(ROUTERS, LINKS, RATES_GBPS))
    cluster.start_cluster()
    if not IS_CONTROL:
        cluster.run_command("drain", "--site=a")
    cluster.run_command("drain", "--router=a1")
    result = cluster.run_command("drain", "--router=b1", "--timeout=30", expected_statuses=(0, 3))
    cluster.measure_traffic()
    print(cluster.compute_arc_loads(cluster.read_named_states()))
    return result.returncode != 0, "exit status 0", f"{result.returncode}: {result.stderr.strip()}"


run_reproduction(run_test)
