"""A site stays throttled if its only controller stops while traffic moves between its routers.

Site a sends 80 Gbps over a link of 100 Gbps. The controller is killed once the undrained a2 has its
first plan. a1 is then drained and undrained without it. --control leaves the controller running.
"""

import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.site_cluster import SiteCluster, SiteScenario
from harness.workspace import (
    IS_CONTROL,
    HarnessError,
    print_log,
    require_condition,
    run_reproduction,
)

LINKS = [("a1", "hub", 400, 1), ("a2", "hub", 400, 1), ("hub", "d", 100, 10)]
SITE_GBPS = 80
SCENARIO = SiteScenario(
    ["a1", "a2", "hub", "d"], LINKS, {("a", "d", "default"): SITE_GBPS}, slice_count=1
)
SETTLING_TIME_S = 11  # 8 s until the heir's request


def reproduce_bug(workspace):
    with SiteCluster(workspace, SCENARIO) as cluster:

        def measure_fraction(label):
            time.sleep(SETTLING_TIME_S)
            offered_gbps, admitted_gbps = cluster.measure_traffic(2, label)
            if offered_gbps < 0.9 * SITE_GBPS:
                raise HarnessError(f"{offered_gbps:.0f} Gbps are offered {label}")
            return admitted_gbps / offered_gbps

        def run_drain(command, name, *options):
            words = command, "--router", name, "--timeout=3", *options
            cluster.run_command(*words, expected_statuses=range(5))

        cluster.start_cluster()
        cluster.run_command("drain", "--router", "a2")
        time.sleep(5)
        version = cluster.get_state(1).status.version
        (undrain := threading.Thread(target=run_drain, args=("undrain", "a2"))).start()
        require_condition(
            lambda: cluster.get_state(1).status.version > version, 30, "a plan of a2", 0.02
        )
        if not IS_CONTROL:
            cluster.kill_node("controller-0")
        undrain.join()
        fractions = [measure_fraction("after the return of a2:")]
        run_drain("drain", "a1", "--force")
        fractions.append(measure_fraction("after the drain of a1:"))
        if cluster.get_state(0).offered_gbps.any():
            raise HarnessError("the drained a1 has traffic")
        run_drain("undrain", "a1")
        fractions.append(measure_fraction("after the return of a1:"))
        cluster.require_running_nodes()
        print_log("admitted:", *(f"{each:.1%}" for each in fractions))
    return min(fractions) < 0.98, "98% of the traffic is admitted", f"{min(fractions):.1%}"


run_reproduction(reproduce_bug)
