"""``status`` and ``show demand`` report what Open vSwitch drops at a rate limit. It needs root.

The pair's traffic is one UDP connection; with --control it is 256 connections.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.switch_cluster import SwitchCluster
from harness.workspace import IS_CONTROL, print_log, run_reproduction

LINKS = [("a", "b", 100), ("b", "c", 100), ("a", "c", 100)]
OFFERED_GBPS = 150.0


def check_promise(workspace):
    cluster = SwitchCluster(workspace, LINKS, {("a", "b"): OFFERED_GBPS})
    stream = cluster.add_stream("a", "b", OFFERED_GBPS, connection_count=256 if IS_CONTROL else 1)
    cluster.start_nodes()
    cluster.wait_for_plans()
    time.sleep(15)
    start_s = time.time()
    status = cluster.read_json("status", "cluster")
    demand = cluster.read_json("show", "cluster", "demand", "a", "b")
    end_s = time.time()
    time.sleep(1)
    lost_gbps = OFFERED_GBPS * (1 - stream.compute_delivered_fraction(start_s, end_s))
    reported_gbps = status["slices"][0]["lost_gbps"]
    print_log(demand)
    return (
        abs(lost_gbps - reported_gbps) > 0.1 * OFFERED_GBPS,
        f"the loss of {lost_gbps:.0f} Gbps that the receiver measures",
        f"status has lost_gbps {reported_gbps:.0f}; show demand has admitted_gbps"
        f" {demand['admitted_gbps']:.0f} and limited_by {demand['limited_by']}",
    )


run_reproduction(check_promise)
