"""Replay one cycle's true demand through every forwarding state that the routers recorded."""

import itertools
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from geltrun.lab.evaluation.conditions import Environment
from geltrun.lab.evaluation.network_state import NetworkState, Rates
from geltrun.lab.verification.node_logs import ForwardingState
from geltrun.model.arrays import FloatArray
from geltrun.model.plan import PolicyTable
from geltrun.model.topology import compute_utilization
from geltrun.model.traffic import Demands

# The fixed point of link drops is solved to this fraction of a cycle's traffic in each interval.
# Loads and utilizations do not depend on it.
DROP_TOLERANCE = 1e-8
MAX_INSTANT_DROP_TOLERANCE = 1e-4


class Change(NamedTuple):
    site: int
    state: ForwardingState
    policies: PolicyTable


@dataclass(eq=False)
class CycleReplay:
    """An interval is a stretch of constant forwarding state and conditions."""

    boundary_s: FloatArray  # [interval + 1], node clock
    rates: list[Rates]  # [interval]
    pair_delivered_gbps: FloatArray  # [pair], mean over the cycle
    peak_utilization: FloatArray  # [arc], without the first second after a failure
    sample_time_s: float  # late in the longest interval, when the data plane has settled
    sample_load_gbps: FloatArray  # [arc], after upstream drops
    max_priority_utilization: float = 0.0
    max_first_second_utilization: float = 0.0
    max_share_excess: float = 0.0
    max_total_excess: float = 0.0

    def compute_mean_rates(self) -> Rates:
        return Rates(*np.average(self.rates, axis=0, weights=np.diff(self.boundary_s)).tolist())


def replay_cycle(
    environment: Environment,
    cycle: int,
    demands: Demands,
    tables: list[PolicyTable],
    changes: Sequence[Change],
) -> CycleReplay:
    """Update ``tables``, each site's policies, from the start of ``cycle`` to its end."""
    start_s, end_s = map(environment.settings.get_cycle_start, (cycle, cycle + 1))
    changes_by_time: dict[float, list[Change]] = defaultdict(list)
    for change in changes:
        changes_by_time[max(change.state.time_s, start_s)].append(change)
    condition_times_s = [*environment.list_change_times(start_s, end_s), end_s]
    boundary_s = np.unique([*condition_times_s, *changes_by_time])
    replay = _start_replay(boundary_s, len(demands.source), environment.network.topology.arc_count)
    offered_gbps = demands.to_dense(len(tables))
    for since_s, until_s in itertools.pairwise(condition_times_s):
        conditions = environment.compute_conditions(since_s)
        state = NetworkState(environment, conditions, offered_gbps, tables)
        times_s = boundary_s[(boundary_s >= since_s) & (boundary_s <= until_s)].tolist()
        for time_s, next_time_s in itertools.pairwise(times_s):
            for change in changes_by_time[time_s]:
                tables[change.site] = change.policies
                state.set_table(change.site, change.policies)
            _record_interval(replay, state, time_s, next_time_s)
        gigabits = state.compute_pair_gigabits()[demands.source, demands.target]
        replay.pair_delivered_gbps += gigabits / (end_s - start_s)
        replay.max_share_excess = max(replay.max_share_excess, state.max_share_excess)
        replay.max_total_excess = max(replay.max_total_excess, state.max_total_excess)
    return replay


def _start_replay(boundary_s: FloatArray, pair_count: int, arc_count: int) -> CycleReplay:
    longest = int(np.diff(boundary_s).argmax())
    sample_time_s = float(boundary_s[longest] + 0.95 * np.diff(boundary_s)[longest])
    return CycleReplay(
        boundary_s,
        [],
        np.zeros(pair_count),
        np.zeros(arc_count),
        sample_time_s,
        np.zeros(arc_count),
    )


def _record_interval(
    replay: CycleReplay, state: NetworkState, start_s: float, end_s: float
) -> None:
    cycle_fraction = (end_s - start_s) / (replay.boundary_s[-1] - replay.boundary_s[0])
    tolerance = min(DROP_TOLERANCE / cycle_fraction, MAX_INSTANT_DROP_TOLERANCE)
    replay.rates.append(state.advance_time(end_s - start_s, tolerance))
    conditions = state.conditions
    utilization, priority_utilization = (
        compute_utilization(state.compute_load(has_scavenger_traffic), conditions.capacity_gbps)
        for has_scavenger_traffic in (True, False)
    )
    is_exempt = conditions.is_first_second
    replay.max_first_second_utilization = float(
        utilization[is_exempt].max(initial=replay.max_first_second_utilization)
    )
    utilization[is_exempt] = priority_utilization[is_exempt] = 0.0
    np.maximum(replay.peak_utilization, utilization, out=replay.peak_utilization)
    replay.max_priority_utilization = float(
        priority_utilization.max(initial=replay.max_priority_utilization)
    )
    if start_s <= replay.sample_time_s < end_s:
        replay.sample_load_gbps = state.compute_arriving_load()
