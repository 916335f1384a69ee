"""The status and the web page do not show a site's traffic to itself as lost or limited.

With --control the traffic has no diagonal.
"""

import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.monitored_cluster import MonitoredCluster
from harness.workspace import GELTRUN, IS_CONTROL, fetch_text, require_condition, run_reproduction


def check_promise(workspace):
    traffic = {("a", "b", "interactive"): 20, ("b", "a", "bulk"): 20}
    if not IS_CONTROL:
        traffic["a", "a", "interactive"] = 100
    cluster = MonitoredCluster(workspace, [("a", "b", 100)], [traffic] * 30, start_delay_s=8)
    cluster.start_nodes()
    cluster.wait_for_plans()
    port = workspace.allocate_port()
    workspace.start_process("web", [GELTRUN, "web", "cluster", "--port", port])
    time.sleep(12)
    url = f"http://127.0.0.1:{port}/state.json"
    promise = require_condition(
        lambda: json.loads(fetch_text(url))["promises"]["throughput"], 60, "the page"
    )
    status = json.loads(workspace.run_geltrun("status", "cluster", "--json").stdout)
    offered_gbps, delivered_gbps = status["offered_gbps"], status["delivered_gbps"]
    limited_gbps = sum(row["limited_gbps"] for row in status["classes"])
    has_bug = delivered_gbps < 0.95 * offered_gbps or limited_gbps > 2 or promise["status"] != "ok"
    return has_bug, (
        f"expected no loss; status has {offered_gbps:.0f} Gbps offered, {delivered_gbps:.0f}"
        f" delivered and {limited_gbps:.0f} limited by class; the page has {promise}"
    )


run_reproduction(check_promise)
