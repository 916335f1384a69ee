"""A drained circuit must stay drained when a row is appended to the operator's circuit list.

pandas has written the list's IDs as 1007.0. The operator drains that circuit to upgrade it, enters
its new capacity, and appends a circuit with the ID 1010. With --control, that ID is 1010.0.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import LINKS, CircuitCluster, write_scenario
from harness.workspace import IS_CONTROL, print_log, run_reproduction
from tools.group_scenario import measure_bundle_load

HEADER = "circuit_id,source,target,capacity_gbps,latency_ms"


def import_scenario(cluster, name, rows):
    cluster.workspace.write_csv("circuits.csv", HEADER, rows)
    options = "--traffic=export/traffic.npz", "--slices=2"
    cluster.require_success("import", "circuits.csv", name, *options)


def check_promise(cluster):
    write_scenario(cluster.root / "export")
    rows = [[1001.0 + index, *link[1:], 2] for index, link in enumerate(LINKS)]
    import_scenario(cluster, "scenario", rows)
    cluster.start_cluster(has_own_directories=False, cycle_s=10)
    cluster.require_success("drain", "cluster", "--link=id:1007")  # from fra to par
    rows[6][3] = 800
    import_scenario(
        cluster, "recent", [*rows, (1010.0 if IS_CONTROL else 1010, "lon", "mil", 400, 2)]
    )
    print_log(cluster.require_success("provision", "recent", "next", "--from=cluster").stdout)
    if cluster.run_command("migrate", "prepare", "cluster", "--to=next").returncode == 0:
        cluster.run_step("commit", "next")
        cluster.run_step("finish", "next")
    time.sleep(5)
    load_gbps = measure_bundle_load(cluster, "fra", "par")
    return load_gbps > 1, "no traffic between fra and par", f"{load_gbps:.0f} Gbps"


run_reproduction(check_promise, CircuitCluster)
