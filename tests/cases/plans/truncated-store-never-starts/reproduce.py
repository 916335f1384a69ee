"""C61: a router whose store.sqlite is truncated must start, and admit traffic with its next plan.

The router is stopped, the last 512 bytes of its store are cut off, and it is started up to 3 times.
With --control the file is left intact.
"""

import os
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.ring_cluster import RingCluster
from harness.workspace import IS_CONTROL, measure_delay, run_reproduction

SITE = 3
ROUTER = f"router-{SITE}"
TRUNCATED_BYTES = 512
START_COUNT = 3


def run_test(workspace):
    with RingCluster(workspace, cycle_s=10) as cluster:
        cluster.start_cluster()
        cluster.kill_node(ROUTER, signal.SIGTERM)
        store_path = cluster.get_data_directory(ROUTER) / "store.sqlite"
        size = store_path.stat().st_size
        if not IS_CONTROL:
            os.truncate(store_path, size - TRUNCATED_BYTES)
        print(f"store.sqlite had {size} bytes, and has {store_path.stat().st_size}")
        exit_statuses = []
        for _ in range(START_COUNT):
            cluster.start_node(ROUTER)
            process = cluster.processes[ROUTER]
            measure_delay(lambda: process.poll() is not None or cluster.has_plan(SITE), 30)  # noqa: B023
            if process.poll() is None:
                break
            exit_statuses.append(process.returncode)
            print(cluster.read_output(ROUTER).splitlines()[-1])
        has_plan = cluster.has_plan(SITE)
        corrupt_names = [path.name for path in store_path.parent.glob("store.sqlite.corrupt-*")]
        return not has_plan, (
            f"expected: {ROUTER} starts and admits traffic by a plan; observed: admits traffic "
            f"{has_plan}, "
            f"exit statuses {exit_statuses}, corrupt copies {corrupt_names}"
        )


run_reproduction(run_test)
