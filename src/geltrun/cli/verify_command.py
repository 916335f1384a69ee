"""``geltrun verify``: check the promises, drains, freezes and policy from the logs."""

import argparse

from geltrun.cli.report_command import add_evaluation_arguments
from geltrun.cli.report_text import print_promises
from geltrun.lab.evaluation.report import EvaluationOptions, check_run
from geltrun.model.errors import InputError
from geltrun.storage.run_directory import RunDirectory

add_arguments = add_evaluation_arguments


def run_command(arguments: argparse.Namespace) -> int:
    directory = RunDirectory(arguments.output_directory)
    if directory.is_shadow:
        raise InputError(f"{directory.root} is a shadow cluster; use `geltrun report`")
    options = EvaluationOptions(reference=arguments.reference, worker_count=arguments.workers)
    return print_promises(check_run(directory, options))
