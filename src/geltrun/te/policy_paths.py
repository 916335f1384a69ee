"""Select each policy's paths: those with flow, and those that its headend may need later."""

from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import (
    BoolArray,
    FloatArray,
    IntArray,
    build_offsets,
    compute_row_lengths,
    sum_by_index,
)
from geltrun.model.limits import MAX_PATHS_PER_POLICY, PREFERRED_PATHS_PER_POLICY
from geltrun.model.packing import (
    EPSILON_GBPS,
    USABLE_FRACTION,
    compute_spare,
    limit_flows,
    shrink_flows,
)
from geltrun.model.paths import PathSet
from geltrun.solver.compiled_paths import (
    compile_paths,
    compute_demand_minimum,
    match_paths,
    merge_paths,
)
from geltrun.te.allocation import Allocation
from geltrun.te.latency import compute_latency_cost
from geltrun.te.path_finder import PathFinder
from geltrun.te.path_limit import route_on_few_paths
from geltrun.te.planner_settings import PlannerSettings

# In plans; each plan searches for this part of the pairs again. Pairs with one backup are small.
_BACKUP_LIFETIME, _SINGLE_BACKUP_LIFETIME = 8, 32
_MAX_DISCARDED_FRACTION = 0.01  # of the slice's flow, on paths beyond the preferred count
_MAX_SEGMENT_COUNT = 384  # of a policy with more paths than that, so that it fits a BGP UPDATE


class BackupPaths(NamedTuple):
    paths: PathSet
    primaries: PathSet  # whose risks they avoid
    requested_count: IntArray  # [pair]
    has_bypass: BoolArray  # [pair], as its last path; see ``solver.backup_paths``
    generation: int  # plans since the last search for all pairs


class PolicyPaths(NamedTuple):
    paths: PathSet  # of each pair; its classes have the same paths
    class_flow_gbps: FloatArray  # [class, path]
    repair_gbps: FloatArray  # [path], what a backup receives if the primary fails
    arc_cost: FloatArray  # [arc], of latency
    allocation: Allocation  # has the budget and its prices
    backups: BackupPaths


def select_policy_paths(
    allocation: Allocation,
    hard_budget_gbps: FloatArray,
    previous: PolicyPaths | None,
    settings: PlannerSettings,
) -> PolicyPaths:
    """Add the lowest-latency path, backups for failures, and paths for bursts.

    Flows that cannot be split may fill ``hard_budget_gbps[arc]``, which ignores soft ceilings.
    """
    finder, budget_gbps = allocation.finder, allocation.budget_gbps
    with np.errstate(divide="ignore"):
        narrowness = np.sqrt((budget_gbps.sum() / max(len(budget_gbps), 1) or 1.0) / budget_gbps)
    arc_cost = compute_latency_cost(finder.network, settings.latency_cost)
    arc_weight = allocation.price + arc_cost + settings.narrowness_cost * narrowness
    # Large pairs lose the most to failures and bursts, and get the most paths.
    rate_gbps = allocation.traffic.active_gbps
    size = np.sqrt(rate_gbps * len(rate_gbps) / rate_gbps.sum())
    backup_count = np.ceil(settings.backup_path_count * size).clip(
        max=settings.max_backup_path_count
    )
    size *= np.where(allocation.traffic.sibling_gbps > 0, settings.sibling_burst_factor, 1.0)
    burst_count = (settings.burst_path_count * size).clip(max=settings.max_burst_path_count)

    expected_gbps = _compute_expected_flows(finder, allocation, settings.max_stretch)
    planned, expected_gbps = route_on_few_paths(
        finder, allocation.paths, expected_gbps, allocation.traffic.class_gbps, hard_budget_gbps
    )
    flow_gbps = expected_gbps.sum(axis=0)
    primaries, primary_gbps = _select_primaries(planned, flow_gbps)
    reusable = previous.backups if previous and allocation.is_steady else None
    search = _update_backups(finder, arc_weight, primaries, backup_count.astype(np.int32), reusable)
    backups = search.paths
    # A burst is limited by the cut around its target, so each burst path has another last hop.
    bursts = finder.find_last_hop_paths(arc_weight, budget_gbps, burst_count.astype(np.int32))

    is_kept = (flow_gbps > 0) | (np.diff(planned.path_demand, prepend=-1) > 0)
    kept = planned.select_paths(is_kept)
    paths, (kept_index, backup_index, _) = merge_paths(
        kept, backups, bursts, max_count=PREFERRED_PATHS_PER_POLICY
    )
    class_flow_gbps = np.zeros((len(allocation.class_flow_gbps), paths.path_count))
    class_flow_gbps[:, kept_index] = expected_gbps.compress(is_kept, axis=1)
    backup_gbps = primary_gbps / np.maximum(np.diff(backups.demand_offset) - search.has_bypass, 1)
    backup_gbps = backup_gbps.take(backups.path_demand)
    backup_gbps[backups.demand_offset[1:][search.has_bypass] - 1] = primary_gbps[search.has_bypass]
    repair_gbps = sum_by_index(backup_index, backup_gbps, paths.path_count)
    return _limit_path_count(
        PolicyPaths(paths, class_flow_gbps, repair_gbps, arc_cost, allocation, search)
    )


