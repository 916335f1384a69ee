"""K17, C21: with --gnmi-reads, a router that is offered no traffic has demands of 0.

Site c has a forecast of 80 Gbps to b and sends nothing. Site a needs 90 of the 100 Gbps from a to
b. With --control, c sends 1 Mbps to a, and still nothing to b.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import numpy as np

from harness.monitored_cluster import MonitoredCluster
from harness.workspace import IS_CONTROL, print_log, run_reproduction

LINKS = [("a", "b", 100), ("a", "c", 100)]
HISTORY = [{("c", "b"): 80.0, ("a", "b"): 10.0, ("b", "a"): 1.0}] * 4


def check_promise(workspace):
    traffic = {("a", "b"): 90.0, ("b", "a"): 1.0, ("c", "b"): 0.0, ("c", "a"): 0.001 * IS_CONTROL}
    options = () if "--without-gnmi-reads" in sys.argv else ["--gnmi-reads"]
    cluster = MonitoredCluster(
        workspace, LINKS, [traffic] * 20, HISTORY, interval_s=50, options=options
    )
    cluster.start_nodes()
    cluster.wait_for_plans()
    for cycle in range(8):  # with 5 reads per cycle
        time.sleep(max(cluster.epoch_s + 10 * cycle + 9 - time.time(), 0))
        metrics, state = cluster.fetch_metrics("controller-0"), cluster.fetch_state("router-0")
        estimated_gbps = metrics["geltrun_controller_estimated_demand_bytes_per_second"] * 8e-9
        offered_gbps = state.offered_gbps[state.policies.endpoint]
        admitted_gbps = np.minimum(offered_gbps, state.policies.rate_limit_gbps).sum()
        print_log(
            f"cycle {cycle}: estimate {estimated_gbps:.1f} Gbps; a admits {admitted_gbps:.1f} of "
            "90 Gbps"
        )
    return estimated_gbps > 115 or admitted_gbps < 85, (
        "expected an estimate of 91 Gbps and 90 Gbps admitted at a after 40 reads;"
        f" observed {estimated_gbps:.1f} and {admitted_gbps:.1f}"
    )


run_reproduction(check_promise)
