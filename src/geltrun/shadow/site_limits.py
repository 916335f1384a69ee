"""The most traffic that each site can send. A counter that grows faster is wrong."""

from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import numpy as np

from geltrun.model.arrays import FloatArray, resize_with_zeros, sum_by_index
from geltrun.model.errors import InputError
from geltrun.model.topology import Topology
from geltrun.shadow.prometheus.source import TrafficSource
from geltrun.storage.deployment import read_network
from geltrun.storage.selection import DeploymentCatalog

# An error in the time of a sample can make a site appear to send more than its links carry.
MAX_SITE_UTILIZATION = 1.25


def compute_site_limits(topology: Topology) -> FloatArray:
    """Return the Gbps by site."""
    arc_gbps = MAX_SITE_UTILIZATION * topology.compute_arc_capacity() * topology.is_long_haul
    return sum_by_index(topology.router_site[topology.arc_tail], arc_gbps, topology.site_count)


class SiteLimits:
    """Each site's highest limit in any deployment: a migration removes no real capacity."""

    def __init__(self, source: TrafficSource, first_deployment_directory: Path) -> None:
        self._source = source
        self._catalog = DeploymentCatalog(first_deployment_directory)
        self._read_directories = set[Path]()

    def update_source(self) -> None:
        for directory in set(self._catalog.list_directories()) - self._read_directories:
            with suppress(InputError):  # Its files may still be arriving.
                mapping = self._source.mapping
                limit_gbps = compute_site_limits(read_network(directory).topology)
                limit_gbps = resize_with_zeros(limit_gbps[: mapping.site_count], mapping.site_count)
                max_gbps = tuple(np.maximum(limit_gbps, mapping.max_gbps).tolist())
                self._source.mapping = replace(mapping, max_gbps=max_gbps)
                self._read_directories.add(directory)
