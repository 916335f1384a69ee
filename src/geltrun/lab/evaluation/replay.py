"""Replay one cycle's true demand through every forwarding state that the routers recorded."""

import heapq
import itertools
import math
from bisect import bisect_right
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from operator import attrgetter
from typing import NamedTuple

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import connected_components

from geltrun.lab.evaluation.arc_loads import Peaks
from geltrun.lab.evaluation.changes import Change, Configuration, TableChange
from geltrun.lab.evaluation.conditions import Environment
from geltrun.lab.evaluation.forwarding import ABOVE_BOUND, DELAY, DELIVERED, DROP_TOLERANCE
from geltrun.lab.evaluation.network_state import NetworkState, Rates
from geltrun.model.arrays import FloatArray
from geltrun.model.traffic import Demands

# An interval's drops are solved to DROP_TOLERANCE of the cycle's traffic, and to this of its own.
MAX_INSTANT_DROP_TOLERANCE = 1e-4


@dataclass(frozen=True, eq=False)
class CycleTraffic:
    cycle: int
    boundary_s: list[float]  # [row + 1], node clock
    rows: list[Demands]
    previous_row: Demands

    @property
    def period_s(self) -> tuple[float, float]:
        return self.boundary_s[0], self.boundary_s[-1]

    def find_row(self, time_s: float) -> int:
        return bisect_right(self.boundary_s, time_s, 1, len(self.rows)) - 1

    def compute_mean(self) -> Demands:
        rate_gbps = [row.rate_gbps for row in self.rows]
        weight = np.diff(self.boundary_s)
        return self.previous_row.build_demands((weight / weight.sum()) @ rate_gbps)

    def compute_connected_mean(self, environment: Environment) -> FloatArray:
        """Return each pair's mean rate, counted only while live links connect it."""
        topology, gigabits = environment.network.topology, np.zeros(len(self.previous_row.source))
        for start_s, end_s in self.list_segments(environment):
            is_live = environment.compute_conditions(start_s).capacity_gbps > 0
            ends = topology.arc_tail[is_live], topology.arc_head[is_live]
            graph = csr_array((is_live[is_live], ends), (topology.site_count,) * 2)
            component, row = connected_components(graph)[1], self.rows[self.find_row(start_s)]
            is_connected = component[row.source] == component[row.target]
            gigabits += row.rate_gbps * is_connected * (end_s - start_s)
        return gigabits / (self.boundary_s[-1] - self.boundary_s[0])

    def list_segments(self, environment: Environment) -> list[tuple[float, float]]:
        """Return the start and end of each stretch of constant demand and conditions."""
        change_times_s = environment.list_change_times(*self.period_s)
        return list(itertools.pairwise(sorted({*self.boundary_s, *change_times_s})))


@dataclass(eq=False)
class CycleReplay:
    """An interval is a stretch of constant forwarding state, demand and conditions."""

    boundary_s: list[float]  # [interval + 1], node clock
    pair_delivered_gbps: FloatArray  # [pair], mean over the cycle
    pair_delay_gbps_ms: FloatArray  # [pair], the same times its propagation delay
    peaks: Peaks
    sample_load_gbps: FloatArray  # [arc], after upstream drops, during the longest interval
    min_sample_s: float  # the duration that an interval needs to be sampled instead
    sample_time_s: float | None = None  # late in that interval, when the data plane has settled
    rates: list[Rates] = field(default_factory=list)  # [interval]
    # By the start of each segment: [site], the traffic that links drop of each source.
    site_drop_gbps: dict[float, FloatArray] = field(default_factory=dict)
    above_bound_gbps: float = 0.0  # interactive traffic delivered above its latency bound

    def compute_mean_rates(self) -> Rates:
        rates = np.fromiter(itertools.chain(*self.rates), float).reshape(len(self.rates), -1)
        return Rates(*np.average(rates, axis=0, weights=np.diff(self.boundary_s)).tolist())


class _ConditionChange(NamedTuple):
    time_s: float


def replay_cycle(
    environment: Environment,
    traffic: CycleTraffic,
    configuration: Configuration,
    take_changes: Callable[[float], Iterable[Change]],
    min_sample_s: float,
) -> CycleReplay:
    """Apply to ``configuration`` the changes that ``take_changes(until_s)`` yields."""
    pair_count, arc_count = len(traffic.rows[0].source), environment.share.shape[1]
    pair_gbps, arc_gbps = np.zeros((2, pair_count)), np.zeros(arc_count)
    replay = CycleReplay(
        traffic.boundary_s[:1], pair_gbps[0], pair_gbps[1], Peaks(arc_gbps), arc_gbps, min_sample_s
    )
    cycle_s = traffic.boundary_s[-1] - traffic.boundary_s[0]
    for demands, period_s in zip(traffic.rows, itertools.pairwise(traffic.boundary_s), strict=True):
        conditions = environment.compute_conditions(period_s[0])
        state = NetworkState(environment, conditions, demands, *configuration[:2])
        state.loads.set_share(np.arange(arc_count), *configuration[1:])
        times_s = environment.list_change_times(*period_s)
        replay.site_drop_gbps |= dict.fromkeys(times_s, arc_gbps)
        times_s = sorted({*times_s[1:], *environment.list_unknown_boundaries(*period_s)})
        streams = map(_ConditionChange, times_s), take_changes(period_s[1])
        for change in heapq.merge(*streams, key=attrgetter("time_s")):
            _record_interval(replay, state, change.time_s, cycle_s)
            if isinstance(change, _ConditionChange):
                state.set_conditions(environment.compute_conditions(change.time_s))
                continue
            configuration.apply_change(change)
            if isinstance(change, TableChange):
                state.set_table(change.site, change.policies)
            else:
                state.loads.set_share(*change[1:])
        _record_interval(replay, state, period_s[1], cycle_s)
        pair_mean = state.compute_pair_totals() / cycle_s
        replay.pair_delivered_gbps += pair_mean[DELIVERED]
        replay.pair_delay_gbps_ms += pair_mean[DELAY]
        replay.above_bound_gbps += float(pair_mean[ABOVE_BOUND:].sum())
        replay.peaks = replay.peaks.compute_maximum(state.loads.compute_peaks())
    return replay


def _record_interval(
    replay: CycleReplay, state: NetworkState, end_s: float, cycle_s: float
) -> None:
    """Hold ``state`` until ``end_s``. Changes of one instant take effect together."""
    start_s = replay.boundary_s[-1]
    if (duration_s := end_s - start_s) <= 0:
        return
    tolerance = min(DROP_TOLERANCE * cycle_s / duration_s, MAX_INSTANT_DROP_TOLERANCE)
    replay.rates.append(state.advance_time(duration_s, tolerance))
    replay.boundary_s.append(end_s)
    if start_s in replay.site_drop_gbps:
        replay.site_drop_gbps[start_s] = state.site_drop_gbps.copy()
    if duration_s >= replay.min_sample_s:
        replay.min_sample_s = math.nextafter(duration_s, math.inf)
        replay.sample_time_s = start_s + 0.95 * duration_s
        replay.sample_load_gbps = state.compute_arriving_load()
