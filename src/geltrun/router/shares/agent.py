"""One router's part of the share protocol: readings, messages and time in; shares and messages out.

After each input, and at ``get_next_deadline()``, the caller floods ``advertisements`` and
calls ``update_inputs``. It calls ``run_protocol`` then too, or later if it is short of time. It
applies ``shares`` before it sends the messages, which acknowledge them. The clock must not step.
"""

import logging
import math
from collections.abc import Mapping
from dataclasses import replace
from functools import partial

import numpy as np
from msgspec.structs import replace as replace_fields

from geltrun.model.arrays import BoolArray, FloatArray, IntArray, resize_with_zeros
from geltrun.model.intent import (
    compute_repeat_step,
)
from geltrun.model.messages import Advertisement, GrantReset, LoanRevocation
from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import (
    GRANT_TIME_STEP_S,
    Envelope,
    GrantCopy,
    GrantRequest,
    MemberReport,
    PackedArray,
    RelayUpdate,
    RouterShares,
    SavedShares,
    ShareMessage,
    ShareMode,
)
from geltrun.router.shares.cuts import CutHistory
from geltrun.router.shares.flooded import FloodedValues
from geltrun.router.shares.floor import MIN_GROUP_SIZE, FloorFallback
from geltrun.router.shares.grants import HeldGrants
from geltrun.router.shares.inputs import ShareInputs
from geltrun.router.shares.membership import Membership
from geltrun.router.shares.owner import ShareOwner
from geltrun.router.shares.relay import Relay
from geltrun.router.shares.reporting import ReportSchedule
from geltrun.router.shares.resets import ResetHistory, find_new_routers
from geltrun.router.shares.revocation import RevocationState
from geltrun.router.shares.timing import DETECTION_BOUND_S, ShareTiming
from geltrun.router.shares.view import ShareConfig, build_view, sort_relay_candidates
from geltrun.te.shares.jobs import BidJob, BidResult

logger = logging.getLogger(__name__)


