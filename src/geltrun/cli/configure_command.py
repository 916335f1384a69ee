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
from geltrun.model.alignment import Alignment, respell_names
from geltrun.model.deployment import Network
from geltrun.model.errors import InputError
from geltrun.model.topology import Topology
from geltrun.node.inventory import Inventory, list_nodes
from geltrun.node.monitoring.targets import write_targets
from geltrun.ops.formats.inventory_csv import read_inventory_csv
from geltrun.ops.formats.topology_csv import read_topology
from geltrun.storage.deployment import read_network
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

    if arguments.deployment and arguments.scenario_directory:
        topology = read_topology(arguments.scenario_directory)
        _check_names(topology, read_network(arguments.deployment).topology, arguments.deployment)
    run = prepare_run(arguments, check_network=read_inventory)
    write_json(read_inventory(run.deployment.network), run.run_directory.inventory_path)
    write_targets(run.run_directory)
    epoch_s = time.time() + arguments.start_delay
    run.write_cluster_files(arguments.cycle_seconds or run.settings.interval_s, epoch_s)
    start_time = datetime.fromtimestamp(epoch_s, UTC).isoformat(timespec="seconds")
    print(f"Wrote {arguments.output}. Cycle 0 starts at {start_time}.")


def _check_names(topology: Topology, deployed: Topology, origin: Path) -> None:
    """Refuse a scenario by which the inventory or a command would name other equipment."""
    if set(topology.router_names) != set(deployed.router_names):
        return  # ``prepare_run`` refuses another network.
    for index, names in enumerate(zip(topology.router_names, deployed.router_names, strict=True)):
        if names[0] != names[1]:
            raise InputError(
                f"router-{index} is {names[0]!r} in the scenario, but {names[1]!r} in {origin}; "
                "use the scenario's rows in their provisioned order, or provision it again"
            )
    topology = respell_names(deployed, topology)
    if not topology.is_same_network(deployed):
        topology = Alignment.from_topologies(deployed, topology).topology
    groups, deployed_groups = topology.risk_groups or {}, deployed.risk_groups or {}
    circuits, deployed_circuits = topology.circuit_links, deployed.circuit_links
    names_by_kind = {
        "shared-risk group": [
            e for e in groups if set(groups[e]) != set(deployed_groups.get(e, ()))
        ],
        "circuit ID": [e for e in circuits if circuits[e] != deployed_circuits.get(e)],
    }
    for kind, changed_names in names_by_kind.items():
        if changed_names and topology.is_same_network(deployed):
            raise InputError(
                f"{origin} was provisioned with other links for the {kind} {changed_names[0]!r} "
                "than the scenario's; provision it from the scenario"
            )
