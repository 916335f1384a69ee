"""``geltrun configure``: the directory from which a cluster of machines starts."""

import argparse
import time
from datetime import UTC, datetime
from pathlib import Path

from geltrun.cli.argument_types import parse_cycle_seconds, parse_positive_number
from geltrun.cli.parser import Options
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
    add = Options(parser).add
    add("--inventory FILE", Path, "CSV with node,host,port,data_directory", required=True)
    add(
        "--cycle-seconds S", parse_cycle_seconds, "wall time of one cycle (default: the scenario's)"
    )
    add("--start-delay S", parse_positive_number, "from this command's end to cycle 0", default=300)


def run_command(arguments: argparse.Namespace) -> None:
    def read_inventory(network: Network) -> Inventory:
        return read_inventory_csv(
            arguments.inventory, list_nodes(network), not arguments.gnmi_reads
        )

    run = prepare_run(arguments, check_network=read_inventory)
    write_json(read_inventory(run.deployment.network), run.run_directory.inventory_path)
    write_targets(run.run_directory)
    epoch_s = time.time() + arguments.start_delay
    run.write_cluster_files(arguments.cycle_seconds or run.settings.interval_s, epoch_s)
    start_time = datetime.fromtimestamp(epoch_s, UTC).isoformat(timespec="seconds")
    print(f"Wrote {arguments.output}. Cycle 0 starts at {start_time}.")
