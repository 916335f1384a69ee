"""Link loads and deliveries for fixed demand and conditions, updated one headend at a time."""

from collections.abc import Sequence
from functools import cached_property
from typing import NamedTuple

import numpy as np

from geltrun.lab.dataplane.links import (
    compute_pass_fraction,
    limit_by_priority,
    schedule_by_priority,
)
from geltrun.lab.evaluation.arc_loads import ADMITTED, LIMIT, ArcLoads
from geltrun.lab.evaluation.conditions import Environment, NetworkConditions
from geltrun.lab.evaluation.forwarding import (
    NO_FLOW_CLASSES,
    FlowClasses,
    PathFlows,
    settle_traffic,
)
from geltrun.model.arrays import FloatArray, IntArray, sum_by_index
from geltrun.model.classes import CLASS_COUNT, NO_CLASSES, TrafficClass
from geltrun.model.paths import PathSet
from geltrun.model.plan import NO_POLICIES, PolicyTable
from geltrun.model.policer import police_load
from geltrun.model.traffic import Demands
from geltrun.solver.compilation import compile_in_place, compile_kernel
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


class _Headend(NamedTuple):
    table: PolicyTable
    mapping: _PairMapping
    flow_gbps: FloatArray  # [ADMITTED or LIMIT, path]
    flows: PathFlows  # on the paths of the table that have a weight


