"""``geltrun undrain``: let traffic return to links or sites."""

import argparse

from geltrun.cli.operation_options import add_drain_arguments, find_drain_targets, run_operation
from geltrun.ops.operations.client import OperatorClient
from geltrun.ops.operations.drain import set_drain
from geltrun.storage.deployment import read_network

add_arguments = add_drain_arguments


def run_command(arguments: argparse.Namespace) -> int:
    async def undrain_targets(client: OperatorClient) -> None:
        states = await client.fetch_quorum()
        topology = read_network(client.find_active_directory(states)).topology
        links, sites = find_drain_targets(arguments, topology)
        await set_drain(client, states, links, sites, is_drained=False)
        print("Undrained.")

    return run_operation(arguments, undrain_targets)
