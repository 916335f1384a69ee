"""What a relay's own slice bids, and which of its loans it recalls.

A slice lends on some arcs because it expects to borrow on others. Another slice's fault can deny
those loans, or stop the rounds. So each reading is checked against the shares in force, which needs
no other relay. The slice recalls what it lacks of each arc, and if it stays short, it returns to
its static routing.
"""

import math
from collections.abc import Sequence
from itertools import chain

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, sum_by_index
from geltrun.model.topology import compute_utilization
from geltrun.router.shares.timing import ShareTiming
from geltrun.router.shares.view import NetworkView, ShareConfig
from geltrun.te.shares.bidder import SliceBidder
from geltrun.te.shares.deadband import apply_deadband
from geltrun.te.shares.division import raise_shares
from geltrun.te.shares.reserve import LoadReserve
from geltrun.te.shares.settings import DEFAULT_SHARE_RULE
from geltrun.te.traffic_change import has_traffic_changed

MAX_SHORTFALL = 0.02  # of the slice's claims, summed over the arcs; on one arc, of its traffic
MAX_EXPECTED_SHORTFALL = 0.05  # of those claims, by bids whose prices have not converged
MIN_RESERVE_CHANGE = 0.02  # likewise
# A loan is recalled once the load exceeds the share by these fractions of itself and of the arc.
MIN_RECALLED_LOAD = 0.05
MIN_RECALLED_SHARE = 0.002
FLOOD_FACTOR = 3.0
# In leases: how long a shortfall is tolerated, and how long the static routing then lasts.
SHORTFALL_DURATION = 0.6
SUSPENSION_DURATION = 8.0


