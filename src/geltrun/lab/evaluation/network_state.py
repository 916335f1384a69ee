"""Link loads and deliveries for fixed demand and conditions, updated one headend at a time."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from geltrun.lab.dataplane.links import police_load
from geltrun.lab.evaluation.conditions import Conditions, Environment
from geltrun.lab.evaluation.forwarding import PathFlows, compute_fitting_fraction, settle_traffic
from geltrun.model.arrays import FloatArray
from geltrun.model.plan import PolicyTable
from geltrun.model.topology import compute_utilization

# Loads are sums of thousands of flows, and carry their rounding error.
CONGESTION_TOLERANCE = 1e-9


class Rates(NamedTuple):
    """Totals over the network at one instant, in Gbps, which a cycle averages over time."""

    admitted: float
    delivered: float  # both classes
    scavenger: float  # delivered
    delay_ms: float  # delivered traffic times its propagation delay
    excess: float
    healthy_drop: float  # admitted, but dropped by any link
    healthy_policer_drop: float
    rogue_policer_drop: float
    rogue_damage: float


class _TrafficClass:
    """Every headend's flows of one priority, with their loads before drops."""

    def __init__(self, environment: Environment, conditions: Conditions) -> None:
        self._network = environment.network
        site_count = self._network.topology.site_count
        self.flows: dict[int, PathFlows] = {}
        self.load_gbps = np.zeros_like(conditions.capacity_gbps)
        self.slice_load_gbps = np.zeros(environment.share.shape)
        self.pass_fraction = np.ones(environment.share.shape) * (conditions.capacity_gbps > 0)
        self.delivered_gbps = np.zeros((site_count, site_count))  # [source, target]
        self.site_admitted_gbps = np.zeros(site_count)
        self.site_delay_gbps_ms = np.zeros(site_count)

    def set_flows(self, site: int, table: PolicyTable, flow_gbps: FloatArray) -> None:
        slice_index = int(self._network.site_slice[site])
        change_gbps = table.paths.compute_arc_load(flow_gbps, len(self.load_gbps))
        if previous := self.flows.get(site):
            change_gbps -= previous.paths.compute_arc_load(previous.flow_gbps, len(change_gbps))
        self.load_gbps += change_gbps
        self.slice_load_gbps[slice_index] += change_gbps
        self.site_admitted_gbps[site] = flow_gbps.sum()
        outputs = self.delivered_gbps[site], self.site_delay_gbps_ms[site : site + 1]
        self.flows[site] = PathFlows(slice_index, table.paths, flow_gbps, table.endpoint, *outputs)


