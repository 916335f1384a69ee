"""Route an exact matrix inside given limits with the controllers' objective.

It maximizes carried traffic in order of class, protects the first part of each demand, and then
prefers low latency and low utilization.
"""

from dataclasses import replace

import numpy as np

from geltrun.model.arrays import FloatArray, select_rows, sum_by_index
from geltrun.model.classes import CLASS_COUNT, TrafficClass
from geltrun.model.packing import (
    compute_floor,
    compute_protected_rate,
    compute_width,
    fill_flows,
    limit_flows,
)
from geltrun.model.paths import PathSet
from geltrun.model.traffic import Demands
from geltrun.solver.compiled_paths import compute_demand_minimum, merge_flows
from geltrun.solver.problem import SolverSettings
from geltrun.solver.refinement import (
    MAX_DEMAND_COUNT,
    Refinement,
    RefinementProblem,
    find_limited_demands,
    refine_flows,
)
from geltrun.te.allocation import Allocation, allocate_flows
from geltrun.te.latency import compute_relative_latency
from geltrun.te.objective import compute_curvature, compute_default_value, compute_slice_curvature
from geltrun.te.offline.joint_classes import JointClassSolver
from geltrun.te.pairs import SliceTraffic
from geltrun.te.path_finder import PathFinder
from geltrun.te.planner_settings import PlannerSettings
from geltrun.te.priority_cost import CostLimit

SOLVER_SETTINGS = SolverSettings(gap_tolerance=1e-4)
# The matrix is exact, so the penalties only break ties and are smaller than a controller's.
EXACT_SETTINGS = PlannerSettings(
    latency_cost=0.01,
    link_penalty=0.005,
    budget_penalty=0.0,
    churn_penalty=0.002,
    congestion_cost=0.0,
    path_rounds=30,
    cold_path_rounds=30,
    min_path_gain=0.002,
    round_gain=1e-4,
    slice_solver=SOLVER_SETTINGS,
)
# A solve that is only the warm start of another needs none of the further solves for lost traffic.
WARM_START_SETTINGS = replace(
    EXACT_SETTINGS, max_default_loss=1.0, max_total_loss=1.0, accepted_class_loss=1.0
)
JOINT_SETTINGS = replace(EXACT_SETTINGS, latency_cost=0.001, round_gain=1e-6, path_rounds=60)
MIN_SPLIT = 1e-4  # a smaller fraction of a demand's flow is a residual of the solver
ROUNDING_ERROR = 1e-9
FILL_ROUND_COUNT = 3
MAX_ARC_COST = 0.1  # of a very long link's latency, which must stay below the value of its traffic

# The exact program has all classes at once. Its tiers are a part of the floor, so that no demand
# starves where the floors do not fit, the rest of the floor, the part with priority, and the rest.
FIRST_TIER_FRACTION = 0.01  # of the floor
FLOOR_VALUES = (2.0**10, 2.0**7)
UNBOUNDED_COST = 2.0**13
YIELDING_UNBOUNDED_COST = 2.0**5  # once priorities cost too much, the bound yields before a floor
INTERACTIVE_VALUES = (2.0**22, 2.0**20, 2.0**17, 2.0**17)
TIE_FACTOR = 0.99  # of two routings of equal value, the one that carries more wins


def route_demands(
    finder: PathFinder, previous: Allocation | None, settings: PlannerSettings = EXACT_SETTINGS
) -> Allocation:
    """Route ``finder.demands``, which may have classes, within ``finder.capacity_gbps``."""
    traffic, limit_gbps = _build_traffic(finder), finder.capacity_gbps
    # Without a maximum, the penalty of a very small link would exceed the value of its traffic.
    curvature = np.minimum(
        compute_curvature(limit_gbps, limit_gbps > 0, EXACT_SETTINGS.link_penalty),
        compute_slice_curvature(limit_gbps, True, EXACT_SETTINGS),
    )
    finder = replace(finder, demands=traffic.demands)
    settings = _limit_latency_cost(finder, settings)
    return allocate_flows(finder, traffic, limit_gbps, curvature, previous, settings)


