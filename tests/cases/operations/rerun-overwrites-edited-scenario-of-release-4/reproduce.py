"""A rerun must not overwrite an edited copy or an earlier input, also of 0.4.0 (O2)."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster, write_scenario
from harness.workspace import IS_CONTROL, run_reproduction

RELEASE_COMMIT = "9ade125"
EVENT = '\n[[events]]\nkind = "link_down"\nlink = 3\nstart_cycle = 1\n'


def run_test(cluster):
    new_geltrun = cluster.workspace.program
    if not IS_CONTROL:
        cluster.workspace.program = cluster.workspace.extract_release(RELEASE_COMMIT, "0.4.0")
    write_scenario(cluster.root / "other")
    cluster.require_success("generate", "demo", "output/scenario")
    path = cluster.root / "output/scenario/scenario.toml"
    path.write_text(path.read_text() + EVENT)
    cluster.require_success("simulate", "output/scenario", "--output=output", "--cycles=1")
    cluster.workspace.program = new_geltrun
    result = cluster.run_command("simulate", "other", "--output=output", "--cycles=1")
    is_lost = EVENT not in path.read_text()
    return (
        is_lost,
        "simulate exits with 2, and the edited scenario stays",
        f"it exits with {result.returncode}, and the scenario {'is gone' if is_lost else 'stays'}",
    )


run_reproduction(run_test, CircuitCluster)
