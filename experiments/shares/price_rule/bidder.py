"""One slice's bid: its claims, and the part of its provisioned shares that it does not lend.

A slice reroutes for others at any price, but drops nothing for them. A second, private price
iteration against its provisioned shares tells it how much of each pair those would carry, and it
claims at least that. All slices' static routings fit together, so the common prices still converge.
Only a pair that crosses several full arcs gives up traffic, if the throughput promise needs that.

A slice that cannot rely on loans retains the load of its static routing, and lends the rest.
"""

from collections.abc import Iterator, Sequence
from dataclasses import replace

import numpy as np

from experiments.shares.price_rule.claims import ClaimModel
from experiments.shares.price_rule.prices import Prices
from experiments.shares.price_rule.reading_margin import ReadingMargin
from experiments.shares.price_rule.settings import (
    DEFAULT_SHARE_RULE,
    ShareRuleSettings,
    TrafficLoss,
)
from geltrun.model.arrays import FloatArray
from geltrun.model.deployment import Network
from geltrun.model.packing import EPSILON_GBPS
from geltrun.te.traffic_change import has_traffic_changed

_MIN_SHARE = 1e-9  # an arc without capacity would have no price
_MAX_STATIC_RESIDUAL = 0.004
_STATIC_STEPS_PER_ROUND = 3  # until they converge, the common prices rise in vain
# Where steps are cheap, new rates get more of them: up to this many, and times arcs times sources.
_MAX_FIRST_STEP_COUNT = 60
_MAX_FIRST_STEP_WORK = 200_000
_MAX_COSTLY_STEP_COUNT = 9  # without cheap rounds; the relay's router does nothing else meanwhile
# From the first to the second count of full arcs on its routes, a pair's guarantee can end.
_FULL_ARC_COUNTS = (1.2, 1.9)
_MAX_CHEAP_ROUND_WORK = 1000  # arcs times sites


