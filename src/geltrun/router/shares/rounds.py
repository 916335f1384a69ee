"""One relay's part of the price iteration.

In a round each relay sends its slice's bid to the others, and all take the same price step. So a
round takes one one-way delay. Any relay can schedule a *publication*: a round whose bids go to the
owners. Rounds run only while one is pending.

Relays that missed a message would drift apart, so they regularly adopt the median of their prices.
A relay that is late is not awaited again until it sends. A slice that does not take part counts as
retaining its provisioned shares, unless all of its routers are isolated.
"""

import math
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import FloatArray, resize_with_zeros
from geltrun.model.shares import SliceClaims
from geltrun.router.shares.lending import SliceLending
from geltrun.router.shares.timing import MIN_BATCH_DELAY_S, ROUND_TIMEOUT_S, ShareTiming
from geltrun.router.shares.view import NetworkView, ShareConfig
from geltrun.te.shares.bid_filter import BidFilter
from geltrun.te.shares.prices import Prices

# Publications fall on multiples of this, so that relays with the same cause choose the same round.
PUBLICATION_PERIOD = 3
PRICE_PERIOD = 6  # the rounds between two exchanges of prices
# The least rounds before each publication. The first one after a failure stops most of the loss.
TRAFFIC_ROUNDS = (21,)
EXTENDED_ROUNDS = (*TRAFFIC_ROUNDS, 150)  # on a small network, whose prices must rise further
HEAL_ROUNDS = (27, 58, 118)
FAILURE_ROUNDS = (3, 12, *HEAL_ROUNDS)
# Rounds end early at this residual. If they end above it, the next readings continue them.
MAX_RESIDUAL = 0.004
MAX_REPAIR_RESIDUAL = 0.0015
REPAIR_INTERVAL_COUNT = 30  # of renewals after a change of link state, with a narrower deadband
# After this many renewal intervals without a round, one checks that the published bids still hold.
MAX_IDLE_INTERVAL_COUNT = 9
MAX_ROUNDS_PER_S = 1e5  # since time 0; a faulty relay cannot exhaust the indexes


class Participants(NamedTuple):
    view: NetworkView
    slices: frozenset[int]  # those whose relay is heard
    lenders: frozenset[int]  # those of them whose routers all acknowledge
    isolated_slices: frozenset[int]  # those whose routers are all isolated


@dataclass
class _Round:
    index: int = 0
    timeout_at_s: float = math.inf  # finite while its bid is sent and the others are awaited
    follows_round: bool = False  # it started as the previous one finished


