"""Rank failures by their damage, and upgrades by their gain. Each case starts from one baseline."""

from collections.abc import Callable, Collection
from dataclasses import dataclass
from enum import StrEnum
from functools import partial
from typing import TypeVar

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray
from geltrun.model.errors import InputError
from geltrun.model.packing import EPSILON_GBPS
from geltrun.model.topology import Topology, compute_utilization
from geltrun.te.offline.bottlenecks import (
    MIN_SHORTFALL_GBPS,
    find_demands_over_cuts,
    find_full_arcs,
    find_narrow_arcs,
    list_series_bottlenecks,
)
from geltrun.te.offline.prediction import NetworkRouting, Predictor
from geltrun.te.offline.routing import SOLVER_SETTINGS
from geltrun.te.offline.traffic_plan import compute_lowest_latency
from geltrun.te.provision.workers import start_workers

Case = TypeVar("Case")
Result = TypeVar("Result")

# Each task carries a copy of the baseline and the deployment.
CASES_PER_TASK = 8
# In cases times demands: about the work that takes as long as starting a process.
MIN_WORK_PER_WORKER = 200_000
MIN_SERIES_GAIN = 0.01  # of the gains of the separate upgrades
MIN_CUT_GAIN = 0.01  # of the traffic over the cut
ROUNDING_ERROR = 1e-8  # of the carried traffic, between two exact routings


class FailureKind(StrEnum):
    BUNDLE = "bundle"
    SITE = "site"
    GROUP = "group"


@dataclass(frozen=True)
class Failure:
    kind: FailureKind
    name: str
    links: tuple[int, ...]


@dataclass(frozen=True)
class FailureImpact(Failure):
    """Every value is relative to the baseline."""

    lost_gbps: float
    unreachable_gbps: float  # the part of the loss that has no live path
    displaced_gbps: float  # was on the failed links and still has a path
    added_latency_ms: float  # of the displaced pairs, weighted by their displaced traffic
    max_added_latency_ms: float  # the largest increase of any pair's lowest latency


@dataclass(frozen=True)
class Upgrade:
    source: str
    target: str
    added_gbps: float  # in its larger direction, summed over the bundles
    gained_gbps: float  # of carried traffic
    series: tuple[tuple[str, str], ...] = ()  # the ends of other bundles that are upgraded with it


