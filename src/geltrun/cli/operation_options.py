"""The arguments and bodies that the commands which change a running cluster have in common."""

import argparse
import asyncio
from collections.abc import Awaitable, Callable
from contextlib import aclosing
from pathlib import Path

from geltrun.cli.argument_types import parse_index, parse_positive_number
from geltrun.cli.exit_status import ExitStatus
from geltrun.model.node import NodeId
from geltrun.model.topology import Topology
from geltrun.ops.operations.client import OperatorClient
from geltrun.ops.operations.drain import set_freeze
from geltrun.storage.run_directory import RunDirectory

# A commit waits for a controller to load the new deployment and to plan from a cold start.
MIGRATION_TIMEOUT_S = 120.0


def add_cluster_arguments(parser: argparse.ArgumentParser, default_timeout_s: float = 15.0) -> None:
    parser.add_argument("cluster_directory", type=Path, metavar="CLUSTER_DIRECTORY")
    parser.add_argument(
        "--timeout",
        type=parse_positive_number,
        default=default_timeout_s,
        metavar="S",
        help="seconds to wait for the nodes (default: %(default)g)",
    )


def add_drain_arguments(parser: argparse.ArgumentParser) -> None:
    add_cluster_arguments(parser)
    add = parser.add_mutually_exclusive_group(required=True).add_argument
    add("--link", nargs="+", default=[], metavar="ID", help="circuit IDs, or rows of links.csv")
    add("--site", nargs="+", default=[], metavar="NAME", help="applies to transit traffic only")


def add_force_argument(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--force",
        action="store_true",
        help="proceed even if a site is cut off, or interactive traffic or over 1%% of all is lost",
    )


def add_freeze_arguments(parser: argparse.ArgumentParser) -> None:
    add_cluster_arguments(parser)
    parser.add_argument("--slice", type=parse_index, required=True, metavar="N")


def run_operation(
    arguments: argparse.Namespace, operation: Callable[[OperatorClient], Awaitable[None]]
) -> int:
    async def run_with_client() -> None:
        directory = RunDirectory(arguments.cluster_directory)
        async with aclosing(OperatorClient(directory, arguments.timeout)) as client:
            await operation(client)

    asyncio.run(run_with_client())
    return ExitStatus.SUCCESS


def find_drain_targets(
    arguments: argparse.Namespace, topology: Topology
) -> tuple[set[int], set[int]]:
    """Return the links and the sites."""
    links = set(map(topology.get_link_index, arguments.link))
    return links, set(map(topology.get_site_index, arguments.site))


def print_skipped_nodes(nodes: list[NodeId]) -> None:
    if nodes:
        print(
            f"No response from {', '.join(map(str, sorted(nodes)))}. If a node on another machine "
            "returns, run `geltrun migrate prepare` to this deployment, which sends it its files."
        )


def run_freeze(arguments: argparse.Namespace, is_frozen: bool) -> int:
    async def change_freeze(client: OperatorClient) -> None:
        await set_freeze(client, arguments.slice, is_frozen)
        print(f"Slice {arguments.slice} is {'frozen' if is_frozen else 'planning'}.")

    return run_operation(arguments, change_freeze)
