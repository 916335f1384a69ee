"""What a lender retains for the error of its readings, within the throughput promise.

A reading that is too low costs the lender traffic, so it retains a margin. That margin and a
reading that is too high leave capacity idle. An idle Gbps costs the network ``price / drop_price``
Gbps, so arcs in series count once. Where the sum could break promise 5, the lenders give up their
margins, in proportion to their errors' variances. A lender whose error could break the promise by
itself also discounts its readings. The margin that owners add for default traffic yields first.
"""

import math
from collections.abc import Sequence

import numpy as np

from experiments.shares.price_rule.settings import ShareRuleSettings, TrafficLoss
from geltrun.model.arrays import BoolArray, FloatArray
from geltrun.model.packing import EPSILON_GBPS

# A pair that gets less than the first fraction of its reading uses its claim despite any error.
_CARRIED_FRACTIONS = (0.8, 0.9)


class ReadingMargin:
    def __init__(self, settings: ShareRuleSettings) -> None:
        self._settings = settings
        # The throughput that the whole margin costs, that an overestimate can cost, and that the
        # load of the pairs without drops displaces.
        self.cost_gbps = self.error_gbps = self._exposed_gbps = 0.0
        self._ceded_fraction = 0.0  # of the margin on contended arcs
        self.ceded_gbps: FloatArray | float = 0.0  # [arc], in the last bid
        self.discount = 0.0  # the fraction of each reading that a price can drop
        self._max_class_margin_gbps = math.inf  # above the claims, on each contended arc

    def compute_margin(
        self,
        rate_gbps: FloatArray,
        carried_gbps: FloatArray,
        load_gbps: FloatArray,
        price: FloatArray,
        drop_price: float,
        capacity_gbps: FloatArray,
        provisioned_gbps: FloatArray,
    ) -> FloatArray:
        """Return the margin by arc. ``carried_gbps``, a part of the rates, causes ``load_gbps``."""
        settings = self._settings
        error = settings.reading_error * np.linalg.norm(carried_gbps.ravel())
        fraction = max(error / (carried_gbps.sum() + EPSILON_GBPS) - settings.tolerated_loss, 0.0)
        margin_gbps: FloatArray = fraction * load_gbps
        # On a contended arc, the margin is traffic that another slice loses.
        contention = np.minimum(price / settings.contended_price, 1.0)
        max_gbps = settings.max_reading_margin * capacity_gbps
        margin_gbps -= np.maximum(margin_gbps - max_gbps, 0.0) * contention
        weight = np.minimum(price / drop_price, 1.0)
        self.cost_gbps = float(np.clip(provisioned_gbps - load_gbps, 0.0, margin_gbps) @ weight)
        exposure = np.interp(carried_gbps / (rate_gbps + EPSILON_GBPS), _CARRIED_FRACTIONS, [0, 1])
        exposed_gbps = exposure * carried_gbps
        dropping_gbps = carried_gbps.sum() - exposed_gbps.sum()
        self._exposed_gbps = max(float(load_gbps @ weight - dropping_gbps), 0.0)
        norm_gbps = float(np.linalg.norm(exposed_gbps.ravel()))
        self.error_gbps = settings.reading_error * min(self._exposed_gbps, norm_gbps)
        self.ceded_gbps = self._ceded_fraction * contention * margin_gbps
        margin_gbps -= self.ceded_gbps
        return margin_gbps

    def limit_class_margin(
        self, claim_gbps: FloatArray, is_selected: BoolArray, capacity_gbps: FloatArray
    ) -> FloatArray:
        """Move a part of ``claim_gbps[class, arc]`` to bulk, so that owners add a smaller margin.

        With its ``claim_margin``, each class still has priority for all of its original claim.
        """
        settings, margin_gbps = self._settings, self._max_class_margin_gbps
        is_limited = is_selected & (margin_gbps < settings.max_idle_margin * capacity_gbps)
        factor = np.array(settings.claim_margin[-len(claim_gbps) :])[:, None]
        total_gbps = claim_gbps.cumsum(axis=0)
        total_gbps = np.minimum(total_gbps, (total_gbps[-1] + margin_gbps) / factor)
        total_gbps = np.maximum(total_gbps, claim_gbps[0])  # Interactive traffic keeps its margin.
        return np.where(is_limited, np.diff(total_gbps, axis=0, prepend=0.0), claim_gbps)

    def record_losses(self, losses: Sequence[TrafficLoss], carried_gbps: float) -> None:
        """The lenders together cede at most what the network loses."""
        max_idle_gbps = self._settings.max_reading_loss * carried_gbps
        lost_gbps = sum(each.lost_gbps for each in losses)
        error_gbps = float(np.linalg.norm([each.error_gbps for each in losses])) + EPSILON_GBPS
        excess_gbps = sum(each.margin_gbps for each in losses) + error_gbps - max_idle_gbps
        is_overloaded = lost_gbps > self._settings.min_bound_loss * carried_gbps
        self._max_class_margin_gbps = max(-excess_gbps, 0.0) if is_overloaded else math.inf
        ceded_gbps = max(min(excess_gbps, lost_gbps), 0.0) * (self.error_gbps / error_gbps) ** 2
        self._ceded_fraction = min(ceded_gbps / (self.cost_gbps + EPSILON_GBPS), 1.0)
        discount_gbps = min(ceded_gbps - self.cost_gbps, self.error_gbps - max_idle_gbps)
        self.discount = max(discount_gbps, 0.0) / (self._exposed_gbps + EPSILON_GBPS)
