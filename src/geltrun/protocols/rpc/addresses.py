"""Corrects the address of an added router on a node that was down when the operator changed it.

Inventories have no versions, and a mirror's can be outdated too. So a mirror's address replaces the
node's own only if the router responds there, and not at the node's own.
"""

import asyncio
import logging
from collections.abc import Callable
from dataclasses import replace
from itertools import count

import grpc
import msgspec

from geltrun.model.deployment import Network
from geltrun.model.errors import InputError
from geltrun.model.node import NodeId, Role
from geltrun.node.context import NodeContext
from geltrun.node.inventory import Inventory
from geltrun.protocols.rpc.deployment_files import (
    INVENTORY_NAME,
    MIRROR_TIMEOUT_S,
    fetch_active_id,
    fetch_file,
)
from geltrun.storage.selection import DeploymentCatalog, list_mirrors

PROBE_INTERVAL_S = 3.0  # until each added router has responded once

logger = logging.getLogger(__name__)


async def wait_for_new_address(context: NodeContext, get_network: Callable[[], Network]) -> None:
    """Return once the inventory file has another address than ``context`` for a silent router."""
    catalog, entries = (
        DeploymentCatalog(context.deployment_directory),
        context.connector.inventory.entries,
    )
    confirmed_nodes = {context.node}
    for attempt in count():
        await asyncio.sleep(PROBE_INTERVAL_S)
        routers = (
            NodeId(Role.ROUTER, router) for router in range(get_network().topology.router_count)
        )
        mirrors = list_mirrors(get_network())
        try:
            added_routers = set(filter(catalog.is_added_router, routers))
        except (InputError, OSError) as error:
            logger.debug("cannot read the manifest of the first deployment: %s", error)
            continue
        for node in sorted(added_routers - confirmed_nodes):
            if await _probe_router(context, node):
                confirmed_nodes.add(node)
                continue
            try:
                await _copy_address(context, node, mirrors[attempt % len(mirrors)])
                inventory = (await asyncio.to_thread(context.reload_inventory)).connector.inventory
            except (grpc.aio.AioRpcError, InputError, OSError, msgspec.DecodeError) as error:
                logger.debug("cannot fetch the address of %s: %s", node, error)
                continue
            if inventory.entries.get(str(node)) != entries.get(str(node)):
                return


async def _probe_router(context: NodeContext, node: NodeId) -> bool:
    """Another node at that address refuses the call, since it is authenticated for ``node``."""
    try:
        await fetch_active_id(context, node)
    except InputError:
        return False
    return True


async def _copy_address(context: NodeContext, node: NodeId, mirror: NodeId) -> None:
    async with context.open_channel(mirror) as channel:
        content = await fetch_file(channel, "", INVENTORY_NAME, MIRROR_TIMEOUT_S)
    entry = msgspec.json.decode(content, type=Inventory).get_entry(node)
    if entry != context.connector.inventory.entries.get(str(node)):
        inventory = Inventory({str(node): entry})
        context.connector.check_addresses(inventory)
        connector = replace(context.connector, inventory=inventory)
        if await _probe_router(replace(context, connector=connector), node):
            await asyncio.to_thread(context.store_addresses, inventory, replaces_entries=True)
