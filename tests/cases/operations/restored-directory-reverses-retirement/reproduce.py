"""`prepare` must refuse a deployment that predates a retirement, also in a restored directory.

With --control the operator's directory is not restored.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import LINKS, SITES, CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction

RETIRED_CIRCUIT = "FRA-PAR"


def run_test(cluster):
    cluster.start_cluster(cycle_s=10)
    backup_directory = shutil.copytree(cluster.directory, cluster.root / "backup")
    cluster.add_circuit("LON-MIL", "lon", "mil")
    rates_gbps = {(a, b): 25.0 for a in SITES for b in SITES if a != b}
    links = [*LINKS, ("LON-MIL", "lon", "mil", 400)]
    cluster.provision_next("next", links=links, rates_gbps=rates_gbps)
    cluster.require_success("circuit", "retire", "cluster", RETIRED_CIRCUIT)
    if not IS_CONTROL:
        shutil.rmtree(cluster.directory)
        backup_directory.rename(cluster.directory)
    status = cluster.run_command("migrate", "prepare", "cluster", "--to=next").returncode
    if status == 0:
        cluster.run_step("commit", "next")
        cluster.run_step("finish", "next")
    topology = cluster.read_active_network().topology
    capacity_gbps = topology.link_capacity_gbps[topology.get_link_index(RETIRED_CIRCUIT)]
    return (
        capacity_gbps > 0,
        f"prepare exits with 2, and {RETIRED_CIRCUIT} stays retired",
        f"prepare exited with {status}, and {RETIRED_CIRCUIT} has {capacity_gbps:.0f} Gbps",
    )


run_reproduction(run_test, CircuitCluster)
