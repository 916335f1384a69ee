"""The grants and acknowledgments that pass through a relay, and the messages that carry them."""

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.shares import Envelope, MemberReport, RelayReport, RelayUpdate, quantize_shares
from geltrun.router.shares.records import ALL_SLICES, OwnerSet, RecordChecksum, RecordTable
from geltrun.router.shares.view import NetworkView, ShareConfig


class RelayTables:
    def __init__(self, config: ShareConfig) -> None:
        network, topology = config.network, config.network.topology
        self.config = config
        self._slice_owners = [
            OwnerSet.from_sites(topology, np.flatnonzero(network.site_slice == index))
            for index in range(network.slice_count)
        ]
        own_slice = np.array([config.slice_index])
        self._checksums = [RecordChecksum(owners, own_slice) for owners in self._slice_owners]
        self.member_sites = self._slice_owners[config.slice_index].sites
        self._members = {
            site: OwnerSet.from_sites(topology, np.array([site]))
            for site in self.member_sites.tolist()
        }
        self._grants = RecordTable(network.slice_count, topology)
        self._acknowledgments = RecordTable(network.slice_count, topology)
        self._acknowledged_s = np.full((len(self._members), 2, topology.site_count), -np.inf)

    def merge_member_report(self, report: MemberReport, max_time_s: float) -> None:
        owners = self._members[report.sender]
        self._grants.merge_records(ALL_SLICES, owners, report.grants, max_time_s)
        known_s = self._acknowledged_s[self.member_sites.searchsorted(report.sender)]
        if known_s.shape == report.acknowledged_s.shape:
            np.maximum(known_s, report.acknowledged_s, out=known_s)

    def merge_relay_report(self, slice_index: int, report: RelayReport, max_time_s: float) -> None:
        own_index, owners = self.config.slice_index, self._slice_owners
        own_row, row = slice(own_index, own_index + 1), slice(slice_index, slice_index + 1)
        self._grants.merge_records(own_row, owners[slice_index], report.grants, max_time_s)
        acknowledgments = report.acknowledgments
        self._acknowledgments.merge_records(row, owners[own_index], acknowledgments, max_time_s)

    def find_lease_ends(self) -> FloatArray:
        """Return the latest lease that each slice has acknowledged to any member."""
        lease_end_s: FloatArray = self._acknowledgments.time_s[2].max(axis=1)
        return lease_end_s

    def build_reports(
        self, view: NetworkView, retained_share: FloatArray, is_urgent: bool, now_s: float
    ) -> list[Envelope]:
        """An isolated member is not awaited. Its reset will make the acknowledgment true."""
        is_awaited = ~(view.is_isolated[self.member_sites, None, None] & view.is_reachable)
        time_s = np.full((3, 1, len(view.is_reachable)), now_s)
        time_s[1:, 0] = self._acknowledged_s.min(axis=0, where=is_awaited, initial=np.inf)
        units, members = (
            quantize_shares(retained_share),
            self._slice_owners[self.config.slice_index],
        )
        envelopes: list[Envelope] = []
        for index, site in view.relays.items():
            owners = self._slice_owners[index]
            grants = self._grants.select_records(slice(index, index + 1), members)
            acknowledgments = self._checksums[index].build_records(
                time_s.take(owners.sites, axis=2), units.take(owners.arcs)[None]
            )
            fields = grants, acknowledgments, is_urgent
            envelopes.append((site, RelayReport(self.config.site, now_s, *fields)))
        return envelopes

    def build_updates(
        self, view: NetworkView, claim: FloatArray | None, now_s: float
    ) -> list[Envelope]:
        grants = self._grants.copy_slice_records(self.config.slice_index)
        envelopes: list[Envelope] = []
        for site, owner in self._members.items():
            if view.is_reachable[site]:
                acknowledgments = self._acknowledgments.select_records(ALL_SLICES, owner)
                own_claim = None if claim is None else claim.take(owner.arcs, axis=2)
                fields = grants, acknowledgments, own_claim
                envelopes.append((site, RelayUpdate(self.config.site, now_s, *fields)))
        return envelopes
