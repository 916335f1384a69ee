"""The one limit on what priorities may cost, for controllers, ``plan`` and the commands' guard.

The *maximum* is the routing that keeps only the order of the classes. Protected parts, the latency
bound, headroom and the planner's costs may together lose ``max_throughput_cost`` of its traffic.
Floors may raise that loss to ``max_floor_cost``. Carried traffic is concave in the flows, so a
convex combination with the maximum loses at most its part. See journal/one-limit-on-priorities.md.
"""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.packing import (
    compute_floor,
    compute_spare,
    compute_width,
    serve_floors,
    shrink_flows,
)
from geltrun.model.paths import PathSet
from geltrun.solver.compiled_paths import merge_flows
from geltrun.te.planner_settings import PlannerSettings

ClassFlows = tuple[PathSet, FloatArray]  # the flows are [class, path]; one row without classes


@dataclass(frozen=True)
class CostLimit:
    """Each method returns the Gbps that a slice must carry, given those of its maximum."""

    offered_gbps: float  # of the pairs that have a path
    has_classes: bool
    settings: PlannerSettings

    def compute_min_carried(self, max_gbps: float = np.inf) -> float:
        """Without ``max_gbps`` the result is sufficient for any maximum."""
        cost = self.settings.max_throughput_cost
        accepted_loss = self.settings.accepted_class_loss if self.has_classes else cost
        return min((1 - accepted_loss) * self.offered_gbps, (1 - cost) * max_gbps)

    def compute_min_carried_with_floors(self, max_gbps: float) -> float:
        return (1 - self.settings.max_floor_cost) * max_gbps


def limit_priority_cost(
    flows: ClassFlows,
    find_maximum: Callable[[], ClassFlows],
    class_gbps: FloatArray,
    budget_gbps: FloatArray,
    settings: PlannerSettings,
) -> ClassFlows:
    """Move ``flows`` toward the maximum, until their loss is within the limit.

    ``find_maximum`` may return ``flows`` itself if it has proved that they are within it.
    """
    offered_gbps = float(class_gbps.sum(axis=0) @ (np.diff(flows[0].demand_offset) > 0))
    limit = CostLimit(offered_gbps, len(class_gbps) > 1, settings)
    if compute_carried(*flows, class_gbps).sum() >= limit.compute_min_carried():
        return flows
    if (maximum := find_maximum()) is flows:
        return flows
    paths, rows = merge_flows(*((paths, row) for paths, rows in (flows, maximum) for row in rows))
    flow_gbps, max_flow_gbps = np.reshape(rows, (2, len(class_gbps), -1))
    max_gbps = float(compute_carried(paths, max_flow_gbps, class_gbps).sum())

    def raise_carried(flow_gbps: FloatArray, min_gbps: float) -> FloatArray:
        carried_gbps = compute_carried(paths, flow_gbps, class_gbps).sum()
        if carried_gbps >= min_gbps:
            return flow_gbps
        kept_fraction = float((max_gbps - min_gbps) / (max_gbps - carried_gbps))
        moved_gbps: FloatArray = max_flow_gbps + kept_fraction * (flow_gbps - max_flow_gbps)
        return moved_gbps

    moved_gbps = raise_carried(flow_gbps, limit.compute_min_carried(max_gbps))
    if moved_gbps is flow_gbps:
        return paths, flow_gbps
    moved_gbps = _serve_class_floors(paths, moved_gbps, class_gbps, budget_gbps)
    return paths, raise_carried(moved_gbps, limit.compute_min_carried_with_floors(max_gbps))


def compute_carried(paths: PathSet, flow_gbps: FloatArray, class_gbps: FloatArray) -> FloatArray:
    """Return the Gbps of each class that ``flow_gbps[class, path]`` carries."""
    served_gbps = [paths.sum_by_demand(row) for row in flow_gbps]
    carried_gbps: FloatArray = np.minimum(served_gbps, class_gbps).sum(axis=1)
    return carried_gbps


def _serve_class_floors(
    paths: PathSet, flow_gbps: FloatArray, class_gbps: FloatArray, budget_gbps: FloatArray
) -> FloatArray:
    """Serve the floors of the first row, and then those of the others in the remaining budget."""
    results = []
    for rows in filter(len, np.split(np.arange(len(class_gbps)), [1])):
        stacked = paths.select_demands(np.tile(np.arange(paths.demand_count), len(rows)))
        floor_gbps = compute_floor(class_gbps[rows].ravel(), compute_width(stacked, budget_gbps))
        stacked_gbps = shrink_flows(stacked, flow_gbps[rows].ravel(), budget_gbps)
        results.append(serve_floors(stacked, stacked_gbps, floor_gbps, budget_gbps))
        budget_gbps = compute_spare(stacked, results[-1], budget_gbps)
    return np.concatenate(results).reshape(flow_gbps.shape)
