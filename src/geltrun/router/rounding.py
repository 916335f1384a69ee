"""Rounds fitted policies to the limits of a device, inside the same budget. No I/O.

With ``B`` buckets, a policy of limit ``L`` sends ``L * w / B`` on a path of weight ``w``. Its
fitted flows ``f`` are within the budget, so any ``L <= B * min(f / w)`` is too. The D'Hondt
apportionment maximizes that bound, which then loses under one bucket per path. The limits then grow
back into the spare budget, first up to the traffic, in order of class.

A limit on the number of paths can cost far more than a bucket. If it drops traffic, other policies
give up their headroom and lower classes their limits. The planned paths, and then the widest ones,
replace the heaviest if they admit more.
"""

from dataclasses import replace
from itertools import product
from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, compute_row_lengths, replace_values
from geltrun.model.classes import CLASS_LOSS_COSTS
from geltrun.model.device import DeviceLimits
from geltrun.model.packing import (
    EPSILON_GBPS,
    PAIR_FLOOR_FRACTION,
    USABLE_FRACTION,
    compute_growth,
    compute_spare,
)
from geltrun.model.paths import PathSet
from geltrun.model.plan import WEIGHT_TOTAL, PolicyTable, round_down

GROWTH_ROUNDS = 2
MIN_LOSS_FRACTION = 1e-5  # of a policy's traffic; less is an error of rounding


def round_policies(
    policies: PolicyTable,
    limits: DeviceLimits,
    local_paths: PathSet,
    budget_and_demand_gbps: tuple[FloatArray, FloatArray] | None = None,
    planned_split: FloatArray | None = None,
) -> PolicyTable:
    """``local_paths`` are those of ``policies``, with indexes into the budget as arcs.

    Without a budget the limits stay. The result is ``policies`` if the device can represent it.
    ``planned_split[path]`` is that of the table from which ``policies`` was fitted. With it, a
    path without a fitted flow can get a weight too, if it has budget.
    """
    paths, limit_gbps, min_gbps = local_paths, policies.rate_limit_gbps, limits.min_rate_gbps
    weight = _round_weights(paths, policies.weight.astype(np.float64), limits)
    is_too_small = (limit_gbps > 0) & (limit_gbps < min_gbps)
    if np.array_equal(weight, policies.weight) and not is_too_small.any():
        return policies
    if budget_and_demand_gbps is None:
        limit_gbps = np.where(is_too_small, min_gbps, limit_gbps)
        return replace(policies, weight=weight.astype(np.uint32), rate_limit_gbps=limit_gbps)
    budget_gbps, demand_gbps = budget_and_demand_gbps
    rounding = _Rounding(
        policies, limits, paths, USABLE_FRACTION * budget_gbps, demand_gbps, policies.weight > 0
    )
    rounded = rounding.apply_weights(weight, has_priorities=False)
    path_count = paths.sum_by_demand(1.0 * (policies.weight > 0))
    lost_gbps = rounding.compute_losses(rounded) - rounding.compute_losses(policies)
    if path_count.max() <= limits.max_paths_per_policy or not (lost_gbps > 0).any():
        return rounded
    rounded = rounding.select_better(rounded, weight)
    if planned_split is not None and rounding.compute_losses(rounded).any():
        rounding = rounding._replace(is_allowed=paths.compute_path_minimum(budget_gbps) > 0)
        rounded = rounding.select_better(rounded, WEIGHT_TOTAL * planned_split)
    for each in np.unique(policies.policy_class[rounding.compute_losses(rounded) > 0]):
        rounded = rounding.select_better(rounded, rounding.weigh_by_width(rounded, each))
    return rounded


