"""``geltrun status``: the slices, the busiest links and the most limited demands."""

import argparse

from geltrun.cli import inspection_options
from geltrun.cli.exit_status import ExitStatus
from geltrun.ops.inspection.status import describe_cluster


def add_arguments(parser: argparse.ArgumentParser) -> None:
    inspection_options.add_directory_argument(parser)
    inspection_options.add_view_arguments(parser)


def run_command(arguments: argparse.Namespace) -> int:
    cluster = inspection_options.read_cluster(arguments)
    snapshot = inspection_options.take_snapshot(cluster, arguments)
    inspection_options.print_view(describe_cluster(snapshot, arguments.top), arguments)
    return ExitStatus.SUCCESS if snapshot.reached_routers else ExitStatus.RUN_FAILED
