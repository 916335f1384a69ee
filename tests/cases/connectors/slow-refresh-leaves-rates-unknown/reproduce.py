"""A headend follows its traffic, also if each read that refreshes the device's cache is slow.

With --control, such a read is as fast as the others.
"""

import json
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import numpy as np

from harness.connector_cluster import ConnectorCluster
from harness.workspace import IS_CONTROL, print_log, run_reproduction

LINKS = [("a", "b", 100, 1, ""), ("b", "c", 400, 1, "")]
RATE_GBPS, CACHE_S = 40.0, 2.0


def check_promise(workspace):
    traffic = {("a", "b"): RATE_GBPS, ("a", "c"): RATE_GBPS}
    options = ["--gnmi-reads", f"--gnmi-cache-seconds={CACHE_S + 0.5}"]
    cluster = ConnectorCluster(
        workspace, LINKS, traffic, cycle_s=300, options=options, has_bgp=False, has_replayers=False
    )
    device = {
        "traffic": [(0, 1, RATE_GBPS), (0, 2, RATE_GBPS)],
        "refresh_interval_s": CACHE_S,
        "refresh_duration_s": 0.0 if IS_CONTROL else 0.3,
    }
    workspace.write_file("device.json", json.dumps(device))
    directory = Path(__file__).resolve().parent
    paths = f"{directory}:{directory.parents[1]}"
    environment = {"PYTHONPATH": paths, "PYTHONDONTWRITEBYTECODE": "1"}
    for node in cluster.routers:
        option = "--data-plane=refreshing_driver:RefreshingDriver"
        cluster.start_node(node, option, environment=environment)
    cluster.start_nodes()
    cluster.wait_for_plans()
    time.sleep(5 * CACHE_S)
    workspace.write_file("moved", "")
    limits_gbps = []
    for _ in range(25):
        time.sleep(1)
        limits_gbps.append(json.loads((workspace.root / "limits-0.json").read_text())["c"])
    print_log("rate limit in Gbps by second:", np.round(limits_gbps))
    fraction = np.minimum(limits_gbps[10:], 2 * RATE_GBPS).mean() / (2 * RATE_GBPS)
    return fraction < 0.95, "all traffic admitted 10 s after its move", f"{fraction:.1%}"


run_reproduction(check_promise)
