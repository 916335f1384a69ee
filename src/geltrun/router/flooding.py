"""When a router sends advertisements to each neighbour, and when it merges them. No I/O.

Each neighbour has a *backlog*: the newest version of every advertisement that it is not known to
hold. An update carries the whole backlog, so flooding preserves causal order however the updates
are timed. Only the timing differs, as in RFC 9667:

- The *flooding tree* carries an advertisement at once. In a storm, advertisements travel up to its
  root, which sends them down in batches. Each batch then costs one message per router.
- Other neighbours get an update with their next hello, or after a *repair delay*. That covers a
  stopped router of the tree. The end with the higher index waits twice as long, and rarely sends.
  In a series the other end waits longer too, but never as long as that one.
- All neighbours get an isolated failure at once. So does the other end of a link that has healed.
- A copy of grants is the one exception to causal order: it is large, and only its requester reads
  it. So it stays in a backlog until that neighbour is one of the tree, and others overtake it.
- An echo has the short repair delay toward a neighbour outside the tree, whose heal may await it.
  A large group that returns first collects its echoes, and they then wait outside it for the heal.

An advertisement is forwarded before it is merged, since a merge costs a local repair, a log record
and a status push. During a storm both are batched (RFC 8405), and only the shorter delay adds up at
every hop. Its ``Priority`` decides when it is merged, together with all that have arrived.

See journal/flooding.md.
"""

import math
from collections.abc import Collection, Hashable, Iterable
from enum import IntEnum
from itertools import islice
from typing import NamedTuple

import numpy as np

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
ROOT_INTERVAL_COUNT = 4  # of those, between the root's batches
MAX_MERGE_INTERVAL_S = 0.2
REPAIR_DELAY_S = 0.2
SERIES_REPAIR_FACTOR = 1.5  # of a repair that follows another; below the other end's factor of 2
DEFERRED_REPAIR_DELAY_S = 4.0  # usually a hello comes first; also the longest wait for a merge
QUIET_TIME_S = 0.1
MAX_DEFERRAL_S = 0.6
MAX_HEAL_WAIT_S = 1.5  # after those, while links are up at only one end
MIN_PENDING_END_COUNT = 4
# Those times are multiplied by this power of the overload ratio (see ``overload``). They must grow
# faster than the delay of the router's timers, or they batch nothing.
OVERLOAD_EXPONENT = 1.5
BACKOFF_DOUBLING_COUNT = 2
MIN_GROUP_ROUTER_COUNT = 16  # A flood of the echoes of fewer routers costs little.
HOP_COST_MS = 10.0  # it keeps the flooding tree shallow


class Priority(IntEnum):
    NONE = 0
    # It changes nothing for the reachable routers, so it waits for another one or for a hello.
    LATENT = 1
    # No safety argument bounds its delay: a heal, an echo or a copy of grants. It has the long
    # repair delay, and is merged once no other has arrived for QUIET_TIME_S, up to MAX_DEFERRAL_S.
    # The heal of the last down link does not wait, and those of a large cut wait for each other.
    DEFERRED = 2
    NORMAL = 3  # it waits only during a storm
    FAILURE = 4  # likewise
    # The failure or heal of part of a bundle, or an operator's command, must take effect within a
    # second. It is merged and sent to all neighbours at once.
    URGENT = 5


class TreeNeighbours(NamedTuple):
    parent: int | None  # None at the root
    children: frozenset[int]


class Backoff:
    """The interval doubles with each event, and starts over after a gap of the maximum."""

    def __init__(self, max_interval_s: float) -> None:
        self._max_interval_s = max_interval_s
        self.interval_s = 0.0
        self.ready_at_s = -math.inf

    def limit_wait(self, now_s: float) -> None:
        """Bound the wait after a backward step of the clock."""
        self.ready_at_s = min(self.ready_at_s, now_s + self.interval_s)

    def restart_wait(self, now_s: float) -> None:
        self.ready_at_s = now_s + self.interval_s

    def is_ready(self, now_s: float) -> bool:
        self.limit_wait(now_s)
        return now_s >= self.ready_at_s

    def record_event(self, now_s: float, factor: float = 1.0) -> None:
        max_interval_s = factor * self._max_interval_s
        if now_s >= self.ready_at_s + max_interval_s:
            self.interval_s = math.ldexp(max_interval_s, -BACKOFF_DOUBLING_COUNT)
        else:
            self.interval_s = min(2 * self.interval_s, max_interval_s)
        self.restart_wait(now_s)


