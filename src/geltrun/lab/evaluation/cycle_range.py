"""Evaluate a range of consecutive cycles. Ranges are independent, so each can run in a worker."""

import dataclasses
import itertools
from bisect import bisect_left
from collections.abc import Collection, Sequence
from dataclasses import dataclass, field
from operator import attrgetter
from typing import Any

import numpy as np

from geltrun.lab.evaluation.baselines import BaselineRates, Baselines
from geltrun.lab.evaluation.breakdown import LossAnalysis
from geltrun.lab.evaluation.changes import (
    Change,
    Configuration,
    StateSelection,
    TableChange,
    read_changes,
)
from geltrun.lab.evaluation.churn import compute_churn
from geltrun.lab.evaluation.classes import measure_classes
from geltrun.lab.evaluation.conditions import Environment
from geltrun.lab.evaluation.estimates import CycleEstimates, read_estimates
from geltrun.lab.evaluation.measurements import compute_propagation_time, read_measurements
from geltrun.lab.evaluation.network_events import LossTimeline
from geltrun.lab.evaluation.recovery import Recovery, compute_recovery
from geltrun.lab.evaluation.replay import CycleReplay, CycleTraffic, replay_cycle
from geltrun.lab.evaluation.trace import list_initial_changes, write_cycle_trace
from geltrun.lab.verification.traffic import CycleSummary, compute_ratio
from geltrun.model.arrays import FloatArray, sum_by_index
from geltrun.model.plan import NO_POLICIES, ForwardingKind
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
    slice_offered_gbps: dict[int, FloatArray] = field(default_factory=dict)  # servable
    slice_central_gbps: dict[int, FloatArray] = field(default_factory=dict)
    measured_cycles: dict[int, MeasuredCycle] = field(default_factory=dict)
    loss_gbps: dict[int, dict[str, float]] = field(default_factory=dict)  # then by cause
    timelines: dict[int, LossTimeline] = field(default_factory=dict)  # near network events
    recoveries: dict[float, Recovery] = field(default_factory=dict)  # by time of failure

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


