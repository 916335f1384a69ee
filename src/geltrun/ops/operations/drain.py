"""Drain and freeze on a running cluster."""

import asyncio
import time
from collections.abc import Collection, Mapping
from contextlib import suppress
from dataclasses import replace
from itertools import chain

from geltrun.model.deployment import Network
from geltrun.model.errors import InputError, RunError
from geltrun.model.intent import (
    MAX_STEP,
    Intent,
    IntentKey,
    IntentKind,
    IntentRecord,
    IntentWrite,
    OperationalState,
    Version,
)
from geltrun.model.limits import MAX_LINK_COUNT, MAX_SITE_COUNT
from geltrun.model.messages import RouterState
from geltrun.model.migration import get_topology_size
from geltrun.model.topology import Topology
from geltrun.ops.operations.client import PROBE_TIMEOUT_S, RETRY_DELAY_S, OperatorClient
from geltrun.ops.operations.commands import (
    Command,
    Round,
    States,
    check_not_reversed,
    collect_intent,
    collect_records,
    enforce_drains,
    find_missing_routers,
    format_routers,
    read_states,
    store_records,
    supersede_records,
    wait_for_routers,
    write_flags,
)
from geltrun.ops.operations.drain_names import (
    DrainNames,
    compute_link_checksum,
    compute_name_checksum,
)
from geltrun.router.shares.timing import DETECTION_BOUND_S

_DRAIN_KINDS = IntentKind.LINK_DRAIN, IntentKind.SITE_DRAIN, IntentKind.ROUTER_DRAIN
# Of a drained router's rate before the command. Its readings may lag behind the traffic.
MAX_INGRESS_FRACTION = 1e-3


def get_largest_topology(networks: Mapping[str, Network]) -> Topology:
    """Return the topology that has the links and routers of all of ``networks``."""
    return max((network.topology for network in networks.values()), key=get_topology_size)


def find_link(networks: Mapping[str, Network], name: str) -> int:
    """Return the link that ``name`` means in the largest of ``networks``, or else in another."""
    largest = get_largest_topology(networks)
    topologies = largest, *(network.topology for network in networks.values())
    matches = (each for each in topologies if name.removeprefix("id:") in each.circuit_links)
    return next(matches, largest).get_link_index(name)


def find_group_links(networks: Mapping[str, Network], name: str) -> frozenset[int]:
    """Return the links that any of ``networks`` has in the shared-risk group ``name``."""
    topologies = [e.topology for e in networks.values() if name in e.topology.group_links]
    topologies = topologies or [get_largest_topology(networks)]  # which raises the error
    return frozenset(link for each in topologies for link in each.get_group_links(name))


def write_drains(
    states: States,
    topology: Topology,
    links: Collection[int],
    sites: Collection[int],
    version: Version,
    routers: Collection[int] = (),
    name_records: Collection[IntentRecord] = (),
    min_copy_count: int = 0,
) -> Command[tuple[IntentRecord, ...]]:
    """``sites`` has the routers of the drained sites, and ``routers`` those that also withdraw.

    A drain that another command has enforced, even since ``states``, stays enforced.
    ``name_records`` are part of the same write, and are not returned.
    """

    def build_record(key: IntentKey) -> IntentRecord:
        step = _compute_name_checksum(topology, key) * (-1 if key in enforced_keys else 1)
        return IntentRecord(key, version._replace(step=step), is_set=True)

    intent = collect_intent({**states, **(yield from read_states(states.keys()))})
    enforced_keys = _list_keys(intent.enforced_links, *[intent.enforced_routers] * 2)
    keys = _list_keys(links, sites, routers)
    new_records = [*map(build_record, keys), *name_records]
    records = yield from supersede_records(states, new_records, min_copy_count)
    return records[: len(keys)]


def write_undrains(
    states: States,
    links: Collection[int],
    sites: Collection[int],
    version: Version,
    routers: Collection[int] = (),
    name_records: Collection[IntentRecord] = (),
) -> Command[None]:
    records = (IntentRecord(key, version) for key in _list_keys(links, sites, routers))
    yield from supersede_records(states, [*records, *name_records])


def return_members(states: States, topology: Topology, members: list[int]) -> Command[None]:
    """End the enforcement of drained members, so that devices use them before any headend does.

    The version of each record is below that of the ``undrain``. Its step is 0, since routers would
    enforce a record with the checksum again.
    """
    latest = collect_records(states)
    drains = (latest[IntentKey(IntentKind.LINK_DRAIN, link)] for link in members)
    records = tuple(replace(each, version=each.version._replace(step=0)) for each in drains)
    live_routers = set(states).union(*(state.live_neighbours for state in states.values()))
    ends = _find_ends(topology, members) & live_routers

    def find_pending_routers(replies: States) -> set[int]:
        return ends - {
            router
            for router, state in replies.items()
            if Intent.from_records(state.records).enforced_links.isdisjoint(members)
        }

    yield Round(dict.fromkeys(ends.union(states), IntentWrite(records)), find_pending_routers)


