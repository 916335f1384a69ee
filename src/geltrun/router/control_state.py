"""What a router derives from its record, its link state, its shares and the time. No I/O.

A router trusts nothing that it may have missed. It ``admits_traffic`` only while it is synchronized
with its neighbours, has its deployments and its shares, and is not in quarantine.

The parts, each with its invariants: ``lease`` (the record), ``forwarding`` (the policies),
``synchronization`` (the neighbours), ``witnesses`` and ``recovery`` (whether the store is current),
and ``intent`` (operator records). ``core`` adds the requests that change the record.
"""

import logging
import math
from collections.abc import Collection, Iterable
from itertools import compress

from geltrun.model import events
from geltrun.model.arrays import FloatArray
from geltrun.model.codec import compute_digest, decode_value
from geltrun.model.deployment import RouterConfig
from geltrun.model.device import NO_LIMITS, DeviceLimits
from geltrun.model.ingress import IngressState
from geltrun.model.intent import IntentRecord, IntentWrite, OperationalState
from geltrun.model.messages import (
    Advertisement,
    Generation,
    LinkAdvertisement,
    LinkStateUpdate,
    RouterStatus,
)
from geltrun.model.plan import Allowance, ForwardingKind, PolicyTable
from geltrun.model.settings import ClusterSettings, Mode
from geltrun.model.shares import RouterShares, ShareMode
from geltrun.model.software import SOFTWARE_VERSION
from geltrun.model.write_marker import WriteMarker
from geltrun.router import migration
from geltrun.router.announcements import AnnouncementRate
from geltrun.router.drains import DrainFilter
from geltrun.router.forwarding import Forwarding, ForwardingInputs
from geltrun.router.ingress import IngressAnnouncement
from geltrun.router.inheritance import SiblingClaims
from geltrun.router.intent import IntentReplica, LoadConfig, refuse_migration
from geltrun.router.lease import RouterRecord
from geltrun.router.reconnection import ReconnectionDelay
from geltrun.router.recovery import Recovery, StoreState
from geltrun.router.shares.inputs import ShareInputs
from geltrun.router.synchronization import Synchronizer

# The advertisements that a controller reads.
_REPORTED_TYPES = frozenset([LinkAdvertisement, Generation, IntentRecord])

logger = logging.getLogger(__name__)


