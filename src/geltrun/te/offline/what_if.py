"""Rank failures by their damage, and upgrades by their gain. Each case starts from one baseline."""

from collections import defaultdict
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass, replace
from enum import StrEnum
from functools import partial
from typing import TypeVar

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray
from geltrun.model.errors import InputError
from geltrun.model.ingress import redivide_demands
from geltrun.model.packing import EPSILON_GBPS
from geltrun.model.paths import PathSet
from geltrun.model.topology import Topology, compute_utilization
from geltrun.te.offline.bottlenecks import (
    MIN_SHORTFALL_GBPS,
    find_demands_over_cuts,
    find_full_arcs,
    find_narrow_arcs,
    find_priced_arcs,
    list_series_bottlenecks,
)
from geltrun.te.offline.prediction import NetworkRouting, Predictor
from geltrun.te.offline.routing import SOLVER_SETTINGS
from geltrun.te.offline.traffic_plan import compute_lowest_latency
from geltrun.te.provision.workers import start_workers

Case = TypeVar("Case")
Result = TypeVar("Result")
Bundles = tuple[int, ...]  # that are upgraded together

# Each task carries a copy of the baseline and the deployment.
CASES_PER_TASK = 8
# In cases times demands: about the work that takes as long as starting a process.
MIN_WORK_PER_WORKER = 200_000
MIN_EXTRA_GAIN = 0.01  # of the gains of the separate upgrades, or of the gain in the baseline
RANK_DIGIT_COUNT = 6  # of the gain per Gbps; further digits are rounding errors
MIN_CUT_GAIN = 0.01  # of the traffic over the cut
ROUNDING_ERROR = 1e-8  # of the carried traffic, between two exact routings


class FailureKind(StrEnum):
    BUNDLE = "bundle"
    ROUTER = "router"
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
    gained_gbps: float  # of carried traffic; in the baseline, or during the first of failures
    series: tuple[tuple[str, str], ...] = ()  # the ends of other bundles that are upgraded with it
    failures: tuple[
        Failure, ...
    ] = ()  # during which it gains more than in the baseline, best first


