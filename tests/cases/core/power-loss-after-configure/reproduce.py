"""B2, C14: an acknowledged plan must survive a power loss soon after ``configure``.

This needs root. The cluster directory is on a loop mount, which is shut down without a flush.
--xfs replaces ext4. With --control the file system is synced after ``configure``.
--copy starts the nodes in a copy of the directory, as on another machine.
"""

import fcntl
import os
import struct
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.ring_cluster import RingCluster
from harness.workspace import GELTRUN, IS_CONTROL, measure_delay, run_program, run_reproduction

FS_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


def run_test(workspace):
    with RingCluster(workspace, cycle_s=300, site_count=4) as cluster:
        mount_point = cluster.mount_disk("machine", "xfs" if "--xfs" in sys.argv else "ext4", 320)
        run_program("sync", "--file-system", mount_point)
        cluster.directory = mount_point / "configured"
        options = "--deployment=deployment", "--inventory=inventory.csv", "--start-delay=10"
        output = f"--output={cluster.directory}"
        run_program(GELTRUN, "configure", "scenario", *options, output, cwd=cluster.root)
        if "--copy" in sys.argv:
            run_program("cp", "-r", cluster.directory, mount_point / "copy")
            cluster.directory = mount_point / "copy"
        configured_at_s = time.monotonic()
        if IS_CONTROL:
            run_program("sync", "--file-system", mount_point)
        cluster.start_cluster()
        version = cluster.get_state(0).status.version

        descriptor = os.open(mount_point, os.O_RDONLY)
        fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        os.close(descriptor)
        print(f"power loss {time.monotonic() - configured_at_s:.0f} s after configure")
        for node in cluster.nodes:
            cluster.kill_node(node)
        run_program("umount", mount_point)
        run_program("mount", "-o", "loop", cluster.root / "machine.img", mount_point)
        paths = [*cluster.directory.glob("*.*"), *cluster.directory.glob("deployment/*")]
        print("empty files:", *(path.name for path in paths if not path.stat().st_size))

        for node in cluster.routers:
            cluster.start_node(node)
        has_plan = measure_delay(lambda: cluster.has_plan(0), 10) is not None
        recovered_version = cluster.get_state(0).status.version if has_plan else 0
        print(cluster.read_output("router-0")[-300:])
        return recovered_version < version, (
            f"expected: router-0 forwards by plan {version}; observed: plan {recovered_version}, "
            f"exit statuses {[process.poll() for process in cluster.processes.values()]}"
        )


run_reproduction(run_test)
