"""Cut the power of every machine, the operator's included, during or just after a command.

Usage, as root: power_loss_drill.py SEED DURATION_S [--xfs]

All directories are on one loop mount, which is shut down without flushing its journal. The routers
must then resume their plans without a controller, and an interrupted command must be repeatable.
"""

import fcntl
import os
import signal
import struct
import sys
import time
import uuid
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import psutil

from harness.circuit_cluster import CircuitCluster
from harness.workspace import (
    enter_private_namespaces,
    kill_processes,
    print_log,
    run_program,
    run_reproduction,
    wait_until,
)
from operations.restore_drill import Drill
from operations.rolling_upgrade import collect_logs, print_node_messages

FS_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


def cut_power(cluster, image_path):
    processes = [*cluster.processes.values(), *cluster.commands]
    for process in processes:
        process.send_signal(signal.SIGSTOP)
    descriptor = os.open(cluster.root, os.O_RDONLY)
    fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
    os.close(descriptor)
    # A relay's solver is a child process, and also keeps the file system busy.
    kill_processes(psutil.Process().children(recursive=True))
    for process in processes:
        process.wait()
    cluster.processes.clear()
    run_program("umount", cluster.root)
    boot_id_path = cluster.root / uuid.uuid4().hex
    boot_id_path.write_text(f"{uuid.uuid4()}\n")
    run_program("mount", "--bind", boot_id_path, "/proc/sys/kernel/random/boot_id")
    run_program("mount", "-o", "loop", image_path, cluster.root)


def interrupt_command(drill, image_path):
    """Return the violations."""
    cluster = drill.cluster
    drill.capacity_gbps += 10
    command = "circuit", "resize", "cluster", "AMS-FRA-1", f"--capacity-gbps={drill.capacity_gbps}"
    drill.random.choice([drill.toggle_drain, drill.toggle_freeze])()
    states = cluster.read_router_states()
    process, directory = cluster.start_command(*command), cluster.directory / "migration"
    names = set(directory.glob("*/manifest.json"))
    wait_until(lambda: set(directory.glob("*/manifest.json")) != names, 60, 0.01)
    time.sleep(drill.random.random() ** 2 * 2.5)
    print_log(f"power loss; the command's exit status is {process.poll()}")
    cut_power(cluster, image_path)
    controllers = [node for node in cluster.nodes if node.startswith("controller")]
    for node in set(cluster.nodes).difference(controllers):
        cluster.start_node(node)

    def find_lost_plans():
        statuses = {site: each.status for site, each in cluster.read_router_states().items()}
        return [
            f"router-{site} has not resumed its plan"
            for site, state in states.items()
            if site not in statuses
            or statuses[site].version < state.status.version
            or statuses[site].kind == "empty"
        ]

    violations = [] if wait_until(lambda: not find_lost_plans(), 40, 1) else find_lost_plans()
    for node in controllers:
        cluster.start_node(node)
    time.sleep(8)
    cluster.require_success(*command)
    if not wait_until(lambda: not drill.find_violations(), 70, 1):
        violations += drill.find_violations()
    return violations


def run_test(cluster):
    os.environ["XDG_STATE_HOME"] = str(cluster.root / "state")
    image_path = cluster.root.with_suffix(".img")
    run_program("truncate", "--size=400M", image_path)
    run_program("mkfs.xfs" if "--xfs" in sys.argv else "mkfs.ext4", "-q", image_path)
    run_program("mount", "-o", "loop", image_path, cluster.root)
    try:
        cluster.start_cluster(cycle_s=30)
        run_program("sync", "--file-system", cluster.root)  # for the copies of the directory
        drill, end_s = Drill(cluster, int(sys.argv[1])), time.monotonic() + float(sys.argv[2])
        violations = []
        while time.monotonic() < end_s and not violations:
            violations = interrupt_command(drill, image_path)
        collect_logs(cluster)
        for command in "events", "verify":
            cluster.run_command(command, "cluster")
    finally:
        with suppress(ValueError):
            print_node_messages(cluster)
        run_program("umount", "--lazy", cluster.root)
        if not os.environ.get("KEEP_DIRECTORY"):
            image_path.unlink()
    return bool(violations), "no plan or command is lost", violations or "none is"


enter_private_namespaces()
run_reproduction(run_test, CircuitCluster)
