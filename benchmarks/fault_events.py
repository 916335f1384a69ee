"""The kinds of fault that the benchmarks inject, and their targets."""

from collections.abc import Collection

import numpy as np

from geltrun.model.scenario import FaultKind
from geltrun.model.topology import Topology

FAULT_KINDS = {
    "bundle": FaultKind.LINK_DOWN,
    "group": FaultKind.LINK_DOWN,  # a shared-risk group
    "partition": FaultKind.LINK_DOWN,  # of a region
    "power-loss": FaultKind.ROUTER_POWER_LOSS,
    "region-outage": FaultKind.ROUTER_POWER_LOSS,
    "reboot": FaultKind.ROUTER_POWER_LOSS,  # without an outage
    "pause": FaultKind.ROUTER_PAUSE,
    "clock-step": FaultKind.CLOCK_STEP,
    "controller-kill": FaultKind.CONTROLLER_KILL,
    "controller-pause": FaultKind.CONTROLLER_PAUSE,
    "controller-partition": FaultKind.CONTROLLER_PARTITION,
}


def find_nearest_routers(topology: Topology, site: int, site_count: int) -> tuple[int, ...]:
    """Return the routers of ``site`` and of the sites nearest to it, by great-circle distance."""
    latitude, longitude = np.radians(topology.latitude), np.radians(topology.longitude)
    cosine = np.sin(latitude) * np.sin(latitude[site])
    cosine += np.cos(latitude) * np.cos(latitude[site]) * np.cos(longitude - longitude[site])
    is_near = np.isin(topology.router_site, np.argsort(-cosine)[:site_count])
    return tuple(np.flatnonzero(is_near).tolist())


def find_boundary_links(topology: Topology, routers: Collection[int]) -> tuple[int, ...]:
    is_crossing = np.isin(topology.link_source, routers) != np.isin(topology.link_target, routers)
    return tuple(np.flatnonzero(is_crossing).tolist())
