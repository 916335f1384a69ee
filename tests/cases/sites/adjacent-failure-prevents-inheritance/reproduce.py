"""On safe plans, nobody inherits from a router that fails together with a neighbour.

Site a sends 80 Gbps to d over a link of 100 Gbps, without a controller. a2 and its neighbour x
are killed. --control kills y instead of x; y is no neighbour of a2. Neither x nor y has traffic or
is needed for transit.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.site_cluster import SiteCluster, SiteScenario
from harness.workspace import IS_CONTROL, run_reproduction

LINKS = [("a1", "hub", 400, 1), ("a2", "hub", 400, 1), ("hub", "d", 100, 10)]
LINKS += [("a2", "x", 400, 5), ("x", "hub", 400, 5), ("y", "hub", 400, 5)]
RATE_GBPS = 80
SCENARIO = SiteScenario(
    ["a1", "a2", "hub", "d", "x", "y"], LINKS, {("a", "d"): RATE_GBPS}, interval_s=5.0
)
OBSERVATION_DELAY_S = 20


def reproduce_bug(workspace):
    with SiteCluster(workspace, SCENARIO) as cluster:
        cluster.start_cluster()
        cluster.kill_node("controller-0")
        cluster.wait_for_kind("safe", 40)
        cluster.measure_traffic(1, "on safe plans:")
        for name in "a2", "y" if IS_CONTROL else "x":
            cluster.kill_node(cluster.get_router_node(name))
        time.sleep(OBSERVATION_DELAY_S)
        _, admitted_gbps = cluster.measure_traffic(2, "after the failure:")
        cluster.require_running_nodes()
    return (
        admitted_gbps < 0.95 * RATE_GBPS,
        f"a1 admits {RATE_GBPS} Gbps {OBSERVATION_DELAY_S} s after the failure",
        f"{admitted_gbps:.1f} Gbps",
    )


run_reproduction(reproduce_bug)
