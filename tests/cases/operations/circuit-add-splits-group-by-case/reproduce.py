"""`circuit add --srlg` must read a group's name as `import` does, which ignores its case.

With --control the command spells the group as the deployment does.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction
from tools.group_scenario import measure_bundle_load, write_group_scenario


def run_test(cluster):
    write_group_scenario(cluster.root / "scenario", {"FRA-PAR": "rhine-duct"})
    cluster.start_cluster(has_own_directories=False, cycle_s=10)
    group = "rhine-duct" if IS_CONTROL else "Rhine-Duct"
    options = "--capacity-gbps=400", "--latency-ms=1", f"--srlg={group}"
    result = cluster.require_success("circuit", "add", "cluster", "LON-MIL", "lon", "mil", *options)
    cluster.require_success("drain", "cluster", "--group=rhine-duct")
    time.sleep(5)
    load_gbps = measure_bundle_load(cluster, "lon", "mil")
    has_bug = load_gbps > 1 and "rhine-duct" not in result.stdout
    return has_bug, "no traffic on LON-MIL, or a warning", f"{load_gbps:.0f} Gbps"


run_reproduction(run_test, CircuitCluster)
