"""Tells a replayer when a migration changes the routers at which a site's traffic can enter."""

import asyncio
import itertools
import logging
from contextlib import suppress

from geltrun.model.deployment import Network
from geltrun.model.errors import InputError
from geltrun.model.ingress import find_routers_in_service
from geltrun.model.migration import LoadedDeployments
from geltrun.model.node import NodeId, Role
from geltrun.node.context import NodeContext
from geltrun.protocols.rpc.deployment_files import fetch_active_id, fetch_deployment
from geltrun.storage.deployment import read_manifest, read_network
from geltrun.storage.selection import DeploymentCatalog

POLL_INTERVAL_S = 2.0

logger = logging.getLogger(__name__)


class NetworkFollower:
    def __init__(self, context: NodeContext, first_network: Network) -> None:
        self._context, self._catalog = context, DeploymentCatalog(context.deployment_directory)
        self._routers = first_network.find_slice_routers(context.node.index)
        self._deployment_id = read_manifest(context.deployment_directory).deployment_id
        self.network = first_network
        with suppress(InputError):  # The routers name the deployment again.
            self._load_network(self._catalog.read_selection(context.node).active_id)

    async def wait_for_change(self) -> None:
        """Return once ``network`` has been replaced."""
        previous, routers = self.network, itertools.cycle(self._routers)
        router = next(routers)
        while self.network is previous:
            await asyncio.sleep(POLL_INTERVAL_S)
            try:
                active_id = await fetch_active_id(self._context, NodeId(Role.ROUTER, router))
                if active_id != self._deployment_id:
                    await fetch_deployment(self._context, active_id)
                    self._load_network(active_id)
                    self._catalog.write_selection(self._context.node, LoadedDeployments(active_id))
            except (InputError, OSError) as error:
                logger.debug("cannot follow the deployment of router-%d: %s", router, error)
                router = next(routers)

    def _load_network(self, deployment_id: str) -> None:
        if deployment_id == self._deployment_id:
            return
        network = read_network(self._catalog.get_directory(deployment_id))
        if _list_ingress_routers(network) != _list_ingress_routers(self.network):
            routers = network.find_slice_routers(self._context.node.index)
            self._context.reload_inventory().connector.inventory.check_routers(routers)
            self.network = network
        self._deployment_id = deployment_id


def _list_ingress_routers(network: Network) -> list[tuple[int, bool]]:
    """Return each router's site, and whether it has a way out. Empty with one router per site."""
    topology = network.topology
    is_in_service = find_routers_in_service(topology, ()).tolist()
    routers = zip(topology.router_site.tolist(), is_in_service, strict=True)
    return list(routers) if topology.has_routers else []
