"""Whether a router may rely on its store, which a restore can silently replace. No I/O.

A store is *current* if it holds the router's last acknowledged write. Either of two facts shows it:

1. The write marker in the machine's memory names the record (see ``storage.write_marker``).
2. Every neighbour has heard a sequence of this router since its own start, and none a later one
   than the record's. No plan is acknowledged before some neighbour has heard its sequence.

A router without a live neighbour does acknowledge a fence, so that its slice keeps a quorum. After
fact 2 a router therefore forwards, but abstains from voting until its next plan or for one lease.

In any other state than CURRENT the router admits no traffic and has no vote::

    UNVERIFIED --fact 2--> CURRENT
    UNVERIFIED --a fence, whose reply says that the router holds nothing--> QUARANTINED
    UNVERIFIED, CURRENT, QUARANTINED --a neighbour has heard a later sequence--> LOST
    UNVERIFIED, QUARANTINED, LOST --a new plan, or the end of every earlier lease--> CURRENT

Only LOST discards the plan. See journal/fail-closed-recovery.md.
"""

import math
from collections.abc import Collection
from dataclasses import replace
from enum import Enum, auto

from geltrun.model.link_state import MAX_SEQUENCE
from geltrun.model.messages import UNVERIFIED_SEQUENCE
from geltrun.model.settings import ClusterSettings
from geltrun.router.lease import RouterRecord


class StoreState(Enum):
    CURRENT = auto()
    UNVERIFIED = auto()
    QUARANTINED = auto()
    LOST = auto()


class Recovery:
    """Holds ``record``, the record in force."""

    def __init__(
        self,
        site: int,
        settings: ClusterSettings,
        record: RouterRecord | None,
        has_marker: bool,
        now_s: float,
    ) -> None:
        self._site = site
        self._settings = settings
        self._witnesses: set[int] = set()  # the neighbours for which fact 2 holds
        self._written_sequence = 0  # of the last request that this process began to write
        self.essential_sequence = 0  # of the last write that changed what the router may admit
        self.state, self.ends_at_s = StoreState.CURRENT, math.inf
        if record is None:
            self.discard_record(now_s)
            return
        self.record = replace(record, sequence=max(record.sequence, RouterRecord.sequence))
        self.essential_sequence = self.record.sequence
        if has_marker and record.is_verified:
            self._accept_record(now_s)
        else:
            self.state, self.record = StoreState.UNVERIFIED, replace(self.record, is_verified=False)
            self.restart_timer(now_s)

    @property
    def announced_sequence(self) -> int:
        """An unverified sequence must not come back as a neighbour's evidence for itself."""
        return self.record.sequence if self.record.is_verified else UNVERIFIED_SEQUENCE

    def is_rolled_back(self, witnessed_sequence: int) -> bool:
        is_behind = witnessed_sequence > self.record.sequence
        return is_behind and not self._written_sequence and self.state is not StoreState.LOST

    def discard_record(self, now_s: float) -> None:
        self.state, self.ends_at_s = StoreState.LOST, self._settings.compute_lease_bound(now_s)
        self.record = RouterRecord(
            self._site, empty_until_s=self.ends_at_s, sequence=self._compute_sequence_bound(now_s)
        )

    def restart_timer(self, now_s: float) -> None:
        """Count the lease from ``now_s``, as the clock may have been wrong since the start."""
        if self.state is StoreState.LOST:
            self.discard_record(now_s)
        elif self.state is StoreState.UNVERIFIED:
            self.ends_at_s = self._settings.compute_lease_bound(now_s)
        else:
            self._accept_record(now_s)

    def record_witness(self, neighbour: int, sequence: int) -> None:
        """Take the highest ``sequence`` that ``neighbour`` has heard from this router."""
        if UNVERIFIED_SEQUENCE < sequence <= self.record.sequence:
            self._witnesses.add(neighbour)

    def verify_store(self, neighbours: Collection[int], now_s: float) -> None:
        if self.state is StoreState.UNVERIFIED and self._witnesses.issuperset(neighbours):
            self.record = replace(self.record, abstains_until_s=self.ends_at_s)
            self._accept_record(now_s)

    def record_clock_step(self, step_s: float) -> None:
        self.ends_at_s += step_s

    def begin_write(
        self, record: RouterRecord, witnessed_sequence: int, now_s: float
    ) -> RouterRecord:
        """Return ``record``, the result of a request, with its sequence and its quarantine."""
        if self.state is StoreState.UNVERIFIED:
            self.state = StoreState.QUARANTINED
        is_current = self.state is StoreState.CURRENT
        clock_sequence = int(now_s * 1000) if is_current else self._compute_sequence_bound(now_s)
        last_sequence = max(record.sequence, witnessed_sequence, self._written_sequence)
        self._written_sequence = min(max(last_sequence + 1, clock_sequence), MAX_SEQUENCE)
        until_s = -math.inf if is_current or record.plan is not self.record.plan else self.ends_at_s
        return replace(
            record, sequence=self._written_sequence, is_verified=True, quarantined_until_s=until_s
        )

    def finish_write(self, record: RouterRecord) -> None:
        if record.plan is not self.record.plan or self.state is not StoreState.CURRENT:
            self.essential_sequence = record.sequence
        if record.plan is not self.record.plan:
            self.state, self.ends_at_s = StoreState.CURRENT, math.inf
        self.record = record

    def advance(self, now_s: float) -> None:
        if now_s >= self.ends_at_s:
            self.state, self.ends_at_s = StoreState.CURRENT, math.inf
            self.record = replace(self.record, is_verified=True)

    def _accept_record(self, now_s: float) -> None:
        """The record is the latest one, but may itself have been written during a quarantine."""
        # Unlike empty_until_s, ends_at_s follows the steps of the clock.
        self.state = StoreState.QUARANTINED
        empty_until_s = self.record.empty_until_s or -math.inf
        self.ends_at_s = max(self.record.quarantined_until_s, empty_until_s)
        self.record = replace(self.record, is_verified=True)
        self.advance(now_s)

    def _compute_sequence_bound(self, now_s: float) -> int:
        """Return a sequence above any that a lost write had, on any tolerated clock."""
        return max(int((now_s + 2 * self._settings.clock_error_s) * 1000), RouterRecord.sequence)
