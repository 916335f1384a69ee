"""``processes.json``, which lists the running nodes of one supervisor."""

import logging
from collections.abc import Mapping
from contextlib import suppress
from functools import cache

from geltrun.model.errors import InputError
from geltrun.model.node import NodeId, Role
from geltrun.node.inventory import Inventory, get_node_slice
from geltrun.storage.deployment import read_network
from geltrun.storage.run_directory import RunDirectory, write_volatile_json
from geltrun.storage.selection import DeploymentCatalog

logger = logging.getLogger(__name__)


class ProcessList:
    def __init__(self, directory: RunDirectory, inventory: Inventory) -> None:
        self._path = directory.process_list_path
        self._inventory = inventory
        self._catalog = DeploymentCatalog(directory.deployment_directory)
        self._read_network = cache(read_network)

    def write_processes(self, process_ids: Mapping[NodeId, int]) -> None:
        """A failure is only logged, because it must not stop the nodes."""
        processes = [
            {
                "role": node.role,
                "node": str(node),
                **self._describe_node(node),
                "pid": process_id,
                "address": self._inventory.get_entry(node).address,
            }
            for node, process_id in process_ids.items()
        ]
        try:
            write_volatile_json(processes, self._path)
        except OSError as error:
            logger.warning("cannot write %s: %s", self._path, error)

    def _describe_node(self, node: NodeId) -> dict[str, object]:
        if node.role is not Role.ROUTER:
            return {"name": str(node), "slice": node.index}
        with suppress(InputError, OSError):
            selection = self._catalog.read_selection(node)
            for deployment_id in filter(None, (selection.active_id, selection.other_id)):
                network = self._read_network(self._catalog.get_directory(deployment_id))
                if node.index < network.topology.site_count:
                    name = network.topology.site_names[node.index]
                    return {"name": name, "slice": get_node_slice(network, node)}
        return {"name": str(node), "slice": None}  # This machine lacks the router's deployment.
