"""Route one slice's demands inside its budget, for the most expected delivered traffic."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.deployment import Network, PlanningModel
from geltrun.model.plan import NO_ALLOWANCE, NO_POLICIES, Routing
from geltrun.model.traffic import DemandEstimate
from geltrun.solver.problem import SolverStatus
from geltrun.te.allocation import allocate_flows
from geltrun.te.allowances import build_routings
from geltrun.te.anchor import predict_anchor
from geltrun.te.objective import compute_slice_curvature
from geltrun.te.pairs import complete_estimate
from geltrun.te.path_finder import PathFinder
from geltrun.te.plan_check import verify_routings
from geltrun.te.planner_settings import DEFAULT_PLANNER_SETTINGS, PlannerSettings
from geltrun.te.policy_paths import PolicyPaths, select_policy_paths


class HeadendState(NamedTuple):
    """What a headend's next plan needs of its last one."""

    routing: Routing
    active_gbps: FloatArray  # its part of ``SliceTraffic.active_gbps``
    peak_gbps: FloatArray  # likewise


@dataclass(frozen=True, eq=False)
class SliceRouting:
    routings: dict[int, Routing]  # by site
    diagnostics: dict[str, float]
    selection: PolicyPaths | None = None  # has the arc prices; the next call's ``previous``
    headends: dict[int, HeadendState] = field(default_factory=dict)  # by site


def route_slice(
    network: Network,
    estimate: DemandEstimate,
    model: PlanningModel,
    capacity_gbps: FloatArray,
    share: FloatArray,
    sites: Sequence[int],
    *,
    drained_sites: frozenset[int] = frozenset(),
    previous: PolicyPaths | None = None,
    headends: Mapping[int, HeadendState] | None = None,
    expected_share: FloatArray | None = None,
    settings: PlannerSettings = DEFAULT_PLANNER_SETTINGS,
) -> SliceRouting:
    """Return verified routings of ``sites``, with a policy for every reachable endpoint and class.

    ``estimate`` may cover any pairs. The allowances divide ``share`` in the proportions that are
    best at ``expected_share``, which by default is ``share``.
    """
    old = previous.allocation if previous else None
    states, sites = dict(headends or {}), sorted(sites)
    if new_sites := [site for site in sites if site not in states]:
        forecast_gbps = complete_estimate(model.build_estimate(), new_sites, network).active_gbps
        for site, row_gbps in zip(new_sites, np.split(forecast_gbps, len(new_sites)), strict=True):
            states[site] = HeadendState(Routing(NO_POLICIES, NO_ALLOWANCE), row_gbps, row_gbps)
    active_gbps = np.ravel([states[site].active_gbps for site in sites])
    peak_gbps = np.ravel([states[site].peak_gbps for site in sites])
    traffic, anchor = complete_estimate(estimate, sites, network, active_gbps, peak_gbps), None
    if new_sites != sites:
        anchor = predict_anchor({s: states[s].routing for s in sites}, traffic, capacity_gbps)
    finder = PathFinder(network, traffic.demands, capacity_gbps, drained_sites)
    budget_gbps = (share if expected_share is None else expected_share) * capacity_gbps
    curvature = compute_slice_curvature(budget_gbps, model.is_regularized, settings)
    allocation = allocate_flows(finder, traffic, budget_gbps, curvature, old, settings, anchor)
    selection = select_policy_paths(allocation, previous, settings)
    routings = build_routings(sites, traffic, selection, capacity_gbps, share, settings)
    verify_routings(network, routings, capacity_gbps, share)
    rate_gbps, solutions = traffic.demands.rate_gbps, allocation.solutions
    diagnostics = {
        "estimated_gbps": rate_gbps.sum(),
        "planned_gbps": (1 - allocation.unserved_fraction) * rate_gbps.sum(),
        "path_count": selection.paths.path_count,
        "slice_gap": max(solution.gap for solution in solutions),
        "slice_iteration_count": sum(solution.iteration_count for solution in solutions),
        "is_converged": all(solution.status is SolverStatus.SOLVED for solution in solutions),
    }
    shape = 2, len(sites), network.topology.site_count - 1
    rows = np.reshape([traffic.active_gbps, traffic.peak_gbps], shape)
    states = {
        site: HeadendState(routings[site], *rows[:, row]) for row, site in enumerate(routings)
    }
    return SliceRouting(
        routings, {name: float(value) for name, value in diagnostics.items()}, selection, states
    )
