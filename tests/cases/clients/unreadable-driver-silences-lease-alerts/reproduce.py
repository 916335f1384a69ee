"""Lease alerts fire while devices cannot be read. --control stops the controller instead."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from clients import device_driver
from harness.monitored_cluster import MonitoredCluster
from harness.prometheus import Prometheus
from harness.workspace import IS_CONTROL, HarnessError, print_log, run_reproduction

LINKS = [("a", "b", 100), ("b", "c", 100), ("a", "c", 100)]
TRAFFIC = [{("a", "b"): 40.0, ("c", "a"): 20.0}] * 20
DEVICE_TRAFFIC = [(-100, 1000, 0, 1, 40.0), (-100, 1000, 2, 0, 20.0)]
FAULT_S, END_S = 25, 135
EXPECTED_ALERTS = {"GeltrunControllerSilent", "GeltrunFallbackNear", "GeltrunInFallback"}


def check_promise(workspace):
    cluster = MonitoredCluster(
        workspace, LINKS, TRAFFIC, options=["--gnmi-reads"], has_replayers=False
    )
    periods = [] if IS_CONTROL else [(FAULT_S, 1000)]
    device_driver.start_devices(cluster, traffic=DEVICE_TRAFFIC, unreadable_periods=periods)
    prometheus, alerts = Prometheus.monitor_cluster(workspace, cluster.directory), set()
    cluster.sleep_until(FAULT_S)
    if IS_CONTROL:
        cluster.kill_node("controller-0")
    while time.time() < cluster.epoch_s + END_S:
        alerts |= set(prometheus.list_alerts())
        time.sleep(1)
    print_log(events := workspace.run_geltrun("events", "cluster").stdout)
    if "lease expired: 3 routers" not in events:
        raise HarnessError("the routers did not fall back")
    status = workspace.run_geltrun("status", "cluster", check=False)
    print_log(f"status exits with {status.returncode}: {status.stderr}")
    return EXPECTED_ALERTS - alerts, (
        f"expected the alerts {sorted(EXPECTED_ALERTS)}; observed {sorted(alerts)}"
    )


run_reproduction(check_promise)
