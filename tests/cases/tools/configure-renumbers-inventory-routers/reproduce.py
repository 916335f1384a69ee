"""`router-N` of the inventory must be row N of the scenario that `configure` is given.

That scenario is a later export of the provisioned network, with its sites in another order.
With --control the order is the same.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import SITES, CircuitCluster, write_scenario
from harness.cluster import list_routers, list_slice_nodes
from harness.workspace import IS_CONTROL, require_condition, run_reproduction


def run_test(cluster):
    write_scenario(cluster.root / "earlier-export")
    cluster.require_success("provision", "earlier-export", "deployment")
    sites = SITES if IS_CONTROL else sorted(SITES)
    write_scenario(cluster.root / "scenario", sites=sites)
    cluster.nodes = [*list_slice_nodes(2), *list_routers(len(sites))]
    cluster.has_own_directories = False
    options = f"--inventory={cluster.write_inventory(cluster.nodes)}", "--start-delay=5"
    result = cluster.run_command(
        "configure", "scenario", "--deployment=deployment", "--output=cluster", *options
    )
    if result.returncode == 2:
        return False, "`configure` refuses the scenario"
    cluster.start_nodes()
    require_condition(lambda: len(cluster.read_router_states()) == len(sites), 60, "routers run", 1)
    time.sleep(1)
    nodes = {site: cluster.read_json("show", "cluster", "router", site)["node"] for site in sites}
    wrong_nodes = {
        site: nodes[site] for row, site in enumerate(sites) if nodes[site] != f"router-{row}"
    }
    return (
        bool(wrong_nodes) and "router-" not in result.stdout,
        f"router-0 to router-5 are {sites}, or a message names the other order",
        f"the output is {result.stdout!r}; at other machines: {wrong_nodes}",
    )


run_reproduction(run_test, CircuitCluster)