class SliceBidder:
    def __init__(
        self,
        network: Network,
        slice_index: int,
        provisioned_share: FloatArray,
        settings: ShareRuleSettings = DEFAULT_SHARE_RULE,
    ) -> None:
        """Call ``set_capacity`` first."""
        self._slice_index = slice_index
        self._slice_share = provisioned_share
        self._settings = settings
        sites = network.find_slice_routers(slice_index)
        self._model = ClaimModel(network.topology, sites, settings, network.max_segment_depth)
        step_count = _MAX_FIRST_STEP_WORK // max(network.topology.arc_count * len(sites), 1)
        self._fit_step_count = min(step_count, _MAX_FIRST_STEP_COUNT)
        work = network.topology.arc_count * network.topology.site_count
        self.has_cheap_rounds = work <= _MAX_CHEAP_ROUND_WORK
        max_count = _MAX_FIRST_STEP_COUNT if self.has_cheap_rounds else _MAX_COSTLY_STEP_COUNT
        self._first_step_count = min(step_count, max_count)
        self._changed_rate_gbps: FloatArray | None = None  # the last that got extra steps
        self.drop_price = self._model.drop_price
        # These prices must also drop the least sensitive class.
        max_price = settings.max_price / min(settings.price_sensitivity)
        self._static_prices = Prices(
            network.topology.arc_count, replace(settings, max_price=max_price)
        )
        self._static_fraction: FloatArray = np.zeros(0)  # [class, source, site]
        self._static_load_gbps: FloatArray = np.zeros((1, network.topology.arc_count))  # by class
        self._settled_gbps: FloatArray | None = None  # the rates for which that has converged
        self._requested_gbps: FloatArray | float = 0.0  # [arc], the loans that others ask for
        self._displacing_gbps: FloatArray | None = None
        self.loss = TrafficLoss()  # of the last bid
        self._may_exceed_bound = False  # of interactive traffic's latency
        self._max_waived_fraction = 0.0  # of the guarantee of a pair on several full arcs
        self._waived_fraction: FloatArray | float = 0.0  # [class, source, site], in the last bid
        self.margin = ReadingMargin(settings)

    def set_capacity(self, capacity_gbps: FloatArray, drained_sites: frozenset[int]) -> None:
        self._provisioned_gbps = (self._slice_share[self._slice_index] + _MIN_SHARE) * capacity_gbps
        self._capacity_gbps = capacity_gbps
        self._settled_gbps = None
        self._model.set_capacity(capacity_gbps, drained_sites)

    def update_static_routing(self, rate_gbps: FloatArray) -> None:
        """A change of capacity needs no extra steps, because many rounds follow it."""
        step_count = _STATIC_STEPS_PER_ROUND
        if has_traffic_changed(self._changed_rate_gbps, rate_gbps):
            self._changed_rate_gbps, step_count = rate_gbps, max(self._first_step_count, step_count)
        for _ in range(step_count):
            if rate_gbps is not self._settled_gbps:
                self._update_static_fraction(rate_gbps)

    @property
    def static_load_gbps(self) -> FloatArray:
        """[arc], of the static routing."""
        load_gbps: FloatArray = self._static_load_gbps.sum(axis=0)
        return load_gbps

    @property
    def is_network_overloaded(self) -> bool:
        """Whether the prices drop so much that other promises yield to promise 5."""
        return self._may_exceed_bound

    def compute_guaranteed_load(self, rate_gbps: FloatArray, price: FloatArray) -> FloatArray:
        """Return the load by arc of the traffic that the provisioned shares would carry."""
        if self._static_fraction.shape == rate_gbps.shape:
            rate_gbps = self._compute_static_rates(rate_gbps)
        if np.shape(self._waived_fraction) == rate_gbps.shape:
            rate_gbps = (1 - self._waived_fraction) * rate_gbps
        return self.compute_offered_load(rate_gbps, price)

    def iterate_guaranteed_loads(
        self, rate_gbps: FloatArray, price: FloatArray, share_gbps: FloatArray
    ) -> Iterator[FloatArray]:
        """Yield the loads of routings of that traffic which approach a fit to ``share_gbps``."""
        prices = Prices(len(price), self._settings)
        prices.price, share_gbps = price, share_gbps + _MIN_SHARE * self._provisioned_gbps
        for _ in range(max(self._fit_step_count, _STATIC_STEPS_PER_ROUND)):
            yield (load_gbps := self.compute_guaranteed_load(rate_gbps, prices.price))
            prices.update(np.array([load_gbps, 0 * load_gbps])[:, None], share_gbps)

    def compute_static_reserve(self) -> FloatArray:
        """Return the load by arc of the static routing, with a margin for the readings' error.

        Until that routing has converged, its largest excess may need any other arc.
        """
        load_gbps = self.static_load_gbps
        excess_gbps = float((load_gbps - self._provisioned_gbps).max(initial=0.0))
        return (1 + self._settings.reading_error) * load_gbps + excess_gbps

    def compute_offered_load(self, rate_gbps: FloatArray, price: FloatArray) -> FloatArray:
        """Return the load by arc if no traffic were dropped."""
        claim_gbps, _ = self._model.compute_claims(
            rate_gbps, price, rate_gbps, self._may_exceed_bound
        )
        load_gbps: FloatArray = claim_gbps.sum(axis=0)
        return load_gbps

    def compute_bid(
        self,
        rate_gbps: FloatArray,
        price: FloatArray,
        reserve_gbps: FloatArray | float = 0.0,
        soft_reserve_gbps: FloatArray | float = 0.0,
        has_faulty_peer: bool = False,
        keeps_static_routes: bool = False,
    ) -> FloatArray:
        """Return ``bid_gbps[row, arc]`` (see ``prices``) for one round.

        With ``has_faulty_peer``, the slice retains its static load on the contended arcs. With
        ``keeps_static_routes``, the prices route only what the provisioned shares cannot carry.
        """
        settings = self._settings
        self.update_static_routing(rate_gbps)
        if has_faulty_peer or keeps_static_routes:
            self.margin.discount = 0.0
        static_gbps = self._compute_static_rates(rate_gbps)
        self._may_exceed_bound &= not (has_faulty_peer or keeps_static_routes)
        may_exceed_bound = self._may_exceed_bound
        displaced_gbps = self._update_waived_fraction(static_gbps, price)
        static_gbps *= 1 - self._waived_fraction
        claim_gbps, carried_gbps = self._model.compute_claims(
            rate_gbps, price, static_gbps, may_exceed_bound
        )
        lost_gbps = np.maximum(static_gbps - carried_gbps, 0.0).sum()
        # A loss means that another slice has driven the prices beyond the model's range.
        if keeps_static_routes or lost_gbps > _MAX_STATIC_RESIDUAL * static_gbps.sum():
            excess_gbps = np.maximum(rate_gbps - static_gbps, 0.0)
            claim_gbps, carried_gbps = self._model.compute_claims(excess_gbps, price, 0 * rate_gbps)
            claim_gbps += self._static_load_gbps
            carried_gbps += static_gbps
        loss = self._model.compute_loss(rate_gbps, carried_gbps, price, may_exceed_bound)
        avoided_gbps = self._max_waived_fraction * displaced_gbps
        load_gbps, max_price, margin = claim_gbps.sum(axis=0), settings.max_price, self.margin
        limits_gbps = self._capacity_gbps, self._provisioned_gbps
        margin_gbps = margin.compute_margin(
            rate_gbps, carried_gbps, load_gbps, price, self.drop_price, *limits_gbps
        )
        lost_gbps = loss.lost_gbps + avoided_gbps
        self.loss = TrafficLoss(
            loss.offered_gbps, lost_gbps, displaced_gbps, margin.cost_gbps, margin.error_gbps
        )
        if has_faulty_peer:
            margin_gbps, max_price = settings.reading_error * load_gbps, settings.contended_price
            margin.ceded_gbps = 0.0
        load_gbps += margin_gbps
        np.maximum(
            load_gbps, self.compute_static_reserve(), out=load_gbps, where=price >= max_price
        )
        unclaimed_gbps = self._provisioned_gbps - self._requested_gbps - load_gbps
        # A high price suppresses the others' claims, and a reserve would keep that price high.
        unclaimed_gbps *= price < settings.contended_price
        retained_gbps = load_gbps + np.maximum(
            reserve_gbps, np.minimum(soft_reserve_gbps, unclaimed_gbps)
        )
        retained_gbps = np.minimum(retained_gbps, self._provisioned_gbps)
        if self._displacing_gbps is not None and len(claim_gbps) > 1:
            lower_gbps = np.maximum(retained_gbps - claim_gbps[:-1].sum(axis=0), 0.0)
            ceded_gbps = np.minimum(lower_gbps, self._displacing_gbps)
            max_gbps = settings.tolerated_loss * static_gbps.sum()
            retained_gbps -= ceded_gbps * min(max_gbps / (ceded_gbps.sum() + EPSILON_GBPS), 1.0)
        # A lender with a discount has no other margin, and would drop its higher classes.
        if not has_faulty_peer and not margin.discount:
            claim_gbps = self._limit_class_margin(claim_gbps, price)
        return np.vstack([claim_gbps, retained_gbps])

    def record_bids(self, bid_gbps: FloatArray, capacity_gbps: FloatArray) -> None:
        """Note what others would borrow, and their interactive claims that do not fit."""
        requested_gbps = (1 + self._settings.reading_error) * bid_gbps[:-1].sum(axis=0)
        requested_gbps -= self._slice_share * capacity_gbps
        requested_gbps[self._slice_index] = 0.0
        self._requested_gbps = requested_gbps.clip(min=0).sum(axis=0)
        if len(bid_gbps) > 2:
            needed_gbps = np.maximum(self._settings.claim_margin[1] * bid_gbps[0], bid_gbps[-1])
            own_gbps = bid_gbps[:-1, self._slice_index].sum(axis=0)
            needed_gbps[self._slice_index] = np.minimum(own_gbps, self._provisioned_gbps)
            self._displacing_gbps = np.maximum(needed_gbps.sum(axis=0) - capacity_gbps, 0.0)

    def record_losses(self, losses: Sequence[TrafficLoss]) -> None:
        """Decide from all slices' ``losses`` how far other promises yield to promise 5."""
        settings = self._settings
        limit = settings.min_bound_loss if self._may_exceed_bound else settings.max_bound_loss
        excess_gbps = sum(each.lost_gbps - limit * each.offered_gbps for each in losses)
        self._may_exceed_bound = excess_gbps > 0
        displaced_gbps = sum(each.displaced_gbps for each in losses)
        carried_gbps = sum(max(each.offered_gbps - each.lost_gbps, 0.0) for each in losses)
        excess_gbps = max(displaced_gbps - settings.max_guarantee_loss * carried_gbps, 0.0)
        self._max_waived_fraction = excess_gbps / (displaced_gbps + EPSILON_GBPS)
        self.margin.record_losses(losses, carried_gbps)

    def _limit_class_margin(self, claim_gbps: FloatArray, price: FloatArray) -> FloatArray:
        """Claims keep their classes on an arc whose price shows that higher classes compete."""
        is_selected = price < self.drop_price + self._settings.detour_margin
        is_selected &= price >= self._settings.contended_price
        return self.margin.limit_class_margin(claim_gbps, is_selected, self._capacity_gbps)

    def _compute_static_rates(self, rate_gbps: FloatArray) -> FloatArray:
        return np.minimum(self._static_fraction, 1 - self.margin.discount) * rate_gbps

    def _update_waived_fraction(self, static_gbps: FloatArray, price: FloatArray) -> float:
        """Return the Gbps that the network would gain without the guarantee of ``static_gbps``."""
        self._waived_fraction = 0.0
        if not self._may_exceed_bound:
            return 0.0
        arc_count = self._model.count_full_arcs(price, len(static_gbps))
        fraction = np.interp(arc_count, _FULL_ARC_COUNTS, [0.0, 1.0])
        displaced_fraction = fraction * (arc_count - 1)
        if self.has_cheap_rounds:  # A pair can fill its best route and overflow onto worse ones.
            static_price = self._static_prices.price
            mean_count = self._model.count_mean_full_arcs(price, static_price, len(static_gbps))
            overflow_fraction = np.clip(mean_count - 1, 0.0, 1.0)
            fraction = np.maximum(fraction, overflow_fraction)
            displaced_fraction = np.maximum(displaced_fraction, overflow_fraction)
        self._waived_fraction = self._max_waived_fraction * fraction
        return float(np.vdot(static_gbps, displaced_fraction))

    def _update_static_fraction(self, rate_gbps: FloatArray) -> None:
        prices = self._static_prices
        claim_gbps, carried_gbps = self._model.compute_claims(
            rate_gbps, prices.price, 0 * rate_gbps
        )
        self._static_load_gbps = claim_gbps
        self._static_fraction = carried_gbps / (rate_gbps + EPSILON_GBPS)
        bid_gbps = np.vstack([claim_gbps, np.zeros_like(prices.price)])[:, None]
        if prices.update(bid_gbps, self._provisioned_gbps) <= _MAX_STATIC_RESIDUAL:
            self._settled_gbps = rate_gbps
