"""The arcs' prices: dual ascent with momentum on the capacity constraints of the claims.

An arc's claims fall by at most a factor of e per unit of its price, so the log of its excess is a
step that cannot overshoot by itself. Arcs in series overshoot together, so an arc's steps shrink
while its excess oscillates. The marginal cost of the squared-utilization penalty is a lower bound
of the price. It applies only to arcs that are shared and may approach capacity.

A slice's *bid* has one row of claims per class, and then a row of the load that it retains.
"""

import numpy as np

from experiments.shares.price_rule.settings import DEFAULT_SHARE_RULE, ShareRuleSettings
from geltrun.model.arrays import FloatArray


class Prices:
    def __init__(self, arc_count: int, settings: ShareRuleSettings = DEFAULT_SHARE_RULE) -> None:
        self._settings = settings
        self.price: FloatArray = np.zeros(arc_count)
        self._penalty: FloatArray = np.zeros(arc_count)
        self._step: FloatArray = np.zeros(arc_count)
        self._gain: FloatArray = np.ones(arc_count)
        self._log_excess: FloatArray = np.zeros(arc_count)

    def adopt_median(self, prices: list[FloatArray]) -> None:
        """Of two, adopt the lower, which cannot make a slice give anything up."""
        median = np.sort(prices, axis=0)[(len(prices) - 1) // 2]
        self.price = np.minimum(median, self._settings.max_price, dtype=np.float64)

    def update(self, bid_gbps: FloatArray, capacity_gbps: FloatArray) -> float:
        """Take one step from ``bid_gbps[row, slice, arc]``. Return the residual over all claims."""
        settings, claim_gbps = self._settings, bid_gbps[:-1].sum(axis=0)
        total_gbps, is_live = claim_gbps.sum(axis=0), capacity_gbps > 0
        divisor_gbps = np.where(is_live, capacity_gbps, np.inf)
        utilization, limit = total_gbps / divisor_gbps, np.exp(settings.max_log_excess)
        # Retained shares alone never fill an arc, because no price would reduce them.
        target = settings.target_utilization
        needed_gbps = np.maximum(claim_gbps / target, bid_gbps[-1] * target).sum(axis=0)
        log_excess = np.log(np.clip(needed_gbps / divisor_gbps, 1 / limit, limit))
        is_shared = claim_gbps.max(axis=0) < settings.max_dominant_share * total_gbps
        penalty = is_shared * np.interp(
            utilization, [settings.min_penalized_utilization, 1.0], [0.0, settings.link_penalty]
        )
        self._penalty = penalty = self._penalty + settings.penalty_gain * (penalty - self._penalty)
        residual = np.abs(np.maximum(log_excess, penalty - self.price)) @ total_gbps
        # An arc whose price has driven all claims away has no weight in that sum.
        idle_gbps = np.maximum(target**2 * capacity_gbps - needed_gbps, 0.0)
        residual += idle_gbps @ (self.price > settings.contended_price)
        has_overshot = log_excess * self._log_excess < -(settings.min_overshoot**2)
        self._gain *= np.where(has_overshot, settings.gain_decrease, settings.gain_increase)
        self._gain, self._log_excess = self._gain.clip(settings.min_gain, 1.0), log_excess
        price = self.price + self._gain * (log_excess + settings.momentum * self._step)
        price = price.clip(penalty, settings.max_price)
        step = np.clip(price - self.price, -settings.max_momentum_step, settings.max_momentum_step)
        self._step = step * (price > penalty) * is_live
        # A failed arc keeps its price, which is the best guess for when it heals.
        self.price = np.where(is_live, price, self.price)
        return float(residual / (total_gbps.sum() or 1.0))
