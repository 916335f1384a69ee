"""Whether a router may rely on its store, which a restore can silently replace. No I/O.

A store is *verified* if it holds the router's last acknowledged write. Three facts each show it:

1. Its write marker is valid, and the machine has not rebooted since the write.
2. Its write marker is valid, and all neighbours but one have responded without a later sequence.
   Two neighbours witness each write, so one of them exposes a restored image of the whole disk.
3. Its write marker is valid, and a neighbour remembers that very write, or the last one that it
   had time to save before. All neighbours are told of each write, so only one that was cut off can
   have missed a later one.

Facts 2 and 3 fail if the neighbours were restored too. Some router at the boundary of the restored
region then learns of a write that its image lacks, and announces that *lost sequence*. Sequences
follow the clock. A restarted neighbour whose store has no sequence as late may be from the same
snapshot, so it relies on no fact, and passes the announcement on. Without a reboot its clock was
not restored, and then a write that followed its start is no evidence.

Without any fact, the router is in *quarantine*: it keeps its plan, but admits no traffic and has no
vote until its next plan, or until every earlier lease has ended. So is a router whose plan a
``Generation`` has revoked; if it cannot write, a fence can end that. The states of the store::

    UNVERIFIED --fact 2 or 3--> VERIFIED
    UNVERIFIED --a request, whose reply says that the router holds nothing--> UNVERIFIABLE
    any state --a start with a lease that is longer than any can be--> UNVERIFIABLE
    any state --after a start, a lost sequence that is later than the store--> UNVERIFIABLE
    any state --a neighbour has heard a later sequence--> LOST
    any state --a new plan--> VERIFIED

Only LOST discards the plan. See docs/design/store-verification.md.
"""

import math
import operator
from dataclasses import replace
from enum import Enum, auto

from geltrun.model.link_state import MAX_SEQUENCE
from geltrun.model.messages import INITIAL_SEQUENCE, Generation
from geltrun.model.settings import ClusterSettings
from geltrun.model.topology import Topology
from geltrun.model.write_marker import WriteMarker
from geltrun.router.lease import RouterRecord
from geltrun.router.witnesses import WITNESS_COUNT

SAVE_RETRY_DELAY_S = 5.0
SETTLING_TIME_S = 2.0  # until every neighbour has been told of a write, and has saved its sequence
# A write that a store has lost can be dated after its next ones, up to ``max_lost_sequence``. The
# low bits of a sequence are a tag that tells the two apart.
TAG_BIT_COUNT = 16
_TAG_MASK = 2**TAG_BIT_COUNT - 1

_get_quarantine = operator.attrgetter("admits_at_s", "deferred_until_s")


class StoreState(Enum):
    VERIFIED = auto()
    UNVERIFIED = auto()
    UNVERIFIABLE = auto()
    LOST = auto()


_INITIAL_STATES = {
    WriteMarker.CURRENT_BOOT: StoreState.VERIFIED,
    WriteMarker.EARLIER_BOOT: StoreState.UNVERIFIED,
    WriteMarker.INVALID: StoreState.UNVERIFIABLE,
}


