"""What a router learns from its neighbours: link state and the time. No I/O.

In an *LSDB synchronization*, a router sends a neighbour its link-state database, and the neighbour
responds with its own. One rule covers a restart, a pause and a partition: after any interruption of
an adjacency, the router does not rely on it until a synchronized neighbour has responded.

- A bundle that was wholly down is advertised as down until then. Flooding preserves order, so no
  router learns that it is up before learning of the failures behind it.
- A starting or resumed router is unsynchronized until then. At a start it also waits for its other
  neighbours, up to ``RESPONSE_TIMEOUT_S`` after any response: they may be down or starting.

The states::

    STARTING --the responses agree with the clock--> SYNCHRONIZED <--a response-- RESUMING
    SYNCHRONIZED --a pause of the process--> RESUMING
    SYNCHRONIZED, RESUMING --a correction of the clock--> STARTING
"""

import math
from collections.abc import Collection, Iterable
from dataclasses import replace
from enum import Enum, auto
from itertools import filterfalse

import numpy as np

from geltrun.model.clock import MAX_DRIFT_S, MAX_WALL_OFFSET_S, PeerClocks
from geltrun.model.link_state import LinkStateDatabase, select_own_links
from geltrun.model.messages import Advertisement, LinkAdvertisement, LinkStateUpdate
from geltrun.model.settings import ClusterSettings
from geltrun.model.topology import Topology
from geltrun.router.damping import FlapDamper
from geltrun.router.witnesses import Witnesses

RESPONSE_TIMEOUT_S = 1.0
# An update with an implausible clock may only be late, so it prompts a synchronization this rarely.
CLOCK_CHECK_INTERVAL_S = 30.0


class SynchronizationState(Enum):
    STARTING = auto()  # the clock is unconfirmed
    RESUMING = auto()
    SYNCHRONIZED = auto()


