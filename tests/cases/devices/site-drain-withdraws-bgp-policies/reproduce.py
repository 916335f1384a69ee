"""A drained site keeps the BGP policies of its own traffic that cross a sibling router.

The router of another drained site is switched off. With --control, it runs.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.bgp import Gobgp
from harness.router_cluster import RouterCluster
from harness.workspace import (
    IS_CONTROL,
    HarnessError,
    print_log,
    require_condition,
    run_reproduction,
)

ROUTERS = ["a1", "a2", "b", "c", "d"]
# Router a2 reaches site b through a1, or through c over a link that is too small for its traffic.
LINKS = [("a1", "a2", 400), ("a1", "b", 400), ("a2", "c", 10), ("b", "c", 100), ("c", "d", 100)]
TRAFFIC = {("a", "b"): 200.0, ("b", "a"): 20.0}
POLICY_KEY = 1, 100, "10.0.0.2"  # of router a2 to site b
SIBLING_LABEL = 100001  # the adjacency SID from a2 to a1


def check_promise(workspace):
    def compute_announced_fraction():
        paths = daemon.peer.routes.get(POLICY_KEY, {"paths": []})["paths"]
        sibling_weight = sum(weight for weight, labels in paths if labels[0] == SIBLING_LABEL)
        return sibling_weight / max(sum(weight for weight, _ in paths), 1)

    daemon = Gobgp(workspace)
    options = "--gobgp-port", daemon.api_port
    cluster = RouterCluster(workspace, ROUTERS, LINKS, TRAFFIC, options=options)
    cluster.start_nodes()
    cluster.wait_for_plans()
    require_condition(lambda: compute_announced_fraction() > 0.8, 60, "a policy of a2 through a1")
    workspace.run_geltrun("drain", "cluster", "--site", "d")
    if not IS_CONTROL:
        cluster.kill_node("router-4")
    time.sleep(6)
    print_log(workspace.run_geltrun("drain", "cluster", "--site", "a").stdout)
    time.sleep(25)  # The slice gets two more plans.

    print_log(workspace.run_geltrun("show", "cluster", "demand", "a2", "b").stdout)
    if not daemon.peer.is_established:
        raise HarnessError("the BGP session is down")
    route = daemon.peer.routes.get(POLICY_KEY)
    return (
        compute_announced_fraction() < 0.8,
        "the plan's weights, of which over 80% cross a1",
        f"{compute_announced_fraction():.0%} cross a1; the peer has {route and route['paths']}",
    )


run_reproduction(check_promise)
