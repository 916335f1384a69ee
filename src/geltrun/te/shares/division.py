"""How an owner divides its arcs among the slices. Shares are [slice, arc] fractions of capacity."""

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.te.shares.settings import DEFAULT_SHARE_RULE, MIN_SHARE_FRACTION, ShareRuleSettings

# Keeps an arc's shares at or below 1 in any order of addition.
SHARE_TOTAL = 1 - 1e-12
_EPSILON = 1e-30
_HELD_STEP = 0.1
_ROUNDING_ERROR = 1e-9


def raise_shares(share: FloatArray, target: FloatArray) -> FloatArray:
    """Use each arc's free capacity to raise shares toward ``target``, by equal fractions."""
    shortfall = np.maximum(target - share, 0.0)
    free = np.maximum(SHARE_TOTAL - share.sum(axis=0), 0.0)
    fraction = free / (shortfall.sum(axis=0) + _EPSILON)
    return np.where(fraction >= 1, np.maximum(share, target), share + shortfall * fraction)


def divide_arcs(
    claim: FloatArray,
    retained_share: FloatArray,
    provisioned_share: FloatArray,
    held_share: FloatArray | None = None,
    settings: ShareRuleSettings = DEFAULT_SHARE_RULE,
    preferred_share: FloatArray | None = None,
    previous_share: FloatArray | None = None,
) -> FloatArray:
    """Serve the retained and held shares, each class of ``claim[class, slice, arc]``, and headroom.

    The rest goes to ``preferred_share``, and then returns to the lenders. So without that, an arc
    keeps its provisioned shares if they cover all claims. Any other arc keeps ``previous_share``
    if that differs only in a part of the spare capacity, since each change costs refits and plans.
    """
    share = retained_share.clip(MIN_SHARE_FRACTION * provisioned_share, provisioned_share)
    if held_share is not None:
        share = raise_shares(share, held_share)
    for cumulative_claim in claim.cumsum(axis=0):
        share = raise_shares(share, cumulative_claim)
    total_claim, needed_share = claim.sum(axis=0), share
    share = raise_shares(share, settings.unclaimed_floor * provisioned_share)
    # The error of a sum of independent pairs grows with its square root.
    deviation = np.sqrt(total_claim)
    scale = settings.headroom * total_claim.sum(axis=0) / (deviation.sum(axis=0) + _EPSILON)
    share = raise_shares(share, total_claim + scale * deviation)
    if preferred_share is not None:
        share = raise_shares(share, preferred_share)
    share = raise_shares(share, provisioned_share)
    if previous_share is None:
        return share
    min_share = np.maximum(needed_share, settings.kept_fraction * share)
    is_kept = (previous_share >= min_share).all(axis=0)
    is_kept &= (share < provisioned_share - _ROUNDING_ERROR).any(axis=0)
    return np.where(is_kept, previous_share, share)


def compute_held_fraction(rate_gbps: FloatArray, frozen_gbps: FloatArray, previous: float) -> float:
    """Return the part of its shares at its freeze that a slice needs, on whatever paths.

    Allowances scale with the shares, so that is the factor by which nearly all pairs have fallen.
    It falls only by two steps or more, so that noise moves no shares.
    """
    settings = DEFAULT_SHARE_RULE
    needed_gbps = (1 + settings.reading_error) * rate_gbps
    for fraction in np.arange(_HELD_STEP, 1.0, _HELD_STEP).tolist():
        lost_gbps = np.maximum(needed_gbps - fraction * frozen_gbps, 0.0).sum()
        if lost_gbps <= settings.tolerated_loss * rate_gbps.sum():
            return previous if 0 < previous - fraction < 1.5 * _HELD_STEP else float(fraction)
    return 1.0
