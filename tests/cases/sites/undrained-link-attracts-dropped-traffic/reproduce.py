"""After an undrain without a controller, a router takes half of its site's traffic and drops it.

a1 and a2 each have one uplink, at 10% utilization. The uplink of a1 is drained, the controller
stops, and the link is undrained. --stub instead drains the router a1, behind which a3 lies.
--freeze freezes the slice instead of stopping its controller. --control leaves the undrain out.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.site_cluster import SiteCluster, SiteScenario
from harness.workspace import IS_CONTROL, HarnessError, run_reproduction

RATES_GBPS = {("a", "d", "interactive"): 60, ("a", "d", "default"): 20}


def reproduce_bug(workspace):
    routers, target = ["a1", "a2", "hub", "d"], ("--link", "a1-hub")
    links = [("a1", "hub", 400, 1), ("a2", "hub", 400, 1), ("hub", "d", 400, 10)]
    if "--stub" in sys.argv:
        routers, target = [*routers, "a3"], ("--router", "a1")
        links.append(("a3", "a1", 400, 0.1))
    with SiteCluster(workspace, SiteScenario(routers, links, RATES_GBPS)) as cluster:
        cluster.start_cluster()
        cluster.run_command("drain", *target)
        time.sleep(3)
        if "--freeze" in sys.argv:
            cluster.run_command("freeze", "--slice=0")
        else:
            cluster.kill_node("controller-0")
        offered_gbps, admitted_gbps = cluster.measure_traffic(3, "before the undrain:")
        if admitted_gbps < 0.999 * offered_gbps:
            raise HarnessError(f"admitted_gbps is {admitted_gbps}; expected {offered_gbps}")
        if not IS_CONTROL:
            cluster.run_command("undrain", *target)
        time.sleep(20)
        offered_gbps, admitted_gbps = cluster.measure_traffic(10, "30 s later:")
        cluster.require_running_nodes()
    return (
        admitted_gbps < 0.99 * offered_gbps,
        f"site a admits all of its {offered_gbps:.0f} Gbps, as before the undrain",
        f"{admitted_gbps:.1f} Gbps from 20 to 30 s after it",
    )


run_reproduction(reproduce_bug)
