"""O11 and O30: a router that a migration has just added can be drained, or take over its site.

Cycles last 300 s. With --control the router is part of the first deployment. With --sibling the
command drains the site's other router.
"""

import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.site_cluster import SiteCluster, SiteScenario
from harness.workspace import IS_CONTROL, print_log, run_reproduction

ROUTERS = ["a1", "b1", "c1"]
LINKS = [("a1", "b1", 400, 2), ("b1", "c1", 400, 2), ("a1", "c1", 400, 2)]
ADDED_LINKS = [("a2", "a1", 400, 0.1), ("a2", "b1", 400, 2), ("a2", "c1", 400, 2)]
RATES_GBPS = {(source, target): 40.0 for source in "abc" for target in "abc" if source != target}
DRAIN_TIMEOUT_S = 60


def run_test(workspace):
    extended = SiteScenario([*ROUTERS, "a2"], LINKS + ADDED_LINKS, RATES_GBPS)
    first = extended if IS_CONTROL else SiteScenario(ROUTERS, LINKS, RATES_GBPS)
    cluster = SiteCluster(workspace, first)
    for node in "controller-0", "replayer-0":  # They run on a machine of their own.
        cluster.node_directories[node] = cluster.root / "machine"
    shutil.copytree(cluster.directory, cluster.root / "machine")
    cluster.start_cluster()
    if not IS_CONTROL:
        cluster.provision_next(extended)
        cluster.nodes.append("router-3")
        cluster.write_inventory(cluster.nodes, data_parent="nodes")
        cluster.run_command("migrate", "prepare", "--to=next", "--inventory=inventory.csv")
        cluster.run_command("migrate", "commit", "--to=next")
        cluster.start_node("router-3")
        time.sleep(3)
        cluster.run_command("migrate", "finish", "--to=next")
        cluster.load_network("next")
        cluster._channels.clear()
    router = "a1" if "--sibling" in sys.argv else "a2"
    words = "drain", f"--router={router}", f"--timeout={DRAIN_TIMEOUT_S}"
    status = cluster.run_command(*words, expected_statuses=(0, 3)).returncode
    cluster.measure_traffic(label="after the drain")
    entries = cluster.read_log_entries("controller-0", "planning of cycle")
    for entry in entries:
        print_log(entry["time"], entry["message"])
    return (
        bool(status or entries),
        "the drain succeeds, and no planning step fails",
        f"exit status {status}, and {len(entries)} failed planning steps",
    )


run_reproduction(run_test)
