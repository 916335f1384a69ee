"""A circuit that is added to a drained shared-risk group must carry no traffic.

With --control the group's drain is repeated after `circuit add`.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction
from tools.group_scenario import measure_bundle_load, write_group_scenario


def run_test(cluster):
    write_group_scenario(cluster.root / "scenario", {"FRA-PAR": "duct"})
    cluster.start_cluster()
    cluster.require_success("drain", "cluster", "--group=duct")
    options = "--capacity-gbps=400", "--latency-ms=1", "--srlg=duct"
    result = cluster.run_command("circuit", "add", "cluster", "LON-MIL", "lon", "mil", *options)
    if result.returncode == 2:
        return False, "`circuit add` is refused"
    if IS_CONTROL:
        cluster.require_success("drain", "cluster", "--group=duct")
    time.sleep(8)
    load_gbps = measure_bundle_load(cluster, "lon", "mil")
    groups = cluster.read_json("status", "cluster")["drained_groups"]
    return (
        load_gbps > 0.01,
        "no traffic in the group duct, which nobody has undrained",
        f"LON-MIL carries {load_gbps:.1f} Gbps; drained_groups is {groups}",
    )


run_reproduction(run_test, CircuitCluster)
