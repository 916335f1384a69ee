"""A router as the owner of its outgoing arcs: it divides them, grants them and polices them.

The claims come from its relay unchecked. They only divide what the slices' own acknowledgments do
not retain, so a faulty relay can deny a loan, but takes nothing that another slice needs.
"""

import math
import zlib
from collections.abc import Iterable
from functools import lru_cache

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray, resize_with_zeros
from geltrun.model.intent import IntentKind, IntentRecord
from geltrun.model.messages import FrozenShares
from geltrun.model.shares import (
    RECORD_TIME_COUNT,
    SHARE_UNIT_COUNT,
    Records,
    RelayUpdate,
    decode_granted_share,
    quantize_shares,
)
from geltrun.router.shares.frozen import SLICE_MASK
from geltrun.router.shares.records import (
    OwnerSet,
    RecordChecksum,
    compute_grant_digest,
    compute_relay_digest,
)
from geltrun.router.shares.reservations import SUM_TOLERANCE, ShareReservations
from geltrun.router.shares.timing import ShareTiming
from geltrun.router.shares.view import NetworkView, ShareConfig
from geltrun.te.shares.division import divide_arcs

_MAX_CLAIM = 100.0  # of an arc's capacity; it keeps the division's sums finite


class ShareOwner:
    def __init__(
        self, config: ShareConfig, timing: ShareTiming, now_s: float, is_first_start: bool
    ) -> None:
        self._timing = timing
        self._load_config(config)
        self.reservations = ShareReservations(self._deployment_share, timing, now_s, is_first_start)
        self._claim: FloatArray = np.zeros_like(self._min_share)[None]
        self._target = self._retained_share = self._min_share
        self._retained_at_s = np.full(config.network.slice_count, -math.inf)
        self._held_fraction: tuple[float, ...] = ()
        self._frozen_share: dict[int, FloatArray] = {}  # [arc], by freeze ID
        self._acknowledgments: Records | None = None  # of the last update
        self._challenge_s = np.full(config.network.slice_count, -math.inf)  # the last of each
        self._is_challenged = False
        self._is_settled = False  # every slice lends, and the grant is the target of the inputs
        self.issue_at_s = now_s if is_first_start else -math.inf  # when the grant can next change

    def set_config(self, config: ShareConfig) -> None:
        self._load_config(config)
        self.reservations.set_provisioned_shares(self._deployment_share)
        self._claim, self._target, self._retained_share = (
            resize_with_zeros(each, len(self._arcs))
            for each in (self._claim, self._target, self._retained_share)
        )

    def hold_frozen_shares(
        self, records: Iterable[IntentRecord], flooded: FrozenShares
    ) -> FrozenShares:
        """Hold the share that each slice had when it was frozen, and return the entry to flood.

        A restarted owner begins at the provisioned shares, so those need no entry.
        """
        flooded_units = dict(zip(flooded.freeze_ids, flooded.share_units, strict=True))
        previous, self._frozen_share, units = self._frozen_share, {}, {}
        for record in (e for e in records if e.key.kind is IntentKind.FREEZE and e.is_set):
            index, freeze_id = (
                record.key.target,
                _find_freeze_id(record, [*flooded_units, *previous]),
            )
            if index >= len(self._target):
                continue
            share = previous.get(freeze_id, self._target[index])
            has_entry = any(each & SLICE_MASK == index for each in flooded_units)
            if freeze_id in flooded_units:
                units[freeze_id] = flooded_units[freeze_id]
                share = decode_granted_share(units[freeze_id], len(self._arcs))
            elif has_entry or not np.array_equal(share, self._min_share[index]):
                units[freeze_id] = quantize_shares(share).tobytes()
            self._frozen_share[freeze_id] = share
        if units.keys() <= flooded_units.keys():
            return flooded
        return FrozenShares(flooded.origin, flooded.sequence + 1, (*units,), (*units.values(),))

    def receive_update(self, update: RelayUpdate, view: NetworkView, now_s: float) -> None:
        claim, retained_share = self._claim, self._retained_share
        if update.claim is not None and update.claim.shape[-1] == len(self._arcs):
            self._claim = np.minimum(update.claim, _MAX_CLAIM)
        if update.claim is not None and update.held_fraction != self._held_fraction:
            self._held_fraction, self._is_settled = update.held_fraction, False
        self._acknowledgments = update.acknowledgments
        self.accept_acknowledgments(view)
        if self._is_challenged or not (
            self._is_settled
            and np.array_equal(claim, self._claim)
            and np.array_equal(retained_share, self._retained_share)
        ):
            self.request_division(now_s)

    def accept_acknowledgments(self, view: NetworkView) -> None:
        """Take those of the last update whose relay and cut are the ones of ``view``.

        Another relay, or one with another cut, may omit a router that has returned and has grants.
        """
        if (records := self._acknowledgments) is None:
            return
        relays = tuple(view.relays.get(index, -1) for index in range(len(self._challenge_s)))
        digests = _list_relay_digests(relays, view.cut.cut_id if view.cut else 0)
        is_intact = self._checksum.find_intact(records, digests)[:, 0]
        if is_intact.any():
            issued_at_s, *_, challenge_s = time_s = records.time_s[:, :, 0]
            self.reservations.record_acknowledgments(time_s[1:3], is_intact)
            is_newer = is_intact & (issued_at_s > self._retained_at_s)
            self._retained_at_s = np.where(is_newer, issued_at_s, self._retained_at_s)
            share = (records.share_units + 1.0) / SHARE_UNIT_COUNT
            self._retained_share = np.where(is_newer[:, None], share, self._retained_share)
            is_new = is_intact & (challenge_s > -math.inf) & (challenge_s != self._challenge_s)
            if np.count_nonzero(is_new):
                self._challenge_s = np.where(is_new, challenge_s, self._challenge_s)
                self._is_challenged = True

    def has_other_drains(self, view: NetworkView, previous: NetworkView) -> bool:
        return view.is_drained[self._arcs].tobytes() != previous.is_drained[self._arcs].tobytes()

    def request_division(self, now_s: float) -> None:
        self._is_settled, self.issue_at_s = False, now_s

    def issue_grant(self, view: NetworkView, revoked_until_s: float, now_s: float) -> bool:
        """Return whether the new grant is more than a renewal."""
        reservations, timing, previous = self.reservations, self._timing, self.reservations.grant
        self._acknowledge_isolated_slices(view, now_s)
        lease_end_s = reservations.lease_end_s
        is_lending = lease_end_s - timing.min_lease_s > now_s
        is_lending &= np.minimum(lease_end_s, now_s + timing.lease_s) > revoked_until_s
        if not (self._is_settled and is_lending.all()):
            self._target, self._is_target_current = self._compute_target(is_lending, view), True
        # Late acknowledgments would otherwise shorten, and so multiply, grants that hold no loan.
        has_lent = (self._target < self._max_share - 1e-9).any(axis=1)
        first_end_s = float(lease_end_s[is_lending & has_lent].min(initial=math.inf))
        reservations.issue_grant(self._target, first_end_s, now_s)
        changes_at_s = reservations.find_next_change(now_s)
        self.issue_at_s = min(first_end_s - timing.min_lease_s, changes_at_s)
        grant, revoked_s = reservations.grant, revoked_until_s - timing.clock_margin_s
        self._is_settled = bool(is_lending.all()) and np.array_equal(grant.share, self._target)
        self._is_settled &= grant.loan_end_s > -math.inf
        is_urgent = self._is_challenged or previous.loan_end_s <= revoked_s < grant.loan_end_s
        self._is_challenged = False
        units, previous_units = quantize_shares(grant.share), quantize_shares(previous.share)
        return is_urgent or units.tobytes() != previous_units.tobytes()

    def build_grants(self, intent_digest: int) -> Records:
        grant = self.reservations.grant
        time_s = np.empty((RECORD_TIME_COUNT, len(self._challenge_s), 1))
        time_s[0], time_s[1], time_s[2] = grant.issued_at_s, grant.revised_at_s, grant.loan_end_s
        time_s[3, :, 0] = self._challenge_s
        digest = compute_grant_digest(self._deployment_hash, intent_digest)
        return self._checksum.build_records(time_s, quantize_shares(grant.share), digest)

    def compute_policer_share(self, time_s: float) -> tuple[FloatArray, bool]:
        """Return the reservations at ``time_s``, and whether they are unknown."""
        reserved = self.reservations.compute_reservations(time_s, self._policer_share)
        if np.isinf(total := reserved.sum(axis=0)).any():
            return self._policer_share.compress(self._has_policer, axis=1), True
        if (is_overbooked := total > 1 + SUM_TOLERANCE).any():
            # The excess is loans from before a migration, which its steps have ended.
            np.minimum(reserved, self._policer_share, out=reserved, where=is_overbooked)
        return reserved.compress(self._has_policer, axis=1), False

    def _load_config(self, config: ShareConfig) -> None:
        network, slices = config.network, np.arange(config.network.slice_count)
        owners = OwnerSet.from_routers(network.topology, np.array([config.router]))
        self._arcs, self._router_slice = owners.arcs, network.router_slice
        self._is_target_current = False  # it was divided from these provisioned shares
        # The records have a column for each arc of a self-loop, but the data plane has no port.
        self._has_policer = np.isin(owners.arcs, network.topology.find_outgoing_arcs(config.router))
        self._deployment_share: FloatArray = config.deployment_share.take(owners.arcs, axis=2)
        self._min_share: FloatArray = config.min_share.take(owners.arcs, axis=1)
        self._max_share: FloatArray = config.max_share.take(owners.arcs, axis=1)
        self._policer_share = self._deployment_share[0]
        self._deployment_hash = int(config.deployment_hash[config.router])
        self._checksum = RecordChecksum(owners, slices)

    def _acknowledge_isolated_slices(self, view: NetworkView, now_s: float) -> None:
        """Such a slice has no relay to do this."""
        if len(view.relays) < len(self._min_share):
            is_isolated = view.find_isolated_slices(self._router_slice)
            time_s = np.array([[now_s], [now_s + self._timing.lease_s]])
            self.reservations.record_acknowledgments(time_s, is_isolated)
            self._retained_share = self._retained_share * ~is_isolated[:, None]
            self._is_settled = False

    def _compute_target(self, is_lending: BoolArray, view: NetworkView) -> FloatArray:
        """A frozen or dead slice cannot replan, so freezes and drains hold the shares it uses.

        A drain holds only what no slice claims, since a drained site still has its own traffic.
        """
        provisioned, is_lending = self._min_share, is_lending[:, None]
        retained = np.where(is_lending, self._retained_share, provisioned)
        held_share = np.zeros_like(provisioned)
        for freeze_id, share in self._frozen_share.items():
            held_share[freeze_id & SLICE_MASK] = resize_with_zeros(share, len(self._arcs))
        if len(self._held_fraction) == len(held_share):
            held_share *= np.minimum(self._held_fraction, 1.0)[:, None]
        claim, drained_share = self._claim * is_lending, self._target * view.is_drained[self._arcs]
        return divide_arcs(
            claim,
            retained,
            provisioned,
            held_share,
            preferred_share=drained_share,
            previous_share=self._target if self._is_target_current else None,
        )


@lru_cache(maxsize=4)
def _list_relay_digests(relays: tuple[int, ...], cut_id: int) -> IntArray:
    """Return ``[2, slice]``: without a cut, and with ``cut_id``."""
    digests = [[compute_relay_digest(router, each) for router in relays] for each in (0, cut_id)]
    return np.array(digests, np.uint64)


def _find_freeze_id(record: IntentRecord, known_ids: Iterable[int]) -> int:
    """A repeated freeze, whose version has a ``step``, keeps the known ID of its slice."""
    index, is_repeat = record.key.target, record.version.step > 0
    new_id = zlib.crc32(repr(record).encode()) & ~SLICE_MASK | index
    return next((each for each in known_ids if is_repeat and each & SLICE_MASK == index), new_id)
