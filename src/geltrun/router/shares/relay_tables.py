"""The grants and acknowledgments that pass through a relay, and the messages that carry them."""

from collections.abc import Collection, Mapping

import numpy as np
from msgspec import structs

from geltrun.model.arrays import FloatArray
from geltrun.model.codec import encode_value
from geltrun.model.messages import GrantReset
from geltrun.model.shares import (
    RECORD_TIME_COUNT,
    Envelope,
    MemberReport,
    Records,
    RelayReport,
    RelayUpdate,
    quantize_shares,
)
from geltrun.router.shares.records import (
    ALL_SLICES,
    OwnerSet,
    RecordChecksum,
    RecordTable,
    compute_relay_digest,
)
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
        all_owners = OwnerSet.from_sites(topology, np.arange(topology.router_count))
        self._grant_checksum = RecordChecksum(all_owners, own_slice)
        self._summarized_grants: Records | None = None
        self._grant_summary = b""
        self._acknowledged_s = np.full((len(self._members), 2, topology.router_count), -np.inf)
        self._started_at_s = dict.fromkeys(self._members, -np.inf)  # each one's last known reset

    def record_resets(self, resets: Mapping[int, GrantReset]) -> None:
        for site in self._members.keys() & resets.keys():
            self._record_start(site, resets[site].time_s)

    def merge_member_report(self, report: MemberReport, max_time_s: float) -> None:
        owners = self._members[report.sender]
        self._grants.merge_records(ALL_SLICES, owners, report.grants, max_time_s)
        self._record_start(report.sender, report.started_at_s)
        is_current = report.started_at_s == self._started_at_s[report.sender]
        known_s = self._acknowledged_s[self.member_sites.searchsorted(report.sender)]
        if is_current and known_s.shape == report.acknowledged_s.shape:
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
        self,
        view: NetworkView,
        retained_share: FloatArray,
        is_urgent: bool,
        now_s: float,
        challenge_s: FloatArray | float = -np.inf,
        cut_id: int = 0,
    ) -> list[Envelope]:
        """An isolated member is not awaited. Its floor will make the acknowledgment true."""
        is_isolated = view.is_isolated[self.member_sites]
        relied_id = view.cut.cut_id if view.cut and is_isolated.any() else 0
        digest = compute_relay_digest(self.config.site, relied_id)
        time_s = np.full((RECORD_TIME_COUNT, 1, len(view.is_reachable)), now_s)
        time_s[1:3, 0], time_s[3] = self._acknowledged_s[~is_isolated].min(axis=0), challenge_s
        units, members = (
            quantize_shares(retained_share),
            self._slice_owners[self.config.slice_index],
        )
        envelopes: list[Envelope] = []
        for index, site in view.relays.items():
            owners = self._slice_owners[index]
            grants = self._grants.select_records(slice(index, index + 1), members)
            acknowledgments = self._checksums[index].build_records(
                time_s.take(owners.sites, axis=2), units.take(owners.arcs)[None], digest
            )
            fields = grants, acknowledgments, is_urgent, cut_id
            envelopes.append((site, RelayReport(self.config.site, now_s, *fields)))
        return envelopes

    def build_updates(
        self,
        view: NetworkView,
        claim: FloatArray | None,
        now_s: float,
        sites: Collection[int] | None = None,
        held_fraction: tuple[float, ...] = (),
    ) -> list[Envelope]:
        """Return the updates to ``sites``, which are all reachable members by default."""
        cut_id = view.cut.cut_id if view.cut and view.is_isolated.any() else 0
        grants = self._grants.copy_slice_records(self.config.slice_index)
        envelopes: list[Envelope] = []
        for site, owner in self._members.items():
            if view.is_reachable[site] and (sites is None or site in sites):
                acknowledgments = self._acknowledgments.select_records(ALL_SLICES, owner)
                own_claim = None if claim is None else claim.take(owner.arcs, axis=2)
                fields = grants, acknowledgments, own_claim, cut_id, None, held_fraction
                envelopes.append((site, RelayUpdate(self.config.site, now_s, *fields)))
        return envelopes

    def summarize_update(self, site: int, update: RelayUpdate) -> object:
        """Return what ``update`` says apart from the times that every renewal advances."""
        grants, acknowledgments = update.grants, update.acknowledgments
        if grants is not self._summarized_grants:
            digest = self._grant_checksum.compute_digests(grants)
            parts = grants.time_s[[1, 3]], grants.time_s[2] > -np.inf, grants.share_units, digest
            self._summarized_grants = grants
            self._grant_summary = b"".join(part.tobytes() for part in parts)
        # The owner awaits only the acknowledgment of its last reduction.
        acknowledged_s = np.minimum(
            acknowledgments.time_s[1, :, 0], self._grants.time_s[1, :, site]
        )
        own_parts = acknowledged_s, acknowledgments.time_s[3], acknowledgments.share_units
        others = structs.replace(update, sent_at_s=0.0, grants=None, acknowledgments=None)
        return self._grant_summary, encode_value((own_parts, others))

    def _record_start(self, site: int, started_at_s: float) -> None:
        """A restarted member may hold older grants than its previous run has acknowledged."""
        if started_at_s > self._started_at_s[site]:
            self._started_at_s[site] = started_at_s
            self._acknowledged_s[self.member_sites.searchsorted(site)] = -np.inf
