"""Interactive traffic that is dropped for half a minute does not fire GeltrunInteractiveDrops.

With --control no router restarts.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.monitored_cluster import MonitoredCluster
from harness.prometheus import Prometheus
from harness.workspace import IS_CONTROL, HarnessError, run_reproduction

OUTAGE_S, WAIT_S = 30, 330


def check_promise(workspace):
    traffic = {("a", "b", "interactive"): 10.0, ("b", "a", "default"): 10.0}
    cluster = MonitoredCluster(workspace, [("a", "b", 100)], [traffic] * 4, cycle_s=300)
    cluster.start_nodes()
    cluster.wait_for_plans()
    cluster.sleep_until(5)
    prometheus = Prometheus.monitor_cluster(workspace, cluster.directory)
    time.sleep(20)
    if not IS_CONTROL:
        cluster.kill_node("router-1")
        time.sleep(OUTAGE_S)
        cluster.start_node("router-1")
        cluster.wait_for_plans()
    time.sleep(10)
    started_at_s, first_counts = time.monotonic(), cluster.fetch_byte_counts()
    while not (alerts := set(prometheus.list_alerts())):
        if time.monotonic() > started_at_s + WAIT_S:
            break
        time.sleep(1)
    offered, admitted = cluster.fetch_byte_counts() - first_counts
    if admitted < 0.999 * offered:
        raise HarnessError(f"{admitted / offered:.2%} was admitted after the outage")
    return "GeltrunInteractiveDrops" in alerts, (
        f"expected no alert; observed {sorted(alerts)} "
        f"after {time.monotonic() - started_at_s:.0f} s without drops"
    )


run_reproduction(check_promise)
