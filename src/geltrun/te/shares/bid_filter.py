"""Ignores the bids that no correct slice would make at the present prices.

A slice drops what its provisioned shares cannot carry once that costs more than the drop price. One
that still claims far more than the capacity then would raise the prices until they tell nothing.
"""

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.te.shares.settings import DEFAULT_SHARE_RULE

_OVERSHOOT = 15.0  # of a price beyond the drop price, by momentum or a large excess of traffic
_MAX_CLAIM = 2.0  # of an arc's capacity
_MAX_LOG_OVERLOAD = 3.5  # of interactive traffic over that claim; the price must rise to shed it
# A slice is ignored for this many rounds, or until its claims above that have halved.
_IGNORED_ROUND_COUNT = 300


class BidFilter:
    def __init__(self, slice_count: int, drop_price: float) -> None:
        self._drop_price = drop_price
        rule = DEFAULT_SHARE_RULE
        cost = rule.interactive_overflow * drop_price + _MAX_LOG_OVERLOAD
        max_price = min(cost / rule.price_sensitivity[0], rule.max_price - 2 * _OVERSHOOT)
        # How much higher a price correct interactive claims can accept than default ones.
        self._interactive_premium = max_price - drop_price / rule.price_sensitivity[1]
        self._remaining_round_count = np.zeros(slice_count, int)
        self._ignored_gbps = np.zeros(slice_count)

    @property
    def is_active(self) -> bool:
        return bool(self._remaining_round_count.max() > 0)

    def limit_bids(
        self,
        bid_gbps: FloatArray,
        provisioned_gbps: FloatArray,
        capacity_gbps: FloatArray,
        price: FloatArray,
    ) -> None:
        """Change ``bid_gbps[row, slice, arc]`` in place. An ignored slice gets idle capacity."""
        rule = DEFAULT_SHARE_RULE
        np.minimum(bid_gbps[-1], provisioned_gbps, out=bid_gbps[-1])
        claim_gbps = bid_gbps[:-1].sum(axis=0)
        max_gbps = _MAX_CLAIM * capacity_gbps
        if len(bid_gbps) > 2:  # Correct interactive claims stay on a narrow arc at higher prices.
            max_gbps = max_gbps + np.minimum(bid_gbps[0], capacity_gbps.mean())
        excess_gbps = np.maximum(claim_gbps - max_gbps, 0.0) * (capacity_gbps > 0)
        total_gbps = excess_gbps.sum(axis=1)
        sensitivity = rule.price_sensitivity[1 if len(bid_gbps) > 2 else -1]
        max_cost = (self._drop_price / sensitivity + _OVERSHOOT) * total_gbps
        if len(bid_gbps) > 2:
            max_cost += self._interactive_premium * np.minimum(excess_gbps, bid_gbps[0]).sum(axis=1)
        is_irrational = excess_gbps @ price > max_cost
        self._remaining_round_count -= 1
        self._remaining_round_count[2 * total_gbps < self._ignored_gbps] = 0
        self._remaining_round_count[is_irrational] = _IGNORED_ROUND_COUNT
        self._ignored_gbps[is_irrational] = total_gbps[is_irrational]
        for index in np.flatnonzero(self._remaining_round_count > 0):
            needed_gbps = np.maximum((1 + rule.headroom) * claim_gbps, bid_gbps[-1])
            idle_gbps = 0.95 * capacity_gbps - np.delete(needed_gbps, index, axis=0).sum(axis=0)
            limit_gbps = np.maximum(idle_gbps, 0.95 * provisioned_gbps[index])
            bid_gbps[:-2, index] = 0.0
            bid_gbps[-2, index] = np.minimum(claim_gbps[index], limit_gbps)
