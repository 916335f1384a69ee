"""``geltrun events``: what happened in a period."""

import argparse

from geltrun.cli import inspection_options
from geltrun.cli.parser import Options
from geltrun.ops.inspection.recording import Recording
from geltrun.ops.inspection.timeline import find_first_time, list_timeline


def add_arguments(parser: argparse.ArgumentParser) -> None:
    inspection_options.add_directory_argument(parser)
    inspection_options.add_period_arguments(parser)
    Options(parser).add("--json", bool, "print JSON instead of a table")


def run_command(arguments: argparse.Namespace) -> None:
    recording = Recording(inspection_options.read_cluster(arguments))
    period_s = inspection_options.choose_period(recording, arguments, find_first_time(recording))
    since, until = map(recording.calendar.format_time, period_s)
    view = {"since": since, "until": until, "events": list_timeline(recording, *period_s)}
    inspection_options.print_view(view, arguments)
