"""The arguments and bodies that the commands which change a running cluster have in common."""

import argparse
import asyncio
from collections.abc import Awaitable, Callable
from pathlib import Path

from geltrun.cli.argument_types import parse_index, parse_positive_number
from geltrun.cli.exit_status import ExitStatus
from geltrun.ops.operations.client import OperatorClient, open_client
from geltrun.ops.operations.drain import set_drain, wait_until_drained
from geltrun.storage.run_directory import RunDirectory


def add_cluster_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("cluster_directory", type=Path, metavar="CLUSTER_DIRECTORY")
    parser.add_argument(
        "--timeout",
        type=parse_positive_number,
        default=15.0,
        metavar="S",
        help="seconds to wait for the nodes (default: %(default)g)",
    )


def add_drain_arguments(parser: argparse.ArgumentParser) -> None:
    add_cluster_arguments(parser)
    add = parser.add_mutually_exclusive_group(required=True).add_argument
    add("--link", type=parse_index, nargs="+", default=[], metavar="ID", help="rows of links.csv")
    add("--site", nargs="+", default=[], metavar="NAME", help="applies to transit traffic only")


def add_freeze_arguments(parser: argparse.ArgumentParser) -> None:
    add_cluster_arguments(parser)
    parser.add_argument("--slice", type=parse_index, required=True, metavar="N")


def run_operation(
    arguments: argparse.Namespace, operation: Callable[[OperatorClient], Awaitable[None]]
) -> int:
    async def run_with_client() -> None:
        directory = RunDirectory(arguments.cluster_directory)
        async with open_client(directory, arguments.timeout) as client:
            await operation(client)

    asyncio.run(run_with_client())
    return ExitStatus.SUCCESS


def run_drain(arguments: argparse.Namespace, is_drained: bool) -> int:
    async def change_drain(client: OperatorClient) -> None:
        topology = client.read_network().topology
        sites = [topology.get_site_index(name) for name in arguments.site]
        await set_drain(client, topology, arguments.link, sites, is_drained)
        if is_drained:
            await wait_until_drained(client, topology, arguments.link, sites)
        print("Drained: every router has rerouted." if is_drained else "Undrained.")

    return run_operation(arguments, change_drain)


def run_freeze(arguments: argparse.Namespace, is_frozen: bool) -> int:
    async def change_freeze(client: OperatorClient) -> None:
        await client.set_freeze(arguments.slice, is_frozen)
        print(f"Slice {arguments.slice} is {'frozen' if is_frozen else 'planning'}.")

    return run_operation(arguments, change_freeze)
