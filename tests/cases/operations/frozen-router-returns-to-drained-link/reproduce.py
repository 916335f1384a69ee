"""O20: an unforced drain cuts off no site once a frozen slice's router has returned.

With --control the router keeps running.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import LINKS, SITES, CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction


def run_test(cluster):
    # Site mil only sends, and its frozen plan has only paths over FRA-MIL.
    rates_gbps = {(a, b): 20.0 for a in SITES for b in SITES if b not in (a, "mil")}
    links = [each for each in LINKS if each[0] != "PAR-MIL"]
    cluster.start_cluster(cycle_s=20, links=links, rates_gbps=rates_gbps)
    slice_index = cluster.read_active_network().site_slice[4]
    cluster.require_success("drain", "cluster", "--site=mil")
    cluster.require_success("freeze", "cluster", f"--slice={slice_index}")
    cluster.add_circuit("PAR-MIL", "par", "mil")
    if not IS_CONTROL:
        cluster.kill_node("router-4")
        time.sleep(5)
    exit_status = cluster.run_command("drain", "cluster", "--link=FRA-MIL").returncode
    if not IS_CONTROL:
        cluster.start_node("router-4")
    fraction = cluster.measure_settled_fraction(45, 5)
    return (
        fraction < 0.99,
        "at least 99% of the traffic is delivered, whether the drain is refused or not",
        f"it exits with {exit_status}, and {fraction:.1%} is delivered",
    )


run_reproduction(run_test, CircuitCluster)
