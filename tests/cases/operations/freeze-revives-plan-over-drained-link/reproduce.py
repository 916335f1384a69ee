"""O20, O21: a confirmed drain and a later unforced freeze together cut off no site.

The slice follows the drain on its safe plans. With --control it is not frozen.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.workspace import IS_CONTROL, print_log, run_reproduction


def run_test(cluster):
    cluster.start_cluster(cycle_s=10)
    slice_index = cluster.read_active_network().site_slice[4]  # Site mil has two circuits.
    cluster.require_success("drain", "cluster", "--link=PAR-MIL")
    cluster.kill_node(f"controller-{slice_index}")
    cluster.require_success("undrain", "cluster", "--link=PAR-MIL")
    cluster.require_success("drain", "cluster", "--link=FRA-MIL", "--timeout=100")
    command = "unfreeze" if IS_CONTROL else "freeze"
    exit_status = cluster.run_command(command, "cluster", f"--slice={slice_index}").returncode
    print_log(f"the safe plans deliver {cluster.measure_settled_fraction(2, 3):.1%}")
    cluster.start_node(f"controller-{slice_index}")
    fraction = cluster.measure_settled_fraction(25, 5)
    return (
        fraction < 0.99,
        "at least 99% of the traffic is delivered after the controller's restart",
        f"{command} exits with {exit_status}, and {fraction:.1%} is delivered",
    )


run_reproduction(run_test, CircuitCluster)
