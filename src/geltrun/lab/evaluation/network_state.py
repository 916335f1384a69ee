"""Link loads and deliveries for fixed demand and conditions, updated one headend at a time."""

import itertools
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np

from geltrun.lab.dataplane.links import (
    compute_pass_fraction,
    limit_by_priority,
    schedule_by_priority,
)
from geltrun.lab.evaluation.arc_loads import ADMITTED, LIMIT, ArcLoads
from geltrun.lab.evaluation.conditions import Conditions, Environment
from geltrun.lab.evaluation.forwarding import (
    NO_FLOW_CLASSES,
    FlowClasses,
    PathFlows,
    settle_traffic,
)
from geltrun.model.arrays import FloatArray, IntArray, sum_by_index
from geltrun.model.classes import CLASS_COUNT, NO_CLASSES, TrafficClass
from geltrun.model.plan import NO_POLICIES, PolicyTable
from geltrun.model.policer import police_load
from geltrun.model.traffic import Demands
from geltrun.solver.compilation import compile_in_place
from geltrun.solver.paths import compute_distances

LATENCY_TOLERANCE_MS = 1e-6


class Rates(NamedTuple):
    """Totals over the network at one instant, in Gbps, which a cycle averages over time."""

    admitted: float
    delivered: float
    excess: float
    healthy_drop: float  # admitted, but dropped by any link
    healthy_policer_drop: float = 0.0
    rogue_policer_drop: float = 0.0
    rogue_damage: float = 0.0


class _PairMapping(NamedTuple):
    """The pairs that one headend's policies carry. A policy without a class can carry several."""

    pair: IntArray  # [entry]
    policy: IntArray  # [entry]
    fraction: FloatArray  # [entry], of the policy's offered traffic
    offered_gbps: FloatArray  # [policy]


@dataclass(frozen=True, eq=False)
class _Headend:
    table: PolicyTable
    mapping: _PairMapping
    flow_gbps: FloatArray  # [ADMITTED or LIMIT, path]
    flows: PathFlows


