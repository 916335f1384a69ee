"""The newest grant of each owner, and the share that a headend may use by it.

    until the loan ends     the granted share
    until the lease ends    the smaller of the granted and the provisioned share
    after that              the provisioned share

Invariant: each acknowledgment stays true. The headend never again holds an older grant than it has
acknowledged, and exceeds the one that it holds only after the acknowledged lease.

After a restart, or a cut that excludes it, it does not know what was acknowledged in its name. On
those owners' arcs it then uses only the *floor*, until one of these happens:

- It gets a *copy* from a router of its slice. That router was awaited, so what it holds covers
  every acknowledgment. The copy names the request, and so is later than the floor's start.
- As a relay, it gets a grant that echoes its *challenge*, and so is later too.
- It gets a grant that is later by the clock, or every lease in its name has ended.

A device keeps forwarding while its agent restarts. That agent therefore saves its shares before
each acknowledgment. Without a new cut, only it has acknowledged in its name, so the next process
takes those shares, up to the provisioned ones, as its floor.

A *revocation* until ``t`` ends all loans that any lease until ``t`` could cover. Once every headend
has heard of it, those leases have no purpose and end too.
"""

import math
from collections.abc import Sequence

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray, resize_with_zeros
from geltrun.model.shares import GrantCopy, GrantRequest, SliceGrants, quantize_shares
from geltrun.router.shares.records import compute_grant_digest
from geltrun.router.shares.timing import FLOODING_BOUND_S, ShareTiming
from geltrun.router.shares.view import ShareConfig

# On the floor, a grant that is issued from _FRESH on is later than the floor's start. That time is
# also the challenge. Off the floor, it and _FLOOR_END are -inf.
# A grant that is issued until _VOID precedes its owner's restart.
_ISSUED, _VOID, _LOAN_END, _LEASE_END, _FRESH, _FLOOR_END = range(6)


