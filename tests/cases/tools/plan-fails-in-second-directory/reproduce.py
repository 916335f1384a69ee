"""F27: `plan CLUSTER` starts from the cluster's deployment, also in a second operator's directory.

With --control, `migrate status` first updates that directory.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction


def run_test(cluster):
    cluster.start_cluster()
    shutil.copytree(cluster.directory, cluster.root / "second")
    cluster.add_circuit("LON-MIL", "lon", "mil")
    cluster.require_success("status", "second")
    if IS_CONTROL:
        cluster.require_success("migrate", "status", "second")
    result = cluster.run_command("plan", "second")
    return (
        result.returncode != 0,
        "a plan of the deployment in force",
        f"exit status {result.returncode}: {result.stdout[-200:]}",
    )


run_reproduction(run_test, CircuitCluster)
