"""Allocate flows to one slice's traffic inside its budget. Controllers and ``plan`` share this.

Without classes it is one solve. With classes, interactive traffic is solved first and alone. The
other two then form one demand per pair, whose first tier is its default traffic.
"""

from abc import ABC, abstractmethod
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray, sum_by_index
from geltrun.model.packing import (
    EPSILON_GBPS,
    compute_floor,
    compute_protected_rate,
    compute_spare,
    compute_width,
    limit_flows,
    serve_floors,
    shrink_flows,
)
from geltrun.model.paths import PathSet
from geltrun.solver.compiled_paths import compute_demand_minimum, merge_paths
from geltrun.solver.flows import NewPaths, finish_solve, solve_flows
from geltrun.solver.problem import FlowProblem, FlowSolution, SolverSettings
from geltrun.te.anchor import Anchor
from geltrun.te.latency import compute_relative_latency
from geltrun.te.objective import MAX_LOG_HEADROOM, Utility, build_utility
from geltrun.te.pairs import SliceTraffic
from geltrun.te.path_finder import PathFinder
from geltrun.te.planner_settings import PlannerSettings

# Interactive traffic leaves its latency bound rather than be dropped. Its headroom never does.
_INTERACTIVE_VALUE = 4.0
_HEADROOM_VALUE = 1.0
_BOUND_COST = 1.2
_MAX_CONGESTION_COST = 0.7  # of a path, so that lower classes never move it above its bound
# A second search multiplies latency by this, to find an alternative inside the bound.
_BOUNDED_SEARCH_FACTOR = 30.0
_MIN_WIDTH = 0.5  # of its rate; a pair whose paths are all narrower gets a wide path too
_MAX_PENALTY_FACTOR = 1000.0
_MAX_STEADY_CHANGE = 0.06  # of the budget, summed over the arcs
_MIN_OVERLOAD = 1e-3  # the unserved fraction of the traffic
_ANCHORED_HEADROOM = 0.5  # of the headroom that fits; more of it would displace unserved traffic


@dataclass(frozen=True, eq=False)
class Allocation:
    paths: PathSet  # of each pair of sites; the first has the lowest latency
    class_flow_gbps: FloatArray  # [class, path], within the budget; one row without classes
    solutions: tuple[FlowSolution, ...]  # by descending priority
    finder: PathFinder
    traffic: SliceTraffic
    is_steady: bool  # the graph is that of the previous allocation, and the budget nearly so
    anchor: Anchor | None

    @property
    def budget_gbps(self) -> FloatArray:
        """[arc]."""
        return self.solutions[0].problem.limit_gbps

    @property
    def load_gbps(self) -> FloatArray:
        """[arc], of all classes."""
        return self.paths.compute_arc_load(self.class_flow_gbps.sum(axis=0), len(self.budget_gbps))

    @property
    def unserved_fraction(self) -> float:
        rate_gbps = self.traffic.demands.rate_gbps
        unserved_gbps = rate_gbps - self.paths.sum_by_demand(self.class_flow_gbps.sum(axis=0))
        return float(np.maximum(unserved_gbps, 0.0).sum() / (rate_gbps.sum() + EPSILON_GBPS))

    @property
    def price(self) -> FloatArray:
        """[arc], the marginal cost of load to the lowest class."""
        return self.solutions[-1].price


