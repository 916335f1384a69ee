"""Condense the evaluated cycles and the history into the report."""

import dataclasses
import math
from collections import Counter
from dataclasses import dataclass
from statistics import fmean

import numpy as np

from geltrun.lab.evaluation import control_plane, schema
from geltrun.lab.evaluation.breakdown import CAUSES
from geltrun.lab.evaluation.checks import Checks
from geltrun.lab.evaluation.classes import add_cycle_totals
from geltrun.lab.evaluation.control_plane import Percentiles, RolloutSummary
from geltrun.lab.evaluation.cycle_range import RangeResult
from geltrun.lab.evaluation.network_events import NetworkEvent
from geltrun.lab.verification.traffic import CycleSummary, compute_ratio, find_worst_cycle
from geltrun.model.arrays import BoolArray, FloatArray
from geltrun.model.classes import CLASS_NAMES, get_class_name
from geltrun.model.events import PlanRefused, RolloutFinished
from geltrun.model.ingress import IngressPairs
from geltrun.model.plan import ForwardingKind
from geltrun.model.scenario import FaultKind
from geltrun.model.traffic import Demands
from geltrun.ops.history.faults import FaultInterval
from geltrun.ops.history.history import History
from geltrun.ops.history.rollouts import count_incomplete_rollouts

LISTED_ITEM_COUNT = 10


