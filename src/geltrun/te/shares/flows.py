"""The regularized flow problem of some sources' traffic, over all paths within the segment depth.

It is ``solver.problem`` with the curvature ``link_penalty / limit_gbps``. With the split penalty it
has one optimum, which moves little when the rates do. So relays agree without exchanging prices.
The churn penalty makes each solve a proximal step from the last one toward that optimum.

A pair is one demand, whose tiers are its classes. With classes, its interactive traffic is another
demand, which pays for each path above the latency bound.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray, sum_by_index
from geltrun.model.deployment import Network
from geltrun.model.packing import EPSILON_GBPS
from geltrun.model.path_constraints import PathConstraints
from geltrun.model.paths import PathSet
from geltrun.solver.compiled_paths import compute_demand_minimum, merge_paths
from geltrun.solver.flows import NewPaths, solve_flows
from geltrun.solver.paths import search_paths
from geltrun.solver.problem import FlowProblem, FlowSolution, SolverSettings
from geltrun.te.latency import compute_latency_cost
from geltrun.te.shares.settings import ShareRuleSettings

_GAP_TOLERANCE = 5e-4  # of the offered traffic
_MAX_SWEEP_COUNT = 200
_MAX_PATH_ROUND_COUNT = 12
_DROP_PRICE = 0.75  # of the lowest class's value; a path's costs take the rest
_MIN_PATH_GAIN = 0.01
_BOUNDED_SEARCH_FACTOR = 20.0  # multiplies the latency costs, to find a path inside the bound
_IDLE_PATH_MARGIN = 0.05  # an idle path is discarded at this excess cost


class Tier(NamedTuple):
    value: float
    row: int  # of ``Flows.flow_gbps``
    width_gbps: FloatArray  # [pair]


class Limits(NamedTuple):
    limit_gbps: FloatArray  # [arc]
    drained_sites: frozenset[int]


class Flows(NamedTuple):
    """A row is a class, or in last position the capacity for recent peaks."""

    paths: PathSet
    pair: IntArray  # [path]
    flow_gbps: FloatArray  # [row, path]
    carried_gbps: FloatArray  # [row, pair]
    price: FloatArray  # [arc], the throughput that 1 Gbps of further load would displace

    def compute_load(self, weight: FloatArray | float = 1.0) -> FloatArray:
        """Return ``load_gbps[row, arc]`` of the flows, each times ``weight[row, path]``."""
        rows = self.flow_gbps * weight
        return np.array([self.paths.compute_arc_load(row, len(self.price)) for row in rows])

    def move_toward(self, other: "Flows", fraction: float) -> "Flows":
        """Return the convex combination, which is feasible if both are."""
        paths, (index, other_index) = merge_paths(self.paths, other.paths)
        flow_gbps = np.zeros((len(self.flow_gbps), paths.path_count))
        flow_gbps[:, index] = (1 - fraction) * self.flow_gbps
        flow_gbps[:, other_index] += fraction * other.flow_gbps
        carried_gbps = self.carried_gbps + fraction * (other.carried_gbps - self.carried_gbps)
        pair = paths.path_demand % carried_gbps.shape[1]
        return Flows(paths, pair, flow_gbps, carried_gbps, self.price)


class _Pairs(NamedTuple):
    network: Network
    source: IntArray  # [demand]
    target: IntArray
    max_hop_count: int
    arc_cost: FloatArray


class FlowSolver:
    """Pair ``index`` leads from ``sources[index // site_count]`` to ``index % site_count``.

    Each solve starts from ``solution``, which the last one left.
    """

    def __init__(self, network: Network, sources: IntArray, settings: ShareRuleSettings) -> None:
        site_count, group_count = network.topology.site_count, 1 + network.has_classes
        self._network, self._settings = network, settings
        self._pair_count = len(sources) * site_count
        self._pairs = _Pairs(
            network,
            np.tile(sources.repeat(site_count), group_count),
            np.tile(np.arange(site_count), len(sources) * group_count),
            min(network.max_segment_depth, network.topology.router_count - 1),
            compute_latency_cost(network.topology, settings.latency_cost),
        )
        # The link penalty alone must not make a long path unprofitable.
        self._unit_value = 1 + settings.link_penalty * self._pairs.max_hop_count / 2
        self.solution: FlowSolution | None = None

    def compute_curvature(self, limit_gbps: FloatArray) -> FloatArray:
        return self._settings.link_penalty / np.where(limit_gbps > 0, limit_gbps, np.inf)

    def solve_tiers(self, tiers: list[Tier], limits: Limits, bound_cost: float = 0) -> Flows:
        """``bound_cost`` is the cost of a path above the latency bound, for interactive traffic."""
        network, tiers = self._network, sorted(tiers, key=lambda tier: -tier.value)
        row_count = 1 + max(tier.row for tier in tiers)
        tier_gbps: FloatArray = np.zeros((1 + network.has_classes, self._pair_count, len(tiers)))
        for index, tier in enumerate(tiers):
            tier_gbps[-min(tier.row, 1), :, index] = tier.width_gbps
        tier_gbps = tier_gbps.reshape(-1, len(tiers))
        value = np.array([tier.value for tier in tiers])
        search = _PathSearch(
            self._pairs, limits, tier_gbps.sum(axis=1) > 0, bound_cost * self._unit_value
        )
        paths, flow_gbps = search.select_first_paths(self.solution, tier_gbps.sum(axis=1))
        limit_gbps = limits.limit_gbps
        churn_penalty = self._settings.churn_penalty if self.solution else 0.0
        penalty = self._settings.split_penalty + churn_penalty
        problem = FlowProblem(
            paths,
            search.compute_cost(paths),
            tier_gbps,
            self._unit_value * value,
            limit_gbps,
            self.compute_curvature(limit_gbps),
            penalty,
            churn_penalty / (penalty or 1.0) * flow_gbps,
        )
        # The solver's gap is relative to the total value, which the priorities inflate.
        width_gbps = tier_gbps.sum(axis=0) + EPSILON_GBPS
        tolerance = _GAP_TOLERANCE * min(width_gbps.sum() / (width_gbps @ value), 1.0)
        self.solution = solution = solve_flows(
            problem,
            self.solution and replace(self.solution, problem=problem, flow_gbps=flow_gbps),
            SolverSettings(tolerance, _MAX_SWEEP_COUNT),
            search.find_new_paths,
            _MAX_PATH_ROUND_COUNT,
        )
        paths = solution.problem.paths
        total_gbps = paths.sum_by_demand(solution.flow_gbps)
        filled_gbps = np.diff(np.minimum(tier_gbps.T.cumsum(axis=0), total_gbps), axis=0, prepend=0)
        row_gbps = np.zeros((row_count, len(total_gbps)))
        for tier, gbps in zip(tiers, filled_gbps, strict=True):
            row_gbps[tier.row] += gbps
        fraction = row_gbps / np.where(total_gbps > 0, total_gbps, np.inf)
        return Flows(
            paths,
            paths.path_demand % self._pair_count,
            solution.flow_gbps * fraction.take(paths.path_demand, axis=1),
            row_gbps.reshape(row_count, -1, self._pair_count).sum(axis=1),
            np.minimum(solution.limit_price / (_DROP_PRICE * self._unit_value), 1.0)
            * (limit_gbps > 0),
        )


class _PathSearch:
    """The column generation of one solve."""

    def __init__(
        self, pairs: _Pairs, limits: Limits, has_rate: BoolArray, bound_cost: float
    ) -> None:
        self._pairs, self._limits, self._bound_cost = pairs, limits, bound_cost
        network, self._has_rate = pairs.network, has_rate
        self._constraints = PathConstraints(pairs.max_hop_count, limits.drained_sites)
        self._latency_ms = network.topology.arc_latency_ms
        self._max_latency_ms = np.full(len(has_rate), np.inf)
        self._fastest: list[PathSet] = []
        if network.has_classes:
            is_interactive = has_rate & (np.arange(len(has_rate)) < len(has_rate) // 2)
            paths = self._search_paths(self._latency_ms, np.where(is_interactive, np.inf, 0.0))
            lowest_ms = paths.sum_by_demand(paths.sum_along_paths(self._latency_ms))
            bound_ms = network.compute_latency_bound(lowest_ms)
            self._max_latency_ms[is_interactive], self._fastest = bound_ms[is_interactive], [paths]

    def compute_cost(self, paths: PathSet) -> FloatArray:
        cost = paths.sum_along_paths(self._pairs.arc_cost)
        return (
            cost + self._bound_cost * self._find_unbounded_paths(paths) if self._fastest else cost
        )

    def select_first_paths(
        self, previous: FlowSolution | None, demand_gbps: FloatArray
    ) -> tuple[PathSet, FloatArray]:
        """Return the usable paths of ``previous``, one or more per demand, and their flows."""
        arc_weight, max_weight = self._pairs.arc_cost, np.where(self._has_rate, np.inf, 0.0)
        if previous is None:
            first = merge_paths(self._search_paths(arc_weight, max_weight), *self._fastest).paths
            return first, np.zeros(first.path_count)
        paths, topology = previous.problem.paths, self._pairs.network.topology
        cost = previous.problem.path_cost + paths.sum_along_paths(previous.price)
        max_cost = compute_demand_minimum(paths, cost) + _IDLE_PATH_MARGIN
        is_kept = (previous.flow_gbps > 0) | (cost < max_cost[paths.path_demand])
        is_kept &= paths.sum_along_paths(1.0 * (self._limits.limit_gbps == 0)) == 0
        is_kept &= ~self._constraints.find_violating_paths(topology, paths)
        kept = paths.select_paths(is_kept)
        max_weight[np.diff(kept.demand_offset) > 0] = 0.0
        added = [self._search_paths(arc_weight + previous.price, max_weight), *self._fastest]
        paths, (index, *_) = merge_paths(kept, *added)
        split = sum_by_index(index, previous.split[is_kept], paths.path_count)
        return paths, split * demand_gbps[paths.path_demand]

    def find_new_paths(self, problem: FlowProblem, price: FloatArray) -> NewPaths | None:
        paths, arc_cost = problem.paths, self._pairs.arc_cost
        cost: FloatArray = problem.path_cost + paths.sum_along_paths(price)
        max_cost = np.where(self._has_rate, compute_demand_minimum(paths, cost) - _MIN_PATH_GAIN, 0)
        found = self._search_paths(price + arc_cost, max_cost)
        if self._fastest:
            is_unbounded = found.sum_by_demand(1.0 * self._find_unbounded_paths(found)) > 0
            weight = np.minimum(price, 1.0) + _BOUNDED_SEARCH_FACTOR * arc_cost
            faster = self._search_paths(weight, np.where(is_unbounded, np.inf, 0.0))
            found = merge_paths(found, faster).paths
        cost = self.compute_cost(found)
        gain = np.maximum(max_cost[found.path_demand] - cost - found.sum_along_paths(price), 0.0)
        total_gain = np.minimum(gain, 1.0) @ problem.demand_gbps[found.path_demand]
        if total_gain <= _GAP_TOLERANCE * problem.demand_gbps.sum():
            return None
        return NewPaths(found.select_paths(gain > 0), cost[gain > 0])

    def _find_unbounded_paths(self, paths: PathSet) -> BoolArray:
        return paths.sum_along_paths(self._latency_ms) > self._max_latency_ms[paths.path_demand]

    def _search_paths(self, arc_weight: FloatArray, max_weight: FloatArray) -> PathSet:
        network, source, target, *_ = self._pairs
        weight = np.where(self._limits.limit_gbps > 0, arc_weight, np.inf)
        options = max_weight, self._constraints
        return search_paths(network.topology, weight, source, target, *options)[0]
