"""``geltrun node``: one controller, router or replayer in the foreground."""

import argparse
import pkgutil
from functools import partial
from pathlib import Path

from geltrun.cli.argument_types import parse_count
from geltrun.cli.exit_status import ExitStatus
from geltrun.model.errors import InputError
from geltrun.model.node import NodeId, Role
from geltrun.node.entry import NodeOptions, Serve, run_node
from geltrun.node.inventory import Inventory, read_inventory
from geltrun.storage.log_segments import DEFAULT_RETAINED_MIB
from geltrun.storage.run_directory import RunDirectory


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_node_arguments(parser)
    parser.add_argument("node", help="controller-N, controller-N-I, router-N or replayer-N")
    parser.add_argument(
        "--data-plane",
        default="geltrun.lab.dataplane.emulated:EmulatedDataPlane",
        metavar="MODULE:CLASS",
        help="the driver that forwards a router's traffic (default: the emulated one)",
    )


def run_command(arguments: argparse.Namespace) -> int:
    inventory = read_inventory(RunDirectory(arguments.cluster_directory).inventory_path)
    options = build_node_options(arguments, inventory, NodeId.from_name(arguments.node))
    run_node(options, partial(_load_role, data_plane_name=arguments.data_plane))
    return ExitStatus.SUCCESS


def _load_role(options: NodeOptions, data_plane_name: str) -> Serve:
    """Import one role only. The lab is needed just for a replayer and the default data plane."""
    if options.node.role is Role.CONTROLLER:
        from geltrun.controller.role import load_controller

        return load_controller(options)
    if options.node.role is Role.REPLAYER:
        from geltrun.lab.supervisor.roles import load_emulated_role

        return load_emulated_role(options)
    from geltrun.router.role import load_router

    try:
        build_data_plane = pkgutil.resolve_name(data_plane_name)
    except (ImportError, AttributeError, ValueError) as error:
        raise InputError(f"cannot load --data-plane {data_plane_name!r}: {error}") from error
    return load_router(options, build_data_plane)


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
