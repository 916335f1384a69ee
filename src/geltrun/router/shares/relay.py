"""Aggregates one slice's readings, grants and acknowledgments for the other relays.

An acknowledgment is a fact that stays true, and a relay forwards the minimum over *all* routers of
its slice. So a relay may be lost, duplicated or out of date, and needs no election.
"""

import logging
import math
from collections.abc import Mapping

import numpy as np

from geltrun.model.arrays import FloatArray, resize_with_zeros
from geltrun.model.messages import GrantReset
from geltrun.model.migration import get_topology_size
from geltrun.model.shares import (
    Envelope,
    MemberReport,
    RelayReport,
    SliceClaims,
    decode_granted_share,
)
from geltrun.router.shares.batching import BatchTimer
from geltrun.router.shares.membership import Membership
from geltrun.router.shares.relay_tables import RelayTables
from geltrun.router.shares.rounds import Participants, PricingRounds
from geltrun.router.shares.timing import ROUND_TIMEOUT_S, ShareTiming
from geltrun.router.shares.view import NetworkView, ShareConfig

logger = logging.getLogger(__name__)


class Relay:
    def __init__(
        self,
        config: ShareConfig,
        view: NetworkView,
        timing: ShareTiming,
        membership: Membership,
        now_s: float,
    ) -> None:
        self._membership = membership
        self._view, self._timing = view, timing
        self._tables = RelayTables(config)
        self._batches = BatchTimer(timing, len(view.capacity_gbps), now_s)
        self._rounds: PricingRounds | None = None  # None until it has rates, and after a failure
        self._previous_rounds: PricingRounds | None = None  # of another topology, for its prices
        self._rates: dict[int, FloatArray] = {}  # by member; kept for one that returns
        self._slow_members: set[int] = set()  # they have had traffic, but no short readings
        # [site], since when each member has been reachable without sending rates.
        self._read_at_s = np.full(config.network.topology.site_count, now_s)
        self._heard_at_s = np.full(config.network.slice_count, now_s)  # from each slice's relay
        self._started_at_s = now_s
        self._suspended_until_s = self._rates_updated_at_s = -math.inf
        self._rates_at_s = self._rounds_at_s = self._suspend_at_s = math.inf

    def set_view(self, config: ShareConfig, view: NetworkView, now_s: float) -> None:
        self._read_at_s[~self._view.is_reachable] = now_s
        self._view = view
        previous = self._tables.config
        size, previous_size = (get_topology_size(c.network.topology) for c in (config, previous))
        if size != previous_size:
            self._previous_rounds, self._rounds = self._rounds, None
        if size != previous_size or not np.array_equal(config.min_share, previous.min_share):
            self._tables, self._started_at_s = RelayTables(config), now_s
            self._read_at_s = np.full(config.network.topology.site_count, now_s)
        self._batches.record_link_state_change(now_s)
        if self._rounds and self._rounds.config is config:
            self._rounds.request_advance()
        else:
            self._rates_at_s = now_s

    def record_resets(self, resets: Mapping[int, GrantReset]) -> None:
        self._tables.record_resets(resets)

    def receive_message(
        self, message: MemberReport | RelayReport | SliceClaims, now_s: float
    ) -> None:
        tables, max_time_s = self._tables, now_s + self._timing.clock_margin_s
        if message.sender >= tables.config.network.topology.site_count:
            return  # A migration has removed its site since it was queued.
        slice_index = int(tables.config.network.site_slice[message.sender])
        if message.sender != tables.config.site:
            self._batches.record_delay(message.sender, now_s - message.sent_at_s, now_s)
        if isinstance(message, SliceClaims):
            if self._rounds:
                self._rounds.receive_claims(slice_index, message, now_s)
            return
        self._membership.record_report(message, now_s)
        if isinstance(message, RelayReport):
            tables.merge_relay_report(slice_index, message, max_time_s)
            self._heard_at_s[slice_index] = now_s
            self._batches.schedule_updates(message.is_urgent, now_s)
            return
        tables.merge_member_report(message, max_time_s)
        self._batches.schedule_reports(message.is_urgent, now_s)
        if message.rate_gbps is not None:
            if message.has_short_readings:
                self._slow_members.discard(message.sender)
            elif message.rate_gbps.any():
                self._slow_members.add(message.sender)
            # Equal rates also continue unconverged rounds, and end reserves and suspensions.
            is_due = now_s > self._rates_updated_at_s + 1.5 * self._timing.renewal_interval_s
            if is_due or not np.array_equal(message.rate_gbps, self._rates.get(message.sender, ())):
                self._rates_at_s = min(self._rates_at_s, now_s + self._timing.reading_delay_s)
            self._rates[message.sender], self._read_at_s[message.sender] = message.rate_gbps, now_s

    def record_overload(self, is_overloaded: bool, now_s: float) -> None:
        """After a lease of overload it only forwards records, which ends the slice's loans.

        The repairs after a fault cause shorter overloads, just when the loans are needed most.
        """
        timing = self._timing
        self._suspend_at_s = min(self._suspend_at_s, now_s + timing.lease_s)
        if not is_overloaded:
            self._suspend_at_s = math.inf
        elif now_s >= self._suspend_at_s:
            self._rounds, self._suspended_until_s = None, now_s + timing.renewal_delay_s

    def advance(self, granted_units: bytes, now_s: float) -> list[Envelope]:
        """``granted_units`` are the slice's shares, as the relay's own headend holds them."""
        if now_s < self.get_next_deadline():
            return []
        tables, batches, view = self._tables, self._batches, self._view
        share = decode_granted_share(granted_units, len(view.capacity_gbps))
        envelopes: list[Envelope] = []
        try:
            if claims := self._advance_pricing(share, now_s):
                envelopes += [(site, claims) for site in view.relays.values()]
        except Exception:
            logger.exception("pricing failed; the slice lends nothing for one lease")
            self._rounds, self._suspended_until_s = None, now_s + self._timing.lease_s
        if (is_urgent := batches.take_reports(now_s)) is not None:
            retained_share = self._get_retained_share(share, now_s)
            cut_id = self._membership.get_slice_cut_id(tables.config.network, view)
            fields = retained_share, is_urgent, now_s, self._membership.get_challenges(view), cut_id
            envelopes += tables.build_reports(view, *fields)
        sites = self._membership.list_unanswered_sites(view)  # They wait for no batch.
        if (is_for_all := batches.take_updates(now_s)) or sites:
            bid = self._rounds.lending.published_bid if self._rounds else None
            claim = None if bid is None else bid[:-1]
            updates = tables.build_updates(view, claim, now_s, None if is_for_all else sites)
            self._membership.attach_copies(updates, view, now_s)
            envelopes += updates
        return envelopes

    def get_next_deadline(self) -> float:
        if self._membership.list_unanswered_sites(self._view):
            return -math.inf
        rounds_at_s = self._rounds.get_next_deadline() if self._rounds else math.inf
        batch_at_s = self._batches.get_next_deadline()
        return min(self._rates_at_s, self._rounds_at_s, rounds_at_s, batch_at_s)

    def _advance_pricing(self, share: FloatArray, now_s: float) -> SliceClaims | None:
        if now_s >= self._rates_at_s:
            self._rates_at_s, self._rates_updated_at_s = math.inf, now_s
            self._update_rates(share, now_s)
            self._rounds_at_s = self._batches.resume_at_s
        if is_due := now_s >= self._rounds_at_s:
            self._rounds_at_s = math.inf
        if not (rounds := self._rounds):
            return None
        if is_due:
            rounds.start_needed_rounds(now_s)
        timing, published_bid = self._timing, rounds.lending.published_bid
        is_heard = self._heard_at_s > now_s - timing.peer_timeout_s
        lease_end_s = self._tables.find_lease_ends().clip(
            min=self._started_at_s + timing.lease_s / 2
        )
        slices = frozenset(index for index in self._view.relays if is_heard[index])
        lenders = frozenset(i for i in slices if lease_end_s[i] > now_s + timing.min_lease_s)
        is_isolated = self._view.find_isolated_slices(self._tables.config.network.site_slice)
        isolated = frozenset(np.flatnonzero(is_isolated).tolist())
        claims = rounds.advance(Participants(self._view, slices, lenders, isolated), now_s)
        self._batches.record_pricing(rounds.is_running, now_s)
        if rounds.lending.published_bid is not published_bid:
            self._batches.record_publication(now_s)
        return claims

    def _update_rates(self, share: FloatArray, now_s: float) -> None:
        """Without the rates of a reachable member, the relay does not know what it can lend."""
        config, sites = self._tables.config, self._tables.member_sites
        if now_s < self._suspended_until_s:
            self._rates_at_s = self._suspended_until_s
            return
        if not self._rates:
            return
        if not self._has_all_rates() and now_s < self._started_at_s + ROUND_TIMEOUT_S / 2:
            self._rates_at_s = now_s + self._timing.batch_delay_s
            return
        site_count = config.network.topology.site_count
        rate_gbps = np.zeros((max(map(len, self._rates.values())), len(sites), site_count))
        for row, site in enumerate(sites.tolist()):
            if (member_gbps := self._rates.get(site)) is not None:
                rate_gbps[-len(member_gbps) :, row] = resize_with_zeros(member_gbps, site_count)
        if not self._rounds or self._rounds.config is not config:
            previous, self._previous_rounds = self._rounds or self._previous_rounds, None
            self._rounds = PricingRounds(config, self._view, self._timing, previous)
        self._rounds.lending.hears_of_steps = not self._slow_members
        self._rounds.set_rates(rate_gbps, share, now_s)
        if self._rounds.lending.is_recalling:
            self._batches.schedule_reports(True, now_s)

    def _has_all_rates(self) -> bool:
        sites = self._tables.member_sites
        return self._rates.keys() >= set(sites[self._view.is_reachable[sites]].tolist())

    def _get_retained_share(self, share: FloatArray, now_s: float) -> FloatArray:
        """A new relay continues its predecessor's loans until it has prices."""
        sites, timing = self._tables.member_sites, self._timing
        read_at_s = self._read_at_s[sites[self._view.is_reachable[sites]]].min()
        retained_share = self._rounds.lending.get_retained_share() if self._rounds else None
        has_readings = self._has_all_rates() and now_s < read_at_s + timing.lease_s
        if retained_share is not None and has_readings:
            return retained_share
        is_new = now_s < self._started_at_s + timing.renewal_interval_s
        return np.where((share > 0) & is_new, share, 1.0)
