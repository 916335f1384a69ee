"""The commands that write one kind of intent record: drains, freezes and the share mode."""

from collections.abc import Awaitable, Callable, Collection
from dataclasses import dataclass, fields
from functools import partial
from pathlib import Path
from typing import Unpack

from geltrun.model.deployment import Network
from geltrun.model.errors import InputError, RunError
from geltrun.model.node import NodeId, Role
from geltrun.model.shares import ShareMode
from geltrun.model.topology import Topology
from geltrun.ops.operations import drain
from geltrun.ops.operations.client import OperatorClient
from geltrun.ops.operations.commands import (
    Command,
    States,
    change_share_mode,
    collect_intent,
    collect_records,
    format_routers,
)
from geltrun.ops.operations.drain_names import FORMER_GROUP, OWN_DRAIN, DrainNames
from geltrun.ops.operations.migrate import list_loaded_ids
from geltrun.ops.operations.result import CommandResult
from geltrun.ops.operations.runner import (
    CommandOptions,
    GuardedOptions,
    PreviewOptions,
    format_option,
    list_items,
    run_change,
    run_operation,
)
from geltrun.storage.deployment import read_network

_KEPT_LINK_TEXTS = {
    OWN_DRAIN: "Link {0} also has a drain of its own; end that with --link.",
    FORMER_GROUP: "Link {0} is also drained by a group that it has left; end that with --link.",
}


@dataclass(frozen=True)
class _Equipment:
    """The names in a drain or an undrain."""

    links: list[str]
    groups: list[str]
    sites: list[str]
    routers: list[str]

    @classmethod
    def from_arguments(cls, *arguments: Collection[int | str]) -> "_Equipment":
        """A string is one name, and an ``int`` is a row of ``links.csv``."""
        lists: list[list[int | str]] = [list_items(names) for names in arguments]
        return cls(*([e if isinstance(e, str) else f"row:{e}" for e in names] for names in lists))

    def list_words(self) -> list[object]:
        options = (format_option(f"--{e.name[:-1]}", getattr(self, e.name)) for e in fields(self))
        return [word for option in options for word in option]

    def check_kind(self) -> None:
        if sum(map(bool, (self.links or self.groups, self.sites, self.routers))) != 1:
            raise InputError("expected exactly one of links or groups, sites, and routers")


@dataclass(frozen=True)
class _Targets:
    networks: dict[str, Network]  # the loaded ones, by deployment ID
    links: frozenset[int]
    named_links: frozenset[int]  # the part of ``links`` that the command names one by one
    site_routers: frozenset[int]
    routers: frozenset[int]
    names: DrainNames

    @property
    def topology(self) -> Topology:
        return drain.get_largest_topology(self.networks)


def drain_equipment(
    cluster_directory: Path | str,
    *,
    links: Collection[int | str] = (),
    groups: Collection[str] = (),
    sites: Collection[str] = (),
    routers: Collection[str] = (),
    **options: Unpack[PreviewOptions],
) -> CommandResult:
    """Move traffic off links and shared-risk groups, off sites, or off routers."""
    equipment = _Equipment.from_arguments(links, groups, sites, routers)
    operation = partial(_run_drain, equipment, options)
    words = "drain", *equipment.list_words()
    known_names = PreviewOptions.__optional_keys__
    return run_operation(cluster_directory, words, operation, options, known_names)


def undrain_equipment(
    cluster_directory: Path | str,
    *,
    links: Collection[int | str] = (),
    groups: Collection[str] = (),
    sites: Collection[str] = (),
    routers: Collection[str] = (),
    **options: Unpack[CommandOptions],
) -> CommandResult:
    """Let traffic return. A group's link stays drained while another drain includes it."""
    equipment = _Equipment.from_arguments(links, groups, sites, routers)
    words = "undrain", *equipment.list_words()
    return run_operation(cluster_directory, words, partial(_run_undrain, equipment), options)


def freeze_slice(
    cluster_directory: Path | str, slice_index: int, **options: Unpack[GuardedOptions]
) -> CommandResult:
    """Keep a slice on its current plan."""
    operation = partial(_run_freeze, slice_index, True, not options.get("force"))
    words, known_names = ("freeze", "--slice", slice_index), GuardedOptions.__optional_keys__
    return run_operation(cluster_directory, words, operation, options, known_names)


