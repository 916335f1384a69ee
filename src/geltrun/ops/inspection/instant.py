"""Take a snapshot of a cluster: from its nodes if they run, or else from its logs."""

import asyncio
from collections.abc import Collection
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from geltrun.model.errors import InputError, RunError
from geltrun.ops.history.reading import has_stopped
from geltrun.ops.inspection.missing_traffic import add_missing_traffic, find_incomplete_sites
from geltrun.ops.inspection.offered_traffic import OfferedTraffic
from geltrun.ops.inspection.polling import open_poller
from geltrun.ops.inspection.recording import Recording
from geltrun.ops.inspection.snapshot import NO_RECORDS, Cluster, Snapshot
from geltrun.storage.run_directory import RunDirectory


@dataclass(frozen=True)
class Instant:
    """By default the present, or the end of a finished run."""

    cycle: int | None = None  # its end
    time: str | None = None  # see ``times.TIME_FORMATS``
    live: bool = False  # poll the nodes even if the logs say that they have stopped
    timeout: float | None = None  # in seconds, after which a node is unreachable


def open_cluster(directory: Path) -> Cluster:
    cluster = Cluster.from_directory(RunDirectory(directory))
    if not cluster.manifest.is_simulated and cluster.manifest.settings.epoch_s == 0:
        raise RunError(f"the nodes of {directory} have not started yet")
    return cluster


def is_live(cluster: Cluster, instant: Instant) -> bool:
    """Return whether to poll the nodes instead of reading the logs."""
    is_current = instant.cycle is None and instant.time is None
    return instant.live or (is_current and not has_stopped(cluster.directory))


def choose_time(recording: Recording, instant: Instant) -> float:
    if instant.time is not None:
        return recording.parse_time(instant.time)
    if instant.cycle is not None:
        return recording.get_cycle_time(instant.cycle)
    return recording.last_time_s


def take_snapshot(cluster: Cluster, instant: Instant, site_names: Collection[str] = ()) -> Snapshot:
    """Return a snapshot that covers at least ``site_names``, or every node if it is empty."""

    async def poll_routers(routers: Collection[int]) -> Snapshot:
        async with open_poller(cluster, instant.timeout, routers) as poller:
            return await poller.poll_snapshot()

    async def poll_once() -> Snapshot:
        topology = cluster.network.topology
        # A name that this deployment lacks may be of a site that a migration has added.
        are_known = set(site_names) <= set(topology.router_names)
        routers = set(map(topology.get_router_index, site_names)) if are_known else set()
        snapshot = await poll_routers(routers)
        if routers and not snapshot.is_in_service[list(routers)].all():
            snapshot = await poll_routers(())  # Siblings may have their traffic.
        if not (snapshot.routers and find_incomplete_sites(snapshot, snapshot.is_in_service)):
            return snapshot
        with suppress(InputError):  # An observer's copy needs no scenario and no logs.
            return OfferedTraffic(cluster.directory).complete_snapshot(snapshot)
        return add_missing_traffic(snapshot, {}, snapshot.is_in_service)

    if is_live(cluster, instant):
        return asyncio.run(poll_once())
    if cluster.can_restart and instant.cycle is None and instant.time is None:
        with suppress(InputError, OSError):  # Reading the logs needs no credentials.
            if (snapshot := asyncio.run(poll_once())).reached_routers:
                return snapshot
    recording = Recording(cluster)
    snapshot = recording.read_snapshot(choose_time(recording, instant))
    if not snapshot.routers and NO_RECORDS in snapshot.node_errors.values():
        time_text = recording.calendar.format_time(snapshot.time_s)
        raise InputError(f"no router's log has records of {time_text}; see `geltrun events`")
    return snapshot