def allocate_flows(
    finder: PathFinder,
    traffic: SliceTraffic,
    budget_gbps: FloatArray,
    curvature: FloatArray,
    previous: Allocation | None,
    settings: PlannerSettings,
    anchor: Anchor | None = None,
) -> Allocation:
    """``previous`` is the warm start, and without ``anchor`` the anchor of the churn penalty."""
    is_steady = False
    if previous is not None and finder.has_same_graph(previous.finder):
        finder.reuse_shortest_paths(previous.finder)
        change_gbps = np.abs(budget_gbps - previous.budget_gbps).sum()
        is_steady = bool(change_gbps <= _MAX_STEADY_CHANGE * budget_gbps.sum())
    deviation = settings.deviation_factor * traffic.log_deviation
    is_warm = previous is not None and len(previous.class_flow_gbps) == len(traffic.class_gbps)
    old = previous.solutions if previous and is_warm else (None, None)
    # Moving an idle pair costs as much as moving the traffic with which it may resume.
    idle_factor = np.clip(traffic.resume_factor * is_warm, 1.0, _MAX_PENALTY_FACTOR)
    penalty = idle_factor * _compute_churn_penalty(finder, budget_gbps, previous, anchor, settings)
    common = finder, settings, curvature, deviation
    if not traffic.has_classes:
        solution, flow_gbps = _Classless(
            *common, penalty, anchor, old[0], budget_gbps, traffic.class_gbps[0]
        ).solve()
        return Allocation(
            solution.problem.paths, flow_gbps[None], (solution,), finder, traffic, is_steady, anchor
        )

    interactive_gbps, default_gbps, bulk_gbps = traffic.class_gbps
    price = np.minimum(previous.price, 1.0) if previous else np.zeros(len(budget_gbps))
    first_anchor = anchor and anchor.select_paths(anchor.is_interactive)
    # A higher penalty would keep interactive traffic on paths above its latency bound.
    first_penalty = np.minimum(penalty, idle_factor * _BOUND_COST / 4)
    first, first_gbps = _Interactive(
        *common, first_penalty, first_anchor, old[0], budget_gbps, interactive_gbps, price
    ).solve()
    first_paths = first.problem.paths
    # The pair's lower classes use the headroom, and the headend takes it back for a burst.
    headroom_gbps = np.maximum(first_paths.sum_by_demand(first_gbps) - interactive_gbps, 0.0)
    second, second_gbps = _LowerClasses(
        *common,
        penalty,
        anchor and anchor.select_paths(~anchor.is_interactive),
        old[1],
        compute_spare(first_paths, first_gbps, budget_gbps),
        np.maximum(default_gbps + bulk_gbps - headroom_gbps, 0.0),
        np.maximum(default_gbps - headroom_gbps, 0.0),
    ).solve()
    paths, (first_index, second_index) = merge_paths(first_paths, second.problem.paths)
    first_gbps = sum_by_index(first_index, first_gbps, paths.path_count)
    second_gbps = sum_by_index(second_index, second_gbps, paths.path_count)
    class_flow_gbps = _divide_classes(paths, first_gbps, second_gbps, traffic.class_gbps)
    return Allocation(paths, class_flow_gbps, (first, second), finder, traffic, is_steady, anchor)


def _compute_churn_penalty(
    finder: PathFinder,
    budget_gbps: FloatArray,
    previous: Allocation | None,
    anchor: Anchor | None,
    settings: PlannerSettings,
) -> FloatArray | float:
    """It is high while the anchor loses little and the network is nearly unchanged."""
    if previous is None or anchor is None or finder.drained_sites != previous.finder.drained_sites:
        return settings.churn_penalty
    old_gbps, new_gbps = previous.finder.capacity_gbps, finder.capacity_gbps
    change_gbps = np.abs(1 - old_gbps / (new_gbps + EPSILON_GBPS)) @ budget_gbps
    is_same_graph = np.array_equal(old_gbps > 0, new_gbps > 0)
    if not is_same_graph or change_gbps > _MAX_STEADY_CHANGE * budget_gbps.sum():
        return settings.churn_penalty
    penalty = settings.steady_churn_penalty / (
        1 + anchor.lost_fraction / settings.steady_loss_fraction
    )
    if previous.unserved_fraction > _MIN_OVERLOAD:
        penalty = min(penalty, settings.overload_churn_penalty)
    # Restoring a pair's lost traffic must cost far less than that traffic is worth.
    max_penalty = settings.churn_penalty / np.maximum(anchor.pair_lost_fraction, EPSILON_GBPS)
    return np.minimum(max(penalty, settings.churn_penalty), max_penalty)


def _divide_classes(
    paths: PathSet, first_gbps: FloatArray, second_gbps: FloatArray, class_gbps: FloatArray
) -> FloatArray:
    """Return ``flow_gbps[class, path]``, given the flows of the two solves."""
    interactive_gbps, default_gbps, bulk_gbps = class_gbps
    interactive_flow = limit_flows(paths, first_gbps, interactive_gbps)
    lower_flow = first_gbps - interactive_flow + second_gbps
    lower_gbps = paths.sum_by_demand(lower_flow) + EPSILON_GBPS
    even_fraction = bulk_gbps / (default_gbps + bulk_gbps + EPSILON_GBPS)
    floor_gbps = compute_floor(bulk_gbps, lower_gbps)
    fraction = np.minimum(
        np.maximum(lower_gbps - default_gbps, floor_gbps) / lower_gbps, even_fraction
    )
    bulk_flow = lower_flow * fraction.take(paths.path_demand)
    return np.stack([interactive_flow, lower_flow - bulk_flow, bulk_flow])


