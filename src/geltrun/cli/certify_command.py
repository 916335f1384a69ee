"""``geltrun certify``: a certificate for every node, the operator and the observer."""

import argparse
from pathlib import Path

from geltrun.cli.argument_types import build_range_parser
from geltrun.cli.exit_status import ExitStatus
from geltrun.model.errors import InputError
from geltrun.node.certificates import AUTHORITY_VALIDITY_DAYS, issue_certificates
from geltrun.node.inventory import get_node_slice, read_inventory
from geltrun.node.transport import OBSERVER, OPERATOR
from geltrun.storage.deployment import read_network
from geltrun.storage.run_directory import RunDirectory
from geltrun.storage.selection import DeploymentCatalog


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("cluster_directory", type=Path, help="the output of `geltrun configure`")
    parser.add_argument(
        "authority_directory", type=Path, help="holds the signing key; created if it is absent"
    )
    parser.add_argument(
        "--days",
        type=build_range_parser(1, AUTHORITY_VALIDITY_DAYS),
        default=365,
        help="validity (default: %(default)s)",
    )


def run_command(arguments: argparse.Namespace) -> int:
    directory = RunDirectory(arguments.cluster_directory)
    if arguments.authority_directory.resolve().is_relative_to(directory.root.resolve()):
        raise InputError(
            f"authority_directory {arguments.authority_directory} is inside {directory.root},"
            " which is copied to the machines"
        )
    catalog = DeploymentCatalog(directory.deployment_directory)
    slice_by_name: dict[str, int | None] = {OBSERVER: None, OPERATOR: None}
    for network in map(read_network, catalog.list_directories()):
        nodes = read_inventory(directory.inventory_path).list_nodes(network)
        slice_by_name |= {str(node): get_node_slice(network, node) for node in nodes}
    output_directory = directory.certificate_directory
    issue_certificates(
        slice_by_name, output_directory, arguments.authority_directory, arguments.days
    )
    print(f"Wrote {len(slice_by_name)} certificates to {output_directory}.")
    return ExitStatus.SUCCESS
