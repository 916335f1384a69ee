"""The maximum-throughput linear program over all paths, by column generation.

For any prices ``>= 0``, with ``distance`` the least price of a path for each demand, no routing
carries more than

    sum(price * capacity_gbps) + sum(rate_gbps * max(value - distance, 0))

where ``value`` is 1, unless ``Tiers`` give parts of each demand different values.

The optimum is rarely unique, and one that fills arcs needlessly loses traffic when the demand
differs from the input. So a first phase spreads the load with a squared-utilization penalty, and
the linear program starts from there.
"""

from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.ingress import find_local_pairs
from geltrun.model.path_constraints import NO_CONSTRAINTS, PathConstraints
from geltrun.model.paths import PathSet
from geltrun.model.topology import Topology
from geltrun.model.traffic import Demands
from geltrun.solver.compiled_paths import append_paths, compute_demand_minimum
from geltrun.solver.flows import solve_flows
from geltrun.solver.paths import compute_distances, search_paths
from geltrun.solver.problem import FlowProblem, FlowSolution, SolverSettings, compute_relative_gap

# In the first phase an arc's price is this times its utilization.
SPREAD_PRICE = 0.05
SPREAD_GAP_TOLERANCE = 3e-3
MAX_SPREAD_ROUNDS = 10
MAX_ROUNDS = 200
ROUND_ITERATIONS = 20
# Added to each arc's price, to prefer the shortest of equally priced paths.
HOP_WEIGHT = 1e-9
# A path without flow is removed when its price exceeds its demand's least by this much.
REMOVAL_MARGIN = 0.02


class Tiers(NamedTuple):
    rate_gbps: FloatArray  # [demand, tier]; the tiers sum to the demand
    value: FloatArray  # [tier], descending to 1

    @classmethod
    def from_rates(cls, rate_gbps: FloatArray) -> "Tiers":
        return cls(rate_gbps[:, None], np.ones(1))

    def compute_profit(self, price: FloatArray) -> float:
        """Return the value, net of ``price[demand]``, of the traffic that is worth its price."""
        return float(np.sum(self.rate_gbps * np.maximum(self.value - price[:, None], 0)))


@dataclass(frozen=True, eq=False)
class ThroughputSolution:
    """Pairs inside a site and unreachable pairs have no path, and count in neither total."""

    demands: Demands
    flows: FlowSolution
    upper_bound_gbps: float  # over any paths within the constraints; with tiers, on the total value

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
        return compute_relative_gap(self.flows.objective, self.upper_bound_gbps)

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
    return _build_problem(paths, capacity_gbps, Tiers.from_rates(rate_gbps))


def _build_problem(paths: PathSet, capacity_gbps: FloatArray, tiers: Tiers) -> FlowProblem:
    return FlowProblem(
        paths, np.zeros(paths.path_count), *tiers, capacity_gbps, 0.0 * capacity_gbps
    )


def compute_throughput_bound(
    topology: Topology,
    capacity_gbps: FloatArray,
    demands: Demands,
    price: FloatArray,
    constraints: PathConstraints,
) -> float:
    """Return the Gbps that no routing exceeds, for any ``price[arc] >= 0``. No pair is local."""
    weight = np.where(capacity_gbps > 0, price, np.inf)
    pairs = demands.source, demands.target
    distance = compute_distances(topology, weight, *pairs, constraints, demands.traffic_class)
    return float(price @ capacity_gbps + demands.rate_gbps @ np.maximum(1 - distance, 0.0))


