"""O11, C79: traffic returns to a drained router when another slice falls back to its safe plans.

``drain --router d1`` succeeds while every controller works. The controller of site a then stops.
--control keeps it running.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.named_cluster import NamedCluster, NamedScenario
from harness.workspace import IS_CONTROL, HarnessError, print_log, run_reproduction

LINKS = [("a", "d1", 100, 5), ("a", "d2", 100, 5), ("d1", "d2", 400, 1), ("b", "d2", 100, 5)]
SCENARIO = NamedScenario(LINKS, {("a", "d"): 60, ("b", "d"): 40}, cycle_s=10)


def measure_delivered_gbps(cluster, label):
    """Return the traffic that ends at the drained router."""
    states = cluster.read_named_states()
    print_log(label, f"a is on {states['a'].status.kind};", f"d1 {states['d1'].delivered_gbps:.1f}")
    return states["d1"].delivered_gbps


def reproduce_bug(workspace):
    with NamedCluster(workspace, SCENARIO) as cluster:
        cluster.start_cluster()
        time.sleep(3)
        status = cluster.send_command("drain", "--router", "d1").returncode
        time.sleep(3)
        if status or measure_delivered_gbps(cluster, "after the drain:") > 0.1:
            raise HarnessError(f"the drain is not complete; its exit status is {status}")
        if IS_CONTROL:
            time.sleep(4 * SCENARIO.cycle_s)
        else:
            cluster.kill_node(f"controller-{cluster.get_slice_index('a')}")
            cluster.wait_for_kind("safe", 60, ["a"])
        time.sleep(5)
        delivered_gbps = measure_delivered_gbps(cluster, "4 cycles later:")
        sibling_gbps = cluster.read_named_states()["d2"].delivered_gbps
    return (
        delivered_gbps > 0.1 or sibling_gbps < 99,
        "all 100 Gbps end at d2 and none at the drained router d1, since its links have room",
        f"{sibling_gbps:.1f} Gbps at d2, and {delivered_gbps:.1f} at d1",
    )


run_reproduction(reproduce_bug)
