"""The utilization that a solve may plan on each arc, under the operator's ceilings.

That is the soft ceiling, raised toward the hard one only where traffic would otherwise be dropped.
One solve finds those arcs: it carries the most traffic, and pays a convex cost for each arc's load
above its soft limit, so an excess spreads over parallel routes. All other solves then see ordinary
limits. See journal/utilization-ceiling.md.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import FloatArray, sum_by_index
from geltrun.model.classes import ClassArray
from geltrun.model.packing import EPSILON_GBPS
from geltrun.model.paths import PathSet
from geltrun.solver.compiled_paths import merge_paths
from geltrun.solver.flows import NewPaths, solve_flows
from geltrun.solver.problem import FlowProblem, FlowSolution, SoftLimits, SolverSettings
from geltrun.te.path_finder import PathFinder

# Of a Gbps above the soft limit, relative to a Gbps of traffic. The price rises by the second value
# up to full utilization. Their sum is small, so that no path is worse than a drop.
EXCESS_PRICE, EXCESS_PRICE_RANGE = 0.01, 0.09
# An excess gets this fraction more, for the solves that also have priorities and latency costs.
EXCESS_MARGIN = 0.1
_MIN_EXCESS = 2e-3  # of the soft limit; less is a residual of the solver
_SOLVER_SETTINGS = SolverSettings(gap_tolerance=2e-5, max_iterations=100)
_MAX_PATH_ROUND_COUNT = 20
_MIN_PATH_GAIN = 2e-3
_HOP_WEIGHT = 1e-6  # prefers the shortest of equally priced paths


class StartFlows(NamedTuple):
    """An earlier routing of any pairs."""

    paths: PathSet
    flow_gbps: FloatArray  # [path]
    traffic_class: ClassArray  # [demand]


def compute_planned_ceiling(
    finder: PathFinder, budget_gbps: FloatArray, start: StartFlows | None = None
) -> FloatArray:
    """Return the fraction of ``budget_gbps[arc]`` in which to route ``finder.demands``."""
    ceilings, rate_gbps = finder.network.arc_ceilings, finder.demands.rate_gbps
    if not ceilings.has_soft_ceiling or not rate_gbps.any():
        return ceilings.soft
    soft_gbps, hard_gbps = ceilings.soft * budget_gbps, ceilings.hard * budget_gbps
    curvature = EXCESS_PRICE_RANGE / np.where(budget_gbps > soft_gbps, budget_gbps - soft_gbps, 1.0)
    paths, flow_gbps = _select_first_flows(finder, start)
    zeros, soft_limits = 0 * budget_gbps, SoftLimits(soft_gbps, EXCESS_PRICE, curvature)
    problem = FlowProblem(paths, 0 * flow_gbps, rate_gbps[:, None], np.ones(1), hard_gbps, zeros)
    problem = replace(problem, soft_limits=soft_limits)

    def find_paths(least_price: FloatArray, price: FloatArray) -> NewPaths | None:
        max_price = np.where(rate_gbps > 0, least_price - _MIN_PATH_GAIN, 0.0)
        found = finder.find_cheapest_paths(price + _HOP_WEIGHT, max_price)
        gain = max_price[found.path_demand] - found.sum_along_paths(price)
        min_gain_gbps = _SOLVER_SETTINGS.gap_tolerance * rate_gbps.sum()
        is_useful = gain @ rate_gbps[found.path_demand] > min_gain_gbps
        return NewPaths(found, np.zeros(found.path_count)) if is_useful else None

    warm_start = FlowSolution.from_flows(problem, flow_gbps)
    solution = solve_flows(problem, warm_start, _SOLVER_SETTINGS, find_paths, _MAX_PATH_ROUND_COUNT)
    load_gbps = solution.problem.paths.compute_arc_load(solution.flow_gbps, len(budget_gbps))
    excess = load_gbps / (budget_gbps + EPSILON_GBPS) - ceilings.soft
    excess *= (1 + EXCESS_MARGIN) * (excess > _MIN_EXCESS * ceilings.soft)
    ceiling: FloatArray = np.minimum(ceilings.soft + excess, ceilings.hard)
    return ceiling


def _select_first_flows(finder: PathFinder, start: StartFlows | None) -> tuple[PathSet, FloatArray]:
    """Divide each demand as in ``start``, or else put it on its shortest path."""
    rate_gbps, path_sets = finder.demands.rate_gbps, []
    old_gbps: FloatArray = np.zeros(0)
    if start:
        kept, index = finder.select_usable_paths(
            start.paths, start.traffic_class, start.flow_gbps > 0
        )
        path_sets, old_gbps = [kept], start.flow_gbps[index]
    is_missing = (rate_gbps > 0) & (np.diff(path_sets[0].demand_offset) == 0 if start else True)
    latency_ms = finder.network.topology.arc_latency_ms
    path_sets.append(finder.find_cheapest_paths(latency_ms, np.where(is_missing, np.inf, 0.0)))
    paths, indexes = merge_paths(*path_sets)
    weight = np.append(old_gbps, np.ones(path_sets[-1].path_count))
    weight = sum_by_index(np.concatenate(indexes), weight, paths.path_count)
    factor = rate_gbps / (paths.sum_by_demand(weight) + EPSILON_GBPS)
    return paths, weight * factor[paths.path_demand]
