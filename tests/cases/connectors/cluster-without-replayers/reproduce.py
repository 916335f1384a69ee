"""K52: with a --data-plane driver and --gnmi-reads, a cluster needs no replayers.

If `configure` refuses an inventory without replayers, the rows are added and the replayer is not
started. With --control the replayer is listed and runs.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import itertools
import shutil

from harness.monitored_cluster import MonitoredCluster
from harness.prometheus import Prometheus
from harness.workspace import IS_CONTROL, HarnessError, print_log, run_reproduction

LINKS = [("a", "b", 100), ("b", "c", 100), ("a", "c", 100)]
TRAFFIC = [dict.fromkeys(itertools.permutations("abc", 2), 10.0)] * 20


def check_promise(workspace):
    problems = []
    try:
        cluster = MonitoredCluster(
            workspace, LINKS, TRAFFIC, options=["--gnmi-reads"], has_replayers=IS_CONTROL
        )
    except HarnessError as error:
        if "replayer" not in str(error):
            raise
        print_log(str(error).strip().rpartition("error: ")[2])
        problems.append("configure refuses the inventory")
        for name in ("scenario", "deployment", "cluster"):
            shutil.rmtree(workspace.root / name, ignore_errors=True)
        cluster = MonitoredCluster(workspace, LINKS, TRAFFIC, options=["--gnmi-reads"])
    cluster.start_nodes(excluded=cluster.routers + ["replayer-0"] * (not IS_CONTROL))
    for name in cluster.routers:
        cluster.start_node(name, "--data-plane", "geltrun.router.data_plane:DataPlane")
    prometheus = Prometheus.monitor_cluster(workspace, cluster.directory)
    cluster.wait_for_plans()
    time.sleep(75)
    problems += prometheus.list_alerts()
    if "Unreachable nodes" in workspace.run_geltrun("status", "cluster").stdout:
        problems.append("status lists an unreachable node")
    return problems, f"expected a healthy cluster without alerts; observed {problems or 'that'}"


run_reproduction(check_promise)
