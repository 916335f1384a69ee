"""`undrain --group` must end the drain of each link that `drain --group` has drained.

In between, a migration moves one link to another group. With --control it keeps the groups.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction
from tools.group_scenario import write_group_scenario

GROUPS = {"FRA-PAR": "duct", "AMS-FRA-2": "duct"}


def run_test(cluster):
    write_group_scenario(cluster.root / "scenario", GROUPS)
    cluster.start_cluster()
    cluster.require_success("drain", "cluster", "--group=duct")
    groups = GROUPS if IS_CONTROL else GROUPS | {"FRA-PAR": "bypass"}
    write_group_scenario(cluster.root / "export", groups)
    cluster.require_success("provision", "export", "next", "--from=cluster", "--training-samples=8")
    cluster.run_migration("next")
    output = cluster.require_success("undrain", "cluster", "--group=duct").stdout
    time.sleep(2)
    status = cluster.read_json("status", "cluster")
    names = [link["name"] for link in status["unusable_links"] or ()]
    return (
        any(name not in output for name in names),
        "no drained link, or a message that names it",
        f"the output is {output!r}; drained links: {names}; groups: {status['drained_groups']}",
    )


run_reproduction(run_test, CircuitCluster)
