"""O14: draining one of a site's routers loses no traffic, also with a declared counter cache.

With --control, no cache is declared.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.cluster import compute_admitted_gbps
from harness.connector_cluster import ConnectorCluster
from harness.workspace import IS_CONTROL, print_log, run_reproduction

# All traffic shares the link from c1 to d1, which it fills to 90%.
LINKS = [("a1", "a2", 400, 0.01, ""), ("a1", "c1", 400, 1, ""), ("a2", "c1", 400, 1, "")]
LINKS += [("b1", "c1", 400, 1, ""), ("c1", "d1", 100, 1, "")]
TRAFFIC = {("a", "d"): 50.0, ("b", "d"): 40.0}
CACHE_S = 30
WARM_UP_S = 65  # The forecast applies for the first 50 s.


def check_promise(workspace):
    def measure_fraction():
        return sum(map(compute_admitted_gbps, cluster.get_states(3))) / sum(TRAFFIC.values())

    options = ["--gnmi-reads", *([] if IS_CONTROL else [f"--gnmi-cache-seconds={CACHE_S}"])]
    cluster = ConnectorCluster(
        workspace, LINKS, TRAFFIC, cycle_s=300, options=options, has_bgp=False
    )
    cluster.start_nodes()
    cluster.wait_for_plans()
    cluster.sleep_until(WARM_UP_S)
    print_log(f"before: {measure_fraction():.1%}")
    print_log(workspace.run_geltrun("drain", "cluster", "--router", "a1").stdout)
    fractions = [time.sleep(1) or measure_fraction() for _ in range(40)]
    print_log("admitted percent in each second:", [round(100 * each) for each in fractions])
    loss_s = sum(each < 0.95 for each in fractions)
    return (
        loss_s > 3,
        "no loss, as predicted",
        f"under 95% for {loss_s} of 40 s, down to {min(fractions):.0%}",
    )


run_reproduction(check_promise)
