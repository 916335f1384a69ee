"""The drain of a router loses what it predicted: nothing, since the busiest link is at 90%.

With --control the long-haul links of that router are drained instead, which leaves equal capacity.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from router_cluster import TOTAL_GBPS, RouterCluster

from harness.workspace import IS_CONTROL, HarnessError, print_log, run_reproduction

DRAIN = ("--link", "da", "ab1", "ca1") if IS_CONTROL else ("--router", "a1")
MAX_LOSS_GBPS = 0.01 * TOTAL_GBPS


def check_promise(workspace):
    with RouterCluster(workspace) as cluster:
        cluster.start_nodes()
        cluster.wait_for_traffic()
        cluster.sleep_until(30)
        predicted_gbps = cluster.run_query("drain", *DRAIN)["predicted_loss"]["lost_gbps"]
        if predicted_gbps > 0.1:
            raise HarnessError(f"drain predicts a loss of {predicted_gbps} Gbps; expected 0")
        losses_gbps = []
        for _ in range(6):
            time.sleep(12)
            status = cluster.run_query("status")
            link = cluster.run_query("show", "link", "c2", "d1")
            losses_gbps.append(round(sum(each["lost_gbps"] for each in status["slices"]), 1))
            budgets = [
                (round(e["budget_gbps"], 1), round(e["load_gbps"], 1)) for e in link["slices"]
            ]
            print_log("lost", losses_gbps[-1], "(budget, load) of c2 > d1 by slice", budgets)
    expected = f"a loss under {MAX_LOSS_GBPS} Gbps after the prediction of {predicted_gbps}"
    return min(losses_gbps[1:5]) > MAX_LOSS_GBPS, expected, f"{losses_gbps} Gbps at steps of 14 s"


run_reproduction(check_promise)