class HeldGrants:
    def __init__(
        self,
        config: ShareConfig,
        timing: ShareTiming,
        start_at_s: float,
        expiry_lead_s: float = 0.0,
    ) -> None:
        """Hold the implicit grant of the provisioned shares at ``start_at_s``; none at -inf.

        The device needs ``expiry_lead_s`` to replace the policies that use a loan.
        """
        self._timing = timing
        self._expiry_guard_s = max(timing.expiry_guard_s, expiry_lead_s)
        self._units_key: list[bytes]  # what ``_units`` and ``_is_borrowing`` were computed from
        self._load_config(config)
        self._share_units = self.provisioned_units
        self.floor_units: IntArray = np.zeros_like(self.provisioned_units)  # [arc]
        # Each owner's grant expires at its own time, and costs a refit. To share one, loans may be
        # returned this much earlier, and lent shares taken back this much later.
        self.expiry_batch_s = 0.0
        self.heard_at_s = start_at_s  # when another router's share message last arrived
        self._time_s = np.full((6, config.network.topology.router_count), -math.inf)  # [6, owner]
        self._time_s[_ISSUED] = start_at_s
        self._time_s[_LOAN_END:_FRESH] = start_at_s + timing.lease_s

    @property
    def is_on_floor(self) -> BoolArray:
        """[owner]"""
        is_on_floor: BoolArray = self._time_s[_FRESH] > -math.inf
        return is_on_floor

    def get_floor_state(self) -> bytes:
        """Return a value that changes when a floor ends, or its end is limited."""
        return bytes(self._time_s[_FLOOR_END].tobytes())

    def set_config(self, config: ShareConfig) -> bool:
        """End the loans whose owners assumed other provisioned shares. Return whether any did."""
        previous, router_count = self._config, config.network.topology.router_count
        self._load_config(config)
        missing_count = max(router_count - self._time_s.shape[1], 0)
        self._time_s = np.pad(self._time_s, ((0, 0), (0, missing_count)), constant_values=-np.inf)
        self._time_s = self._time_s[:, :router_count]
        self._share_units = resize_with_zeros(self._share_units, len(self._arc_owner))
        self.floor_units = np.zeros_like(self.provisioned_units)
        is_changed = config.deployment_hash != resize_with_zeros(
            previous.deployment_hash, router_count
        )
        is_changed &= not (previous.keeps_shares or config.keeps_shares)
        self._time_s[_LOAN_END, is_changed] = -math.inf
        return bool(is_changed.any())

    def void_loans(self, owner: int, reset_at_s: float) -> None:
        """A grant from after the owner's restart can arrive before its reset."""
        held_s = self._time_s
        if owner < held_s.shape[1] and held_s[_ISSUED, owner] < reset_at_s:
            held_s[_LOAN_END, owner], held_s[_VOID, owner] = -math.inf, held_s[_ISSUED, owner]

    def start_floor(self, is_started: BoolArray, now_s: float) -> float:
        """Return when the others have heard of this router's return, on any of their clocks."""
        fresh_at_s = now_s + FLOODING_BOUND_S + self._timing.clock_margin_s
        self._time_s[_FRESH:, is_started] = [[fresh_at_s], [now_s + self._timing.floor_lease_s]]
        self.set_floor_units(self.floor_units * ~is_started.take(self._arc_owner))
        return fresh_at_s

    def set_floor_units(self, units: IntArray) -> None:
        self.floor_units, self._units_key = np.minimum(units, self.provisioned_units), []

    def limit_floor(self, is_limited: BoolArray, max_end_s: FloatArray | float) -> None:
        """No acknowledgment in this router's name to those owners may exceed ``max_end_s``."""
        floor_end_s = self._time_s[_FLOOR_END]
        np.minimum(floor_end_s, max_end_s, out=floor_end_s, where=is_limited)

    def expire_floor(self, is_reachable: BoolArray, now_s: float) -> None:
        self._time_s[_FRESH:, is_reachable & (self._time_s[_FLOOR_END] <= now_s)] = -math.inf

    def get_challenges(self, is_reachable: BoolArray) -> FloatArray:
        """Return one for each owner; -inf for none."""
        return np.where(is_reachable, self._time_s[_FRESH], -math.inf)

    def build_copy(
        self, requests: tuple[GrantRequest, ...], is_reachable: BoolArray, now_s: float
    ) -> GrantCopy:
        """On the floor it knows only when the leases end, once the others have heard of it."""
        held_s, is_on_floor = self._time_s, self.is_on_floor
        is_unknown = is_on_floor & ((held_s[_FRESH] > now_s) | ~is_reachable)
        issued_at_s = np.where(is_on_floor, math.inf, held_s[_ISSUED])
        lease_end_s = np.where(is_unknown, math.inf, held_s[[_LEASE_END, _FLOOR_END]].max(axis=0))
        return GrantCopy(requests, np.array([issued_at_s, lease_end_s]), self._share_units)

    def merge_copy(self, copy: GrantCopy, request: GrantRequest) -> None:
        """``copy`` answers ``request``. It has no loans, which come with the grants themselves."""
        held_s = self._time_s
        if (copy.time_s.shape[1], len(copy.share_units)) != (held_s.shape[1], len(self._arc_owner)):
            return  # The sender is at another step of a migration.
        issued_at_s, lease_end_s = copy.time_s
        is_requested = self.is_on_floor & (held_s[_FRESH] <= request.fresh_at_s)
        self.limit_floor(is_requested, lease_end_s)
        is_copied = is_requested & (issued_at_s < math.inf)
        self._end_floor(is_copied, lease_end_s)
        self._replace_shares(is_copied, np.minimum(copy.share_units, self._share_units))
        is_copied &= issued_at_s >= held_s[_ISSUED]
        held_s[_LOAN_END, is_copied] = -math.inf
        # The copied grant itself is then still new.
        np.copyto(held_s[_ISSUED], np.nextafter(issued_at_s, -math.inf), where=is_copied)
        self._replace_shares(is_copied, copy.share_units)

    def merge_grants(
        self,
        grants: SliceGrants,
        digests: Sequence[int],
        is_reachable: BoolArray,
        now_s: float,
    ) -> None:
        """Take the grants that have one of the operator records' ``digests``."""
        held_s, timing, digest = self._time_s, self._timing, grants.digest.to_array()
        share_units = grants.share_units
        if (len(digest), len(share_units)) != (held_s.shape[1], len(self._arc_owner)):
            return  # The sender is at another step of a migration.
        issued_at_s, loan_end_s = grants.time_s.to_array()
        is_accepted = self._find_expected(digest, digests) & (held_s[_ISSUED] <= issued_at_s)
        is_accepted &= (held_s[_VOID] < issued_at_s) & (
            issued_at_s <= now_s + timing.clock_margin_s
        )
        is_recall = loan_end_s == -math.inf  # It only ends the loan.
        if (is_ending := is_accepted & self.is_on_floor & ~is_recall).any():
            is_fresh = issued_at_s >= held_s[_FRESH]
            if grants.echo_s is not None:
                is_fresh |= grants.echo_s == held_s[_FRESH]
            is_accepted &= ~is_ending | (is_fresh & is_reachable)
            # No router renews a lease for longer on this grant, or on an earlier one.
            max_lease_end_s = issued_at_s + timing.peer_timeout_s + timing.lease_s
            self._end_floor(is_accepted & is_ending, max_lease_end_s)
        is_later = is_accepted & (held_s[_ISSUED] < issued_at_s)
        is_longer = is_later | (is_accepted & (held_s[_LOAN_END] < loan_end_s))
        np.copyto(held_s[_ISSUED], issued_at_s, where=is_later)
        np.copyto(held_s[_LOAN_END], loan_end_s, where=is_longer)
        is_accepted &= ~is_recall
        self._extend_leases(is_accepted, issued_at_s)
        if share_units.tobytes() != self._share_units.tobytes():
            self._replace_shares(is_accepted, np.maximum(share_units, self._share_units))
            self._replace_shares(is_accepted & is_later, share_units)

    def renew_leases(self, now_s: float) -> FloatArray:
        """Extend the leases of recent grants, and return ``MemberReport.acknowledged_s``."""
        held_s, timing = self._time_s, self._timing
        is_recent = (held_s[_ISSUED] > now_s - timing.peer_timeout_s) & (held_s[_LOAN_END] > now_s)
        # On the floor, its grant may be older than one that was acknowledged in its name.
        self._extend_leases(is_recent & ~self.is_on_floor, now_s)
        # The floor after a restart might not cover a longer lease.
        return np.array([held_s[_ISSUED], np.minimum(held_s[_LEASE_END], now_s + timing.lease_s)])

    def compute_units(
        self, now_s: float, revoked_until_s: float, released_until_s: FloatArray
    ) -> tuple[IntArray, float, float]:
        """Return the units by arc, the end of the first loan in use, and their next change.

        ``released_until_s[owner]`` is the revocation that all users of its arcs have heard of.
        """
        timing, (loan_end_s, lease_end_s, _, floor_end_s) = self._timing, self._time_s[_LOAN_END:]
        is_limited = self.find_limited_owners(released_until_s, now_s)
        is_leased = lease_end_s > np.maximum(released_until_s, now_s)
        is_loaned = ~self.find_ungranted_owners(now_s)
        is_loaned &= loan_end_s > revoked_until_s - timing.clock_margin_s
        key = [each.tobytes() for each in (self._share_units, is_loaned, is_leased, is_limited)]
        if key != self._units_key:  # A renewal changes only the times.
            self._units_key = key
            self._units, self._is_borrowing = self._select_units(is_loaned, is_leased, is_limited)
        expires_at_s = loan_end_s[self._is_borrowing].min(initial=math.inf)
        changes_at_s = min(
            loan_end_s[is_loaned].min(initial=math.inf) - self._expiry_guard_s,
            lease_end_s[is_leased].min(initial=math.inf) + self.expiry_batch_s,
            floor_end_s[floor_end_s > now_s].min(initial=math.inf) + self.expiry_batch_s,
        )
        return self._units, float(expires_at_s), float(changes_at_s)

    def _select_units(
        self, is_loaned: BoolArray, is_leased: BoolArray, is_limited: BoolArray
    ) -> tuple[IntArray, BoolArray]:
        """Return the units by arc, and for each owner whether they include a loan."""
        is_borrowed = self._share_units > self.provisioned_units
        is_held = np.where(is_borrowed, *np.take([is_loaned, is_leased], self._arc_owner, axis=1))
        units = np.where(is_held, self._share_units, self.provisioned_units)
        np.copyto(units, self.floor_units, where=is_limited.take(self._arc_owner))
        is_borrowing = np.zeros_like(is_loaned)
        is_borrowing[self._arc_owner[is_borrowed & is_held]] = True
        return units, is_borrowing

    def find_limited_owners(self, released_until_s: FloatArray | float, now_s: float) -> BoolArray:
        """Return the owners on whose arcs the floor is in force."""
        is_limited: BoolArray = self._time_s[_FLOOR_END] > np.maximum(released_until_s, now_s)
        return is_limited

    def find_ungranted_owners(self, now_s: float) -> BoolArray:
        return_at_s = self._time_s[_LOAN_END] - self._expiry_guard_s
        is_expired: BoolArray = return_at_s <= now_s + self.expiry_batch_s
        return is_expired | self.is_on_floor

    def _find_expected(self, digest: IntArray, intent_digests: Sequence[int]) -> BoolArray:
        """Return for each owner whether its ``digest`` has its deployments and known records."""
        intent_digest = digest ^ self._deployment_digest
        is_expected = np.zeros(len(digest), bool)
        for each in intent_digests:
            is_expected |= intent_digest == each
        return is_expected

    def _extend_leases(self, is_extended: BoolArray, start_s: FloatArray | float) -> None:
        """A relay's grants to itself need no network, and must not prolong a lease in an outage."""
        timing, lease_end_s = self._timing, self._time_s[_LEASE_END]
        end_s = np.minimum(start_s, self.heard_at_s + timing.peer_timeout_s) + timing.lease_s
        np.maximum(lease_end_s, end_s, out=lease_end_s, where=is_extended)

    def _end_floor(self, is_ended: BoolArray, min_lease_end_s: FloatArray) -> None:
        lease_end_s = self._time_s[_LEASE_END]
        np.maximum(lease_end_s, min_lease_end_s, out=lease_end_s, where=is_ended)
        self._time_s[_FRESH:, is_ended] = -math.inf

    def _replace_shares(self, is_replaced: BoolArray, share_units: IntArray) -> None:
        is_replaced = is_replaced.take(self._arc_owner)
        self._share_units = np.where(is_replaced, share_units, self._share_units)

    def _load_config(self, config: ShareConfig) -> None:
        self._arc_owner = config.network.topology.arc_tail.astype(np.intp)
        self._config: ShareConfig = config
        digests = [compute_grant_digest(each, 0) for each in config.deployment_hash.tolist()]
        self._deployment_digest = np.array(digests, np.uint64)
        self._units_key = []
        self.provisioned_units: IntArray = quantize_shares(config.own_share)
