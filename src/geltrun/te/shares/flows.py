"""The regularized flow problem of some routers' traffic, over all paths within the segment depth.

It is ``solver.problem`` with the curvature ``link_penalty / limit_gbps``. With the split penalty it
has one optimum, which moves little when the rates do. So relays agree without exchanging prices.
The churn penalty makes each solve a proximal step from the last one toward that optimum.

A pair is one demand, whose tiers are its classes. With classes, its interactive traffic is another
demand, which pays for each path above the latency bound. So is its bulk traffic, if the operator
excludes other links for it than for default traffic.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray, build_offsets, sum_by_index
from geltrun.model.classes import NO_CLASSES, TrafficClass
from geltrun.model.deployment import Network
from geltrun.model.packing import EPSILON_GBPS
from geltrun.model.paths import PathSet
from geltrun.model.traffic import Demands
from geltrun.solver.compiled_paths import (
    compile_paths,
    compute_demand_minimum,
    merge_flows,
    merge_paths,
)
from geltrun.solver.flows import NewPaths, select_new_paths, solve_flows
from geltrun.solver.problem import FlowProblem, FlowSolution, SolverSettings
from geltrun.te.ceiling import StartFlows
from geltrun.te.latency import compute_latency_cost
from geltrun.te.path_finder import PathFinder
from geltrun.te.shares.jobs import NetworkTraffic
from geltrun.te.shares.settings import ShareRuleSettings
from geltrun.te.warm_starts import WarmStarts

GAP_TOLERANCE = 5e-4  # of the offered traffic
_MAX_SWEEP_COUNT = 200
_MAX_PATH_ROUND_COUNT = 12
_MIN_PATH_GAIN = 0.01
_BOUNDED_SEARCH_FACTOR = 20.0  # multiplies the latency costs, to find a path inside the bound
_IDLE_PATH_MARGIN = 0.05  # an idle path is discarded at this excess cost


class Tolerances(NamedTuple):
    """Both are fractions of the offered traffic."""

    gap: float = GAP_TOLERANCE
    path: float = GAP_TOLERANCE  # of the estimate in ``select_new_paths``


class Tier(NamedTuple):
    value: float
    row: int  # of ``Flows.flow_gbps``
    width_gbps: FloatArray  # [pair]


class Flows(NamedTuple):
    """A row is a class, or in last position the reserve: capacity that is retained unclaimed."""

    paths: PathSet  # a demand with a rate has one, even without flow, unless it is unreachable
    flow_gbps: FloatArray  # [row, path]
    carried_gbps: FloatArray  # [row, pair]

    @property
    def pair(self) -> IntArray:
        """[path]. The demands of a pair are adjacent, so that they share a search."""
        return self.paths.path_demand // self._group_count

    @property
    def has_path(self) -> BoolArray:
        """[pair]."""
        return np.diff(self.paths.demand_offset[:: self._group_count]) > 0

    @property
    def _group_count(self) -> int:
        return self.paths.demand_count // len(self.carried_gbps.T)

    def get_start_flows(self) -> StartFlows:
        group = np.arange(self.paths.demand_count) % self._group_count
        traffic_class = group.astype(np.int8) if group.any() else NO_CLASSES
        return StartFlows(self.paths, self.flow_gbps.sum(axis=0), traffic_class)

    def compute_shares(self, weight: FloatArray | float, traffic: NetworkTraffic) -> FloatArray:
        """Return ``share[row, arc]`` of the flows, each times ``weight[row, path]``."""
        rows = self.flow_gbps * weight
        divisor = np.where(traffic.capacity_gbps > 0, traffic.capacity_gbps, np.inf)
        return np.array([self.paths.compute_arc_load(row, len(divisor)) / divisor for row in rows])

    def compute_slice_shares(self, pair_slice: IntArray, traffic: NetworkTraffic) -> FloatArray:
        """Return ``share[row, slice, arc]``."""
        paths, shape = self.paths, (len(traffic.is_pooled), len(traffic.capacity_gbps))
        shift = (shape[1] * pair_slice).astype(np.int32).take(self.pair)
        paths = replace(paths, arc=paths.arc + shift.take(paths.hop_path))
        load_gbps = [paths.compute_arc_load(row, shape[0] * shape[1]) for row in self.flow_gbps]
        divisor = np.where(traffic.capacity_gbps > 0, traffic.capacity_gbps, np.inf)
        share: FloatArray = np.reshape(load_gbps, (-1, *shape)) / divisor
        return share

    def move_toward(self, other: "Flows", fraction: FloatArray | float) -> "Flows":
        """An array has one ``fraction`` per pair. A float gives a convex combination."""
        paths, rows = merge_flows(*((e.paths, row) for e in (self, other) for row in e.flow_gbps))
        old_gbps, new_gbps = np.split(np.array(rows), 2)
        carried_gbps = self.carried_gbps + fraction * (other.carried_gbps - self.carried_gbps)
        flows = Flows(paths, old_gbps, carried_gbps)
        weight = fraction.take(flows.pair) if isinstance(fraction, np.ndarray) else fraction
        return flows._replace(flow_gbps=old_gbps + weight * (new_gbps - old_gbps))


class _WarmStart(NamedTuple):
    solution: FlowSolution
    demand_index: IntArray  # of its demands among all of the solver's


class FlowSolver:
    """Its pairs lead from each source router to each site. A solve starts from an earlier one."""

    def __init__(
        self,
        network: Network,
        is_source: BoolArray,
        settings: ShareRuleSettings,
        has_latency_bound: bool = False,
        tolerances: Tolerances = Tolerances(),  # noqa: B008 (immutable)
    ) -> None:
        """Without ``has_latency_bound``, every solve's ``bound_cost`` must be 0."""
        self._network, self._settings, routers = network, settings, np.flatnonzero(is_source)
        self._group_count = _count_pair_demands(network, has_latency_bound)
        shape = len(routers), network.topology.site_count, self._group_count
        row, target, group = np.indices(shape).reshape(3, -1)
        traffic_class = group.astype(np.int8) if network.has_classes else NO_CLASSES
        self._demands = Demands(routers[row], target, np.zeros(len(target)), traffic_class)
        self._arc_cost = compute_latency_cost(network, settings.latency_cost)
        # The link penalty alone must not make a long path unprofitable.
        max_hop_count = min(network.max_segment_depth, network.topology.router_count - 1)
        self._unit_value = 1 + settings.link_penalty * max_hop_count / 2
        self._tolerances = tolerances
        self._starts: WarmStarts[_WarmStart] = WarmStarts()

    @property
    def solution(self) -> FlowSolution | None:
        """The last one. It has only the demands with a rate."""
        return self._starts.last[1].solution if self._starts.last else None

    def compute_curvature(self, limit_gbps: FloatArray) -> FloatArray:
        return self._settings.link_penalty / np.where(limit_gbps > 0, limit_gbps, np.inf)

    def solve_classes(self, gbps: FloatArray, share: FloatArray, traffic: NetworkTraffic) -> Flows:
        """Carry the most of ``gbps[row, pair]`` inside ``share``, in order of the rows."""
        values = self._settings.class_factor ** np.arange(len(gbps))[::-1]
        return self.solve_tiers(list(map(Tier, values, range(len(gbps)), gbps)), share, traffic, 0)

    def solve_tiers(
        self, tiers: list[Tier], share: FloatArray, traffic: NetworkTraffic, bound_cost: float
    ) -> Flows:
        """``bound_cost`` is the cost of a path above the latency bound, for interactive traffic."""
        row_count, group_count = max(tier.row for tier in tiers) + 1, self._group_count
        tiers = sorted(tiers, key=lambda tier: -tier.value)
        tiers = [tier for tier in tiers if tier.width_gbps.any()] or tiers[:1]
        value, row = np.array([tier.value for tier in tiers]), np.array([t.row for t in tiers])
        index, tier_gbps = _select_positive_demands(tiers, group_count)
        limit_gbps, demands = share * traffic.capacity_gbps, self._demands.select_pairs(index)
        finder = PathFinder(self._network, demands, limit_gbps, traffic.constraints)
        demand_gbps = np.einsum("dt->d", tier_gbps)
        is_live = traffic.capacity_gbps > 0
        previous, previous_demand = self._select_start(is_live, index)
        churn_penalty = self._settings.churn_penalty if previous else 0.0
        penalty = self._settings.split_penalty + churn_penalty
        bound_cost *= self._unit_value
        search = _PathSearch(finder, self._arc_cost, demand_gbps, bound_cost, self._tolerances.path)
        paths, flow_gbps = search.select_first_paths(previous, previous_demand)
        anchor_gbps = churn_penalty / (penalty or 1.0) * flow_gbps
        cost, curvature = search.compute_cost(paths), self.compute_curvature(limit_gbps)
        terms = limit_gbps, curvature, penalty, anchor_gbps
        problem = FlowProblem(paths, cost, tier_gbps, self._unit_value * value, *terms)
        inflation = np.average(value, weights=np.einsum("dt->t", tier_gbps) + EPSILON_GBPS)
        gap = self._tolerances.gap
        settings = SolverSettings(gap, _MAX_SWEEP_COUNT, max(inflation, 1.0), gap / 2)
        start = previous and replace(previous, problem=problem, flow_gbps=flow_gbps)
        solution = solve_flows(problem, start, settings, search.find_paths, _MAX_PATH_ROUND_COUNT)
        self._starts = self._starts.add_solution(is_live, _WarmStart(solution, index))
        paths = solution.problem.paths
        is_listed = (solution.flow_gbps > 0) | (np.diff(paths.path_demand, prepend=-1) > 0)
        paths, flow_gbps = paths.select_paths(is_listed), solution.flow_gbps[is_listed]
        total_gbps = paths.sum_by_demand(flow_gbps)
        row_gbps, rest_gbps = np.zeros((row_count, len(index))), total_gbps
        for each, width_gbps in zip(row, tier_gbps.T, strict=True):
            row_gbps[each] += (filled_gbps := np.minimum(width_gbps, rest_gbps))
            rest_gbps = rest_gbps - filled_gbps
        fraction = (row_gbps / (total_gbps + EPSILON_GBPS)).take(paths.path_demand, axis=1)
        pair_count = len(self._demands.source) // group_count
        pair = index // group_count
        carried_gbps = np.array([sum_by_index(pair, gbps, pair_count) for gbps in row_gbps])
        path_count = np.zeros(len(self._demands.source), np.int32)
        path_count[index] = np.diff(paths.demand_offset)
        paths = replace(paths, demand_offset=build_offsets(path_count))
        return Flows(paths, flow_gbps * fraction, carried_gbps)

    def copy_solution(self, other: "FlowSolver") -> None:
        """Start the next solve from the last one of ``other``, which has the same demands."""
        self._starts = WarmStarts(other._starts.last, other._starts.last)

    def _select_start(
        self, is_live: BoolArray, index: IntArray
    ) -> tuple[FlowSolution | None, IntArray]:
        """Return a solution, and each of its demands' position in ``index``, or -1."""
        if not (start := self._starts.select_solution(is_live)):
            return None, index[:0]
        position = np.full(len(self._demands.source), -1)
        position[index] = np.arange(len(index))
        return start.solution, position.take(start.demand_index)


