"""A drained circuit must stay drained across `import`, `provision --from` and a migration.

Its row in the operator's list never changes. The list gains a circuit of another provider with the
same ID. With --control that circuit has another ID.
With --directed, the list has a row and an ID per direction, and only its order changes.
With --pandas, the new circuit has no ID yet, so pandas writes the others as 1007.0.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import LINKS, SITES, CircuitCluster
from harness.scenario_files import list_site_pairs
from harness.workspace import IS_CONTROL, run_reproduction
from tools.group_scenario import measure_bundle_load

IS_DIRECTED = "--directed" in sys.argv
HEADER = "circuit_id,source,target,capacity_gbps,latency_ms,provider"


def import_scenario(cluster, name, rows):
    cluster.workspace.write_csv("circuits.csv", HEADER, rows)
    options = "--traffic=traffic.csv", "--slices=2", *["--directed"] * IS_DIRECTED
    cluster.require_success("import", "circuits.csv", name, *options)


def run_test(cluster):
    times_s = range(1_700_100_000, 1_700_130_000, 300)
    traffic = [(time_s, *pair, 20) for time_s in times_s for pair in list_site_pairs(SITES)]
    cluster.workspace.write_csv("traffic.csv", "time,source,target,rate_gbps", traffic)
    rows = [(1001 + index, *link[1:], 2, "Zayo") for index, link in enumerate(LINKS)]
    if IS_DIRECTED:
        rows += [(row[0] + 1000, row[2], row[1], *row[3:]) for row in rows]
        new_rows = (
            [rows[1], rows[0], *rows[2:]] if IS_CONTROL else [rows[15], *rows[:15], *rows[16:]]
        )
    elif "--pandas" in sys.argv:
        new_rows = [(row[0] if IS_CONTROL else float(row[0]), *row[1:]) for row in rows]
        new_rows.append(("", "lon", "mil", 400, 2, "Colt"))
    else:
        new_rows = [*rows, (5001 if IS_CONTROL else 1007, "lon", "mil", 400, 2, "Colt")]
    import_scenario(cluster, "scenario", rows)
    cluster.start_cluster(has_own_directories=False, cycle_s=10)
    cluster.require_success("drain", "cluster", "--link=id:1007")  # from fra to par
    import_scenario(cluster, "recent", new_rows)
    cluster.require_success("provision", "recent", "next", "--from=cluster")
    if cluster.run_command("migrate", "prepare", "cluster", "--to=next").returncode == 0:
        cluster.run_step("commit", "next")
        cluster.run_step("finish", "next")
    time.sleep(5)
    load_gbps = measure_bundle_load(cluster, "fra", "par")
    return load_gbps > 1, "no traffic between fra and par", f"{load_gbps:.0f} Gbps"


run_reproduction(run_test, CircuitCluster)
