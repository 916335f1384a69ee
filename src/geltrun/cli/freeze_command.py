"""``geltrun freeze`` and ``unfreeze``: keep a slice on its current plan, or let it plan again."""

import argparse

from geltrun.cli.argument_types import parse_index
from geltrun.cli.operation_options import add_cluster_arguments, add_force_argument, print_operation
from geltrun.cli.parser import Options
from geltrun.ops.operations.intent_commands import freeze_slice, unfreeze_slice


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_cluster_arguments(parser)
    Options(parser).add("--slice N", parse_index, required=True)
    if parser.get_default("command") == "freeze":
        add_force_argument(parser)


def run_command(arguments: argparse.Namespace) -> None:
    if arguments.command == "freeze":
        print_operation(arguments, freeze_slice, arguments.slice, force=arguments.force)
    else:
        print_operation(arguments, unfreeze_slice, arguments.slice)
