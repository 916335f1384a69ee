"""``geltrun migrate``: move a running cluster to another deployment."""

import argparse
from pathlib import Path

from geltrun.cli.argument_types import parse_index
from geltrun.cli.operation_options import (
    add_cluster_arguments,
    add_force_argument,
    print_operation,
    print_refusal,
)
from geltrun.cli.parser import Options
from geltrun.model.errors import InputError
from geltrun.model.migration import Step
from geltrun.ops.operations.migration_commands import fetch_migration_status, run_migration_step
from geltrun.ops.operations.runner import MIGRATION_TIMEOUT_S


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = Options(parser).add
    add("step", choices=["status", *map(str, Step)])
    add_cluster_arguments(parser, MIGRATION_TIMEOUT_S)
    add("--to DEPLOYMENT_DIRECTORY", Path, "the target of the step")
    add("--slice N", parse_index, "default: all", nargs="+", default=[])
    add("--inventory FILE", Path, "the inventory CSV with the added routers")
    add_force_argument(parser)


def run_command(arguments: argparse.Namespace) -> None:
    if arguments.step == "status":
        print_operation(arguments, fetch_migration_status)
        return
    if arguments.to is None:
        message = f"step {arguments.step} needs --to DEPLOYMENT_DIRECTORY"
        if arguments.json:
            print_refusal(["migrate", arguments.step], message)
        raise InputError(message)
    print_operation(
        arguments,
        run_migration_step,
        step=arguments.step,
        target_directory=arguments.to,
        slices=arguments.slice or None,
        inventory_path=arguments.inventory,
        force=arguments.force,
    )
