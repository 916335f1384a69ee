"""While a router is down, a slow disk elsewhere in its slice loses traffic at each cycle's start.

b2 is down and revoked, and all traffic is admitted. Then each fsync of d takes 1 s, or --fsync.
--control leaves the disk fast.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "sites" / "checker"))
from load import HUB_LINKS, HUB_ROUTERS, RecordedCluster, enter_namespaces, run_reproduction

from harness.site_cluster import SiteScenario
from harness.workspace import IS_CONTROL, HarnessError

RATES_GBPS = {("a", "d", "default"): 20, ("b", "d", "default"): 70, ("d", "a", "default"): 1}
CYCLE_S = 30.0


def reproduce_bug(workspace):
    scenario = SiteScenario(HUB_ROUTERS, HUB_LINKS, RATES_GBPS, 1, CYCLE_S)
    with RecordedCluster(workspace, scenario, 1) as cluster:
        cluster.start_cluster()
        cluster.set_fault("kill", "b2", True)
        if cluster.check_throughput(11) < 0.95:
            raise HarnessError("b1 has not got the allowance of b2")
        if not IS_CONTROL:
            cluster.set_fault("slow_disk", "d", True)
        cluster.sleep_until_cycle(3)
        fractions = []
        for cycle in 1, 2:
            rows = [row for row in cluster.record if row[0] // CYCLE_S == cycle]
            fractions.append(sum(row[2] for row in rows) / sum(row[1] for row in rows))
    return min(fractions) < 0.97, "97% in each cycle", ", ".join(f"{e:.1%}" for e in fractions)


enter_namespaces()
run_reproduction(reproduce_bug)
