"""Allocate flows to one slice's traffic inside its budget. Controllers and ``plan`` share this.

Without classes it is one solve. With classes, interactive traffic is solved first and alone. The
other two then form one demand per pair, whose first tier is its default traffic.

Further solves run only if traffic is lost. ``priority_cost.py`` has their limit.
"""

from abc import ABC, abstractmethod
from dataclasses import dataclass, replace
from functools import cached_property, partial

import numpy as np

from geltrun.model.arrays import FloatArray, IntArray, sum_by_index
from geltrun.model.classes import NO_CLASSES, ClassArray, TrafficClass
from geltrun.model.packing import (
    EPSILON_GBPS,
    PAIR_FLOOR_FRACTION,
    compute_floor,
    compute_protected_rate,
    compute_spare,
    compute_width,
    limit_flows,
    serve_floors,
    shrink_flows,
)
from geltrun.model.paths import PathSet
from geltrun.solver.compiled_paths import compute_demand_minimum, merge_flows, merge_paths
from geltrun.solver.flows import NewPaths, finish_solve, solve_flows
from geltrun.solver.problem import FlowProblem, FlowSolution, SolverSettings
from geltrun.solver.throughput import compute_throughput_bound
from geltrun.te.anchor import Anchor
from geltrun.te.ceiling import StartFlows
from geltrun.te.joint_routing import JointProblem, maximize_classes, route_interactive_jointly
from geltrun.te.latency import compute_latency_cost
from geltrun.te.objective import MAX_LOG_HEADROOM, Utility, build_utility, compute_default_value
from geltrun.te.pairs import SliceTraffic
from geltrun.te.path_finder import PathFinder
from geltrun.te.planner_settings import PlannerSettings
from geltrun.te.priority_cost import ClassFlows, compute_carried, limit_priority_cost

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
_MIN_JOINT_GAIN = 0.7  # of the tolerated loss; the joint solve's gap may hide the rest
_TIE_COST_FACTOR = 0.1  # scales the costs in the solve for maximum throughput
_ANCHORED_HEADROOM = 0.5  # of the headroom that fits; more of it would displace unserved traffic


@dataclass(frozen=True, eq=False)
class Allocation:
    paths: PathSet  # of each pair; the first has the lowest latency
    class_flow_gbps: FloatArray  # [class, path], within the budget; one row without classes
    solutions: tuple[FlowSolution, ...]  # by descending priority
    finder: PathFinder
    traffic: SliceTraffic
    is_steady: bool  # the graph is that of the previous allocation, and the budget nearly so
    anchor: Anchor | None
    max_price: FloatArray | None = None  # [arc], of the last solve for maximum throughput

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

    def get_start_flows(self) -> StartFlows:
        traffic_class = self.finder.demands.traffic_class
        return StartFlows(self.paths, self.class_flow_gbps.sum(axis=0), traffic_class)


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
    old_class = previous.finder.demands.traffic_class if previous else NO_CLASSES
    common = finder, settings, curvature, deviation, old_class
    if not traffic.has_classes:
        stage = _Classless(*common, penalty, anchor, old[0], budget_gbps, traffic.class_gbps[0])
        solution, flow_gbps = stage.solve()
        flows, max_price = stage.limit_cost(
            solution, flow_gbps, previous.max_price if previous else None
        )
        return Allocation(*flows, (solution,), finder, traffic, is_steady, anchor, max_price)

    price = np.minimum(previous.price, 1.0) if previous else np.zeros(len(budget_gbps))
    first_anchor = anchor and anchor.select_paths(anchor.is_interactive)
    # A higher penalty would keep interactive traffic on paths above its latency bound.
    first_penalty = np.minimum(penalty, idle_factor * _BOUND_COST / 4)
    interactive_gbps, default_gbps, bulk_gbps = traffic.class_gbps
    interactive = _Interactive(
        *common, first_penalty, first_anchor, old[0], budget_gbps, interactive_gbps, price
    )
    lower_anchor = anchor and anchor.select_paths(~anchor.is_interactive)
    lower = _LowerClasses(
        *common, penalty, lower_anchor, old[1], budget_gbps, default_gbps + bulk_gbps, default_gbps
    )
    first, first_gbps = interactive.solve()
    result = lower.solve_beside(first.problem.paths, first_gbps, traffic.class_gbps)
    problem = JointProblem(
        finder,
        traffic.class_gbps,
        budget_gbps,
        lower.arc_cost,
        settings,
        result.solution.limit_price,
    )
    result, problem = _reroute_interactive(problem, lower, result)
    find_maximum = partial(maximize_classes, problem, result.flows)
    flows = limit_priority_cost(
        result.flows, find_maximum, traffic.class_gbps, budget_gbps, settings
    )
    return Allocation(*flows, (first, result.solution), finder, traffic, is_steady, anchor)


