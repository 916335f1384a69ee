"""The utilization that a solve may plan on each arc, under the operator's ceilings.

That is the soft ceiling, raised toward the hard one only where traffic would otherwise be dropped,
or interactive traffic would leave its latency bound. One solve finds those arcs: it carries the
most traffic, and pays a convex cost for each arc's load above its soft limit, so an excess spreads
over parallel routes. All other solves then see ordinary limits. See journal/utilization-ceiling.md.
"""

from dataclasses import replace
from functools import partial
from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import FloatArray, sum_by_index
from geltrun.model.classes import CLASS_COUNT, ClassArray
from geltrun.model.packing import EPSILON_GBPS
from geltrun.model.paths import PathSet
from geltrun.solver.compiled_paths import merge_paths, stack_paths
from geltrun.solver.flows import NewPaths, solve_flows
from geltrun.solver.problem import FlowProblem, FlowSolution, SoftLimits, SolverSettings
from geltrun.te.latency import compute_relative_latency
from geltrun.te.path_finder import PathFinder

# Of a Gbps above the soft limit, relative to a Gbps of traffic. The price rises by the second value
# up to full utilization. Their sum is small, so that no path is worse than a drop.
EXCESS_PRICE, EXCESS_PRICE_RANGE = 0.01, 0.09
_TIER_VALUES = np.array([2.0, 1.0])  # of interactive traffic, and of the other classes
# Of interactive traffic above its bound: more than an excess, and less than a drop of any class.
_BOUND_COST = 0.9
_LATENCY_WEIGHTS = (0.02, 0.2)  # relative, in the searches for a path within the bound
# An excess gets this fraction more, for the solves that also have priorities and latency costs.
EXCESS_MARGIN = 0.1
_MIN_EXCESS = 2e-3  # of the soft limit; less is a residual of the solver
_GAP_TOLERANCE, _MAX_ITERATIONS = 2e-5, 100
_MAX_DOUBTFUL_COST = 2 * _GAP_TOLERANCE  # the solve and the path search may each leave that gap
_EXCESS_TOLERANCE = 0.01  # of such a cost, in the solve that settles it
_MAX_PATH_ROUND_COUNT = 20
_MIN_PATH_GAIN = 2e-3
_HOP_WEIGHT = 1e-6  # prefers the shortest of equally priced paths


class StartFlows(NamedTuple):
    """An earlier routing of any pairs."""

    paths: PathSet
    flow_gbps: FloatArray  # [path]
    traffic_class: ClassArray  # [demand]


def compute_planned_ceiling(
    finder: PathFinder,
    budget_gbps: FloatArray,
    start: StartFlows | None = None,
    class_gbps: FloatArray | None = None,
) -> FloatArray:
    """Return the fraction of ``budget_gbps[arc]`` in which to route ``finder.demands``.

    ``class_gbps[class, demand]`` divides their rates. It has one row without classes.
    """
    ceilings, total_gbps = finder.network.arc_ceilings, finder.demands.rate_gbps
    if not ceilings.has_soft_ceiling or not total_gbps.any():
        return ceilings.soft
    soft_gbps, hard_gbps = ceilings.soft * budget_gbps, ceilings.hard * budget_gbps
    curvature = EXCESS_PRICE_RANGE / np.where(budget_gbps > soft_gbps, budget_gbps - soft_gbps, 1.0)
    has_classes = class_gbps is not None and len(class_gbps) == CLASS_COUNT
    interactive_gbps = class_gbps[0] if class_gbps is not None and has_classes else 0 * total_gbps
    search = _PathSearch(finder, interactive_gbps)
    paths, flow_gbps = search.select_first_flows(start)
    problem = FlowProblem(
        paths,
        search.compute_cost(paths),
        search.tier_gbps,
        _TIER_VALUES,
        hard_gbps,
        0 * budget_gbps,
        soft_limits=SoftLimits(soft_gbps, EXCESS_PRICE, curvature),
    )

    def solve_excess(start: FlowSolution, tolerance: float) -> tuple[FlowSolution, FloatArray]:
        settings = SolverSettings(tolerance, _MAX_ITERATIONS)
        find_paths = partial(search.find_paths, tolerance)
        solution = solve_flows(start.problem, start, settings, find_paths, _MAX_PATH_ROUND_COUNT)
        load_gbps = solution.problem.paths.compute_arc_load(solution.flow_gbps, len(budget_gbps))
        excess = load_gbps / (budget_gbps + EPSILON_GBPS) - ceilings.soft
        return solution, excess * (excess > _MIN_EXCESS * ceilings.soft)

    solution, excess = solve_excess(FlowSolution.from_flows(problem, flow_gbps), _GAP_TOLERANCE)
    # The gap is relative to all traffic, so it can hide a needless excess on a small link.
    excess_cost = EXCESS_PRICE * float(excess @ budget_gbps) / (solution.objective + EPSILON_GBPS)
    if 0 < excess_cost < _MAX_DOUBTFUL_COST:
        excess = solve_excess(solution, _EXCESS_TOLERANCE * excess_cost)[1]
    ceiling: FloatArray = np.minimum(ceilings.soft + (1 + EXCESS_MARGIN) * excess, ceilings.hard)
    return ceiling


