"""A frozen slice must keep a plan across a migration that was not refused (O27, C18, C67)."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction


def run_test(cluster):
    cluster.start_cluster(cycle_s=10)
    for index in () if IS_CONTROL else (0, 1):
        cluster.require_success("freeze", "cluster", "--slice", index)
    cluster.require_success(
        "provision", "scenario", "new", "--from=cluster", "--max-segment-depth=3"
    )
    exit_statuses = [
        cluster.run_command("migrate", step, "cluster", "--to=new", "--timeout=20").returncode
        for step in ("prepare", "commit")
    ]
    time.sleep(50)  # A lease lasts up to 40 s.
    states = cluster.read_router_states()
    sites = [site for site, state in states.items() if state.status.kind != "plan"]
    return (
        bool(sites),
        "every router has a plan, whether the migration is refused or not",
        f"prepare and commit exit with {exit_statuses}, and routers {sites} have no plan",
    )


run_reproduction(run_test, CircuitCluster)