@dataclass(frozen=True, eq=False)
class _Stage(ABC):
    """One solve with column generation. Subclasses define its objective."""

    finder: PathFinder
    settings: PlannerSettings
    curvature: FloatArray  # [arc]
    log_deviation: FloatArray  # [pair]
    split_penalty: FloatArray  # [pair]
    anchor: Anchor | None
    previous: FlowSolution | None
    budget_gbps: FloatArray  # [arc]
    rate_gbps: FloatArray  # [pair]

    def solve(self) -> tuple[FlowSolution, FloatArray]:
        """Return the solution, and its flows after every pair has received its floor."""
        settings, solver = self.settings, self._get_solver_settings()
        round_count = settings.cold_path_rounds if self.previous is None else settings.path_rounds
        solution = solve_flows(*self._prepare_solve(), solver, self._find_new_paths, round_count)
        solution = finish_solve(solution, solver)
        # A steep first tier makes starvation rare, but no finite slope excludes it.
        paths = solution.problem.paths
        floor_gbps = compute_floor(self.rate_gbps, compute_width(paths, self.budget_gbps))
        return solution, serve_floors(paths, solution.flow_gbps, floor_gbps, self.budget_gbps)

    @abstractmethod
    def _build_utility(self, paths: PathSet) -> Utility: ...

    def _get_solver_settings(self) -> SolverSettings:
        return self.settings.slice_solver

    @cached_property
    def _arc_cost(self) -> FloatArray:
        return self.settings.latency_cost * compute_relative_latency(self.finder.network.topology)

    def _compute_path_cost(self, paths: PathSet) -> FloatArray:
        return paths.sum_along_paths(self._arc_cost)

    def _search_paths(self, price: FloatArray, max_cost: FloatArray) -> PathSet:
        return self.finder.find_cheapest_paths(price + self._arc_cost, max_cost)

    def _select_retained_paths(self, previous: FlowSolution) -> tuple[PathSet, IntArray]:
        paths = previous.problem.paths
        cost = previous.problem.path_cost + paths.sum_along_paths(previous.price)
        size_gbps = previous.problem.demand_gbps
        size = size_gbps * len(size_gbps) / (size_gbps.sum() + EPSILON_GBPS)
        max_cost = compute_demand_minimum(paths, cost) + self.settings.idle_path_margin * size
        is_retained = (previous.flow_gbps > 0) | (cost < max_cost.take(paths.path_demand))
        return self.finder.select_usable_paths(paths, is_retained)

    def _find_wide_paths(self, paths: PathSet) -> list[PathSet]:
        """A pair is protected only up to its width, and prices alone give it no wider path."""
        is_narrow = compute_width(paths, self.budget_gbps) < _MIN_WIDTH * self.rate_gbps
        if not is_narrow.any():
            return []
        arc_weight = 1 / (self.budget_gbps + EPSILON_GBPS)
        return [self.finder.find_cheapest_paths(arc_weight, np.where(is_narrow, np.inf, 0.0))]

    def _prepare_solve(self) -> tuple[FlowProblem, FlowSolution | None]:
        """Return the problem on the first paths, and the previous solution on the same paths."""
        shortest, previous, anchor = self.finder.shortest_paths, self.previous, self.anchor
        if previous is None:
            return self._build_problem(
                merge_paths(shortest, *self._find_wide_paths(shortest)).paths
            ), None
        retained, retained_index = self._select_retained_paths(previous)
        path_sets = [shortest, retained, *self._find_wide_paths(retained)]
        if anchor:
            anchored, anchored_index = self.finder.select_usable_paths(anchor.paths)
            path_sets.append(anchored)
        paths, indexes = merge_paths(*path_sets)
        problem = self._build_problem(paths)
        split = sum_by_index(indexes[1], previous.split.take(retained_index), paths.path_count)
        flow_gbps: FloatArray = split * problem.demand_gbps.take(paths.path_demand)
        anchor_gbps = flow_gbps
        if anchor:
            anchor_gbps = sum_by_index(indexes[-1], anchor.flow_gbps[anchored_index], len(split))
            anchor_gbps = self._add_headroom(problem, anchor_gbps)
        problem = replace(problem, anchor_gbps=anchor_gbps)
        return problem, replace(previous, problem=problem, flow_gbps=flow_gbps)

    def _build_problem(self, paths: PathSet) -> FlowProblem:
        cost, utility = self._compute_path_cost(paths), self._build_utility(paths)
        return FlowProblem(
            paths, cost, *utility, self.budget_gbps, self.curvature, self.split_penalty
        )

    def _add_headroom(self, problem: FlowProblem, anchor_gbps: FloatArray) -> FloatArray:
        paths = problem.paths
        flow_gbps = limit_flows(paths, anchor_gbps, self.rate_gbps)
        growth = np.maximum(problem.demand_gbps / (self.rate_gbps + EPSILON_GBPS) - 1, 0.0)
        spare_gbps = compute_spare(paths, flow_gbps, self.budget_gbps)
        headroom_gbps = shrink_flows(paths, flow_gbps * growth.take(paths.path_demand), spare_gbps)
        return flow_gbps + _ANCHORED_HEADROOM * headroom_gbps

    def _find_new_paths(self, problem: FlowProblem, price: FloatArray) -> NewPaths | None:
        price, settings = np.where(self.budget_gbps > 0, price, np.inf), self.settings
        total_cost = problem.path_cost + problem.paths.sum_along_paths(price)
        least_cost = compute_demand_minimum(problem.paths, total_cost)
        max_cost = np.where(self.rate_gbps > 0, least_cost - settings.min_path_gain, 0.0)
        found = self._search_paths(price, max_cost)
        cost = self._compute_path_cost(found)
        gain = np.maximum(max_cost.take(found.path_demand) - cost - found.sum_along_paths(price), 0)
        # A gain above 1 exceeds the value of the pair's traffic, so even a small pair needs it.
        total_gain = np.minimum(gain, 1.0) @ self.rate_gbps.take(found.path_demand)
        if gain.max(initial=0) < 1 and total_gain <= settings.round_gain * self.rate_gbps.sum():
            return None
        # Every round has the last plan as its anchor. A cold start uses the round before.
        return NewPaths(found.select_paths(gain > 0), cost[gain > 0], self.previous is None)


