"""Which instance of a slice's controller may send plans, and when it must rebuild its reservations.

Invariants, among the instances of one generation (docs/design/elections.md has the argument):

1. An instance sends plans only after a quorum has acknowledged requests that were sent after it
   last fenced a router anew. Any two quorums intersect in a router that has kept its store. A
   *neutral* reply, which has no vote and releases no reservation, delays only that router's plan:
   for the others it changes nothing, as if it were still under way.
2. A fence replaces only an election ID that this instance has seen. With invariant 1, if another
   instance has sent plans since the table was built, this one sees its ID and starts over.
3. A bridge time is at most one lease after the cycle of a quorum's last acknowledgment (see
   ``controller.rollout``). One lease after an instance gains a quorum, the routers that it cannot
   reach are therefore within their safe allowances, even if a deposed instance still runs.
4. A campaign *revokes* disconnected routers by starting a generation that all the others join. No
   link to a revoked router comes up without telling it, so it counts as fenced and empty.
5. Routers that cannot write keep a fence in memory if they are revoked, if they must join a
   generation, or if no majority can vote without them. Such a *volatile* fence counts only towards
   the quorum of all routers, and only on a minority. Every other quorum thus has a router that has
   saved the fence, or has been revoked.
6. Until this instance sends a revoked router a plan, no other instance can have its vote. So it
   votes with any member that has run since the announcement, which every quorum of all routers
   includes. Routers that return one by one thus need no further generation.

The states::

    CAMPAIGNING --a quorum is fenced, and the others are revoked or time out--> LEADING
    CAMPAIGNING, LEADING --a known router reports a higher ID, or a heal is lost--> STANDBY
    CAMPAIGNING, LEADING --a report contradicts the table, or a revocation is due--> CAMPAIGNING
    STANDBY --``controller.monitor`` decides to take over--> CAMPAIGNING
"""

import itertools
import logging
import math
import operator
from collections.abc import Callable
from enum import Enum, auto

from geltrun.controller.reported_link_state import ReportedLinkState
from geltrun.controller.reservations import ReservationTable
from geltrun.controller.session import RouterSession, Stamp
from geltrun.model import events
from geltrun.model.deployment import ControllerConfig
from geltrun.model.messages import NONCE_BITS, Fence, Generation, RouterStatus
from geltrun.model.node import Instance
from geltrun.model.settings import ClusterSettings

# Above a slice's usual rate of campaigns, so that a new generation outranks forgotten ones.
ROUNDS_PER_CYCLE = 16
MAX_ROUNDS_PER_S = 32  # of all slices; half the growth of a router's limit (see ``router.lease``)
# With a quorum, a campaign waits this long for the other routers, and at most half a cycle.
CAMPAIGN_TIMEOUT_S = 2.0
# Without a member, a revocation gives nothing to the others. So it also waits for a slow member's
# two writes, each of which can follow one that no request needs. A mere repetition changes no
# allowance, and waits the maximum for any member.
REVOCATION_WRITE_COUNT, MAX_MEMBER_DELAY_S = 4, 10.0
# A router that restarts within this time keeps its plan, unless a job counts on its revocation.
REVOCATION_DELAY_S = 1.0
# While revoked routers return, each would abort a new cycle's revocation, and no campaign would
# end. That revocation waits until the cut is this old, but at most for this part of the cycle.
RETURN_QUIET_TIME_S, MAX_REPETITION_DELAY_CYCLES = 2.0, 0.75
# A generation can revoke healthy routers, so it is announced only on reports this recent.
MAX_REPORT_AGE_S = 3.0

_get_progress = operator.attrgetter("election_id", "version")
logger = logging.getLogger(__name__)


class ElectionState(Enum):
    STANDBY = auto()  # only polls the routers
    CAMPAIGNING = auto()  # fences the routers and rebuilds the reservation table
    LEADING = auto()  # may send plans