async def wait_until_bundled(
    client: OperatorClient, topology: Topology, links: Collection[int]
) -> None:
    """After ``DETECTION_BOUND_S``, a router whose device still lacks a member has withdrawn."""
    enforced_links = collect_intent(client.start_states).enforced_links.intersection(links)
    if not (members := _list_members(topology, enforced_links)):
        return
    with suppress(TimeoutError, RunError, InputError):
        async with asyncio.timeout(DETECTION_BOUND_S):
            command = return_members(client.start_states, topology, members)
            await client.run_command(command, is_logged=False)


def _list_members(topology: Topology, links: Collection[int]) -> list[int]:
    """Return those of ``links`` whose bundle has other members."""
    return [e for e in links if topology.bundle_link_count[topology.link_bundle[e]] > 1]


def _find_ends(topology: Topology, links: list[int]) -> set[int]:
    return {*topology.link_source[links].tolist(), *topology.link_target[links].tolist()}


async def wait_until_withdrawn(
    client: OperatorClient, routers: Collection[int], running_routers: Collection[int]
) -> None:
    """Return once the device of each of ``routers`` reports that no traffic enters there.

    A router that is not in ``running_routers`` counts as switched off, unless it responds.
    """
    first_gbps: dict[int, float] = {}

    def find_failure(router: int, state: RouterState | None) -> str:
        if state is None:
            return "no response from" if router in running_routers else ""
        if state.device_error or state.data_plane_error:
            return "the agent cannot program or read the device of"
        rate_gbps = float(state.offered_gbps.sum())
        max_gbps = MAX_INGRESS_FRACTION * first_gbps.setdefault(router, rate_gbps)
        return "traffic still enters at" if rate_gbps > max_gbps else ""

    timeout_at_s = time.monotonic() + client.timeout_s
    while True:
        responses = await client.fetch_router_states(routers, PROBE_TIMEOUT_S, True)
        states = {state.status.router: state for state in responses}
        routers_by_failure: dict[str, list[int]] = {}
        for router in routers:
            if failure := find_failure(router, states.get(router)):
                routers_by_failure.setdefault(failure, []).append(router)
        if not (routers := list(chain(*routers_by_failure.values()))):
            return
        if time.monotonic() > timeout_at_s:
            texts = (f"{text} {format_routers(each)}" for text, each in routers_by_failure.items())
            raise RunError("; ".join(texts))
        running_routers = routers
        await asyncio.sleep(RETRY_DELAY_S)


def find_inherited_drains(states: States, source: Topology, target: Topology) -> Intent:
    """Return the drains of removed links and sites whose index ``target`` gives to another one."""
    records = _reassign_drains(states, source, target, Version())
    return Intent.from_records(replace(each, is_set=not each.is_set) for each in records)


def find_returning_drains(states: States, source: Topology, target: Topology) -> Intent:
    """Return the drains that start with ``target``: it adds their subject again, or adds to it."""
    return Intent.from_records(_reassign_drains(states, source, target, Version()))


def end_inherited_drains(
    states: States, source: Topology, target: Topology, version: Version
) -> Command[None]:
    """Also write the returning drains. A repeated call writes only what has changed since."""
    if records := _reassign_drains(states, source, target, version):
        yield from supersede_records(states, records)


def _reassign_drains(
    states: States, source: Topology, target: Topology, version: Version
) -> list[IntentRecord]:
    """Return the records with which each drain covers in ``target`` what the operator has named."""
    latest = collect_records(states)
    records = _move_drains(latest, source, target, version)
    records |= _extend_site_drains(latest | records, source, target, version)
    names = DrainNames([source], latest | records)
    selections = *collect_intent(states).selections, *(each.selection for each in states.values())
    is_open = any(each.other_id for each in selections)
    records |= {each.key: each for each in names.build_migration_records(target, version, is_open)}
    return list(records.values())


def _extend_site_drains(
    latest: Mapping[IntentKey, IntentRecord], source: Topology, target: Topology, version: Version
) -> dict[IntentKey, IntentRecord]:
    """An added router has the drain of its site. Only ``drain --site`` writes this kind."""
    drained_routers = {
        key.target for key, e in latest.items() if key.kind is IntentKind.SITE_DRAIN and e.is_set
    }
    records = {}
    for router in range(source.router_count, target.router_count):
        members = target.find_site_routers(target.router_site[router])
        deployed_members = [each for each in members if each < source.router_count]
        is_drained = not drained_routers.isdisjoint(deployed_members or members)
        if is_drained != (router in drained_routers):
            key = IntentKey(IntentKind.SITE_DRAIN, router)
            step = _compute_name_checksum(target, key) if is_drained else 0
            records[key] = IntentRecord(key, version._replace(step=step), is_drained)
    return records


