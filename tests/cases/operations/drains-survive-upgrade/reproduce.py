"""The drains that 0.6.0 has stored stay in force during and after an upgrade, and a downgrade."""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import LINKS, SITES, CircuitCluster, write_scenario
from harness.scenario_files import list_site_pairs, write_table
from harness.workspace import GELTRUN, run_reproduction

GROUPS = {"AMS-LON": "channel", "FRA-PAR": "channel", "AMS-FRA-2": "rhine"}


def list_violations(cluster, step, expected_names):
    """Only drained links are in the bundles ams-lon and fra-par."""
    topology, intent = cluster.read_active_network().topology, cluster.read_intent()
    names = set(map(topology.get_link_name, intent.drained_links))
    violations = [f"{step}: {sorted(names)} are drained"] if names != expected_names else []
    if intent.drained_sites != {SITES.index("osl")}:
        violations.append(f"{step}: the drained routers are {set(intent.drained_sites)}")
    bundles = {topology.link_bundle[topology.get_link_index(e)] for e in names - {"AMS-FRA-2"}}
    for router, state in cluster.read_router_states().items():
        policies = state.policies
        arcs = policies.paths.select_paths(policies.compute_path_flow(state.offered_gbps) > 0).arc
        if bundles.intersection(arcs // 2):
            violations.append(f"{step}: router-{router} uses a drained link")
    return violations


def restart_node(cluster, node):
    cluster.kill_node(node, signal.SIGTERM)
    cluster.start_node(node)
    cluster.wait_for_plans()


def run_test(cluster):
    workspace, rates_gbps = cluster.workspace, dict.fromkeys(list_site_pairs(SITES), 5.0)
    directory = write_scenario(cluster.root / "scenario", rates_gbps=rates_gbps)
    links = [*LINKS, ("FRA-LON", "fra", "lon", 400)]
    header = "circuit_id,source,target,capacity_gbps,latency_ms,srlg"
    write_table(directory / "links.csv", header, [(*e, 2, GROUPS.get(e[0], "")) for e in links])
    old_program = workspace.program = workspace.extract_release("76a24948", "0.6.0")
    cluster.start_cluster(cycle_s=10, options=["--shares=static"])
    for option in "--link=FRA-PAR", "--group=channel", "--site=osl":
        cluster.require_success("drain", "cluster", option, "--force")
    workspace.program, expected, violations = GELTRUN, {"AMS-LON", "FRA-PAR"}, []
    for node in cluster.nodes:
        if node == "router-3":
            cluster.require_success("drain", "cluster", "--group=rhine", "--force")
            options = "--capacity-gbps=400", "--latency-ms=1", "--srlg=channel", "--force"
            cluster.require_success("circuit", "add", "cluster", "NEW", "ams", "lon", *options)
            expected |= {"AMS-FRA-2", "NEW"}
        restart_node(cluster, node)
        violations += list_violations(cluster, f"after the upgrade of {node}", expected)
    cluster.require_success("undrain", "cluster", "--group=channel")
    violations += list_violations(cluster, "after the undrain", {"FRA-PAR", "AMS-FRA-2"})
    cluster.kill_node("router-1", signal.SIGTERM)
    for path in list(cluster.get_node_directory("router-1").rglob("store.sqlite*")):
        path.unlink()
    workspace.program = old_program
    cluster.start_node("router-1")
    cluster.wait_for_plans()
    violations += list_violations(cluster, "after going back", {"FRA-PAR", "AMS-FRA-2"})
    return bool(violations), "every drain stays in force", violations or "it does"


run_reproduction(run_test, CircuitCluster)
