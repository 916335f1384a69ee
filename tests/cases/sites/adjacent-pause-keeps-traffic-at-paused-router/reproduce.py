"""A router that is paused together with a neighbour keeps its part of the site's traffic.

Site a sends 80 Gbps to d, with its controller running. a2 and its neighbour x are paused.
--control pauses y instead of x; y is no neighbour of a2. Neither x nor y has traffic or is needed
for transit.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.site_cluster import SiteCluster, SiteScenario
from harness.workspace import IS_CONTROL, run_reproduction

LINKS = [("a1", "hub", 400, 1), ("a2", "hub", 400, 1), ("hub", "d", 100, 10)]
LINKS += [("a2", "x", 400, 5), ("x", "hub", 400, 5), ("y", "hub", 400, 5), ("a1", "a2", 400, 0.1)]
RATE_GBPS = 80
SCENARIO = SiteScenario(["a1", "a2", "hub", "d", "x", "y"], LINKS, {("a", "d"): RATE_GBPS})
OBSERVATION_DELAY_S = 20


def reproduce_bug(workspace):
    with SiteCluster(workspace, SCENARIO) as cluster:
        cluster.start_cluster()
        cluster.measure_traffic(1, "before the pause:")
        for name in "a2", "y" if IS_CONTROL else "x":
            cluster.signal_node(cluster.get_router_node(name), signal.SIGSTOP)
        time.sleep(OBSERVATION_DELAY_S)
        cluster.measure_traffic(1, "during the pause:")
        delivered_gbps = cluster.read_named_states()["d"].delivered_gbps
        cluster.require_running_nodes()
    return (
        delivered_gbps < 0.95 * RATE_GBPS,
        f"d receives {RATE_GBPS} Gbps {OBSERVATION_DELAY_S} s after the start of the pause",
        f"{delivered_gbps:.1f} Gbps",
    )


run_reproduction(reproduce_bug)
