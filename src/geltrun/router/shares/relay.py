"""Aggregates one slice's readings, grants and acknowledgments for the other relays.

An acknowledgment is a fact that stays true, and a relay forwards the minimum over *all* routers of
its slice. So a relay may be lost, duplicated or out of date, and needs no election.
"""

import math
from collections.abc import Mapping

import numpy as np

from geltrun.model.messages import GrantReset
from geltrun.model.migration import get_topology_size
from geltrun.model.shares import (
    Envelope,
    MemberReport,
    RelayReport,
    RelayUpdate,
    ShareMessage,
    SliceClaims,
    decode_granted_share,
)
from geltrun.router.shares.batching import BatchTimer
from geltrun.router.shares.lending import SliceLending
from geltrun.router.shares.membership import Membership
from geltrun.router.shares.relay_tables import RelayTables
from geltrun.router.shares.timing import ShareTiming
from geltrun.router.shares.view import NetworkView, ShareConfig
from geltrun.te.shares.jobs import BidResult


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
        self.lending = SliceLending(config, view, timing, now_s)
        self._heard_at_s = np.full(config.network.slice_count, now_s)  # from each slice's relay
        self._started_at_s = now_s
        self._summaries: dict[int, object] = {}  # by member, of its last update

    def set_view(self, config: ShareConfig, view: NetworkView, now_s: float) -> None:
        self._view, self._summaries = view, {}
        previous = self._tables.config
        size, previous_size = (get_topology_size(c.network.topology) for c in (config, previous))
        if size != previous_size or not np.array_equal(config.min_share, previous.min_share):
            self._tables, self._started_at_s = RelayTables(config), now_s
        self._batches.record_link_state_change(now_s)
        self.lending.set_view(config, view, now_s)

    def record_resets(self, resets: Mapping[int, GrantReset]) -> None:
        self._tables.record_resets(resets)

    def receive_message(
        self, message: MemberReport | RelayReport | SliceClaims, now_s: float
    ) -> None:
        tables, max_time_s = self._tables, now_s + self._timing.clock_margin_s
        if message.sender >= tables.config.network.topology.router_count:
            return  # A migration has removed its site since it was queued.
        slice_index = int(tables.config.network.site_slice[message.sender])
        if message.sender != tables.config.site:
            self._batches.record_delay(message.sender, now_s - message.sent_at_s, now_s)
        if isinstance(message, SliceClaims):
            if self.lending.receive_claims(slice_index, message, now_s):
                self._batches.schedule_updates(True, now_s)
            return
        self._membership.record_report(message)
        if isinstance(message, RelayReport):
            tables.merge_relay_report(slice_index, message, max_time_s)
            self._heard_at_s[slice_index] = now_s
            self._batches.schedule_updates(message.is_urgent, now_s)
            return
        tables.merge_member_report(message, max_time_s)
        self._batches.schedule_reports(message.is_urgent, now_s)
        if message.rate_gbps is not None:
            self.lending.record_rates(message.sender, message.rate_gbps, now_s)

    def receive_bid(self, result: BidResult | None, now_s: float) -> None:
        if self.lending.receive_result(result, now_s):
            self._batches.record_publication(now_s)

    def advance(self, granted_units: bytes, now_s: float) -> list[Envelope]:
        """``granted_units`` are the slice's shares, as the relay's own headend holds them."""
        if now_s < self.get_next_deadline():
            return []
        tables, batches, view = self._tables, self._batches, self._view
        share = decode_granted_share(granted_units, len(view.capacity_gbps))
        envelopes: list[Envelope] = []
        if claims := self.lending.advance(self._find_lenders(now_s), share, now_s):
            envelopes += [(site, claims) for site in view.relays.values() if site != claims.sender]
        if (is_urgent := batches.take_reports(now_s)) is not None:
            retained_share = self.lending.get_retained_share(share, now_s)
            cut_id = self._membership.get_slice_cut_id(tables.config.network, view)
            fields = retained_share, is_urgent, now_s, self._membership.get_challenges(view), cut_id
            envelopes += tables.build_reports(view, *fields)
        sites = self._membership.list_unanswered_sites(view)  # They wait for no batch.
        if (is_due := batches.take_updates(now_s)) or sites:
            updates = tables.build_updates(
                view,
                self.lending.get_claims(),
                now_s,
                None if is_due else sites,
                self.lending.get_held_fractions(),
            )
            if now_s >= batches.renew_at_s and is_due:
                batches.renew_at_s, self._summaries = math.inf, {}
            updates = [each for each in updates if self._has_news(*each) or each[0] in sites]
            self._membership.attach_copies(updates, view, now_s)
            envelopes += updates
        return envelopes

    def get_next_deadline(self) -> float:
        if self._membership.list_unanswered_sites(self._view):
            return -math.inf
        return min(self.lending.get_next_deadline(), self._batches.get_next_deadline())

    def _has_news(self, site: int, update: ShareMessage) -> bool:
        """An update that only renews grants and acknowledgments waits for ``renew_at_s``."""
        assert isinstance(update, RelayUpdate)
        previous = self._summaries.get(site)
        self._summaries[site] = summary = self._tables.summarize_update(site, update)
        return summary != previous

    def _find_lenders(self, now_s: float) -> list[int]:
        """Return the slices whose relay is heard, and whose routers all acknowledge."""
        timing = self._timing
        lease_end_s = self._tables.find_lease_ends().clip(
            min=self._started_at_s + timing.lease_s / 2
        )
        is_lender = self._heard_at_s > now_s - timing.peer_timeout_s
        is_lender &= lease_end_s > now_s + timing.min_lease_s
        return [index for index in self._view.relays if is_lender[index]]