def _reroute_interactive(
    problem: JointProblem, lower: "_LowerClasses", result: "_ClassSolves"
) -> tuple["_ClassSolves", JointProblem]:
    """Return ``result``, unless the paths and the headroom of interactive traffic cost too much.

    Also return ``problem`` with the latest prices.
    """
    settings, class_gbps = lower.settings, result.class_gbps
    routable_gbps = class_gbps @ (np.diff(result.flows[0].demand_offset) > 0)
    # Of default traffic, and of all traffic.
    offered_gbps = np.array([routable_gbps[TrafficClass.DEFAULT], routable_gbps.sum()])
    tolerance_gbps = offered_gbps * [settings.max_default_loss, settings.max_total_loss]
    carried_gbps = result.compute_carried()
    if np.all(offered_gbps - carried_gbps <= tolerance_gbps):
        return result, problem
    reserved_gbps = result.interactive_paths.sum_by_demand(result.interactive_gbps)
    rerouted, price = route_interactive_jointly(
        problem, *result.flows, reserved_gbps, _MIN_JOINT_GAIN * tolerance_gbps
    )
    problem = replace(problem, limit_price=price)
    if rerouted is None:
        return result, problem
    lower = replace(
        lower,
        split_penalty=settings.churn_penalty,
        previous=result.solution,
        previous_class=lower.finder.demands.traffic_class,
    )
    alternative = lower.solve_beside(*rerouted, class_gbps)
    gain = (alternative.compute_carried() - carried_gbps) / (tolerance_gbps + EPSILON_GBPS)
    is_better = gain[0] > 1 or (gain[0] > -1 and gain[1] > 1)
    return alternative if is_better else result, problem


def _compute_churn_penalty(
    finder: PathFinder,
    budget_gbps: FloatArray,
    previous: Allocation | None,
    anchor: Anchor | None,
    settings: PlannerSettings,
) -> FloatArray | float:
    """It is high while the anchor loses little and the network is nearly unchanged."""
    if previous is None or anchor is None or finder.constraints != previous.finder.constraints:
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


@dataclass(frozen=True, eq=False)
class _ClassSolves:
    """The interactive flows with their headroom, and the solve of the lower classes beside them."""

    class_gbps: FloatArray  # [class, pair]
    interactive_paths: PathSet
    interactive_gbps: FloatArray  # [path]
    solution: FlowSolution
    flow_gbps: FloatArray  # [path of solution], with the floors

    def compute_carried(self) -> FloatArray:
        """Return the Gbps of default traffic, and of all traffic."""
        carried_gbps = compute_carried(*self.flows, self.class_gbps)
        return np.array([carried_gbps[TrafficClass.DEFAULT], carried_gbps.sum()])

    @cached_property
    def flows(self) -> ClassFlows:
        """The lower classes of a pair divide its flows, and its interactive headroom."""
        paths, (first_gbps, second_gbps) = merge_flows(
            _drop_idle_paths(self.interactive_paths, self.interactive_gbps),
            _drop_idle_paths(self.solution.problem.paths, self.flow_gbps),
        )
        interactive_gbps, default_gbps, bulk_gbps = self.class_gbps
        interactive_flow = limit_flows(paths, first_gbps, interactive_gbps)
        lower_flow = first_gbps - interactive_flow + second_gbps
        lower_gbps = paths.sum_by_demand(lower_flow) + EPSILON_GBPS
        even_fraction = bulk_gbps / (default_gbps + bulk_gbps + EPSILON_GBPS)
        floor_gbps = compute_floor(bulk_gbps, lower_gbps)
        fraction = np.minimum(
            np.maximum(lower_gbps - default_gbps, floor_gbps) / lower_gbps, even_fraction
        )
        bulk_flow = lower_flow * fraction.take(paths.path_demand)
        return paths, np.stack([interactive_flow, lower_flow - bulk_flow, bulk_flow])


