"""When a router sends advertisements to each neighbour, and when it merges them. No I/O.

Each neighbour has a *backlog*: the newest version of every advertisement that it is not known to
hold. An update carries the whole backlog, so flooding preserves causal order however the updates
are timed. Only the timing differs, as in RFC 9667:

- Neighbours in the *flooding topology*, and those that are unreachable, get an update at once.
- The others get one with their next hello, or after ``REPAIR_DELAY_S``. Most of it is a duplicate.
  It covers a router of the topology that has stopped, and routers that disagree on the topology.
- All neighbours get the router's own link advertisement at once, and also an isolated failure.

An advertisement is forwarded before it is merged, since a merge costs a local repair, a log record
and a status push. During a storm both are batched (RFC 8405), and only the shorter delay adds up at
every hop. Advertisements that must take effect within a second are merged and sent to all
neighbours at once: the failure of part of a bundle, and an operator's command.

See journal/flooding.md.
"""

import math
from collections.abc import Collection, Hashable, Iterable

import numpy as np

from geltrun.model.intent import DEPLOYMENT_KEY, IntentRecord
from geltrun.model.link_state import LinkStateDatabase, is_later_version
from geltrun.model.messages import Advertisement, Generation, LinkAdvertisement
from geltrun.model.topology import Topology

MAX_SEND_INTERVAL_S = 0.025
MAX_MERGE_INTERVAL_S = 0.2
REPAIR_DELAY_S = 0.3
OVERLOAD_FACTOR = 3  # of those three, while the router is short of CPU time
BACKOFF_DOUBLING_COUNT = 4
HOP_COST_MS = 10.0  # it keeps the flooding topology shallow
UPLINK_COUNT = 2


class Backoff:
    """The interval doubles with each event, and starts over after a gap of the maximum."""

    def __init__(self, max_interval_s: float) -> None:
        self._max_interval_s = max_interval_s
        self._interval_s = 0.0
        self.ready_at_s = -math.inf

    def is_ready(self, now_s: float) -> bool:
        # The minimum bounds the wait after a backward step of the clock.
        self.ready_at_s = min(self.ready_at_s, now_s + self._interval_s)
        return now_s >= self.ready_at_s

    def record_event(self, now_s: float, factor: float = 1.0) -> None:
        max_interval_s = factor * self._max_interval_s
        if now_s >= self.ready_at_s + max_interval_s:
            self._interval_s = math.ldexp(max_interval_s, -BACKOFF_DOUBLING_COUNT)
        else:
            self._interval_s = min(2 * self._interval_s, max_interval_s)
        self.ready_at_s = now_s + self._interval_s


