"""Predict how the headends apply their routings to other rates and budgets, without a solve.

A headend uses its planned splits first, then spare allowance on the same paths, and then its other
paths. That is a cheap approximation of ``router.headend``. An *entry* is one arc of one headend's
allowance.
"""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import (
    FloatArray,
    IntArray,
    build_offsets,
    expand_offsets,
    sum_by_index,
)
from geltrun.model.classes import NO_CLASSES, TrafficClass, fill_classes
from geltrun.model.packing import EPSILON_GBPS, USABLE_FRACTION, compute_spare
from geltrun.model.plan import Routing
from geltrun.solver.compilation import compile_inline, compile_kernel
from geltrun.solver.compiled_paths import stack_paths

# The first round has the planned splits, and the second only the paths that have a weight.
_ROUND_COUNT = 4
_PLANNED_ROUND_COUNT = 2


class _Headends(NamedTuple):
    policy_offset: IntArray  # [headend + 1]
    entry_offset: IntArray  # [headend + 1]
    entry_arc: IntArray
    demand_offset: IntArray  # [policy + 1]
    path_offset: IntArray
    arc: IntArray
    weight: IntArray  # [path]


class InstalledRoutings:
    """All headends' policies as one set of paths.

    ``rate_gbps`` is ``[policy]``, and ``budget_gbps`` is ``[entry]``.
    """

    def __init__(self, routings: Mapping[int, Routing], arc_count: int) -> None:
        self._tables = {router: routing.policies for router, routing in routings.items()}
        self._arc_count = arc_count
        tables, allowances = self._tables.values(), [each.allowance for each in routings.values()]
        self.paths = paths = stack_paths(*(table.paths for table in tables))
        self.entry_arc = np.concatenate([each.arc for each in allowances], dtype=np.int32)
        self._fraction = np.concatenate([each.fraction for each in allowances])
        for arc in paths.arc, self.entry_arc:  # The kernel checks no index.
            if arc.view(np.uint32).max(initial=0) >= max(arc_count, 1):
                raise IndexError(f"a routing has an arc outside 0 to {arc_count - 1}")
        policy_count = np.array([len(table.endpoint) for table in tables])
        self._headends = _Headends(
            build_offsets(policy_count).view(np.uint32),
            build_offsets(np.array([len(each.arc) for each in allowances])).view(np.uint32),
            self.entry_arc.view(np.uint32),
            paths.demand_offset.view(np.uint32),
            paths.path_offset.view(np.uint32),
            paths.arc.view(np.uint32),
            np.concatenate([table.weight for table in tables], dtype=np.uint32),
        )
        self.policy_endpoint = np.concatenate([table.endpoint for table in tables])
        self.policy_class = fill_classes(NO_CLASSES, len(self.policy_endpoint))
        if any(table.has_classes for table in tables):
            self.policy_class = np.concatenate([table.policy_class for table in tables])
        self.is_interactive = self.policy_class == TrafficClass.INTERACTIVE
        self.policy_headend = np.repeat(list(routings), policy_count)

    def select_rates(self, matrix_gbps: FloatArray | Mapping[int, FloatArray]) -> FloatArray:
        """Return each policy's part of ``matrix_gbps[headend]``."""
        return np.concatenate(
            [table.select_rates(matrix_gbps[router]) for router, table in self._tables.items()]
        )

    def compute_budget(self, capacity_gbps: FloatArray) -> FloatArray:
        """``capacity_gbps`` is ``[arc]``, or ``[index of the headend, arc]``."""
        if capacity_gbps.ndim == 1:
            return self._fraction * capacity_gbps.take(self.entry_arc)
        row = expand_offsets(self._headends.entry_offset.view(np.int32))
        budget_gbps: FloatArray = self._fraction * capacity_gbps[row, self.entry_arc]
        return budget_gbps

    def sum_by_arc(self, budget_gbps: FloatArray) -> FloatArray:
        return sum_by_index(self.entry_arc, budget_gbps, self._arc_count)

    def predict_flows(
        self, rate_gbps: FloatArray, budget_gbps: FloatArray, round_count: int = _ROUND_COUNT
    ) -> FloatArray:
        """Return ``flow_gbps[path]``."""
        flow_gbps, rate_gbps = np.zeros(self.paths.path_count), rate_gbps.astype(float)
        spare_gbps, load_gbps = np.zeros((2, self._arc_count))
        _fill_allowances(
            self._headends, rate_gbps, budget_gbps, round_count, spare_gbps, load_gbps, flow_gbps
        )
        return flow_gbps

    def predict_loss(self, rate_gbps: FloatArray, budget_gbps: FloatArray) -> FloatArray:
        """Return ``loss_gbps[policy]``, including interactive traffic off its planned paths."""
        served_gbps = self.paths.sum_by_demand(self.predict_flows(rate_gbps, budget_gbps))
        if self.is_interactive.any():
            planned_gbps = rate_gbps * self.is_interactive
            planned_gbps *= self.paths.sum_by_demand(self._headends.weight.astype(float)) > 0
            fitted_gbps = self.predict_flows(planned_gbps, budget_gbps, 1)
            served_gbps -= planned_gbps - self.paths.sum_by_demand(fitted_gbps)
        return np.maximum(rate_gbps - served_gbps, 0.0)

    def predict_spare(self, rate_gbps: FloatArray, budget_gbps: FloatArray) -> FloatArray:
        """Return ``spare_gbps[arc]``, the unused allowance of all headends together."""
        flow_gbps = self.predict_flows(rate_gbps, budget_gbps)
        return compute_spare(self.paths, flow_gbps, self.sum_by_arc(budget_gbps))


