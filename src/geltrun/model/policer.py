"""The slice policer of an outgoing arc."""

import numpy as np

from geltrun.model.arrays import FloatArray

# A healthy slice's flows can sum to its budget plus rounding error, which must not be policed.
POLICER_TOLERANCE = 1e-9


def police_load(
    slice_load_gbps: FloatArray, share: FloatArray, capacity_gbps: FloatArray
) -> FloatArray:
    """Return the load that passes the slice policer, which holds each slice to its share.

    ``slice_load_gbps``, ``share`` and the result are ``[slice, arc]``, or one slice's ``[arc]``;
    ``capacity_gbps[arc]`` is the live capacity.
    """
    budget_gbps = share * capacity_gbps
    is_conforming = slice_load_gbps <= budget_gbps * (1 + POLICER_TOLERANCE)
    return np.where(is_conforming, slice_load_gbps, budget_gbps)