class PricingRounds:
    def __init__(
        self,
        config: ShareConfig,
        view: NetworkView,
        timing: ShareTiming,
        previous: "PricingRounds | None" = None,
    ) -> None:
        """Continue from the prices of ``previous``, so that a migration moves few shares."""
        arc_count = config.network.topology.arc_count
        self.config, self._timing = config, timing
        self.lending = SliceLending(config, view, timing)
        self._prices = Prices(arc_count)
        self._filter = BidFilter(config.network.slice_count, self.lending.bidder.drop_price)
        self._round: _Round = _Round(previous._round.index if previous else 0)
        self._finished_at_s = -math.inf  # of the last round; -inf while it has no prices
        if previous:
            self._prices.price = resize_with_zeros(previous._prices.price, arc_count)
            self._finished_at_s = previous._finished_at_s
        self._participants: Participants | None = None
        self._is_settled, self._repair_until_s = False, -math.inf
        self._publication_rounds: set[int] = set()
        self._claims: dict[int, list[SliceClaims]] = {}  # by slice: at most two, oldest first
        self._late_slices: set[int] = set()
        self._resynchronized_at_s: dict[tuple[int, bool], float] = {}
        self._has_input = False

    @property
    def is_running(self) -> bool:
        return bool(self._publication_rounds)

    def set_rates(self, rate_gbps: FloatArray, share: FloatArray, now_s: float) -> None:
        self.lending.set_rates(rate_gbps, self._prices.price, share, now_s)

    def start_needed_rounds(self, now_s: float) -> None:
        interval_count = MAX_IDLE_INTERVAL_COUNT if self._is_settled else 0.5
        is_due = now_s > self._finished_at_s + interval_count * self._timing.renewal_interval_s
        last_index = self._round.index + TRAFFIC_ROUNDS[0] + PUBLICATION_PERIOD
        is_scheduled = min(self._publication_rounds, default=math.inf) <= last_index
        if (is_due or self.lending.is_bid_stale()) and not is_scheduled:
            is_extended = self.lending.bidder.has_cheap_rounds and not self.is_running
            self._schedule_publications(EXTENDED_ROUNDS if is_extended else TRAFFIC_ROUNDS)

    def request_advance(self) -> None:
        """Make ``advance`` due, because its participants may have changed."""
        self._has_input = True

    def receive_claims(self, slice_index: int, claims: SliceClaims, now_s: float) -> None:
        current = self._round
        is_valid = 0 <= claims.round_index <= MAX_ROUNDS_PER_S * (now_s + self._timing.lease_s)
        if not is_valid or claims.load_root.shape[1] != len(self._prices.price):
            return
        is_ahead = claims.round_index > current.index + (current.timeout_at_s < math.inf)
        is_late = claims.round_index + 1 < current.index or (is_ahead and not len(claims.price))
        if is_ahead or is_late:  # A relay that did this often would let no round finish.
            since_s = self._resynchronized_at_s.get((slice_index, is_late), -math.inf)
            if now_s < since_s + self._timing.renewal_interval_s / 2:
                return
            self._resynchronized_at_s[slice_index, is_late] = now_s
        previous = self._claims.get(slice_index, [])[-1:]
        unused = [each for each in previous if each.round_index >= current.index]
        self._claims[slice_index], self._has_input = [*unused, claims], True
        self._late_slices.discard(slice_index)
        if is_late:
            # One of the two is new or late. A repeated bid carries the prices that it needs.
            current.timeout_at_s, current.follows_round = math.inf, False
            if not self.is_running:
                self._schedule_publications(TRAFFIC_ROUNDS)
            return
        if is_ahead:
            self._round = current = _Round(claims.round_index)
            self._publication_rounds = {max(r, current.index) for r in self._publication_rounds}
            if self._finished_at_s == -math.inf:  # For one bid, until it has the median.
                self._prices.adopt_median([claims.price])
        self._publication_rounds |= {r for r in claims.publication_rounds if r >= current.index}

    def advance(self, participants: Participants, now_s: float) -> SliceClaims | None:
        """Finish the round if the participants' bids are in. Return any bid to send."""
        previous = self._participants or participants
        if participants[1:] != previous[1:] or not participants.view.has_same_links(previous.view):
            is_lost = participants.view.capacity_gbps < previous.view.capacity_gbps
            self._schedule_publications(FAILURE_ROUNDS if is_lost.any() else HEAL_ROUNDS)
            self._repair_until_s = now_s + REPAIR_INTERVAL_COUNT * self._timing.renewal_interval_s
        self._participants, self._has_input = participants, False
        is_alone = len(participants.slices) < 2
        if self._round.timeout_at_s < math.inf:
            missing_slices = participants.slices - self._late_slices
            missing_slices -= {
                index
                for index, claims in self._claims.items()
                if claims[-1].round_index >= self._round.index
            }
            if (missing_slices or is_alone) and now_s < self._round.timeout_at_s:
                return None
            self._late_slices |= missing_slices
            self._finish_round(participants, now_s)
        if is_alone and not participants.isolated_slices:  # There is no share to borrow.
            self._publication_rounds.clear()
        return self._build_claims(participants, now_s) if self.is_running else None

    def get_next_deadline(self) -> float:
        return -math.inf if self._has_input else self._round.timeout_at_s

    def _schedule_publications(self, round_counts: tuple[int, ...]) -> None:
        for round_count in round_counts:
            period_count = math.ceil((self._round.index + round_count) / PUBLICATION_PERIOD)
            self._publication_rounds.add(period_count * PUBLICATION_PERIOD)

    def _build_claims(self, participants: Participants, now_s: float) -> SliceClaims:
        current, price = self._round, self._prices.price.astype(np.float32)
        # A relay that awaits no other pauses between its rounds, or they would block its router.
        timeout_s = ROUND_TIMEOUT_S if len(participants.slices) > 1 else MIN_BATCH_DELAY_S
        current.timeout_at_s = now_s + timeout_s
        has_price = current.index % PRICE_PERIOD == 0 or not current.follows_round
        peers = participants.lenders - {self.config.slice_index}
        has_faulty_peer = self._filter.is_active or bool(peers & self._late_slices)
        flooded_sites = [
            site
            for index in peers & self._claims.keys()
            for site in self._claims[index][-1].flooded_sites
        ]
        bid_gbps = self.lending.compute_bid(
            participants.view, self._prices.price, has_faulty_peer, flooded_sites
        )
        return SliceClaims(
            self.config.site,
            now_s,
            current.index,
            np.sqrt(bid_gbps * participants.view.bid_scale).clip(max=6e4).astype(np.float16),
            price if has_price and self._finished_at_s > -math.inf else price[:0],
            tuple(sorted(self._publication_rounds)),
            self.lending.find_flooded_sites(),
            self.lending.bidder.loss,
        )

    def _finish_round(self, participants: Participants, now_s: float) -> None:
        capacity_gbps, index = participants.view.capacity_gbps, self._round.index
        round_claims = {
            slice_index: claims[0] if claims[0].round_index == index else claims[-1]
            for slice_index, claims in self._claims.items()
            if claims[-1].sent_at_s > now_s - self._timing.peer_timeout_s
        }
        current = [each for each in round_claims.values() if each.round_index == index]
        if prices := [claims.price for claims in current if len(claims.price)]:
            missing_count = (len(participants.slices) - len(prices)) * (
                self._finished_at_s > -math.inf
            )
            self._prices.adopt_median(prices + [self._prices.price.astype("f4")] * missing_count)
        bid_gbps = self._collect_bids(round_claims, participants)
        residual, is_repair = (
            self._prices.update(bid_gbps, capacity_gbps),
            now_s < self._repair_until_s,
        )
        is_converged = residual <= (MAX_REPAIR_RESIDUAL if is_repair else MAX_RESIDUAL)
        view = participants.view
        own_gbps = bid_gbps if view.active_gbps is capacity_gbps else bid_gbps / view.bid_scale
        self.lending.bidder.record_bids(own_gbps, view.active_gbps)
        self.lending.bidder.record_losses([claims.loss for claims in round_claims.values()])
        is_converged &= self.lending.view.has_same_links(participants.view)
        if index in self._publication_rounds or is_converged:
            self.lending.publish_bids(bid_gbps, capacity_gbps, is_repair)
        self._publication_rounds.discard(index)
        # A relay that has not converged may already await this one's bid for the next round.
        if is_converged and all(
            each[-1].round_index != index + 1 for each in self._claims.values()
        ):
            self._publication_rounds.clear()
        # A late relay may have decided otherwise, and so published other bids.
        self._is_settled = is_converged and len(current) == len(round_claims)
        # A relay that has skipped rounds may have bid at other prices, and a late one at any.
        resynchronized_at_s = max(self._resynchronized_at_s.values(), default=-math.inf)
        is_agreed = self._is_settled and not participants.slices & self._late_slices
        if is_agreed and now_s > resynchronized_at_s + self._timing.renewal_interval_s:
            self.lending.awaits_prices = False
        self._round, self._finished_at_s = _Round(index + 1, follows_round=self.is_running), now_s

    def _collect_bids(
        self, round_claims: dict[int, SliceClaims], participants: Participants
    ) -> FloatArray:
        network, capacity_gbps = self.config.network, participants.view.capacity_gbps
        provisioned_gbps = (self.config.min_share * capacity_gbps).astype("f4")
        row_count = max((len(claims.load_root) for claims in round_claims.values()), default=2)
        bid_gbps = np.zeros((row_count, *provisioned_gbps.shape), np.float32)
        bid_gbps[-1] = provisioned_gbps
        bid_gbps[-1, list(participants.isolated_slices)] = 0.0
        for index in participants.lenders.intersection(round_claims):
            root = round_claims[index].load_root.astype(np.float32)
            bid_gbps[-len(root) :, index] = root * root
        is_silent = np.isin(network.site_slice, list(participants.slices), invert=True)
        np.copyto(bid_gbps[-1], provisioned_gbps, where=is_silent.take(network.topology.arc_tail))
        self._filter.limit_bids(bid_gbps, provisioned_gbps, capacity_gbps, self._prices.price)
        return bid_gbps