class Flooder:
    def __init__(self, site: int, database: LinkStateDatabase) -> None:
        self.is_overloaded = False  # set by the adapter
        self._site = site
        self._database = database
        self._backlogs: dict[int, dict[Hashable, Advertisement]] = {}  # by neighbour, then by key
        self._unmerged: dict[Hashable, Advertisement] = {}  # by key; they are in the backlogs
        self._batch: dict[Hashable, Advertisement] = {}  # the last one that was taken of those
        self._merge_backoff = Backoff(MAX_MERGE_INTERVAL_S)
        self._send_backoff = Backoff(MAX_SEND_INTERVAL_S)
        self._is_merge_urgent = False
        # Since the last send: whether there is an advertisement, a failure, and one for everybody.
        self._has_changes = self._has_failure = self._is_for_all = False
        self._repair_at_s, self._broadcast_at_s = math.inf, -math.inf
        self._flooding_neighbours: tuple[object, frozenset[int]] = None, frozenset()  # with its key

    def set_neighbours(self, neighbours: Iterable[int]) -> None:
        self._backlogs = {neighbour: self._backlogs.get(neighbour, {}) for neighbour in neighbours}
        self._flooding_neighbours = None, frozenset()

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
        return advertisements

    def receive_advertisements(self, sender: int, advertisements: Iterable[Advertisement]) -> None:
        backlog, known = self._backlogs.get(sender, {}), self._database.advertisements
        for advertisement in advertisements:
            key = advertisement.key
            if (
                advertisement is not known.get(key)
                and is_later_version(advertisement, self._unmerged.get(key))
                and self._database.is_newer(advertisement)
            ):
                self._unmerged[key] = advertisement
                self._is_merge_urgent |= self._queue_advertisement(advertisement)
            if (queued := backlog.get(key)) is advertisement or queued == advertisement:
                del backlog[key]

    def get_next_deadline(self) -> float:
        return min(self.get_merge_deadline(), self.get_send_deadline())

    def get_merge_deadline(self) -> float:
        if self._is_merge_urgent:
            return -math.inf
        return self._merge_backoff.ready_at_s if self._unmerged else math.inf

    def take_batch(self, now_s: float, is_forced: bool = False) -> list[Advertisement]:
        """Return the advertisements to merge now, if any."""
        is_due = self._merge_backoff.is_ready(now_s) or self._is_merge_urgent or is_forced
        if not (self._unmerged and is_due):
            return []
        self._merge_backoff.record_event(now_s, self._get_factor())
        self._batch, self._unmerged, self._is_merge_urgent = self._unmerged, {}, False
        return list(self._batch.values())

    def merge_advertisements(self, advertisements: Iterable[Advertisement]) -> None:
        """Merge them into the database, and flood those that did not come from ``take_batch``."""
        advertisements = list(filter(self._database.is_newer, advertisements))
        for advertisement in advertisements:
            if advertisement is not self._batch.get(advertisement.key):
                self._queue_advertisement(advertisement)
                self._is_for_all |= advertisement.key == self._site
        self._batch = {}
        self._database.merge_advertisements(advertisements)

    def discard_advertisement(self, key: Hashable) -> None:
        for advertisements in self._unmerged, *self._backlogs.values():
            advertisements.pop(key, None)

    def get_send_deadline(self) -> float:
        if self._is_for_all:
            return -math.inf
        send_at_s = self._send_backoff.ready_at_s if self._has_changes else math.inf
        return min(send_at_s, self._repair_at_s)

    def take_receivers(self, now_s: float) -> Collection[int]:
        """Return the neighbours that are due an update."""
        delay_s = self._get_factor() * REPAIR_DELAY_S
        if self._repair_at_s < math.inf:  # The clock may have stepped back.
            self._repair_at_s = min(self._repair_at_s, now_s + delay_s)
        is_due = self._has_changes and self._send_backoff.is_ready(now_s)
        is_isolated_failure = self._has_failure and abs(now_s - self._broadcast_at_s) > delay_s
        if self._is_for_all:
            receivers = list(self._backlogs)  # An empty update still answers a probe.
        elif is_isolated_failure or now_s >= self._repair_at_s:
            receivers = [neighbour for neighbour, backlog in self._backlogs.items() if backlog]
        elif is_due:
            self._send_backoff.record_event(now_s, self._get_factor())
            self._has_changes = self._has_failure = False
            self._repair_at_s = min(self._repair_at_s, now_s + delay_s)
            return [each for each in self._get_flooding_neighbours() if self._backlogs.get(each)]
        else:
            return ()
        self._has_changes = self._has_failure = self._is_for_all = False
        self._repair_at_s, self._broadcast_at_s = math.inf, now_s
        return receivers

    def _queue_advertisement(self, advertisement: Advertisement) -> bool:
        """Return whether it is urgent. The database must not have it yet."""
        key = advertisement.key
        if not is_later_version(self._unmerged.get(key, advertisement), advertisement):
            for backlog in self._backlogs.values():
                backlog[key] = advertisement
        self._has_changes, is_urgent = True, isinstance(advertisement, IntentRecord)
        if isinstance(advertisement, LinkAdvertisement):
            topology, down_links = self._database.topology, self._database.link_state.down_links
            if not down_links.issuperset(advertisement.down_links):
                self._has_failure = True
                is_urgent = bool(
                    find_partial_failures(topology, advertisement.down_links) - down_links
                )
        self._is_for_all |= is_urgent
        return is_urgent

    def _list_repeated_advertisements(self) -> list[Advertisement]:
        """Return those that each request and response of a synchronization has, merged or not.

        The neighbour may have ignored a generation, and compares the migration step with its own.
        """
        database = self._database
        entries = [*database.generations.values(), database.advertisements.get(DEPLOYMENT_KEY)]
        entries += (entry for entry in self._unmerged.values() if database.is_newer(entry))
        return [e for e in entries if e and (isinstance(e, Generation) or e.key == DEPLOYMENT_KEY)]

    def _get_factor(self) -> float:
        return OVERLOAD_FACTOR if self.is_overloaded else 1

    def _get_flooding_neighbours(self) -> frozenset[int]:
        down_links = self._database.link_state.down_links
        if down_links != self._flooding_neighbours[0]:
            neighbours = find_flooding_neighbours(self._database.topology, down_links, self._site)
            self._flooding_neighbours = down_links, neighbours
        return self._flooding_neighbours[1]


def find_flooding_neighbours(
    topology: Topology, down_links: Collection[int], site: int
) -> frozenset[int]:
    """Return the neighbours of ``site`` in the flooding topology, and those that are unreachable.

    The root is the reachable site with the most bundles. Each other site has ``UPLINK_COUNT``
    *uplinks*: the first hops of its shortest paths to the root, among neighbours that are nearer.
    """
    is_live = topology.find_connecting_arcs(down_links)
    is_reachable = topology.find_reachable_sites([site], is_live)
    bundle_count = np.bincount(topology.arc_tail, minlength=topology.site_count)
    tail, head = topology.arc_tail[is_live], topology.arc_head[is_live]
    cost_ms = topology.arc_latency_ms[is_live] + HOP_COST_MS
    distance_ms = np.full(topology.site_count, np.inf)  # to the root, by Bellman-Ford
    distance_ms[np.argmax(is_reachable * (bundle_count + 1))] = 0.0
    while (is_shorter := distance_ms[head] + cost_ms < distance_ms[tail]).any():
        np.minimum.at(distance_ms, tail[is_shorter], (distance_ms[head] + cost_ms)[is_shorter])
    neighbours = topology.arc_head[topology.find_outgoing_arcs(site)]
    is_local = np.zeros(topology.site_count, bool)
    is_local[neighbours] = is_local[site] = True
    arcs = np.flatnonzero(is_local[tail] & (distance_ms[head] < distance_ms[tail]))
    arcs = arcs[np.lexsort((distance_ms[head[arcs]] + cost_ms[arcs], tail[arcs]))]
    uplinks = arcs[np.arange(len(arcs)) - np.searchsorted(tail[arcs], tail[arcs]) < UPLINK_COUNT]
    tail, head = tail[uplinks], head[uplinks]
    ends = head[tail == site], tail[head == site], neighbours[~is_reachable[neighbours]]
    return frozenset(np.concatenate(ends).tolist())


def find_partial_failures(topology: Topology, down_links: Iterable[int]) -> set[int]:
    """Return the ``down_links`` whose bundle has other members, which their load can overload."""
    links = np.array([link for link in set(down_links) if 0 <= link < topology.link_count], int)
    bundle = topology.link_bundle[links]
    is_partial = np.bincount(bundle)[bundle] < np.bincount(topology.link_bundle)[bundle]
    return set(links[is_partial].tolist())
