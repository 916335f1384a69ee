"""Rank failures by their damage, and upgrades by their gain. Each case starts from one baseline."""

import operator
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from contextlib import AbstractContextManager
from dataclasses import dataclass, field
from enum import StrEnum
from functools import cached_property, partial
from typing import TypeVar

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray
from geltrun.model.classes import CLASS_NAMES, TrafficClass
from geltrun.model.errors import InputError
from geltrun.model.ingress import redivide_demands
from geltrun.model.packing import EPSILON_GBPS
from geltrun.model.paths import PathSet
from geltrun.model.topology import Topology, compute_utilization
from geltrun.solver.refinement import MIN_SHORTFALL
from geltrun.te.offline.bottlenecks import (
    MIN_SHORTFALL_GBPS,
    find_demands_over_cuts,
    find_full_arcs,
    find_narrow_arcs,
    list_limit_weights,
    list_series_bottlenecks,
)
from geltrun.te.offline.controller_splits import Controller
from geltrun.te.offline.prediction import NetworkRouting, Predictor
from geltrun.te.offline.routing import SOLVER_SETTINGS
from geltrun.te.offline.traffic_plan import LinkLoad, compute_lowest_latency
from geltrun.te.provision.workers import Workers, start_workers

Case = TypeVar("Case")
Result = TypeVar("Result")
Bundles = tuple[int, ...]  # that are upgraded together

# Each task carries a copy of the baseline and the deployment.
CASES_PER_TASK = 8
# In cases times demands: about the work that takes as long as starting a process.
MIN_WORK_PER_WORKER = 200_000
MIN_EXTRA_GAIN = 0.01  # of the gains of the separate upgrades
RANK_DIGIT_COUNT = 6  # of the gain per Gbps; further digits are rounding errors
MIN_CUT_GAIN = 0.01  # of the traffic over the cut
MIN_UTILIZATION_GAIN = 1e-4  # by which a failure must exceed an earlier one to be named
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
class ClassLoss:
    lost_gbps: float
    unreachable_gbps: float


@dataclass(frozen=True)
class FailureImpact(Failure):
    """Every value is relative to the baseline."""

    lost_gbps: float
    unreachable_gbps: float  # the part of the loss that has no live path
    displaced_gbps: float  # was on the failed links and still has a path
    added_latency_ms: float  # of the displaced pairs, weighted by their displaced traffic
    max_added_latency_ms: float  # the largest increase of any pair's lowest latency
    classes: dict[str, ClassLoss] = field(default_factory=dict, hash=False)  # each with traffic


@dataclass(frozen=True)
class WorstLoad(LinkLoad):
    """One direction of a bundle, in the failure in which its utilization is highest."""

    baseline_utilization: float
    failure: Failure | None  # None if no failure exceeds the baseline


@dataclass(frozen=True)
class Sweep:
    failures: list[FailureImpact]  # the worst first
    links: list[WorstLoad]  # ordered as in a ``TrafficPlan``


@dataclass(frozen=True)
class Upgrade:
    source: str
    target: str
    added_gbps: float  # in its larger direction, summed over the bundles
    gained_gbps: float  # of carried traffic
    series: tuple[tuple[str, str], ...] = ()  # the ends of other bundles that are upgraded with it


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


