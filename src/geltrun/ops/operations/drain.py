"""Drain and freeze on a running cluster."""

from collections.abc import Collection

from geltrun.model.errors import InputError, RunError
from geltrun.model.intent import IntentKey, IntentKind, OperationalState
from geltrun.model.topology import Topology
from geltrun.ops.operations.client import OperatorClient
from geltrun.ops.operations.commands import (
    wait_for_routers,
    write_flags,
)

# Of a link, and of a site.
_DRAIN_KINDS = IntentKind.LINK_DRAIN, IntentKind.SITE_DRAIN
_PROPOSAL_KINDS = IntentKind.LINK_PROPOSAL, IntentKind.SITE_PROPOSAL


async def set_drain(
    client: OperatorClient, links: Collection[int], sites: Collection[int], is_drained: bool
) -> None:
    """Must follow ``client.fetch_quorum``."""
    keys = _list_keys(_DRAIN_KINDS, links, sites)
    if not is_drained:
        keys += _list_keys(_PROPOSAL_KINDS, links, sites)
    await client.run_command(write_flags(client.start_states, keys, is_drained, client.version))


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
    await client.run_command(write_flags(client.start_states, [key], is_frozen, client.version))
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
