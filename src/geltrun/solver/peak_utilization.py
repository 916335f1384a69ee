"""The least peak utilization ``u`` at which any routing carries all traffic; it may exceed 1.

For any arc prices, ``u >= (rate @ distance) / (price @ capacity)``, with equality at the optimal
prices. Dinkelbach's iteration finds them: it multiplies the capacities by the current bound, and
takes the next prices from the maximum-throughput program, until that program carries everything.
"""

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.topology import Topology
from geltrun.model.traffic import Demands
from geltrun.solver.paths import compute_distances
from geltrun.solver.throughput import maximize_throughput

GAP_TOLERANCE = 1e-5
MIN_INCREASE = 1e-3
MAX_ITERATIONS = 30


def compute_least_peak_utilization(topology: Topology, demands: Demands) -> float:
    """Unreachable pairs are ignored."""
    demands, capacity_gbps = demands.merge_classes(), topology.compute_arc_capacity()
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
