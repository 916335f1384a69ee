"""Evaluate a range of consecutive cycles. Ranges are independent, so each can run in a worker."""

import dataclasses
import itertools
import math
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from geltrun.lab.evaluation.baselines import BaselineRates, Baselines
from geltrun.lab.evaluation.breakdown import LossAnalysis
from geltrun.lab.evaluation.changes import (
    Change,
    ChangeStream,
    LogPosition,
    TableChange,
)
from geltrun.lab.evaluation.churn import ChurnMeter
from geltrun.lab.evaluation.classes import measure_classes
from geltrun.lab.evaluation.conditions import RunContext
from geltrun.lab.evaluation.estimates import CycleEstimates, EstimateReader
from geltrun.lab.evaluation.measurements import (
    CycleMeasurement,
    MeasurementReader,
    compute_propagation_time,
)
from geltrun.lab.evaluation.network_events import LossTimeline
from geltrun.lab.evaluation.network_state import Configuration, NetworkState
from geltrun.lab.evaluation.offered_traffic import OfferedTrafficReader
from geltrun.lab.evaluation.policy_monitor import PolicyMonitor
from geltrun.lab.evaluation.recovery import FailureRecovery, compute_recovery
from geltrun.lab.evaluation.replay import CycleReplay, CycleTraffic
from geltrun.lab.evaluation.trace import TraceWriter
from geltrun.lab.verification.isolation import Deliveries
from geltrun.lab.verification.policy import PolicyChecker, PolicyFindings
from geltrun.lab.verification.traffic import (
    MAX_UTILIZATION,
    MIN_THROUGHPUT_VS_CENTRAL,
    CycleSummary,
    compute_ratio,
)
from geltrun.model.arrays import FloatArray, sum_by_index
from geltrun.model.events import LogGap
from geltrun.model.ingress import IngressPairs
from geltrun.model.plan import ForwardingKind
from geltrun.model.settings import TIME_TOLERANCE_S
from geltrun.model.traffic import TrafficSeries
from geltrun.ops.history.interruptions import merge_gaps, sum_gaps
from geltrun.ops.history.stale_traffic import StaleTraffic
from geltrun.storage.run_directory import RunDirectory

STARVED_FRACTION = 0.01  # a pair that gets less of its demand in a cycle is starved
# Routers that measure a lasting shortfall above this fraction overrule the replay.
MEASUREMENT_TOLERANCE = 0.02


@dataclass(eq=False)
class RangeResult:
    """Each dictionary is by cycle, unless stated."""

    pair_delivered_gbps: FloatArray  # [pair], summed over the cycles
    pair_delay_gbps_ms: FloatArray  # [pair], likewise
    peak_utilization: FloatArray  # [arc]
    cycles: dict[int, CycleSummary] = field(default_factory=dict)
    deliveries: dict[int, Deliveries] = field(default_factory=dict)
    is_central_bounded: dict[int, bool] = field(default_factory=dict)  # and not solved
    measurements: dict[int, CycleMeasurement] = field(default_factory=dict)
    loss_gbps: dict[int, dict[str, float]] = field(default_factory=dict)  # then by cause
    timelines: dict[int, LossTimeline] = field(default_factory=dict)  # near network events
    recoveries: dict[float, FailureRecovery] = field(default_factory=dict)  # by time of failure
    policy_findings: dict[int, PolicyFindings] = field(default_factory=dict)  # if there is a policy
    # Of the cycles whose throughput verdict depends on whether those slices had a controller.
    silent_slices: dict[int, list[int]] = field(default_factory=dict)

    def add_result(self, other: "RangeResult") -> "RangeResult":
        self.pair_delivered_gbps += other.pair_delivered_gbps
        self.pair_delay_gbps_ms += other.pair_delay_gbps_ms
        self.peak_utilization = np.maximum(self.peak_utilization, other.peak_utilization)
        for name, value in vars(other).items():
            if isinstance(value, dict):
                getattr(self, name).update(value)
        return self


