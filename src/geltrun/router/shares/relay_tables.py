"""The grants and acknowledgments that pass through a relay, and the messages that carry them."""

from collections.abc import Collection, Mapping

import numpy as np
from msgspec.structs import replace

from geltrun.model.arrays import FloatArray, IntArray
from geltrun.model.messages import GrantReset
from geltrun.model.shares import (
    GRANT_TIME_STEP_S,
    RECORD_TIME_COUNT,
    Envelope,
    MemberReport,
    PackedArray,
    RelayReport,
    RelayUpdate,
    SliceGrants,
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
            OwnerSet.from_routers(topology, np.flatnonzero(network.router_slice == index))
            for index in range(network.slice_count)
        ]
        own_slice = np.array([config.slice_index])
        self._checksums = [RecordChecksum(owners, own_slice) for owners in self._slice_owners]
        self.member_routers = self._slice_owners[config.slice_index].sites
        self._members = {
            router: OwnerSet.from_routers(topology, np.array([router]))
            for router in self.member_routers.tolist()
        }
        self._grants = RecordTable(network.slice_count, topology)
        self._acknowledgments = RecordTable(network.slice_count, topology)
        all_owners = OwnerSet.from_routers(topology, np.arange(topology.router_count))
        self._grant_checksum = RecordChecksum(all_owners, own_slice)
        self._grant_version = 0  # increases with each change of the next two
        self._grant_state = np.zeros((4, topology.router_count), np.uint64)
        self._grant_units = np.zeros(topology.arc_count, np.uint16)
        members, slices = self._slice_owners[config.slice_index], np.arange(network.slice_count)
        self._member_checksum = RecordChecksum(members, slices)
        self._digests: IntArray = np.zeros(
            (len(slices), len(members.sites)), np.uint64
        )  # as last sent
        # [slice], the latest that it has acknowledged to any member. A new relay reports less.
        self.lease_end_s = np.full(network.slice_count, -np.inf)
        self._summaries: dict[int, tuple[int, object]] = {}  # by member, of its last update
        self._acknowledged_s = np.full((len(self._members), 2, topology.router_count), -np.inf)
        self._started_at_s = dict.fromkeys(self._members, -np.inf)  # each one's last known reset

    def record_resets(self, resets: Mapping[int, GrantReset]) -> None:
        for router in self._members.keys() & resets.keys():
            self._record_start(router, resets[router].time_s)

    def merge_member_report(self, report: MemberReport, max_time_s: float) -> bool:
        """Return whether it is the member's first to acknowledge some reduction."""
        router = report.sender
        self._grants.merge_records(ALL_SLICES, self._members[router], report.grants, max_time_s)
        self._record_start(router, report.started_at_s)
        known_s = self._acknowledged_s[self.member_routers.searchsorted(router)]
        is_current = report.started_at_s == self._started_at_s[router]
        if not is_current or known_s.shape != report.acknowledged_s.index.shape:
            return False
        revised_at_s = self._grants.time_s[1, self.config.slice_index]
        awaited_count = np.count_nonzero(known_s[0] < revised_at_s)
        np.maximum(known_s, report.acknowledged_s.to_array(), out=known_s)
        return bool(np.count_nonzero(known_s[0] < revised_at_s) < awaited_count)

    def merge_relay_report(self, slice_index: int, report: RelayReport, max_time_s: float) -> None:
        own_index, owners = self.config.slice_index, self._slice_owners
        own_row, row = slice(own_index, own_index + 1), slice(slice_index, slice_index + 1)
        self._grants.merge_records(own_row, owners[slice_index], report.grants, max_time_s)
        acknowledgments = report.acknowledgments
        self._acknowledgments.merge_records(row, owners[own_index], acknowledgments, max_time_s)
        lease_end_s = self._acknowledgments.time_s[2, slice_index].max()
        self.lease_end_s[slice_index] = max(self.lease_end_s[slice_index], lease_end_s)

    def build_reports(
        self,
        view: NetworkView,
        retained_share: FloatArray,
        now_s: float,
        challenge_s: FloatArray | float = -np.inf,
        fields: tuple[int, bool, bool, bool, int] = (0, False, False, False, 0),
    ) -> list[Envelope]:
        """``fields`` are the last ones of each report.

        An isolated member is not awaited. Its floor will make the acknowledgment true.
        """
        is_isolated = view.is_isolated[self.member_routers]
        relied_id = view.cut.cut_id if view.cut and is_isolated.any() else 0
        digest = compute_relay_digest(self.config.router, relied_id)
        time_s = np.full((RECORD_TIME_COUNT, 1, len(view.is_reachable)), now_s)
        time_s[1:3, 0], time_s[3] = self._acknowledged_s[~is_isolated].min(axis=0), challenge_s
        units, members = (
            quantize_shares(retained_share),
            self._slice_owners[self.config.slice_index],
        )
        envelopes: list[Envelope] = []
        for index, router in view.relays.items():
            owners = self._slice_owners[index]
            grants = self._grants.select_records(slice(index, index + 1), members)
            acknowledgments = self._checksums[index].build_records(
                time_s.take(owners.sites, axis=2), units.take(owners.arcs)[None], digest
            )
            report = RelayReport(self.config.router, now_s, grants, acknowledgments, *fields)
            envelopes.append((router, report))
        return envelopes

    def forget_updates(self, routers: Collection[int] | None = None) -> None:
        """The next updates omit none of ``routers``, which are all members by default."""
        for router in self._members if routers is None else routers:
            self._summaries.pop(router, None)

    def build_updates(
        self,
        view: NetworkView,
        claim: FloatArray | None,
        now_s: float,
        routers: Collection[int] | None = None,
        held_fraction: tuple[float, ...] = (),
        is_renewal: bool = False,
    ) -> list[tuple[int, RelayUpdate]]:
        """Return the updates to ``routers``, which are all reachable members by default.

        Unless ``is_renewal``, omit those that only advance the times of the last ones.
        """
        cut_id = view.cut.cut_id if view.cut and view.is_isolated.any() else 0
        grants, grant_s = self._build_grants(view), self._grants.time_s
        is_awaited = (self._acknowledged_s[:, 0] < grant_s[1, self.config.slice_index]).any(axis=1)
        # An owner awaits only the acknowledgment of its last reduction.
        acknowledged_s = np.minimum(self._acknowledgments.time_s[1], grant_s[1])
        updates, member_grants = [], replace(grants, echo_s=None)
        if not view.needs_cut:
            self._forget_outdated_updates(view)
        # Only a slice without a relay makes an owner act on a cut. Otherwise a renewal brings it.
        urgent_id = cut_id * (len(view.relays) < self.config.network.slice_count)
        for row, (router, owner) in enumerate(self._members.items()):
            if not view.is_reachable[router] or (routers is not None and router not in routers):
                continue
            records = self._acknowledgments.select_records(ALL_SLICES, owner)
            own_claim = None if claim is None else claim.take(owner.arcs, axis=2)
            arrays = acknowledged_s[:, router], records.time_s[3], records.share_units, own_claim
            summary = [None if a is None else a.tobytes() for a in arrays], urgent_id, held_fraction
            previous_grants, previous = self._summaries.get(router, (None, None))
            self._summaries[router] = self._grant_version, summary
            if is_renewal or summary != previous or self._grant_version != previous_grants:
                update = RelayUpdate(
                    self.config.router,
                    now_s,
                    grants if router == self.config.router else member_grants,
                    records,
                    own_claim,
                    cut_id,
                    held_fraction=held_fraction,
                    needs_reply=summary != previous or bool(is_awaited[row]),
                )
                updates.append((router, update))
        return updates

    def _forget_outdated_updates(self, view: NetworkView) -> None:
        """An owner may have refused acknowledgments that named an earlier cut or relay."""
        members = self._slice_owners[self.config.slice_index]
        records = self._acknowledgments.select_records(ALL_SLICES, members)
        previous, self._digests = self._digests, self._member_checksum.compute_digests(records)
        is_outdated = previous != self._digests
        for index, router in view.relays.items():
            is_outdated[index] &= previous[index] != compute_relay_digest(router, 0)
        self.forget_updates(members.sites[is_outdated.any(axis=0)].tolist())

    def _build_grants(self, view: NetworkView) -> SliceGrants:
        records = self._grants.copy_slice_records(self.config.slice_index)
        digest, units = self._grant_checksum.compute_digests(records)[0], records.share_units[0]
        _, revised_at_s, loan_end_s, echo_s = records.time_s[:, 0]
        time_s = np.floor(records.time_s[[0, 2], 0] / GRANT_TIME_STEP_S) * GRANT_TIME_STEP_S
        np.maximum(time_s[0], revised_at_s, out=time_s[0])
        is_recall = loan_end_s == -np.inf
        state = np.vstack([np.array([revised_at_s, echo_s, is_recall]).view(np.uint64), digest])
        is_changed = (state != self._grant_state).any(axis=0)
        is_changed[self.config.network.topology.arc_tail[units != self._grant_units]] = True
        # A recall changes no share, and its owner needs the acknowledgments of all slices.
        if (is_changed > (is_recall & view.needs_cut)).any():
            self._grant_state, self._grant_units = state, units
            self._grant_version += 1
        packed = PackedArray.from_array(time_s), PackedArray.from_array(digest)
        return SliceGrants(*packed, units, echo_s)

    def _record_start(self, router: int, started_at_s: float) -> None:
        """A restarted member may hold older grants than its previous run has acknowledged."""
        if started_at_s > self._started_at_s[router]:
            self._started_at_s[router] = started_at_s
            self.forget_updates([router])
            self._acknowledged_s[self.member_routers.searchsorted(router)] = -np.inf
