"""What the commands that change a running cluster have in common."""

import argparse
from collections.abc import Awaitable, Callable
from contextlib import aclosing
from pathlib import Path

from geltrun.cli.argument_types import parse_positive_number
from geltrun.cli.parser import Options
from geltrun.lab.dataplane.causal_context import ContextInterceptor
from geltrun.model.node import NodeId
from geltrun.ops.operations.client import OperatorClient
from geltrun.ops.operations.commands import Result, States
from geltrun.ops.operations.turn import run_in_turn
from geltrun.storage.run_directory import RunDirectory

# A commit waits for a controller to load the new deployment and to plan from a cold start.
MIGRATION_TIMEOUT_S = 120.0


def add_cluster_arguments(parser: argparse.ArgumentParser, default_timeout_s: float = 15.0) -> None:
    add = Options(parser).add
    add("CLUSTER_DIRECTORY", Path)
    add("--timeout S", parse_positive_number, "to wait for the nodes", default=default_timeout_s)


def add_force_argument(parser: argparse.ArgumentParser) -> None:
    summary = "proceed even if a site is cut off, or interactive traffic or over 1%% of all is lost"
    Options(parser).add("--force", bool, summary)


def add_preview_arguments(parser: argparse.ArgumentParser) -> None:
    Options(parser).add("--dry-run", bool, "only print the predicted loss")
    add_force_argument(parser)


def open_client(arguments: argparse.Namespace) -> aclosing[OperatorClient]:
    directory = RunDirectory(arguments.cluster_directory)
    return aclosing(OperatorClient(directory, arguments.timeout, (ContextInterceptor(),)))


async def run_change(
    client: OperatorClient, apply_change: Callable[[States], Awaitable[Result]], needs_turn: bool
) -> Result:
    if needs_turn:
        return await run_in_turn(client, apply_change)
    return await apply_change(await client.fetch_quorum())


def print_skipped_nodes(nodes: list[NodeId]) -> None:
    if names := ", ".join(map(str, sorted(nodes))):
        print(f"No response from {names}. A node fetches the deployment's files when it returns.")