def list_failures(topology: Topology, kinds: Collection[FailureKind]) -> list[Failure]:
    """Return the failures of ``kinds`` that remove any capacity.

    Without ``topology.routers`` a router's failure is its site's.
    """
    failures = []
    for bundle in range(topology.arc_count // 2):
        ends, links = topology.get_arc_routers(2 * bundle), topology.find_bundle_links(bundle)
        failures.append(Failure(FailureKind.BUNDLE, " - ".join(ends), tuple(links)))
    for router, name in enumerate(topology.router_names if topology.has_routers else ()):
        failures.append(
            Failure(FailureKind.ROUTER, name, tuple(topology.find_router_links(router)))
        )
    for site, name in enumerate(topology.site_names):
        failures.append(Failure(FailureKind.SITE, name, tuple(topology.find_site_links(site))))
    failures += [Failure(FailureKind.GROUP, *group) for group in topology.group_links.items()]
    is_loop = topology.link_source == topology.link_target
    is_live = topology.compute_link_capacity().any(axis=1) & ~is_loop
    return [each for each in failures if each.kind in kinds and is_live[list(each.links)].any()]


class WhatIfAnalysis:
    def __init__(
        self,
        predictor: Predictor,
        intact: Topology,
        topology: Topology,
        worker_count: int,
        show_progress: bool,
    ) -> None:
        """``topology`` is ``intact`` after the failures of the baseline."""
        if worker_count < 1:
            raise InputError(f"worker_count is {worker_count}; expected at least 1")
        self._predictor = predictor
        self._intact = intact
        self._baseline = predictor.predict_baseline(topology)
        self._worker_count = worker_count
        self._show_progress = show_progress

    def rank_failures(self, kinds: Collection[FailureKind]) -> list[FailureImpact]:
        """Return the impacts by descending loss, and then by descending total added delay."""
        failures = list_failures(self._baseline.topology, kinds)
        installed = self._predictor.predict_splits(self._baseline, self._intact)
        evaluate = partial(self._evaluate_failure, installed.paths, installed.flow_gbps)
        impacts = self._evaluate_cases(evaluate, failures)
        return sorted(
            impacts,
            key=lambda each: (-each.lost_gbps, -each.displaced_gbps * each.added_latency_ms),
        )

    def rank_upgrades(
        self, added_gbps: float | None, impacts: Collection[FailureImpact]
    ) -> list[Upgrade]:
        """Try one more circuit on each full bundle. Return those that gain, by gain per added Gbps.

        The circuit has ``added_gbps``, or for None the capacity of the bundle's largest member.
        It is tried in the baseline, and during each of ``impacts`` that loses traffic. The gains
        during failures follow those in the baseline, so one upgrade can have two results.
        """
        cases = self._list_upgrades(added_gbps, self._baseline, find_full_arcs(self._baseline))
        evaluate = partial(self._evaluate_upgrade, added_gbps, self._baseline, ())
        baseline_gbps = _select_gains(cases, self._evaluate_cases(evaluate, cases))
        # Only the repair of a bundle can restore a path.
        is_repairable = self._find_dead_bundles(added_gbps).any()
        impacts = [
            impact
            for impact in impacts
            if impact.lost_gbps > (0 if is_repairable else impact.unreachable_gbps)
        ]
        evaluate_impact = partial(self._evaluate_upgrades_during, added_gbps)
        results = self._evaluate_cases(evaluate_impact, impacts, CASES_PER_TASK)
        failure_gbps: dict[Bundles, dict[Failure, float]] = defaultdict(dict)
        for impact, gains_gbps in zip(impacts, results, strict=True):
            for case, gain_gbps in gains_gbps.items():
                if gain_gbps > (1 + MIN_EXTRA_GAIN) * baseline_gbps.get(case, 0.0):
                    failure_gbps[case][Failure(impact.kind, impact.name, impact.links)] = gain_gbps
        upgrades = [
            self._build_upgrade(added_gbps, case, gain_gbps)
            for case, gain_gbps in baseline_gbps.items()
        ]
        for case, gain_by_failure in failure_gbps.items():
            failures = tuple(sorted(gain_by_failure, key=lambda key: -gain_by_failure[key]))
            upgrade = self._build_upgrade(added_gbps, case, gain_by_failure[failures[0]])
            upgrades.append(replace(upgrade, failures=failures))
        return sorted(upgrades, key=_compute_rank)

    def _build_upgrade(
        self, added_gbps: float | None, bundles: Bundles, gained_gbps: float
    ) -> Upgrade:
        first, *others = (self._intact.get_arc_routers(2 * bundle) for bundle in bundles)
        total_gbps = self._add_circuits(added_gbps, bundles)[1]
        return Upgrade(*first, total_gbps, gained_gbps, tuple(others))

    def _evaluate_cases(
        self, evaluate: Callable[[Case], Result], cases: list[Case], solve_count: int = 1
    ) -> list[Result]:
        """``solve_count`` estimates the solves of one case."""
        work = solve_count * len(cases) * len(self._baseline.demands.source)
        worker_count = min(self._worker_count, 1 + work // MIN_WORK_PER_WORKER)
        chunk_size = max(CASES_PER_TASK // solve_count, 1)
        with start_workers(worker_count, self._show_progress, chunk_size) as workers:
            results = workers.map_tasks(evaluate, cases)
            return list(workers.track_progress(results, "Solving cases", len(cases)))

    def _evaluate_failure(
        self, paths: PathSet, flow_gbps: FloatArray, failure: Failure
    ) -> FailureImpact:
        """``flow_gbps[path]`` is the baseline's traffic on the controllers' ``paths``."""
        baseline = self._baseline
        topology, damaged = baseline.topology, baseline.topology.fail_links(failure.links)
        routing = self._predictor.predict_routing(damaged, baseline, baseline.is_optimal)
        old_ms, new_ms = (
            compute_lowest_latency(each, baseline.demands, baseline.constraints)
            for each in (topology, damaged)
        )
        is_reachable = np.isfinite(new_ms)
        unreachable_gbps = float(_move_rates(baseline.carried_gbps, routing)[~is_reachable].sum())

        remaining = compute_utilization(
            damaged.compute_arc_capacity(), topology.compute_arc_capacity()
        )
        path_gbps = flow_gbps * (1 - paths.compute_path_minimum(remaining))
        displaced_gbps = _move_rates(paths.sum_by_demand(path_gbps), routing) * is_reachable
        weight = displaced_gbps * (routing.carried_gbps > 0)
        # A sibling's own earlier latency stands for that of the traffic that it takes over.
        weight *= baseline.demands.rate_gbps > 0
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

    def _find_dead_bundles(self, added_gbps: float | None) -> BoolArray:
        """Return the bundles of the baseline in which a circuit would open a direction."""
        is_live = self._baseline.topology.compute_arc_capacity().reshape(-1, 2) > 0
        has_members = self._intact.compute_arc_capacity().reshape(-1, 2).any(axis=1)
        # With added_gbps it also opens a retired bundle, or the other direction of a one-way one.
        return np.asarray(
            ~is_live.all(axis=1) if added_gbps else ~is_live.any(axis=1) & has_members
        )

    def _list_upgrades(
        self, added_gbps: float | None, routing: NetworkRouting, is_limiting: BoolArray
    ) -> list[Bundles]:
        """Return the bundles of ``is_limiting[arc]``, the dead ones, and full bundles in series.

        A bundle whose width caps a demand's floor or protected part counts as limiting.
        """
        is_tried = is_limiting.reshape(-1, 2).any(axis=1) | self._find_dead_bundles(added_gbps)
        bundles = np.union1d(np.flatnonzero(is_tried), find_narrow_arcs(routing) // 2).tolist()
        series = list_series_bottlenecks(routing)[: len(bundles)]
        return [*((bundle,) for bundle in bundles), *series]

    def _evaluate_upgrades_during(
        self, added_gbps: float | None, failure: Failure
    ) -> dict[Bundles, float]:
        damaged = self._baseline.topology.fail_links(failure.links)
        routing = self._predictor.predict_baseline(damaged, self._baseline)
        # Every full bundle in every failure would take hours on a large network.
        is_priced = find_priced_arcs(routing)
        cases = self._list_upgrades(added_gbps, routing, is_priced)
        evaluate = partial(self._evaluate_upgrade, added_gbps, routing, failure.links)
        return _select_gains(cases, list(map(evaluate, cases)))

    def _evaluate_upgrade(
        self,
        added_gbps: float | None,
        previous: NetworkRouting,
        failed_links: Collection[int],
        bundles: Bundles,
    ) -> float:
        """Return the gain over ``previous``, which has ``failed_links`` beside the baseline's."""
        topology = self._add_circuits(added_gbps, bundles)[0].fail_links(failed_links)
        routing = self._predictor.predict_routing(topology, previous, previous.is_optimal)
        return _compute_gain(previous, routing, bundles)

    def _add_circuits(self, added_gbps: float | None, bundles: Bundles) -> tuple[Topology, float]:
        """Also return the added Gbps. A circuit has the risks of its bundle's largest member."""
        topology, total_gbps = self._baseline.topology, 0.0
        capacity_gbps = topology.compute_link_capacity()
        for bundle in bundles:
            links = topology.find_bundle_links(bundle)
            member_gbps = (
                topology if capacity_gbps[links].any() else self._intact
            ).compute_link_capacity()
            link = max(links, key=lambda each: sorted(member_gbps[each], reverse=True))
            total_gbps += added_gbps or float(member_gbps[link].max())
            capacity_gbps[link] += added_gbps or member_gbps[link]
        return topology.replace_capacity(capacity_gbps), total_gbps


def _move_rates(rate_gbps: FloatArray, routing: NetworkRouting) -> FloatArray:
    """Return ``rate_gbps[demand]`` at the routers that have the traffic in ``routing``."""
    topology, demands = routing.topology, routing.demands
    if not topology.has_routers:
        return rate_gbps
    has_traffic = np.bincount(demands.source, demands.rate_gbps, topology.router_count) > 0
    return redivide_demands(demands.build_demands(rate_gbps), topology, has_traffic).rate_gbps


def _compute_rank(upgrade: Upgrade) -> tuple[bool, float, int]:
    gain = upgrade.gained_gbps / upgrade.added_gbps
    return bool(upgrade.failures), -round(gain, RANK_DIGIT_COUNT), -len(upgrade.failures)


def _select_gains(cases: Sequence[Bundles], gains_gbps: Sequence[float]) -> dict[Bundles, float]:
    """Return the positive gains. Bundles in series must gain more together than separately."""
    gain_gbps = dict(zip(cases, gains_gbps, strict=True))

    def sum_separate_gains(case: Bundles) -> float:
        return sum(gain_gbps.get((bundle,), 0.0) for bundle in case) if len(case) > 1 else 0.0

    return {
        case: gain_gbps[case]
        for case in cases
        if gain_gbps[case] > (1 + MIN_EXTRA_GAIN) * sum_separate_gains(case)
    }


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
        rates_gbps, tolerance = (baseline.carried_gbps, routing.carried_gbps), ROUNDING_ERROR
    else:
        rates_gbps = baseline.unrefined_gbps, routing.unrefined_gbps
        tolerance = SOLVER_SETTINGS.gap_tolerance
    return _move_rates(rates_gbps[0], routing), rates_gbps[1], tolerance * total_gbps
