"""`migrate prepare --inventory` must not give an added router the address of a running one.

The export lists the added site cph second, and the inventory numbers its routers by the rows of
that scenario, as the deployment guide says. With --control, cph is the last row.
"""

import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import LINKS, SITES, CircuitCluster
from harness.cluster import list_slice_nodes
from harness.workspace import IS_CONTROL, run_reproduction


def run_test(cluster):
    cluster.start_cluster()
    sites = [*SITES, "cph"] if IS_CONTROL else [SITES[0], "cph", *SITES[1:]]
    links = [*LINKS, ("CPH-AMS", "cph", "ams", 400), ("CPH-OSL", "cph", "osl", 400)]
    output = cluster.provision_next("next", sites=sites, links=links).stdout
    ports = {site: cluster.ports[f"router-{row}"] for row, site in enumerate(SITES)}
    ports["cph"] = cluster.workspace.allocate_port()
    rows = [
        (node, "127.0.0.1", cluster.ports[node], f"data/{node}") for node in list_slice_nodes(2)
    ]
    for row, site in enumerate(sites):
        directory = f"data/router-{[*SITES, 'cph'].index(site)}"
        rows.append((f"router-{row}", "127.0.0.1", ports[site], directory))
    inventory = cluster.workspace.write_csv("next.csv", "node,host,port,data_directory", rows)
    result = cluster.run_command(
        "migrate", "prepare", "cluster", "--to=next", f"--inventory={inventory}"
    )
    if result.returncode == 2:
        return False, "`prepare` refuses the inventory"
    cluster.run_step("commit", "next")
    cluster.copy_directory("router-6")
    process = cluster.start_node("router-6")
    time.sleep(10)
    entries = json.loads((cluster.directory / "inventory.json").read_text())["entries"]
    owners = [node for node, entry in entries.items() if entry == entries["router-6"]]
    return (
        len(owners) > 1,
        "a refusal, or router-6 has the address of cph",
        f"{owners} have one address; `provision` names router-6: {'router-6' in output}; "
        f"its exit status is {process.poll()}: {cluster.read_output('router-6')[-100:]!r}",
    )


run_reproduction(run_test, CircuitCluster)
