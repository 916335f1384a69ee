"""With --gnmi-reads, a cycle in which one pair stops and another starts carries 95%.

With --control the first pair falls to 0.5 Gbps, not to 0. --full-cycle uses cycles of 300 s.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.monitored_cluster import MonitoredCluster
from harness.workspace import IS_CONTROL, print_log, run_reproduction

CYCLE_S = 300 if "--full-cycle" in sys.argv else 60
LINKS = [("a", "m", 200), ("b", "m", 200), ("m", "z", 100)]
REMAINING_GBPS = 0.5 if IS_CONTROL else 0.0
BEFORE = {("a", "z"): 95.0, ("b", "z"): 0.5}
AFTER = {("a", "z"): REMAINING_GBPS, ("b", "z"): 95.0}


def check_promise(workspace):
    cluster = MonitoredCluster(
        workspace, LINKS, [BEFORE, AFTER, AFTER], cycle_s=CYCLE_S, options=["--gnmi-reads"]
    )
    cluster.start_nodes()
    cluster.wait_for_plans()
    cluster.sleep_until(CYCLE_S)
    counts, limited_s = [cluster.fetch_byte_counts()], 0
    for second in range(1, CYCLE_S + 1):
        cluster.sleep_until(CYCLE_S + second)
        counts.append(cluster.fetch_byte_counts())
        offered, admitted = counts[-1] - counts[-2]
        limited_s += admitted < 0.9 * offered
        if second % 5 == 0:
            print_log(f"{second} s: admitted {admitted / offered:.1%}")
    offered, admitted = counts[-1] - counts[0]
    cluster.sleep_until(2 * CYCLE_S + 8)
    print_log(workspace.run_geltrun("verify", "cluster", check=False).stdout)
    return limited_s > 25 and admitted < 0.95 * offered, (
        "expected new rate limits about 10 s after the change; observed a loss for"
        f" {limited_s} s, and {admitted / offered:.1%} of the cycle's traffic admitted"
    )


run_reproduction(check_promise)