def round_flows(finder: PathFinder, allocation: Allocation) -> tuple[PathSet, FloatArray]:
    """Return the paths of ``finder.demands`` and their flows, without the solver's residuals.

    The gap is an aggregate, so a demand can be short although its paths have spare capacity.
    """
    demands, paths = finder.demands, allocation.paths
    topology, merged = finder.network.topology, allocation.traffic.demands
    pair = finder.constraints.find_merged_demands(topology, demands, merged)
    path_index, paths = select_rows(paths.demand_offset, pair)[1], paths.select_demands(pair)
    row = (demands.pair_class * demands.has_classes)[paths.path_demand]
    flow_gbps = limit_flows(paths, allocation.class_flow_gbps[row, path_index], demands.rate_gbps)
    is_significant = flow_gbps > MIN_SPLIT * paths.sum_by_demand(flow_gbps)[paths.path_demand]
    flow_gbps = flow_gbps * is_significant
    for each in range(len(allocation.class_flow_gbps)):
        # Filling the used paths first keeps the number of paths low.
        for is_allowed in is_significant & (row == each), row == each:
            flow_gbps = fill_flows(
                paths,
                flow_gbps,
                demands.rate_gbps,
                finder.capacity_gbps,
                FILL_ROUND_COUNT,
                is_allowed,
            )
    return paths, flow_gbps


def reroute_classes(
    finder: PathFinder, paths: PathSet, flow_gbps: FloatArray
) -> tuple[PathSet, FloatArray]:
    """Move interactive traffic, which was routed alone, off the links that other classes need."""
    demands = finder.demands
    min_gbps = (1 - SOLVER_SETTINGS.gap_tolerance) * _sum_reachable_rates(demands, paths)
    is_small = find_limited_demands(demands, paths, flow_gbps).sum() <= _get_max_count(finder)
    if not demands.has_classes or (is_small and flow_gbps.sum() >= min_gbps):
        return paths, flow_gbps
    problem = _build_refinement_problem(finder, paths)
    floor_gbps = problem.tier_gbps[:, : len(FLOOR_VALUES)].sum(axis=1)
    settings = _limit_latency_cost(finder, JOINT_SETTINGS)
    solver = JointClassSolver(finder, problem, floor_gbps, settings)
    return solver.improve_flows(paths, flow_gbps)


def refine_routing(finder: PathFinder, paths: PathSet, flow_gbps: FloatArray) -> Refinement:
    """Solve exactly for the demands that lose traffic, and for those that are in their way."""
    max_count = _get_max_count(finder)
    limited_count = find_limited_demands(finder.demands, paths, flow_gbps).sum()
    unrefined = Refinement(paths, flow_gbps, 0 * finder.capacity_gbps, bool(limited_count == 0))
    if not 0 < limited_count <= max_count:
        return unrefined
    problem = _build_refinement_problem(finder, paths)
    refined = refine_flows(problem, paths, flow_gbps, max_count)
    offered_gbps = _sum_reachable_rates(finder.demands, paths)
    limit = CostLimit(offered_gbps, finder.demands.has_classes, EXACT_SETTINGS)
    if refined.flow_gbps.sum() >= limit.compute_min_carried():
        return refined
    refined = _limit_priority_cost(problem, refined, limit, max_count)
    return refined if refined.is_optimal else unrefined


def select_used_paths(paths: PathSet, flow_gbps: FloatArray) -> tuple[PathSet, FloatArray]:
    is_used = flow_gbps > ROUNDING_ERROR * paths.sum_by_demand(flow_gbps)[paths.path_demand]
    return paths.select_paths(is_used), flow_gbps[is_used]


def _limit_priority_cost(
    problem: RefinementProblem, refined: Refinement, limit: CostLimit, max_count: int
) -> Refinement:
    """Return the optimum of ``problem`` that carries as much as ``limit_priority_cost`` would.

    Its totals lie between three optima: with all priorities, with only floors, and with none.
    """
    demands, value = problem.demands, problem.tier_value

    def solve_from(start: Refinement, variant: RefinementProblem) -> Refinement:
        if not start.is_optimal:
            return start
        return refine_flows(variant, start.paths, start.flow_gbps, max_count)

    # With classes, the third tier has the value of a demand's class.
    class_value = np.where(demands.pair_class == TrafficClass.BULK, 1.0, value[:, 2])
    class_value = np.broadcast_to(class_value[:, None] if demands.has_classes else 1.0, value.shape)
    unbounded = replace(problem, unbounded_cost=EXACT_SETTINGS.bound_cost)
    maximum = solve_from(refined, replace(unbounded, tier_value=class_value))
    max_gbps = float(maximum.flow_gbps.sum())
    min_gbps = limit.compute_min_carried(max_gbps)
    if refined.flow_gbps.sum() >= min_gbps:
        return refined
    floor_value = np.where(np.arange(value.shape[1]) < len(FLOOR_VALUES), value, class_value)
    floored = solve_from(maximum, replace(unbounded, tier_value=floor_value))
    if not floored.is_optimal:
        return floored
    low, high = refined, floored
    if floored.flow_gbps.sum() < min_gbps:
        low, high, min_gbps = floored, maximum, limit.compute_min_carried_with_floors(max_gbps)
    paths, (low_gbps, high_gbps) = merge_flows(low[:2], high[:2])
    fraction = np.interp(min_gbps, [low_gbps.sum(), high_gbps.sum()], [0, 1])
    flow_gbps = low_gbps + fraction * (high_gbps - low_gbps)
    carried_gbps = sum_by_index(demands.pair_class[paths.path_demand], flow_gbps, CLASS_COUNT)
    limited = replace(
        problem,
        unbounded_cost=YIELDING_UNBOUNDED_COST,
        min_carried_gbps=tuple(carried_gbps.cumsum()),
    )
    return refine_flows(limited, paths, flow_gbps, max_count)


