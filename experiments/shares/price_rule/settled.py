"""The shares at which the routers' protocol settles for constant traffic, for offline use."""

import numpy as np

from experiments.shares.price_rule.bidder import SliceBidder
from experiments.shares.price_rule.division import divide_arcs
from experiments.shares.price_rule.prices import Prices
from experiments.shares.price_rule.settings import DEFAULT_SHARE_RULE, ShareRuleSettings
from geltrun.model.arrays import FloatArray
from geltrun.model.deployment import Network
from geltrun.model.topology import compute_utilization
from geltrun.model.traffic import Demands


class SharePredictor:
    """Each call starts from ``prices``, which the last one left, as the routers do."""

    def __init__(
        self,
        network: Network,
        provisioned_share: FloatArray,
        settings: ShareRuleSettings = DEFAULT_SHARE_RULE,
    ) -> None:
        self._network = network
        self._provisioned_share = provisioned_share
        self._settings = settings
        self.bidders = [
            SliceBidder(network, index, provisioned_share, settings)
            for index in range(network.slice_count)
        ]
        self.prices = Prices(network.topology.arc_count, settings)

    def compute_shares(
        self,
        demands: Demands,
        capacity_gbps: FloatArray,
        drained_sites: frozenset[int] = frozenset(),
        round_count: int = 100,
        held_share: FloatArray | None = None,
    ) -> FloatArray:
        """Return ``share[slice, arc]``. After one failure, 24 rounds are enough."""
        site_count, share = self._network.topology.site_count, self._provisioned_share
        rate_gbps = demands.to_dense(site_count).reshape(site_count, -1, site_count).swapaxes(0, 1)
        bid = self.compute_bids(rate_gbps, capacity_gbps, drained_sites, round_count)
        return divide_arcs(bid[:-1], bid[-1], share, held_share, self._settings)

    def compute_bids(self, rate_gbps, capacity_gbps, drained_sites, round_count):
        """Return ``bid[row, slice, arc]`` for ``rate_gbps[class, source, target]``."""
        share = self._provisioned_share
        for bidder in self.bidders:
            bidder.set_capacity(capacity_gbps, drained_sites)
        rates = [rate_gbps[:, self._network.router_slice == index] for index in range(len(share))]
        for _ in range(round_count):
            bids = [
                bidder.compute_bid(slice_gbps, self.prices.price)
                for bidder, slice_gbps in zip(self.bidders, rates, strict=True)
            ]
            bid_gbps = np.stack(bids, axis=1)
            self.prices.update(bid_gbps, capacity_gbps)
            for bidder in self.bidders:
                bidder.record_bids(bid_gbps, capacity_gbps)
                bidder.record_losses([each.loss for each in self.bidders])
        return compute_utilization(bid_gbps, capacity_gbps)
