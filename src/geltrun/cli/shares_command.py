"""``geltrun shares``: switch a running cluster between static and dynamic shares."""

import argparse

from geltrun.cli.argument_types import SHARE_MODES
from geltrun.cli.operation_options import add_cluster_arguments, print_operation
from geltrun.ops.operations.intent_commands import set_share_mode


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_cluster_arguments(parser)
    parser.add_argument("mode", choices=SHARE_MODES)


def run_command(arguments: argparse.Namespace) -> None:
    print_operation(arguments, set_share_mode, arguments.mode)
