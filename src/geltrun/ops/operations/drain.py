"""Drain and freeze on a running cluster."""

from collections.abc import AsyncIterator, Collection
from contextlib import asynccontextmanager, suppress

from geltrun.model.errors import InputError, RunError
from geltrun.model.intent import IntentKey, IntentKind, OperationalState
from geltrun.model.topology import Topology
from geltrun.ops.operations.client import OperatorClient, create_version
from geltrun.ops.operations.commands import (
    States,
    collect_records,
    wait_for_routers,
    write_flags,
    write_proposals,
)

# Of a link, and of a site.
_DRAIN_KINDS = IntentKind.LINK_DRAIN, IntentKind.SITE_DRAIN
_PROPOSAL_KINDS = IntentKind.LINK_PROPOSAL, IntentKind.SITE_PROPOSAL


@asynccontextmanager
async def propose_removal(
    client: OperatorClient, states: States, links: Collection[int], sites: Collection[int]
) -> AsyncIterator[tuple[set[int], set[int]]]:
    """Yield the other links and sites that are drained, or that a command proposes to remove."""
    keys = _list_keys(_PROPOSAL_KINDS, links, sites)
    try:
        states = await client.run_command(write_proposals(states, keys, create_version()))
        set_keys = [key for key, record in collect_records(states).items() if record.is_set]
        all_links, all_sites = (
            {key.target for key in set_keys if key.kind in kinds}
            for kinds in zip(_DRAIN_KINDS, _PROPOSAL_KINDS, strict=True)
        )
        yield all_links.difference(links), all_sites.difference(sites)
    finally:
        # A proposal that stays set only makes later commands refuse more, until an undrain.
        with suppress(RunError):
            await client.run_command(write_flags(states, keys, False, create_version()))


async def set_drain(
    client: OperatorClient,
    states: States,
    links: Collection[int],
    sites: Collection[int],
    is_drained: bool,
) -> None:
    """``states`` is the result of ``client.fetch_quorum``."""
    keys = _list_keys(_DRAIN_KINDS, links, sites)
    if not is_drained:
        keys += _list_keys(_PROPOSAL_KINDS, links, sites)
    await client.run_command(write_flags(states, keys, is_drained, create_version()))


async def wait_until_drained(
    client: OperatorClient, topology: Topology, links: Collection[int], sites: Collection[int]
) -> None:
    """Return once every headend avoids ``links`` and has no path through ``sites``."""

    def has_rerouted(state: OperationalState) -> bool:
        return state.avoided_links.issuperset(links) and state.transit_sites.isdisjoint(sites)

    failure = "a controller that is down or frozen has not rerouted"
    try:
        await client.run_command(
            wait_for_routers(range(topology.site_count), has_rerouted, failure)
        )
    except RunError as error:
        raise RunError(f"the drain is recorded, but not complete: {error}") from error


async def set_freeze(client: OperatorClient, slice_index: int, is_frozen: bool) -> None:
    network = client.catalog.read_active_network()
    if slice_index >= network.slice_count:
        raise InputError(f"slice is {slice_index}; expected 0 to {network.slice_count - 1}")
    states, key = await client.fetch_quorum(), IntentKey(IntentKind.FREEZE, slice_index)
    await client.run_command(write_flags(states, [key], is_frozen, create_version()))
    if states.keys().isdisjoint(network.find_slice_sites(slice_index)):
        raise RunError(
            f"the command has not reached controller-{slice_index}, since none of its routers "
            "responds; repeat it once one does"
        )


def _list_keys(
    kinds: tuple[IntentKind, IntentKind], links: Collection[int], sites: Collection[int]
) -> list[IntentKey]:
    targets_by_kind = zip(kinds, (links, sites), strict=True)
    return [IntentKey(kind, target) for kind, targets in targets_by_kind for target in targets]
