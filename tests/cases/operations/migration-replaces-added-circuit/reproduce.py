"""A migration must not give an added circuit's row and drain to another circuit (O33, O39)."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import LINKS, CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction


def run_test(cluster):
    cluster.start_cluster(cycle_s=10)
    planned_link, added_link = ("PAR-MIL-3", "par", "mil", 400), ("PAR-MIL-2", "par", "mil", 400)
    if not IS_CONTROL:
        cluster.provision_next("new", links=[*LINKS, planned_link])
    cluster.add_circuit(*added_link[:3])
    cluster.require_success("drain", "cluster", "--link=PAR-MIL-2")
    if IS_CONTROL:
        cluster.provision_next("new", links=[*LINKS, planned_link, added_link])
    if cluster.run_command("migrate", "prepare", "cluster", "--to=new").returncode != 2:
        cluster.run_migration("new")
    topology = cluster.read_active_network().topology
    drained_ids = [topology.get_link_name(link) for link in cluster.read_intent().drained_links]
    added_ids = [topology.get_link_name(link) for link in range(len(LINKS), topology.link_count)]
    return (
        drained_ids != ["PAR-MIL-2"],
        "PAR-MIL-2 exists and is the only drained circuit",
        f"the added circuits are {added_ids}, and the drained ones {drained_ids}",
    )


run_reproduction(run_test, CircuitCluster)
