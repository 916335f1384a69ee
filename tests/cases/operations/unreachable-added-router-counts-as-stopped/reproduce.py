"""Going back must be refused while the added router runs with live links (O37)."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import LINKS, SITES, CircuitCluster
from harness.workspace import IS_CONTROL, HarnessError, run_reproduction


def run_test(cluster):
    cluster.start_cluster(has_own_directories=False, options=["--shares=static"])
    links = [*LINKS, ("ROM-MIL", "rom", "mil", 400), ("ROM-PAR", "rom", "par", 400)]
    cluster.provision_next("new", sites=[*SITES, "rom"], links=links)
    inventory = cluster.write_inventory([*cluster.nodes, "router-6"])
    cluster.run_step("prepare", "new", f"--inventory={inventory}")
    cluster.run_step("commit", "new")
    cluster.start_node("router-6")
    time.sleep(5)
    cluster.run_step("finish", "new")
    cluster.run_step("prepare", "first", "--force")
    directory = cluster.copy_with_unreachable_nodes([] if IS_CONTROL else ["router-6"])
    result = cluster.run_command("migrate", "commit", directory, "--to=first", "--timeout=20")
    if 6 not in cluster.read_router_states():
        raise HarnessError("router-6 does not respond")
    return (
        result.returncode == 0,
        "commit fails while router-6 runs",
        f"it exits with {result.returncode}",
    )


run_reproduction(run_test, CircuitCluster)
