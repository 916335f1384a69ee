"""Feed one cycle's replay to the checks of the operator's policy."""

from collections import defaultdict

import numpy as np

from geltrun.lab.evaluation.changes import TableChange
from geltrun.lab.evaluation.conditions import RunContext
from geltrun.lab.evaluation.network_state import Configuration
from geltrun.lab.evaluation.replay import CycleTraffic
from geltrun.lab.verification.policy import PolicyChecker, PolicyFindings, SettledSlice
from geltrun.model.arrays import FloatArray
from geltrun.model.classes import CLASS_COUNT
from geltrun.model.plan import ForwardingKind, PolicyTable
from geltrun.model.scenario import FaultKind
from geltrun.model.settings import TIME_TOLERANCE_S
from geltrun.model.traffic import Demands
from geltrun.ops.history.faults import ROUTER_FAULTS


class PolicyMonitor:
    def __init__(
        self,
        context: RunContext,
        checker: PolicyChecker,
        traffic: CycleTraffic,
        tables: list[PolicyTable],
    ) -> None:
        self._context, self._checker, self._traffic = context, checker, traffic
        self._margin_s = context.skew_s + TIME_TOLERANCE_S
        self._tables = [(traffic.period_s[0], table) for table in tables]  # each since when
        self._planned_tables = defaultdict[int, list[PolicyTable]](list)  # by router
        self._outages_s = defaultdict(list)  # by router, when its last table was not in force
        for fault in context.faults:
            if fault.kind in ROUTER_FAULTS:
                self._outages_s[fault.target].append((fault.start_s, fault.end_s + self._margin_s))
        for router, gaps in context.unknown_periods.items():
            self._outages_s[router] += [(gap.since_s, gap.time_s) for gap in gaps]
        start_s, end_s = traffic.period_s
        period_s = start_s - self._margin_s, end_s + self._margin_s
        self._policies = context.policies.find_policies(*period_s)
        self._peak_utilization: FloatArray | float = 0.0  # [arc]
        self.findings = PolicyFindings()

    def record_change(self, change: TableChange) -> None:
        self._check_table(change.site, change.time_s)
        self._tables[change.site] = change.time_s, change.policies
        if change.kind is ForwardingKind.PLAN and any(e.latency_bounds for e in self._policies):
            self._planned_tables[change.site].append(change.policies)

    def finish_cycle(self, configuration: Configuration, peak_utilization: FloatArray) -> None:
        end_s = self._traffic.period_s[1]
        conditions = self._context.compute_conditions(end_s - TIME_TOLERANCE_S)
        for router in range(len(self._tables)):
            self._check_table(router, end_s)
        self.check_ceilings(peak_utilization)
        policy, *others = self._policies
        if policy.latency_bounds and not others and not conditions.is_unknown.any():
            for index in self._list_settled_slices():
                state = self._build_slice(index, configuration)
                self._checker.check_latency(self.findings, policy, state)

    def check_ceilings(self, peak_utilization: FloatArray) -> None:
        """The highest value of all calls counts: that of the replay, or the routers' own."""
        self._peak_utilization = peak = np.maximum(self._peak_utilization, peak_utilization)
        self.findings.ceiling_violations.clear()
        self._checker.check_ceilings(self.findings, self._policies, peak)

    def _check_table(self, router: int, until_s: float) -> None:
        """Check the router's last table against each binding under which it forwarded."""
        context, (since_s, table) = self._context, self._tables[router]
        for start_s, end_s, policies in context.policies.list_periods(router, since_s, until_s):
            if not any(a <= start_s and end_s <= b for a, b in self._outages_s[router]):
                self._checker.check_exclusions(self.findings, policies, router, table)

    def _list_settled_slices(self) -> list[int]:
        """Return the slices that have planned since the last change of the network."""
        context, cycle, (start_s, end_s) = (
            self._context,
            self._traffic.cycle,
            self._traffic.period_s,
        )
        since_s = start_s - context.settings.cycle_s / 2
        is_complete = end_s >= context.settings.get_cycle_start(cycle + 1) - TIME_TOLERANCE_S
        if len(context.list_change_times(since_s, end_s)) > 1 or not is_complete:
            return []
        is_settled = context.find_controlled_slices(cycle)
        is_settled[list(context.get_drains(end_s).frozen_slices)] = False
        for fault in context.faults:
            if fault.kind is FaultKind.CONTROLLER_ROGUE and fault.covers_time(start_s):
                is_settled[fault.target] = False
        return np.flatnonzero(is_settled).tolist()

    def _build_slice(self, index: int, configuration: Configuration) -> SettledSlice:
        context, traffic = self._context, self._traffic
        time_s, last_row = traffic.period_s[0], traffic.rows[-1]
        drains, routers = context.get_drains(time_s), context.network.find_slice_routers(index)
        conditions = context.compute_conditions(time_s, drains.links)
        lowest_gbps = np.min([row.rate_gbps for row in (traffic.previous_row, *traffic.rows)], 0)
        return SettledSlice(
            {
                router: configuration.tables[router]
                for router in routers
                if not conditions.is_down[router]
            },
            self._planned_tables,
            self._split_rates(last_row, routers),
            self._split_rates(last_row.build_demands(last_row.rate_gbps - lowest_gbps), routers),
            configuration.share[index] * conditions.capacity_gbps,
            conditions.max_latency_ms,
            frozenset(drains.sites),
        )

    def _split_rates(self, demands: Demands, routers: list[int]) -> dict[int, FloatArray]:
        """Return ``rate_gbps[class, site]`` of each of ``routers``."""
        topology = self._context.network.topology
        rate_gbps = np.zeros((topology.router_count, CLASS_COUNT, topology.site_count))
        rate_gbps[demands.source, demands.pair_class, demands.target] = demands.rate_gbps
        return {router: rate_gbps[router] for router in routers}
