"""``geltrun node``: one controller, router or replayer in the foreground."""

import argparse
import pkgutil
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING

from geltrun.cli.argument_types import parse_count
from geltrun.cli.exit_status import ExitStatus
from geltrun.cli.parser import Options
from geltrun.model.errors import InputError
from geltrun.model.node import NodeId, Role
from geltrun.node.entry import NodeCrashError, NodeOptions, Serve, run_node
from geltrun.node.inventory import Inventory, read_inventory
from geltrun.storage.log_segments import DEFAULT_RETAINED_MIB
from geltrun.storage.run_directory import RunDirectory

if TYPE_CHECKING:
    from geltrun.router.driver import BuildDriver

OVS_DATA_PLANE = "ovs"
EMULATED_DATA_PLANE = "geltrun.lab.dataplane.emulated:EmulatedDataPlane"


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_node_arguments(parser)
    Options(parser).add("NODE", str, "controller-N, controller-N-I, router-N or replayer-N")
    Options(parser).add(
        "--data-plane MODULE:CLASS",
        str,
        "the driver that forwards a router's traffic; ovs is that for Open vSwitch",
        default=EMULATED_DATA_PLANE,
    )
    Options(parser).add("--switch-directory DIRECTORY", Path, "with ovs, the switch's OVS_RUNDIR")
    Options(parser).add(
        "--kbps-per-gbps N",
        parse_count,
        "with ovs, the kbit/s of packets that represent 1 Gbps",
        default=1_000_000,
    )


def run_command(arguments: argparse.Namespace) -> ExitStatus:
    if (arguments.data_plane == OVS_DATA_PLANE) != bool(arguments.switch_directory):
        raise InputError("--data-plane ovs and --switch-directory need each other")
    inventory = read_inventory(RunDirectory(arguments.cluster_directory).inventory_path)
    options = build_node_options(arguments, inventory, NodeId.from_name(arguments.node))
    try:
        run_node(options, partial(_load_role, arguments=arguments))
    except NodeCrashError:  # Standard error is the node's log, which has only JSON lines.
        return ExitStatus.RUN_FAILED
    return ExitStatus.SUCCESS


def _load_role(options: NodeOptions, arguments: argparse.Namespace) -> Serve:
    """Import one role only. The lab is needed just for a replayer and the default data plane."""
    if options.node.role is Role.REPLAYER or arguments.data_plane == EMULATED_DATA_PLANE:
        from geltrun.lab.supervisor.roles import load_emulated_role

        return load_emulated_role(options)
    if options.node.role is Role.CONTROLLER:
        from geltrun.controller.role import load_controller

        return load_controller(options)
    from geltrun.router.role import load_router
    from geltrun.router.service import RouterService

    return load_router(options, partial(RouterService, build_data_plane=_load_driver(arguments)))


def _load_driver(arguments: argparse.Namespace) -> "BuildDriver":
    if arguments.data_plane == OVS_DATA_PLANE:
        from geltrun.drivers.ovs.driver import OvsDriver
        from geltrun.drivers.ovs.switch import Switch

        switch = Switch(arguments.switch_directory.absolute(), arguments.kbps_per_gbps)
        return partial(OvsDriver, switch=switch)
    try:
        build_driver: BuildDriver = pkgutil.resolve_name(arguments.data_plane)
    except (ImportError, AttributeError, ValueError) as error:
        raise InputError(f"cannot load --data-plane {arguments.data_plane!r}: {error}") from error
    return build_driver


def add_node_arguments(parser: argparse.ArgumentParser) -> None:
    add = Options(parser).add
    add("CLUSTER_DIRECTORY", Path, "the output of `geltrun configure`")
    add("--listen ADDRESS", str, "IP address to bind (default: the inventory's host)")
    add("--insecure", bool, "allow connections beyond loopback without TLS")
    add(
        "--retained-log-mib N",
        parse_count,
        "a node's events to keep from after the scenario's last cycle",
        default=DEFAULT_RETAINED_MIB,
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
