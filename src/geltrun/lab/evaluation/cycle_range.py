"""Evaluate a range of consecutive cycles. Ranges are independent, so each can run in a worker."""

import dataclasses
import itertools
import math
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from geltrun.lab.evaluation.baselines import Baselines
from geltrun.lab.evaluation.breakdown import LossAnalysis
from geltrun.lab.evaluation.changes import (
    Change,
    ChangeStream,
    LogPosition,
    PolicerChange,
    TableChange,
)
from geltrun.lab.evaluation.churn import ChurnMeter
from geltrun.lab.evaluation.classes import measure_classes
from geltrun.lab.evaluation.conditions import RunContext
from geltrun.lab.evaluation.estimates import CycleEstimates, EstimateReader
from geltrun.lab.evaluation.measurements import MeasurementReader, compute_propagation_time
from geltrun.lab.evaluation.network_events import LossTimeline
from geltrun.lab.evaluation.network_state import Configuration, NetworkState
from geltrun.lab.evaluation.recovery import FailureRecovery, compute_recovery
from geltrun.lab.evaluation.replay import CycleReplay, CycleTraffic
from geltrun.lab.evaluation.trace import write_cycle_trace
from geltrun.lab.verification.traffic import CycleSummary, compute_ratio
from geltrun.model.arrays import FloatArray, sum_by_index
from geltrun.model.plan import ForwardingKind, PolicyTable
from geltrun.model.settings import TIME_TOLERANCE_S
from geltrun.model.topology import compute_utilization
from geltrun.model.traffic import TrafficSeries
from geltrun.ops.history.interruptions import merge_gaps, sum_gaps
from geltrun.storage.run_directory import RunDirectory

STARVED_FRACTION = 0.01  # a pair that gets less of its demand in a cycle is starved
# Routers that measure a lasting shortfall above this fraction overrule the replay.
MEASUREMENT_TOLERANCE = 0.02


@dataclass(frozen=True)
class MeasuredCycle:
    """What the routers measured in one cycle."""

    max_utilization: float
    delivered_gbps: float
    replayed_gbps: float
    healthy_policer_drop_gbps: float
    max_load_difference: float | None  # from the replay at a settled instant, over the capacity


@dataclass(eq=False)
class RangeResult:
    """Each dictionary is by cycle, unless stated."""

    pair_delivered_gbps: FloatArray  # [pair], summed over the cycles
    pair_delay_gbps_ms: FloatArray  # [pair], likewise
    peak_utilization: FloatArray  # [arc]
    cycles: dict[int, CycleSummary] = field(default_factory=dict)
    slice_delivered_gbps: dict[int, FloatArray] = field(default_factory=dict)
    is_central_bounded: dict[int, bool] = field(default_factory=dict)  # and not solved
    measured_cycles: dict[int, MeasuredCycle] = field(default_factory=dict)
    loss_gbps: dict[int, dict[str, float]] = field(default_factory=dict)  # then by cause
    timelines: dict[int, LossTimeline] = field(default_factory=dict)  # near network events
    recoveries: dict[float, FailureRecovery] = field(default_factory=dict)  # by time of failure

    def add_result(self, other: "RangeResult") -> "RangeResult":
        self.pair_delivered_gbps += other.pair_delivered_gbps
        self.pair_delay_gbps_ms += other.pair_delay_gbps_ms
        self.peak_utilization = np.maximum(self.peak_utilization, other.peak_utilization)
        for name, value in vars(other).items():
            if isinstance(value, dict):
                getattr(self, name).update(value)
        return self

    def update_cycle(self, cycle: int, **values: Any) -> None:
        self.cycles[cycle] = dataclasses.replace(self.cycles[cycle], **values)


class _ChangeObserver:
    """Passes one cycle's changes on to the replay, and keeps what the other figures need."""

    def __init__(self, stream: ChangeStream, state: NetworkState) -> None:
        self._stream, self.state = stream, state
        self.traced_changes: list[Change] | None = None
        self.churn_meter: ChurnMeter | None = None
        self.planned_sites: set[int] = set()
        self.settled_at_s = math.inf
        self.settled_configuration: Configuration | None = None  # if a change follows that time

    def take_changes(self, until_s: float) -> Iterator[Change]:
        for change in self._stream.take_changes(until_s):
            if change.time_s > self.settled_at_s and not self.settled_configuration:
                self.settled_configuration = self.state.copy_configuration()
            if self.traced_changes is not None:
                self.traced_changes.append(change)
            if isinstance(change, TableChange):
                if change.kind is ForwardingKind.PLAN:
                    self.planned_sites.add(change.site)
                if self.churn_meter:
                    self.churn_meter.set_table(change.site, change.policies)
            yield change


