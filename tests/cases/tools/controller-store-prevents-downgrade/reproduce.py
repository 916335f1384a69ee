"""The upgrade guide's "Go back" works for a controller whose data directory this version created.

It moves the controller's store only if the guide says so, or with --control.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.workspace import CHECKOUT, IS_CONTROL, run_reproduction


def run_test(cluster):
    old_program = cluster.workspace.extract_release("76a24948", "0.6.0")
    guide = Path(CHECKOUT, "docs/guides/upgrade.md").read_text()
    moves_all_stores = IS_CONTROL or "each controller's `store.sqlite*`" in guide
    cluster.start_cluster()
    cluster.require_success("shares", "cluster", "static")
    cluster.workspace.program = old_program
    for node in [*cluster.routers, "controller-0"]:
        cluster.kill_node(node)
        if node.startswith("router") or moves_all_stores:
            for path in (cluster.get_node_directory(node) / "data" / node).glob("store.sqlite*"):
                path.unlink()
        cluster.start_node(node)
        time.sleep(4)
        cluster.wait_for_plans()
    time.sleep(15)
    statuses = cluster.list_exited_nodes()
    return (
        bool(statuses),
        "every node runs on 0.6.0",
        f"exit statuses {statuses}: {cluster.read_output('controller-0')[-200:] * bool(statuses)}",
    )


run_reproduction(run_test, CircuitCluster)
