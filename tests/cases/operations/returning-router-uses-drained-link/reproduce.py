"""A router that `drain` has skipped must not use the link when it returns (O18)."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parent.parent))
from harness import SITES, run_reproduction


def run_test(cluster, is_control):
    cluster.start_cluster(cycle_s=60, options=["--shares=static"])
    site, topology = SITES.index("osl"), cluster.read_active_network().topology
    cluster.require_success("drain", "cluster", "--site=osl")
    if not is_control:
        cluster.kill_node(f"router-{site}")
    cluster.require_success("drain", "cluster", "--link", "LON-PAR")
    for node in "controller-0", "controller-1":
        cluster.kill_node(node)
    if not is_control:
        cluster.start_node(f"router-{site}")
    time.sleep(15)
    state = cluster.read_router_states()[site]
    flow_gbps = state.policies.compute_path_flow(state.offered_gbps)
    load_gbps = state.policies.paths.compute_arc_load(flow_gbps, topology.arc_count)
    links = [topology.get_link_index("LON-PAR")]
    drained_gbps = load_gbps[topology.link_arcs[links]].sum()
    return (
        drained_gbps > 0,
        "osl sends nothing through the drained link",
        f"it sends {drained_gbps:.1f} of {flow_gbps.sum():.1f} Gbps through it",
    )


run_reproduction(run_test)
