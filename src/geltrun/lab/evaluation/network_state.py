"""Link loads and deliveries for fixed demand, updated one headend at a time."""

from collections.abc import Iterable, Sequence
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
from geltrun.solver.compilation import compile_in_place, compile_kernel
from geltrun.solver.paths import compute_distances

LATENCY_TOLERANCE_MS = 1e-6
_LATENCY = 2  # the column after ADMITTED and LIMIT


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
    flows: PathFlows
    arcs: IntArray  # that it loads
    load_gbps: FloatArray  # [index into arcs, ADMITTED or LIMIT]
    # 0 if the state is unknown: the last policies then estimate deliveries, but prove no overload.
    load_factor: float


class NetworkState:
    """A change costs only one headend's paths, unless it changes what links drop."""

    def __init__(
        self,
        environment: Environment,
        conditions: NetworkConditions,
        demands: Demands,
        tables: Sequence[PolicyTable],
        share: FloatArray,
    ) -> None:
        self.loads = ArcLoads(conditions, share, environment.has_policer)
        self._environment = environment
        self._demands = demands
        self._pair_offset = np.searchsorted(demands.source, np.arange(len(tables) + 1)).tolist()
        self._site_slice = environment.network.site_slice.tolist()
        self._scratch = np.zeros((share.shape[1], 3))  # see _route_traffic
        self._load_conditions(conditions)
        self._max_limit_gbps = float(environment.network.topology.compute_arc_capacity().sum()) + 1
        self._headends: dict[int, _Headend] = {}
        self._tables = list(tables)
        shape = len(share), CLASS_COUNT if demands.has_classes else 1, share.shape[1]
        self._live_fraction = np.ones(shape) * self._is_live
        self._pass_fraction = self._live_fraction.copy()
        self._arriving_gbps = np.zeros(shape)  # after upstream drops, of the congested slices
        self._congested_slices: set[int] = set()  # whose traffic a live link may drop
        self._was_congested = np.zeros(share.shape[1], bool)  # [arc], it may not pass everything
        self._slice_drop_gbps = np.zeros((2, len(share)))  # by its policers, and by all live links
        self._site_gbps = np.zeros((2, len(tables)))
        self._site_admitted_gbps, self.site_drop_gbps = self._site_gbps  # by source
        self._elapsed_s = 0.0
        self._counted_until_s = [0.0] * len(tables)  # by source, in _pair_totals
        self._pair_totals = np.zeros((3 if demands.has_classes else 2, len(demands.source)))
        for site, table in enumerate(tables):
            self.set_table(site, table)

    def set_conditions(self, conditions: NetworkConditions) -> None:
        old, was_live = self.conditions, self._is_live
        self._load_conditions(conditions)
        self.loads.set_conditions(conditions)
        is_changed = (old.is_down != conditions.is_down) | (old.is_unknown != conditions.is_unknown)
        if (was_live != self._is_live).any() or (old.latency_ms != conditions.latency_ms).any():
            self._pass_fraction[:] = self._live_fraction[:] = self._is_live
            self._forward_slices(range(len(self._pass_fraction)))
            vars(self).pop("_max_latency_ms", None)
            is_changed |= self._demands.has_classes
        for site in np.flatnonzero(is_changed).tolist():
            self.set_table(site, self._tables[site])

    def set_table(self, site: int, table: PolicyTable) -> None:
        self._tables[site] = table
        table = NO_POLICIES if self.conditions.is_down[site] else table
        if previous := self._headends.get(site):
            self._count_deliveries(site)
            self._add_load(site, -1.0)
        if previous and _has_equal_policy_keys(previous.table, table):
            mapping = previous.mapping
        else:
            mapping = self._map_pairs(site, table)
        paths, classes = table.paths, self._classify_flows(site, table)
        flows = PathFlows.from_paths(
            self._site_slice[site], paths, np.zeros(paths.path_count), classes
        )
        self._site_admitted_gbps[site], self.site_drop_gbps[site], arcs, load_gbps = _route_traffic(
            paths.demand_offset, paths.path_offset, paths.arc, table.weight, table.rate_limit_gbps,
            self._max_limit_gbps, mapping.offered_gbps, classes.max_latency_ms, self._scratch,
            flows.flow_gbps, flows.output,
        )  # fmt: skip
        load_factor = 0.0 if self.conditions.is_unknown[site] else 1.0
        self._headends[site] = _Headend(table, mapping, flows, arcs, load_gbps, load_factor)
        self._add_load(site, 1.0)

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
        for site in self._headends:
            self._count_deliveries(site)
        return self._pair_totals

    def compute_arriving_load(self) -> FloatArray:
        """Return each arc's load after upstream drops, which is what a router measures."""
        self._forward_slices(range(len(self._pass_fraction)))
        return np.asarray(self._arriving_gbps.sum(axis=(0, 1)))

    @cached_property
    def _max_latency_ms(self) -> FloatArray:
        """[source, target], the bound of interactive traffic."""
        network = self._environment.network
        ends = np.indices((network.topology.site_count,) * 2)
        arc_latency_ms = np.where(self._is_live, self.conditions.latency_ms, np.inf)
        lowest_ms = compute_distances(network.topology, arc_latency_ms, *ends.reshape(2, -1))
        bound_ms = network.compute_latency_bound(lowest_ms) + LATENCY_TOLERANCE_MS
        return bound_ms.reshape(ends.shape[1:])

    def _load_conditions(self, conditions: NetworkConditions) -> None:
        self.conditions: NetworkConditions = conditions
        self._is_live: BoolArray = conditions.capacity_gbps > 0
        self._scratch[:, _LATENCY] = np.where(self._is_live, conditions.latency_ms, np.inf)
        is_healthy = ~conditions.is_rogue[self._site_slice]
        self._site_weight = np.column_stack([np.ones(len(is_healthy)), is_healthy])

    def _add_load(self, site: int, sign: float) -> None:
        _, _, flows, arcs, load_gbps, load_factor = self._headends[site]
        self.loads.add_load(flows.slice_index, arcs, load_gbps, sign * load_factor)
        if flows.slice_index in self._congested_slices:
            self._forward_site(site, sign)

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
            _, (pair, policy, fraction, _), flows = self._headends[site][:3]
            _add_deliveries(flows.output, pair, policy, fraction, duration_s, self._pair_totals)

    def _forward_site(self, site: int, sign: float = 1.0) -> None:
        self._count_deliveries(site)
        headend = self._headends[site]
        delivered_gbps = headend.flows.forward_traffic(
            self._pass_fraction if headend.load_factor else self._live_fraction,
            self.conditions.latency_ms,
            self._arriving_gbps,
            sign * headend.load_factor,
        )
        self.site_drop_gbps[site] = self._site_admitted_gbps[site] - delivered_gbps

    def _forward_slices(self, slice_indexes: Iterable[int]) -> None:
        for slice_index in slice_indexes:
            self._arriving_gbps[slice_index] = 0.0
            for site in self._environment.network.find_slice_sites(slice_index):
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
            self._environment.network.site_slice, self._site_admitted_gbps, len(is_congested)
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
        drop_gbps = arriving_gbps.sum(1) - policed_gbps, np.sum(arriving_gbps * (1 - fraction), 1)
        self._slice_drop_gbps = (
            np.array(drop_gbps) @ ~conditions.is_first_second[arcs] * is_congested
        )

    def _apply_links(
        self, arcs: IntArray, arriving_gbps: FloatArray
    ) -> tuple[FloatArray, FloatArray]:
        """Return the load [slice, arc] after the policers, and the fractions that pass."""
        capacity_gbps, policed_gbps = self.conditions.capacity_gbps[arcs], arriving_gbps.sum(axis=1)
        if self._environment.has_policer:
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
def _route_traffic(
    policy_offset: IntArray,
    path_offset: IntArray,
    arc: IntArray,
    weight: IntArray,
    rate_limit_gbps: FloatArray,
    max_limit_gbps: float,
    offered_gbps: FloatArray,
    max_latency_ms: FloatArray,
    scratch: FloatArray,
    flow_gbps: FloatArray,
    output: FloatArray,
) -> tuple[float, float, IntArray, FloatArray]:
    """Set ``flow_gbps`` and ``output`` as if only dead arcs dropped traffic, in one pass.

    Return the admitted and the dropped total, the loaded arcs and their loads. ``scratch[arc]`` has
    0 as ADMITTED and LIMIT, before and after, and a _LATENCY that is infinite on a dead arc.
    """
    total_gbps = dropped_gbps = 0.0
    used = np.empty(len(weight) + 1, np.uint32)  # the paths of one policy that have a weight
    for policy in range(len(rate_limit_gbps)):
        total_weight, used_count = 0.0, 0
        for path in range(np.uint32(policy_offset[policy]), np.uint32(policy_offset[policy + 1])):
            used[np.uint32(used_count)] = path
            used_count += weight[path] != 0
            total_weight += weight[path]
        for index in range(used_count):
            path, split, latency_ms = used[index], weight[used[index]] / total_weight, 0.0
            flow_gbps[path] = gbps = min(offered_gbps[policy], rate_limit_gbps[policy]) * split
            limit_gbps = min(rate_limit_gbps[policy], max_limit_gbps) * split
            for hop in range(np.uint32(path_offset[path]), np.uint32(path_offset[path + 1])):
                row = np.uint32(arc[hop])
                scratch[row, ADMITTED] += gbps
                scratch[row, LIMIT] += limit_gbps
                latency_ms += scratch[row, _LATENCY]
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
        arc_count += scratch[index, LIMIT] != 0
    load_gbps = np.empty((arc_count, 2))
    for index in range(arc_count):
        for column in ADMITTED, LIMIT:
            load_gbps[index, column], scratch[arcs[index], column] = scratch[arcs[index], column], 0
    return total_gbps, dropped_gbps, arcs[:arc_count].copy(), load_gbps
