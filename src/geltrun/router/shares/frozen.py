"""The shares that frozen slices had at their freeze, as the owners have flooded them. No I/O."""

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.link_state import LinkStateDatabase
from geltrun.model.shares import decode_granted_share
from geltrun.router.shares.view import ShareConfig

SLICE_MASK = 0xFF  # of a freeze ID; its other bits are a checksum of the freeze's record


def read_frozen_shares(database: LinkStateDatabase, config: ShareConfig) -> FloatArray | None:
    """Return ``share[slice, arc]``, which is 0 for other slices, or None if no slice is frozen.

    An owner without an entry holds the provisioned shares.
    """
    slices = database.intent.frozen_slices.intersection(range(config.network.slice_count))
    if not slices:
        return None
    share = np.zeros_like(config.min_share)
    share[list(slices)] = config.min_share[list(slices)]
    for origin, entry in database.frozen_shares.items():
        arcs = np.flatnonzero(config.network.topology.arc_tail == origin)
        for freeze_id, units in zip(entry.freeze_ids, entry.share_units, strict=True):
            if (index := freeze_id & SLICE_MASK) in slices:
                share[index, arcs] = decode_granted_share(units, len(arcs))
    return share
