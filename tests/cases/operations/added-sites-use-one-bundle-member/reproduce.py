"""A bundle between two added sites has the capacity of all of its members."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import LINKS, SITES, CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction

OLD_LINKS = LINKS[:-1]  # osl sends 180 Gbps, and has only OSL-AMS.
ADDED_LINKS = [
    ("AMS-CPH", "ams", "cph", 400),
    ("CPH-GOT-1", "cph", "got", 100),
    ("CPH-GOT-2", "cph", "got", 100),
    ("GOT-OSL", "got", "osl", 400),
]
ADDED_NODES = ["router-6", "router-7"]


def run_test(cluster):
    rates_gbps = {(a, b): 36.0 for a in SITES for b in SITES if a != b}
    scenario = {"rates_gbps": rates_gbps, "slice_count": 1}
    new_scenario = scenario | {
        "sites": [*SITES, "cph", "got"],
        "links": OLD_LINKS[:-1] + ADDED_LINKS,
    }
    if IS_CONTROL:
        cluster.start_cluster(**new_scenario)
    else:
        cluster.start_cluster(links=OLD_LINKS, **scenario)
        cluster.provision_next("new", **new_scenario)
        inventory = cluster.write_inventory(cluster.nodes + ADDED_NODES, "new.csv")
        cluster.run_step("prepare", "new", f"--inventory={inventory}", "--force")
        cluster.run_step("commit", "new")
        for node in ADDED_NODES:
            cluster.copy_directory(node)
            cluster.start_node(node)
        cluster.run_step("finish", "new")
    fraction = cluster.measure_settled_fraction(35)
    lines = cluster.run_command("status", "cluster", is_quiet=True).stdout.splitlines()
    down_links = next(each for each in lines if each.startswith("down links")).split()[2:]
    return (
        fraction < 0.99,
        "all traffic is delivered, and no link is down",
        f"{fraction:.1%} is delivered; down links: {' '.join(down_links)}",
    )


run_reproduction(run_test, CircuitCluster)
