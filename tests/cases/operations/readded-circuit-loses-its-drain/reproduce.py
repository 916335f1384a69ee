"""A circuit that going back removes is still drained if it is added again."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction


def run_test(cluster):
    cluster.start_cluster(cycle_s=20, slice_count=1)
    cluster.add_circuit("OSL-MIL", "osl", "mil")
    cluster.require_success("drain", "cluster", "--link=OSL-MIL")
    cluster.run_migration("cluster/deployment")
    if not IS_CONTROL:
        cluster.add_circuit("LON-FRA", "lon", "fra")
    cluster.add_circuit("OSL-MIL", "osl", "mil")
    time.sleep(5)
    topology, state = cluster.read_active_network().topology, cluster.read_router_states()[5]
    is_drained = topology.get_link_index("OSL-MIL") in cluster.read_intent().drained_links
    load_gbps = state.slice_load_gbps[:, topology.arc_head[state.outgoing_arc] == 4].sum()
    return (
        not is_drained or load_gbps > 0,
        "OSL-MIL is drained, and carries nothing",
        f"it is {'drained' if is_drained else 'not drained'}, and carries {load_gbps:.0f} Gbps",
    )


run_reproduction(run_test, CircuitCluster)
