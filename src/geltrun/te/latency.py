"""Latency in units that do not depend on a network's extent. Routers import it, so numpy only."""

from functools import lru_cache

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.deployment import Network
from geltrun.model.topology import Topology

# Of the mean latency between sites. It breaks ties, also where every latency is 0.
_HOP_LATENCY_FRACTION = 0.01
_SAMPLE_ROUTER_COUNT = 16
_MAX_LINEAR_LATENCY = 3.0  # relative; above it, an arc's cost approaches twice the cost at it


@lru_cache(maxsize=4)
def compute_relative_latency(topology: Topology, is_max: bool = False) -> FloatArray:
    """Return each arc's latency over the mean lowest latency between sites; always positive.

    With ``is_max`` it is that of the slowest member, which leads a search to paths within a bound.
    """
    latency_ms = compute_sample_latency(topology)
    mean_latency_ms = float(latency_ms[np.isfinite(latency_ms)].mean()) or 1.0
    arc_latency_ms = topology.arc_max_latency_ms if is_max else topology.arc_latency_ms
    latency = arc_latency_ms / mean_latency_ms + _HOP_LATENCY_FRACTION
    latency.flags.writeable = False  # every caller receives this array
    return latency


def compute_latency_cost(network: Network, mean_path_cost: float) -> FloatArray:
    """Return each arc's cost. It is bounded, so that no arc costs more than traffic is worth."""
    latency, limit = (
        compute_relative_latency(network.topology, network.has_classes),
        _MAX_LINEAR_LATENCY,
    )
    return mean_path_cost * np.where(latency > limit, limit * (2 - limit / latency), latency)


@lru_cache(maxsize=2)
def compute_sample_latency(topology: Topology) -> FloatArray:
    """Return the lowest ``latency_ms[sample router, router]``; inf where there is no path."""
    routers = np.arange(topology.router_count)
    sample = routers[:: max(len(routers) // _SAMPLE_ROUTER_COUNT, 1)]
    rows = [compute_distances_from(topology, topology.arc_latency_ms, each) for each in sample]
    latency_ms = np.array(rows)
    latency_ms.flags.writeable = False  # every caller receives this array
    return latency_ms


def compute_distances_from(topology: Topology, arc_cost: FloatArray, source: int) -> FloatArray:
    """Return the least cost to each router, by Bellman-Ford."""
    distance = np.where(np.arange(topology.router_count) == source, 0.0, np.inf)
    while np.any((via := distance[topology.arc_tail] + arc_cost) < distance[topology.arc_head]):
        np.minimum.at(distance, topology.arc_head, via)
    return distance
