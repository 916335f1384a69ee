"""Which routers an instance reaches, and whether it should take the slice over. No I/O.

Every instance polls its routers. A leader's poll is also a *heartbeat*, if it reaches a quorum and
that router answered the previous poll. Each reply states the age of the last heartbeat.

A standby takes over only if it reaches a quorum, and either none of these routers has heartbeats,
or it reaches more routers than the leader can. So instances do not alternate. Without telemetry it
takes over only for an empty router, at most once per cycle. Safety does not depend on this module.
"""

import math
from collections import deque
from collections.abc import Set
from dataclasses import dataclass, field, replace

from geltrun.model.arrays import BoolArray
from geltrun.model.clock import MIN_CORRECTION_FRACTION, PeerClocks
from geltrun.model.deployment import ControllerConfig
from geltrun.model.messages import Fence, RouterReply, RouterStatus
from geltrun.model.node import Instance
from geltrun.model.plan import ForwardingKind
from geltrun.model.settings import ClusterSettings

HEARTBEAT_INTERVAL_S = 2.0  # a third of a cycle in a slice without standbys
HEARTBEAT_TIMEOUT_INTERVALS = 1.75
MIN_POLL_INTERVAL_S = 0.5
POLL_TIMEOUT_S = 1.0
MAX_POLL_TIMEOUT_S = 15.0  # for a router whose last reply was late
MAX_TIMED_POLL_COUNT = 32  # more than can be in flight
MAX_MEDIAN_OFFSET_FRACTION = 0.25  # of the tolerated difference of two clocks
# The reason for a takeover must last this long.
# By instance: each has time to see an earlier one's takeover. Further ones use the last value.
TAKEOVER_DELAYS_S = (1.0, 1.75, 2.5, 3.25)
RECONNECTION_DELAY_S = 1.5  # added while the leader runs, so that it can reach a restarted router
# Added without telemetry. A leader then sends no heartbeats, but still serves an empty router.
INTERIM_DELAY_S = 3.0
# One flooding time. The routers behind a cut have then heard of it, and so has this instance of
# every bundle that returned together with the one that changed its view.
CUT_SETTLING_TIME_S = 1.0


@dataclass
class _Contact:
    polled_at_s: float = -math.inf
    poll_delay_s: float = 0.0
    request_id: int = 0
    active_id: int = 0  # of the last poll; 0 unless it was a heartbeat
    timeout_at_s: float = math.inf  # of the oldest unanswered poll
    lateness_s: float = 0.0  # of the last reply to a poll
    has_heartbeats: bool = True  # by the last reply
    may_have_heartbeats: bool = True  # also if they may only be as late as this instance's polls
    heartbeat_timeout_at_s: float = -math.inf  # of that flag; -inf if the router has had none
    needs_plan: bool = False  # it is empty and can write, by the last reply
    poll_times_s: deque[float] = field(default_factory=lambda: deque(maxlen=MAX_TIMED_POLL_COUNT))
    clock_offset_s: float = math.inf  # the most by which the router's clock is ahead

    def compute_lateness(self, reply: RouterReply, now_s: float) -> float:
        """Return by how much ``reply`` has missed the timeout of its poll; 0 for other replies."""
        index = reply.request_id - self.request_id - 1
        if reply.election_id or not -len(self.poll_times_s) <= index < 0:
            return 0.0
        return max(now_s - self.poll_times_s[index] - POLL_TIMEOUT_S, 0.0)


