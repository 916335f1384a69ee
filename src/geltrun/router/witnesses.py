"""Neighbours as witnesses of each other's durable writes. No I/O.

Each link-state update carries the sequence of the sender's durable record, and the highest sequence
that the sender has heard from the receiver. A router holds each reply to its controller until two
neighbours have confirmed its sequence in that way. ``router.recovery`` relies on them.
"""

import math
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Sequence

from geltrun.model.messages import INITIAL_SEQUENCE, LinkStateUpdate

# The nearest neighbours are told of each write at once.
WITNESS_COUNT = 2
# If a reply is still held then, two more are asked, and after as long again all of the others.
CONFIRMATION_TIMEOUT_S = 0.25
# Otherwise they are told after this long without a further write, so that they delay no rollout.
# During a series of writes they are told once per interval. Hellos tell them too.
NOTIFICATION_DELAY_S, NOTIFICATION_INTERVAL_S = 0.5, 3.0
# A witness saves a sequence this long after confirming it, so that no reply waits for its disk.
SAVE_DELAY_S = 1.0
MAX_HELD_REPLIES = 32  # While the witnesses are silent, the oldest are dropped.
MAX_HEARD_WRITES = 64  # of each neighbour; its witnesses are a few writes apart


class Witnesses:
    """Each ``neighbours`` argument lists those whose bundles are up, nearest first."""

    def __init__(self) -> None:
        self.sequence = INITIAL_SEQUENCE  # of this router's record
        # Each by neighbour:
        self.heard_sequences: dict[int, int] = {}  # of its record
        self.confirmed_sequences: dict[int, int] = {}  # of this router's record
        self._announced_sequences: dict[int, int] = {}
        self.has_unsaved_sequence = False  # of a neighbour
        # Of a write that a restored image lacks (see ``router.recovery``): sent, and highest heard.
        self.lost_sequence = self.heard_lost_sequence = 0
        self._witnessed_losses: set[tuple[int, int]] = set()  # neighbour and lost sequence
        self._heard_writes = defaultdict[int, deque[int]](lambda: deque(maxlen=MAX_HEARD_WRITES))
        self._overdue_sequence = 0  # announced to more neighbours
        self._overdue_count: int | None = None  # of those; None for all
        self._timeout_s = CONFIRMATION_TIMEOUT_S  # of the last held reply
        self._notified_sequence = 0  # sent to all neighbours, without asking for a confirmation
        self._notified_at_s, self._notify_at_s = -math.inf, math.inf
        self._notify_by_s = math.inf  # however many writes follow
        self.receivers: set[int] = set()  # the neighbours that are due an update
        self.held_replies: deque[tuple[int, Callable[[], None]]] = deque(maxlen=MAX_HELD_REPLIES)
        self._overdue_at_s = math.inf

    def get_next_deadline(self) -> float:
        """Return when to call ``release_replies`` again."""
        return min(self._overdue_at_s, self._notify_at_s)

    def hold_reply(self, send_reply: Callable[[], None], timeout_s: float, now_s: float) -> None:
        self.held_replies.append((self.sequence, send_reply))
        self._overdue_at_s = min(self._overdue_at_s, now_s + timeout_s)
        self._timeout_s = timeout_s
        if self._notified_sequence != self.sequence:
            self._notify_by_s = min(self._notify_by_s, now_s + NOTIFICATION_INTERVAL_S)
            quiet_at_s = now_s + max(timeout_s, NOTIFICATION_DELAY_S)
            ready_at_s = max(quiet_at_s, self._notified_at_s + NOTIFICATION_INTERVAL_S)
            self._notify_at_s = min(ready_at_s, self._notify_by_s)

    def release_replies(self, neighbours: Sequence[int], now_s: float) -> None:
        while self.can_release_reply(neighbours):
            self.held_replies.popleft()[1]()
        if not self.held_replies:
            self._overdue_at_s = math.inf
        elif now_s >= self._overdue_at_s:
            # A new write must not start over, or a series of them would never ask all.
            is_first = self.held_replies[0][0] > self._overdue_sequence
            self._overdue_count = 2 * WITNESS_COUNT if is_first else None
            self._overdue_at_s = now_s + self._timeout_s if is_first else math.inf
            self._overdue_sequence = self.sequence
        if now_s >= self._notify_at_s:
            self._notify_at_s = self._notify_by_s = math.inf
            self._notified_sequence, self._notified_at_s = self.sequence, now_s
            self.receivers.update(neighbours[WITNESS_COUNT:])

    def announce_lost_sequence(self, sequence: int, neighbours: Iterable[int]) -> None:
        if sequence > self.lost_sequence:
            self.lost_sequence = sequence
            self.receivers.update(neighbours)

    def needs_confirmation(self, neighbour: int) -> bool:
        announced_sequence = self._announced_sequences.get(neighbour, 0)
        return announced_sequence > self.confirmed_sequences.get(neighbour, 0)

    def record_update(self, neighbour: int, update: LinkStateUpdate) -> None:
        # A neighbour that has told this router of a write was restored after this router started,
        # unless the store has that write too. So its loss is no evidence against the store.
        heard_writes = self._heard_writes[neighbour]
        if update.lost_sequence and (
            update.lost_sequence == self.heard_sequences.get(neighbour)
            or update.lost_sequence in heard_writes
        ):
            self._witnessed_losses.add((neighbour, update.lost_sequence))
        if (neighbour, update.lost_sequence) not in self._witnessed_losses:
            self.heard_lost_sequence = max(self.heard_lost_sequence, update.lost_sequence)
        is_new = update.record_sequence > self.heard_sequences.get(neighbour, INITIAL_SEQUENCE)
        self.has_unsaved_sequence |= is_new
        if is_new:
            heard_writes.append(update.record_sequence)
        for sequences, sequence in (
            (self.heard_sequences, update.record_sequence),
            (self.confirmed_sequences, update.witnessed_sequence),
        ):
            sequences[neighbour] = max(sequences.get(neighbour, 0), sequence)
        if update.needs_confirmation:
            self.receivers.add(neighbour)

    def take_receivers(self, neighbours: Sequence[int]) -> set[int]:
        """Return the neighbours that are due an announcement or a confirmation."""
        receivers, self.receivers = self.receivers, set()
        is_overdue = self._overdue_sequence == self.sequence
        for neighbour in neighbours[: self._overdue_count if is_overdue else WITNESS_COUNT]:
            if self._announced_sequences.get(neighbour) != self.sequence:
                self._announced_sequences[neighbour] = self.sequence
                receivers.add(neighbour)
        return receivers

    def can_release_reply(self, neighbours: Sequence[int]) -> bool:
        """A router with fewer neighbours needs them all, so it never waits for a missing one."""
        if not self.held_replies:
            return False
        sequence = self.held_replies[0][0]
        witness_count = sum(each >= sequence for each in self.confirmed_sequences.values())
        return witness_count >= min(WITNESS_COUNT, len(neighbours))
