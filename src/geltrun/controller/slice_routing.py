"""Route one slice's demands inside its budget, for the most expected delivered traffic."""

from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np

from geltrun.controller.allowances import build_routings
from geltrun.controller.objective import (
    PROTECTED_FRACTION,
    build_hedged_utility,
    compute_relative_latency,
)
from geltrun.controller.pairs import complete_estimate, regroup_paths, take_matches
from geltrun.controller.plan_check import verify_routings
from geltrun.controller.planner_settings import DEFAULT_PLANNER_SETTINGS, PlannerSettings
from geltrun.model.arrays import BoolArray, FloatArray, IntArray
from geltrun.model.deployment import Network
from geltrun.model.packing import fill_flows, shrink_flows
from geltrun.model.paths import PathSet
from geltrun.model.plan import Routing
from geltrun.model.traffic import DemandEstimate, Demands
from geltrun.solver.flows import solve_flows
from geltrun.solver.paths import add_priced_paths, find_shortest_paths, match_paths, merge_paths
from geltrun.solver.problem import FlowProblem, FlowSolution, SolverSettings

MAX_PATHS_PER_POLICY = 16
_MIN_PATH_GAIN = 0.01


@dataclass(frozen=True, eq=False)
class SliceRouting:
    routings: dict[int, Routing]  # by site
    diagnostics: dict[str, float]
    solution: FlowSolution | None = None  # has the arc prices; the next call's ``previous``


def route_slice(
    network: Network,
    estimate: DemandEstimate,
    candidates: PathSet,
    capacity_gbps: FloatArray,
    share: FloatArray,
    sites: Sequence[int],
    *,
    curvature: FloatArray | None = None,
    background_gbps: FloatArray | None = None,
    previous: FlowSolution | None = None,
    settings: PlannerSettings = DEFAULT_PLANNER_SETTINGS,
) -> SliceRouting:
    """Return verified routings of ``sites``, with a policy for every reachable endpoint.

    ``estimate`` and ``candidates`` may each cover any pairs, in ascending order.
    """
    topology = network.topology
    estimate = complete_estimate(estimate, sites, topology.site_count)
    demands = estimate.demands
    arc_cost = settings.latency_cost * compute_relative_latency(topology)
    paths = collect_live_paths(network, demands, candidates, capacity_gbps, arc_cost)
    if previous is not None:
        retained = previous.problem.paths.select_paths(
            _select_policy_paths(previous, previous.flow_gbps, settings.standby_count)
        )
        paths = merge_paths(paths, regroup_paths(topology, retained, demands, capacity_gbps)).paths
    zeros = np.zeros(topology.arc_count)
    problem = FlowProblem(
        paths,
        paths.sum_along_paths(arc_cost),
        *build_hedged_utility(demands.rate_gbps, estimate.log_deviation * settings.is_hedged),
        limit_gbps=share * capacity_gbps,
        curvature=zeros if curvature is None else curvature,
        background_gbps=zeros if background_gbps is None else background_gbps,
        split_penalty=settings.churn_penalty,
    )
    solution, iteration_count = _solve_with_new_paths(
        network, demands, problem, arc_cost, previous, settings
    )
    flow_gbps = _serve_starved_demands(solution, PROTECTED_FRACTION * demands.rate_gbps)
    is_selected = _select_policy_paths(solution, flow_gbps, settings.standby_count)
    paths, flow_gbps = solution.problem.paths.select_paths(is_selected), flow_gbps[is_selected]
    routings = build_routings(sites, demands, paths, flow_gbps, capacity_gbps, share)
    verify_routings(network, routings, capacity_gbps, share)
    diagnostics = {
        "estimated_gbps": float(demands.rate_gbps.sum()),
        "planned_gbps": float(np.minimum(paths.sum_by_demand(flow_gbps), demands.rate_gbps).sum()),
        "path_count": float(paths.path_count),
        "slice_gap": solution.gap,
        "slice_iteration_count": float(iteration_count),
    }
    return SliceRouting(routings, diagnostics, solution)


