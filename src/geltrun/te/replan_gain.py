"""Estimate how much more traffic a new plan would admit than the installed one, without a solve.

The installed routings are applied to the latest rates and budgets roughly as the headends apply
them: by the planned splits first, and then on any of a policy's paths that has spare allowance.
"""

from collections.abc import Mapping

import numpy as np

from geltrun.model.arrays import FloatArray, build_offsets, compact_indexes
from geltrun.model.classes import TrafficClass
from geltrun.model.packing import EPSILON_GBPS, fill_flows, shrink_flows
from geltrun.model.plan import Routing
from geltrun.solver.compiled_paths import CompiledPathSet

_FILL_ROUNDS = 2
_NOISE_FRACTION = 0.12  # a smaller change of one policy's estimated rate is ignored
_BUDGET_VALUE = 0.03  # the Gbps of unserved traffic that one more Gbps of an arc's budget admits
_MIN_SERVED_FRACTION = 0.1


class InstalledRoutings:
    """All headends' policies as one set of paths. Each (headend, arc) is a separate *entry*."""

    def __init__(
        self, routings: Mapping[int, Routing], matrix_gbps: FloatArray, capacity_gbps: FloatArray
    ) -> None:
        """``routings`` were planned for ``matrix_gbps[source]`` and ``capacity_gbps[arc]``."""
        self._tables = {site: routing.policies for site, routing in routings.items()}
        tables, arc_count = self._tables.values(), len(capacity_gbps)
        entry_key, hop_entry = compact_indexes(
            np.concatenate([table.paths.arc + row * arc_count for row, table in enumerate(tables)])
        )
        self._paths = CompiledPathSet(
            build_offsets(np.concatenate([np.diff(table.paths.demand_offset) for table in tables])),
            build_offsets(np.concatenate([np.diff(table.paths.path_offset) for table in tables])),
            hop_entry.astype(np.int32),
        )
        fraction = np.array([each.allowance.to_dense(arc_count) for each in routings.values()])
        self._entry_arc, self._entry_fraction = entry_key % arc_count, fraction.take(entry_key)
        self._split = np.concatenate([table.compute_splits() for table in tables])
        policy_class = np.concatenate([table.policy_class for table in tables])
        self._is_interactive = policy_class == TrafficClass.INTERACTIVE
        self._rate_gbps = self._select_rates(matrix_gbps)
        self._loss_gbps = self._predict_loss(self._rate_gbps, capacity_gbps)

    def estimate_gain(
        self, matrix_gbps: FloatArray, capacity_gbps: FloatArray, added_budget_gbps: float
    ) -> float:
        """Return the gain of a replan, as a fraction of the slice's traffic.

        It is at most the predicted loss. A loss that the plan already had counts only as far as the
        inputs have changed since. If any policy would begin to starve, the gain is 1.
        """
        rate_gbps = self._select_rates(matrix_gbps)
        total_gbps = rate_gbps.sum() + EPSILON_GBPS
        is_steady = np.abs(rate_gbps - self._rate_gbps) <= _NOISE_FRACTION * self._rate_gbps
        trend = (rate_gbps @ is_steady) / (self._rate_gbps @ is_steady + EPSILON_GBPS)
        rate_gbps = np.where(is_steady, trend * self._rate_gbps, rate_gbps)
        loss_gbps = self._predict_loss(rate_gbps, capacity_gbps)
        planned_fraction = 1 - self._loss_gbps / (self._rate_gbps + EPSILON_GBPS)
        min_served_gbps = np.minimum(planned_fraction / 2, _MIN_SERVED_FRACTION) * rate_gbps
        if np.any(rate_gbps - loss_gbps < min_served_gbps):
            return 1.0
        change_gbps = np.abs(loss_gbps - self._loss_gbps).sum() + _BUDGET_VALUE * added_budget_gbps
        return float(min(loss_gbps.sum(), change_gbps) / total_gbps)

    def _select_rates(self, matrix_gbps: FloatArray) -> FloatArray:
        return np.concatenate(
            [table.select_rates(matrix_gbps[site]) for site, table in self._tables.items()]
        )

    def _predict_loss(self, rate_gbps: FloatArray, capacity_gbps: FloatArray) -> FloatArray:
        """Return it by policy. Interactive traffic that leaves its planned paths counts as lost."""
        paths, budget_gbps = self._paths, self._entry_fraction * capacity_gbps.take(self._entry_arc)
        planned_gbps = rate_gbps.take(paths.path_demand) * self._split
        flow_gbps = shrink_flows(paths, planned_gbps, budget_gbps)
        flow_gbps = fill_flows(paths, flow_gbps, rate_gbps, budget_gbps, _FILL_ROUNDS)
        if self._is_interactive.any():
            planned_gbps *= self._is_interactive.take(paths.path_demand)
            flow_gbps -= planned_gbps - shrink_flows(paths, planned_gbps, budget_gbps)
        return np.maximum(rate_gbps - paths.sum_by_demand(flow_gbps), 0.0)
