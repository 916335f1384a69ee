"""Whether new bids are worth a transfer, which makes every headend refit and controllers replan."""

from functools import partial

import numpy as np

from geltrun.model.arrays import FloatArray, list_blocks
from geltrun.te.shares.division import divide_arcs

# The fraction of some class's claims that must not fit the present shares.
TRAFFIC_DEADBAND = 0.008
REPAIR_DEADBAND = 0.002
# Or this fraction of one arc. Outside a repair, that must also be half of the slice's share.
MIN_UNMET_ARC_CLAIM = 0.04
READING_MARGIN = 1.1  # where there is room, a claim fits only with this margin for a reading's bias


def apply_deadband(
    published_bid: FloatArray | None,
    bid: FloatArray,
    provisioned_share: FloatArray,
    capacity_gbps: FloatArray,
    is_repair: bool,
) -> FloatArray:
    """Return the bid to publish. All are ``[row, slice, arc]``, as fractions of capacity.

    A repair's small corrections go halfway, since the moved capacity is idle during a transfer.
    """
    if published_bid is None or published_bid.shape != bid.shape:
        return bid
    is_exceeded = partial(_exceeds_deadband, published_bid, bid, provisioned_share, capacity_gbps)
    if not is_exceeded(is_repair=is_repair):
        return published_bid
    return (published_bid + bid) / 2 if is_repair and not is_exceeded(is_repair=False) else bid


def _exceeds_deadband(
    published_bid: FloatArray,
    bid: FloatArray,
    provisioned_share: FloatArray,
    capacity_gbps: FloatArray,
    is_repair: bool,
) -> bool:
    row_count, slice_count, arc_count = bid.shape
    excess_gbps = np.zeros(row_count - 1)
    for arcs in list_blocks(arc_count, row_count * slice_count):
        present, proposed = (
            divide_arcs(each[:-1, :, arcs], each[-1, :, arcs], provisioned_share[:, arcs])
            for each in (published_bid, bid)
        )
        cumulative_claim = bid[:-1, :, arcs].cumsum(axis=0)
        needed = READING_MARGIN * cumulative_claim
        np.maximum(needed[-1], bid[-1, :, arcs], out=needed[-1])
        unmet = np.maximum(np.minimum(needed, proposed) - present, 0.0)
        if (unmet > np.maximum(MIN_UNMET_ARC_CLAIM, 0.0 if is_repair else present / 2)).any():
            return True
        excess = (
            unmet - (REPAIR_DEADBAND if is_repair else TRAFFIC_DEADBAND) * cumulative_claim
        ).sum(axis=1)
        excess_gbps += excess @ capacity_gbps[arcs]
    return bool((excess_gbps > 0).any())
