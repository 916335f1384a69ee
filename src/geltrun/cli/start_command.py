"""``geltrun start``: the nodes that the inventory assigns to one machine."""

import argparse
import asyncio
import logging
import signal
import socket
from collections.abc import Sequence
from contextlib import suppress

from geltrun.cli.node_command import add_node_arguments, build_node_options
from geltrun.lab.supervisor.machine import supervise_nodes
from geltrun.lab.supervisor.process_list import ProcessList
from geltrun.model.errors import InputError
from geltrun.node.entry import NodeOptions, run_until_terminated
from geltrun.node.frames.sockets import raise_descriptor_limit
from geltrun.node.inventory import read_inventory
from geltrun.node.monitoring.logs import log_in_background
from geltrun.storage.run_directory import RunDirectory


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_node_arguments(parser)
    parser.add_argument("--host", help="this machine's name in the inventory (default: hostname)")


def run_command(arguments: argparse.Namespace) -> None:
    directory = RunDirectory(arguments.cluster_directory)
    inventory = read_inventory(directory.inventory_path)
    logging.basicConfig(format="%(message)s")
    process_list = ProcessList(directory, inventory)
    process_list.stop_moved_orphans()
    nodes = inventory.find_host_nodes(arguments.host or socket.gethostname())
    # This supervisor would otherwise start another one's nodes as soon as that one is stopped.
    supervised_nodes = process_list.find_supervised_nodes()
    nodes = [node for node in nodes if str(node) not in supervised_nodes] or nodes
    node_options = [build_node_options(arguments, inventory, node) for node in nodes]
    _check_configuration(node_options)
    with suppress(OSError):  # An unwritable standard output must not stop the nodes.
        for options in node_options:
            print(f"Starting {options.node} on {options.listen_entry.address}", flush=True)

    async def supervise_forever() -> None:
        # ``main`` blocked them. Now they cancel this task, and the supervisor stops the nodes.
        signal.pthread_sigmask(signal.SIG_UNBLOCK, (signal.SIGINT, signal.SIGTERM))
        async with supervise_nodes(node_options, f"supervisor-{nodes[0]}"):
            await asyncio.Future()

    raise_descriptor_limit()
    with log_in_background():
        asyncio.run(run_until_terminated(supervise_forever()))


def _check_configuration(node_options: Sequence[NodeOptions]) -> None:
    """Raise the first node's error if no node has valid addresses, and a key or a certificate."""
    errors = []
    for options in node_options:
        try:
            options.get_listen_address()
            options.build_connector()
        except InputError as error:
            errors.append(error)
        else:
            return
    raise errors[0]
