"""``geltrun freeze`` and ``unfreeze``: keep a slice on its current plan, or let it plan again."""

import argparse

from geltrun.cli.argument_types import parse_index
from geltrun.cli.operation_options import add_cluster_arguments, open_client
from geltrun.cli.parser import Options
from geltrun.ops.operations.drain import set_freeze


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_cluster_arguments(parser)
    Options(parser).add("--slice N", parse_index, required=True)


async def run_command(arguments: argparse.Namespace) -> None:
    is_frozen = arguments.command == "freeze"
    async with open_client(arguments) as client:
        await set_freeze(client, arguments.slice, is_frozen)
    print(f"Slice {arguments.slice} is {'frozen' if is_frozen else 'planning'}.")