@compile_inline
def _request_flows(
    headends: _Headends,
    policy: int,
    unserved_gbps: float,
    round_index: int,
    spare_gbps: FloatArray,
    request_path: IntArray,
    request_gbps: FloatArray,
    start: int,
) -> int:
    """Append the policy's requests at ``start``, and return their end."""
    end, total = start, 0.0
    for path in range(headends.demand_offset[policy], headends.demand_offset[policy + 1]):
        claim = float(headends.weight[path])
        if round_index >= _PLANNED_ROUND_COUNT or (round_index > 0 and claim > 0):
            claim = np.inf
            for hop in range(headends.path_offset[path], headends.path_offset[path + 1]):
                claim = min(claim, spare_gbps[headends.arc[hop]])
        request_path[np.uint64(end)], request_gbps[np.uint64(end)] = path, claim
        end, total = end + (claim > 0), total + claim
    factor = unserved_gbps / (total + EPSILON_GBPS)
    for index in range(start, end):
        request_gbps[np.uint64(index)] *= min(factor, 1.0) if round_index > 0 else factor
    return end


@compile_inline
def _add_requests(
    headends: _Headends, paths: IntArray, request_gbps: FloatArray, load_gbps: FloatArray
) -> None:
    for index, path in enumerate(paths):
        for hop in range(headends.path_offset[path], headends.path_offset[path + 1]):
            load_gbps[headends.arc[hop]] += request_gbps[index]


@compile_kernel
def _fill_allowances(
    headends: _Headends,
    rate_gbps: FloatArray,
    budget_gbps: FloatArray,
    round_count: int,
    spare_gbps: FloatArray,
    load_gbps: FloatArray,
    flow_gbps: FloatArray,
) -> None:
    """Each round is one of ``packing.fill_flows``, for only the policies that are unserved.

    The last three arrays are 0 on entry. ``rate_gbps`` becomes the unserved rate.
    """
    request_path = np.empty(len(flow_gbps) + 1, np.uint32)
    request_policy, request_gbps = np.empty_like(request_path), np.empty(len(request_path))
    min_gbps = (1 - USABLE_FRACTION) * rate_gbps
    for headend in range(len(headends.policy_offset) - 1):
        entries = range(headends.entry_offset[headend], headends.entry_offset[headend + 1])
        for entry in entries:
            spare_gbps[headends.entry_arc[entry]] = budget_gbps[entry]
        for round_index in range(round_count):
            count = 0
            for policy in range(
                headends.policy_offset[headend], headends.policy_offset[headend + 1]
            ):
                if rate_gbps[policy] > min_gbps[policy]:
                    start, count = count, _request_flows(
                        headends, policy, rate_gbps[policy], round_index,
                        spare_gbps, request_path, request_gbps, count,
                    )  # fmt: skip
                    request_policy[start:count] = policy
            paths = request_path[:count]
            _add_requests(headends, paths, request_gbps, load_gbps)
            for index, path in enumerate(paths):
                factor = 1.0
                for hop in range(headends.path_offset[path], headends.path_offset[path + 1]):
                    arc = headends.arc[hop]
                    factor = min(factor, spare_gbps[arc] / (load_gbps[arc] + EPSILON_GBPS))
                request_gbps[index] *= factor
            for index, path in enumerate(paths):
                flow_gbps[path] += request_gbps[index]
                rate_gbps[request_policy[index]] -= request_gbps[index]
                for hop in range(headends.path_offset[path], headends.path_offset[path + 1]):
                    arc = headends.arc[hop]
                    spare_gbps[arc] = max(spare_gbps[arc] - request_gbps[index], 0.0)
                    load_gbps[arc] = 0.0
        for entry in entries:
            spare_gbps[headends.entry_arc[entry]] = 0.0
