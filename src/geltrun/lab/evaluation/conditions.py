"""The physical state of the network at any time of a run."""

import dataclasses
import itertools
import math
from bisect import bisect_right
from collections.abc import Collection, Iterator
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np
from msgspec import UNSET

from geltrun.model.arrays import BoolArray, FloatArray, IntArray
from geltrun.model.deployment import Network
from geltrun.model.events import (
    GrantsChanged,
    LogGap,
    PlanSent,
)
from geltrun.model.ingress import IngressTimeline
from geltrun.model.node import NodeId
from geltrun.model.path_constraints import PathConstraints
from geltrun.model.scenario import ROUTER_CRASHES, FaultKind
from geltrun.model.settings import ClusterSettings, Mode
from geltrun.ops.history.applied_conditions import list_conditions_periods, list_driver_periods
from geltrun.ops.history.clock_steps import ClockCorrections
from geltrun.ops.history.driver_traffic import find_driver_periods
from geltrun.ops.history.faults import (
    ROUTER_FAULTS,
    FaultInterval,
    find_isolated_periods,
    find_refused_periods,
    list_disconnections,
)
from geltrun.ops.history.history import History
from geltrun.ops.history.ingress import find_ingress_timeline
from geltrun.ops.history.intent import LoggedIntent, find_intent
from geltrun.ops.history.interruptions import merge_gaps
from geltrun.ops.history.migrations import CapacityChange, apply_capacity_changes
from geltrun.ops.history.node_logs import SelectedEvent
from geltrun.ops.history.numbering import IDENTITY_NUMBERING, Numbering
from geltrun.ops.history.policies import PolicyTimeline
from geltrun.ops.history.reading import read_router_events
from geltrun.ops.history.stale_traffic import MIN_STALE_S
from geltrun.storage.run_directory import RunDirectory

FIRST_SECOND_S = 1.0  # node clock
# In scenario seconds. States of the network within this time share one search of all pairs, for the
# bounds on throughput and latency. Loads and deliveries are replayed in every state.
SEARCH_INTERVAL_S = 0.2
# A controller that misses less of a cycle counts as up, as when it restarts at the cycle's start.
DOWN_CYCLE_FRACTION = 0.1
MAX_ROLLOUT_STEP_S = 5.0  # between two routers' installations of the plans of one phase


@dataclass(frozen=True, eq=False)
class NetworkConditions:
    capacity_gbps: FloatArray  # [arc]; 0 on the arcs of a router that is down
    latency_ms: FloatArray  # [arc], the mean of the live members
    max_latency_ms: FloatArray  # [arc], of the slowest live member
    is_first_second: BoolArray  # [arc], a member of the bundle has just failed
    is_down: BoolArray  # [router]
    is_rogue: BoolArray  # [slice]
    is_unknown: BoolArray  # [router], it loads no link: its log lacks this time, or it is isolated
    is_share_unknown: BoolArray  # [arc], of a router without records; only its capacity limits it
    has_restarted: BoolArray  # [arc], its owner has just started, and is still revoking its loans
    # [arc], the part of ``is_first_second`` that only a difference of the clocks could explain
    is_skewed: BoolArray | bool = False
    time_s: float = -math.inf  # at which they hold
    policer_ceiling: FloatArray | float = 1.0  # [arc], the part of the capacity that shares divide