def _sum_reachable_rates(demands: Demands, paths: PathSet) -> float:
    return float(demands.rate_gbps[np.diff(paths.demand_offset) > 0].sum())


def _get_max_count(finder: PathFinder) -> int:
    """Return the most demands of one slice's exact program."""
    return MAX_DEMAND_COUNT // finder.network.slice_count


def _limit_latency_cost(finder: PathFinder, settings: PlannerSettings) -> PlannerSettings:
    latency = compute_relative_latency(finder.network.topology, finder.network.has_classes)
    latency = latency[finder.capacity_gbps > 0]
    max_cost = MAX_ARC_COST / latency.max(initial=1)
    return replace(settings, latency_cost=min(settings.latency_cost, max_cost))


def _build_refinement_problem(finder: PathFinder, paths: PathSet) -> RefinementProblem:
    network, demands, rate_gbps = finder.network, finder.demands, finder.demands.rate_gbps
    width_gbps = compute_width(paths, finder.capacity_gbps)
    # The priorities must not depend on the paths that the solver happened to find.
    for source in np.unique(demands.source[width_gbps < rate_gbps]):
        is_own = demands.source == source
        width_gbps[is_own] = _compute_widths_from(finder, source)[demands.target[is_own]]
    floor_gbps = compute_floor(rate_gbps, width_gbps)
    priority_gbps = compute_protected_rate(rate_gbps, width_gbps)
    priority_value = EXACT_SETTINGS.protected_value
    is_interactive = demands.pair_class == TrafficClass.INTERACTIVE
    max_latency_ms = np.full(len(rate_gbps), np.inf)
    if demands.has_classes:
        priority_gbps = np.where(demands.pair_class == TrafficClass.BULK, floor_gbps, rate_gbps)
        priority_value = compute_default_value(network, EXACT_SETTINGS)
        latency_ms = paths.sum_along_paths(network.topology.arc_max_latency_ms)
        lowest_ms = compute_demand_minimum(paths, latency_ms)
        bound_ms = network.compute_latency_bound(lowest_ms, demands.source, demands.target)
        max_latency_ms[is_interactive] = bound_ms[is_interactive]
    tier_ends = FIRST_TIER_FRACTION * floor_gbps, floor_gbps, priority_gbps, rate_gbps
    tier_value = *FLOOR_VALUES, TIE_FACTOR * priority_value, 1.0
    return RefinementProblem(
        network.topology,
        finder.capacity_gbps,
        demands,
        np.diff(np.column_stack(tier_ends), prepend=0),
        np.where(is_interactive[:, None], INTERACTIVE_VALUES, tier_value),
        max_latency_ms,
        UNBOUNDED_COST,
        constraints=finder.constraints,
    )


def _compute_widths_from(finder: PathFinder, source: int) -> FloatArray:
    """Return the capacity of the widest path to each site, by Bellman-Ford."""
    topology = finder.network.topology
    tail, head = topology.arc_tail, topology.arc_head
    width_gbps = np.where(np.arange(topology.router_count) == source, np.inf, 0.0)
    while np.any((via := np.minimum(width_gbps[tail], finder.capacity_gbps)) > width_gbps[head]):
        np.maximum.at(width_gbps, head, via)
    site_gbps = np.zeros(topology.site_count)
    np.maximum.at(site_gbps, topology.router_site, width_gbps)
    return site_gbps


def _build_traffic(finder: PathFinder) -> SliceTraffic:
    topology, constraints = finder.network.topology, finder.constraints
    merged = constraints.merge_classes(topology, finder.demands)
    rate_gbps, class_gbps = merged.rate_gbps, merged.rate_gbps[None]
    if finder.demands.has_classes:
        class_gbps = constraints.compute_class_rates(topology, finder.demands, merged)
    zeros = np.zeros(len(rate_gbps))
    return SliceTraffic(merged, class_gbps, zeros, rate_gbps, rate_gbps, zeros, zeros > 0)
