"""Link loads and deliveries, updated one headend at a time."""

from collections.abc import Iterable
from functools import cached_property
from typing import NamedTuple

import numpy as np

from geltrun.lab.dataplane.links import (
    compute_pass_fraction,
    limit_by_priority,
    schedule_by_priority,
)
from geltrun.lab.evaluation.arc_loads import LOAD, NO_LOAD, ArcLoads, Records
from geltrun.lab.evaluation.changes import Change, TableChange
from geltrun.lab.evaluation.conditions import NetworkConditions, RunContext
from geltrun.lab.evaluation.forwarding import (
    ABOVE_BOUND,
    DELAY,
    DELIVERED,
    MAX_SWEEP_COUNT,
    NO_FLOW_CLASSES,
    FlowClasses,
    PathFlows,
    compute_damping,
)
from geltrun.model.arrays import BoolArray, FloatArray, IntArray, sum_by_index
from geltrun.model.classes import CLASS_COUNT, NO_CLASSES, TrafficClass
from geltrun.model.plan import NO_POLICIES, PolicyTable
from geltrun.model.policer import police_load
from geltrun.model.traffic import Demands
from geltrun.solver.compilation import compile_kernel
from geltrun.solver.paths import compute_distances

LATENCY_TOLERANCE_MS = 1e-6
# By arc. Between calls of _route_traffic the rates are 0. A dead arc's latency is infinite.
_SCRATCH = np.dtype([("admitted", "f8"), ("limit", "f8"), ("latency_ms", "f8")])


class Rates(NamedTuple):
    """Totals over the network at one instant, in Gbps, which a cycle averages over time."""

    admitted: float
    delivered: float
    excess: float
    healthy_drop: float  # admitted, but dropped by any link
    healthy_policer_drop: float = 0.0
    restart_policer_drop: float = 0.0  # the part of that on the arcs of a restarted router
    rogue_policer_drop: float = 0.0
    rogue_damage: float = 0.0


class _Headend:
    """One router's policies, and the traffic that they carry of its pairs."""

    def __init__(self, site: int, demands: Demands, pair_totals: FloatArray) -> None:
        self._site, self._demands, self._pair_totals = site, demands, pair_totals
        self.load = NO_LOAD
        self._counted_until_s = 0.0
        self._map_pairs(NO_POLICIES)

    def _map_pairs(self, table: PolicyTable) -> None:
        own, source = self._demands, np.full(len(table.endpoint), self._site)
        traffic_class = own.traffic_class if table.has_classes else NO_CLASSES
        policy = Demands(own.source, own.target, own.rate_gbps, traffic_class).find_pairs_in(
            Demands(source, table.endpoint, table.rate_limit_gbps, table.traffic_class)
        )
        self._table, self._pairs = table, np.flatnonzero(policy >= 0)
        self._policies = policy[self._pairs]
        self._policy_totals, output = np.zeros((2, len(self._pair_totals), len(source)))
        self.flows = PathFlows(table.paths, table.weight, 0.0 * source, NO_FLOW_CLASSES, output)
        self.set_rates(own.rate_gbps)

    def set_rates(self, rate_gbps: FloatArray) -> None:
        """Set what is offered to each pair. A policy without a class can carry several."""
        self._demands, rate_gbps = self._demands.build_demands(rate_gbps), rate_gbps[self._pairs]
        self._offered_gbps = sum_by_index(self._policies, rate_gbps, len(self._table.endpoint))

    def route_traffic(
        self, table: PolicyTable, classes: FlowClasses, max_limit_gbps: float, scratch: Records
    ) -> tuple[float, float]:
        """Set ``flows`` and ``load``. Return the admitted Gbps, and those that dead arcs drop."""
        if not _has_equal_policy_keys(self._table, table):
            self.add_pair_totals()
            self._map_pairs(table)
        self._table, paths, (_, _, unit_gbps, _, output) = table, table.paths, self.flows
        self.flows = PathFlows(paths, table.weight, unit_gbps, classes, output)
        admitted_gbps, drop_gbps, self.load = _route_traffic(
            paths.demand_offset, paths.path_offset, paths.arc, table.weight, table.rate_limit_gbps,
            max_limit_gbps, self._offered_gbps, classes.max_latency_ms, scratch, unit_gbps, output,
        )  # fmt: skip
        return admitted_gbps, drop_gbps

    def count_deliveries(self, until_s: float) -> None:
        """Call this before the output of ``flows`` changes."""
        if until_s != self._counted_until_s:
            self._policy_totals += self.flows.output * (until_s - self._counted_until_s)
            self._counted_until_s = until_s

    def add_pair_totals(self) -> None:
        """Move the counted deliveries from the policies to their pairs."""
        offered_gbps = self._offered_gbps[self._policies]
        fraction = self._demands.rate_gbps[self._pairs] / (offered_gbps + (offered_gbps == 0))
        self._pair_totals[:, self._pairs] += self._policy_totals[:, self._policies] * fraction
        self._policy_totals[:] = 0.0


