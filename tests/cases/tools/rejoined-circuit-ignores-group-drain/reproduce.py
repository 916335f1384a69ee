"""A circuit that joins a drained group is drained, also if it has been a member before.

The circuit leaves the drained group, is undrained, and joins it again.
With --control it is not a member when the group is drained.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction
from tools.group_scenario import measure_bundle_load, write_group_scenario

OTHER_MEMBERS = {"AMS-FRA-2": "duct"}
ALL_MEMBERS = OTHER_MEMBERS | {"FRA-PAR": "duct"}


def run_test(cluster):
    def migrate_groups(name, groups):
        write_group_scenario(cluster.root / f"{name}-export", groups)
        options = "--from=cluster", "--training-samples=8"
        cluster.require_success("provision", f"{name}-export", name, *options)
        cluster.run_migration(name)

    write_group_scenario(cluster.root / "scenario", OTHER_MEMBERS if IS_CONTROL else ALL_MEMBERS)
    cluster.start_cluster()
    cluster.require_success("drain", "cluster", "--group=duct")
    if not IS_CONTROL:
        migrate_groups("left", OTHER_MEMBERS)
    cluster.require_success("undrain", "cluster", "--link=FRA-PAR")
    migrate_groups("joined", ALL_MEMBERS)
    time.sleep(10)
    status = cluster.read_json("status", "cluster")
    names = [link["name"] for link in status["unusable_links"] or ()]
    load_gbps = measure_bundle_load(cluster, "fra", "par")
    return (
        load_gbps > 1,
        "no traffic on FRA-PAR",
        f"{load_gbps:.0f} Gbps; drained links: {names}; groups: {status['drained_groups']}",
    )


run_reproduction(run_test, CircuitCluster)
