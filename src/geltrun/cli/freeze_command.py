"""``geltrun freeze`` and ``unfreeze``: keep a slice on its current plan, or let it plan again."""

import argparse

from geltrun.cli.argument_types import parse_index
from geltrun.cli.operation_options import add_cluster_arguments, add_force_argument, open_client
from geltrun.cli.parser import Options
from geltrun.ops.operations.commands import States
from geltrun.ops.operations.drain import PendingChange, set_freeze


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_cluster_arguments(parser)
    Options(parser).add("--slice N", parse_index, required=True)
    if parser.get_default("command") == "freeze":
        add_force_argument(parser)


async def run_command(arguments: argparse.Namespace) -> None:
    async def check_change(pending: PendingChange, states: States) -> None:
        from geltrun.cli.change_preview import check_freeze  # loads the solver

        await check_freeze(client, arguments.slice, pending, states)

    is_frozen = arguments.command == "freeze"
    is_checked = is_frozen and not arguments.force
    async with open_client(arguments) as client:
        await set_freeze(client, arguments.slice, is_frozen, check_change if is_checked else None)
    print(f"Slice {arguments.slice} is {'frozen' if is_frozen else 'planning'}.")