@dataclass(frozen=True, eq=False)
class CycleRange:
    run_directory: RunDirectory
    context: RunContext
    cycles: range
    traffic: TrafficSeries  # the rows of the range and the one before, as far as they exist
    first_row: int  # of traffic, in the scenario
    rows_per_cycle: int
    pair_latency_ms: FloatArray  # [pair], of the lowest-latency path; inf if unservable
    positions: Sequence[LogPosition]  # [site]
    breakdown_cycles: Collection[int]
    timeline_cycles: Collection[int]
    warm_length: int  # the baselines start cold after each this many cycles
    has_baselines: bool
    has_trace: bool
    has_measurements: bool
    has_telemetry_lag: bool
    has_statistics: bool

    def evaluate_cycles(self) -> RangeResult:
        directory, context = self.run_directory, self.context
        pair_count, arc_count = len(self.traffic.source), context.share.shape[1]
        result = RangeResult(np.zeros(pair_count), np.zeros(pair_count), np.zeros(arc_count))
        stream = ChangeStream(directory, context, self.cycles, self.positions)
        changes = list(stream.take_changes(context.settings.get_cycle_start(self.cycles.start)))
        configuration = Configuration.from_changes(context, changes)
        changes = [each for each in changes if self.has_trace and isinstance(each, TableChange)]
        changes.append(PolicerChange(-math.inf, np.arange(arc_count), *configuration[1:]))
        estimates = None
        if self.has_statistics:
            estimates = EstimateReader(directory, context, self.cycles, self.traffic)
        measurements = MeasurementReader(directory, context, self.cycles)
        for index, cycle in enumerate(self.cycles):
            traffic = self._get_traffic(cycle)
            conditions = context.compute_conditions(traffic.boundary_s[0])
            state = NetworkState(context, conditions, traffic.rows[0], configuration)
            observer = _ChangeObserver(stream, state)
            if self.has_trace:
                observer.traced_changes = [] if cycle else changes
            replay = self._replay_cycle(result, traffic, configuration.tables, observer)
            configuration = state.copy_configuration()
            if self.has_measurements:
                self._add_measurement(result, cycle, replay, measurements)
            if estimates:
                if index % self.warm_length == 0:
                    baselines = Baselines(context)
                self._add_statistics(result, traffic, replay, estimates, baselines, observer)
            elif self.has_baselines:
                self._bound_central(result, traffic)
        return result

    def _replay_cycle(
        self,
        result: RangeResult,
        traffic: CycleTraffic,
        first_tables: Sequence[PolicyTable],
        observer: _ChangeObserver,
    ) -> CycleReplay:
        """Add the cycle's traffic figures and churn to ``result``, and write its trace."""
        context, cycle = self.context, traffic.cycle
        if self.has_statistics and self.has_baselines:
            observer.churn_meter = ChurnMeter(first_tables, traffic.mean)
        if cycle in self.breakdown_cycles:
            observer.settled_at_s = context.settings.compute_settled_time(cycle)
        min_sample_s = compute_propagation_time(context) if self.has_measurements else math.inf
        replay = CycleReplay(context, traffic, observer.state, observer.take_changes, min_sample_s)
        self._add_replay(result, traffic, replay)
        if self.has_statistics:
            meter = ChurnMeter(first_tables, traffic.mean)
            for site, table in enumerate(observer.state.copy_configuration().tables):
                meter.set_table(site, table)
            total_churn = observer.churn_meter and observer.churn_meter.churn
            result.update_cycle(cycle, churn=meter.churn, total_churn=total_churn)
        if (changes := observer.traced_changes) is not None:
            write_cycle_trace(self.run_directory, context, cycle, changes, self.traffic.has_classes)
        return replay

    def _get_traffic(self, cycle: int) -> CycleTraffic:
        settings, traffic = self.context.settings, self.traffic
        start_s = [
            settings.get_time(cycle, i * traffic.interval_s) for i in range(self.rows_per_cycle)
        ]
        end_s = min(settings.get_cycle_start(cycle + 1), self.context.end_s)
        start_s = [time_s for time_s in start_s if time_s < end_s]
        rows = cycle * self.rows_per_cycle - self.first_row + np.arange(-1, len(start_s))
        previous, *demands = map(traffic.get_demands, rows.clip(0, traffic.row_count - 1))
        return CycleTraffic(cycle, [*start_s, end_s], demands, previous)

    def _add_replay(self, result: RangeResult, traffic: CycleTraffic, replay: CycleReplay) -> None:
        cycle, network = traffic.cycle, self.context.network
        rate_gbps, rates = traffic.mean.rate_gbps, replay.compute_mean_rates()
        is_servable = np.isfinite(self.pair_latency_ms)
        pairs = np.flatnonzero(is_servable & (rate_gbps > 0))
        satisfaction = replay.pair_delivered_gbps[pairs] / rate_gbps[pairs]
        shortest_gbps_ms = float(replay.pair_delivered_gbps[pairs] @ self.pair_latency_ms[pairs])
        result.pair_delivered_gbps += replay.pair_delivered_gbps
        result.pair_delay_gbps_ms += replay.pair_delay_gbps_ms
        result.slice_delivered_gbps[cycle] = self._sum_by_slice(replay.pair_delivered_gbps)
        result.peak_utilization = np.maximum(result.peak_utilization, replay.peaks.utilization)
        for time_s in self.context.list_link_failure_times(*traffic.period_s):
            settled_at_s = max(self.context.settings.compute_settled_time(cycle), time_s)
            result.recoveries[time_s] = compute_recovery(replay, time_s, settled_at_s)
        gaps = {
            site: merge_gaps(site_gaps, *traffic.period_s)
            for site, site_gaps in self.context.unknown_periods.items()
        }
        site_gbps = sum_by_index(self.traffic.source, rate_gbps, network.topology.site_count)
        unknown_gigabits = sum(site_gbps[site] * sum_gaps(gaps[site]) for site in gaps)
        max_utilization = float(replay.peaks.utilization.max(initial=0.0))
        result.cycles[cycle] = CycleSummary(
            cycle=cycle,
            offered_gbps=float(rate_gbps.sum()),
            delivered_gbps=rates.delivered,
            max_utilization=max_utilization,
            are_controllers_up=bool(self.context.find_controlled_slices(cycle).all()),
            max_share_excess=replay.peaks.share_excess,
            max_total_excess=replay.peaks.total_excess,
            rogue_damage_gbps=rates.rogue_damage,
            unservable_gbps=float(rate_gbps[~is_servable].sum()),
            rate_limited_gbps=max(float(rate_gbps[pairs].sum()) - rates.admitted, 0.0),
            dropped_gbps=max(rates.admitted - rates.delivered, 0.0),
            excess_gbps=rates.excess,
            healthy_policer_drop_gbps=rates.healthy_policer_drop,
            rogue_policer_drop_gbps=rates.rogue_policer_drop,
            max_priority_utilization=max_utilization,
            max_first_second_utilization=replay.peaks.first_second_utilization,
            latency_stretch=compute_ratio(replay.pair_delay_gbps_ms.sum(), shortest_gbps_ms),
            pair_satisfaction_p1=float(np.percentile(satisfaction, 1)) if len(pairs) else 1.0,
            min_pair_satisfaction=float(satisfaction.min(initial=1.0)),
            unknown_s=sum_gaps(itertools.chain(*gaps.values())),
            unknown_gbps=float(unknown_gigabits / (traffic.boundary_s[-1] - traffic.boundary_s[0])),
            starved_pair_count=int((satisfaction < STARVED_FRACTION).sum()),
        )

    def _sum_by_slice(self, pair_gbps: FloatArray) -> FloatArray:
        network = self.context.network
        return sum_by_index(network.site_slice[self.traffic.source], pair_gbps, network.slice_count)

    def _add_central(self, result: RangeResult, cycle: int, slice_gbps: FloatArray) -> None:
        is_up = self.context.find_controlled_slices(cycle)
        delivered_gbps = result.slice_delivered_gbps[cycle]
        ratio = compute_ratio(delivered_gbps[is_up].sum(), slice_gbps[is_up].sum())
        result.update_cycle(
            cycle,
            central_gbps=float(slice_gbps.sum()),
            healthy_slices_vs_central=ratio if is_up.any() else None,
        )

    def _bound_central(self, result: RangeResult, traffic: CycleTraffic) -> None:
        """Use the connected pairs' traffic, which no solver exceeds, if that proves promise 5."""
        context, cycle = self.context, traffic.cycle
        connected_gbps = traffic.compute_connected_mean(context) * np.isfinite(self.pair_latency_ms)
        self._add_central(result, cycle, self._sum_by_slice(connected_gbps))
        if cycle >= context.settings.get_cycle(context.end_s + TIME_TOLERANCE_S):
            return  # The promise is judged only on complete cycles.
        result.is_central_bounded[cycle] = result.cycles[cycle].is_throughput_proven
        if not result.is_central_bounded[cycle]:
            cycles = range(cycle, cycle + 1)
            estimates = EstimateReader(self.run_directory, context, cycles, self.traffic)
            baselines = Baselines(context, has_optimum=False)
            rates = baselines.compute_rates(traffic, estimates.read_cycle(traffic).replans)
            self._add_central(result, cycle, rates.compute_mean_central())

    def _add_statistics(
        self,
        result: RangeResult,
        traffic: CycleTraffic,
        replay: CycleReplay,
        reader: EstimateReader,
        baselines: Baselines,
        observer: _ChangeObserver,
    ) -> None:
        cycle, estimates, rates = traffic.cycle, reader.read_cycle(traffic), None
        result.update_cycle(cycle, estimate_disagreement=estimates.disagreement)
        if self.has_baselines:
            rates = baselines.compute_rates(traffic, estimates.replans)
            self._add_central(result, cycle, rates.compute_mean_central())
            result.update_cycle(cycle, optimum_gbps=rates.compute_mean_optimum())
            if cycle in self.timeline_cycles:
                result.timelines[cycle] = LossTimeline.from_replay(replay, rates)
            if cycle in self.breakdown_cycles:
                analysis = self._prepare_analysis(traffic, estimates, observer)
                replayed_gbps = replay.compute_mean_rates().delivered
                summary = dataclasses.replace(result.cycles[cycle], delivered_gbps=replayed_gbps)
                result.loss_gbps[cycle] = analysis.compute_breakdown(summary, rates)
        if self.traffic.has_classes:
            pairs = traffic.mean, np.isfinite(self.pair_latency_ms)
            result.update_cycle(cycle, classes=measure_classes(*pairs, replay, rates))

    def _prepare_analysis(
        self, traffic: CycleTraffic, estimates: CycleEstimates, observer: _ChangeObserver
    ) -> LossAnalysis:
        settled_at_s = self.context.settings.compute_settled_time(traffic.cycle)
        latest = estimates.settled
        estimated_at_s = max((each.time_s for each in latest.values()), default=-np.inf)
        observed_rows = [traffic.previous_row] * self.has_telemetry_lag + traffic.rows
        return LossAnalysis(
            self.context,
            traffic.rows[traffic.find_row(settled_at_s)],
            observed_rows[traffic.find_row(estimated_at_s)],
            latest,
            observer.settled_configuration or observer.state.copy_configuration(),
            sorted(observer.planned_sites),
        )

    def _add_measurement(
        self, result: RangeResult, cycle: int, replay: CycleReplay, reader: MeasurementReader
    ) -> None:
        """Of the routers' measurement and the replay, the worse figure counts."""
        summary, sample_time_s = result.cycles[cycle], replay.sample_time_s or replay.boundary_s[0]
        measurement = reader.measure_cycle(
            replay.boundary_s[0], replay.boundary_s[-1], sample_time_s
        )
        capacity_gbps = self.context.compute_conditions(sample_time_s).capacity_gbps
        difference_gbps = np.abs(measurement.sample_load_gbps - replay.sample_load_gbps)
        unmeasured_gbps = float(
            replay.pair_delivered_gbps @ ~measurement.is_measured[self.traffic.target]
        )
        difference = float(compute_utilization(difference_gbps, capacity_gbps).max(initial=0.0))
        measured = result.measured_cycles[cycle] = MeasuredCycle(
            float(measurement.peak_utilization.max(initial=0.0)),
            measurement.delivered_gbps + unmeasured_gbps,
            summary.delivered_gbps,
            measurement.healthy_policer_drop_gbps,
            difference if replay.sample_time_s else None,
        )
        result.peak_utilization = np.maximum(result.peak_utilization, measurement.peak_utilization)
        result.update_cycle(
            cycle,
            max_utilization=max(summary.max_utilization, measured.max_utilization),
            measured_gbps=measured.delivered_gbps,
        )
        sustained_gbps = measurement.sustained_gbps + unmeasured_gbps
        if sustained_gbps < (1 - MEASUREMENT_TOLERANCE) * summary.delivered_gbps:
            result.update_cycle(cycle, delivered_gbps=measured.delivered_gbps)
            result.slice_delivered_gbps[cycle] *= measured.delivered_gbps / summary.delivered_gbps
