"""How much traffic changes its path."""

from collections.abc import Sequence

import numpy as np

from geltrun.lab.evaluation.changes import TableChange
from geltrun.model.arrays import FloatArray, IntArray
from geltrun.model.packing import EPSILON_GBPS
from geltrun.model.plan import PolicyTable
from geltrun.model.traffic import Demands
from geltrun.solver.compilation import compile_in_place, compile_kernel
from geltrun.solver.compiled_paths import compile_paths
from geltrun.solver.paths import match_paths


def compute_churn(
    tables: Sequence[PolicyTable], changes: Sequence[TableChange], demands: Demands
) -> float:
    """Return the fraction of ``demands`` that leaves its path, summed over ``changes``."""
    offered_gbps, moved_gbps = demands.to_dense(len(tables)), 0.0
    states = [(table, compile_paths(table.paths)) for table in tables]
    for _, site, _, table in changes:
        previous, previous_paths = states[site]
        match: IntArray
        if table.paths is previous.paths:
            paths, match = previous_paths, np.arange(previous_paths.path_count)
        else:
            paths = compile_paths(table.paths)
            match = match_paths(previous_paths, paths)
        states[site] = table, paths
        moved_gbps += _sum_moved_traffic(
            _compute_splits(previous_paths.path_demand, previous.weight, len(previous.endpoint)),
            _compute_splits(paths.path_demand, table.weight, len(table.endpoint)),
            match,
            previous_paths.path_demand,
            previous.select_rates(offered_gbps[site]),
        )
    return moved_gbps / max(float(demands.rate_gbps.sum()), EPSILON_GBPS)


@compile_kernel
def _compute_splits(path_policy: IntArray, weight: IntArray, policy_count: int) -> FloatArray:
    """``PolicyTable.compute_splits`` without the overhead of its five array operations."""
    total_weight, split = np.zeros(policy_count), np.empty(len(weight))
    for path in range(len(weight)):
        total_weight[np.uint32(path_policy[path])] += weight[path]
    for path in range(len(weight)):
        split[path] = weight[path] / max(total_weight[np.uint32(path_policy[path])], 1.0)
    return split


@compile_in_place
def _sum_moved_traffic(
    old_split: FloatArray,
    new_split: FloatArray,
    match: IntArray,
    path_policy: IntArray,
    offered_gbps: FloatArray,
) -> float:
    """``match[old path]`` is its index among the new paths, or -1."""
    moved_gbps = 0.0
    for path in range(len(old_split)):
        kept = new_split[match[path]] if match[path] >= 0 else 0.0
        moved_gbps += max(old_split[path] - kept, 0.0) * offered_gbps[np.uint32(path_policy[path])]
    return moved_gbps
