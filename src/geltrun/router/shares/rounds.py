"""One relay's part of the price iteration.

In a round each relay sends its slice's claims to the others, and all take the same price step. So a
round takes one one-way delay. Any relay can schedule a *publication*: a round whose claims go to
the owners. Rounds run only while one is pending.

Relays that missed a message would drift apart, so in each round they adopt the prices that reflect
the most routers. A relay that is late is not awaited again until it sends.
"""

import math

import numpy as np

from geltrun.model.arrays import FloatArray, list_blocks, resize_with_zeros
from geltrun.model.shares import SliceClaims
from geltrun.router.shares.timing import ROUND_TIMEOUT_S
from geltrun.router.shares.view import NetworkView
from geltrun.te.shares.claims import ClaimModel
from geltrun.te.shares.division import divide_arcs
from geltrun.te.shares.prices import Prices
from geltrun.te.traffic_change import has_traffic_changed

# Publications fall on multiples of this, so that relays with the same cause choose the same round.
PUBLICATION_PERIOD = 6
# The least rounds before each publication. The first one after a failure stops most of the loss.
TRAFFIC_ROUNDS = (21,)
LINK_STATE_ROUNDS = (4, 22, 58)
# Rounds end early at this residual. If they end above it, the next epoch continues them.
MAX_RESIDUAL = 0.004
# After this many epochs without a round, one checks that the published claims still hold.
MAX_IDLE_EPOCH_COUNT = 9
# Claims are published only if this fraction of some class's would not fit the present shares,
# or this fraction of one arc's capacity.
MIN_UNMET_CLAIM = 0.002
MIN_UNMET_ARC_CLAIM = 0.04
READING_MARGIN = 1.1  # where there is room, a claim fits only with this margin for a reading's bias


