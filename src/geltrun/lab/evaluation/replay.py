"""Replay one cycle's true demand through every forwarding state that the routers recorded."""

import array
import itertools
import math
from bisect import bisect_right
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from functools import cached_property

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import connected_components

from geltrun.lab.evaluation.changes import Change
from geltrun.lab.evaluation.conditions import RunContext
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
    rows: Sequence[Demands]
    previous_row: Demands
    # [pair], the mean of what enters nowhere, because its site has no router in service
    unoffered_gbps: FloatArray | float = 0.0

    @property
    def period_s(self) -> tuple[float, float]:
        return self.boundary_s[0], self.boundary_s[-1]

    def find_row(self, time_s: float) -> int:
        return bisect_right(self.boundary_s, time_s, 1, len(self.rows)) - 1

    @cached_property
    def mean(self) -> Demands:
        weight = np.diff(self.boundary_s)
        parts = zip(weight / weight.sum(), self.rows, strict=True)
        return self.previous_row.build_demands(
            np.asarray(sum(w * row.rate_gbps for w, row in parts))
        )

    @cached_property
    def offered(self) -> Demands:
        """The mean of the true traffic, of which ``mean`` is the part that reaches a router."""
        return self.mean.build_demands(self.mean.rate_gbps + self.unoffered_gbps)

    def compute_connected_mean(self, context: RunContext) -> FloatArray:
        """Return each pair's mean rate, counted only while live links connect it."""
        topology, gigabits = context.network.topology, np.zeros(len(self.previous_row.source))

        def find_row_and_components(segment_s: tuple[float, float]) -> tuple[int, list[int]]:
            usable = context.compute_conditions(segment_s[0], is_baseline=True, has_latency=False)
            is_live = usable.capacity_gbps > 0
            ends = topology.arc_tail[is_live], topology.arc_head[is_live]
            graph = csr_array((is_live[is_live], ends), (topology.router_count,) * 2)
            return self.find_row(segment_s[0]), connected_components(graph)[1].tolist()

        groups = itertools.groupby(self.list_segments(context), find_row_and_components)
        for (row_index, labels), segments_s in groups:
            component, row = np.array(labels), self.rows[row_index]
            has_site = np.zeros((component.max() + 1, topology.site_count), bool)
            has_site[component, topology.router_site] = True
            is_connected = has_site[component[row.source], row.target]
            gigabits += row.rate_gbps * is_connected * np.diff(list(segments_s)).sum()
        return gigabits / (self.boundary_s[-1] - self.boundary_s[0])

    def list_segments(self, context: RunContext) -> list[tuple[float, float]]:
        """Return the start and end of each stretch of constant demand and conditions."""
        change_times_s = context.list_change_times(*self.period_s)
        return list(itertools.pairwise(sorted({*self.boundary_s, *change_times_s})))


class CycleReplay:
    """An interval is a stretch of constant forwarding state, demand and conditions."""

    def __init__(
        self,
        context: RunContext,
        traffic: CycleTraffic,
        state: NetworkState,
        take_changes: Callable[[float], Iterable[Change]],
        min_sample_s: float,
    ) -> None:
        """Apply to ``state`` the changes that ``take_changes(until_s)`` yields."""
        start_s, end_s = traffic.period_s
        self._cycle_s = end_s - start_s
        self._min_sample_s = min_sample_s  # the duration that an interval needs to be sampled
        self.boundary_s = [start_s]  # [interval + 1], node clock
        self._rates = array.array("d")  # the Rates of each interval
        # [arc], after upstream drops, late in the longest interval, when the data plane has settled
        self.sample_load_gbps = np.zeros(context.share.shape[1])
        self.sample_time_s = -math.inf  # unless an interval is long enough
        # By the time of each change of conditions: [router], what links drop of each source.
        self.router_drop_gbps: dict[float, FloatArray] = {}
        self._change_times_s = set(context.list_change_times(start_s, end_s))
        change_times_s = {*self._change_times_s, *context.list_unknown_boundaries(start_s, end_s)}
        rows = {time_s: index for index, time_s in enumerate(traffic.boundary_s[:-1])}
        # A move between a site's routers is part of the event that caused it.
        move_times_s = context.ingress.list_move_times(start_s, end_s) if context.ingress else ()

        def get_rates(row: int) -> FloatArray:
            return (traffic.rows[row] if row >= 0 else traffic.previous_row).rate_gbps

        self.traffic_change_s = [
            time_s
            for time_s, row in rows.items()
            if time_s not in move_times_s and not np.array_equal(get_rates(row - 1), get_rates(row))
        ]
        next_change_s = dict(itertools.pairwise([*sorted(change_times_s), math.inf]))
        latency_at_s = start_s
        for time_s in sorted({*change_times_s, *traffic.boundary_s})[1:]:
            for change in take_changes(time_s):
                self._record_interval(state, change.time_s)
                state.apply_change(change)
            self._record_interval(state, time_s)
            if time_s in change_times_s:
                keeps_latency = next_change_s[time_s] <= latency_at_s + context.search_interval_s
                latency_at_s = latency_at_s if keeps_latency else time_s
                state.set_conditions(context.compute_conditions(time_s), keeps_latency)
            if time_s in rows:
                state.set_demands(traffic.rows[rows[time_s]])
        pair_mean = state.compute_pair_totals() / self._cycle_s
        self.pair_delivered_gbps: FloatArray = pair_mean[DELIVERED]
        self.pair_delay_gbps_ms: FloatArray = pair_mean[DELAY]
        self.above_bound_gbps = float(pair_mean[ABOVE_BOUND:].sum())
        self.peaks = state.loads.compute_peaks()
        rates = np.reshape(self._rates, (-1, len(Rates._fields)))
        self.interval_gbps = dict(zip(Rates._fields, rates.T, strict=True))
        self.mean_rates = Rates(*np.average(rates, 0, np.diff(self.boundary_s)).tolist())

    def _record_interval(self, state: NetworkState, end_s: float) -> None:
        """Hold ``state`` until ``end_s``. Changes of one instant take effect together."""
        start_s = self.boundary_s[-1]
        if (duration_s := end_s - start_s) <= 0:
            return
        tolerance = min(DROP_TOLERANCE * self._cycle_s / duration_s, MAX_INSTANT_DROP_TOLERANCE)
        self._rates.extend(state.advance_time(duration_s, tolerance))
        self.boundary_s.append(end_s)
        if start_s in self._change_times_s:
            self.router_drop_gbps[start_s] = state.router_drop_gbps.copy()
        # Routers measure the traffic of a headend that the replay omits.
        if duration_s >= self._min_sample_s and not state.conditions.is_unknown.any():
            self._min_sample_s = math.nextafter(duration_s, math.inf)
            self.sample_time_s = start_s + 0.95 * duration_s
            self.sample_load_gbps = state.compute_arriving_load()
