"""The options that ``status``, ``show`` and ``web`` have in common."""

import argparse
import asyncio
from collections.abc import Collection
from pathlib import Path

import msgspec

from geltrun.cli.argument_types import parse_count, parse_index, parse_positive_number
from geltrun.lab.evaluation.recording import find_last_cycle, read_snapshot
from geltrun.model.errors import RunError
from geltrun.ops.inspection.polling import open_poller
from geltrun.ops.inspection.snapshot import Cluster, Snapshot
from geltrun.ops.inspection.tables import format_view
from geltrun.storage.run_directory import RunDirectory


def add_source_arguments(parser: argparse.ArgumentParser) -> None:
    origin = parser.add_mutually_exclusive_group()
    origin.add_argument(
        "--cycle",
        type=parse_index,
        metavar="N",
        help="read the end of this cycle from the logs (default for a finished run: the last)",
    )
    origin.add_argument(
        "--live", action="store_true", help="poll the nodes even if the directory has a report"
    )
    parser.add_argument(
        "--timeout",
        type=parse_positive_number,
        metavar="S",
        help="after which a node is unreachable (default: 2 s, plus 1 s per 250 nodes)",
    )


def add_directory_argument(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("directory", type=Path, help="the output of run, simulate or configure")


def add_view_arguments(parser: argparse.ArgumentParser) -> None:
    add_source_arguments(parser)
    parser.add_argument("--json", action="store_true", help="print JSON instead of tables")
    parser.add_argument(
        "--top",
        type=parse_count,
        default=5,
        metavar="N",
        help="rows of each ranking (default: %(default)s)",
    )


def read_cluster(arguments: argparse.Namespace) -> Cluster:
    cluster = Cluster.from_directory(RunDirectory(arguments.directory))
    if not cluster.manifest.is_simulated and cluster.manifest.settings.epoch_s == 0:
        raise RunError(f"the nodes of {arguments.directory} have not started yet")
    return cluster


def choose_cycle(cluster: Cluster, arguments: argparse.Namespace) -> int | None:
    """Return the cycle to read from the logs, or None to poll the nodes."""
    cycle: int | None = arguments.cycle
    return find_last_cycle(cluster) if cycle is None and not arguments.live else cycle


def take_snapshot(
    cluster: Cluster, arguments: argparse.Namespace, site_names: Collection[str] = ()
) -> Snapshot:
    """Return a snapshot that covers at least ``site_names``, or every node if it is empty."""

    async def poll_once() -> Snapshot:
        topology = cluster.network.topology
        # A name that this deployment lacks may be of a site that a migration has added.
        are_known = set(site_names) <= set(topology.site_names)
        sites = set(map(topology.get_site_index, site_names)) if are_known else ()
        async with open_poller(cluster, arguments.timeout, sites) as poller:
            return await poller.poll_snapshot()

    cycle = choose_cycle(cluster, arguments)
    return asyncio.run(poll_once()) if cycle is None else read_snapshot(cluster, cycle)


def print_view(view: object, arguments: argparse.Namespace) -> None:
    if arguments.json:
        print(msgspec.json.format(msgspec.json.encode(view)).decode())
    else:
        print(format_view(view))
