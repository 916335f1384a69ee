"""A healthy cluster with a site whose only circuit is retired has no fallback alert.

With --control that circuit has capacity.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.monitored_cluster import MonitoredCluster
from harness.prometheus import Prometheus
from harness.workspace import IS_CONTROL, require_condition, run_reproduction


def check_promise(workspace):
    links = [(*ends, 100) for ends in ("ab", "bc", "ac")] + [("a", "d", 100 * IS_CONTROL)]
    traffic = [{("a", "b"): 10}] * 30
    cluster = MonitoredCluster(workspace, links, traffic, cycle_s=8, options=("--shares", "static"))
    cluster.start_nodes()
    prometheus = Prometheus.monitor_cluster(workspace, cluster.directory)
    query = "node:geltrun_lease_remaining:cycles > 2"
    require_condition(lambda: len(prometheus.run_query(query)) >= 3, 120, "three leases")
    time.sleep(70)
    alerts = prometheus.list_alerts()
    results = prometheus.run_query("geltrun_router_lease_state == 1")
    states = {each["metric"]["site"]: each["metric"]["state"] for each in results}
    return bool(alerts), f"expected no alert; observed {alerts}, with the lease states {states}"


run_reproduction(check_promise)
