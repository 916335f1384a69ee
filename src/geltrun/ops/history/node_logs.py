"""What the nodes' logs say happened, without the bulk of their policy tables and measurements."""

import hashlib
import heapq
import math
from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from itertools import pairwise
from operator import attrgetter
from typing import Any, TypeVar

import msgspec
import numpy as np

from geltrun.model.codec import compute_digest
from geltrun.model.events import (
    ControllerStarted,
    Event,
    ForwardingChanged,
    IntentChanged,
    LeaseStateRetained,
    LogGap,
    PlanAccepted,
    RouterStarted,
)
from geltrun.model.limits import MAX_CONTROLLERS_PER_SLICE
from geltrun.model.node import NodeId, Role
from geltrun.model.path_constraints import PathConstraints
from geltrun.model.paths import PathSet
from geltrun.model.plan import NO_POLICIES, ForwardingKind, PolicyTable
from geltrun.model.topology import Topology
from geltrun.ops.history.clock_steps import (
    CORRECTED_TYPES,
    ClockCorrections,
    correct_times,
    find_clock_corrections,
)
from geltrun.ops.history.numbering import IDENTITY_NUMBERING, EventRenumberer, Numbering
from geltrun.storage.event_log import RefitSummary


def _compute_table_digest(policies: PolicyTable, paths_digest: str) -> str:
    digest = hashlib.sha256(paths_digest.encode())
    classes = (policies.policy_class,) if policies.has_classes else ()
    for array in policies.endpoint, policies.rate_limit_gbps, policies.weight, *classes:
        digest.update(array.tobytes())
    return digest.hexdigest()[:16]


_NO_INTENT = IntentChanged(-math.inf, (), (), ())

SelectedEvent = TypeVar("SelectedEvent", bound=Event)


class ForwardingState(Event, frozen=True):
    """A ``ForwardingChanged`` event with a digest in place of its policies."""

    kind: ForwardingKind
    lease_state: ForwardingKind  # the last kind other than REPAIR
    version: int
    digest: str
    paths_digest: str = ""
    has_valid_paths: bool = True
    has_safe_paths: bool = False  # exactly those of a safe plan
    admits_traffic: bool = False

    @property
    def is_leased(self) -> bool:
        return self.lease_state in (ForwardingKind.PLAN, ForwardingKind.BRIDGE)


class PoliciesLogged(Event, frozen=True):
    """The first ``ForwardingChanged`` after a gap, in a log that is read without those events."""


class DrainUse(Event, frozen=True):
    """What a router's policies can send over the links and sites that it knows to be drained."""

    known_at_s: float  # when it last learned of a drain, a freeze or the end of one
    drained_links: frozenset[int]
    frozen_slices: frozenset[int]
    is_leased: bool
    limit_gbps: dict[int, float]  # by arc with a drained member
    transit_sites: frozenset[int]
    egress_routers: frozenset[int]  # the drained ones at which a path ends; see _compute_drain_use


class PlanPaths(Event, frozen=True):
    """The paths of a router's last plan. It follows each change of them during a freeze."""

    content: bytes  # Every check reads the whole log, and few need these many lists.

    def decode_paths(self) -> list[list[list[int]]]:
        """Return the arcs by [policy][path]."""
        return msgspec.msgpack.decode(self.content, type=list[list[list[int]]])


