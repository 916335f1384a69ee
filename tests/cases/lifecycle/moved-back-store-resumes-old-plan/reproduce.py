"""Routers resume old plans when data directories that were set aside with `mv` are moved back.

The control sets the copy aside, and keeps running on the original.
"""

import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.installed_cluster import run_experiment
from harness.workspace import HarnessError, require_condition

CYCLE_S = 40


def check_restore(cluster, arguments):
    cluster.provision(utilization=1.1)
    cluster.configure(cycle_s=CYCLE_S)
    for node in cluster.list_nodes():
        cluster.start_node(node)
    cluster.start_observer()
    cluster.wait_for_plans()
    sites = list(cluster.samples)
    routers = [f"router-{site}" for site in sites]
    cluster.wait_for_cycle_offset(CYCLE_S - 8)
    for node in routers:
        cluster.stop_process(node)
        directory, saved = cluster.get_data_directory(node), cluster.root / f"{node}.old"
        if arguments.control:
            shutil.copytree(directory, saved)
        else:
            shutil.copytree(directory.rename(saved), directory)
        cluster.start_node(node)
        cluster.wait_for_plans()
    for node in ("controller-0", "controller-1"):
        cluster.stop_process(node)
    time.sleep(1)
    cluster.print_states("before the restore")
    versions = {site: cluster.get_sample(site).version for site in sites}
    for node in routers:
        cluster.stop_process(node)
    time.sleep(1)
    for node in routers:
        shutil.rmtree(cluster.get_data_directory(node))
        (cluster.root / f"{node}.old").rename(cluster.get_data_directory(node))
        cluster.start_node(node)
    require_condition(
        lambda: all(cluster.get_sample(site).state for site in sites), 40, "no restart"
    )
    time.sleep(12)
    cluster.print_states("after the restore")
    if time.time() > cluster.epoch_s + 4 * CYCLE_S - 3:
        raise HarnessError("the saved plans have expired")
    samples = list(map(cluster.get_sample, sites))
    stale_count = sum(
        bool(s.admitted_gbps and s.version < versions[site])
        for site, s in zip(sites, samples, strict=False)
    )
    utilization = max(
        (s.state.slice_load_gbps.sum(0) / s.state.capacity_gbps).max() for s in samples
    )
    return stale_count, (
        f"expected: no restored router admits traffic by an old plan; observed: {stale_count} of "
        f"{len(sites)} do, and the busiest link is at {utilization:.1%}"
    )


run_experiment(check_restore)