class _Rounding(NamedTuple):
    policies: PolicyTable  # the fitted ones
    limits: DeviceLimits
    paths: PathSet
    budget_gbps: FloatArray  # [arc]
    demand_gbps: FloatArray  # [policy]
    is_allowed: BoolArray  # [path], whether it may get a weight

    def compute_losses(self, table: PolicyTable) -> FloatArray:
        lost_gbps: FloatArray = self.demand_gbps - table.rate_limit_gbps
        return lost_gbps * (lost_gbps > MIN_LOSS_FRACTION * self.demand_gbps)

    def select_better(self, table: PolicyTable, weight: FloatArray) -> PolicyTable:
        """A policy tries ``weight`` only if that selects allowed paths."""
        paths, policies = self.paths, self.policies
        weight = _round_weights(paths, np.floor(weight), self.limits)
        is_usable = paths.sum_by_demand(weight * ~self.is_allowed) == 0
        is_usable &= paths.sum_by_demand(weight) > 0
        weight = np.where(is_usable[paths.path_demand], weight, table.weight)
        other = self.apply_weights(weight, has_priorities=True)
        gain_gbps = self.compute_losses(table) - self.compute_losses(other)
        return other if gain_gbps @ np.take(CLASS_LOSS_COSTS, policies.policy_class) > 0 else table

    def weigh_by_width(self, table: PolicyTable, traffic_class: int) -> FloatArray:
        """Return weights for the policies of ``traffic_class`` that lose traffic; 0 for others."""
        paths, policy_class = self.paths, table.policy_class
        is_short = (self.compute_losses(table) > 0) & (policy_class == traffic_class)
        kept_gbps = np.minimum(self.demand_gbps, table.rate_limit_gbps)
        kept_gbps *= ~is_short & (policy_class <= traffic_class)
        flow_gbps = paths.repeat_by_path(kept_gbps) * table.compute_splits()
        width_gbps = paths.compute_path_minimum(compute_spare(paths, flow_gbps, self.budget_gbps))
        width_gbps *= self.is_allowed & is_short[paths.path_demand]
        total_gbps = paths.repeat_by_path(paths.sum_by_demand(width_gbps)) + EPSILON_GBPS
        return WEIGHT_TOTAL * width_gbps / total_gbps

    def apply_weights(self, weight: FloatArray, has_priorities: bool) -> PolicyTable:
        """Each policy starts from the limit that its fitted flows leave to ``weight``.

        With ``has_priorities`` it starts from a floor. It regains that limit after the traffic
        of the higher classes, and its headroom after all traffic.
        """
        policies, limits, paths, budget_gbps, demand_gbps, _ = self
        rounded, min_gbps = replace(policies, weight=weight.astype(np.uint32)), limits.min_rate_gbps
        split = rounded.compute_splits()
        ratio: FloatArray = policies.compute_splits() / replace_values(split, split == 0, 1.0)
        ratio = paths.compute_demand_minimum(replace_values(ratio, split == 0, np.inf))
        rate_gbps: FloatArray = USABLE_FRACTION * np.minimum(ratio, 1.0) * policies.rate_limit_gbps
        targets_gbps = [np.minimum(demand_gbps, policies.rate_limit_gbps)]
        if has_priorities:
            targets_gbps = [np.minimum(demand_gbps, rate_gbps), demand_gbps]
            floor_gbps = PAIR_FLOOR_FRACTION * policies.rate_limit_gbps
            rate_gbps = _grow_rates(paths, split, 0 * rate_gbps, floor_gbps, budget_gbps)
        if min_gbps:
            rate_gbps = _reserve_min_rates(paths, split, rate_gbps, min_gbps, budget_gbps)
        max_gbps, policy_class = policies.rate_limit_gbps * (rate_gbps > 0), policies.policy_class
        for each, gbps in product(np.unique(policy_class), targets_gbps):
            target_gbps = gbps * ((policy_class == each) & (max_gbps > 0))
            rate_gbps = _grow_rates(paths, split, rate_gbps, target_gbps, budget_gbps)
        rate_gbps = _grow_rates(paths, split, rate_gbps, max_gbps, budget_gbps)
        rate_gbps = np.maximum(round_down(rate_gbps), min_gbps * (rate_gbps > 0))
        return replace(rounded, rate_limit_gbps=rate_gbps)


def _round_weights(paths: PathSet, weight: FloatArray, limits: DeviceLimits) -> FloatArray:
    if compute_row_lengths(paths.demand_offset).max(initial=0) > limits.max_paths_per_policy:
        weight = weight * (paths.rank_paths(-weight) < limits.max_paths_per_policy)
    if limits.bucket_count is None:
        return weight
    total = paths.sum_by_demand(weight)
    count: FloatArray = weight * limits.bucket_count // paths.repeat_by_path(np.maximum(total, 1.0))
    while (is_short := (total > 0) & (paths.sum_by_demand(count) < limits.bucket_count)).any():
        count += (paths.rank_paths(-weight / (count + 1)) == 0) & is_short[paths.path_demand]
    return count


def _reserve_min_rates(
    paths: PathSet,
    split: FloatArray,
    rate_gbps: FloatArray,
    min_gbps: float,
    budget_gbps: FloatArray,
) -> FloatArray:
    """Raise small rates to ``min_gbps`` at the cost of the others, or else set them to 0."""
    floor_gbps = min_gbps * (rate_gbps > 0)
    growth = compute_growth(paths, paths.repeat_by_path(floor_gbps) * split, budget_gbps)
    floor_gbps = floor_gbps * ((growth >= 1) | (rate_gbps >= min_gbps))
    return _grow_rates(paths, split, floor_gbps, rate_gbps * (floor_gbps > 0), budget_gbps)


def _grow_rates(
    paths: PathSet,
    split: FloatArray,
    rate_gbps: FloatArray,
    target_gbps: FloatArray,
    budget_gbps: FloatArray,
) -> FloatArray:
    """Raise each policy's rate toward ``target_gbps``, as far as the budget has room."""
    for _ in range(GROWTH_ROUNDS):
        if not (request_gbps := np.maximum(target_gbps - rate_gbps, 0.0)).any():
            break
        spare_gbps = compute_spare(paths, paths.repeat_by_path(rate_gbps) * split, budget_gbps)
        growth = compute_growth(paths, paths.repeat_by_path(request_gbps) * split, spare_gbps)
        rate_gbps = rate_gbps + request_gbps * np.minimum(growth, 1.0)
        target_gbps = target_gbps * (growth > 1e-6)
    return rate_gbps