@dataclass(frozen=True, eq=False)
class CycleRange:
    run_directory: RunDirectory
    context: RunContext
    cycles: range
    traffic: TrafficSeries  # the rows of the range and the one before, as far as they exist
    pairs: IngressPairs  # of ``traffic``; every array by pair has these
    first_share: FloatArray  # [slice, arc], of the first deployment; ``context`` has the largest
    first_row: int  # of traffic, in the scenario
    rows_per_cycle: int
    pair_latency_ms: FloatArray  # [pair], of the lowest-latency path; inf if unservable
    positions: Sequence[LogPosition]  # [router]
    breakdown_cycles: Collection[int]
    timeline_cycles: Collection[int]
    warm_length: int  # the baselines start cold after each this many cycles
    has_baselines: bool
    has_trace: bool
    has_measurements: bool
    has_telemetry_lag: bool
    has_statistics: bool
    stale_traffic: list[StaleTraffic]
    silent_slices: dict[int, list[int]]  # by cycle; see ``History.list_silent_slices``

    def evaluate_cycles(self) -> RangeResult:
        directory, context = self.run_directory, self.context
        pair_count, arc_count = len(self.pairs.source), context.share.shape[1]
        result = RangeResult(np.zeros(pair_count), np.zeros(pair_count), np.zeros(arc_count))
        stream = ChangeStream.from_logs(directory, context, self.cycles, self.positions)
        changes = list(stream.take_changes(context.settings.get_cycle_start(self.cycles.start)))
        configuration = Configuration.from_changes(context, changes)
        first_tables = [e for e in changes if self.has_trace and isinstance(e, TableChange)]
        del changes
        trace_context = dataclasses.replace(context, share=self.first_share)
        trace = TraceWriter(directory, trace_context, self.cycles) if self.has_trace else None
        if self.has_statistics:
            estimates = EstimateReader(directory, context, self.cycles, self.pairs)
        measurements = MeasurementReader(directory, context, self.cycles)
        offered = OfferedTrafficReader(
            directory, context, self.cycles, self.stale_traffic, self.pairs
        )
        checker = PolicyChecker(context.network) if any(context.policies.policies) else None
        for index, cycle in enumerate(self.cycles):
            traffic = offered.split_rows(self._get_traffic(cycle))
            evaluation = _CycleEvaluation(self, result, traffic, configuration)
            tables = evaluation.replay_changes(stream, checker)
            if trace:
                tables = tables if cycle else [*first_tables, *tables]
                trace.write_cycle(traffic, tables, self.traffic.has_classes)
            configuration = evaluation.configuration
            if self.has_measurements:
                evaluation.add_measurement(measurements)
            if index % self.warm_length == 0:
                baselines = Baselines(context)
            if self.has_statistics:
                evaluation.add_statistics(estimates.read_cycle(traffic), baselines)
            elif self.has_baselines:
                evaluation.bound_central()
            result.cycles[cycle] = evaluation.summary
        return result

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


