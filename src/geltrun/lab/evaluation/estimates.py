"""The controllers' logged demand estimates, and the replans of the central baseline on them."""

import itertools
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from geltrun.lab.evaluation.conditions import Environment
from geltrun.lab.evaluation.replay import CycleTraffic
from geltrun.model.arrays import FloatArray, take_matches
from geltrun.model.events import DemandEstimated
from geltrun.model.node import NodeId, Role
from geltrun.model.settings import ClusterSettings
from geltrun.model.traffic import MIN_READ_INTERVAL_S, Demands, Pairs
from geltrun.storage.event_log import read_events
from geltrun.storage.run_directory import RunDirectory

DISAGREEMENT_RATIO = 1.1
# A central replan also gets the estimates that are logged this many scenario seconds after it.
SIMULTANEOUS_S = MIN_READ_INTERVAL_S / 2


class Estimate(NamedTuple):
    time_s: float  # the start of the cycle for a controller's first estimate in it
    slice_index: int
    rate_gbps: FloatArray  # [pair]; NaN if not observed


class Replan(NamedTuple):
    time_s: float
    candidates: list[Demands]  # the central baseline gets the one that delivers the most


@dataclass(frozen=True, eq=False)
class CycleEstimates:
    estimates: list[Estimate] = field(default_factory=list)  # each controller's in order of time

    def find_latest(self, time_s: float) -> dict[int, Estimate]:
        return {each.slice_index: each for each in self.estimates if each.time_s <= time_s}

    def list_replans(self, traffic: CycleTraffic, settings: ClusterSettings) -> Iterator[Replan]:
        """Replan as soon as a controller has a new estimate, but at most once per row.

        If every controller is down, the central baseline reads the previous row without noise.
        """
        if not self.estimates:
            yield Replan(traffic.boundary_s[0], [traffic.previous_row])
        used_until_s = -np.inf
        for start_s, end_s in itertools.pairwise(traffic.boundary_s):
            new_times_s = [each.time_s for each in self.estimates if each.time_s > used_until_s]
            if (time_s := max(min(new_times_s, default=end_s), start_s)) >= end_s:
                continue
            known_until_s = time_s + SIMULTANEOUS_S * settings.cycle_s / settings.interval_s
            latest = list(self.find_latest(known_until_s).values())
            # Stale estimates dilute a change that only some controllers have read.
            fresh = [each for each in latest if each.time_s > used_until_s]
            groups = [latest, fresh] if len(fresh) < len(latest) else [latest]
            yield Replan(time_s, [_compute_mean(group, traffic.previous_row) for group in groups])
            used_until_s = known_until_s

    def compute_disagreement(self, time_s: float) -> float | None:
        """Return the fraction of pairs on which two controllers differ by 10% or more."""
        fractions = []
        rates_gbps = (each.rate_gbps for each in self.find_latest(time_s).values())
        for first, second in itertools.pairwise(rates_gbps):
            high, low = np.maximum(first, second), np.minimum(first, second)
            if (high > 0).any():
                fractions.append((high >= DISAGREEMENT_RATIO * low)[high > 0].mean())
        return float(np.mean(fractions)) if fractions else None


def _compute_mean(estimates: Iterable[Estimate], pairs: Pairs) -> Demands:
    rate_gbps = np.array([each.rate_gbps for each in estimates], np.float64)
    observer_count = np.maximum(np.isfinite(rate_gbps).sum(axis=0), 1)
    return pairs.build_demands(np.nansum(rate_gbps, axis=0) / observer_count)


def read_estimates(
    run_directory: RunDirectory, environment: Environment, cycles: range, pairs: Pairs
) -> dict[int, CycleEstimates]:
    by_cycle, settings = {cycle: CycleEstimates() for cycle in cycles}, environment.settings
    since_s = settings.get_cycle_start(cycles.start - 1)
    for slice_index in range(environment.network.slice_count):
        path = run_directory.get_event_log_path(NodeId(Role.CONTROLLER, slice_index))
        cycle = None
        for event in read_events(path, [DemandEstimated], since_s):
            if not isinstance(event, DemandEstimated) or event.cycle < cycles.start:
                continue
            if event.cycle >= cycles.stop:
                break
            time_s = event.time_s if event.cycle == cycle else settings.get_cycle_start(event.cycle)
            cycle, index = event.cycle, pairs.find_pairs_in(event.demands)
            rate_gbps = take_matches(event.demands.rate_gbps, index, np.nan).astype(np.float32)
            by_cycle[cycle].estimates.append(Estimate(time_s, slice_index, rate_gbps))
    return by_cycle
