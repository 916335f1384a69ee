"""The maximum-throughput linear program over all paths, by column generation.

For any prices ``>= 0``, with ``distance`` the least price of a path for each demand, no routing
carries more than

    sum(price * capacity_gbps) + sum(rate_gbps * max(1 - distance, 0))

The optimum is rarely unique, and one that fills arcs needlessly loses traffic when the demand
differs from the input. So a first phase spreads the load with a squared-utilization penalty, and
the linear program starts from there.
"""

from dataclasses import dataclass, replace

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.paths import PathSet
from geltrun.model.topology import Topology
from geltrun.model.traffic import Demands, compute_pair_keys
from geltrun.solver.flows import solve_flows
from geltrun.solver.paths import (
    compute_demand_minimum,
    concatenate_paths,
    find_shortest_paths,
    search_paths,
)
from geltrun.solver.problem import FlowProblem, FlowSolution, SolverSettings, compute_relative_gap

# In the first phase an arc's price is this times its utilization.
SPREAD_PRICE = 0.03
SPREAD_GAP_TOLERANCE = 3e-3
MAX_SPREAD_ROUNDS = 10
MAX_ROUNDS = 200
ROUND_ITERATIONS = 20
# Added to each arc's price, to prefer the shortest of equally priced paths.
HOP_WEIGHT = 1e-9
# A path without flow is removed when its price exceeds its demand's least by this much.
REMOVAL_MARGIN = 0.02
# A path is added if it is cheaper than its demand's paths by more than a rounding error.
MIN_GAIN = 1e-9


@dataclass(frozen=True, eq=False)
class ThroughputSolution:
    """Self pairs and unreachable pairs have no path, and count in neither total."""

    demands: Demands
    flows: FlowSolution
    upper_bound_gbps: float  # over any paths within max_hops

    @property
    def paths(self) -> PathSet:
        return self.flows.problem.paths

    @property
    def flow_gbps(self) -> FloatArray:
        return self.flows.flow_gbps

    @property
    def price(self) -> FloatArray:
        return self.flows.price

    @property
    def throughput_gbps(self) -> float:
        return float(self.flow_gbps.sum())

    @property
    def gap(self) -> float:
        return compute_relative_gap(self.throughput_gbps, self.upper_bound_gbps)

    @property
    def split(self) -> FloatArray:
        """[path], fractions of the demand. A demand without flow takes its cheapest paths."""
        paths = self.paths
        path_price = paths.sum_along_paths(self.price + HOP_WEIGHT)
        is_cheapest = path_price == compute_demand_minimum(paths, path_price)[paths.path_demand]
        has_flow = paths.sum_by_demand(self.flow_gbps)[paths.path_demand] > 0
        weight = np.where(has_flow, self.flow_gbps, is_cheapest)
        split: FloatArray = weight / paths.sum_by_demand(weight)[paths.path_demand]
        return split


def build_throughput_problem(
    paths: PathSet, capacity_gbps: FloatArray, rate_gbps: FloatArray
) -> FlowProblem:
    """Return the maximum-throughput linear program on the given paths."""
    zeros = np.zeros(len(capacity_gbps))
    path_cost = np.zeros(paths.path_count)
    return FlowProblem(
        paths, path_cost, rate_gbps[:, None], np.ones(1), capacity_gbps, zeros, zeros
    )


def maximize_throughput(
    topology: Topology,
    capacity_gbps: FloatArray,
    demands: Demands,
    warm_start: ThroughputSolution | None = None,
    gap_tolerance: float = 1e-3,
    max_hops: int | None = None,
) -> ThroughputSolution:
    """``warm_start`` is any solution on the same topology."""
    generator = _ColumnGenerator(topology, capacity_gbps, demands, max_hops, warm_start)
    for _ in range(MAX_SPREAD_ROUNDS):
        if generator.run_round(SPREAD_PRICE, gap_tolerance / 4)[1] <= SPREAD_GAP_TOLERANCE:
            break
    for _ in range(MAX_ROUNDS):
        solution = generator.run_round(0.0, gap_tolerance / 4)[0]
        if solution.gap <= gap_tolerance:
            break
    return solution


