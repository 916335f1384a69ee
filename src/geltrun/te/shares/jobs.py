"""What a relay asks of its solver, and the result. Routers import it, so it loads no solver."""

from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray
from geltrun.model.classes import TrafficClass
from geltrun.model.deployment import Network
from geltrun.model.path_constraints import PathConstraints


class BidderConfig(NamedTuple):
    bidder_id: float  # a solver discards its state when this changes
    network: Network
    slice_index: int
    provisioned_share: FloatArray  # [slice, arc]


class NetworkTraffic(NamedTuple):
    """What a relay knows. A slice that is not pooled keeps its provisioned shares."""

    rate_gbps: FloatArray  # [class, router, site]; 0 for a slice that is not pooled
    capacity_gbps: FloatArray  # [arc]
    constraints: PathConstraints
    is_pooled: BoolArray  # [slice]
    # [slice, arc], which the owners hold for a frozen slice, or for one that lacks readings.
    held_share: FloatArray | None = None

    def scale_capacity(self, ceiling: FloatArray) -> "NetworkTraffic":
        return self._replace(capacity_gbps=ceiling * self.capacity_gbps)


class BidJob(NamedTuple):
    """Each job has all inputs, so a newer one replaces it."""

    config: BidderConfig
    time_s: float
    traffic: NetworkTraffic
    granted_share: FloatArray  # [arc], this slice's shares in force
    is_requested: bool  # another slice has published a bid, which needs this one's to fit
    keeps_solution: bool = False  # that bid is for new links, so noise in the rates needs no solve


class BidResult(NamedTuple):
    bidder_id: float
    bid: FloatArray | None  # [row, arc]: the claims by class, then the retained share; None if same
    is_request: bool = False  # the other slices must publish their bids too
    cpu_s: float = 0.0  # of the solver's process


def select_class_rows(rate_gbps: FloatArray, network: Network) -> FloatArray:
    """Return ``rate_gbps[class, ...]`` with the classes of ``network``. One row is default."""
    if not network.has_classes:
        total_gbps: FloatArray = rate_gbps.sum(axis=0, keepdims=True)
        return total_gbps
    if len(rate_gbps) > 1:
        return rate_gbps
    return np.array([rate_gbps[0] * (row is TrafficClass.DEFAULT) for row in TrafficClass])