def _drop_idle_paths(paths: PathSet, flow_gbps: FloatArray) -> tuple[PathSet, FloatArray]:
    """Each demand keeps its first path."""
    is_kept = (flow_gbps > 0) | (np.diff(paths.path_demand, prepend=-1) > 0)
    return paths.select_paths(is_kept), flow_gbps[is_kept]


@dataclass(frozen=True, eq=False)
class _Stage(ABC):
    """One solve with column generation. Subclasses define its objective."""

    finder: PathFinder
    settings: PlannerSettings
    curvature: FloatArray  # [arc]
    log_deviation: FloatArray  # [pair]
    previous_class: ClassArray  # by demand of ``previous``
    split_penalty: FloatArray | float  # [pair]
    anchor: Anchor | None
    previous: FlowSolution | None
    budget_gbps: FloatArray  # [arc]
    rate_gbps: FloatArray  # [pair]

    def solve(self) -> tuple[FlowSolution, FloatArray]:
        """Return the solution, and its flows after every pair has received its floor."""
        solution = self._generate_columns(*self._prepare_solve())
        # A steep first tier makes starvation rare, but no finite slope excludes it.
        paths = solution.problem.paths
        if np.all(paths.sum_by_demand(solution.flow_gbps) >= PAIR_FLOOR_FRACTION * self.rate_gbps):
            return solution, solution.flow_gbps
        floor_gbps = compute_floor(self.rate_gbps, compute_width(paths, self.budget_gbps))
        return solution, serve_floors(paths, solution.flow_gbps, floor_gbps, self.budget_gbps)

    def _generate_columns(self, problem: FlowProblem, start: FlowSolution | None) -> FlowSolution:
        settings, solver = self.settings, self._get_solver_settings()
        round_count = settings.cold_path_rounds if start is None else settings.path_rounds
        solution = solve_flows(problem, start, solver, self._find_new_paths, round_count)
        return finish_solve(solution, solver)

    @abstractmethod
    def _build_utility(self, paths: PathSet) -> Utility: ...

    def _get_solver_settings(self) -> SolverSettings:
        return self.settings.slice_solver

    @cached_property
    def arc_cost(self) -> FloatArray:
        return compute_latency_cost(self.finder.network, self.settings.latency_cost)

    def _compute_path_cost(self, paths: PathSet) -> FloatArray:
        return paths.sum_along_paths(self.arc_cost)

    def _search_paths(self, price: FloatArray, max_cost: FloatArray) -> PathSet:
        return self.finder.find_cheapest_paths(price + self.arc_cost, max_cost)

    def _select_retained_paths(self, previous: FlowSolution) -> tuple[PathSet, IntArray]:
        paths = previous.problem.paths
        cost = previous.problem.path_cost + paths.sum_along_paths(previous.price)
        size_gbps = previous.problem.demand_gbps
        size = size_gbps * len(size_gbps) / (size_gbps.sum() + EPSILON_GBPS)
        max_cost = compute_demand_minimum(paths, cost) + self.settings.idle_path_margin * size
        is_retained = (previous.flow_gbps > 0) | (cost < max_cost.take(paths.path_demand))
        return self.finder.select_usable_paths(paths, self.previous_class, is_retained)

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
            anchored, anchored_index = self.finder.select_usable_paths(
                anchor.paths, anchor.traffic_class
            )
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

    def _find_new_paths(self, least_cost: FloatArray, price: FloatArray) -> NewPaths | None:
        settings = self.settings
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


