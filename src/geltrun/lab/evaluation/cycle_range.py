"""Evaluate a range of consecutive cycles. Ranges are independent, so each can run in a worker."""

import dataclasses
from collections import deque
from collections.abc import Collection, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from geltrun.lab.evaluation.baselines import Baselines
from geltrun.lab.evaluation.breakdown import LossAnalysis
from geltrun.lab.evaluation.conditions import Environment
from geltrun.lab.evaluation.estimates import CycleEstimates, read_estimates
from geltrun.lab.evaluation.measurements import read_measurements
from geltrun.lab.evaluation.recovery import Recovery, compute_recovery
from geltrun.lab.evaluation.replay import Change, CycleReplay, replay_cycle
from geltrun.lab.evaluation.trace import write_cycle_trace
from geltrun.lab.verification.node_logs import EMPTY_DIGEST, ForwardingState
from geltrun.lab.verification.traffic import CycleSummary, compute_ratio
from geltrun.model.arrays import FloatArray, take_matches
from geltrun.model.codec import compute_digest
from geltrun.model.events import ForwardingChanged
from geltrun.model.node import NodeId, Role
from geltrun.model.packing import EPSILON_GBPS
from geltrun.model.paths import PathSet
from geltrun.model.plan import NO_POLICIES, ForwardingKind, PolicyTable
from geltrun.model.topology import compute_utilization
from geltrun.model.traffic import Demands, TrafficSeries
from geltrun.solver.paths import match_paths
from geltrun.storage.event_log import read_events
from geltrun.storage.run_directory import RunDirectory

STARVED_FRACTION = 0.01  # a pair that gets less of its demand in a cycle is starved


class StateSelection(NamedTuple):
    states: list[ForwardingState]  # one router's state before a range, then its changes
    logged_at_s: float  # of the first state, on the router's own clock


@dataclass(frozen=True)
class MeasuredCycle:
    """What the routers measured in one cycle."""

    max_utilization: float
    delivered_gbps: float
    healthy_policer_drop_gbps: float
    max_load_difference: float  # from the replay at a settled instant, over the link's capacity


@dataclass(eq=False)
class RangeResult:
    pair_delivered_gbps: FloatArray  # [pair], summed over the cycles
    peak_utilization: FloatArray  # [arc]
    cycles: dict[int, CycleSummary] = field(default_factory=dict)
    shortest_delay_gbps_ms: dict[int, float] = field(default_factory=dict)  # by cycle
    measured_cycles: dict[int, MeasuredCycle] = field(default_factory=dict)
    loss_gbps: dict[int, dict[str, float]] = field(default_factory=dict)  # by cycle and cause
    recoveries: dict[float, Recovery] = field(default_factory=dict)  # by time of failure

    def add_result(self, other: "RangeResult") -> "RangeResult":
        self.pair_delivered_gbps += other.pair_delivered_gbps
        self.peak_utilization = np.maximum(self.peak_utilization, other.peak_utilization)
        self.cycles |= other.cycles
        self.shortest_delay_gbps_ms |= other.shortest_delay_gbps_ms
        self.measured_cycles |= other.measured_cycles
        self.loss_gbps |= other.loss_gbps
        self.recoveries |= other.recoveries
        return self


