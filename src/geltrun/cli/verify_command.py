"""``geltrun verify``: check the promises, drains and freezes from the logs. It writes nothing."""

import argparse

from geltrun.cli.report_command import add_evaluation_arguments
from geltrun.cli.report_text import print_promises
from geltrun.lab.evaluation.report import EvaluationOptions, check_run
from geltrun.storage.run_directory import RunDirectory

add_arguments = add_evaluation_arguments


def run_command(arguments: argparse.Namespace) -> int:
    options = EvaluationOptions(reference=arguments.reference, worker_count=arguments.workers)
    return print_promises(check_run(RunDirectory(arguments.output_directory), options))