class Configuration(NamedTuple):
    """What all routers have programmed."""

    tables: list[PolicyTable]  # [site]
    share: FloatArray  # [slice, arc], of the policers
    held_share: FloatArray  # [slice, arc], what headends may use

    @classmethod
    def from_changes(cls, context: RunContext, changes: Iterable[Change]) -> "Configuration":
        tables = [NO_POLICIES] * context.network.topology.site_count
        share, held_share = context.share.copy(), context.share.copy()
        for change in changes:
            if isinstance(change, TableChange):
                tables[change.site] = change.policies
            else:
                share[:, change.arcs], held_share[:, change.arcs] = change.share, change.held_share
        return cls(tables, share, held_share)


class NetworkState:
    """A change costs only one headend's paths, unless it changes what links drop."""

    def __init__(
        self,
        context: RunContext,
        conditions: NetworkConditions,
        demands: Demands,
        configuration: Configuration,
    ) -> None:
        tables, share, held_share = configuration
        self.loads = ArcLoads(conditions, share, held_share, context.has_policer)
        self._tables = tables  # updated in place, so that the caller holds no replaced table
        self._context = context
        self._has_classes = demands.has_classes
        self._site_slice = context.network.site_slice.tolist()
        self._scratch = np.zeros(share.shape[1], _SCRATCH)
        self._load_conditions(conditions)
        self._max_limit_gbps = float(context.network.topology.compute_arc_capacity().sum()) + 1
        shape = len(share), CLASS_COUNT if demands.has_classes else 1, share.shape[1]
        self._live_fraction = np.ones(shape[1:]) * self._is_live
        self._pass_fraction = np.ones(shape) * self._is_live
        self._arriving_gbps = np.zeros(shape)  # after upstream drops, of the congested slices
        self._congested_slices: set[int] = set()  # whose traffic a live link may drop
        self._was_congested = np.zeros(share.shape[1], bool)  # [arc], it may not pass everything
        # By its policers, by those of restarted routers, and by all other live links.
        self._slice_drop_gbps = np.zeros((3, len(share)))
        self._site_gbps = np.zeros((2, len(tables)))
        self._site_admitted_gbps, self.site_drop_gbps = self._site_gbps  # by source
        self._elapsed_s = 0.0
        self._pair_totals = np.zeros((3 if demands.has_classes else 2, len(demands.source)))
        offsets = np.searchsorted(demands.source, np.arange(len(tables) + 1)).tolist()
        self._site_pairs = list(map(slice, offsets, offsets[1:]))
        self._headends = [
            _Headend(site, demands.select_pairs(pairs), self._pair_totals[:, pairs])
            for site, pairs in enumerate(self._site_pairs)
        ]
        for site, table in enumerate(tables):
            self.set_table(site, table)

    def copy_configuration(self) -> Configuration:
        loads = self.loads
        return Configuration(list(self._tables), loads.share.copy(), loads.held_share.copy())

    def apply_change(self, change: Change) -> None:
        if isinstance(change, TableChange):
            self.set_table(change.site, change.policies)
        else:
            self.loads.set_share(change.arcs, change.share, change.held_share)

    def set_demands(self, demands: Demands) -> None:
        """The pairs must stay the same."""
        self.compute_pair_totals()
        for site, pairs in enumerate(self._site_pairs):
            self._headends[site].set_rates(demands.rate_gbps[pairs])
            self.set_table(site, self._tables[site])

    def set_conditions(self, conditions: NetworkConditions) -> None:
        old, was_live = self.conditions, self._is_live
        self._load_conditions(conditions)
        self.loads.set_conditions(conditions)
        is_changed = (old.is_down != conditions.is_down) | (old.is_unknown != conditions.is_unknown)
        if (was_live != self._is_live).any() or (old.latency_ms != conditions.latency_ms).any():
            self._pass_fraction[:] = self._live_fraction[:] = self._is_live
            self._forward_slices(range(len(self._pass_fraction)))
            vars(self).pop("_max_latency_ms", None)
            is_changed |= self._has_classes
        for site in np.flatnonzero(is_changed).tolist():
            self.set_table(site, self._tables[site])

    def set_table(self, site: int, table: PolicyTable) -> None:
        self._tables[site] = table
        table = NO_POLICIES if self.conditions.is_down[site] else table
        headend, slice_index = self._headends[site], self._site_slice[site]
        headend.count_deliveries(self._elapsed_s)
        if is_congested := slice_index in self._congested_slices:
            self._forward_site(site, -1.0)
        self.loads.add_load(slice_index, headend.load, -1.0)
        self._site_admitted_gbps[site], self.site_drop_gbps[site] = headend.route_traffic(
            table, self._classify_flows(site, table), self._max_limit_gbps, self._scratch
        )
        if self.conditions.is_unknown[site]:
            headend.load = NO_LOAD  # Its last policies estimate deliveries, but prove no overload.
        self.loads.add_load(slice_index, headend.load, 1.0)
        if is_congested:
            self._forward_site(site)

    def advance_time(self, duration_s: float, tolerance: float) -> Rates:
        """Hold the state for ``duration_s``. Drops are exact to ``tolerance`` of a slice's Gbps."""
        loads = self.loads
        loads.apply_changes()
        if loads.is_overloaded or self._congested_slices or loads.policed_arc_count.any():
            self._settle_drops(tolerance)
        self._elapsed_s += duration_s
        return self._compute_rates()

    def compute_pair_totals(self) -> FloatArray:
        """Return each pair's ``PathFlows.output``, integrated over the time so far."""
        for headend in self._headends:
            headend.count_deliveries(self._elapsed_s)
            headend.add_pair_totals()
        return self._pair_totals

    def compute_arriving_load(self) -> FloatArray:
        """Return each arc's load after upstream drops, which is what a router measures."""
        self._forward_slices(range(len(self._pass_fraction)))
        return np.asarray(self._arriving_gbps.sum(axis=(0, 1)))

    @cached_property
    def _max_latency_ms(self) -> FloatArray:
        """[source, target], the bound of interactive traffic."""
        network = self._context.network
        ends = np.indices((network.topology.site_count,) * 2)
        arc_latency_ms = np.where(self._is_live, self.conditions.latency_ms, np.inf)
        lowest_ms = compute_distances(network.topology, arc_latency_ms, *ends.reshape(2, -1))
        bound_ms = network.compute_latency_bound(lowest_ms) + LATENCY_TOLERANCE_MS
        return bound_ms.reshape(ends.shape[1:])

    def _load_conditions(self, conditions: NetworkConditions) -> None:
        self.conditions: NetworkConditions = conditions
        self._is_live: BoolArray = conditions.capacity_gbps > 0
        self._scratch["latency_ms"] = np.where(self._is_live, conditions.latency_ms, np.inf)
        is_healthy = ~conditions.is_rogue[self._site_slice]
        self._site_weight = np.column_stack([np.ones(len(is_healthy)), is_healthy])

    def _classify_flows(self, site: int, table: PolicyTable) -> FlowClasses:
        if not self._has_classes:
            return NO_FLOW_CLASSES
        is_bounded = table.policy_class == TrafficClass.INTERACTIVE
        bound_ms = np.where(is_bounded, self._max_latency_ms[site, table.endpoint], np.inf)
        return FlowClasses(table.policy_class, bound_ms)

    def _forward_site(self, site: int, sign: float = 1.0) -> None:
        headend, slice_index = self._headends[site], self._site_slice[site]
        headend.count_deliveries(self._elapsed_s)
        is_known = headend.load is not NO_LOAD
        delivered_gbps = headend.flows.forward_traffic(
            self.conditions.latency_ms,
            self._pass_fraction[slice_index] if is_known else self._live_fraction,
            self._arriving_gbps[slice_index],
            sign * is_known,
        )
        self.site_drop_gbps[site] = self._site_admitted_gbps[site] - delivered_gbps

    def _forward_slices(self, slice_indexes: Iterable[int]) -> None:
        for slice_index in slice_indexes:
            self._arriving_gbps[slice_index] = 0.0
            for site in self._context.network.find_slice_sites(slice_index):
                self._forward_site(site)

    def _settle_drops(self, tolerance: float) -> None:
        """Iterate the congested arcs' pass fractions, for the slices whose drops are inexact."""
        loads, conditions = self.loads, self.conditions
        is_congested = (loads.policed_arc_count > 0) | loads.is_overloaded  # [slice]
        congested_slices = set(np.flatnonzero(is_congested).tolist())
        self._forward_slices(congested_slices - self._congested_slices)
        self._congested_slices = congested_slices
        self._was_congested |= loads.find_congested_arcs()
        arcs = np.flatnonzero(self._was_congested & self._is_live)
        slice_gbps = sum_by_index(
            self._context.network.site_slice, self._site_admitted_gbps, len(is_congested)
        )
        for sweep in range(MAX_SWEEP_COUNT):
            arriving_gbps = self._arriving_gbps[..., arcs].clip(0)  # differences leave residues
            fraction = self._pass_fraction[..., arcs]
            policed_gbps, next_fraction = self._apply_links(arcs, arriving_gbps)
            step = next_fraction - fraction
            is_inexact = np.sum(np.abs(step) * arriving_gbps, (1, 2)) > tolerance * slice_gbps
            slices = np.flatnonzero(np.where(is_congested, is_inexact, (fraction < 1).any((1, 2))))
            if not len(slices):
                break
            next_fraction = fraction + compute_damping(sweep) * step
            next_fraction[~is_congested] = 1.0
            fraction[slices] = next_fraction[slices]
            self._pass_fraction[..., arcs] = fraction
            self._forward_slices(slices.tolist())
        self._was_congested[arcs] = (fraction < 1).any((0, 1))
        policer_gbps = arriving_gbps.sum(1) - policed_gbps
        restart_gbps = policer_gbps * conditions.has_restarted[arcs]
        link_gbps = np.sum(arriving_gbps * (1 - fraction), 1) * ~conditions.has_restarted[arcs]
        drop_gbps = np.array([policer_gbps, restart_gbps, link_gbps])
        self._slice_drop_gbps = drop_gbps @ ~conditions.is_first_second[arcs] * is_congested

    def _apply_links(
        self, arcs: IntArray, arriving_gbps: FloatArray
    ) -> tuple[FloatArray, FloatArray]:
        """Return the load [slice, arc] after the policers, and the fractions that pass."""
        capacity_gbps, policed_gbps = self.conditions.capacity_gbps[arcs], arriving_gbps.sum(axis=1)
        if self._context.has_policer:
            share = np.maximum(self.loads.share[:, arcs], self.conditions.is_share_unknown[arcs])
            policed_gbps = police_load(policed_gbps, share, capacity_gbps)
        passed_gbps = limit_by_priority(arriving_gbps.swapaxes(0, 1), policed_gbps)
        if self.loads.is_overloaded:
            passed_gbps = schedule_by_priority(passed_gbps, capacity_gbps)
        return policed_gbps, compute_pass_fraction(arriving_gbps, passed_gbps.swapaxes(0, 1))

    def _compute_rates(self) -> Rates:
        totals = self._site_gbps.dot(self._site_weight).tolist()
        (admitted_gbps, _), (drop_gbps, healthy_drop_gbps) = totals
        excess_gbps = self.loads.excess_gbps
        rates = Rates(admitted_gbps, admitted_gbps - drop_gbps, excess_gbps, healthy_drop_gbps)
        if not self._congested_slices:
            return rates
        policer_drop_gbps, restart_drop_gbps, congestion_drop_gbps = self._slice_drop_gbps
        is_rogue = self.conditions.is_rogue
        return rates._replace(
            healthy_policer_drop=policer_drop_gbps[~is_rogue].sum(),
            restart_policer_drop=restart_drop_gbps[~is_rogue].sum(),
            rogue_policer_drop=policer_drop_gbps[is_rogue].sum(),
            rogue_damage=congestion_drop_gbps[~is_rogue].sum() if is_rogue.any() else 0.0,
        )