@dataclass(frozen=True, eq=False)
class CycleRange:
    run_directory: RunDirectory
    environment: Environment
    cycles: range
    traffic: TrafficSeries  # the cycle before the range, then the range
    pair_latency_ms: FloatArray  # [pair], of the lowest-latency path; inf if unservable
    selections: list[StateSelection]  # [site]
    breakdown_cycles: Collection[int]
    has_baselines: bool
    has_trace: bool
    has_measurements: bool
    has_telemetry_lag: bool

    def evaluate_cycles(self) -> RangeResult:
        environment, settings = self.environment, self.environment.settings
        arc_count = environment.network.topology.arc_count
        result = RangeResult(np.zeros(len(self.traffic.source)), np.zeros(arc_count))
        tables, pending = self._read_changes()
        estimates = read_estimates(self.run_directory, environment, self.cycles, self.traffic)
        baselines = Baselines(environment)
        replays = {}
        for cycle in self.cycles:
            changes = []
            while pending and pending[0].state.time_s < settings.get_cycle_start(cycle + 1):
                changes.append(pending.popleft())
            if self.has_trace:
                write_cycle_trace(self.run_directory.trace_directory, environment, cycle, changes)
            demands, previous_tables = self._get_demands(cycle), list(tables)
            replays[cycle] = replay_cycle(environment, cycle, demands, tables, changes)
            self._add_replay(result, cycle, replays[cycle])
            result.cycles[cycle] = dataclasses.replace(
                result.cycles[cycle],
                churn=compute_churn(previous_tables, tables, demands),
                estimate_disagreement=estimates[cycle].compute_disagreement(),
            )
            if self.has_baselines:
                self._add_baselines(result, cycle, baselines, estimates[cycle])
            if self.has_baselines and cycle in self.breakdown_cycles:
                result.loss_gbps[cycle] = self._compute_breakdown(
                    result.cycles[cycle], estimates[cycle], previous_tables, changes
                )
        if self.has_measurements:
            self._add_measurements(result, replays)
        return result

    def _get_demands(self, cycle: int) -> Demands:
        return self.traffic.get_demands(cycle - self.cycles.start + 1)

    def _read_changes(self) -> tuple[list[PolicyTable], deque[Change]]:
        """Return each site's policies before the range, and the changes in order of time."""
        initial_changes, changes = [], []
        for site, (states, logged_at_s) in enumerate(self.selections):
            path = self.run_directory.get_event_log_path(NodeId(Role.ROUTER, site))
            tables = {EMPTY_DIGEST: NO_POLICIES}
            missing_digests = {state.digest for state in states} - tables.keys()
            shared_paths: dict[str, PathSet] = {}  # repairs keep the paths, which are most bytes
            for event in read_events(path, [ForwardingChanged], logged_at_s):
                if not missing_digests:
                    break
                if not isinstance(event, ForwardingChanged):
                    continue
                if (digest := compute_digest(table := event.policies)) in missing_digests:
                    paths = shared_paths.setdefault(compute_digest(table.paths), table.paths)
                    tables[digest] = dataclasses.replace(table, paths=paths)
                    missing_digests.remove(digest)
            site_changes = [Change(site, state, tables[state.digest]) for state in states]
            initial_changes.append(site_changes[0])
            changes += site_changes[1:]
        changes.sort(key=lambda change: change.state.time_s)
        if self.cycles.start == 0:
            changes = initial_changes + changes
        return [change.policies for change in initial_changes], deque(changes)

    def _add_replay(self, result: RangeResult, cycle: int, replay: CycleReplay) -> None:
        rate_gbps, rates = self._get_demands(cycle).rate_gbps, replay.compute_mean_rates()
        is_servable = np.isfinite(self.pair_latency_ms)
        pairs = np.flatnonzero(is_servable & (rate_gbps > 0))
        satisfaction = replay.pair_delivered_gbps[pairs] / rate_gbps[pairs]
        shortest_gbps_ms = float(replay.pair_delivered_gbps[pairs] @ self.pair_latency_ms[pairs])
        result.shortest_delay_gbps_ms[cycle] = shortest_gbps_ms
        result.pair_delivered_gbps += replay.pair_delivered_gbps
        result.peak_utilization = np.maximum(result.peak_utilization, replay.peak_utilization)
        for time_s in self.environment.list_link_failure_times(*replay.boundary_s[[0, -1]]):
            settled_at_s = max(self.environment.compute_settled_time(cycle), time_s)
            result.recoveries[time_s] = compute_recovery(replay, time_s, settled_at_s)
        result.cycles[cycle] = CycleSummary(
            cycle=cycle,
            offered_gbps=float(rate_gbps.sum()),
            delivered_gbps=rates.delivered,
            max_utilization=float(replay.peak_utilization.max(initial=0.0)),
            max_share_excess=replay.max_share_excess,
            max_total_excess=replay.max_total_excess,
            rogue_damage_gbps=rates.rogue_damage,
            unservable_gbps=float(rate_gbps[~is_servable].sum()),
            rate_limited_gbps=max(float(rate_gbps[pairs].sum()) - rates.admitted, 0.0),
            dropped_gbps=max(rates.admitted + rates.scavenger - rates.delivered, 0.0),
            excess_gbps=rates.excess,
            healthy_policer_drop_gbps=rates.healthy_policer_drop,
            rogue_policer_drop_gbps=rates.rogue_policer_drop,
            scavenger_gbps=rates.scavenger,
            max_priority_utilization=replay.max_priority_utilization,
            max_first_second_utilization=replay.max_first_second_utilization,
            latency_stretch=compute_ratio(rates.delay_ms, shortest_gbps_ms),
            pair_satisfaction_p1=float(np.percentile(satisfaction, 1)) if len(pairs) else 1.0,
            starved_pair_count=int((satisfaction < STARVED_FRACTION).sum()),
        )

    def _add_baselines(
        self, result: RangeResult, cycle: int, baselines: Baselines, estimates: CycleEstimates
    ) -> None:
        estimate = estimates.compute_mean(self._get_demands(cycle - 1))
        rates = baselines.compute_rates(cycle, self._get_demands(cycle), estimate)
        result.cycles[cycle] = dataclasses.replace(
            result.cycles[cycle], central_gbps=rates.central_gbps, optimum_gbps=rates.optimum_gbps
        )

    def _compute_breakdown(
        self,
        summary: CycleSummary,
        estimates: CycleEstimates,
        previous_tables: Sequence[PolicyTable],
        changes: Sequence[Change],
    ) -> dict[str, float]:
        cycle = summary.cycle
        settled_at_s = self.environment.compute_settled_time(cycle)
        settled = {c.site: c.policies for c in changes if c.state.time_s <= settled_at_s}
        return LossAnalysis(
            self.environment,
            summary,
            self._get_demands(cycle),
            observed_demands=self._get_demands(cycle - 1 if self.has_telemetry_lag else cycle),
            estimates=estimates,
            tables=[settled.get(site, table) for site, table in enumerate(previous_tables)],
            planned_sites=[c.site for c in changes if c.state.kind is ForwardingKind.PLAN],
        ).compute_breakdown(summary.optimum_gbps or 0.0)

    def _add_measurements(self, result: RangeResult, replays: dict[int, CycleReplay]) -> None:
        """A link's peak is the higher of the router's measurement and the replay."""
        sample_times_s = {cycle: replay.sample_time_s for cycle, replay in replays.items()}
        measurements = read_measurements(self.run_directory, self.environment, sample_times_s)
        for cycle, measurement in measurements.items():
            capacity_gbps = self.environment.compute_conditions(sample_times_s[cycle]).capacity_gbps
            difference_gbps = np.abs(measurement.sample_load_gbps - replays[cycle].sample_load_gbps)
            measured = result.measured_cycles[cycle] = MeasuredCycle(
                float(measurement.peak_utilization.max(initial=0.0)),
                measurement.delivered_gbps,
                measurement.healthy_policer_drop_gbps,
                float(compute_utilization(difference_gbps, capacity_gbps).max(initial=0.0)),
            )
            result.peak_utilization = np.maximum(
                result.peak_utilization, measurement.peak_utilization
            )
            summary = result.cycles[cycle]
            result.cycles[cycle] = dataclasses.replace(
                summary, max_utilization=max(summary.max_utilization, measured.max_utilization)
            )


def compute_churn(
    previous_tables: Sequence[PolicyTable], tables: Sequence[PolicyTable], demands: Demands
) -> float:
    """Return the fraction of ``demands`` that the two sets of tables send on different paths."""
    offered_gbps = demands.to_dense(len(tables))
    moved_gbps = 0.0
    for site, (previous, table) in enumerate(zip(previous_tables, tables, strict=True)):
        split = take_matches(table.compute_splits(), match_paths(previous.paths, table.paths), 0.0)
        path_demand_gbps = offered_gbps[site, previous.endpoint[previous.paths.path_demand]]
        moved_gbps += float(path_demand_gbps @ np.maximum(previous.compute_splits() - split, 0.0))
    return moved_gbps / max(float(demands.rate_gbps.sum()), EPSILON_GBPS)
