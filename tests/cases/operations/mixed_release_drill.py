"""Migrate and run overlapping commands while every second node runs the previous release.

Usage: mixed_release_drill.py OLD_GELTRUN

The exit status is 1 if a command fails, a policer drops traffic, or the policers of an upgraded
router exceed a link.
"""

import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness.circuit_cluster import SITES, CircuitCluster
from harness.workspace import run_reproduction


def run_test(cluster):
    def sample_routers():
        while not is_done.wait(0.05):
            for site, state in cluster.read_router_states().items():
                if state.policer_drop_gbps.any():
                    violations.add(f"router-{site} drops traffic")
                is_upgraded = f"router-{site}" not in old_nodes
                if is_upgraded and state.policer_share.sum(axis=0).max() > 1 + 1e-6:
                    violations.add(f"the policers of router-{site} exceed a link")

    new_geltrun, cluster.workspace.program = cluster.workspace.program, sys.argv[1]
    cluster.configure_cluster(options=["--shares=static"])
    old_nodes, violations, is_done = cluster.nodes[::2], set(), threading.Event()
    for node in cluster.nodes:
        cluster.workspace.program = sys.argv[1] if node in old_nodes else new_geltrun
        cluster.copy_directory(node)
        cluster.start_node(node)
    cluster.workspace.program = new_geltrun
    cluster.wait_for_plans()
    rates_gbps = {(a, b): 10.0 + 4 * SITES.index(a) for a in SITES for b in SITES if a != b}
    cluster.provision_next("new", rates_gbps=rates_gbps)
    threading.Thread(target=sample_routers, daemon=True).start()
    cluster.run_step("prepare", "new", "--force")
    cluster.run_step("commit", "new", "--slice=0")
    time.sleep(5)
    cluster.run_migration("first", "--force")
    cluster.run_migration("new", "--force")
    processes = [
        cluster.start_command("circuit", "resize", "cluster", name, "--capacity-gbps=500")
        for name in ("FRA-PAR", "LON-PAR")
    ]
    exit_statuses = [cluster.finish_command(each).returncode for each in processes]
    is_done.set()
    return (
        bool(violations) or any(exit_statuses),
        "no violation, and the overlapping commands exit with 0",
        f"violations {sorted(violations)}, and they exit with {exit_statuses}",
    )


if __name__ == "__main__":
    run_reproduction(run_test, CircuitCluster)
