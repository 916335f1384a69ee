"""Replay one cycle's true demand through every forwarding state that the routers recorded."""

import itertools
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field

import numpy as np

from geltrun.lab.evaluation.changes import Change, Configuration, TableChange
from geltrun.lab.evaluation.conditions import Environment
from geltrun.lab.evaluation.forwarding import ABOVE_BOUND, DELAY, DELIVERED
from geltrun.lab.evaluation.network_state import NetworkState, Rates
from geltrun.model.arrays import FloatArray
from geltrun.model.traffic import Demands

# The fixed point of link drops is solved to this fraction of a cycle's traffic in each interval.
# Loads and utilizations do not depend on it.
DROP_TOLERANCE = 1e-8
MAX_INSTANT_DROP_TOLERANCE = 1e-4


@dataclass(frozen=True, eq=False)
class CycleTraffic:
    cycle: int
    boundary_s: list[float]  # [row + 1], node clock
    rows: list[Demands]
    previous_row: Demands

    def find_row(self, time_s: float) -> int:
        return bisect_right(self.boundary_s, time_s, 1, len(self.rows)) - 1

    def compute_mean(self) -> Demands:
        rate_gbps = [row.rate_gbps for row in self.rows]
        weight = np.diff(self.boundary_s)
        return self.previous_row.build_demands((weight / weight.sum()) @ rate_gbps)

    def list_segments(self, environment: Environment) -> list[tuple[float, float]]:
        """Return the start and end of each stretch of constant demand and conditions."""
        change_times_s = environment.list_change_times(self.boundary_s[0], self.boundary_s[-1])
        return list(itertools.pairwise(sorted({*self.boundary_s, *change_times_s})))


@dataclass(eq=False)
class CycleReplay:
    """An interval is a stretch of constant forwarding state, demand and conditions."""

    boundary_s: FloatArray  # [interval + 1], node clock
    pair_delivered_gbps: FloatArray  # [pair], mean over the cycle
    pair_delay_gbps_ms: FloatArray  # [pair], the same times its propagation delay
    peak_utilization: FloatArray  # [arc], without the first second after a failure
    sample_time_s: float  # late in the longest interval, when the data plane has settled
    sample_load_gbps: FloatArray  # [arc], after upstream drops
    rates: list[Rates] = field(default_factory=list)  # [interval]
    # By the start of each segment: [site], the traffic that links drop of each source.
    site_drop_gbps: dict[float, FloatArray] = field(default_factory=dict)
    above_bound_gbps: float = 0.0  # interactive traffic delivered above its latency bound
    max_first_second_utilization: float = 0.0
    max_share_excess: float = 0.0
    max_total_excess: float = 0.0

    def compute_mean_rates(self) -> Rates:
        return Rates(*np.average(self.rates, axis=0, weights=np.diff(self.boundary_s)).tolist())


def replay_cycle(
    environment: Environment,
    traffic: CycleTraffic,
    configuration: Configuration,
    changes: Sequence[Change],
) -> CycleReplay:
    """``configuration`` is in force before the cycle, and ``changes`` are those during it."""
    changes_by_time: dict[float, list[Change]] = defaultdict(list)
    for change in changes:
        changes_by_time[change.time_s].append(change)
    segments = traffic.list_segments(environment)
    boundary_s = np.unique([*itertools.chain(*segments), *changes_by_time])
    replay = _start_replay(boundary_s, len(traffic.rows[0].source), environment.share.shape[1])
    for since_s, until_s in segments:
        demands = traffic.rows[traffic.find_row(since_s)]
        conditions = environment.compute_conditions(since_s)
        state = NetworkState(environment, conditions, demands, *configuration[:2])
        state.loads.set_share(np.arange(len(conditions.capacity_gbps)), *configuration[1:])
        times_s = boundary_s[(boundary_s >= since_s) & (boundary_s <= until_s)].tolist()
        for time_s, next_time_s in itertools.pairwise(times_s):
            for change in changes_by_time[time_s]:
                if isinstance(change, TableChange):
                    state.set_table(change.site, change.policies)
                else:
                    state.loads.set_share(change.arcs, change.share, change.get_held_share())
            _record_interval(replay, state, time_s, next_time_s)
            if time_s == since_s:
                replay.site_drop_gbps[time_s] = state.site_drop_gbps.copy()
        _record_segment(replay, state)
        configuration = configuration.apply_changes(
            [change for time_s in times_s[:-1] for change in changes_by_time[time_s]]
        )
    return replay


def _start_replay(boundary_s: FloatArray, pair_count: int, arc_count: int) -> CycleReplay:
    longest = int(np.diff(boundary_s).argmax())
    return CycleReplay(
        boundary_s,
        pair_delivered_gbps=np.zeros(pair_count),
        pair_delay_gbps_ms=np.zeros(pair_count),
        peak_utilization=np.zeros(arc_count),
        sample_time_s=float(boundary_s[longest] + 0.95 * np.diff(boundary_s)[longest]),
        sample_load_gbps=np.zeros(arc_count),
    )


def _record_interval(
    replay: CycleReplay, state: NetworkState, start_s: float, end_s: float
) -> None:
    cycle_fraction = (end_s - start_s) / (replay.boundary_s[-1] - replay.boundary_s[0])
    tolerance = min(DROP_TOLERANCE / cycle_fraction, MAX_INSTANT_DROP_TOLERANCE)
    replay.rates.append(state.advance_time(end_s - start_s, tolerance))
    if start_s <= replay.sample_time_s < end_s:
        replay.sample_load_gbps = state.compute_arriving_load()


def _record_segment(replay: CycleReplay, state: NetworkState) -> None:
    pair_mean = state.compute_pair_totals() / (replay.boundary_s[-1] - replay.boundary_s[0])
    replay.pair_delivered_gbps += pair_mean[DELIVERED]
    replay.pair_delay_gbps_ms += pair_mean[DELAY]
    replay.above_bound_gbps += float(pair_mean[ABOVE_BOUND:].sum())
    loads, is_exempt = state.loads, state.conditions.is_first_second
    utilization = loads.compute_peak_utilization()
    replay.max_first_second_utilization = float(
        utilization[is_exempt].max(initial=replay.max_first_second_utilization)
    )
    replay.peak_utilization = np.maximum(replay.peak_utilization, utilization * ~is_exempt)
    replay.max_share_excess = max(replay.max_share_excess, loads.compute_max_share_excess())
    replay.max_total_excess = max(replay.max_total_excess, loads.compute_max_total_excess())
