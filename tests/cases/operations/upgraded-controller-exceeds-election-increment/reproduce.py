"""An upgraded controller must program routers of 0.4.0, also in a cluster of 1.2 million cycles."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parent.parent))
import harness
from harness import run_program, run_reproduction

RELEASE_COMMIT = "9ade125"
NEW_GELTRUN = harness.GELTRUN
CYCLE_S = 10


def write_launcher(path, prefix, executable):
    path.write_text(f'#!/bin/sh\nexec {prefix} {executable} "$@"\n')
    path.chmod(0o755)
    return str(path)


def install_release(root):
    """Return an executable that runs the source of release 0.4.0."""
    checkout, archive = Path(__file__).absolute().parents[4], root / "release.tar"
    run_program("git", "-C", checkout, "archive", "-o", archive, RELEASE_COMMIT, "src")
    run_program("tar", "-xf", archive, "-C", root)
    return write_launcher(root / "geltrun-0.4.0", f"env PYTHONPATH={root}/src", NEW_GELTRUN)


def run_test(cluster, is_control):
    old_geltrun = install_release(cluster.root)
    age_s = CYCLE_S * (1_000_000 if is_control else 1_200_000)
    harness.GELTRUN = write_launcher(cluster.root / "past", f"faketime -f -{age_s}", old_geltrun)
    cluster.has_own_directories = False
    cluster.configure_cluster(cycle_s=CYCLE_S, slice_count=1)
    for node in cluster.nodes:  # A replayer of 0.4.0 would first replay every past cycle.
        harness.GELTRUN = NEW_GELTRUN if node.startswith("replayer") else old_geltrun
        cluster.start_node(node)
    cluster.wait_for_plans()
    harness.GELTRUN = NEW_GELTRUN
    cluster.require_success("shares", "cluster", "static")
    cluster.kill_node("controller-0")
    cluster.start_node("controller-0")
    time.sleep(6 * CYCLE_S)
    kinds = [str(state.status.kind) for state in cluster.read_router_states().values()]
    print(cluster.read_node_output("controller-0")[-600:])
    return (
        not set(kinds) <= {"plan", "repair"},
        "every router is on a plan 6 cycles after the controller's upgrade",
        f"the routers are on {kinds}",
    )


run_reproduction(run_test)