def maximize_throughput(
    topology: Topology,
    capacity_gbps: FloatArray,
    demands: Demands,
    warm_start: ThroughputSolution | None = None,
    gap_tolerance: float = 1e-3,
    constraints: PathConstraints = NO_CONSTRAINTS,
    tiers: Tiers | None = None,
) -> ThroughputSolution:
    """``warm_start`` is any solution on the same topology. Its pairs and capacities may differ.

    The class of a demand selects its exclusions, and gives it no priority.
    """
    tiers = tiers or Tiers.from_rates(demands.rate_gbps)
    pairs, is_local = (demands.source, demands.target), find_local_pairs(demands, topology)

    def add_paths(
        paths: PathSet, price: FloatArray, max_price: FloatArray
    ) -> tuple[PathSet, float]:
        """Also return the demands' profit on their cheapest paths."""
        weight = np.where(capacity_gbps > 0, price, np.inf)
        added, distance = search_paths(
            topology, weight, *pairs, max_price, constraints, demands.traffic_class
        )
        profit_gbps = tiers.compute_profit(np.where(is_local, np.inf, distance))
        return append_paths(paths, added).paths, profit_gbps

    def exchange_paths(flows: FlowSolution, min_gain: float) -> tuple[PathSet, float, float]:
        """Add the paths that are cheaper by ``min_gain``, and remove expensive idle ones.

        Also return the bound at these prices, and how much of it is due to the missing paths.
        """
        paths = flows.problem.paths
        path_price = paths.sum_along_paths(flows.price)
        least_price = compute_demand_minimum(paths, path_price)
        is_cheap = path_price < least_price[paths.path_demand] + REMOVAL_MARGIN
        kept = paths.select_paths(is_cheap | (flows.flow_gbps > 0))
        paths, profit_gbps = add_paths(kept, flows.price, least_price - min_gain)
        bound_gbps = profit_gbps + float(np.sum(flows.price * capacity_gbps))
        return paths, bound_gbps, profit_gbps - tiers.compute_profit(least_price)

    flows = warm_start.flows if warm_start else None
    paths = _select_used_paths(warm_start, topology, capacity_gbps, demands, constraints)
    max_price = np.where(np.diff(paths.demand_offset) > 0, 0.0, np.inf)
    paths, _ = add_paths(paths, flows.price if flows else 0 * capacity_gbps, max_price)
    has_paths = np.diff(paths.demand_offset) > 0
    total_gbps = float(demands.rate_gbps[has_paths].sum())
    upper_bound_gbps = tiers.compute_profit(np.where(has_paths, 0.0, np.inf))
    # Gaps are relative to the total value. Scaled, they allow the same error in Gbps for any tiers.
    scale = min(total_gbps / upper_bound_gbps, 1.0) if total_gbps > 0 else 1.0
    gap_tolerance *= scale
    # The solves and the paths not generated may each use a part of the tolerance.
    settings = SolverSettings(gap_tolerance / 4, ROUND_ITERATIONS)

    curvature = SPREAD_PRICE / np.where(capacity_gbps > 0, capacity_gbps, np.inf)
    for _ in range(MAX_SPREAD_ROUNDS):
        problem = replace(_build_problem(paths, capacity_gbps, tiers), curvature=curvature)
        flows = solve_flows(problem, flows, settings)
        paths, bound_gbps, gain_gbps = exchange_paths(flows, SPREAD_GAP_TOLERANCE)
        if gain_gbps <= scale * SPREAD_GAP_TOLERANCE * bound_gbps:
            break
    for _ in range(MAX_ROUNDS):
        flows = solve_flows(_build_problem(paths, capacity_gbps, tiers), flows, settings)
        gap = compute_relative_gap(flows.objective, upper_bound_gbps)
        if gap > settings.gap_tolerance:
            paths, bound_gbps, _ = exchange_paths(
                flows, gap_tolerance / 2 * upper_bound_gbps / total_gbps
            )
            upper_bound_gbps = min(upper_bound_gbps, bound_gbps)
        solution = ThroughputSolution(demands, flows, upper_bound_gbps)
        if solution.gap <= gap_tolerance:
            break
    return solution


def _select_used_paths(
    solution: ThroughputSolution | None,
    topology: Topology,
    capacity_gbps: FloatArray,
    demands: Demands,
    constraints: PathConstraints,
) -> PathSet:
    """Return the paths with flow that are still usable, by ``demands``; a new pair has none."""
    if solution is None:
        return PathSet.from_lists([[]] * len(demands.source))
    paths = solution.paths
    is_kept = (solution.flow_gbps > 0) & (paths.compute_path_minimum(capacity_gbps) > 0)
    is_kept &= ~constraints.find_violating_paths(topology, paths, solution.demands.traffic_class)
    paths, old_index = paths.select_paths(is_kept), demands.find_pairs_in(solution.demands)
    selected = np.where(old_index >= 0, old_index, paths.demand_count)
    padded_offset = np.pad(paths.demand_offset, (0, 1), mode="edge")
    return replace(paths, demand_offset=padded_offset).select_demands(selected)
