"""Nodes that are restored with `tar -x` from before a site was added exit at every start.

The control empties each machine's directory before the restore.
"""

import shutil
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from geltrun.storage.deployment import read_network
from harness.installed_cluster import BUNDLES, SITE_NAMES, run_experiment, write_links_csv

ADDED_SITE, ADDED_NODE, NEIGHBOURS = 6, "router-6", (2, 5)


def add_arguments(parser):
    parser.add_argument("--nodes", nargs="+", help="default: the controller of the added site")


def check_restore(cluster, arguments):
    cluster.provision()
    bundles = [*BUNDLES, *((ADDED_SITE, site) for site in NEIGHBOURS)]
    write_links_csv(cluster.root / "new.csv", [*SITE_NAMES, "zrh"], bundles)
    cluster.run_geltrun("import", "new.csv", "new-scenario", "--utilization", 0.7, "--slices", 2)
    cluster.run_geltrun("provision", "new-scenario", "new", "--from", "deployment", "--workers", 1)
    slice_index = int(read_network(cluster.root / "new").site_slice[ADDED_SITE])
    restored_nodes = arguments.nodes or [f"controller-{slice_index}"]
    cluster.configure()
    for node in cluster.list_nodes():
        cluster.start_node(node)
    cluster.start_observer()
    cluster.wait_for_plans()
    for node in restored_nodes:
        names = f"machine-{cluster.machine_by_node[node]}", f"data/{node}"
        subprocess.run(["tar", "-cf", f"{node}.tar", *names], cwd=cluster.root, capture_output=True)

    # The steps of "Add a site" in docs/guides/operations.md.
    machines = cluster.list_machines()
    cluster.add_inventory_row(ADDED_NODE, len(machines))
    prepare = "migrate", "prepare", "cluster", "--to", "new", "--inventory", "inventory.csv"
    cluster.run_geltrun(
        *prepare, check=False
    )  # It writes inventory.json, which the nodes need first.
    for machine in machines:
        shutil.copy(cluster.directory / "inventory.json", cluster.get_machine_directory(machine))
    cluster.run_geltrun(*prepare)
    cluster.run_geltrun("certify", "cluster", "authority")
    cluster.run_geltrun("migrate", "commit", "cluster", "--to", "new")
    cluster.copy_node_files(ADDED_NODE)
    target = cluster.get_machine_directory(len(machines)) / "migration"
    shutil.copytree(cluster.directory / "migration", target)
    cluster.start_node(ADDED_NODE)
    cluster.run_geltrun("migrate", "finish", "cluster", "--to", "new")
    cluster.wait_for_plans()

    statuses = {}
    for node in restored_nodes:
        cluster.stop_process(node)
        if arguments.control:
            shutil.rmtree(cluster.get_machine_directory(cluster.machine_by_node[node]))
        subprocess.run(["tar", "-xf", f"{node}.tar"], cwd=cluster.root, check=True)
        statuses[node] = []
        while len(statuses[node]) < 2 and None not in statuses[node]:
            process = cluster.start_node(node)
            time.sleep(15)
            statuses[node].append(process.poll())
        print(cluster.read_last_lines(node, 3)[-400:])
        cluster.print_states(f"after the restore of {node}")
    has_failed = any(None not in each for each in statuses.values())
    return (
        has_failed,
        f"expected: each restored node runs (None); observed exit statuses: {statuses}",
    )


run_experiment(check_restore, add_arguments)
