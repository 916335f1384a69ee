"""``geltrun report``: evaluate a run from its logs, and print the result."""

import argparse
from pathlib import Path

from geltrun.cli.argument_types import parse_count, parse_index
from geltrun.cli.report_text import print_report
from geltrun.lab.evaluation.report import DEFAULT_OPTIONS, EvaluationOptions, evaluate_run
from geltrun.storage.run_directory import RunDirectory


def add_evaluation_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("output_directory", type=Path, help="the directory of a finished run")
    parser.add_argument(
        "--reference",
        type=lambda text: RunDirectory(Path(text)),
        metavar="DIRECTORY",
        help="the same run without its controller faults, for the isolation promise "
        "(default: OUTPUT_DIRECTORY/reference, if it exists)",
    )
    parser.add_argument(
        "--workers", type=parse_count, metavar="N", help="processes to use (default: every core)"
    )


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_evaluation_arguments(parser)
    parser.add_argument("--trace", action="store_true", help="also write trace/")
    parser.add_argument(
        "--no-baselines", action="store_true", help="skip the central baseline and the optimum"
    )
    parser.add_argument(
        "--breakdown-cycles",
        type=parse_index,
        default=DEFAULT_OPTIONS.breakdown_cycle_count,
        metavar="N",
        help="attribute the loss of N evenly spaced cycles to its causes (default: %(default)s)",
    )


def run_command(arguments: argparse.Namespace) -> int:
    options = EvaluationOptions(
        has_baselines=not arguments.no_baselines,
        breakdown_cycle_count=arguments.breakdown_cycles,
        reference=arguments.reference,
        worker_count=arguments.workers,
    )
    directory = RunDirectory(arguments.output_directory)
    return print_report(evaluate_run(directory, arguments.trace, options))
