"""`provision --from` in a second operator's directory must keep the segment depth in force.

That operator runs a command during the first one's migration, and another after it.
With --control only the second of these runs.
"""

import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction


def run_test(cluster):
    cluster.start_cluster(provision_options=["--max-segment-depth=12"])
    shutil.copytree(cluster.directory, cluster.root / "second")
    options = "--from=cluster", "--max-segment-depth=5"
    cluster.require_success("provision", "scenario", "shallow", *options)
    cluster.run_step("prepare", "shallow")
    if not IS_CONTROL:
        cluster.require_success("drain", "second", "--link=FRA-PAR", "--dry-run")
    for step in "commit", "finish":
        cluster.run_step(step, "shallow")
    cluster.require_success("drain", "second", "--link=FRA-PAR", "--dry-run")
    cluster.require_success("migrate", "status", "second")
    cluster.require_success(
        "provision", "scenario", "next", "--from=second", "--training-samples=8"
    )
    cluster.directory = cluster.root / "second"
    for step in "prepare", "commit":
        if cluster.run_command("migrate", step, "second", "--to=next").returncode:
            return True, "`migrate` accepts the new deployment", f"{step} does not"
    time.sleep(1)
    depth = cluster.read_active_network().max_segment_depth
    return depth != 5, "the routers keep the segment depth of 5", f"they have {depth}"


run_reproduction(run_test, CircuitCluster)
