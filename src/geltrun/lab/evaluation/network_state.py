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
from geltrun.lab.evaluation.arc_loads import NO_LOAD, ArcLoads
from geltrun.lab.evaluation.changes import Change, TableChange
from geltrun.lab.evaluation.conditions import NetworkConditions, RunContext
from geltrun.lab.evaluation.forwarding import (
    MAX_SWEEP_COUNT,
    NO_FLOW_CLASSES,
    FlowClasses,
    compute_damping,
)
from geltrun.lab.evaluation.headend_traffic import HeadendTraffic, Workspace
from geltrun.model.arrays import BoolArray, FloatArray, IntArray, sum_by_index
from geltrun.model.classes import CLASS_COUNT, TrafficClass
from geltrun.model.plan import NO_POLICIES, PolicyTable
from geltrun.model.policer import police_load
from geltrun.model.traffic import Demands
from geltrun.solver.paths import compute_distances

LATENCY_TOLERANCE_MS = 1e-6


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


class Configuration(NamedTuple):
    """What all routers have programmed."""

    tables: list[PolicyTable]  # [router]
    share: FloatArray  # [slice, arc], of the policers
    held_share: FloatArray  # [slice, arc], what headends may use

    @classmethod
    def from_changes(cls, context: RunContext, changes: Iterable[Change]) -> "Configuration":
        tables = [NO_POLICIES] * context.network.topology.router_count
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
        has_latency_bound: bool = True,
    ) -> None:
        """Without ``has_latency_bound``, no traffic counts as above it. That saves searches."""
        self._has_latency_bound = has_latency_bound
        self._latency_ms, self._is_bound_stale = conditions.latency_ms, False
        self._arc_max_latency_ms = conditions.max_latency_ms
        tables, share, held_share = configuration
        self.loads = ArcLoads(conditions, share, held_share, context.has_policer)
        self._tables = tables  # updated in place, so that the caller holds no replaced table
        self._context = context
        self._has_classes, self._rate_gbps = demands.has_classes, demands.rate_gbps
        self._router_slice = context.network.router_slice.tolist()
        self._workspace = Workspace(context.network.topology)
        self._load_conditions(conditions)
        shape = len(share), CLASS_COUNT if demands.has_classes else 1, share.shape[1]
        self._live_fraction = np.ones(shape[1:]) * self._is_live
        self._pass_fraction = np.ones(shape) * self._is_live
        self._arriving_gbps = np.zeros(shape)  # after upstream drops, of the congested slices
        self._congested_slices: set[int] = set()  # whose traffic a live link may drop
        self._was_congested = np.zeros(share.shape[1], bool)  # [arc], it may not pass everything
        # By its policers, by those of restarted routers, and by all other live links.
        self._slice_drop_gbps = np.zeros((3, len(share)))
        self._site_gbps = np.zeros((2, len(tables)))
        self._router_admitted_gbps, self.router_drop_gbps = self._site_gbps  # by source
        self._uses_arc = np.zeros((len(tables), share.shape[1]), bool)  # [router, arc]
        self._elapsed_s = 0.0
        self._pair_totals = np.zeros((3 if demands.has_classes else 2, len(demands.source)))
        offsets = np.searchsorted(demands.source, np.arange(len(tables) + 1)).tolist()
        self._site_pairs = list(map(slice, offsets, offsets[1:]))
        self._headends = [
            HeadendTraffic(router, demands.select_pairs(pairs), self._pair_totals[:, pairs])
            for router, pairs in enumerate(self._site_pairs)
        ]
        for router, table in enumerate(tables):
            self.set_table(router, table)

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
        is_changed, self._rate_gbps = demands.rate_gbps != self._rate_gbps, demands.rate_gbps
        for router in np.unique(demands.source[is_changed]).tolist():
            headend = self._headends[router]
            headend.count_deliveries(self._elapsed_s)
            headend.add_pair_totals()
            headend.set_rates(demands.rate_gbps[self._site_pairs[router]])
            self.set_table(router, self._tables[router])

    def set_conditions(self, conditions: NetworkConditions, keeps_latency: bool = False) -> None:
        """With ``keeps_latency``, arcs and the bound keep their latencies. Loads are exact."""
        old, old_latency_ms = self.conditions, self._workspace.arcs["latency_ms"].copy()
        was_live, old_max_latency_ms = self._is_live, self._arc_max_latency_ms
        if not keeps_latency:
            self._latency_ms = conditions.latency_ms
            self._arc_max_latency_ms = conditions.max_latency_ms
        self._load_conditions(conditions)
        self.loads.set_conditions(conditions)
        is_changed = (old.is_down != conditions.is_down) | (old.is_unknown != conditions.is_unknown)
        is_arc_changed = self._workspace.arcs["latency_ms"] != old_latency_ms
        is_arc_changed |= self._arc_max_latency_ms != old_max_latency_ms
        is_changed |= self._uses_arc[:, is_arc_changed].any(axis=1)
        self._is_bound_stale |= bool(is_arc_changed.any())
        if self._is_bound_stale and not keeps_latency and "_max_latency_ms" in vars(self):
            old_bound_ms, self._is_bound_stale = vars(self).pop("_max_latency_ms"), False
            is_changed |= (old_bound_ms != self._max_latency_ms).any(axis=1)
        for router in (routers := np.flatnonzero(is_changed).tolist()):
            self._remove_traffic(router)
        arcs = np.flatnonzero(was_live != self._is_live)
        self._pass_fraction[..., arcs] = self._live_fraction[..., arcs] = self._is_live[arcs]
        for router in routers:
            self._add_traffic(router)

    def set_table(self, router: int, table: PolicyTable) -> None:
        self._remove_traffic(router)
        self._tables[router] = table
        self._add_traffic(router)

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
        network = self._context.list_networks(self.conditions.time_s)[0]
        ends = np.indices((network.topology.router_count, network.topology.site_count))
        arc_latency_ms = np.where(self._is_live, self._arc_max_latency_ms, np.inf)
        source, target = ends.reshape(2, -1)
        constraints = network.build_path_constraints().remove_hop_limit()
        options = constraints, np.full(len(source), TrafficClass.INTERACTIVE)
        lowest_ms = compute_distances(network.topology, arc_latency_ms, source, target, *options)
        bound_ms = network.compute_latency_bound(lowest_ms, source, target) + LATENCY_TOLERANCE_MS
        return bound_ms.reshape(ends.shape[1:])

    def _load_conditions(self, conditions: NetworkConditions) -> None:
        self.conditions: NetworkConditions = conditions
        self._is_live: BoolArray = conditions.capacity_gbps > 0
        self._workspace.arcs["latency_ms"] = np.where(self._is_live, self._latency_ms, np.inf)
        is_healthy = ~conditions.is_rogue[self._router_slice]
        self._router_weight = np.column_stack([np.ones(len(is_healthy)), is_healthy])

    def _remove_traffic(self, router: int) -> None:
        headend, slice_index = self._headends[router], self._router_slice[router]
        headend.count_deliveries(self._elapsed_s)
        if slice_index in self._congested_slices:
            self._forward_router(router, -1.0)
        self.loads.add_load(slice_index, headend.load, -1.0)

    def _add_traffic(self, router: int) -> None:
        table = NO_POLICIES if self.conditions.is_down[router] else self._tables[router]
        headend, slice_index = self._headends[router], self._router_slice[router]
        self._router_admitted_gbps[router], self.router_drop_gbps[router] = headend.route_traffic(
            table, self._classify_flows(router, table), self._workspace, self._uses_arc[router]
        )
        if self.conditions.is_unknown[router]:
            headend.load = NO_LOAD  # Its last policies estimate deliveries, but prove no overload.
        self.loads.add_load(slice_index, headend.load, 1.0)
        if slice_index in self._congested_slices:
            self._forward_router(router)

    def _classify_flows(self, router: int, table: PolicyTable) -> FlowClasses:
        if not self._has_classes:
            return NO_FLOW_CLASSES
        if not self._has_latency_bound:
            return FlowClasses(table.policy_class, np.full(len(table.endpoint), np.inf))
        is_bounded = table.policy_class == TrafficClass.INTERACTIVE
        bound_ms = np.where(is_bounded, self._max_latency_ms[router, table.endpoint], np.inf)
        return FlowClasses(table.policy_class, bound_ms, self._arc_max_latency_ms)

    def _forward_router(self, router: int, sign: float = 1.0) -> None:
        headend, slice_index = self._headends[router], self._router_slice[router]
        headend.count_deliveries(self._elapsed_s)
        is_known = headend.load is not NO_LOAD
        delivered_gbps = headend.flows.forward_traffic(
            self._latency_ms,
            self._pass_fraction[slice_index] if is_known else self._live_fraction,
            self._arriving_gbps[slice_index],
            sign * is_known,
        )
        self.router_drop_gbps[router] = self._router_admitted_gbps[router] - delivered_gbps

    def _forward_slices(self, slice_indexes: Iterable[int]) -> None:
        for slice_index in slice_indexes:
            self._arriving_gbps[slice_index] = 0.0
            for router in self._context.network.find_slice_routers(slice_index):
                self._forward_router(router)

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
            self._context.network.router_slice, self._router_admitted_gbps, len(is_congested)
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
            policed_gbps = police_load(policed_gbps, share, self.loads.policed_capacity_gbps[arcs])
        passed_gbps = limit_by_priority(arriving_gbps.swapaxes(0, 1), policed_gbps)
        if self.loads.is_overloaded:
            passed_gbps = schedule_by_priority(passed_gbps, capacity_gbps)
        return policed_gbps, compute_pass_fraction(arriving_gbps, passed_gbps.swapaxes(0, 1))

    def _compute_rates(self) -> Rates:
        totals = self._site_gbps.dot(self._router_weight).tolist()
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
