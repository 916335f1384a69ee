"""Neighbours as witnesses of each other's durable writes. No I/O.

Each link-state update carries the sequence of the sender's durable record, and the highest sequence
that the sender has heard from the receiver. A router holds each reply to its controller until two
neighbours have confirmed its sequence in that way. ``router.recovery`` relies on them.
"""

from collections.abc import Sequence

from geltrun.model.messages import INITIAL_SEQUENCE, LinkStateUpdate

# The nearest neighbours are told of each write at once. The others hear of it with the next hello
# or advertisement.
WITNESS_COUNT = 2
# After this long without their confirmations, all neighbours are told.
CONFIRMATION_TIMEOUT_S = 0.25


class Witnesses:
    """Each ``neighbours`` argument lists those whose bundles are up, nearest first."""

    def __init__(self) -> None:
        self.sequence = INITIAL_SEQUENCE  # of this router's record
        # Each by neighbour:
        self.heard_sequences: dict[int, int] = {}  # of its record
        self.confirmed_sequences: dict[int, int] = {}  # of this router's record
        self._announced_sequences: dict[int, int] = {}
        self._overdue_sequence = 0  # announced to all neighbours
        self._neighbours_to_confirm: set[int] = set()

    def is_witnessed(self, sequence: int, neighbours: Sequence[int]) -> bool:
        """A router with fewer neighbours needs them all, so it never waits for a missing one."""
        witness_count = sum(each >= sequence for each in self.confirmed_sequences.values())
        return witness_count >= min(WITNESS_COUNT, len(neighbours))

    def needs_confirmation(self, neighbour: int) -> bool:
        announced_sequence = self._announced_sequences.get(neighbour, 0)
        return announced_sequence > self.confirmed_sequences.get(neighbour, 0)

    def announce_to_all(self) -> None:
        self._overdue_sequence = self.sequence

    def record_update(self, neighbour: int, update: LinkStateUpdate) -> None:
        for sequences, sequence in (
            (self.heard_sequences, update.record_sequence),
            (self.confirmed_sequences, update.witnessed_sequence),
        ):
            sequences[neighbour] = max(sequences.get(neighbour, 0), sequence)
        if update.needs_confirmation:
            self._neighbours_to_confirm.add(neighbour)

    def take_receivers(self, neighbours: Sequence[int]) -> set[int]:
        """Return the neighbours that are due an announcement or a confirmation."""
        receivers, self._neighbours_to_confirm = self._neighbours_to_confirm, set()
        is_overdue = self._overdue_sequence == self.sequence
        for neighbour in neighbours if is_overdue else neighbours[:WITNESS_COUNT]:
            if self._announced_sequences.get(neighbour) != self.sequence:
                self._announced_sequences[neighbour] = self.sequence
                receivers.add(neighbour)
        return receivers
