"""A router's control plane, without I/O: requests, link state and time in; policies out.

The record in force is durable: a request takes effect only in ``finish_request``, after its write.
The exception is a volatile fence, with which the router has no vote (see ``controller.election``).
It can end a revocation, which a restart then repeats.

A router trusts nothing that it may have missed. It ``admits_traffic`` only while it is synchronized
with its neighbours, has its deployments and its shares, and is not in quarantine.

The parts, each with its invariants: ``sequencer`` (the order of requests, writes and replies),
``lease`` (the record), ``forwarding`` (the policies), ``synchronization`` (the neighbours),
``witnesses`` and ``recovery`` (whether the store is current), and ``intent`` (operator records).
``controller.reservations`` proves that the allowances of a slice's routers fit its share.
"""

import logging
import math
from collections.abc import Collection, Iterable
from dataclasses import dataclass, replace

import numpy as np

from geltrun.model import events
from geltrun.model.arrays import FloatArray
from geltrun.model.codec import compute_digest, decode_value, encode_value
from geltrun.model.deployment import RouterConfig
from geltrun.model.ingress import IngressState
from geltrun.model.intent import IntentWrite, OperationalState
from geltrun.model.messages import (
    Advertisement,
    Fence,
    FrozenShares,
    Generation,
    GrantReset,
    LinkStateUpdate,
    LoanRevocation,
    Refusal,
    RouterReply,
    RouterRequest,
    RouterStatus,
    ShareRecord,
    is_status_poll,
)
from geltrun.model.plan import Allowance, ForwardingKind, Plan, PolicyTable, Routing
from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import RouterShares, ShareMode
from geltrun.model.software import SOFTWARE_VERSION
from geltrun.model.write_marker import WriteMarker
from geltrun.router import migration
from geltrun.router.drains import DrainFilter
from geltrun.router.forwarding import Forwarding, ForwardingInputs
from geltrun.router.ingress import IngressAnnouncement
from geltrun.router.intent import IntentReplica, LoadConfig, refuse_migration
from geltrun.router.lease import RouterRecord
from geltrun.router.reconnection import ReconnectionDelay
from geltrun.router.recovery import Recovery, StoreState
from geltrun.router.shares.agent import ShareInputs
from geltrun.router.synchronization import Synchronizer
from geltrun.router.validation import RefusalError, validate_fence, validate_plan
from geltrun.router.witnesses import SAVE_DELAY_S

# The advertisements that no controller reads.
_SHARE_TYPES = FrozenShares, GrantReset, LoanRevocation, ShareRecord

logger = logging.getLogger(__name__)


@dataclass(frozen=True, eq=False)
class PendingWrite:
    """A record to save, and the accepted request that waits for it, if any."""

    request: RouterRequest | None
    next_record: RouterRecord
    record: bytes


def build_initial_record(config: RouterConfig) -> bytes:
    """Return the record of a router that has never run, and so starts on its safe plan."""
    return encode_value(RouterRecord(config.site))


