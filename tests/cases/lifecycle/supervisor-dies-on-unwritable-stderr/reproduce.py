"""If standard error of `geltrun start` is unwritable, one controller's crash stops the machine.

Trigger `pipe` closes the reader of a pipe. Trigger `full` uses /dev/full, which returns ENOSPC.
Trigger `terminal` closes the master of a pseudo-terminal, as the end of an SSH session does.
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.installed_cluster import run_experiment

OBSERVATION_S = 15


def add_arguments(parser):
    parser.add_argument("--trigger", choices=["pipe", "full", "terminal"], default="full")


def check_controller_crash(cluster, arguments):
    cluster.provision()
    sites = cluster.list_slice_sites(1)
    colocated_nodes = ["controller-0", *(f"router-{site}" for site in sites)]
    cluster.configure({node: int(node not in colocated_nodes) for node in cluster.list_nodes()})
    if arguments.trigger == "full":
        reader, writer = (
            None,
            os.open(os.devnull if arguments.control else "/dev/full", os.O_WRONLY),
        )
    else:
        reader, writer = os.pipe() if arguments.trigger == "pipe" else os.openpty()
    supervisor = cluster.start_machine(0, stderr=writer)
    cluster.start_machine(1)
    cluster.start_observer()
    cluster.wait_for_plans()
    if reader is not None and not arguments.control:
        os.close(reader)
    time.sleep(3)
    cluster.wait_for_plans()
    cluster.print_states("before the crash of controller-0")
    nonces = {site: cluster.get_sample(site).boot_nonce for site in sites}
    os.kill(cluster.find_supervised_pid("controller-0"), signal.SIGKILL)
    time.sleep(OBSERVATION_S)
    cluster.print_states("after it")
    stopped_count = sum(cluster.get_sample(site).boot_nonce != nonces[site] for site in sites)
    return stopped_count or supervisor.poll() is not None, (
        "expected: the supervisor restarts controller-0, and no router of slice 1 stops; observed: "
        f"supervisor exit status {supervisor.poll()}, {stopped_count} of {len(sites)} routers "
        "stopped"
    )


run_experiment(check_controller_crash, add_arguments)
