"""Tables of grants or acknowledgments, and their end-to-end checksums.

A record crosses the relay of another slice. Its checksum covers its owner, slice, times and shares,
so the receiver discards a record that a faulty relay has altered or misdirected.
It detects bugs and is no signature: a malicious router could as well falsify link state.
"""

from dataclasses import dataclass

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray
from geltrun.model.limits import MAX_SITE_COUNT
from geltrun.model.shares import RECORD_TIME_COUNT, Records
from geltrun.model.topology import Topology

ALL_SLICES = slice(None)


def _hash_indexes(index: IntArray) -> IntArray:
    """Return unrelated odd multipliers."""
    value = (index.astype(np.uint64) + 1) * np.uint64(0x9E3779B97F4A7C15)
    return (value ^ (value >> 29)) | 1


_TIME_MULTIPLIER = _hash_indexes(2**62 + np.arange(RECORD_TIME_COUNT))[:, None, None]


@dataclass(frozen=True, eq=False)
class OwnerSet:
    sites: IntArray  # [owner], ascending
    arcs: IntArray  # their outgoing arcs, ascending
    arc_owner: IntArray  # index into routers
    arc_multiplier: IntArray

    @classmethod
    def from_routers(cls, topology: Topology, routers: IntArray) -> "OwnerSet":
        arcs = np.flatnonzero(np.isin(topology.arc_tail, routers))
        return cls(
            routers, arcs, routers.searchsorted(topology.arc_tail[arcs]), _hash_indexes(-4 - arcs)
        )

    def has_shape(self, records: Records) -> bool:
        """During a migration, the sender's topology can have more or fewer routers and arcs."""
        shape = records.checksum.shape[1], records.share_units.shape[1]
        return shape == (len(self.sites), len(self.arcs))


class RecordChecksum:
    """A record's *digest* is added to its checksum. The receiver must know which to expect."""

    def __init__(self, owners: OwnerSet, slices: IntArray) -> None:
        self._owners = owners
        row_offset = len(owners.sites) * np.arange(len(slices))[:, None]
        self._arc_record = (row_offset + owners.arc_owner).ravel()
        self._seed = _hash_indexes((slices[:, None] << 15) + owners.sites)

    def build_records(self, time_s: FloatArray, share_units: IntArray, digest: int = 0) -> Records:
        checksum = (
            self._seed + np.uint64(digest) + (time_s.view(np.uint64) * _TIME_MULTIPLIER).sum(axis=0)
        )
        terms = share_units * self._owners.arc_multiplier
        np.add.at(checksum.reshape(-1), self._arc_record, terms.ravel())
        return Records(time_s, share_units, checksum)

    def compute_digests(self, records: Records) -> IntArray:
        """Return ``digest[slice, owner]``, which is arbitrary for an altered record."""
        return records.checksum - self.build_records(records.time_s, records.share_units).checksum

    def find_intact(self, records: Records, digests: IntArray) -> BoolArray:
        """Return ``is_intact[slice, owner]``, for any of ``digests[candidate, slice]``."""
        if not self._owners.has_shape(records):
            return np.zeros(self._seed.shape, bool)
        is_intact: BoolArray = (digests[:, :, None] == self.compute_digests(records)).any(axis=0)
        return is_intact


def compute_grant_digest(deployment_hash: int, intent_digest: int) -> int:
    """A grant names the deployments and the operator records that its owner has; 32 bits each."""
    return deployment_hash % 2**32 << 32 | intent_digest


def compute_relay_digest(relay_router: int, cut_id: int) -> int:
    """An acknowledgment names its relay, and the cut outside which that awaits no router."""
    return (cut_id * MAX_SITE_COUNT + relay_router) % 2**63


class RecordTable:
    """A relay's newest record of each slice and owner."""

    def __init__(self, slice_count: int, topology: Topology) -> None:
        self.time_s = np.full((RECORD_TIME_COUNT, slice_count, topology.router_count), -np.inf)
        self._share_units = np.zeros((slice_count, topology.arc_count), np.uint16)
        self._checksum = np.zeros((slice_count, topology.router_count), np.uint64)

    def merge_records(
        self, slices: slice, owners: OwnerSet, records: Records, max_issued_at_s: float
    ) -> None:
        """A record from after ``max_issued_at_s`` would make later ones look old."""
        if not owners.has_shape(records):
            return
        issued_at_s = records.time_s[0]
        is_newer = self.time_s[0, slices].take(owners.sites, axis=1) < issued_at_s
        is_newer &= issued_at_s <= max_issued_at_s
        if (newer_count := np.count_nonzero(is_newer)) == 0:
            return
        if newer_count < is_newer.size:
            known, is_newer_arc = self.select_records(slices, owners), is_newer[:, owners.arc_owner]
            records = Records(
                np.where(is_newer, records.time_s, known.time_s),
                np.where(is_newer_arc, records.share_units, known.share_units),
                np.where(is_newer, records.checksum, known.checksum),
            )
        self.time_s[:, slices, owners.sites] = records.time_s
        self._checksum[slices, owners.sites] = records.checksum
        self._share_units[slices, owners.arcs] = records.share_units

    def select_records(self, slices: slice, owners: OwnerSet) -> Records:
        return Records(
            self.time_s[:, slices].take(owners.sites, axis=2),
            self._share_units[slices].take(owners.arcs, axis=1),
            self._checksum[slices].take(owners.sites, axis=1),
        )

    def copy_slice_records(self, slice_index: int) -> Records:
        """Return one slice's records of all owners."""
        rows = [slice_index]
        return Records(self.time_s[:, rows], self._share_units[rows], self._checksum[rows])
