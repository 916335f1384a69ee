"""A circuit command keeps the throughput with --gnmi-reads. --control omits the command.

With --restart the controller is restarted instead, and --replayer omits --gnmi-reads.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.monitored_cluster import MonitoredCluster
from harness.workspace import IS_CONTROL, HarnessError, print_log, run_reproduction

LINKS = [("a", "b", 100), ("c", "a", 400), ("c", "d", 100)]
# The pair a > b is in the history, but stops after the first 20 s.
BUSY, IDLE = {("a", "b"): 90.0, ("c", "b"): 5.0}, {("a", "b"): 0.0, ("c", "b"): 90.0}
CYCLE_S, ROW_S = 300, 20
TRAFFIC = [BUSY] + [IDLE] * 44
FAULT_S = 305


def check_promise(workspace):
    cluster = MonitoredCluster(
        workspace,
        LINKS,
        TRAFFIC,
        cycle_s=CYCLE_S,
        interval_s=ROW_S,
        options=[] if "--replayer" in sys.argv else ["--gnmi-reads"],
        scenario_text=f"cycle_s = {CYCLE_S}\n",
    )
    cluster.start_nodes()
    cluster.wait_for_plans()
    cluster.sleep_until(CYCLE_S + 2)
    first_counts = last_counts = cluster.fetch_byte_counts()
    for elapsed_s in range(FAULT_S, 2 * CYCLE_S, 14):
        cluster.sleep_until(elapsed_s)
        previous_counts, last_counts = last_counts, cluster.fetch_byte_counts()
        offered, admitted = last_counts - previous_counts
        print_log(f"{elapsed_s} s: {admitted / offered:.1%} admitted")
        if elapsed_s > FAULT_S:
            continue
        if admitted < 0.99 * offered:
            raise HarnessError("traffic is limited before the trigger")
        if "--restart" in sys.argv:
            cluster.kill_node("controller-0")
            cluster.start_node("controller-0")
        elif not IS_CONTROL:
            result = workspace.run_geltrun(
                "circuit", "resize", "cluster", "c2", "--capacity-gbps", 200
            )
            print_log(result.stdout)
    offered, admitted = last_counts - first_counts
    return admitted < 0.95 * offered, (
        f"expected at least 95% of cycle 1's traffic, which fits; observed {admitted / offered:.1%}"
    )


run_reproduction(check_promise)