class _CycleEvaluation:
    """Each method adds some figures of one cycle to its summary and to the range's result."""

    def __init__(
        self, job: CycleRange, result: RangeResult, traffic: CycleTraffic, first: Configuration
    ) -> None:
        self._job, self._result, self._traffic = job, result, traffic
        self._context, self._cycle = job.context, traffic.cycle
        self._is_servable = np.isfinite(job.pair_latency_ms)
        self._is_controlled = job.context.find_controlled_slices(traffic.cycle)
        self._silent_slices = job.silent_slices[traffic.cycle]
        self._settled_at_s = job.context.settings.compute_settled_time(traffic.cycle)
        self._settled_configuration: Configuration | None = None  # if a later change replaces it
        self._planned_routers: set[int] = set()
        self._monitor: PolicyMonitor | None = None
        self.configuration = first

    def replay_changes(
        self, stream: ChangeStream, checker: PolicyChecker | None
    ) -> list[TableChange]:
        """Call this first. It advances ``configuration`` to the cycle's end.

        Return the changes for the trace, if there is one.
        """
        traced_changes: list[TableChange] = []

        def take_changes(until_s: float) -> Iterator[Change]:
            for change in stream.take_changes(until_s):
                if change.time_s > self._settled_at_s and not self._settled_configuration:
                    self._settled_configuration = state.copy_configuration()
                if isinstance(change, TableChange) and job.has_trace:
                    traced_changes.append(change)
                if isinstance(change, TableChange) and monitor:
                    monitor.record_change(change)
                if isinstance(change, TableChange) and total_meter:
                    total_meter.set_table(change.site, change.policies)
                    if change.kind is ForwardingKind.PLAN:
                        self._planned_routers.add(change.site)
                yield change

        job, context, traffic = self._job, self._context, self._traffic
        conditions = context.compute_conditions(traffic.boundary_s[0])
        state = NetworkState(
            context, conditions, traffic.rows[0], self.configuration, job.has_statistics
        )
        meter = total_meter = None
        monitor = checker and PolicyMonitor(context, checker, traffic, self.configuration.tables)
        site_count = context.network.topology.site_count
        if job.has_statistics:
            meter = ChurnMeter(self.configuration.tables, traffic.mean, site_count)
            if job.has_baselines:
                total_meter = ChurnMeter(self.configuration.tables, traffic.mean, site_count)
        min_sample_s = compute_propagation_time(context) if job.has_measurements else math.inf
        self._replay = CycleReplay(context, traffic, state, take_changes, min_sample_s)
        self.configuration, self.summary = state.copy_configuration(), self._summarize_replay()
        if monitor:
            monitor.finish_cycle(self.configuration, self._replay.peaks.utilization)
            self._result.policy_findings[self._cycle], self._monitor = monitor.findings, monitor
        if meter:
            for router, table in enumerate(self.configuration.tables):
                meter.set_table(router, table)
            self._update_summary(churn=meter.churn, total_churn=total_meter and total_meter.churn)
        return traced_changes

    def add_measurement(self, reader: MeasurementReader) -> None:
        """Of the routers' measurement and the replay, the worse figure counts."""
        result, replayed_gbps = self._result, self.summary.delivered_gbps
        measured = reader.measure_cycle(self._replay, self._job.pairs.target)
        result.measurements[self._cycle] = measured
        result.peak_utilization = np.maximum(result.peak_utilization, reader.peak_utilization)
        utilization = measured.max_utilization
        if self._context.settings.has_packets and utilization <= MAX_UTILIZATION:
            utilization = min(utilization, float(reader.sustained_utilization.max(initial=1.0)))
        if self._monitor:
            self._monitor.check_ceilings(reader.sustained_utilization)
        self._update_summary(
            max_utilization=max(self.summary.max_utilization, utilization),
            measured_gbps=measured.delivered_gbps if measured.has_deliveries else None,
        )
        # No router can deliver the traffic that a replayer had not offered yet.
        unoffered_gbps = self._sum_offered_traffic(self._context.idle_periods)
        if measured.sustained_gbps + unoffered_gbps < (1 - MEASUREMENT_TOLERANCE) * replayed_gbps:
            delivered_gbps = measured.delivered_gbps + unoffered_gbps
            self._update_summary(delivered_gbps=delivered_gbps)
            result.deliveries[self._cycle].slice_gbps[:] *= delivered_gbps / replayed_gbps

    def bound_central(self) -> None:
        """Use the connected pairs' traffic, which no solver exceeds, if that proves promise 5."""
        job, context, traffic, cycle = self._job, self._context, self._traffic, self._cycle
        connected_gbps = traffic.compute_connected_mean(context) * self._is_servable
        pair_slice = context.network.router_slice[job.pairs.source]
        self._add_central(sum_by_index(pair_slice, connected_gbps, context.network.slice_count))
        if cycle >= context.settings.get_cycle(context.end_s + TIME_TOLERANCE_S):
            return  # The promise is judged only on complete cycles.
        self._result.is_central_bounded[cycle] = self._is_throughput_proven()
        if not self._is_throughput_proven():
            reader = EstimateReader(job.run_directory, context, range(cycle, cycle + 1), job.pairs)
            estimates = reader.read_cycle(traffic)
            self._solve_baselines(Baselines(context, has_optimum=False), estimates)
            if self.summary.exceeds_baseline(self.summary.central_gbps):
                rates = Baselines(context).compute_rates(traffic, estimates.replans)
                self._update_summary(optimum_gbps=rates.compute_mean_optimum())

    def add_statistics(self, estimates: CycleEstimates, baselines: Baselines) -> None:
        job, traffic, cycle, rates = self._job, self._traffic, self._cycle, None
        self._update_summary(estimate_disagreement=estimates.disagreement)
        for time_s in self._context.list_link_failure_times(*traffic.period_s):
            settled_at_s = max(self._settled_at_s, time_s)
            self._result.recoveries[time_s] = compute_recovery(self._replay, time_s, settled_at_s)
        if job.has_baselines:
            rates = self._solve_baselines(baselines, estimates)
            self._update_summary(optimum_gbps=rates.compute_mean_optimum())
            if cycle in job.timeline_cycles:
                self._result.timelines[cycle] = LossTimeline.from_replay(self._replay, rates)
            if cycle in job.breakdown_cycles:
                self._result.loss_gbps[cycle] = self._attribute_loss(estimates, rates)
        if job.traffic.has_classes:
            satisfaction = self._compute_satisfaction()
            classes = measure_classes(
                traffic.offered, self._replay, rates, satisfaction, job.traffic.pair_class
            )
            self._update_summary(classes=classes)

    def _solve_baselines(self, baselines: Baselines, estimates: CycleEstimates) -> BaselineRates:
        """An upper bound proves no violation, so solve more states until the verdict is certain."""
        uncertain_gigabits = None
        while True:
            rates = baselines.compute_rates(self._traffic, estimates.replans, uncertain_gigabits)
            self._add_central(rates.compute_mean_central())
            if self._is_throughput_proven() or not rates.unsolved_segments:
                return rates
            lowest = self._summarize_central(*self._compute_lowest_central(rates))
            if _list_verdicts(lowest) == _list_verdicts(self.summary) and not self._silent_slices:
                return rates
            central_gigabits = np.diff(rates.boundary_s) * np.sum(rates.central_gbps, axis=1)
            uncertain_gigabits = central_gigabits - self._compute_delivered_gigabits(rates)

    def _compute_delivered_gigabits(self, rates: BaselineRates) -> FloatArray:
        """Return what the replay delivers in each segment of ``rates``."""
        replay = self._replay
        gigabits = np.cumsum([0.0, *np.diff(replay.boundary_s) * replay.interval_gbps["delivered"]])
        return np.asarray(np.diff(np.interp(rates.boundary_s, replay.boundary_s, gigabits)))

    def _is_throughput_proven(self) -> bool:
        return self.summary.is_throughput_proven and self._cycle not in self._result.silent_slices

    def _compute_lowest_central(self, rates: BaselineRates) -> tuple[float, float]:
        """Return central's Gbps if its unsolved segments deliver only what the replay does.

        The first value is of all slices, and the second of those whose controller is up.
        """
        segments, duration_s = list(rates.unsolved_segments), np.diff(rates.boundary_s)
        delivered = self._compute_delivered_gigabits(rates)[segments]
        uncontrolled = duration_s[segments] * list(rates.unsolved_segments.values())
        central = duration_s[:, None] * np.array(rates.central_gbps)
        total, healthy = central.sum(axis=1), central[:, self._is_controlled].sum(axis=1)
        total[segments], healthy[segments] = delivered, np.maximum(delivered - uncontrolled, 0.0)
        return float(total.sum() / duration_s.sum()), float(healthy.sum() / duration_s.sum())

    def _update_summary(self, **values: Any) -> None:
        self.summary = dataclasses.replace(self.summary, **values)

    def _sum_offered_traffic(self, periods: dict[int, list[LogGap]]) -> float:
        """Return what each router is offered in ``periods[router]``, in mean Gbps of the cycle."""
        mean, router_count = self._traffic.mean, self._context.network.topology.router_count
        return self._average_rates(sum_by_index(mean.source, mean.rate_gbps, router_count), periods)

    def _bound_unmeasured_traffic(self) -> float:
        """No solver carries more from a router than its links do."""
        topology = self._context.network.topology
        arc_gbps = topology.compute_arc_capacity()
        router_gbps = sum_by_index(topology.arc_tail, arc_gbps, topology.router_count)
        return self._average_rates(router_gbps, self._context.unmeasured_periods)

    def _average_rates(self, router_gbps: FloatArray, periods: dict[int, list[LogGap]]) -> float:
        start_s, end_s = self._traffic.period_s
        gigabits = sum(
            router_gbps[router] * sum_gaps(merge_gaps(gaps, start_s, end_s))
            for router, gaps in periods.items()
        )
        return float(gigabits / (end_s - start_s))

    def _compute_satisfaction(self) -> FloatArray:
        """Return the delivered fraction of each pair of sites; NaN without servable traffic."""
        pairs, count = self._job.pairs, len(self._job.traffic.source)
        offered_gbps, delivered_gbps = (
            pairs.sum_by_site_pair(each * self._is_servable, count)
            for each in (self._traffic.offered.rate_gbps, self._replay.pair_delivered_gbps)
        )
        return delivered_gbps / np.where(offered_gbps > 0, offered_gbps, np.nan)

    def _summarize_replay(self) -> CycleSummary:
        network, traffic, replay = self._context.network, self._traffic, self._replay
        rate_gbps, delivered_gbps = traffic.offered.rate_gbps, replay.pair_delivered_gbps
        pair_totals = delivered_gbps, replay.pair_delay_gbps_ms, replay.peaks.utilization
        deliveries = {self._cycle: Deliveries.from_pairs(network, traffic.mean, delivered_gbps)}
        self._result.add_result(RangeResult(*pair_totals, deliveries=deliveries))
        pairs = np.flatnonzero(self._is_servable & (rate_gbps > 0))
        satisfaction = self._compute_satisfaction()
        satisfaction = satisfaction[~np.isnan(satisfaction)]
        shortest_gbps_ms = float(delivered_gbps[pairs] @ self._job.pair_latency_ms[pairs])
        gaps = itertools.chain(*self._context.unknown_periods.values())
        rates, max_utilization = replay.mean_rates, float(replay.peaks.utilization.max(initial=0.0))
        return CycleSummary(
            cycle=self._cycle,
            offered_gbps=float(rate_gbps.sum()),
            delivered_gbps=rates.delivered,
            max_utilization=max_utilization,
            are_controllers_up=bool(self._is_controlled.all()),
            max_share_excess=replay.peaks.share_excess,
            max_total_excess=replay.peaks.total_excess,
            rogue_damage_gbps=rates.rogue_damage,
            unservable_gbps=float(rate_gbps[~self._is_servable].sum()),
            rate_limited_gbps=max(float(traffic.mean.rate_gbps[pairs].sum()) - rates.admitted, 0.0),
            dropped_gbps=max(rates.admitted - rates.delivered, 0.0),
            excess_gbps=rates.excess,
            healthy_policer_drop_gbps=rates.healthy_policer_drop,
            restart_policer_drop_gbps=rates.restart_policer_drop,
            rogue_policer_drop_gbps=rates.rogue_policer_drop,
            max_priority_utilization=max_utilization,
            max_first_second_utilization=replay.peaks.first_second_utilization,
            max_skewed_utilization=replay.peaks.skewed_utilization,
            latency_stretch=compute_ratio(replay.pair_delay_gbps_ms.sum(), shortest_gbps_ms),
            pair_satisfaction_p1=float(np.percentile(satisfaction, 1)) if len(pairs) else 1.0,
            min_pair_satisfaction=float(satisfaction.min(initial=1.0)),
            unknown_s=sum_gaps(merge_gaps(gaps, *traffic.period_s)),
            unknown_gbps=self._sum_offered_traffic(self._context.unknown_periods),
            max_unmeasured_gbps=self._bound_unmeasured_traffic(),
            starved_pair_count=int((satisfaction < STARVED_FRACTION).sum()),
        )

    def _add_central(self, slice_gbps: FloatArray) -> None:
        healthy_gbps = float(slice_gbps[self._is_controlled].sum())
        self.summary = self._summarize_central(float(slice_gbps.sum()), healthy_gbps)
        self._result.silent_slices.pop(self._cycle, None)
        if self._silent_slices and self._depends_on_silent_slices(slice_gbps):
            self._result.silent_slices[self._cycle] = self._silent_slices

    def _depends_on_silent_slices(self, central_gbps: FloatArray) -> bool:
        """Return whether promise 5 holds with some of their controllers down, and not with others.

        ``central_gbps`` is by slice.
        """
        delivered_gbps = self._result.deliveries[self._cycle].slice_gbps
        margin_gbps = (
            delivered_gbps - MIN_THROUGHPUT_VS_CENTRAL * central_gbps
        ) * self._is_controlled
        silent_gbps = margin_gbps[self._silent_slices]
        other_gbps = np.delete(margin_gbps, self._silent_slices).sum()
        lowest_gbps = other_gbps + silent_gbps.clip(max=0).sum()
        highest_gbps = other_gbps + silent_gbps.clip(min=0).sum() + self.summary.unknown_gbps
        return bool(lowest_gbps < 0 <= highest_gbps)

    def _summarize_central(self, central_gbps: float, healthy_gbps: float) -> CycleSummary:
        is_up, delivered_gbps = self._is_controlled, self._result.deliveries[self._cycle].slice_gbps
        ratio = compute_ratio(delivered_gbps[is_up].sum(), healthy_gbps)
        return dataclasses.replace(
            self.summary,
            central_gbps=central_gbps,
            healthy_slices_vs_central=ratio if is_up.any() else None,
            healthy_slices_central_gbps=healthy_gbps,
        )

    def _attribute_loss(self, estimates: CycleEstimates, rates: BaselineRates) -> dict[str, float]:
        traffic = self._traffic
        estimated_at_s = max((each.time_s for each in estimates.settled.values()), default=-np.inf)
        observed_row = traffic.find_row(estimated_at_s) - self._job.has_telemetry_lag
        replayed_gbps = self._replay.mean_rates.delivered
        return LossAnalysis(
            self._context,
            traffic.rows[traffic.find_row(self._settled_at_s)],
            traffic.rows[observed_row] if observed_row >= 0 else traffic.previous_row,
            estimates.settled,
            self._settled_configuration or self.configuration,
            sorted(self._planned_routers),
        ).compute_breakdown(dataclasses.replace(self.summary, delivered_gbps=replayed_gbps), rates)


def _list_verdicts(summary: CycleSummary) -> list[bool]:
    """Return whether each ratio reaches promise 5's limit, and whether the verdict is unknown."""
    ratios = summary.throughput_vs_central, summary.healthy_slices_vs_central
    are_met = (ratio is None or ratio >= MIN_THROUGHPUT_VS_CENTRAL for ratio in ratios)
    return [*are_met, summary.is_throughput_unknown]
