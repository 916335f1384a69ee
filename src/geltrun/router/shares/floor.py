"""The shortest revocation that takes a router whose grants are overdue off the floor.

No loan can begin until a new lease outlasts a revocation. The floor's lease is longer than those,
because a relay may hear late of the router's return, and acknowledge for it until then. A router
that has *echoed* a revocation, by advertising it too, has heard of every earlier return. So once
an owner and all routers of the slice have, the floor's lease on that owner's arcs can be as short
as a new one.
"""

import math

import numpy as np

from geltrun.model.arrays import BoolArray, resize_with_zeros
from geltrun.router.shares.grants import HeldGrants
from geltrun.router.shares.revocation import RevocationState
from geltrun.router.shares.timing import FLOODING_BOUND_S, ShareTiming


class FloorRelease:
    def __init__(self, held: HeldGrants, revocation: RevocationState, timing: ShareTiming) -> None:
        self._held, self._revocation = held, revocation
        self._max_lease_s = timing.lease_s + timing.clock_margin_s
        # An echo of a revocation until this time or earlier may predate the router's return.
        self._stale_until_s = math.inf
        self._is_pending: BoolArray = np.zeros(0, bool)  # [owner], no revocation covers its floor

    def start_release(self, stale_until_s: float, now_s: float) -> None:
        """If the echoes arrive within ``FLOODING_BOUND_S``, this revocation is the only one."""
        self._stale_until_s = stale_until_s
        self._is_pending = self._held.find_ungranted_owners(now_s)
        self._revoke_loans(max(now_s + FLOODING_BOUND_S + self._max_lease_s, stale_until_s + 1))

    def cancel_release(self) -> None:
        self._is_pending[:] = False

    def advance_release(self, is_member: BoolArray, is_reachable: BoolArray, now_s: float) -> bool:
        """Return whether the revocation may have changed. Both arrays are by site."""
        if not self._is_pending.any():
            return False
        is_ungranted = self._held.find_ungranted_owners(now_s)
        self._is_pending = resize_with_zeros(self._is_pending, len(is_ungranted)) & is_ungranted
        has_echoed = (self._revocation.echoed_until_s > self._stale_until_s) & is_reachable
        if has_echoed[is_member].all() and has_echoed[self._is_pending].any():
            self._held.limit_leases(has_echoed, now_s + self._max_lease_s)
            self._is_pending &= ~has_echoed
            self._revoke_loans(now_s + self._max_lease_s)
            return True
        if not is_reachable[is_member].all() and is_reachable[self._is_pending].any():
            self._revoke_loans(math.inf)
            return True
        return False

    def _revoke_loans(self, until_s: float) -> None:
        self._revocation.revoke_loans(min(until_s, self._held.floor_end_s))
        if until_s >= self._held.floor_end_s:
            self.cancel_release()
