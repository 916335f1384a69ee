"""Once ``drain --router`` succeeds, the router's device carries none of its site's traffic.

The agent has lost its session with the device, which keeps forwarding. --control keeps the session.
"""

import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from file_driver import compute_ingress_gbps, read_device

from harness.router_cluster import RouterCluster
from harness.workspace import IS_CONTROL, print_log, run_reproduction

ROUTERS = ["a1", "a2", "b", "c"]
LINKS = [(*ends, 400) for ends in (("a1", "a2"), ("a1", "b"), ("a2", "b"), ("b", "c"), ("a1", "c"))]


def check_promise(workspace):
    traffic, options = {("a", "b"): 200.0}, ["--gnmi-reads"]
    cluster = RouterCluster(workspace, ROUTERS, LINKS, traffic, cycle_s=300, options=options)
    environment = {"PYTHONPATH": str(Path(__file__).parent), "PYTHONDONTWRITEBYTECODE": "1"}
    cluster.start_node("controller-0")
    for node in cluster.routers:
        cluster.start_node(node, "--data-plane=file_driver:FileDriver", environment=environment)
    cluster.wait_for_plans()
    time.sleep(5)
    if not IS_CONTROL:
        workspace.write_file("disconnected-1", "")
    time.sleep(3)

    arguments = "drain", "cluster", "--router=a2", "--timeout=60"
    result = workspace.run_geltrun(*arguments, expected_statuses=(0, 2, 3))
    print_log(result.stdout, result.stderr)
    time.sleep(15)
    device = read_device(workspace.root, 1)
    carried_gbps = min(compute_ingress_gbps(workspace.root, 1), device["limit_gbps"])
    carried_gbps *= device["expires_at_s"] > time.time()
    status = json.loads(workspace.run_geltrun("status", "cluster", "--json").stdout)
    return (
        result.returncode == 0 and carried_gbps > 0,
        "a drained device, or a failed command",
        f"exit status {result.returncode}; 15 s later the device announces"
        f" {device['ingress_state']} and carries {carried_gbps:.0f} Gbps,"
        f" with down links {status['down_links']}",
    )


run_reproduction(check_promise)
