"""A router that is undrained in a frozen slice takes traffic for which its plan has no allowance.

Site a sends 80 Gbps over a link of 100 Gbps. a1 is drained, the slice is frozen, and a1 is
undrained. --control leaves the freeze out.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.site_cluster import SiteCluster, SiteScenario
from harness.workspace import IS_CONTROL, HarnessError, run_reproduction

ROUTERS = ["a1", "a2", "hub", "d"]
LINKS = [("a1", "a2", 400, 0.1), ("a1", "hub", 400, 1), ("a2", "hub", 400, 1)]
LINKS += [("hub", "d", 100, 10)]
RATES_GBPS = {("a", "d", "interactive"): 60, ("a", "d", "default"): 20}


def reproduce_bug(workspace):
    with SiteCluster(workspace, SiteScenario(ROUTERS, LINKS, RATES_GBPS)) as cluster:
        cluster.start_cluster()
        cluster.run_command("drain", "--router=a1")
        time.sleep(3)
        if not IS_CONTROL:
            cluster.run_command("freeze", "--slice=0")
        offered_gbps, admitted_gbps = cluster.measure_traffic(3, "before the undrain:")
        if admitted_gbps < 0.95 * offered_gbps:
            raise HarnessError(f"admitted_gbps is {admitted_gbps}; expected {offered_gbps}")
        cluster.run_command("undrain", "--router=a1")
        time.sleep(20)
        offered_gbps, admitted_gbps = cluster.measure_traffic(10, "30 s later:")
        cluster.require_running_nodes()
    return (
        admitted_gbps < 0.95 * offered_gbps,
        f"site a admits over 95% of its {offered_gbps:.0f} Gbps, as before the undrain",
        f"{admitted_gbps:.1f} Gbps from 20 to 30 s after it",
    )


run_reproduction(reproduce_bug)
