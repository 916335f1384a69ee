"""K40, K48, K52: a router on a --data-plane driver exports the policer drops that the driver
reports.

With --control the routers use the emulated data plane, and only the presence of the metric is
checked.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import itertools

from harness.monitored_cluster import MonitoredCluster
from harness.prometheus import Prometheus
from harness.workspace import IS_CONTROL, print_log, require_condition, run_reproduction

LINKS = [("a", "b", 100), ("b", "c", 100), ("a", "c", 100)]
TRAFFIC = [dict.fromkeys(itertools.permutations("abc", 2), 10.0)] * 20
METRIC = "geltrun_router_policer_dropped_bytes_total"
DRIVER = """
from dataclasses import replace
from geltrun.router.data_plane import DataPlane


class PolicingDevice(DataPlane):
    def read_state(self, status, allowance, now_s):
        state = super().read_state(status, allowance, now_s)
        zeros = state.policer_drop_gbps
        return replace(state, slice_load_gbps=zeros + 130, policer_drop_gbps=zeros + 30)
"""


def check_promise(workspace):
    (workspace.root / "device.py").write_text(DRIVER)
    cluster = MonitoredCluster(workspace, LINKS, TRAFFIC, options=["--gnmi-reads"])
    cluster.start_nodes(excluded=() if IS_CONTROL else [*cluster.routers, "replayer-0"])
    for name in () if IS_CONTROL else cluster.routers:
        environment = {"PYTHONPATH": str(workspace.root)}
        cluster.start_node(name, "--data-plane", "device:PolicingDevice", environment=environment)
    prometheus = Prometheus.monitor_cluster(workspace, cluster.directory)
    cluster.wait_for_plans()
    require_condition(
        lambda: len(prometheus.run_query('up{role="router"} == 1')) == 3, 40, "scrapes"
    )
    time.sleep(10 if IS_CONTROL else 150)
    series_count, alerts = len(prometheus.run_query(METRIC)), prometheus.list_alerts()
    drop_gbps = sum(cluster.fetch_state(name).policer_drop_gbps.sum() for name in cluster.routers)
    print_log(workspace.run_geltrun("status", "cluster", check=False).stdout)
    is_alert_missing = drop_gbps > 0 and "GeltrunSlicePolicerDrops" not in alerts
    return series_count < 3 or is_alert_missing, (
        f"expected 3 series of {METRIC}, and an alert if GetState reports drops ({drop_gbps:g} "
        "Gbps);"
        f" observed {series_count} series and the alerts {alerts}"
    )


run_reproduction(check_promise)
