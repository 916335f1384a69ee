"""The rate limits of a slice must fit its share while its routers restart in turn (C7)."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction, wait_until
from operations.rolling_upgrade import collect_logs, has_plans, restart_node, start_demo

DURATION_S = 240


def run_test(cluster):
    start_demo(cluster)
    cluster.require_success("shares", "cluster", "static")
    end_s, restart_count = time.monotonic() + DURATION_S, 0
    while time.monotonic() < end_s:
        if not IS_CONTROL:
            restart_node(cluster, f"router-{restart_count % cluster.site_count}")
            restart_count += 1
        time.sleep(3)
        wait_until(lambda: has_plans(cluster), 60)
    time.sleep(5)
    collect_logs(cluster)
    lines = cluster.run_command("verify", "cluster", is_quiet=True).stdout.splitlines()
    verdict = next(line for line in lines if line.startswith("overload"))
    return "violated" in verdict, "overload held", f"after {restart_count} restarts: {verdict}"


run_reproduction(run_test, CircuitCluster)
