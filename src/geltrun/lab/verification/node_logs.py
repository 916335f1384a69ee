"""What the nodes' logs say happened, without the bulk of their policy tables and measurements."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import TypeVar

import numpy as np

from geltrun.model.codec import compute_digest
from geltrun.model.events import Event, ForwardingChanged
from geltrun.model.node import NodeId, Role
from geltrun.model.plan import NO_POLICIES, ForwardingKind, PolicyTable
from geltrun.model.topology import Topology

EMPTY_DIGEST = compute_digest(NO_POLICIES)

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


@dataclass(frozen=True)
class NodeLog:
    events: list[Event] = field(default_factory=list)  # in written order, on the node's clock

    def select_events(self, event_type: type[SelectedEvent]) -> list[SelectedEvent]:
        return [event for event in self.events if isinstance(event, event_type)]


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
    """Replace each ``ForwardingChanged`` by a ``ForwardingState``.

    ``safe_tables`` holds the router's safe policies in each deployment of the run.
    """
    log = NodeLog()
    safe_digests = {compute_digest(table.paths) for table in safe_tables}
    lease_state = ForwardingKind.EMPTY
    for event in events:
        if isinstance(event, ForwardingChanged):
            if event.kind is not ForwardingKind.REPAIR:
                lease_state = event.kind
            paths_digest = compute_digest(event.policies.paths)
            event = ForwardingState(
                event.time_s,
                event.kind,
                lease_state,
                event.version,
                compute_digest(event.policies),
                paths_digest,
                _has_valid_paths(event.policies, topology, site),
                paths_digest in safe_digests,
                bool(event.policies.rate_limit_gbps.any()),
            )
        log.events.append(event)
    return log


def _has_valid_paths(policies: PolicyTable, topology: Topology, headend: int) -> bool:
    """Return whether every path is a chain of arcs from ``headend`` to its policy's endpoint."""
    paths = policies.paths
    head = topology.arc_head[paths.arc]
    expected_tail = np.roll(head, 1)
    expected_tail[paths.path_offset[:-1]] = headend
    return np.array_equal(topology.arc_tail[paths.arc], expected_tail) and np.array_equal(
        head[paths.path_offset[1:] - 1], policies.endpoint[paths.path_demand]
    )