def _has_equal_policy_keys(first: PolicyTable, second: PolicyTable) -> bool:
    if first.paths is second.paths:  # a refit
        return True
    return (
        np.array_equal(first.endpoint, second.endpoint)
        and first.has_classes == second.has_classes
        and np.array_equal(first.policy_class, second.policy_class)
    )


@compile_kernel
def _route_traffic(
    policy_offset: IntArray,
    path_offset: IntArray,
    arc: IntArray,
    weight: IntArray,
    rate_limit_gbps: FloatArray,
    max_limit_gbps: float,
    offered_gbps: FloatArray,
    max_latency_ms: FloatArray,
    scratch: Records,
    unit_gbps: FloatArray,
    output: FloatArray,
) -> tuple[float, float, Records]:
    """Set ``unit_gbps`` and ``output`` as if only dead arcs dropped traffic, in one pass.

    Return the admitted and the dropped total, and the ``LOAD`` of each loaded arc.
    """
    used, used_policy, total_weight = _list_weighted_paths(policy_offset, weight)
    unit_limit_gbps = np.empty(len(unit_gbps))
    for policy in range(len(unit_gbps)):
        divisor = max(total_weight[policy], 1.0)
        unit_gbps[policy] = min(offered_gbps[policy], rate_limit_gbps[policy]) / divisor
        unit_limit_gbps[policy] = min(max_limit_gbps, rate_limit_gbps[policy]) / divisor
    output[:] = total_gbps = dropped_gbps = 0.0
    for index in range(len(used)):
        path, policy, latency_ms = used[index], used_policy[index], 0.0
        gbps, limit_gbps = weight[path] * unit_gbps[policy], weight[path] * unit_limit_gbps[policy]
        for hop in range(np.uint32(path_offset[path]), np.uint32(path_offset[path + 1])):
            row = scratch[np.uint32(arc[hop])]
            row.admitted += gbps
            row.limit += limit_gbps
            latency_ms += row.latency_ms
        total_gbps += gbps
        if latency_ms == np.inf:
            dropped_gbps += gbps
            continue
        output[DELIVERED, policy] += gbps
        output[DELAY, policy] += gbps * latency_ms
        if len(max_latency_ms) and latency_ms > max_latency_ms[policy]:
            output[ABOVE_BOUND, policy] += gbps
    arcs, arc_count = np.empty(len(scratch) + 1, np.uint32), 0
    for index in range(len(scratch)):
        arcs[np.uint32(arc_count)] = index
        arc_count += scratch[index].limit != 0
    load = np.empty(arc_count, LOAD)
    for index in range(arc_count):
        row, entry = scratch[arcs[index]], load[index]
        entry.arc, entry.admitted, entry.limit = arcs[index], row.admitted, row.limit
        row.admitted = row.limit = 0.0
    return total_gbps, dropped_gbps, load


@compile_kernel
def _list_weighted_paths(
    policy_offset: IntArray, weight: IntArray
) -> tuple[IntArray, IntArray, FloatArray]:
    """Return the paths that have a weight, their policies, and each policy's total weight.

    The loops have no branch: one over each policy's few paths would mispredict its end.
    """
    start_count = np.zeros(len(weight) + 1, np.uint32)  # of the policies after the first, by path
    for policy in range(1, len(policy_offset)):
        start_count[np.uint32(policy_offset[policy])] += 1
    used, used_policy = np.empty_like(start_count), np.empty_like(start_count)
    cumulative = np.zeros(len(weight) + 1, np.int64)
    policy = used_count = total = 0
    for path in range(len(weight)):
        policy += start_count[path]
        used[np.uint32(used_count)], used_policy[np.uint32(used_count)] = path, policy
        used_count += weight[path] != 0
        cumulative[path + 1] = total = total + weight[path]
    total_weight = np.empty(len(policy_offset) - 1)
    for policy in range(len(total_weight)):
        start, stop = np.uint32(policy_offset[policy]), np.uint32(policy_offset[policy + 1])
        total_weight[policy] = cumulative[stop] - cumulative[start]
    return used[:used_count], used_policy, total_weight
