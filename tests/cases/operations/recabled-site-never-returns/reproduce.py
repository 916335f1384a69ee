"""A drained router must learn the migration steps that it missed (O32, O33, C63)."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.scenario_files import format_link_failure
from harness.workspace import IS_CONTROL, run_reproduction


def run_test(cluster):
    retired_ids = ["OSL-AMS"] if IS_CONTROL else ["OSL-AMS", "OSL-LON"]
    cluster.start_cluster(
        cycle_s=25,
        settings="".join(format_link_failure(circuit_id, 1) for circuit_id in retired_ids),
    )
    cluster.require_success("drain", "cluster", "--site", "osl")
    cluster.kill_node("router-5")
    for circuit_id in retired_ids:
        options = ["--force"] if circuit_id == "OSL-LON" else []  # It is the site's last circuit.
        cluster.require_success("circuit", "retire", "cluster", circuit_id, *options)
    cluster.sleep_until_cycle(1.1)  # The retired circuits have been disconnected.
    cluster.add_circuit("OSL-MIL", "osl", "mil")
    cluster.start_node("router-5")
    time.sleep(5)
    cluster.require_success("undrain", "cluster", "--site", "osl")
    fraction = cluster.measure_settled_fraction(40, 5)
    ids = {state.status.deployment_id for state in cluster.read_router_states().values()}
    cluster.run_command("migrate", "status", "cluster")
    return (
        len(ids) > 1 or fraction < 0.99,
        "the routers run 1 deployment, and all traffic is delivered",
        f"they run {len(ids)}, and {fraction:.1%} is delivered",
    )


run_reproduction(run_test, CircuitCluster)
