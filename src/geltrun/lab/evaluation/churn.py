"""How much traffic changes its path."""

from collections.abc import Sequence

import numpy as np

from geltrun.model.arrays import FloatArray, IntArray
from geltrun.model.packing import EPSILON_GBPS
from geltrun.model.plan import PolicyTable
from geltrun.model.traffic import Demands
from geltrun.solver.compilation import compile_in_place, compile_kernel
from geltrun.solver.paths import match_paths


class ChurnMeter:
    """Sums the fraction of ``demands`` that leaves its path at each change of ``tables``."""

    def __init__(self, tables: Sequence[PolicyTable], demands: Demands) -> None:
        self._tables = list(tables)
        total_gbps = max(float(demands.rate_gbps.sum()), EPSILON_GBPS)
        self._offered_fraction = demands.to_dense(len(tables)) / total_gbps
        self.churn = 0.0

    def set_table(self, site: int, table: PolicyTable) -> None:
        previous, self._tables[site] = self._tables[site], table
        match: IntArray = np.arange(table.paths.path_count)
        if table.paths is not previous.paths:
            match = match_paths(previous.paths, table.paths)
        self.churn += _sum_moved_traffic(
            _compute_splits(previous.paths.path_demand, previous.weight, len(previous.endpoint)),
            _compute_splits(table.paths.path_demand, table.weight, len(table.endpoint)),
            match,
            previous.paths.path_demand,
            previous.select_rates(self._offered_fraction[site]),
        )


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
