"""Without --force, `circuit retire` and `drain` must not cut a site off (O20, O25)."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import LINKS, SITES, CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction


def run_test(cluster):
    # Site osl has one circuit, and 0.7% of all traffic.
    rates_gbps = {(a, b): 0.3 if "osl" in (a, b) else 20.0 for a in SITES for b in SITES if a != b}
    cluster.start_cluster(links=LINKS[:-1], rates_gbps=rates_gbps)
    if not IS_CONTROL:
        slice_index = cluster.read_active_network().site_slice[5]
        cluster.require_success("freeze", "cluster", "--slice", slice_index)
    cluster.add_circuit("OSL-LON", "osl", "lon")
    command = (
        ["drain", "cluster", "--link"]
        if "--drain" in sys.argv
        else ["circuit", "retire", "cluster"]
    )
    exit_status = cluster.run_command(*command, "OSL-AMS").returncode
    time.sleep(15)
    state = cluster.read_router_states()[5]
    fraction = state.policies.compute_path_flow(state.offered_gbps).sum() / state.offered_gbps.sum()
    return (
        fraction < 0.99,
        "osl admits all of its traffic, whether the command is refused or not",
        f"the command exits with {exit_status}, and osl admits {fraction:.1%}",
    )


run_reproduction(run_test, CircuitCluster)
