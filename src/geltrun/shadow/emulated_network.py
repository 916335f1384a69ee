"""The routers that a shadow cluster runs: those of the topology with which it was last started."""

from geltrun.model.deployment import Network
from geltrun.shadow.prometheus.source import TrafficSource
from geltrun.storage.deployment import read_network
from geltrun.storage.run_directory import RunDirectory, read_json
from geltrun.storage.selection import DeploymentCatalog


def read_emulated_network(directory: RunDirectory) -> Network:
    """The command has checked that some deployment has the traffic source's routers."""
    source = read_json(directory.traffic_source_path, TrafficSource)
    count = source.router_count or source.mapping.site_count
    paths = DeploymentCatalog(directory.deployment_directory).list_directories()
    return next(each for each in map(read_network, paths) if each.topology.router_count == count)
