"""``geltrun report``: evaluate a run from its logs, and print the result."""

import argparse
from dataclasses import replace
from pathlib import Path

from geltrun.cli import inspection_options
from geltrun.cli.argument_types import parse_count, parse_index
from geltrun.cli.report_text import format_cycles, print_promises, print_report
from geltrun.cli.shadow_text import print_shadow_report
from geltrun.lab.evaluation.report import (
    DEFAULT_OPTIONS,
    EvaluationOptions,
    check_period,
    evaluate_run,
)
from geltrun.model.errors import InputError
from geltrun.ops.inspection.recording import Recording
from geltrun.ops.inspection.snapshot import Cluster
from geltrun.storage.run_directory import RunDirectory


def add_evaluation_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("output_directory", type=Path, help="of a run or a cluster")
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
    inspection_options.add_period_arguments(parser)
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
    if directory.is_shadow:
        return print_shadow_report(directory, arguments)
    if not inspection_options.has_period(arguments):
        return print_report(evaluate_run(directory, arguments.trace, options))
    if arguments.trace:
        raise InputError("--trace covers the whole run, so it takes no cycle, time or period")
    recording = Recording(Cluster.from_directory(directory))
    period_s = inspection_options.choose_period(recording, arguments)
    checks = check_period(directory, replace(options, breakdown_cycle_count=0), *period_s)
    since, until = map(recording.calendar.format_time, period_s)
    print(f"Cycles from {since} to {until}\n\n{format_cycles(checks.cycles)}\n")
    print("Overload and throughput are judged on these cycles, and the rest on the whole logs.\n")
    return print_promises(checks)
