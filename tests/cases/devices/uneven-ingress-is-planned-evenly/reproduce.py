"""A standby must plan for the measured traffic of a site's routers, also if that is uneven.

Routers a1 and a2 send 76 and 14 Gbps over a link of 100 Gbps, and the leader is killed.
--control offers 45 Gbps at each router, and --one-router all 90 Gbps at a1.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.router_cluster import RouterCluster
from harness.workspace import IS_CONTROL, require_condition, run_reproduction

ROUTERS = ["a1", "a2", "b", "c"]
LINKS = [("a1", "a2", 400), ("a1", "c", 400), ("a2", "c", 400), ("c", "b", 100)]
CONTROLLERS = ["controller-0", "controller-0-1"]
SITE_GBPS, CYCLE_S = 90.0, 8
FIRST_GBPS = 45.0 if IS_CONTROL else SITE_GBPS if "--one-router" in sys.argv else 76.0


def check_promise(workspace):
    def read_limit():
        return float((workspace.root / "limit-0.txt").read_text())

    traffic, options = {("a", "b"): SITE_GBPS}, ["--gnmi-reads"]
    cluster = RouterCluster(workspace, ROUTERS, LINKS, traffic, CYCLE_S, options, CONTROLLERS[1:])
    environment = {"PYTHONPATH": str(Path(__file__).parent), "PYTHONDONTWRITEBYTECODE": "1"}
    for node in CONTROLLERS:
        cluster.start_node(node)
    for node, gbps in zip(cluster.routers, (FIRST_GBPS, SITE_GBPS - FIRST_GBPS, 0, 0), strict=True):
        variables = environment | {"INGRESS_GBPS": str(gbps)}
        cluster.start_node(node, "--data-plane=uneven_driver:UnevenDriver", environment=variables)
    cluster.wait_for_plans()
    cluster.sleep_until_cycle(4)
    require_condition(lambda: read_limit() >= FIRST_GBPS, 60, "a plan for the traffic of a1")

    leader, standby = sorted(CONTROLLERS, key=lambda e: cluster.get_controller_state(e).is_standby)
    cluster.kill_node(leader)
    limits_gbps = [time.sleep(0.2) or read_limit() for _ in range(3 * CYCLE_S * 5)]
    require_condition(
        lambda: not cluster.get_controller_state(standby).is_standby, 1, f"a takeover by {standby}"
    )
    return (
        min(limits_gbps) < FIRST_GBPS,
        f"a1 admits its {FIRST_GBPS:.0f} Gbps throughout the takeover",
        f"its lowest rate limit is {min(limits_gbps):.0f} Gbps",
    )


run_reproduction(check_promise)
