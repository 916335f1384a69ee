"""Reserve spare budget for the traffic that a router takes over when a sibling leaves service.

Every router needs its reserve beforehand, since no controller may be there to move allowance. The
reserve is a second flow problem, on the policies' paths and inside the budget that the planned
flows and a margin for their errors leave. See journal/room-for-siblings.md.
"""

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.packing import EPSILON_GBPS, compute_spare, shrink_flows
from geltrun.solver.flows import solve_flows
from geltrun.solver.problem import FlowProblem, SolverSettings
from geltrun.te.planner_settings import PlannerSettings
from geltrun.te.policy_paths import PolicyPaths

# Eight sweeps come within 1% of the most that any paths could reserve.
_SOLVER_SETTINGS = SolverSettings(gap_tolerance=0.1, max_iterations=8)
_SPREAD_PRICE = 0.03  # of an arc whose spare budget is all reserved


def compute_sibling_reserve(selection: PolicyPaths, settings: PlannerSettings) -> FloatArray:
    """Return ``reserve_gbps[path]``. Together with the planned flows it fits the budget."""
    paths, allocation = selection.paths, selection.allocation
    request_gbps = settings.sibling_reserve_factor * allocation.traffic.sibling_gbps
    if not request_gbps.any():
        return np.zeros(paths.path_count)
    flow_gbps = selection.class_flow_gbps.sum(axis=0)
    budget_gbps = allocation.budget_gbps
    spare_gbps = compute_spare(paths, (1 + settings.sibling_margin) * flow_gbps, budget_gbps)
    # A router that is out of service attracts no traffic, so its siblings' errors come first.
    margin_gbps = flow_gbps * allocation.traffic.has_idle_sibling.take(paths.path_demand)
    if margin_gbps.any():
        margin_gbps = shrink_flows(paths, settings.idle_sibling_margin * margin_gbps, spare_gbps)
        spare_gbps = compute_spare(paths, margin_gbps, spare_gbps)
    problem = FlowProblem(
        paths,
        paths.sum_along_paths(selection.arc_cost),
        request_gbps[:, None],
        np.ones(1),
        spare_gbps,
        _SPREAD_PRICE / (spare_gbps + EPSILON_GBPS) * (spare_gbps > 0),
    )
    reserve_gbps: FloatArray = margin_gbps + solve_flows(problem, None, _SOLVER_SETTINGS).flow_gbps
    return reserve_gbps
