"""Aggregates one slice's readings, grants and acknowledgments for the other relays.

An acknowledgment is a fact that stays true, and a relay forwards the minimum over *all* routers of
its slice. So a relay may be lost, duplicated or out of date, and needs no election.
"""

import math
from collections.abc import Mapping

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.messages import GrantReset
from geltrun.model.migration import get_topology_size
from geltrun.model.shares import (
    Envelope,
    MemberReport,
    RelayReport,
    SliceClaims,
    decode_granted_share,
)
from geltrun.router.shares.lending import SliceLending
from geltrun.router.shares.link_reports import LinkReports
from geltrun.router.shares.membership import Membership
from geltrun.router.shares.relay_tables import RelayTables
from geltrun.router.shares.rounds import MAX_REPLY_TIMEOUT_S, RoundTimer
from geltrun.router.shares.timing import ShareTiming
from geltrun.router.shares.view import NetworkView, ShareConfig
from geltrun.te.latency import compute_sample_latency
from geltrun.te.shares.jobs import BidJob, BidResult


class Relay:
    def __init__(
        self,
        config: ShareConfig,
        view: NetworkView,
        timing: ShareTiming,
        membership: Membership,
        link_reports: LinkReports,
        now_s: float,
    ) -> None:
        self._membership = membership
        self._view, self._timing = view, timing
        self._tables = RelayTables(config)
        self._rounds = RoundTimer(timing)
        self._rounds.record_news(now_s)
        self.lending = SliceLending(config, view, timing, link_reports, now_s)
        self._heard_at_s = np.full(config.network.slice_count, now_s)  # from each slice's relay
        self._started_at_s = now_s
        latency_ms = compute_sample_latency(config.network.topology)
        self._peer_delay_s = float(latency_ms[latency_ms < np.inf].max()) / 1e3
        self._job_started_at_s, self._job_duration_s = now_s, 0.0
        # The owners get new bids together, since each change of a claim starts a transfer.
        self._bidders: set[int] = set()  # the slices with a bid that the owners lack
        self._publish_at_s = self._publish_by_s = math.inf  # the latter while it is solving
        self._is_solving = False
        self._requested_at_s = math.inf  # of the first of those that needs the others' bids
        self._has_published: dict[int, bool] = {}  # by slice, in its reports since the last updates
        self._may_extend_round = False  # once, for the bids of one request
        self._claim: FloatArray | None = None
        self._retained_share: FloatArray | None = None

    def set_view(self, config: ShareConfig, view: NetworkView, now_s: float) -> None:
        previous_view, self._view, previous = self._view, view, self._tables.config
        size, previous_size = (get_topology_size(c.network.topology) for c in (config, previous))
        if size != previous_size or not np.array_equal(config.min_share, previous.min_share):
            self._tables, self._started_at_s = RelayTables(config), now_s
            self._claim = self._retained_share = None
        elif view.relays != previous_view.relays:
            self._tables.forget_updates()
        else:
            self._tables.forget_updates(np.flatnonzero(~previous_view.is_reachable).tolist())
        self._rounds.members.limit_senders(np.flatnonzero(view.is_reachable).tolist(), now_s)
        if view.relays != previous_view.relays:  # Reports may have gone to the previous relays.
            self._rounds.peers.limit_senders((), now_s)
        self._rounds.record_news(now_s)
        if self.lending.set_view(config, view, now_s):
            self._record_bid(config.slice_index, now_s)

    def record_resets(self, resets: Mapping[int, GrantReset]) -> None:
        self._tables.record_resets(resets)

    def receive_message(
        self, message: MemberReport | RelayReport | SliceClaims, now_s: float
    ) -> None:
        tables, rounds, sender = self._tables, self._rounds, message.sender
        if sender >= tables.config.network.topology.router_count:
            return  # A migration has removed its router since it was queued.
        slice_index = int(tables.config.network.router_slice[sender])
        if isinstance(message, SliceClaims):
            if self.lending.receive_claims(slice_index, message, now_s):
                self._record_bid(slice_index, now_s)
            return
        self._membership.record_report(message)
        max_time_s = now_s + self._timing.clock_margin_s
        if isinstance(message, RelayReport):
            tables.merge_relay_report(slice_index, message, max_time_s)
            self._heard_at_s[slice_index] = now_s
            flags = message.is_urgent, message.is_renewal
            rounds.record_peer_report(sender, message.round_number, *flags, now_s)
            self._has_published[slice_index] = message.has_new_bids or self._has_published.get(
                slice_index, False
            )
            if message.has_new_bids and self._bidders:
                self._publish_at_s = self._publish_by_s = self._requested_at_s = -math.inf
            return
        if tables.merge_member_report(message, max_time_s) or message.is_urgent:
            rounds.record_news(now_s)
        if message.is_renewal:
            rounds.record_member_renewal(now_s)
        is_reply = message.answered_at_s >= rounds.members.started_at_s
        rounds.members.record_message(sender, is_reply, now_s)
        self.lending.record_rates(sender, message.rate_gbps, now_s)

    def take_job(self, now_s: float) -> BidJob | None:
        if job := self.lending.take_job():
            self._job_started_at_s, self._is_solving = now_s, True
        return job

    def receive_bid(self, result: BidResult | None, now_s: float) -> None:
        self._job_duration_s, self._is_solving = now_s - self._job_started_at_s, False
        if self.lending.receive_result(result, now_s):
            self._record_bid(self._tables.config.slice_index, now_s)

    def advance(self, granted_units: bytes, now_s: float) -> list[Envelope]:
        """``granted_units`` are the slice's shares, as the relay's own headend holds them."""
        rounds, view = self._rounds, self._view
        envelopes: list[Envelope] = []
        if now_s >= min(self.lending.get_next_deadline(), self._get_report_time()):
            share = decode_granted_share(granted_units, len(view.capacity_gbps))
            if claims := self.lending.advance(self._find_lenders(now_s), share, now_s):
                routers = [router for router in view.relays.values() if router != claims.sender]
                envelopes += [(router, claims) for router in routers]
            if now_s >= self._get_report_time():
                envelopes += self._build_reports(share, now_s)
        if now_s >= rounds.get_update_time():
            self._align_publication(now_s)
        routers = self._membership.list_unanswered_routers(view)  # They wait for no round.
        if (is_due := now_s >= rounds.get_update_time()) or routers:
            self._tables.forget_updates(routers)
            if not self._bidders:
                self._claim = self.lending.get_claims()
            updates = self._tables.build_updates(
                view,
                self._claim,
                now_s,
                None if is_due else routers,
                self.lending.get_held_fractions(),
                is_due and rounds.start_updates(now_s),
            )
            if is_due:
                rounds.members.start_wait([router for router, e in updates if e.needs_reply], now_s)
            envelopes += self._membership.attach_copies(updates, view, now_s)
        return envelopes

    def get_next_deadline(self) -> float:
        if self._membership.list_unanswered_routers(self._view):
            return -math.inf
        lending_at_s = self.lending.get_next_deadline()
        return min(lending_at_s, self._get_report_time(), self._rounds.get_update_time())

    def _record_bid(self, slice_index: int, now_s: float) -> None:
        """The others' bids for the same change, or in answer to this one, take about as long."""
        self._bidders.add(slice_index)
        delay_s = min(2 * self._peer_delay_s + self._job_duration_s, MAX_REPLY_TIMEOUT_S)
        delay_s *= not self._bidders.issuperset(self._view.relays)
        self._publish_at_s = min(self._publish_at_s, now_s + delay_s)
        self._publish_by_s = min(self._publish_by_s, now_s + MAX_REPLY_TIMEOUT_S)
        if self.lending.needs_answers(slice_index):
            self._requested_at_s, self._may_extend_round = min(self._requested_at_s, now_s), True

    def _align_publication(self, now_s: float) -> None:
        """A relay that had reported before it heard of the bids would split their transfer."""
        flags, self._has_published = list(self._has_published.values()), {}
        if any(flags):
            if self._may_extend_round and not all(flags):
                self._rounds.extend_round(now_s)
            self._may_extend_round = False

    def _get_publication_time(self) -> float:
        publish_at_s = self._publish_by_s if self._is_solving else self._publish_at_s
        if self._requested_at_s < math.inf and self.lending.awaits_bids(self._bidders):
            publish_at_s = self.lending.compute_answer_deadline(self._requested_at_s)
        is_ready = self._rounds.can_publish or publish_at_s == -math.inf
        return max(publish_at_s, self._rounds.get_ready_time()) if is_ready else math.inf

    def _get_report_time(self) -> float:
        return min(self._rounds.get_report_time(), self._get_publication_time())

    def _build_reports(self, granted_share: FloatArray, now_s: float) -> list[Envelope]:
        rounds, view, tables = self._rounds, self._view, self._tables
        if has_new_bids := now_s >= self._get_publication_time():
            self._bidders, self._publish_at_s, self._publish_by_s = set(), math.inf, math.inf
            self._requested_at_s = math.inf
            self.lending.record_publication()
            self._claim = self.lending.get_claims()
            rounds.record_publication(now_s)
        if not self._bidders or self._retained_share is None:
            self._retained_share = self.lending.get_retained_share(granted_share, now_s)
        cut_id = self._membership.get_slice_cut_id(tables.config.network, view)
        fields = *rounds.start_reports(view.relays.values(), now_s), has_new_bids, cut_id
        challenge_s = self._membership.get_challenges(view)
        return tables.build_reports(view, self._retained_share, now_s, challenge_s, fields)

    def _find_lenders(self, now_s: float) -> list[int]:
        """Return the slices whose relay is heard, and whose routers all acknowledge."""
        timing = self._timing
        lease_end_s = self._tables.lease_end_s.clip(min=self._started_at_s + timing.lease_s / 2)
        is_lender = self._heard_at_s > now_s - timing.peer_timeout_s
        is_lender &= lease_end_s > now_s + timing.min_lease_s
        return [index for index in self._view.relays if is_lender[index]]
