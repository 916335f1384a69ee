"""``geltrun shares``: switch a running cluster between static and dynamic shares."""

import argparse

from geltrun.cli.argument_types import SHARE_MODES
from geltrun.cli.operation_options import add_cluster_arguments, open_client
from geltrun.model.shares import ShareMode
from geltrun.ops.operations.commands import change_share_mode, format_routers
from geltrun.storage.deployment import read_network


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_cluster_arguments(parser)
    parser.add_argument("mode", choices=SHARE_MODES)


async def run_command(arguments: argparse.Namespace) -> None:
    async with open_client(arguments) as client:
        states = await client.fetch_quorum()
        network = read_network(client.find_active_directory(states))
        # The router of a site whose circuits are all retired may be gone for good.
        sites, mode = network.topology.linked_routers.union(states), ShareMode(arguments.mode)
        await client.run_command(
            change_share_mode(sites, mode, client.version, client.start_states)
        )
        print(f"The shares are {mode}.")
        if mode is ShareMode.STATIC and (missing_sites := sites - states.keys()):
            print(
                f"No response from {format_routers(missing_sites)}. "
                "Each one switches when it next hears from a neighbour."
            )
