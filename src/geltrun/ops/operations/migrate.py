"""Apply one step of a migration to some slices, if the whole cluster's state permits it."""

import asyncio
from collections.abc import Collection
from pathlib import Path

from geltrun.model.deployment import Network
from geltrun.model.errors import InputError, RunError
from geltrun.model.migration import Selection, Step, check_compatible, check_step
from geltrun.model.node import NodeId, Role
from geltrun.node.inventory import Inventory
from geltrun.ops.operations.client import PROBE_TIMEOUT_S, OperatorClient
from geltrun.storage.deployment import read_deployment, read_network, write_deployment


async def migrate_slices(
    client: OperatorClient,
    step: Step,
    target_directory: Path,
    slices: Collection[int],
    inventory: Inventory | None = None,
) -> None:
    """Apply ``step`` to ``slices``, or to all if it is empty, one slice at a time.

    ``inventory`` has the addresses of the routers that the target adds.
    """
    catalog, target = client.catalog, read_deployment(target_directory)
    target_id, slice_count = target.deployment_id, target.network.slice_count
    if max(slices, default=0) >= slice_count:
        raise InputError(f"slice is {max(slices)}; expected 0 to {slice_count - 1}")
    source = await _find_source_network(client, target_id)
    check_compatible(source, target.network)
    common_site_count = min(source.topology.site_count, target.network.topology.site_count)
    await _check_cluster(client, step, target_id, common_site_count, source.topology.site_count)
    if inventory:
        client.extend_inventory(inventory)
    if not catalog.get_directory(target_id).exists():
        write_deployment(target, catalog.get_directory(target_id))

    async def migrate_site(site: int) -> None:
        if site < common_site_count:
            selection = (await client.apply_step(site, step, target_id)).selection
        elif step is Step.COMMIT:
            # From here an added router can start, and a removed one cannot.
            selection = Selection(target_id)
        else:
            return
        # A replacement machine starts from a copy of the operator's directory.
        if catalog.read_selection(NodeId(Role.ROUTER, site)) != selection:
            catalog.write_selection(NodeId(Role.ROUTER, site), selection)

    larger_network = max(source, target.network, key=lambda network: network.topology.site_count)
    for slice_index in slices or range(slice_count):
        await asyncio.gather(*map(migrate_site, larger_network.find_slice_sites(slice_index)))


async def _find_source_network(client: OperatorClient, target_id: str) -> Network:
    """Return the network of the other deployment in use, or the target's if there is none."""
    network = client.read_network()
    first_sites = (network.find_slice_sites(index)[0] for index in range(network.slice_count))
    states = await asyncio.gather(*map(client.fetch_state, first_sites))
    loaded_ids = {state.selection.active_id for state in states}
    loaded_ids |= {state.selection.other_id for state in states}
    source_id = min(loaded_ids - {"", target_id}, default=target_id)
    return read_network(client.catalog.get_directory(source_id))


async def _check_cluster(
    client: OperatorClient,
    step: Step,
    target_id: str,
    common_site_count: int,
    source_site_count: int,
) -> None:
    states = await client.fetch_states(range(common_site_count))
    if unreachable_sites := set(range(common_site_count)) - states.keys():
        raise RunError(
            f"router-{min(unreachable_sites)} does not answer; a step needs every router"
        )
    check_step(step, target_id, states)
    removed_sites = range(common_site_count, source_site_count) if step is Step.COMMIT else ()
    if running_states := await client.fetch_states(removed_sites, PROBE_TIMEOUT_S):
        raise InputError(
            f"router-{min(running_states)} is not in deployment {target_id}; stop it first"
        )
