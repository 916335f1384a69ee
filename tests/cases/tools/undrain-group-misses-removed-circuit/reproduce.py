"""`undrain --group` ends the group's drain of a circuit that a cancelled migration had added.

The migration is repeated after the undrain. With --control the undrain precedes the cancellation.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import LINKS, CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction
from tools.group_scenario import write_group_scenario

GROUPS = {"FRA-PAR": "duct"}
ADDED_LINK = "LON-MIL", "lon", "mil", 400


def run_test(cluster):
    write_group_scenario(cluster.root / "scenario", GROUPS)
    cluster.start_cluster()
    cluster.require_success("drain", "cluster", "--group=duct")
    groups = GROUPS | {ADDED_LINK[0]: "duct"}
    write_group_scenario(cluster.root / "export", groups, [*LINKS, ADDED_LINK])
    cluster.require_success("provision", "export", "next", "--from=cluster", "--training-samples=8")
    cluster.run_step("prepare", "next")
    if IS_CONTROL:
        cluster.require_success("undrain", "cluster", "--group=duct")
    cluster.run_migration("first")
    if not IS_CONTROL:
        cluster.require_success("undrain", "cluster", "--group=duct")
    cluster.run_migration("next")
    time.sleep(2)
    status = cluster.read_json("status", "cluster")
    names = [link["name"] for link in status["unusable_links"] or ()]
    return (
        bool(names),
        "no drained link",
        f"drained links: {names}; groups: {status['drained_groups']}",
    )


run_reproduction(run_test, CircuitCluster)
