"""K45: GeltrunStoreFailing fires while a router's saves fail, also after a controller restart.

The full disk is a small tmpfs, so the script needs the right to mount one.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import itertools
import subprocess

from harness.faults import fail_store_writes
from harness.monitored_cluster import MonitoredCluster
from harness.prometheus import Prometheus
from harness.workspace import (
    IS_CONTROL,
    HarnessError,
    print_log,
    require_condition,
    run_reproduction,
)

LINKS = [("a", "b", 100), ("b", "c", 100), ("c", "d", 100), ("d", "a", 100)]
TRAFFIC = [dict.fromkeys(itertools.permutations("abcd", 2), 10.0)] * 20


def check_promise(workspace):
    (disk := workspace.root / "data/router-2").mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "tmpfs", disk], check=True)
    workspace.cleanup_callbacks.append(lambda: subprocess.run(["umount", disk]))
    cluster = MonitoredCluster(workspace, LINKS, TRAFFIC)
    cluster.start_nodes()
    prometheus = Prometheus.monitor_cluster(workspace, cluster.directory)
    cluster.wait_for_plans()
    require_condition(
        lambda: len(prometheus.run_query("up == 1")) == len(cluster.nodes), 40, "scrapes"
    )
    time.sleep(5)
    if not IS_CONTROL:
        cluster.kill_node("controller-0")
    fail_store_writes(disk)
    if not IS_CONTROL:
        cluster.start_node("controller-0")
    alerts = set()
    for _ in range(35):
        time.sleep(2)
        alerts.update(prometheus.list_alerts())
    metrics = cluster.fetch_metrics("router-2")
    errors = [
        x for x in (workspace.root / "router-2.out").read_text().splitlines() if "cannot write" in x
    ]
    if not errors:
        raise HarnessError("no save of router-2 failed")
    print_log(errors[-1])
    print_log(
        {k: v for k, v in metrics.items() if "store_failed" in k or ("lease_state" in k and v)}
    )
    return "GeltrunStoreFailing" not in alerts, (
        f"expected GeltrunStoreFailing after {len(errors)} failed saves in 7 cycles;"
        f" observed the alerts {sorted(alerts)}"
    )


run_reproduction(check_promise)