def _update_backups(
    finder: PathFinder,
    arc_weight: FloatArray,
    primaries: PathSet,
    path_count: IntArray,
    previous: BackupPaths | None,
) -> BackupPaths:
    """Keep the ``previous`` backup paths of most pairs whose primary is unchanged."""
    if previous is None:
        found = finder.find_backup_paths(arc_weight, primaries, path_count)
        has_bypass = np.diff(found.demand_offset) > path_count
        return BackupPaths(merge_paths(found).paths, primaries, path_count, has_bypass, 0)
    generation = previous.generation + 1
    is_kept = np.zeros(len(path_count), bool)
    is_kept[primaries.path_demand] = match_paths(primaries, previous.primaries) >= 0
    is_kept &= path_count <= previous.requested_count
    lifetime = np.where(previous.requested_count > 1, _BACKUP_LIFETIME, _SINGLE_BACKUP_LIFETIME)
    is_kept &= (np.arange(len(path_count)) - generation) % lifetime > 0
    path_count = np.where(is_kept, previous.requested_count, path_count)
    searched = primaries.select_paths(~is_kept.take(primaries.path_demand))
    kept = previous.paths.select_paths(is_kept.take(previous.paths.path_demand))
    found = finder.find_backup_paths(arc_weight, searched, path_count)
    has_bypass = np.where(is_kept, previous.has_bypass, np.diff(found.demand_offset) > path_count)
    paths = merge_paths(kept, found).paths
    return BackupPaths(paths, primaries, path_count, has_bypass, generation)


