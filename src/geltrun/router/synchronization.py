"""What a router learns from its neighbours: link state and the time. No I/O.

In an *LSDB synchronization*, a router completes a neighbour's link-state database, and the
neighbour responds likewise. One rule covers a restart, a pause and a partition: after an
interruption of an adjacency, the router relies on it only once a synchronized neighbour responds.

- A bundle that was wholly down is advertised as down until then. Flooding preserves order, so no
  router learns that it is up before learning of the failures behind it.
- A starting or resumed router is unsynchronized until then. At a start it also waits for its other
  neighbours, until none has responded for ``RESPONSE_TIMEOUT_S``: they may be down or starting.
  If neighbours start too, it waits longer while CPUs are scarce, since the others are as slow.
  For those that link state shows as down it waits no longer, and not at all if they are few.
- While neither end of a bundle knows the signal of its members, only the smallest is advertised as
  up. A load that fits that one fits whichever are live. A starting router blocks the bundle.
- A router that learns of skipped migration steps brings no further bundle up until its connected
  neighbours have flooded them. The routers behind that bundle may already use the new shares.
- A router whose links are all down, or that starts over, discards the generations of other slices,
  as a restart would. Their members may be gone, and responses restore those that others know.
  When its last link fails, it also discards its own slice's, unless it is a member.

The states of the router, and of each adjacency::

    STARTING --the responses agree with the clock--> SYNCHRONIZED <--a response-- RESUMING
    SYNCHRONIZED --a pause of the process--> RESUMING
    SYNCHRONIZED, RESUMING --a correction of the clock--> STARTING

    UP --a start, or a doubt about a clock--> PENDING --a response with the same time--> UP
    UP, PENDING --no live link, another time, the timeout of a start or of ``probes``--> DOWN
    UP, PENDING --each of the router's bundles is down at one end or both--> DOWN
    DOWN --a response with the same time from a synchronized neighbour--> UP
"""

import math
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable
from dataclasses import replace
from enum import Enum, auto

from geltrun.model.clock import ClockState, ClockVoting
from geltrun.model.link_state import LinkStateDatabase, select_own_links
from geltrun.model.messages import Advertisement, Generation, LinkAdvertisement, LinkStateUpdate
from geltrun.model.settings import ClusterSettings
from geltrun.model.topology import Topology
from geltrun.router.bundles import find_bundles, find_partial_failures, find_unverified_links
from geltrun.router.damping import FlapDamper
from geltrun.router.flooding import Flooder
from geltrun.router.heal_checks import HealChecks, list_uninformed_routers, select_echoes
from geltrun.router.heal_delay import HealDelay
from geltrun.router.joint_starts import JointStarts
from geltrun.router.probes import Probes
from geltrun.router.shares.hold_down import HoldDown
from geltrun.router.witnesses import Witnesses

RESPONSE_TIMEOUT_S = 1.0
MAX_START_WAIT_S = 4.0  # from the first response
MAX_START_SLOWDOWN = 10.0  # the largest factor of those two
TIME_RESOLUTION_S = 0.001  # above the slewing of the clock during a round trip

AdvertisementFilter = Callable[[Iterable[Advertisement]], Iterable[Advertisement]]


class SynchronizationState(Enum):
    STARTING = auto()
    RESUMING = auto()
    SYNCHRONIZED = auto()


class AdjacencyState(Enum):
    UP = auto()
    PENDING = auto()
    DOWN = auto()


