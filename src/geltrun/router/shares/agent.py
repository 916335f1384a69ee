"""One router's part of the share protocol: readings, messages and time in; shares and messages out.

After each input, and at ``get_next_deadline()``, the caller floods ``advertisements`` and
calls ``update_inputs``. It calls ``run_protocol`` then too, or later if it is short of time. It
applies ``shares`` before it sends the messages, which acknowledge them. The clock must not step.
"""

import math
from collections.abc import Mapping
from dataclasses import replace
from typing import NamedTuple, cast

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray, resize_with_zeros
from geltrun.model.deployment import RouterConfig
from geltrun.model.intent import SHARE_MODE_KEY, IntentRecord, compute_repeat_step
from geltrun.model.link_state import LinkState, LinkStateDatabase
from geltrun.model.messages import Advertisement, FrozenShares, GrantReset, LoanRevocation
from geltrun.model.migration import LoadedDeployments
from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import (
    Envelope,
    MemberReport,
    RelayUpdate,
    RouterShares,
    ShareMessage,
    ShareMode,
)
from geltrun.router.liveness import MAX_HOLD_TIME_S
from geltrun.router.shares.floor import FloorRelease
from geltrun.router.shares.grants import HeldGrants
from geltrun.router.shares.isolation import IsolationTimer
from geltrun.router.shares.owner import ShareOwner
from geltrun.router.shares.relay import Relay
from geltrun.router.shares.reporting import ReportSchedule
from geltrun.router.shares.resets import ResetHistory
from geltrun.router.shares.revocation import RevocationState
from geltrun.router.shares.timing import FLOODING_BOUND_S, MIN_BATCH_DELAY_S, ShareTiming
from geltrun.router.shares.view import ShareConfig, build_view

# After a reset, a headend waits this long for its grants. Then it revokes all loans.
GRANT_TIMEOUT_S = 3.5


class ShareInputs(NamedTuple):
    config: RouterConfig
    selections: tuple[LoadedDeployments, ...]
    link_state: LinkState
    mode: ShareMode
    mode_record: IntentRecord | None  # None if no operator has selected a mode
    frozen_shares: FrozenShares  # this router's own
    revocations: Mapping[int, LoanRevocation]
    resets: Mapping[int, GrantReset]
    intent_records: tuple[IntentRecord, ...]
    is_synchronized: bool  # whether the router relies on its link state; else it sends nothing

    @classmethod
    def from_database(
        cls,
        config: RouterConfig,
        settings: ClusterSettings,
        database: LinkStateDatabase,
        is_synchronized: bool,
    ) -> "ShareInputs":
        return cls(
            config,
            database.intent.selections,
            database.link_state,
            database.intent.share_mode or settings.share_mode,
            cast(IntentRecord | None, database.advertisements.get(SHARE_MODE_KEY)),
            database.get_frozen_shares(config.site),
            database.revocations,
            database.resets,
            database.intent_records,
            is_synchronized,
        )


