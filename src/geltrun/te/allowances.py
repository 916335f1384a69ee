"""Turn a slice's path flows into one routing per headend. ``entries.py`` defines an entry."""

from collections.abc import Sequence
from itertools import pairwise

import numpy as np

from geltrun.model.arrays import FloatArray, IntArray, sum_by_index
from geltrun.model.packing import (
    EPSILON_GBPS,
    USABLE_FRACTION,
    grow_flows,
    shrink_flows,
)
from geltrun.model.paths import PathSet
from geltrun.model.plan import Allowance, Routing
from geltrun.solver.compilation import compile_in_place
from geltrun.solver.compiled_paths import add_by_index
from geltrun.te.allowance_refinement import refine_division
from geltrun.te.entries import list_entries
from geltrun.te.pairs import SliceTraffic
from geltrun.te.path_limit import limit_weighted_paths
from geltrun.te.planner_settings import PlannerSettings
from geltrun.te.policies import build_policy_tables
from geltrun.te.policy_paths import PolicyPaths
from geltrun.te.sampled_program import Division
from geltrun.te.sibling_reserve import compute_sibling_reserve

_MIN_WIDTH = 1e-6  # of the rate; paths without spare budget divide a burst evenly
_GROWTH_ROUNDS = 2
# Backups get this multiple of their traffic where all of them fit, since the share can shrink. They
# get nothing more where they would need twice the spare budget, which then serves bursts better.
_DETOUR_FACTOR = 1.25
_RESUME_DEVIATION = 0.5  # of an idle pair, as a fraction of its last active rate
_RESUME_FLOOR = 0.05  # the least allowance, as a fraction of that rate
_MAX_RESUME_COST = 0.025  # of a full arc's budget, which those allowances leave idle
_MAX_KEPT_FRACTION = 0.9  # of a budget; only so much interactive traffic precedes the backups
_MAX_PEAK_FRACTION = 0.95  # of the last spare budget; the rest lets an idle router start sending


def build_routings(
    routers: Sequence[int],
    traffic: SliceTraffic,
    selection: PolicyPaths,
    capacity_gbps: FloatArray,
    share: FloatArray,
    settings: PlannerSettings,
) -> dict[int, Routing]:
    """Divide all of ``share`` among the headends that have a path on each arc."""
    routers, paths, arc_count = sorted(routers), selection.paths, len(capacity_gbps)
    headend_offset = np.searchsorted(traffic.demands.source, [*routers, np.inf])
    entry_paths, entry_offset, entry_arc = list_entries(paths, headend_offset, arc_count)

    class_flow_gbps = selection.class_flow_gbps.copy()
    used_paths = entry_paths.select_paths(class_flow_gbps.sum(axis=0) > 0)
    entry_gbps = _divide_budget(traffic, entry_paths, used_paths, entry_arc, selection, settings)
    if settings.refinement_steps:
        limit_price = selection.allocation.solutions[-1].limit_price
        fixed_gbps = entry_paths.compute_arc_load(class_flow_gbps[:-1].sum(axis=0), len(entry_arc))
        class_flow_gbps[-1], entry_gbps = refine_division(
            Division(class_flow_gbps[-1], np.maximum(entry_gbps - fixed_gbps, 0.0)),
            traffic, entry_paths, entry_arc,
            selection.arc_cost, limit_price, settings.refinement_steps,
        )  # fmt: skip
        entry_gbps = entry_gbps + fixed_gbps
        if max_count := selection.allocation.finder.network.max_paths_per_policy:
            class_flow_gbps = limit_weighted_paths(
                entry_paths, class_flow_gbps, entry_gbps, max_count
            )
        used_paths = entry_paths.select_paths(class_flow_gbps.sum(axis=0) > 0)
    if traffic.has_classes and settings.interactive_backup_fraction:
        interactive_gbps = entry_paths.compute_arc_load(class_flow_gbps[0], len(entry_arc))
        arc_budget_gbps = selection.allocation.budget_gbps
        entry_gbps = _shrink_entries(entry_gbps, interactive_gbps, entry_arc, arc_budget_gbps)
    arc_gbps = sum_by_index(entry_arc, entry_gbps, arc_count)
    fraction = entry_gbps * (USABLE_FRACTION * share / (arc_gbps + EPSILON_GBPS))[entry_arc]

    budget_gbps = USABLE_FRACTION * fraction * capacity_gbps[entry_arc]
    class_flow_gbps = _fit_flows(used_paths, class_flow_gbps, budget_gbps)
    tables = build_policy_tables(routers, traffic, paths, class_flow_gbps)
    entries = np.flatnonzero(fraction > 0)
    arc, fraction = entry_arc.take(entries), fraction.take(entries)
    bounds = pairwise(np.searchsorted(entries, entry_offset).tolist())
    routings = {}
    for router, (start, end) in zip(routers, bounds, strict=True):
        allowance = Allowance(arc[start:end].astype(np.int32), fraction[start:end].copy())
        routings[router] = Routing(tables[router], allowance)
    return routings


