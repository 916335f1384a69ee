"""The options of the commands that read a cluster's state."""

import argparse
import asyncio
from collections.abc import Collection
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

from geltrun.cli.argument_types import parse_count, parse_index, parse_positive_number
from geltrun.cli.parser import Options
from geltrun.model.errors import InputError, RunError
from geltrun.ops.history.reading import has_stopped
from geltrun.ops.inspection.offered_traffic import OfferedTraffic
from geltrun.ops.inspection.polling import open_poller
from geltrun.ops.inspection.recording import NO_RECORDS, Recording
from geltrun.ops.inspection.snapshot import Cluster, Snapshot
from geltrun.ops.inspection.tables import format_view
from geltrun.ops.inspection.times import TIME_FORMATS
from geltrun.storage.run_directory import RunDirectory, format_json


def add_source_arguments(parser: argparse.ArgumentParser) -> None:
    add = Options(parser.add_mutually_exclusive_group()).add
    add("--cycle N", parse_index, "read its end from the logs (default: a finished run's last)")
    add("--time TIME", str, f"read this instant from the logs: {TIME_FORMATS} ago")
    add("--live", bool, "poll the nodes even if they stopped")
    Options(parser).add(
        "--timeout S",
        parse_positive_number,
        "after which a node is unreachable (default: 2 s, plus 1 s per 250 nodes)",
    )


def add_period_arguments(parser: argparse.ArgumentParser) -> None:
    add = Options(parser.add_mutually_exclusive_group()).add
    add("--cycle N", parse_index, "only this cycle")
    add("--time TIME", str, "only the cycle of this instant")
    add("--since TIME", str, f"from this instant: {TIME_FORMATS} ago")
    Options(parser).add("--until TIME", str, "up to this instant")


def has_period(arguments: argparse.Namespace) -> bool:
    return any(vars(arguments)[name] is not None for name in ("cycle", "time", "since", "until"))


def choose_period(recording: Recording, arguments: argparse.Namespace) -> tuple[float, float]:
    """Return the start and the end on the node clock, clipped to the logs."""
    settings, end_s = recording.settings, recording.history.end_s
    since_s, until_s = settings.epoch_s, end_s
    if arguments.cycle is not None or arguments.time is not None:
        cycle = settings.get_cycle(choose_time(recording, arguments))
        since_s, until_s = settings.get_cycle_start(cycle), settings.get_cycle_start(cycle + 1)
    if arguments.since is not None:
        since_s = max(since_s, recording.calendar.parse_time(arguments.since, end_s))
    if arguments.until is not None:
        until_s = min(until_s, recording.calendar.parse_time(arguments.until, end_s))
    if since_s >= min(until_s, end_s):
        raise InputError(f"the period is empty; the logs cover {recording.describe_period()}")
    return since_s, min(until_s, end_s)


def add_directory_argument(parser: argparse.ArgumentParser) -> None:
    Options(parser).add("DIRECTORY", Path, "the output of run, simulate or configure")


def add_view_arguments(parser: argparse.ArgumentParser) -> None:
    add_source_arguments(parser)
    Options(parser).add("--json", bool, "print JSON instead of tables")
    Options(parser).add("--top N", parse_count, "rows of each ranking", default=5)


def read_cluster(arguments: argparse.Namespace) -> Cluster:
    cluster = Cluster.from_directory(RunDirectory(arguments.directory))
    if not cluster.manifest.is_simulated and cluster.manifest.settings.epoch_s == 0:
        raise RunError(f"the nodes of {arguments.directory} have not started yet")
    return cluster


def is_live(cluster: Cluster, arguments: argparse.Namespace) -> bool:
    """Return whether to poll the nodes instead of reading the logs."""
    is_current = arguments.cycle is None and arguments.time is None
    return arguments.live or (is_current and not has_stopped(cluster.directory))


def choose_time(recording: Recording, arguments: argparse.Namespace) -> float:
    if arguments.time is not None:
        return recording.parse_time(arguments.time)
    if arguments.cycle is not None:
        return recording.get_cycle_time(arguments.cycle)
    return recording.last_time_s


def take_snapshot(
    cluster: Cluster, arguments: argparse.Namespace, site_names: Collection[str] = ()
) -> Snapshot:
    """Return a snapshot that covers at least ``site_names``, or every node if it is empty."""

    async def poll_once() -> Snapshot:
        topology = cluster.network.topology
        # A name that this deployment lacks may be of a site that a migration has added.
        are_known = set(site_names) <= set(topology.router_names)
        sites = set(map(topology.get_router_index, site_names)) if are_known else ()
        async with open_poller(cluster, arguments.timeout, sites) as poller:
            snapshot = await poller.poll_snapshot()
        if snapshot.routers and snapshot.unreachable_sites:
            with suppress(InputError):  # An observer's copy needs no scenario and no logs.
                traffic = OfferedTraffic(cluster.directory)
                return replace(
                    snapshot, unreachable_gbps=traffic.find_unreachable_traffic(snapshot)
                )
        return snapshot

    if is_live(cluster, arguments):
        return asyncio.run(poll_once())
    if cluster.can_restart and arguments.cycle is None and arguments.time is None:
        with suppress(InputError, OSError):  # Reading the logs needs no credentials.
            if (snapshot := asyncio.run(poll_once())).reached_routers:
                return snapshot
    recording = Recording(cluster)
    snapshot = recording.read_snapshot(choose_time(recording, arguments))
    if not snapshot.routers and NO_RECORDS in snapshot.node_errors.values():
        time_text = recording.calendar.format_time(snapshot.time_s)
        raise InputError(f"no router's log has records of {time_text}; see `geltrun events`")
    return snapshot


def print_view(view: object, arguments: argparse.Namespace) -> None:
    print(format_json(view).decode() if arguments.json else format_view(view))
