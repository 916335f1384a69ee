"""``geltrun drain``: move traffic off links or sites."""

import argparse

from geltrun.cli.change_preview import Preview, add_preview_arguments, fetch_model
from geltrun.cli.operation_options import add_drain_arguments, find_drain_targets, run_operation
from geltrun.ops.operations.client import OperatorClient
from geltrun.ops.operations.drain import set_drain, wait_until_drained
from geltrun.storage.deployment import read_deployment


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_drain_arguments(parser)
    add_preview_arguments(parser)


def run_command(arguments: argparse.Namespace) -> int:
    async def drain_targets(client: OperatorClient) -> None:
        states = await client.fetch_quorum()
        deployment = read_deployment(client.find_active_directory(states))
        topology = deployment.network.topology
        links, sites = find_drain_targets(arguments, topology)
        before = await fetch_model(client, states, deployment)
        preview = Preview(before, before.add_drains(links, sites))
        if preview.review_change(arguments):
            async with preview.exclude_conflicts(client, states, links, sites, arguments.force):
                await set_drain(client, states, links, sites, is_drained=True)
            if arguments.force:  # The solver must not delay a forced drain.
                preview.print_prediction()
            await wait_until_drained(client, topology, links, sites)
            print(
                f"Drained: no router sends traffic through these {'links' if links else 'sites'}."
            )

    return run_operation(arguments, drain_targets)