class Recovery:
    """Holds ``record``, the record in force."""

    def __init__(
        self,
        router: int,
        settings: ClusterSettings,
        record: RouterRecord | None,
        marker: WriteMarker,
        now_s: float,
    ) -> None:
        self._settings = settings
        if record and marker is WriteMarker.INVALID:
            record = replace(record, is_plan_copied=True)
        self.record = self.saved_record = record or RouterRecord(router)
        self.state = _INITIAL_STATES[marker]
        self.save_at_s = math.inf  # when to save a change that a restart must not undo
        self.has_failed_write = False  # the last one
        self._joined_until_s = math.inf  # of the last generation that the router was a member of
        self._max_lost_sequence = 0
        self._next_tag = int(now_s * 1e6) & _TAG_MASK  # as good as random
        self.lost_sequence = 0  # to announce, if this store is or may be a restored image
        self._has_valid_marker = marker is not WriteMarker.INVALID
        # The latest sequence in a store that may be a restored image, until the next plan.
        self._image_sequence = math.inf
        self._is_rebooted = marker is WriteMarker.EARLIER_BOOT
        # Above that of any write before this process's start. The end of a start dates it again.
        latest_sequence = self._compute_sequence_bound(now_s + 2 * settings.clock_error_s)
        self._start_sequence = math.inf if self._is_rebooted else latest_sequence | _TAG_MASK
        # A volume's snapshot can be restored without a reboot, and before cycle 0 no write is lost.
        # A store with a plan is from a later time, whatever the clock shows.
        may_be_restored = self._is_rebooted or not settings.is_before_epoch(now_s)
        may_be_restored |= self.record.plan is not None
        if record and self._has_valid_marker and may_be_restored:
            self._image_sequence = max([record.sequence, *record.witnessed_sequences.values()])
        self._responded_neighbours: set[int] = set()
        self._written_sequence = 0  # of the last request that this process began to write
        # The store may lack an acknowledged plan. A saved quarantine does not record its cause.
        self._may_be_stale = self.record.admits_at_s > -math.inf
        # A restart would admit nothing until then, whatever the witnesses say.
        is_marked = record is not None and self._has_valid_marker
        self._durable_admits_at_s = self.record.admits_at_s if is_marked else math.inf
        if record is None:
            self.discard_record(now_s)

    def is_quarantined(self, now_s: float) -> bool:
        return now_s < self.record.admits_at_s

    def is_resumable(self, now_s: float) -> bool:
        """Return whether a revocation is the only cause of a quarantine."""
        is_intact = self.state is StoreState.VERIFIED and not self._may_be_stale
        is_deferred = self.record.deferred_until_s > -math.inf
        return is_intact and not is_deferred and self.is_quarantined(now_s)

    def has_volatile_quarantine(self, now_s: float) -> bool:
        """Return whether a restart could verify the store, and so end the quarantine early."""
        is_unsaved = max(now_s, self._durable_admits_at_s) < self.record.admits_at_s
        return is_unsaved and self.state is not StoreState.VERIFIED

    def is_rolled_back(self, witnessed_sequence: int, now_s: float) -> bool:
        """A process that has written is rolled back only by a snapshot of its memory.

        A lost write no longer matters once a quarantine of the store has outlasted its lease.
        """
        written_at_s = (witnessed_sequence >> TAG_BIT_COUNT) / 1000
        written_at_s -= 2 * self._settings.clock_error_s
        lease_bound_s = self._settings.compute_lease_bound(written_at_s)
        was_distrusted = self._may_be_stale or self.state is not StoreState.VERIFIED
        if was_distrusted and lease_bound_s <= self.record.admits_at_s <= now_s:
            return False
        sequence = max(self.record.sequence, self._written_sequence)
        has_other_tag = (witnessed_sequence ^ sequence) & _TAG_MASK
        may_be_earlier = (
            self._written_sequence or witnessed_sequence <= self.record.max_lost_sequence
        )
        is_behind = witnessed_sequence > sequence and not (has_other_tag and may_be_earlier)
        return is_behind and self.state is not StoreState.LOST

    def record_rollback(self, witnessed_sequence: int) -> None:
        """Call this if ``is_rolled_back``. Only a restored image keeps its marker valid."""
        if self._has_valid_marker:
            self.lost_sequence = max(self.lost_sequence, witnessed_sequence)

    def is_older_than(self, lost_sequence: int) -> bool:
        """Return whether the store may be from the snapshot that lacks ``lost_sequence``."""
        return self._image_sequence < lost_sequence <= self._start_sequence

    def distrust_image(self, lost_sequence: int, is_starting: bool, now_s: float) -> None:
        """Call this if ``is_older_than``. The end of a start begins the quarantine itself."""
        self.lost_sequence, self._image_sequence = max(self.lost_sequence, lost_sequence), math.inf
        if self.state is not StoreState.LOST:
            self.state = StoreState.UNVERIFIABLE
            self.record = replace(self.record, is_plan_copied=True)
            if not is_starting:
                self.start_quarantine(now_s)

    def schedule_save(self, save_at_s: float = -math.inf) -> None:
        self.save_at_s = min(self.save_at_s, save_at_s)

    def record_write_result(self, record: RouterRecord, is_durable: bool, now_s: float) -> None:
        self.has_failed_write = not is_durable
        if is_durable:
            self._durable_admits_at_s = record.admits_at_s
        else:
            self.schedule_save(now_s + SAVE_RETRY_DELAY_S)

    def discard_record(self, now_s: float) -> None:
        self.state = StoreState.LOST
        self.record = RouterRecord(self.record.site)
        self.start_quarantine(now_s)

    def start_quarantine(self, now_s: float, lost_at_s: float = math.inf) -> None:
        """Count a lease from ``now_s``, unless the store is verified. Call on a confirmed clock.

        No plan that the store may have lost was accepted after ``lost_at_s``.
        """
        until_s = self._settings.compute_lease_bound(min(now_s, lost_at_s))
        latest_s = now_s + 2 * self._settings.clock_error_s
        max_sequence = self._compute_sequence_bound(latest_s) | _TAG_MASK
        if not self._is_rebooted:
            self._start_sequence = max_sequence
        if self.record.leased_plan and self.record.leased_plan.safe_at_s > until_s:
            self.state = StoreState.UNVERIFIABLE
        if self.state is StoreState.VERIFIED:
            return
        self._max_lost_sequence = max_sequence
        if self.state is not StoreState.UNVERIFIED:
            self.schedule_save()  # Otherwise each restart would count a new lease.
            self._may_be_stale = True
        if self.state is StoreState.LOST:
            # A witnessed sequence above a written one would make that write appear rolled back.
            sequence = (
                self._written_sequence or self._compute_sequence_bound(now_s) | self._next_tag
            )
            self.record = replace(
                self.record,
                empty_until_s=until_s,
                sequence=sequence,
                max_lost_sequence=self._max_lost_sequence,
                tag_bit_count=TAG_BIT_COUNT,
            )
        else:
            self.record = replace(self.record, quarantined_until_s=until_s)

    def record_response(self, neighbour: int, witnessed_sequence: int, topology: Topology) -> None:
        """Take a response that ``is_rolled_back`` has passed. No retired bundle has to respond."""
        self._responded_neighbours.add(neighbour)
        is_own = topology.find_connecting_arcs() & (topology.arc_tail == self.record.site)
        missing_count = len(set(topology.arc_head[is_own].tolist()) - self._responded_neighbours)
        sequence = self.record.sequence
        is_remembered = (self.record.settled_sequence or sequence) <= witnessed_sequence <= sequence
        if self.state is StoreState.UNVERIFIED and (missing_count < WITNESS_COUNT or is_remembered):
            if self.record is not self.saved_record:
                self.schedule_save()  # to end a saved quarantine
            self.state, self.record = StoreState.VERIFIED, self.saved_record

    def follow_generation(self, generation: Generation | None) -> None:
        """Take the highest generation of the router's slice."""
        record, plan = self.record, self.record.leased_plan
        if generation is None or record.is_member(generation):
            self._joined_until_s = generation.until_s if generation else -math.inf
            return
        planned_at_s = self._settings.get_cycle_start(plan.cycle) if plan else -math.inf
        until_s = max(generation.until_s, plan.safe_at_s if plan else -math.inf)
        if planned_at_s >= max(generation.until_s, self._joined_until_s):
            # The plan relies on a majority that has outlasted both generations.
            generation_ids = *record.generation_ids, generation.generation_id
            self.record = replace(record, generation_ids=generation_ids)
        elif until_s > record.quarantined_until_s and until_s != record.deferred_until_s:
            self.record = replace(record, quarantined_until_s=until_s)

    def limit_quarantine(self, is_clock_confirmed: bool, now_s: float) -> None:
        """Cut a quarantine that no lease can explain to one lease, and defer the rest.

        It probably dates from a clock that was ahead. But this clock may have been stopped, and
        plans from that time become valid when it comes.
        """
        record, max_until_s = self.record, self._settings.compute_lease_bound(now_s)
        max_until_s += self._settings.cycle_s  # for the differences of tolerated clocks
        if is_clock_confirmed and record.admits_at_s > max_until_s:
            until_s = self._settings.compute_lease_bound(now_s)
            self.record = replace(
                record,
                quarantined_until_s=until_s,
                empty_until_s=record.empty_until_s and until_s,
                deferred_until_s=record.admits_at_s,
            )
            self.schedule_save()
        elif record.admits_at_s < record.deferred_until_s <= max_until_s:
            self.record = replace(record, quarantined_until_s=record.deferred_until_s)

    def get_next_deadline(self, now_s: float) -> float:
        """Return when the quarantine ends, or a deferred one can begin."""
        admits_at_s, settings = self.record.admits_at_s, self._settings
        deadline_s = admits_at_s if now_s < admits_at_s else math.inf
        if admits_at_s < self.record.deferred_until_s:
            return min(deadline_s, settings.get_cycle_start(settings.get_cycle(now_s) + 1))
        return deadline_s

    def begin_write(
        self, record: RouterRecord, witnessed_sequence: int, now_s: float
    ) -> RouterRecord:
        """Return ``record``, the result of a request, with its sequence."""
        if self.state is StoreState.UNVERIFIED:
            self.state = StoreState.UNVERIFIABLE
        last_sequence = max(record.sequence, witnessed_sequence, self._written_sequence)
        sequence = max((last_sequence | _TAG_MASK) + 1, self._compute_sequence_bound(now_s))
        tag = self._next_tag if self._max_lost_sequence else record.sequence & _TAG_MASK
        self._written_sequence = min(sequence | tag, MAX_SEQUENCE)
        age_s = now_s - record.written_at_s
        settled_sequence = record.sequence if age_s > SETTLING_TIME_S else record.settled_sequence
        return replace(
            record,
            sequence=self._written_sequence,
            written_at_s=now_s,
            settled_sequence=settled_sequence if settled_sequence > INITIAL_SEQUENCE else 0,
            max_lost_sequence=max(record.max_lost_sequence, self._max_lost_sequence),
            tag_bit_count=TAG_BIT_COUNT,
        )

    def finish_write(self, record: RouterRecord) -> None:
        previous, self.record, self.saved_record = self.record, record, record
        if record.plan is not previous.plan:
            self.state, self._may_be_stale = StoreState.VERIFIED, False
            self._image_sequence = math.inf
        elif _get_quarantine(record) != _get_quarantine(previous):  # It began during the write.
            self.record = replace(
                record,
                empty_until_s=previous.empty_until_s,
                quarantined_until_s=previous.quarantined_until_s,
                deferred_until_s=previous.deferred_until_s,
                is_plan_copied=previous.is_plan_copied,
            )

    def _compute_sequence_bound(self, now_s: float) -> int:
        """Return the sequence of a write at ``now_s``, without its tag."""
        time_ms = int((now_s + 2 * self._settings.clock_error_s) * 1000)
        return min(max(time_ms, INITIAL_SEQUENCE) << TAG_BIT_COUNT, MAX_SEQUENCE - _TAG_MASK - 1)
