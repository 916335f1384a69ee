"""All paths of a safe plan end at one router of a site, so its failure cuts off a reachable pair.

Site d has the routers d1 and d2, and every link is under 30% full. The controller stops, the
routers fall back, and d1 is killed. --control kills d2 instead.
"""

import sys
import time
from itertools import pairwise
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.cluster import compute_admitted_gbps
from harness.site_cluster import SiteCluster, SiteScenario
from harness.workspace import IS_CONTROL, print_log, run_reproduction

LINKS = [("a", "d1", 400, 2), ("a", "b", 400, 2), ("b", "d1", 400, 2), ("d1", "d2", 400, 0.1)]
LINKS += [("b", "c", 400, 15), ("c", "d2", 100, 15)]
RATES_GBPS = {("a", "d"): 2, ("b", "c"): 100, ("c", "b"): 100, ("b", "a"): 100}
SCENARIO = SiteScenario(["a", "b", "c", "d1", "d2"], LINKS, RATES_GBPS, interval_s=10)


def list_paths(cluster, state, site_name):
    """Return the routers of each path of the policy to ``site_name``."""
    policies, topology = state.policies, cluster.topology
    policy = policies.endpoint.tolist().index(topology.site_names.index(site_name))
    paths = policies.paths.select_paths(policies.paths.path_demand == policy)
    heads = [cluster.router_names[router] for router in topology.arc_head[paths.arc]]
    offsets = paths.path_offset.tolist()
    return [" ".join(heads[start:end]) for start, end in pairwise(offsets)]


def reproduce_bug(workspace):
    with SiteCluster(workspace, SCENARIO) as cluster:
        cluster.start_cluster()
        print_log("paths of the plan:", list_paths(cluster, cluster.read_named_states()["a"], "d"))
        cluster.kill_node("controller-0")
        cluster.wait_for_kind("safe", 90)
        cluster.kill_node(cluster.get_router_node("d2" if IS_CONTROL else "d1"))
        time.sleep(15)
        cluster.measure_traffic(1)
        state = cluster.read_named_states()["a"]
        cluster.require_running_nodes()
    admitted_gbps = compute_admitted_gbps(state)
    return (
        admitted_gbps < 1.9,
        "the 2 Gbps from a to d reach the remaining router of d",
        f"{admitted_gbps:.1f} Gbps; paths of the safe plan: {list_paths(cluster, state, 'd')}",
    )


run_reproduction(reproduce_bug)
