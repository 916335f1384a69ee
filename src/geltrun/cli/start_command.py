"""``geltrun start``: the nodes that the inventory assigns to one machine."""

import argparse
import asyncio
import socket
from contextlib import ExitStack

from geltrun.cli.node_command import add_node_arguments, build_node_options
from geltrun.lab.supervisor.machine import supervise_nodes
from geltrun.lab.supervisor.processes import raise_descriptor_limit
from geltrun.node.entry import run_until_terminated
from geltrun.node.inventory import read_inventory
from geltrun.storage.run_directory import RunDirectory

# In each node's data directory. It stays locked while the node restarts.
SUPERVISOR_LOCK_NAME = "supervisor.lock"


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_node_arguments(parser)
    parser.add_argument("--host", help="this machine's name in the inventory (default: hostname)")


def run_command(arguments: argparse.Namespace) -> None:
    inventory = read_inventory(RunDirectory(arguments.cluster_directory).inventory_path)
    nodes = inventory.find_host_nodes(arguments.host or socket.gethostname())
    node_options = [build_node_options(arguments, inventory, node) for node in nodes]
    for options in node_options:
        options.build_connector()  # A node without a key or a certificate would restart forever.
        print(f"Starting {options.node} on {options.get_listen_address()}", flush=True)

    async def supervise_forever() -> None:
        async with supervise_nodes(node_options, f"supervisor-{nodes[0]}"):
            await asyncio.Future()

    raise_descriptor_limit()
    with ExitStack() as stack:
        for options in node_options:
            stack.enter_context(options.lock_node(SUPERVISOR_LOCK_NAME))
        asyncio.run(run_until_terminated(supervise_forever()))
