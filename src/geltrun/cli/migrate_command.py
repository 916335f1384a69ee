"""``geltrun migrate``: move a running cluster to another deployment."""

import argparse
import asyncio
from collections import Counter
from dataclasses import replace
from functools import partial
from pathlib import Path

from tabulate import tabulate

from geltrun.cli.argument_types import parse_index
from geltrun.cli.operation_options import (
    MIGRATION_TIMEOUT_S,
    add_cluster_arguments,
    add_force_argument,
    open_client,
    print_skipped_nodes,
)
from geltrun.cli.parser import Options
from geltrun.model.deployment import Deployment
from geltrun.model.errors import InputError, RunError
from geltrun.model.intent import OperationalState
from geltrun.model.migration import Step, find_reversed_links
from geltrun.model.node import NodeId, Role
from geltrun.model.topology import Topology
from geltrun.node.inventory import Inventory, list_nodes
from geltrun.ops.formats.inventory_csv import read_inventory_csv
from geltrun.ops.operations.ballot import is_migration_forced
from geltrun.ops.operations.client import OperatorClient
from geltrun.ops.operations.commands import (
    States,
    collect_intent,
    read_states,
)
from geltrun.ops.operations.migrate import Check, Migration, find_lagging_nodes, list_loaded_ids
from geltrun.ops.operations.turn import run_in_turn
from geltrun.storage.deployment import read_deployment, read_manifest, read_network
from geltrun.storage.run_directory import RunDirectory


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = Options(parser).add
    add("step", choices=["status", *map(str, Step)])
    add_cluster_arguments(parser, MIGRATION_TIMEOUT_S)
    add("--to DEPLOYMENT_DIRECTORY", Path, "the target of the step")
    add("--slice N", parse_index, "default: all", nargs="+", default=[])
    add("--inventory FILE", Path, "the inventory CSV with the added routers")
    add_force_argument(parser)
    parser.set_defaults(dry_run=False)


async def run_command(arguments: argparse.Namespace) -> None:
    if arguments.step == "status":
        async with open_client(arguments) as client:
            await _check_status(client)
        return
    if arguments.to is None:
        raise InputError(f"step {arguments.step} needs --to DEPLOYMENT_DIRECTORY")
    target, inventory = read_deployment(arguments.to), None
    target.network.topology.check_one_router_per_site("geltrun migrate")
    _check_shadow_classes(RunDirectory(arguments.cluster_directory), target)
    if arguments.inventory:
        nodes = list_nodes(target.network)
        inventory = read_inventory_csv(arguments.inventory, nodes, needs_replayers=False)
    async with open_client(arguments) as client:
        await run_in_turn(client, partial(_apply_step, client, arguments, target, inventory))
        await _print_slices(client)


async def _apply_step(
    client: OperatorClient,
    arguments: argparse.Namespace,
    target: Deployment,
    inventory: Inventory | None,
    states: States,
) -> None:
    other_ids = set(list_loaded_ids(states)) - {target.deployment_id}
    source_id = min(other_ids, default=target.deployment_id)
    client.catalog.read_active_network().topology.check_one_router_per_site("geltrun migrate")
    migration = Migration(client, source_id, target, arguments.force)
    repeat_check = await _review_step(client, arguments, states, source_id, target)
    await migration.apply_step(Step(arguments.step), arguments.slice, inventory, repeat_check)
    print_skipped_nodes(migration.skipped_nodes)


def _check_shadow_classes(directory: RunDirectory, target: Deployment) -> None:
    """The traffic source and the stored samples have the classes of the first deployment."""
    if not directory.is_shadow:
        return
    has_classes = read_network(directory.deployment_directory).has_classes
    if target.network.has_classes != has_classes:
        raise InputError(
            f"this shadow cluster has {'classes' if has_classes else 'no classes'}, unlike the "
            "new deployment; pass that to `geltrun shadow --deployment` with another --output"
        )


