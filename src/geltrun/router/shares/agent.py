"""One router's part of the share protocol: readings, messages and time in; shares and messages out.

After each input, and at ``get_next_deadline()``, the caller calls ``advance`` and sends the result.
It applies ``shares`` first, because the messages acknowledge them. After a step of the clock it
creates a new agent.
"""

import math
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import FloatArray, resize_with_zeros
from geltrun.model.deployment import RouterConfig
from geltrun.model.link_state import LinkState
from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import (
    Grants,
    MemberReport,
    RelayUpdate,
    RouterShares,
    ShareMessage,
    ShareMode,
)
from geltrun.router.migration import build_forwarding_config
from geltrun.router.shares.grants import GrantTable, quantize_shares
from geltrun.router.shares.owner import Grant, ShareOwner
from geltrun.router.shares.relay import Envelope, Relay
from geltrun.router.shares.timing import ShareTiming
from geltrun.router.shares.view import NetworkView, build_view
from geltrun.te.shares.division import divide_arcs, raise_shares
from geltrun.te.shares.settings import FLOOR_FRACTION
from geltrun.te.traffic_change import has_traffic_changed, smooth_rates

# Of an epoch. A reading this much before or after a renewal is due goes out with it.
_EPOCH_TOLERANCE = 0.1
_MIN_REPORT_EPOCHS = 0.1  # between two reports of readings
_SHARE_TOLERANCE = 1e-9


class ShareConditions(NamedTuple):
    config: RouterConfig
    link_state: LinkState
    mode: ShareMode
    is_trusted: bool  # whether the router relies on its clock and link state; else it sends nothing
    frozen_slices: frozenset[int] = frozenset()


@dataclass(frozen=True, eq=False)
class ShareCheckpoint:
    """All that a router has granted or acknowledged, from which a restarted process continues.

    Only the latest is valid, so it is kept in the machine's memory, where no backup restores it.
    """

    own_grants: tuple[Grant, ...]
    acknowledged_at_s: FloatArray
    held_grants: Grants
    required_at_s: float
    target: FloatArray
    policer_share: FloatArray


