"""``geltrun configure``: the directory from which a cluster of machines starts."""

import argparse
import time
from datetime import UTC, datetime
from pathlib import Path

from geltrun.cli.argument_types import parse_cycle_seconds, parse_positive_number
from geltrun.cli.exit_status import ExitStatus
from geltrun.cli.run_options import (
    add_integration_arguments,
    add_run_arguments,
    prepare_run,
)
from geltrun.model.deployment import Network
from geltrun.node.inventory import Inventory, list_nodes
from geltrun.node.monitoring.targets import write_targets
from geltrun.ops.formats.inventory_csv import read_inventory_csv
from geltrun.storage.run_directory import write_json


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_run_arguments(parser)
    add_integration_arguments(parser)
    parser.add_argument(
        "--inventory",
        type=Path,
        required=True,
        metavar="FILE",
        help="CSV with the columns node, host, port and data_directory",
    )
    parser.add_argument(
        "--cycle-seconds",
        type=parse_cycle_seconds,
        metavar="S",
        help="wall time of one cycle (default: the traffic's interval)",
    )
    parser.add_argument(
        "--start-delay",
        type=parse_positive_number,
        default=300.0,
        metavar="S",
        help="seconds from the end of this command to cycle 0 (default: %(default)g)",
    )


def run_command(arguments: argparse.Namespace) -> int:
    def read_inventory(network: Network) -> Inventory:
        return read_inventory_csv(arguments.inventory, list_nodes(network))

    run = prepare_run(arguments, check_network=read_inventory)
    write_json(read_inventory(run.deployment.network), run.run_directory.inventory_path)
    write_targets(run.run_directory)
    epoch_s = time.time() + arguments.start_delay
    run.write_cluster_files(arguments.cycle_seconds or run.settings.interval_s, epoch_s)
    start_time = datetime.fromtimestamp(epoch_s, UTC).isoformat(timespec="seconds")
    print(f"Wrote {arguments.output}. Cycle 0 starts at {start_time}.")
    return ExitStatus.SUCCESS
