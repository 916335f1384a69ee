"""The votes by which routers confirm a time. No I/O.

A *vote* is a router's wall clock. It *supports* a time within ``radius_s`` of it. Two majorities
have a voter in common, so two times that majorities support are at most twice that radius apart.

Every offset says how far a time is ahead of this router's node clock.
"""

import statistics
from collections.abc import Mapping
from typing import NamedTuple

VOTE_RESOLUTION_S = 0.005  # a smaller difference of two wall clocks is not announced
# A vote is kept within this many radii of the clock. One from further away could be outdated: its
# voter has another time, and so no bundle over which to revise it.
MAX_DISTANCE_RADII = 4


class Votes(NamedTuple):
    """A router's table as it is sent. Most votes equal the sender's clock, and have no offset."""

    voters: frozenset[int]  # those that support the sender's clock
    offsets_s: Mapping[int, float]  # by voter, from the sender's clock


NO_VOTES = Votes(frozenset(), {})


class VoteTable:
    def __init__(self, radius_s: float) -> None:
        self.radius_s = radius_s
        self.version = 0  # increases with each change
        self._offsets_s: dict[int, float] = {}  # by voter
        self._direct_offsets_s: Mapping[int, float] = {}  # those that the router has measured
        # By neighbour: its last votes, and the offset of its clock. They count again after a step.
        self._peer_votes: dict[int, tuple[Votes, float]] = {}
        self._encoded_votes: Votes | None = None

    @property
    def voter_count(self) -> int:
        return len(self._offsets_s)

    def encode_votes(self) -> Votes:
        if self._encoded_votes is None:
            offsets_s = self._offsets_s.items()
            self._encoded_votes = Votes(
                frozenset(
                    router for router, offset_s in offsets_s if abs(offset_s) <= self.radius_s
                ),
                {router: each for router, each in offsets_s if abs(each) > VOTE_RESOLUTION_S},
            )
        return self._encoded_votes

    def set_direct_votes(self, offsets_s: Mapping[int, float]) -> None:
        """These replace whatever neighbours report of the same voters."""
        self._direct_offsets_s = offsets_s
        for router, offset_s in offsets_s.items():
            self._set_vote(router, offset_s)

    def merge_votes(self, peer: int, votes: Votes, peer_offset_s: float) -> None:
        if self._peer_votes.get(peer) != (votes, peer_offset_s):
            self._peer_votes[peer] = votes, peer_offset_s
            self._add_votes(votes, peer_offset_s)

    def discard_peer(self, peer: int) -> None:
        self._peer_votes.pop(peer, None)

    def clear_votes(self) -> None:
        self._offsets_s, self._direct_offsets_s, self._peer_votes = {}, {}, {}
        self.version, self._encoded_votes = self.version + 1, None

    def record_step(self, step_s: float) -> None:
        """The node clock has stepped by ``step_s``."""
        offsets_s, peer_votes = self._offsets_s, self._peer_votes
        self.clear_votes()
        for router, offset_s in offsets_s.items():
            self._set_vote(router, offset_s - step_s)
        for peer, (votes, peer_offset_s) in peer_votes.items():
            self.merge_votes(peer, votes, peer_offset_s - step_s)

    def has_quorum(self, router_count: int) -> bool:
        return 2 * self.voter_count > router_count

    def has_majority(self, time_offset_s: float, radius_s: float, router_count: int) -> bool:
        """Return whether most of ``router_count`` votes are within ``radius_s`` of that time."""
        offsets_s = self._offsets_s.values()
        return 2 * sum(abs(each - time_offset_s) <= radius_s for each in offsets_s) > router_count

    def find_elected_offset(self, router_count: int) -> float | None:
        """Return the median vote, if a majority supports it.

        It does once all have voted, if all are within ``radius_s`` of true time. Until then, the
        middle between two equal groups is no candidate: one of them may be wrong.
        """
        offsets_s = self._offsets_s.values()
        if not self.has_quorum(router_count):
            return None
        is_complete = len(offsets_s) >= router_count
        median_s = (statistics.median if is_complete else statistics.median_low)(offsets_s)
        return median_s if self.has_majority(median_s, self.radius_s, router_count) else None

    def find_supported_offset(self, router_count: int) -> float | None:
        """Return the time nearest to the median vote that a majority supports, if there is one."""
        offsets_s, radius_s = sorted(self._offsets_s.values()), self.radius_s
        median_s = statistics.median(offsets_s or [0.0])
        candidates_s = (
            min(max(median_s, high_s - radius_s), low_s + radius_s)
            for low_s, high_s in zip(offsets_s, offsets_s[router_count // 2 :], strict=False)
            if high_s - low_s <= 2 * radius_s
        )
        return min(candidates_s, key=lambda each: abs(each - median_s), default=None)

    def _add_votes(self, votes: Votes, peer_offset_s: float) -> None:
        """Of two different votes of one router, the one that is nearer to this clock counts."""
        for router in votes.voters.union(votes.offsets_s).difference(self._direct_offsets_s):
            offset_s = peer_offset_s + votes.offsets_s.get(router, 0.0)
            known_s = self._offsets_s.get(router)
            if known_s is None or abs(offset_s) + self.radius_s / 2 < abs(known_s):
                self._set_vote(router, offset_s)

    def _set_vote(self, router: int, offset_s: float) -> None:
        known_s = self._offsets_s.get(router)
        if abs(offset_s) <= MAX_DISTANCE_RADII * self.radius_s:
            if known_s is not None and abs(offset_s - known_s) <= VOTE_RESOLUTION_S:
                return
            self._offsets_s[router] = offset_s
        elif self._offsets_s.pop(router, None) is None:
            return
        self.version, self._encoded_votes = self.version + 1, None