@dataclass(frozen=True, eq=False)
class _Classless(_Stage):
    protects_pairs: bool = True  # by a first tier of higher value

    def limit_cost(
        self, solution: FlowSolution, flow_gbps: FloatArray, max_price: FloatArray | None
    ) -> tuple[ClassFlows, FloatArray | None]:
        """Apply ``limit_priority_cost``. Also return the prices of the latest maximum.

        Earlier prices still bound the maximum, which mostly shows that no solve is needed.
        """
        flows, class_gbps = (solution.problem.paths, flow_gbps[None]), self.rate_gbps[None]

        def find_maximum() -> ClassFlows:
            nonlocal max_price
            if max_price is not None:
                finder, fraction = self.finder, 1 - self.settings.max_throughput_cost
                inputs = finder.network.topology, self.budget_gbps, finder.demands
                max_gbps = compute_throughput_bound(*inputs, max_price, finder.constraints)
                if compute_carried(*flows, class_gbps).sum() >= fraction * max_gbps:
                    return flows
            maximum = self._maximize_flows(solution)
            max_price = maximum.price
            return maximum.problem.paths, maximum.flow_gbps[None]

        limited = limit_priority_cost(
            flows, find_maximum, class_gbps, self.budget_gbps, self.settings
        )
        return limited, max_price

    def _maximize_flows(self, start: FlowSolution) -> FlowSolution:
        """Solve without protected parts, floors and headroom. The costs only break ties."""
        settings = self.settings
        stage = replace(
            self,
            settings=replace(settings, latency_cost=_TIE_COST_FACTOR * settings.latency_cost),
            curvature=_TIE_COST_FACTOR * self.curvature,
            log_deviation=0 * self.log_deviation,
            split_penalty=settings.churn_penalty,
            anchor=None,
            previous=start,
            protects_pairs=False,
        )
        problem = stage._build_problem(paths := start.problem.paths)
        flow_gbps = start.split * problem.demand_gbps.take(paths.path_demand)
        problem = replace(problem, anchor_gbps=flow_gbps)
        return stage._generate_columns(
            problem, replace(start, problem=problem, flow_gbps=flow_gbps)
        )

    def _build_utility(self, paths: PathSet) -> Utility:
        protected_gbps = compute_protected_rate(
            self.rate_gbps, compute_width(paths, self.budget_gbps)
        )
        protected_gbps *= self.protects_pairs
        value = self.settings.protected_value
        return build_utility(self.rate_gbps, self.log_deviation, protected_gbps, value)


@dataclass(frozen=True, eq=False)
class _LowerClasses(_Stage):
    default_gbps: FloatArray  # [pair], the part of rate_gbps that has priority

    def solve_beside(
        self, paths: PathSet, interactive_gbps: FloatArray, class_gbps: FloatArray
    ) -> _ClassSolves:
        """Solve in the budget that ``interactive_gbps[path]`` leaves."""
        # The pair's lower classes use the headroom, and the headend takes it back for a burst.
        reserved_gbps = paths.sum_by_demand(interactive_gbps)
        headroom_gbps = np.maximum(reserved_gbps - class_gbps[TrafficClass.INTERACTIVE], 0.0)
        stage = replace(
            self,
            budget_gbps=compute_spare(paths, interactive_gbps, self.budget_gbps),
            rate_gbps=np.maximum(self.rate_gbps - headroom_gbps, 0.0),
            default_gbps=np.maximum(self.default_gbps - headroom_gbps, 0.0),
        )
        return _ClassSolves(class_gbps, paths, interactive_gbps, *stage.solve())

    def _build_utility(self, paths: PathSet) -> Utility:
        bulk_gbps = self.rate_gbps - self.default_gbps
        value = compute_default_value(self.finder.network, self.settings)
        floor_gbps = compute_floor(bulk_gbps, compute_width(paths, self.budget_gbps))
        priority_gbps = self.default_gbps + floor_gbps
        return build_utility(self.rate_gbps, self.log_deviation, priority_gbps, value)

    def _get_solver_settings(self) -> SolverSettings:
        """The gap is relative to an objective that ``default_value`` inflates."""
        solver = self.settings.slice_solver
        fraction = self.default_gbps.sum() / (self.rate_gbps.sum() + EPSILON_GBPS)
        value = compute_default_value(self.finder.network, self.settings)
        inflation = max(fraction * value / self.settings.protected_value, 1)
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
        cost = paths.sum_along_paths(self.arc_cost)
        cost += np.minimum(paths.sum_along_paths(self._congestion_cost), _MAX_CONGESTION_COST)
        return cost + _BOUND_COST * self.finder.find_unbounded_paths(paths)

    def _search_paths(self, price: FloatArray, max_cost: FloatArray) -> PathSet:
        price = price + self._congestion_cost
        found = self.finder.find_cheapest_paths(price + self.arc_cost, max_cost)
        is_unbounded = found.sum_by_demand(self.finder.find_unbounded_paths(found) * 1.0) > 0
        is_repeated = is_unbounded & (max_cost > _HEADROOM_VALUE / 2)
        if not is_repeated.any():
            return found
        arc_weight = price + _BOUNDED_SEARCH_FACTOR * self.arc_cost
        shorter = self.finder.find_cheapest_paths(arc_weight, np.where(is_repeated, np.inf, 0.0))
        return merge_paths(found, shorter).paths

    @cached_property
    def _congestion_cost(self) -> FloatArray:
        return self.settings.congestion_cost * self.lower_price
