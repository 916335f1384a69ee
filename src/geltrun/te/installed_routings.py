"""Predict how the headends apply their routings to other rates and budgets, without a solve.

A headend uses its planned splits first, then spare allowance on the same paths, and then its other
paths. That is a cheap approximation of ``router.headend``.
"""

from collections.abc import Mapping

import numpy as np

from geltrun.model.arrays import (
    FloatArray,
    IntArray,
    build_offsets,
    compute_row_lengths,
    expand_offsets,
)
from geltrun.model.classes import TrafficClass
from geltrun.model.packing import compute_spare, fill_flows, shrink_flows
from geltrun.model.plan import Routing
from geltrun.solver.compiled_paths import CompiledPathSet
from geltrun.te.entries import list_entries

_FILL_ROUNDS = 2


class InstalledRoutings:
    """All headends' policies as one set of paths.

    ``rate_gbps`` is ``[policy]``, and ``capacity_gbps`` is ``[arc]`` or ``[headend, arc]``.
    """

    def __init__(self, routings: Mapping[int, Routing], arc_count: int) -> None:
        self._tables = {router: routing.policies for router, routing in routings.items()}
        tables = self._tables.values()
        self.paths = paths = CompiledPathSet(
            _concatenate_offsets([table.paths.demand_offset for table in tables]),
            _concatenate_offsets([table.paths.path_offset for table in tables]),
            np.concatenate([table.paths.arc for table in tables]),
        )
        policy_count = np.array([len(table.endpoint) for table in tables])
        self._entry_paths, offset, arc = list_entries(paths, build_offsets(policy_count), arc_count)
        self._entry_key = expand_offsets(offset) * arc_count + arc
        self.fraction = np.array([each.allowance.to_dense(arc_count) for each in routings.values()])
        weight = np.concatenate([table.weight for table in tables], dtype=float)
        self._split = weight / np.maximum(paths.sum_by_demand(weight), 1).take(paths.path_demand)
        policy_class = np.concatenate([table.policy_class for table in tables])
        self.is_interactive = policy_class == TrafficClass.INTERACTIVE
        self.policy_headend = np.repeat(list(routings), policy_count)

    def select_rates(self, matrix_gbps: FloatArray | Mapping[int, FloatArray]) -> FloatArray:
        """Return each policy's part of ``matrix_gbps[headend]``."""
        return np.concatenate(
            [table.select_rates(matrix_gbps[router]) for router, table in self._tables.items()]
        )

    def predict_flows(self, rate_gbps: FloatArray, capacity_gbps: FloatArray) -> FloatArray:
        """Return ``flow_gbps[path]``."""
        paths, budget_gbps = self._entry_paths, self._compute_budget(capacity_gbps)
        planned_gbps = rate_gbps.take(paths.path_demand) * self._split
        flow_gbps = shrink_flows(paths, planned_gbps, budget_gbps)
        flow_gbps = fill_flows(paths, flow_gbps, rate_gbps, budget_gbps, 1, self._split > 0)
        return fill_flows(paths, flow_gbps, rate_gbps, budget_gbps, _FILL_ROUNDS)

    def predict_loss(self, rate_gbps: FloatArray, capacity_gbps: FloatArray) -> FloatArray:
        """Return ``loss_gbps[policy]``, including interactive traffic off its planned paths."""
        paths, flow_gbps = self._entry_paths, self.predict_flows(rate_gbps, capacity_gbps)
        if self.is_interactive.any():
            planned_gbps = (rate_gbps * self.is_interactive).take(paths.path_demand) * self._split
            budget_gbps = self._compute_budget(capacity_gbps)
            flow_gbps -= planned_gbps - shrink_flows(paths, planned_gbps, budget_gbps)
        return np.maximum(rate_gbps - paths.sum_by_demand(flow_gbps), 0.0)

    def predict_spare(self, rate_gbps: FloatArray, capacity_gbps: FloatArray) -> FloatArray:
        """Return ``spare_gbps[arc]``, the unused allowance of all headends together."""
        budget_gbps = (self.fraction * capacity_gbps).sum(axis=0)
        return compute_spare(self.paths, self.predict_flows(rate_gbps, capacity_gbps), budget_gbps)

    def _compute_budget(self, capacity_gbps: FloatArray) -> FloatArray:
        budget_gbps: FloatArray = (self.fraction * capacity_gbps).take(self._entry_key)
        return budget_gbps


def _concatenate_offsets(offsets: list[IntArray]) -> IntArray:
    return build_offsets(np.concatenate([compute_row_lengths(offset) for offset in offsets]))
