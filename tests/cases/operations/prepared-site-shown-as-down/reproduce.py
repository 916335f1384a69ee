"""`events` must list no outage of a site that was only prepared (A13)."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import LINKS, SITES, CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction


def run_test(cluster):
    cluster.start_cluster(cycle_s=20, has_own_directories=False)
    links = [*LINKS, ("STO-OSL", "sto", "osl", 400)]
    cluster.provision_next("new", sites=[*SITES, "sto"], links=links)
    if not IS_CONTROL:
        inventory = cluster.write_inventory([*cluster.nodes, "router-6"], "new.csv")
        cluster.run_step("prepare", "new", f"--inventory={inventory}")
    time.sleep(40)  # above the hold time of a new connection
    lines = cluster.require_success("events", "cluster").stdout.splitlines()
    outages = [" ".join(e.split()) for e in lines if "router_restart" in e and " sto " in e]
    return bool(outages), "no outage of sto, which never ran", outages


run_reproduction(run_test, CircuitCluster)