class ShareAgent:
    _view: NetworkView
    _provisioned_share: FloatArray  # [slice, outgoing arc], as are all shares of an owner
    _static_policer_share: FloatArray
    _floor: FloatArray

    def __init__(
        self,
        conditions: ShareConditions,
        settings: ClusterSettings,
        now_s: float,
        is_first_start: bool,
        policer_share: FloatArray | None = None,
        checkpoint: ShareCheckpoint | None = None,
        last_grant: Grant | None = None,
    ) -> None:
        """At the start of cycle 0, every owner implicitly grants the provisioned shares.

        Without a recent ``checkpoint``, a later agent does not know which grants the headends hold.
        Until they hold none, it keeps ``policer_share``; the default is the provisioned shares.
        Meanwhile it repeats the previous agent's ``last_grant``, or else grants nothing.
        """
        timing = ShareTiming.from_settings(settings)
        start_at_s = settings.epoch_s if is_first_start else timing.compute_restart_bound(now_s)
        config = conditions.config
        self._site, self._slice_index = config.site, config.slice_index
        self._conditions = conditions
        self._timing = timing
        self._first_release_at_s = settings.epoch_s + timing.lease_s + timing.clock_margin_s
        self._relay: Relay | None = None
        self._relay_index = 0  # into the candidates
        self._claim: FloatArray | None = None
        self._rate_gbps: FloatArray | None = None
        self._reported_gbps: FloatArray | None = None
        self._load_config(config)
        topology = self._view.network.topology
        if is_first_start:
            self._held = GrantTable(topology, 1, timing)
            self._held.merge_grants(_build_initial_grants(config, start_at_s), start_at_s)
            self._policer_share = self._provisioned_share
            earlier_grant = Grant(start_at_s, start_at_s, self._provisioned_share)
        else:
            self._held = GrantTable(topology, 1, timing, required_at_s=start_at_s)
            in_force = self._provisioned_share if policer_share is None else policer_share
            self._policer_share = raise_shares(
                self._floor, resize_with_zeros(in_force, len(self._arcs))
            )
            earlier_grant = Grant.build_unknown(self._floor.shape, start_at_s)
        if conditions.mode is not ShareMode.DYNAMIC:
            self._policer_share, last_grant = self._provisioned_share, None
        self._owner = ShareOwner(earlier_grant, timing, last_grant)
        self._target = self._provisioned_share
        self._has_unknown_grants = not is_first_start
        self._expire_grants(start_at_s)
        self.shares = RouterShares(b"", self._policer_share)  # replaced only when they change
        self._publish_shares()
        self._issue_at_s = math.inf
        self._renew_at_s, self._renewed_at_s = start_at_s, -math.inf
        self._is_report_due = self._has_input = not is_first_start
        self._relay_timeout_at_s = start_at_s + timing.peer_timeout_s
        self.checkpoint: ShareCheckpoint | None = None  # to save before sending any message
        issued_at_s = checkpoint.own_grants[-1].issued_at_s if checkpoint else -math.inf
        if checkpoint and issued_at_s > max(now_s - timing.lease_s, settings.epoch_s):
            self._resume_checkpoint(checkpoint, now_s)

    @property
    def last_grant(self) -> Grant | None:
        """None during the first lease: on a wrong clock, a restart can look like a first start."""
        grant = self._owner.last_grant
        return grant if grant and grant.issued_at_s > self._first_release_at_s else None

    @property
    def is_settled(self) -> bool:
        """Whether the shares that headends assume in the next mode or deployment are granted."""
        share, mode = self._owner.grant.share, self._conditions.mode
        assumed = self._floor if mode is ShareMode.DYNAMIC else self._provisioned_share
        is_granted = np.isfinite(share) & (share >= assumed * (1 - _SHARE_TOLERANCE))
        return bool(is_granted.all())

    def record_reading(self, reading_gbps: FloatArray, now_s: float) -> None:
        """Take the noisy rates offered to each site, by class if there are any; NaN if lost."""
        if self._conditions.mode is not ShareMode.DYNAMIC or np.isnan(reading_gbps).all():
            return
        reading_gbps = np.atleast_2d(reading_gbps)
        if self._rate_gbps is None or self._rate_gbps.shape != reading_gbps.shape:
            self._rate_gbps, self._reported_gbps = np.zeros(reading_gbps.shape), None
        self._rate_gbps = smooth_rates(self._rate_gbps, reading_gbps)
        if (
            self._renew_at_s - now_s < 2 * _EPOCH_TOLERANCE * self._timing.epoch_s
            or has_traffic_changed(self._reported_gbps, self._rate_gbps)
        ):
            earliest_at_s = self._renewed_at_s + _MIN_REPORT_EPOCHS * self._timing.epoch_s
            self._renew_at_s = min(self._renew_at_s, max(now_s, earliest_at_s))

    def receive_message(self, message: ShareMessage, now_s: float) -> None:
        self._has_input = True
        if isinstance(message, RelayUpdate):
            self._receive_update(message, now_s)
            return
        if self._relay is None and isinstance(message, MemberReport):
            self._relay = Relay(self._site, self._view, self._timing, now_s)
        if self._relay:
            self._relay.receive_message(message, now_s)

    def advance(self, conditions: ShareConditions, now_s: float) -> list[Envelope]:
        """Return the messages for other routers. Those between its own roles take no time."""
        if conditions != self._conditions:
            self._set_conditions(conditions, now_s)
        elif now_s < self.get_next_deadline():
            return []
        remote: list[Envelope] = []
        while envelopes := self._run_timers(now_s):
            for receiver, message in envelopes:
                if receiver == self._site:
                    self.receive_message(message, now_s)
                else:
                    remote.append((receiver, message))
        self._has_input = False
        self._publish_shares()
        return remote if conditions.is_trusted else []

    def get_next_deadline(self) -> float:
        if self._has_input:
            return -math.inf
        relay_at_s = self._relay.get_next_deadline() if self._relay else math.inf
        return min(self._get_issue_time(), self._expires_at_s, self._relay_timeout_at_s, relay_at_s)

    def _set_conditions(self, conditions: ShareConditions, now_s: float) -> None:
        previous, self._conditions = self._conditions, conditions
        self._is_report_due |= conditions.is_trusted and not previous.is_trusted
        if conditions.config is not previous.config:
            network = self._view.network
            self._load_config(conditions.config)
            if self._view.network is not network:
                self._follow_topology(now_s)
        if (conditions.link_state, conditions.is_trusted) != (
            previous.link_state,
            previous.is_trusted,
        ):
            self._view = build_view(self._view.network, conditions.link_state)
            self._select_relay(now_s)
            if self._relay:
                self._relay.set_view(self._view, now_s)
        if conditions._replace(link_state=previous.link_state) != previous:
            self._update_target(now_s)

    def _follow_topology(self, now_s: float) -> None:
        if self._relay:
            self._relay = self._relay.build_successor(self._view, now_s)
        self._resume_checkpoint(self._build_checkpoint(), now_s)

    def _build_checkpoint(self) -> ShareCheckpoint:
        own_grants, held = tuple(self._owner.grants), self._held
        return ShareCheckpoint(
            own_grants,
            self._owner.acknowledged_at_s,
            held.build_grants(),
            held.required_at_s,
            self._target,
            self._policer_share,
        )

    def _resume_checkpoint(self, checkpoint: ShareCheckpoint, now_s: float) -> None:
        topology = self._view.network.topology
        self._held = GrantTable(topology, 1, self._timing, checkpoint.required_at_s)
        self._held.merge_grants(checkpoint.held_grants, math.inf)
        self._owner.grants = list(checkpoint.own_grants)
        is_issued = np.isfinite(self._owner.grant.share).all()
        self._owner.last_grant = self._owner.grant if is_issued else None
        self._owner.acknowledged_at_s = checkpoint.acknowledged_at_s
        self._owner.resize_arcs(len(self._arcs))
        self._target = resize_with_zeros(checkpoint.target, len(self._arcs))
        self._policer_share = resize_with_zeros(checkpoint.policer_share, len(self._arcs))
        self._expires_at_s, self._renew_at_s, self._is_report_due = now_s, now_s, True

    def _expire_grants(self, now_s: float) -> None:
        guard_s = self._timing.expiry_guard_s
        self._granted_units, self._lease_end_s = self._held.compute_leased_units(now_s + guard_s)
        self._expires_at_s = max(self._lease_end_s - guard_s, math.nextafter(now_s, math.inf))

    def _publish_shares(self) -> None:
        shares = RouterShares(
            self._granted_units, self._policer_share, self._lease_end_s, self._has_unknown_grants
        )
        if self._conditions.mode is ShareMode.STATIC:
            shares = RouterShares(
                b"", self._static_policer_share, math.inf, self._has_unknown_grants
            )
        if (
            shares.granted_units != self.shares.granted_units
            or shares.policer_share is not self.shares.policer_share
            or shares.expires_at_s != self.shares.expires_at_s
            or shares.has_unknown_grants != self.shares.has_unknown_grants
        ):
            self.shares = shares

    def _load_config(self, config: RouterConfig) -> None:
        forwarding_config = build_forwarding_config(config)
        self._view = build_view(forwarding_config.network, self._conditions.link_state)
        self._arcs = self._view.network.topology.find_outgoing_arcs(self._site).astype(np.int32)
        self._provisioned_share = resize_with_zeros(config.policer_share, len(self._arcs))
        self._static_policer_share = forwarding_config.policer_share
        self._floor = FLOOR_FRACTION * forwarding_config.policer_share
        self._relay_site = self._find_relay()

    def _get_issue_time(self) -> float:
        earliest_at_s = math.nextafter(self._owner.grant.issued_at_s, math.inf)
        return max(min(self._issue_at_s, self._renew_at_s), earliest_at_s)

    def _run_timers(self, now_s: float) -> list[Envelope]:
        if now_s >= self._expires_at_s:
            self._expire_grants(now_s)
        if now_s >= self._relay_timeout_at_s:
            self._check_relay(now_s)
        if now_s >= self._get_issue_time():
            self._issue_grant(now_s)
        if self._relay and not self._relay.has_members:
            self._relay = None
        envelopes = self._relay.advance(now_s) if self._relay else []
        if self._is_report_due:
            self._is_report_due, self.checkpoint = False, self._build_checkpoint()
            envelopes.append((self._relay_site, self._build_report(now_s)))
        return envelopes

    def _find_relay(self) -> int:
        candidates = self._view.find_relay_candidates(self._site, self._slice_index)
        return candidates[self._relay_index % len(candidates)]

    def _select_relay(self, now_s: float) -> None:
        previous_site, self._relay_site = self._relay_site, self._find_relay()
        if self._relay_site != previous_site:
            self._relay_timeout_at_s = now_s + self._timing.peer_timeout_s / 2
            self._is_report_due = True
            if self._relay:
                self._relay.remove_member(self._site)

    def _check_relay(self, now_s: float) -> None:
        """Try the other candidate if some reachable owner's grants do not arrive in time.

        Acknowledgments are complete only at a relay that has all routers of its slice as members,
        so a router that has left the first candidate returns to it.
        """
        issued_at_s = self._held.issued_at_s[self._view.find_reachable_sites(self._site)]
        timeout_at_s = float(issued_at_s.min()) + self._timing.peer_timeout_s
        self._relay_index = int(timeout_at_s <= now_s and self._relay_index == 0)
        self._relay_timeout_at_s = max(timeout_at_s, now_s + self._timing.epoch_s / 2)
        self._select_relay(now_s)

    def _receive_update(self, update: RelayUpdate, now_s: float) -> None:
        acknowledged_at_s = self._held.revised_at_s.copy()
        if self._held.merge_grants(update.grants, now_s):
            self._expires_at_s = now_s
            self._is_report_due |= bool((acknowledged_at_s != self._held.revised_at_s).any())
        if self._owner.record_acknowledgments(update.acknowledged_at_s):
            self._issue_at_s = now_s
        if update.required_at_s >= self._owner.grant.issued_at_s:
            self._renew_at_s = min(self._renew_at_s, math.nextafter(update.required_at_s, math.inf))
        if update.sender == self._relay_site and np.isfinite(self._owner.grant.share).all():
            own_issued_at_s = update.grants.issued_at_s[update.grants.owner == self._site]
            self._is_report_due |= bool(np.isinf(own_issued_at_s).any())
        claim = update.claim if update.sender == self._relay_site else None
        if claim is not None and (self._claim is None or not np.array_equal(claim, self._claim)):
            self._claim = claim
            self._update_target(now_s)

    def _update_target(self, now_s: float) -> None:
        """A frozen or dead slice cannot replan, so freezes and drains hold the shares it uses."""
        self._issue_at_s = now_s
        if self._conditions.mode is not ShareMode.DYNAMIC or self._claim is None:
            self._target = self._provisioned_share
            return
        frozen_slices = sorted(self._conditions.frozen_slices)
        held_share = np.zeros_like(self._floor)
        held_share[frozen_slices] = self._target[frozen_slices]
        self._target = divide_arcs(
            resize_with_zeros(self._claim, len(self._arcs)),
            raise_shares(self._floor, held_share),
            np.where(self._view.is_drained[self._arcs], self._target, self._provisioned_share),
        )

    def _issue_grant(self, now_s: float) -> None:
        previous = self._owner.grant
        reserved = self._owner.issue_grant(self._target, now_s)
        self._issue_at_s = self._owner.get_next_release_time()
        is_dynamic = self._conditions.mode is ShareMode.DYNAMIC
        share = raise_shares(reserved, self._floor if is_dynamic else self._provisioned_share)
        had_unknown_grants, self._has_unknown_grants = self._has_unknown_grants, not reserved.any()
        if self._has_unknown_grants and is_dynamic:
            share = self._policer_share
        if had_unknown_grants or not np.array_equal(share, self._policer_share):
            self._policer_share = share
        self._is_report_due |= not np.array_equal(self._owner.grant.share, previous.share)
        if now_s >= self._renew_at_s:
            self._renew_at_s = now_s + (1 + _EPOCH_TOLERANCE) * self._timing.epoch_s
            self._renewed_at_s, self._is_report_due = now_s, True

    def _build_report(self, now_s: float) -> MemberReport:
        grant, self._reported_gbps = self._owner.grant, self._rate_gbps
        is_issued = np.isfinite(grant.share).all()
        grants = Grants(
            np.array([self._site], np.int32),
            np.array([grant.issued_at_s if is_issued else -math.inf]),
            np.array([grant.revised_at_s]),
            self._arcs,
            quantize_shares(np.where(is_issued, grant.share, 0.0)),
        )
        acknowledged_at_s = self._held.revised_at_s.copy()
        return MemberReport(
            self._site, now_s, self._rate_gbps, grants, acknowledged_at_s, self._held.required_at_s
        )


def _build_initial_grants(config: RouterConfig, epoch_s: float) -> Grants:
    topology = config.network.topology
    time_s = np.full(topology.site_count, epoch_s)
    owner, arc = np.arange(topology.site_count), np.arange(topology.arc_count)
    return Grants(owner, time_s, time_s, arc, quantize_shares(config.share)[None])