class Synchronizer:
    """After each input, the adapter sends ``take_updates()`` and synchronizes with each of
    ``list_awaited_neighbours()``. Each new stream starts with the whole database.
    """

    def __init__(
        self, topology: Topology, router: int, settings: ClusterSettings, is_first_start: bool
    ) -> None:
        self.state = SynchronizationState.SYNCHRONIZED
        self.settle_at_s = -math.inf  # see ``router.intent``
        self.database = LinkStateDatabase(topology)
        self.bundles = find_bundles(topology, router)
        self.flooder = Flooder(router, self.database)
        self.flooder.set_neighbours(self.bundles)
        self.clocks = ClockVoting(settings.clock_error_s, topology, router, is_first_start)
        self.witnesses = Witnesses()
        self.filter_advertisements: AdvertisementFilter = tuple  # see ``device_gate``
        self.probes = Probes()
        self._heal_delay = HealDelay(router, self.database)
        self._heal_checks = HealChecks(router, self.database)
        self._joint_starts = JointStarts(router, self.database)
        self._hold_down = HoldDown(router, self.database, settings.share_mode)
        self._known_down_links: frozenset[int] = frozenset()  # anywhere
        self.down_links: frozenset[int] = frozenset()  # this router's own, as advertised
        self.up_neighbours = list(self.bundles)  # those with a link that is up, or about to be
        self.written_at_s = -math.inf  # a lower bound of the time of the router's last write
        self.slice_index: int | None = None  # whose generation the router may need to echo
        self.is_member = True  # of that generation
        self._router = router
        self._has_live_link = False  # up at both ends, at the last ``advance``
        self._discards_generations = False  # until the next response
        # By neighbour, then by slice: those ignored or discarded since its last response.
        self._missed_generations: dict[int, dict[int, Generation]] = defaultdict(dict)
        self.damper = FlapDamper(settings.cycle_s)
        self._failed_links: frozenset[int] = frozenset()
        self.is_signal_unknown = False
        self._is_neighbour_signal_unknown: dict[int, bool] = {}  # by its last response
        self._timeout_at_s = math.inf
        self._responded_at_s = self._extended_at_s = math.inf  # the first response, and the last
        self._cpu_slowdown = 1.0
        self._is_group_start = False  # a starting neighbour has responded during this start
        self._has_synchronized_response = True
        self._awaits_first_responses = False  # a start can last longer, for a confirmed time
        self._adjacencies = dict.fromkeys(self.bundles, AdjacencyState.UP)  # by neighbour
        self._adjacent_neighbours: set[int] = set()  # usable at the last ``advance``
        self._unsynchronized_neighbours: set[int] = set()  # by their last update
        self._settling_links: frozenset[int] = frozenset()  # down until ``settle_at_s``
        self._heard_neighbours: set[int] = set()  # since the router was last synchronized
        self._is_broadcast_due = False  # of the router's votes or state
        self.is_advance_due = False  # after an update that shows a start, or its end
        if not is_first_start:
            self._desynchronize(SynchronizationState.STARTING)
            self.flooder.unheard_neighbours.update(self.bundles)

    @property
    def is_synchronized(self) -> bool:
        return self.state is SynchronizationState.SYNCHRONIZED

    @property
    def is_starting(self) -> bool:
        return self.state is SynchronizationState.STARTING

    @property
    def has_joined(self) -> bool:
        """Whether it is synchronized, and its view of the network is not about to grow."""
        return self.is_synchronized and not self._heal_checks.is_returning

    @property
    def has_adjacency(self) -> bool:
        return AdjacencyState.UP in self._adjacencies.values()

    @property
    def was_isolated(self) -> bool:
        """Whether it had no adjacency before the current input."""
        return not self._adjacent_neighbours

    @property
    def blocked_links(self) -> frozenset[int]:
        """Those that carry no traffic. A starting router cannot know which bundles were down."""
        bundles = [self.bundles.get(n, ()) for n in self._joint_starts.blocked_neighbours]
        if self.is_starting:
            bundles += self._collect_links(AdjacencyState.PENDING), *self._list_unknown_bundles()
        return self.down_links.union(*bundles) if bundles else self.down_links

    def get_next_deadline(self) -> float:
        """Return when ``advance`` must next be called."""
        return min(
            -math.inf if self.is_advance_due else math.inf,
            self._timeout_at_s if self._awaits_first_responses else self._get_completion_time(),
            self.clocks.get_announcement_time(),
            self.damper.release_at_s,
            self.probes.get_next_deadline(),
            self._heal_delay.get_next_deadline(),
            self._heal_checks.next_deadline_s,
            self._hold_down.get_next_deadline(),
        )

    def set_topology(self, topology: Topology) -> None:
        """A new bundle is down until its neighbour has responded, as after an interruption."""
        self.database.set_topology(topology)
        self.clocks.set_topology(topology)
        self.bundles = find_bundles(topology, self._router)
        self.flooder.set_neighbours(self.bundles)
        self._adjacencies = {
            each: self._adjacencies.get(each, AdjacencyState.DOWN) for each in self.bundles
        }
        self.down_links = frozenset(select_own_links(topology, self._router, self.down_links))
        self.set_failed_links(select_own_links(topology, self._router, self._failed_links))

    def set_failed_links(self, links: Collection[int]) -> None:
        """Record which of this router's links have no signal or lead to a dead neighbour."""
        self._failed_links = frozenset(map(int, links))
        for neighbour in self.bundles:
            if not self._is_live(neighbour):
                self._adjacencies[neighbour] = AdjacencyState.DOWN
                self.clocks.discard_peer(neighbour)
        self._select_time()

    def set_signal_unknown(self, is_unknown: bool) -> None:
        """Record whether the data plane has yet to report the links that have no signal."""
        self.is_signal_unknown, self._is_broadcast_due = is_unknown, True

    def set_cpu_slowdown(self, slowdown: float) -> None:
        """Take the recent value of ``node.cpu_contention``."""
        self._cpu_slowdown = slowdown
        if self._awaits_first_responses:
            self._timeout_at_s = min(self._timeout_at_s, self._compute_timeout())

    def record_skipped_step(self) -> None:
        if not self.was_isolated:
            neighbours = self.bundles.keys() - self._adjacent_neighbours
            self._settling_links |= {link for each in neighbours for link in self.bundles[each]}

    def record_pause(self) -> None:
        self.clocks.start_holdover()
        self._desynchronize(self.state if self.is_starting else SynchronizationState.RESUMING)

    def compare_wall_clock(self, wall_offset_s: float, now_s: float) -> None:
        if self.clocks.detect_wall_step(wall_offset_s, now_s):
            self._change_adjacencies(AdjacencyState.UP, AdjacencyState.PENDING)

    def record_correction(self) -> None:
        """The clock has stepped by ``clocks.correction_s``."""
        step_s = self.clocks.correction_s
        self.clocks.record_correction()
        self._timeout_at_s += step_s
        self._responded_at_s += step_s
        self._extended_at_s += step_s
        self.probes.record_clock_step(step_s)
        if not 0 < step_s <= self.clocks.tolerance_s:  # That would only be a short pause.
            self.damper = FlapDamper(self.damper.cycle_s)
            self._desynchronize(SynchronizationState.STARTING)
            self._discards_generations = True
        self._select_time()

    def merge_advertisements(self, advertisements: Iterable[Advertisement]) -> None:
        self.flooder.merge_advertisements(advertisements)

    def receive_advertisements(self, neighbour: int, update: LinkStateUpdate, now_s: float) -> None:
        """The adapter merges them with ``flooder.take_batch()``."""
        advertisements = self.select_accepted(neighbour, update)
        if self._discards_generations:  # They would be forwarded before they are discarded.
            advertisements = [each for each in advertisements if not self._is_discarded(each)]
        self.flooder.receive_advertisements(neighbour, advertisements, now_s)

    def select_accepted(self, neighbour: int, update: LinkStateUpdate) -> list[Advertisement]:
        """Return the advertisements to merge. No generation crosses a blocked bundle.

        It would revoke routers that share no link with its members, and its sender may be about to
        discard it. The response that brings the bundle up has the generations too.
        """
        state = self._adjacencies.get(neighbour)
        is_usable = state is AdjacencyState.PENDING and not self.is_starting
        # If only this end has lost the bundle, a revocation needs this end to echo the generation.
        is_usable |= update.is_synchronized and not self._is_live(neighbour)
        if state is AdjacencyState.UP or (is_usable and self.clocks.agrees_with(neighbour)):
            return list(update.advertisements)
        for each in update.advertisements:
            if isinstance(each, Generation) and self.database.is_newer(each):
                self._missed_generations[neighbour][each.slice_index] = each
        return [each for each in update.advertisements if not isinstance(each, Generation)]

    def record_update(self, neighbour: int, update: LinkStateUpdate, now_s: float) -> None:
        """Take the sequences and the clock of an update that is no response."""
        self.witnesses.record_update(neighbour, update)
        self.probes.end_wait(neighbour)
        self._heard_neighbours.add(neighbour)
        if not update.is_synchronized:  # The neighbour has restarted, so the links did not flap.
            self.damper.forget_failures(self.bundles.get(neighbour, frozenset()))
            self._unsynchronized_neighbours.add(neighbour)
            self._heal_checks.record_neighbour_start(neighbour)
            self.is_advance_due |= self.is_starting and bool(self._hold_down.end_times_s)
        else:
            self._record_synchronized_neighbour(neighbour)
        if self._adjacencies.get(neighbour) is not AdjacencyState.UP:
            return  # An update that precedes an awaited response may date from before a stop.
        is_voting = not self._awaits_first_responses
        doubts_clock = is_voting and self.clocks.record_update(neighbour, update, now_s)
        # Only a response is merged together with the failures that the neighbour has found.
        was_unknown = self._is_neighbour_signal_unknown.get(neighbour, False)
        if doubts_clock or (self.is_signal_unknown and was_unknown != update.is_signal_unknown):
            self._adjacencies[neighbour] = AdjacencyState.PENDING

    def record_response(
        self, neighbour: int, response: LinkStateUpdate, round_trip_s: float, now_s: float
    ) -> None:
        self.witnesses.record_update(neighbour, response)
        self.probes.end_wait(neighbour)
        if response.is_synchronized:  # The response can be the only update that says so.
            self._record_synchronized_neighbour(neighbour)
        if now_s - round_trip_s < self._get_heal_time(neighbour) - TIME_RESOLUTION_S:
            return  # The request lacked what this router has learnt while the bundle was down.
        self._is_neighbour_signal_unknown[neighbour] = response.is_signal_unknown
        has_agreed = self.clocks.agrees_with(neighbour)
        if not self.clocks.record_sample(neighbour, response, round_trip_s, now_s):
            return
        self._select_time()
        if self.clocks.agrees_with(neighbour):
            # An update can overtake a response. The next one is later than that update.
            missed = self._missed_generations.pop(neighbour, {}).values()
            if all(
                each in response.advertisements for each in filter(self.database.is_newer, missed)
            ):
                self._accept_response(neighbour, response, now_s)
        elif not self.is_starting:
            self._adjacencies[neighbour] = AdjacencyState.DOWN
            if has_agreed:  # The other neighbours decide which clock is wrong.
                self._change_adjacencies(AdjacencyState.UP, AdjacencyState.PENDING)

    def advance(self, now_s: float) -> None:
        """Finish synchronizing if that is due, and prepare the updates for the neighbours."""
        was_starting, self.is_advance_due = self.is_starting, False
        self._heal_checks.is_member = self.is_member
        self._end_complete_wait(now_s)
        if now_s >= self._get_completion_time() and not self.clocks.correction_s:
            if was_starting:
                self._change_adjacencies(AdjacencyState.PENDING, AdjacencyState.DOWN)
                bundles = self._find_synchronized_bundles()
                self._heal_checks.record_start(bundles, len(self.bundles), now_s)
            self.state, self._timeout_at_s = SynchronizationState.SYNCHRONIZED, math.inf
            self._awaits_first_responses, self._is_broadcast_due = False, True
            self._select_time()
        elif now_s >= self._timeout_at_s and not self.clocks.correction_s:
            self._awaits_first_responses, self._is_broadcast_due = False, True
            self._select_time()
        if now_s >= self.clocks.get_announcement_time():
            self._select_time()
            self.clocks.record_announcement(now_s)
            # Neighbours that start too take votes only from responses, and the end announces them.
            self._is_broadcast_due |= not self._awaits_first_responses
        for neighbour in self.probes.take_due_neighbours(self.clocks.latencies_s, now_s):
            if self.probes.is_probing(neighbour):
                self.witnesses.receivers.add(neighbour)
            else:
                self._adjacencies[neighbour] = AdjacencyState.DOWN
        self._follow_isolation()
        self.damper.record_failures(self._failed_links, now_s)
        if now_s >= self.settle_at_s:
            self._settling_links = frozenset()
        previous_neighbours = self._adjacent_neighbours
        self._adjacent_neighbours = {
            neighbour
            for neighbour, state in self._adjacencies.items()
            if state is AdjacencyState.UP or (state is AdjacencyState.PENDING and not was_starting)
        }
        new_neighbours = self._adjacent_neighbours - previous_neighbours
        has_new_release = self._heal_delay.advance(
            [link for n in new_neighbours for link in self.bundles.get(n, ())], now_s
        )
        self._hold_down.advance(now_s)
        delayed_links = self._settling_links.union(
            self._heal_delay.delayed_links, self._select_held_links(), self.damper.suppressed_links
        )
        withheld_links, unverified_links = find_unverified_links(
            self.database.topology,
            [] if self.is_starting else self._list_unknown_bundles(),
            self.database.link_state.drained_links,
        )
        down_links = self._failed_links.union(
            select_own_links(self.database.topology, self._router, delayed_links),
            self._collect_links(AdjacencyState.DOWN),
            withheld_links,
        )
        has_starting_neighbour = any(map(self._is_live, self._unsynchronized_neighbours))
        self._heal_checks.overload_ratio = self.flooder.overload_ratio
        self.down_links = self._heal_checks.advance(
            self.bundles, down_links, self._failed_links, has_starting_neighbour, now_s
        )
        down_neighbours = self._list_neighbours(AdjacencyState.DOWN)
        self._joint_starts.advance(
            down_neighbours, self.is_starting, self._has_synchronized_response, now_s
        )
        if self.is_starting:  # Its previous process may have cut off a neighbour that is paused.
            entry = self.database.get_link_advertisement(self._router)
            self.down_links |= self.blocked_links.intersection(entry.down_links)
            down_links = self.down_links
        self.flooder.awaits_advertisements = self._heal_checks.awaits_advertisements or bool(
            self._joint_starts.blocked_neighbours
        )
        self.up_neighbours = [n for n, links in self.bundles.items() if links - down_links]
        self._advertise_links(unverified_links, was_starting, now_s)
        self._follow_group_echoes(now_s)
        self._start_probes(has_new_release, now_s)

    def list_awaited_neighbours(self) -> list[int]:
        awaits_all = not (self.is_synchronized or self._has_synchronized_response)
        # Their responses would bring no bundle up, and each tells of the end of its start.
        # But a provisional clock needs their votes, and they may be waiting for its correction.
        needs_votes = not self.is_synchronized or self.clocks.is_provisional
        starting = () if needs_votes else self._unsynchronized_neighbours
        return sorted(
            neighbour
            for neighbour, state in self._adjacencies.items()
            if (awaits_all or state is not AdjacencyState.UP)
            and not (state is AdjacencyState.DOWN and neighbour in starting)
            and self._is_live(neighbour)
        )

    def awaits_clock(self, neighbour: int) -> bool:
        """Whether a response would help even if ``neighbour`` is not synchronized."""
        state = self._adjacencies.get(neighbour)
        return not self.is_synchronized and state is not AdjacencyState.UP

    def take_updates(self, now_s: float) -> dict[int, list[Advertisement]]:
        """Return the advertisements to send, by neighbour. An empty list carries sequences."""
        receivers = self.witnesses.take_receivers(
            self.up_neighbours if self.is_synchronized else []
        )
        receivers.update(self.flooder.take_receivers(now_s))
        is_for_all, self._is_broadcast_due = self._is_broadcast_due, False
        return {
            neighbour: self.flooder.take_backlog(neighbour)
            for neighbour in self.bundles
            if is_for_all or neighbour in receivers
        }

    def build_update(
        self, neighbour: int, now_s: float, advertisements: Iterable[Advertisement] | None = None
    ) -> LinkStateUpdate:
        """Without ``advertisements``, the update holds the whole database."""
        if advertisements is None:
            advertisements = self.database.advertisements.values()
        votes = self.clocks.get_votes(neighbour)
        return LinkStateUpdate(
            tuple(self.filter_advertisements(advertisements)),
            self.witnesses.sequence if self.is_synchronized else 0,
            self.witnesses.heard_sequences.get(neighbour, 0),
            self.probes.is_probing(neighbour)
            or (self.is_synchronized and self.witnesses.needs_confirmation(neighbour)),
            now_s,
            self.clocks.is_provisional,
            clock_vote_s=self.clocks.vote_s,
            clock_voters=votes.voters,
            clock_vote_offsets_s=votes.offsets_s,
            is_signal_unknown=self.is_signal_unknown,
            settle_duration_s=max(self.settle_at_s - now_s, 0.0),
            lost_sequence=self.witnesses.lost_sequence,
        )

    def _select_held_links(self) -> Collection[int]:
        """Only a neighbour that starts too can bring a bundle up before the end of a start."""
        links = self._hold_down.end_times_s.keys()
        if not self.is_starting:
            return links
        bundles = (self.bundles.get(each, ()) for each in self._unsynchronized_neighbours)
        advertised_links = self.database.get_link_advertisement(self._router).down_links
        return () if links.isdisjoint(set(advertised_links).union(*bundles)) else links

    def _record_synchronized_neighbour(self, neighbour: int) -> None:
        if neighbour in self._unsynchronized_neighbours:  # It checks its clock by an update.
            self._unsynchronized_neighbours.remove(neighbour)
            self.witnesses.receivers.add(neighbour)
            self.is_advance_due = True

    def _desynchronize(self, state: SynchronizationState) -> None:
        self.state, self._has_synchronized_response = state, False
        self._timeout_at_s = math.inf if self.bundles else -math.inf
        self._awaits_first_responses, self._responded_at_s = self.is_starting, math.inf
        self._is_group_start, self._extended_at_s = False, math.inf
        self._heard_neighbours = set()
        if self.is_starting:
            self._change_adjacencies(AdjacencyState.UP, AdjacencyState.PENDING)

    def _accept_response(self, neighbour: int, response: LinkStateUpdate, now_s: float) -> None:
        is_synchronized = response.is_synchronized
        self._has_synchronized_response |= is_synchronized
        self._is_group_start |= self.is_starting and not is_synchronized
        self._discards_generations = False
        is_pending = self._adjacencies.get(neighbour) is AdjacencyState.PENDING
        if is_pending or is_synchronized:
            self._adjacencies[neighbour] = AdjacencyState.UP
        if is_pending and self.is_starting and not is_synchronized:
            self._joint_starts.record_response(neighbour, response.clock_s)
        if not self.is_synchronized:
            self._responded_at_s = min(self._responded_at_s, now_s)
            if is_pending and self._awaits_first_responses:
                self._extended_at_s, self._timeout_at_s = now_s, math.inf
            self._extended_at_s = min(self._extended_at_s, now_s)
            self._timeout_at_s = min(self._timeout_at_s, self._compute_timeout())
            self._end_complete_wait(now_s)

    def _compute_timeout(self) -> float:
        slowdown = min(self._cpu_slowdown, MAX_START_SLOWDOWN)
        pending = self._list_neighbours(AdjacencyState.PENDING)
        if slowdown > 1 and not (
            self._expects_response(pending)
            or self._list_unknown_bundles()  # Their data planes are as slow.
            or (self._is_group_start and not all(map(self._is_reported_down, pending)))
        ):
            slowdown = 1.0
        return min(
            self._extended_at_s + slowdown * RESPONSE_TIMEOUT_S,
            self._responded_at_s + slowdown * MAX_START_WAIT_S,
        )

    def _expects_response(self, neighbours: Collection[int]) -> bool:
        """Whether one of them runs, or was revoked and so may return with this router's group."""
        if not self._heard_neighbours.isdisjoint(neighbours):
            return True
        revoked_routers = list_uninformed_routers(self.database, self.database.generations.values())
        if set(revoked_routers).isdisjoint(neighbours):
            return False
        return self._is_group_start or self._heal_checks.is_in_large_group(self._responded_at_s)

    def _is_reported_down(self, neighbour: int) -> bool:
        """Whether a router has lost its bundle to ``neighbour``, and so runs without it."""
        return any(
            links.issubset(self.database.get_link_advertisement(router).down_links)
            for router, links in find_bundles(self.database.topology, neighbour).items()
        )

    def _awaits_pending_neighbours(self) -> bool:
        """Return False if they are few, reported as down, and cut off from the other neighbours."""
        pending, up = map(self._list_neighbours, (AdjacencyState.PENDING, AdjacencyState.UP))
        if not pending:
            return False
        if len(pending) >= len(up) or self._expects_response(pending):
            return True
        if not all(map(self._is_reported_down, pending)):
            return True
        topology, down_links = self.database.topology, self.database.link_state.down_links
        is_live = topology.find_connecting_arcs(down_links.union(*self.bundles.values()))
        return bool(topology.find_reachable_routers(up, is_live)[pending].any())

    def _end_complete_wait(self, now_s: float) -> None:
        if self.is_synchronized or not self._has_synchronized_response:
            return
        if not self.is_starting or not (
            self._list_unknown_bundles() or self._awaits_pending_neighbours()
        ):
            self._timeout_at_s = min(self._timeout_at_s, now_s)

    def _find_synchronized_bundles(self) -> dict[int, frozenset[int]]:
        neighbours = self._list_neighbours(AdjacencyState.UP)
        return {n: self.bundles[n] for n in neighbours if n not in self._unsynchronized_neighbours}

    def _list_unknown_bundles(self) -> list[frozenset[int]]:
        """Return those of several members whose signal neither end knows."""
        bundles = self.bundles.items() if self.is_signal_unknown else ()
        return [e for n, e in bundles if len(e) > 1 and self._is_neighbour_signal_unknown.get(n)]

    def _follow_isolation(self) -> None:
        had_live_link = self._has_live_link
        self._has_live_link = not self.is_starting and any(
            self._adjacencies[neighbour] is not AdjacencyState.DOWN
            and not links.issubset(self.database.get_link_advertisement(neighbour).down_links)
            for neighbour, links in self.bundles.items()
        )
        if is_cut_off := had_live_link and not (self._has_live_link or self.is_starting):
            self._adjacencies = dict.fromkeys(self.bundles, AdjacencyState.DOWN)
            self._discards_generations = True
        for generation in list(self.database.generations.values()):
            if self._is_discarded(generation) or (is_cut_off and not self.is_member):
                self.database.discard_generation(generation)
                self.flooder.discard_advertisement(generation.key)
                for neighbour in self.bundles:
                    self._missed_generations[neighbour][generation.slice_index] = generation

    def _is_discarded(self, advertisement: Advertisement) -> bool:
        return (
            self._discards_generations
            and isinstance(advertisement, Generation)
            and advertisement.slice_index != self.slice_index
        )

    def _advertise_links(
        self, unverified_links: list[int], was_starting: bool, now_s: float
    ) -> None:
        down_links = self.down_links
        entry = self.database.get_link_advertisement(self._router)
        sequence, healing_links = entry.sequence + 1, self._heal_checks.healing_links
        if self.is_synchronized:
            # With the clock in it, the sequence usually exceeds those of unreachable copies too.
            sequence = max(sequence, int(now_s * 1000))
        elif down_links.issubset(entry.down_links) and not (unverified_links or healing_links):
            return
        else:  # It still forwards transit traffic, so it reports failures.
            down_links = down_links.union(entry.down_links)
        generation_ids: set[int] = set()
        if self.is_synchronized:
            generation_ids = select_echoes(self.database, entry, self.bundles if down_links else ())
        if not (down_links or entry.down_links) and generation_ids.issubset(entry.generation_ids):
            generation_ids = set(entry.generation_ids)  # An old echo is harmless.
        expected = LinkAdvertisement(
            self._router,
            entry.sequence,
            tuple(sorted(down_links)),
            tuple(sorted(generation_ids)),
            tuple(sorted(unverified_links)),
            tuple(sorted(healing_links)),
        )
        if entry != expected or was_starting:
            self.merge_advertisements([replace(expected, sequence=sequence)])

    def _follow_group_echoes(self, now_s: float) -> None:
        was_collecting = self.flooder.collects_echoes
        self.flooder.collects_echoes = self._heal_checks.lacks_echoes_of_group(
            self.is_starting, now_s
        )
        if was_collecting and not self.flooder.collects_echoes:
            is_reachable = self.database.find_reachable_routers(self._router)
            self.witnesses.receivers.update(n for n in self.bundles if not is_reachable[n])

    def _start_probes(self, has_new_release: bool, now_s: float) -> None:
        previous, links = self._known_down_links, self.database.link_state.down_links
        self._known_down_links = links
        neighbours: Iterable[int] = ()
        has_partial_heal, self.flooder.has_partial_heal = self.flooder.has_partial_heal, False
        if has_partial_heal or (
            links is not previous
            and find_partial_failures(self.database.topology, links) - previous
        ):
            neighbours = self.bundles
        elif has_new_release:
            neighbours = [n for n in self.bundles if self._heal_delay.has_missed_release(n, now_s)]
        for neighbour in neighbours:
            if self.bundles[neighbour] - self.blocked_links:
                self.probes.start_wait(neighbour, now_s)

    def _change_adjacencies(self, previous: AdjacencyState, state: AdjacencyState) -> None:
        self._adjacencies |= {n: state for n, each in self._adjacencies.items() if each is previous}

    def _list_neighbours(self, state: AdjacencyState) -> list[int]:
        return [neighbour for neighbour, each in self._adjacencies.items() if each is state]

    def _collect_links(self, state: AdjacencyState) -> frozenset[int]:
        return frozenset(link for n in self._list_neighbours(state) for link in self.bundles[n])

    def _get_completion_time(self) -> float:
        """An unconfirmed time before the router's last write could revive an expired plan."""
        is_unset = self.clocks.state is ClockState.UNSET
        return max(self._timeout_at_s, self.written_at_s if is_unset else -math.inf)

    def _get_heal_time(self, neighbour: int) -> float:
        heal_times_s, links = self.damper.heal_times_s, self.bundles.get(neighbour, ())
        return min((heal_times_s.get(link, -math.inf) for link in links), default=math.inf)

    def _select_time(self) -> None:
        self.clocks.select_time(sum(map(self._is_live, self.bundles)), self._awaits_first_responses)

    def _is_live(self, neighbour: int) -> bool:
        return not self.bundles.get(neighbour, frozenset()) <= self._failed_links