class _ColumnGenerator:
    def __init__(
        self,
        topology: Topology,
        capacity_gbps: FloatArray,
        demands: Demands,
        max_hops: int | None,
        warm_start: ThroughputSolution | None,
    ) -> None:
        self._topology, self._capacity_gbps = topology, capacity_gbps
        self._demands, self._max_hops = demands, max_hops
        self._barrier = np.where(capacity_gbps > 0, 0.0, np.inf)
        self._flows = None if warm_start is None else warm_start.flows
        self._upper_bound_gbps = np.inf
        if warm_start is None:
            self._paths = find_shortest_paths(
                topology, self._barrier, demands.source, demands.target, max_hops
            )
        else:
            paths = _select_pairs(warm_start, demands)
            is_usable = paths.compute_path_minimum(capacity_gbps) > 0
            if max_hops is not None:
                is_usable &= np.diff(paths.path_offset) <= max_hops
            self._paths = paths.select_paths(is_usable)
            self._update_paths(warm_start.price, np.ones(self._paths.path_count))
        has_path = np.diff(self._paths.demand_offset) > 0
        self._upper_bound_gbps = float(demands.rate_gbps[has_path].sum())

    def run_round(
        self, spread_price: float, gap_tolerance: float
    ) -> tuple[ThroughputSolution, float]:
        """Return the solution on the current paths, and the mean gain per Gbps of the new paths."""
        problem = build_throughput_problem(
            self._paths, self._capacity_gbps, self._demands.rate_gbps
        )
        problem = replace(problem, curvature=spread_price / (self._capacity_gbps + self._barrier))
        settings = SolverSettings(gap_tolerance, ROUND_ITERATIONS)
        self._flows = solve_flows(problem, self._flows, settings)
        mean_gain = self._update_paths(self._flows.price, self._flows.flow_gbps)
        return ThroughputSolution(self._demands, self._flows, self._upper_bound_gbps), mean_gain

    def _update_paths(self, price: FloatArray, flow_gbps: FloatArray) -> float:
        """Add cheaper paths, remove expensive ones, and lower the bound. Return the mean gain."""
        paths, demands = self._paths, self._demands
        path_price = paths.sum_along_paths(price)
        least_price = compute_demand_minimum(paths, path_price)
        added, distance = search_paths(
            self._topology,
            price + self._barrier,
            demands.source,
            demands.target,
            self._max_hops,
            least_price - MIN_GAIN,
        )
        is_kept = (flow_gbps > 0) | (path_price < least_price[paths.path_demand] + REMOVAL_MARGIN)
        self._paths = concatenate_paths(paths.select_paths(is_kept), added).paths
        rate_gbps = demands.rate_gbps * (demands.source != demands.target)
        profit = float(np.sum(rate_gbps * np.maximum(1 - distance, 0)))
        bound_gbps = profit + float(np.sum(price * self._capacity_gbps))
        self._upper_bound_gbps = min(self._upper_bound_gbps, bound_gbps)
        gain = profit - float(np.sum(rate_gbps * np.maximum(1 - least_price, 0)))
        return gain / bound_gbps if gain > 0 else 0.0


def _select_pairs(solution: ThroughputSolution, demands: Demands) -> PathSet:
    """Return the solution's paths for the pairs of ``demands``; a new pair has none."""
    _, old_index, new_index = np.intersect1d(
        compute_pair_keys(solution.demands.source, solution.demands.target),
        compute_pair_keys(demands.source, demands.target),
        assume_unique=True,
        return_indices=True,
    )
    paths = solution.paths
    selected = np.full(len(demands.source), paths.demand_count)
    selected[new_index] = old_index
    padded_offset = np.pad(paths.demand_offset, (0, 1), mode="edge")
    return replace(paths, demand_offset=padded_offset).select_demands(selected)
