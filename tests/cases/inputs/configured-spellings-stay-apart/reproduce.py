"""A group that configure reports as merged must be drained whole. --control provisions anew."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import LINKS, CircuitCluster, write_scenario
from harness.cluster import list_routers, list_slice_nodes
from harness.scenario_files import write_table
from harness.workspace import GELTRUN, IS_CONTROL, run_reproduction

GROUPS = {2: "DUCT", 3: "duct"}  # by link index


def run_test(cluster):
    directory = write_scenario(cluster.root / "scenario")
    rows = [(*link, 2, GROUPS.get(index, "")) for index, link in enumerate(LINKS)]
    header = "circuit_id,source,target,capacity_gbps,latency_ms,srlg"
    write_table(directory / "links.csv", header, rows)
    program = GELTRUN if IS_CONTROL else cluster.workspace.extract_release("76a24948", "0.6.0")
    cluster.run_geltrun("provision", "scenario", "deployment", "--workers=1", program=program)
    cluster.has_own_directories, cluster.site_count = False, 6
    cluster.nodes = list_slice_nodes(2) + list_routers(6)
    cluster.write_inventory(cluster.nodes)
    options = "--deployment=deployment", "--inventory=inventory.csv", "--output=cluster"
    if cluster.run_command("configure", "scenario", *options, "--start-delay=10").returncode == 2:
        return False, "configure refuses the deployment"
    cluster.start_nodes()
    cluster.wait_for_plans()
    cluster.require_success("drain", "cluster", "--group", "DUCT")
    time.sleep(2)
    cluster.run_command("status", "cluster")
    links = sorted(cluster.read_json("status", "cluster")["drained_links"])
    return links != sorted(GROUPS), f"links {sorted(GROUPS)} are drained", links


run_reproduction(run_test, CircuitCluster)
