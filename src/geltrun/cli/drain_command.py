"""``geltrun drain`` and ``undrain``: move traffic off links or sites, or let it return."""

import argparse
from functools import partial

from geltrun.cli.operation_options import (
    add_cluster_arguments,
    add_preview_arguments,
    open_client,
    run_change,
)
from geltrun.cli.parser import Options
from geltrun.model.deployment import Network
from geltrun.model.errors import InputError, RunError
from geltrun.ops.operations import drain
from geltrun.ops.operations.client import OperatorClient
from geltrun.ops.operations.commands import Command, States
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
        if arguments.command == "undrain":
            _, links, sites = _find_targets(client, arguments, await client.fetch_quorum())
            command = drain.write_undrains(client.start_states, links, sites, client.version)
            await client.run_command(command)
            print("Undrained.")
            return
        needs_turn = not (arguments.force or arguments.dry_run)
        wait = await run_change(client, partial(_record_drain, client, arguments), needs_turn)
        if wait is None:
            return
        try:
            await client.run_command(wait)
        except (InputError, RunError) as error:
            raise RunError(f"the drain is recorded, but not complete: {error}") from error
    noun = "links" if arguments.link else "sites"
    print(f"Drained: no router sends traffic through these {noun}.")


async def _record_drain(
    client: OperatorClient, arguments: argparse.Namespace, states: States
) -> Command[None] | None:
    """Return the command that waits for the drain's completion, or None in a dry run."""
    networks, links, sites = _find_targets(client, arguments, states)
    from geltrun.cli.change_preview import fetch_preview  # loads the solver
    from geltrun.ops.operations.guard import Change

    preview = await fetch_preview(client, Change(links, sites), states)
    if not await preview.review_change(arguments):
        return None
    topology = drain.get_largest_topology(networks)
    # The version is that of the command's start, so it reverses no later ``undrain``.
    command = drain.write_drains(client.start_states, topology, links, sites, client.version)
    records = await client.run_command(command)
    if arguments.force:  # The solver must not delay a forced drain.
        await preview.print_prediction()
    return drain.wait_until_drained(states, networks, records)


def _find_targets(
    client: OperatorClient, arguments: argparse.Namespace, states: States
) -> tuple[dict[str, Network], frozenset[int], frozenset[int]]:
    """Return the loaded networks by deployment ID, and the named links and sites."""
    networks = {
        each: read_network(client.catalog.get_directory(each)) for each in list_loaded_ids(states)
    }
    links = frozenset(drain.find_link(networks, name) for name in arguments.link)
    topology = drain.get_largest_topology(networks)
    topology.check_one_router_per_site(f"geltrun {arguments.command}")
    sites = frozenset(map(topology.get_site_index, arguments.site))
    return networks, links, sites