@dataclass(frozen=True, eq=False)
class WhatIfAnalysis:
    predictor: Predictor
    intact: Topology
    topology: Topology  # ``intact`` after the failures of the baseline
    worker_count: int
    show_progress: bool

    def __post_init__(self) -> None:
        if self.worker_count < 1:
            raise InputError(f"worker_count is {self.worker_count}; expected at least 1")

    @cached_property
    def _baseline(self) -> NetworkRouting:
        return self.predictor.predict_baseline(self.topology)

    def run_sweep(self, kinds: Collection[FailureKind], predicts_loads: bool = True) -> Sweep:
        """Rank the failures by descending loss, and then by descending total added delay.

        Without ``predicts_loads`` it has no links, which saves the controllers' plans.
        """
        failures = list_failures(self.topology, kinds)
        controllers = self.predictor.replay_controllers(self._baseline, self.intact)
        installed = self.predictor.apply_controller_splits(self._baseline, controllers)
        flows = installed.paths, installed.flow_gbps
        evaluate = partial(self._evaluate_failure, *flows, controllers if predicts_loads else None)
        loads = _WorstLoads(installed, self.topology)
        impacts = []
        for impact, load_gbps in self._evaluate_cases(evaluate, failures, "Sweeping failures"):
            impacts.append(impact)
            if load_gbps is not None:
                loads.record_failure(Failure(impact.kind, impact.name, impact.links), load_gbps)
        impacts.sort(
            key=lambda each: (-each.lost_gbps, -each.displaced_gbps * each.added_latency_ms)
        )
        return Sweep(impacts, loads.list_links() if predicts_loads else [])

    def predict_failure(self, links: Collection[int]) -> NetworkRouting:
        baseline = self._baseline
        if not links:
            return baseline
        damaged = self.topology.fail_links(links)
        return self.predictor.predict_routing(damaged, baseline, baseline.is_optimal)

    def compute_baseline_loss(self, lowest_class: TrafficClass) -> float:
        """Return the Gbps of ``lowest_class`` and above that have a path, but are not carried."""
        baseline, demands = self._baseline, self._baseline.demands
        is_counted = self._find_reachable_demands(self.topology) & (
            demands.pair_class <= lowest_class
        )
        tolerance = MIN_SHORTFALL if baseline.is_optimal else SOLVER_SETTINGS.gap_tolerance
        rate_gbps = demands.rate_gbps * is_counted
        lost_gbps = rate_gbps - baseline.carried_gbps * is_counted
        return _filter_loss(baseline, rate_gbps, lost_gbps, tolerance * float(rate_gbps.sum()))

    def find_limits(
        self, cases: list[tuple[int, ...]], lowest_class: TrafficClass, workers: Workers
    ) -> Iterable[tuple[float, list[FloatArray]]]:
        """For each set of failed links, return the Gbps lost in ``lowest_class`` and above, and
        ``list_limit_weights``. Only traffic with a path counts. No links mean the baseline.
        """
        find_limit = partial(
            self._find_limit, self.compute_baseline_loss(lowest_class), lowest_class
        )
        return workers.track_progress(workers.map_tasks(find_limit, cases), "Checking", len(cases))

    def _find_limit(
        self, baseline_gbps: float, lowest_class: TrafficClass, links: tuple[int, ...]
    ) -> tuple[float, list[FloatArray]]:
        routing, lost_gbps = self.predict_failure(links), baseline_gbps
        if links:
            is_reachable = self._find_reachable_demands(routing.topology)
            classes = _compute_class_losses(self._baseline, routing, is_reachable)
            lost_gbps = operator.sub(*sum_class_losses(classes, lowest_class))
        is_chosen = routing.demands.pair_class <= lowest_class
        return lost_gbps, list_limit_weights(routing, is_chosen) if lost_gbps > 0 else []

    def disconnects_others(self, failure: Failure, lowest_class: TrafficClass) -> bool:
        """Return whether traffic loses its last path, other than a failed site's own."""
        damaged, demands = self.topology.fail_links(failure.links), self._baseline.demands
        is_lost = self._find_reachable_demands(self.topology) & (demands.pair_class <= lowest_class)
        is_lost &= ~self._find_reachable_demands(damaged)
        is_lost &= self.predictor.move_demands(demands, damaged).rate_gbps > 0
        if failure.kind in (FailureKind.SITE, FailureKind.ROUTER):
            is_site = failure.kind is FailureKind.SITE
            names = damaged.site_names if is_site else damaged.router_names
            index = names.index(failure.name)
            site = index if is_site else damaged.router_site[index]
            if is_site or damaged.site_router_count[site] == 1:
                is_lost &= (damaged.router_site[demands.source] != site) & (demands.target != site)
        return bool(is_lost.any())

    def _find_reachable_demands(self, topology: Topology) -> BoolArray:
        return np.isfinite(self._compute_lowest_latency(topology))

    def _compute_lowest_latency(self, topology: Topology) -> FloatArray:
        topology = self.predictor.close_drained_exits(topology)
        constraints = self.predictor.build_constraints(topology).remove_hop_limit()
        return compute_lowest_latency(topology, self._baseline.demands, constraints)

    def rank_upgrades(self, added_gbps: float | None) -> list[Upgrade]:
        """Try one more circuit on each full bundle. Return those that gain, by gain per added Gbps.

        The circuit has ``added_gbps``, or for None the capacity of the bundle's largest member.
        """
        cases = self._list_upgrades(added_gbps)
        evaluate = partial(self._evaluate_upgrade, added_gbps)
        gains_gbps = list(self._evaluate_cases(evaluate, cases, "Ranking upgrades"))
        upgrades = [
            self._build_upgrade(added_gbps, case, gain_gbps)
            for case, gain_gbps in _select_gains(cases, gains_gbps).items()
        ]
        return sorted(
            upgrades, key=lambda e: -round(e.gained_gbps / e.added_gbps, RANK_DIGIT_COUNT)
        )

    def start_workers(
        self, solve_count: int, chunk_size: int = 1
    ) -> AbstractContextManager[Workers]:
        """Start as many processes as ``solve_count`` solves of the network can use."""
        work = solve_count * len(self.predictor.demands.source)
        worker_count = min(self.worker_count, 1 + work // MIN_WORK_PER_WORKER)
        return start_workers(worker_count, self.show_progress, chunk_size)

    def _build_upgrade(
        self, added_gbps: float | None, bundles: Bundles, gained_gbps: float
    ) -> Upgrade:
        first, *others = (self.intact.get_arc_routers(2 * bundle) for bundle in bundles)
        total_gbps = self._add_circuits(added_gbps, bundles)[1]
        return Upgrade(*first, total_gbps, gained_gbps, tuple(others))

    def _evaluate_cases(
        self, evaluate: Callable[[Case], Result], cases: list[Case], label: str
    ) -> Iterator[Result]:
        with self.start_workers(len(cases), CASES_PER_TASK) as workers:
            yield from workers.track_progress(workers.map_tasks(evaluate, cases), label, len(cases))

    def _evaluate_failure(
        self,
        paths: PathSet,
        flow_gbps: FloatArray,
        controllers: Sequence[Controller] | None,
        failure: Failure,
    ) -> tuple[FailureImpact, FloatArray | None]:
        """Also return the load by arc, if ``controllers`` is given.

        ``flow_gbps[path]`` is the baseline's traffic on the controllers' ``paths``.
        """
        baseline, routing = self._baseline, self.predict_failure(failure.links)
        topology, damaged = baseline.topology, routing.topology
        old_ms, new_ms = map(self._compute_lowest_latency, (topology, damaged))
        is_reachable = np.isfinite(new_ms)
        remaining = compute_utilization(
            damaged.compute_arc_capacity(), topology.compute_arc_capacity()
        )
        path_gbps = flow_gbps * (1 - paths.compute_path_minimum(remaining))
        displaced_gbps = _move_rates(paths.sum_by_demand(path_gbps), routing) * is_reachable
        weight = displaced_gbps * (routing.carried_gbps > 0)
        # A sibling's own earlier latency stands for that of the traffic that it takes over.
        weight *= baseline.demands.rate_gbps > 0
        classes = _compute_class_losses(baseline, routing, is_reachable)
        impact = FailureImpact(
            failure.kind,
            failure.name,
            failure.links,
            sum((each.lost_gbps for each in classes.values()), 0.0),
            sum((each.unreachable_gbps for each in classes.values()), 0.0),
            float(displaced_gbps.sum()),
            float(
                weight @ (routing.latency_ms - baseline.latency_ms) / (weight.sum() + EPSILON_GBPS)
            ),
            float((new_ms[is_reachable] - old_ms[is_reachable]).max(initial=0)),
            classes,
        )
        if controllers is None:
            return impact, None
        return impact, _compute_load(self.predictor.predict_next_splits(routing, controllers))

    def _find_dead_bundles(self, added_gbps: float | None) -> BoolArray:
        """Return the bundles of the baseline in which a circuit would open a direction."""
        is_live = self._baseline.topology.compute_arc_capacity().reshape(-1, 2) > 0
        has_members = self.intact.compute_arc_capacity().reshape(-1, 2).any(axis=1)
        # With added_gbps it also opens a retired bundle, or the other direction of a one-way one.
        return np.asarray(
            ~is_live.all(axis=1) if added_gbps else ~is_live.any(axis=1) & has_members
        )

    def _list_upgrades(self, added_gbps: float | None) -> list[Bundles]:
        """Return the full bundles, the dead ones, and full bundles in series.

        A bundle whose width caps a demand's floor or protected part counts as full.
        """
        routing = self._baseline
        is_full = find_full_arcs(routing).reshape(-1, 2).any(axis=1)
        is_tried = is_full | self._find_dead_bundles(added_gbps)
        bundles = np.union1d(np.flatnonzero(is_tried), find_narrow_arcs(routing) // 2).tolist()
        series = list_series_bottlenecks(routing)[: len(bundles)]
        return [*((bundle,) for bundle in bundles), *series]

    def _evaluate_upgrade(self, added_gbps: float | None, bundles: Bundles) -> float:
        baseline, topology = self._baseline, self._add_circuits(added_gbps, bundles)[0]
        routing = self.predictor.predict_routing(topology, baseline, baseline.is_optimal)
        return _compute_gain(baseline, routing, bundles)

    def _add_circuits(self, added_gbps: float | None, bundles: Bundles) -> tuple[Topology, float]:
        """Also return the added Gbps. A circuit has the risks of its bundle's largest member."""
        topology, total_gbps = self._baseline.topology, 0.0
        capacity_gbps = topology.compute_link_capacity()
        for bundle in bundles:
            links = topology.find_bundle_links(bundle)
            member_gbps = (
                topology if capacity_gbps[links].any() else self.intact
            ).compute_link_capacity()
            link = max(links, key=lambda each: sorted(member_gbps[each], reverse=True))
            total_gbps += added_gbps or float(member_gbps[link].max())
            capacity_gbps[link] += added_gbps or member_gbps[link]
        return topology.replace_capacity(capacity_gbps), total_gbps


def sum_class_losses(
    classes: dict[str, ClassLoss], lowest_class: TrafficClass
) -> tuple[float, float]:
    """Return the lost and the unreachable Gbps of ``lowest_class`` and above."""
    losses = [each for name, each in classes.items() if name in CLASS_NAMES[: lowest_class + 1]]
    return sum(e.lost_gbps for e in losses), sum(e.unreachable_gbps for e in losses)


class _WorstLoads:
    def __init__(self, baseline: NetworkRouting, topology: Topology) -> None:
        """``topology`` still has the capacity that ``Predictor.close_drained_exits`` removes."""
        self._topology, self._load_gbps = topology, _compute_load(baseline)
        self._capacity_gbps = topology.compute_arc_capacity()
        self._baseline_utilization = compute_utilization(self._load_gbps, self._capacity_gbps)
        self._failures: list[Failure | None] = [None] * topology.arc_count

    def record_failure(self, failure: Failure, load_gbps: FloatArray) -> None:
        capacity_gbps = self._topology.compute_arc_capacity(failure.links)
        worst = compute_utilization(self._load_gbps, self._capacity_gbps)
        is_worse = compute_utilization(load_gbps, capacity_gbps) > worst + MIN_UTILIZATION_GAIN
        self._load_gbps[is_worse] = load_gbps[is_worse]
        self._capacity_gbps[is_worse] = capacity_gbps[is_worse]
        for arc in np.flatnonzero(is_worse).tolist():
            self._failures[arc] = failure

    def list_links(self) -> list[WorstLoad]:
        utilization = compute_utilization(self._load_gbps, self._capacity_gbps)
        columns = self._capacity_gbps, self._load_gbps, utilization, self._baseline_utilization
        return [
            WorstLoad(*self._topology.get_arc_routers(arc), *row, failure=self._failures[arc])  # type: ignore[misc]  # row has four values
            for arc, row in enumerate(np.column_stack(columns).tolist())
        ]


def _compute_load(routing: NetworkRouting) -> FloatArray:
    return routing.paths.compute_arc_load(routing.flow_gbps, routing.topology.arc_count)


def _move_rates(rate_gbps: FloatArray, routing: NetworkRouting) -> FloatArray:
    """Return ``rate_gbps[demand]`` at the routers that have the traffic in ``routing``."""
    topology, demands = routing.topology, routing.demands
    if not topology.has_routers:
        return rate_gbps
    has_traffic = np.bincount(demands.source, demands.rate_gbps, topology.router_count) > 0
    return redivide_demands(demands.build_demands(rate_gbps), topology, has_traffic).rate_gbps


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


def _compute_class_losses(
    baseline: NetworkRouting, routing: NetworkRouting, is_reachable: BoolArray
) -> dict[str, ClassLoss]:
    """One class's gain does not offset another's loss."""
    previous_gbps, carried_gbps, tolerance_gbps = _compare_routings(baseline, routing)
    previous_gbps = previous_gbps * is_reachable
    disconnected_gbps = _move_rates(baseline.carried_gbps, routing) * ~is_reachable
    losses = {}
    for traffic_class in np.unique(baseline.demands.pair_class):
        is_in_class = baseline.demands.pair_class == traffic_class
        lost_gbps = (previous_gbps - carried_gbps) * is_in_class
        unreachable_gbps = float(disconnected_gbps[is_in_class].sum())
        congestion_gbps = _filter_loss(routing, previous_gbps, lost_gbps, tolerance_gbps)
        losses[CLASS_NAMES[traffic_class]] = ClassLoss(
            unreachable_gbps + congestion_gbps, unreachable_gbps
        )
    return losses


def _filter_loss(
    routing: NetworkRouting, previous_gbps: FloatArray, lost_gbps: FloatArray, tolerance_gbps: float
) -> float:
    """A loss within the solver's tolerance counts only for demands over an overloaded cut."""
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
