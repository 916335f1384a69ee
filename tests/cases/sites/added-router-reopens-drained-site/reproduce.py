"""A drained site carries transit traffic again after a migration has added a router to it.

`prepare` needs --force, for a reason that does not mention the drain. --control repeats
`drain --site` after `prepare`.
"""

import sys
import time
from dataclasses import replace
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.site_cluster import SiteCluster, SiteScenario
from harness.workspace import IS_CONTROL, HarnessError, run_reproduction

LINKS = [("a", "x1", 400, 1), ("x1", "d", 400, 1), ("a", "y", 400, 10), ("y", "d", 400, 10)]
ADDED_LINKS = [("a", "x2", 400, 1), ("x2", "d", 400, 1), ("x1", "x2", 400, 0.1)]
SCENARIO = SiteScenario(["a", "x1", "y", "d"], LINKS, {("a", "d"): 80})


def measure_transit(cluster):
    """Site x has no traffic of its own."""
    loads_gbps = cluster.compute_arc_loads(cluster.read_named_states())
    return sum(loads_gbps.get((router, "d"), 0.0) for router in ("x1", "x2"))


def reproduce_bug(workspace):
    with SiteCluster(workspace, SCENARIO) as cluster:
        cluster.start_cluster()
        cluster.run_command("drain", "--site=x")
        if measure_transit(cluster):
            raise HarnessError("site x carries transit traffic right after its drain")
        routers, links = [*SCENARIO.routers, "x2"], LINKS + ADDED_LINKS
        cluster.provision_next(replace(SCENARIO, routers=routers, links=links))
        inventory = cluster.write_inventory([*cluster.nodes, "router-4"], "next.csv", "nodes")
        words = "migrate", "prepare", "--to=next", f"--inventory={inventory}"
        if cluster.run_command(*words, expected_statuses=(0, 2)).returncode:
            cluster.run_command(*words, "--force")
        if IS_CONTROL:
            cluster.run_command("drain", "--site=x")
        cluster.run_command("migrate", "commit", "--to=next")
        cluster.load_network("next")
        cluster.nodes.append("router-4")
        cluster.start_node("router-4")
        cluster.wait_for_kind("plan", 60)
        cluster.run_command("migrate", "finish", "--to=next")
        time.sleep(10)
        transit_gbps = measure_transit(cluster)
        lines = cluster.run_geltrun("status", "cluster").stdout.splitlines()
        drains = [" ".join(line.split()) for line in lines if line.startswith("drained")]
        cluster.require_running_nodes()
    return (
        transit_gbps > 0,
        "no transit traffic at site x, which nobody has undrained",
        f"{transit_gbps:.1f} Gbps; status: {drains}",
    )


run_reproduction(reproduce_bug)
