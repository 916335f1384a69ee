"""Tells all routers of the headends' renewed leases, without resending their flows. No I/O.

Renewals ascend a spanning tree of the link state, and its root announces them to all routers. A
round costs a few messages per router, where resending costs one per arc and hop. If flows near
their expiry all the same, each router on their path requests the renewals from the one before it.
That one responds only with a renewal that those flows need. Any other response would let late
steps cause messages, which make the steps later still.

Only a headend extends its own lease, so a lost message can make flows expire early, never late.
"""

import math
from collections.abc import Callable, Collection
from typing import Any, NamedTuple

import numpy as np

from geltrun.lab.dataplane.spanning_tree import find_tree_arcs
from geltrun.model.arrays import BoolArray, FloatArray, IntArray, resize_with_zeros
from geltrun.model.flows import FlowLeases, LeaseKind
from geltrun.model.topology import Topology

# A round costs as much for one renewal as for all. So headends renew together, at multiples of the
# first interval, or of the second if their leases are too short for that.
RENEWAL_INTERVAL_S, ROUND_INTERVAL_S = 8.0, 2.0
HOP_DELAY_S = 0.05  # a router collects its children's renewals for this long
ROOT_DELAY_S = 0.5  # and the root for this long
REQUEST_MARGIN_S = 6.0  # requests start this long before an expiry, and each lasts as long
REQUEST_INTERVAL_S = REQUEST_MARGIN_S / 2
# A round starts at least this long before an expiry, so that no request is answered before it.
ROUND_MARGIN_S = REQUEST_MARGIN_S + REQUEST_INTERVAL_S + ROUND_INTERVAL_S

FlowHeader = np.ndarray[Any, Any]


class _Request(NamedTuple):
    time_s: float
    leases: FlowLeases  # those that the neighbour is known to have


class _TreePosition(NamedTuple):
    parent: int  # -1 at the root
    children: list[int]
    height: int  # the hops to its farthest descendant


def compute_round_time(expires_at_s: float, now_s: float) -> float:
    """Return when to renew a lease that ends at ``expires_at_s``."""
    last_s = (expires_at_s - ROUND_MARGIN_S) // RENEWAL_INTERVAL_S * RENEWAL_INTERVAL_S
    round_s = max(last_s, math.ceil(now_s / ROUND_INTERVAL_S) * ROUND_INTERVAL_S)
    # Once other routers request the renewal, the lease could end before the next round.
    return round_s if round_s < expires_at_s - REQUEST_MARGIN_S else now_s


