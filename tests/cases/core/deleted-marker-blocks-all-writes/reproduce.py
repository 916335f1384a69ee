"""C67, C70: a router with a healthy disk gets plans while its controller runs.

The manual tells the operator to delete ``store.sqlite-marker-*`` after restoring a disk image.
Here the router already runs by then, as on a machine that starts it at boot.
--control stops the router before the deletion, and then starts it.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.cluster import format_state
from harness.ring_cluster import RingCluster
from harness.workspace import IS_CONTROL, run_reproduction

SITE = 3
CYCLE_COUNT = 7


def run_test(workspace):
    with RingCluster(workspace, site_count=4) as cluster:
        node = f"router-{SITE}"
        cluster.start_cluster()
        cluster.sleep_until_cycle(deletion_cycle := int(cluster.get_cycle()) + 1.5)
        if IS_CONTROL:
            cluster.kill_node(node)
        for path in cluster.get_data_directory(node).glob("store.sqlite-marker-*"):
            path.unlink()
        if IS_CONTROL:
            cluster.start_node(node)
        for index in range(1, CYCLE_COUNT + 1):
            cluster.sleep_until_cycle(deletion_cycle + index)
            state = cluster.print_states()[SITE]
        errors = cluster.read_log_entries(node, "cannot write store")
        print(f"{len(errors)} failed writes", *(entry["message"] for entry in errors[-1:]))
        return not cluster.has_plan(SITE), (
            f"expected: {node} has a plan {CYCLE_COUNT} cycles after the deletion; "
            f"observed: {format_state(state)}"
        )


run_reproduction(run_test)
