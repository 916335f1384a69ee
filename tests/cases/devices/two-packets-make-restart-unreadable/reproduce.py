"""An idle device with live counters must be readable soon after its agent restarts.

It has counted two packets, 20 s apart. With --control, it has counted one.
"""

import json
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.connector_cluster import ConnectorCluster
from harness.workspace import IS_CONTROL, measure_delay, print_log, run_reproduction

LINKS = [("a", "b", 100, 1, ""), ("a", "c", 100, 1, ""), ("b", "c", 100, 1, "")]
TRAFFIC = {("a", "b"): 20.0}
PACKET_INTERVAL_S = 20
DIRECTORY = Path(__file__).resolve().parent
ENVIRONMENT = {"PYTHONPATH": f"{DIRECTORY}:{DIRECTORY.parents[1]}", "PYTHONDONTWRITEBYTECODE": "1"}


def check_promise(workspace):
    def start_router(node):
        cluster.start_node(
            node, "--data-plane=packet_session:ExampleDriver", environment=ENVIRONMENT
        )

    def is_readable():
        status = json.loads(workspace.run_geltrun("status", "cluster", "--json").stdout)
        return not (status.get("unreadable_routers") or status["unreachable_nodes"])

    cluster = ConnectorCluster(
        workspace, LINKS, TRAFFIC, 10, options=["--gnmi-reads"], has_bgp=False, has_replayers=False
    )
    rates = {a: [TRAFFIC.get((a, b), 0) for b in cluster.sites] for a in cluster.sites}
    workspace.write_file("device.json", json.dumps({"offered_gbps": rates}))
    for node in cluster.routers:
        start_router(node)
    cluster.start_nodes()
    cluster.wait_for_plans()
    workspace.write_file("packets-c", "1")
    time.sleep(PACKET_INTERVAL_S)
    workspace.write_file("packets-c", "1" if IS_CONTROL else "11")
    time.sleep(3)
    cluster.kill_node("router-2")
    start_router("router-2")
    time.sleep(5)
    result = workspace.run_geltrun("show", "cluster", "router", "c", check=False)
    print_log("show router exits with", result.returncode, result.stderr)
    delay_s = measure_delay(is_readable, 60, 1)
    return delay_s is None or delay_s > 10, "a readable device", f"unreadable for {delay_s} s more"


run_reproduction(check_promise)