def unfreeze_slice(
    cluster_directory: Path | str, slice_index: int, **options: Unpack[CommandOptions]
) -> CommandResult:
    """Let a slice plan again."""
    operation = partial(_run_freeze, slice_index, False, False)
    words = "unfreeze", "--slice", slice_index
    return run_operation(cluster_directory, words, operation, options)


def set_share_mode(
    cluster_directory: Path | str, mode: ShareMode | str, **options: Unpack[CommandOptions]
) -> CommandResult:
    """Switch between static and dynamic shares."""
    operation = partial(_run_share_change, mode)
    return run_operation(cluster_directory, ("shares", mode), operation, options)


async def _run_drain(
    equipment: _Equipment, options: PreviewOptions, client: OperatorClient
) -> None:
    equipment.check_kind()
    needs_turn = not (options.get("force") or options.get("dry_run"))
    record_drain = partial(_record_drain, client, equipment, options)
    if (result := await run_change(client, record_drain, needs_turn)) is None:
        return
    wait, routers = result
    try:
        await drain.wait_until_withdrawn(client, routers, await client.run_command(wait))
    except (InputError, RunError) as error:
        raise RunError(f"the drain is recorded, but not complete: {error}") from error
    if equipment.routers:
        client.report_message(
            "Drained: these routers carry no traffic that another router can take."
        )
    else:
        noun = "sites" if equipment.sites else "links"
        client.report_message(f"Drained: no router sends traffic through these {noun}.")


async def _record_drain(
    client: OperatorClient, equipment: _Equipment, options: PreviewOptions, states: States
) -> tuple[Command[States], frozenset[int]] | None:
    """Return the command that waits for the drain, and the withdrawn routers; None in a dry run."""
    targets = _find_targets(client, equipment, states)
    from geltrun.ops.operations.guard import Change  # loads the solver
    from geltrun.ops.operations.preview import fetch_preview

    links, sites, routers = targets.links, targets.site_routers, targets.routers
    client.result.links = list(map(targets.topology.get_link_name, sorted(links)))
    change = Change(links, sites | routers, withdrawn_routers=routers)
    preview = await fetch_preview(client, change, states)
    if not await preview.review_change(options):
        return None
    while True:
        # The version is that of the command's start, so it reverses no later ``undrain``.
        command = drain.write_drains(
            client.start_states,
            targets.topology,
            targets.links,
            targets.site_routers,
            client.version,
            routers,
            targets.names.build_drain_records(
                equipment.groups, targets.named_links, client.version
            ),
            client.turn_copy_count,
        )
        records = await client.run_command(command)
        if not (later_targets := await _fetch_later_targets(client, equipment, targets)):
            break
        targets = later_targets
    if options.get("force"):  # The solver must not delay a forced drain.
        await preview.report_prediction()
    return drain.wait_until_drained(states, targets.networks, records), routers


async def _run_undrain(equipment: _Equipment, client: OperatorClient) -> None:
    equipment.check_kind()
    states = await client.fetch_quorum()
    targets = _find_targets(client, equipment, states, is_undrain=True)
    report_prediction = await _prepare_prediction(client, targets.routers, states)
    topology, groups, drains = targets.topology, equipment.groups, targets.names
    links = targets.links | drains.find_held_links(groups)
    kept_links = drains.find_kept_links(groups, links - targets.named_links)
    drained_links = drains.drained_links
    for holder, held_links in sorted(kept_links.items()):
        links -= held_links
        if names := ", ".join(map(topology.get_link_name, sorted(held_links & drained_links))):
            text = _KEPT_LINK_TEXTS.get(holder, "Group {1!r} is drained too, and keeps link {0}.")
            client.report_message(text.format(names, holder))
    client.result.links = list(map(topology.get_link_name, sorted(links)))
    records = drains.build_undrain_records(groups, targets.named_links, client.version)
    await drain.wait_until_bundled(client, topology, links)
    await client.run_command(
        drain.write_undrains(
            client.start_states, (), targets.site_routers, client.version, targets.routers, records
        )
    )
    client.report_message("Undrained.")
    if report_prediction:
        await report_prediction()


