"""``geltrun verify``: check the five promises from the logs. It writes nothing."""

import argparse

from geltrun.cli.report_command import add_evaluation_arguments
from geltrun.cli.report_text import print_promises
from geltrun.lab.evaluation.report import EvaluationOptions, compute_report
from geltrun.storage.run_directory import RunDirectory

add_arguments = add_evaluation_arguments


def run_command(arguments: argparse.Namespace) -> int:
    options = EvaluationOptions(
        breakdown_cycle_count=0, reference=arguments.reference, worker_count=arguments.workers
    )
    directory = RunDirectory(arguments.output_directory)
    return print_promises(compute_report(directory, write_trace=False, options=options))
