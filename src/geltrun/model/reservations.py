"""The rule by which a controller reserves allowances, and the owner of an arc reserves shares.

The holder of a grant passes through three phases, unless a later grant reaches it::

    granted share --loan_end_s--> the smaller of the two --lease_end_s--> default share

A router's default share is its safe allowance, and a slice's is its provisioned share. The grantor
does not know which grants have arrived. It therefore *reserves* the maximum over the grant that
the holder has acknowledged and all later ones, and grants others only what is unreserved.
"""

import math
from dataclasses import dataclass

import numpy as np

from geltrun.model.arrays import FloatArray


@dataclass(frozen=True, eq=False)
class Grant:
    share: FloatArray
    loan_end_s: float
    issued_at_s: float = -math.inf
    revised_at_s: float = -math.inf  # it also stands for the smaller grants since this time


class Reservation:
    """Shares are ``[arc]`` for one holder, or ``[holder, arc]`` for holders of the same grants."""

    def __init__(self, grant: Grant, lease_end_s: float = -math.inf) -> None:
        self.grants = [grant]  # oldest first
        # Each [holder]: the issue time of the acknowledged grant, and the earliest end of a lease.
        self.acknowledged_s = np.full(grant.share.shape[:-1], -math.inf)
        self.lease_end_s = np.full(grant.share.shape[:-1], lease_end_s)

    @property
    def grant(self) -> Grant:
        return self.grants[-1]

    def compute_max_share(
        self, default_share: FloatArray, start_s: float, end_s: float
    ) -> FloatArray:
        """Return the most that the holders may use from ``start_s`` to ``end_s``."""
        reserved: FloatArray = default_share * (self.lease_end_s <= end_s)[..., None]
        for grant in self.grants:
            share = grant.share
            if grant.loan_end_s <= start_s:
                share = np.minimum(share, default_share)
            is_held = grant is self.grant or (self.acknowledged_s <= grant.issued_at_s)[..., None]
            np.maximum(reserved, share, out=reserved, where=is_held)
        return reserved
