"""What the nodes' logs say happened, without the bulk of their policy tables and measurements."""

import hashlib
import math
from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any, TypeVar

import numpy as np

from geltrun.model.codec import compute_digest
from geltrun.model.events import Event, ForwardingChanged, IntentChanged, RouterStarted
from geltrun.model.node import NodeId, Role
from geltrun.model.plan import NO_POLICIES, ForwardingKind, PolicyTable
from geltrun.model.topology import Topology


def _compute_table_digest(policies: PolicyTable, paths_digest: str) -> str:
    digest = hashlib.sha256(paths_digest.encode())
    classes = (policies.policy_class,) if policies.has_classes else ()
    for array in policies.endpoint, policies.rate_limit_gbps, policies.weight, *classes:
        digest.update(array.tobytes())
    return digest.hexdigest()[:16]


EMPTY_DIGEST = _compute_table_digest(NO_POLICIES, compute_digest(NO_POLICIES.paths))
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


class DrainUse(Event, frozen=True):
    """What a router's policies can send over the links and sites that it knows to be drained."""

    known_at_s: float  # when it last learned of a drain, a freeze or the end of one
    drained_links: frozenset[int]
    frozen_slices: frozenset[int]
    is_leased: bool
    limit_gbps: dict[int, float]  # by arc with a drained member
    transit_sites: frozenset[int]


@dataclass(frozen=True)
class NodeLog:
    events: list[Event] = field(default_factory=list)  # in written order, on the node's clock

    def select_events(self, event_type: type[SelectedEvent]) -> list[SelectedEvent]:
        """``events`` must not change after the first call."""
        return list(self._events_by_type.get(event_type, ()))

    @cached_property
    def _events_by_type(self) -> dict[type, list[Any]]:
        by_type: dict[type, list[Event]] = defaultdict(list)
        for event in self.events:
            by_type[type(event)].append(event)
        return by_type


@dataclass(frozen=True)
class NodeLogs:
    by_writer: Mapping[str, NodeLog]

    def get_router_log(self, site: int) -> NodeLog:
        return self.by_writer.get(str(NodeId(Role.ROUTER, site)), NodeLog())

    def get_controller_log(self, slice_index: int) -> NodeLog:
        return self.by_writer.get(str(NodeId(Role.CONTROLLER, slice_index)), NodeLog())


def summarize_router_log(
    events: Iterable[Event], topology: Topology, site: int, safe_tables: Iterable[PolicyTable]
) -> NodeLog:
    """Replace each ``ForwardingChanged`` by a ``ForwardingState``, and add each ``DrainUse``.

    ``safe_tables`` holds the router's safe policies in each deployment of the run.
    """
    log = NodeLog()
    safe_digests = {compute_digest(table.paths) for table in safe_tables}
    lease_state, policies, intent = ForwardingKind.EMPTY, NO_POLICIES, _NO_INTENT
    paths_digest, has_valid_paths = compute_digest(policies.paths), True
    for event in events:
        had_drains = intent.drained_links or intent.drained_sites
        if isinstance(event, IntentChanged | RouterStarted):
            intent = event if isinstance(event, IntentChanged) else _NO_INTENT
        elif isinstance(event, ForwardingChanged):
            if event.policies.paths is not policies.paths:  # A refit shares its paths.
                paths_digest = compute_digest(event.policies.paths)
                has_valid_paths = event.policies.has_valid_paths(topology, site)
            lease_state, policies = get_lease_state(event, lease_state), event.policies
            event = ForwardingState(
                event.time_s,
                event.kind,
                lease_state,
                event.version,
                _compute_table_digest(policies, paths_digest),
                paths_digest,
                has_valid_paths,
                paths_digest in safe_digests,
                bool(policies.rate_limit_gbps.any()),
            )
        log.events.append(event)
        has_changed = isinstance(event, ForwardingState | IntentChanged | RouterStarted)
        if has_changed and (had_drains or intent.drained_links or intent.drained_sites):
            is_leased = lease_state is not ForwardingKind.SAFE
            use = _compute_drain_use(policies, topology, site, intent)
            links, frozen_slices = frozenset(intent.drained_links), frozenset(intent.frozen_slices)
            log.events.append(
                DrainUse(event.time_s, intent.time_s, links, frozen_slices, is_leased, *use)
            )
    return log


def get_lease_state(event: ForwardingChanged, previous: ForwardingKind) -> ForwardingKind:
    return previous if event.kind is ForwardingKind.REPAIR else event.kind


def _compute_drain_use(
    policies: PolicyTable, topology: Topology, headend: int, intent: IntentChanged
) -> tuple[dict[int, float], frozenset[int]]:
    paths, split = policies.paths, policies.compute_splits()
    limit_gbps = np.where(split > 0, policies.rate_limit_gbps[paths.path_demand], 0.0) * split
    load_gbps = paths.compute_arc_load(limit_gbps, topology.arc_count)
    links = [link for link in intent.drained_links if link < topology.link_count]
    transit_sites = frozenset(topology.arc_tail[load_gbps > 0].tolist()) - {headend}
    return (
        {arc: float(load_gbps[arc]) for arc in topology.link_arcs[links].ravel().tolist()},
        transit_sites.intersection(intent.drained_sites),
    )
