"""Route one slice's demands inside its budget, for the most expected delivered traffic."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.deployment import Network, PlanningModel
from geltrun.model.path_constraints import PathConstraints
from geltrun.model.plan import NO_ALLOWANCE, NO_POLICIES, Routing
from geltrun.model.traffic import DemandEstimate
from geltrun.solver.problem import SolverStatus
from geltrun.te.allocation import allocate_flows
from geltrun.te.allowances import build_routings
from geltrun.te.anchor import predict_anchor
from geltrun.te.ceiling import compute_planned_ceiling
from geltrun.te.objective import compute_slice_curvature
from geltrun.te.pairs import SliceTraffic, complete_estimate
from geltrun.te.path_finder import PathFinder
from geltrun.te.plan_check import verify_drains, verify_routings
from geltrun.te.planner_settings import DEFAULT_PLANNER_SETTINGS, PlannerSettings
from geltrun.te.policy_paths import PolicyPaths, select_policy_paths


class HeadendState(NamedTuple):
    """What a headend's next plan needs of its last one."""

    routing: Routing
    active_gbps: FloatArray  # its part of ``SliceTraffic.active_gbps``
    peak_gbps: FloatArray  # likewise


@dataclass(frozen=True, eq=False)
class SliceRouting:
    routings: dict[int, Routing]  # by router
    diagnostics: dict[str, float]
    selection: PolicyPaths | None = None  # has the arc prices; the next call's ``previous``
    headends: dict[int, HeadendState] = field(default_factory=dict)  # by router


def route_slice(
    network: Network,
    estimate: DemandEstimate,
    model: PlanningModel,
    capacity_gbps: FloatArray,
    share: FloatArray,
    routers: Sequence[int],
    *,
    constraints: PathConstraints | None = None,
    previous: PolicyPaths | None = None,
    headends: Mapping[int, HeadendState] | None = None,
    expected_share: FloatArray | None = None,
    settings: PlannerSettings = DEFAULT_PLANNER_SETTINGS,
) -> SliceRouting:
    """Return verified routings of ``routers``, with a policy per reachable endpoint and class.

    ``estimate`` may cover any pairs. The allowances divide ``share`` in the proportions that are
    best at ``expected_share``, which by default is ``share``.
    """
    old = previous.allocation if previous else None
    states, routers = dict(headends or {}), sorted(routers)
    if new_routers := [router for router in routers if router not in states]:
        forecast = complete_estimate(model.build_estimate(), new_routers, network)
        for router, pairs in _find_router_pairs(forecast, new_routers).items():
            row_gbps = forecast.active_gbps[pairs]
            states[router] = HeadendState(Routing(NO_POLICIES, NO_ALLOWANCE), row_gbps, row_gbps)
    active_gbps = np.concatenate([[], *(states[router].active_gbps for router in routers)])
    peak_gbps = np.concatenate([[], *(states[router].peak_gbps for router in routers)])
    traffic, anchor = complete_estimate(estimate, routers, network, active_gbps, peak_gbps), None
    constraints = constraints or network.build_path_constraints()
    finder = PathFinder(network, traffic.demands, capacity_gbps, constraints)
    planned_share = share if expected_share is None else expected_share
    start = old.get_start_flows() if old else None
    ceiling = compute_planned_ceiling(
        finder, planned_share * capacity_gbps, start, traffic.class_gbps
    )
    hard_budget_gbps = network.arc_ceilings.hard * planned_share * capacity_gbps
    finder = replace(finder, capacity_gbps=(capacity_gbps := ceiling * capacity_gbps))
    if new_routers != routers:
        anchor = predict_anchor({s: states[s].routing for s in routers}, traffic, finder)
    budget_gbps = planned_share * capacity_gbps
    curvature = compute_slice_curvature(budget_gbps, model.is_regularized, settings)
    allocation = allocate_flows(finder, traffic, budget_gbps, curvature, old, settings, anchor)
    selection = select_policy_paths(allocation, hard_budget_gbps, previous, settings)
    routings = build_routings(routers, traffic, selection, capacity_gbps, share, settings)
    verify_routings(network, routings, capacity_gbps, share)
    for router, routing in routings.items():
        verify_drains(network.topology, constraints, capacity_gbps > 0, router, routing.policies)
    rate_gbps, solutions = traffic.demands.rate_gbps, allocation.solutions
    diagnostics = {
        "estimated_gbps": rate_gbps.sum(),
        "planned_gbps": (1 - allocation.unserved_fraction) * rate_gbps.sum(),
        "path_count": selection.paths.path_count,
        "slice_gap": max(solution.gap for solution in solutions),
        "slice_iteration_count": sum(solution.iteration_count for solution in solutions),
        "is_converged": all(solution.status is SolverStatus.SOLVED for solution in solutions),
    }
    states = {
        router: HeadendState(routings[router], traffic.active_gbps[pairs], traffic.peak_gbps[pairs])
        for router, pairs in _find_router_pairs(traffic, routers).items()
    }
    return SliceRouting(
        routings, {name: float(value) for name, value in diagnostics.items()}, selection, states
    )


def _find_router_pairs(traffic: SliceTraffic, routers: Sequence[int]) -> dict[int, slice]:
    """``routers`` are the sources of ``traffic``, in ascending order."""
    offset = np.searchsorted(traffic.demands.source, routers).tolist()
    bounds = pairwise([*offset, len(traffic.demands.source)])
    return {router: slice(*bound) for router, bound in zip(routers, bounds, strict=True)}
