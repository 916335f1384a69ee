"""The maximum-throughput linear program over all paths, by column generation."""

from dataclasses import dataclass

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.paths import PathSet
from geltrun.model.topology import Topology
from geltrun.model.traffic import Demands
from geltrun.solver.flows import solve_flows
from geltrun.solver.paths import add_priced_paths, compute_distances, find_diverse_paths
from geltrun.solver.problem import FlowProblem, SolverSettings, compute_relative_gap


@dataclass(frozen=True, eq=False)
class ThroughputSolution:
    """Self pairs and unreachable pairs have no path, and count in neither total."""

    paths: PathSet
    flow_gbps: FloatArray  # [path], feasible
    split: FloatArray  # [path]; sums to 1 for each demand with a path, even one without flow
    price: FloatArray  # [arc]
    throughput_gbps: float
    upper_bound_gbps: float  # over any paths within max_hops

    @property
    def gap(self) -> float:
        return compute_relative_gap(self.throughput_gbps, self.upper_bound_gbps)


def maximize_throughput(
    topology: Topology,
    capacity_gbps: FloatArray,
    demands: Demands,
    warm_start: ThroughputSolution | None = None,
    gap_tolerance: float = 1e-3,
    max_hops: int | None = None,
) -> ThroughputSolution:
    """``warm_start`` is any solution on the same topology."""
    ends = demands.source, demands.target
    rate = np.where(demands.source == demands.target, 0.0, demands.rate_gbps)
    barrier = np.where(capacity_gbps > 0, 0.0, np.inf)
    paths = find_diverse_paths(topology, barrier + 1, *ends, 3, max_hops)
    zeros, solution, upper = np.zeros(topology.arc_count), None, np.inf
    for _ in range(30):
        problem = FlowProblem(
            paths,
            np.zeros(paths.path_count),
            rate[:, None],
            np.ones(1),
            capacity_gbps,
            zeros,
            zeros,
        )
        solution = solve_flows(problem, solution, SolverSettings(gap_tolerance / 2, 200))
        for price in (zeros, solution.price):
            distance = compute_distances(topology, price + barrier, *ends, max_hops)
            upper = min(upper, float(price @ capacity_gbps + rate @ np.maximum(1 - distance, 0)))
        if compute_relative_gap(solution.flow_gbps.sum(), upper) <= gap_tolerance:
            break
        weight = solution.price + barrier + 1e-5
        paths = add_priced_paths(topology, paths, weight, *ends, max_hops, 1e-4, 1.0).paths
    assert solution is not None
    paths, flow = solution.problem.paths, solution.flow_gbps
    split = (flow + 1e-30) / paths.sum_by_demand(flow + 1e-30)[paths.path_demand]
    return ThroughputSolution(paths, flow, split, solution.price, float(flow.sum()), upper)
