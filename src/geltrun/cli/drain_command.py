"""``geltrun drain`` and ``undrain``: move traffic off links or sites, or let it return."""

import argparse

from geltrun.cli.operation_options import add_cluster_arguments, add_preview_arguments, open_client
from geltrun.cli.parser import Options
from geltrun.ops.operations.drain import set_drain, wait_until_drained
from geltrun.storage.deployment import read_network


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_cluster_arguments(parser)
    add = Options(parser.add_mutually_exclusive_group(required=True)).add
    add("--link ID", str, "circuit IDs, or rows of links.csv", nargs="+", default=[])
    add("--site NAME", str, "applies to transit traffic only", nargs="+", default=[])
    if parser.get_default("command") == "drain":
        add_preview_arguments(parser)


async def run_command(arguments: argparse.Namespace) -> None:
    async with open_client(arguments) as client:
        states = await client.fetch_quorum()
        directory = client.find_active_directory(states)
        topology = read_network(directory).topology
        links = frozenset(map(topology.get_link_index, arguments.link))
        sites = frozenset(map(topology.get_site_index, arguments.site))
        if arguments.command == "undrain":
            await set_drain(client, links, sites, is_drained=False)
            print("Undrained.")
            return
        from geltrun.cli.change_preview import fetch_preview  # loads the solver
        from geltrun.ops.operations.guard import Change

        preview = await fetch_preview(client, Change(links, sites), states)
        if not preview.review_change(arguments):
            return
        async with preview.exclude_conflicts(arguments.force):
            await set_drain(client, links, sites, is_drained=True)
        if arguments.force:  # The solver must not delay a forced drain.
            preview.print_prediction()
        await wait_until_drained(client, topology, links, sites)
    print(f"Drained: no router sends traffic through these {'links' if links else 'sites'}.")
