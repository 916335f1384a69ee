"""The newest grant of each owner, and the share that a headend may use by it.

    until the loan ends     the granted share
    until the lease ends    the smaller of the granted and the provisioned share
    after that              the provisioned share

Invariant: each acknowledgment stays true. The headend never again holds an older grant than it has
acknowledged, and exceeds the one that it holds only after the acknowledged lease. After a start or
a partition it does not know what was acknowledged for it. It then *resets*: it holds a grant of the
floor with a longer lease than any such acknowledgment, until it gets a newer one (see ``resets``).

A *revocation* until ``t`` ends all loans that any lease until ``t`` could cover. Once every headend
has heard of it, those leases have no purpose and end too.
"""

import math
from collections.abc import Collection

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray, resize_with_zeros
from geltrun.model.shares import Records, quantize_shares
from geltrun.router.shares.records import OwnerSet, RecordChecksum
from geltrun.router.shares.timing import ShareTiming
from geltrun.router.shares.view import ShareConfig

_ISSUED, _REVISED, _LOAN_END, _LEASE_END = range(4)


class HeldGrants:
    def __init__(self, config: ShareConfig, timing: ShareTiming, start_at_s: float) -> None:
        """Hold the grant of the provisioned shares that is implicit at ``start_at_s``."""
        self._timing = timing
        self._load_config(config)
        self._share_units = self.provisioned_units
        times_s = start_at_s + timing.lease_s * np.array([[0.0], [0.0], [1.0], [1.0]])
        self._time_s = times_s.repeat(config.network.topology.site_count, axis=1)  # [4, owner]
        self.floor_end_s = -math.inf  # of the last reset

    def set_config(self, config: ShareConfig) -> bool:
        """End the loans whose owners assumed other provisioned shares. Return whether any did."""
        previous, site_count = self._config, config.network.topology.site_count
        self._load_config(config)
        missing_count = max(site_count - self._time_s.shape[1], 0)
        self._time_s = np.pad(self._time_s, ((0, 0), (0, missing_count)), constant_values=-np.inf)
        self._time_s = self._time_s[:, :site_count]
        self._share_units = resize_with_zeros(self._share_units, len(self._arc_owner))
        is_changed = config.deployment_hash != resize_with_zeros(
            previous.deployment_hash, site_count
        )
        is_changed &= not (previous.keeps_shares or config.keeps_shares)
        self.end_loans(is_changed)
        return bool(is_changed.any())

    def end_loans(self, is_ended: BoolArray) -> None:
        self._time_s[_LOAN_END, is_ended] = -math.inf

    def reset_grants(self, is_reset: BoolArray, now_s: float) -> None:
        """The relay acknowledges for an isolated router until it hears of its return."""
        self.floor_end_s = now_s + self._timing.floor_lease_s
        self._time_s[:, is_reset] = -math.inf
        self._time_s[_LEASE_END, is_reset] = self.floor_end_s
        self._share_units = self._share_units * ~is_reset.take(self._arc_owner)

    def limit_leases(self, is_limited: BoolArray, max_end_s: float) -> None:
        """No acknowledgment in this router's name to those owners may exceed ``max_end_s``."""
        lease_end_s = self._time_s[_LEASE_END]
        np.minimum(lease_end_s, max_end_s, out=lease_end_s, where=is_limited)

    def merge_grants(
        self, grants: Records, digests: Collection[int], is_refused: BoolArray, now_s: float
    ) -> bool:
        """Return whether an owner waits for the acknowledgment."""
        is_accepted = self._checksum.find_intact(grants, digests)[0] & ~is_refused
        if not is_accepted.any():
            return False
        held_s, time_s = self._time_s, grants.time_s[:, 0]
        is_accepted &= held_s[_ISSUED] < time_s[_ISSUED]
        is_accepted &= time_s[_ISSUED] <= now_s + self._timing.clock_margin_s
        is_awaited = is_accepted & (time_s[_REVISED] != held_s[_REVISED])
        np.copyto(held_s[:_LEASE_END], time_s, where=is_accepted)
        is_accepted &= time_s[_LOAN_END] > -math.inf  # A recall only ends the loan.
        lease_end_s = time_s[_ISSUED] + self._timing.lease_s
        np.maximum(held_s[_LEASE_END], lease_end_s, out=held_s[_LEASE_END], where=is_accepted)
        self._share_units = np.where(
            is_accepted.take(self._arc_owner), grants.share_units[0], self._share_units
        )
        return bool(is_awaited.any())

    def renew_leases(self, now_s: float) -> FloatArray:
        """Extend the leases of recent grants, and return ``MemberReport.acknowledged_s``."""
        held_s, timing = self._time_s, self._timing
        is_recent = (held_s[_ISSUED] > now_s - timing.peer_timeout_s) & (held_s[_LOAN_END] > now_s)
        lease_end_s = now_s + timing.lease_s
        np.maximum(held_s[_LEASE_END], lease_end_s, out=held_s[_LEASE_END], where=is_recent)
        # The next reset might not cover all of a floor's lease.
        return np.array([held_s[_ISSUED], np.minimum(held_s[_LEASE_END], lease_end_s)])

    def compute_units(
        self, now_s: float, revoked_until_s: float, released_until_s: FloatArray
    ) -> tuple[IntArray, float, float]:
        """Return the units by arc, the end of the first loan in use, and their next change.

        ``released_until_s[owner]`` is the revocation that all users of its arcs have heard of.
        """
        timing, (loan_end_s, lease_end_s) = self._timing, self._time_s[_LOAN_END:]
        is_leased = lease_end_s > np.maximum(released_until_s, now_s)
        is_loaned = loan_end_s - timing.expiry_guard_s > now_s
        is_loaned &= loan_end_s > revoked_until_s - timing.clock_margin_s
        is_borrowed = self._share_units > self.provisioned_units
        is_held = np.where(is_borrowed, *np.take([is_loaned, is_leased], self._arc_owner, axis=1))
        expires_at_s = loan_end_s.take(self._arc_owner[is_borrowed & is_held]).min(initial=math.inf)
        changes_at_s = min(
            loan_end_s[is_loaned].min(initial=math.inf) - timing.expiry_guard_s,
            lease_end_s[is_leased].min(initial=math.inf),
        )
        units = np.where(is_held, self._share_units, self.provisioned_units)
        return units, float(expires_at_s), float(changes_at_s)

    def find_ungranted_owners(self, now_s: float) -> BoolArray:
        is_ungranted: BoolArray = self._time_s[_LOAN_END] - self._timing.expiry_guard_s <= now_s
        return is_ungranted

    def _load_config(self, config: ShareConfig) -> None:
        topology, slices = config.network.topology, np.array([config.slice_index])
        owners = OwnerSet.from_sites(topology, np.arange(topology.site_count))
        self._arc_owner = owners.arc_owner
        self._config: ShareConfig = config
        self._checksum = RecordChecksum(owners, slices, config.deployment_hash)
        self.provisioned_units: IntArray = quantize_shares(config.own_share)