@dataclass(frozen=True, eq=False)
class CycleRange:
    run_directory: RunDirectory
    environment: Environment
    cycles: range
    traffic: TrafficSeries  # the row before the range, then the rows of the range
    pair_latency_ms: FloatArray  # [pair], of the lowest-latency path; inf if unservable
    selections: list[StateSelection]  # [site]
    breakdown_cycles: Collection[int]
    timeline_cycles: Collection[int]
    warm_length: int  # the baselines start cold after each this many cycles
    has_baselines: bool
    has_trace: bool
    has_measurements: bool
    has_telemetry_lag: bool
    has_statistics: bool = True

    def evaluate_cycles(self) -> RangeResult:
        directory, environment = self.run_directory, self.environment
        pair_count, arc_count = len(self.traffic.source), environment.share.shape[1]
        result = RangeResult(np.zeros(pair_count), np.zeros(pair_count), np.zeros(arc_count))
        earlier_changes, *cycle_changes = self._read_changes()
        share = environment.share
        configuration = Configuration([NO_POLICIES] * len(self.selections), share, share)
        configuration = configuration.apply_changes(earlier_changes)
        estimates = {}
        if self.has_statistics or self.has_baselines:
            estimates = read_estimates(directory, environment, self.cycles, self.traffic)
        replays = {}
        for cycle, changes in zip(self.cycles, cycle_changes, strict=True):
            if self.has_trace:
                initial = [] if cycle else list_initial_changes(earlier_changes, configuration)
                write_cycle_trace(
                    directory, environment, cycle, [*initial, *changes], self.traffic.has_classes
                )
            traffic = self._get_traffic(cycle)
            replays[cycle] = replay_cycle(environment, traffic, configuration, changes)
            self._add_replay(result, traffic, replays[cycle])
            if self.has_statistics:
                self._add_churn(result, traffic, configuration, changes)
                disagreement = estimates[cycle].compute_disagreement(traffic.boundary_s[0])
                result.update_cycle(cycle, estimate_disagreement=disagreement)
            rates = None
            if self.has_baselines:
                if (cycle - self.cycles.start) % self.warm_length == 0:
                    baselines = Baselines(environment)
                replans = list(estimates[cycle].list_replans(traffic, environment.settings))
                rates = baselines.compute_rates(traffic, replans)
                self._add_baselines(result, cycle, rates, replays[cycle])
            if self.traffic.has_classes:
                pairs = traffic.compute_mean(), np.isfinite(self.pair_latency_ms)
                result.update_cycle(cycle, classes=measure_classes(*pairs, replays[cycle], rates))
            if rates and cycle in self.breakdown_cycles:
                analysis = self._prepare_analysis(traffic, estimates[cycle], configuration, changes)
                result.loss_gbps[cycle] = analysis.compute_breakdown(result.cycles[cycle], rates)
            configuration = configuration.apply_changes(changes)
        if self.has_measurements:
            self._add_measurements(result, replays)
        return result

    def _read_changes(self) -> list[list[Change]]:
        """Return the changes before the range, then those of each cycle."""
        changes = read_changes(self.run_directory, self.environment, self.cycles, self.selections)
        get_start = self.environment.settings.get_cycle_start
        stops = [
            bisect_left(
                changes, min(get_start(cycle), self.environment.end_s), key=attrgetter("time_s")
            )
            for cycle in [*self.cycles, self.cycles.stop]
        ]
        return [changes[start:stop] for start, stop in zip([0, *stops], stops, strict=False)]

    def _get_traffic(self, cycle: int) -> CycleTraffic:
        settings, row_count = (
            self.environment.settings,
            (self.traffic.row_count - 1) // len(self.cycles),
        )
        first_row = 1 + (cycle - self.cycles.start) * row_count
        start_s = [settings.get_time(cycle, i * self.traffic.interval_s) for i in range(row_count)]
        end_s = min(settings.get_cycle_start(cycle + 1), self.environment.end_s)
        start_s = [time_s for time_s in start_s if time_s < end_s]
        return CycleTraffic(
            cycle,
            [*start_s, end_s],
            [self.traffic.get_demands(first_row + index) for index in range(len(start_s))],
            self.traffic.get_demands(first_row - 1),
        )

    def _add_replay(self, result: RangeResult, traffic: CycleTraffic, replay: CycleReplay) -> None:
        cycle, network = traffic.cycle, self.environment.network
        rate_gbps, rates = traffic.compute_mean().rate_gbps, replay.compute_mean_rates()
        is_servable = np.isfinite(self.pair_latency_ms)
        pairs = np.flatnonzero(is_servable & (rate_gbps > 0))
        satisfaction = replay.pair_delivered_gbps[pairs] / rate_gbps[pairs]
        shortest_gbps_ms = float(replay.pair_delivered_gbps[pairs] @ self.pair_latency_ms[pairs])
        result.pair_delivered_gbps += replay.pair_delivered_gbps
        result.pair_delay_gbps_ms += replay.pair_delay_gbps_ms
        result.slice_offered_gbps[cycle] = sum_by_index(
            network.site_slice[self.traffic.source], rate_gbps * is_servable, network.slice_count
        )
        result.slice_delivered_gbps[cycle] = sum_by_index(
            network.site_slice[self.traffic.source], replay.pair_delivered_gbps, network.slice_count
        )
        result.peak_utilization = np.maximum(result.peak_utilization, replay.peak_utilization)
        for time_s in self.environment.list_link_failure_times(*replay.boundary_s[[0, -1]]):
            settled_at_s = max(self.environment.settings.compute_settled_time(cycle), time_s)
            result.recoveries[time_s] = compute_recovery(replay, time_s, settled_at_s)
        gaps = {
            site: merge_gaps(site_gaps, traffic.boundary_s[0], traffic.boundary_s[-1])
            for site, site_gaps in self.environment.unknown_periods.items()
        }
        site_gbps = sum_by_index(self.traffic.source, rate_gbps, network.topology.site_count)
        unknown_gigabits = sum(site_gbps[site] * sum_gaps(gaps[site]) for site in gaps)
        max_utilization = float(replay.peak_utilization.max(initial=0.0))
        result.cycles[cycle] = CycleSummary(
            cycle=cycle,
            offered_gbps=float(rate_gbps.sum()),
            delivered_gbps=rates.delivered,
            max_utilization=max_utilization,
            max_share_excess=replay.max_share_excess,
            max_total_excess=replay.max_total_excess,
            rogue_damage_gbps=rates.rogue_damage,
            unservable_gbps=float(rate_gbps[~is_servable].sum()),
            rate_limited_gbps=max(float(rate_gbps[pairs].sum()) - rates.admitted, 0.0),
            dropped_gbps=max(rates.admitted - rates.delivered, 0.0),
            excess_gbps=rates.excess,
            healthy_policer_drop_gbps=rates.healthy_policer_drop,
            rogue_policer_drop_gbps=rates.rogue_policer_drop,
            max_priority_utilization=max_utilization,
            max_first_second_utilization=replay.max_first_second_utilization,
            latency_stretch=compute_ratio(replay.pair_delay_gbps_ms.sum(), shortest_gbps_ms),
            pair_satisfaction_p1=float(np.percentile(satisfaction, 1)) if len(pairs) else 1.0,
            min_pair_satisfaction=float(satisfaction.min(initial=1.0)),
            unknown_s=sum_gaps(itertools.chain(*gaps.values())),
            unknown_gbps=float(unknown_gigabits / (traffic.boundary_s[-1] - traffic.boundary_s[0])),
            starved_pair_count=int((satisfaction < STARVED_FRACTION).sum()),
        )

    def _add_churn(
        self,
        result: RangeResult,
        traffic: CycleTraffic,
        configuration: Configuration,
        changes: Sequence[Change],
    ) -> None:
        demands, tables = traffic.compute_mean(), configuration.tables
        changes = [change for change in changes if isinstance(change, TableChange)]
        last_changes = list({change.site: change for change in changes}.values())
        result.update_cycle(
            traffic.cycle,
            churn=compute_churn(tables, last_changes, demands),
            total_churn=compute_churn(tables, changes, demands) if self.has_baselines else None,
        )

    def _add_baselines(
        self, result: RangeResult, cycle: int, rates: BaselineRates, replay: CycleReplay
    ) -> None:
        central_gbps = result.slice_central_gbps[cycle] = rates.compute_mean_central()
        result.update_cycle(
            cycle, central_gbps=float(central_gbps.sum()), optimum_gbps=rates.compute_mean_optimum()
        )
        if cycle in self.timeline_cycles:
            result.timelines[cycle] = LossTimeline.from_replay(replay, rates)

    def _prepare_analysis(
        self,
        traffic: CycleTraffic,
        estimates: CycleEstimates,
        configuration: Configuration,
        changes: Sequence[Change],
    ) -> LossAnalysis:
        settled_at_s = self.environment.settings.compute_settled_time(traffic.cycle)
        latest = estimates.find_latest(settled_at_s)
        estimated_at_s = max((each.time_s for each in latest.values()), default=-np.inf)
        observed_rows = [traffic.previous_row] * self.has_telemetry_lag + traffic.rows
        return LossAnalysis(
            self.environment,
            traffic.rows[traffic.find_row(settled_at_s)],
            observed_rows[traffic.find_row(estimated_at_s)],
            latest,
            *configuration.apply_changes([c for c in changes if c.time_s <= settled_at_s])[:2],
            planned_sites=[
                change.site
                for change in changes
                if isinstance(change, TableChange) and change.state.kind is ForwardingKind.PLAN
            ],
        )

    def _add_measurements(self, result: RangeResult, replays: dict[int, CycleReplay]) -> None:
        """Of the routers' measurement and the replay, the worse figure counts."""
        sample_times_s = {cycle: replay.sample_time_s for cycle, replay in replays.items()}
        measurements = read_measurements(self.run_directory, self.environment, sample_times_s)
        for cycle, measurement in measurements.items():
            replay, summary = replays[cycle], result.cycles[cycle]
            capacity_gbps = self.environment.compute_conditions(sample_times_s[cycle]).capacity_gbps
            difference_gbps = np.abs(measurement.sample_load_gbps - replay.sample_load_gbps)
            is_unmeasured = ~np.isin(self.traffic.target, list(measurement.sites))
            unmeasured_gbps = float(replay.pair_delivered_gbps @ is_unmeasured)
            difference = float(compute_utilization(difference_gbps, capacity_gbps).max(initial=0.0))
            steady_s = np.diff(replay.boundary_s).max()
            measured = result.measured_cycles[cycle] = MeasuredCycle(
                float(measurement.peak_utilization.max(initial=0.0)),
                measurement.delivered_gbps + unmeasured_gbps,
                summary.delivered_gbps,
                measurement.healthy_policer_drop_gbps,
                difference if steady_s >= compute_propagation_time(self.environment) else None,
            )
            result.peak_utilization = np.maximum(
                result.peak_utilization, measurement.peak_utilization
            )
            result.update_cycle(
                cycle,
                max_utilization=max(summary.max_utilization, measured.max_utilization),
                measured_gbps=measured.delivered_gbps,
            )
            sustained_gbps = measurement.sustained_gbps + unmeasured_gbps
            if sustained_gbps < (1 - MEASUREMENT_TOLERANCE) * summary.delivered_gbps:
                fraction = measured.delivered_gbps / summary.delivered_gbps
                result.update_cycle(cycle, delivered_gbps=measured.delivered_gbps)
                result.slice_delivered_gbps[cycle] *= fraction