async def _review_step(
    client: OperatorClient,
    arguments: argparse.Namespace,
    states: States,
    source_id: str,
    target: Deployment,
) -> Check | None:
    """Check a step that changes the forwarding. Return the check to repeat before each commit.

    The ``--force`` of ``prepare`` covers the commit too.
    """
    step, target_id = Step(arguments.step), target.deployment_id
    selections = collect_intent(states).selections or [each.selection for each in states.values()]
    if all(each.is_ready_for(target_id) for each in selections):
        is_pending = any(each.active_id != target_id for each in selections)
        is_checked = step is Step.COMMIT and is_pending and not is_migration_forced(states)
    else:
        is_checked = step is Step.PREPARE
    if not is_checked or source_id == target_id:
        return None
    from geltrun.cli.change_preview import fetch_preview  # loads the solver
    from geltrun.ops.operations.guard import Change

    source = read_deployment(client.catalog.get_directory(source_id))
    change = Change(migration=(source, target))
    if step is Step.COMMIT and arguments.slice:
        slices = frozenset(index for index, each in enumerate(selections) if each.is_prepared)
        change = replace(change, deferred_slices=slices.difference(arguments.slice))
    preview = await fetch_preview(client, change, states)
    await preview.review_change(arguments)
    if step is Step.PREPARE:
        await _review_circuits(client, arguments, states, source.network.topology, target)
    return None if arguments.force else preview.repeat_check


async def _review_circuits(
    client: OperatorClient,
    arguments: argparse.Namespace,
    states: States,
    current: Topology,
    target: Deployment,
) -> None:
    """Only ``--force`` or going back may reverse a change that ``target`` predates."""
    catalog, target_id, topology = client.catalog, target.deployment_id, target.network.topology
    links = set(range(topology.link_count, current.link_count))
    first_directory = catalog.list_directories()[0]
    base_id = read_manifest(arguments.to).base_deployment_id
    base = await client.fetch_network(base_id, states) if base_id else None
    # A target whose base is unknown may predate every change since the first deployment.
    base = base or read_network(first_directory)
    links.update(find_reversed_links(base.topology, current, topology))
    # A provisioned directory that has run before can also be a second attempt at its migration.
    directory, was_committed = catalog.get_directory(target_id), catalog.was_committed(target_id)
    is_going_back = was_committed and (
        directory == first_directory
        or arguments.to.resolve().name == target_id
        or target_id in list_loaded_ids(states)
    )
    for link in sorted(links):
        subject = current.describe_link(link)
        if link < topology.link_count:
            subject = f"the last change of {subject}"
        if not (arguments.force or is_going_back):
            advice = f"go back with `--to {directory}`, " if was_committed else ""
            raise InputError(
                f"deployment {target_id} lacks {subject}; provision again "
                f"with `--from CLUSTER_DIRECTORY`, {advice}or pass --force to remove it"
            )
        print(f"This migration removes {subject}.")


async def _check_status(client: OperatorClient) -> None:
    if lagging_nodes := await _print_slices(client):
        node = min(lagging_nodes)
        other_count = len(lagging_nodes) - 1
        raise RunError(
            f"{node}{f' and {other_count} more' if other_count else ''} cannot load deployment "
            f"{lagging_nodes[node]}; send the files with `geltrun migrate prepare --to "
            f"{client.catalog.get_directory(lagging_nodes[node])}`"
        )


async def _print_slices(client: OperatorClient) -> dict[NodeId, str]:
    """Return the nodes that lag behind the last step, with the deployment that each should run."""
    network = client.catalog.read_active_network()
    states, controllers = await asyncio.gather(
        client.run_command(read_states(range(network.topology.router_count))),
        client.fetch_controller_states(),
    )
    if not states:
        raise RunError("no router responds")
    lagging_nodes = find_lagging_nodes(network, states, controllers)
    rows = []
    for index in range(network.slice_count):
        nodes = {node for node in controllers if node.index == index}
        if ready_nodes := nodes - lagging_nodes.keys():
            controller = "frozen" if controllers[min(ready_nodes)].is_frozen else "planning"
        else:
            controller = "has not loaded its deployment" if nodes else "no response"
        texts = Counter(
            "has not loaded its deployment, and admits nothing"
            if NodeId(Role.ROUTER, site) in lagging_nodes
            else _describe_state(states.get(site))
            for site in network.find_slice_sites(index)
        )
        rows += [(index, controller, texts[text], text) for text in sorted(texts)]
    print(tabulate(rows, ("slice", "controller", "routers", "deployment"), disable_numparse=True))
    return lagging_nodes


def _describe_state(state: OperationalState | None) -> str:
    if state is None:
        return "no response"
    selection = state.selection
    if not selection.other_id:
        return selection.active_id
    relation = "prepared for" if selection.is_prepared else "committed from"
    return f"{selection.active_id}, {relation} {selection.other_id}"