def list_failures(topology: Topology, kinds: Collection[FailureKind]) -> list[Failure]:
    """Return the failures of ``kinds`` that remove any capacity."""
    failures = []
    for bundle in range(topology.arc_count // 2):
        sites, links = topology.get_arc_sites(2 * bundle), topology.find_bundle_links(bundle)
        failures.append(Failure(FailureKind.BUNDLE, " - ".join(sites), tuple(links)))
    for site, name in enumerate(topology.site_names):
        failures.append(Failure(FailureKind.SITE, name, tuple(topology.find_site_links(site))))
    failures += [Failure(FailureKind.GROUP, *group) for group in topology.group_links.items()]
    is_loop = topology.link_source == topology.link_target
    is_live = topology.compute_link_capacity().any(axis=1) & ~is_loop
    return [each for each in failures if each.kind in kinds and is_live[list(each.links)].any()]


class WhatIfAnalysis:
    def __init__(
        self, predictor: Predictor, topology: Topology, worker_count: int, show_progress: bool
    ) -> None:
        if worker_count < 1:
            raise InputError(f"worker_count is {worker_count}; expected at least 1")
        self._predictor = predictor
        self._baseline = predictor.predict_baseline(topology)
        self._worker_count = worker_count
        self._show_progress = show_progress

    def rank_failures(self, kinds: Collection[FailureKind]) -> list[FailureImpact]:
        """Return the impacts by descending loss, and then by descending total added delay."""
        failures = list_failures(self._baseline.topology, kinds)
        impacts = self._evaluate_cases(self._evaluate_failure, failures)
        return sorted(
            impacts,
            key=lambda each: (-each.lost_gbps, -each.displaced_gbps * each.added_latency_ms),
        )

    def rank_upgrades(self, added_gbps: float | None, intact: Topology) -> list[Upgrade]:
        """Try one more circuit on each full bundle. Return those that gain, by gain per added Gbps.

        The circuit has ``added_gbps``, or for None the capacity of the bundle's largest member.
        A bundle without a live member counts as full, and ``intact`` has its members' capacities.
        So does one whose width caps a demand's floor or protected part.
        Bundles in series are also tried together, and returned if they gain more than separately.
        """
        baseline = self._baseline
        is_live = baseline.topology.compute_arc_capacity().reshape(-1, 2) > 0
        is_full = find_full_arcs(baseline).reshape(-1, 2).any(axis=1)
        if added_gbps:  # it also opens a retired bundle, or the other direction of a one-way one
            is_full |= ~is_live.all(axis=1)
        is_full |= ~is_live.any(axis=1) & intact.compute_arc_capacity().reshape(-1, 2).any(axis=1)
        bundles = np.union1d(np.flatnonzero(is_full), find_narrow_arcs(baseline) // 2).tolist()
        series = list_series_bottlenecks(baseline)[: len(bundles)]
        cases = [*((bundle,) for bundle in bundles), *series]
        results = self._evaluate_cases(partial(self._evaluate_upgrade, added_gbps, intact), cases)
        upgrades = dict(zip(cases, results, strict=True))
        for case in series:
            separate_gbps = sum(
                upgrades[bundle,].gained_gbps for bundle in case if (bundle,) in upgrades
            )
            if upgrades[case].gained_gbps <= (1 + MIN_SERIES_GAIN) * separate_gbps:
                del upgrades[case]
        return sorted(
            (each for each in upgrades.values() if each.gained_gbps > 0),
            key=lambda each: -each.gained_gbps / each.added_gbps,
        )

    def _evaluate_cases(
        self, evaluate: Callable[[Case], Result], cases: list[Case]
    ) -> list[Result]:
        work = len(cases) * len(self._baseline.demands.source)
        worker_count = min(self._worker_count, 1 + work // MIN_WORK_PER_WORKER)
        with start_workers(worker_count, self._show_progress, CASES_PER_TASK) as workers:
            results = workers.map_tasks(evaluate, cases)
            return list(workers.track_progress(results, "Solving cases", len(cases)))

    def _evaluate_failure(self, failure: Failure) -> FailureImpact:
        baseline = self._baseline
        topology, damaged = baseline.topology, baseline.topology.fail_links(failure.links)
        routing = self._predictor.predict_routing(damaged, baseline, baseline.is_optimal)
        old_ms, new_ms = (
            compute_lowest_latency(each, baseline.demands) for each in (topology, damaged)
        )
        is_reachable = np.isfinite(new_ms)
        unreachable_gbps = float(baseline.carried_gbps[~is_reachable].sum())

        remaining = compute_utilization(
            damaged.compute_arc_capacity(), topology.compute_arc_capacity()
        )
        path_gbps = baseline.flow_gbps * (1 - baseline.paths.compute_path_minimum(remaining))
        displaced_gbps = baseline.paths.sum_by_demand(path_gbps) * is_reachable
        weight = displaced_gbps * (routing.carried_gbps > 0)
        pair_class = baseline.demands.pair_class
        congestion_gbps = sum(  # One class's gain does not offset another's loss.
            _compute_congestion_loss(baseline, routing, is_reachable, pair_class == each)
            for each in np.unique(pair_class)
        )
        return FailureImpact(
            failure.kind,
            failure.name,
            failure.links,
            unreachable_gbps + congestion_gbps,
            unreachable_gbps,
            float(displaced_gbps.sum()),
            float(
                weight @ (routing.latency_ms - baseline.latency_ms) / (weight.sum() + EPSILON_GBPS)
            ),
            float((new_ms[is_reachable] - old_ms[is_reachable]).max(initial=0)),
        )

    def _evaluate_upgrade(
        self, added_gbps: float | None, intact: Topology, bundles: tuple[int, ...]
    ) -> Upgrade:
        baseline, topology = self._baseline, self._baseline.topology
        capacity_gbps = topology.compute_link_capacity()
        total_gbps = 0.0
        for bundle in bundles:
            links = topology.find_bundle_links(bundle)
            member_gbps = (
                topology if capacity_gbps[links].any() else intact
            ).compute_link_capacity()
            link = max(links, key=lambda each: sorted(member_gbps[each], reverse=True))
            total_gbps += added_gbps or float(member_gbps[link].max())
            capacity_gbps[link] += added_gbps or member_gbps[link]
        routing = self._predictor.predict_routing(
            topology.replace_capacity(capacity_gbps), baseline, baseline.is_optimal
        )
        ends = tuple(topology.get_arc_sites(2 * bundle) for bundle in bundles)
        return Upgrade(*ends[0], total_gbps, _compute_gain(baseline, routing, bundles), ends[1:])


def _compute_gain(
    baseline: NetworkRouting, routing: NetworkRouting, bundles: tuple[int, ...]
) -> float:
    """A gain within the solver's tolerance counts only for demands over a cut of ``bundles``."""
    previous_gbps, carried_gbps, tolerance_gbps = _compare_routings(baseline, routing)
    gained_gbps = carried_gbps - previous_gbps
    if abs(gained_gbps.sum()) > tolerance_gbps:
        return max(float(gained_gbps.sum()), 0.0)
    is_upgraded = np.isin(np.arange(baseline.topology.arc_count) // 2, bundles)
    is_over_cut = find_demands_over_cuts(baseline, baseline.demands.rate_gbps, is_upgraded)
    cut_gbps = float(gained_gbps[is_over_cut].sum())
    noise_gbps = MIN_CUT_GAIN * baseline.carried_gbps[is_over_cut].sum()
    return cut_gbps if noise_gbps < cut_gbps <= gained_gbps.sum() + tolerance_gbps else 0.0


def _compute_congestion_loss(
    baseline: NetworkRouting,
    routing: NetworkRouting,
    is_reachable: BoolArray,
    is_in_class: BoolArray,
) -> float:
    """A loss within the solver's tolerance counts only for demands over an overloaded cut."""
    previous_gbps, carried_gbps, tolerance_gbps = _compare_routings(baseline, routing)
    previous_gbps = previous_gbps * is_reachable
    lost_gbps = (previous_gbps - carried_gbps) * is_in_class
    total_gbps = float(lost_gbps.sum())
    if total_gbps > tolerance_gbps:
        return total_gbps
    if total_gbps <= MIN_SHORTFALL_GBPS:
        return 0.0
    is_over_cut = find_demands_over_cuts(routing, previous_gbps)
    return float(np.clip(lost_gbps[is_over_cut].sum(), 0.0, total_gbps))


def _compare_routings(
    baseline: NetworkRouting, routing: NetworkRouting
) -> tuple[FloatArray, FloatArray, float]:
    """Return the Gbps that each carries by demand, from the same solver, and its tolerance."""
    total_gbps = float(baseline.flow_gbps.sum())
    if baseline.is_optimal and routing.is_optimal:
        return baseline.carried_gbps, routing.carried_gbps, ROUNDING_ERROR * total_gbps
    tolerance_gbps = SOLVER_SETTINGS.gap_tolerance * total_gbps
    return baseline.unrefined_gbps, routing.unrefined_gbps, tolerance_gbps
