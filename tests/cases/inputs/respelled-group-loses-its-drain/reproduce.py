"""A circuit that joins a drained group must be drained, also after a fresh import of the list.

The groups are numbers. The new list has a circuit without one, so pandas writes group 7 as 7.0.
With --control, it stays 7.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import LINKS, CircuitCluster, write_scenario
from harness.workspace import IS_CONTROL, print_log, run_reproduction
from tools.group_scenario import measure_bundle_load

HEADER = "circuit_id,source,target,capacity_gbps,latency_ms,srlg"


def import_scenario(cluster, name, rows):
    cluster.workspace.write_csv("circuits.csv", HEADER, rows)
    options = "--traffic=export/traffic.npz", "--slices=2"
    cluster.require_success("import", "circuits.csv", name, *options)


def check_promise(cluster):
    write_scenario(cluster.root / "export")
    rows = [(*link, 2, group) for group, link in enumerate(LINKS, 1)]
    import_scenario(cluster, "scenario", rows)
    cluster.start_cluster(has_own_directories=False, cycle_s=10)
    cluster.require_success("drain", "cluster", "--group=7")  # from fra to par
    rows.append(("FRA-LON", "fra", "lon", 400, 2, 7))
    rows = [(*row[:-1], row[-1] if IS_CONTROL else float(row[-1])) for row in rows]
    import_scenario(cluster, "recent", [*rows, ("LON-MIL", "lon", "mil", 400, 2, "")])
    print_log(cluster.require_success("provision", "recent", "next", "--from=cluster").stdout)
    if cluster.run_command("migrate", "prepare", "cluster", "--to=next").returncode == 0:
        cluster.run_step("commit", "next")
        cluster.run_step("finish", "next")
    time.sleep(5)
    load_gbps = measure_bundle_load(cluster, "fra", "lon")
    return load_gbps > 1, "no traffic between fra and lon", f"{load_gbps:.0f} Gbps"


run_reproduction(check_promise, CircuitCluster)
