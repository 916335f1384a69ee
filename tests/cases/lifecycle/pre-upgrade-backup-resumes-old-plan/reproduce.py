"""Routers resume old plans after a restore of the files that were backed up before the upgrade.

The control makes each backup just after that router's upgrade instead.
"""

import shutil
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from geltrun.storage.deployment import read_deployment
from harness.installed_cluster import run_experiment
from harness.workspace import GELTRUN, HarnessError, require_condition

CYCLE_S, OBSERVATION_S = 40, 8


def check_restore(cluster, arguments):
    cluster.workspace.program = cluster.install_version_3()
    cluster.provision(utilization=1.1)
    cluster.configure(cycle_s=CYCLE_S, start_delay_s=25)
    for node in cluster.list_nodes():
        cluster.start_node(node)
    cluster.start_observer()
    cluster.wait_for_plans()
    cluster.run_geltrun("shares", "cluster", "static")
    cluster.workspace.program = GELTRUN
    sites, controllers = list(cluster.samples), ["controller-0", "controller-1"]
    routers = [f"router-{site}" for site in sites]

    def restart_node(node, makes_backup):
        cluster.stop_process(node)
        if makes_backup:
            command = [
                "tar",
                "-cf",
                cluster.root / f"{node}.tar",
                "-C",
                cluster.root / "data",
                node,
            ]
            subprocess.run(command, check=True)
        cluster.start_node(node)
        cluster.wait_for_plans()

    cluster.wait_for_cycle_offset(CYCLE_S - 8)
    for node in routers:
        restart_node(node, makes_backup=not arguments.control)
        if arguments.control:
            restart_node(node, makes_backup=True)
    upgraded_versions = {site: cluster.get_sample(site).version for site in sites}
    for node in ["replayer-0", "replayer-1", *controllers]:
        restart_node(node, makes_backup=False)
    require_condition(
        lambda: all((cluster.get_sample(s).version or 0) > upgraded_versions[s] for s in sites),
        60,
        "the upgraded controllers send no plans",
    )
    for node in controllers:
        cluster.stop_process(node)
    time.sleep(1)
    cluster.print_states("upgraded")
    before = {site: cluster.get_sample(site) for site in sites}

    for node in routers:
        cluster.stop_process(node)
    for node in routers:
        shutil.rmtree(cluster.get_data_directory(node))
        command = ["tar", "-xf", cluster.root / f"{node}.tar", "-C", cluster.root / "data"]
        subprocess.run(command, check=True)
    restored_at_s = time.time()
    for node in routers:
        cluster.start_node(node)
    require_condition(
        lambda: all(
            any(s.state for s in cluster.list_samples(site, restored_at_s)) for site in sites
        ),
        40,
        "the restored routers do not respond",
    )
    time.sleep(OBSERVATION_S)
    cluster.print_states("restored")
    if time.time() > cluster.epoch_s + 4 * CYCLE_S - 3:
        raise HarnessError("the plans in the backups have expired")
    after = {site: cluster.get_sample(site) for site in sites}
    stale_sites = [
        site
        for site, sample in after.items()
        if sample.kind == "plan" and sample.admitted_gbps and sample.version < before[site].version
    ]
    share, excess = read_deployment(cluster.root / "deployment").share, 0.0
    for index in range(len(share)):
        states = (after[site].state for site in cluster.list_slice_sites(index))
        total = sum(state.allowance.to_dense(share.shape[1]) for state in states)
        excess = max(excess, float((total - share[index]).max()))
    utilization = max(
        (s.state.slice_load_gbps.sum(0) / s.state.capacity_gbps).max() for s in after.values()
    )
    return stale_sites, (
        f"expected: no restored router admits traffic by an old plan; observed: "
        f"{len(stale_sites)} of "
        f"{len(sites)} do, a slice's allowances exceed its share by {excess:.1%} of a link, "
        f"and the busiest link is at {utilization:.1%}"
    )


run_experiment(check_restore)
