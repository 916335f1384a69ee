"""The controllers' logged demand estimates, and the replans of the central baseline on them."""

import heapq
import itertools
import math
import sys
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field, replace
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from geltrun.lab.evaluation.conditions import RunContext
from geltrun.lab.evaluation.replay import CycleTraffic
from geltrun.model.arrays import FloatArray, take_matches
from geltrun.model.events import DemandEstimated, LeadershipChanged
from geltrun.model.limits import MAX_CONTROLLERS_PER_SLICE
from geltrun.model.node import NodeId, Role
from geltrun.model.traffic import MIN_READ_INTERVAL_S, Demands, Pairs, match_pairs
from geltrun.ops.history.reading import read_corrected_events
from geltrun.storage.run_directory import RunDirectory

DISAGREEMENT_RATIO = 1.1
# A central replan also gets the estimates that are logged this many scenario seconds after it.
SIMULTANEOUS_S = MIN_READ_INTERVAL_S / 2


class Estimate(NamedTuple):
    cycle: int
    time_s: float  # the start of the cycle for a controller's first estimate in it
    slice_index: int
    rate_gbps: FloatArray  # [pair]; NaN if not observed
    lacks_classes: bool = False  # each pair has the sum of its two sites' classes

    def divide_among_classes(self, traffic: CycleTraffic) -> "Estimate":
        """Release 0.4 logged no classes, so its estimates get the mix of the true traffic."""
        if not self.lacks_classes:
            return self
        total_gbps = _match_site_pairs(traffic.mean, traffic.mean)
        fraction = traffic.mean.rate_gbps / np.where(total_gbps > 0, total_gbps, 1.0)
        return self._replace(rate_gbps=self.rate_gbps * fraction, lacks_classes=False)


class Replan(NamedTuple):
    time_s: float
    candidates: list[Demands]  # the central baseline gets the one that delivers the most


@dataclass(eq=False)
class CycleEstimates:
    replans: list[Replan] = field(default_factory=list)
    settled: dict[int, Estimate] = field(default_factory=dict)  # by slice, the last of the cycle
    disagreement: float | None = None  # of the first estimates


class EstimateReader:
    """Reads ``cycles`` in order, and holds only each controller's latest estimate."""

    def __init__(
        self, directory: RunDirectory, context: RunContext, cycles: range, pairs: Pairs
    ) -> None:
        self._settings = context.settings
        streams = (
            _read_estimates(
                directory, NodeId(Role.CONTROLLER, index, instance), context, cycles, pairs
            )
            for index in range(context.network.slice_count)
            for instance in range(MAX_CONTROLLERS_PER_SLICE)
        )
        self._estimates = iter(heapq.merge(*streams, key=attrgetter("cycle", "time_s")))
        self._next_estimate = next(self._estimates, None)

    def read_cycle(self, traffic: CycleTraffic) -> CycleEstimates:
        """The central baseline replans on each new estimate, but at most once per row.

        If every controller is down, it reads the previous row without noise.
        """
        settings, result = self._settings, CycleEstimates()
        latest: dict[int, Estimate] = {}  # by slice
        settled_at_s = settings.compute_settled_time(traffic.cycle)

        def get_next_time() -> float:
            estimate = self._next_estimate
            return estimate.time_s if estimate and estimate.cycle <= traffic.cycle else math.inf

        def take_estimates(until_s: float) -> dict[int, Estimate]:
            taken = {}
            while (estimate := self._next_estimate) and get_next_time() <= until_s:
                self._next_estimate = next(self._estimates, None)
                estimate = estimate.divide_among_classes(traffic)
                taken[estimate.slice_index] = latest[estimate.slice_index] = estimate
                if estimate.time_s <= settled_at_s:
                    result.settled[estimate.slice_index] = estimate
            return taken

        for start_s, end_s in itertools.pairwise(traffic.boundary_s):
            if (time_s := max(get_next_time(), start_s)) >= end_s:
                continue
            fresh = take_estimates(time_s)
            if time_s == traffic.boundary_s[0]:
                result.disagreement = _compute_disagreement(fresh.values())
            fresh |= take_estimates(
                time_s + SIMULTANEOUS_S * settings.cycle_s / settings.interval_s
            )
            # Stale estimates dilute a change that only some controllers have read.
            groups = [latest, fresh] if len(fresh) < len(latest) else [latest]
            means = [_compute_mean(group.values(), traffic.previous_row) for group in groups]
            result.replans.append(Replan(time_s, means))
        take_estimates(sys.float_info.max)
        result.replans = result.replans or [Replan(traffic.boundary_s[0], [traffic.previous_row])]
        return result


def _compute_disagreement(estimates: Iterable[Estimate]) -> float | None:
    """Return the fraction of pairs on which two controllers differ by 10% or more."""
    fractions = []
    for first, second in itertools.pairwise(each.rate_gbps for each in estimates):
        high, low = np.maximum(first, second), np.minimum(first, second)
        if (high > 0).any():
            fractions.append((high >= DISAGREEMENT_RATIO * low)[high > 0].mean())
    return float(np.mean(fractions)) if fractions else None


def _compute_mean(estimates: Iterable[Estimate], pairs: Pairs) -> Demands:
    rate_gbps = np.array([each.rate_gbps for each in estimates], np.float64)
    observer_count = np.maximum(np.isfinite(rate_gbps).sum(axis=0), 1)
    return pairs.build_demands(np.nansum(rate_gbps, axis=0) / observer_count)


def _match_site_pairs(demands: Demands, pairs: Pairs) -> FloatArray:
    """Return the rate of all classes between each pair's sites; NaN if ``demands`` lacks them."""
    merged = replace(demands, traffic_class=demands.pair_class).merge_classes()
    return take_matches(merged.rate_gbps, match_pairs(pairs.source, pairs.target, merged), np.nan)


def _read_estimates(
    directory: RunDirectory, node: NodeId, context: RunContext, cycles: range, pairs: Pairs
) -> Iterator[Estimate]:
    """Yield the estimates that a controller made while it was not a standby."""
    settings, corrections = context.settings, context.controller_corrections.get(node, {})
    path, since_s = directory.get_event_log_path(node), settings.get_cycle_start(cycles.start - 1)
    cycle, is_standby = None, False
    for event in read_corrected_events(
        path, [DemandEstimated, LeadershipChanged], since_s, corrections
    ):
        if isinstance(event, LeadershipChanged):
            is_standby = event.is_standby
        if not isinstance(event, DemandEstimated) or event.cycle < cycles.start:
            continue
        if corrections and abs(event.cycle - settings.get_cycle(event.time_s)) > 1:
            continue  # It was made on a wrong clock, for another cycle.
        time_s = event.time_s if event.cycle == cycle else settings.get_cycle_start(event.cycle)
        cycle, rate_gbps = event.cycle, event.demands.rate_gbps
        if not is_standby:
            if lacks_classes := pairs.has_classes and not event.demands.has_classes:
                rate_gbps = _match_site_pairs(event.demands, pairs)
            elif not np.array_equal(pairs.pair_keys, event.demands.pair_keys):
                rate_gbps = take_matches(rate_gbps, pairs.find_pairs_in(event.demands), np.nan)
            yield Estimate(cycle, time_s, node.index, rate_gbps.astype(np.float32), lacks_classes)
        elif cycle >= cycles.stop:
            return
