"""Select the cheapest circuits with which the chosen classes lose nothing in any swept failure.

This is Benders' decomposition. The master program chooses ``count[candidate]``, integers that

    minimize  cost @ count  subject to  cut.coefficient @ count >= cut.minimum  for each known cut

and ``capacity_cuts`` adds the cuts that its choice violates. The first rounds solve the linear
relaxation, which finds most cuts cheaply. Only the failures that have lost traffic take part.

The cuts assume an ideal routing. So a sweep of the upgraded network has the last word: it adds the
failures that now lose traffic, and asks for more capacity where latency bounds or shares still lose
some. See journal/upgrade-selection.md.
"""

import itertools
import logging
from collections.abc import Callable, Collection, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import partial

import numpy as np
from scipy.optimize import Bounds, LinearConstraint, milp
from scipy.sparse import csr_array, vstack

from geltrun.model.arrays import FloatArray
from geltrun.model.classes import CLASS_NAMES, TrafficClass
from geltrun.model.errors import InputError, RunError
from geltrun.model.limits import MAX_LINK_COUNT
from geltrun.model.topology import Topology
from geltrun.model.traffic import Demands
from geltrun.te.offline.capacity_cuts import Cut, CutFinder, Verdict, price_closed_arcs
from geltrun.te.offline.circuits import (
    Circuit,
    name_circuits,
    select_cheapest_circuits,
)
from geltrun.te.offline.what_if import (
    FailureImpact,
    FailureKind,
    WhatIfAnalysis,
    list_failures,
    sum_class_losses,
)
from geltrun.te.provision.workers import Workers

Key = tuple[str, str]  # a failure's kind and name
BASELINE: Key = ("", "")

MAX_RELAXED_ROUNDS = 40
MIN_RELAXED_GAIN = 0.002  # of the cost, in RELAXED_WINDOW rounds
RELAXED_WINDOW = 3
# After so many rounds no selected circuit is removed again, so that the rounds end.
MAX_FREE_ROUNDS = 30
MAX_FREE_SWEEPS = 3
MAX_FREE_CORRECTIONS = 12
MAX_SWEEPS = 20
MAX_CORRECTIONS = 50
SOLVES_PER_FAILURE = 32  # an estimate, for the number of processes
MAX_TESTED_COUNT = 64  # failures per round; the others wait until these lose nothing
MASTER_OPTIONS = {"mip_rel_gap": 0.005, "node_limit": 1000}
TIE_COST = 1e-6  # of the mean cost; of two sets of equal cost, the one with fewer circuits wins
FRACTION_STEP = 2.0**-16  # in circuits
MIN_STEP = 1e-4  # in circuits, by which a cut excludes an integer count; above HiGHS's tolerance

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class UpgradePlan:
    classes: tuple[str, ...]  # the chosen ones, and those above them
    circuits: tuple[Circuit, ...]
    cost: float
    min_cost: float  # no set of the candidates that suffices costs less
    # What the chosen classes still lose. Both are empty if the candidates suffice.
    baseline_lost_gbps: float  # of the traffic that has a path
    remaining_failures: tuple[FailureImpact, ...]  # those that lose traffic which has a path
    # The failures that leave traffic without a path, other than a failed site's own.
    disconnecting_failures: tuple[FailureImpact, ...]


class _Master:
    def __init__(self, cost: FloatArray) -> None:
        self._unit = float(cost.mean()) if cost.any() else 1.0
        self._cost = cost / self._unit + TIE_COST
        self._rows: list[csr_array] = []
        self._minimums: list[float] = []
        self.count, self.min_count = np.zeros((2, len(cost)))
        self.min_cost = 0.0
        self.is_relaxation = True  # False once it may exclude a set that suffices

    def add_cut(self, cut: Cut) -> None:
        """One circuit cannot count for more than the whole minimum, which tightens the cut."""
        coefficient = np.minimum(cut.coefficient, cut.minimum)
        scale = coefficient.max()
        self._rows.append(csr_array(coefficient[None] / scale))
        is_integer = np.array_equal(self.count, self.count.round())
        excluded = coefficient @ self.count / scale + MIN_STEP if is_integer else 0.0
        self._minimums.append(max(cut.minimum / scale, excluded))

    def keep_circuits(self) -> None:
        self.min_count, self.is_relaxation = self.count, False

    def solve_program(self, is_integer: bool) -> None:
        if not self._rows:
            return
        result = milp(
            self._cost,
            integrality=is_integer * np.ones(len(self._cost)),
            bounds=Bounds(self.min_count, np.inf),
            constraints=LinearConstraint(vstack(self._rows), self._minimums, np.inf),
            options=dict(MASTER_OPTIONS),
        )
        if result.x is None:
            raise RunError(f"the selection of upgrades failed: {result.message}")
        # Rounded down, a fraction would violate its cuts again.
        steps = np.ceil(result.x / FRACTION_STEP - FRACTION_STEP)
        self.count = (result.x.round() if is_integer else FRACTION_STEP * steps).clip(0)
        if self.count.sum() > MAX_LINK_COUNT:
            raise InputError(
                f"the upgrades need over {MAX_LINK_COUNT:,} circuits; expected larger candidates"
            )
        if self.is_relaxation:
            bound = result.mip_dual_bound if is_integer else result.fun
            self.min_cost = max(self.min_cost, self._unit * (bound - TIE_COST * self.count.sum()))