class Flooder:
    def __init__(self, router: int, database: LinkStateDatabase) -> None:
        self.overload_ratio = 1.0  # set by the adapter
        # A starting router first awaits their databases, which have most of what it would send.
        self.unheard_neighbours: set[int] = set()
        self.awaits_advertisements = False  # for a heal; each is then merged promptly
        self.collects_echoes = False  # of its group; the other ends of the cut need all or none
        self.has_partial_heal = False  # among those merged; the caller resets it
        self._router = router
        self._database = database
        self._backlogs: dict[int, dict[Hashable, Advertisement]] = {}  # by neighbour, then by key
        self._copy_keys: dict[Hashable, None] = {}  # of the copies of grants that it has queued
        self._unmerged: dict[Hashable, Advertisement] = {}  # by key; they are in the backlogs
        self._batch: dict[Hashable, Advertisement] = {}  # the last one that was taken of those
        self._merge_backoff = Backoff(MAX_MERGE_INTERVAL_S)
        self._parent_backoff = Backoff(MAX_SEND_INTERVAL_S)
        self._children_backoff = Backoff(ROOT_INTERVAL_COUNT * MAX_SEND_INTERVAL_S)
        self._parent_priority, self._are_children_due = Priority.NONE, False  # once those are ready
        self._has_echo = False  # of a reachable or revoked router, since ``take_receivers``
        self._informants: set[int] = set()  # the senders of news since ``take_receivers``
        self._merge_priority = self._send_priority = Priority.NONE  # the highest that awaits it
        self._quiet_at_s = self._deferred_until_s = math.inf
        self._heal_end_s = math.inf  # of the wait for the other ends of a batch's heals
        self._send_at_s: dict[int, float] = {}  # by neighbour, apart from the tree
        # By neighbour: the time of each short repair since its last update, with the keys then due.
        self._repairs: dict[int, list[tuple[float, set[Hashable]]]] = {}
        self._repaired_at_s: dict[int, float] = {}  # by neighbour: the last repair
        self._failure_at_s = self._sent_at_s = -math.inf
        self._tree: tuple[frozenset[int], TreeNeighbours] | None = None  # with its down links

    def set_neighbours(self, neighbours: Iterable[int]) -> None:
        self._backlogs = {neighbour: self._backlogs.get(neighbour, {}) for neighbour in neighbours}
        self._tree = None

    def reset_backlog(self, neighbour: int) -> None:
        """Call this when a stream starts: ``neighbour`` may have lost updates, or restarted."""
        unmerged = filter(self._database.is_newer, self._unmerged.values())
        self._backlogs[neighbour] = self._database.advertisements | {e.key: e for e in unmerged}

    def take_backlog(self, neighbour: int, is_synchronization: bool = False) -> list[Advertisement]:
        """The caller must send all that it returns, before any later one."""
        backlog = self._backlogs.get(neighbour, {})
        if is_synchronization:
            backlog |= {entry.key: entry for entry in self._list_repeated_advertisements()}
        self._cancel_repair(neighbour)
        if not self._has_backlog(neighbour):
            return []
        keys = [key for key in self._copy_keys if key in backlog]
        is_withheld = keys and not self._is_in_tree(neighbour)
        self._backlogs[neighbour] = {key: backlog.pop(key) for key in keys} if is_withheld else {}
        return list(backlog.values())

    def receive_advertisements(
        self, sender: int, advertisements: Iterable[Advertisement], now_s: float
    ) -> None:
        backlog, known = self._backlogs.get(sender, {}), self._database.advertisements
        unmerged, is_newer, priority = self._unmerged, self._database.is_newer, Priority.NONE
        news: dict[Hashable, Advertisement] = {}
        for advertisement in advertisements:
            pending = unmerged.get(key := advertisement.key)
            if advertisement is pending or advertisement is known.get(key):
                is_held = backlog.get(key) is advertisement
            elif (not pending or is_later_version(advertisement, pending)) and is_newer(
                advertisement
            ):
                priority = self._raise_priority(priority, advertisement)
                unmerged[key] = news[key] = advertisement
                is_held = key in backlog
            else:
                # Equal generations can differ in their routers.
                queued = backlog.get(key)
                is_held = queued == advertisement and not is_later_version(queued, advertisement)
            if is_held:
                del backlog[key]
        if news:
            for other_backlog in self._backlogs.values():
                if other_backlog is not backlog:
                    other_backlog.update(news)
            self._informants.add(sender)
            self._send_priority = max(self._send_priority, priority)
            self._schedule_merge(priority, now_s)
        if not self._has_backlog(sender):
            self._cancel_repair(sender)
        elif sender in self._repairs:
            self._postpone_repair(sender, now_s)
        if sender in self.unheard_neighbours:
            self.unheard_neighbours.remove(sender)
            self._send_at_s[sender] = -math.inf

    def get_next_deadline(self) -> float:
        return min(self.get_merge_deadline(), self.get_send_deadline())

    def get_merge_deadline(self) -> float:
        is_awaited = self.awaits_advertisements and self._merge_priority is not Priority.NONE
        if self._merge_priority <= Priority.DEFERRED and not is_awaited:
            return min(self._quiet_at_s, self._deferred_until_s)
        is_urgent = self._merge_priority is Priority.URGENT
        return -math.inf if is_urgent else self._merge_backoff.ready_at_s

    def take_batch(self, now_s: float, is_forced: bool = False) -> list[Advertisement]:
        """Return the advertisements to merge now, if any."""
        if self._merge_priority is Priority.NONE:
            return []
        # The clock may have stepped back.
        self._merge_backoff.limit_wait(now_s)
        max_wait_s = self._get_factor() * DEFERRED_REPAIR_DELAY_S
        self._deferred_until_s = min(self._deferred_until_s, now_s + max_wait_s)
        if self._quiet_at_s < math.inf:
            self._quiet_at_s = min(self._quiet_at_s, now_s + self._get_factor() * QUIET_TIME_S)
        if now_s < self.get_merge_deadline() and not is_forced:
            return []
        if not is_forced and self._awaits_other_ends(now_s):
            self._quiet_at_s, self._deferred_until_s = math.inf, self._heal_end_s
            return []
        self._merge_backoff.record_event(now_s, self._get_factor())
        self._batch, self._unmerged, self._merge_priority = self._unmerged, {}, Priority.NONE
        self._quiet_at_s = self._deferred_until_s = self._heal_end_s = math.inf
        return list(self._batch.values())

    def record_merge_end(self, now_s: float) -> None:
        """The interval counts from here, so a router that waits for a CPU merges less often."""
        self._merge_backoff.restart_wait(now_s)

    def merge_advertisements(self, advertisements: Iterable[Advertisement]) -> None:
        """Merge them into the database, and flood those that did not come from ``take_batch``."""
        advertisements, database = list(advertisements), self._database
        for advertisement in advertisements:
            is_flooded = advertisement is self._batch.get(advertisement.key)
            if not is_flooded and database.is_newer(advertisement):
                priority = self._queue_advertisement(advertisement)
                if (
                    isinstance(advertisement, LinkAdvertisement)
                    and advertisement.key == self._router
                ):
                    self._schedule_own_links(advertisement, priority)
            if self._starts_partial_heal(advertisement) and database.is_newer(advertisement):
                self.has_partial_heal = True
        self._batch = {}
        down_links = self._database.link_state.down_links
        self._database.merge_advertisements(advertisements)
        if down_links is not self._database.link_state.down_links:
            # The tree may have changed, and a latent advertisement may now matter.
            self._send_priority = max(self._send_priority, Priority.DEFERRED)
            if self._merge_priority is Priority.LATENT:
                self._merge_priority = Priority.NORMAL

    def repeat_advertisements(self, advertisements: Collection[Advertisement]) -> None:
        """Send them to all neighbours at once, since earlier updates have omitted them."""
        for backlog in self._backlogs.values():
            backlog |= {each.key: each for each in advertisements}
        self._send_priority = Priority.URGENT

    def discard_advertisement(self, key: Hashable) -> None:
        for advertisements in self._unmerged, *self._backlogs.values():
            advertisements.pop(key, None)

    def get_send_deadline(self) -> float:
        if self._send_priority:
            return -math.inf
        return min(
            self._get_parent_deadline(),
            self._children_backoff.ready_at_s if self._are_children_due else math.inf,
            *self._send_at_s.values(),
        )

    def take_receivers(self, now_s: float) -> Collection[int]:
        """Return the neighbours that are due an update."""
        has_stepped_back, self._sent_at_s = now_s < self._sent_at_s, now_s
        if has_stepped_back:
            self._send_at_s, self._repairs = dict.fromkeys(self._send_at_s, now_s), {}
        elif now_s < self.get_send_deadline():
            return ()
        priority, self._send_priority = self._send_priority, Priority.NONE
        has_echo, self._has_echo = self._has_echo, False
        is_quiet = abs(now_s - self._failure_at_s) > 2 * self._get_factor() * REPAIR_DELAY_S
        if priority >= Priority.FAILURE:
            self._failure_at_s = now_s
        if priority is Priority.URGENT or (priority is Priority.FAILURE and is_quiet):
            self._send_at_s, self._repairs = {}, {}
            self._parent_priority, self._are_children_due = Priority.NONE, False
            self._informants.clear()
            if priority is Priority.URGENT:
                return list(self._backlogs)  # An empty update still answers a probe.
            return self._select_receivers(self._backlogs)
        receivers = self._take_tree_receivers(priority, now_s)
        due = [neighbour for neighbour, at_s in self._send_at_s.items() if at_s <= now_s]
        self._repaired_at_s |= dict.fromkeys(due, now_s)
        receivers.update(due)
        for neighbour in receivers:
            self._cancel_repair(neighbour)
        if priority:
            for neighbour in self._select_receivers(self._backlogs.keys() - receivers):
                is_deferred = priority <= Priority.DEFERRED
                if (has_echo or self.collects_echoes) and not self._reaches(neighbour):
                    is_deferred = self.collects_echoes
                self._schedule_repair(neighbour, is_deferred, now_s)
        return self._select_receivers(receivers)

    def _schedule_repair(self, neighbour: int, is_deferred: bool, now_s: float) -> None:
        delay_s = self._get_factor() * (DEFERRED_REPAIR_DELAY_S if is_deferred else REPAIR_DELAY_S)
        if neighbour < self._router:
            delay_s *= 2
        elif not is_deferred and now_s < self._repaired_at_s.get(neighbour, -math.inf) + delay_s:
            delay_s *= SERIES_REPAIR_FACTOR
        at_s = now_s + delay_s
        self._send_at_s[neighbour] = min(self._send_at_s.get(neighbour, at_s), at_s)
        if not is_deferred:
            keys = self._backlogs[neighbour].keys() - self._copy_keys.keys()
            self._repairs.setdefault(neighbour, []).append((at_s, keys))

    def _postpone_repair(self, neighbour: int, now_s: float) -> None:
        """Its update may have had all that was due first. Each remaining key keeps its time."""
        repairs, keys = self._repairs[neighbour], self._backlogs[neighbour].keys()
        is_next = self._send_at_s.get(neighbour) == min(at_s for at_s, _ in repairs)
        repairs[:] = [each for each in repairs if not keys.isdisjoint(each[1])]
        if is_next:
            deferred_at_s = now_s + self._get_factor() * DEFERRED_REPAIR_DELAY_S
            self._send_at_s[neighbour] = min((at_s for at_s, _ in repairs), default=deferred_at_s)
        if not repairs:
            del self._repairs[neighbour]

    def _cancel_repair(self, neighbour: int) -> None:
        self._send_at_s.pop(neighbour, None)
        self._repairs.pop(neighbour, None)

    def _take_tree_receivers(self, priority: Priority, now_s: float) -> set[int]:
        informants, self._informants = self._informants, set()
        receivers: set[int] = set()
        if priority > Priority.LATENT:
            self._parent_priority = max(self._parent_priority, priority)
            self._are_children_due = True
        elif not (self._parent_priority or self._are_children_due):
            return receivers
        (parent, children), factor = self._find_tree_neighbours(), self._get_factor()
        self._parent_backoff.limit_wait(now_s)
        if parent is None or not self._backlogs.get(parent):
            self._parent_priority = Priority.NONE
        elif now_s >= self._get_parent_deadline():
            self._parent_backoff.record_event(now_s, factor)
            self._parent_priority = Priority.NONE
            receivers.add(parent)
        is_ready = self._children_backoff.is_ready(now_s) or parent in informants
        if self._are_children_due and is_ready:
            # Below the root, the parent's next batch should come before the timer.
            self._children_backoff.record_event(now_s, factor * (1 if parent is None else 2))
            self._are_children_due = False
            receivers |= children
        return receivers

    def _get_parent_deadline(self) -> float:
        """Deferred advertisements come in long series, so they wait twice as long."""
        if not self._parent_priority:
            return math.inf
        backoff, is_deferred = self._parent_backoff, self._parent_priority is Priority.DEFERRED
        return backoff.ready_at_s + backoff.interval_s * is_deferred

    def _schedule_own_links(self, advertisement: LinkAdvertisement, priority: Priority) -> None:
        topology, previous = self._database.topology, self._get_link_advertisement(self._router)
        if priority is Priority.FAILURE or advertisement.healing_links != previous.healing_links:
            self._send_priority = Priority.URGENT
        links = set(advertisement.down_links).symmetric_difference(previous.down_links)
        for link in select_own_links(topology, self._router, links):
            self._send_at_s[_get_other_end(topology, link, self._router)] = -math.inf

    def _schedule_merge(self, priority: Priority, now_s: float) -> None:
        self._merge_priority = max(self._merge_priority, priority)
        if Priority.DEFERRED in (priority, self._merge_priority) and self._ends_all_failures():
            # No further heal can follow. Each needs a merged failure, so the backoff limits these.
            self._merge_priority = Priority.URGENT
        factor, is_latent = self._get_factor(), priority is Priority.LATENT
        delay_s = DEFERRED_REPAIR_DELAY_S if is_latent else MAX_DEFERRAL_S
        self._deferred_until_s = min(self._deferred_until_s, now_s + factor * delay_s)
        if not is_latent:
            self._quiet_at_s = now_s + factor * QUIET_TIME_S

    def _awaits_other_ends(self, now_s: float) -> bool:
        """Return whether several routers have yet to follow the other ends of their links up.

        Each of them is about to change link state again, as at the heal of a large cut.
        """
        if self._merge_priority is not Priority.DEFERRED or self.awaits_advertisements:
            return False
        get_previous = self._database.get_link_advertisement
        if all(
            entry.down_links == get_previous(entry.origin).down_links
            for entry in self._unmerged.values()
            if isinstance(entry, LinkAdvertisement)
        ):
            return False  # Such a batch causes no refit, and the search below is long.
        self._heal_end_s = min(self._heal_end_s, now_s + self._get_factor() * MAX_HEAL_WAIT_S)
        entries = map(self._get_link_advertisement, self._database.list_reporting_origins())
        pending = islice(filter(self._precedes_heal, entries), MIN_PENDING_END_COUNT - 1, None)
        return now_s < self._heal_end_s and any(pending)

    def _precedes_heal(self, entry: LinkAdvertisement) -> bool:
        """Sequences follow the clock, so the last advertisement of a dead router is earlier."""
        topology = self._database.topology
        for link in select_own_links(topology, entry.origin, entry.down_links):
            other = self._get_link_advertisement(_get_other_end(topology, link, entry.origin))
            if other.sequence > entry.sequence and link not in other.down_links:
                return True
        return False

    def _ends_all_failures(self) -> bool:
        """Return whether links are down, and all are up once the next batch is merged."""
        origins = self._database.list_reporting_origins()
        entries = map(self._get_link_advertisement, origins)
        return bool(origins) and not any(entry.down_links for entry in entries)

    def _select_receivers(self, neighbours: Iterable[int]) -> list[int]:
        return [n for n in neighbours if self._has_backlog(n) and n not in self.unheard_neighbours]

    def _has_backlog(self, neighbour: int) -> bool:
        if not (backlog := self._backlogs.get(neighbour)):
            return False
        return not backlog.keys() <= self._copy_keys.keys() or self._is_in_tree(neighbour)

    def _is_in_tree(self, neighbour: int) -> bool:
        parent, children = self._find_tree_neighbours()
        return neighbour == parent or neighbour in children

    def _queue_advertisement(self, advertisement: Advertisement) -> Priority:
        """The database must not have ``advertisement`` yet."""
        key = advertisement.key
        if is_later_version(advertisement, self._unmerged.get(key)):
            for backlog in self._backlogs.values():
                backlog[key] = advertisement
        priority = self._raise_priority(Priority.NONE, advertisement)
        self._send_priority = max(self._send_priority, priority)
        return priority

    def _raise_priority(self, priority: Priority, advertisement: Advertisement) -> Priority:
        """Return the maximum of both priorities. Most of a batch needs only the first checks."""
        kind = advertisement.kind if isinstance(advertisement, ShareRecord) else None
        if kind == RecordKind.COPY:
            self._copy_keys[advertisement.key] = None
        if priority is Priority.URGENT or isinstance(advertisement, IntentRecord):
            return Priority.URGENT
        if isinstance(advertisement, LinkAdvertisement):
            if self._starts_partial_heal(advertisement):
                return Priority.URGENT
            database, links = self._database, advertisement.down_links
            if not (down_links := database.link_state.down_links).issuperset(links):
                if find_partial_failures(database.topology, links) - down_links:
                    return Priority.URGENT
                if priority is Priority.FAILURE or self._reaches(advertisement.origin):
                    return Priority.FAILURE
        if priority >= Priority.NORMAL:
            return priority
        if isinstance(advertisement, LinkAdvertisement):
            return self._raise_link_priority(priority, advertisement)
        if not isinstance(advertisement, GrantReset | ShareRecord):
            return Priority.NORMAL
        if kind == RecordKind.CUTS or (
            kind == RecordKind.ECHO and not self._is_behind_large_cut(advertisement.origin)
        ):
            return Priority.NORMAL  # A heal can await the echo, also of an unreachable router.
        if not self._reaches(advertisement.origin):
            return max(priority, Priority.LATENT)
        is_bounded = kind not in (RecordKind.REQUEST, RecordKind.COPY)
        return Priority.NORMAL if is_bounded else Priority.DEFERRED

    def _raise_link_priority(self, priority: Priority, entry: LinkAdvertisement) -> Priority:
        """``priority`` is below ``NORMAL``, and ``entry`` reports no failure that matters."""
        origin, topology = entry.origin, self._database.topology
        is_reachable, previous = self._reaches(origin), self._get_link_advertisement(origin)
        if priority is Priority.DEFERRED and self._has_echo and not is_reachable:
            return priority
        is_echo = not set(previous.generation_ids).issuperset(entry.generation_ids)
        # A heal awaits the echo of a revoked or claimed router, and keeps it unreachable.
        is_awaited = is_echo and (self._is_revoked(origin) or bool(self._database.claims))
        is_awaited = is_awaited and not self._is_behind_large_cut(origin)
        if is_reachable and (
            is_awaited  # The heal may be beyond the tree.
            or entry.unverified_links != previous.unverified_links
            or not set(entry.down_links).issubset(previous.down_links)
        ):
            return Priority.NORMAL
        if is_awaited or (is_echo and is_reachable):
            self._has_echo = True
            return Priority.DEFERRED
        if priority is Priority.DEFERRED:
            return priority
        healed_links = set(previous.down_links).difference(entry.down_links)
        for link in select_own_links(topology, origin, healed_links):
            other_end = _get_other_end(topology, link, origin)
            is_up = link not in self._get_link_advertisement(other_end).down_links
            if other_end == self._router or (is_up and (is_reachable or self._reaches(other_end))):
                return Priority.DEFERRED
            if not is_reachable and self._reaches(other_end) and self._is_in_minority():
                return Priority.DEFERRED  # See ``heal_barrier``.
        return Priority.LATENT

    def _is_behind_large_cut(self, router: int) -> bool:
        """Its group passes its echoes to the ends that await them, so the rest need not."""
        if self._reaches(router) or self._is_in_minority():
            return False
        is_reachable = self._database.find_reachable_routers(self._router)
        return bool(np.count_nonzero(~is_reachable) >= MIN_GROUP_ROUTER_COUNT)

    def _is_in_minority(self) -> bool:
        is_reachable = self._database.find_reachable_routers(self._router)
        return bool(2 * np.count_nonzero(is_reachable) <= len(is_reachable))

    def _is_revoked(self, router: int) -> bool:
        return router in self._database.revoked_routers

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
        return math.pow(self.overload_ratio, OVERLOAD_EXPONENT)

    def _reaches(self, router: int) -> bool:
        is_reachable = self._database.find_reachable_routers(self._router)
        return router < len(is_reachable) and bool(is_reachable[router])

    def _find_tree_neighbours(self) -> TreeNeighbours:
        down_links = self._database.link_state.down_links
        if not (self._tree and self._tree[0] is down_links):
            self._tree = down_links, find_tree_neighbours(self._database, self._router)
        return self._tree[1]


