"""Bound what the solves of single classes lose in a small slice, by one exact solve of all.

Those solves choose the detours of interactive traffic, and the pairs that lose it, without regard
to lower classes. The exact program keeps the order of classes and the floors, and nothing else.
"""

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.classes import CLASS_COUNT, TrafficClass
from geltrun.model.packing import compute_floor, compute_width, limit_flows
from geltrun.model.paths import PathSet
from geltrun.model.traffic import Demands
from geltrun.solver.compiled_paths import merge_flows
from geltrun.te.objective import compute_default_value
from geltrun.te.path_finder import PathFinder
from geltrun.te.planner_settings import PlannerSettings

MAX_PAIR_COUNT = 100  # HiGHS then needs about 0.1 s
_BOUND_COST = 0.2  # of a path above the latency bound; below the value of bulk traffic


def limit_class_cost(
    finder: PathFinder,
    class_gbps: FloatArray,
    budget_gbps: FloatArray,
    max_latency_ms: FloatArray,
    flows: tuple[PathSet, FloatArray],
    settings: PlannerSettings,
) -> tuple[PathSet, FloatArray]:
    """Move ``flow_gbps[class, path]`` toward the optimum, until its loss is within the limits."""

    def compute_carried(paths: PathSet, flow_gbps: FloatArray) -> float:
        return float(np.minimum([paths.sum_by_demand(row) for row in flow_gbps], class_gbps).sum())

    carried_gbps = compute_carried(*flows)
    missing_gbps = (1 - settings.max_bound_loss) * class_gbps.sum() - carried_gbps
    if missing_gbps <= 0 or class_gbps.shape[1] > MAX_PAIR_COUNT:
        return flows
    optimum = _solve_exactly(finder, class_gbps, budget_gbps, max_latency_ms, flows, settings)
    paths, merged_gbps = merge_flows(*((flows[0], row) for row in flows[1]), *optimum)
    old_gbps, new_gbps = np.reshape(merged_gbps, (2, CLASS_COUNT, -1))
    gain_gbps = compute_carried(paths, new_gbps) - carried_gbps
    missing_gbps = min(missing_gbps, gain_gbps - settings.max_throughput_cost * carried_gbps)
    if missing_gbps <= 0:
        return flows
    return paths, old_gbps + missing_gbps / gain_gbps * (new_gbps - old_gbps)


def _solve_exactly(
    finder: PathFinder,
    class_gbps: FloatArray,
    budget_gbps: FloatArray,
    max_latency_ms: FloatArray,
    flows: tuple[PathSet, FloatArray],
    settings: PlannerSettings,
) -> list[tuple[PathSet, FloatArray]]:
    """Return the paths and flows of each class. ``flows`` is the starting point."""
    # Loading HiGHS takes a second, and most controllers never need it.
    from geltrun.solver.refinement import RefinementProblem, refine_flows

    network, (paths, flow_gbps), rate_gbps = finder.network, flows, class_gbps.ravel()
    pair_class, pair = np.indices(class_gbps.shape).reshape(2, -1)
    is_open = paths.compute_path_minimum(budget_gbps) > 0
    paths, flow_gbps = paths.select_paths(is_open), flow_gbps[:, is_open]
    stacked = paths.select_demands(pair)
    floor_gbps = compute_floor(rate_gbps, compute_width(stacked, budget_gbps))
    # By class, the powers for the floor and for the rest. Bulk's floor precedes default's rest.
    value = compute_default_value(network, settings) ** np.array([[3.5, 3], [2, 1], [1.5, 0]])
    source, target = finder.demands.source[pair], finder.demands.target[pair]
    problem = RefinementProblem(
        network.topology,
        budget_gbps,
        Demands(source, target, rate_gbps, pair_class.astype(np.int8)),
        np.column_stack([floor_gbps, rate_gbps - floor_gbps]),
        value[pair_class],
        np.where(pair_class == TrafficClass.INTERACTIVE, max_latency_ms[pair], np.inf),
        _BOUND_COST,
        max_hops=network.max_segment_depth,
        drained_sites=finder.drained_sites,
    )
    start_gbps = [limit_flows(paths, *rows) for rows in zip(flow_gbps, class_gbps, strict=True)]
    stacked, stacked_gbps, *_ = refine_flows(problem, stacked, np.ravel(start_gbps), len(pair))
    return [
        (
            stacked.select_demands(np.flatnonzero(pair_class == each)),
            stacked_gbps[pair_class[stacked.path_demand] == each],
        )
        for each in TrafficClass
    ]
