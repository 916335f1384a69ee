"""The options of the commands that read a cluster's state."""

import argparse
from collections.abc import Collection
from pathlib import Path

from geltrun.cli.argument_types import parse_count, parse_index, parse_positive_number
from geltrun.cli.parser import Options
from geltrun.model.errors import InputError
from geltrun.ops.inspection import instant
from geltrun.ops.inspection.instant import Instant
from geltrun.ops.inspection.recording import Recording
from geltrun.ops.inspection.snapshot import Cluster, Snapshot
from geltrun.ops.inspection.tables import format_view
from geltrun.ops.inspection.times import TIME_FORMATS
from geltrun.storage.run_directory import format_json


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


def choose_period(
    recording: Recording, arguments: argparse.Namespace, first_s: float | None = None
) -> tuple[float, float]:
    """Return the start and the end on the node clock, clipped to ``first_s`` and to the logs."""
    settings, end_s = recording.settings, recording.history.end_s
    since_s, until_s = settings.epoch_s if first_s is None else first_s, end_s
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
    return instant.open_cluster(arguments.directory)


def is_live(cluster: Cluster, arguments: argparse.Namespace) -> bool:
    return instant.is_live(cluster, _build_instant(arguments))


def choose_time(recording: Recording, arguments: argparse.Namespace) -> float:
    return instant.choose_time(recording, Instant(arguments.cycle, arguments.time))


def take_snapshot(
    cluster: Cluster, arguments: argparse.Namespace, site_names: Collection[str] = ()
) -> Snapshot:
    return instant.take_snapshot(cluster, _build_instant(arguments), site_names)


def _build_instant(arguments: argparse.Namespace) -> Instant:
    return Instant(arguments.cycle, arguments.time, arguments.live, arguments.timeout)


def print_view(view: object, arguments: argparse.Namespace) -> None:
    print(format_json(view).decode() if arguments.json else format_view(view))
