"""Preparing a migration that adds a site must end no running router (O40).

With --control, the cluster has static shares. --cycle=SECONDS sets the cycle (default: 300).
With --adjacent, the added site also has a link to the relay.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import LINKS, SITES, CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction

CYCLE_S = next((int(each[8:]) for each in sys.argv if each.startswith("--cycle=")), 300)


def run_test(cluster):
    options = ["--shares=static"] if IS_CONTROL else []
    cluster.start_cluster(has_own_directories=False, cycle_s=CYCLE_S, options=options)
    # Site rom joins the slice of osl. That slice's relay is ams, which is not adjacent to rom.
    links = [*LINKS, ("ROM-OSL", "rom", "osl", 400), ("ROM-MIL", "rom", "mil", 100)]
    if "--adjacent" in sys.argv:
        links.append(("ROM-AMS", "rom", "ams", 400))
    cluster.provision_next("new", sites=[*SITES, "rom"], links=links)
    inventory = cluster.write_inventory([*cluster.nodes, "router-6"])
    time.sleep(7)
    prepare = (
        "migrate",
        "prepare",
        "cluster",
        "--to=new",
        f"--inventory={inventory}",
        "--timeout=15",
    )
    exit_status = cluster.run_command(*prepare).returncode
    time.sleep(5)
    exited_nodes = cluster.list_exited_nodes()
    outputs = map(cluster.read_output, cluster.nodes)
    failure_count = sum(output.count("pricing failed") for output in outputs)
    for node in exited_nodes:
        print(node, *cluster.read_output(node).splitlines()[-5:], sep="\n")
        cluster.start_node(node)
    repeat_status = cluster.run_command(*prepare).returncode
    return (
        bool(exited_nodes or failure_count),
        "prepare exits with 0, no node exits, and pricing raises no exception",
        f"prepare exits with {exit_status}; exit statuses of nodes: {exited_nodes}; "
        f"{failure_count} "
        f"pricing exceptions; after any restart, a repeated prepare exits with {repeat_status}",
    )


run_reproduction(run_test, CircuitCluster)
