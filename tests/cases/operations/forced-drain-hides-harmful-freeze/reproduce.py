"""A freeze must be refused if it makes a pending drain lose traffic, beside any other loss.

With --control, no forced drain cuts off site mil.
"""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.workspace import IS_CONTROL, HarnessError, run_reproduction
from operations.frozen_spur import OSL_SITE, RATES_GBPS, SPUR_LINKS


def run_test(cluster):
    cluster.start_cluster(cycle_s=30, links=SPUR_LINKS, rates_gbps=RATES_GBPS)
    index = int(cluster.read_active_network().site_slice[OSL_SITE])
    cluster.require_success("drain", "cluster", "--link=OSL-FRA")
    # The controller hears of the next commands only after the freeze, so its plans lack OSL-FRA.
    controller = cluster.processes[f"controller-{index}"]
    controller.send_signal(signal.SIGSTOP)
    cluster.require_success("undrain", "cluster", "--link=OSL-FRA")
    links = ["OSL-AMS"] if IS_CONTROL else ["OSL-AMS", "PAR-MIL", "FRA-MIL"]
    result = cluster.run_command("drain", "cluster", "--link", *links, "--force", "--timeout=3")
    if result.returncode != 3:
        raise HarnessError(f"the drain exited with {result.returncode}; expected 3")
    exit_status = cluster.run_command("freeze", "cluster", f"--slice={index}").returncode
    controller.send_signal(signal.SIGCONT)
    cluster.require_success("undrain", "cluster", "--link", "PAR-MIL", "FRA-MIL")
    fraction = cluster.measure_settled_fraction(15, 5)
    return (
        fraction < 0.99,
        "the freeze exits with 2, and at least 99% is delivered once site mil is undrained",
        f"it exits with {exit_status}, and {fraction:.1%} is delivered",
    )


run_reproduction(run_test, CircuitCluster)