def _move_drains(
    latest: Mapping[IntentKey, IntentRecord], source: Topology, target: Topology, version: Version
) -> dict[IntentKey, IntentRecord]:
    """Return the records that keep each drain with its link or site, as ``target`` adds indexes.

    A drain whose index goes to another one is *suspended*: it keeps its checksum in a record that
    is not set, at an index that ``target`` lacks.
    """

    def get_checksum(record: IntentRecord) -> int:
        """Return 0 after a group's ``undrain``, unless another drain holds the link."""
        step = record.version.step
        return abs(step) if record.is_set or record.key.target in drained_links else max(step, 0)

    drained_links = Intent.from_records(latest.values()).drained_links
    records: dict[IntentKey, IntentRecord] = {}
    sizes = get_topology_size(source), get_topology_size(target), (MAX_LINK_COUNT, MAX_SITE_COUNT)
    for kind in _DRAIN_KINDS:
        source_count, target_count, max_count = (
            e[kind is not IntentKind.LINK_DRAIN] for e in sizes
        )
        added_keys = (IntentKey(kind, index) for index in range(source_count, target_count))
        keys_by_checksum = {_compute_name_checksum(target, key): key for key in added_keys}
        checksums = {
            key: get_checksum(record)
            for key, record in latest.items()
            if key.kind is kind and key.target >= source_count
            if record.is_set or record.version.step
        }
        spare_keys = (IntentKey(kind, index) for index in range(target_count, max_count))
        free_keys = (key for key in spare_keys if key not in checksums)
        cleared, moved = {}, {}
        for key, checksum in sorted(checksums.items()):
            new_key, drain_version = keys_by_checksum.get(checksum), version._replace(step=checksum)
            if new_key == key and latest[key].is_set:
                continue
            if new_key or key.target < target_count:
                cleared[key] = IntentRecord(key, version._replace(step=0))
            if new_key:
                moved[new_key] = IntentRecord(new_key, drain_version, is_set=True)
            elif key in cleared and checksum and (free_key := next(free_keys, None)):
                moved[free_key] = IntentRecord(free_key, drain_version)
        records |= cleared | moved
    return records


def wait_until_drained(
    states: States, networks: Mapping[str, Network], records: tuple[IntentRecord, ...]
) -> Command[States]:
    """Return the states once every headend avoids the links and routers of ``records``.

    ``networks`` has the loaded deployments by ID. Each call repeats ``records``, so a router that
    has responded refuses any plan that would undo them.
    """
    drains, topology = Intent.from_records(records), get_largest_topology(networks)
    links, sites = drains.drained_links, drains.drained_sites

    def has_rerouted(state: OperationalState) -> bool:
        # A drained site keeps its own traffic, even at a withdrawn router that is the last resort.
        routers = state.transit_sites - (state.local_routers - drains.withdrawn_routers)
        return not _select_used_links(state, networks, links) and routers.isdisjoint(sites)

    def find_missing(routers: Collection[int], replies: States) -> set[int]:
        """No router transits its own site. Unresponsive ones may still send to each other."""
        silent_routers, missing_routers = (
            set(routers) - replies.keys(),
            find_missing_routers(routers, replies),
        )
        if not links and len(sites) == 1:
            missing_routers -= sites - drains.withdrawn_routers
        groups = [{int(topology.link_source[e]), int(topology.link_target[e])} for e in links]
        for router in sites & silent_routers:
            groups.append(set(topology.arc_head[topology.find_outgoing_arcs(router)].tolist()))
        return missing_routers.union(
            *(e & silent_routers for e in groups if len(e & silent_routers) > 1)
        )

    routers = _find_forwarding_routers(states, networks).union(states)
    failure = "a controller that is down or frozen, or that has no other path, has not rerouted"
    while True:
        states = yield from wait_for_routers(routers, has_rerouted, failure, records, find_missing)
        # The wait for one router can be long, and the other routers' replies precede it.
        latest_states = yield from read_states(states.keys())
        check_not_reversed({**states, **latest_states}, records)
        if all(map(has_rerouted, latest_states.values())):
            break
    members = _list_members(topology, links)
    if members or len(states) < topology.router_count:
        yield from enforce_drains(states, records)
    if members:
        yield from _wait_until_unbundled(states, topology, members)
    return states


