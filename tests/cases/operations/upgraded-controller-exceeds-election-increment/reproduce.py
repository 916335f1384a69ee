"""An upgraded controller must program routers of 0.5.0, also in a cluster of 1.2 million cycles."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.workspace import GELTRUN, IS_CONTROL, run_reproduction

RELEASE_COMMIT = "2586a361"
NEW_GELTRUN = GELTRUN
CYCLE_S = 10


def write_launcher(path, prefix, executable):
    path.write_text(f'#!/bin/sh\nexec {prefix} {executable} "$@"\n')
    path.chmod(0o755)
    return str(path)


def run_test(cluster):
    old_geltrun = cluster.workspace.extract_release(RELEASE_COMMIT, "0.5.0")
    age_s = CYCLE_S * (1_000_000 if IS_CONTROL else 1_200_000)
    cluster.workspace.program = write_launcher(
        cluster.root / "past", f"faketime -f -{age_s}", old_geltrun
    )
    cluster.has_own_directories = False
    cluster.configure_cluster(cycle_s=CYCLE_S)
    for node in cluster.nodes:  # An old replayer might first replay every past cycle.
        cluster.workspace.program = NEW_GELTRUN if node.startswith("replayer") else old_geltrun
        cluster.start_node(node)
    cluster.wait_for_plans()
    cluster.workspace.program = NEW_GELTRUN
    cluster.require_success("shares", "cluster", "static")
    cluster.kill_node("controller-0")
    cluster.start_node("controller-0")
    time.sleep(6 * CYCLE_S)
    kinds = [str(state.status.kind) for state in cluster.read_router_states().values()]
    print(cluster.read_output("controller-0")[-600:])
    return (
        not set(kinds) <= {"plan", "repair"},
        "every router is on a plan 6 cycles after the controller's upgrade",
        f"the routers are on {kinds}",
    )


run_reproduction(run_test, CircuitCluster)
