"""`prepare` must refuse a deployment that lacks a later resize, also after two `provision --from`.

With --control the migration's target is the deployment that was provisioned from the cluster.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import LINKS, SITES, CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction

CIRCUIT = "FRA-PAR"


def run_test(cluster):
    cluster.start_cluster(has_own_directories=False, cycle_s=10)
    cluster.require_success("circuit", "resize", "cluster", CIRCUIT, "--capacity-gbps=800")
    links = [(*each[:3], 800 if each[0] == CIRCUIT else 400) for each in LINKS]
    rates_gbps = {(a, b): 25.0 for a in SITES for b in SITES if a != b}
    cluster.provision_next("draft", links=links, rates_gbps=rates_gbps)
    options = "--from=draft", "--train-for=failures"
    cluster.require_success("provision", "draft-scenario", "final", *options)
    cluster.require_success("circuit", "resize", "cluster", CIRCUIT, "--capacity-gbps=400")
    target = "draft" if IS_CONTROL else "final"
    status = cluster.run_command("migrate", "prepare", "cluster", f"--to={target}").returncode
    if status == 0:
        cluster.run_step("commit", target)
        cluster.run_step("finish", target)
    topology = cluster.read_active_network().topology
    capacity_gbps = topology.link_capacity_gbps[topology.get_link_index(CIRCUIT)]
    return (
        capacity_gbps != 400,
        f"prepare exits with 2, and {CIRCUIT} keeps 400 Gbps",
        f"prepare exited with {status}, and {CIRCUIT} has {capacity_gbps:.0f} Gbps",
    )


run_reproduction(run_test, CircuitCluster)
