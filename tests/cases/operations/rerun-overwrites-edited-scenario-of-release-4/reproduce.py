"""A rerun must not overwrite an edited copy or an earlier input, also of 0.4.0 (O2)."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parent.parent))
import harness
from harness import run_program, run_reproduction

RELEASE_COMMIT = "9ade125"
EVENT = '\n[[events]]\nkind = "link_down"\nlink = 3\nstart_cycle = 1\n'


def extract_release(directory):
    """Return an executable that runs the source of release 0.4.0."""
    directory.mkdir()
    checkout, archive = Path(__file__).parents[4], directory / "src.tar"
    run_program("git", "-C", checkout, "archive", "-o", archive, RELEASE_COMMIT, "src")
    run_program("tar", "-xf", archive, "-C", directory)
    program = directory / "geltrun"
    program.write_text(f'#!/bin/sh\nPYTHONPATH={directory}/src exec {harness.GELTRUN} "$@"\n')
    program.chmod(0o755)
    return str(program)


def run_test(cluster, is_control):
    new_geltrun = harness.GELTRUN
    if not is_control:
        harness.GELTRUN = extract_release(cluster.root / "release")
    harness.write_scenario(cluster.root / "other")
    cluster.require_success("generate", "demo", "output/scenario")
    path = cluster.root / "output/scenario/scenario.toml"
    path.write_text(path.read_text() + EVENT)
    cluster.require_success("simulate", "output/scenario", "--output=output", "--cycles=1")
    harness.GELTRUN = new_geltrun
    result = cluster.run_command("simulate", "other", "--output=output", "--cycles=1")
    is_lost = EVENT not in path.read_text()
    return (
        is_lost,
        "simulate exits with 2, and the edited scenario stays",
        f"it exits with {result.returncode}, and the scenario {'is gone' if is_lost else 'stays'}",
    )


run_reproduction(run_test)
