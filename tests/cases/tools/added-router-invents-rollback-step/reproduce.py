"""`events` must list no `prepare` of the old deployment if nobody has gone back to it.

A migration adds a site, whose router starts after the commit. With --control it adds a circuit.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from geltrun.storage.deployment import read_manifest
from harness.circuit_cluster import LINKS, SITES, CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction


def run_test(cluster):
    cluster.start_cluster(has_own_directories=False)
    if IS_CONTROL:
        cluster.provision_next("next", links=[*LINKS, ("LON-MIL", "lon", "mil", 400)])
        cluster.run_migration("next")
    else:
        links = [*LINKS, ("CPH-AMS", "cph", "ams", 400), ("CPH-OSL", "cph", "osl", 400)]
        cluster.provision_next("next", sites=[*SITES, "cph"], links=links)
        inventory = cluster.write_inventory([*cluster.nodes, "router-6"], "next.csv")
        cluster.run_step("prepare", "next", f"--inventory={inventory}")
        cluster.run_step("commit", "next")
        cluster.start_node("router-6")
        cluster.site_count += 1
        cluster.wait_for_plans()
        cluster.run_step("finish", "next")
    time.sleep(8)
    old_id = read_manifest(cluster.root / "first").deployment_id
    entries = cluster.read_json("events", "cluster")["events"]
    details = [e["detail"] for e in entries if e["kind"] == "migration" and old_id in e["detail"]]
    return bool(details), f"no step towards the old deployment {old_id}", f"it lists {details}"


run_reproduction(run_test, CircuitCluster)
