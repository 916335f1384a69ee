"""A drain that 0.6.0 stored must hold after the upgrade, when the same list is imported again.

By default the list has decimal commas, and IDs such as "1007,0". The drained circuit gets a new
capacity. With --group, the scenario has two spellings of a group, the second is drained, and a
circuit joins it. With --control, 0.6.0 runs every step.
"""

import os
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import LINKS, CircuitCluster, write_scenario
from harness.workspace import IS_CONTROL, print_log, run_reproduction
from tools.group_scenario import measure_bundle_load

HAS_GROUP = "--group" in sys.argv
HEADER = "circuit_id;source;target;capacity_gbps;latency_ms"


def write_input(cluster, name, is_changed):
    if HAS_GROUP:
        write_scenario(cluster.root / name)
        groups = {"AMS-FRA-1": "rhine-duct", "FRA-PAR": "RHINE-DUCT", "NEW": "RHINE-DUCT"}
        links = [*LINKS, *[("NEW", "fra", "par", 400)] * is_changed]
        rows = [(*link, 2, groups.get(link[0], "")) for link in links]
        cluster.workspace.write_csv(f"{name}/links.csv", HEADER.replace(";", ",") + ",srlg", rows)
        return
    rows = [[f"{1001 + index},0", *link[1:], "2,5"] for index, link in enumerate(LINKS)]
    rows[6][3] = 800 if is_changed else 400
    lines = [HEADER, *(";".join(map(str, row)) for row in rows)]
    cluster.workspace.write_file("circuits.csv", "\n".join(lines) + "\n")
    options = "--traffic=export/traffic.npz", "--slices=2"
    cluster.require_success("import", "circuits.csv", name, *options)


def check_promise(cluster):
    workspace, new_program = cluster.workspace, cluster.workspace.program
    workspace.program = os.environ.get("RELEASED_PROGRAM") or workspace.extract_release(
        "76a24948", "0.6.0"
    )
    write_scenario(cluster.root / "export")
    write_input(cluster, "scenario", False)
    cluster.start_delay_s = 40
    cluster.start_cluster(has_own_directories=False, cycle_s=10)
    cluster.require_success(
        "drain", "cluster", "--group=RHINE-DUCT" if HAS_GROUP else "--link=id:1007,0"
    )
    if not IS_CONTROL:
        workspace.program = new_program
        for node in cluster.nodes:
            cluster.kill_node(node)
            cluster.start_node(node)
        cluster.wait_for_plans()
    print_log("before the migration:", measure_bundle_load(cluster, "fra", "par"), "Gbps")
    write_input(cluster, "recent", True)
    print_log(cluster.require_success("provision", "recent", "next", "--from=cluster").stdout)
    if cluster.run_command("migrate", "prepare", "cluster", "--to=next").returncode == 0:
        cluster.run_step("commit", "next")
        cluster.run_step("finish", "next")
    time.sleep(5)
    load_gbps = measure_bundle_load(cluster, "fra", "par")
    if HAS_GROUP:
        cluster.run_command("status", "cluster")
        cluster.run_command("undrain", "cluster", "--group=RHINE-DUCT")
        cluster.run_command("verify", "cluster")
    return load_gbps > 1, "no traffic between fra and par", f"{load_gbps:.0f} Gbps"


run_reproduction(check_promise, CircuitCluster)
