"""The least peak utilization ``u`` at which any routing carries all traffic; it may exceed 1.

For any arc prices, ``u >= (rate @ distance) / (price @ capacity)``, with equality at the optimal
prices. Dinkelbach's iteration finds them: it multiplies the capacities by the current bound, and
takes the next prices from the maximum-throughput program. It ends with a routing that carries every
demand within ``TOLERANCE`` of the bound.
"""

import logging

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.path_constraints import NO_CONSTRAINTS, PathConstraints
from geltrun.model.topology import Topology
from geltrun.model.traffic import Demands
from geltrun.solver.paths import compute_distances
from geltrun.solver.refinement import find_limited_demands, refine_throughput
from geltrun.solver.throughput import maximize_throughput

GAP_TOLERANCE = 1e-5
TOLERANCE = 2e-4  # relative to the utilization
TOLERANCE_GROWTH = 5  # after an exact program that was too large; more slack makes it smaller
MAX_ITERATIONS = 100

logger = logging.getLogger(__name__)


def compute_least_peak_utilization(
    topology: Topology, demands: Demands, constraints: PathConstraints = NO_CONSTRAINTS
) -> float:
    """Unreachable pairs are ignored."""
    demands = constraints.merge_classes(topology, demands)
    capacity_gbps, rate_gbps = topology.compute_arc_capacity(), demands.rate_gbps

    def compute_bound(price: FloatArray) -> float:
        arc_weight = np.where(capacity_gbps > 0, price, np.inf)
        distance = compute_distances(
            topology, arc_weight, demands.source, demands.target, constraints, demands.traffic_class
        )
        demand_cost = float(rate_gbps @ np.nan_to_num(distance, posinf=0))
        return demand_cost and demand_cost / float(price @ capacity_gbps)

    utilization, solution = compute_bound(np.ones(topology.arc_count)), None
    if utilization == 0:
        return 0.0
    tolerance = TOLERANCE
    for _ in range(MAX_ITERATIONS):
        max_utilization = (1 + tolerance) * utilization
        limit_gbps = max_utilization * capacity_gbps
        solution = maximize_throughput(
            topology, utilization * capacity_gbps, demands, solution, GAP_TOLERANCE, constraints
        )
        # These prices are quick, but their tolerance can hide a small link.
        if (bound := compute_bound(solution.price)) <= max_utilization:
            flows = solution.paths, solution.flow_gbps
            result = refine_throughput(topology, limit_gbps, demands, constraints, *flows)
            if not find_limited_demands(demands, result.paths, result.flow_gbps).any():
                return max(utilization, bound)
            bound = max(
                compute_bound(result.price), max_utilization if result.is_optimal else bound
            )
            if not result.is_optimal:
                tolerance *= TOLERANCE_GROWTH
        utilization = max(utilization, bound)
    logger.warning("the lowest peak utilization did not converge; it is at least %g", utilization)
    return utilization