async def _prepare_prediction(
    client: OperatorClient, routers: frozenset[int], states: States
) -> Callable[[], Awaitable[None]] | None:
    """Read the traffic before it moves. No failure to predict may prevent an undrain."""
    if not (routers := routers & collect_intent(states).withdrawn_routers):
        return None
    from geltrun.ops.operations.guard import Change  # loads the solver
    from geltrun.ops.operations.preview import fetch_preview

    try:
        preview = await fetch_preview(client, Change(returning_routers=routers), states)
    except (InputError, RunError, OSError) as error:
        client.report_message(f"No prediction: {error}.")
        return None
    return preview.report_prediction


def _read_networks(client: OperatorClient, states: States) -> dict[str, Network]:
    return {e: read_network(client.catalog.get_directory(e)) for e in list_loaded_ids(states)}


def _find_targets(
    client: OperatorClient, equipment: _Equipment, states: States, is_undrain: bool = False
) -> _Targets:
    networks = _read_networks(client, states)
    topologies = [each.topology for each in networks.values()]
    names = DrainNames(topologies, collect_records(states), equipment.groups)
    named_links = frozenset(drain.find_link(networks, name) for name in equipment.links)
    # A migration can have removed a drained group.
    removed_groups = names.drained_groups.difference(*(each.group_links for each in topologies))
    groups = [each for each in equipment.groups if not (is_undrain and each in removed_groups)]
    links = named_links.union(*(drain.find_group_links(networks, name) for name in groups))
    topology = drain.get_largest_topology(networks)
    sites = (topology.find_site_routers(topology.get_site_index(e)) for e in equipment.sites)
    routers = frozenset(map(topology.get_router_index, equipment.routers))
    return _Targets(networks, links, named_links, frozenset[int]().union(*sites), routers, names)


async def _fetch_later_targets(
    client: OperatorClient, equipment: _Equipment, targets: _Targets
) -> _Targets | None:
    """Return them if a migration has added to a named site or group, beside a forced drain."""
    if client.turn_record or not (equipment.sites or equipment.groups):
        return None
    later = _find_targets(client, equipment, await client.fetch_quorum())
    has_grown = later.links - targets.links or later.site_routers - targets.site_routers
    return later if has_grown else None


async def _run_freeze(
    index: int, is_frozen: bool, is_checked: bool, client: OperatorClient
) -> None:
    async def apply_change(states: States) -> None:
        if is_checked and index not in collect_intent(states).frozen_slices:
            from geltrun.ops.operations.guard import Change  # loads the solver
            from geltrun.ops.operations.preview import fetch_preview

            preview = await fetch_preview(client, Change(frozen_slice=index), states)
            await preview.review_change({})
        await drain.set_freeze(client, states, index, is_frozen)

    if index not in range(slice_count := client.catalog.read_active_network().slice_count):
        raise InputError(f"slice is {index!r}; expected 0 to {slice_count - 1}")
    await run_change(client, apply_change, needs_turn=is_checked)
    client.report_message(f"Slice {index} is {'frozen' if is_frozen else 'planning'}.")


async def _run_share_change(mode: ShareMode | str, client: OperatorClient) -> None:
    if mode not in list(ShareMode):
        raise InputError(f"mode is {mode!r}; expected {', '.join(ShareMode)}")
    states, mode = await client.fetch_quorum(), ShareMode(mode)
    network = read_network(client.find_active_directory(states))
    # The router of a site whose circuits are all retired may be gone for good.
    routers = network.topology.linked_routers.union(states)
    await client.run_command(change_share_mode(routers, mode, client.version, client.start_states))
    client.report_message(f"The shares are {mode}.")
    if collect_intent(states).drained_links:  # This command also ends an upgrade.
        command = drain.enforce_member_drains(states, _read_networks(client, states))
        await client.run_command(command, is_logged=False)
    if mode is ShareMode.STATIC and (missing_routers := routers - states.keys()):
        nodes = (NodeId(Role.ROUTER, router) for router in sorted(missing_routers))
        client.result.unresponsive_nodes = list(map(str, nodes))
        client.report_message(
            f"No response from {format_routers(missing_routers)}. "
            "Each one switches when it next hears from a neighbour."
        )