class RouterMonitor:
    def __init__(
        self, config: ControllerConfig, settings: ClusterSettings, instance: Instance
    ) -> None:
        self._config = config
        self._has_standbys = self._is_standby = instance.count > 1
        self._interval_s = HEARTBEAT_INTERVAL_S if self._has_standbys else settings.cycle_s / 3
        self._takeover_delay_s = TAKEOVER_DELAYS_S[: instance.index + 1][-1]
        self._contacts = {router: _Contact() for router in sorted(config.safe_allowances)}
        self.answering_routers = set(self._contacts)
        # Routers whose circuits are all retired. While such a router answers, it gets empty plans.
        self._retired_routers = self._contacts.keys() - config.network.topology.linked_routers
        self.takeover_at_s = math.inf
        self._regained_routers: set[int] = set()  # by the leader, while a takeover has a reason
        self.cut_at_s = -math.inf  # when the links around the connected routers last changed
        self._bundles_changed_at_s = -math.inf
        self.revocable_at_s = -math.inf  # when the disconnected routers may be revoked
        self._cycle_s, self._led_at_s = settings.cycle_s, -math.inf
        self._cut: object = None
        self.clocks = PeerClocks(settings.clock_error_s)
        self._is_live_arc = config.network.topology.find_connecting_arcs()
        self._has_new_clock_sample = False
        self._last_router: int | None = None  # of the last status
        self._down_links: frozenset[int] | None = None
        self._partitions = self._find_partitions(self._contacts.keys() - self._retired_routers)
        self.set_down_links(frozenset())

    def is_quorum(self, routers: Set[int]) -> bool:
        """Return whether ``routers`` are a majority, or include all that are connected."""
        is_majority = 2 * len(routers) + (min(self._contacts) in routers) > len(self._contacts)
        missing_routers = self._contacts.keys() - routers - self._retired_routers
        return is_majority or (bool(routers) and missing_routers <= self.disconnected_routers)

    @property
    def may_be_replaced(self) -> bool:
        """Without a quorum a leader sends no heartbeats, and need not hear of its successor."""
        return self._has_standbys and not self.is_quorum(self._reached_routers)

    def find_late_routers(self) -> set[int]:
        """Return those that do not answer, or whose last reply has missed the timeout of a poll."""
        late_routers = {router for router, each in self._contacts.items() if each.lateness_s}
        return late_routers | (self._contacts.keys() - self.answering_routers)

    def set_down_links(
        self,
        down_links: frozenset[int],
        now_s: float = -math.inf,
        silent_routers: Set[int] = frozenset(),
    ) -> None:
        """``silent_routers`` have a down link that only its other end reports."""
        if down_links is self._down_links:
            return
        self._down_links = down_links
        topology, was_live_arc = self._config.network.topology, self._is_live_arc
        self._is_live_arc = topology.find_connecting_arcs(down_links)
        self._linked_routers = self._contacts.keys() & topology.arc_tail[self._is_live_arc].tolist()
        self._update_connectivity()
        if (was_live_arc != self._is_live_arc).any():
            self._bundles_changed_at_s = now_s
            self._poll_affected_routers(was_live_arc, silent_routers)

    def expedite_polls(self, delay_s: float = MIN_POLL_INTERVAL_S) -> None:
        for contact in self._contacts.values():
            contact.poll_delay_s = min(contact.poll_delay_s, delay_s)

    def record_push(self, status: RouterStatus) -> None:
        """A restarted router needs a heartbeat soon. Without standbys, any status is an answer."""
        contact, self._last_router = self._contacts[status.router], status.router
        if not self._has_standbys:
            contact.timeout_at_s = math.inf
        if status.heartbeat_age_s == math.inf:
            contact.active_id = 0
            if self._is_standby and not self._has_standbys and contact.has_heartbeats:
                self.expedite_polls()  # An unlisted copy would next poll in up to 0.6 cycles.

    def record_disconnection(self, router: int, now_s: float) -> None:
        contact = self._contacts[router]
        if now_s < contact.timeout_at_s:
            contact.timeout_at_s, contact.poll_delay_s = now_s, MIN_POLL_INTERVAL_S

    def record_reply(self, reply: RouterReply, now_s: float) -> float:
        """Return when the poll that ``reply`` answers was sent, or -inf if that is not known."""
        contact, self._last_router = self._contacts[reply.status.router], reply.status.router
        remaining_s = HEARTBEAT_TIMEOUT_INTERVALS * self._interval_s - reply.status.heartbeat_age_s
        if remaining_s > 0 and not contact.has_heartbeats:
            self._postpone_takeover(reply.status.router)
        contact.timeout_at_s, contact.has_heartbeats = math.inf, remaining_s > 0
        if not reply.election_id:
            contact.lateness_s = contact.compute_lateness(reply, now_s)
        # The leader sends a heartbeat only after a reply, so a slow router delays it twice.
        contact.heartbeat_timeout_at_s = now_s + remaining_s + 2 * contact.lateness_s
        contact.may_have_heartbeats = remaining_s + 2 * contact.lateness_s > 0
        is_empty = reply.status.kind is ForwardingKind.EMPTY
        contact.needs_plan = is_empty and not reply.status.has_failed_write
        if (reply.election_id, reply.request_id) != (0, contact.request_id):
            return -math.inf
        offset_s, round_trip_s = reply.status.clock_s - now_s, now_s - contact.polled_at_s
        if reply.status.router in self._linked_routers:  # No neighbour confirms another clock.
            self.clocks.record_response(reply.status.router, offset_s, round_trip_s)
        contact.clock_offset_s, self._has_new_clock_sample = offset_s + round_trip_s, True
        if self._is_standby:  # It polls again when the heartbeat would time out.
            interval_count = math.ceil(max(remaining_s / MIN_POLL_INTERVAL_S, 1))
            contact.poll_delay_s = interval_count * MIN_POLL_INTERVAL_S
        if not self.clocks.agrees_with(reply.status.router):  # The other samples may be outdated.
            self.expedite_polls(HEARTBEAT_INTERVAL_S)
        return contact.polled_at_s

    def advance(self, election_id: int, can_plan: bool, now_s: float) -> list[Fence]:
        """Return the polls that are due. ``election_id`` is 0 on a standby."""
        contacts, config = self._contacts.items(), self._config
        answering_routers = {router for router, contact in contacts if now_s < contact.timeout_at_s}
        if answering_routers != self.answering_routers:
            self.answering_routers = answering_routers
            self._update_connectivity()
        has_cut = not self.disconnected_routers.isdisjoint(self._linked_routers)
        if (
            cut := (self.disconnected_routers, has_cut and self.is_connected.tobytes())
        ) != self._cut:
            self._cut, self.cut_at_s = cut, self._bundles_changed_at_s
            self.revocable_at_s = self.cut_at_s + CUT_SETTLING_TIME_S * has_cut
        can_lead = can_plan and self.is_quorum(self._reached_routers)
        if can_lead and not election_id and self._reaches_more_than_leader(now_s):
            has_leader = any(
                self._contacts[router].has_heartbeats for router in self._reached_routers
            )
            delay_s = self._takeover_delay_s
            delay_s += RECONNECTION_DELAY_S if has_leader else -self._compute_poll_lag(now_s)
            self.takeover_at_s = min(self.takeover_at_s, now_s + delay_s)
        elif not election_id and self._needs_interim_leader(now_s):
            delay_s = self._takeover_delay_s + INTERIM_DELAY_S
            self.takeover_at_s = min(self.takeover_at_s, now_s + delay_s)
        else:
            self.takeover_at_s, self._regained_routers = math.inf, set()
        self._led_at_s = now_s if election_id else self._led_at_s
        is_new_role, self._is_standby = self._is_standby == bool(election_id), not election_id
        polls = []
        for router, contact in contacts:
            active_id = election_id if can_lead and router in answering_routers else 0
            if contact.timeout_at_s == math.inf and active_id > contact.active_id:
                contact.poll_delay_s = MIN_POLL_INTERVAL_S
            if is_new_role or now_s >= contact.polled_at_s + contact.poll_delay_s:
                contact.polled_at_s, contact.poll_delay_s = now_s, self._interval_s
                if router in self._retired_routers:  # No link state shows that it is switched off.
                    contact.poll_delay_s = min(self._interval_s, HEARTBEAT_INTERVAL_S)
                timeout_s = min(POLL_TIMEOUT_S + 2 * contact.lateness_s, MAX_POLL_TIMEOUT_S)
                contact.timeout_at_s = min(contact.timeout_at_s, now_s + timeout_s)
                contact.request_id, contact.active_id = contact.request_id + 1, active_id
                contact.poll_times_s.append(now_s)
                poll = Fence(config.deployment_id, config.slice_index, router, election_id=0)
                poll = replace(poll, request_id=contact.request_id, active_election_id=active_id)
                polls.append(replace(poll, heartbeat_at_s=now_s + contact.clock_offset_s))
        return polls

    def compute_clock_correction(self) -> float:
        """Return the step to the routers' median, if that is far off or a router disagrees."""
        routers, clocks = self.answering_routers, self.clocks
        is_polling = any(self._contacts[router].timeout_at_s < math.inf for router in routers)
        if is_polling or not self._has_new_clock_sample:
            return 0.0
        self._has_new_clock_sample = False
        is_tolerated = all(map(clocks.agrees_with, routers))
        fraction = MAX_MEDIAN_OFFSET_FRACTION if is_tolerated else MIN_CORRECTION_FRACTION
        step_s = clocks.compute_correction()
        return step_s if abs(step_s) > fraction * clocks.tolerance_s else 0.0

    def get_next_deadline(self) -> float:
        return min(
            self.takeover_at_s,
            *(each.polled_at_s + each.poll_delay_s for each in self._contacts.values()),
            *(self._contacts[router].timeout_at_s for router in self.answering_routers),
        )

    def _compute_poll_lag(self, now_s: float) -> float:
        """Return by how much the polls have followed the last timeout of a heartbeat.

        The standbys' polls are out of phase by nearly as much as their delays differ.
        """
        timeout_at_s = max(self._contacts[e].heartbeat_timeout_at_s for e in self._reached_routers)
        lag_s = now_s - timeout_at_s
        return min(max(lag_s, 0.0), MIN_POLL_INTERVAL_S) if lag_s < math.inf else 0.0

    def _postpone_takeover(self, router: int) -> None:
        """The leader is still reconnecting, as at a heal. Each router restarts the delay once."""
        if router not in self._regained_routers:
            self._regained_routers.add(router)
            self.takeover_at_s = math.inf

    def _poll_affected_routers(self, was_live_arc: BoolArray, silent_routers: Set[int]) -> None:
        """Find out which routers answer, among those that may have stopped or returned.

        Those are the silent ends of the changed bundles. If the slice's partitions have changed,
        they are also the routers outside the one that has just reported.
        """
        topology = self._config.network.topology
        ends = topology.arc_tail[was_live_arc != self._is_live_arc].tolist()
        for router in self._contacts.keys() & ends:
            if router in silent_routers or router not in self.answering_routers:
                self._contacts[router].poll_delay_s = MIN_POLL_INTERVAL_S
        previous, self._partitions = self._partitions, self._find_partitions(self._linked_routers)
        if previous != self._partitions and max(len(previous), len(self._partitions)) > 1:
            running = next((each for each in self._partitions if self._last_router in each), set())
            for router in self._contacts.keys() - (running & self.answering_routers):
                self._contacts[router].poll_delay_s = MIN_POLL_INTERVAL_S

    def _find_partitions(self, routers: Set[int]) -> list[set[int]]:
        topology, remaining, partitions = self._config.network.topology, set(routers), []
        while remaining:
            is_reachable = topology.find_reachable_routers([min(remaining)], self._is_live_arc)
            partitions.append({router for router in remaining if is_reachable[router]})
            remaining -= partitions[-1]
        return partitions

    def _update_connectivity(self) -> None:
        """A router is *disconnected* if no live links lead to it from one that answers."""
        topology = self._config.network.topology
        self._reached_routers = self.answering_routers & self._linked_routers
        self._has_new_clock_sample = True
        for router in self._contacts.keys() - self._reached_routers:
            self.clocks.discard_peer(router)
        sources = self._reached_routers or self._linked_routers
        self.is_connected = topology.find_reachable_routers(sources, self._is_live_arc)  # [router]
        running_routers = self.answering_routers & self._retired_routers
        self.disconnected_routers = frozenset(
            router
            for router in self._contacts.keys() - running_routers
            if not self.is_connected[router]
        )
        if len(self._retired_routers) == len(self._contacts):
            self._reached_routers = running_routers

    def _needs_interim_leader(self, now_s: float) -> bool:
        contacts = [self._contacts[router] for router in self._reached_routers]
        return (
            now_s >= self._led_at_s + self._cycle_s
            and any(each.needs_plan for each in contacts)
            and not any(each.has_heartbeats for each in contacts)
            and self.is_quorum(self._reached_routers)
        )

    def _reaches_more_than_leader(self, now_s: float) -> bool:
        """Disconnected routers have probably failed together, which leaves their links up.

        But the leader may reach them across a cut, and would then take the slice back. So they
        count for a cycle after this instance has led.
        """
        routers = self._linked_routers or self._retired_routers
        if now_s >= self._led_at_s + self._cycle_s:
            routers = routers - self.disconnected_routers
        contacts = [self._contacts[router] for router in self._reached_routers]
        missed_count = sum(not each.may_have_heartbeats for each in contacts)
        max_leader_count = len(routers) - missed_count
        return len(contacts) > max_leader_count or missed_count == len(contacts)
