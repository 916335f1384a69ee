"""A controller that starts soon after a router's return takes that router's allowance away.

Site a sends a constant 80 Gbps to d over a link of 100 Gbps. a2 is down for 23 s. Once the site has
recovered, its controller is restarted. --control restarts the controller without a2's outage.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.cluster import compute_admitted_gbps
from harness.site_cluster import SiteCluster, SiteScenario
from harness.workspace import IS_CONTROL, HarnessError, print_log, run_reproduction

LINKS = [("a1", "hub", 400, 1), ("a2", "hub", 400, 1), ("hub", "d", 100, 10)]
RATE_GBPS = 80
SCENARIO = SiteScenario(["a1", "a2", "hub", "d"], LINKS, {("a", "d"): RATE_GBPS})
KILL_OFFSET_S, RETURN_OFFSET_S, RESTART_OFFSET_S = 12, 35, 42
DURATION_S, INTERVAL_S, MAX_LOSS_DURATION_S = 30, 0.25, 2


def reproduce_bug(workspace):
    with SiteCluster(workspace, SCENARIO) as cluster:
        cluster.start_cluster()
        if not IS_CONTROL:
            cluster.sleep_until(KILL_OFFSET_S)
            cluster.kill_node(cluster.get_router_node("a2"))
            cluster.sleep_until(RETURN_OFFSET_S)
            cluster.start_nodes()
        cluster.sleep_until(RESTART_OFFSET_S)
        if cluster.measure_traffic(0, "before the restart:")[1] < 0.99 * RATE_GBPS:
            raise HarnessError("site a has not recovered before the controller's restart")
        cluster.kill_node("controller-0")
        cluster.start_nodes()
        samples = []
        for index in range(int(DURATION_S / INTERVAL_S)):
            cluster.sleep_until(RESTART_OFFSET_S + index * INTERVAL_S)
            states = cluster.read_named_states()
            samples.append([compute_admitted_gbps(states[name]) for name in ("a1", "a2")])
        print_log("a1/a2 each second:", *(f"{a:.0f}/{b:.0f}" for a, b in samples[::4]))
        cluster.require_running_nodes()
    duration_s = INTERVAL_S * sum(sum(each) < 0.9 * RATE_GBPS for each in samples)
    return (
        duration_s > MAX_LOSS_DURATION_S,
        f"over 10% of site a's traffic is lost for at most {MAX_LOSS_DURATION_S} s",
        f"{duration_s:.1f} s, down to {min(map(sum, samples)):.0f} Gbps",
    )


run_reproduction(reproduce_bug)
