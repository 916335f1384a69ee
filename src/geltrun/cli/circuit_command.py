"""``geltrun circuit``: add, resize or retire a circuit of a running cluster."""

import argparse
from contextlib import suppress

from geltrun.cli.argument_types import build_range_parser, parse_positive_number
from geltrun.cli.change_preview import fetch_preview
from geltrun.cli.operation_options import (
    MIGRATION_TIMEOUT_S,
    add_cluster_arguments,
    add_preview_arguments,
    open_client,
    print_skipped_nodes,
)
from geltrun.cli.parser import Options
from geltrun.model.deployment import Deployment
from geltrun.model.errors import InputError
from geltrun.model.limits import MAX_LATENCY_MS, MAX_RATE_GBPS
from geltrun.model.topology import Topology
from geltrun.ops.operations import circuits
from geltrun.ops.operations.ballot import DeploymentChangedError, can_take_over, is_migration_forced
from geltrun.ops.operations.client import OperatorClient
from geltrun.ops.operations.commands import States, collect_intent
from geltrun.ops.operations.guard import Change
from geltrun.ops.operations.migrate import Migration, list_loaded_ids
from geltrun.storage.deployment import read_deployment

# The change is derived again after each earlier command that has changed the deployment meanwhile.
MAX_EARLIER_COMMAND_COUNT = 3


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
        states = await client.fetch_quorum()
        for _ in range(MAX_EARLIER_COMMAND_COUNT):
            with suppress(DeploymentChangedError):
                await _change_circuit(client, arguments, states)
                return
            states = await _complete_earlier_command(client)
        await _change_circuit(client, arguments, states)


async def _change_circuit(
    client: OperatorClient, arguments: argparse.Namespace, states: States
) -> None:
    loaded = _read_deployments(client, list_loaded_ids(states))
    source, target = _select_deployments(arguments, loaded)
    if target not in loaded:
        target = circuits.recompute_safe_plans(target)
    await _run_migration(client, arguments, states, source, target)


async def _complete_earlier_command(client: OperatorClient) -> States:
    """This command's ballot may have stopped it in mid-migration. Return the states afterwards."""
    states = await client.fetch_quorum()
    if not can_take_over(states, client.start_states, client.version):
        return states
    if (selection := collect_intent(states).selections[0]).other_id:
        print("Completing the migration of an earlier command first.")
        active, other = _read_deployments(client, selection.deployment_ids)
        source, target = (active, other) if selection.is_prepared else (other, active)
        options = argparse.Namespace(dry_run=False, force=is_migration_forced(states))
        await _run_migration(client, options, states, source, target)
    return await client.fetch_quorum()


async def _run_migration(
    client: OperatorClient,
    arguments: argparse.Namespace,
    states: States,
    source: Deployment,
    target: Deployment,
) -> None:
    preview = await fetch_preview(client, Change(migration=(source, target)), states)
    if not preview.review_change(arguments):
        return
    if arguments.force:
        preview.print_prediction()
    migration = Migration(client, source.deployment_id, target, arguments.force)
    async with preview.exclude_conflicts(arguments.force):
        await migration.apply_all_steps(None if arguments.force else preview.repeat_check)
    print(f"The cluster runs {client.catalog.get_directory(target.deployment_id)}.")
    print_skipped_nodes(migration.skipped_nodes)


def _read_deployments(client: OperatorClient, deployment_ids: list[str]) -> list[Deployment]:
    return [read_deployment(client.catalog.get_directory(each)) for each in deployment_ids]


def _edit_topology(arguments: argparse.Namespace, topology: Topology) -> Topology:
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
