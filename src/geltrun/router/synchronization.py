"""What a router learns from its neighbours: link state, sequences and the time. No I/O.

In an *LSDB synchronization*, a router sends a neighbour its link-state database, and the neighbour
responds with its own. One rule covers a restart, a pause and a partition: after any interruption of
an adjacency, the router does not rely on it until a synchronized neighbour has responded.

- A bundle that was wholly down is advertised as down until then. Flooding preserves order, so no
  router learns that it is up before learning of the failures behind it.
- A starting or resumed router is unsynchronized until then. At a start it also waits for its other
  neighbours, up to ``RESPONSE_TIMEOUT_S`` after any response: they may be down or starting.
- After a start or a step, its clock is unconfirmed until half of the responses agree with it.

Neighbours are also *witnesses*: each update carries the sequence of the sender's durable record,
and the highest one that the sender has heard from the receiver. A router holds each reply until a
witness has confirmed its sequence. ``router.recovery`` relies on that.
"""

import math
from collections.abc import Collection, Iterable
from dataclasses import replace
from itertools import islice

import numpy as np

from geltrun.model.link_state import LinkStateDatabase, select_own_links
from geltrun.model.messages import Advertisement, LinkAdvertisement, LinkStateUpdate
from geltrun.model.settings import ClusterSettings
from geltrun.model.topology import Topology
from geltrun.router.clock import ClockComparison
from geltrun.router.damping import FlapDamper
from geltrun.router.lease import RouterRecord

RESPONSE_TIMEOUT_S = 1.0
# The nearest live neighbours that are told of each write at once. The others hear of it with the
# next hello or advertisement.
WITNESS_COUNT = 2
# After this long without a confirmation, all neighbours are told.
CONFIRMATION_TIMEOUT_S = 0.25


