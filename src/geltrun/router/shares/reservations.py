"""What each slice may be using of a router's arcs, and so what can be granted to another.

A slice's *reservation* at a time is the most that its headends may then use (see ``grants``):
the maximum over the grants that not all of them have replaced, and its provisioned share if the
acknowledged lease has ended.

Invariant: on each arc, now and at every later time, the reservations sum to at most 1, even if no
further message arrives. They grow only when a lease ends. So a new grant must fit now, and at the
end of each lease that does not outlast its loan. After the last loan, no slice exceeds its
provisioned share. Capacity thus moves in two phases: one slice shrinks, and then another grows.

An owner that has restarted treats its earlier grants as one loan of everything. It issues *recalls*
until all slices have acknowledged one or that loan has ended. A recall only ends the loan.
"""

import math
from dataclasses import dataclass, replace

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, resize_with_zeros
from geltrun.router.shares.timing import ShareTiming
from geltrun.te.shares.division import raise_shares
from geltrun.te.shares.settings import MIN_SHARE_FRACTION

SUM_TOLERANCE = 1e-9


@dataclass(frozen=True, eq=False)
class Grant:
    """The last grant of one revision. Within a revision shares only grow."""

    issued_at_s: float
    revised_at_s: float
    loan_end_s: float  # -inf for a recall
    share: FloatArray  # [slice, outgoing arc], as are all shares of an owner


class ShareReservations:
    def __init__(
        self,
        min_share: FloatArray,
        max_share: FloatArray,
        timing: ShareTiming,
        now_s: float,
        is_first_start: bool,
    ) -> None:
        """At a first start, ``now_s`` is the time of the implicit grant of ``min_share``."""
        self._timing = timing
        self._min_share, self._max_share = min_share, max_share
        self._acknowledged_s = np.full((2, len(min_share)), -math.inf)
        share, loan_end_s = np.full_like(min_share, math.inf), now_s + timing.lease_s
        if is_first_start:
            share, loan_end_s = min_share, now_s
            self.record_acknowledgments(np.array([[now_s], [now_s + timing.lease_s]]), True)
        else:
            now_s += timing.clock_margin_s  # The clock before the restart may have been ahead.
        self._grants = [Grant(now_s, now_s, loan_end_s, share)]

    @property
    def grant(self) -> Grant:
        return self._grants[-1]

    @property
    def lease_end_s(self) -> FloatArray:
        """[slice]"""
        lease_end_s: FloatArray = self._acknowledged_s[1]
        return lease_end_s

    def set_provisioned_shares(self, min_share: FloatArray, max_share: FloatArray) -> None:
        """The holder of a recall may use its provisioned share, whatever that becomes."""
        self._min_share, self._max_share = min_share, max_share
        for index, grant in enumerate(self._grants):
            share = max_share if grant.loan_end_s == -math.inf else grant.share
            self._grants[index] = replace(grant, share=resize_with_zeros(share, min_share.shape[1]))

    def record_acknowledgments(self, time_s: FloatArray, is_valid: BoolArray | bool) -> None:
        """``time_s[2, slice]`` is an acknowledgment's ``time_s[1:]``."""
        np.maximum(self._acknowledged_s, time_s, out=self._acknowledged_s, where=is_valid)

    def issue_grant(self, target: FloatArray, lease_end_s: float, now_s: float) -> None:
        """Grant as much of ``target`` as is safe, with loans that end before ``lease_end_s``.

        ``now_s`` must be later than the last grant.
        """
        timing, previous = self._timing, self.grant
        # No headend renews the lease of a grant that is older than a lease.
        oldest_s = max(self._acknowledged_s[0].min(), now_s - 2 * timing.lease_s)
        self._grants = [grant for grant in self._grants[:-1] if grant.issued_at_s >= oldest_s]
        self._grants.append(previous)
        loan_end_s = min(lease_end_s, now_s + timing.lease_s) - timing.clock_margin_s
        last_end_s = max(loan_end_s, *(grant.loan_end_s for grant in self._grants))
        share = target
        for time_s in {now_s, *self.lease_end_s.clip(min=now_s).tolist()}:
            if time_s == now_s or time_s - timing.clock_margin_s < last_end_s:
                share = np.minimum(share, self._fit_target(target, time_s))
        if np.isnan(share).any():
            share, loan_end_s = self._max_share, -math.inf
        is_revised = loan_end_s < previous.loan_end_s or bool((share < previous.share).any())
        is_revised |= previous.loan_end_s == -math.inf < loan_end_s
        revised_at_s = now_s if is_revised else self._grants.pop().revised_at_s
        self._grants.append(Grant(now_s, revised_at_s, loan_end_s, share))

    def compute_reservations(self, time_s: float, is_lower_bound: bool = False) -> FloatArray:
        """The reservation of a slice that may hold a loan from before a restart is infinite."""
        oldest_grant_s, lease_end_s = self._acknowledged_s[:, :, None]
        provisioned_share = self._min_share if is_lower_bound else self._max_share
        reserved = provisioned_share * np.where(lease_end_s <= time_s, 1.0, MIN_SHARE_FRACTION)
        for grant in self._grants:
            share = grant.share
            if grant.loan_end_s <= time_s - self._timing.clock_margin_s:
                share = np.minimum(share, self._max_share)
            is_held = grant is self.grant or oldest_grant_s <= grant.issued_at_s
            np.maximum(reserved, share, out=reserved, where=is_held)
        return reserved

    def find_next_change(self, time_s: float) -> float:
        """Return when the reservations next change, after ``time_s``."""
        margin_s = self._timing.clock_margin_s
        ends_s = [math.nextafter(grant.loan_end_s + margin_s, math.inf) for grant in self._grants]
        return min((s for s in ends_s + self.lease_end_s.tolist() if s > time_s), default=math.inf)

    def _fit_target(self, target: FloatArray, time_s: float) -> FloatArray:
        """Return the reservations at ``time_s`` raised toward ``target``; NaN if unknown."""
        reserved = self.compute_reservations(time_s)
        total = reserved.sum(axis=0)
        if np.isinf(total).any():
            return np.full_like(target, math.nan)
        # In a migration, the provisioned shares of two deployments can exceed the capacity.
        share = np.maximum(reserved, target)
        if (is_full := share.sum(axis=0) > 1).any():
            np.copyto(share, raise_shares(reserved, target), where=is_full)
        if (is_overbooked := total > 1 + SUM_TOLERANCE).any():
            reserved = self.compute_reservations(time_s, is_lower_bound=True)
            np.minimum(reserved, self._min_share, out=share, where=is_overbooked)
        return share
