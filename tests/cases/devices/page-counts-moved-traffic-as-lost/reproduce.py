"""The page does not count a stopped router's traffic as lost after its sibling has taken it.

With --control, the page's server starts after the router has stopped.
"""

import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.router_cluster import RouterCluster
from harness.workspace import (
    IS_CONTROL,
    fetch_text,
    print_log,
    require_condition,
    run_reproduction,
)

ROUTERS = ["a1", "a2", "b", "c"]
LINKS = [(*ends, 400) for ends in (("a1", "a2"), ("a1", "b"), ("a2", "b"), ("b", "c"), ("a1", "c"))]
TRAFFIC = {("a", "b"): 200.0, ("c", "b"): 20.0}


def check_promise(workspace):
    def fetch_page_state():
        return json.loads(fetch_text(f"http://127.0.0.1:{port}/state.json"))

    def start_page():
        cluster.start_process("web", "web", "cluster", f"--port={port}")
        require_condition(lambda: fetch_page_state()["phase"] == "live", 60, "the first poll")

    cluster, port = RouterCluster(workspace, ROUTERS, LINKS, TRAFFIC), workspace.allocate_port()
    cluster.start_nodes()
    cluster.wait_for_plans()
    if not IS_CONTROL:
        start_page()
    time.sleep(5)
    cluster.kill_node("router-1")
    time.sleep(10)
    if IS_CONTROL:
        start_page()
    time.sleep(15)

    state = fetch_page_state()
    page = state["overview"]["status"]
    status = json.loads(workspace.run_geltrun("status", "cluster", "--json").stdout)
    print_log(state["overview"]["problems"], state["promises"])
    page_text, status_text = (
        f"offered {each['offered_gbps']:.0f}, delivered {each['delivered_gbps']:.0f},"
        f" lost {each['slices'][0]['lost_gbps']:.0f}"
        for each in (page, status)
    )
    return (
        page["offered_gbps"] > 1.1 * sum(TRAFFIC.values()),
        "220 Gbps offered and delivered",
        f"the page has {page_text}; status has {status_text}",
    )


run_reproduction(check_promise)
