"""Compute a deployment from a topology and its traffic history. Equal inputs give equal output."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import numpy as np

from geltrun.controller.slice_routing import route_slice
from geltrun.model.arrays import FloatArray, IntArray, sum_by_index
from geltrun.model.codec import compute_digest
from geltrun.model.deployment import Deployment, Network, PlanningModel
from geltrun.model.plan import Routing
from geltrun.model.topology import Topology
from geltrun.model.traffic import DemandEstimate, TrafficSeries
from geltrun.provision.forecast import compute_forecast, compute_log_deviation, remove_self_pairs
from geltrun.provision.reference import select_candidates, solve_reference_routing
from geltrun.provision.slicing import partition_sites
from geltrun.solver.paths import compute_distances
from geltrun.solver.problem import FlowSolution

MIN_SEGMENT_DEPTH = 12
MIN_POLICY_COUNT = 1024
# The error of the forecast on an ordinary day, against which safe plans are hedged.
FORECAST_LOG_DEVIATION = 0.35


@dataclass(frozen=True)
class ProvisionSettings:
    slice_count: int = 8
    paths_per_demand: int = 4
    max_segment_depth: int | None = None  # None: twice the diameter in hops, and at least 12
    worker_count: int | None = None  # None: one per core. It does not affect the result
    show_progress: bool = False  # on standard error


def provision_deployment(
    topology: Topology, history: TrafficSeries, settings: ProvisionSettings
) -> Deployment:
    history = remove_self_pairs(history)
    forecast = compute_forecast(history)
    capacity_gbps = topology.compute_arc_capacity()
    site_count = topology.site_count
    affinity = np.zeros((site_count, site_count))
    affinity[topology.arc_tail, topology.arc_head] = capacity_gbps
    mean_gbps = history.rate_gbps.mean(axis=0, dtype=np.float64)
    sourced_gbps = sum_by_index(history.source, mean_gbps, site_count)
    network = Network(
        topology,
        settings.slice_count,
        partition_sites(topology, sourced_gbps, affinity, settings.slice_count),
        settings.max_segment_depth or max(2 * _compute_diameter(topology), MIN_SEGMENT_DEPTH),
        max(2 * site_count, MIN_POLICY_COUNT),
    )
    reference = solve_reference_routing(
        topology, forecast, settings.paths_per_demand, network.max_segment_depth
    )
    load_gbps = _sum_load(reference, network.site_slice[forecast.source], settings.slice_count)
    claim_gbps = load_gbps + 0.02 * capacity_gbps / settings.slice_count + 1e-12
    share = (1 - 1e-12) * claim_gbps / claim_gbps.sum(axis=0)
    model = PlanningModel(
        forecast,
        compute_log_deviation(history),
        select_candidates(reference, settings.paths_per_demand),
        load_gbps.sum(axis=0) > 0.3 * capacity_gbps,
    )
    estimate = DemandEstimate(0, forecast, np.hypot(model.log_deviation, FORECAST_LOG_DEVIATION))

    def compute_safe_routings(index: int) -> dict[int, Routing]:
        sites = network.find_slice_sites(index)
        return route_slice(
            network, estimate, model.paths, capacity_gbps, share[index], sites
        ).routings

    with ThreadPoolExecutor(settings.worker_count) as executor:
        routings = list(executor.map(compute_safe_routings, range(settings.slice_count)))
    safe_routings = tuple(routings[index][site] for site, index in enumerate(network.site_slice))
    parts = network, share, model, safe_routings
    return Deployment(compute_digest(parts), *parts)


def _compute_diameter(topology: Topology) -> int:
    """Return the most hops that any reachable pair needs."""
    source, target = np.indices((topology.site_count, topology.site_count)).reshape(2, -1)
    arc_weight = np.where(topology.compute_arc_capacity() > 0, 1.0, np.inf)
    hop_count = compute_distances(topology, arc_weight, source, target)
    return int(hop_count[np.isfinite(hop_count)].max())


def _sum_load(solution: FlowSolution, demand_group: IntArray, group_count: int) -> FloatArray:
    """Return ``load_gbps[group, arc]``."""
    paths, arc_count = solution.problem.paths, len(solution.price)
    index = demand_group[paths.path_demand][paths.hop_path] * arc_count + paths.arc
    load_gbps = sum_by_index(index, solution.flow_gbps[paths.hop_path], group_count * arc_count)
    return load_gbps.reshape(group_count, arc_count)