class Election:
    def __init__(
        self,
        config: ControllerConfig,
        settings: ClusterSettings,
        reservation_table: ReservationTable,
        link_state: ReportedLinkState,
        log: events.EventSink,
        instance: Instance,
    ) -> None:
        self._config = config
        self._settings = settings
        self._reservation_table = reservation_table
        self._link_state = link_state
        self._log = log
        self._nonce, self._has_standbys = instance.nonce % 2**NONCE_BITS, instance.count > 1
        self._sequences = itertools.count(1)
        self.sessions = {
            router: RouterSession(settings) for router in sorted(config.safe_allowances)
        }
        self.state = ElectionState.STANDBY
        self.election_id = self._highest_id = self._campaign_cycle = 0
        self.campaign_timeout_at_s = self.member_timeout_at_s = -math.inf
        self.term = 0  # the ID of the last campaign that rebuilt the table
        self._is_table_built = self._is_migrating = False
        self._generation = self._reported_generation = Generation(config.slice_index)
        self._forgotten_at_s = self._heal_timeout_at_s = -math.inf
        self._generation_reported_at_s = -math.inf  # that of this election, by a connected router
        self._announced = Stamp()  # when this instance last announced one
        self._announce_until_s = -math.inf  # until then a member accepts its first fence
        self.disconnected_routers: frozenset[int] = frozenset()  # see ``controller.monitor``
        self.revocable_at_s = -math.inf  # likewise
        self.revocation_due_at_s = -math.inf
        self.repetition_at_s = -math.inf  # the earliest time of a new cycle's revocation
        self._is_returning = False  # a router that this election has revoked is connected again
        self._is_repetition = False  # the campaign revokes the same routers as the last one
        self._revoking_routers: set[int] = set()
        self._revoked_routers: set[int] = set()  # in this election, and disconnected

    def start_term(self, now_s: float) -> None:
        """Campaign and rebuild the table, because another instance may have sent plans."""
        may_be_healing = self._has_lost_heal()
        self._start_campaign(now_s)
        if may_be_healing:
            self._heal_timeout_at_s = self.campaign_timeout_at_s
        self.term, self._is_table_built, self._is_repetition = self.election_id, False, False
        self._reservation_table.start_rebuild()

    def set_cut(self, routers: frozenset[int], cut_at_s: float, revocable_at_s: float) -> bool:
        """Take the disconnected ``routers``. Return whether anything has changed."""
        has_changed = (routers, revocable_at_s) != (self.disconnected_routers, self.revocable_at_s)
        if has_changed and self.disconnected_routers & routers <= self._revoked_routers:
            self.revocation_due_at_s = cut_at_s + REVOCATION_DELAY_S
        self.disconnected_routers, self.revocable_at_s = routers, revocable_at_s
        self._is_returning |= not self._revoked_routers <= routers
        if self._is_returning:
            start_s = self._settings.get_cycle_start(self._campaign_cycle + 1)
            latest_s = start_s + MAX_REPETITION_DELAY_CYCLES * self._settings.cycle_s
            self.repetition_at_s = min(cut_at_s + RETURN_QUIET_TIME_S, latest_s)
        return has_changed

    def end_revocation_delay(self) -> bool:
        """Return whether a router is disconnected, and has yet to be revoked."""
        self.revocation_due_at_s = -math.inf
        return not self.disconnected_routers <= self._revoked_routers

    def record_generation(self, status: RouterStatus) -> None:
        """That of a disconnected router is not adopted: announcing it would revoke the others."""
        generation = status.find_generation(self._config.slice_index)
        if status.router not in self.disconnected_routers:
            self._reported_generation = max(self._reported_generation, generation)
            if generation.generation_id == self.election_id:
                self._generation_reported_at_s = status.clock_s
        self._highest_id = max(self._highest_id, generation.generation_id)

    def find_revocable_routers(self) -> set[int]:
        """Return the disconnected routers, if all the others can join a generation."""
        members = [each for s, each in self.sessions.items() if s not in self.disconnected_routers]
        can_join = members and not any(each.is_unresponsive for each in members)
        if any(each.is_unwritable for each in members) and not self._needs_volatile_fences():
            return set()
        return set(self.disconnected_routers if can_join else ())

    def inspect_status(self, status: RouterStatus, now_s: float) -> bool:
        """Check a reply for another instance. Return whether the election continues."""
        session = self.sessions[status.router]
        if session.status and session.status.boot_nonce != status.boot_nonce:
            session.record_restart()
        previous, session.status = session.status, status
        self.record_generation(status)
        self._highest_id = max(self._highest_id, status.election_id)
        if self.state is ElectionState.STANDBY:
            return False
        if not self._contradicts_reservations(status, previous):
            return True
        logger.info("router-%d reports election %d", status.router, status.election_id)
        if status.election_id > self.election_id and previous:
            self._become_standby(now_s)
        else:
            self.start_term(now_s)
        return False

    def take_stamp(self, now_s: float) -> Stamp:
        return Stamp(next(self._sequences), now_s)

    def find_quorum_stamp(self) -> Stamp:
        """Return the latest sequence and time of the requests that a quorum has acknowledged.

        A quorum is all routers, or a majority that have their stores. The first one breaks a tie.
        One from before the barrier does not count: that router may have lost another instance's
        fence, and its report would release an allowance which that instance has given away.
        """
        sessions, announced = self.sessions.values(), self._announced
        stamps = [self._find_majority_stamp(revoked_vote=Stamp())]
        stamp = min(each.confirmed for each in sessions)
        is_volatile = self._is_majority(lambda router: self.sessions[router].is_volatile)
        if stamp.sequence > self._find_last_fence() and not is_volatile:
            stamps.append(stamp)
        members = (e for e in sessions if e.has_voted_since(announced))
        stamp = self._find_majority_stamp(max((e.confirmed for e in members), default=Stamp()))
        stamps.append(Stamp(stamp.sequence, min(stamp.time_s, announced.time_s)))
        barrier = self._find_barrier()
        stamps = [each for each in stamps if each.sequence > barrier] or [Stamp()]
        return Stamp(max(each.sequence for each in stamps), max(each.time_s for each in stamps))

    def advance(self, now_s: float) -> None:
        if self.state is ElectionState.STANDBY:
            return
        self._follow_migration()
        self._follow_returns(now_s)
        if self._has_standbys and self._has_lost_heal():
            self._become_standby(now_s)  # The winner is already connected to most routers.
            return
        if self._revoking_routers and self._generation.generation_id != self.election_id:
            self._campaign_cycle = self._settings.get_cycle(now_s)  # The announcement dates it.
        if self._adopt_generation(now_s):
            self.start_term(now_s)
        elif self._is_revocation_due(now_s):
            self._start_campaign(now_s)
        if self._revoking_routers:
            self._advance_revocation(now_s)
        if self.state is ElectionState.CAMPAIGNING:
            self._finish_campaign(now_s)

    def open_fences(self, confirm_since_s: float, is_phase_over: bool, now_s: float) -> None:
        """Fence the routers that are unfenced, and others while a quorum is needed.

        The latter wait for the end of a phase, since each router that it fences outdates the votes.
        """
        fenced_sequence = self._find_last_fence()

        def is_outdated(stamp: Stamp) -> bool:
            return stamp.sequence <= fenced_sequence or stamp.time_s < confirm_since_s

        is_leading = self.state is ElectionState.LEADING
        needs_votes = not is_leading or is_outdated(self.find_quorum_stamp())
        for router, session in self.sessions.items():
            is_fenced = self._has_stored_generation(router)
            needs_vote = needs_votes and is_phase_over and is_outdated(session.confirmed)
            needs_fence = not is_fenced or needs_vote
            # A disconnected router could later spread a generation that all others have forgotten.
            is_excluded = router in self._revoked_routers or (
                router in self.disconnected_routers and self._lacks_generation(router)
            )
            if is_excluded or not session.is_idle(now_s):
                continue
            is_resumption = is_fenced and not needs_votes and self._reserve_resumption(router)
            if needs_fence or is_resumption:
                stamp = self.take_stamp(now_s)
                session.open_request(
                    self._build_fence(router, stamp.sequence, is_resumption), stamp
                )

    def _reserve_resumption(self, router: int) -> bool:
        """Return whether the router may resume its stored plan. That counts as sending the plan."""
        return (
            self.sessions[router].needs_resumption
            and router not in self.disconnected_routers
            and self._reservation_table.reserve_resumption(router, self.find_quorum_stamp().time_s)
        )

    def _has_lost_heal(self) -> bool:
        """The other side's generation can cross a cut before the bundles are advertised as up."""
        is_later = self._reported_generation.generation_id > self.election_id
        return is_later and bool(self._revoked_routers)

    def _become_standby(self, now_s: float) -> None:
        self.state, self.election_id = ElectionState.STANDBY, 0
        self.sessions |= {router: RouterSession(self._settings) for router in self.sessions}
        self._reservation_table.start_rebuild()
        self._log(events.LeadershipChanged(now_s, is_standby=True))

    def _start_campaign(self, now_s: float) -> None:
        self._campaign_cycle = self._settings.get_cycle(now_s)
        routers = self.find_revocable_routers()
        self._is_repetition = routers == self._revoked_routers and not self._is_returning
        self.state, self._is_returning = ElectionState.CAMPAIGNING, False
        self._revoking_routers, self._revoked_routers = routers, set()
        self.election_id = self._highest_id = self._select_round(now_s) << NONCE_BITS | self._nonce
        self.campaign_timeout_at_s = now_s + min(CAMPAIGN_TIMEOUT_S, self._settings.cycle_s / 2)
        for session in self.sessions.values():
            session.reset_election()

    def _select_round(self, now_s: float) -> int:
        """Return one that is congruent to the slice's index, modulo the number of slices.

        So the generations of two slices never have the same ID, which is all that an echo holds.
        With the time in it, a new instance's first round usually exceeds its predecessors'.
        A majority's generation is a cycle ahead, so that a heal revokes the smaller side of a cut.
        """
        settings, slice_count = self._settings, self._config.network.slice_count
        rounds_per_s = min(ROUNDS_PER_CYCLE * slice_count / settings.cycle_s, MAX_ROUNDS_PER_S)
        routers = self._revoking_routers
        is_ahead = routers and self._has_standbys and not self._is_majority(routers.__contains__)
        age_s = now_s - settings.epoch_s + (settings.cycle_s if is_ahead else 0.0)
        clock_round = math.floor(rounds_per_s * age_s)
        min_round = max(self._highest_id >> NONCE_BITS, clock_round) + 1
        return min_round + (self._config.slice_index - min_round) % slice_count

    def _follow_returns(self, now_s: float) -> None:
        """A router that the generation has stopped needs no other one until it is sent a plan.

        While it starts, it can answer and fall silent in turn.
        """
        sessions, routers = self.sessions, self._revoking_routers
        self._revoked_routers = {s for s in self.disconnected_routers if sessions[s].holds_nothing}
        returned_routers = routers - self.disconnected_routers
        if self._generation.generation_id != self.election_id:
            self._revoking_routers = routers - returned_routers
            for router in returned_routers:
                sessions[router].reset_fence()  # It joins as a member.
        elif self._is_announcement_void(now_s) and (
            returned_routers or self._has_outdated_members()
        ):
            self._revoking_routers = set()  # Repeating it would stop them.
        else:
            self._revoking_routers = {s for s in routers if not sessions[s].has_had_plan}

    def _has_outdated_members(self) -> bool:
        """Return whether a member lacks the generation long after the others have joined it.

        Another instance may have sent them plans since, with which they leave it.
        """
        outdated_at_s = self._announce_until_s + MAX_REPORT_AGE_S
        return any(
            each.status and each.status.clock_s > outdated_at_s and self._lacks_generation(router)
            for router, each in self.sessions.items()
            if router not in self._revoking_routers
        )

    def _is_announcement_void(self, now_s: float) -> bool:
        is_stored = any(map(self._has_stored_generation, self.sessions))
        return now_s >= self._announce_until_s and not is_stored

    def _follow_migration(self) -> None:
        """When it ends, the safe allowances grow, so the routers must report them again."""
        selections = dict(enumerate(self._link_state.database.intent.selections))
        selection, was_migrating = selections.get(self._config.slice_index), self._is_migrating
        self._is_migrating = bool(selection and selection.other_id)
        if was_migrating and not self._is_migrating:
            for session in self.sessions.values():
                session.generation_id = None

    def _build_fence(self, router: int, request_id: int, is_resumption: bool) -> Fence:
        session = self.sessions[router]
        status = session.status
        is_member = self._revoking_routers and router not in self._revoking_routers
        reported_at_s = status.clock_s if status and self._lacks_generation(router) else -math.inf
        return Fence(
            deployment_id=self._config.deployment_id,
            slice_index=self._config.slice_index,
            headend=router,
            election_id=self.election_id,
            previous_election_id=status.election_id if status else 0,
            request_id=request_id,
            generation=self._generation if self._generation.generation_id else None,
            next_generation_id=self.election_id if is_member else 0,
            announce_until_s=reported_at_s + MAX_REPORT_AGE_S,
            may_be_volatile=session.needs_resumption
            or (session.is_unwritable and self._needs_volatile_fences()),
            resumed_boot_nonce=status.boot_nonce if status and is_resumption else None,
        )

    def _find_majority_stamp(self, revoked_vote: Stamp) -> Stamp:
        votes = [
            each.confirmed if each.is_voter else revoked_vote if each.is_revoked else Stamp()
            for each in self.sessions.values()
        ]
        if len(votes) % 2 == 0:
            votes.append(votes[0])
        return sorted(votes)[len(votes) // 2]

    def _is_majority(self, is_counted: Callable[[int], bool]) -> bool:
        """Return whether the routers for which ``is_counted`` holds have most of the votes."""
        router_count = sum(map(is_counted, self.sessions))
        return 2 * router_count + is_counted(min(self.sessions)) > len(self.sessions)

    def _needs_volatile_fences(self) -> bool:
        def can_vote(router: int) -> bool:
            session = self.sessions[router]
            return session.can_vote_in_campaign or (session.is_unwritable and session.is_voter)

        has_voters = self._is_majority(can_vote) and not self.disconnected_routers
        return not (has_voters or self._is_majority(lambda s: self.sessions[s].is_unwritable))

    def _has_stored_generation(self, router: int) -> bool:
        return self.sessions[router].generation_id == self._generation.generation_id

    def _lacks_generation(self, router: int) -> bool:
        status = self.sessions[router].status
        if self._has_stored_generation(router) or not self.sessions[router].has_replied:
            return False
        return bool(status and status.find_generation(self._config.slice_index) < self._generation)

    def _adopt_generation(self, now_s: float) -> bool:
        """Return whether the routers are in another generation than the table.

        If a connected router lacks this one, every router that knew it may be down or have lost its
        store. It is then forgotten, as at a restart, and announced only if it is reported again.
        But at a heal a revoked router can answer before flooding reaches it, while members know it.
        """
        is_own = self._generation.generation_id == self.election_id
        is_revoking = is_own and self._revoking_routers

        def has_forgotten(router: int) -> bool:
            """A member that has joined awaits the announcement, unless it has lost its fence."""
            status = self.sessions[router].status
            is_joined = is_revoking and status and status.election_id == self.election_id
            return not is_joined and self._lacks_generation(router)

        connected_routers = self.sessions.keys() - self.disconnected_routers
        if is_own and now_s < self._generation_reported_at_s + MAX_REPORT_AGE_S:
            connected_routers.difference_update(self._generation.revoked_sites)
        can_forget = now_s > self._forgotten_at_s + MAX_REPORT_AGE_S
        if can_forget and any(map(has_forgotten, connected_routers)):
            self._reported_generation = Generation(self._config.slice_index)
            self._forgotten_at_s = now_s
        previous, self._generation = self._generation, self._reported_generation
        return self._generation != previous

    def _is_revocation_due(self, now_s: float) -> bool:
        """Like an acknowledgment, a revocation is outdated by a new cycle or a later fence."""
        routers = self.find_revocable_routers()
        known_routers = (self._revoking_routers | self._revoked_routers) & self.disconnected_routers
        if now_s < self.revocation_due_at_s and routers.isdisjoint(known_routers):
            return False
        is_outdated = self._campaign_cycle < self._settings.get_cycle(now_s)
        return bool(routers) and (
            (routers != known_routers and now_s >= self.revocation_due_at_s)
            or (is_outdated and now_s >= self.repetition_at_s)
            or (not self._has_quorum() and self._find_missing_routers() <= self._revoked_routers)
            or self._reservation_table.lacks_report(self._revoked_routers)
        )

    def _advance_revocation(self, now_s: float) -> None:
        """Announce the generation once the members have joined; revoke once it surrounds them."""
        routers, generation = self._revoking_routers & self.disconnected_routers, self._generation
        members = {router: each for router, each in self.sessions.items() if router not in routers}
        if generation.generation_id != self.election_id:
            is_settled = now_s >= max(self.revocable_at_s, self._heal_timeout_at_s)
            if is_settled and all(each.is_fenced for each in members.values()):
                until_s = self._settings.compute_lease_bound(now_s)
                generation = Generation(
                    self._config.slice_index, self.election_id, until_s, tuple(sorted(routers))
                )
                self._generation = self._reported_generation = generation
                self._announced = self.take_stamp(now_s)
                reported_at_s = max(e.status.clock_s for e in members.values() if e.status)
                self._announce_until_s = reported_at_s + MAX_REPORT_AGE_S
            return
        is_stored = all(map(self._has_stored_generation, members))
        if is_stored and not self._link_state.may_reach(members, routers, self.election_id):
            for router in routers:
                self.sessions[router].record_revocation(self._announced)
                self._reservation_table.record_revoked(router, generation.until_s, now_s)
            for router in self._revoking_routers - routers:  # It has returned and stopped.
                members[router].is_revoked = members[router].is_empty
            self._revoking_routers, self._revoked_routers = set(), routers
            if routers:
                self._log(events.RoutersRevoked(now_s, tuple(sorted(routers)), generation.until_s))

    def _finish_campaign(self, now_s: float) -> None:
        missing_routers = self._find_missing_routers()
        self.member_timeout_at_s = self.campaign_timeout_at_s
        if self._revoking_routers:
            self.member_timeout_at_s += self._compute_member_delay(missing_routers)
        if self._has_quorum() and (not missing_routers or now_s >= self.member_timeout_at_s):
            self.state = ElectionState.LEADING
            for router in missing_routers:
                self.sessions[router].generation_id = None
                self.sessions[router].is_unresponsive = True
            if not self._is_table_built:
                self._is_table_built = True
                self._reservation_table.finish_rebuild(missing_routers, now_s)

    def _compute_member_delay(self, missing_routers: set[int]) -> float:
        members = (self.sessions[router] for router in missing_routers - self.disconnected_routers)
        durations_s = [each.write_duration_s for each in members if not each.is_unresponsive]
        if durations_s and self._is_repetition and not self._is_returning:
            return MAX_MEMBER_DELAY_S
        return min(REVOCATION_WRITE_COUNT * max(durations_s, default=0.0), MAX_MEMBER_DELAY_S)

    def _has_quorum(self) -> bool:
        return self.find_quorum_stamp().sequence > 0

    def _find_missing_routers(self) -> set[int]:
        barrier = self._find_barrier()
        return {
            router for router, each in self.sessions.items() if each.confirmed.sequence <= barrier
        }

    def _find_barrier(self) -> int:
        """Return the sequence at which the latest router was fenced, without neutral replies."""
        sessions = self.sessions.values()
        return max((each.fenced_sequence for each in sessions if not each.is_neutral), default=0)

    def _find_last_fence(self) -> int:
        return max(session.fenced_sequence for session in self.sessions.values())

    def _contradicts_reservations(
        self, status: RouterStatus, previous: RouterStatus | None
    ) -> bool:
        has_own_nonce = status.election_id % 2**NONCE_BITS == self._nonce
        is_own = has_own_nonce and self.term <= status.election_id <= self.election_id
        if is_own or not status.election_id:
            return False
        # A new report of a lower ID counts too: a deposed instance regains its quorum when a
        # router that this one fenced loses its store. A revoked router's predates the generation.
        is_new = previous is None or _get_progress(previous) != _get_progress(status)
        is_new &= not self.sessions[status.router].is_revoked
        return status.election_id > self.election_id or (self._is_table_built and is_new)
