"""Which instance of a slice's controller may send plans, and when it must rebuild its reservations.

Invariants:

1. An instance sends a router plans only after a quorum has acknowledged requests that were sent
   after that router was fenced. Any two quorums intersect in a router that has kept its store.
2. A fence replaces only an election ID that this instance has seen. With invariant 1, if another
   instance has sent plans since the table was built, this one sees its ID and starts over.
3. A bridge time is at most one lease after the cycle of a quorum's last acknowledgment (see
   ``controller.rollout``). One lease after an instance gains a quorum, the routers that it cannot
   reach are therefore within their safe allowances, even if a deposed instance still runs.

The states::

    CAMPAIGNING --a quorum is fenced, and the other routers are unresponsive--> LEADING
    CAMPAIGNING, LEADING --a known router reports a higher ID--> STANDBY
    CAMPAIGNING, LEADING --another report contradicts the reservation table--> CAMPAIGNING
    STANDBY --the successor makes no progress--> CAMPAIGNING
"""

import itertools
import logging
import math
import operator
from enum import Enum, auto

from geltrun.controller.reservations import ReservationTable
from geltrun.controller.session import RouterSession, Stamp
from geltrun.model.deployment import ControllerConfig
from geltrun.model.messages import Fence, RouterStatus
from geltrun.model.settings import ClusterSettings

# An election ID is a round number followed by this many bits of the instance's nonce.
NONCE_BITS = 24
# A deposed instance campaigns again after this long without progress by its successor. The time
# doubles, so that two instances cannot keep interrupting each other's wait for a lease.
INITIAL_STANDBY_CYCLES = 1.5
MAX_STANDBY_CYCLES = 6.0

_get_progress = operator.attrgetter("election_id", "version")
logger = logging.getLogger(__name__)


class ElectionState(Enum):
    STANDBY = auto()  # polls the routers with election ID 0, which fences nothing
    CAMPAIGNING = auto()  # fences the routers and rebuilds the reservation table
    LEADING = auto()  # may send plans