def _compute_expected_flows(
    finder: PathFinder, allocation: Allocation, max_stretch: float
) -> FloatArray:
    """Return ``flow_gbps[class, path]`` without headroom and without needless detours.

    Flow above the estimate returns to the spare budget, because a headend pools its headroom. The
    anchor's flows return last, so that moving only headroom changes no split. Flow above
    ``max_stretch`` then moves to its pair's lowest-latency path, if that has room for all such
    flow. A partial move would fill the path, which would overflow at the next change.
    """
    paths, anchor = allocation.paths, allocation.anchor
    # The interactive row has no headroom, and must keep the allowance of its bounded paths.
    class_flow_gbps = allocation.class_flow_gbps.copy()
    interactive_rows, lower_rows = np.split(class_flow_gbps, [int(allocation.traffic.has_classes)])
    fixed_gbps, total_gbps = interactive_rows.sum(axis=0), lower_rows.sum(axis=0)
    rate_gbps = np.maximum(finder.demands.rate_gbps - paths.sum_by_demand(fixed_gbps), 0.0)
    anchor_gbps = anchor.sum_flows(paths, finder.demands.traffic_class) if anchor else 0.0
    anchor_gbps = np.maximum(anchor_gbps - fixed_gbps, 0.0)
    flow_gbps = limit_flows(paths, np.minimum(total_gbps, anchor_gbps), rate_gbps)
    missing_gbps = np.maximum(rate_gbps - paths.sum_by_demand(flow_gbps) / USABLE_FRACTION, 0.0)
    flow_gbps += limit_flows(paths, total_gbps - flow_gbps, missing_gbps)
    lower_rows *= flow_gbps / (total_gbps + EPSILON_GBPS)
    flow_gbps += fixed_gbps
    shortest = paths.demand_offset.take(paths.path_demand)
    latency_ms = paths.sum_along_paths(finder.network.routing_latency_ms)
    is_active = (flow_gbps > 0) & (allocation.traffic.resume_factor == 1).take(paths.path_demand)
    detours = np.flatnonzero(is_active & (latency_ms > max_stretch * latency_ms.take(shortest)))
    targets = compile_paths(paths).gather_paths(
        np.array([0, len(detours)], np.int32), shortest[detours]
    )
    spare_gbps = compute_spare(paths, flow_gbps, allocation.budget_gbps)
    detours = detours[shrink_flows(targets, flow_gbps[detours], spare_gbps) == flow_gbps[detours]]
    for row in class_flow_gbps:
        np.add.at(row, shortest[detours], row[detours])
        row[detours] = 0.0
    return class_flow_gbps


def _select_primaries(paths: PathSet, flow_gbps: FloatArray) -> tuple[PathSet, FloatArray]:
    """Return each demand's first path with the most flow, if it has any, and that flow."""
    max_gbps = np.maximum(-compute_demand_minimum(paths, -flow_gbps), 0.0)
    index = np.flatnonzero((flow_gbps > 0) & (flow_gbps == max_gbps.take(paths.path_demand)))
    index = index[np.diff(paths.path_demand[index], prepend=-1) > 0]
    return compile_paths(paths).gather_paths(build_offsets((max_gbps > 0) * 1), index), max_gbps


def _limit_path_count(selection: PolicyPaths) -> PolicyPaths:
    """Keep each demand's first path, and then those with the most planned or repaired flow.

    A demand keeps more than the preferred count only if the slice's throughput depends on them.
    """
    paths, class_flow_gbps, repair_gbps, *_ = selection
    is_excessive = compute_row_lengths(paths.demand_offset) > PREFERRED_PATHS_PER_POLICY
    if not is_excessive.any():
        return selection
    is_excessive = is_excessive.take(paths.path_demand)
    ranked = paths.select_paths(is_excessive)
    importance = (class_flow_gbps.sum(axis=0) + repair_gbps)[is_excessive]
    importance[np.diff(ranked.path_demand, prepend=-1) > 0] = np.inf
    is_kept, flow_gbps = ~is_excessive, class_flow_gbps.sum(axis=0)
    is_kept[is_excessive] = ranked.rank_paths(-importance) < PREFERRED_PATHS_PER_POLICY
    if flow_gbps[~is_kept].sum() > _MAX_DISCARDED_FRACTION * flow_gbps.sum():
        is_kept |= _select_loaded_paths(paths, flow_gbps, is_kept)
    return selection._replace(
        paths=paths.select_paths(is_kept),
        class_flow_gbps=class_flow_gbps.compress(is_kept, axis=1),
        repair_gbps=repair_gbps[is_kept],
    )


def _select_loaded_paths(paths: PathSet, flow_gbps: FloatArray, is_kept: BoolArray) -> BoolArray:
    """Return the paths with the most flow that a policy can hold beside those of ``is_kept``."""
    max_hop_count = -compute_demand_minimum(paths, -1.0 * np.diff(paths.path_offset))
    max_count = np.minimum(
        _MAX_SEGMENT_COUNT / max_hop_count[paths.path_demand], MAX_PATHS_PER_POLICY
    )
    rank = paths.rank_paths(np.where(is_kept, -2 * flow_gbps.max(), -flow_gbps))
    is_selected: BoolArray = (rank + 1 <= max_count) & (flow_gbps > 0)
    return is_selected