class RenewalTree:
    def __init__(self, topology: Topology, router: int) -> None:
        self._router = router
        no_generation, no_expiry_s = np.zeros(0, np.int64), np.zeros(0)
        self._known = FlowLeases(no_generation, no_expiry_s, LeaseKind.REPORT)
        self._announced = FlowLeases(no_generation, no_expiry_s, LeaseKind.ANNOUNCEMENT)
        self._ascend_at_s = self._descend_at_s = self._answer_at_s = math.inf
        self._requests: dict[int, _Request] = {}  # by neighbour, the last
        self._down_links: Collection[int] = ()
        self._position: _TreePosition | None = None  # computed when it is needed
        self.set_topology(topology)

    def set_topology(self, topology: Topology) -> None:
        self._topology, self._requests = topology, {}
        self._known = _resize_leases(self._known, topology.router_count)
        self._announced = _resize_leases(self._announced, topology.router_count)
        self._position = None

    def set_down_links(self, down_links: Collection[int]) -> None:
        self._down_links = down_links
        self._position = None

    def renew_lease(self, generation: int, expires_at_s: float, now_s: float) -> None:
        """Extend the lease of this headend's flows of ``generation``."""
        self._known.generation[self._router] = generation
        self._known.expires_at_s[self._router] = expires_at_s
        # Its children report first, so that it sends one report for all.
        self._schedule_reports(now_s + HOP_DELAY_S * self._find_position().height, now_s)

    def receive_leases(self, neighbour: int, leases: FlowLeases, now_s: float) -> None:
        is_announcement = leases.kind is LeaseKind.ANNOUNCEMENT
        if _merge_leases(self._known, leases):
            has_report = is_announcement or self._ascend_at_s < now_s + ROUND_INTERVAL_S
            self._schedule_reports(math.inf if has_report else now_s + HOP_DELAY_S, now_s)
        if is_announcement and _merge_leases(self._announced, leases):
            self._descend_at_s = now_s
        if leases.kind is LeaseKind.REQUEST:
            self._requests[neighbour] = _Request(now_s, leases)
            if _find_later_leases(leases, self._known).any():
                self._answer_at_s = min(self._answer_at_s, now_s + HOP_DELAY_S)

    def build_request(self) -> FlowLeases:
        return _copy_leases(self._known)._replace(kind=LeaseKind.REQUEST)

    def compute_expiry(self, header: FlowHeader) -> FloatArray:
        """Return the end of each flow's lease, with its renewals."""
        return _compute_expiry(self._known, header)

    def find_renewable_flows(self, header: FlowHeader, min_generation: IntArray) -> BoolArray:
        """A headend renews only its latest generation."""
        latest_generation = np.maximum(min_generation, self._known.generation)
        return np.asarray(header["generation"] >= latest_generation.take(header["headend"]))

    def get_next_deadline(self) -> float:
        return min(self._ascend_at_s, self._descend_at_s, self._answer_at_s)

    def advance(
        self, get_sent_header: Callable[[int], FlowHeader], now_s: float
    ) -> dict[int, FlowLeases]:
        """Return the leases to send, by neighbour. ``get_sent_header`` takes a neighbour."""
        if now_s < self.get_next_deadline():
            return {}
        (parent, children, _), messages = self._find_position(), {}
        if now_s >= self._descend_at_s:
            self._descend_at_s = math.inf
            if parent < 0:
                _merge_leases(self._announced, self._known)
            messages = dict.fromkeys(children, _copy_leases(self._announced))
        if now_s >= self._ascend_at_s:
            self._ascend_at_s = math.inf
            if parent < 0:
                self._descend_at_s = min(self._descend_at_s, now_s + ROOT_DELAY_S)
            else:
                messages[parent] = _copy_leases(self._known)
        if now_s >= self._answer_at_s:
            # A neighbour gets one message at a time, so its answer can wait for the next.
            requesters = {
                neighbour
                for neighbour in self._list_requesters(now_s)
                if self._has_needed_renewal(neighbour, get_sent_header(neighbour), now_s)
            }
            self._answer_at_s = now_s + HOP_DELAY_S if messages.keys() & requesters else math.inf
            for neighbour in requesters - messages.keys():
                messages[neighbour] = leases = _copy_leases(self._known)
                self._requests[neighbour] = self._requests[neighbour]._replace(leases=leases)
        return messages

    def _find_position(self) -> _TreePosition:
        if not self._position:
            self._position = _find_tree_position(self._topology, self._down_links, self._router)
        return self._position

    def _has_needed_renewal(self, neighbour: int, sent_header: FlowHeader, now_s: float) -> bool:
        """A flow needs one if the neighbour's next request would be for it too."""
        expires_at_s = _compute_expiry(self._requests[neighbour].leases, sent_header)
        is_expiring = expires_at_s <= now_s + REQUEST_MARGIN_S + REQUEST_INTERVAL_S
        return bool((is_expiring & (self.compute_expiry(sent_header) > expires_at_s)).any())

    def _schedule_reports(self, ascend_at_s: float, now_s: float) -> None:
        self._ascend_at_s = min(self._ascend_at_s, ascend_at_s)
        if self._list_requesters(now_s):
            self._answer_at_s = min(self._answer_at_s, now_s + HOP_DELAY_S)

    def _list_requesters(self, now_s: float) -> list[int]:
        return [
            neighbour
            for neighbour, request in self._requests.items()
            if 0 <= now_s - request.time_s < REQUEST_MARGIN_S
        ]


def _compute_expiry(leases: FlowLeases, header: FlowHeader) -> FloatArray:
    headend = header["headend"]
    is_renewed = leases.generation.take(headend) == header["generation"]
    renewed_s = np.where(is_renewed, leases.expires_at_s.take(headend), -np.inf)
    expires_at_s: FloatArray = np.maximum(header["expires_at_s"], renewed_s)
    return expires_at_s


def _find_tree_position(
    topology: Topology, down_links: Collection[int], router: int
) -> _TreePosition:
    """The root is the first router that ``router`` reaches."""
    is_live = topology.find_connecting_arcs(topology.select_known_links(down_links))
    root = int(topology.find_reachable_routers([router], is_live).argmax())
    parent = np.append(topology.arc_tail, -1)[find_tree_arcs(topology, root, is_live)]
    is_descendant, height = parent == router, 0
    children = np.flatnonzero(is_descendant).tolist()
    while is_descendant.any():
        is_descendant, height = is_descendant.take(parent) & (parent >= 0), height + 1
    return _TreePosition(int(parent[router]), children, height)


def _find_later_leases(leases: FlowLeases, other: FlowLeases) -> BoolArray:
    """Return whether ``other`` is later, by router."""
    is_later = (other.generation == leases.generation) & (other.expires_at_s > leases.expires_at_s)
    return np.asarray(is_later | (other.generation > leases.generation))


def _merge_leases(leases: FlowLeases, other: FlowLeases) -> bool:
    """Update ``leases`` in place, and return whether it has changed."""
    is_later = _find_later_leases(leases, other)
    np.copyto(leases.generation, other.generation, where=is_later)
    np.copyto(leases.expires_at_s, other.expires_at_s, where=is_later)
    return bool(is_later.any())


def _copy_leases(leases: FlowLeases) -> FlowLeases:
    return _resize_leases(leases, len(leases.generation))


def _resize_leases(leases: FlowLeases, router_count: int) -> FlowLeases:
    generation = resize_with_zeros(leases.generation, router_count)
    expires_at_s = resize_with_zeros(leases.expires_at_s, router_count)
    return FlowLeases(generation, expires_at_s, leases.kind)
