"""O20: an unforced drain cuts off no site once a frozen slice's controller has returned.

--retire retires the circuit instead. With --control the controller keeps running.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import LINKS, CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction

OUTAGE_S = 12


def run_test(cluster):
    # The frozen plans reach site mil only over FRA-MIL.
    cluster.start_cluster(cycle_s=20, links=[each for each in LINKS if each[0] != "PAR-MIL"])
    slice_index = cluster.read_active_network().site_slice[4]
    cluster.require_success("freeze", "cluster", f"--slice={slice_index}")
    cluster.add_circuit("PAR-MIL", "par", "mil")
    arguments = "drain", "cluster", "--link=FRA-MIL"
    if "--retire" in sys.argv:
        arguments = "circuit", "retire", "cluster", "FRA-MIL"
    if not IS_CONTROL:
        cluster.kill_node(f"controller-{slice_index}")
    command = cluster.start_command(*arguments, "--timeout=100")
    if not IS_CONTROL:
        time.sleep(OUTAGE_S)
        cluster.start_node(f"controller-{slice_index}")
    exit_status = cluster.finish_command(command).returncode
    fraction = cluster.measure_settled_fraction(25, 5)
    return (
        fraction < 0.99,
        "at least 99% of the traffic is delivered, whether the command is refused or not",
        f"it exits with {exit_status}, and {fraction:.1%} is delivered",
    )


run_reproduction(run_test, CircuitCluster)