class NodeLog:
    def __init__(self, events: Sequence[Event] = ()) -> None:
        self._events = events
        self.clock_corrections: ClockCorrections = {}  # that the times of the events include
        self._selections: dict[tuple[type, ...], list[Any]] = {}

    @classmethod
    def from_records(cls, events: Sequence[Event]) -> "NodeLog":
        corrections = find_clock_corrections(events)
        log = cls(list(correct_times(events, corrections)) if corrections else events)
        log.clock_corrections = corrections
        return log

    @property
    def events(self) -> Sequence[Event]:
        """In written order, on the node's clock."""
        return self._events

    @cached_property
    def event_counts(self) -> Counter[type[Event]]:
        return Counter(map(type, self.events))

    @cached_property
    def last_records(self) -> list[Event | None]:
        """The last event before each start of the node, and the last of all; None without one.

        A reader dates the gap of a torn record by the next record, so a gap does not count.
        """
        records: list[Event | None] = [None]
        for event in self.events:
            if isinstance(event, RouterStarted | ControllerStarted):
                records.append(event)
            elif not isinstance(event, LogGap):
                records[-1] = event
        return records

    def list_processes(self) -> list[tuple[Event, Event]]:
        """Return each start of the node, with the last record before the next."""
        starts = self.select_events(RouterStarted, ControllerStarted)
        return list(zip(starts, filter(None, self.last_records[1:]), strict=True))

    def get_logged_time(self, event: Event) -> float:
        """Return the time of a start or a clock step without its correction."""
        times_s = {e.time_s + step_s: e.time_s for e, step_s in self.clock_corrections.items()}
        return times_s.get(event.time_s, event.time_s)

    def find_plan_corrections(self) -> dict[int, float]:
        """Return by version what was added to the time of each plan accepted on a wrong clock.

        The plan's cycle and lease are still on that clock.
        """
        corrections, step_s = {}, 0.0
        for event in self.events if self.clock_corrections else ():
            if isinstance(event, CORRECTED_TYPES):
                step_s = event.time_s - self.get_logged_time(event)
            elif isinstance(event, PlanAccepted) and step_s:
                corrections[event.version] = step_s
        return corrections

    def list_running_gaps(self) -> list[LogGap]:
        """Return the gaps that are more than the torn last record of a process."""
        starts = self.select_events(RouterStarted, ControllerStarted)
        outages_s = [
            (last.time_s, start.time_s)
            for last, start in zip(self.last_records, starts, strict=False)
            if last
        ]
        return [
            gap
            for gap in self.select_events(LogGap)
            if not any(last_s < gap.time_s <= start_s for last_s, start_s in outages_s)
        ]

    @property
    def last_record_s(self) -> float:
        return record.time_s if (record := self.last_records[-1]) else -math.inf

    def select_events(self, *event_types: type[SelectedEvent]) -> list[SelectedEvent]:
        if event_types not in self._selections:
            self._selections[event_types] = [e for e in self.events if type(e) in event_types]
        return list(self._selections[event_types])


@dataclass(frozen=True)
class NodeLogs:
    by_writer: Mapping[str, NodeLog]

    def get_log(self, node: NodeId) -> NodeLog:
        return self.by_writer.get(str(node)) or NodeLog()

    def get_router_log(self, router: int) -> NodeLog:
        return self.get_log(NodeId(Role.ROUTER, router))

    def list_controllers(self, slice_index: int) -> list[NodeId]:
        """Return the slice's first controller, and each other instance that has a log."""
        nodes = [
            NodeId(Role.CONTROLLER, slice_index, each) for each in range(MAX_CONTROLLERS_PER_SLICE)
        ]
        return [node for node in nodes if not node.instance or str(node) in self.by_writer]

    def get_controller_log(self, slice_index: int) -> NodeLog:
        """Return the merged logs of the slice's controller instances."""
        logs = list(map(self.get_log, self.list_controllers(slice_index)))
        if len(logs) == 1:
            return logs[0]
        return NodeLog(list(heapq.merge(*(log.events for log in logs), key=attrgetter("time_s"))))


