"""If the working directory of `geltrun start` was deleted, one controller's crash stops the
machine.
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.installed_cluster import run_experiment


def check_controller_crash(cluster, arguments):
    cluster.provision()
    sites = cluster.list_slice_sites(1)
    colocated_nodes = ["controller-0", *(f"router-{site}" for site in sites)]
    cluster.configure({node: int(node not in colocated_nodes) for node in cluster.list_nodes()})
    working_directory = cluster.root / "unpacked-release"
    working_directory.mkdir()
    supervisor = cluster.start_machine(0, cwd=working_directory)
    cluster.start_machine(1)
    cluster.start_observer()
    cluster.wait_for_plans()
    if not arguments.control:
        working_directory.rmdir()
    nonces = {site: cluster.get_sample(site).boot_nonce for site in sites}
    os.kill(cluster.find_supervised_pid("controller-0"), signal.SIGKILL)
    time.sleep(10)
    stopped_count = sum(cluster.get_sample(site).boot_nonce != nonces[site] for site in sites)
    return stopped_count or supervisor.poll() is not None, (
        "expected: the supervisor restarts controller-0, and no router of slice 1 stops; observed: "
        f"supervisor exit status {supervisor.poll()}, {stopped_count} of {len(sites)} routers "
        "stopped"
    )


run_experiment(check_controller_crash)
