"""Improve a routing with one first-order solve of all classes, for any number of demands.

Each class of a pair is one demand. The solve serves the floors, and then the classes in order.
Interactive traffic may move within its latency bound. Its flows above the bound stay unchanged.
"""

import itertools
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import cached_property, partial

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray
from geltrun.model.classes import TrafficClass
from geltrun.model.packing import compute_spare
from geltrun.model.paths import PathSet
from geltrun.solver.compiled_paths import merge_flows, merge_paths
from geltrun.solver.flows import NewPaths, solve_flows
from geltrun.solver.problem import FlowProblem, FlowSolution, SolverSettings
from geltrun.solver.refinement import PathPricer, RefinementProblem
from geltrun.te.joint_routing import fill_tiers
from geltrun.te.latency import compute_latency_cost
from geltrun.te.objective import compute_default_value
from geltrun.te.path_finder import PathFinder
from geltrun.te.planner_settings import PlannerSettings

FLOOR_VALUE_FACTOR, INTERACTIVE_VALUE_FACTOR = 128.0, 16.0  # to the value of default traffic
MAX_FLOOR_SHORTFALL = 0.01  # of one demand's floor
MAX_INTERACTIVE_LOSS = 1e-6  # of all interactive traffic
MAX_SOLVE_COUNT = 4
LATENCY_FACTORS = (1.0, 1e2, 3e2, 1e3, 1e4, 1e5)  # of the searches for a path within the bound
EXACT_SEARCH_INTERVAL = 8  # in rounds; it also runs when those searches find nothing
EXACT_SEARCH_DEMAND_COUNT = 1000
FILL_ROUND_COUNT = 10


