"""When a router sends advertisements to each neighbour, and when it merges them. No I/O.

Each neighbour has a *backlog*: the newest version of every advertisement that it is not known to
hold. An update carries the whole backlog, so flooding preserves causal order however the updates
are timed. Only the timing differs, as in RFC 9667:

- Neighbours in the *flooding topology* get an update at once.
- The others get one with their next hello, or after a *repair delay*. That covers a stopped router
  of the topology. The end with the higher site index waits twice as long, and so rarely sends one.
- All neighbours get the router's own link advertisement at once, and also an isolated failure.

An advertisement is forwarded before it is merged, since a merge costs a local repair, a log record
and a status push. During a storm both are batched (RFC 8405), and only the shorter delay adds up at
every hop. Its ``Priority`` decides when it is merged, together with all that have arrived.

See journal/flooding.md.
"""

import math
from collections.abc import Collection, Hashable, Iterable
from enum import IntEnum

import numpy as np

from geltrun.model.arrays import BoolArray
from geltrun.model.intent import DEPLOYMENT_KEY, IntentRecord
from geltrun.model.link_state import LinkStateDatabase, is_later_version, select_own_links
from geltrun.model.messages import (
    Advertisement,
    Generation,
    GrantReset,
    LinkAdvertisement,
    ShareRecord,
)
from geltrun.model.topology import Topology
from geltrun.router.bundles import find_partial_failures
from geltrun.router.shares.flooded import RecordKind

MAX_SEND_INTERVAL_S = 0.025
MAX_MERGE_INTERVAL_S = 0.2
REPAIR_DELAY_S = 0.2
DEFERRED_REPAIR_DELAY_S = 4.0  # usually a hello comes first; also the longest wait for a merge
QUIET_TIME_S = 0.1
MAX_DEFERRAL_S = 0.6
OVERLOAD_FACTOR = 3  # of those six, per unit of the overload ratio (see ``overload``)
BACKOFF_DOUBLING_COUNT = 2
HOP_COST_MS = 10.0  # it keeps the flooding topology shallow
UPLINK_COUNT = 2


class Priority(IntEnum):
    NONE = 0
    # It changes nothing for the reachable sites, so it waits for another one or for a hello.
    LATENT = 1
    # A heal waits until no other has arrived for QUIET_TIME_S, up to MAX_DEFERRAL_S.
    DEFERRED = 2
    NORMAL = 3  # it waits only during a storm
    FAILURE = 4  # likewise
    # The failure or heal of part of a bundle, or an operator's command, must take effect within a
    # second. It is merged and sent to all neighbours at once.
    URGENT = 5


class Backoff:
    """The interval doubles with each event, and starts over after a gap of the maximum."""

    def __init__(self, max_interval_s: float) -> None:
        self._max_interval_s = max_interval_s
        self._interval_s = 0.0
        self.ready_at_s = -math.inf

    def limit_wait(self, now_s: float) -> None:
        """Bound the wait after a backward step of the clock."""
        self.ready_at_s = min(self.ready_at_s, now_s + self._interval_s)

    def restart_wait(self, now_s: float) -> None:
        self.ready_at_s = now_s + self._interval_s

    def is_ready(self, now_s: float) -> bool:
        self.limit_wait(now_s)
        return now_s >= self.ready_at_s

    def record_event(self, now_s: float, factor: float = 1.0) -> None:
        max_interval_s = factor * self._max_interval_s
        if now_s >= self.ready_at_s + max_interval_s:
            self._interval_s = math.ldexp(max_interval_s, -BACKOFF_DOUBLING_COUNT)
        else:
            self._interval_s = min(2 * self._interval_s, max_interval_s)
        self.restart_wait(now_s)


