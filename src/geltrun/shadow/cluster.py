"""Create, resume and run a shadow cluster on loopback."""

import asyncio
import random
import secrets
import time
from collections.abc import Callable
from dataclasses import replace

from geltrun.lab.evaluation.report import write_slices
from geltrun.lab.supervisor.local_run import MIN_CONNECT_TIME_S, create_loopback_inventory
from geltrun.lab.supervisor.machine import supervise_nodes
from geltrun.model.deployment import Deployment
from geltrun.model.errors import RunError
from geltrun.model.node import Role
from geltrun.model.settings import ClusterSettings
from geltrun.node.authentication import write_cluster_key
from geltrun.node.entry import NodeOptions
from geltrun.node.inventory import list_nodes
from geltrun.ops.inspection.polling import open_poller
from geltrun.ops.inspection.snapshot import Cluster, Snapshot
from geltrun.shadow.archive import ArchiveRow, add_comparison
from geltrun.shadow.comparison import compare_routings
from geltrun.shadow.report import PeriodFigures, summarize_rows
from geltrun.shadow.roles import load_shadow_role
from geltrun.storage.deployment import read_network, write_deployment
from geltrun.storage.files import replace_file, stage_files
from geltrun.storage.run_directory import (
    RUN_SUPERVISOR_NAME,
    RunDirectory,
    RunManifest,
    format_json,
)

SUPERVISOR_NAME = f"{RUN_SUPERVISOR_NAME}-shadow"

# Called with a cycle, and with a sample's figures or the reason why it does not count.
OnSample = Callable[[int, PeriodFigures | str], None]


def create_cluster(
    directory: RunDirectory, deployment: Deployment, settings: ClusterSettings
) -> None:
    """The manifest is written last, so a directory that has one is complete."""
    with stage_files(directory.root) as staging_directory:
        staged = RunDirectory(staging_directory)
        write_deployment(deployment, staged.deployment_directory)
        write_slices(deployment.network, staged)
        write_cluster_key(staged.key_path)
        staged.write_faults(())
    manifest = RunManifest(settings, 0, False, cluster_id=secrets.token_hex(8))
    replace_file(directory.manifest_path, format_json(manifest))


async def run_cluster(
    directory: RunDirectory,
    poll_s: float,
    gobgp_port: int | None,
    retained_log_mib: int,
    on_sample: OnSample,
) -> None:
    """Run every node, and sample their state, until the task is cancelled."""
    manifest = directory.read_manifest()

    def write_settings(router_load_s: float) -> None:
        settings = manifest.settings
        delay_s = MIN_CONNECT_TIME_S + router_load_s + 2 * settings.clock_error_s
        epoch_s = settings.epoch_s or time.time() + delay_s
        settings = replace(settings, epoch_s=epoch_s, gobgp_port=gobgp_port)
        replace_file(directory.manifest_path, format_json(replace(manifest, settings=settings)))

    nodes = list_nodes(read_network(directory.deployment_directory))
    with create_loopback_inventory(directory, nodes) as inventory:
        options = [
            NodeOptions(directory, inventory, node, retained_log_mib=retained_log_mib)
            for node in nodes
        ]
        async with supervise_nodes(options, SUPERVISOR_NAME, write_settings, load_shadow_role):
            await _sample_forever(Cluster.from_directory(directory), poll_s, on_sample)


async def _sample_forever(cluster: Cluster, poll_s: float, on_sample: OnSample) -> None:
    """Sample a random instant of each interval: a fixed phase would miss or favor rollouts."""
    settings = cluster.manifest.settings
    await asyncio.sleep(settings.epoch_s - time.time())
    start_deadline_s = time.time() + settings.cycle_s
    async with open_poller(cluster, None) as poller:
        while True:
            interval_end_s = time.monotonic() + poll_s
            await asyncio.sleep(random.uniform(0, poll_s))
            snapshot = await poller.poll_snapshot()
            if not snapshot.node_errors and all(r.has_lease for r in snapshot.routers.values()):
                start_deadline_s = 0.0
            if snapshot.time_s >= start_deadline_s:
                on_sample(snapshot.cycle, await asyncio.to_thread(_record_sample, snapshot, poll_s))
            await asyncio.sleep(interval_end_s - time.monotonic())


def _record_sample(snapshot: Snapshot, duration_s: float) -> PeriodFigures | str:
    """The traffic is unknown without a router or a replayer. A controller's failure counts."""
    for node, reason in snapshot.node_errors.items():
        if node.role is not Role.CONTROLLER:
            return f"{node}: {reason}"
    cluster, cycle = snapshot.cluster, snapshot.cycle
    comparison = compare_routings(snapshot, duration_s)
    try:
        add_comparison(cluster.directory.comparison_path, cycle, comparison)
    except RunError as error:  # A full disk must not stop the nodes.
        return str(error)
    return summarize_rows([ArchiveRow(cycle, cycle, comparison)], cluster.manifest.settings)
