"""``geltrun circuit``: add, resize or retire a circuit of a running cluster."""

import argparse
import asyncio
from contextlib import suppress
from functools import partial

from geltrun.cli.argument_types import build_range_parser, parse_positive_number
from geltrun.cli.change_preview import fetch_preview
from geltrun.cli.operation_options import (
    MIGRATION_TIMEOUT_S,
    add_cluster_arguments,
    add_preview_arguments,
    open_client,
    print_skipped_nodes,
    run_change,
)
from geltrun.cli.parser import Options
from geltrun.model.deployment import Deployment
from geltrun.model.errors import InputError, RunError
from geltrun.model.limits import MAX_LATENCY_MS, MAX_RATE_GBPS
from geltrun.model.migration import find_reversed_links
from geltrun.model.topology import Topology
from geltrun.ops.operations import circuits
from geltrun.ops.operations.ballot import has_later_step
from geltrun.ops.operations.client import OperatorClient
from geltrun.ops.operations.commands import States
from geltrun.ops.operations.guard import Change
from geltrun.ops.operations.migrate import Migration, list_loaded_ids
from geltrun.storage.deployment import read_deployment


def add_arguments(parser: argparse.ArgumentParser) -> None:
    subparsers = parser.add_subparsers(dest="change", required=True)
    for name, summary in {
        "add": "use a circuit that has been turned up",
        "resize": "change a circuit's capacity: after it is raised, or before it is lowered",
        "retire": "stop using a circuit",
    }.items():
        subparser = subparsers.add_parser(name, help=summary, description=summary)
        add_cluster_arguments(subparser, MIGRATION_TIMEOUT_S)
        add = Options(subparser).add
        add("CIRCUIT", str, "its circuit ID, or the row of an existing link")
        if name == "add":
            add("sites SITE", nargs=2)
            add("--latency-ms MS", build_range_parser(0.0, MAX_LATENCY_MS), required=True)
            add("--srlg NAME", str, "its shared-risk groups", nargs="+")
        if name == "retire":
            subparser.set_defaults(capacity_gbps=0.0, reverse_capacity_gbps=0.0)
        else:
            add("--capacity-gbps GBPS", parse_positive_number, "per direction", required=True)
            add(
                "--reverse-capacity-gbps GBPS",
                build_range_parser(0.0, MAX_RATE_GBPS),
                "from its second site to its first, if the directions differ",
            )
        add_preview_arguments(subparser)


async def run_command(arguments: argparse.Namespace) -> None:
    async with open_client(arguments) as client:
        start_topology = client.catalog.read_active_network().topology
        apply_change = partial(_change_circuit, client, arguments, start_topology)
        await run_change(client, apply_change, needs_turn=not arguments.dry_run)


async def _change_circuit(
    client: OperatorClient, arguments: argparse.Namespace, start_topology: Topology, states: States
) -> None:
    """A command that started later can have had its turn first. This one then keeps its change."""
    loaded = [read_deployment(client.catalog.get_directory(e)) for e in list_loaded_ids(states)]
    source, target = _select_deployments(arguments, loaded)
    topologies = start_topology, source.network.topology, target.network.topology
    is_overtaken = has_later_step(states, client.start_states, client.version)
    if is_overtaken and find_reversed_links(*topologies):
        raise RunError(f"a later command has changed circuit {arguments.circuit}")
    if target not in loaded:
        target = await asyncio.to_thread(circuits.recompute_safe_plans, target)
    preview = await fetch_preview(client, Change(migration=(source, target)), states)
    if not await preview.review_change(arguments):
        return
    if arguments.force:
        await preview.print_prediction()
    migration = Migration(client, source.deployment_id, target, arguments.force, states)
    await migration.apply_all_steps(None if arguments.force else preview.repeat_check)
    print(f"The cluster runs {client.catalog.get_directory(target.deployment_id)}.")
    print_skipped_nodes(migration.skipped_nodes)


def _edit_topology(arguments: argparse.Namespace, topology: Topology) -> Topology:
    topology.check_one_router_per_site("geltrun circuit")
    capacities_gbps = arguments.capacity_gbps, arguments.reverse_capacity_gbps
    if arguments.change != "add":
        return circuits.set_capacity(topology, arguments.circuit, *capacities_gbps)
    topology = circuits.add_circuit(
        topology, arguments.circuit, arguments.sites, arguments.latency_ms, *capacities_gbps
    )
    if arguments.srlg:
        return circuits.set_risk_groups(topology, f"id:{arguments.circuit}", arguments.srlg)
    return topology


def _select_deployments(
    arguments: argparse.Namespace, loaded: list[Deployment]
) -> tuple[Deployment, Deployment]:
    """Return the source and the target. A repeated command resumes its open migration."""
    for source, target in zip(loaded, reversed(loaded), strict=True):
        with suppress(InputError):
            topology = _edit_topology(arguments, source.network.topology)
            if circuits.has_same_inputs(circuits.replace_topology(source, topology), target):
                return source, target
    if len(loaded) > 1:
        raise InputError("a migration is open; finish it first (see `geltrun migrate status`)")
    topology = _edit_topology(arguments, loaded[0].network.topology)
    return loaded[0], circuits.replace_topology(loaded[0], topology)