def _shrink_entries(
    entry_gbps: FloatArray, kept_gbps: FloatArray, entry_arc: IntArray, budget_gbps: FloatArray
) -> FloatArray:
    """Fit each arc's entries to ``budget_gbps[arc]`` by reducing what exceeds ``kept_gbps``."""

    def limit_entries(gbps: FloatArray, max_gbps: FloatArray) -> FloatArray:
        total_gbps = sum_by_index(entry_arc, gbps, len(max_gbps)) + EPSILON_GBPS
        limited_gbps: FloatArray = gbps * np.minimum(max_gbps / total_gbps, 1.0)[entry_arc]
        return limited_gbps

    kept_gbps = limit_entries(np.minimum(kept_gbps, entry_gbps), _MAX_KEPT_FRACTION * budget_gbps)
    spare_gbps = budget_gbps - sum_by_index(entry_arc, kept_gbps, len(budget_gbps))
    return kept_gbps + limit_entries(entry_gbps - kept_gbps, spare_gbps)


def _fit_flows(paths: PathSet, class_flow_gbps: FloatArray, budget_gbps: FloatArray) -> FloatArray:
    """Return the rate limits: the flows, scaled to fill the budget. ``paths`` have flow."""
    used = np.flatnonzero(class_flow_gbps.sum(axis=0) > 0)
    flow_gbps = class_flow_gbps.take(used, axis=1).sum(axis=0)
    limit_gbps = shrink_flows(paths, flow_gbps, budget_gbps)
    limit_gbps = grow_flows(paths, limit_gbps, budget_gbps, _GROWTH_ROUNDS)
    class_flow_gbps[:, used] *= limit_gbps / (flow_gbps + EPSILON_GBPS)
    return class_flow_gbps


@compile_in_place
def _add_parts(total: FloatArray, claim: FloatArray, arc: IntArray, factor: FloatArray) -> None:
    for entry in range(len(total)):
        total[entry] += claim[entry] * factor[np.uint32(arc[entry])]


def _raise_to_power(base: FloatArray, exponent: float) -> FloatArray:
    """numpy's power is slow in double precision, and for a base of 0."""
    power: FloatArray = (base.astype(np.float32) + EPSILON_GBPS) ** np.float32(exponent - 1) * base
    return power


