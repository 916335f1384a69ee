"""A second operator's directory must learn the corrected address of an added router.

That operator runs a command before the `prepare` that corrects it. With --control it runs later.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import LINKS, SITES, CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction

ADDED_ROUTER = "router-6"


def prepare_with_new_port(cluster):
    cluster.ports.pop(ADDED_ROUTER, None)
    inventory = cluster.write_inventory([*cluster.nodes, ADDED_ROUTER], "next.csv")
    cluster.run_step("prepare", "next", f"--inventory={inventory}")


def run_test(cluster):
    cluster.start_cluster()
    shutil.copytree(cluster.directory, cluster.root / "second")
    links = [*LINKS, ("CPH-AMS", "cph", "ams", 400), ("CPH-OSL", "cph", "osl", 400)]
    cluster.provision_next("next", sites=[*SITES, "cph"], links=links)
    prepare_with_new_port(cluster)
    if not IS_CONTROL:
        cluster.require_success("drain", "second", "--link=FRA-PAR", "--dry-run")
    prepare_with_new_port(cluster)
    cluster.run_step("commit", "next")
    cluster.copy_directory(ADDED_ROUTER)
    cluster.start_node(ADDED_ROUTER)
    cluster.site_count += 1
    cluster.wait_for_plans()
    cluster.run_step("finish", "next")
    exit_status = cluster.run_command("drain", "second", "--link=FRA-PAR").returncode
    nodes = [each["node"] for each in cluster.read_json("status", "second")["unreachable_nodes"]]
    rows = cluster.read_json("migrate", "status", "second")["slices"]
    router_count = sum(row["router_count"] for row in rows)
    return (
        bool(exit_status or nodes) or router_count != cluster.site_count,
        "`drain` exits with 0, no node is unreachable, and `migrate status` counts 7 routers",
        f"it exits with {exit_status}, {nodes} are unreachable, and it counts {router_count}",
    )


run_reproduction(run_test, CircuitCluster)
