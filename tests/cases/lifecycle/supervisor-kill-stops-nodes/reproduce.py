"""A crash of the supervisor of `geltrun start` kills every node of its machine."""

import sys
import time
from pathlib import Path

import psutil

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.installed_cluster import run_experiment


def check_supervisor_crash(cluster, arguments):
    cluster.provision()
    sites = [cluster.list_slice_sites(index)[0] for index in (0, 1)]
    colocated_nodes = [f"router-{site}" for site in sites]
    cluster.configure({node: int(node not in colocated_nodes) for node in cluster.list_nodes()})
    supervisor = cluster.start_machine(0)
    cluster.start_machine(1)
    cluster.start_observer()
    cluster.wait_for_plans()
    nonces = {site: cluster.get_sample(site).boot_nonce for site in sites}
    cluster.workspace.known_processes += psutil.Process(supervisor.pid).children(recursive=True)
    if not arguments.control:
        supervisor.kill()
    time.sleep(8)
    cluster.print_states("at the end")
    stopped_count = sum(cluster.get_sample(site).boot_nonce != nonces[site] for site in sites)
    return (
        stopped_count,
        f"expected: no router stops; observed: {stopped_count} of {len(sites)} stopped",
    )


run_experiment(check_supervisor_crash)
