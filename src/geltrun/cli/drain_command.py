"""``geltrun drain`` and ``undrain``: move traffic off links, sites or routers, or let it return."""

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
from geltrun.ops.operations.commands import Command, States, format_routers
from geltrun.ops.operations.migrate import list_loaded_ids
from geltrun.storage.deployment import read_network


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_cluster_arguments(parser)
    add = Options(parser.add_mutually_exclusive_group(required=True)).add
    add("--link ID", str, "circuit IDs, or rows of links.csv", nargs="+", default=[])
    add("--site NAME", str, "applies to transit traffic only", nargs="+", default=[])
    add(
        "--router NAME",
        str,
        "also its own traffic, to its site's other routers",
        nargs="+",
        default=[],
    )
    if parser.get_default("command") == "drain":
        add_preview_arguments(parser)


async def run_command(arguments: argparse.Namespace) -> None:
    async with open_client(arguments) as client:
        if arguments.command == "undrain":
            _, links, sites, routers = _find_targets(client, arguments, await client.fetch_quorum())
            states, version = client.start_states, client.version
            await client.run_command(drain.write_undrains(states, links, sites, version, routers))
            print("Undrained.")
            return
        needs_turn = not (arguments.force or arguments.dry_run)
        result = await run_change(client, partial(_record_drain, client, arguments), needs_turn)
        if result is None:
            return
        wait, routers = result
        try:
            await client.run_command(wait)
            await drain.wait_until_withdrawn(client, routers)
        except (InputError, RunError) as error:
            raise RunError(f"the drain is recorded, but not complete: {error}") from error
    if arguments.router:
        print("Drained: these routers carry no traffic that another router can take.")
        return
    noun = "links" if arguments.link else "sites"
    print(f"Drained: no router sends traffic through these {noun}.")


async def _record_drain(
    client: OperatorClient, arguments: argparse.Namespace, states: States
) -> tuple[Command[None], frozenset[int]] | None:
    """Return the command that waits for the drain, and the withdrawn routers; None in a dry run."""
    networks, links, sites, routers = _find_targets(client, arguments, states)
    from geltrun.cli.change_preview import fetch_preview  # loads the solver
    from geltrun.ops.operations.guard import Change

    preview = await fetch_preview(
        client, Change(links, sites | routers, withdrawn_routers=routers), states
    )
    if not await preview.review_change(arguments):
        return None
    topology = drain.get_largest_topology(networks)
    # The version is that of the command's start, so it reverses no later ``undrain``.
    command = drain.write_drains(
        client.start_states, topology, links, sites, client.version, routers
    )
    records = await client.run_command(command)
    if arguments.force:  # The solver must not delay a forced drain.
        await preview.print_prediction()
    return drain.wait_until_drained(states, networks, records), routers


def _find_targets(
    client: OperatorClient, arguments: argparse.Namespace, states: States
) -> tuple[dict[str, Network], frozenset[int], frozenset[int], frozenset[int]]:
    """Return the loaded networks by ID, the links, the sites' routers and the routers."""
    networks = {
        each: read_network(client.catalog.get_directory(each)) for each in list_loaded_ids(states)
    }
    links = frozenset(drain.find_link(networks, name) for name in arguments.link)
    topology = drain.get_largest_topology(networks)
    site_routers = (topology.find_site_routers(topology.get_site_index(e)) for e in arguments.site)
    routers = frozenset(map(topology.get_router_index, arguments.router))
    old_routers = [index for index, each in states.items() if each.software_version == "0.5.0"]
    if routers and old_routers:
        raise InputError(f"--router needs version 0.6.0; upgrade {format_routers(old_routers)}")
    return networks, links, frozenset[int]().union(*site_routers), routers
