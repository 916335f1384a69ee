"""Build a scenario around an imported topology."""

import numpy as np

from geltrun.lab.generator.traffic import (
    TrafficSettings,
    generate_gravity_matrix,
    generate_traffic,
)
from geltrun.model.errors import InputError
from geltrun.model.limits import check_traffic_size
from geltrun.model.topology import Topology
from geltrun.model.traffic import Demands, TrafficSeries
from geltrun.solver.paths import compute_distances

MAX_GRAVITY_PAIR_COUNT = 50_000


def synthesize_traffic(
    topology: Topology, seed: int, settings: TrafficSettings, mean: Demands | None = None
) -> tuple[TrafficSeries, TrafficSeries]:
    """Return (history, traffic) that vary around ``mean``, or around 1 Gbps of gravity traffic."""
    rng = np.random.default_rng(seed)
    if mean is None:
        arc_weight = np.where(topology.compute_arc_capacity() > 0, topology.arc_latency_ms, np.inf)
        source, target = np.indices((topology.site_count,) * 2)
        first_router = np.unique(topology.router_site, return_index=True)[1]
        source_router = first_router[source.ravel()]
        latency_ms = compute_distances(topology, arc_weight, source_router, target.ravel())
        mean = generate_gravity_matrix(
            rng, latency_ms.reshape(source.shape), MAX_GRAVITY_PAIR_COUNT
        )
    total_gbps = float(mean.rate_gbps.sum())
    if total_gbps == 0:
        raise InputError("cannot synthesize traffic: no pair of sites has a path and a rate")
    check_traffic_size("the synthetic traffic", settings.cycle_count, len(mean.source))
    return generate_traffic(rng, mean, topology.longitude, total_gbps, settings)
