"""An I/O error must not give status 2, after which no systemd unit restarts a node (O51)."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.workspace import (
    IS_CONTROL,
    enter_private_namespaces,
    run_program,
    run_reproduction,
    wait_until,
)


def run_test(cluster):
    cluster.configure_cluster()
    image_path, mount_point = cluster.root / "disk.img", cluster.get_node_directory("router-0")
    run_program("truncate", "--size=300M", image_path)
    run_program("mkfs.xfs", "-q", image_path)
    run_program("mount", "--mkdir", "-o", "loop", image_path, mount_point)
    try:
        cluster.copy_directory("router-0")
        if not IS_CONTROL:  # Every access then fails with EIO, until the next mount.
            run_program("xfs_io", "-x", "-c", "shutdown -f", mount_point)
        cluster.start_node("router-0")
        exit_status = wait_until(cluster.processes["router-0"].poll, 8)
        print(cluster.read_output("router-0"))
    finally:
        run_program("umount", "--lazy", mount_point)
    return exit_status == 2, "the node runs or exits with 3", f"its exit status is {exit_status}"


enter_private_namespaces()
run_reproduction(run_test, CircuitCluster)
