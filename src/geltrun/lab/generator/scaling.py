"""Scale traffic to a topology.

The measure of load is the least peak utilization ``u`` that any routing achieves. For any arc
prices, ``u >= (rate @ distance) / (price @ capacity)``, with equality at the optimal prices.
Dinkelbach's iteration finds them: it multiplies the capacities by the current bound, and takes the
next prices from the maximum-throughput program, until that program carries everything.
"""

from dataclasses import replace

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.errors import InputError
from geltrun.model.limits import check_load
from geltrun.model.scenario import Scenario
from geltrun.model.topology import Topology
from geltrun.model.traffic import Demands
from geltrun.solver.paths import compute_distances
from geltrun.solver.throughput import maximize_throughput

GAP_TOLERANCE = 1e-5
MIN_INCREASE = 1e-3
MAX_ITERATIONS = 30
# The median is taken over as many evenly spaced rows as these two limits allow.
MAX_SAMPLED_ROWS = 101
MAX_SAMPLED_RATES = 50_000


def compute_least_peak_utilization(topology: Topology, demands: Demands) -> float:
    """Unreachable pairs are ignored."""
    capacity_gbps = topology.compute_arc_capacity()
    price: FloatArray = np.ones(topology.arc_count)
    utilization, solution = 0.0, None
    for _ in range(MAX_ITERATIONS):
        arc_weight = np.where(capacity_gbps > 0, price, np.inf)
        distance = compute_distances(topology, arc_weight, demands.source, demands.target)
        demand_cost = float(demands.rate_gbps @ np.nan_to_num(distance, posinf=0))
        capacity_cost = float(price @ capacity_gbps)
        if demand_cost <= (1 + MIN_INCREASE) * utilization * capacity_cost:
            break
        utilization = demand_cost / capacity_cost
        solution = maximize_throughput(
            topology, capacity_gbps * utilization, demands, solution, GAP_TOLERANCE
        )
        price = solution.price
    return utilization


def scale_to_utilization(scenario: Scenario, peak_utilization: float) -> Scenario:
    """Scale traffic and history so that the median cycle has this least peak utilization."""
    check_load(peak_utilization)
    topology, traffic, history = scenario.topology, scenario.traffic, scenario.history
    sample_count = MAX_SAMPLED_RATES // max(len(traffic.source), 1)
    sample_count = max(1, min(sample_count, MAX_SAMPLED_ROWS, traffic.row_count))
    rows = ((np.arange(sample_count) + 0.5) * traffic.row_count / sample_count).astype(int)
    median = np.median(
        [compute_least_peak_utilization(topology, traffic.get_demands(row)) for row in rows]
    )
    if median == 0:
        raise InputError(f"cannot scale to utilization {peak_utilization}: no traffic uses a link")
    factor = peak_utilization / float(median)
    return replace(
        scenario,
        traffic=replace(traffic, rate_gbps=traffic.rate_gbps * factor),
        history=replace(history, rate_gbps=history.rate_gbps * factor),
    )
