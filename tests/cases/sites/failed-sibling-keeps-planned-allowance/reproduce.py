"""Without a controller, the sibling of a failed router gets its traffic but not its allowance.

Sites a and b send 72 and 20 Gbps over a link of 100 Gbps. The controller and a2 are killed, and
later start again in turn. --control leaves the controller running.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.site_cluster import SiteCluster, SiteScenario
from harness.workspace import IS_CONTROL, HarnessError, print_log, run_reproduction

LINKS = [("a1", "hub", 400, 1), ("a2", "hub", 400, 1), ("b", "hub", 400, 1), ("hub", "d", 100, 10)]
RATES_GBPS = {("a", "d", "default"): 72, ("b", "d", "default"): 20}
SCENARIO = SiteScenario(["a1", "a2", "b", "hub", "d"], LINKS, RATES_GBPS, slice_count=1)
SETTLING_TIME_S = 12  # 3 s to take the links down, and 4 s until the heir's request


def reproduce_bug(workspace):
    with SiteCluster(workspace, SCENARIO) as cluster:

        def measure_fraction(label):
            time.sleep(SETTLING_TIME_S)
            offered_gbps, admitted_gbps = cluster.measure_traffic(2, label)
            if offered_gbps < 0.9 * sum(RATES_GBPS.values()):
                raise HarnessError(f"{offered_gbps:.0f} Gbps are offered {label}")
            return admitted_gbps / offered_gbps

        cluster.start_cluster()
        if not IS_CONTROL:
            cluster.kill_node("controller-0")
        cluster.kill_node(router := cluster.get_router_node("a2"))
        fractions = [measure_fraction("after the failure:")]
        cluster.start_node(router)
        fractions.append(measure_fraction("after the return:"))
        cluster.kill_node(router)
        fractions.append(measure_fraction("after another failure:"))
        cluster.start_nodes(excluded=[router])
        fractions.append(measure_fraction("with the controller:"))
        cluster.require_running_nodes()
        print_log("admitted:", *(f"{each:.1%}" for each in fractions))
    return min(fractions) < 0.98, "98% of the traffic is admitted", f"{min(fractions):.1%}"


run_reproduction(reproduce_bug)