class Election:
    def __init__(
        self,
        config: ControllerConfig,
        settings: ClusterSettings,
        reservation_table: ReservationTable,
        instance_nonce: int,
    ) -> None:
        self._config = config
        self._settings = settings
        self._reservation_table = reservation_table
        self._nonce = instance_nonce % 2**NONCE_BITS
        self._sequences = itertools.count(1)
        self.sessions = {site: RouterSession(settings) for site in sorted(config.safe_allowances)}
        self.state = ElectionState.STANDBY
        self.election_id = 0
        self._highest_seen = (0, 0)  # (ID, version)
        self._standby_s = INITIAL_STANDBY_CYCLES * settings.cycle_s
        self._campaign_at_s = math.inf
        self._fenced_sites: set[int] = set()  # have acknowledged election_id

    def start_campaign(self, now_s: float) -> None:
        # With the cycle in it, a new instance's first ID usually exceeds its predecessors'.
        next_round = max(self._highest_seen[0] >> NONCE_BITS, self._settings.get_cycle(now_s)) + 1
        self.state = ElectionState.CAMPAIGNING
        self.election_id = next_round << NONCE_BITS | self._nonce
        self._highest_seen = (self.election_id, 0)
        self._campaign_at_s = math.inf
        for session in self.sessions.values():
            session.reset_election()
        self._fenced_sites.clear()
        self._reservation_table.start_rebuild()

    def record_fenced(self, site: int, now_s: float) -> None:
        self._fenced_sites.add(site)
        if self.sessions[site].fenced_sequence is None:
            self.sessions[site].fenced_sequence = self.take_stamp(now_s).sequence

    def inspect_status(self, status: RouterStatus, now_s: float) -> bool:
        """Check an accepted reply for another instance. Return whether the election continues."""
        session = self.sessions[status.site]
        if session.status and session.status.boot_nonce != status.boot_nonce:
            session.fenced_sequence = None
        previous, session.status = session.status, status
        has_progress = _get_progress(status) > self._highest_seen
        self._highest_seen = max(self._highest_seen, _get_progress(status))
        if self.state is ElectionState.STANDBY:
            session.close_probe(now_s)
            if has_progress:
                self._campaign_at_s = now_s + self._standby_s
            return False
        if not self._contradicts_reservations(status, previous):
            return True
        logger.info("router-%d reports election %d", status.site, status.election_id)
        self._reservation_table.start_rebuild()
        if status.election_id > self.election_id and previous:
            self._enter_standby(now_s)
        else:
            self.start_campaign(now_s)
        return False

    def take_stamp(self, now_s: float) -> Stamp:
        return Stamp(next(self._sequences), now_s)

    def find_quorum_stamp(self) -> Stamp:
        """Return the latest stamp at or after which a quorum has acknowledged a request.

        A quorum is all routers, or a majority that have their stores. The first site breaks a tie.
        """
        sessions = list(self.sessions.values())
        votes = [session.confirmed if session.is_voter else Stamp() for session in sessions]
        if len(votes) % 2 == 0:
            votes.append(votes[0] if votes else Stamp())
        unanimous = min((session.confirmed for session in sessions), default=Stamp())
        return max(sorted(votes)[len(votes) // 2], unanimous)

    def advance(self, now_s: float) -> None:
        if now_s >= self._campaign_at_s:
            self._standby_s = min(2 * self._standby_s, MAX_STANDBY_CYCLES * self._settings.cycle_s)
            self.start_campaign(now_s)
        barrier = self._find_barrier()
        if self.state is ElectionState.CAMPAIGNING and self.find_quorum_stamp().sequence > barrier:
            sessions = self.sessions.items()
            missing_sites = {site for site, each in sessions if each.confirmed.sequence <= barrier}
            if all(self.sessions[site].is_unresponsive(now_s) for site in missing_sites):
                self.state = ElectionState.LEADING
                self._reservation_table.finish_rebuild(missing_sites, now_s)
                for site in missing_sites:
                    self.sessions[site].fenced_sequence = None

    def open_fences(self, confirm_since_s: float, now_s: float) -> None:
        """Fence routers that are unfenced or due a refresh, and others while a quorum is needed."""
        barrier = self._find_barrier()

        def is_outdated(stamp: Stamp) -> bool:
            return stamp.sequence <= barrier or stamp.time_s < confirm_since_s

        is_leading = self.state is ElectionState.LEADING
        needs_votes = not is_leading or is_outdated(self.find_quorum_stamp())
        cycle_start_s = self._settings.get_cycle_start(self._settings.get_cycle(now_s))
        for site, session in self.sessions.items():
            needs_vote = needs_votes and is_outdated(session.confirmed)
            # Without a plan to acknowledge, it could report its links only by a push.
            needs_vote |= session.is_isolated and session.confirmed.time_s < min(
                cycle_start_s, now_s
            )
            needs_fence = session.fenced_sequence is None or now_s >= session.refresh_at_s
            if session.is_idle(now_s) and (needs_fence or needs_vote):
                stamp = self.take_stamp(now_s)
                session.open_request(self._build_fence(site, stamp.sequence), stamp)

    def get_next_deadline(self, now_s: float) -> float:
        return min(
            self._campaign_at_s,
            *(session.get_next_deadline(now_s) for session in self.sessions.values()),
        )

    def _build_fence(self, site: int, request_id: int) -> Fence:
        status = self.sessions[site].status
        return Fence(
            deployment_id=self._config.deployment_id,
            slice_index=self._config.slice_index,
            headend=site,
            election_id=self.election_id,
            previous_election_id=status.election_id if status else 0,
            request_id=request_id,
        )

    def _find_barrier(self) -> int:
        """Return the sequence at which the latest router was fenced."""
        return max((session.fenced_sequence or 0 for session in self.sessions.values()), default=0)

    def _contradicts_reservations(
        self, status: RouterStatus, previous: RouterStatus | None
    ) -> bool:
        if status.election_id in (0, self.election_id):
            return False
        if status.election_id > self.election_id or status.site in self._fenced_sites:
            return True
        # After the rebuild, so does any new report of a lower ID: a deposed instance regains its
        # quorum when a router that this one fenced loses its store.
        is_new = previous is None or _get_progress(previous) != _get_progress(status)
        return self.state is ElectionState.LEADING and is_new

    def _enter_standby(self, now_s: float) -> None:
        self.state, self.election_id = ElectionState.STANDBY, 0
        self._campaign_at_s = now_s + self._standby_s
        for session in self.sessions.values():
            session.reset_election()
