"""The newest grant of each owner, as a headend or a relay knows it.

Invariant: the grant held from an owner is never replaced by an earlier one. Across a restart this
holds because the table accepts only grants issued after ``required_at_s``.
"""

import math

import numpy as np

from geltrun.model.arrays import FloatArray, IntArray, resize_with_zeros
from geltrun.model.shares import SHARE_UNIT_COUNT, Grants
from geltrun.model.topology import Topology
from geltrun.router.shares.timing import ShareTiming


def quantize_shares(share: FloatArray) -> IntArray:
    return (share * SHARE_UNIT_COUNT).astype(np.uint16)


class GrantTable:
    def __init__(
        self,
        topology: Topology,
        slice_count: int,
        timing: ShareTiming,
        required_at_s: float = -math.inf,
    ) -> None:
        self._arc_owner = topology.arc_tail
        self._timing = timing
        self.required_at_s = required_at_s
        self.issued_at_s = np.full(topology.site_count, -math.inf)
        self.revised_at_s = np.full(topology.site_count, -math.inf)
        self._share_units = np.zeros((slice_count, topology.arc_count), np.uint16)

    def merge_grants(self, grants: Grants, now_s: float) -> bool:
        """Return whether any grant was more than a timely renewal."""
        owner, issued_at_s = grants.owner, grants.issued_at_s
        held_at_s = self.issued_at_s.take(owner, mode="clip")
        is_accepted = (
            (owner < len(self.issued_at_s))
            & (issued_at_s > np.maximum(held_at_s, self.required_at_s))
            # A grant from a wrong clock would make its owner's later grants look old.
            & (issued_at_s <= now_s + self._timing.clock_margin_s)
        )
        if not is_accepted.any():
            return False
        owner, revised_at_s = owner[is_accepted], grants.revised_at_s[is_accepted]
        is_replaced = np.zeros(len(self.issued_at_s), bool)
        is_replaced[owner] = True
        arcs = np.flatnonzero(is_replaced.take(self._arc_owner))
        units = _select_units(grants, arcs, len(self._arc_owner))
        is_urgent = (
            held_at_s[is_accepted].min() < now_s - self._timing.peer_timeout_s
            or (revised_at_s != self.revised_at_s[owner]).any()
            or (units != self._share_units.take(arcs, axis=1)).any()
        )
        self.issued_at_s[owner], self.revised_at_s[owner] = issued_at_s[is_accepted], revised_at_s
        self._share_units[:, arcs] = units
        return bool(is_urgent)

    def build_grants(self) -> Grants:
        owner = np.arange(len(self.issued_at_s), dtype=np.int32)
        times_s = self.issued_at_s.copy(), self.revised_at_s.copy()
        return Grants(owner, *times_s, None, self._share_units.copy())

    def build_slice_grants(self) -> list[Grants]:
        """Return, for each slice, its part of the known owners' grants."""
        is_known = self.issued_at_s > -math.inf
        owner = np.flatnonzero(is_known).astype(np.int32)
        arc = np.flatnonzero(is_known.take(self._arc_owner)).astype(np.int32)
        times_s = self.issued_at_s[owner], self.revised_at_s[owner]
        return [Grants(owner, *times_s, arc, row[None]) for row in self._share_units.take(arc, 1)]

    def compute_leased_units(self, now_s: float) -> tuple[bytes, float]:
        """Return the first slice's units by arc, 0 without a lease, and the next lease's end."""
        expires_at_s = self.issued_at_s + self._timing.lease_s
        is_leased = expires_at_s > now_s
        units = self._share_units[0] * is_leased.take(self._arc_owner)
        return units.astype("<u2").tobytes(), float(expires_at_s[is_leased].min(initial=math.inf))


def _select_units(grants: Grants, arcs: IntArray, arc_count: int) -> IntArray:
    """Return the columns of ``arcs``; 0 for one that the sender's topology lacks."""
    if grants.arc is None:
        return resize_with_zeros(grants.share_units, arc_count).take(arcs, axis=1)
    entry_count = len(grants.arc)
    arc_entry = np.full(arc_count + 1, entry_count)
    arc_entry[np.minimum(grants.arc, arc_count)] = np.arange(entry_count)
    return resize_with_zeros(grants.share_units, entry_count + 1).take(arc_entry[arcs], axis=1)
