"""`migrate prepare --to` the current deployment must repair restored mirrors (O38)."""

import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import LINKS, SITES, CircuitCluster
from harness.workspace import IS_CONTROL, run_program, run_reproduction, wait_until

MIRRORS = "router-0", "router-1"


def add_site(cluster):
    links = [*LINKS, ("VIE-FRA", "vie", "fra", 400), ("VIE-MIL", "vie", "mil", 400)]
    cluster.provision_next("new", sites=[*SITES, "vie"], links=links, slice_count=1)
    inventory = cluster.write_inventory([*cluster.nodes, "router-6"], "added.csv")
    cluster.run_step("prepare", "new", f"--inventory={inventory}")
    cluster.run_step("commit", "new")
    cluster.copy_directory("router-6")
    cluster.start_node("router-6")
    cluster.run_step("finish", "new")


def run_test(cluster):
    cluster.start_cluster(cycle_s=20, slice_count=1)
    if IS_CONTROL:  # The backup then has the address, but lacks the next deployment.
        add_site(cluster)
    shutil.copytree(cluster.root / "machines", cluster.root / "backup")
    if IS_CONTROL:
        cluster.require_success("circuit", "resize", "cluster", "AMS-LON", "--capacity-gbps=500")
    else:
        add_site(cluster)
    current_id = cluster.read_router_states()[0].status.deployment_id
    for node in MIRRORS:
        cluster.kill_node(node)
        shutil.rmtree(cluster.get_node_directory(node))
        run_program("cp", "-a", cluster.root / "backup" / node, cluster.get_node_directory(node))
    for node in MIRRORS:
        cluster.start_node(node)
    wait_until(lambda: len(cluster.read_router_states()) == 7, 60)
    time.sleep(8)
    cluster.run_command("migrate", "status", "cluster")
    repair = "migrate", "prepare", "cluster", f"--to=cluster/migration/{current_id}", "--timeout=20"
    result = cluster.run_command(*repair)
    if result.returncode:
        result = cluster.run_command(*repair, "--inventory=added.csv")
    wait_until(lambda: cluster.measure_delivered_fraction() > 0.99, 45, 1)
    fraction = cluster.measure_settled_fraction(0, 3)
    return (
        fraction < 0.99,
        "prepare exits with 0, and all traffic is delivered",
        f"it exits with {result.returncode}, and {fraction:.1%} is delivered",
    )


run_reproduction(run_test, CircuitCluster)
