"""How far a revocation (see ``grants``) has taken effect.

A revocation is the last resort (see ``floor``), since every router then advertises twice. It
travels with link state, so it works while the share protocol does not. Static shares are a
revocation without an end. Each step waits for the advertisements of the previous one:

1. A router that hears of a revocation returns its loans, and advertises that.
2. Once all reachable routers have done so, an owner moves its policers, and advertises a *release*.
3. The lenders on that owner's arcs then use their provisioned shares.
"""

import math
from collections.abc import Mapping, Sequence
from dataclasses import replace

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray
from geltrun.model.intent import IntentRecord
from geltrun.model.messages import GrantReset, LoanRevocation
from geltrun.model.shares import ShareMode
from geltrun.router.shares.timing import FLOODING_BOUND_S, ShareTiming


class RevocationState:
    def __init__(self, router: int, timing: ShareTiming, mode_record: IntentRecord | None) -> None:
        self._timing = timing
        self.advertisement = _build_advertisement(router, mode_record)
        self._unheard_until_s = self.policed_until_s = -math.inf
        self.released_until_s: FloatArray = np.zeros(0)  # [owner]
        # [router]. One that is unreachable at the start has been so for long enough.
        self._awaited_until_s: FloatArray = np.zeros(0)
        self._entries_key: object = None
        self._times_s: FloatArray = np.zeros((2, 0))  # of those entries
        self.next_deadline_s = math.inf  # for ``merge_advertisements``, even without a change

    @property
    def revoked_until_s(self) -> float:
        return max(self.advertisement.until_s, self._unheard_until_s)

    def revoke_loans(self, until_s: float) -> None:
        """Whole seconds let routers that start together share one revocation."""
        until_s = max(self.advertisement.until_s, float(np.ceil(until_s)))
        self.advertisement = replace(self.advertisement, until_s=until_s)

    def set_mode(self, mode_record: IntentRecord | None, now_s: float) -> None:
        """Static shares may have ended any lease so far, even unheard by this router."""
        end_s = math.nextafter(now_s + self._timing.lease_s, 0.0)
        self.advertisement = _build_advertisement(self.advertisement.origin, mode_record)
        self._unheard_until_s = end_s + FLOODING_BOUND_S + self._timing.clock_margin_s
        self.policed_until_s = min(self.policed_until_s, self._unheard_until_s)
        if self.advertisement.until_s < math.inf:  # With static shares no new lease begins.
            self.released_until_s = self.released_until_s.clip(max=end_s)

    def repeat_mode(self, mode_record: IntentRecord) -> None:
        """Keep the loans and any revocation, because ``mode_record`` repeats the previous one."""
        self.advertisement = replace(self.advertisement, mode_version=mode_record.version)

    def discard_static_releases(self, owners: Sequence[int]) -> None:
        """``owners`` have restarted without the record of static shares, and may have lent."""
        released_s = self.released_until_s
        for owner in owners:
            if owner < len(released_s) and released_s[owner] == math.inf:
                released_s[owner] = -math.inf

    def merge_advertisements(
        self,
        entries: Mapping[int, LoanRevocation],
        is_reachable: BoolArray,
        now_s: float,
        resets: Mapping[int, GrantReset],
    ) -> None:
        own, router_count = self.advertisement, len(is_reachable)
        is_awaited = self._find_awaited_routers(is_reachable, now_s)
        if (key := (entries, resets, own.mode_version, router_count)) != self._entries_key:
            self._entries_key, self._times_s = (
                key,
                self._read_entries(entries, resets, router_count, now_s),
            )
        revoked_s, released_s = times_s = self._times_s.copy()
        revoked_s[own.origin] = max(revoked_s.max(), own.until_s)
        released_s[own.origin] = max(released_s[own.origin], revoked_s[is_awaited].min())
        known = entries.get(own.origin, LoanRevocation(own.origin))
        own = LoanRevocation(
            own.origin, known.sequence, own.mode_version, *times_s[:, own.origin].tolist()
        )
        first_sequence = _get_first_sequence(own, resets)
        if own != known or (known.sequence < first_sequence and now_s < own.until_s):
            own = replace(own, sequence=max(known.sequence + 1, first_sequence))
        self.advertisement = own
        self.policed_until_s = max(self.policed_until_s, self.advertisement.released_until_s)
        known_s = _resize_times(self.released_until_s, router_count)
        self.released_until_s = np.maximum(known_s, released_s)
        is_pending = self.advertisement.released_until_s < self.advertisement.until_s
        until_s = self._awaited_until_s[is_awaited & is_pending]
        self.next_deadline_s = float(until_s.min(initial=math.inf))

    def _read_entries(
        self,
        entries: Mapping[int, LoanRevocation],
        resets: Mapping[int, GrantReset],
        router_count: int,
        now_s: float,
    ) -> FloatArray:
        """Return ``[2, router]``: what each router has revoked and released in the present mode."""
        times_s = np.full((2, router_count), -math.inf)
        # A later end comes from a clock that was wrong.
        max_until_s = now_s + 2 * self._timing.floor_lease_s
        for router, entry in entries.items():
            is_current = (
                router < router_count and entry.mode_version == self.advertisement.mode_version
            )
            is_current &= entry.sequence >= _get_first_sequence(entry, resets)
            if is_current and not max_until_s < entry.until_s < math.inf:
                times_s[:, router] = entry.until_s, entry.released_until_s
        return times_s

    def _find_awaited_routers(self, is_reachable: BoolArray, now_s: float) -> BoolArray:
        """A router that has only just become unreachable may in fact have another route."""
        until_s = _resize_times(self._awaited_until_s, len(is_reachable))
        until_s = until_s.clip(max=now_s + 2 * FLOODING_BOUND_S)
        self._awaited_until_s = np.where(is_reachable, math.inf, until_s)
        return self._awaited_until_s > now_s


def _resize_times(times_s: FloatArray, count: int) -> FloatArray:
    """New entries are -inf, since a wrong clock can be before 0."""
    return np.concatenate([times_s[:count], np.full(max(count - len(times_s), 0), -math.inf)])


def _get_first_sequence(entry: LoanRevocation, resets: Mapping[int, GrantReset]) -> int:
    """An earlier run's advertisement is no echo: this run may have borrowed without knowing it.

    The exception is an echo of static shares, if this run has started with static shares too.
    """
    reset = resets.get(entry.origin)
    if reset is None or (entry.until_s == math.inf and not reset.is_dynamic):
        return 0
    return int(1000 * max(reset.time_s, 0.0))


def _build_advertisement(router: int, mode_record: IntentRecord | None) -> LoanRevocation:
    if mode_record is None:
        return LoanRevocation(router)
    is_static = mode_record.share_mode is ShareMode.STATIC
    return LoanRevocation(router, 0, mode_record.version, math.inf if is_static else -math.inf)
