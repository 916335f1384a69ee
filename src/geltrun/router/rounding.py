"""Rounds fitted policies to the limits of a device, inside the same budget. No I/O.

With ``B`` buckets, a policy of limit ``L`` sends ``L * w / B`` on a path of weight ``w``. Its
fitted flows ``f`` are within the budget, so any ``L <= B * min(f / w)`` is too. The D'Hondt
apportionment maximizes that bound, which then loses under one bucket per path. The limits then grow
back into the spare budget, first up to the traffic, in order of class.
"""

from dataclasses import replace

import numpy as np

from geltrun.model.arrays import FloatArray, compute_row_lengths, replace_values
from geltrun.model.device import DeviceLimits
from geltrun.model.packing import USABLE_FRACTION, compute_growth, compute_spare
from geltrun.model.paths import PathSet
from geltrun.model.plan import PolicyTable, round_down

GROWTH_ROUNDS = 2


def round_policies(
    policies: PolicyTable,
    limits: DeviceLimits,
    local_paths: PathSet,
    budget_and_demand_gbps: tuple[FloatArray, FloatArray] | None = None,
) -> PolicyTable:
    """``local_paths`` are those of ``policies``, with indexes into the budget as arcs.

    Without a budget the limits stay. The result is ``policies`` if the device can represent it.
    """
    paths, limit_gbps, min_gbps = local_paths, policies.rate_limit_gbps, limits.min_rate_gbps
    weight = _round_weights(paths, policies.weight.astype(np.float64), limits)
    is_too_small = (limit_gbps > 0) & (limit_gbps < min_gbps)
    if np.array_equal(weight, policies.weight) and not is_too_small.any():
        return policies
    rounded = replace(policies, weight=weight.astype(np.uint32))
    if budget_and_demand_gbps is None:
        return replace(rounded, rate_limit_gbps=np.where(is_too_small, min_gbps, limit_gbps))
    budget_gbps, demand_gbps = budget_and_demand_gbps
    split, budget_gbps = rounded.compute_splits(), USABLE_FRACTION * budget_gbps
    ratio = policies.compute_splits() / replace_values(split, split == 0, 1.0)
    ratio = np.minimum(paths.compute_demand_minimum(replace_values(ratio, split == 0, np.inf)), 1.0)
    rate_gbps: FloatArray = USABLE_FRACTION * ratio * limit_gbps
    if min_gbps:
        rate_gbps = _reserve_min_rates(paths, split, rate_gbps, min_gbps, budget_gbps)
    max_gbps, policy_class = limit_gbps * (rate_gbps > 0), policies.policy_class
    admitted_gbps = np.minimum(demand_gbps, max_gbps)
    for each in np.unique(policy_class):
        target_gbps = admitted_gbps * (policy_class == each)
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