class Flooder:
    def __init__(self, site: int, database: LinkStateDatabase) -> None:
        self.is_overloaded, self.overload_ratio = False, 1.0  # set by the adapter
        # A starting router first awaits their databases, which have most of what it would send.
        self.unheard_neighbours: set[int] = set()
        self.awaits_advertisements = False  # for a heal; none is then latent
        self.link_advertised_at_s = -math.inf  # when the last one of a reachable site arrived
        self.has_partial_heal = False  # among those merged; the caller resets it
        self._site = site
        self._database = database
        self._backlogs: dict[int, dict[Hashable, Advertisement]] = {}  # by neighbour, then by key
        self._unmerged: dict[Hashable, Advertisement] = {}  # by key; they are in the backlogs
        self._batch: dict[Hashable, Advertisement] = {}  # the last one that was taken of those
        self._merge_backoff = Backoff(MAX_MERGE_INTERVAL_S)
        self._send_backoff = Backoff(MAX_SEND_INTERVAL_S)
        self._merge_priority = self._send_priority = Priority.NONE  # the highest that awaits it
        self._quiet_at_s = self._deferred_until_s = math.inf
        self._repair_at_s: dict[int, float] = {}  # by neighbour
        self._broadcast_at_s = self._sent_at_s = -math.inf
        # Both follow from these down links:
        self._viewed_links: frozenset[int] | None = None
        self._is_reachable: BoolArray = np.zeros(0, bool)  # [site]
        self._flooding_neighbours: frozenset[int] | None = None

    def set_neighbours(self, neighbours: Iterable[int]) -> None:
        self._backlogs = {neighbour: self._backlogs.get(neighbour, {}) for neighbour in neighbours}
        self._viewed_links = None

    def reset_backlog(self, neighbour: int) -> None:
        """Call this when a stream starts: ``neighbour`` may have lost updates, or restarted."""
        unmerged = filter(self._database.is_newer, self._unmerged.values())
        self._backlogs[neighbour] = self._database.advertisements | {e.key: e for e in unmerged}

    def take_backlog(self, neighbour: int, is_synchronization: bool = False) -> list[Advertisement]:
        """The caller must send all of it, before any later one."""
        backlog = self._backlogs.get(neighbour, {})
        if is_synchronization:
            backlog |= {entry.key: entry for entry in self._list_repeated_advertisements()}
        advertisements = list(backlog.values())
        backlog.clear()
        self._repair_at_s.pop(neighbour, None)
        return advertisements

    def receive_advertisements(
        self, sender: int, advertisements: Iterable[Advertisement], now_s: float
    ) -> None:
        backlog, known = self._backlogs.get(sender, {}), self._database.advertisements
        for advertisement in advertisements:
            key = advertisement.key
            if (
                advertisement is not known.get(key)
                and advertisement is not (unmerged := self._unmerged.get(key))
                and is_later_version(advertisement, unmerged)
                and self._database.is_newer(advertisement)
            ):
                priority = self._queue_advertisement(advertisement)
                self._unmerged[key] = advertisement
                self._schedule_merge(priority, now_s)
                if isinstance(advertisement, LinkAdvertisement) and self._reaches(
                    advertisement.origin
                ):
                    self.link_advertised_at_s = now_s
            if (queued := backlog.get(key)) is advertisement or queued == advertisement:
                del backlog[key]
        if not backlog:
            self._repair_at_s.pop(sender, None)
        if sender in self.unheard_neighbours:
            self.unheard_neighbours.remove(sender)
            self._send_priority = max(self._send_priority, Priority.NORMAL)

    def get_next_deadline(self) -> float:
        return min(self.get_merge_deadline(), self.get_send_deadline())

    def get_merge_deadline(self) -> float:
        if self._merge_priority <= Priority.DEFERRED:
            return min(self._quiet_at_s, self._deferred_until_s)
        is_urgent = self._merge_priority is Priority.URGENT
        return -math.inf if is_urgent else self._merge_backoff.ready_at_s

    def take_batch(self, now_s: float, is_forced: bool = False) -> list[Advertisement]:
        """Return the advertisements to merge now, if any."""
        if self._merge_priority is Priority.NONE:
            return []
        # The clock may have stepped back.
        self._merge_backoff.limit_wait(now_s)
        max_wait_s = OVERLOAD_FACTOR * DEFERRED_REPAIR_DELAY_S
        self._deferred_until_s = min(self._deferred_until_s, now_s + max_wait_s)
        if self._quiet_at_s < math.inf:
            self._quiet_at_s = min(self._quiet_at_s, now_s + self._get_factor() * QUIET_TIME_S)
        if now_s < self.get_merge_deadline() and not is_forced:
            return []
        self._merge_backoff.record_event(now_s, self._get_factor())
        self._batch, self._unmerged, self._merge_priority = self._unmerged, {}, Priority.NONE
        self._quiet_at_s = self._deferred_until_s = math.inf
        return list(self._batch.values())

    def record_merge_end(self, now_s: float) -> None:
        """The interval counts from here, so a router that waits for a CPU merges less often."""
        self._merge_backoff.restart_wait(now_s)

    def merge_advertisements(self, advertisements: Iterable[Advertisement]) -> None:
        """Merge them into the database, and flood those that did not come from ``take_batch``."""
        advertisements = list(filter(self._database.is_newer, advertisements))
        for advertisement in advertisements:
            if advertisement is not self._batch.get(advertisement.key):
                self._queue_advertisement(advertisement)
                if advertisement.key == self._site:
                    self._send_priority = Priority.URGENT
            self.has_partial_heal |= self._starts_partial_heal(advertisement)
        self._batch = {}
        down_links = self._database.link_state.down_links
        self._database.merge_advertisements(advertisements)
        if down_links != self._database.link_state.down_links:
            # The uplinks may have changed, and a latent advertisement may now matter.
            self._send_priority = max(self._send_priority, Priority.DEFERRED)
            if self._merge_priority is Priority.LATENT:
                self._merge_priority = Priority.NORMAL

    def discard_advertisement(self, key: Hashable) -> None:
        for advertisements in self._unmerged, *self._backlogs.values():
            advertisements.pop(key, None)

    def get_send_deadline(self) -> float:
        if self._send_priority is Priority.URGENT:
            return -math.inf
        send_at_s = self._send_backoff.ready_at_s if self._send_priority else math.inf
        return min([send_at_s, *self._repair_at_s.values()])

    def take_receivers(self, now_s: float) -> Collection[int]:
        """Return the neighbours that are due an update."""
        priority, factor = self._send_priority, self._get_factor()
        if now_s < self._sent_at_s:  # The clock has stepped back.
            self._repair_at_s = dict.fromkeys(self._repair_at_s, now_s)
        self._sent_at_s = now_s
        is_quiet = abs(now_s - self._broadcast_at_s) > 2 * factor * REPAIR_DELAY_S
        if priority is Priority.URGENT or (priority is Priority.FAILURE and is_quiet):
            self._send_priority, self._broadcast_at_s = Priority.NONE, now_s
            if priority is Priority.URGENT:
                return list(self._backlogs)  # An empty update still answers a probe.
            return self._select_receivers(self._backlogs)
        receivers = {neighbour for neighbour, at_s in self._repair_at_s.items() if at_s <= now_s}
        for neighbour in receivers:
            del self._repair_at_s[neighbour]
        if priority and self._send_backoff.is_ready(now_s):
            self._send_priority = Priority.NONE
            if priority > Priority.LATENT:
                self._send_backoff.record_event(now_s, factor)
                receivers |= self._get_flooding_neighbours()
            delay_s = REPAIR_DELAY_S if priority > Priority.DEFERRED else DEFERRED_REPAIR_DELAY_S
            for neighbour in self._select_receivers(self._backlogs.keys() - receivers):
                at_s = now_s + factor * delay_s * (1 + (neighbour < self._site))
                self._repair_at_s[neighbour] = min(self._repair_at_s.get(neighbour, at_s), at_s)
        return self._select_receivers(receivers)

    def _schedule_merge(self, priority: Priority, now_s: float) -> None:
        self._merge_priority = max(self._merge_priority, priority)
        factor, is_latent = self._get_factor(), priority is Priority.LATENT
        delay_s = DEFERRED_REPAIR_DELAY_S if is_latent else MAX_DEFERRAL_S
        self._deferred_until_s = min(self._deferred_until_s, now_s + factor * delay_s)
        if not is_latent:
            self._quiet_at_s = now_s + factor * QUIET_TIME_S

    def _select_receivers(self, neighbours: Iterable[int]) -> list[int]:
        return [n for n in neighbours if self._backlogs.get(n) and n not in self.unheard_neighbours]

    def _queue_advertisement(self, advertisement: Advertisement) -> Priority:
        """The database must not have ``advertisement`` yet."""
        key = advertisement.key
        if is_later_version(advertisement, self._unmerged.get(key)):
            for backlog in self._backlogs.values():
                backlog[key] = advertisement
        priority = self._get_priority(advertisement)
        if priority is Priority.LATENT and self.awaits_advertisements:
            is_adjacent = key in self._backlogs
            priority = Priority.NORMAL if is_adjacent else Priority.DEFERRED
        self._send_priority = max(self._send_priority, priority)
        return priority

    def _get_priority(self, advertisement: Advertisement) -> Priority:
        if isinstance(advertisement, IntentRecord) or self._starts_partial_heal(advertisement):
            return Priority.URGENT
        if not isinstance(advertisement, LinkAdvertisement | GrantReset | ShareRecord):
            return Priority.NORMAL
        if isinstance(advertisement, ShareRecord) and advertisement.kind == RecordKind.CUTS:
            return Priority.NORMAL  # A heal can await its echo.
        database, origin = self._database, advertisement.origin
        is_reachable = self._reaches(origin)
        if not isinstance(advertisement, LinkAdvertisement):
            return Priority.NORMAL if is_reachable else Priority.LATENT
        down_links, previous = database.link_state.down_links, self._get_link_advertisement(origin)
        if not down_links.issuperset(advertisement.down_links):
            if find_partial_failures(database.topology, advertisement.down_links) - down_links:
                return Priority.URGENT
            if is_reachable:
                return Priority.FAILURE
        if is_reachable and not (
            set(advertisement.down_links) <= set(previous.down_links)
            and set(advertisement.generation_ids) <= set(previous.generation_ids)
            and advertisement.unverified_links == previous.unverified_links
        ):
            return Priority.NORMAL
        topology = database.topology
        healed_links = set(previous.down_links).difference(advertisement.down_links)
        for link in select_own_links(topology, origin, healed_links):
            other_end = int(topology.link_source[link] + topology.link_target[link]) - origin
            is_up = link not in self._get_link_advertisement(other_end).down_links
            if other_end == self._site or (is_up and (is_reachable or self._reaches(other_end))):
                return Priority.DEFERRED
        return Priority.LATENT

    def _get_link_advertisement(self, origin: int) -> LinkAdvertisement:
        entry = self._unmerged.get(origin)
        return (
            entry
            if isinstance(entry, LinkAdvertisement)
            else self._database.get_link_advertisement(origin)
        )

    def _starts_partial_heal(self, advertisement: Advertisement) -> bool:
        if not (isinstance(advertisement, LinkAdvertisement) and advertisement.healing_links):
            return False
        current = self._database.get_link_advertisement(advertisement.origin)
        return not set(advertisement.healing_links) <= set(current.healing_links)

    def _list_repeated_advertisements(self) -> list[Advertisement]:
        """Return those that each request and response of a synchronization has, merged or not.

        The neighbour may have ignored a generation, and compares the migration step with its own.
        """
        database = self._database
        entries = [*database.generations.values(), database.advertisements.get(DEPLOYMENT_KEY)]
        entries += (entry for entry in self._unmerged.values() if database.is_newer(entry))
        return [e for e in entries if e and (isinstance(e, Generation) or e.key == DEPLOYMENT_KEY)]

    def _get_factor(self) -> float:
        return OVERLOAD_FACTOR * self.overload_ratio if self.is_overloaded else 1

    def _reaches(self, site: int) -> bool:
        self._update_view()
        return site < len(self._is_reachable) and bool(self._is_reachable[site])

    def _update_view(self) -> None:
        topology, down_links = self._database.topology, self._database.link_state.down_links
        if down_links is not self._viewed_links and down_links != self._viewed_links:
            is_live = topology.find_connecting_arcs(down_links)
            self._is_reachable = topology.find_reachable_routers([self._site], is_live)
            self._flooding_neighbours = None
        self._viewed_links = down_links

    def _get_flooding_neighbours(self) -> frozenset[int]:
        self._update_view()
        if self._flooding_neighbours is None:
            topology, down_links = self._database.topology, self._database.link_state.down_links
            self._flooding_neighbours = find_flooding_neighbours(topology, down_links, self._site)
        return self._flooding_neighbours


