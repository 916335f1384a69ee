"""A site that joins one slice must not end the controller of another (O40, C64)."""

import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import LINKS, SITES, CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction


def run_test(cluster):
    cluster.start_cluster(options=["--shares=static", *([] if IS_CONTROL else ["--gnmi-reads"])])
    links = [*LINKS, ("ROM-MIL", "rom", "mil", 400), ("ROM-PAR", "rom", "par", 400)]
    cluster.provision_next("new", sites=[*SITES, "rom"], links=links)  # rom joins slice 1.
    option = f"--inventory={cluster.write_inventory([*cluster.nodes, 'router-6'])}"
    cluster.run_command("migrate", "prepare", "cluster", "--to=new", option)
    for node in set(cluster.nodes) - {"controller-0"}:
        shutil.copy(cluster.directory / "inventory.json", cluster.get_node_directory(node))
    for step in "prepare", "commit":
        cluster.run_command("migrate", step, "cluster", "--to=new", "--timeout=10")
    time.sleep(3)
    exited_nodes = cluster.list_exited_nodes()
    return bool(exited_nodes), "no node exits", f"the exit statuses are {exited_nodes}"


run_reproduction(run_test, CircuitCluster)
