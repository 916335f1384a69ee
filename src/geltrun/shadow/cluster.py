"""Create, resume and run a shadow cluster on loopback."""

import asyncio
import math
import random
import secrets
import time
from collections.abc import Callable
from dataclasses import replace
from functools import lru_cache
from pathlib import Path

from geltrun.lab.evaluation.report import write_slices
from geltrun.lab.supervisor.local_run import MIN_CONNECT_TIME_S, create_loopback_inventory
from geltrun.lab.supervisor.machine import supervise_nodes
from geltrun.model.deployment import Deployment
from geltrun.model.errors import InputError, RunError
from geltrun.model.node import NodeId, Role
from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import ShareMode
from geltrun.node.authentication import write_cluster_key
from geltrun.node.entry import NodeOptions
from geltrun.node.inventory import list_nodes
from geltrun.ops.inspection.offered_traffic import OfferedTraffic
from geltrun.ops.inspection.polling import Poller, open_poller
from geltrun.ops.inspection.snapshot import Cluster, RouterSnapshot, Snapshot
from geltrun.shadow.archive import ArchiveRow, add_comparison
from geltrun.shadow.comparison import compare_routings
from geltrun.shadow.emulated_network import read_emulated_network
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
from geltrun.storage.selection import DeploymentCatalog

SUPERVISOR_NAME = f"{RUN_SUPERVISOR_NAME}-shadow"
START_POLL_S = 2.0
# After every router and replayer has answered, a start takes at most this long.
START_TIMEOUT_CYCLES = 2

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

    nodes = list_nodes(network := read_emulated_network(directory))
    # During a migration the nodes need the addresses of its routers, also of those that do not run.
    catalog = DeploymentCatalog(directory.deployment_directory)
    selection, listed_nodes = catalog.read_selection(NodeId(Role.ROUTER, 0)), nodes
    for deployment_id in filter(None, (selection.active_id, selection.other_id)):
        loaded_nodes = list_nodes(read_network(catalog.get_directory(deployment_id)))
        listed_nodes = max(listed_nodes, loaded_nodes, key=len)
    with create_loopback_inventory(directory, listed_nodes) as inventory:
        options = [
            NodeOptions(directory, inventory, node, retained_log_mib=retained_log_mib)
            for node in nodes
        ]
        async with supervise_nodes(options, SUPERVISOR_NAME, write_settings, load_shadow_role):
            cluster, router_count = Cluster.from_directory(directory), network.topology.router_count
            await _sample_forever(cluster, router_count, poll_s, on_sample)


async def _sample_forever(
    cluster: Cluster, router_count: int, poll_s: float, on_sample: OnSample
) -> None:
    """Sample a random instant of each interval: a fixed phase would miss or favor rollouts."""
    settings = cluster.manifest.settings
    await asyncio.sleep(settings.epoch_s - time.time())
    async with open_poller(cluster, None) as poller:
        await _wait_for_start(poller, settings, router_count, min(poll_s, START_POLL_S), on_sample)
        while True:
            interval_end_s = time.monotonic() + poll_s
            await asyncio.sleep(random.uniform(0, poll_s))
            snapshot = await poller.poll_snapshot()
            if error := _find_sample_error(snapshot, router_count):
                on_sample(snapshot.cycle, error)
            else:
                on_sample(snapshot.cycle, await asyncio.to_thread(_record_sample, snapshot, poll_s))
            await asyncio.sleep(interval_end_s - time.monotonic())


async def _wait_for_start(
    poller: Poller,
    settings: ClusterSettings,
    router_count: int,
    interval_s: float,
    on_sample: OnSample,
) -> None:
    """A deployment does not restart all its nodes at once, so that loss is not sampled."""
    report_at_s, deadline_s = time.time() + settings.cycle_s, math.inf
    was_ready = False  # Traffic takes a moment to follow the plans and grants.
    while time.time() < deadline_s:
        snapshot = await poller.poll_snapshot()
        if error := _find_sample_error(snapshot, router_count):
            deadline_s = math.inf
            if snapshot.time_s >= report_at_s:
                on_sample(snapshot.cycle, error)
        else:
            deadline_s = min(deadline_s, snapshot.time_s + START_TIMEOUT_CYCLES * settings.cycle_s)
        is_ready = not snapshot.node_errors and all(map(_is_ready, snapshot.routers.values()))
        if is_ready and was_ready:
            return
        was_ready = is_ready
        await asyncio.sleep(interval_s)


def _is_ready(router: RouterSnapshot) -> bool:
    """A resumed router has its stored lease at once, but only a floor of its shares."""
    has_grants = router.granted_share is not None and not router.ungranted_arc_count
    return router.has_lease and (has_grants or router.share_mode is not ShareMode.DYNAMIC)


def _find_sample_error(snapshot: Snapshot, router_count: int) -> str | None:
    """The traffic is unknown without a router or a replayer. A controller's failure counts."""
    # From ``migrate prepare`` on, the snapshot's own topology has the added routers.
    catalog = DeploymentCatalog(snapshot.cluster.directory.deployment_directory)
    if (migrated_count := _read_router_count(catalog.find_active_directory())) != router_count:
        noun = "routers" if snapshot.topology.has_routers else "sites"
        return (
            f"the deployment has {migrated_count} {noun}, not {router_count}; "
            "start `geltrun shadow` again with its topology"
        )
    for node, text in snapshot.node_errors.items():
        if node.role is Role.REPLAYER or (node.role is Role.ROUTER and node.index < router_count):
            return f"{node}: {text}"
    return None


@lru_cache(maxsize=1)
def _read_router_count(deployment_directory: Path) -> int:
    return read_network(deployment_directory).topology.router_count


def _record_sample(snapshot: Snapshot, duration_s: float) -> PeriodFigures | str:
    cluster, cycle = snapshot.cluster, snapshot.cycle
    try:
        if snapshot.withheld_routers:
            snapshot = OfferedTraffic(cluster.directory).complete_snapshot(snapshot)
        comparison = compare_routings(snapshot, duration_s)
        add_comparison(cluster.directory.comparison_path, cycle, comparison)
    except (
        InputError,
        OSError,
        RunError,
    ) as error:  # A full or failing disk must not stop the nodes.
        return str(error)
    return summarize_rows([ArchiveRow(cycle, cycle, comparison)], cluster.manifest.settings)
