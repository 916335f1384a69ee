"""C87: a controller takes the time of a majority of its routers.

One of four routers has a wall clock that is 3.4 s ahead. It and the controller, whose wall clock is
right, start before the other routers. --control has no clock error.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.ring_cluster import RingCluster
from harness.workspace import IS_CONTROL, require_condition, run_reproduction

CLOCK_ERROR_S = 3.4
MAX_OFFSET_S = 1.0  # clock_error_s, and the threshold of GeltrunWallClockWrong
CONTROLLER = "controller-0"


def list_clock_steps(cluster, node):
    entries = cluster.read_log_entries(node, "corrected the clock")
    return [float(each["message"].split()[-2]) for each in entries]


def run_test(workspace):
    with RingCluster(
        workspace, cycle_s=30, site_count=4, slice_count=1, start_delay_s=35
    ) as cluster:
        cluster.start_node(CONTROLLER)
        if not IS_CONTROL:
            library_path = next(Path("/usr/lib").glob("*/faketime/libfaketime.so.1"))
            os.environ["LD_PRELOAD"] = str(library_path)
            os.environ.update(FAKETIME=f"{CLOCK_ERROR_S:+}", DONT_FAKE_MONOTONIC="1")
        cluster.start_node("router-0")
        os.environ.pop("LD_PRELOAD", None)
        require_condition(
            lambda: cluster.read_log_entries("router-0", "FenceAccepted"), 60, "the first fence"
        )
        time.sleep(2)
        for node in set(cluster.nodes) - cluster.processes.keys():
            cluster.start_node(node)
        require_condition(lambda: all(map(cluster.has_plan, range(4))), 90, "all hold a plan")
        cluster.sleep_until_cycle(1.2)
        for node in CONTROLLER, *cluster.routers:
            print(f"{node} stepped its clock by {list_clock_steps(cluster, node)} s")
        offset_s = sum(list_clock_steps(cluster, CONTROLLER))
        return abs(offset_s) > MAX_OFFSET_S, (
            f"expected: the controller's clock is within {MAX_OFFSET_S} s; "
            f"observed: it is {offset_s:+.2f} s off"
        )


run_reproduction(run_test)
