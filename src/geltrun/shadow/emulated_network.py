"""The routers that a shadow cluster runs: those of the topology with which it was last started."""

import numpy as np

from geltrun.model.deployment import Network
from geltrun.model.node import NodeId, Role
from geltrun.model.topology import Topology
from geltrun.shadow.prometheus.source import TrafficSource
from geltrun.storage.deployment import read_network
from geltrun.storage.run_directory import RunDirectory, read_json
from geltrun.storage.selection import DeploymentCatalog


def read_emulated_network(directory: RunDirectory) -> Network:
    """The command has checked that some deployment has the traffic source's routers.

    Return the first with those routers, so that all replayers divide them in the same way. An
    earlier one can have as many routers in other sites, if its migration was reversed.
    """
    source = read_json(directory.traffic_source_path, TrafficSource)
    count = source.router_count or source.mapping.site_count
    catalog = DeploymentCatalog(directory.deployment_directory)
    selection, paths = catalog.read_selection(NodeId(Role.ROUTER, 0)), catalog.list_directories()
    loaded_ids = filter(None, (selection.active_id, selection.other_id))
    networks = map(read_network, [*map(catalog.get_directory, loaded_ids), *paths])
    topology = next(each.topology for each in networks if each.topology.router_count == count)
    return next(e for e in map(read_network, paths) if has_same_routers(e.topology, topology))


def has_same_routers(first: Topology, second: Topology) -> bool:
    return np.array_equal(first.router_site, second.router_site)