class _PathSearch:
    """The demands are those of ``finder``, followed by the interactive parts that they have."""

    def __init__(self, finder: PathFinder, interactive_gbps: FloatArray) -> None:
        self._finder, self._pairs = finder, np.flatnonzero(interactive_gbps > 0)
        self._interactive = replace(finder, demands=finder.demands.select_pairs(self._pairs))
        self._count = count = len(interactive_gbps)
        self.tier_gbps = np.zeros((count + len(self._pairs), len(_TIER_VALUES)))
        self.tier_gbps[:count, 1] = np.maximum(finder.demands.rate_gbps - interactive_gbps, 0.0)
        self.tier_gbps[count:, 0] = interactive_gbps[self._pairs]
        self._rate_gbps: FloatArray = self.tier_gbps.sum(axis=1)

    def select_first_flows(self, start: StartFlows | None) -> tuple[PathSet, FloatArray]:
        """Interactive traffic starts on its fastest path."""
        paths, split = _select_first_splits(self._finder, start)
        fastest = self._interactive.shortest_paths
        paths, split = stack_paths(paths, fastest), np.append(split, np.ones(fastest.path_count))
        return paths, split * self._rate_gbps[paths.path_demand]

    def compute_cost(self, paths: PathSet) -> FloatArray:
        interactive = paths.select_demands(np.arange(self._count, paths.demand_count))
        cost = _BOUND_COST * self._interactive.find_unbounded_paths(interactive)
        return np.append(np.zeros(paths.path_count - len(cost)), cost)

    def find_paths(
        self, tolerance: float, least_cost: FloatArray, price: FloatArray
    ) -> NewPaths | None:
        max_cost = np.where(self._rate_gbps > 0, least_cost - _MIN_PATH_GAIN, 0.0)
        found = stack_paths(
            self._finder.find_cheapest_paths(price + _HOP_WEIGHT, max_cost[: self._count]),
            self._find_interactive_paths(price + _HOP_WEIGHT, max_cost[self._count :]),
        )
        cost = self.compute_cost(found)
        gain = np.maximum(max_cost[found.path_demand] - cost - found.sum_along_paths(price), 0.0)
        min_gain_gbps = tolerance * self._rate_gbps.sum()
        is_useful = gain @ self._rate_gbps[found.path_demand] > min_gain_gbps
        return NewPaths(found.select_paths(gain > 0), cost[gain > 0]) if is_useful else None

    def _find_interactive_paths(self, price: FloatArray, max_cost: FloatArray) -> PathSet:
        """While a pair's path is above its bound, repeat its search with more weight on latency."""
        finder = self._interactive
        latency = compute_relative_latency(finder.network.topology, is_max=True)
        found = [finder.find_cheapest_paths(price, max_cost)]
        for weight in _LATENCY_WEIGHTS:
            is_slow = found[-1].sum_by_demand(1.0 * finder.find_unbounded_paths(found[-1])) > 0
            max_weight = np.where(is_slow, np.inf, 0.0)
            found.append(finder.find_cheapest_paths(price + weight * latency, max_weight))
        return merge_paths(*found).paths


def _select_first_splits(
    finder: PathFinder, start: StartFlows | None
) -> tuple[PathSet, FloatArray]:
    """Divide each demand as in ``start``, or else put it on its shortest path."""
    rate_gbps, path_sets = finder.demands.rate_gbps, []
    old_gbps: FloatArray = np.zeros(0)
    if start:
        kept, index = finder.select_usable_paths(
            start.paths, start.traffic_class, start.flow_gbps > 0
        )
        path_sets, old_gbps = [kept], start.flow_gbps[index]
    is_missing = (rate_gbps > 0) & (np.diff(path_sets[0].demand_offset) == 0 if start else True)
    latency_ms = finder.network.routing_latency_ms
    path_sets.append(finder.find_cheapest_paths(latency_ms, np.where(is_missing, np.inf, 0.0)))
    paths, indexes = merge_paths(*path_sets)
    weight = np.append(old_gbps, np.ones(path_sets[-1].path_count))
    weight = sum_by_index(np.concatenate(indexes), weight, paths.path_count)
    return paths, weight / (paths.sum_by_demand(weight) + EPSILON_GBPS)[paths.path_demand]
