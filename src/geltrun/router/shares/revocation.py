"""How far a revocation (see ``grants``) has taken effect.

Revocations travel with link state, so they work while the share protocol does not. Static shares
are a revocation without an end. Each step waits for the advertisements of the previous one:

1. A router that hears of a revocation returns its loans, and advertises that.
2. Once all reachable routers have done so, an owner moves its policers, and advertises a *release*.
3. The lenders on that owner's arcs then use their provisioned shares.
"""

import math
from collections.abc import Mapping
from dataclasses import replace

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, resize_with_zeros
from geltrun.model.intent import IntentRecord
from geltrun.model.messages import LoanRevocation
from geltrun.model.shares import ShareMode
from geltrun.router.shares.timing import FLOODING_BOUND_S, ShareTiming


class RevocationState:
    def __init__(
        self, site: int, timing: ShareTiming, mode_record: IntentRecord | None, now_s: float
    ) -> None:
        self._timing = timing
        self.advertisement = _build_advertisement(site, mode_record)
        # Version 0.3.0 advertises neither step. So soon after a start with static shares, a router
        # without an advertisement counts as having taken both.
        self._timeout_at_s = now_s + FLOODING_BOUND_S
        self._unheard_until_s = self.policed_until_s = -math.inf
        self.released_until_s: FloatArray = np.zeros(0)  # [owner]
        self.echoed_until_s: FloatArray = np.zeros(0)  # [site], the revocation that it advertises

    @property
    def revoked_until_s(self) -> float:
        return max(self.advertisement.until_s, self._unheard_until_s)

    def get_next_deadline(self) -> float:
        """Return when ``merge_advertisements`` must be called, even without a change."""
        is_waiting = self.advertisement.until_s == math.inf and self._timeout_at_s > -math.inf
        return self._timeout_at_s if is_waiting else math.inf

    def revoke_loans(self, until_s: float) -> None:
        """Whole seconds let routers that start together share one revocation."""
        until_s = max(self.advertisement.until_s, float(np.ceil(until_s)))
        self.advertisement = replace(self.advertisement, until_s=until_s)

    def set_mode(self, mode_record: IntentRecord | None, now_s: float) -> None:
        """Static shares may have ended any lease so far, even unheard by this router."""
        end_s = math.nextafter(now_s + self._timing.lease_s, 0.0)
        self.advertisement = _build_advertisement(self.advertisement.origin, mode_record)
        self._timeout_at_s = math.inf
        self._unheard_until_s = end_s + FLOODING_BOUND_S + self._timing.clock_margin_s
        self.policed_until_s = min(self.policed_until_s, self._unheard_until_s)
        if self.advertisement.until_s < math.inf:  # With static shares no new lease begins.
            self.released_until_s = self.released_until_s.clip(max=end_s)

    def repeat_mode(self, mode_record: IntentRecord) -> None:
        """Keep the loans and any revocation, because ``mode_record`` repeats the previous one."""
        self.advertisement = replace(self.advertisement, mode_version=mode_record.version)

    def merge_advertisements(
        self, entries: Mapping[int, LoanRevocation], is_awaited: BoolArray, now_s: float
    ) -> None:
        if now_s >= self.get_next_deadline():
            self._timeout_at_s = -math.inf
        own, site_count = self.advertisement, len(is_awaited)
        default_s = math.inf if self._timeout_at_s == -math.inf else -math.inf
        revoked_s, released_s = times_s = np.where([is_awaited] * 2, default_s, -math.inf)
        # A later end comes from a clock that was wrong.
        max_until_s = now_s + 2 * self._timing.floor_lease_s
        for site, entry in entries.items():
            if site < site_count:
                is_current = entry.mode_version == own.mode_version
                is_current &= not max_until_s < entry.until_s < math.inf
                times_s[:, site] = (
                    (entry.until_s, entry.released_until_s) if is_current else -np.inf
                )
        revoked_s[own.origin] = max(revoked_s.max(), own.until_s)
        released_s[own.origin] = max(released_s[own.origin], revoked_s[is_awaited].min())
        known = entries.get(own.origin, LoanRevocation(own.origin))
        own = LoanRevocation(
            own.origin, known.sequence, own.mode_version, *times_s[:, own.origin].tolist()
        )
        self.advertisement = replace(own, sequence=own.sequence + (own != known))
        self.policed_until_s = max(self.policed_until_s, self.advertisement.released_until_s)
        known_s = resize_with_zeros(self.released_until_s, site_count)
        self.released_until_s, self.echoed_until_s = np.maximum(known_s, released_s), revoked_s


def _build_advertisement(site: int, mode_record: IntentRecord | None) -> LoanRevocation:
    if mode_record is None:
        return LoanRevocation(site)
    is_static = mode_record.share_mode is ShareMode.STATIC
    return LoanRevocation(site, 0, mode_record.version, math.inf if is_static else -math.inf)
