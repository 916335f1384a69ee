"""What the commands that change a running cluster have in common."""

import argparse
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path

from tabulate import tabulate

from geltrun.cli.argument_types import parse_positive_number
from geltrun.cli.parser import Options
from geltrun.model.intent import MAX_ORIGIN_TEXT_LENGTH
from geltrun.ops.operations.result import (
    CommandFailedError,
    CommandInterrupt,
    CommandRefusedError,
    CommandResult,
    Outcome,
)
from geltrun.ops.operations.runner import DEFAULT_TIMEOUT_S, create_result
from geltrun.storage.run_directory import format_json

MIGRATION_STATE_FORMATS = {
    "active": "{deployment_id}",
    "prepared": "{deployment_id}, prepared for {other_deployment_id}",
    "committed": "{deployment_id}, committed from {other_deployment_id}",
    "not_loaded": "has not loaded its deployment, and admits nothing",
    "no_response": "no response",
}


def add_cluster_arguments(
    parser: argparse.ArgumentParser, default_timeout_s: float = DEFAULT_TIMEOUT_S
) -> None:
    add = Options(parser).add
    add("CLUSTER_DIRECTORY", Path)
    add("--timeout S", parse_positive_number, "to wait for the nodes", default=default_timeout_s)
    add("--reason TEXT", str, f"for `geltrun events`; at most {MAX_ORIGIN_TEXT_LENGTH} characters")
    add("--json", bool, "print the result as JSON, also if the command is refused or fails")


def add_force_argument(parser: argparse.ArgumentParser) -> None:
    summary = "proceed even if a site is cut off, or interactive traffic or over 1%% of all is lost"
    Options(parser).add("--force", bool, summary)


def add_preview_arguments(parser: argparse.ArgumentParser) -> None:
    Options(parser).add("--dry-run", bool, "only print the predicted loss")
    add_force_argument(parser)


def print_operation(
    arguments: argparse.Namespace,
    operation: Callable[..., CommandResult],
    *values: object,
    **options: object,
) -> None:
    """Call a function of the Python API with the common options, and print its result."""
    options |= {"reason": arguments.reason or "", "timeout_s": arguments.timeout}
    if not arguments.json:
        options["on_message"] = partial(print, flush=True)
    try:
        result = operation(arguments.cluster_directory, *values, **options)
    except (CommandRefusedError, CommandFailedError, CommandInterrupt) as error:
        _print_result(error.result, arguments.json)
        raise
    _print_result(result, arguments.json)


def print_refusal(words: Sequence[object], message: str) -> None:
    """Print the JSON result of a command line that is invalid."""
    result = create_result(words)
    result.outcome, result.error = Outcome.REFUSED, message
    _print_result(result, is_json=True)


def _print_result(result: CommandResult, is_json: bool) -> None:
    if is_json:
        print(format_json(result).decode())
    elif result.slices:
        rows = [
            (
                row.slice,
                row.controller,
                row.router_count,
                MIGRATION_STATE_FORMATS[row.state].format_map(vars(row)),
            )
            for row in result.slices
        ]
        headers = "slice", "controller", "routers", "deployment"
        print(tabulate(rows, headers, disable_numparse=True))