class NetworkState:
    """While no live link drops a slice's traffic, a change costs only one headend's paths."""

    def __init__(
        self,
        environment: Environment,
        conditions: NetworkConditions,
        demands: Demands,
        tables: Sequence[PolicyTable],
        share: FloatArray,
    ) -> None:
        self.conditions = conditions
        is_share_unknown = conditions.is_unknown[environment.network.topology.arc_tail]
        self.loads = ArcLoads(conditions, share, environment.has_policer, is_share_unknown)
        self._environment = environment
        self._demands = demands
        self._pair_offset = np.searchsorted(demands.source, np.arange(len(tables) + 1)).tolist()
        self._is_live = conditions.capacity_gbps > 0
        self._site_slice = environment.network.site_slice.tolist()
        is_healthy = ~conditions.is_rogue[self._site_slice]
        self._site_weight = np.column_stack([np.ones(len(tables)), is_healthy])
        self._max_limit_gbps = float(conditions.capacity_gbps.sum())
        self._headends: dict[int, _Headend] = {}
        self._changed_sites: set[int] = set()
        shape = len(share), CLASS_COUNT if demands.has_classes else 1, share.shape[1]
        self._pass_fraction = np.ones(shape) * self._is_live
        self._congested_slices: set[int] = set()  # whose traffic a live link may drop
        self._was_overloaded = False
        self._slice_drop_gbps = np.zeros((2, len(share)))  # by its policers, and by all live links
        self._unused_gbps = np.zeros(shape)
        self._site_gbps = np.zeros((2, len(tables)))
        self._site_admitted_gbps, self.site_drop_gbps = self._site_gbps  # by source
        self._elapsed_s = 0.0
        self._counted_until_s = [0.0] * len(tables)  # by source, in _pair_totals
        self._pair_totals = np.zeros((3 if demands.has_classes else 2, len(demands.source)))
        for site, table in enumerate(tables):
            self.set_table(site, table)

    def set_table(self, site: int, table: PolicyTable) -> None:
        table = NO_POLICIES if self.conditions.is_down[site] else table
        slice_index = self._site_slice[site]
        # The last known policies estimate a headend's deliveries, but they prove no overload.
        sign = 0.0 if self.conditions.is_unknown[site] else 1.0
        if previous := self._headends.get(site):
            self._count_deliveries(site)
            self.loads.add_flows(slice_index, previous.flows.paths, previous.flow_gbps, -sign)
        if previous and _has_equal_policy_keys(previous.table, table):
            mapping = previous.mapping
        else:
            mapping = self._map_pairs(site, table)
        self._site_admitted_gbps[site], flow_gbps, *arrays = _split_traffic(
            table.paths.demand_offset,
            table.paths.path_offset,
            table.paths.arc,
            table.weight,
            table.rate_limit_gbps,
            mapping.offered_gbps,
            self._max_limit_gbps,
        )
        paths, classes = PathSet(*arrays), self._classify_flows(site, table)
        self.loads.add_flows(slice_index, paths, flow_gbps, sign)
        flows = PathFlows.from_paths(slice_index, paths, flow_gbps[ADMITTED], classes)
        self._headends[site] = _Headend(table, mapping, flow_gbps, flows)
        self._changed_sites.add(site)

    def advance_time(self, duration_s: float, tolerance: float) -> Rates:
        """Apply the tables and shares set since the last call, and hold them for ``duration_s``."""
        self.loads.apply_changes()
        self._update_pass_fractions(tolerance)
        for site in self._changed_sites:
            delivered_gbps = self._headends[site].flows.forward_traffic(
                self._pass_fraction, self.conditions.latency_ms, self._unused_gbps
            )
            self.site_drop_gbps[site] = self._site_admitted_gbps[site] - delivered_gbps
        self._changed_sites.clear()
        self._elapsed_s += duration_s
        return self._compute_rates()

    def compute_pair_totals(self) -> FloatArray:
        """Return each pair's ``PathFlows.output``, integrated over the time so far."""
        for site in self._headends:
            self._count_deliveries(site)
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
            _, (pair, policy, fraction, _), _, flows = self._headends[site]
            _add_deliveries(flows.output, pair, policy, fraction, duration_s, self._pair_totals)

    def _update_pass_fractions(self, tolerance: float) -> None:
        """Policers drop each slice's traffic separately. Only an overload couples the slices."""
        loads, slice_count = self.loads, len(self._pass_fraction)
        congested = set(loads.policed_arc_count.nonzero()[0].tolist())
        if loads.is_overloaded:
            congested = set(range(slice_count))
            self._settle_slices(0, slice_count, tolerance)
        for index in () if loads.is_overloaded else congested:
            if self._was_overloaded or loads.is_slice_changed[index]:
                self._settle_slices(index, index + 1, tolerance)
        for index in self._congested_slices - congested:
            self._invalidate_flows(index)
            self._pass_fraction[index], self._slice_drop_gbps[:, index] = self._is_live, 0.0
        self._congested_slices, self._was_overloaded = congested, loads.is_overloaded

    def _invalidate_flows(self, slice_index: int) -> list[PathFlows]:
        """Count the slice's deliveries so far, and return the flows whose output will change."""
        sites = self._environment.network.find_slice_sites(slice_index)
        for site in sites:
            self._count_deliveries(site)
        self._changed_sites.update(sites)
        return [self._headends[site].flows for site in sites]

    def _settle_slices(self, start: int, stop: int, tolerance: float) -> None:
        conditions, share = self.conditions, self.loads.share[start:stop]

        def police_arrivals(arriving_gbps: FloatArray) -> FloatArray:
            if not self._environment.has_policer:
                return arriving_gbps
            return police_load(arriving_gbps, share, conditions.capacity_gbps)

        def apply_links(arriving_gbps: FloatArray) -> FloatArray:
            policed_gbps = police_arrivals(arriving_gbps.sum(axis=1))
            passed_gbps = limit_by_priority(arriving_gbps.swapaxes(0, 1), policed_gbps)
            if self.loads.is_overloaded:
                passed_gbps = schedule_by_priority(passed_gbps, conditions.capacity_gbps)
            return compute_pass_fraction(arriving_gbps, passed_gbps.swapaxes(0, 1)) * self._is_live

        flows = [
            PathFlows(index - start, *item[1:])
            for index in range(start, stop)
            for item in self._invalidate_flows(index)
        ]
        fraction = self._pass_fraction[start:stop]
        class_gbps = settle_traffic(flows, conditions.latency_ms, fraction, apply_links, tolerance)
        load_gbps, is_counted = class_gbps.sum(axis=1), self._is_live & ~conditions.is_first_second
        drop_gbps = load_gbps - police_arrivals(load_gbps), np.sum(class_gbps * (1 - fraction), 1)
        self._slice_drop_gbps[:, start:stop] = np.array(drop_gbps) @ is_counted

    def _compute_rates(self) -> Rates:
        totals = self._site_gbps.dot(self._site_weight).tolist()
        (admitted_gbps, _), (drop_gbps, healthy_drop_gbps) = totals
        excess_gbps = self.loads.excess_gbps
        rates = Rates(admitted_gbps, admitted_gbps - drop_gbps, excess_gbps, healthy_drop_gbps)
        if not self._congested_slices:
            return rates
        policer_drop_gbps, congestion_drop_gbps = self._slice_drop_gbps
        is_rogue = self.conditions.is_rogue
        return rates._replace(
            healthy_policer_drop=policer_drop_gbps[~is_rogue].sum(),
            rogue_policer_drop=policer_drop_gbps[is_rogue].sum(),
            rogue_damage=congestion_drop_gbps[~is_rogue].sum() if is_rogue.any() else 0.0,
        )