def find_tree_neighbours(database: LinkStateDatabase, router: int) -> TreeNeighbours:
    """The tree has the shortest paths to the reachable router with the most bundles."""
    topology = database.topology
    arcs = topology.find_connecting_arcs(database.link_state.down_links).nonzero()[0]
    bundle_count = np.bincount(topology.arc_tail, minlength=topology.router_count)
    tail, head = (e.take(arcs).astype(np.intp) for e in (topology.arc_tail, topology.arc_head))
    cost_ms = topology.arc_latency_ms.take(arcs) + HOP_COST_MS
    distance_ms = np.full(topology.router_count, np.inf)  # to the root, by Bellman-Ford
    distance_ms[np.argmax(database.find_reachable_routers(router) * (bundle_count + 1))] = 0.0
    is_closer = distance_ms == 0.0  # than in the previous round
    while len(arcs := is_closer.take(head).nonzero()[0]):
        previous_ms, path_ms = distance_ms.copy(), distance_ms.take(head.take(arcs))
        np.minimum.at(distance_ms, tail.take(arcs), path_ms + cost_ms.take(arcs))
        is_closer = distance_ms < previous_ms
    path_ms = distance_ms.take(head) + cost_ms
    arcs = ((path_ms == distance_ms.take(tail)) & np.isfinite(path_ms)).nonzero()[0]
    parent = np.full(topology.router_count, -1)
    np.maximum.at(parent, tail.take(arcs), head.take(arcs))
    children = frozenset(np.flatnonzero(parent == router).tolist())
    return TreeNeighbours(int(parent[router]) if parent[router] >= 0 else None, children)


def _get_other_end(topology: Topology, link: int, router: int) -> int:
    return int(topology.link_source.item(link) + topology.link_target.item(link) - router)
