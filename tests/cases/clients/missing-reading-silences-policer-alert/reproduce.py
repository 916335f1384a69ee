"""The policer alert fires after one NaN reading of another router. --control omits the NaN."""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.monitored_cluster import MonitoredCluster
from harness.prometheus import Prometheus
from harness.workspace import IS_CONTROL, HarnessError, run_reproduction

LINKS = [("a", "b", 100), ("b", "c", 100), ("a", "c", 100)]
TRAFFIC = [{("a", "b"): 40.0, ("c", "a"): 20.0}] * 20
DEVICE_TRAFFIC = [(-100, 1000, 0, 1, 40.0), (-100, 1000, 2, 0, 20.0)]
COUNTER = 'geltrun_router_policer_dropped_bytes_total{traffic_slice="0"}'
# Each row is (start_s, end_s, site, Gbps), in seconds from cycle 0.
POLICER_DROPS = [(15, 1000, 0, 10.0)] + [(5, 7, 2, float("nan"))] * (not IS_CONTROL)


def check_promise(workspace):
    cluster = MonitoredCluster(
        workspace, LINKS, TRAFFIC, options=["--gnmi-reads"], has_replayers=False
    )
    schedule = {"traffic": DEVICE_TRAFFIC, "policer_drops": POLICER_DROPS}
    (workspace.root / "schedule.json").write_text(json.dumps(schedule))
    directory = Path(__file__).resolve().parent
    environment = {"PYTHONPATH": f"{directory}:{directory.parent}", "PYTHONDONTWRITEBYTECODE": "1"}
    cluster.start_node("controller-0")
    for name in cluster.routers:
        cluster.start_node(name, "--data-plane", "policer_driver:Device", environment=environment)
    cluster.wait_for_plans()
    prometheus = Prometheus.monitor_cluster(workspace, cluster.directory)
    cluster.sleep_until(160)
    byte_counts = {name: cluster.fetch_metrics(name)[COUNTER] for name in cluster.routers}
    if not byte_counts["router-0"] > 0:
        raise HarnessError(f"router-0 exports no drops: {byte_counts}")
    alerts = set(prometheus.list_alerts())
    return "GeltrunSlicePolicerDrops" not in alerts, (
        "expected GeltrunSlicePolicerDrops after 145 s of drops at router-0;"
        f" observed the alerts {sorted(alerts)} and the counters {byte_counts}"
    )


run_reproduction(check_promise)