@dataclass(frozen=True, eq=False)
class RunSummary:
    deployment_id: str
    history: History
    checks: Checks  # of the cycles of result, and then the later ones
    result: RangeResult
    network_events: list[NetworkEvent]
    mean_demands: Demands
    pairs: IngressPairs  # of ``mean_demands``, which are between sites; ``result`` has these
    pair_latency_ms: FloatArray  # [ingress pair], of the lowest-latency path; inf if unservable

    @property
    def is_servable(self) -> BoolArray:
        """[pair of sites]"""
        return self._sum_by_site_pair(np.isfinite(self.pair_latency_ms) * 1.0) > 0

    def _sum_by_site_pair(self, value: FloatArray) -> FloatArray:
        return self.pairs.sum_by_site_pair(value, len(self.mean_demands.source))

    def build_report(self) -> schema.Report:
        history, cycles = self.history, self.checks.cycles[: len(self.result.cycles)]
        rollouts = list(control_plane.list_rollouts(history))
        offered_gbps = fmean(c.offered_gbps for c in cycles)
        delivered_gbps = fmean(c.delivered_gbps for c in cycles)
        servable_gbps = float(self.mean_demands.rate_gbps @ self.is_servable)
        included_cycles = [cycle for cycle in cycles if cycle.are_controllers_up]
        worst_cycle, worst_of_all = map(find_worst_cycle, (included_cycles, cycles))
        disagreements = [c.estimate_disagreement for c in cycles]
        slowest = sorted(rollouts, key=lambda rollout: -rollout.latency_s)
        return schema.Report(
            deployment_id=self.deployment_id,
            mode=history.manifest.settings.mode,
            is_simulated=history.manifest.is_simulated,
            cycle_count=len(cycles),
            throughput_vs_offered=compute_ratio(delivered_gbps, offered_gbps),
            throughput_vs_servable=compute_ratio(delivered_gbps, servable_gbps),
            throughput_vs_central=_compare_throughput(cycles, [c.central_gbps for c in cycles]),
            worst_cycle_vs_central=worst_cycle[0] if worst_cycle else None,
            throughput_vs_optimum=_compare_throughput(cycles, [c.optimum_gbps for c in cycles]),
            worst_cycle_vs_optimum=_find_worst_vs_optimum(included_cycles),
            excluded_cycle_count=len(cycles) - len(included_cycles),
            worst_of_all_cycles_vs_central=worst_of_all[0] if worst_of_all else None,
            worst_of_all_cycles_vs_optimum=_find_worst_vs_optimum(cycles),
            classes=self._summarize_classes(),
            total_churn=_average_known([c.total_churn for c in cycles[1:] or cycles]),
            activity=self._count_activity(len(rollouts)),
            network_events=self.network_events,
            max_utilization=max(c.max_utilization for c in self.checks.cycles),
            overloaded_cycle_count=sum(c.is_overloaded for c in self.checks.cycles),
            latency_stretch=self._compute_stretch(self.is_servable),
            cycle_latency_s=control_plane.compute_cycle_latency(history, rollouts),
            promises=self.checks.promises,
            operations=self.checks.operations,
            later_cycles=self.checks.cycles[len(cycles) :],
            max_first_second_utilization=max(c.max_first_second_utilization for c in cycles),
            max_share_excess=max(c.max_share_excess for c in cycles),
            max_priority_utilization=max(c.max_priority_utilization for c in cycles),
            offered_gbps=offered_gbps,
            delivered_gbps=delivered_gbps,
            excess_gbps=fmean(c.excess_gbps for c in cycles),
            healthy_policer_drop_gbps=fmean(c.healthy_policer_drop_gbps for c in cycles),
            rogue_policer_drop_gbps=fmean(c.rogue_policer_drop_gbps for c in cycles),
            pair_satisfaction_p1=fmean(c.pair_satisfaction_p1 for c in cycles),
            starved_pair_count=max(c.starved_pair_count for c in cycles),
            churn=fmean(c.churn for c in cycles[1:] or cycles),
            estimate_disagreement=_average_known(disagreements),
            controller_start_latency_s=Percentiles.from_samples(
                control_plane.list_start_latencies(history)
            ),
            measured=self._summarize_measurements(),
            loss_breakdown=self._summarize_losses(),
            unservable=self._summarize_unservable(),
            most_limited_demands=self._list_largest_losses(self.is_servable),
            link_failures=self._list_link_failures(rollouts),
            faults=[self._describe_fault(fault) for fault in history.faults],
            log_gap_counts=self.checks.log_gap_counts,
            unknown_intervals=self.checks.unknown_intervals,
            refusal_counts=self._count_refusals(),
            incomplete_rollout_count=self._count_incomplete_rollouts(),
            slowest_rollouts=slowest[:LISTED_ITEM_COUNT],
            cycles=cycles,
            slices=[
                control_plane.compute_slice_status(history, index)
                for index in range(history.network.slice_count)
            ],
            link_peak_utilization=self._list_link_peaks(),
        )

    def _compute_stretch(self, is_selected: BoolArray) -> float:
        pairs = is_selected[self.pairs.site_pair] & np.isfinite(self.pair_latency_ms)
        result = self.result
        shortest_gbps_ms = float(result.pair_delivered_gbps[pairs] @ self.pair_latency_ms[pairs])
        return compute_ratio(result.pair_delay_gbps_ms[pairs].sum(), shortest_gbps_ms)

    def _summarize_classes(self) -> dict[str, schema.ClassTraffic]:
        classes, pair_gbps = {}, self._sum_by_site_pair(self.result.pair_delivered_gbps)
        # The routers measure no classes, so a shortfall that they report is spread evenly.
        total_gbps = fmean(cycle.delivered_gbps for cycle in self.result.cycles.values())
        pair_gbps = pair_gbps * compute_ratio(total_gbps, pair_gbps.sum())
        for index in np.unique(self.mean_demands.pair_class).tolist():
            is_selected = self.mean_demands.pair_class == index
            offered_gbps = float(self.mean_demands.rate_gbps @ is_selected)
            classes[CLASS_NAMES[index]] = schema.ClassTraffic(
                offered_gbps,
                compute_ratio(pair_gbps @ is_selected, offered_gbps),
                self._compute_stretch(is_selected),
            )
        if cycles := [cycle.classes for cycle in self.result.cycles.values() if cycle.classes]:
            for name, traffic in classes.items():
                classes[name] = add_cycle_totals(traffic, [cycle[name] for cycle in cycles])
        return classes

    def _count_activity(self, rollout_count: int) -> schema.Activity:
        states, cycle_count = self.history.states, len(self.result.cycles)
        kinds = Counter(state.kind for router_states in states.values() for state in router_states)
        return schema.Activity(
            rollout_count / (cycle_count * self.history.network.slice_count),
            kinds[ForwardingKind.PLAN] / (cycle_count * len(states)),
            kinds[ForwardingKind.REPAIR] / (cycle_count * len(states)),
        )

    def _summarize_measurements(self) -> schema.MeasuredTraffic | None:
        cycles = self.result.measurements.values()
        if not cycles:
            return None
        load_cycles = [cycle for cycle in cycles if cycle.has_loads]
        delivery_cycles = [cycle for cycle in cycles if cycle.has_deliveries]
        replayed_gbps = sum(cycle.replayed_gbps for cycle in delivery_cycles)
        delivered_gbps = sum(cycle.delivered_gbps for cycle in delivery_cycles)
        differences = [cycle.max_load_difference for cycle in cycles]
        return schema.MeasuredTraffic(
            max((cycle.max_utilization for cycle in load_cycles), default=None),
            max((each for each in differences if each is not None), default=None),
            compute_ratio(delivered_gbps, replayed_gbps) if delivery_cycles else None,
            fmean(each.healthy_policer_drop_gbps for each in load_cycles) if load_cycles else None,
        )

    def _summarize_losses(self) -> schema.LossBreakdown | None:
        losses = self.result.loss_gbps
        if not losses:
            return None
        return schema.LossBreakdown(
            list(losses),
            fmean(self.result.cycles[cycle].offered_gbps for cycle in losses),
            {cause: fmean(loss[cause] for loss in losses.values()) for cause in CAUSES},
        )

    def _summarize_unservable(self) -> schema.UnservableDemand:
        demands = self.mean_demands
        is_unservable = ~self.is_servable & (demands.rate_gbps > 0)
        is_self = is_unservable & (demands.source == demands.target)
        is_unreachable = is_unservable & ~is_self
        link_gbps = self.history.network.topology.compute_link_capacity()
        return schema.UnservableDemand(
            int(is_self.sum()),
            float(demands.rate_gbps[is_self].sum()),
            int(is_unreachable.sum()),
            float(demands.rate_gbps[is_unreachable].sum()),
            self._list_largest_losses(is_unservable),
            np.flatnonzero(~link_gbps.any(axis=1)).tolist(),
        )

    def _list_largest_losses(self, is_selected: BoolArray) -> list[schema.PairTraffic]:
        demands, site_names = self.mean_demands, self.history.network.topology.site_names
        delivered_gbps = self._sum_by_site_pair(self.result.pair_delivered_gbps) / len(
            self.result.cycles
        )
        pairs = np.flatnonzero(is_selected & (delivered_gbps < demands.rate_gbps * (1 - 1e-9)))
        pairs = pairs[np.argsort((delivered_gbps - demands.rate_gbps)[pairs])[:LISTED_ITEM_COUNT]]
        return [
            schema.PairTraffic(
                site_names[demands.source[pair]],
                site_names[demands.target[pair]],
                float(demands.rate_gbps[pair]),
                float(delivered_gbps[pair]),
                get_class_name(demands.traffic_class, pair),
            )
            for pair in pairs
        ]

    def _list_link_failures(self, rollouts: list[RolloutSummary]) -> list[schema.LinkFailure]:
        history = self.history
        failures = [fault for fault in history.faults if fault.kind is FaultKind.LINK_DOWN]
        return [
            schema.LinkFailure(
                links=[fault.target for fault in failures if fault.start_s == time_s],
                cycle=history.manifest.settings.get_cycle(time_s + control_plane.CYCLE_ROUNDING_S),
                last_acknowledgment_s=control_plane.compute_replanning_latency(
                    history, rollouts, time_s
                ),
                **dataclasses.asdict(recovery),
            )
            for time_s, recovery in self.result.recoveries.items()
        ]

    def _describe_fault(self, fault: FaultInterval) -> schema.ObservedFault:
        settings = self.history.manifest.settings
        if fault.kind.target_key == "site":
            target = self.history.network.topology.router_names[fault.target]
        else:
            target = f"{fault.kind.target_key} {fault.target}"
        start_cycle, end_cycle = (
            round((time_s - settings.epoch_s) / settings.cycle_s, 4)
            for time_s in (fault.start_s, fault.end_s)
        )
        known_end_cycle = end_cycle if math.isfinite(end_cycle) else None
        return schema.ObservedFault(fault.kind, target, start_cycle, known_end_cycle, fault.origin)

    def _count_incomplete_rollouts(self) -> int:
        history, cycle_s = self.history, self.history.manifest.settings.cycle_s
        logs = map(history.logs.get_controller_log, range(history.network.slice_count))
        return sum(
            count_incomplete_rollouts(log.select_events(RolloutFinished), cycle_s) for log in logs
        )

    def _count_refusals(self) -> dict[str, int]:
        logs = self.history.logs.by_writer.values()
        return dict(
            Counter(event.refusal.value for log in logs for event in log.select_events(PlanRefused))
        )

    def _list_link_peaks(self) -> list[float]:
        bundle_peak = self.result.peak_utilization.reshape(-1, 2).max(axis=1)
        return list(bundle_peak[self.history.network.topology.link_bundle].round(6).tolist())


def _compare_throughput(
    cycles: list[CycleSummary], reference_gbps: list[float | None]
) -> float | None:
    mean_gbps = _average_known(reference_gbps)
    if mean_gbps is None:
        return None
    return compute_ratio(fmean(cycle.delivered_gbps for cycle in cycles), mean_gbps)


def _find_worst_vs_optimum(cycles: list[CycleSummary]) -> float | None:
    ratios = (cycle.throughput_vs_optimum for cycle in cycles)
    return min((ratio for ratio in ratios if ratio is not None), default=None)


def _average_known(values: list[float | None]) -> float | None:
    known_values = [value for value in values if value is not None]
    return fmean(known_values) if known_values else None
