"""Scale traffic to a topology.

The measure of load is the least peak utilization that any routing achieves. Frank-Wolfe on
``sum(exp(sharpness * utilization))`` approaches it from above. For any arc weights ``w``, the
shortest-path load ``y`` bounds it from below by ``(w @ y) / (w @ capacity)``.
"""

from dataclasses import replace

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.errors import InputError
from geltrun.model.scenario import Scenario
from geltrun.model.topology import Topology
from geltrun.model.traffic import Demands, TrafficSeries
from geltrun.solver.paths import find_shortest_paths

GAP_TOLERANCE = 0.01
MAX_ITERATIONS = 150
STEP_SIZES = np.geomspace(1e-4, 1, 32)
# The median is taken over as many evenly spaced rows as these two limits allow.
MAX_SAMPLED_ROWS = 101
MAX_SAMPLED_RATES = 50_000


def compute_least_peak_utilization(topology: Topology, demands: Demands) -> tuple[float, float]:
    """Return a lower and an upper bound. Unreachable pairs are ignored."""
    capacity_gbps = topology.compute_arc_capacity()
    is_live = capacity_gbps > 0

    def compute_utilization(price: FloatArray) -> FloatArray:
        arc_weight = np.full(topology.arc_count, np.inf)
        arc_weight[is_live] = price / capacity_gbps[is_live]
        paths = find_shortest_paths(topology, arc_weight, demands.source, demands.target)
        load_gbps = paths.compute_arc_load(demands.rate_gbps[paths.path_demand], len(is_live))
        return load_gbps[is_live] / capacity_gbps[is_live]

    utilization = compute_utilization(np.ones(is_live.sum()))
    lower, upper = 0.0, float(utilization.max(initial=0))
    for iteration in range(MAX_ITERATIONS):
        if upper - lower <= GAP_TOLERANCE * upper:
            break
        sharpness = (10 + iteration / 2) / upper
        price = np.exp(sharpness * (utilization - upper)) + 1e-9
        vertex = compute_utilization(price)
        lower = max(lower, float(np.average(vertex, weights=price)))
        candidates = utilization + np.outer(STEP_SIZES, vertex - utilization)
        utilization = candidates[np.logaddexp.reduce(sharpness * candidates, axis=1).argmin()]
        upper = min(upper, float(utilization.max()))
    return lower, upper


def scale_to_utilization(scenario: Scenario, peak_utilization: float) -> Scenario:
    """Scale traffic and history so that the median cycle has this least peak utilization."""
    topology, traffic, history = scenario.topology, scenario.traffic, scenario.history
    sample_count = MAX_SAMPLED_RATES // max(len(traffic.source), 1)
    sample_count = max(1, min(sample_count, MAX_SAMPLED_ROWS, traffic.row_count))
    rows = ((np.arange(sample_count) + 0.5) * traffic.row_count / sample_count).astype(int)
    median = np.median(
        [compute_least_peak_utilization(topology, traffic.get_demands(row))[1] for row in rows]
    )
    if median == 0:
        raise InputError(f"cannot scale to utilization {peak_utilization}: no traffic uses a link")
    factor = peak_utilization / float(median)
    return replace(
        scenario,
        traffic=replace(traffic, rate_gbps=traffic.rate_gbps * factor),
        history=replace(history, rate_gbps=history.rate_gbps * factor),
    )