def _divide_budget(
    traffic: SliceTraffic,
    entry_paths: PathSet,
    used_paths: PathSet,
    entry_arc: IntArray,
    selection: PolicyPaths,
    settings: PlannerSettings,
) -> FloatArray:
    """Return each entry's Gbps: its load, and parts for siblings, backups, noise and bursts.

    ``used_paths`` are those with flow. The backups' parts can exceed the budget of a full arc. The
    caller then scales that arc.
    """
    budget_gbps = selection.allocation.budget_gbps

    def sum_by_arc(entry_value: FloatArray) -> FloatArray:
        total = np.zeros(len(budget_gbps))
        add_by_index(total, entry_arc, entry_value)
        return total

    def divide_by_claim(
        arc_gbps: FloatArray, claim: FloatArray, total_gbps: FloatArray | None = None
    ) -> FloatArray:
        """Add each entry's part of ``arc_gbps`` to ``total_gbps``, by default 0, in place."""
        total_gbps = np.zeros(len(claim)) if total_gbps is None else total_gbps
        _add_parts(total_gbps, claim, entry_arc, arc_gbps / (sum_by_arc(claim) + EPSILON_GBPS))
        return total_gbps

    def sum_flows(path_gbps: FloatArray) -> FloatArray:
        """``path_gbps`` is by used path."""
        return used_paths.compute_arc_load(path_gbps, len(entry_arc))

    flow_gbps, repair_gbps = selection.class_flow_gbps.sum(axis=0), selection.repair_gbps
    reserved_gbps = flow_gbps + compute_sibling_reserve(selection, settings)
    entry_gbps = entry_paths.compute_arc_load(reserved_gbps, len(entry_arc))
    used_gbps, used_pair = flow_gbps[flow_gbps > 0], used_paths.path_demand
    spare_gbps = np.maximum(budget_gbps - sum_by_arc(entry_gbps), 0.0)
    variance, deviation = _compute_variance(traffic, entry_paths, flow_gbps, spare_gbps[entry_arc])
    # An allowance scales with the slice's share, so a backup needs a part of the arc beforehand.
    backup_gbps = np.maximum(
        settings.backup_fraction * spare_gbps, settings.min_backup_fraction * budget_gbps
    )
    peak_factor = traffic.peak_gbps / traffic.demands.rate_gbps
    backups, backup_path_gbps = (
        entry_paths.select_paths(repair_gbps > 0),
        repair_gbps[repair_gbps > 0],
    )
    peak_repair_gbps = backup_path_gbps * peak_factor.take(backups.path_demand)
    backup_claim = backups.compute_arc_load(peak_repair_gbps, len(entry_arc))
    backup_claim = _raise_to_power(backup_claim, settings.backup_exponent)
    divide_by_claim(backup_gbps, backup_claim, entry_gbps)
    spare_gbps *= 1 - settings.backup_fraction
    error_gbps = np.sqrt(sum_flows((used_gbps * deviation.take(used_pair)) ** 2))
    margin_gbps = settings.margin_deviations * sum_by_arc(error_gbps)
    margin_gbps = np.minimum(margin_gbps, settings.margin_fraction * spare_gbps)
    divide_by_claim(margin_gbps, error_gbps, entry_gbps)
    spare_gbps -= margin_gbps
    max_resume_gbps = np.maximum(spare_gbps, _MAX_RESUME_COST * budget_gbps)
    # The slice may lend a primary's arcs in exchange for a detour, and get no further plan.
    detoured_gbps = backups.compute_arc_load(backup_path_gbps, len(entry_arc))
    unmet_gbps = (sum_flows(used_gbps) + _DETOUR_FACTOR * detoured_gbps - entry_gbps).clip(min=0)
    detour_gbps = sum_by_arc(unmet_gbps)
    detour_gbps = np.clip(2 * spare_gbps - detour_gbps, 0.0, detour_gbps)
    divide_by_claim(detour_gbps, unmet_gbps, entry_gbps)
    spare_gbps = np.maximum(spare_gbps - detour_gbps, 0.0)
    max_headroom_gbps = settings.max_headroom_deviations * sum_by_arc(np.sqrt(variance))
    headroom_gbps = np.minimum(spare_gbps, max_headroom_gbps)
    divide_by_claim(
        headroom_gbps, _raise_to_power(variance, settings.variance_exponent), entry_gbps
    )
    spare_gbps -= headroom_gbps
    # A pair is more likely to return to its recent peak than an idle router is to start sending.
    peak_gbps = sum_flows(used_gbps * peak_factor.take(used_pair))
    shortfall_gbps = np.maximum(peak_gbps - entry_gbps, 0.0)
    return_gbps = np.minimum(_MAX_PEAK_FRACTION * spare_gbps, sum_by_arc(shortfall_gbps))
    divide_by_claim(return_gbps, shortfall_gbps, entry_gbps)
    divide_by_claim(spare_gbps - return_gbps, np.ones(len(entry_arc)), entry_gbps)
    # A headend serves floors first, so an idle pair can resume on any allowance of this size.
    resumed_gbps = sum_flows(used_gbps * traffic.resume_factor.take(used_pair))
    floor_gbps: FloatArray = _RESUME_FLOOR * np.minimum(resumed_gbps, 2 * budget_gbps[entry_arc])
    floor_gbps = divide_by_claim(np.minimum(sum_by_arc(floor_gbps), max_resume_gbps), floor_gbps)
    entry_gbps = np.maximum(entry_gbps, floor_gbps)
    if settings.floor_fraction:
        # Without a replan, the floor of a new pair or of a failed primary needs allowance too.
        min_gbps = settings.floor_fraction * budget_gbps
        even_gbps = divide_by_claim(min_gbps, np.ones(len(entry_arc)))
        backup_floor_gbps = settings.floor_fraction * detoured_gbps
        entry_gbps = np.maximum(entry_gbps, np.maximum(even_gbps, backup_floor_gbps))
    if traffic.has_classes and settings.interactive_backup_fraction:
        fraction = traffic.class_gbps[0] / traffic.demands.rate_gbps
        repair_gbps = repair_gbps * fraction[entry_paths.path_demand]
        min_gbps = selection.class_flow_gbps[0] + settings.interactive_backup_fraction * repair_gbps
        entry_gbps = np.maximum(entry_gbps, entry_paths.compute_arc_load(min_gbps, len(entry_arc)))
    return entry_gbps


def _compute_variance(
    traffic: SliceTraffic, entry_paths: PathSet, flow_gbps: FloatArray, spare_gbps: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return the variance of each entry's need, and the relative deviation of each pair's rate.

    ``spare_gbps[entry]`` is that of the entry's arc.

    A path needs headroom for its own flow, and for its part of a burst of its demand. A burst
    spreads over the demand's paths in proportion to their spare budget. An idle pair may resume,
    but only as far as that spare budget could carry it.
    """
    demand = entry_paths.path_demand
    rate_gbps = traffic.demands.rate_gbps
    width_gbps = entry_paths.compute_path_minimum(spare_gbps)
    width_gbps += (_MIN_WIDTH * rate_gbps).take(demand)
    pair_width_gbps = entry_paths.sum_by_demand(width_gbps)
    burst_gbps = width_gbps * (rate_gbps / (pair_width_gbps + EPSILON_GBPS)).take(demand)
    growth = np.minimum(traffic.resume_factor - 1, pair_width_gbps / rate_gbps)
    deviation = traffic.log_deviation + _RESUME_DEVIATION * growth
    variance = ((flow_gbps + burst_gbps) * deviation.take(demand)) ** 2
    return entry_paths.compute_arc_load(variance, len(spare_gbps)), deviation