class SliceLending:
    def __init__(self, config: ShareConfig, view: NetworkView, timing: ShareTiming) -> None:
        self.view, self._config, self._timing = view, config, timing
        self.bidder = SliceBidder(config.network, config.slice_index, config.min_share)
        self.bidder.set_capacity(view.active_gbps, view.link_state.drained_sites)
        topology = config.network.topology
        self._site_gbps = FLOOD_FACTOR * sum_by_index(
            topology.arc_head, topology.compute_arc_capacity(), topology.site_count
        )
        self._reserve = LoadReserve(len(view.active_gbps))
        self._rate_gbps: FloatArray = np.zeros(0)  # [class, source, site]
        self._bid_price: FloatArray | None = None
        self._bid_rate_gbps: FloatArray | None = None
        self._bid_reserve_gbps = self._reserve.reserve_gbps
        self._reserve_fraction: FloatArray | float = 1.0  # [arc], that the last bid retained
        self._is_bottleneck = np.zeros(len(view.active_gbps), bool)  # since its reserve began
        self._short_since_s, self._suspended_until_s = math.inf, -math.inf
        self._load_gbps: FloatArray = np.zeros(len(view.active_gbps))  # of the last reading
        self._is_suspended = self._expects_shortfall = False
        self.awaits_prices = False  # it is far short, and no rounds have converged since
        self.hears_of_steps = False  # every member with traffic takes short readings
        self.is_recalling = False  # the last reading has raised the retained share
        self._recalled_share = self._load_gbps  # retained without waiting for a publication
        self._published_price: FloatArray | None = None  # for which the shares were divided
        self.published_bid: FloatArray | None = None  # [row, slice, arc], of usable capacity

    def set_rates(
        self, rate_gbps: FloatArray, price: FloatArray, share: FloatArray, now_s: float
    ) -> None:
        timing, capacity_gbps = self._timing, self.view.active_gbps
        self.bidder.update_static_routing(rate_gbps)
        routing_price = price if self._published_price is None else self._published_price
        load_gbps = (
            self.bidder.static_load_gbps
            if self._is_suspended
            else self.bidder.compute_guaranteed_load(rate_gbps, routing_price)
        )
        if self._rate_gbps.shape == rate_gbps.shape:
            offered_gbps = self.bidder.compute_offered_load(rate_gbps, price)
            change_gbps = offered_gbps - self.bidder.compute_offered_load(self._rate_gbps, price)
            self._reserve.record_change(
                change_gbps, offered_gbps, now_s / timing.reading_interval_s
            )
        self._rate_gbps, total_gbps = rate_gbps, load_gbps.sum()
        # Without its margin, the noise of a reading would count as a shortfall.
        share_gbps = share * capacity_gbps + self.bidder.margin.ceded_gbps
        unmet_gbps = np.maximum(load_gbps - share_gbps, 0.0)
        lent_share = np.maximum(self._config.own_share - share, 0.0) * (share > 0)
        has_lent = lent_share @ capacity_gbps > MAX_SHORTFALL * total_gbps
        is_short = has_lent and self._is_short(load_gbps, routing_price, share_gbps, now_s)
        self._short_since_s = min(self._short_since_s, now_s) if is_short else math.inf
        if now_s > self._short_since_s + SHORTFALL_DURATION * timing.lease_s:
            self._suspended_until_s = now_s + SUSPENSION_DURATION * timing.lease_s
        if self._is_suspended != (now_s < self._suspended_until_s):
            self._is_suspended, self._bid_rate_gbps = not self._is_suspended, None
        self._load_gbps = load_gbps
        is_recalled = (lent_share > MIN_RECALLED_SHARE) & (
            unmet_gbps > MIN_RECALLED_LOAD * load_gbps + MIN_RECALLED_SHARE * capacity_gbps
        )
        recalled_gbps = (1 + DEFAULT_SHARE_RULE.reading_error) * load_gbps * is_recalled
        recalled_share = compute_utilization(recalled_gbps, capacity_gbps)
        self.awaits_prices = bool(unmet_gbps.sum() > MAX_EXPECTED_SHORTFALL * total_gbps)
        self.is_recalling = self.awaits_prices or bool(
            (recalled_share > self._recalled_share).any()
        )
        self._recalled_share = np.maximum(self._recalled_share, recalled_share)

    def _is_short(
        self, load_gbps: FloatArray, price: FloatArray, share_gbps: FloatArray, now_s: float
    ) -> bool:
        """Whether no routing of the guaranteed traffic fits, since the controller can reroute.

        While ``awaits_prices`` retains the static load, a fit does not show that loans arrive.
        The search blocks the relay, so it waits for half of ``SHORTFALL_DURATION``.
        """
        search_at_s = self._short_since_s + SHORTFALL_DURATION / 2 * self._timing.lease_s
        is_searching = now_s > search_at_s and not self.awaits_prices
        other_loads = self.bidder.iterate_guaranteed_loads(self._rate_gbps, price, share_gbps)
        for each_gbps in chain([load_gbps], other_loads if is_searching else ()):
            unmet_gbps = np.maximum(each_gbps - share_gbps, 0.0)
            if (
                unmet_gbps.sum() <= MAX_SHORTFALL * load_gbps.sum()
                and unmet_gbps.max() <= MAX_SHORTFALL * self._rate_gbps.sum()
            ):
                return False
        return True

    def find_flooded_sites(self) -> tuple[int, ...]:
        """Return the sites to or from which the slice offers far more than their links carry."""
        network, rate_gbps = self._config.network, self._rate_gbps.sum(axis=0)
        sources = network.site_slice == self._config.slice_index
        is_flooded = rate_gbps.sum(axis=0) > self._site_gbps
        is_flooded[sources] |= rate_gbps.sum(axis=1) > self._site_gbps[sources]
        return tuple(np.flatnonzero(is_flooded).tolist())

    def is_bid_stale(self) -> bool:
        change_gbps = np.abs(self._reserve.reserve_gbps - self._bid_reserve_gbps).sum()
        has_reserve_changed = change_gbps > MIN_RESERVE_CHANGE * self._load_gbps.sum()
        return has_reserve_changed or has_traffic_changed(self._bid_rate_gbps, self._rate_gbps)

    def compute_bid(
        self,
        view: NetworkView,
        price: FloatArray,
        has_faulty_peer: bool,
        flooded_sites: Sequence[int] = (),
    ) -> FloatArray:
        """``flooded_sites`` are those that other slices flood."""
        if not view.has_same_links(self.view):
            self.view, self._suspended_until_s, self._is_suspended = view, -math.inf, False
            self.bidder.set_capacity(view.active_gbps, view.link_state.drained_sites)
        self._bid_rate_gbps, self._bid_reserve_gbps = self._rate_gbps, self._reserve.reserve_gbps
        self._bid_price = price
        self._reserve_fraction = 1.0 if has_faulty_peer else self._compute_reserve_fraction(price)
        reserve_gbps = self._reserve_fraction * self._reserve.reserve_gbps
        reserves_gbps = reserve_gbps, self._reserve.soft_reserve_gbps
        bid_gbps = self.bidder.compute_bid(
            self._rate_gbps, price, *reserves_gbps, has_faulty_peer, self._is_suspended
        )
        if flooded_sites:
            self._add_flood_margin(bid_gbps, price, flooded_sites)
        return bid_gbps

    def _add_flood_margin(
        self, bid_gbps: FloatArray, price: FloatArray, flooded_sites: Sequence[int]
    ) -> None:
        """Few pairs use one site's arcs, so the errors of their readings do not average out."""
        rule, topology = DEFAULT_SHARE_RULE, self._config.network.topology
        capacity_gbps, load_gbps = self.view.active_gbps, bid_gbps[:-1].sum(axis=0)
        load_gbps /= 1 - self.bidder.margin.discount
        is_flooded = np.isin([topology.arc_tail, topology.arc_head], flooded_sites).any(axis=0)
        is_flooded &= price >= rule.contended_price
        retained_gbps = np.minimum.reduce(
            [
                np.maximum(
                    (1 + rule.reading_error) * load_gbps, self.bidder.compute_static_reserve()
                ),
                load_gbps + rule.max_reading_margin * capacity_gbps,
                self._config.min_share[self._config.slice_index] * capacity_gbps,
            ]
        )
        np.maximum(bid_gbps[-1], retained_gbps, out=bid_gbps[-1], where=is_flooded)

    def _compute_reserve_fraction(self, price: FloatArray) -> FloatArray:
        """Where others drop traffic, lend a reserve if the throughput promise can then hold."""
        rule, drop_price = DEFAULT_SHARE_RULE, self.bidder.drop_price
        is_lent = self._reserve.find_lendable_arcs(rule.max_idle_margin * self.view.capacity_gbps)
        prices = drop_price - rule.detour_margin * np.array([1.0, 0.5])
        # Arcs in series divide the drop price. Lending can end the overload, so this is latched.
        if self.bidder.is_network_overloaded and self.bidder.has_cheap_rounds:
            self._is_bottleneck |= self._find_arcs_in_series(price, prices[1])
        self._is_bottleneck &= self._reserve.reserve_gbps > 0
        fraction = np.interp(price, prices, [1.0, 0.0]) * ~self._is_bottleneck
        return np.where(is_lent | self.hears_of_steps, fraction, 1.0)

    def _find_arcs_in_series(self, price: FloatArray, min_price: float) -> BoolArray:
        """Return the consecutive contended arcs whose prices reach ``min_price`` only together."""
        topology = self._config.network.topology
        arcs = np.flatnonzero((price >= DEFAULT_SHARE_RULE.contended_price) & (price < min_price))
        is_next = topology.arc_head[arcs, None] == topology.arc_tail[arcs]
        is_pair = is_next & ~is_next.T & (price[arcs, None] + price[arcs] >= min_price)
        return np.isin(np.arange(len(price)), arcs[(is_pair | is_pair.T).any(axis=0)])

    def publish_bids(
        self, bid_gbps: FloatArray, capacity_gbps: FloatArray, is_repair: bool
    ) -> None:
        """Overwrite ``bid_gbps``, and publish it if it differs enough."""
        divisor_gbps = np.where(capacity_gbps > 0, capacity_gbps, np.inf)
        bid = np.divide(bid_gbps, divisor_gbps.astype(np.float32), out=bid_gbps)
        previous = self.published_bid
        self.published_bid = apply_deadband(
            previous, bid, self._config.min_share, capacity_gbps, is_repair
        )
        if self.published_bid is previous and self._is_recall_excessive(bid, capacity_gbps):
            self.published_bid = bid
        if self.published_bid is not previous:
            self._published_price = self._bid_price
            self._recalled_share = np.zeros_like(capacity_gbps)
        claim, index = bid[:-1].sum(axis=0), self._config.slice_index
        unmet = np.maximum(claim[index] - raise_shares(bid[-1], claim)[index], 0.0)
        self._expects_shortfall = bool(
            (unmet - MAX_EXPECTED_SHORTFALL * claim[index]) @ capacity_gbps > 0
        )

    def _is_recall_excessive(self, bid: FloatArray, capacity_gbps: FloatArray) -> bool:
        """Whether ``bid`` exceeds the deadband of the shares in force, which include the recall."""
        if self.published_bid is None or not self._recalled_share.any():
            return False
        present, config = self.published_bid.copy(), self._config
        retained_share = present[-1, config.slice_index]
        np.maximum(retained_share, self._recalled_share, out=retained_share)
        return apply_deadband(present, bid, config.min_share, capacity_gbps, False) is not present

    def get_retained_share(self) -> FloatArray | None:
        if self.published_bid is None:
            return None
        share: FloatArray = np.maximum(
            self.published_bid[-1, self._config.slice_index], self._recalled_share
        )
        if self._is_suspended or self._expects_shortfall or self.awaits_prices:
            reserve_gbps = self._reserve_fraction * self._reserve.reserve_gbps
            static_gbps = self.bidder.compute_static_reserve() + reserve_gbps
            share = np.maximum(share, compute_utilization(static_gbps, self.view.active_gbps))
        return share