class UpgradeSelection:
    def __init__(
        self,
        build_analysis: Callable[[Sequence[Circuit]], WhatIfAnalysis],
        candidates: Sequence[Circuit],
        kinds: Collection[FailureKind],
        lowest_class: TrafficClass,
    ) -> None:
        """``build_analysis`` returns that of the network with the given circuits added."""
        self._build_analysis, self._kinds, self._lowest_class = build_analysis, kinds, lowest_class
        self._original = self._analysis = build_analysis(())
        self._candidates = select_cheapest_circuits(candidates)
        complete = build_analysis(self._candidates)
        # New routes can lower the default depth, and the cuts must hold without them too.
        depth = max(each.predictor.max_segment_depth or 0 for each in (self._original, complete))
        predictor = replace(complete.predictor, max_segment_depth=depth or None)
        self._finder = CutFinder(predictor, complete.topology, len(self._candidates), lowest_class)
        self._links_by_key = self._list_failed_links(complete.topology)
        self._master = _Master(np.array([each.cost for each in self._candidates]))
        self._circuits: list[Circuit] = []  # those of ``_analysis``
        self._active_keys: dict[Key, None] = {}  # of the failures that take part, the worst first
        self._limited_keys: set[Key] = set()  # see ``Verdict``

    def select_circuits(self, impacts: Sequence[FailureImpact] | None) -> UpgradePlan:
        """``impacts`` is the sweep without upgrades, if it is known."""
        if impacts is None:
            impacts = self._original.run_sweep(self._kinds, predicts_loads=False).failures
        has_new_arcs = _count_live_arcs(self._finder.topology) > _count_live_arcs(
            self._original.topology
        )
        for sweep_index in range(MAX_SWEEPS if self._candidates else 0):
            lossy_keys = list(self._list_losses(impacts))
            keys = lossy_keys.copy()
            if has_new_arcs:  # A new route can reconnect traffic.
                keys += [BASELINE, *((e.kind, e.name) for e in impacts if e.unreachable_gbps)]
            if self._limited_keys >= set(lossy_keys) and self._active_keys.keys() >= set(keys):
                break
            self._active_keys |= dict.fromkeys(keys)
            if sweep_index >= MAX_FREE_SWEEPS:
                self._master.keep_circuits()
            swept = self._analysis
            with self._original.start_workers(
                SOLVES_PER_FAILURE * len(self._active_keys)
            ) as workers:
                self._remove_losses(lossy_keys, workers)
            if self._analysis is swept:
                break
            impacts = self._analysis.run_sweep(self._kinds, predicts_loads=False).failures
        return self._build_plan(impacts)

    def _remove_losses(self, lossy_keys: list[Key], workers: Workers) -> None:
        """Select circuits until the predicted routing loses nothing in these failures."""
        master, corrected_keys = self._master, list[Key]()
        for index in range(MAX_CORRECTIONS):
            self._run_rounds(workers)
            selected = np.arange(len(master.count)).repeat(master.count.astype(int))
            circuits = sorted((self._candidates[each] for each in selected), key=_get_ends)
            if (circuits := name_circuits(self._original.topology, circuits)) != self._circuits:
                self._analysis, self._circuits = self._build_analysis(circuits), circuits
            keys = [each for each in corrected_keys or lossy_keys if each not in self._limited_keys]
            if not (cuts := self._find_corrections(keys, workers)):
                return
            corrected_keys = list(dict.fromkeys([*corrected_keys, *cuts]))
            if index >= MAX_FREE_CORRECTIONS:
                master.keep_circuits()
            master.is_relaxation = False
            for cut in cuts.values():
                master.add_cut(cut)

    def _find_corrections(self, keys: list[Key], workers: Workers) -> dict[Key, Cut]:
        """Ask for as much more capacity as the prediction loses, on the arcs that limit it."""
        analysis, complete, cuts = self._analysis, self._finder.topology, {}
        links_by_key = self._list_failed_links(analysis.topology)
        keys = [key for key in keys if key in links_by_key]
        losses = analysis.find_limits([links_by_key[e] for e in keys], self._lowest_class, workers)
        for key, (lost_gbps, weights) in zip(keys, losses, strict=True):
            if not weights:
                continue
            circuit_gbps = self._finder.compute_circuit_capacity(self._links_by_key[key])
            capacity_gbps = analysis.topology.compute_arc_capacity(links_by_key[key])
            is_open = _renumber_arcs(capacity_gbps, analysis.topology, complete) > 0
            for weight in weights:
                weight = _renumber_arcs(weight, analysis.topology, complete)
                weight = price_closed_arcs(complete, weight, is_open)
                if (coefficient := weight @ circuit_gbps).any():
                    logger.debug("%s still loses %g Gbps", key, lost_gbps)
                    cuts[key] = Cut(coefficient, coefficient @ self._master.count + lost_gbps)
                    break
        return cuts

    def _list_failed_links(self, topology: Topology) -> dict[Key, tuple[int, ...]]:
        failures = list_failures(topology, self._kinds)
        return {BASELINE: (), **{(each.kind, each.name): each.links for each in failures}}

    def _run_rounds(self, workers: Workers) -> None:
        """Return once the master's count has integers that violate no cut of an active failure."""
        master = self._master
        keys, costs = list(self._active_keys), []
        is_integer, integer_round_count = not master.is_relaxation, 0

        def test_failures(selected: list[Key]) -> Iterator[tuple[Key, Verdict]]:
            test_circuits = partial(self._finder.test_circuits, master.count, is_integer)
            verdicts = workers.map_tasks(test_circuits, map(self._links_by_key.get, selected))
            return zip(selected, verdicts, strict=True)

        for _ in workers.track_progress(itertools.count(), "Rounds of the selection", 0):
            master.solve_program(is_integer)
            costs.append(master.min_cost)
            violated_keys: list[Key] = []
            # The failures that were violated last come first, and a batch with a cut is the last.
            for start in range(0, len(keys), MAX_TESTED_COUNT):
                for key, verdict in test_failures(keys[start : start + MAX_TESTED_COUNT]):
                    self._limited_keys.update([key] * verdict.is_limited)
                    violated_keys += [key] * bool(verdict.cuts)
                    for cut in verdict.cuts:
                        master.add_cut(cut)
                if violated_keys:
                    end = start + MAX_TESTED_COUNT
                    keys = list(dict.fromkeys([*violated_keys, *keys[end:], *keys[:end]]))
                    break
            logger.debug("cost %g: %d failures have cuts", costs[-1], len(violated_keys))
            if not is_integer:
                earlier_cost = costs[-1 - RELAXED_WINDOW] if len(costs) > RELAXED_WINDOW else 0
                has_stalled = costs[-1] < (1 + MIN_RELAXED_GAIN) * earlier_cost
                is_integer = has_stalled or not violated_keys or len(costs) >= MAX_RELAXED_ROUNDS
            elif not violated_keys:
                return
            elif (integer_round_count := integer_round_count + 1) >= MAX_FREE_ROUNDS:
                master.keep_circuits()

    def _list_losses(self, impacts: Sequence[FailureImpact]) -> dict[Key, float]:
        """Return the chosen classes' positive losses of traffic that has a path."""
        losses_gbps = {BASELINE: self._analysis.compute_baseline_loss(self._lowest_class)}
        for each in impacts:
            lost_gbps, unreachable_gbps = sum_class_losses(each.classes, self._lowest_class)
            losses_gbps[each.kind, each.name] = lost_gbps - unreachable_gbps
        return {key: lost_gbps for key, lost_gbps in losses_gbps.items() if lost_gbps > 0}

    def _build_plan(self, impacts: Sequence[FailureImpact]) -> UpgradePlan:
        analysis, circuits = self._analysis, self._circuits
        losses_gbps, cost = self._list_losses(impacts), sum(each.cost for each in circuits)
        classes = np.unique(analysis.predictor.demands.pair_class)
        return UpgradePlan(
            tuple(CLASS_NAMES[each] for each in classes if each <= self._lowest_class),
            tuple(circuits),
            float(cost),
            float(min(self._master.min_cost, cost)),
            losses_gbps.get(BASELINE, 0.0),
            tuple(each for each in impacts if (each.kind, each.name) in losses_gbps),
            tuple(
                each
                for each in impacts
                if sum_class_losses(each.classes, self._lowest_class)[1]
                and analysis.disconnects_others(each, self._lowest_class)
            ),
        )


def find_lowest_class(demands: Demands, classes: Collection[str]) -> TrafficClass:
    """Return the lowest of ``classes``. Raise ``InputError`` if it covers no demand."""
    if not classes or not set(classes) <= set(CLASS_NAMES):
        raise InputError(f"classes is {list(classes)}; expected some of {', '.join(CLASS_NAMES)}")
    lowest_class = TrafficClass(max(map(CLASS_NAMES.index, classes)))
    if demands.pair_class.min(initial=TrafficClass.BULK) > lowest_class:
        raise InputError(f"the traffic has no class {CLASS_NAMES[lowest_class]}")
    return lowest_class


def _renumber_arcs(value: FloatArray, topology: Topology, complete: Topology) -> FloatArray:
    """The two number their new bundles differently."""
    by_ends = dict(zip(zip(topology.arc_tail, topology.arc_head, strict=True), value, strict=True))
    all_ends = zip(complete.arc_tail, complete.arc_head, strict=True)
    return np.array([by_ends.get(ends, 0.0) for ends in all_ends])


def _count_live_arcs(topology: Topology) -> int:
    return int(np.count_nonzero(topology.compute_arc_capacity()))


def _get_ends(circuit: Circuit) -> tuple[str, str]:
    return circuit.source, circuit.target
