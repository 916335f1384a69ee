"""Constant traffic that fits is admitted, also if the devices cache their counters.

The cache is declared. --seconds=N sets its period, and with --simultaneous a device refreshes all
counters at once. --two-slices adds a slice. With --control, the counters are live.
With --gaps, one device first leaves three reads unanswered for a few seconds each.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import numpy as np

from harness.connector_cluster import ConnectorCluster
from harness.counter_driver import UPTIME_AT_EPOCH_S
from harness.workspace import IS_CONTROL, print_log, run_reproduction

# All traffic shares the link from c to d, which it fills to 80%.
LINKS = [("a", "c", 400, 1, ""), ("b", "c", 400, 1, ""), ("c", "d", 100, 1, "")]
LINKS += [("d", "e", 400, 1, "")]
TRAFFIC = {("a", "d"): 30.0, ("a", "e"): 30.0, ("b", "d"): 10.0, ("b", "e"): 10.0}
CACHE_S = next((float(e.split("=")[1]) for e in sys.argv if e.startswith("--seconds=")), 2.0)
SLICE_COUNT = 2 if "--two-slices" in sys.argv else 1


def check_promise(workspace):
    cache_s = 0 if IS_CONTROL else CACHE_S
    cluster = ConnectorCluster(
        workspace,
        LINKS,
        TRAFFIC,
        cycle_s=300,
        slice_count=SLICE_COUNT,
        options=["--gnmi-reads", f"--gnmi-cache-seconds={CACHE_S}"],
        has_bgp=False,
        has_replayers=False,
    )
    is_staggered = "--simultaneous" not in sys.argv
    cluster.start_drivers(TRAFFIC, refresh_interval_s=cache_s, is_staggered=is_staggered)
    cluster.wait_for_plans()
    for index in range(3 * ("--gaps" in sys.argv)):
        workspace.write_file("silent-0", "")
        time.sleep(2.5)
        # The read returns shortly before a refresh.
        uptime_s = time.time() - cluster.epoch_s + UPTIME_AT_EPOCH_S
        time.sleep((0.4 * CACHE_S - 0.13 - 0.04 * index - uptime_s) % CACHE_S)
        (workspace.root / "silent-0").unlink()
        time.sleep(1)
    offered_gbps = np.array([[TRAFFIC.get((s, t), 0) for t in cluster.sites] for s in "ab"])
    samples = []
    for _ in range(180):
        states = zip(cluster.get_states(3, (0, 1)), offered_gbps, strict=True)
        samples.append([state.policies.compute_path_flow(gbps).sum() for state, gbps in states])
        time.sleep(0.25)
    admitted_gbps = np.sum(samples, axis=1)
    print_log("admitted Gbps by second:", admitted_gbps.reshape(-1, 4).mean(axis=1).round())
    for state in cluster.get_states(3, (0, 1)):
        print_log("rate limits in Gbps:", state.policies.rate_limit_gbps.round(1))
    fraction = admitted_gbps.mean() / offered_gbps.sum()
    return fraction < 0.95, "rate limits admit all traffic", f"{fraction:.1%} in 45 s"


run_reproduction(check_promise)
