"""The commands that move a running cluster to another deployment."""

import asyncio
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from typing import Unpack

from geltrun.model.deployment import Deployment, Network
from geltrun.model.errors import InputError, RunError
from geltrun.model.intent import OperationalState
from geltrun.model.migration import Step
from geltrun.model.network_changes import find_changes, find_reversed_changes
from geltrun.model.node import NodeId, Role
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
from geltrun.ops.operations.result import CommandResult, SliceMigrationRow
from geltrun.ops.operations.runner import (
    MIGRATION_TIMEOUT_S,
    CommandOptions,
    GuardedOptions,
    format_option,
    list_items,
    run_operation,
)
from geltrun.ops.operations.turn import run_in_turn
from geltrun.storage.deployment import read_deployment, read_manifest, read_network
from geltrun.storage.run_directory import RunDirectory
from geltrun.storage.selection import DeploymentCatalog


@dataclass(frozen=True)
class _StepRequest:
    step: Step
    target_directory: Path
    slices: list[int]  # empty: all
    is_forced: bool


def run_migration_step(
    cluster_directory: Path | str,
    step: Step | str,
    target_directory: Path | str,
    *,
    slices: Iterable[int] | int | None = None,
    inventory_path: Path | str | None = None,
    **options: Unpack[GuardedOptions],
) -> CommandResult:
    """Prepare, commit or finish the deployment in ``target_directory``, by default in all slices.

    ``inventory_path`` is the inventory CSV with the routers that it adds.
    """
    slice_indexes = list_items(() if slices is None else slices)

    async def run_step(client: OperatorClient) -> None:
        if step not in list(Step):
            raise InputError(f"step is {step!r}; expected {', '.join(Step)}")
        if slices is not None and not slice_indexes:
            raise InputError("slices is empty; expected at least one slice, or None for all")
        is_forced = options.get("force", False)
        request = _StepRequest(Step(step), Path(target_directory), slice_indexes, is_forced)
        target, inventory = read_deployment(request.target_directory), None
        client.result.deployment_id = target.deployment_id
        _check_shadow_classes(RunDirectory(Path(cluster_directory)), target)
        if inventory_path:
            nodes = list_nodes(target.network)
            inventory = read_inventory_csv(Path(inventory_path), nodes, needs_replayers=False)
        await run_in_turn(client, partial(_apply_step, client, request, target, inventory))
        await _read_slices(client)

    words = "migrate", step, "--to", target_directory, *format_option("--slice", slice_indexes)
    known_names = GuardedOptions.__optional_keys__
    return run_operation(
        cluster_directory, words, run_step, options, known_names, MIGRATION_TIMEOUT_S
    )


def fetch_migration_status(
    cluster_directory: Path | str, **options: Unpack[CommandOptions]
) -> CommandResult:
    """Read ``CommandResult.slices``. It fails if a node cannot load its deployment."""
    words = "migrate", "status"
    return run_operation(
        cluster_directory, words, _check_status, options, default_timeout_s=MIGRATION_TIMEOUT_S
    )


async def _apply_step(
    client: OperatorClient,
    request: _StepRequest,
    target: Deployment,
    inventory: Inventory | None,
    states: States,
) -> None:
    other_ids = set(list_loaded_ids(states)) - {target.deployment_id}
    source_id = min(other_ids, default=target.deployment_id)
    migration = Migration(client, source_id, target, request.is_forced)
    repeat_check = await _review_step(client, request, states, source_id, target)
    await migration.apply_step(request.step, request.slices, inventory, repeat_check)
    migration.report_skipped_nodes()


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
    request: _StepRequest,
    states: States,
    source_id: str,
    target: Deployment,
) -> Check | None:
    """Check a step that changes the forwarding. Return the check to repeat before each commit.

    The ``--force`` of ``prepare`` covers the commit too.
    """
    step, target_id = request.step, target.deployment_id
    selections = collect_intent(states).selections or [each.selection for each in states.values()]
    if all(each.is_ready_for(target_id) for each in selections):
        is_pending = any(each.active_id != target_id for each in selections)
        is_checked = step is Step.COMMIT and is_pending and not is_migration_forced(states)
    else:
        is_checked = step is Step.PREPARE
    if not is_checked or source_id == target_id:
        return None
    from geltrun.ops.operations.guard import Change  # loads the solver
    from geltrun.ops.operations.preview import fetch_preview

    source = read_deployment(client.catalog.get_directory(source_id))
    change = Change(migration=(source, target))
    if step is Step.COMMIT and request.slices:
        slices = frozenset(index for index, each in enumerate(selections) if each.is_prepared)
        change = replace(change, deferred_slices=slices.difference(request.slices))
    preview = await fetch_preview(client, change, states)
    await preview.review_change({"force": request.is_forced})
    if step is Step.PREPARE:
        await _review_reversals(client, request, states, source.network, target)
        if not request.is_forced:
            _check_parallel_drains(states, source.network, target.network)
            _check_renamed_drains(states, source.network, target.network)
    return None if request.is_forced else preview.repeat_check


