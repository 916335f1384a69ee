"""Which instance of a slice's controller may send plans, and whether it may trust its ledger.

Invariants:

1. An instance sends a router plans only after a quorum has acknowledged requests that were sent
   after that router was fenced. Any two quorums intersect in a router that has kept its store.
2. A fence replaces only an election ID that this instance has seen. With invariant 1, if another
   instance has sent plans since the ledger was saved, this one sees its ID and drops the ledger.
3. A bridge time is at most one lease after the cycle of a quorum's last acknowledgment (see
   ``controller.rollout``). One lease after an instance gains a quorum, the routers that it cannot
   reach are therefore within their safe allowances, even if a deposed instance still runs.

Without a ledger an instance sends no plan until that time, or until every router has reported.
"""

import itertools
import logging
import math

from geltrun.controller.ledger import Ledger
from geltrun.controller.session import RouterSession, Stamp
from geltrun.model.codec import encode_value
from geltrun.model.deployment import ControllerConfig
from geltrun.model.messages import Fence, RouterStatus
from geltrun.model.settings import ClusterSettings, Mode
from geltrun.storage.store import Store, StoreError

# An election ID is a round number followed by this many bits of the instance's nonce.
NONCE_BITS = 24
MAX_RECORDED_ELECTIONS = 64
# A deposed instance campaigns again after this long without progress by its successor. The time
# doubles, so that two instances cannot keep interrupting each other's wait for a lease.
INITIAL_STANDBY_CYCLES = 1.5
MAX_STANDBY_CYCLES = 6.0

logger = logging.getLogger(__name__)


class Election:
    def __init__(
        self,
        config: ControllerConfig,
        settings: ClusterSettings,
        store: Store,
        ledger: Ledger,
        instance_nonce: int,
    ) -> None:
        self._config = config
        self._settings = settings
        self._store = store
        self._ledger = ledger
        self._nonce = instance_nonce % 2**NONCE_BITS
        self._sequences = itertools.count(1)
        self.sessions = {site: RouterSession(settings) for site in sorted(config.safe_allowances)}
        self.election_id = 0  # 0 on standby, where a fence only asks for the status
        self._highest_seen = (max(ledger.record.election_ids, default=0), 0)  # (ID, version)
        self._standby_s = INITIAL_STANDBY_CYCLES * settings.cycle_s
        self._campaign_at_s = math.inf
        self._recover_at_s = math.inf
        self._resume_saving_at_s = -math.inf

    def start_campaign(self, now_s: float) -> None:
        next_round = (self._highest_seen[0] >> NONCE_BITS) + 1
        self.election_id = next_round << NONCE_BITS | self._nonce
        self._highest_seen = (self.election_id, 0)
        self._campaign_at_s = self._recover_at_s = math.inf
        for session in self.sessions.values():
            session.reset_election()
        if self._ledger.record.is_lost:
            self._ledger.mark_lost()
        self._ledger.record.election_ids.append(self.election_id)
        del self._ledger.record.election_ids[1:-MAX_RECORDED_ELECTIONS]
        self.save_ledger(now_s)

    def save_ledger(self, now_s: float) -> bool:
        """Return whether requests of the current election may be sent.

        After a failed write the instance continues under an election ID that its store does not
        hold. If it restarts, invariant 2 then shows it that the stored ledger is out of date.
        """
        if not self.is_saving(now_s):
            return True
        try:
            self._store.save(encode_value(self._ledger.record))
        except StoreError as error:
            logger.error("continuing without a durable ledger: %s", error)
            self._resume_saving_at_s = now_s + self._settings.cycle_s / 2
            self.start_campaign(now_s)
            return False
        return True

    def is_saving(self, now_s: float) -> bool:
        return now_s >= self._resume_saving_at_s

    def inspect_status(self, status: RouterStatus, now_s: float) -> bool:
        """Check an accepted reply for another instance. Return whether the election continues."""
        session = self.sessions[status.site]
        if session.status and session.status.boot_nonce != status.boot_nonce:
            session.fenced_sequence = None
        is_first_contact, session.status = session.status is None, status
        has_progress = (status.election_id, status.version) > self._highest_seen
        self._highest_seen = max(self._highest_seen, (status.election_id, status.version))
        if self.election_id == 0:
            session.close_probe(now_s)
            if has_progress:
                self._campaign_at_s = now_s + self._standby_s
            return False
        if not self._contradicts_ledger(status):
            return True
        logger.info("router-%d reports unrecorded election %d", status.site, status.election_id)
        self._ledger.mark_lost()
        if status.election_id > self.election_id and not is_first_contact:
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
        if self._ledger.record.is_lost and self.find_quorum_stamp().sequence > barrier:
            self._recover_at_s = min(self._recover_at_s, self._settings.compute_lease_bound(now_s))
            self._ledger.record.is_lost = (
                self._settings.mode is Mode.BUDGETED
                and now_s < self._recover_at_s
                and any(session.confirmed.sequence <= barrier for session in self.sessions.values())
            )

    def open_fences(self, confirm_since_s: float, now_s: float) -> None:
        """Fence unfenced routers, and others while no quorum has confirmed recently enough."""
        barrier = self._find_barrier()

        def is_outdated(stamp: Stamp) -> bool:
            return stamp.sequence <= barrier or stamp.time_s < confirm_since_s

        needs_votes = self._ledger.record.is_lost or is_outdated(self.find_quorum_stamp())
        for site, session in self.sessions.items():
            needs_vote = needs_votes and is_outdated(session.confirmed)
            if session.is_idle(now_s) and (session.fenced_sequence is None or needs_vote):
                stamp = self.take_stamp(now_s)
                session.open_request(self._build_fence(site, stamp.sequence), stamp)

    def get_next_deadline(self, now_s: float) -> float:
        return min(
            self._campaign_at_s,
            self._recover_at_s if self._recover_at_s > now_s else math.inf,
            *(session.get_next_deadline(now_s) for session in self.sessions.values()),
        )

    def _build_fence(self, site: int, request_id: int) -> Fence:
        status, election_ids = self.sessions[site].status, self._ledger.record.election_ids
        # A wrong guess is refused with the router's ID, and costs one round trip.
        guessed_id = election_ids[-2] if len(election_ids) > 1 else 0
        return Fence(
            deployment_id=self._config.deployment_id,
            slice_index=self._config.slice_index,
            headend=site,
            election_id=self.election_id,
            previous_election_id=status.election_id if status else guessed_id,
            request_id=request_id,
        )

    def _find_barrier(self) -> int:
        """Return the sequence at which the latest router was fenced."""
        return max((session.fenced_sequence or 0 for session in self.sessions.values()), default=0)

    def _contradicts_ledger(self, status: RouterStatus) -> bool:
        record = self._ledger.record
        was_fenced = status.site in record.fenced_sites
        if status.election_id in (0, *record.election_ids):
            return was_fenced and status.version > record.version
        # A lower ID counts too once recovery has ended: a deposed instance regains its quorum when
        # a router that this one fenced loses its store.
        return was_fenced or not record.is_lost or status.election_id > record.election_ids[0]

    def _enter_standby(self, now_s: float) -> None:
        self.election_id = 0
        self._campaign_at_s = now_s + self._standby_s
        for session in self.sessions.values():
            session.reset_election()