class ShareAgent:
    def __init__(
        self, inputs: ShareInputs, settings: ClusterSettings, now_s: float, is_first_start: bool
    ) -> None:
        """At the start of cycle 0, every owner implicitly grants the provisioned shares."""
        start_at_s = settings.epoch_s if is_first_start else now_s
        self._inputs, self._ran_at_s = inputs, now_s
        self._timing = timing = ShareTiming.from_settings(settings)
        self._config = config = ShareConfig.from_config(inputs.config, inputs.selections)
        self._held = HeldGrants(config, timing, start_at_s)
        self._owner = ShareOwner(config, timing, start_at_s, is_first_start=True)
        self._resets = ResetHistory(config.site, settings.clock_error_s)
        self._resets.set_records(inputs.resets, inputs.intent_records)
        self._relay: Relay | None = None
        self._reports = ReportSchedule(timing, start_at_s)
        self._revocation = RevocationState(config.site, timing, inputs.mode_record, now_s)
        self._isolation = IsolationTimer(now_s)
        self._view = build_view(config, inputs.link_state)
        self._floor = FloorRelease(self._held, self._revocation, timing)
        self._revoke_at_s = self._resume_loans_at_s = math.inf
        self._stale_until_s = math.inf  # the revocation FLOODING_BOUND_S before ``_revoke_at_s``
        self.grants_awaited_until_s = -math.inf  # after any reset, migration step or change of mode
        self.advertisements: list[Advertisement] = []  # its own that the database lacks
        self._shares_change_at_s = -math.inf
        self.shares = RouterShares(b"", np.zeros(0))  # replaced only when they change
        if not is_first_start:
            self._restart(now_s)
        self._update_view(inputs.resets, now_s)
        self._update_advertisements(now_s)
        self._update_shares(now_s)

    def record_reading(self, reading_gbps: FloatArray, now_s: float) -> None:
        """Take the noisy rates offered to each site, by class if there are any; NaN if lost."""
        if self._inputs.mode is ShareMode.DYNAMIC:
            self._reports.record_reading(reading_gbps, now_s)

    def record_short_reading(self, reading_gbps: FloatArray, now_s: float) -> None:
        if self._inputs.mode is ShareMode.DYNAMIC:
            self._reports.record_short_reading(reading_gbps, now_s)

    def receive_message(self, message: ShareMessage, now_s: float) -> None:
        if self._inputs.mode is ShareMode.STATIC:
            return
        if isinstance(message, RelayUpdate):
            self._reports.is_urgent |= self._held.merge_grants(
                message.grants, self._resets.accepted_digests, self._view.is_foreign, now_s
            )
            self._owner.receive_update(message, now_s)
            self._shares_change_at_s = now_s
        else:
            # The sender can hear before this router that it is the relay.
            self._relay = self._relay or Relay(self._config, self._view, self._timing, now_s)
            self._relay.receive_message(message, now_s)

    def run_protocol(self, now_s: float, is_overloaded: bool = False) -> list[Envelope]:
        """Return the messages for other routers. Those between its own roles take no time."""
        remote: list[Envelope] = []
        while now_s >= self.get_protocol_deadline():
            for receiver, message in self._run_protocol(now_s, is_overloaded):
                if receiver == self._config.site:
                    self.receive_message(message, now_s)
                else:
                    remote.append((receiver, message))
        self._update_shares(now_s)
        return remote

    def update_inputs(self, inputs: ShareInputs, now_s: float) -> None:
        """Do what safety needs at once. It takes little time, and sends nothing."""
        is_resuming = self._inputs.is_synchronized > inputs.is_synchronized
        if is_resuming and now_s > self._ran_at_s + MAX_HOLD_TIME_S:  # It was suspended.
            self._reset_grants(now_s)
        self._ran_at_s = now_s
        if inputs != self._inputs or now_s >= self._get_advertisement_deadline():
            self._apply_inputs(inputs, now_s)
        self._update_shares(now_s)

    def get_next_deadline(self) -> float:
        return min(self.get_safety_deadline(), self.get_protocol_deadline())

    def get_safety_deadline(self) -> float:
        if self.advertisements:
            return self._ran_at_s
        return min(self._shares_change_at_s, self._get_advertisement_deadline())

    def _apply_inputs(self, inputs: ShareInputs, now_s: float) -> None:
        previous, previous_relay, self._inputs = self._inputs, self._relay_site, inputs
        self._shares_change_at_s = now_s
        self._owner.request_division(now_s)
        if inputs.config != previous.config or inputs.selections != previous.selections:
            self._config = ShareConfig.from_config(inputs.config, inputs.selections)
            if self._held.set_config(self._config):
                # After a rollback, a grant from before the migration would be intact again.
                self._resets.accepted_digests.clear()
                self.grants_awaited_until_s = now_s + GRANT_TIMEOUT_S
            self._owner.set_config(self._config)
        resets = inputs.resets.items() if inputs.resets is not previous.resets else ()
        self._update_view({s: e for s, e in resets if e is not previous.resets.get(s)}, now_s)
        # A change of link state or revocations needs a report only if it changes a grant.
        unchanged = previous._replace(link_state=inputs.link_state, revocations=inputs.revocations)
        if inputs != unchanged:
            self._reports.is_urgent = True
            self._resets.set_records(inputs.resets, inputs.intent_records)
            if self._resets.is_superseded:
                self._restart(now_s)
        if self._relay:
            self._relay.set_view(self._config, self._view, now_s)
        if previous_relay == self._config.site != self._relay_site:
            self._relay = None
        self._reports.is_urgent |= previous_relay != self._relay_site
        if inputs.mode_record != previous.mode_record:
            self._apply_mode_record(previous, now_s)
        if inputs.is_synchronized > previous.is_synchronized:
            self._revoke_at_s = now_s + GRANT_TIMEOUT_S
        self._update_advertisements(now_s)

    def _apply_mode_record(self, previous: ShareInputs, now_s: float) -> None:
        record, revocation = self._inputs.mode_record, self._revocation
        step = record.version.step if record else 0
        expected_step = compute_repeat_step(previous.mode_record)
        if record and step == expected_step and previous.mode is self._inputs.mode:
            revocation.repeat_mode(record)
            return
        revocation.set_mode(record, now_s)
        if step and step != expected_step:
            # Routers that have missed a concurrent command take the record for a repeat.
            revocation.revoke_loans(revocation.revoked_until_s)
        self._relay, self._revoke_at_s = None, now_s  # A floor may remain.
        self._stale_until_s, self.grants_awaited_until_s = math.inf, now_s + GRANT_TIMEOUT_S
        self._floor.cancel_release()

    def _update_revocation(self, now_s: float) -> None:
        inputs, view, revocation = self._inputs, self._view, self._revocation
        if now_s >= self._revoke_at_s:
            # The floor's lease also binds later grants, and outlasts theirs if they soon stop.
            recheck_at_s = self._held.floor_end_s - self._timing.renewal_interval_s
            self._revoke_at_s = recheck_at_s if recheck_at_s > now_s else math.inf
            is_ungranted = self._held.find_ungranted_owners(now_s) & view.is_reachable
            if self._is_active and is_ungranted.any() and self._held.floor_end_s > now_s:
                self._floor.start_release(self._stale_until_s, now_s)
        is_awaited = view.is_reachable | self._isolation.is_unaware
        revocation.merge_advertisements(inputs.revocations, is_awaited, now_s)
        is_member = self._config.network.site_slice == self._config.slice_index
        if self._floor.advance_release(is_member & view.is_connected, view.is_reachable, now_s):
            revocation.merge_advertisements(inputs.revocations, is_awaited, now_s)
        if now_s < self._revoke_at_s - FLOODING_BOUND_S:
            self._stale_until_s = revocation.advertisement.until_s
        # Loans resume with the first leases that outlast the revocation.
        self._reports.is_urgent |= now_s >= self._resume_loans_at_s
        resume_at_s = revocation.revoked_until_s - self._timing.lease_s + MIN_BATCH_DELAY_S
        self._resume_loans_at_s = resume_at_s if resume_at_s > now_s else math.inf

    def _update_advertisements(self, now_s: float) -> None:
        inputs, view, revocation = self._inputs, self._view, self._revocation
        self._update_revocation(now_s)
        # A link without capacity still floods, so an unconnected router would reset at each mark.
        isolated_sites = np.flatnonzero(view.is_isolated & view.is_connected).tolist()
        site = self._config.site
        resets = [inputs.resets.get(each, GrantReset(each)) for each in isolated_sites]
        self.advertisements = [replace(e, is_isolated=True) for e in resets if not e.is_isolated]
        if self._resets.is_unflooded:
            self.advertisements.append(self._resets.own_reset)
        if revocation.advertisement != inputs.revocations.get(site, LoanRevocation(site)):
            self.advertisements.append(revocation.advertisement)
        frozen_shares = self._owner.hold_frozen_shares(inputs.intent_records, inputs.frozen_shares)
        if frozen_shares != inputs.frozen_shares:
            self.advertisements.append(frozen_shares)

    def _get_advertisement_deadline(self) -> float:
        timeout_at_s = min(self._revocation.get_next_deadline(), self._resume_loans_at_s)
        return min(self._revoke_at_s, timeout_at_s, self._isolation.next_deadline_s)

    def _update_view(self, new_resets: Mapping[int, GrantReset], now_s: float) -> None:
        inputs, previous, topology = self._inputs, self._view, self._config.network.topology
        view = build_view(self._config, inputs.link_state)
        if origins := [site for site, each in new_resets.items() if not each.is_isolated]:
            has_reset = np.isin(range(topology.site_count), origins)
            self._held.end_loans(has_reset)  # A restarted owner polices at the provisioned shares.
            self.grants_awaited_until_s = now_s + GRANT_TIMEOUT_S
            if (has_reset > view.is_reachable).any():
                self._isolation.record_return()
        is_isolated = self._isolation.find_isolated_sites(topology, view, inputs.resets, now_s)
        self._view = replace(view, is_isolated=is_isolated)
        is_foreign = self._view.is_foreign
        was_foreign = resize_with_zeros(previous.is_foreign, len(is_foreign))
        own_reset = self._resets.own_reset
        is_marked = inputs.resets.get(own_reset.origin) == replace(own_reset, is_isolated=True)
        if (was_foreign > is_foreign).any():
            self._reset_grants(now_s, was_foreign | is_foreign)
        elif (is_foreign & view.is_connected).any():
            self._held.reset_grants(is_foreign, now_s)
        elif is_marked:  # It has missed its isolation.
            self._reset_grants(now_s)

    def _restart(self, now_s: float) -> None:
        self._reset_grants(now_s)
        # A reset can date from a clock so far ahead that no headend has accepted its grants.
        issued_at_s = min(self._resets.own_reset.time_s, now_s + 2 * self._timing.clock_margin_s)
        self._owner = ShareOwner(self._config, self._timing, issued_at_s, is_first_start=False)

    def _reset_grants(self, now_s: float, is_reset: BoolArray | bool = True) -> None:
        self._held.reset_grants(np.full_like(self._view.is_reachable, is_reset), now_s)
        self._resets.start_reset(now_s)
        self._floor.cancel_release()
        self._revoke_at_s = now_s + GRANT_TIMEOUT_S
        self._reports.is_urgent = True

    def _update_shares(self, now_s: float) -> None:
        if now_s < self._shares_change_at_s:
            return
        held, revocation, margin_s = self._held, self._revocation, self._timing.clock_margin_s
        units, expires_at_s, changes_at_s = held.compute_units(
            now_s, revocation.revoked_until_s, revocation.released_until_s
        )
        # A lender's clock may be ahead, and a borrower returns its loan early.
        policed_at_s = max(now_s + margin_s, revocation.policed_until_s)
        granted_units, ungranted = units.tobytes(), (0, False)
        if self._inputs.mode is ShareMode.DYNAMIC:
            ungranted = self._count_ungranted_arcs(units, now_s)
        elif self._inputs.mode_record is None:  # The cluster has never had a loan.
            granted_units, policed_at_s = b"", math.inf
        elif np.array_equal(units, held.provisioned_units):
            granted_units = b""
        share, is_unknown = self._owner.compute_policer_share(policed_at_s)
        if np.array_equal(share, self.shares.policer_share):
            share = self.shares.policer_share
        values = granted_units, share, expires_at_s, is_unknown, *ungranted
        if share is not self.shares.policer_share or values != tuple(vars(self.shares).values()):
            self.shares = RouterShares(*values)
        policer_at_s = self._owner.reservations.find_next_change(policed_at_s) - margin_s
        self._shares_change_at_s = max(
            min(changes_at_s, policer_at_s), math.nextafter(now_s, math.inf)
        )

    def _count_ungranted_arcs(self, units: IntArray, now_s: float) -> tuple[int, bool]:
        """Also return whether the share of any of them is below the provisioned one."""
        is_ungranted = self._held.find_ungranted_owners(now_s) & self._view.is_reachable
        if not is_ungranted.any():
            return 0, False
        arcs = is_ungranted[self._config.network.topology.arc_tail] & (self._view.capacity_gbps > 0)
        return int(arcs.sum()), bool((units < self._held.provisioned_units)[arcs].any())

    @property
    def _is_active(self) -> bool:
        return self._inputs.mode is ShareMode.DYNAMIC and self._inputs.is_synchronized

    @property
    def _relay_site(self) -> int:
        return self._view.relays[self._config.slice_index]

    def _get_active_relay(self) -> Relay | None:
        return self._relay if self._relay_site == self._config.site else None

    def _get_issue_time(self) -> float:
        return min(self._owner.issue_at_s, self._reports.renew_at_s)

    def get_protocol_deadline(self) -> float:
        if not self._is_active:
            return math.inf
        if self._reports.is_urgent:
            return -math.inf
        relay = self._get_active_relay()
        return min(self._get_issue_time(), relay.get_next_deadline() if relay else math.inf)

    def _run_protocol(self, now_s: float, is_overloaded: bool) -> list[Envelope]:
        reports, is_renewal = self._reports, False
        if now_s >= self._get_issue_time():
            is_renewal, self._shares_change_at_s = now_s >= reports.renew_at_s, now_s
            reports.is_urgent |= self._owner.issue_grant(
                self._view, self._revocation.revoked_until_s, now_s
            )
        envelopes: list[Envelope] = []
        if relay := self._get_active_relay():
            relay.record_overload(is_overloaded, now_s)
            envelopes = relay.advance(self.shares.granted_units, now_s)
        if is_renewal or reports.is_urgent:
            self._shares_change_at_s = now_s
            rate_gbps, is_urgent = reports.start_report(self._owner.reservations.grant, now_s)
            fields = self._owner.build_grants(self._resets.digest), self._held.renew_leases(now_s)
            report = MemberReport(
                self._config.site, now_s, rate_gbps, *fields, is_urgent, reports.has_short_readings
            )
            envelopes.append((self._relay_site, report))
        return envelopes
