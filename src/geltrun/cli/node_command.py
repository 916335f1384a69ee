"""``geltrun node``: one controller, router or replayer in the foreground."""

import argparse
from pathlib import Path

from geltrun.cli.argument_types import parse_count
from geltrun.cli.exit_status import ExitStatus
from geltrun.lab.supervisor.node import NodeOptions, run_node
from geltrun.model.node import NodeId
from geltrun.node.inventory import Inventory, read_inventory
from geltrun.storage.log_segments import DEFAULT_RETAINED_MIB
from geltrun.storage.run_directory import RunDirectory


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_node_arguments(parser)
    parser.add_argument("node", help="controller-N, router-N or replayer-N")


def run_command(arguments: argparse.Namespace) -> int:
    inventory = read_inventory(RunDirectory(arguments.cluster_directory).inventory_path)
    run_node(build_node_options(arguments, inventory, NodeId.from_name(arguments.node)))
    return ExitStatus.SUCCESS


def add_node_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("cluster_directory", type=Path, help="the output of `geltrun configure`")
    parser.add_argument(
        "--listen", metavar="ADDRESS", help="IP address to bind (default: the inventory's host)"
    )
    parser.add_argument(
        "--insecure", action="store_true", help="allow connections beyond loopback without TLS"
    )
    parser.add_argument(
        "--retained-log-mib",
        type=parse_count,
        default=DEFAULT_RETAINED_MIB,
        metavar="N",
        help="a node's events to keep from after the scenario's last cycle (default: %(default)s)",
    )


def build_node_options(
    arguments: argparse.Namespace, inventory: Inventory, node: NodeId
) -> NodeOptions:
    directory = RunDirectory(arguments.cluster_directory.resolve())
    return NodeOptions(
        directory,
        inventory,
        node,
        arguments.listen,
        arguments.insecure,
        retained_log_mib=arguments.retained_log_mib,
    )
