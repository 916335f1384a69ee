"""``geltrun simulate``: the controller and router logic on a virtual clock."""

import argparse

from geltrun.cli.report_text import print_report
from geltrun.cli.run_options import add_run_arguments, add_trace_argument, prepare_run
from geltrun.lab.evaluation.report import evaluate_run
from geltrun.lab.simulation.runner import simulate_scenario


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_run_arguments(parser)
    add_trace_argument(parser)


def run_command(arguments: argparse.Namespace) -> int:
    run = prepare_run(arguments)
    directory = run.run_directory
    simulate_scenario(
        run.scenario, run.deployment, run.settings, run.cycle_count, directory, show_progress=True
    )
    return print_report(evaluate_run(directory, arguments.trace))