@dataclass(frozen=True, eq=False)
class JointClassSolver:
    finder: PathFinder  # its demands have classes
    problem: RefinementProblem  # the exact program, for its latency bounds
    floor_gbps: FloatArray  # [demand]
    settings: PlannerSettings
    _round_indexes: Iterator[int] = field(default_factory=lambda: itertools.count(1), init=False)

    def improve_flows(self, paths: PathSet, flow_gbps: FloatArray) -> tuple[PathSet, FloatArray]:
        """Return flows that are better than the feasible ``flow_gbps[path]``, or the arguments."""
        demands, carried_gbps = self.finder.demands, paths.sum_by_demand(flow_gbps)
        is_interactive = demands.pair_class == TrafficClass.INTERACTIVE
        is_in_class = demands.pair_class[:, None] == list(TrafficClass)
        floor_gbps = np.minimum(self.floor_gbps, carried_gbps)
        is_fixed = ~self._find_bounded_paths(paths)
        for _ in range(MAX_SOLVE_COUNT):
            fixed_gbps = flow_gbps * is_fixed
            first_gbps, rate_gbps = (
                np.maximum(each - paths.sum_by_demand(fixed_gbps), 0.0)
                for each in (floor_gbps, demands.rate_gbps)
            )
            rest_gbps = is_in_class * (rate_gbps - first_gbps)[:, None]
            tier_gbps = np.column_stack([first_gbps, rest_gbps])
            solution = self._solve_flows(paths, flow_gbps - fixed_gbps, fixed_gbps, tier_gbps)
            merged, flows_gbps = merge_flows(
                (paths, fixed_gbps),
                (solution.problem.paths, fill_tiers(solution, FILL_ROUND_COUNT)),
            )
            merged_gbps = np.sum(flows_gbps, axis=0)
            new_gbps = merged.sum_by_demand(merged_gbps)
            # No finite value guarantees a priority, so a demand that loses it keeps its old flows.
            is_short = new_gbps < (1 - MAX_FLOOR_SHORTFALL) * floor_gbps
            missing_gbps = is_interactive * ((1 - MAX_INTERACTIVE_LOSS) * carried_gbps - new_gbps)
            is_short |= (missing_gbps > 0) & (missing_gbps.sum() > 0)
            if not is_short.any():
                gain = (new_gbps - carried_gbps) @ self._tier_value[1 + demands.pair_class]
                return (merged, merged_gbps) if gain > 0 else (paths, flow_gbps)
            is_fixed |= is_short[paths.path_demand]
        return paths, flow_gbps

    @cached_property
    def _arc_cost(self) -> FloatArray:
        return compute_latency_cost(self.finder.network, self.settings.latency_cost)

    @cached_property
    def _tier_value(self) -> FloatArray:
        default_value = compute_default_value(self.finder.network, self.settings)
        factors = np.array([FLOOR_VALUE_FACTOR, INTERACTIVE_VALUE_FACTOR, 1.0])
        return np.append(default_value * factors, 1.0)

    def _solve_flows(
        self, paths: PathSet, flow_gbps: FloatArray, fixed_gbps: FloatArray, tier_gbps: FloatArray
    ) -> FlowSolution:
        settings, is_bounded = self.settings, self._find_bounded_paths(paths)
        bounded = paths.select_paths(is_bounded)
        problem = FlowProblem(
            bounded,
            bounded.sum_along_paths(self._arc_cost),
            tier_gbps,
            self._tier_value,
            compute_spare(paths, fixed_gbps, self.finder.capacity_gbps),
            np.zeros(len(self._arc_cost)),
            settings.churn_penalty,
            flow_gbps[is_bounded],
        )
        # The gap is relative to an objective that the tiers' values inflate.
        inflation = (tier_gbps @ self._tier_value).sum() / self.finder.demands.rate_gbps.sum()
        solver = SolverSettings(settings.slice_solver.gap_tolerance / max(inflation, 1.0))
        find_paths = partial(self._find_new_paths, problem.demand_gbps)
        return solve_flows(problem, None, solver, find_paths, settings.path_rounds)

    def _find_bounded_paths(self, paths: PathSet) -> BoolArray:
        latency_ms = paths.sum_along_paths(self.finder.network.topology.arc_max_latency_ms)
        return latency_ms <= self.problem.max_latency_ms.take(paths.path_demand)

    def _find_new_paths(
        self, rate_gbps: FloatArray, least_cost: FloatArray, price: FloatArray
    ) -> NewPaths | None:
        settings = self.settings
        max_weight = max_cost = np.where(rate_gbps > 0, least_cost - settings.min_path_gain, 0.0)

        def compute_gain(paths: PathSet) -> FloatArray:
            cost = paths.sum_along_paths(price + self._arc_cost)
            gain: FloatArray = np.maximum(max_cost[paths.path_demand] - cost, 0.0)
            return gain

        def select_new_paths(paths: PathSet) -> NewPaths | None:
            gain = compute_gain(paths) * self._find_bounded_paths(paths)
            total_gain = np.minimum(gain, 1.0) @ rate_gbps[paths.path_demand]
            if gain.max(initial=0) < 1 and total_gain <= settings.round_gain * rate_gbps.sum():
                return None
            selected = paths.select_paths(gain > 0)
            return NewPaths(selected, selected.sum_along_paths(self._arc_cost))

        found = []
        for factor in LATENCY_FACTORS:
            found.append(
                self.finder.find_cheapest_paths(price + factor * self._arc_cost, max_weight)
            )
            unbounded_count = found[-1].sum_by_demand(1.0 - self._find_bounded_paths(found[-1]))
            max_weight = np.where(unbounded_count, np.inf, 0.0)
        new_paths = select_new_paths(merge_paths(*found).paths)
        if self.finder.network.slice_count > 1:
            return new_paths  # The predicted shares are less exact, and commands wait for this.
        if new_paths and next(self._round_indexes) % EXACT_SEARCH_INTERVAL:
            return new_paths
        # No weight of the latency finds every bounded path, but the exact search is slow.
        unbounded_gain = compute_gain(found[0]) * ~self._find_bounded_paths(found[0])
        max_gain = rate_gbps * found[0].sum_by_demand(unbounded_gain)
        count = min(int(np.count_nonzero(max_gain)), EXACT_SEARCH_DEMAND_COUNT)
        demands = np.sort(np.argsort(-max_gain, kind="stable")[:count])
        found.append(
            PathPricer(self.problem).find_bounded_paths(demands, price + self._arc_cost, max_cost)
        )
        return select_new_paths(merge_paths(*found).paths)
