"""Link loads and deliveries as router processes measured them. A simulation has none."""

import itertools
import math
from bisect import bisect_right
from collections.abc import Iterator
from dataclasses import dataclass
from statistics import fmean

import numpy as np

from geltrun.lab.dataplane.pacing import MAX_STEP_INTERVAL_S, PROPAGATION_CYCLES
from geltrun.lab.evaluation.conditions import FIRST_SECOND_S, RunContext
from geltrun.lab.evaluation.replay import CycleReplay
from geltrun.model.arrays import FloatArray, IntArray, resize_with_zeros, sum_by_index
from geltrun.model.events import LinkLoadChanged
from geltrun.model.scenario import FaultKind
from geltrun.model.topology import compute_utilization
from geltrun.ops.history.faults import ROUTER_FAULTS
from geltrun.storage.run_directory import RunDirectory

# Of a link's capacity. Packets may exceed a rate by this much in total, from the meters' buckets.
PACKET_BURST_S = 0.05


@dataclass(eq=False)
class CycleMeasurement:
    replayed_gbps: float  # delivered
    # Whether any router has measured them. A driver need not.
    has_loads: bool = False
    has_deliveries: bool = False
    max_utilization: float = 0.0
    max_load_difference: float | None = None  # from the replay at a settled instant, of capacity
    delivered_gbps: float = 0.0  # mean over the cycle
    # The same without the dips that are shorter than a change takes to cross the emulated links.
    sustained_gbps: float = 0.0
    healthy_policer_drop_gbps: float = 0.0