class ControlState:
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
        limits: DeviceLimits = NO_LIMITS,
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
        # Of the process, until its start ends, or a step, pause or rollback makes that time void.
        self._started_at_s = now_s
        # Every step reads these, so each is cached with what it was computed from.
        self._reported: tuple[int, tuple[Advertisement, ...]] = -1, ()
        self._share_inputs: tuple[object, ShareInputs] | None = None
        self._policer_share: tuple[RouterConfig, FloatArray, FloatArray] | None = None
        self._safe_allowance_report = migration.SafeAllowanceReport()
        topology, stored = self.forwarding_config.network.topology, self._decode_record(record)
        # If the record holds a plan, then cycle 0 has passed and the clock is wrong.
        self.is_first_start = is_first_start and not (stored and stored.plan)
        self.synchronizer = Synchronizer(topology, config.router, settings, self.is_first_start)
        if self.is_first_start or not self.synchronizer.bundles:
            marker = WriteMarker.CURRENT_BOOT
        self._recovery = Recovery(config.router, settings, stored, marker, now_s)
        if stored and stored.plan:
            self.synchronizer.written_at_s = stored.compute_min_write_time(settings)
        self._witnesses, self._database = self.synchronizer.witnesses, self.synchronizer.database
        self._witnesses.heard_sequences |= self._record.witnessed_sequences
        self._intent = IntentReplica(config, self._database, self._record, load_config, log)
        self._reconnection = ReconnectionDelay(config.router, self._database)
        self._announcement_rate = AnnouncementRate(settings)
        self._drains = DrainFilter(self._database)
        self._ingress = IngressAnnouncement(config.router, self._database)
        flood = self.synchronizer.merge_advertisements
        self._claims = SiblingClaims(config.router, self._database, flood)
        self.forwarding = Forwarding(settings, log, limits)
        self._recovery.follow_generation(self._record.generation)
        frozen_shares = self._record.frozen_shares, *self._record.neighbour_frozen_shares
        self.synchronizer.merge_advertisements(filter(None, frozen_shares))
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
        plan = self.forwarding.get_leased_plan() if self.settings.mode is Mode.BUDGETED else None
        return self._ingress.compute_state(self.admits_traffic, is_empty, plan)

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

    @property
    def policer_share(self) -> FloatArray:
        """[slice, outgoing arc], of the live capacity. It is the same object until it changes."""
        config, share, cached = self.config, self.shares.policer_share, self._policer_share
        if not (cached and cached[0] is config and cached[1] is share):
            cached = config, share, migration.limit_policer_share(config, share)
            self._policer_share = cached
        return cached[2]

    def receive_intent(self, write: IntentWrite, now_s: float) -> None:
        records = self._intent.select_accepted(write, self._boot_nonce)
        self._intent.log_command(write.origin, records, now_s)
        self.receive_advertisements(records, now_s)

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
        previous = self._database.frozen_shares
        self.synchronizer.merge_advertisements(advertisements)
        if (entries := self._database.frozen_shares) is not previous and any(
            entries.get(origin) is not previous.get(origin)
            for origin in (self.config.router, *self.synchronizer.bundles)
        ):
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
        if self._recovery.is_rolled_back(response.witnessed_sequence, now_s):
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
        self._started_at_s = math.inf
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
        self._started_at_s = math.inf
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
            self._claims.next_deadline_s,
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
            site=self.config.router,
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
            has_idle_plan=bool(
                plan and kind is not ForwardingKind.SAFE and plan.routing.policies.is_idle
            ),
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

    def get_operational_state(self) -> OperationalState:
        config, forwarding, synchronizer = self.config, self.forwarding, self.synchronizer
        plan, bundles = forwarding.get_leased_plan(), synchronizer.bundles.items()
        topology, paths = self._database.topology, self.policies.paths
        avoided_routers = forwarding.get_avoided_routers()
        is_idle = plan is not None and plan.routing.policies.is_idle and self.policies.is_idle
        used_routers, local_routers = self._drains.list_used_routers(
            topology, config.router, paths, is_idle, avoided_routers
        )
        state = OperationalState(
            selection=self._intent.loaded,
            has_foreign_lease=plan is not None and plan.deployment_id != config.deployment_id,
            avoided_links=forwarding.get_avoided_links(),
            transit_sites=used_routers,
            local_routers=local_routers,
            records=self._intent.saved_records,
            boot_nonce=self._boot_nonce,
            live_neighbours=frozenset(
                router for router, links in bundles if links - synchronizer.down_links
            ),
            share_mode=self.share_mode,
            software_version=SOFTWARE_VERSION,
            lacks_plan=plan is None,
            turn_age_s=self._intent.compute_turn_age(self._now_s),
        )
        return self._drains.include_pending_plan(state)

    def _select_reported_advertisements(self) -> tuple[Advertisement, ...]:
        if (version := self._database.version) != self._reported[0]:
            entries = self._database.advertisements.values()
            is_reported = map(_REPORTED_TYPES.__contains__, map(type, entries))  # of thousands
            self._reported = version, tuple(compress(entries, is_reported))
        return self._reported[1]

    def _decode_record(self, content: bytes | None) -> RouterRecord | None:
        record = decode_value(content, RouterRecord) if content else None
        if record and record.site == self.config.router:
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
        self._started_at_s = math.inf
        self._recovery.discard_record(self._now_s)
        self._logged_values.pop(events.IntentChanged, None)  # A reader resets it at a start.

    def _update_state(self, now_s: float) -> None:
        """Derive everything that depends on the inputs and the time, and log what has changed."""
        self.forwarding.expire_policies(now_s)
        self._now_s, synchronizer = now_s, self.synchronizer
        was_starting, down_links = synchronizer.is_starting, synchronizer.down_links
        if self._may_be_restored:
            logger.error("the store is no later than a neighbour's restored disk image")
            self._started_at_s = math.inf
            self._recovery.distrust_image(self._witnesses.heard_lost_sequence, was_starting, now_s)
        self._witnesses.announce_lost_sequence(self._recovery.lost_sequence, synchronizer.bundles)
        self._follow_intent()
        synchronizer.is_member = self._record.is_member(self._generation)
        synchronizer.advance(now_s)
        for link in sorted(synchronizer.down_links ^ down_links):
            self._log(events.LinkStatusChanged(now_s, link, link in down_links))
        if offset_s := synchronizer.clocks.take_unlogged_offset():
            self._log(events.ClockOffsetMeasured(now_s, offset_s))
        if was_starting and not synchronizer.is_starting:
            self._recovery.start_quarantine(now_s, self._started_at_s)
            self._started_at_s = math.inf
            self._flood_stored_generation(not synchronizer.clocks.is_provisional)
        self._recovery.follow_generation(self._generation)
        self._announcement_rate.record_generation(self._generation, now_s)
        self._recovery.limit_quarantine(not synchronizer.clocks.is_provisional, now_s)
        is_revoking = self._generation is not None and now_s < self._generation.until_s
        is_member = self._record.is_member(self._generation) and not was_starting
        may_hold_revoked_allowance = is_revoking and is_member and self.admits_traffic
        self._reconnection.advance(self._generation if may_hold_revoked_allowance else None, now_s)
        if self.settings.mode is Mode.BUDGETED:
            has_traffic = self.admits_traffic and not self.settings.is_before_epoch(now_s)
            self._claims.advance(
                self.config, self._record, has_traffic, synchronizer.is_starting, now_s
            )
        self._witnesses.sequence = self._record.sequence
        self._update_forwarding()

    def _flood_stored_generation(self, is_clock_trusted: bool) -> None:
        """An expired plan holds no revoked allowance. The end of a start checks that again.

        Nor does a plan that was saved with a quarantine, since no witness can end that.
        """
        if min(self._record.admits_at_s, self._recovery.saved_record.admits_at_s) > -math.inf:
            return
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
        drains = link_state.drained_links, link_state.drained_sites
        flags = *drains, intent.frozen_slices, link_state.withdrawn_routers
        if (value := flags if any(flags) else None) != self._logged_values.get(
            events.IntentChanged
        ):
            sorted_flags = (tuple(sorted(each)) for each in flags)
            self._log_change(events.IntentChanged(self._now_s, *sorted_flags), value)

    def _update_forwarding(self) -> None:
        link_state, intent = self._database.routing_state, self._database.intent
        links = intent.enforced_links & link_state.drained_links
        routers = intent.enforced_routers & link_state.drained_sites
        state = self._record, link_state, self.shares, self.admits_traffic, self._now_s
        limits = self._reconnection.delayed_routers, links, routers, self._claims.inheritance
        self.forwarding.update(ForwardingInputs(self.config, *state, *limits))

    def _log_change(self, event: events.Event, value: object) -> None:
        """Log ``event`` unless the last event of its type had the same ``value``."""
        if value != self._logged_values.get(type(event)):
            self._logged_values[type(event)] = value
            self._log(event)
