"""What each slice may be using of a router's arcs, and so what can be granted to another.

``model.reservations`` defines the reservation of a slice, and ``grants`` what its headends use.

Invariant: on each arc, now and at every later time, the reservations sum to at most 1, even if no
further message arrives. They grow only when a lease ends. So a new grant must fit now, and at the
end of each lease that does not outlast its loan. After the last loan, no slice exceeds its
provisioned share. Capacity thus moves in two phases: one slice shrinks, and then another grows.

In a migration, all slices are within the provisioned shares of the same deployment at any instant
(see ``model.migration``). An owner does not know which, so a grant must fit under each of the two.

An owner that has restarted treats its earlier grants as one loan of everything. It issues *recalls*
until all slices have acknowledged one or that loan has ended. A recall only ends the loan,
and its ``loan_end_s`` is -inf.
"""

import math
from dataclasses import replace

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, resize_with_zeros
from geltrun.model.reservations import Grant, Reservation
from geltrun.router.shares.timing import ShareTiming
from geltrun.te.shares.division import raise_shares
from geltrun.te.shares.settings import MIN_SHARE_FRACTION

SUM_TOLERANCE = 1e-9


class ShareReservations(Reservation):
    """Holds the last grant of each revision. Shares are ``[slice, outgoing arc]``."""

    def __init__(
        self, deployment_share: FloatArray, timing: ShareTiming, now_s: float, is_first_start: bool
    ) -> None:
        """Earlier grants precede ``now_s``. A first start grants the provisioned shares."""
        self._timing = timing
        self._deployment_share = deployment_share  # [deployment, slice, outgoing arc]
        self._max_share = max_share = deployment_share.max(axis=0)
        if is_first_start:
            super().__init__(Grant(max_share, now_s, now_s, now_s), now_s + timing.lease_s)
        else:
            share, loan_end_s = np.full_like(max_share, math.inf), now_s + timing.lease_s
            super().__init__(Grant(share, loan_end_s, now_s, now_s))

    def set_provisioned_shares(self, deployment_share: FloatArray) -> None:
        """The holder of a recall may use its provisioned share, whatever that becomes."""
        self._deployment_share = deployment_share
        self._max_share = max_share = deployment_share.max(axis=0)
        for index, grant in enumerate(self.grants):
            share = max_share if grant.loan_end_s == -math.inf else grant.share
            self.grants[index] = replace(grant, share=resize_with_zeros(share, max_share.shape[1]))

    def record_acknowledgments(self, time_s: FloatArray, is_valid: BoolArray | bool) -> None:
        """``time_s[2, slice]`` is an acknowledgment's ``time_s[1:]``."""
        np.maximum(self.acknowledged_s, time_s[0], out=self.acknowledged_s, where=is_valid)
        np.maximum(self.lease_end_s, time_s[1], out=self.lease_end_s, where=is_valid)

    def issue_grant(self, target: FloatArray, lease_end_s: float, now_s: float) -> None:
        """Grant as much of ``target`` as is safe, with loans that end before ``lease_end_s``."""
        timing, previous = self._timing, self.grant
        # No headend renews the lease of a grant that is older than a lease.
        oldest_s = max(self.acknowledged_s.min(), now_s - 2 * timing.lease_s)
        self.grants = [grant for grant in self.grants[:-1] if grant.issued_at_s >= oldest_s]
        self.grants.append(previous)
        loan_end_s = min(lease_end_s, now_s + timing.lease_s) - timing.clock_margin_s
        last_end_s = max(loan_end_s, *(grant.loan_end_s for grant in self.grants))
        share = target
        for time_s in {now_s, *self.lease_end_s.clip(min=now_s).tolist()}:
            if time_s == now_s or time_s - timing.clock_margin_s < last_end_s:
                for provisioned in self._deployment_share:
                    share = np.minimum(share, self._fit_target(target, provisioned, time_s))
        if np.isnan(share).any():
            share, loan_end_s = self._max_share, -math.inf
        is_revised = loan_end_s < previous.loan_end_s or bool((share < previous.share).any())
        is_revised |= previous.loan_end_s == -math.inf < loan_end_s
        issued_at_s = max(now_s, math.nextafter(previous.issued_at_s, math.inf))
        revised_at_s = issued_at_s if is_revised else self.grants.pop().revised_at_s
        self.grants.append(Grant(share, loan_end_s, issued_at_s, revised_at_s))

    def compute_reservations(
        self, time_s: float, provisioned: FloatArray | None = None
    ) -> FloatArray:
        """The reservation of a slice that may hold a loan from before a restart is infinite."""
        provisioned = self._max_share if provisioned is None else provisioned
        reserved = self.compute_max_share(provisioned, time_s - self._timing.clock_margin_s, time_s)
        np.maximum(reserved, MIN_SHARE_FRACTION * provisioned, out=reserved)
        return reserved

    def find_next_change(self, time_s: float) -> float:
        """Return when the reservations next change, after ``time_s``."""
        margin_s = self._timing.clock_margin_s
        ends_s = [math.nextafter(grant.loan_end_s + margin_s, math.inf) for grant in self.grants]
        return min((s for s in ends_s + self.lease_end_s.tolist() if s > time_s), default=math.inf)

    def _fit_target(self, target: FloatArray, provisioned: FloatArray, time_s: float) -> FloatArray:
        """Return the reservations at ``time_s`` raised toward ``target``; NaN if unknown."""
        reserved = self.compute_reservations(time_s, provisioned)
        total = reserved.sum(axis=0)
        if np.isinf(total).any():
            return np.full_like(target, math.nan)
        share = np.maximum(reserved, target)
        if (is_full := share.sum(axis=0) > 1).any():
            np.copyto(share, raise_shares(reserved, target), where=is_full)
        if (is_overbooked := total > 1 + SUM_TOLERANCE).any():
            # A grant from before a migration need not fit the new deployment. It is not renewed.
            min_share = self._deployment_share.min(axis=0)
            reserved = self.compute_reservations(time_s, min_share)
            np.minimum(reserved, min_share, out=share, where=is_overbooked)
        return share