class MeasurementReader:
    """Reads ``cycles`` in order, and holds one router's readings of one cycle at a time."""

    def __init__(self, directory: RunDirectory, context: RunContext, cycles: range) -> None:
        self._context = context
        # [arc], of the last cycle, without the first second after a failure. With packets, the
        # second is the highest mean over any period, less one burst.
        self._utilization = np.zeros((2, context.network.topology.arc_count))
        self.peak_utilization, self.sustained_utilization = self._utilization
        self._outages = [fault for fault in context.faults if fault.kind in ROUTER_FAULTS]
        self._rogues = [f for f in context.faults if f.kind is FaultKind.CONTROLLER_ROGUE]
        self._readings = [
            _read_cycles(directory, context, router, cycles)
            for router in range(context.network.topology.router_count)
        ]

    def measure_cycle(self, replay: CycleReplay, pair_target: IntArray) -> CycleMeasurement:
        """``replay`` supplies the deliveries to the routers that have logged no reading."""
        topology = self._context.network.topology
        result, self._utilization[:] = CycleMeasurement(replay.mean_rates.delivered), 0.0
        site_gbps = sum_by_index(pair_target, replay.pair_delivered_gbps, topology.site_count)
        site_gbps = (site_gbps / topology.site_router_count)[topology.router_site]
        difference_gbps = replay.sample_load_gbps.copy()
        start_s, end_s = replay.boundary_s[0], replay.boundary_s[-1]
        for router, readings in enumerate(map(next, self._readings)):
            gaps = self._context.unknown_periods.get(router, ())
            is_unknown = any(gap.since_s <= start_s and end_s <= gap.time_s for gap in gaps)
            if is_unknown and all(each.time_s < start_s for each in readings):
                readings.clear()
            if readings:
                load_gbps = self._add_router(
                    result, replay, router, readings, float(site_gbps[router])
                )
                difference_gbps[topology.find_outgoing_arcs(router)] -= load_gbps
            else:
                result.delivered_gbps += float(site_gbps[router])
                result.sustained_gbps += float(site_gbps[router])
        if replay.sample_time_s > -math.inf and result.has_loads:
            capacity_gbps = self._context.compute_conditions(replay.sample_time_s).capacity_gbps
            difference = compute_utilization(np.abs(difference_gbps), capacity_gbps)
            result.max_load_difference = float(np.nanmax(difference, initial=0.0))
        return result

    def _add_router(
        self,
        result: CycleMeasurement,
        replay: CycleReplay,
        router: int,
        readings: list[LinkLoadChanged],
        replayed_gbps: float,
    ) -> FloatArray:
        """Return the loads of the router's arcs at the sample time; NaN if unmeasured.

        Times are on the router's own clock. Its last reading does not hold while it is down.
        """
        arcs = self._context.network.topology.find_outgoing_arcs(router)
        period_s = replay.boundary_s[0], replay.boundary_s[-1]
        cycle_s = period_s[1] - period_s[0]
        time_s = np.maximum.accumulate([each.time_s for each in readings])
        boundary_s = np.append(time_s, math.inf).clip(*period_s)
        duration_s, outages = np.diff(boundary_s), [f for f in self._outages if f.target == router]
        for outage in outages:
            down_s = np.diff(boundary_s.clip(outage.start_s, outage.end_s))
            duration_s = np.maximum(duration_s - down_s, 0.0)
        delivered_gbps = np.array([each.delivered_gbps for each in readings])
        result.has_deliveries |= bool(np.isfinite(delivered_gbps).any())
        result.has_loads |= any(np.isfinite(each.slice_load_gbps).any() for each in readings)
        # A driver may omit any value. The replay then judges that alone.
        delivered_gbps = np.where(np.isfinite(delivered_gbps), delivered_gbps, replayed_gbps)
        result.delivered_gbps += float(delivered_gbps @ duration_s) / cycle_s
        down_fraction = float(boundary_s[-1] - boundary_s[0] - duration_s.sum()) / cycle_s
        sustained_gbps = self._average_peaks(period_s, time_s, delivered_gbps)
        result.sustained_gbps += sustained_gbps * (1 - down_fraction)

        capacity_gbps, load_gbps, drop_gbps, replaced_gbps = (
            _stack_arrays([getattr(each, name) for each in readings], len(arcs))
            for name in ("capacity_gbps", "slice_load_gbps", "policer_drop_gbps", "replaced_gbps")
        )
        sample_count = np.searchsorted(time_s, replay.sample_time_s, "right")
        is_sampled = np.isfinite(load_gbps[sample_count - 1]).all(axis=0)
        for values in load_gbps, drop_gbps:
            values[~np.isfinite(values)] = 0.0
        capacity_gbps = _fill_forward(capacity_gbps)
        has_failed = np.diff(capacity_gbps, axis=0, prepend=0) < 0
        failed_at_s = np.maximum.accumulate(np.where(has_failed, time_s[:, None], -math.inf))
        until_s = boundary_s[1:].copy()
        for gap in self._context.unknown_periods.get(
            router, ()
        ):  # A reading ends with the records.
            is_cut = (time_s <= gap.since_s) & (until_s <= gap.time_s)
            until_s[is_cut] = np.minimum(until_s[is_cut], gap.since_s)
        counted_s = until_s[:, None] - np.maximum(
            failed_at_s + FIRST_SECOND_S, boundary_s[:-1, None]
        )
        counted_s = counted_s.clip(0, duration_s[:, None])
        is_rogue = self._find_rogue_slices(time_s)
        load_gbps = np.einsum("tsa->ta", load_gbps, dtype=np.float64)
        rogue_drop_gbps, healthy_drop_gbps = (
            np.stack([is_rogue, 1 - is_rogue], 1) @ drop_gbps
        ).swapaxes(0, 1)
        utilization = compute_utilization(
            load_gbps - replaced_gbps - rogue_drop_gbps, capacity_gbps
        )
        peak = np.max(utilization * (counted_s > 0), axis=0)
        self._utilization[:, arcs] = peak
        if self._context.settings.has_packets:
            self.sustained_utilization[arcs] = _find_sustained_peak(utilization, counted_s)
        result.max_utilization = float(peak.max(initial=result.max_utilization))
        healthy_gigabits = np.vdot(healthy_drop_gbps, counted_s)
        result.healthy_policer_drop_gbps += float(healthy_gigabits) / cycle_s
        is_up = sample_count and not any(each.covers_time(replay.sample_time_s) for each in outages)
        return np.where(is_sampled, load_gbps[sample_count - 1] if is_up else 0.0, np.nan)

    def _find_rogue_slices(self, time_s: FloatArray) -> FloatArray:
        """Return 1 or 0 by [time, slice]. A replaced rogue plan's flows are still in transit."""
        is_rogue = np.zeros((len(time_s), self._context.network.slice_count))
        for fault in self._rogues:
            end_s = fault.end_s + PROPAGATION_CYCLES * self._context.settings.cycle_s
            is_rogue[(fault.start_s <= time_s) & (time_s < end_s), fault.target] = 1
        return is_rogue

    def _average_peaks(
        self, period_s: tuple[float, float], time_s: FloatArray, rate_gbps: FloatArray
    ) -> float:
        """Return the mean of each propagation time's highest rate."""
        context, rates_gbps = self._context, [0.0, *rate_gbps.tolist()]
        window_count = int(context.settings.cycle_s / compute_propagation_time(context))
        boundary_s = np.linspace(*period_s, window_count + 1)
        indexes = np.searchsorted(time_s, boundary_s, "right").tolist()
        return fmean(max(rates_gbps[i : j + 1]) for i, j in itertools.pairwise(indexes))


