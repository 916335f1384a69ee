"""A router that starts without a store or a neighbour must rejoin its cluster (O33, C63)."""

import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parent.parent))
from harness import format_link_failures, run_reproduction


def run_test(cluster, is_control):
    retired_ids = ["OSL-AMS", "OSL-LON"]
    cluster.start_cluster(cycle_s=15, settings=format_link_failures(retired_ids, 2))
    cluster.add_circuit("OSL-MIL", "osl", "mil")
    for circuit_id in retired_ids:
        cluster.require_success("circuit", "retire", "cluster", circuit_id)
    cluster.wait_for_cycle(2.1)  # The retired circuits have been disconnected.
    for node in "router-4", "router-5":
        cluster.kill_node(node)
    if not is_control:
        shutil.rmtree(cluster.get_node_directory("router-5") / "data" / "router-5")
    cluster.start_node("router-5")
    time.sleep(15)
    cluster.start_node("router-4")
    fraction = cluster.measure_settled_fraction(70, 5)
    ids = {state.status.deployment_id for state in cluster.read_router_states().values()}
    cluster.run_command("migrate", "status", "cluster")
    return (
        len(ids) > 1 or fraction < 0.99,
        "the routers run 1 deployment, and all traffic is delivered",
        f"they run {len(ids)}, and {fraction:.1%} is delivered",
    )


run_reproduction(run_test)
