"""Once `drain` returns, no router may send traffic through the link (O18)."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import SITES, CircuitCluster
from harness.workspace import IS_CONTROL, HarnessError, run_reproduction

OSL, LON = SITES.index("osl"), SITES.index("lon")


def measure_link_load(cluster, topology):
    """Return the load on OSL-LON from osl, in Gbps."""
    state = cluster.read_router_states().get(OSL)
    return (
        state.slice_load_gbps[:, topology.arc_head[state.outgoing_arc] == LON].sum() if state else 0
    )


def run_test(cluster):
    rates_gbps = {(a, b): 40.0 if a == "osl" else 8.0 for a in SITES for b in SITES if a != b}
    cluster.start_cluster(cycle_s=60, rates_gbps=rates_gbps)
    network = cluster.read_active_network()
    index = network.site_slice[OSL]
    if network.find_slice_routers(index) != [OSL]:
        raise HarnessError(f"site_slice is {network.site_slice}; expected osl alone in its slice")
    nodes = [f"router-{OSL}"] + [f"controller-{index}"] * ("--with-controller" not in sys.argv)
    cluster.require_success("drain", "cluster", "--site=osl")
    drain = "drain", "cluster", "--link=OSL-LON"
    if IS_CONTROL:
        cluster.require_success(*drain)
    for node in nodes:
        cluster.kill_node(node)
    time.sleep(3)
    cluster.require_success(*drain)
    cluster.start_node(nodes[0])
    loads_gbps = [
        time.sleep(0.2) or measure_link_load(cluster, network.topology) for _ in range(120)
    ]
    loaded_count = sum(each > 0 for each in loads_gbps)
    return (
        loaded_count > 0,
        "the drained link carries nothing",
        f"it carries up to {max(loads_gbps):.0f} Gbps, in {loaded_count} of 120 samples",
    )


run_reproduction(run_test, CircuitCluster)
