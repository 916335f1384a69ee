"""Lease alerts fire while devices cannot be read. --control stops the controller instead."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import device_driver
import harness
import prometheus_server

LINKS = [("a", "b", 100), ("b", "c", 100), ("a", "c", 100)]
TRAFFIC = [{("a", "b"): 40.0, ("c", "a"): 20.0}] * 20
DEVICE_TRAFFIC = [(-100, 1000, 0, 1, 40.0), (-100, 1000, 2, 0, 20.0)]
FAULT_S, END_S = 25, 135
EXPECTED_ALERTS = {"GeltrunControllerSilent", "GeltrunFallbackNear", "GeltrunInFallback"}


def check_promise(workspace):
    cluster = harness.Cluster(
        workspace, LINKS, TRAFFIC, options=["--gnmi-reads"], has_replayers=False
    )
    periods = [] if harness.IS_CONTROL else [(FAULT_S, 1000)]
    device_driver.start_devices(cluster, traffic=DEVICE_TRAFFIC, unreadable_periods=periods)
    prometheus, alerts = prometheus_server.Prometheus(cluster), set()
    cluster.sleep_until(FAULT_S)
    if harness.IS_CONTROL:
        cluster.stop_node("controller-0")
    while time.time() < cluster.epoch_s + END_S:
        alerts |= prometheus.list_firing_alerts()
        time.sleep(1)
    harness.log(events := workspace.run_geltrun("events", "cluster").stdout)
    if "lease expired: 3 routers" not in events:
        raise harness.HarnessError("the routers did not fall back")
    status = workspace.run_geltrun("status", "cluster", check=False)
    harness.log(f"status exits with {status.returncode}: {status.stderr}")
    return EXPECTED_ALERTS - alerts, (
        f"expected the alerts {sorted(EXPECTED_ALERTS)}; observed {sorted(alerts)}"
    )


harness.run_reproduction(check_promise)
