"""What each slice may be holding of a router's arcs, and so what can be granted to another.

Invariant: on each arc, at every instant, the largest shares that the slices' headends hold sum to
at most 1, whichever grants they received and whenever the owner restarts.

A slice's *reservation* is its maximum share over the grants that one of its headends may hold. A
grant leaves the reservation when its lease has ended on every clock, or when all routers of the
slice have acknowledged a later revision. A new grant exceeds the reservations only by capacity that
none of them covers. So capacity moves in two phases: one slice shrinks, and then another grows.

An owner that has lost its memory treats its earlier grants as one that reserves everything.
So does one whose clock has stepped, since it cannot time their leases. Until that reservation ends
it repeats its last grant, which raises no slice's largest share.
"""

import math
from dataclasses import dataclass, replace

import numpy as np

from geltrun.model.arrays import FloatArray, resize_with_zeros
from geltrun.router.shares.timing import ShareTiming
from geltrun.te.shares.division import raise_shares


@dataclass(frozen=True, eq=False)
class Grant:
    """The last grant of one revision. Within a revision shares only grow."""

    revised_at_s: float
    issued_at_s: float
    share: FloatArray  # [slice, outgoing arc]

    @classmethod
    def build_unknown(cls, shape: tuple[int, ...], time_s: float) -> "Grant":
        return cls(time_s, time_s, np.full(shape, math.inf))


class ShareOwner:
    def __init__(
        self, earlier_grant: Grant, timing: ShareTiming, last_grant: Grant | None = None
    ) -> None:
        """``earlier_grant`` bounds the times and shares of every grant before this start.

        ``last_grant`` is the last of those, if it is known.
        """
        self._timing = timing
        self.last_grant = last_grant
        self.grants = [earlier_grant]
        self.acknowledged_at_s = np.full(len(earlier_grant.share), -math.inf)  # [slice]

    @property
    def grant(self) -> Grant:
        return self.grants[-1]

    def record_acknowledgments(self, acknowledged_at_s: FloatArray) -> bool:
        """Return whether any is new. One after the last revision predates a backward clock step."""
        is_known = acknowledged_at_s <= self.grant.revised_at_s
        acknowledged_at_s = np.where(is_known, acknowledged_at_s, -math.inf)
        is_new = bool((acknowledged_at_s > self.acknowledged_at_s).any())
        self.acknowledged_at_s = np.maximum(self.acknowledged_at_s, acknowledged_at_s)
        return is_new

    def issue_grant(self, target: FloatArray, now_s: float) -> FloatArray:
        """Grant as much of ``target`` as is safe, and return the reservations that are certain.

        ``now_s`` must be later than the last grant.
        """
        reserved = self._compute_reservations(now_s)
        if is_unknown := np.isinf(reserved).any():
            share = reserved = np.zeros_like(target)
            if self.last_grant:
                share = resize_with_zeros(self.last_grant.share, target.shape[1])
        else:
            share = np.minimum(raise_shares(reserved, target), target)
        is_reduced = bool((share < self.grant.share).any())
        revised_at_s = now_s if is_reduced else self.grants.pop().revised_at_s
        oldest_held_at_s = self.acknowledged_at_s.min()
        self.grants = [
            grant
            for grant in self.grants
            if grant.revised_at_s >= oldest_held_at_s and now_s < self._get_release_time(grant)
        ]
        self.last_grant = Grant(revised_at_s, now_s, share)
        self.grants.append(self.last_grant)
        return reserved if is_unknown else np.maximum(reserved, share)

    def get_next_release_time(self) -> float:
        """Return when a superseded grant's reservation ends without acknowledgments."""
        return self._get_release_time(self.grants[0]) if len(self.grants) > 1 else math.inf

    def resize_arcs(self, arc_count: int) -> None:
        """Follow a topology with more or fewer arcs. No headend holds a grant of a new arc."""
        self.grants = [
            replace(grant, share=resize_with_zeros(grant.share, arc_count)) for grant in self.grants
        ]

    def _get_release_time(self, grant: Grant) -> float:
        return grant.issued_at_s + self._timing.lease_s + self._timing.clock_margin_s

    def _compute_reservations(self, now_s: float) -> FloatArray:
        reserved = np.zeros_like(self.grant.share)
        for grant in self.grants:
            if now_s < self._get_release_time(grant):
                is_held = self.acknowledged_at_s <= grant.revised_at_s
                np.maximum(reserved, grant.share, out=reserved, where=is_held[:, None])
        return reserved
