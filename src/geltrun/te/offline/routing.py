"""Route an exact matrix inside given limits with the controllers' objective.

It maximizes carried traffic in order of class, protects the first part of each demand, and then
prefers low latency and low utilization.
"""

from dataclasses import replace

import numpy as np

from geltrun.model.arrays import FloatArray, select_rows
from geltrun.model.packing import fill_flows, limit_flows
from geltrun.model.paths import PathSet
from geltrun.model.traffic import Demands, match_pairs
from geltrun.solver.problem import SolverSettings
from geltrun.te.allocation import Allocation, allocate_flows
from geltrun.te.objective import compute_curvature, compute_slice_curvature
from geltrun.te.pairs import SliceTraffic
from geltrun.te.path_finder import PathFinder
from geltrun.te.planner_settings import PlannerSettings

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
MIN_SPLIT = 1e-4  # a smaller fraction of a demand's flow is a residual of the solver
ROUNDING_ERROR = 1e-9
FILL_ROUND_COUNT = 3


def route_demands(finder: PathFinder, previous: Allocation | None) -> Allocation:
    """Route ``finder.demands``, which may have classes, within ``finder.capacity_gbps``."""
    traffic, limit_gbps = _build_traffic(finder.demands), finder.capacity_gbps
    # Without a maximum, the penalty of a very small link would exceed the value of its traffic.
    curvature = np.minimum(
        compute_curvature(limit_gbps, limit_gbps > 0, EXACT_SETTINGS.link_penalty),
        compute_slice_curvature(limit_gbps, True, EXACT_SETTINGS),
    )
    finder = replace(finder, demands=traffic.demands)
    return allocate_flows(finder, traffic, limit_gbps, curvature, previous, EXACT_SETTINGS)


def round_flows(finder: PathFinder, allocation: Allocation) -> tuple[PathSet, FloatArray]:
    """Return the used paths of ``finder.demands`` and their flows, without the solver's residuals.

    The gap is an aggregate, so a demand can be short although its paths have spare capacity.
    """
    demands, paths = finder.demands, allocation.paths
    pair = match_pairs(demands.source, demands.target, demands.merge_classes())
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
    is_used = flow_gbps > ROUNDING_ERROR * paths.sum_by_demand(flow_gbps)[paths.path_demand]
    return paths.select_paths(is_used), flow_gbps[is_used]


def _build_traffic(demands: Demands) -> SliceTraffic:
    merged = demands.merge_classes()
    class_gbps = demands.split_by_class(merged) if demands.has_classes else merged.rate_gbps[None]
    return SliceTraffic(merged, class_gbps, np.zeros(len(merged.source)), merged.rate_gbps)