def summarize_router_log(
    events: Iterable[Event],
    topology: Topology,
    router: int,
    safe_digests: Collection[str],
    has_digests: bool = True,
    numbering: Numbering = IDENTITY_NUMBERING,
) -> NodeLog:
    """Replace each ``ForwardingChanged`` by a ``ForwardingState``, and add the derived events.

    ``safe_digests`` are those of the router's safe paths in each deployment of the run. Only a
    comparison with a reference run needs the states' digests. With digests or drains, ``events``
    must hold no ``RefitSummary``. ``topology`` and the result have the indexes of ``numbering``,
    but each digest of paths is that of the logged indexes.
    """
    summary: list[Event] = []
    policies, intent, kind = NO_POLICIES, _NO_INTENT, ForwardingKind.EMPTY
    state = ForwardingState(-math.inf, kind, kind, 0, "", compute_digest(policies.paths))
    plan_paths, plan_digest, summarized_digest = policies.paths, "", ""
    renumberer = EventRenumberer(numbering, router)
    for logged in events:
        event = renumberer.renumber_event(logged)
        had_drains = intent.drained_links or intent.drained_sites
        if isinstance(event, IntentChanged | RouterStarted):
            intent = event if isinstance(event, IntentChanged) else _NO_INTENT
        elif isinstance(event, LeaseStateRetained):
            state = msgspec.structs.replace(state, lease_state=event.kind)
        elif isinstance(event, RefitSummary):
            event = state = msgspec.structs.replace(
                state,
                lease_state=get_lease_state(event, state.lease_state),
                **msgspec.structs.asdict(event),
            )
        elif isinstance(event, ForwardingChanged) and isinstance(logged, ForwardingChanged):
            paths_digest, has_valid_paths = state.paths_digest, state.has_valid_paths
            if event.policies.paths is not policies.paths:  # A refit shares its paths.
                paths_digest = compute_digest(logged.policies.paths)
                has_valid_paths = event.policies.has_valid_paths(topology, router)
            policies = event.policies
            event = state = ForwardingState(
                event.time_s,
                event.kind,
                get_lease_state(event, state.lease_state),
                event.version,
                _compute_table_digest(policies, paths_digest) if has_digests else "",
                paths_digest,
                has_valid_paths,
                paths_digest in safe_digests,
                bool(policies.rate_limit_gbps.any()),
            )
        summary.append(event)
        if event is state and state.is_leased and policies.paths.path_count:
            plan_paths, plan_digest = policies.paths, state.paths_digest
        if intent.frozen_slices and plan_digest != summarized_digest:
            content = msgspec.msgpack.encode(_list_policy_paths(plan_paths))
            summary.append(PlanPaths(event.time_s, content))
            summarized_digest = plan_digest
        has_changed = isinstance(event, ForwardingState | IntentChanged | RouterStarted)
        if has_changed and (had_drains or intent.drained_links or intent.drained_sites):
            is_leased = state.lease_state is not ForwardingKind.SAFE
            use = _compute_drain_use(policies, topology, router, intent, is_leased)
            links, frozen_slices = frozenset(intent.drained_links), frozenset(intent.frozen_slices)
            summary.append(
                DrainUse(event.time_s, intent.time_s, links, frozen_slices, is_leased, *use)
            )
    return NodeLog.from_records(summary)


def _list_policy_paths(paths: PathSet) -> list[list[list[int]]]:
    arcs = [paths.arc[start:end].tolist() for start, end in pairwise(paths.path_offset)]
    return [arcs[first:last] for first, last in pairwise(paths.demand_offset)]


def get_lease_state(
    event: ForwardingChanged | RefitSummary, previous: ForwardingKind
) -> ForwardingKind:
    return previous if event.kind is ForwardingKind.REPAIR else event.kind


def _compute_drain_use(
    policies: PolicyTable, topology: Topology, headend: int, intent: IntentChanged, is_leased: bool
) -> tuple[dict[int, float], frozenset[int], frozenset[int]]:
    paths, split = policies.paths, policies.compute_splits()
    limit_gbps = np.where(split > 0, policies.rate_limit_gbps[paths.path_demand], 0.0) * split
    load_gbps = paths.compute_arc_load(limit_gbps, topology.arc_count)
    links = [link for link in intent.drained_links if link < topology.link_count]
    transit_sites = frozenset(topology.arc_tail[load_gbps > 0].tolist())
    constraints = PathConstraints(None, frozenset(intent.drained_sites))
    egress, is_used = topology.arc_head[paths.arc[paths.path_offset[1:] - 1]], limit_gbps > 0
    if not is_leased:  # A safe plan is known to reach a sibling only if it sends traffic there.
        is_to_sibling = is_used & ~np.isin(egress, intent.drained_sites)
        is_used &= paths.repeat_by_path(paths.sum_by_demand(1.0 * is_to_sibling)) > 0
    return (
        {arc: float(load_gbps[arc]) for arc in topology.link_arcs[links].ravel().tolist()},
        transit_sites & constraints.list_avoided_routers(topology, headend),
        constraints.drained_routers.intersection(egress[is_used].tolist()),
    )
