"""``geltrun drain`` and ``undrain``: move traffic off links or sites, or let it return."""

import argparse

from geltrun.cli.operation_options import add_cluster_arguments, add_preview_arguments, open_client
from geltrun.cli.parser import Options
from geltrun.model.errors import InputError, RunError
from geltrun.ops.operations import drain
from geltrun.ops.operations.migrate import list_loaded_ids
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
        networks = {
            each: read_network(client.catalog.get_directory(each))
            for each in list_loaded_ids(states)
        }
        topology, start_states = drain.get_largest_topology(networks), client.start_states
        links = frozenset(drain.find_link(networks, name) for name in arguments.link)
        sites = frozenset(map(topology.get_site_index, arguments.site))
        if arguments.command == "undrain":
            await client.run_command(
                drain.write_undrains(start_states, links, sites, client.version)
            )
            print("Undrained.")
            return
        from geltrun.cli.change_preview import fetch_preview  # loads the solver
        from geltrun.ops.operations.guard import Change

        preview = await fetch_preview(client, Change(links, sites), states)
        if not preview.review_change(arguments):
            return
        async with preview.exclude_conflicts(arguments.force):
            command = drain.write_drains(start_states, topology, links, sites, client.version)
            records = await client.run_command(command)
        if arguments.force:  # The solver must not delay a forced drain.
            preview.print_prediction()
        try:
            await client.run_command(drain.wait_until_drained(states, networks, records))
        except (InputError, RunError) as error:
            raise RunError(f"the drain is recorded, but not complete: {error}") from error
    print(f"Drained: no router sends traffic through these {'links' if links else 'sites'}.")
