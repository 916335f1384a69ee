"""Aggregates one slice's readings, grants and acknowledgments for the other relays.

A router is a relay for as long as any member reports to it. An acknowledgment is a fact that stays
true, and a relay forwards the minimum over *all* routers of its slice, so no relay can be wrong.
"""

import math

import numpy as np

from geltrun.model.arrays import FloatArray, resize_with_zeros
from geltrun.model.shares import MemberReport, RelayReport, RelayUpdate, ShareMessage, SliceClaims
from geltrun.router.shares.congestion import CongestionEstimator
from geltrun.router.shares.grants import GrantTable
from geltrun.router.shares.rounds import PricingRounds
from geltrun.router.shares.timing import ROUND_TIMEOUT_S, ShareTiming
from geltrun.router.shares.view import NetworkView

Envelope = tuple[int, ShareMessage]  # with the receiver's site


class Relay:
    def __init__(self, site: int, view: NetworkView, timing: ShareTiming, now_s: float) -> None:
        network, topology = view.network, view.network.topology
        self._site = site
        self._timing = timing
        self._slice_sites = network.find_slice_sites(network.site_slice[site])
        self._outgoing_arcs = {
            each: topology.find_outgoing_arcs(each) for each in self._slice_sites
        }
        self._rounds = PricingRounds(site, view)
        self._congestion = CongestionEstimator()
        self._member_grants = GrantTable(topology, network.slice_count, timing)
        self._slice_grants = GrantTable(topology, 1, timing)
        # By each router of this slice, and by each slice; then by owner.
        self._member_acknowledgments = np.full(
            (len(self._slice_sites), topology.site_count), -np.inf
        )
        self._slice_acknowledgments = np.full((network.slice_count, topology.site_count), -np.inf)
        self._required_at_s = -math.inf
        self._rates: dict[int, FloatArray] = {}  # by member
        self._members: dict[int, float] = {}  # when each was last heard from
        self._relays: dict[int, float] = {site: math.inf}  # likewise
        self._epoch_at_s = now_s + timing.epoch_s / 2
        self._complete_at_s = now_s + ROUND_TIMEOUT_S  # until then it claims only for all members
        self._rates_at_s = self._report_at_s = self._update_at_s = math.inf
        self._rounds_started_at_s = self._resume_at_s = self._updated_at_s = -math.inf
        self._view_changed_at_s = now_s
        self._adopt_view(view)

    @property
    def has_members(self) -> bool:
        return bool(self._members)

    def set_view(self, view: NetworkView, now_s: float) -> None:
        self._adopt_view(view)
        self._view_changed_at_s = now_s
        self._rounds.set_view(view)
        self._forget_peers(now_s)
        self._schedule_report(is_urgent=True, now_s=now_s)

    def build_successor(self, view: NetworkView, now_s: float) -> "Relay":
        """Return the relay for another topology. It keeps what determines the claims."""
        successor = Relay(self._site, view, self._timing, now_s)
        successor._rounds.resume_rounds(self._rounds)
        for site in self._members.keys() & successor._slice_sites:
            successor._members[site] = self._members[site]
            if site in self._rates:
                successor._rates[site] = self._rates[site]
        if successor._rates:
            successor._collect_rates(now_s)
        return successor

    def remove_member(self, site: int) -> None:
        self._members.pop(site, None)

    def receive_message(
        self, message: MemberReport | RelayReport | SliceClaims, now_s: float
    ) -> None:
        peers = self._members if isinstance(message, MemberReport) else self._relays
        is_new = message.sender not in peers
        if message.sender != self._site:
            self._congestion.record_message(message.sender, message.sent_at_s, now_s)
        peers[message.sender] = max(peers.get(message.sender, now_s), now_s)
        if isinstance(message, SliceClaims):
            self._rounds.receive_claims(message)
        else:
            max_required_at_s = now_s + 2 * self._timing.clock_margin_s
            if self._required_at_s < message.required_at_s <= max_required_at_s:
                self._required_at_s, is_new = message.required_at_s, True
            if isinstance(message, MemberReport):
                self._receive_member_report(message, now_s)
            else:
                self._receive_relay_report(message, now_s)
        if is_new:
            self._schedule_report(is_urgent=True, now_s=now_s)
            self._schedule_update(is_urgent=True, now_s=now_s)

    def advance(self, now_s: float) -> list[Envelope]:
        if now_s >= self._epoch_at_s:
            self._epoch_at_s = now_s + self._timing.epoch_s
            self._forget_peers(now_s)
            self._rounds.count_epoch()
        if now_s >= self._rates_at_s:
            self._collect_rates(now_s)
        envelopes: list[Envelope] = []
        published_claim = self._rounds.published_claim
        relays = self._first_candidates.union(self._relays)
        if self._rounds.timeout_at_s == math.inf:
            self._rounds_started_at_s = now_s
        if claims := self._rounds.advance(relays, now_s):
            # Changes of traffic keep the relays and headends busy for at most half of the time.
            pause_s = now_s - self._rounds_started_at_s + 8 * self._get_update_interval(now_s)
            self._resume_at_s = now_s + min(pause_s, self._timing.peer_timeout_s)
            envelopes += [(site, claims) for site in sorted(relays)]
        if self._rounds.published_claim is not published_claim:
            self._update_at_s = now_s
        if now_s >= self._report_at_s:
            self._report_at_s = math.inf
            envelopes += self._build_reports(now_s)
        if now_s >= self._update_at_s:
            self._update_at_s, self._updated_at_s = math.inf, now_s
            envelopes += self._build_updates(now_s)
        return envelopes

    def get_next_deadline(self) -> float:
        timers = self._epoch_at_s, self._rates_at_s, self._report_at_s, self._update_at_s
        return min(*timers, self._rounds.timeout_at_s)

    def _adopt_view(self, view: NetworkView) -> None:
        self._view = view
        slices = range(view.network.slice_count)
        candidates = [view.find_relay_candidates(self._site, index) for index in slices]
        self._candidates = {site for sites in candidates for site in sites}
        self._first_candidates = {sites[0] for sites in candidates if sites}
        is_member = view.find_reachable_sites(self._site) & (self._site in self._first_candidates)
        self._expected_members = {site for site in self._slice_sites if is_member[site]}

    def _forget_peers(self, now_s: float) -> None:
        is_reachable = self._view.find_reachable_sites(self._site)
        for peers in self._members, self._relays:
            for site, heard_at_s in list(peers.items()):
                if heard_at_s < now_s - self._timing.peer_timeout_s or (
                    peers is self._relays and not is_reachable[site]
                ):
                    del peers[site]
        self._rates = {site: each for site, each in self._rates.items() if site in self._members}

    def _receive_member_report(self, report: MemberReport, now_s: float) -> None:
        if report.rate_gbps is not None:
            self._rates[report.sender] = report.rate_gbps
            self._rates_at_s = min(self._rates_at_s, now_s + self._timing.reading_delay_s)
        row = self._member_acknowledgments[self._slice_sites.index(report.sender)]
        is_urgent = _merge_acknowledgments(row, report.acknowledged_at_s)
        is_urgent |= self._member_grants.merge_grants(report.grants, now_s)
        self._schedule_report(is_urgent, now_s)

    def _receive_relay_report(self, report: RelayReport, now_s: float) -> None:
        row = self._slice_acknowledgments[self._view.network.site_slice[report.sender]]
        earlier_at_s = row[self._slice_sites]
        _merge_acknowledgments(row, report.acknowledged_at_s)
        is_urgent = bool((row[self._slice_sites] != earlier_at_s).any())
        is_urgent |= self._slice_grants.merge_grants(report.grants, now_s)
        self._schedule_update(is_urgent, now_s)

    def _compute_send_time(self, is_urgent: bool, now_s: float) -> float:
        timing = self._timing
        is_awaited = now_s < self._required_at_s + timing.clock_margin_s + timing.renewal_delay_s
        delay_s = timing.batch_delay_s if is_urgent or is_awaited else timing.renewal_delay_s
        return now_s + max(delay_s, 2 * self._congestion.get_queueing_delay(now_s))

    def _get_update_interval(self, now_s: float) -> float:
        interval_s = self._timing.get_update_interval(now_s - self._view_changed_at_s)
        return max(interval_s, 4 * self._congestion.get_queueing_delay(now_s))

    def _schedule_report(self, is_urgent: bool, now_s: float) -> None:
        self._report_at_s = min(self._report_at_s, self._compute_send_time(is_urgent, now_s))

    def _schedule_update(self, is_urgent: bool, now_s: float) -> None:
        interval_s = self._get_update_interval(now_s)
        send_at_s = max(self._compute_send_time(is_urgent, now_s), self._updated_at_s + interval_s)
        self._update_at_s = min(self._update_at_s, send_at_s)

    def _collect_rates(self, now_s: float) -> None:
        self._rates_at_s = math.inf
        if now_s < self._complete_at_s and not self._expected_members <= self._rates.keys():
            self._rates_at_s = self._complete_at_s
            return
        site_count = self._view.network.topology.site_count
        class_count = max(map(len, self._rates.values()), default=1)
        rate_gbps = np.zeros((class_count, len(self._slice_sites), site_count))
        for row, site in enumerate(self._slice_sites):
            if (member_gbps := self._rates.get(site)) is not None:
                rate_gbps[-len(member_gbps) :, row] = resize_with_zeros(member_gbps, site_count)
        self._rounds.set_rates(rate_gbps, len(self._rates))
        if now_s >= self._resume_at_s:
            self._rounds.start_needed_rounds()
        else:
            self._rates_at_s = self._resume_at_s

    def _build_reports(self, now_s: float) -> list[Envelope]:
        """A relay that the others do not expect reports to all candidates, to be discovered."""
        acknowledged_at_s = self._member_acknowledgments.min(axis=0)
        site_slice = self._view.network.site_slice
        envelopes: list[Envelope] = []
        slice_grants = self._member_grants.build_slice_grants()
        is_expected = self._site in self._first_candidates
        candidates = self._first_candidates if is_expected else self._candidates
        for site in sorted(candidates.union(self._relays)):
            grants = slice_grants[site_slice[site]]
            report = RelayReport(self._site, now_s, grants, acknowledged_at_s, self._required_at_s)
            envelopes.append((site, report))
        return envelopes

    def _build_updates(self, now_s: float) -> list[Envelope]:
        grants, claim = self._slice_grants.build_grants(), self._rounds.published_claim
        envelopes: list[Envelope] = []
        # After a restart, the members do not know that this relay has forgotten them.
        for site in sorted(self._expected_members.union(self._members)):
            update = RelayUpdate(
                self._site,
                now_s,
                grants,
                self._slice_acknowledgments[:, site].copy(),
                self._required_at_s,
                None if claim is None else claim[:, :, self._outgoing_arcs[site]],
            )
            envelopes.append((site, update))
        return envelopes


def _merge_acknowledgments(known_at_s: FloatArray, received_at_s: FloatArray) -> bool:
    """Raise ``known_at_s`` in place, and return whether it changed."""
    known_at_s, received_at_s = known_at_s[: len(received_at_s)], received_at_s[: len(known_at_s)]
    is_new = bool((received_at_s > known_at_s).any())
    np.maximum(known_at_s, received_at_s, out=known_at_s)
    return is_new