class NetworkState:
    """While no live link drops traffic, a change costs one headend's paths, not the network's."""

    def __init__(
        self,
        environment: Environment,
        conditions: Conditions,
        offered_gbps: FloatArray,  # [source, target]
        tables: Sequence[PolicyTable],
    ) -> None:
        self.conditions = conditions
        self._environment = environment
        self._latency_ms = environment.network.topology.arc_latency_ms
        self._offered_gbps = offered_gbps
        self._is_live = conditions.capacity_gbps > 0
        self._is_counted = self._is_live & ~conditions.is_first_second
        self._priority = _TrafficClass(environment, conditions)
        self._scavenger: _TrafficClass | None = None
        if environment.settings.has_scavenger_class:
            self._scavenger = _TrafficClass(environment, conditions)
        self._limits = _TrafficClass(environment, conditions)  # as if every rate limit were filled
        self._changed_sites: set[int] = set()
        self._is_policed = np.zeros(environment.network.slice_count, bool)
        self._arriving_gbps: FloatArray | None = None  # [slice, arc], while a live link drops
        self._site_delivered_gbps = np.zeros(len(tables))
        self._gigabits = np.zeros_like(offered_gbps)
        self._pending_s = np.zeros(len(tables))  # by source, not yet added to _gigabits
        self._share_excess: dict[int, FloatArray] = {}  # [arc] of each slice that has an excess
        self.max_share_excess = self.max_total_excess = 0.0
        for site, table in enumerate(tables):
            self.set_table(site, table)

    def set_table(self, site: int, table: PolicyTable) -> None:
        if self.conditions.is_down[site]:
            return
        split, path_policy = table.compute_splits(), table.paths.path_demand
        offered_gbps = self._offered_gbps[site, table.endpoint]
        admitted_gbps = np.minimum(offered_gbps, table.rate_limit_gbps)
        self._priority.set_flows(site, table, admitted_gbps[path_policy] * split)
        if self._scavenger is not None:
            excess_gbps = offered_gbps - admitted_gbps
            self._scavenger.set_flows(site, table, excess_gbps[path_policy] * split)
        is_rogue = self.conditions.is_rogue[self._environment.network.site_slice[site]]
        if self._environment.has_policer and not is_rogue:
            limit_gbps = np.minimum(table.rate_limit_gbps, self.conditions.capacity_gbps.sum())
            self._limits.set_flows(site, table, limit_gbps[path_policy] * split)
        self._changed_sites.add(site)

    def advance_time(self, duration_s: float, tolerance: float) -> Rates:
        """Apply the tables set since the last call, and hold them for ``duration_s``."""
        sites = list(self._changed_sites)
        self._changed_sites.clear()
        for slice_index in set(self._environment.network.site_slice[sites].tolist()):
            self._compare_with_share(slice_index)
        self._compare_with_capacity()
        self._update_deliveries(sites, tolerance)
        self._pending_s += duration_s
        return self._compute_rates()

    def compute_pair_gigabits(self) -> FloatArray:
        """Return what was delivered so far, by source and target."""
        self._add_pending_gigabits(slice(None))
        return self._gigabits

    def compute_load(self, has_scavenger_traffic: bool) -> FloatArray:
        """Return each arc's load before drops, except for those of a rogue slice's policer."""
        load_gbps, is_rogue = self._priority.load_gbps, self.conditions.is_rogue
        if self._environment.has_policer and is_rogue.any():
            rogue_gbps = self._priority.slice_load_gbps[is_rogue]
            share = self._environment.share[is_rogue]
            policed_gbps = police_load(rogue_gbps, share, self.conditions.capacity_gbps)
            load_gbps = load_gbps - (rogue_gbps - policed_gbps).sum(axis=0)
        if has_scavenger_traffic and self._scavenger is not None:
            load_gbps = load_gbps + self._scavenger.load_gbps
        return load_gbps

    def compute_arriving_load(self) -> FloatArray:
        """Return each arc's priority load after upstream drops, which is what a router measures."""
        arriving_gbps = np.zeros_like(self._priority.pass_fraction)
        for flows in self._priority.flows.values():
            flows.forward_traffic(self._priority.pass_fraction, self._latency_ms, arriving_gbps)
        return np.asarray(arriving_gbps.sum(axis=0))

    def _compare_with_share(self, slice_index: int) -> None:
        if not self._environment.has_policer:
            return
        share, capacity_gbps = self._environment.share[slice_index], self.conditions.capacity_gbps
        load_gbps = self._priority.slice_load_gbps[slice_index]
        is_policed = police_load(load_gbps, share, capacity_gbps) < load_gbps
        self._is_policed[slice_index] = np.any(is_policed & self._is_live)
        fraction = compute_utilization(self._limits.slice_load_gbps[slice_index], capacity_gbps)
        excess = np.maximum(fraction - share, 0.0) * self._is_counted
        self.max_share_excess = float(excess.max(initial=self.max_share_excess))
        self._share_excess.pop(slice_index, None)
        if excess.any():
            self._share_excess[slice_index] = excess

    def _compare_with_capacity(self) -> None:
        """Record the overload that demand could cause if the other slices filled their shares."""
        # Across a migration each slice is checked against its largest share, and those sum above 1.
        fraction = compute_utilization(self._limits.load_gbps, self.conditions.capacity_gbps)
        excess = np.maximum((fraction - 1) * self._is_counted, sum(self._share_excess.values()))
        self.max_total_excess = float(excess.max(initial=self.max_total_excess))

    def _update_deliveries(self, changed_sites: list[int], tolerance: float) -> None:
        priority = self._priority
        limit_gbps = self.conditions.capacity_gbps * (1 + CONGESTION_TOLERANCE)
        is_overloaded = (priority.load_gbps > limit_gbps) & self._is_live
        is_congested = self._is_policed.any() or is_overloaded.any()
        if is_congested or self._arriving_gbps is not None or self._scavenger is not None:
            self._add_pending_gigabits(slice(None))
            if not is_congested:
                priority.pass_fraction[:] = self._is_live
            arriving_gbps = self._settle_classes(tolerance)
            self._arriving_gbps = arriving_gbps if is_congested else None
            self._site_delivered_gbps = priority.delivered_gbps.sum(axis=1)
        else:
            self._add_pending_gigabits(changed_sites)
            unused_gbps = np.empty_like(priority.pass_fraction)
            for site in changed_sites:
                flows = priority.flows[site]
                flows.forward_traffic(priority.pass_fraction, self._latency_ms, unused_gbps)
                self._site_delivered_gbps[site] = flows.delivered_gbps.sum()

    def _settle_classes(self, tolerance: float) -> FloatArray:
        """Return the priority traffic arriving at each arc, by slice."""
        flows, pass_fraction = list(self._priority.flows.values()), self._priority.pass_fraction
        arriving_gbps = settle_traffic(
            flows, self._latency_ms, pass_fraction, self._compute_pass_fraction, tolerance
        )
        if self._scavenger is not None:
            sent_gbps = (arriving_gbps * pass_fraction).sum(axis=0)
            spare_gbps = np.maximum(self.conditions.capacity_gbps - sent_gbps, 0.0)
            settle_traffic(
                list(self._scavenger.flows.values()),
                self._latency_ms,
                self._scavenger.pass_fraction,
                lambda load_gbps: compute_fitting_fraction(load_gbps.sum(axis=0), spare_gbps),
                tolerance,
            )
        return arriving_gbps

    def _police_arrivals(self, arriving_gbps: FloatArray) -> FloatArray:
        if not self._environment.has_policer:
            return arriving_gbps
        return police_load(arriving_gbps, self._environment.share, self.conditions.capacity_gbps)

    def _compute_pass_fraction(self, arriving_gbps: FloatArray) -> FloatArray:
        policed_gbps = self._police_arrivals(arriving_gbps)
        fraction = compute_fitting_fraction(policed_gbps.sum(axis=0), self.conditions.capacity_gbps)
        return compute_fitting_fraction(arriving_gbps, policed_gbps) * (fraction * self._is_live)

    def _add_pending_gigabits(self, sites: list[int] | slice) -> None:
        for item in filter(None, (self._priority, self._scavenger)):
            self._gigabits[sites] += item.delivered_gbps[sites] * self._pending_s[sites, None]
        self._pending_s[sites] = 0.0

    def _compute_rates(self) -> Rates:
        priority, is_rogue = self._priority, self.conditions.is_rogue
        policer_drop_gbps = congestion_drop_gbps = np.zeros(len(is_rogue))
        if (arriving_gbps := self._arriving_gbps) is not None:
            policed_gbps = self._police_arrivals(arriving_gbps)
            policer_drop_gbps = (arriving_gbps - policed_gbps) @ self._is_counted
            congestion_drop_gbps = (arriving_gbps * (1 - priority.pass_fraction)) @ self._is_counted
        scavenger_gbps, delay_gbps_ms = 0.0, priority.site_delay_gbps_ms.sum()
        if self._scavenger is not None:
            scavenger_gbps = self._scavenger.delivered_gbps.sum()
            delay_gbps_ms += self._scavenger.site_delay_gbps_ms.sum()
        excess_gbps = self.compute_load(has_scavenger_traffic=True) - self.conditions.capacity_gbps
        site_drop_gbps = priority.site_admitted_gbps - self._site_delivered_gbps
        return Rates(
            admitted=priority.site_admitted_gbps.sum(),
            delivered=self._site_delivered_gbps.sum() + scavenger_gbps,
            scavenger=scavenger_gbps,
            delay_ms=delay_gbps_ms,
            excess=float(np.maximum(excess_gbps, 0.0) @ self._is_counted),
            healthy_drop=site_drop_gbps[~is_rogue[self._environment.network.site_slice]].sum(),
            healthy_policer_drop=policer_drop_gbps[~is_rogue].sum(),
            rogue_policer_drop=policer_drop_gbps[is_rogue].sum(),
            rogue_damage=congestion_drop_gbps[~is_rogue].sum() if is_rogue.any() else 0.0,
        )
