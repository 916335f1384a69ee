"""A circuit that gains an ID must keep its row and its drain (O39, O18)."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import LINKS, CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction


def build_links(first_id, second_id):
    return [(first_id, "ams", "fra", 400), (second_id, "ams", "fra", 100), *LINKS[2:]]


def run_test(cluster):
    cluster.start_cluster(cycle_s=10, links=build_links("", ""))
    cluster.require_success("drain", "cluster", "--link=0")
    cluster.provision_next("new", links=build_links("AMS-FRA-1", "AMS-FRA-2" * IS_CONTROL))
    cluster.run_migration("new")
    topology = cluster.read_active_network().topology
    drained_links = sorted(cluster.read_intent().drained_links)
    drained_gbps = topology.link_capacity_gbps[drained_links].tolist()
    row = topology.get_link_index("AMS-FRA-1")
    return (
        (row, drained_gbps) != (0, [400]),
        "AMS-FRA-1 is row 0, and the drained circuit has 400 Gbps",
        f"AMS-FRA-1 is row {row}, and the drained rows {drained_links} have {drained_gbps} Gbps",
    )


run_reproduction(run_test, CircuitCluster)