class Synchronizer:
    """After each input, the adapter sends ``take_updates()`` and synchronizes with each of
    ``list_awaited_neighbours()``. Each new stream starts with the whole database.
    """

    def __init__(
        self,
        topology: Topology,
        site: int,
        settings: ClusterSettings,
        is_synchronized: bool,
    ) -> None:
        self.database = LinkStateDatabase(topology)
        self._witnessed_sequences: dict[int, int] = {}  # by neighbour, since this start
        self.is_synchronized = self.is_clock_confirmed = is_synchronized
        self.was_clock_doubted = False
        self.latest_clock_s = -math.inf  # of any synchronized neighbour
        self._timeout_at_s = math.inf
        self.down_links: frozenset[int] = frozenset()  # this router's own, as advertised
        self.bundles = _find_bundles(topology, site)
        self.record_sequence = RouterRecord.sequence  # to announce
        self.confirmed_sequence = 0  # the highest that any neighbour has heard from this router
        self._site = site
        self._settings = settings
        self._clocks = ClockComparison(settings.clock_error_s)
        self._damper = FlapDamper(settings.cycle_s)
        self._suppressed_links: frozenset[int] = frozenset()
        self._overdue_sequence = 0  # announced to all neighbours
        self._failed_links: frozenset[int] = frozenset()
        self._interrupted_neighbours: set[int] = set()
        self._pending_neighbours = set() if is_synchronized else set(self.bundles)
        self._has_synchronized_response = is_synchronized or not self.bundles
        self._unflooded: dict[object, Advertisement] = {}
        self._announced_sequences: dict[int, int] = {}  # by neighbour
        self._neighbours_to_confirm: set[int] = set()

    @property
    def has_live_neighbour(self) -> bool:
        return any(map(self._is_live, self.bundles))

    def is_witnessed(self, sequence: int) -> bool:
        return self.confirmed_sequence >= sequence or not self.bundles

    def announce_to_all(self) -> None:
        """Ask every neighbour to confirm the current sequence, since the nearest ones have not."""
        self._overdue_sequence = self.record_sequence

    def get_next_deadline(self) -> float:
        """Return when ``advance`` must next be called."""
        return min(self._timeout_at_s, self._damper.release_at_s)

    def set_topology(self, topology: Topology) -> None:
        """A new bundle is down until its neighbour has responded, as after an interruption."""
        self.database.set_topology(topology)
        previous, self.bundles = self.bundles, _find_bundles(topology, self._site)
        self._interrupted_neighbours &= self.bundles.keys()
        self._interrupted_neighbours |= self.bundles.keys() - previous.keys()
        self._pending_neighbours &= self.bundles.keys()
        self._neighbours_to_confirm &= self.bundles.keys()
        self.set_failed_links(select_own_links(topology, self._site, self._failed_links))

    def set_failed_links(self, links: Collection[int]) -> None:
        """Record which of this router's links have no signal or lead to a dead neighbour."""
        self._failed_links = frozenset(map(int, links))
        self._interrupted_neighbours |= {each for each in self.bundles if not self._is_live(each)}
        self._update_down_links()

    def desynchronize(self) -> None:
        """Wait for one response again, because this router itself did not run."""
        self.is_synchronized, self._has_synchronized_response = False, not self.bundles
        self._timeout_at_s = math.inf

    def interrupt_pending(self) -> None:
        """Use no bundle to a neighbour that has not responded since the start."""
        self._interrupted_neighbours |= self._pending_neighbours

    def doubt_clock(self) -> None:
        self.is_clock_confirmed, self.was_clock_doubted = not self.bundles, True
        self._clocks = ClockComparison(self._settings.clock_error_s)
        self._damper = FlapDamper(self._settings.cycle_s)
        self._pending_neighbours, self._timeout_at_s = set(self.bundles), math.inf

    def merge_advertisements(self, advertisements: Iterable[Advertisement]) -> None:
        for advertisement in self.database.merge_advertisements(advertisements):
            self._unflooded[advertisement.key] = advertisement

    def record_sequences(self, neighbour: int, update: LinkStateUpdate) -> None:
        if update.record_sequence > self._witnessed_sequences.get(neighbour, 0):
            self._witnessed_sequences[neighbour] = update.record_sequence
        self.confirmed_sequence = max(self.confirmed_sequence, update.witnessed_sequence)
        if update.is_synchronized and update.clock_s is not None:
            self.latest_clock_s = max(self.latest_clock_s, update.clock_s)
        if update.needs_confirmation and neighbour in self.bundles:
            self._neighbours_to_confirm.add(neighbour)

    def record_response(self, neighbour: int, response: LinkStateUpdate, now_s: float) -> None:
        self._pending_neighbours.discard(neighbour)
        self._clocks.record_response(neighbour, response.clock_s, now_s)
        if response.is_synchronized:
            self._has_synchronized_response = True
            if self._is_live(neighbour):
                self._interrupted_neighbours.discard(neighbour)
                self._update_down_links()
        if not (self.is_synchronized and self.is_clock_confirmed):
            self._timeout_at_s = min(self._timeout_at_s, now_s + RESPONSE_TIMEOUT_S)

    def advance(self, now_s: float) -> None:
        """Finish synchronizing if that is due. From then on, keep this router's entry current."""
        self._suppressed_links = self._damper.find_suppressed_links(self._failed_links, now_s)
        self._update_down_links()
        if not (self.is_synchronized and self.is_clock_confirmed):
            self._evaluate_responses(now_s)
        entry = self.database.get_link_advertisement(self._site)
        if not self.is_synchronized:
            # It still forwards transit traffic, so it reports failures, without using its clock.
            if not self.down_links.issubset(entry.down_links):
                down_links = tuple(sorted(self.down_links.union(entry.down_links)))
                entry = replace(entry, sequence=entry.sequence + 1, down_links=down_links)
                self.merge_advertisements([entry])
            return
        expected = self.build_own_entry(entry.sequence)
        if entry != expected:
            # With the clock in it, the sequence usually exceeds those of unreachable copies too.
            sequence = max(entry.sequence + 1, int(now_s * 1000))
            self.merge_advertisements([replace(expected, sequence=sequence)])

    def build_own_entry(self, sequence: int = 0) -> LinkAdvertisement:
        generation_ids = []
        if self.down_links and any(links <= self.down_links for links in self.bundles.values()):
            generation_ids = [each.generation_id for each in self.database.generations.values()]
        return LinkAdvertisement(
            self._site, sequence, tuple(sorted(self.down_links)), tuple(sorted(generation_ids))
        )

    def list_awaited_neighbours(self) -> list[int]:
        awaited = self._interrupted_neighbours | self._pending_neighbours
        if not (self.is_synchronized or self._has_synchronized_response):
            awaited = set(self.bundles)
        return sorted(filter(self._is_live, awaited))

    def take_updates(self) -> dict[int, list[Advertisement]]:
        """Return the advertisements to send, by neighbour. An empty list carries sequences."""
        flooded, self._unflooded = list(self._unflooded.values()), {}
        updates = dict.fromkeys(self.bundles if flooded else self._neighbours_to_confirm, flooded)
        self._neighbours_to_confirm = set()
        witness_count = None if self._overdue_sequence == self.record_sequence else WITNESS_COUNT
        for neighbour in islice(filter(self._is_live, self.bundles), witness_count):
            is_announced = self._announced_sequences.get(neighbour) == self.record_sequence
            if self.is_synchronized and not is_announced:
                self._announced_sequences[neighbour] = self.record_sequence
                updates[neighbour] = flooded
        return updates

    def build_update(
        self, neighbour: int, now_s: float, advertisements: Iterable[Advertisement] | None = None
    ) -> LinkStateUpdate:
        """Without ``advertisements``, the update holds the whole database."""
        if advertisements is None:
            advertisements = self.database.advertisements.values()
        return LinkStateUpdate(
            tuple(advertisements),
            self.record_sequence if self.is_synchronized else 0,
            self._witnessed_sequences.get(neighbour, 0),
            self.is_synchronized
            and self._announced_sequences.get(neighbour, 0) > self.confirmed_sequence,
            now_s,
        )

    def _evaluate_responses(self, now_s: float) -> None:
        is_timeout = now_s >= self._timeout_at_s
        if not self.is_clock_confirmed and self._clocks.is_outvoted:
            self.was_clock_doubted = True
            if is_timeout:
                self._pending_neighbours |= self._clocks.disagreeing_neighbours
                self._timeout_at_s = math.inf
        elif is_timeout or (self._has_synchronized_response and not self._pending_neighbours):
            self.is_synchronized = self.is_clock_confirmed = True
            self._timeout_at_s = math.inf

    def _is_live(self, neighbour: int) -> bool:
        return not self.bundles.get(neighbour, frozenset()) <= self._failed_links

    def _update_down_links(self) -> None:
        bundles = (self.bundles[neighbour] for neighbour in self._interrupted_neighbours)
        self.down_links = self._failed_links.union(self._suppressed_links, *bundles)


def _find_bundles(topology: Topology, site: int) -> dict[int, frozenset[int]]:
    """Return the links to each neighbour, nearest first."""
    arcs = sorted(topology.find_outgoing_arcs(site), key=topology.arc_latency_ms.__getitem__)
    return {
        int(topology.arc_head[arc]): frozenset(
            np.flatnonzero(topology.link_bundle == arc // 2).tolist()
        )
        for arc in arcs
    }
