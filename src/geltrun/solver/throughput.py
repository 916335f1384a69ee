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

from geltrun.model.arrays import BoolArray, FloatArray
from geltrun.model.paths import PathSet
from geltrun.model.topology import Topology
from geltrun.model.traffic import Demands, match_pairs
from geltrun.solver.column_generation import generate_columns
from geltrun.solver.compiled_paths import compute_demand_minimum, merge_paths
from geltrun.solver.paths import search_paths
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
    """Self pairs and unreachable pairs have no path, and count in neither total."""

    demands: Demands
    flows: FlowSolution
    upper_bound_gbps: float  # over any paths within max_hops; with tiers, on the total value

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
    zeros = np.zeros(len(capacity_gbps))
    path_cost = np.zeros(paths.path_count)
    return FlowProblem(paths, path_cost, *tiers, capacity_gbps, zeros, zeros)


def maximize_throughput(
    topology: Topology,
    capacity_gbps: FloatArray,
    demands: Demands,
    warm_start: ThroughputSolution | None = None,
    gap_tolerance: float = 1e-3,
    max_hops: int | None = None,
    tiers: Tiers | None = None,
    drained_sites: frozenset[int] = frozenset(),
) -> ThroughputSolution:
    """``warm_start`` is any solution on the same topology. Its pairs and capacities may differ.

    ``drained_sites`` source and sink traffic, but no path transits them.
    """
    tiers = tiers or Tiers.from_rates(demands.rate_gbps)
    generator = _ColumnGenerator(topology, capacity_gbps, demands, tiers, max_hops, drained_sites)
    paths = generator.find_initial_paths(warm_start)
    flows = None if warm_start is None else warm_start.flows
    has_paths = np.diff(paths.demand_offset) > 0
    total_gbps = float(demands.rate_gbps[has_paths].sum())
    upper_bound_gbps = tiers.compute_profit(np.where(has_paths, 0.0, np.inf))
    # Gaps are relative to the total value. Scaled, they allow the same error in Gbps for any tiers.
    scale = min(total_gbps / upper_bound_gbps, 1.0) if total_gbps > 0 else 1.0
    gap_tolerance, spread_tolerance = scale * gap_tolerance, scale * SPREAD_GAP_TOLERANCE
    # The solves and the paths not generated may each use a part of the tolerance.
    settings = SolverSettings(gap_tolerance / 4, ROUND_ITERATIONS)
    curvature = SPREAD_PRICE / np.where(capacity_gbps > 0, capacity_gbps, np.inf)

    def build_problem(paths: PathSet, _: FlowSolution | None) -> FlowProblem:
        return replace(_build_problem(paths, capacity_gbps, tiers), curvature=curvature)

    def update_spread_paths(flows: FlowSolution) -> PathSet | None:
        nonlocal paths
        paths, bound_gbps, gain_gbps = generator.exchange_paths(flows, SPREAD_GAP_TOLERANCE)
        return paths if gain_gbps > spread_tolerance * bound_gbps else None

    def update_paths(flows: FlowSolution) -> PathSet | None:
        nonlocal upper_bound_gbps
        if compute_relative_gap(flows.objective, upper_bound_gbps) <= settings.gap_tolerance:
            return None
        min_gain = gap_tolerance / 2 * upper_bound_gbps / total_gbps
        updated, bound_gbps, _ = generator.exchange_paths(flows, min_gain)
        upper_bound_gbps = min(upper_bound_gbps, bound_gbps)
        gap = compute_relative_gap(flows.objective, upper_bound_gbps)
        return updated if gap > gap_tolerance else None

    flows = generate_columns(
        paths, build_problem, update_spread_paths, flows, settings, MAX_SPREAD_ROUNDS
    )
    curvature = np.zeros(len(capacity_gbps))
    flows = generate_columns(paths, build_problem, update_paths, flows, settings, MAX_ROUNDS)
    return ThroughputSolution(demands, flows, upper_bound_gbps)


class _Exchange(NamedTuple):
    paths: PathSet
    bound_gbps: float  # the weak duality bound at the solution's prices
    gain_gbps: float  # by how much it exceeds the same bound on the solution's paths


@dataclass(frozen=True)
class _ColumnGenerator:
    topology: Topology
    capacity_gbps: FloatArray
    demands: Demands
    tiers: Tiers
    max_hops: int | None
    drained_sites: frozenset[int]

    @property
    def _is_from_drained_site(self) -> BoolArray:
        return np.isin(self.topology.arc_tail, list(self.drained_sites))

    def find_initial_paths(self, warm_start: ThroughputSolution | None) -> PathSet:
        """Return the warm start's usable paths with flow, and one for every other demand."""
        if warm_start is None:
            return self._search_paths(np.zeros(self.topology.arc_count), np.inf)[0]
        paths = warm_start.paths
        is_kept = (warm_start.flow_gbps > 0) & (paths.compute_path_minimum(self.capacity_gbps) > 0)
        if self.max_hops is not None:
            is_kept &= np.diff(paths.path_offset) <= self.max_hops
        if self.drained_sites:
            source = warm_start.demands.source[paths.path_demand]
            drained_count = paths.sum_along_paths(self._is_from_drained_site.astype(float))
            is_kept &= drained_count == np.isin(source, list(self.drained_sites))
        paths = _select_pairs(paths.select_paths(is_kept), warm_start.demands, self.demands)
        max_price = np.where(np.diff(paths.demand_offset) > 0, 0.0, np.inf)
        return merge_paths(
            paths, self._search_paths(warm_start.price, max_price)[0], are_disjoint=True
        ).paths

    def exchange_paths(self, flows: FlowSolution, min_gain: float) -> _Exchange:
        """Add the paths that are cheaper by ``min_gain``, and remove expensive idle ones."""
        paths, demands = flows.problem.paths, self.demands
        path_price = paths.sum_along_paths(flows.price)
        least_price = compute_demand_minimum(paths, path_price)
        added, distance = self._search_paths(flows.price, least_price - min_gain)
        is_cheap = path_price < least_price[paths.path_demand] + REMOVAL_MARGIN
        kept = paths.select_paths(is_cheap | (flows.flow_gbps > 0))
        is_self_pair = demands.source == demands.target
        profit_gbps = self.tiers.compute_profit(np.where(is_self_pair, np.inf, distance))
        return _Exchange(
            merge_paths(kept, added, are_disjoint=True).paths,
            profit_gbps + float(np.sum(flows.price * self.capacity_gbps)),
            profit_gbps - self.tiers.compute_profit(least_price),
        )

    def _search_paths(
        self, price: FloatArray, max_price: FloatArray | float
    ) -> tuple[PathSet, FloatArray]:
        weight = np.where(self.capacity_gbps > 0, price, np.inf)
        pairs = self.demands.source, self.demands.target
        return search_paths(
            self.topology, weight, *pairs, self.max_hops, max_price, self.drained_sites
        )


def _select_pairs(paths: PathSet, old_demands: Demands, demands: Demands) -> PathSet:
    """Return the paths of ``old_demands`` for the pairs of ``demands``; a new pair has none."""
    old_index = match_pairs(demands.source, demands.target, old_demands)
    selected = np.where(old_index >= 0, old_index, paths.demand_count)
    padded_offset = np.pad(paths.demand_offset, (0, 1), mode="edge")
    return replace(paths, demand_offset=padded_offset).select_demands(selected)
