"""``geltrun certify``: a certificate for every node, the operator and the observer."""

import argparse
from pathlib import Path

from geltrun.cli.argument_types import build_range_parser
from geltrun.cli.parser import Options
from geltrun.model.errors import InputError
from geltrun.node.certificates import AUTHORITY_VALIDITY_DAYS, issue_certificates
from geltrun.node.inventory import get_node_slice, read_inventory
from geltrun.node.transport import OBSERVER, OPERATOR
from geltrun.storage.deployment import read_network
from geltrun.storage.run_directory import RunDirectory
from geltrun.storage.selection import DeploymentCatalog


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = Options(parser).add
    add("CLUSTER_DIRECTORY", Path, "the output of `geltrun configure`")
    add("AUTHORITY_DIRECTORY", Path, "holds the signing key; created if it is absent")
    add("--days N", build_range_parser(1, AUTHORITY_VALIDITY_DAYS), "validity", default=365)


def run_command(arguments: argparse.Namespace) -> None:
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