def find_flooding_neighbours(
    topology: Topology, down_links: Collection[int], site: int
) -> frozenset[int]:
    """Return the neighbours of ``site`` in the flooding topology.

    The root is the reachable site with the most bundles. Each other site has ``UPLINK_COUNT``
    *uplinks*: the first hops of its shortest paths to the root, among neighbours that are nearer.
    """
    is_live = topology.find_connecting_arcs(down_links)
    is_reachable = topology.find_reachable_routers([site], is_live)
    bundle_count = np.bincount(topology.arc_tail, minlength=topology.router_count)
    tail, head = topology.arc_tail[is_live], topology.arc_head[is_live]
    cost_ms = topology.arc_latency_ms[is_live] + HOP_COST_MS
    distance_ms = np.full(topology.router_count, np.inf)  # to the root, by Bellman-Ford
    distance_ms[np.argmax(is_reachable * (bundle_count + 1))] = 0.0
    while (is_shorter := distance_ms[head] + cost_ms < distance_ms[tail]).any():
        np.minimum.at(distance_ms, tail[is_shorter], (distance_ms[head] + cost_ms)[is_shorter])
    neighbours = topology.arc_head[topology.find_outgoing_arcs(site)]
    is_local = np.zeros(topology.router_count, bool)
    is_local[neighbours] = is_local[site] = True
    arcs = np.flatnonzero(is_local[tail] & (distance_ms[head] < distance_ms[tail]))
    arcs = arcs[np.lexsort((distance_ms[head[arcs]] + cost_ms[arcs], tail[arcs]))]
    uplinks = arcs[np.arange(len(arcs)) - np.searchsorted(tail[arcs], tail[arcs]) < UPLINK_COUNT]
    tail, head = tail[uplinks], head[uplinks]
    return frozenset(np.concatenate([head[tail == site], tail[head == site]]).tolist())
