"""B2, O40: a site that is added again in another slice must get that slice's plans.

Its router was stopped for going back, and has been started again, as by a reboot of its machine.
With --control it starts only after the second commit.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import LINKS, SITES, CircuitCluster
from harness.workspace import IS_CONTROL, HarnessError, run_reproduction, wait_until

ADDED_SITE, ADDED_ROUTER = len(SITES), f"router-{len(SITES)}"


def add_site(cluster, slice_index):
    """Return whether its router gets a plan of the slice."""
    name = f"added-{slice_index}"
    neighbour = cluster.read_active_network().find_slice_routers(slice_index)[0]
    links = [*LINKS, (name, "vie", SITES[neighbour], 400)]
    cluster.provision_next(name, sites=[*SITES, "vie"], links=links)
    inventory = cluster.write_inventory([*cluster.nodes, ADDED_ROUTER], "added.csv")
    cluster.run_step("prepare", name, f"--inventory={inventory}")
    cluster.run_step("commit", name)
    if ADDED_ROUTER not in cluster.processes:
        cluster.copy_directory(ADDED_ROUTER)
        cluster.start_node(ADDED_ROUTER)
    cluster.run_step("finish", name)

    def has_plan():
        states = cluster.read_router_states()
        own, other = (states[site].status for site in (ADDED_SITE, neighbour))
        return own.kind == "plan" and own.election_id == other.election_id

    return wait_until(has_plan, 40, 1)


def run_test(cluster):
    cluster.start_cluster(cycle_s=10)
    if not add_site(cluster, 0):
        raise HarnessError(f"{ADDED_ROUTER} has no plan after its first migration")
    cluster.kill_node(ADDED_ROUTER)
    cluster.run_migration("cluster/deployment")
    if not IS_CONTROL:
        cluster.start_node(ADDED_ROUTER)
    has_plan = add_site(cluster, 1)
    kind = cluster.read_router_states()[ADDED_SITE].status.kind
    return not has_plan, "the router gets a plan", f"after up to 4 cycles its state is {kind}"


run_reproduction(run_test, CircuitCluster)
