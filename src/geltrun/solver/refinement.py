"""Refine a near-optimal routing to an exact one, with HiGHS and column generation.

The first-order solver's gap is relative to all traffic, so it can hide a small demand's loss. With
flow ``x[path] >= 0`` and carried rate ``y[demand, tier]``, this maximizes

    sum(tier_value * y) - sum(path_cost * x)

subject to the capacities, ``y <= tier_gbps``, and equal sums of a demand's ``x`` and ``y``. Only
the demands that lose traffic start as variables. Another joins them once the prices show that
moving it would gain, so the size of the program follows the congestion and not the network.
"""

import heapq
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np
from scipy.optimize import linprog
from scipy.sparse import coo_array, vstack

from geltrun.model.arrays import BoolArray, FloatArray, IntArray, build_offsets, sum_by_index
from geltrun.model.packing import USABLE_FRACTION, fill_flows, limit_flows, shrink_flows
from geltrun.model.path_constraints import NO_CONSTRAINTS, PathConstraints
from geltrun.model.paths import PathSet
from geltrun.model.topology import Topology
from geltrun.model.traffic import Demands
from geltrun.solver.compiled_paths import compute_demand_minimum, merge_paths
from geltrun.solver.paths import compute_distances_to_sites, search_paths

MIN_SHORTFALL = 1e-7  # of a demand's rate; a smaller one is a rounding error
LATENCY_COST = 1e-3  # of the longest path, per Gbps, so that latency only breaks ties
MIN_PATH_GAIN = 1e-6  # per Gbps
MIN_JOINING_GAIN = 2 * LATENCY_COST  # per Gbps; a demand does not join for latency alone
MIN_JOINING_COUNT = 100  # demands that may join in one round
MAX_DEMAND_COUNT = 4000  # HiGHS needs seconds per round for so many
MAX_ROUNDS = 200
FILL_ROUND_COUNT = 10
MAX_ITERATIONS = 40_000  # of the simplex method, over all rounds; about 15 s on a large network
LATENCY_ITERATIONS = 2000  # after so many, no round runs for latency alone
# The program's largest rate. HiGHS's absolute tolerance, 1e-7, is then negligible for small ones.
MAX_SCALED_RATE = 1e6


@dataclass(frozen=True, eq=False)
class RefinementProblem:
    topology: Topology
    capacity_gbps: FloatArray  # [arc]
    demands: Demands  # may have classes
    tier_gbps: FloatArray  # [demand, tier]; the tiers sum to the demand
    tier_value: FloatArray  # [demand, tier], non-increasing, and at least 1
    max_latency_ms: FloatArray  # [demand]; inf for none
    unbounded_cost: float = 0.0  # per Gbps on a path above max_latency_ms
    latency_cost: float = LATENCY_COST
    constraints: PathConstraints = NO_CONSTRAINTS
    # By class, of it and all higher classes together. At most what the starting flows carry.
    min_carried_gbps: tuple[float, ...] = ()


class Refinement(NamedTuple):
    paths: PathSet
    flow_gbps: FloatArray  # [path], feasible
    price: FloatArray  # [arc]
    is_optimal: bool


def refine_flows(
    problem: RefinementProblem, paths: PathSet, flow_gbps: FloatArray, max_demand_count: int
) -> Refinement:
    """Start from feasible ``flow_gbps``. Stop before over ``max_demand_count`` demands may move."""
    result = Refinement(paths, flow_gbps, np.zeros(len(problem.capacity_gbps)), False)
    is_free = find_limited_demands(problem.demands, paths, flow_gbps)
    if not is_free.any():
        return result._replace(is_optimal=True)
    pricer, iteration_count = PathPricer(problem), 0
    for _ in range(MAX_ROUNDS):
        if is_free.sum() > max_demand_count or iteration_count >= MAX_ITERATIONS:
            break
        cost, max_count = pricer.compute_cost(paths), MAX_ITERATIONS - iteration_count
        if not (solution := _solve_program(problem, paths, cost, flow_gbps, is_free, max_count)):
            break
        flow_gbps, price, iteration_count = *solution[:2], iteration_count + solution[2]
        result = Refinement(paths, flow_gbps, price, False)
        is_complete = not find_limited_demands(problem.demands, paths, flow_gbps).any()
        if is_complete and not problem.latency_cost:
            return result._replace(is_optimal=True)
        cost += paths.sum_along_paths(price)
        merged, (old_index, *_) = merge_paths(paths, *pricer.find_paths(price, paths, cost))
        merged_cost = pricer.compute_cost(merged) + merged.sum_along_paths(price)
        least_cost = compute_demand_minimum(merged, merged_cost)
        joining = _select_joining_demands(problem, result, cost, least_cost, is_free)
        min_gain = MIN_PATH_GAIN if iteration_count < LATENCY_ITERATIONS else MIN_JOINING_GAIN
        has_gain = least_cost < compute_demand_minimum(paths, cost) - min_gain
        if not len(joining) and not (has_gain & is_free).any():
            return result._replace(is_optimal=True)
        is_free[joining] = True
        is_kept = is_free[merged.path_demand]
        is_kept[old_index] = True
        paths = merged.select_paths(is_kept)
        flow_gbps = sum_by_index(old_index, flow_gbps, merged.path_count)[is_kept]
    return result