def _has_equal_policy_keys(first: PolicyTable, second: PolicyTable) -> bool:
    return (
        first.endpoint.tobytes() == second.endpoint.tobytes()
        and first.has_classes == second.has_classes
        and (not first.has_classes or np.array_equal(first.policy_class, second.policy_class))
    )


@compile_in_place
def _add_deliveries(
    output: FloatArray,
    pair: IntArray,
    policy: IntArray,
    fraction: FloatArray,
    duration_s: float,
    pair_totals: FloatArray,
) -> None:
    for row in range(len(pair_totals)):
        for entry in range(len(pair)):
            total = output[row, np.uint32(policy[entry])] * duration_s
            pair_totals[row, np.uint32(pair[entry])] += total * fraction[entry]


@compile_kernel
def _split_traffic(
    policy_offset: IntArray,
    path_offset: IntArray,
    arc: IntArray,
    weight: IntArray,
    rate_limit_gbps: FloatArray,
    offered_gbps: FloatArray,
    max_limit_gbps: float,
) -> tuple[float, FloatArray, IntArray, IntArray, IntArray]:
    """Return the admitted total, ``flow_gbps[ADMITTED or LIMIT, path]`` and a PathSet's arrays.

    The result has only the paths with a weight, which are about a quarter of a table's.
    """
    used, rank = np.empty(len(weight), np.uint32), np.empty(len(weight) + 1, np.uint32)
    rank[0] = used_count = 0
    for path in range(len(weight)):
        used[np.uint32(used_count)] = path
        rank[path + 1] = used_count = used_count + (weight[path] != 0)
    used_offset = np.empty(len(policy_offset), np.int32)
    hop_offset, used_arc = np.empty(used_count + 1, np.int32), np.empty(len(arc), np.int32)
    flow_gbps, total_gbps = np.empty((2, used_count)), 0.0
    used_offset[0] = hop_offset[0] = hop_count = 0
    for policy in range(len(rate_limit_gbps)):
        start, end = rank[policy_offset[policy]], rank[policy_offset[policy + 1]]
        used_offset[policy + 1], total_weight = end, 0.0
        for index in range(start, end):
            total_weight += weight[used[index]]
        admitted_gbps = min(offered_gbps[policy], rate_limit_gbps[policy])
        limit_gbps = min(rate_limit_gbps[policy], max_limit_gbps)
        for index in range(start, end):
            path, split = used[index], weight[used[index]] / max(total_weight, 1.0)
            flow_gbps[ADMITTED, index] = admitted_gbps * split
            flow_gbps[LIMIT, index] = limit_gbps * split
            total_gbps += admitted_gbps * split
            for hop in range(np.uint32(path_offset[path]), np.uint32(path_offset[path + 1])):
                used_arc[np.uint32(hop_count)] = arc[hop]
                hop_count += 1
            hop_offset[index + 1] = hop_count
    return total_gbps, flow_gbps, used_offset, hop_offset, used_arc[:hop_count]