def compute_propagation_time(context: RunContext) -> float:
    """Return the longest time that a change takes to cross the emulated links."""
    max_time_s = MAX_STEP_INTERVAL_S * context.network.max_segment_depth
    return min(PROPAGATION_CYCLES * context.settings.cycle_s, max_time_s)


def _find_sustained_peak(utilization: FloatArray, duration_s: FloatArray) -> FloatArray:
    """Return by arc the highest mean of consecutive readings, less ``PACKET_BURST_S``.

    Both arguments are ``[reading, arc]``.
    """
    peak, load_s = np.zeros(utilization.shape[1]), utilization * duration_s
    for first in range(len(utilization)):
        excess_s = load_s[first:].cumsum(axis=0) - PACKET_BURST_S
        mean = excess_s / duration_s[first:].cumsum(axis=0).clip(min=PACKET_BURST_S)
        np.maximum(peak, mean.max(axis=0), out=peak)
    return peak


def _read_cycles(
    directory: RunDirectory, context: RunContext, router: int, cycles: range
) -> Iterator[list[LinkLoadChanged]]:
    """Yield the readings of each cycle, after those that were in force in the second before it."""
    get_start = context.settings.get_cycle_start
    since_s = get_start(cycles.start) - FIRST_SECOND_S
    readings = context.read_router_events(directory, router, LinkLoadChanged, since_s)
    selected, reading = [], next(readings, None)
    for cycle in cycles:
        while reading and reading.time_s < get_start(cycle + 1):
            selected.append(reading)
            reading = next(readings, None)
        since_s = get_start(cycle + 1) - FIRST_SECOND_S
        count = bisect_right(selected, since_s, key=lambda each: each.time_s)
        yield _take_readings(selected, max(count - 1, 0))


def _take_readings(readings: list[LinkLoadChanged], deleted_count: int) -> list[LinkLoadChanged]:
    """Return a copy, and delete the first readings, which a suspended generator must not hold."""
    taken, readings[:deleted_count] = readings.copy(), []
    return taken


def _stack_arrays(arrays: list[FloatArray], arc_count: int) -> FloatArray:
    """Append the outgoing arcs that only a larger topology of the run has."""
    padded = [a if a.shape[-1] == arc_count else resize_with_zeros(a, arc_count) for a in arrays]
    return np.concatenate(padded).reshape(len(padded), *padded[0].shape)


def _fill_forward(values: FloatArray) -> FloatArray:
    """Replace each value that is not finite by the last finite one of its column, or else by 0."""
    is_finite = np.isfinite(values)
    row = np.maximum.accumulate(is_finite * np.arange(len(values))[:, None])
    return np.take_along_axis(np.where(is_finite, values, 0.0), row, axis=0)