def refine_throughput(
    topology: Topology,
    capacity_gbps: FloatArray,
    demands: Demands,
    constraints: PathConstraints,
    paths: PathSet,
    flow_gbps: FloatArray,
) -> Refinement:
    """Maximize the carried traffic, without priorities or latency, from feasible ``flow_gbps``."""
    rate_gbps = demands.rate_gbps
    problem = RefinementProblem(
        topology,
        capacity_gbps,
        demands,
        rate_gbps[:, None],
        np.ones((len(rate_gbps), 1)),
        max_latency_ms=np.full(len(rate_gbps), np.inf),
        latency_cost=0.0,
        constraints=constraints,
    )
    flow_gbps = fill_flows(paths, flow_gbps, rate_gbps, capacity_gbps, FILL_ROUND_COUNT)
    return refine_flows(problem, paths, flow_gbps, MAX_DEMAND_COUNT)


def find_limited_demands(demands: Demands, paths: PathSet, flow_gbps: FloatArray) -> BoolArray:
    """Return the demands that have a path and lose traffic."""
    is_short = paths.sum_by_demand(flow_gbps) < (1 - MIN_SHORTFALL) * demands.rate_gbps
    return is_short & (np.diff(paths.demand_offset) > 0)


def _select_joining_demands(
    problem: RefinementProblem,
    result: Refinement,
    path_cost: FloatArray,
    least_cost: FloatArray,
    is_free: BoolArray,
) -> IntArray:
    """Return the fixed demands that gain most by moving or dropping a part of their flow."""
    last_value = np.where(problem.tier_gbps > 0, problem.tier_value, np.inf).min(axis=1)
    gain = path_cost - np.minimum(least_cost, last_value)[result.paths.path_demand]
    total_gain = result.paths.sum_by_demand(result.flow_gbps * gain * (gain > MIN_JOINING_GAIN))
    candidates = np.flatnonzero((total_gain > 0) & ~is_free)
    count = max(MIN_JOINING_COUNT, int(is_free.sum()) // 2)
    return candidates[np.argsort(-total_gain[candidates], kind="stable")[:count]]


def _solve_program(
    problem: RefinementProblem,
    paths: PathSet,
    path_cost: FloatArray,
    flow_gbps: FloatArray,
    is_free: BoolArray,
    max_iterations: int,
) -> tuple[FloatArray, FloatArray, int] | None:
    """Return the flows, the arcs' prices and the iteration count, or None without an optimum."""
    is_variable, arc_count = is_free[paths.path_demand], len(problem.capacity_gbps)
    fixed_gbps = paths.compute_arc_load(flow_gbps * ~is_variable, arc_count)
    free_paths, tier_gbps = (
        paths.select_demands(np.flatnonzero(is_free)),
        problem.tier_gbps[is_free],
    )
    # The limit never lies below the present load, which may differ from it by rounding.
    limit_gbps = np.maximum(
        USABLE_FRACTION * problem.capacity_gbps - fixed_gbps,
        free_paths.compute_arc_load(flow_gbps[is_variable], arc_count),
    )
    unit_gbps, path_count = tier_gbps.max() / MAX_SCALED_RATE, free_paths.path_count
    column_count, (demand_count, tier_count) = path_count + tier_gbps.size, tier_gbps.shape
    bounds = np.zeros((column_count, 2))
    bounds[:, 1] = np.append(np.full(path_count, np.inf), tier_gbps)
    hops = np.ones(len(free_paths.arc)), (free_paths.arc, free_paths.hop_path)
    column_demand = np.append(free_paths.path_demand, np.arange(demand_count).repeat(tier_count))
    sign = np.where(np.arange(column_count) < path_count, 1.0, -1.0)
    rows = coo_array(hops, (arc_count, column_count))
    row_limit_gbps = np.minimum(limit_gbps, 2 * tier_gbps.sum())
    for traffic_class, min_gbps in enumerate(problem.min_carried_gbps):
        is_counted = problem.demands.pair_class <= traffic_class
        counted_gbps = flow_gbps * is_counted[paths.path_demand]
        min_gbps = min(min_gbps, counted_gbps.sum()) - counted_gbps[~is_variable].sum()
        row = np.minimum(sign, 0.0) * is_counted[is_free][column_demand]
        rows = vstack([rows, coo_array(row[None])])
        row_limit_gbps = np.append(row_limit_gbps, -min_gbps)
    solution = linprog(
        np.append(path_cost[is_variable], -problem.tier_value[is_free]),
        rows,
        row_limit_gbps / unit_gbps,
        coo_array((sign, (column_demand, np.arange(column_count)))),
        np.zeros(demand_count),
        bounds / unit_gbps,
        options={"maxiter": max_iterations},
    )
    if not solution.success:
        return None
    free_gbps = limit_flows(
        free_paths, unit_gbps * solution.x[:path_count].clip(0), tier_gbps.sum(axis=1)
    )
    flow_gbps = flow_gbps.copy()
    flow_gbps[is_variable] = shrink_flows(free_paths, free_gbps, limit_gbps)
    return flow_gbps, np.maximum(-solution.ineqlin.marginals[:arc_count], 0.0), solution.nit


class PathPricer:
    def __init__(self, problem: RefinementProblem) -> None:
        self._problem, topology = problem, problem.topology
        self._latency_ms = np.where(problem.capacity_gbps > 0, topology.arc_max_latency_ms, np.inf)
        live_ms = np.sort(topology.arc_max_latency_ms[problem.capacity_gbps > 0])
        longest_ms = live_ms[-topology.router_count :].sum()
        # The second term prefers few hops, also where every latency is 0.
        relative = topology.arc_max_latency_ms / (longest_ms or 1.0) + 0.01 / topology.router_count
        self._arc_cost = np.where(
            problem.capacity_gbps > 0, problem.latency_cost * relative, np.inf
        )

    def compute_cost(self, paths: PathSet) -> FloatArray:
        unbounded_cost = self._problem.unbounded_cost * self._find_unbounded_paths(paths)
        return paths.sum_along_paths(self._arc_cost) + unbounded_cost

    def find_paths(self, price: FloatArray, paths: PathSet, cost: FloatArray) -> list[PathSet]:
        """Return each demand's cheapest path, and its cheapest within the latency bound.

        Both are cheaper than all of its ``paths``, whose ``cost`` includes the prices.
        """
        problem, demands = self._problem, self._problem.demands
        max_cost = compute_demand_minimum(paths, cost) - MIN_PATH_GAIN
        weight, pairs = price + self._arc_cost, (demands.source, demands.target)
        found, _ = search_paths(
            problem.topology, weight, *pairs, max_cost, problem.constraints, demands.traffic_class
        )
        unbounded = found.path_demand[self._find_unbounded_paths(found)]
        return [found, self.find_bounded_paths(unbounded, weight, max_cost)]

    def find_bounded_paths(
        self, demands: IntArray, weight: FloatArray, max_weight: FloatArray
    ) -> PathSet:
        """Return the cheapest path within the latency bound for each of the sorted ``demands``."""
        bounded = {
            demand: path
            for demand in demands.tolist()
            if (path := self._find_bounded_path(demand, weight, max_weight[demand]))
        }
        offset = build_offsets(np.isin(np.arange(len(max_weight)), list(bounded)) * 1)
        return replace(PathSet.from_lists([list(bounded.values())]), demand_offset=offset)

    def _find_unbounded_paths(self, paths: PathSet) -> BoolArray:
        max_latency_ms = self._problem.max_latency_ms[paths.path_demand]
        return paths.sum_along_paths(self._latency_ms) > max_latency_ms

    def _find_bounded_path(self, demand: int, weight: FloatArray, max_weight: float) -> list[int]:
        """Search by weight, and extend only the labels that no earlier one dominates."""
        problem, topology = self._problem, self._problem.topology
        source, target = problem.demands.source[demand], problem.demands.target[demand]
        pair = problem.demands.select_pairs(slice(demand, demand + 1))
        ((_, is_excluded),) = problem.constraints.group_by_exclusions(
            topology, pair.source, pair.target, pair.traffic_class
        )
        weight = np.where(is_excluded, np.inf, weight)
        (remaining_weight,), (remaining_ms,) = (
            compute_distances_to_sites(topology, each, np.array([target]))
            for each in (weight, self._latency_ms)
        )
        head, constraints = topology.arc_head, problem.constraints
        max_hops, is_target = constraints.get_max_hops(topology), topology.router_site == target
        is_enterable = np.where(
            is_target,
            constraints.find_egress_routers(topology),
            constraints.find_transit_routers(topology, int(source)),
        )
        queue: list[tuple[float, float, float, list[int]]] = [(0.0, 0.0, 0.0, [])]
        labels: list[list[tuple[float, int]]] = [[] for _ in is_target]
        while queue:
            _, path_weight, path_ms, path = heapq.heappop(queue)
            router = head[path[-1]] if path else source
            if is_target[router]:
                return path
            if len(path) == max_hops or any(
                label_ms <= path_ms and hop_count <= len(path)
                for label_ms, hop_count in labels[router]
            ):
                continue
            labels[router].append((path_ms, len(path)))
            for arc in np.flatnonzero((topology.arc_tail == router) & is_enterable[head]).tolist():
                new_weight, new_ms = path_weight + weight[arc], path_ms + self._latency_ms[arc]
                estimate = new_weight + remaining_weight[head[arc]]
                is_bounded = new_ms + remaining_ms[head[arc]] <= problem.max_latency_ms[demand]
                if estimate < max_weight and is_bounded:
                    heapq.heappush(queue, (estimate, new_weight, new_ms, [*path, arc]))
        return []