class Router:
    def __init__(
        self,
        config: RouterConfig,
        settings: ClusterSettings,
        record: bytes | None,
        log: events.EventSink,
        now_s: float,
        boot_nonce: int,
        is_first_start: bool = False,
        load_config: LoadConfig = refuse_migration,
        marker: WriteMarker = WriteMarker.INVALID,
    ) -> None:
        """``record`` is empty if the store was lost. ``boot_nonce`` differs at every start.

        ``is_first_start`` means before cycle 0, when there is no plan or failure to catch up on.
        """
        self.config = config
        self.settings = settings
        self._log = log
        self._boot_nonce = boot_nonce
        self._now_s = now_s
        self.forwarding_config = migration.build_forwarding_config(config)
        self.shares = RouterShares(b"", self.forwarding_config.policer_share)
        self._logged_values: dict[type[events.Event], object] = {}
        self._awaits_shares = self._has_volatile_fence = False
        self._heartbeat_at_s = -math.inf
        # Every step reads these, so each is cached with what it was computed from.
        self._reported: tuple[int, tuple[Advertisement, ...]] = -1, ()
        self._share_inputs: tuple[object, ShareInputs] | None = None
        self._safe_allowance_report = migration.SafeAllowanceReport()
        topology, stored = self.forwarding_config.network.topology, self._decode_record(record)
        # If the record holds a plan, then cycle 0 has passed and the clock is wrong.
        self.is_first_start = is_first_start and not (stored and stored.plan)
        self.synchronizer = Synchronizer(topology, config.site, settings, self.is_first_start)
        if self.is_first_start or not self.synchronizer.bundles:
            marker = WriteMarker.CURRENT_BOOT
        self._recovery = Recovery(config.site, settings, stored, marker, now_s)
        if stored and stored.plan:
            self.synchronizer.written_at_s = stored.compute_min_write_time(settings)
        self._witnesses, self._database = self.synchronizer.witnesses, self.synchronizer.database
        self._witnesses.heard_sequences |= self._record.witnessed_sequences
        self._intent = IntentReplica(config, self._database, self._record, load_config, log)
        self._reconnection = ReconnectionDelay(config.site, self._database)
        self._drains = DrainFilter(self._database)
        self._ingress = IngressAnnouncement(config.site, self._database)
        self.forwarding = Forwarding(settings, log)
        self._recovery.follow_generation(self._record.generation)
        self.synchronizer.merge_advertisements(filter(None, [self._record.frozen_shares]))
        self._flood_stored_generation(is_clock_trusted=True)
        self.receive_advertisements(self._record.intent, now_s)

    @property
    def is_caught_up(self) -> bool:
        """Whether the router relies on its clock, its link state and its deployments."""
        return self.synchronizer.has_joined and self._intent.is_current(self._now_s)

    @property
    def admits_traffic(self) -> bool:
        is_quarantined = self._recovery.is_quarantined(self._now_s)
        is_waiting = self._awaits_shares or self._may_be_late_start
        return self.is_caught_up and not is_quarantined and not is_waiting

    @property
    def ingress_state(self) -> IngressState:
        is_empty = self.forwarding.kind is ForwardingKind.EMPTY
        is_empty |= self._recovery.is_quarantined(self._now_s)
        return self._ingress.compute_state(self.admits_traffic, is_empty)

    @property
    def _may_be_late_start(self) -> bool:
        """With a clock that is far behind, a start with an empty disk looks like a first start."""
        is_unconfirmed = self.is_first_start and self.synchronizer.clocks.is_provisional
        return is_unconfirmed and self.settings.is_before_epoch(self._now_s)

    @property
    def _may_be_restored(self) -> bool:
        return self._recovery.is_older_than(self._witnesses.heard_lost_sequence)

    @property
    def _record(self) -> RouterRecord:
        return self._recovery.record

    @property
    def _generation(self) -> Generation | None:
        return self._database.generations.get(self.config.slice_index)

    @property
    def policies(self) -> PolicyTable:
        return self.forwarding.policies

    @property
    def allowance(self) -> Allowance:
        return self.forwarding.allowance

    def begin_unsolicited_write(self) -> PendingWrite | None:
        """Return a write that no request waits for, if one is due."""
        if self.synchronizer.is_starting and self._recovery.state is not StoreState.VERIFIED:
            return None  # The record would get a valid marker before it has its quarantine.
        if (
            self._witnesses.has_unsaved_sequence
            and self._recovery.state is not StoreState.UNVERIFIED
        ):
            self._recovery.schedule_save(self._now_s + SAVE_DELAY_S)
        if self._intent.is_save_due(self._now_s) or self._now_s >= self._recovery.save_at_s:
            return self._build_write(None, self._record)
        return None

    def finish_write(self, pending: PendingWrite, is_durable: bool, now_s: float) -> None:
        """Call this after every write, and then ``finish_request`` if it has a request."""
        if is_durable:
            self._log(events.RecordSaved(now_s))
        self._recovery.record_write_result(pending.next_record, is_durable, now_s)
        self._intent.finish_save(pending.next_record.intent, is_durable, now_s)

    def begin_request(self, request: RouterRequest, now_s: float) -> RouterReply | PendingWrite:
        """Return the reply, or the write that must precede it. One request is open at a time."""
        self.advance(now_s)
        try:
            next_record = self._apply_request(request)
        except RefusalError as error:
            return self._refuse_request(request, error.refusal, str(error))
        if is_status_poll(request) or next_record is self._recovery.saved_record:
            return self._build_reply(request)
        self.is_first_start = self._may_be_late_start
        witnessed_sequence = max(self._witnesses.confirmed_sequences.values(), default=0)
        next_record = self._recovery.begin_write(next_record, witnessed_sequence, now_s)
        return self._build_write(request, next_record)

    def finish_request(self, pending: PendingWrite, is_durable: bool, now_s: float) -> RouterReply:
        self.advance(now_s)
        self._drains.finish_write()
        request = pending.request
        assert request, "an unsolicited write has no reply"
        if is_durable:
            if isinstance(request, Fence) and request.election_id > self._record.election_id:
                self._log(events.FenceAccepted(now_s, request.election_id))
            self._recovery.finish_write(pending.next_record)
        elif (
            isinstance(request, Fence)
            and request.may_be_volatile
            and not self._recovery.has_volatile_quarantine(now_s)
        ):
            self._recovery.record = self._record.apply_fence(request)
        else:
            return self._refuse_request(request, Refusal.STORE_FAILED, "the store write failed")
        self._has_volatile_fence = not is_durable
        if self._is_resumption(request):
            self._recovery.record = self._record.end_quarantine()
        if isinstance(request, Plan):
            if request.safe_at_s > self.settings.compute_lease_bound(now_s):
                self._recovery.start_quarantine(now_s)
                self._update_state(now_s)
                detail = f"the clock stepped back to {now_s} during the write"
                return self._refuse_request(request, Refusal.OVER_LIMIT, detail)
            self._log_plan(request)
        self._update_state(now_s)
        if isinstance(request, Fence) and request.deployment_id != self.config.deployment_id:
            # The sender would read the reported allowance as a fraction of the wrong share.
            detail = f"the deployment changed to {self.config.deployment_id} during the write"
            return self._refuse_request(request, Refusal.FOREIGN, detail)
        return self._build_reply(request)

    def receive_intent(self, write: IntentWrite, now_s: float) -> None:
        self.receive_advertisements(self._intent.select_accepted(write, self._boot_nonce), now_s)

    def clear_shares(self) -> None:
        """Admit nothing until the next ``set_shares``, and police at the provisioned shares."""
        self.shares = RouterShares(b"", self.forwarding_config.policer_share)
        self._awaits_shares = True

    def set_shares(self, shares: RouterShares, now_s: float) -> None:
        if shares is not self.shares:
            self.shares, self._awaits_shares = shares, False
            self.advance(now_s)
            self._update_forwarding()
            event = events.SharesChanged(now_s, shares.policer_share, shares.has_unknown_grants)
            self._log_change(event, (shares.policer_share.tobytes(), shares.has_unknown_grants))
        grants = self.share_mode, shares.ungranted_arc_count, shares.is_below_provisioned
        if grants != self._logged_values.get(events.GrantsChanged):
            self._log_change(events.GrantsChanged(now_s, *grants), grants)

    @property
    def share_mode(self) -> ShareMode:
        return self._database.intent.share_mode or self.settings.share_mode

    def get_share_inputs(self) -> ShareInputs:
        config, database, is_caught_up = self.config, self._database, self.is_caught_up
        key = config, database.version, database.link_state, is_caught_up
        if self._share_inputs is None or self._share_inputs[0] != key:
            inputs = ShareInputs.from_database(config, self.settings, database, is_caught_up)
            self._share_inputs = key, inputs
        return self._share_inputs[1]

    def set_offered(self, offered_gbps: FloatArray, now_s: float) -> None:
        """Record the rate offered to each site. The policies follow after the metering delay."""
        self.advance(now_s)
        self.forwarding.set_offered(offered_gbps, now_s)

    def set_down_links(self, own_down_links: Collection[int], now_s: float) -> None:
        """Record which of this router's links have no signal or lead to a dead neighbour."""
        self.synchronizer.set_failed_links(own_down_links)
        self._update_state(now_s)

    def receive_advertisements(self, advertisements: Iterable[Advertisement], now_s: float) -> None:
        frozen_shares = self._database.get_frozen_shares(self.config.site)
        self.synchronizer.merge_advertisements(advertisements)
        if frozen_shares != self._database.get_frozen_shares(self.config.site):
            self._recovery.schedule_save()
        self._update_state(now_s)

    def receive_response(
        self, neighbour: int, response: LinkStateUpdate, round_trip_s: float, now_s: float
    ) -> None:
        """Take the response to an LSDB synchronization."""
        self.advance(now_s)
        if self.synchronizer.is_starting:
            self._intent.record_neighbour_settling(response, now_s)
        self.synchronizer.record_response(neighbour, response, round_trip_s, now_s)
        if self._recovery.is_rolled_back(response.witnessed_sequence):
            self._recovery.record_rollback(response.witnessed_sequence)
            self._erase_store(f"router-{neighbour} has witnessed a later write")
        self._recovery.record_response(
            neighbour, response.witnessed_sequence, self._database.topology
        )
        self.receive_advertisements(self.synchronizer.select_accepted(neighbour, response), now_s)

    def record_clock_step(self, step_s: float, now_s: float) -> None:
        """The clock was corrected by ``step_s``, and now reads ``now_s``."""
        logger.warning("corrected the clock by %+.3f s", step_s)
        self._log(events.ClockStepped(now_s, step_s))
        was_starting = self.synchronizer.is_starting
        self.synchronizer.record_correction()
        if not self.synchronizer.is_starting:
            return
        if not was_starting:  # To other nodes this is a restart.
            self._boot_nonce = (self._boot_nonce + 2**32) % 2**63
            self._witnesses.held_replies.clear()
            if not self._recovery.is_quarantined(self._now_s):
                self._recovery.state = StoreState.VERIFIED  # so that no quarantine is repeated
        self._now_s, self._heartbeat_at_s = now_s, -math.inf
        self._intent.record_clock_step(step_s)
        self._recovery.save_at_s += step_s
        self.forwarding.record_clock_step(step_s)
        if self.is_first_start and step_s > 0 and not self.settings.is_before_epoch(now_s):
            self._erase_store("the clock was behind when the store was initialized")
        self.is_first_start = False
        self._update_state(now_s)

    def record_pause(self, now_s: float) -> None:
        self.synchronizer.record_pause()
        self._update_state(now_s)

    def advance(self, now_s: float) -> None:
        if now_s >= self.get_next_deadline():
            self._update_state(now_s)
        self._now_s = now_s

    def get_next_deadline(self) -> float:
        """Return when ``advance`` must next be called; ``math.inf`` if no timer is set."""
        settings, save_at_s = self.settings, self._recovery.save_at_s
        return min(
            save_at_s if save_at_s > self._now_s else math.inf,
            -math.inf if self._may_be_restored else math.inf,
            settings.epoch_s - 2 * settings.clock_error_s if self._may_be_late_start else math.inf,
            self.forwarding.next_deadline_s,
            self.synchronizer.get_next_deadline(),
            self._reconnection.get_next_deadline(),
            self._recovery.get_next_deadline(self._now_s),
            self._intent.get_next_deadline(self._now_s),
        )

    def get_status(self) -> RouterStatus:
        record, plan, kind = self._record, self._record.leased_plan, self.forwarding.kind
        safe_at_s = plan.safe_at_s if plan else record.empty_until_s or 0.0
        resumable_bridge_at_s = None
        if self._recovery.has_failed_write and self._recovery.is_resumable(self._now_s):
            resumable_bridge_at_s = plan.bridge_at_s if plan else -math.inf
        if self._recovery.is_quarantined(self._now_s):
            plan, kind, safe_at_s = None, ForwardingKind.EMPTY, record.admits_at_s
        return RouterStatus(
            site=self.config.site,
            deployment_id=self.config.deployment_id,
            boot_nonce=self._boot_nonce,
            election_id=record.election_id,
            version=record.version,
            kind=kind,
            bridge_at_s=plan.bridge_at_s if plan else 0.0,
            safe_at_s=safe_at_s,
            advertisements=self._select_reported_advertisements(),
            clock_s=self._now_s,
            abstains=self._has_volatile_fence,
            heartbeat_age_s=self._now_s - self._heartbeat_at_s,
            granted_units=self.shares.granted_units,
            has_failed_write=self._recovery.has_failed_write,
            resumable_bridge_at_s=resumable_bridge_at_s,
        )

    def get_watched_state(self) -> object:
        """Return the parts of the status whose changes a controller must hear of at once."""
        is_quarantined = self._recovery.is_quarantined(self._now_s)
        return (
            ForwardingKind.EMPTY if is_quarantined else self.forwarding.kind,
            self._select_reported_advertisements(),
            self.config.deployment_id,
            self.shares.granted_units,
            self._recovery.has_failed_write,
        )

    def find_expired_routing(self) -> Routing | None:
        """Return ``RouterState.expired_routing``."""
        is_frozen = self.config.slice_index in self._database.intent.frozen_slices
        is_in_force = self.get_status().kind is ForwardingKind.PLAN
        return self._find_renewable_routing() if is_frozen and not is_in_force else None

    def get_operational_state(self) -> OperationalState:
        config, forwarding, synchronizer = self.config, self.forwarding, self.synchronizer
        plan, bundles = forwarding.get_leased_plan(), synchronizer.bundles.items()
        sending_sites = frozenset(
            self._database.topology.arc_tail[self.policies.paths.arc].tolist()
        )
        state = OperationalState(
            selection=self._intent.loaded,
            has_foreign_lease=plan is not None and plan.deployment_id != config.deployment_id,
            avoided_links=forwarding.get_avoided_links(),
            transit_sites=sending_sites - {config.site} - forwarding.get_avoided_sites(),
            records=self._intent.saved_records,
            boot_nonce=self._boot_nonce,
            live_neighbours=frozenset(
                site for site, links in bundles if links - synchronizer.down_links
            ),
            share_mode=self.share_mode,
            software_version=SOFTWARE_VERSION,
            lacks_plan=plan is None,
        )
        return self._drains.include_pending_plan(state)

    def _select_reported_advertisements(self) -> tuple[Advertisement, ...]:
        if (version := self._database.version) != self._reported[0]:
            entries = self._database.advertisements.values()
            self._reported = version, tuple(e for e in entries if not isinstance(e, _SHARE_TYPES))
        return self._reported[1]

    def _build_write(self, request: RouterRequest | None, record: RouterRecord) -> PendingWrite:
        """Every write holds all that a scheduled one would."""
        self._recovery.save_at_s, self._witnesses.has_unsaved_sequence = math.inf, False
        generations = filter(None, [self._generation, record.required_generation])
        frozen_shares = self._database.get_frozen_shares(self.config.site)
        record = replace(
            record,
            intent=self._database.intent_records,
            witnessed_sequences=dict(self._witnesses.heard_sequences),
            generation=max(generations, default=None),
            frozen_shares=frozen_shares if frozen_shares.sequence else None,
        )
        return PendingWrite(request, record, encode_value(record))

    def _decode_record(self, content: bytes | None) -> RouterRecord | None:
        record = decode_value(content, RouterRecord) if content else None
        if record and record.site == self.config.site:
            digest = compute_digest(record.plan) if record.plan else ""
            self._log(events.RouterStarted(self._now_s, True, record.version, digest))
            return record
        self._log(events.RouterStarted(self._now_s, has_store=False, version=0, digest=""))
        return None

    def _erase_store(self, reason: str) -> None:
        logger.error("erasing the store: %s", reason)
        self._log(
            events.RouterStarted(
                self._now_s, has_store=False, version=0, digest="", is_erasure=True
            )
        )
        self._recovery.discard_record(self._now_s)
        self._logged_values.pop(events.IntentChanged, None)  # A reader resets it at a start.

    def _apply_request(self, request: RouterRequest) -> RouterRecord:
        """Return the record after ``request``: the current object if it changes nothing."""
        record = self._record
        self._check_recipient(request)
        if isinstance(request, Fence) and request.election_id == 0:
            if request.active_election_id >= max(record.election_id, 1):
                self._heartbeat_at_s = min(self._now_s, request.heartbeat_at_s)
            return record
        self._check_election(request)
        if isinstance(request, Fence):
            if request.generation != self._generation:  # Flooding can overtake an announcement.
                validate_fence(request, self.settings, self._now_s)
            record.check_fence(request, self.settings, self._now_s)
            # A stopped clock makes an old announcement seem recent.
            is_recent = self._now_s < request.announce_until_s and self.synchronizer.has_adjacency
            if request.generation and is_recent:
                self.receive_advertisements([request.generation], self._now_s)
            if request.generation != self._generation:
                detail = f"generation is {request.generation}; expected {self._generation}"
                raise RefusalError(Refusal.FENCED, detail)
            self._drains.record_fence()
            record = self._record.apply_fence(request)
            return record.end_quarantine() if self._is_resumption(request) else record
        if self._generation and self._generation.generation_id != record.generation_ids[0]:
            raise RefusalError(Refusal.FENCED, f"no fence has named {self._generation}")
        if request.boot_nonce != self._boot_nonce:
            raise RefusalError(
                Refusal.BOOT_NONCE,
                f"boot nonce is {request.boot_nonce}; expected {self._boot_nonce}",
            )
        validate_plan(request, self.config, self.settings)
        is_retry = request.version == record.version
        if is_retry and compute_digest(request) == compute_digest(record.plan):
            return record
        record = record.apply_plan(request, self.settings, self._now_s)
        self._safe_allowance_report.check_plan(request, self.config)
        topology = self.config.network.topology
        self._drains.accept_plan(request, topology, self.get_operational_state())
        return record

    def _is_resumption(self, request: RouterRequest) -> bool:
        is_requested = isinstance(request, Fence) and request.resumed_boot_nonce == self._boot_nonce
        return is_requested and self._recovery.is_resumable(self._now_s)

    def _check_recipient(self, request: RouterRequest) -> None:
        recipient = request.deployment_id, request.slice_index, request.headend
        expected = self.config.deployment_id, self.config.slice_index, self.config.site
        if recipient != expected:
            raise RefusalError(
                Refusal.FOREIGN, f"(deployment, slice, headend) is {recipient}; expected {expected}"
            )

    def _check_election(self, request: RouterRequest) -> None:
        election_id = self._record.election_id
        if isinstance(request, Fence) and request.election_id > election_id:
            name, value = "previous_election_id", request.previous_election_id
        else:
            name, value = "election_id", request.election_id
        if value != election_id:
            raise RefusalError(Refusal.FENCED, f"{name} is {value}; expected {election_id}")

    def _log_plan(self, plan: Plan) -> None:
        self._log(
            events.PlanAccepted(
                self._now_s,
                plan.slice_index,
                plan.election_id,
                plan.version,
                plan.cycle,
                plan.bridge_at_s,
                plan.safe_at_s,
                compute_digest(plan),
                compute_digest(plan.routing.policies.paths),
                compute_digest(plan.routing.policies),
            )
        )

    def _refuse_request(self, request: RouterRequest, refusal: Refusal, detail: str) -> RouterReply:
        reply = replace(self._build_reply(request), refusal=refusal, detail=detail, routing=None)
        # A controller sends no plan to a router that cannot store its fence.
        if isinstance(request, Plan) or refusal is Refusal.STORE_FAILED:
            self._log(
                events.PlanRefused(self._now_s, reply.election_id, reply.version, refusal, detail)
            )
        return reply

    def _build_reply(self, request: RouterRequest) -> RouterReply:
        status = self.get_status()
        if isinstance(request, Plan):
            return RouterReply(request.election_id, request.version, status)
        return RouterReply(
            request.election_id,
            0,
            status,
            request_id=request.request_id,
            routing=self._find_renewable_routing() if request.election_id else None,
            safe_allowance=self._safe_allowance_report.report_allowance(request, self.config),
        )

    def _find_renewable_routing(self) -> Routing | None:
        """A restored plan may be stale, and a frozen slice would renew it."""
        if (plan := self._record.plan) is None or self._record.is_plan_copied:
            return None
        if routing := self.forwarding.find_plan_routing():
            return routing
        # Its deployment is unloaded, so only its paths still apply.
        arc = self.config.safe_routing.allowance.arc
        return Routing(plan.routing.policies, Allowance(arc, np.zeros(len(arc))))

    def _update_state(self, now_s: float) -> None:
        """Derive everything that depends on the inputs and the time, and log what has changed."""
        self.forwarding.expire_policies(now_s)
        self._now_s, synchronizer = now_s, self.synchronizer
        was_starting, down_links = synchronizer.is_starting, synchronizer.down_links
        if self._may_be_restored:
            logger.error("the store is no later than a neighbour's restored disk image")
            self._recovery.distrust_image(self._witnesses.heard_lost_sequence, was_starting, now_s)
        self._witnesses.announce_lost_sequence(self._recovery.lost_sequence, synchronizer.bundles)
        self._follow_intent()
        synchronizer.advance(now_s)
        for link in sorted(synchronizer.down_links ^ down_links):
            self._log(events.LinkStatusChanged(now_s, link, link in down_links))
        if offset_s := synchronizer.clocks.take_unlogged_offset():
            self._log(events.ClockOffsetMeasured(now_s, offset_s))
        if was_starting and not synchronizer.is_starting:
            self._recovery.start_quarantine(now_s)
            self._flood_stored_generation(not synchronizer.clocks.is_provisional)
        self._recovery.follow_generation(self._generation)
        self._recovery.limit_quarantine(not synchronizer.clocks.is_provisional, now_s)
        is_revoking = self._generation is not None and now_s < self._generation.until_s
        is_member = self._record.is_member(self._generation) and not was_starting
        may_hold_revoked_allowance = is_revoking and is_member and self.admits_traffic
        self._reconnection.advance(self._generation if may_hold_revoked_allowance else None, now_s)
        self._witnesses.sequence = self._record.sequence
        self._update_forwarding()

    def _flood_stored_generation(self, is_clock_trusted: bool) -> None:
        """An expired plan holds no revoked allowance. The end of a start checks that again."""
        plan, generation = self._record.plan, self._record.required_generation
        if plan and generation and not (is_clock_trusted and plan.safe_at_s <= self._now_s):
            self.synchronizer.merge_advertisements([generation])

    def _follow_intent(self) -> None:
        previous, is_starting = self.config, self.synchronizer.is_starting
        settle_at_s, is_isolated = self._intent.settle_at_s, self.synchronizer.was_isolated
        self.config = self._intent.follow_selection(previous, self._now_s, is_starting, is_isolated)
        if self._intent.settle_at_s > settle_at_s:
            self.synchronizer.record_skipped_step()
        self.synchronizer.settle_at_s = self._intent.settle_at_s
        self.synchronizer.slice_index = self.config.slice_index
        if self.config is not previous:
            self.forwarding_config = migration.build_forwarding_config(self.config)
            if not self.shares.granted_units:
                self.shares = RouterShares(b"", self.forwarding_config.policer_share)
            self.synchronizer.set_topology(self.forwarding_config.network.topology)
        link_state, intent = self._database.link_state, self._database.intent
        flags = link_state.drained_links, link_state.drained_sites, intent.frozen_slices
        if (value := flags if any(flags) else None) != self._logged_values.get(
            events.IntentChanged
        ):
            sorted_flags = (tuple(sorted(each)) for each in flags)
            self._log_change(events.IntentChanged(self._now_s, *sorted_flags), value)

    def _update_forwarding(self) -> None:
        link_state, intent = self._database.link_state, self._database.intent
        links = intent.enforced_links & link_state.drained_links
        sites = intent.enforced_sites & link_state.drained_sites
        state = self._record, link_state, self.shares, self.admits_traffic, self._now_s
        delayed_sites = self._reconnection.delayed_sites
        self.forwarding.update(ForwardingInputs(self.config, *state, delayed_sites, links, sites))

    def _log_change(self, event: events.Event, value: object) -> None:
        """Log ``event`` unless the last event of its type had the same ``value``."""
        if value != self._logged_values.get(type(event)):
            self._logged_values[type(event)] = value
            self._log(event)