class _Classless(_Stage):
    def _build_utility(self, paths: PathSet) -> Utility:
        protected_gbps = compute_protected_rate(
            self.rate_gbps, compute_width(paths, self.budget_gbps)
        )
        value = self.settings.protected_value
        return build_utility(self.rate_gbps, self.log_deviation, protected_gbps, value)


@dataclass(frozen=True, eq=False)
class _LowerClasses(_Stage):
    default_gbps: FloatArray  # [pair], the part of rate_gbps that has priority

    def _build_utility(self, paths: PathSet) -> Utility:
        bulk_gbps, value = self.rate_gbps - self.default_gbps, self.settings.default_value
        floor_gbps = compute_floor(bulk_gbps, compute_width(paths, self.budget_gbps))
        priority_gbps = self.default_gbps + floor_gbps
        return build_utility(self.rate_gbps, self.log_deviation, priority_gbps, value)

    def _get_solver_settings(self) -> SolverSettings:
        """The gap is relative to an objective that ``default_value`` inflates."""
        solver = self.settings.slice_solver
        fraction = self.default_gbps.sum() / (self.rate_gbps.sum() + EPSILON_GBPS)
        inflation = max(fraction * self.settings.default_value / self.settings.protected_value, 1)
        return replace(solver, gap_tolerance=solver.gap_tolerance / inflation)


@dataclass(frozen=True, eq=False)
class _Interactive(_Stage):
    lower_price: FloatArray  # [arc], of the lower classes in the previous allocation

    def _build_utility(self, paths: PathSet) -> Utility:
        log_headroom = self.settings.interactive_headroom * self.log_deviation
        headroom_gbps = self.rate_gbps * np.expm1(np.minimum(log_headroom, MAX_LOG_HEADROOM))
        tier_gbps = np.column_stack([self.rate_gbps, headroom_gbps])
        return Utility(tier_gbps, np.array([_INTERACTIVE_VALUE, _HEADROOM_VALUE]))

    def _compute_path_cost(self, paths: PathSet) -> FloatArray:
        cost = paths.sum_along_paths(self._arc_cost)
        cost += np.minimum(paths.sum_along_paths(self._congestion_cost), _MAX_CONGESTION_COST)
        return cost + _BOUND_COST * self._find_unbounded_paths(paths)

    def _search_paths(self, price: FloatArray, max_cost: FloatArray) -> PathSet:
        price = price + self._congestion_cost
        found = self.finder.find_cheapest_paths(price + self._arc_cost, max_cost)
        is_unbounded = found.sum_by_demand(self._find_unbounded_paths(found) * 1.0) > 0
        is_repeated = is_unbounded & (max_cost > _HEADROOM_VALUE / 2)
        if not is_repeated.any():
            return found
        arc_weight = price + _BOUNDED_SEARCH_FACTOR * self._arc_cost
        shorter = self.finder.find_cheapest_paths(arc_weight, np.where(is_repeated, np.inf, 0.0))
        return merge_paths(found, shorter).paths

    @cached_property
    def _congestion_cost(self) -> FloatArray:
        return self.settings.congestion_cost * self.lower_price

    @cached_property
    def _max_latency_ms(self) -> FloatArray:
        network, paths = self.finder.network, self.finder.shortest_paths
        lowest_ms = paths.sum_by_demand(paths.sum_along_paths(network.topology.arc_latency_ms))
        return network.compute_latency_bound(lowest_ms)

    def _find_unbounded_paths(self, paths: PathSet) -> BoolArray:
        latency_ms = paths.sum_along_paths(self.finder.network.topology.arc_latency_ms)
        return latency_ms > self._max_latency_ms.take(paths.path_demand)
