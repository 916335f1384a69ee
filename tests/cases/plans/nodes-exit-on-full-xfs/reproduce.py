"""C32, C65: a node that has a store must start on a full disk. This script needs root and mkfs.xfs.

controller-0 and router-3 each have an XFS file system, which another file fills while they run.
Both are then restarted. With --control the file systems are not filled.
"""

import itertools
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.faults import fill_disk
from harness.ring_cluster import RingCluster
from harness.workspace import IS_CONTROL, measure_delay, run_reproduction

SITE = 3
CONTROLLER, ROUTER = "controller-0", f"router-{SITE}"


def run_test(workspace):
    with RingCluster(workspace, cycle_s=10) as cluster:
        mount_points = {node: cluster.mount_disk(node, "xfs", 300) for node in (CONTROLLER, ROUTER)}
        cluster.start_cluster()
        is_answering = {
            CONTROLLER: lambda: cluster.get_controller_state(CONTROLLER),
            ROUTER: lambda: cluster.get_state(SITE),
        }
        exit_statuses = {}
        for node, _ in itertools.product(mount_points, range(2)):
            if not IS_CONTROL:
                fill_disk(mount_points[node])
            cluster.kill_node(node, signal.SIGTERM)
            if not IS_CONTROL:
                fill_disk(mount_points[node])  # The program that fills the disk keeps writing.
            cluster.start_node(node)
            process = cluster.processes[node]
            measure_delay(lambda: process.poll() is not None or is_answering[node](), 20)  # noqa: B023
            if measure_delay(lambda: process.poll() is not None, 3) is not None:  # noqa: B023
                exit_statuses.setdefault(node, []).append(process.returncode)
                print(cluster.read_output(node).splitlines()[-1])
            print(node, sorted(path.name for path in cluster.get_data_directory(node).iterdir()))
        if CONTROLLER in exit_statuses:
            time.sleep(4 * cluster.cycle_s)
        cluster.print_states("end")
        return bool(exit_statuses), (
            f"expected: {CONTROLLER} and {ROUTER} start with their stores; observed: exit "
            f"statuses {exit_statuses}"
        )


run_reproduction(run_test)
