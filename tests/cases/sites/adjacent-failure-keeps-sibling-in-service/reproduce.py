"""A router that fails together with a neighbour in another site still counts as in service.

Site a sends 80 Gbps to d over a link of 100 Gbps. a2 and its neighbour x are killed, and are
started again after 31 s. --control kills y instead of x; y is no neighbour of a2. Neither x nor y
has traffic or is needed for transit.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.cluster import compute_admitted_gbps
from harness.site_cluster import SiteCluster, SiteScenario
from harness.workspace import IS_CONTROL, print_log, run_reproduction

LINKS = [("a1", "hub", 400, 1), ("a2", "hub", 400, 1), ("hub", "d", 100, 10)]
LINKS += [("a2", "x", 400, 5), ("x", "hub", 400, 5), ("y", "hub", 400, 5)]
RATE_GBPS = 80
SCENARIO = SiteScenario(["a1", "a2", "hub", "d", "x", "y"], LINKS, {("a", "d"): RATE_GBPS})
KILL_OFFSET_S, OUTAGE_S, DURATION_S, INTERVAL_S = 26, 31, 30, 0.25
MAX_LOSS_DURATION_S = 6  # 3 s to take the links down, and 2 s for the plan


def measure_loss_duration(cluster, label):
    """Return the seconds for which site a admits less than 90% of its traffic."""
    samples, start_s = [], time.monotonic()
    for index in range(int(DURATION_S / INTERVAL_S)):
        time.sleep(max(start_s + index * INTERVAL_S - time.monotonic(), 0))
        states = cluster.get_states(0.2, [cluster.router_names.index(e) for e in ("a1", "a2")])
        samples.append(sum(map(compute_admitted_gbps, states)))
    print_log(label, "admitted Gbps each second:", *(f"{each:.0f}" for each in samples[::4]))
    return INTERVAL_S * sum(each < 0.9 * RATE_GBPS for each in samples)


def reproduce_bug(workspace):
    with SiteCluster(workspace, SCENARIO) as cluster:
        cluster.start_cluster()
        cluster.sleep_until(KILL_OFFSET_S)
        nodes = [cluster.get_router_node(name) for name in ("a2", "y" if IS_CONTROL else "x")]
        for node in nodes:
            cluster.kill_node(node)
        failure_loss_s = measure_loss_duration(cluster, "after the failure,")
        cluster.sleep_until(KILL_OFFSET_S + OUTAGE_S)
        cluster.start_nodes()
        return_loss_s = measure_loss_duration(cluster, "after the return,")
        cluster.require_running_nodes()
    return (
        max(failure_loss_s, return_loss_s) > MAX_LOSS_DURATION_S,
        f"over 10% of site a's traffic is lost for at most {MAX_LOSS_DURATION_S} s each time",
        f"{failure_loss_s:.1f} s after the failure, and {return_loss_s:.1f} s after the return",
    )


run_reproduction(reproduce_bug)