class ShareAgent:
    def __init__(
        self,
        inputs: ShareInputs,
        settings: ClusterSettings,
        now_s: float,
        is_first_start: bool,
        expiry_lead_s: float = 0.0,
        saved_shares: SavedShares | None = None,
    ) -> None:
        """At the start of cycle 0, every owner implicitly grants the provisioned shares."""
        start_at_s = settings.epoch_s if is_first_start else now_s
        self._inputs, self._ran_at_s = inputs, now_s
        self._timing = timing = ShareTiming.from_settings(settings)
        self._config = config = ShareConfig.from_config(inputs.config, inputs.selections)
        self._held = HeldGrants(
            config, timing, start_at_s if is_first_start else -math.inf, expiry_lead_s
        )
        self._owner = ShareOwner(config, timing, start_at_s, is_first_start=True)
        self._resets = ResetHistory(config.router, settings.clock_error_s)
        self._resets.set_resets(inputs.resets)
        self._resets.set_intent(inputs.intent_records)
        self._relay: Relay | None = None
        self._reports = ReportSchedule(timing, start_at_s)
        self._revocation = RevocationState(config.router, timing, inputs.mode_record)
        self._flooded = FloodedValues(config.router)
        self._cuts = CutHistory(config.router, self._flooded, timing.clock_margin_s)
        self._fallback = FloorFallback(config.router, self._flooded)
        self._membership = Membership(config.router, self._held, self._cuts)
        self._update_new_routers(now_s)
        self._view_key = config, inputs.link_state, self._new_routers
        self._view = build_view(*self._view_key)
        self._request: GrantRequest | None = None  # since the floor's last start
        self._floor_at_s = now_s  # the time of that start
        self._minority_size = 0  # of the largest whose heal has started the present floor
        self._probe: GrantRequest | None = None  # since a failure that no share message follows
        self._probed_links: frozenset[int] = frozenset()  # those that were down before it
        self._confirmed_cut_id = 0  # by this router
        self._resume_loans_at_s = math.inf
        self._copy_at_s = math.inf  # from then on, its copies tell when the leases end
        self.is_overloaded = self.has_overloaded_neighbour = False  # set by the caller
        self.advertisements: list[Advertisement] = []  # its own that the database lacks
        self._shares_change_at_s = -math.inf
        self.shares = RouterShares(b"", np.zeros(0))  # replaced only when they change
        self._flooded.set_records(inputs.share_records)
        self._update_view(now_s)
        if not is_first_start:
            self._restart(now_s)
            self._restore_shares(saved_shares)
        self._update_advertisements(now_s)
        self._update_shares(now_s)

    @property
    def awaits_first_grants(self) -> bool:
        """Whether it is on the floor of every owner that it reaches."""
        is_limited = self._find_limited_owners(self._ran_at_s)
        return bool(self.shares.granted_units and (is_limited == self._view.is_reachable).all())

    def build_saved_shares(self) -> SavedShares:
        deployment_hash = self._config.deployment_hash.tobytes()
        return SavedShares(self.shares.granted_units, deployment_hash, self._cuts.known_ids)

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
        if message.sender != self._config.router:
            self._held.heard_at_s = now_s
            if self._probe:
                self._probe, self._shares_change_at_s = None, now_s
        if isinstance(message, RelayUpdate):
            self._receive_update(message, now_s)
            return
        if isinstance(message, MemberReport) and message.copy:
            self._merge_copy(message.copy, now_s)
        if not self._relay:  # The sender can hear before this router that it is the relay.
            parts = self._timing, self._membership, self._inputs.link_reports
            self._relay = Relay(self._config, self._view, *parts, now_s)
            self._relay.record_resets(self._inputs.resets)
        self._relay.receive_message(message, now_s)
        if cut_id := self._membership.find_confirmed_cut(self._config.network, self._view, now_s):
            self._confirm_cut(cut_id, now_s)

    def run_protocol(self, now_s: float) -> list[Envelope]:
        """Return the messages for other routers. Those between its own roles take no time."""
        remote: list[Envelope] = []
        self._cuts.set_overloaded(self.is_overloaded)
        if self._relay:
            self._relay.lending.is_overloaded = self.is_overloaded
        while now_s >= self.get_protocol_deadline():
            for receiver, message in self._run_protocol(now_s):
                if receiver == self._config.router:
                    self.receive_message(message, now_s)
                else:
                    remote.append((receiver, message))
        self._update_shares(now_s)
        return remote

    def get_relay_rank(self) -> int | None:
        """Return how many routers of its slice are relays before it; None under static shares."""
        if self._inputs.mode is ShareMode.STATIC:
            return None
        config, routers = self._config, sort_relay_candidates(self._config.network)
        members = routers[config.network.router_slice[routers] == config.slice_index]
        return int(np.argmax(members == config.router))

    def take_bid_job(self) -> BidJob | None:
        """Call it after ``run_protocol``. Each job needs one ``receive_bid``, None if it failed."""
        return self._relay.take_job(self._ran_at_s) if self._relay else None

    def receive_bid(self, result: BidResult | None, now_s: float) -> None:
        if self._relay:
            self._relay.receive_bid(result, now_s)

    def set_expiry_batch(self, duration_s: float) -> None:
        self._held.expiry_batch_s = min(duration_s, self._timing.expiry_guard_s)

    def update_inputs(self, inputs: ShareInputs, now_s: float) -> None:
        """Do what safety needs at once. It takes little time, and sends nothing."""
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

    def _receive_update(self, update: RelayUpdate, now_s: float) -> None:
        held, view = self._held, self._view
        if update.copy:
            self._merge_copy(update.copy, now_s)
            self._fallback.record_relay_copy(update.copy, now_s)
        # A sender that is not yet its relay gets the reply once it is.
        self._reports.answered_at_s = update.sent_at_s
        self._membership.relay_request = update.request
        if update.sender == self._relay_router:
            has_copy = self._membership.can_answer_relay(self._relay_router, view)
            self._reports.needs_reply |= update.needs_reply or has_copy
        was_on_floor = held.is_on_floor
        held.merge_grants(update.grants, self._resets.accepted_digests, view.is_reachable, now_s)
        if (was_on_floor > held.is_on_floor).any():
            self._membership.repeat_answers()
        self._owner.receive_update(update, view, now_s)
        if view.cut and view.cut.cut_id == update.cut_id != self._cuts.confirmed_id:
            self._confirm_cut(update.cut_id, now_s)
        self._shares_change_at_s = now_s

    def _merge_copy(self, copy: GrantCopy, now_s: float) -> None:
        """The answer to an earlier request covers only the floors that had started by then."""
        own, state = self._request, self._held.get_floor_state()
        for request in copy.requests:
            if own and replace_fields(request, fresh_at_s=own.fresh_at_s) == own:
                self._held.merge_copy(copy, request)
        if state != self._held.get_floor_state():
            self._membership.repeat_answers()
            self._shares_change_at_s = now_s

    def _confirm_cut(self, cut_id: int, now_s: float) -> None:
        self._cuts.confirmed_id = cut_id
        self._view = replace(self._view, is_isolated=self._cuts.find_isolated_routers())
        self._publish_view(True, now_s)

    def _publish_view(self, concerns_owner: bool, now_s: float) -> None:
        if concerns_owner:
            self._owner.accept_acknowledgments(self._view)
            self._owner.request_division(now_s)
        if self._relay:
            self._relay.set_view(self._config, self._view, now_s)
            self._relay.record_resets(self._inputs.resets)

    def _apply_inputs(self, inputs: ShareInputs, now_s: float) -> None:
        """Most of what other routers flood changes no share, and needs no report."""
        previous, previous_relay, self._inputs = self._inputs, self._relay_router, inputs
        previous_view, previous_requests = self._view, (self._request, self._probe)
        is_due = now_s >= self._get_advertisement_deadline()
        is_changed = not inputs.has_same_settings(previous)
        if inputs.config != previous.config or inputs.selections != previous.selections:
            self._config = ShareConfig.from_config(inputs.config, inputs.selections)
            if self._held.set_config(self._config):
                self._resets.accepted_digests.clear()
            self._owner.set_config(self._config)
        self._flooded.set_records(inputs.share_records)
        if (has_resets := inputs.resets is not previous.resets) or is_due:
            self._update_new_routers(now_s)
        self._update_view(now_s)
        if has_resets:
            self._apply_resets(previous.resets, now_s)
        if inputs.is_synchronized > previous.is_synchronized and not previous_view.has_majority:
            self._floor_at_s = now_s  # Its links were held down, so no grant could have arrived.
        if is_changed:
            self._reports.is_urgent = True
            self._resets.set_intent(inputs.intent_records)
            if self._relay and inputs.is_frozen != previous.is_frozen:
                self._relay.lending.set_frozen(inputs.is_frozen)
        view, has_links = self._view, inputs.link_state is not previous.link_state
        is_changed |= (view.cut, view.relays) != (previous_view.cut, previous_view.relays)
        if is_changed or has_links:
            is_changed = is_changed or self._owner.has_other_drains(view, previous_view)
            self._publish_view(is_changed, now_s)
        if inputs.revocations is not previous.revocations:
            self._owner.request_division(now_s)
            is_changed = True
        if previous_relay == self._config.router != self._relay_router:
            self._relay = None
        self._reports.is_urgent |= previous_relay != self._relay_router
        if inputs.mode_record != previous.mode_record:
            self._apply_mode_record(previous, now_s)
        for copy in self._fallback.take_copies(now_s):
            self._merge_copy(copy, now_s)
        is_changed |= is_due or has_resets or not view.has_same_routers(previous_view)
        if is_changed or self.advertisements or self._flooded.unflooded:
            self._update_advertisements(now_s)
        is_changed |= (self._request, self._probe) != previous_requests
        if is_changed or (has_links and (self._probe or self.shares.ungranted_arc_count)):
            self._shares_change_at_s = now_s

    def _apply_resets(self, previous: Mapping[int, GrantReset], now_s: float) -> None:
        """A restarted owner polices at the provisioned shares, and awaits acknowledgments."""
        resets = self._inputs.resets
        origins = [
            router
            for router, reset in resets.items()
            if reset.time_s > (previous[router].time_s if router in previous else -math.inf)
        ]
        for origin in origins:
            self._held.void_loans(origin, resets[origin].time_s)
        self._revocation.discard_static_releases([e for e in origins if resets[e].is_dynamic])
        self._resets.set_resets(resets)
        self._fallback.changed_at_s = now_s
        if self._resets.is_superseded:
            self._restart(now_s)
        if self._relay:
            self._relay.record_resets(resets)

    def _apply_mode_record(self, previous: ShareInputs, now_s: float) -> None:
        record, revocation = self._inputs.mode_record, self._revocation
        step = record.version.step if record else 0
        expected_step = compute_repeat_step(previous.mode_record)
        if record and step == expected_step and previous.mode is self._inputs.mode:
            revocation.repeat_mode(record)
            return
        router_count = len(self._view.is_reachable)
        is_released = resize_with_zeros(revocation.released_until_s, router_count) == math.inf
        revocation.set_mode(record, now_s)
        # Static shares have ended every lease in this router's name.
        self._held.limit_floor(
            is_released, resize_with_zeros(revocation.released_until_s, router_count)
        )
        if step and step != expected_step:
            # Routers that have missed a concurrent command take the record for a repeat.
            revocation.revoke_loans(revocation.revoked_until_s)
        self._relay = None

    def _update_advertisements(self, now_s: float) -> None:
        inputs, revocation = self._inputs, self._revocation
        resets = inputs.resets
        if self._resets.is_unflooded:
            resets = {**resets, self._config.router: self._resets.own_reset}
        revocation.merge_advertisements(inputs.revocations, self._view.is_reachable, now_s, resets)
        # Loans resume with the first leases that outlast the revocation.
        self._reports.is_urgent |= now_s >= self._resume_loans_at_s
        resume_at_s = revocation.revoked_until_s - self._timing.lease_s + 2 * GRANT_TIME_STEP_S
        self._resume_loans_at_s = resume_at_s if resume_at_s > now_s else math.inf
        router, self.advertisements = self._config.router, [*self._flooded.unflooded.values()]
        if self._resets.is_unflooded:
            self.advertisements.append(self._resets.own_reset)
        if revocation.advertisement != inputs.revocations.get(router, LoanRevocation(router)):
            self.advertisements.append(revocation.advertisement)
        frozen_shares = self._owner.hold_frozen_shares(inputs.intent_records, inputs.frozen_shares)
        if frozen_shares != inputs.frozen_shares:
            self.advertisements.append(frozen_shares)

    def _get_advertisement_deadline(self) -> float:
        return min(self._revocation.next_deadline_s, self._resume_loans_at_s, self._rank_at_s)

    def _update_new_routers(self, now_s: float) -> None:
        resets, period_s = self._inputs.resets, self._timing.lease_s
        self._new_routers, self._rank_at_s = find_new_routers(resets, period_s, now_s)

    def _update_view(self, now_s: float) -> None:
        config, cuts, previous = self._config, self._cuts, self._view
        link_state, topology = self._inputs.link_state, config.network.topology
        view = previous
        if (key := (config, link_state, self._new_routers)) != self._view_key:
            self._view_key, view = key, build_view(*key)
        if link_state is not previous.link_state and link_state != previous.link_state:
            self._fallback.link_state_at_s = self._fallback.changed_at_s = now_s
            if self._probe and link_state.down_links <= self._probed_links:
                self._probe = None
            elif not self._probe and view.relays[config.slice_index] == config.router:
                self._probed_links = previous.link_state.down_links
                if link_state.down_links - self._probed_links:
                    self._probe = GrantRequest(config.router, -math.inf, now_s, ())
        is_started = cuts.update_cuts(topology, view, self._inputs.resets, now_s)
        if cuts.cut or view.cut:
            view = replace(view, is_isolated=cuts.find_isolated_routers(), cut=cuts.cut)
        self._view = view
        if not view.has_same_routers(previous):
            # A relay may still have acknowledged for this router while an owner was unreachable.
            was_reachable = resize_with_zeros(previous.is_reachable, len(view.is_reachable))
            is_started |= self._held.is_on_floor & (view.is_reachable > was_reachable)
        if is_started.any():
            size = np.count_nonzero(is_started) if previous.has_majority else len(previous.ranking)
            size = min(int(size), len(is_started) - int(size))
            self._minority_size = max(self._minority_size if self._request else 0, size)
            self._start_floor(is_started, now_s)
        cut_id = cuts.get_confirmed_id(topology, self._inputs.own_down_links)
        self._reports.is_urgent |= cut_id not in (0, self._confirmed_cut_id)
        self._confirmed_cut_id = cut_id

    def _restart(self, now_s: float) -> None:
        self._resets.start_reset(now_s, self._inputs.mode is ShareMode.DYNAMIC)
        self._start_floor(np.ones_like(self._view.is_reachable), now_s)
        # A reset can date from a clock so far ahead that no headend has accepted its grants.
        issued_at_s = min(self._resets.own_reset.time_s, now_s + 2 * self._timing.clock_margin_s)
        self._owner = ShareOwner(self._config, self._timing, issued_at_s, is_first_start=False)

    def _restore_shares(self, saved: SavedShares | None) -> None:
        if (
            saved
            and len(saved.granted_units) == self._held.floor_units.nbytes
            and saved.deployment_hash == self._config.deployment_hash.tobytes()
            and saved.cut_ids >= self._cuts.known_ids
        ):
            self._held.set_floor_units(np.frombuffer(saved.granted_units, "<u2"))

    def _start_floor(self, is_started: BoolArray, now_s: float) -> None:
        fresh_at_s = self._held.start_floor(is_started, now_s)
        router, started_at_s = self._config.router, self._resets.own_reset.time_s
        cut_ids = tuple(sorted(self._cuts.known_ids))
        self._request = GrantRequest(router, started_at_s, fresh_at_s, cut_ids)
        self._reports.is_urgent, self._copy_at_s, self._floor_at_s = True, fresh_at_s, now_s

    def _find_limited_owners(self, now_s: float) -> BoolArray:
        is_limited = self._held.find_limited_owners(self._revocation.released_until_s, now_s)
        return is_limited & self._view.is_reachable

    def _find_responder(self, router: int) -> int | None:
        """Return the router that answers the flooded requests of ``router``."""
        routers, router_slice = self._view.ranking, self._config.network.router_slice
        is_candidate = (router_slice[routers] == router_slice[router]) & (routers != router)
        return next(iter(routers[is_candidate].tolist()), None)

    def _is_responder(self, request: GrantRequest, now_s: float) -> bool:
        config, router_slice = self._config, self._config.network.router_slice
        return (
            request.site in range(len(router_slice))
            and router_slice[request.site] == config.slice_index
            and request.fresh_at_s + self._timing.floor_lease_s > now_s
            and self._find_responder(request.site) == config.router
            and self._membership.can_answer(request, self._view)
        )

    def _flood_values(self, now_s: float) -> None:
        fallback, view, timing, router = (
            self._fallback,
            self._view,
            self._timing,
            self._config.router,
        )
        if now_s >= self._copy_at_s:
            self._copy_at_s = math.inf
            self._membership.repeat_answers()
        if now_s >= self._cuts.write_at_s:
            self._cuts.write_cut(self._config.network.topology, now_s)
        self._reports.is_urgent |= fallback.answer_requests(
            partial(self._is_responder, now_s=now_s),
            partial(self._held.build_copy, is_reachable=view.is_reachable, now_s=now_s),
            now_s,
        )
        is_slow = self.is_overloaded or self.has_overloaded_neighbour or self._is_in_group()
        arguments = self._find_responder(router) is not None, is_slow, now_s
        fallback.flood_request(*arguments)
        # Only an advertised revocation is released, and ``revoked_until_s`` can be later.
        is_limited = self._held.find_limited_owners(self._revocation.advertisement.until_s, now_s)
        is_on_floor = (is_limited & self._find_limited_owners(now_s)).any()
        is_stalled = fallback.is_stalled(is_slow, now_s) and (is_on_floor or self._probe)
        # A router without live links sends nothing, and its revocation would end all loans later.
        if is_stalled and np.count_nonzero(view.is_reachable) > 1:
            # Restarted owners await the unreachable routers.
            if is_on_floor and self._relay_router == router and self._cuts.write_at_s < math.inf:
                # The cut of a minority puts all other routers on the floor of its arcs.
                if view.has_majority or not is_slow or fallback.is_overdue(True, now_s):
                    self._cuts.write_cut(self._config.network.topology, now_s)
            elif fallback.is_revocation_due(*arguments):
                logger.warning("the slice gets no grants; revoking all loans")
                self._probe, self._shares_change_at_s = None, now_s
                self._revocation.revoke_loans(now_s + timing.floor_lease_s)
        self._update_advertisements(now_s)

    def _is_in_group(self) -> bool:
        """Return whether it is on the floor after a restart or a heal of many routers."""
        if not self._request:
            return False
        min_time_s = self._floor_at_s - DETECTION_BOUND_S
        reset_count = sum(each.time_s > min_time_s for each in self._inputs.resets.values())
        return max(reset_count, self._minority_size) >= MIN_GROUP_SIZE

    def _needs_loans_back(self) -> bool:
        """Return whether it is a relay that has lent, and that another router could answer."""
        router, units = self._config.router, np.frombuffer(self.shares.granted_units, "<u2")
        is_current = len(units) == len(self._held.provisioned_units)
        if not is_current or self._relay_router != router or self._find_responder(router) is None:
            return False
        return bool(((units > 0) & (units < self._held.provisioned_units)).any())

    def _update_request(self, now_s: float) -> None:
        if self._probe and not self._needs_loans_back():
            self._probe = None
        request = self._probe
        if self._request:
            self._held.expire_floor(self._view.is_reachable, now_s)
            request = self._request if self._find_limited_owners(now_s).any() else request
            self._request = self._request if self._held.is_on_floor.any() else None
        # The floor's timeouts also run while the router waits after a skipped migration step.
        since_s = now_s if request is self._probe else self._floor_at_s
        self._fallback.set_request(request if self._is_active else None, since_s)

    def _update_shares(self, now_s: float) -> None:
        if now_s < self._shares_change_at_s:
            return
        held, revocation, margin_s = self._held, self._revocation, self._timing.clock_margin_s
        self._update_request(now_s)
        units, expires_at_s, changes_at_s = held.compute_units(
            now_s, revocation.revoked_until_s, revocation.released_until_s
        )
        # A lender's clock may be ahead, and a borrower returns its loan early.
        policed_at_s = max(now_s + margin_s, revocation.policed_until_s)
        granted_units, ungranted = units.tobytes(), (0, False)
        if self._inputs.mode is ShareMode.DYNAMIC:
            ungranted = self._count_ungranted_arcs(units, now_s)
            # Routers beyond a partition may lend these arcs. One router alone lends nothing.
            if np.count_nonzero(~self._view.is_reachable) > 1:
                arc_tail = self._config.network.topology.arc_tail
                granted_units = (units * self._view.is_reachable[arc_tail]).tobytes()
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
    def _relay_router(self) -> int:
        return self._view.relays[self._config.slice_index]

    def _get_active_relay(self) -> Relay | None:
        return self._relay if self._relay_router == self._config.router else None

    def get_protocol_deadline(self) -> float:
        if not self._is_active:
            return math.inf
        relay = self._get_active_relay()
        relay_at_s = relay.get_next_deadline() if relay else math.inf
        return min(
            self._owner.issue_at_s,
            self._reports.get_next_deadline(),
            relay_at_s,
            self._get_flooding_time(),
        )

    def _get_flooding_time(self) -> float:
        return min(self._cuts.write_at_s, self._fallback.get_next_deadline(), self._copy_at_s)

    def _run_protocol(self, now_s: float) -> list[Envelope]:
        reports = self._reports
        if now_s >= self._get_flooding_time():
            self._update_shares(now_s)
            self._flood_values(now_s)
        if now_s >= min(self._owner.issue_at_s, reports.renew_at_s):
            self._shares_change_at_s = now_s
            reports.is_urgent |= self._owner.issue_grant(
                self._view, self._revocation.revoked_until_s, now_s
            )
        envelopes: list[Envelope] = []
        request = self._request
        if request and not (self._held.is_on_floor & self._view.is_reachable).any():
            request = None
        if relay := self._get_active_relay():
            self._membership.set_own_request(request)
            envelopes = relay.advance(self.shares.granted_units, now_s)
        if now_s >= reports.get_next_deadline():
            self._shares_change_at_s, grant = now_s, self._owner.reservations.grant
            rate_gbps, is_urgent, is_renewal = reports.start_report(grant, now_s)
            report = MemberReport(
                self._config.router,
                now_s,
                rate_gbps,
                self._owner.build_grants(self._resets.digest),
                PackedArray.from_array(self._held.renew_leases(now_s)),
                is_urgent,
                started_at_s=self._resets.own_reset.time_s,
                request=request,
                copy=self._membership.answer_relay(self._relay_router, self._view, now_s),
                cut_id=self._confirmed_cut_id,
                is_renewal=is_renewal,
                answered_at_s=reports.answered_at_s,
            )
            envelopes.append((self._relay_router, report))
        return envelopes
