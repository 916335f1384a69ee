"""K18 and K35: a device whose reads get no response is unreadable, and its traffic keeps its rate.

With --control, the reads fail with an error.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import json

from harness.connector_cluster import ConnectorCluster
from harness.workspace import BYTES_PER_GIGABIT, IS_CONTROL, print_log, run_reproduction

# Both pairs share the link from c to d, which they fill to 90%.
LINKS = [("a", "c", 400, 1, ""), ("b", "c", 400, 1, ""), ("c", "d", 100, 1, "")]
TRAFFIC = {("a", "d"): 50.0, ("b", "d"): 40.0}
ESTIMATE = "geltrun_controller_estimated_demand_bytes_per_second"


def check_promise(workspace):
    cluster = ConnectorCluster(
        workspace, LINKS, TRAFFIC, options=["--gnmi-reads"], has_bgp=False, has_replayers=False
    )
    cluster.start_drivers(TRAFFIC)
    cluster.wait_for_plans()
    time.sleep(12)
    workspace.write_file("refusing-0" if IS_CONTROL else "silent-0", "")
    time.sleep(45)
    is_readable = cluster.fetch_metrics("router-0")["geltrun_router_data_plane_readable"]
    estimate_gbps = cluster.fetch_metrics("controller-0")[ESTIMATE] / BYTES_PER_GIGABIT
    print_log(workspace.run_geltrun("status", "cluster").stdout)
    limit_gbps = json.loads((workspace.root / "limits-0.json").read_text())["d"]
    return (
        is_readable or limit_gbps < 0.95 * TRAFFIC["a", "d"],
        "data_plane_readable 0, an estimate of 90 Gbps, and a rate limit of at least 50 Gbps",
        f"{is_readable:.0f}, {estimate_gbps:.0f} Gbps and {limit_gbps:.1f} Gbps",
    )


run_reproduction(check_promise)
