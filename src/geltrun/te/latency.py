"""Latency in units that do not depend on a network's extent. Routers import it, so numpy only."""

from functools import lru_cache

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.topology import Topology

# Of the mean latency between sites. It breaks ties, also where every latency is 0.
_HOP_LATENCY_FRACTION = 0.01
_SAMPLE_ROUTER_COUNT = 16
_MAX_LINEAR_LATENCY = 3.0  # relative; above it, an arc's cost approaches twice the cost at it


@lru_cache(maxsize=2)
def compute_relative_latency(topology: Topology) -> FloatArray:
    """Return each arc's latency over the mean lowest latency between sites; always positive."""
    latency_ms = compute_sample_latency(topology)
    mean_latency_ms = float(latency_ms[np.isfinite(latency_ms)].mean()) or 1.0
    latency = topology.arc_max_latency_ms / mean_latency_ms + _HOP_LATENCY_FRACTION
    latency.flags.writeable = False  # every caller receives this array
    return latency


def compute_latency_cost(topology: Topology, mean_path_cost: float) -> FloatArray:
    """Return each arc's cost. It is bounded, so that no arc costs more than traffic is worth."""
    latency, limit = compute_relative_latency(topology), _MAX_LINEAR_LATENCY
    return mean_path_cost * np.where(latency > limit, limit * (2 - limit / latency), latency)


def compute_sample_latency(topology: Topology) -> FloatArray:
    """Return the lowest ``latency_ms[sample router, router]``; inf where there is no path."""
    routers = np.arange(topology.router_count)
    sample = routers[:: max(len(routers) // _SAMPLE_ROUTER_COUNT, 1)]
    return np.array(
        [compute_distances_from(topology, topology.arc_max_latency_ms, s) for s in sample]
    )


def compute_distances_from(topology: Topology, arc_cost: FloatArray, source: int) -> FloatArray:
    """Return the least cost to each router, by Bellman-Ford."""
    distance = np.where(np.arange(topology.router_count) == source, 0.0, np.inf)
    while np.any((via := distance[topology.arc_tail] + arc_cost) < distance[topology.arc_head]):
        np.minimum.at(distance, topology.arc_head, via)
    return distance