class NetworkState:
    """While no live link drops a slice's traffic, a change costs only one headend's paths."""

    def __init__(
        self,
        environment: Environment,
        conditions: Conditions,
        demands: Demands,
        tables: Sequence[PolicyTable],
        share: FloatArray,
    ) -> None:
        self.conditions = conditions
        self.loads = ArcLoads(conditions, share, environment.has_policer)
        self._environment = environment
        self._demands = demands
        self._pair_offset = np.searchsorted(demands.source, np.arange(len(tables) + 1)).tolist()
        self._is_live = conditions.capacity_gbps > 0
        self._is_healthy_site = ~conditions.is_rogue[environment.network.site_slice] * 1.0
        self._max_limit_gbps = float(conditions.capacity_gbps.sum())
        self._headends: dict[int, _Headend] = {}
        self._changed_sites: set[int] = set()
        shape = len(share), CLASS_COUNT if demands.has_classes else 1, share.shape[1]
        self._pass_fraction = np.ones(shape) * self._is_live
        self._congested_slices: set[int] = set()  # whose traffic a live link may drop
        self._arriving_gbps = np.zeros(shape)  # 0 for the other slices
        self._unused_gbps = np.zeros(shape)
        self._site_admitted_gbps = np.zeros(len(tables))
        self.site_drop_gbps = np.zeros(len(tables))  # by source, of admitted traffic
        self._elapsed_s = 0.0
        self._counted_until_s = [0.0] * len(tables)  # by source, in _pair_totals
        self._pair_totals = np.zeros((3 if demands.has_classes else 2, len(demands.source)))
        self._policy_totals: dict[int, FloatArray] = {}  # by source, not yet in _pair_totals
        for site, table in enumerate(tables):
            self.set_table(site, table)

    def set_table(self, site: int, table: PolicyTable) -> None:
        table = NO_POLICIES if self.conditions.is_down[site] else table
        slice_index = int(self._environment.network.site_slice[site])
        if previous := self._headends.get(site):
            self._count_deliveries(site)
            self.loads.add_flows(slice_index, previous.table.paths, previous.flow_gbps, -1.0)
        if previous and previous.table.endpoint is table.endpoint:
            mapping = previous.mapping
        else:
            self._flush_policy_totals(site)
            mapping = self._map_pairs(site, table)
        flow_gbps = np.empty((2, table.paths.path_count))
        self._site_admitted_gbps[site] = _split_traffic(
            table.paths.demand_offset,
            table.weight,
            table.rate_limit_gbps,
            mapping.offered_gbps,
            self._max_limit_gbps,
            flow_gbps,
        )
        self.loads.add_flows(slice_index, table.paths, flow_gbps, 1.0)
        flows = PathFlows(
            slice_index, table.paths, flow_gbps[ADMITTED], self._classify_flows(site, table)
        )
        self._headends[site] = _Headend(table, mapping, flow_gbps, flows)
        self._changed_sites.add(site)

    def advance_time(self, duration_s: float, tolerance: float) -> Rates:
        """Apply the tables and shares set since the last call, and hold them for ``duration_s``."""
        self._update_deliveries(self.loads.apply_changes(), tolerance)
        self._elapsed_s += duration_s
        return self._compute_rates()

    def compute_pair_totals(self) -> FloatArray:
        """Return each pair's ``PathFlows.output``, integrated over the time so far."""
        for site in self._headends:
            self._count_deliveries(site)
            self._flush_policy_totals(site)
        return self._pair_totals

    def compute_arriving_load(self) -> FloatArray:
        """Return each arc's load after upstream drops, which is what a router measures."""
        arriving_gbps, latency_ms = np.zeros_like(self._pass_fraction), self.conditions.latency_ms
        for headend in self._headends.values():
            headend.flows.forward_traffic(self._pass_fraction, latency_ms, arriving_gbps)
        return np.asarray(arriving_gbps.sum(axis=0))

    @cached_property
    def _max_latency_ms(self) -> FloatArray:
        """[source, target], the bound of interactive traffic."""
        network = self._environment.network
        ends = np.indices((network.topology.site_count,) * 2)
        arc_latency_ms = np.where(self._is_live, self.conditions.latency_ms, np.inf)
        lowest_ms = compute_distances(network.topology, arc_latency_ms, *ends.reshape(2, -1))
        bound_ms = network.compute_latency_bound(lowest_ms) + LATENCY_TOLERANCE_MS
        return bound_ms.reshape(ends.shape[1:])

    def _classify_flows(self, site: int, table: PolicyTable) -> FlowClasses:
        if not self._demands.has_classes:
            return NO_FLOW_CLASSES
        is_bounded = table.policy_class == TrafficClass.INTERACTIVE
        bound_ms = np.where(is_bounded, self._max_latency_ms[site, table.endpoint], np.inf)
        return FlowClasses(table.policy_class, bound_ms)

    def _map_pairs(self, site: int, table: PolicyTable) -> _PairMapping:
        own = self._demands.select_pairs(slice(*self._pair_offset[site : site + 2]))
        traffic_class = own.traffic_class if table.has_classes else NO_CLASSES
        source = np.full(len(table.endpoint), site)
        policy = Demands(own.source, own.target, own.rate_gbps, traffic_class).find_pairs_in(
            Demands(source, table.endpoint, table.rate_limit_gbps, table.traffic_class)
        )
        pair = np.flatnonzero((policy >= 0) & (own.rate_gbps > 0))
        policy, rate_gbps = policy[pair], own.rate_gbps[pair]
        offered_gbps = sum_by_index(policy, rate_gbps, len(source))
        fraction = rate_gbps / offered_gbps[policy]
        return _PairMapping(pair + self._pair_offset[site], policy, fraction, offered_gbps)

    def _count_deliveries(self, site: int) -> None:
        if duration_s := self._elapsed_s - self._counted_until_s[site]:
            self._counted_until_s[site] = self._elapsed_s
            totals = self._headends[site].flows.output * duration_s
            self._policy_totals[site] = totals + self._policy_totals.get(site, 0.0)

    def _flush_policy_totals(self, site: int) -> None:
        if (totals := self._policy_totals.pop(site, None)) is not None:
            mapping = self._headends[site].mapping
            self._pair_totals[:, mapping.pair] += totals[:, mapping.policy] * mapping.fraction

    def _update_deliveries(self, changed_slices: list[int], tolerance: float) -> None:
        """Policers drop each slice's traffic separately. Only an overload couples the slices."""
        loads, slices = self.loads, range(len(self._pass_fraction))
        congested = set(itertools.compress(slices, loads.policed_arc_count))
        unsettled = congested.intersection(changed_slices)
        if loads.is_overloaded:
            congested = set(slices)
        if loads.is_overloaded or len(self._congested_slices) == len(slices):
            unsettled = congested
        for index in self._congested_slices - congested:
            self._pass_fraction[index], self._arriving_gbps[index] = self._is_live, 0.0
        for index in unsettled | (self._congested_slices - congested):
            for site in self._environment.network.find_slice_sites(index):
                self._count_deliveries(site)
                self._changed_sites.add(site)
        self._congested_slices = congested
        flows = {site: self._headends[site].flows for site in sorted(self._changed_sites)}
        self._changed_sites.clear()
        if unsettled:
            self._settle_slices(sorted(unsettled), list(flows.values()), tolerance)
        latency_ms = self.conditions.latency_ms
        for site, item in flows.items():
            delivered_gbps = item.forward_traffic(
                self._pass_fraction, latency_ms, self._unused_gbps
            )
            self.site_drop_gbps[site] = self._site_admitted_gbps[site] - delivered_gbps

    def _settle_slices(self, slices: list[int], flows: list[PathFlows], tolerance: float) -> None:
        flows = [item for item in flows if item.slice_index in slices]
        pass_fraction = self._pass_fraction.copy()
        arriving_gbps = settle_traffic(
            flows, self.conditions.latency_ms, pass_fraction, self._compute_pass_fraction, tolerance
        )
        self._pass_fraction[slices] = pass_fraction[slices]
        self._arriving_gbps[slices] = arriving_gbps[slices]

    def _police_arrivals(self, arriving_gbps: FloatArray) -> FloatArray:
        if not self._environment.has_policer:
            return arriving_gbps
        return police_load(arriving_gbps, self.loads.share, self.conditions.capacity_gbps)

    def _compute_pass_fraction(self, arriving_gbps: FloatArray) -> FloatArray:
        policed_gbps = self._police_arrivals(arriving_gbps.sum(axis=1))
        queued_gbps = limit_by_priority(arriving_gbps.swapaxes(0, 1), policed_gbps)
        passed_gbps = schedule_by_priority(queued_gbps, self.conditions.capacity_gbps)
        return compute_pass_fraction(arriving_gbps, passed_gbps.swapaxes(0, 1)) * self._is_live

    def _compute_rates(self) -> Rates:
        admitted_gbps = float(self._site_admitted_gbps.sum())
        rates = Rates(
            admitted_gbps,
            delivered=admitted_gbps - float(self.site_drop_gbps.sum()),
            excess=self.loads.excess_gbps,
            healthy_drop=float(self.site_drop_gbps @ self._is_healthy_site),
        )
        if not self._congested_slices:
            return rates
        arriving_gbps, is_rogue = self._arriving_gbps.sum(axis=1), self.conditions.is_rogue
        is_counted = self._is_live & ~self.conditions.is_first_second
        policer_drop_gbps = (arriving_gbps - self._police_arrivals(arriving_gbps)) @ is_counted
        drop_gbps = self._arriving_gbps * (1 - self._pass_fraction)
        congestion_drop_gbps = drop_gbps.sum(axis=1) @ is_counted
        return rates._replace(
            healthy_policer_drop=policer_drop_gbps[~is_rogue].sum(),
            rogue_policer_drop=policer_drop_gbps[is_rogue].sum(),
            rogue_damage=congestion_drop_gbps[~is_rogue].sum() if is_rogue.any() else 0.0,
        )


@compile_in_place
def _split_traffic(
    policy_offset: IntArray,
    weight: IntArray,
    rate_limit_gbps: FloatArray,
    offered_gbps: FloatArray,
    max_limit_gbps: float,
    flow_gbps: FloatArray,
) -> float:
    """Set ``flow_gbps[ADMITTED or LIMIT, path]``, and return the admitted total."""
    total_gbps = 0.0
    for policy in range(len(rate_limit_gbps)):
        total_weight = 0.0
        for path in range(policy_offset[policy], policy_offset[policy + 1]):
            total_weight += weight[path]
        admitted_gbps = min(offered_gbps[policy], rate_limit_gbps[policy])
        limit_gbps = min(rate_limit_gbps[policy], max_limit_gbps)
        for path in range(policy_offset[policy], policy_offset[policy + 1]):
            split = weight[path] / max(total_weight, 1.0)
            flow_gbps[ADMITTED, path] = admitted_gbps * split
            flow_gbps[LIMIT, path] = limit_gbps * split
            total_gbps += admitted_gbps * split
    return total_gbps
