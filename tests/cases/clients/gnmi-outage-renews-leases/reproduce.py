"""A controller that gets no gNMI read renews no lease, and `events` lists the outage.

Every Get fails from 15 s to 75 s, which is six cycles. With --control none fails.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from clients import device_driver
from harness.monitored_cluster import MonitoredCluster
from harness.workspace import IS_CONTROL, run_reproduction

LINKS = [("a", "b", 100), ("b", "c", 100), ("a", "c", 100)]


def check_promise(workspace):
    cluster = MonitoredCluster(
        workspace, LINKS, [{("a", "b"): 10.0}] * 10, options=["--gnmi-reads"]
    )
    periods_s = [] if IS_CONTROL else [(15, 75)]
    traffic = [(-1000, 1000, 0, 1, 10.0)]
    device_driver.start_devices(cluster, traffic=traffic, unreadable_periods=periods_s)
    cluster.sleep_until(77)
    lease_s = cluster.fetch_metrics("router-0")["geltrun_router_lease_remaining_seconds"]
    lost_count = (workspace.root / "controller-0.out").read_text().count("lost 3 gNMI")
    cluster.sleep_until(88)
    output = workspace.run_geltrun("events", "cluster", "--json").stdout
    kinds = sorted({each["kind"] for each in json.loads(output)["events"]})
    return lost_count >= 5 and (lease_s > 0 or "telemetry_outage" not in kinds), (
        f"the controller lost all routers' reads {lost_count} times; observed a lease of"
        f" {lease_s:.0f} s after that, and the events {kinds}"
    )


run_reproduction(check_promise)