@dataclass(frozen=True, eq=False)
class RunContext:
    """All that a replay needs besides traffic and policies. It is small, for worker processes."""

    network: Network
    share: FloatArray  # [slice, arc], until a router logs its own
    settings: ClusterSettings
    faults: list[FaultInterval]  # and absences and disconnections
    skew_s: float
    drains: list[LoggedIntent]
    end_s: float  # of the logs
    capacity_changes: list[CapacityChange]
    grant_changes: dict[int, list[GrantsChanged]]
    unknown_periods: dict[int, list[LogGap]]  # by router
    clock_corrections: dict[int, ClockCorrections]
    controller_outages: list[list[tuple[float, float]]]  # [slice]
    # By router, from each start until a running replayer first offered it traffic.
    idle_periods: dict[int, list[LogGap]] = dataclasses.field(default_factory=dict)
    driver_periods: dict[int, list[LogGap]] = dataclasses.field(default_factory=dict)
    # By router, when all of its neighbours refused its traffic.
    isolated_periods: dict[int, list[LogGap]] = dataclasses.field(default_factory=dict)
    # By router, the unknown periods of a driver, in which its offered traffic is unknown too.
    unmeasured_periods: dict[int, list[LogGap]] = dataclasses.field(default_factory=dict)
    # By link, when it carried nothing because one end had briefly timed it out.
    refused_periods: dict[int, list[LogGap]] = dataclasses.field(default_factory=dict)
    numbering: Numbering = IDENTITY_NUMBERING
    # By the time of each start and end of a link's failure.
    failure_skew_s: dict[float, float] = dataclasses.field(default_factory=dict)
    ingress: IngressTimeline | None = None  # on the node clock; None if no traffic can move
    policies: PolicyTimeline = dataclasses.field(default_factory=PolicyTimeline)
    controller_corrections: dict[NodeId, ClockCorrections] = dataclasses.field(default_factory=dict)

    @classmethod
    def from_history(cls, history: History, share: FloatArray) -> "RunContext":
        faults = [
            _extend_rogue(fault, history) if fault.kind is FaultKind.CONTROLLER_ROGUE else fault
            for fault in history.faults + history.absences
        ]
        topology, isolated_periods, refused_periods = history.network.topology, {}, {}
        if not history.manifest.is_simulated:
            faults += list_disconnections(topology, history.logs, history.faults)
            isolated_periods = find_isolated_periods(topology, history.logs, faults)
            refused_periods = find_refused_periods(topology, history.logs, faults)
        settings, drains = history.manifest.settings, history.intent_changes
        return cls(
            history.network,
            share,
            settings,
            faults,
            history.skew_s,
            drains,
            history.end_s,
            history.capacity_changes,
            {
                router: history.logs.get_router_log(router).select_events(GrantsChanged)
                for router in history.states
            },
            {
                router: gaps
                for router in history.states
                if (gaps := history.list_traffic_gaps(router))
            },
            {
                router: history.logs.get_router_log(router).clock_corrections
                for router in history.states
            },
            list(map(history.find_controller_outages, range(history.network.slice_count))),
            {router: _list_idle_periods(history, router) for router in history.states},
            find_driver_periods(history),
            isolated_periods,
            {router: _list_unmeasured_periods(history, router) for router in history.states},
            refused_periods,
            history.numbering,
            {
                time_s: history.find_failure_skew(time_s)
                for fault in faults
                if fault.kind is FaultKind.LINK_DOWN
                for time_s in (fault.start_s, fault.end_s)
            },
            find_ingress_timeline(history),
            history.policies,
            {
                node: history.logs.get_log(node).clock_corrections
                for index in range(history.network.slice_count)
                for node in history.logs.list_controllers(index)
            },
        )

    @property
    def has_policer(self) -> bool:
        return self.settings.mode is Mode.BUDGETED

    @property
    def search_interval_s(self) -> float:
        return SEARCH_INTERVAL_S * self.settings.cycle_s / self.settings.interval_s

    @property
    def _exempt_s(self) -> float:
        return FIRST_SECOND_S + self.skew_s

    def read_router_events(
        self, directory: RunDirectory, router: int, event_type: type[SelectedEvent], since_s: float
    ) -> Iterator[SelectedEvent]:
        corrections, types = self.clock_corrections[router], [event_type]
        events = read_router_events(directory, router, types, since_s, corrections, self.numbering)
        return (event for event in events if isinstance(event, event_type))

    def list_link_failure_times(self, start_s: float, end_s: float) -> list[float]:
        failures = (fault for fault in self.faults if fault.kind is FaultKind.LINK_DOWN)
        times_s = {fault.start_s for fault in failures if fault.origin != "migration"}
        return sorted(time_s for time_s in times_s if start_s <= time_s < end_s)

    def list_change_times(self, start_s: float, end_s: float) -> list[float]:
        """Return ``start_s`` and each later time before ``end_s`` when conditions may change."""
        times_s = {start_s, *(each.since_s for each in self.drains)}
        times_s.update(each.since_s for each in self.capacity_changes)
        times_s.update(since_s for since_s, _ in self.policies.changes)
        times_s.update(since_s for since_s, _ in self.policies.loaded_changes)
        for fault in self.faults:
            times_s.update((fault.start_s, fault.end_s), *self._list_exempt_intervals(fault))
            if fault.kind is FaultKind.LINK_DOWN:
                times_s.add(fault.start_s + FIRST_SECOND_S)
            if fault.kind in ROUTER_CRASHES:
                times_s.add(fault.end_s + self._exempt_s)
        return sorted(time_s for time_s in times_s if start_s <= time_s < end_s)

    def list_unknown_boundaries(self, start_s: float, end_s: float) -> list[float]:
        """Return the starts and ends of the unknown, isolated and refused periods in that time."""
        periods = self.unknown_periods, self.isolated_periods, self.refused_periods
        gaps = itertools.chain(*(each for by_key in periods for each in by_key.values()))
        return [
            at_s for gap in gaps for at_s in (gap.since_s, gap.time_s) if start_s < at_s < end_s
        ]

    def find_controlled_slices(self, cycle: int) -> BoolArray:
        """Return whether each slice's controller counts as up in ``cycle``."""
        start_s, end_s = map(self.settings.get_cycle_start, (cycle, cycle + 1))
        down_s = [np.diff(np.clip(each, start_s, end_s)).sum() for each in self.controller_outages]
        return np.less(down_s, DOWN_CYCLE_FRACTION * self.settings.cycle_s)

    def get_drains(self, time_s: float) -> LoggedIntent:
        return find_intent(self.drains, time_s)

    def list_networks(self, time_s: float) -> list[Network]:
        """Return ``network`` with each policy in force. A baseline obeys all of them."""
        policies = sorted(self.policies.find_policies(time_s, time_s), key=repr)
        if len(self.policies.changes) == 1:
            return [self.network]
        return [
            dataclasses.replace(self.network, operator_policy=each or UNSET) for each in policies
        ]

    def build_path_constraints(self, usable: NetworkConditions) -> PathConstraints:
        """``usable`` is a result of ``compute_usable_conditions``."""
        networks, topology = self.list_networks(usable.time_s), self.network.topology
        exclusions = (rule for each in networks for rule in each.get_operator_policy().exclusions)
        dead_links = np.flatnonzero(~usable.capacity_gbps[topology.link_arcs].any(axis=1))
        state = self.get_drains(usable.time_s).build_link_state(topology, dead_links.tolist())
        constraints = self.network.build_path_constraints(state.add_stranded_routers(topology))
        return dataclasses.replace(constraints, exclusions=tuple(exclusions))

    def list_ungranted_routers(self, time_s: float) -> list[int]:
        """Return the headends that hold no grant for some usable arc at ``time_s``."""
        return [
            router
            for router, changes in self.grant_changes.items()
            if (count := bisect_right(changes, time_s, key=lambda each: each.time_s))
            and changes[count - 1].ungranted_arc_count
        ]

    def compute_usable_conditions(
        self, time_s: float, has_latency: bool = True
    ) -> NetworkConditions:
        """Return a baseline's conditions: without drained links or unconfirmed failures.

        The capacities end at the hard ceilings.
        """
        usable = self.compute_conditions(time_s, self.get_drains(time_s).links, True, has_latency)
        ceiling = np.min([each.arc_ceilings.hard for each in self.list_networks(time_s)], axis=0)
        return dataclasses.replace(usable, capacity_gbps=ceiling * usable.capacity_gbps)

    def compute_conditions(
        self,
        time_s: float,
        unused_links: Collection[int] = (),
        is_baseline: bool = False,
        has_latency: bool = True,
    ) -> NetworkConditions:
        """The latencies take most of the time. Without ``has_latency`` they ignore failures."""
        topology = apply_capacity_changes(self.network.topology, self.capacity_changes, time_s)
        faults = self._fault_table
        is_first_second, is_certain = np.zeros((2, topology.arc_count // 2), bool)
        is_down, has_restarted = np.zeros((2, topology.router_count), bool)
        is_rogue = np.zeros(self.network.slice_count, bool)
        has_started, has_ended = faults.start_s <= time_s, faults.end_s <= time_s
        is_active = has_started & ~has_ended
        starts_s, ends_s = faults.exempt_intervals_s
        is_exempt = ((starts_s <= time_s) & (time_s < ends_s)).any(axis=0)
        is_first_second[topology.link_bundle[faults.target[is_exempt]]] = True
        is_exempt &= time_s < faults.start_s + FIRST_SECOND_S
        is_certain[topology.link_bundle[faults.target[is_exempt]]] = True
        is_recent = has_ended & (time_s < faults.end_s + self._exempt_s)
        has_restarted[faults.target[is_recent & faults.is_crash]] = True
        is_down[faults.target[is_active & faults.is_router_fault]] = True
        is_rogue[faults.target[is_active & faults.is_rogue]] = True
        is_failed = is_active & faults.is_link_fault & (faults.is_confirmed | (not is_baseline))
        down_links = [*unused_links, *faults.target[is_failed].tolist()]
        unknown, isolated, refused = (each.find_keys(time_s) for each in self._gap_indexes)
        down_links += [] if is_baseline else refused.tolist()
        capacity_gbps = topology.compute_arc_capacity(down_links)
        capacity_gbps[is_down[topology.arc_tail] | is_down[topology.arc_head]] = 0.0
        is_unknown, is_isolated = np.zeros((2, topology.router_count), bool)
        is_unknown[unknown] = is_isolated[isolated] = True
        policies = self.policies.find_loaded_policies(time_s)
        ceilings = [each.compute_ceilings(self.network.topology).hard for each in policies]
        return NetworkConditions(
            capacity_gbps,
            topology.compute_arc_latency(down_links) if has_latency else topology.arc_latency_ms,
            topology.compute_arc_max_latency(down_links)
            if has_latency
            else topology.arc_latency_ms,
            np.repeat(is_first_second, 2),
            is_down,
            is_rogue,
            is_unknown | is_isolated,
            is_unknown[topology.arc_tail],
            has_restarted[topology.arc_tail],
            np.repeat(is_first_second & ~is_certain, 2),
            time_s,
            np.max(ceilings, axis=0),
        )

    @cached_property
    def _gap_indexes(self) -> list["_GapIndex"]:
        periods = self.unknown_periods, self.isolated_periods, self.refused_periods
        return list(map(_GapIndex, periods))

    @cached_property
    def _fault_table(self) -> "_FaultTable":
        def find_kinds(*kinds: FaultKind) -> BoolArray:
            return np.array([each.kind in kinds for each in self.faults], bool)

        faults, no_intervals = self.faults, [(math.inf, math.inf)] * 2
        intervals_s = [self._list_exempt_intervals(each) or no_intervals for each in faults]
        return _FaultTable(
            np.array([each.target for each in faults], int),
            np.array([each.start_s for each in faults], float),
            np.array([each.end_s for each in faults], float),
            np.reshape(intervals_s, (-1, 2, 2)).T.copy(),
            np.array([each.is_confirmed for each in faults], bool),
            find_kinds(FaultKind.LINK_DOWN),
            find_kinds(*ROUTER_FAULTS),
            find_kinds(*ROUTER_CRASHES),
            find_kinds(FaultKind.CONTROLLER_ROGUE),
        )

    def _list_exempt_intervals(self, fault: FaultInterval) -> list[tuple[float, float]]:
        """Return when, on some tolerated clock, a link has just failed or is already back."""
        if fault.kind is not FaultKind.LINK_DOWN:
            return []
        start_skew_s, end_skew_s = (
            self.failure_skew_s.get(time_s, 0.0) for time_s in (fault.start_s, fault.end_s)
        )
        return [
            (fault.start_s, fault.start_s + FIRST_SECOND_S + start_skew_s),
            (max(fault.end_s - end_skew_s, fault.start_s), fault.end_s),
        ]


class _FaultTable(NamedTuple):
    """Arrays by fault. A region's outage has thousands of faults, and of times to evaluate."""

    target: IntArray
    start_s: FloatArray
    end_s: FloatArray
    exempt_intervals_s: FloatArray  # [start or end, interval, fault]
    is_confirmed: BoolArray
    is_link_fault: BoolArray
    is_router_fault: BoolArray
    is_crash: BoolArray
    is_rogue: BoolArray


class _GapIndex:
    def __init__(self, periods: dict[int, list[LogGap]]) -> None:
        rows = [(key, gap.since_s, gap.time_s) for key, gaps in periods.items() for gap in gaps]
        self._key, self._start_s, self._end_s = np.reshape(rows, (-1, 3)).T

    def find_keys(self, time_s: float) -> IntArray:
        """Return those that have a gap at ``time_s``."""
        return np.asarray(self._key[(self._start_s <= time_s) & (time_s < self._end_s)], int)


def _list_unmeasured_periods(history: History, router: int) -> list[LogGap]:
    return history.unmeasured_periods.get(router, []) + [
        gap
        for period in list_driver_periods(history.logs.get_router_log(router))
        for gap in merge_gaps(history.list_traffic_gaps(router), period.since_s, period.time_s)
    ]


def _list_idle_periods(history: History, router: int) -> list[LogGap]:
    """The replay omits the traffic of the longer ones."""
    return [
        LogGap(end_s, start_s)
        for start_s, end_s, at_s in list_conditions_periods(history.logs.get_router_log(router))
        if at_s == -math.inf
        and end_s - max(start_s, history.manifest.settings.epoch_s) < MIN_STALE_S
    ]


def _extend_rogue(fault: FaultInterval, history: History) -> FaultInterval:
    """A slice is rogue until the last plan that its rogue controller sent is out of force.

    The plan that replaces it may fit only once the other routers have theirs of the same rollout.
    """
    sent_plans = history.logs.get_controller_log(fault.target).select_events(PlanSent)
    rogue_plans = {
        (e.headend, e.version) for e in sent_plans if fault.start_s <= e.time_s <= fault.end_s
    }
    later_plans = {(e.headend, e.version) for e in sent_plans if e.time_s > fault.end_s}
    end_s, first_plans_s = fault.end_s, []
    for router in history.network.find_slice_routers(fault.target):
        states, replaced_at_s = history.states[router], math.inf
        times_s = (state.time_s for state in states if (router, state.version) in later_plans)
        first_plans_s.append(min(times_s, default=math.inf))
        for state in reversed(states):
            if state.is_leased and (router, state.version) in rogue_plans:
                end_s = max(end_s, replaced_at_s)
                break
            replaced_at_s = state.time_s
    if end_s > fault.end_s:
        end_s = max([end_s, *(each for each in first_plans_s if each < end_s + MAX_ROLLOUT_STEP_S)])
    return dataclasses.replace(fault, end_s=end_s)
