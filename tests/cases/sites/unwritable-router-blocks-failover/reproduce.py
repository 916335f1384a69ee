"""A router that cannot write keeps the siblings of another site from getting a failed allowance.

Every fsync of router d fails. It holds no allowance on the full link. Then a2 fails.
--stalled makes the fsync hang instead. --control leaves the disk intact, and --no-controller
stops the controller first.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "sites" / "checker"))
from load import HUB_LINKS, HUB_ROUTERS, RecordedCluster, enter_namespaces, run_reproduction

from harness.site_cluster import SiteScenario
from harness.workspace import IS_CONTROL

RATES_GBPS = {("a", "d", "default"): 55, ("b", "d", "default"): 35, ("d", "a", "default"): 1}
OBSERVATION_S = 55  # beyond the 40 s after which a router is unresponsive


def reproduce_bug(workspace):
    with RecordedCluster(workspace, SiteScenario(HUB_ROUTERS, HUB_LINKS, RATES_GBPS), 1) as cluster:
        cluster.start_cluster()
        if "--no-controller" in sys.argv:
            cluster.set_fault("kill", "controller-0", True)
        if not IS_CONTROL:
            cluster.set_fault(
                "stalled_disk" if "--stalled" in sys.argv else "disk_error", "d", True
            )
        time.sleep(3)
        cluster.set_fault("kill", "a2", True)
        fraction = cluster.check_throughput(OBSERVATION_S)
    return fraction < 0.95, "95% of the traffic", f"{fraction:.0%} after {OBSERVATION_S} s"


enter_namespaces()
run_reproduction(reproduce_bug)
