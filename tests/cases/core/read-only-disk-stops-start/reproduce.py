"""B2: a router whose file system has become read-only must start, and resume its plan.

This script needs root, for a loop mount. With --control the file system stays writable.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.ring_cluster import RingCluster
from harness.workspace import IS_CONTROL, measure_delay, run_program, run_reproduction

SITE = 3
ROUTER = f"router-{SITE}"
START_TIMEOUT_S = 20


def run_test(workspace):
    with RingCluster(workspace, cycle_s=60) as cluster:
        mount_point = cluster.mount_disk(ROUTER)
        cluster.start_cluster()
        cluster.kill_node(ROUTER)
        if not IS_CONTROL:
            run_program("mount", "-o", "remount,ro", mount_point)
        cluster.start_node(ROUTER)
        process = cluster.processes[ROUTER]
        measure_delay(lambda: process.poll() is not None or cluster.has_plan(SITE), START_TIMEOUT_S)
        has_plan = cluster.has_plan(SITE)
        cluster.print_states("after the restart")
        print(cluster.read_output(ROUTER).splitlines()[-1])
        return not has_plan, (
            f"expected: {ROUTER} resumes its plan within {START_TIMEOUT_S} s; "
            f"observed: has_plan is {has_plan}, and its exit status is {process.poll()}"
        )


run_reproduction(run_test)