def collect_live_paths(
    network: Network,
    demands: Demands,
    candidates: PathSet,
    capacity_gbps: FloatArray,
    arc_cost: FloatArray,
) -> PathSet:
    """Return each demand's cheapest live path, followed by its other live candidates."""
    arc_weight = np.where(capacity_gbps > 0, arc_cost, np.inf)
    shortest = find_shortest_paths(
        network.topology, arc_weight, demands.source, demands.target, network.max_segment_depth
    )
    live_candidates = regroup_paths(network.topology, candidates, demands, capacity_gbps)
    return merge_paths(shortest, live_candidates).paths


def _solve_with_new_paths(
    network: Network,
    demands: Demands,
    problem: FlowProblem,
    arc_cost: FloatArray,
    previous: FlowSolution | None,
    settings: PlannerSettings,
) -> tuple[FlowSolution, int]:
    """Alternate solves and column generation. Return the solution and the total of iterations."""
    solver_settings = SolverSettings(settings.gap_tolerance, settings.max_iterations)
    solution = solve_flows(_set_anchor(problem, previous), previous, solver_settings)
    iteration_count = solution.iteration_count
    for _ in range(settings.cold_path_rounds if previous is None else settings.path_rounds):
        paths = add_priced_paths(
            network.topology,
            problem.paths,
            np.where(problem.limit_gbps > 0, solution.price + arc_cost, np.inf),
            demands.source,
            demands.target,
            network.max_segment_depth,
            _MIN_PATH_GAIN,
        ).paths
        problem = replace(problem, paths=paths, path_cost=paths.sum_along_paths(arc_cost))
        solution = solve_flows(
            _set_anchor(problem, previous or solution), solution, solver_settings
        )
        iteration_count += solution.iteration_count
    return solution, iteration_count


def _set_anchor(problem: FlowProblem, reference: FlowSolution | None) -> FlowProblem:
    """Centre the split term on the fraction of its demand that each path has in ``reference``."""
    if reference is None:
        return problem
    reference_paths = reference.problem.paths
    fraction = reference.flow_gbps / reference.problem.demand_gbps[reference_paths.path_demand]
    anchor = take_matches(fraction, match_paths(problem.paths, reference_paths), 0.0)
    return replace(problem, anchor_gbps=anchor * problem.demand_gbps[problem.paths.path_demand])


def _serve_starved_demands(solution: FlowSolution, minimum_gbps: FloatArray) -> FloatArray:
    """Return flows in which every demand that has a path with a budget has a positive rate.

    The steep first tier makes starvation rare, but no finite slope excludes it.
    """
    paths, limit_gbps = solution.problem.paths, solution.problem.limit_gbps
    missing_gbps = minimum_gbps - paths.sum_by_demand(solution.flow_gbps)
    added_gbps = fill_flows(paths, np.zeros(paths.path_count), missing_gbps, limit_gbps, 1)
    return shrink_flows(paths, solution.flow_gbps + added_gbps, limit_gbps)


def _select_policy_paths(
    solution: FlowSolution, flow_gbps: FloatArray, standby_count: int
) -> BoolArray:
    """Select each demand's paths with the most flow, and then its cheapest idle paths."""
    paths = solution.problem.paths
    path_weight = solution.problem.path_cost + paths.sum_along_paths(solution.price)
    rank = _rank_paths(paths, np.where(flow_gbps > 0, -flow_gbps, path_weight))
    active_count = paths.sum_by_demand((flow_gbps > 0).astype(np.float64))
    path_count = np.minimum(active_count + standby_count, MAX_PATHS_PER_POLICY)
    is_selected: BoolArray = rank < path_count[paths.path_demand]
    return is_selected


def _rank_paths(paths: PathSet, sort_key: FloatArray) -> IntArray:
    """Return each path's index among its demand's paths in ascending order of ``sort_key``."""
    rank = np.empty(paths.path_count, np.int64)
    rank[np.lexsort((sort_key, paths.path_demand))] = np.arange(paths.path_count)
    return rank - paths.demand_offset[paths.path_demand]
