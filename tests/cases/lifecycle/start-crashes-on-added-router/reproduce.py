"""`geltrun start` crashes on a machine that has the router of a site added by a migration.

The control puts the added router on another machine.
"""

import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.installed_cluster import BUNDLES, SITE_NAMES, run_experiment, write_links_csv

ADDED_SITE, ADDED_NODE = 6, "router-6"


def check_machine_restart(cluster, arguments):
    cluster.provision()
    write_links_csv(cluster.root / "new.csv", [*SITE_NAMES, "zrh"], [*BUNDLES, (6, 1), (6, 4)])
    cluster.run_geltrun("import", "new.csv", "new-scenario", "--utilization", 0.7, "--slices", 2)
    cluster.run_geltrun("provision", "new-scenario", "new", "--from", "deployment", "--workers", 1)
    colocated_nodes = ["router-0", "router-3"]
    cluster.configure({node: int(node not in colocated_nodes) for node in cluster.list_nodes()})
    for machine in cluster.list_machines():
        cluster.start_machine(machine)
    cluster.start_observer()
    cluster.wait_for_plans()

    # The steps of "Add a site" in docs/guides/operations.md.
    machine = 2 if arguments.control else 0
    cluster.add_inventory_row(ADDED_NODE, machine)
    prepare = "migrate", "prepare", "cluster", "--to", "new", "--inventory", "inventory.csv"
    cluster.run_geltrun(
        *prepare, check=False
    )  # It writes inventory.json, which the nodes need first.
    for index in (0, 1):
        shutil.copy(cluster.directory / "inventory.json", cluster.get_machine_directory(index))
    cluster.run_geltrun(*prepare)
    cluster.run_geltrun("certify", "cluster", "authority")
    cluster.run_geltrun("migrate", "commit", "cluster", "--to", "new")
    cluster.copy_node_files(ADDED_NODE)
    target = cluster.get_machine_directory(machine) / "migration"
    shutil.copytree(cluster.directory / "migration", target, dirs_exist_ok=True)
    cluster.start_node(ADDED_NODE)
    cluster.start_observer([ADDED_SITE])
    cluster.run_geltrun("migrate", "finish", "cluster", "--to", "new")
    cluster.wait_for_plans()
    cluster.print_states("after the migration")

    # A reboot of machine 0, whose unit runs `geltrun start`.
    cluster.stop_process(0)
    if not arguments.control:
        cluster.stop_process(ADDED_NODE)
    supervisor = cluster.start_machine(0)
    time.sleep(15)
    has_plans = cluster.wait_for_plans([0, 3], 15, is_required=False)
    cluster.print_states("after the restart of machine 0")
    print(cluster.read_last_lines(0, 3))
    running_count = sum(cluster.get_sample(site).state is not None for site in (0, 3, ADDED_SITE))
    return not has_plans or running_count < 3, (
        "expected: routers 0, 3 and 6 run after the restart; "
        f"observed: {running_count} of 3 run, supervisor exit status {supervisor.poll()}"
    )


run_experiment(check_machine_restart)