class Synchronizer:
    """After each input, the adapter sends ``take_updates()`` and synchronizes with each of
    ``list_awaited_neighbours()``. Each new stream starts with the whole database.
    """

    def __init__(
        self, topology: Topology, site: int, settings: ClusterSettings, is_first_start: bool
    ) -> None:
        self.state = SynchronizationState.SYNCHRONIZED
        self.database = LinkStateDatabase(topology)
        self.bundles = _find_bundles(topology, site)
        self.clocks = PeerClocks(settings.clock_error_s, len(self.bundles))
        self.correction_s = 0.0  # to apply to the clock; then call ``record_correction``
        self.witnesses = Witnesses()
        self.down_links: frozenset[int] = frozenset()  # this router's own, as advertised
        self.suppressed_links: frozenset[int] = frozenset()  # those of them that flap
        self.up_neighbours = list(self.bundles)  # those with a link that is advertised as up
        self._site = site
        self._damper = FlapDamper(settings.cycle_s)
        self._failed_links: frozenset[int] = frozenset()
        self._timeout_at_s = math.inf
        self._has_synchronized_response = True
        self._pending_neighbours: set[int] = set()  # have yet to respond
        self._interrupted_neighbours: set[int] = set()  # have yet to respond while synchronized
        self._wall_offset_s = self._tried_offset_s = 0.0  # of the wall clock from the node clock
        self._awaits_clock_quorum = False  # the router has started without one
        self._clock_checks: dict[tuple[int, bool], float] = {}  # when the next one may start
        self._unflooded: dict[object, Advertisement] = {}
        if not is_first_start:
            self._desynchronize(SynchronizationState.STARTING)

    @property
    def is_synchronized(self) -> bool:
        return self.state is SynchronizationState.SYNCHRONIZED

    @property
    def is_starting(self) -> bool:
        return self.state is SynchronizationState.STARTING

    @property
    def blocked_links(self) -> frozenset[int]:
        """Those that carry no traffic. A starting router cannot know which bundles were down."""
        neighbours = self._pending_neighbours if self.is_starting else ()
        return self.down_links.union(*(self.bundles[each] for each in neighbours))

    def get_next_deadline(self) -> float:
        """Return when ``advance`` must next be called."""
        return min(self._timeout_at_s, self._damper.release_at_s)

    def set_topology(self, topology: Topology) -> None:
        """A new bundle is down until its neighbour has responded, as after an interruption."""
        self.database.set_topology(topology)
        previous, self.bundles = self.bundles, _find_bundles(topology, self._site)
        self.clocks.peer_count = len(self.bundles)
        self._interrupted_neighbours &= self.bundles.keys()
        self._interrupted_neighbours |= self.bundles.keys() - previous.keys()
        self._pending_neighbours &= self.bundles.keys()
        self.set_failed_links(select_own_links(topology, self._site, self._failed_links))

    def set_failed_links(self, links: Collection[int]) -> None:
        """Record which of this router's links have no signal or lead to a dead neighbour."""
        self._failed_links = frozenset(map(int, links))
        for neighbour in self.bundles:
            if not self._is_live(neighbour):
                self._interrupted_neighbours.add(neighbour)
                self.clocks.discard_peer(neighbour)

    def record_pause(self) -> None:
        self._desynchronize(self.state if self.is_starting else SynchronizationState.RESUMING)

    def compare_wall_clock(self, wall_offset_s: float) -> None:
        """Follow a wall clock that has stepped if the neighbours support it, or agree on no time.

        That happens after a hypervisor has stopped the machine together with its boot clock.
        """
        previous_s, self._wall_offset_s = self._wall_offset_s, wall_offset_s
        if abs(wall_offset_s) <= MAX_WALL_OFFSET_S:
            return
        if abs(wall_offset_s - previous_s) > MAX_WALL_OFFSET_S and not self.is_starting:
            self.clocks.discard_samples()
            self._pending_neighbours = set(self.bundles)
        # The neighbours may correct the clock back, so each setting of the wall clock has one try.
        if self.correction_s or abs(wall_offset_s - self._tried_offset_s) <= MAX_WALL_OFFSET_S:
            return
        is_disputed = self.is_starting and self.clocks.is_disputed
        if is_disputed or self.clocks.supports_step(wall_offset_s):
            self.correction_s = self._tried_offset_s = wall_offset_s

    def record_correction(self) -> None:
        """The clock has stepped by ``correction_s``."""
        step_s, self.correction_s = self.correction_s, 0.0
        self.clocks.record_correction(step_s)
        self._timeout_at_s += step_s
        self._wall_offset_s -= step_s
        self._tried_offset_s -= step_s
        if abs(step_s) > self.clocks.tolerance_s or not self.is_starting:
            self._damper, self._clock_checks = FlapDamper(self._damper.cycle_s), {}
            self._desynchronize(SynchronizationState.STARTING)

    def merge_advertisements(self, advertisements: Iterable[Advertisement]) -> None:
        for advertisement in self.database.merge_advertisements(advertisements):
            self._unflooded[advertisement.key] = advertisement

    def record_update(self, neighbour: int, update: LinkStateUpdate, now_s: float) -> None:
        """Take the sequences and the clock of an update that is no response."""
        self.witnesses.record_update(neighbour, update)
        if self.is_starting or neighbour in self._pending_neighbours or not update.is_synchronized:
            return  # An update that precedes an awaited response may date from before a stop.
        key = neighbour, update.is_clock_provisional
        is_plausible = not self._awaits_clock_quorum and self._record_clock(
            neighbour, update, math.inf, now_s
        )
        if not is_plausible and now_s >= self._clock_checks.get(key, now_s):
            self._clock_checks[key] = now_s + CLOCK_CHECK_INTERVAL_S
            self._pending_neighbours.add(neighbour)

    def record_response(
        self, neighbour: int, response: LinkStateUpdate, round_trip_s: float, now_s: float
    ) -> None:
        self.witnesses.record_update(neighbour, response)
        has_agreed = self.clocks.agrees_with(neighbour)
        if not self._record_clock(neighbour, response, round_trip_s, now_s):
            return
        if has_agreed and not self.clocks.agrees_with(neighbour):
            self._pending_neighbours = set(self.bundles)  # They decide which clock is wrong.
        self._check_clock()
        self._pending_neighbours.discard(neighbour)
        if response.is_synchronized and self.clocks.agrees_with(neighbour):
            self._has_synchronized_response = True
            if self._is_live(neighbour):
                self._interrupted_neighbours.discard(neighbour)
        if not self.is_synchronized:
            is_complete = self._has_synchronized_response and not any(
                map(self._is_live, self._pending_neighbours)
            )
            delay_s = 0.0 if is_complete and not self.clocks.is_disputed else RESPONSE_TIMEOUT_S
            self._timeout_at_s = min(self._timeout_at_s, now_s + delay_s)

    def advance(self, now_s: float) -> None:
        """Finish synchronizing if that is due. From then on, keep this router's entry current."""
        was_starting = self.is_starting
        if now_s >= self._timeout_at_s:
            self._finish_synchronization()
        self.suppressed_links = self._damper.find_suppressed_links(self._failed_links, now_s)
        bundles = (self.bundles[neighbour] for neighbour in self._interrupted_neighbours)
        self.down_links = down_links = self._failed_links.union(self.suppressed_links, *bundles)
        self.up_neighbours = [each for each, links in self.bundles.items() if links - down_links]
        entry = self.database.get_link_advertisement(self._site)
        sequence, generation_ids = entry.sequence + 1, []
        if self.is_synchronized:
            # With the clock in it, the sequence usually exceeds those of unreachable copies too.
            sequence = max(sequence, int(now_s * 1000))
        elif down_links.issubset(entry.down_links):
            return
        else:  # It still forwards transit traffic, so it reports failures.
            down_links = down_links.union(entry.down_links)
        if len(self.up_neighbours) < len(self.bundles) and self.is_synchronized:
            generation_ids = [each.generation_id for each in self.database.generations.values()]
        expected = LinkAdvertisement(
            self._site, entry.sequence, tuple(sorted(down_links)), tuple(sorted(generation_ids))
        )
        if entry != expected or was_starting:
            self.merge_advertisements([replace(expected, sequence=sequence)])

    def list_awaited_neighbours(self) -> list[int]:
        awaited = self._interrupted_neighbours | self._pending_neighbours
        if not (self.is_synchronized or self._has_synchronized_response):
            awaited = set(self.bundles)
        return sorted(filter(self._is_live, awaited))

    def take_updates(self) -> dict[int, list[Advertisement]]:
        """Return the advertisements to send, by neighbour. An empty list carries sequences."""
        flooded, self._unflooded = list(self._unflooded.values()), {}
        receivers = self.witnesses.take_receivers(
            self.up_neighbours if self.is_synchronized else []
        )
        return dict.fromkeys(self.bundles if flooded else receivers & self.bundles.keys(), flooded)

    def build_update(
        self, neighbour: int, now_s: float, advertisements: Iterable[Advertisement] | None = None
    ) -> LinkStateUpdate:
        """Without ``advertisements``, the update holds the whole database."""
        if advertisements is None:
            advertisements = self.database.advertisements.values()
        return LinkStateUpdate(
            tuple(advertisements),
            self.witnesses.sequence if self.is_synchronized else 0,
            self.witnesses.heard_sequences.get(neighbour, 0),
            self.is_synchronized and self.witnesses.needs_confirmation(neighbour),
            now_s,
            self.is_starting or self._awaits_clock_quorum or self.clocks.is_provisional,
        )

    def _desynchronize(self, state: SynchronizationState) -> None:
        self.state, self._has_synchronized_response = state, False
        self._timeout_at_s = math.inf if self.bundles else -math.inf
        self._pending_neighbours = set(self.bundles if self.is_starting else ())

    def _finish_synchronization(self) -> None:
        if self.clocks.is_disputed:
            self._desynchronize(self.state)
            return
        if self.is_starting:
            # Even a tolerated error is corrected now, because no later step is permitted.
            self.correction_s = self.clocks.compute_correction(self.is_starting)
            if self.correction_s:
                return
            self._interrupted_neighbours |= self._pending_neighbours
            self._interrupted_neighbours.update(filterfalse(self.clocks.agrees_with, self.bundles))
            self._awaits_clock_quorum = not self.clocks.has_quorum
        self.state, self._timeout_at_s = SynchronizationState.SYNCHRONIZED, math.inf

    def _check_clock(self) -> None:
        """A router that has started without a quorum corrects a small error once it has one."""
        is_first_check = self._awaits_clock_quorum and self.clocks.has_quorum
        self._awaits_clock_quorum &= not is_first_check
        correction_s = self.clocks.compute_correction(self.is_starting or is_first_check)
        if abs(correction_s) > (MAX_DRIFT_S if is_first_check else self.clocks.tolerance_s):
            self.correction_s = correction_s

    def _record_clock(
        self, neighbour: int, update: LinkStateUpdate, round_trip_s: float, now_s: float
    ) -> bool:
        offset_s, is_provisional = update.clock_s - now_s, update.is_clock_provisional
        return self.clocks.record_response(neighbour, offset_s, round_trip_s, is_provisional)

    def _is_live(self, neighbour: int) -> bool:
        return not self.bundles.get(neighbour, frozenset()) <= self._failed_links


def _find_bundles(topology: Topology, site: int) -> dict[int, frozenset[int]]:
    """Return the links to each neighbour, nearest first."""
    arcs = sorted(topology.find_outgoing_arcs(site), key=topology.arc_latency_ms.__getitem__)
    return {
        int(topology.arc_head[arc]): frozenset(
            np.flatnonzero(topology.link_bundle == arc // 2).tolist()
        )
        for arc in arcs
    }