class PricingRounds:
    def __init__(self, site: int, view: NetworkView) -> None:
        network = view.network
        self._site = site
        self._view = self._model_view = view
        self._model = ClaimModel(
            network.topology, network.find_slice_sites(network.site_slice[site])
        )
        self._model.set_capacity(view.capacity_gbps, view.drained_sites)
        self._prices = Prices(network.topology.arc_count)
        self._rate_gbps: FloatArray | None = None  # [class, source, site]
        self._claimed_rate_gbps: FloatArray | None = None
        self._member_count = self._claimant_count = self._round_index = 0
        self._residual = 0.0
        self._idle_epoch_count = 0
        self._is_continuing = False  # whether the next claims directly follow a finished round
        self._publication_rounds: set[int] = set()
        self._claims: dict[int, list[SliceClaims]] = {}  # by relay: at most two, oldest first
        self._late_relays: set[int] = set()
        self.timeout_at_s = math.inf  # finite while this round's claims are sent and others awaited
        self.published_claim: FloatArray | None = None  # [class, slice, arc], of usable capacity

    def resume_rounds(self, previous: "PricingRounds") -> None:
        """Continue from the prices of another topology, so that a migration moves few shares."""
        self._prices.price = resize_with_zeros(previous._prices.price, len(self._prices.price))
        self._round_index, self._claimant_count = previous._round_index, previous._claimant_count

    def set_view(self, view: NetworkView) -> None:
        self._view = view
        self._schedule_publications(LINK_STATE_ROUNDS)

    def set_rates(self, rate_gbps: FloatArray, member_count: int) -> None:
        self._rate_gbps, self._member_count = rate_gbps, member_count

    def count_epoch(self) -> None:
        self._idle_epoch_count += 1

    def start_needed_rounds(self) -> None:
        if (
            self._rate_gbps is not None
            and not self._publication_rounds
            and (
                self._residual > MAX_RESIDUAL
                or self._idle_epoch_count >= MAX_IDLE_EPOCH_COUNT
                or has_traffic_changed(self._claimed_rate_gbps, self._rate_gbps)
            )
        ):
            self._schedule_publications(TRAFFIC_ROUNDS)

    def receive_claims(self, claims: SliceClaims) -> None:
        previous = self._claims.get(claims.sender, [])[-1:]
        unused = [each for each in previous if each.round_index >= self._round_index]
        self._claims[claims.sender] = [*unused, claims]
        self._late_relays.discard(claims.sender)
        is_ahead = claims.round_index > self._round_index + (self.timeout_at_s < math.inf)
        if claims.round_index + 1 < self._round_index or (is_ahead and not len(claims.price)):
            # One of the two is new or late. Repeated claims carry the prices that it needs.
            self.timeout_at_s = math.inf
            if not self._publication_rounds:
                self._schedule_publications(TRAFFIC_ROUNDS)
            return
        if is_ahead:
            self._round_index, self.timeout_at_s = claims.round_index, math.inf
            self._publication_rounds = {
                max(each, self._round_index) for each in self._publication_rounds
            }
            if claims.claimant_count > self._claimant_count:
                self._prices.price = resize_with_zeros(claims.price, len(self._prices.price))
        self._publication_rounds |= {
            each for each in claims.publication_rounds if each >= self._round_index
        }

    def advance(self, relays: set[int], now_s: float) -> SliceClaims | None:
        """Finish the round if the claims of ``relays`` are in. Return any claims to send."""
        if self.timeout_at_s < math.inf:
            self._claims = {site: each for site, each in self._claims.items() if site in relays}
            missing_relays = relays - self._late_relays
            missing_relays -= {
                site
                for site, claims in self._claims.items()
                if claims[-1].round_index >= self._round_index
            }
            if missing_relays and now_s < self.timeout_at_s:
                return None
            self._late_relays |= missing_relays
            self._finish_round()
        if not self._publication_rounds or self._rate_gbps is None:
            return None
        self.timeout_at_s = now_s + ROUND_TIMEOUT_S
        return self._compute_claims(self._rate_gbps, now_s)

    def _schedule_publications(self, round_counts: tuple[int, ...]) -> None:
        for round_count in round_counts:
            period_count = math.ceil((self._round_index + round_count) / PUBLICATION_PERIOD)
            self._publication_rounds.add(period_count * PUBLICATION_PERIOD)

    def _compute_claims(self, rate_gbps: FloatArray, now_s: float) -> SliceClaims:
        if self._model_view is not self._view:
            self._model_view = self._view
            self._model.set_capacity(self._view.capacity_gbps, self._view.drained_sites)
        self._claimed_rate_gbps = rate_gbps
        price = self._prices.price.astype(np.float32)
        has_price = self._round_index % PUBLICATION_PERIOD == 0 or not self._is_continuing
        self._is_continuing = False
        return SliceClaims(
            self._site,
            now_s,
            self._round_index,
            np.sqrt(self._model.compute_claims(rate_gbps, price)).clip(max=6e4).astype(np.float16),
            price if has_price else price[:0],
            self._claimant_count,
            self._member_count,
            tuple(sorted(self._publication_rounds)),
        )

    def _finish_round(self) -> None:
        view, network = self._view, self._view.network
        arc_count = network.topology.arc_count
        round_claims = [
            claims[0] if claims[0].round_index == self._round_index else claims[-1]
            for _, claims in sorted(self._claims.items())
        ]
        class_count = max(len(claims.claim_root) for claims in round_claims)
        claim_gbps = np.zeros((class_count, network.slice_count, arc_count), np.float32)
        member_count = np.zeros(network.slice_count, int)
        for claims in round_claims:
            # The maximum counts a router once while it moves between two relays of its slice.
            index = network.site_slice[claims.sender]
            root = claims.claim_root[:, :arc_count].astype(np.float32)
            slice_gbps = claim_gbps[-len(root) :, index, : root.shape[1]]
            np.maximum(slice_gbps, root * root, out=slice_gbps)
            member_count[index] = max(member_count[index], claims.member_count)
        current = (each for each in round_claims if each.round_index == self._round_index)
        if priced := [claims for claims in current if len(claims.price)]:
            reference = max(priced, key=lambda claims: claims.claimant_count)
            if reference.claimant_count >= self._claimant_count:
                self._prices.price = resize_with_zeros(reference.price, arc_count)
        self._residual = self._prices.update(claim_gbps.sum(axis=0), view.capacity_gbps)
        self._claimant_count = int(member_count.sum())
        if not member_count[network.site_slice[view.find_reachable_sites(self._site)]].all():
            # Without a reachable slice's claims the shares stay, and the next epoch tries again.
            self._residual = math.inf
        elif self._round_index in self._publication_rounds or self._residual <= MAX_RESIDUAL:
            divisor_gbps = np.where(view.capacity_gbps > 0, view.capacity_gbps, np.inf)
            claim = np.divide(claim_gbps, divisor_gbps.astype(np.float32), out=claim_gbps)
            if _exceeds_deadband(self.published_claim, claim, view.capacity_gbps):
                self.published_claim = claim
        self._publication_rounds.discard(self._round_index)
        if self._residual <= MAX_RESIDUAL and self._model_view is view:
            self._publication_rounds.clear()
        # A late relay may have decided otherwise, and so published other claims.
        is_complete = all(claims.round_index == self._round_index for claims in round_claims)
        self._idle_epoch_count = 0 if is_complete else MAX_IDLE_EPOCH_COUNT
        self._is_continuing = bool(self._publication_rounds)
        self._round_index, self.timeout_at_s = self._round_index + 1, math.inf


def _exceeds_deadband(
    published_claim: FloatArray | None, claim: FloatArray, capacity_gbps: FloatArray
) -> bool:
    """Compare the parts of the shares that follow from claims alone."""
    if published_claim is None or published_claim.shape != claim.shape:
        return True
    class_count, slice_count, arc_count = claim.shape
    excess_gbps = np.zeros(class_count)
    for arcs in list_blocks(arc_count, class_count * slice_count):
        no_share = np.zeros_like(claim[0, :, arcs])
        present, proposed = (
            divide_arcs(each[:, :, arcs], no_share, no_share) for each in (published_claim, claim)
        )
        cumulative_claim = claim[:, :, arcs].cumsum(axis=0)
        unmet = np.maximum(np.minimum(READING_MARGIN * cumulative_claim, proposed) - present, 0.0)
        if unmet.max() > MIN_UNMET_ARC_CLAIM:
            return True
        excess = (unmet - MIN_UNMET_CLAIM * cumulative_claim).sum(axis=1)
        excess_gbps += excess @ capacity_gbps[arcs]
    return bool((excess_gbps > 0).any())
