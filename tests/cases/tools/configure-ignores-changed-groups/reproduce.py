"""`configure` must not silently ignore shared-risk groups that differ from the deployment's.

A circuit joins a group in links.csv between `provision` and `configure`. With --control it does so
before `provision`.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import SITES, CircuitCluster
from harness.cluster import list_routers, list_slice_nodes
from harness.workspace import IS_CONTROL, run_reproduction
from tools.group_scenario import measure_bundle_load, write_group_scenario

GROUPS = {"FRA-PAR": "duct", "AMS-LON": "duct"}


def run_test(cluster):
    write_group_scenario(cluster.root / "scenario", GROUPS if IS_CONTROL else {"FRA-PAR": "duct"})
    cluster.require_success("provision", "scenario", "deployment")
    write_group_scenario(cluster.root / "scenario", GROUPS)
    cluster.nodes, cluster.site_count = (
        [*list_slice_nodes(2), *list_routers(len(SITES))],
        len(SITES),
    )
    cluster.has_own_directories = False
    options = f"--inventory={cluster.write_inventory(cluster.nodes)}", "--start-delay=15"
    result = cluster.run_command(
        "configure", "scenario", "--deployment=deployment", "--output=cluster", *options
    )
    if result.returncode == 2 or "duct" in result.stdout:
        return False, "`configure` refuses the scenario, or names the group"
    cluster.start_nodes()
    cluster.wait_for_plans()
    cluster.require_success("drain", "cluster", "--group=duct")
    time.sleep(3)
    load_gbps = measure_bundle_load(cluster, "ams", "lon")
    return (
        load_gbps > 0.01,
        "no traffic on AMS-LON, which cluster/scenario/links.csv lists in the drained group",
        f"it carries {load_gbps:.1f} Gbps",
    )


run_reproduction(run_test, CircuitCluster)
