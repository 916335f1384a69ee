"""Interactive traffic that is dropped for half a minute does not fire GeltrunInteractiveDrops.

With --control no router restarts.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import harness
from prometheus_server import Prometheus

OUTAGE_S, WAIT_S = 30, 330


def check_promise(workspace):
    traffic = {("a", "b", "interactive"): 10.0, ("b", "a", "default"): 10.0}
    cluster = harness.Cluster(workspace, [("a", "b", 100)], [traffic] * 4, cycle_s=300)
    cluster.start_all()
    cluster.wait_for_plans()
    cluster.sleep_until(5)
    prometheus = Prometheus(cluster)
    time.sleep(20)
    if not harness.IS_CONTROL:
        cluster.stop_node("router-1")
        time.sleep(OUTAGE_S)
        cluster.start_node("router-1")
        cluster.wait_for_plans()
    time.sleep(10)
    started_at_s, first_counts = time.monotonic(), cluster.fetch_byte_counts()
    while not (alerts := prometheus.list_firing_alerts()):
        if time.monotonic() > started_at_s + WAIT_S:
            break
        time.sleep(1)
    offered, admitted = cluster.fetch_byte_counts() - first_counts
    if admitted < 0.999 * offered:
        raise harness.HarnessError(f"{admitted / offered:.2%} was admitted after the outage")
    return "GeltrunInteractiveDrops" in alerts, (
        f"expected no alert; observed {sorted(alerts)} "
        f"after {time.monotonic() - started_at_s:.0f} s without drops"
    )


harness.run_reproduction(check_promise)
