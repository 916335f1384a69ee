"""C67, C84: routers whose wall clocks are all right must confirm that time and get plans.

The cluster runs with every wall clock an hour ahead. Then the clocks are set, and all nodes are
stopped together and started, as docs/design/time.md describes. --control has no clock error.
"""

import os
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.cluster import sum_rate_limits
from harness.ring_cluster import RingCluster
from harness.workspace import IS_CONTROL, measure_delay, run_reproduction

TIMEOUT_S = 90


def run_test(workspace):
    with RingCluster(workspace, site_count=6) as cluster:
        sites = range(cluster.site_count)
        os.environ["LD_PRELOAD"] = str(next(Path("/usr/lib").glob("*/faketime/libfaketime.so.1")))
        os.environ.update(FAKETIME="+0" if IS_CONTROL else "+3600", DONT_FAKE_MONOTONIC="1")
        cluster.sleep_until_cycle(0)
        cluster.start_cluster()
        cluster.print_states("before the restart")
        del os.environ["LD_PRELOAD"]
        for node in cluster.nodes:
            cluster.kill_node(node, signal.SIGTERM)
        for node in cluster.nodes:
            cluster.start_node(node)
        duration_s = measure_delay(lambda: all(map(cluster.has_plan, sites)), TIMEOUT_S, 0.5)
        states = cluster.print_states("after the restart")
        admitting_count = sum(sum_rate_limits(state) > 0 for state in states)
        return duration_s is None, (
            f"expected: {len(sites)} routers admit traffic within {TIMEOUT_S} s; "
            f"observed: {admitting_count}"
        )


run_reproduction(run_test)
