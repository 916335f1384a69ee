"""Whether new bids are worth a transfer, which makes every headend refit and controllers replan."""

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.te.shares.division import divide_arcs
from geltrun.te.shares.settings import DEFAULT_SHARE_RULE

# The fraction of some class's claims that must not fit the present shares.
TRAFFIC_DEADBAND = 0.008
REPAIR_DEADBAND = 0.002
MIN_UNMET_ARC_CLAIM = 0.04  # or this fraction of one arc, if that is also half of the slice's share


def exceeds_deadband(
    published_bid: FloatArray,
    bid: FloatArray,
    provisioned_share: FloatArray,
    capacity_gbps: FloatArray,
    deadband: float,
) -> bool:
    """The bids are ``[row, slice, arc]``. Where there is room, a claim needs a margin to fit."""
    present, proposed = (
        divide_arcs(b[:-1], b[-1], provisioned_share) for b in (published_bid, bid)
    )
    cumulative_claim = bid[:-1].cumsum(axis=0)
    needed = (1 + DEFAULT_SHARE_RULE.reading_error) * cumulative_claim
    np.maximum(needed[-1], bid[-1], out=needed[-1])
    unmet = np.maximum(np.minimum(needed, proposed) - present, 0.0)
    excess_gbps = (unmet - deadband * cumulative_claim).sum(axis=1) @ capacity_gbps
    return bool(
        (excess_gbps > 0).any() or (unmet > np.maximum(MIN_UNMET_ARC_CLAIM, present / 2)).any()
    )
