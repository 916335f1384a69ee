"""Route one slice's demands inside its budget, for the most expected delivered traffic."""

from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np

from geltrun.model.arrays import FloatArray, sum_by_index, take_matches
from geltrun.model.deployment import Network
from geltrun.model.packing import PROTECTED_FRACTION, compute_spare, fill_flows, shrink_flows
from geltrun.model.paths import PathSet
from geltrun.model.plan import Routing
from geltrun.model.traffic import DemandEstimate
from geltrun.solver.flows import solve_flows
from geltrun.solver.paths import match_paths, merge_paths
from geltrun.solver.problem import FlowProblem, FlowSolution, SolverSettings
from geltrun.te.allowances import build_routings
from geltrun.te.objective import (
    build_hedged_utility,
    compute_relative_latency,
)
from geltrun.te.pairs import complete_estimate
from geltrun.te.path_finder import PathFinder
from geltrun.te.plan_check import verify_routings
from geltrun.te.planner_settings import DEFAULT_PLANNER_SETTINGS, PlannerSettings

MAX_PATHS_PER_POLICY = 16
_MAX_BURST_PATHS = 12
# Of each demand. It is reserved first where a budget cannot carry the protected fraction.
_MIN_SERVED_FRACTION = 0.02
_REFILL_ROUNDS = 2
_NARROWNESS_COST = 0.05  # of an arc with the mean budget; steers standbys to wide arcs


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
    drained_sites: frozenset[int] = frozenset(),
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
    finder = PathFinder(network, demands, capacity_gbps, drained_sites)
    paths = finder.collect_paths(candidates, arc_cost)
    if previous is not None:
        used_paths = previous.problem.paths.select_paths(previous.flow_gbps > 0)
        paths = merge_paths(paths, finder.select_usable_paths(used_paths)).paths
    budget_gbps = share * capacity_gbps
    problem = FlowProblem(
        paths,
        paths.sum_along_paths(arc_cost),
        *build_hedged_utility(demands.rate_gbps, estimate.log_deviation * settings.is_hedged),
        budget_gbps,
        # The penalty spreads the spare budget over the arcs, where it absorbs bursts.
        settings.budget_penalty / np.where(budget_gbps > 0, budget_gbps, np.inf),
        np.zeros(len(budget_gbps)),
        settings.churn_penalty,
    )
    solution, iteration_count = _solve_with_new_paths(finder, problem, arc_cost, previous, settings)
    flow_gbps = solution.flow_gbps
    for fraction in PROTECTED_FRACTION, _MIN_SERVED_FRACTION:
        minimum_gbps = fraction * demands.rate_gbps
        flow_gbps = _serve_starved_demands(solution.problem, flow_gbps, minimum_gbps)
    paths, flow_gbps = _select_policy_paths(finder, solution, flow_gbps, arc_cost, settings)
    routings = build_routings(
        sites, estimate, paths, flow_gbps, capacity_gbps, share,
        arc_cost, solution.limit_price, settings.refinement_steps,
    )  # fmt: skip
    verify_routings(network, routings, capacity_gbps, share)
    diagnostics = {
        "estimated_gbps": float(demands.rate_gbps.sum()),
        "planned_gbps": float(np.minimum(paths.sum_by_demand(flow_gbps), demands.rate_gbps).sum()),
        "path_count": float(paths.path_count),
        "slice_gap": solution.gap,
        "slice_iteration_count": float(iteration_count),
    }
    return SliceRouting(routings, diagnostics, solution)


def _solve_with_new_paths(
    finder: PathFinder,
    problem: FlowProblem,
    arc_cost: FloatArray,
    previous: FlowSolution | None,
    settings: PlannerSettings,
) -> tuple[FlowSolution, int]:
    """Alternate solves and column generation. Return the solution and the total of iterations."""
    solver_settings = SolverSettings(settings.slice_gap_tolerance, settings.max_iterations)
    solution = solve_flows(_set_anchor(problem, previous), previous, solver_settings)
    iteration_count = solution.iteration_count
    for _ in range(settings.cold_path_rounds if previous is None else settings.path_rounds):
        arc_weight = np.where(problem.limit_gbps > 0, solution.price + arc_cost, np.inf)
        paths = finder.add_priced_paths(problem.paths, arc_weight)
        if previous is not None and paths.path_count == problem.paths.path_count:
            break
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


def _serve_starved_demands(
    problem: FlowProblem, flow_gbps: FloatArray, minimum_gbps: FloatArray
) -> FloatArray:
    """Give ``minimum_gbps[demand]`` priority, and spread a smaller budget over all its demands.

    The steep first tier makes starvation rare, but no finite slope excludes it.
    """
    paths, limit_gbps = problem.paths, problem.limit_gbps
    served_gbps = paths.sum_by_demand(flow_gbps)
    if np.all(served_gbps >= minimum_gbps):
        return flow_gbps
    kept_gbps = flow_gbps / np.maximum(served_gbps / minimum_gbps, 1.0)[paths.path_demand]
    missing_gbps = minimum_gbps - served_gbps
    added_gbps = fill_flows(paths, np.zeros(paths.path_count), missing_gbps, limit_gbps, 1)
    reserved_gbps = shrink_flows(paths, kept_gbps + added_gbps, limit_gbps)
    reserved_gbps = fill_flows(paths, reserved_gbps, minimum_gbps, limit_gbps, _REFILL_ROUNDS)
    spare_gbps = compute_spare(paths, reserved_gbps, limit_gbps)
    return reserved_gbps + shrink_flows(paths, flow_gbps - kept_gbps, spare_gbps)


def _select_policy_paths(
    finder: PathFinder,
    solution: FlowSolution,
    flow_gbps: FloatArray,
    arc_cost: FloatArray,
    settings: PlannerSettings,
) -> tuple[PathSet, FloatArray]:
    """Return the paths with flow, the cheapest idle paths and the burst paths, and their flows."""
    paths, budget_gbps = solution.problem.paths, solution.problem.limit_gbps
    with np.errstate(divide="ignore"):
        narrowness = np.sqrt((budget_gbps.sum() / max(len(budget_gbps), 1) or 1.0) / budget_gbps)
    arc_weight = solution.price + arc_cost + _NARROWNESS_COST * narrowness
    idle_rank = paths.rank_paths(np.where(flow_gbps > 0, np.inf, paths.sum_along_paths(arc_weight)))
    is_selected = (flow_gbps > 0) | (idle_rank < settings.standby_count)

    # A burst is limited by the cut around its target, so each burst path has another last hop.
    # Large pairs lose the most to bursts and get the most paths.
    rate_gbps = finder.demands.rate_gbps
    relative_rate = rate_gbps * len(rate_gbps) / rate_gbps.sum()
    count = np.minimum(settings.burst_path_count * np.sqrt(relative_rate), _MAX_BURST_PATHS)
    burst_paths = finder.find_last_hop_paths(arc_weight, budget_gbps, count.astype(np.int32))
    paths, index, _ = merge_paths(paths.select_paths(is_selected), burst_paths)
    flow_gbps = sum_by_index(index, flow_gbps[is_selected], paths.path_count)
    is_selected = paths.rank_paths(-flow_gbps) < MAX_PATHS_PER_POLICY
    return paths.select_paths(is_selected), flow_gbps[is_selected]
