"""An added router must start after its slice's commit, by the documented steps (O40, C64)."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import LINKS, SITES, CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction, wait_until


def run_test(cluster):
    cluster.start_cluster()
    links = [*LINKS, ("ROM-MIL", "rom", "mil", 400), ("ROM-PAR", "rom", "par", 400)]
    cluster.provision_next("new", sites=[*SITES, "rom"], links=links)
    inventory = cluster.write_inventory([*cluster.nodes, "router-6"])
    prepare = "migrate", "prepare", "cluster", "--to", "new", "--inventory", inventory
    cluster.run_command(*prepare)  # It writes inventory.json, which the neighbours still lack.
    cluster.distribute_inventory()
    cluster.require_success(*prepare)
    cluster.copy_directory("router-6")  # The new machine gets the whole operator's directory.
    cluster.run_step("commit", "new")
    if IS_CONTROL:
        cluster.copy_directory("router-6")
    cluster.start_node("router-6")

    def has_plan():
        if "router-6" in cluster.list_exited_nodes():
            cluster.start_node("router-6")
        state = cluster.read_router_states().get(6)
        return bool(state and state.status.version)

    is_planned = wait_until(has_plan, 45, 3)
    last_lines = cluster.read_output("router-6").splitlines()[-1:]
    return (
        not is_planned,
        "router-6 starts after commit and gets a plan",
        f"has_plan={is_planned} after 45 s; its last output is "
        f"{[each[-90:] for each in last_lines]}",
    )


run_reproduction(run_test, CircuitCluster)