async def _review_reversals(
    client: OperatorClient,
    request: _StepRequest,
    states: States,
    network: Network,
    target: Deployment,
) -> None:
    """Only ``--force`` or going back may reverse a change that ``target`` predates."""
    catalog, target_id, topology = client.catalog, target.deployment_id, target.network.topology
    current = network.topology
    first_directory = catalog.list_directories()[0]
    base_id = read_manifest(request.target_directory).base_deployment_id
    base = await client.fetch_network(base_id, states) if base_id else None
    # A target whose base is unknown may predate every change since the first deployment. A change
    # back to the first value shows only in the deployments between, whose value the target has.
    later_networks = [] if base else _read_later_networks(catalog, target_id)
    base = base or read_network(first_directory)
    changes = find_reversed_changes(base, network, target.network)
    for later in later_networks:
        new_properties = find_changes(later, target.network)
        reversed_changes = find_reversed_changes(later, network, target.network)
        changes += [each for each in reversed_changes if each not in new_properties]
    # A provisioned directory that has run before can also be a second attempt at its migration.
    directory, was_committed = catalog.get_directory(target_id), catalog.was_committed(target_id)
    is_going_back = was_committed and (
        directory == first_directory
        or request.target_directory.resolve().name == target_id
        or target_id in list_loaded_ids(states)
    )
    removed_links = range(topology.link_count, current.link_count)
    subjects = list(map(current.describe_link, removed_links))
    subjects += dict.fromkeys(
        each.describe_change(current)
        for each in changes
        if not (each.owner == "link" and each.owner_index in removed_links)
    )
    old, new = network.get_operator_policy(), target.network.get_operator_policy()
    has_changed = old != base.get_operator_policy()
    has_changed |= any(new == each.get_operator_policy() for each in later_networks)
    policy_subject = f"the change to the policy {old}"
    if old != new and (has_changed or not (new or base_id)):
        subjects.append(policy_subject)
    for subject in subjects:
        if not (request.is_forced or is_going_back):
            advice = f"go back with `--to {directory}`, " if was_committed else ""
            raise InputError(
                f"deployment {target_id} lacks {subject}; provision again "
                f"with `--from CLUSTER_DIRECTORY`, {advice}or pass --force to remove it"
            )
        if subject != policy_subject:
            client.report_message(f"This migration removes {subject}.")
    if old != new:
        client.report_message(f"This migration changes the policy from {old} to {new}.")


def _read_later_networks(catalog: DeploymentCatalog, ignored_id: str) -> list[Network]:
    """Return those of the deployments after the first that have been committed."""
    directories = (each for each in catalog.list_directories()[1:] if each.name != ignored_id)
    return [read_network(each) for each in directories if catalog.was_committed(each.name)]


def _check_renamed_drains(states: States, source: Network, target: Network) -> None:
    """A circuit whose ID differs in a new export is retired, and added again without its drain."""
    old, new = source.topology, target.topology
    drained_links = collect_intent(states).drained_links
    old_gbps, new_gbps = old.compute_link_capacity(), new.compute_link_capacity()
    gained_links = {*range(old.link_count, new.link_count), *old.retired_links} - drained_links
    for link in sorted(drained_links & new.retired_links - old.retired_links):
        for other in sorted(
            gained_links.intersection(new.find_bundle_links(new.link_bundle[link]))
        ):
            if sorted(new_gbps[other]) == sorted(old_gbps[link]):
                raise InputError(
                    f"the drained {old.describe_link(link)} is replaced by the equal "
                    f"{new.describe_link(other)}, which would carry traffic; if that is the same "
                    "circuit, give it its deployed ID; otherwise first run `geltrun circuit retire`"
                    ", or pass --force"
                )


def _check_parallel_drains(states: States, source: Network, target: Network) -> None:
    """A drain stays with its row, and links without IDs that all differ may have changed rows."""
    topology, drained_links = source.topology, collect_intent(states).drained_links
    resized_links = {
        each.owner_index
        for each in find_changes(source, target)
        if each.name == "capacity" and each.owner_index not in (topology.circuit_ids or {})
    }.intersection(range(min(topology.link_count, target.topology.link_count)))
    for link in sorted(resized_links & drained_links):
        members = resized_links.intersection(topology.find_bundle_links(topology.link_bundle[link]))
        if other_links := members - drained_links:
            raise InputError(
                f"the drained {topology.describe_link(link)} and link {min(other_links)} both "
                "change their capacity, and have no circuit IDs to tell them apart; drain both, "
                "or pass --force if the scenario lists them in the deployed order"
            )


async def _check_status(client: OperatorClient) -> None:
    if lagging_nodes := await _read_slices(client):
        node = min(lagging_nodes)
        other_count = len(lagging_nodes) - 1
        raise RunError(
            f"{node}{f' and {other_count} more' if other_count else ''} cannot load deployment "
            f"{lagging_nodes[node]}; send the files with `geltrun migrate prepare --to "
            f"{client.catalog.get_directory(lagging_nodes[node])}`"
        )


async def _read_slices(client: OperatorClient) -> dict[NodeId, str]:
    """Set the result's ``slices``. Return the lagging nodes, with their slices' deployment IDs."""
    states, controllers = await asyncio.gather(
        client.fetch_states(read_states), client.fetch_controller_states()
    )
    network = client.catalog.read_active_network()
    if not states:
        raise RunError("no router responds")
    lagging_nodes = find_lagging_nodes(network, states, controllers)
    for index in range(network.slice_count):
        nodes = {node for node in controllers if node.index == index}
        if ready_nodes := nodes - lagging_nodes.keys():
            controller = "frozen" if controllers[min(ready_nodes)].is_frozen else "planning"
        else:
            controller = "has not loaded its deployment" if nodes else "no response"
        counts = Counter(
            ("not_loaded", None, None)
            if NodeId(Role.ROUTER, router) in lagging_nodes
            else _describe_state(states.get(router))
            for router in network.find_slice_routers(index)
        )
        client.result.slices += [
            SliceMigrationRow(index, controller, counts[key], *key)
            for key in sorted(counts, key=str)
        ]
    return lagging_nodes


def _describe_state(state: OperationalState | None) -> tuple[str, str | None, str | None]:
    """Return the last three fields of a ``SliceMigrationRow``."""
    if state is None:
        return "no_response", None, None
    selection = state.selection
    if not selection.other_id:
        return "active", selection.active_id, None
    name = "prepared" if selection.is_prepared else "committed"
    return name, selection.active_id, selection.other_id