def enforce_member_drains(states: States, networks: Mapping[str, Network]) -> Command[None]:
    """Take the drained members that all responding headends avoid out of their bundles.

    ``drain`` does so only for the members that it finds, and version 0.6.0 has not done so at all.
    """
    topology, states = get_largest_topology(networks), (yield from read_states(states.keys()))
    intent, latest = collect_intent(states), collect_records(states)
    links = (intent.drained_links - intent.enforced_links).intersection(range(topology.link_count))
    links = links.difference(*(_select_used_links(e, networks, links) for e in states.values()))
    drains = (latest[key] for key in _list_keys(sorted(_list_members(topology, links)), (), ()))
    if records := tuple(e.mark_enforced() for e in drains if e.is_set and e.version.step > 0):
        yield from store_records(states, records)


def _select_used_links(
    state: OperationalState, networks: Mapping[str, Network], links: frozenset[int]
) -> set[int]:
    """A plan cannot use a link that its deployment lacks."""
    network = networks.get(_get_plan_deployment_id(state))
    link_count = (network.topology if network else get_largest_topology(networks)).link_count
    return {link for link in links - state.avoided_links if link < link_count}


def _wait_until_unbundled(states: States, topology: Topology, members: list[int]) -> Command[None]:
    """A device leaves a member out of its bundle once the drain is enforced, and then replies."""

    def has_enforced(state: OperationalState) -> bool:
        intent = Intent.from_records(state.records)
        return intent.enforced_links >= intent.drained_links.intersection(members)

    ends = _find_ends(topology, members)
    failure = "a drained member is still in its bundle at"
    yield from wait_for_routers(ends & states.keys(), has_enforced, failure)


def _get_plan_deployment_id(state: OperationalState) -> str:
    return state.selection.other_id if state.has_foreign_lease else state.selection.active_id


async def set_freeze(
    client: OperatorClient, states: States, slice_index: int, is_frozen: bool
) -> None:
    """Return once each controller that can lead follows the command, or must hear of it first."""
    network, key = client.catalog.read_active_network(), IntentKey(IntentKind.FREEZE, slice_index)
    previous, age_s = collect_records(client.start_states).get(key), 0
    if is_frozen and previous and previous.is_set:
        age_s = min(max(round(client.version.sequence / 1000 - previous.frozen_at_s), 0), MAX_STEP)
    await client.run_command(
        write_flags(
            client.start_states,
            [key],
            is_frozen,
            client.version,
            lambda _: age_s,
            client.turn_copy_count,
        )
    )
    failure = f"the command is recorded, but may not have reached controller-{slice_index}"
    # The record floods to every router whose link to a responding one is up.
    reached_routers = set(states).union(*(state.live_neighbours for state in states.values()))
    sites = network.topology.linked_routers.intersection(network.find_slice_routers(slice_index))
    cut_off_routers = sites - reached_routers - collect_intent(states).drained_sites
    flags = await _poll_freeze(client, slice_index, is_frozen, bool(cut_off_routers))
    if (not is_frozen) in flags:
        raise RunError(f"{failure}, which is still {'planning' if is_frozen else 'frozen'}")
    if cut_off_routers and None in flags:
        raise RunError(f"{failure}: no response from it or from {format_routers(cut_off_routers)}")


async def _poll_freeze(
    client: OperatorClient, slice_index: int, is_frozen: bool, includes_standbys: bool
) -> set[bool | None]:
    """Return what the leaders report, once none contradicts ``is_frozen`` or at the timeout.

    None stands for an instance that does not respond. A standby can lead routers that are cut off.
    """
    nodes = [node for node in client.list_controllers() if node.index == slice_index]
    flags: set[bool | None] = {None}
    with suppress(TimeoutError):
        async with asyncio.timeout(client.timeout_s):
            while True:
                flags = {
                    state.is_frozen if state else None
                    for state in map((await client.fetch_controller_states()).get, nodes)
                    if includes_standbys or not (state and state.is_standby)
                }
                if (not is_frozen) not in flags:
                    break
                await asyncio.sleep(RETRY_DELAY_S)
    return flags


def _find_forwarding_routers(states: States, networks: Mapping[str, Network]) -> set[int]:
    """Return the routers that have a link in the active deployment of their slice."""
    selections = collect_intent(states).selections
    return {
        router
        for deployment_id, network in networks.items()
        for router in network.topology.linked_routers
        if not selections or selections[network.router_slice[router]].active_id == deployment_id
    }


def _compute_name_checksum(topology: Topology, key: IntentKey) -> int:
    if key.kind is IntentKind.LINK_DRAIN:
        return compute_link_checksum(topology, key.target)
    return compute_name_checksum(topology.router_names[key.target])


def _list_keys(*targets_of_kinds: Collection[int]) -> list[IntentKey]:
    targets_by_kind = zip(_DRAIN_KINDS, targets_of_kinds, strict=True)
    return [IntentKey(kind, target) for kind, targets in targets_by_kind for target in targets]
