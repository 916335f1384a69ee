"""O17, O18: a drain that has returned must stay in force if a later command repeats it and fails.

With --control the later command does not name the drained link.
"""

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
    if state is None:
        return 0.0
    return state.slice_load_gbps[:, topology.arc_head[state.outgoing_arc] == LON].sum()


def run_test(cluster):
    rates_gbps = {(a, b): 40.0 if a == "osl" else 8.0 for a in SITES for b in SITES if a != b}
    cluster.start_cluster(cycle_s=60, rates_gbps=rates_gbps)
    network = cluster.read_active_network()
    index = network.site_slice[OSL]
    if network.find_slice_routers(index) != [OSL]:
        raise HarnessError(f"site_slice is {network.site_slice}; expected osl alone in its slice")
    cluster.require_success("drain", "cluster", "--site=osl")
    cluster.kill_node(f"router-{OSL}")
    cluster.kill_node(f"controller-{index}")
    time.sleep(3)
    cluster.require_success("drain", "cluster", "--link=OSL-LON")
    # The other slice's controller is down, so a drain of AMS-FRA-1 cannot complete.
    cluster.kill_node(f"controller-{1 - index}")
    links = ["AMS-FRA-1"] if IS_CONTROL else ["AMS-FRA-1", "OSL-LON"]
    result = cluster.run_command("drain", "cluster", "--link", *links, "--timeout=5")
    if result.returncode != 3:
        raise HarnessError(f"the second drain exited with {result.returncode}; expected 3")
    cluster.start_node(f"router-{OSL}")
    loads_gbps = [
        time.sleep(0.2) or measure_link_load(cluster, network.topology) for _ in range(120)
    ]
    if OSL not in cluster.read_router_states():
        raise HarnessError(f"router-{OSL} does not respond")
    loaded_count = sum(each > 0 for each in loads_gbps)
    return (
        loaded_count > 0,
        "the drained link carries nothing",
        f"it carries up to {max(loads_gbps):.0f} Gbps, in {loaded_count} of 120 samples",
    )


run_reproduction(run_test, CircuitCluster)