def _select_positive_demands(tiers: list[Tier], group_count: int) -> tuple[IntArray, FloatArray]:
    """Return their indexes, and ``tier_gbps[index, tier]``. Most pairs of a relay have no rate."""
    tier_group = [min(tier.row, group_count - 1) for tier in tiers]
    is_positive = np.zeros((group_count, len(tiers[0].width_gbps)), bool)
    for tier, group in zip(tiers, tier_group, strict=True):
        is_positive[group] |= tier.width_gbps > 0
    index = np.flatnonzero(is_positive.T)
    pair, demand_group = np.divmod(index, group_count)
    columns = [
        tier.width_gbps.take(pair) * (demand_group == each)
        for tier, each in zip(tiers, tier_group, strict=True)
    ]
    return index, np.column_stack(columns)


def _count_pair_demands(network: Network, has_latency_bound: bool) -> int:
    is_separate = network.build_path_constraints().separates_classes(network.topology)
    if not (network.has_classes and (has_latency_bound or is_separate)):
        return 1
    _, default, bulk = network.get_operator_policy().compute_excluded_arcs(network.topology).group
    return 2 if np.array_equal(default, bulk) else 3


class _PathSearch:
    """The column generation of one solve."""

    def __init__(
        self,
        finder: PathFinder,
        arc_cost: FloatArray,
        demand_gbps: FloatArray,
        bound_cost: float,
        path_tolerance: float,
    ) -> None:
        self._path_tolerance = path_tolerance
        self._finder, self._arc_cost, self._bound_cost = finder, arc_cost, bound_cost
        self._demand_gbps, self._latency_ms = (
            demand_gbps,
            finder.network.routing_latency_ms,
        )
        demands = finder.demands
        is_bounded = (demands.pair_class == TrafficClass.INTERACTIVE) & (bound_cost > 0)
        self._fastest = paths = self._find_cheapest_paths(self._latency_ms, is_bounded)
        lowest_ms = paths.sum_by_demand(paths.sum_along_paths(self._latency_ms))
        bound_ms = finder.network.compute_latency_bound(lowest_ms, demands.source, demands.target)
        self._max_latency_ms = np.where(is_bounded, bound_ms, np.inf)

    def compute_cost(self, paths: PathSet) -> FloatArray:
        return paths.sum_along_paths(self._arc_cost) + self._bound_cost * self._find_slow_paths(
            paths
        )

    def select_first_paths(
        self, previous: FlowSolution | None, demand: IntArray
    ) -> tuple[PathSet, FloatArray]:
        """Return the usable paths of ``previous``, one or more per demand, and their flows.

        ``demand`` has the present index of each of its demands, or -1.
        """
        kept, price = self._fastest.select_paths(self._fastest.path_demand < 0), 0 * self._arc_cost
        split: FloatArray = np.zeros(0)
        if previous:
            paths, split, price = previous.problem.paths, previous.split, previous.price
            cost = previous.problem.path_cost + paths.sum_along_paths(price)
            max_cost = compute_demand_minimum(paths, cost)[paths.path_demand] + _IDLE_PATH_MARGIN
            path_demand = demand.take(paths.path_demand)
            kept_index = np.flatnonzero(((split > 0) | (cost < max_cost)) & (path_demand >= 0))
            path_count = np.bincount(path_demand.take(kept_index), minlength=kept.demand_count)
            kept = compile_paths(paths).gather_paths(build_offsets(path_count), kept_index)
            is_usable = self._finder.find_usable_paths(kept, self._finder.demands.traffic_class)
            kept, split = kept.select_paths(is_usable), split.take(kept_index)[is_usable]
        has_no_path = np.diff(kept.demand_offset) == 0
        added = self._find_cheapest_paths(self._arc_cost + price, has_no_path)
        paths, (index, *_) = merge_paths(kept, added, self._fastest)
        split = sum_by_index(index, split, paths.path_count)
        return paths, split * self._demand_gbps[paths.path_demand]

    def find_paths(self, least_cost: FloatArray, price: FloatArray) -> NewPaths | None:
        max_cost = least_cost - _MIN_PATH_GAIN
        found = self._finder.find_cheapest_paths(price + self._arc_cost, max_cost)
        if (is_slow := found.sum_by_demand(1.0 * self._find_slow_paths(found)) > 0).any():
            weight = np.minimum(price, 1.0) + _BOUNDED_SEARCH_FACTOR * self._arc_cost
            found = merge_paths(found, self._find_cheapest_paths(weight, is_slow)).paths
        cost = self.compute_cost(found)
        gain = max_cost[found.path_demand] - cost - found.sum_along_paths(price)
        sizes_gbps = self._demand_gbps, self._finder.capacity_gbps
        return select_new_paths(found, cost, gain, *sizes_gbps, self._path_tolerance)

    def _find_slow_paths(self, paths: PathSet) -> BoolArray:
        return paths.sum_along_paths(self._latency_ms) > self._max_latency_ms[paths.path_demand]

    def _find_cheapest_paths(self, arc_weight: FloatArray, is_selected: BoolArray) -> PathSet:
        return self._finder.find_cheapest_paths(arc_weight, np.where(is_selected, np.inf, 0.0))
