"""``geltrun freeze`` and ``unfreeze``: keep a slice on its current plan, or let it plan again."""

import argparse

from geltrun.cli.argument_types import parse_index
from geltrun.cli.operation_options import (
    add_cluster_arguments,
    add_force_argument,
    open_client,
    run_change,
)
from geltrun.cli.parser import Options
from geltrun.model.errors import InputError
from geltrun.ops.operations.commands import States, collect_intent
from geltrun.ops.operations.drain import awaits_new_plans, set_freeze


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_cluster_arguments(parser)
    Options(parser).add("--slice N", parse_index, required=True)
    if parser.get_default("command") == "freeze":
        add_force_argument(parser)


async def run_command(arguments: argparse.Namespace) -> None:
    async def apply_change(states: States) -> None:
        is_new = is_checked and index not in collect_intent(states).frozen_slices
        if is_new and awaits_new_plans(client.catalog.read_active_network(), index, states):
            from geltrun.cli.change_preview import fetch_preview  # loads the solver
            from geltrun.ops.operations.guard import Change

            preview = await fetch_preview(client, Change(frozen_slice=index), states)
            await preview.check_change()
            await preview.repeat_check()
        await set_freeze(client, states, index, is_frozen)

    index, is_frozen = arguments.slice, arguments.command == "freeze"
    is_checked = is_frozen and not arguments.force
    async with open_client(arguments) as client:
        if index >= (slice_count := client.catalog.read_active_network().slice_count):
            raise InputError(f"slice is {index}; expected 0 to {slice_count - 1}")
        await run_change(client, apply_change, needs_turn=is_checked)
    print(f"Slice {index} is {'frozen' if is_frozen else 'planning'}.")
