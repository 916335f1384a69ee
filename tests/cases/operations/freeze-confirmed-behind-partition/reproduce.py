"""`freeze` must not report a frozen slice whose controller it has not reached (O27)."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.scenario_files import format_link_failure
from harness.workspace import IS_CONTROL, HarnessError, run_reproduction


def run_test(cluster):
    # Sites ams and osl, with controller-0, are cut off from the other sites and the operator.
    circuit_ids = [] if IS_CONTROL else ["AMS-FRA-1", "AMS-FRA-2", "AMS-LON", "OSL-LON"]
    cluster.start_cluster(
        cycle_s=15,
        settings="".join(format_link_failure(circuit_id, 1) for circuit_id in circuit_ids),
    )
    if (sites := cluster.read_active_network().find_slice_routers(0)) != [0, 2, 5]:
        raise HarnessError(f"slice 0 has sites {sites}; expected [0, 2, 5]")
    cluster.kill_node("controller-0")
    cluster.set_unreachable_nodes(cluster.get_node_directory("controller-0"), ["router-2"])
    cluster.start_node("controller-0")
    directory = cluster.copy_with_unreachable_nodes(["controller-0", "router-0", "router-5"])
    cluster.sleep_until_cycle(1.2)
    exit_status = cluster.run_command("freeze", directory, "--slice=0").returncode
    time.sleep(15)
    output = cluster.run_command("migrate", "status", "cluster").stdout
    state = next(line.split()[1] for line in output.splitlines() if line.split()[0] == "0")
    return (
        exit_status == 0 and state != "frozen",
        "freeze fails, or controller-0 is frozen",
        f"it exits with {exit_status}, and controller-0 is {state}",
    )


run_reproduction(run_test, CircuitCluster)
