"""O6 and O17: enlarging a circuit loses no traffic, also with gNMI reads of cached counters.

With --control, no cache is declared.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.cluster import compute_admitted_gbps
from harness.connector_cluster import ConnectorCluster
from harness.workspace import IS_CONTROL, print_log, require_condition, run_reproduction

# Both pairs share the link from c to d. Their constant traffic differs from the forecast.
LINKS = [("a", "c", 400, 1, ""), ("b", "c", 400, 1, ""), ("c", "d", 100, 1, "")]
TRAFFIC = {("a", "d"): 65.0, ("b", "d"): 25.0}
HISTORY = {("a", "d"): 25.0, ("b", "d"): 65.0}
CACHE_S = 30


def check_promise(workspace):
    def measure_fraction():
        return sum(map(compute_admitted_gbps, cluster.get_states(3))) / sum(TRAFFIC.values())

    options = ["--gnmi-reads", *([] if IS_CONTROL else [f"--gnmi-cache-seconds={CACHE_S}"])]
    cluster = ConnectorCluster(
        workspace, LINKS, TRAFFIC, cycle_s=300, options=options, has_bgp=False, history=HISTORY
    )
    cluster.start_nodes()
    cluster.wait_for_plans()
    require_condition(lambda: measure_fraction() > 0.99, 100, "all traffic is admitted", 1)
    time.sleep(3)
    print_log(f"before: {measure_fraction():.1%}")
    arguments = "circuit", "resize", "cluster", "a-c", "--capacity-gbps=800"
    print_log(workspace.run_geltrun(*arguments).stdout)
    fractions = [time.sleep(1) or measure_fraction() for _ in range(65)]
    print_log("admitted percent in each second:", [round(100 * each) for each in fractions])
    loss_s = sum(each < 0.95 for each in fractions)
    return (
        loss_s > 3,
        "no loss, as predicted",
        f"under 95% for {loss_s} s, down to {min(fractions):.0%}",
    )


run_reproduction(check_promise)
