"""The shares at which the routers' protocol settles for constant traffic, for offline use."""

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.deployment import Network
from geltrun.model.topology import compute_utilization
from geltrun.model.traffic import Demands
from geltrun.te.shares.claims import ClaimModel
from geltrun.te.shares.division import divide_arcs
from geltrun.te.shares.prices import Prices
from geltrun.te.shares.settings import DEFAULT_SHARE_RULE, FLOOR_FRACTION, ShareRuleSettings


class SharePredictor:
    """Each call starts from ``prices``, which the last one left, as the routers do."""

    def __init__(
        self,
        network: Network,
        provisioned_share: FloatArray,
        settings: ShareRuleSettings = DEFAULT_SHARE_RULE,
    ) -> None:
        self._topology = network.topology
        self._provisioned_share = provisioned_share
        self._settings = settings
        self._models = [
            (sites, ClaimModel(network.topology, sites, settings))
            for sites in map(network.find_slice_sites, range(network.slice_count))
        ]
        self.prices = Prices(network.topology.arc_count, settings)

    def compute_shares(
        self,
        demands: Demands,
        capacity_gbps: FloatArray,
        drained_sites: frozenset[int] = frozenset(),
        round_count: int = 100,
    ) -> FloatArray:
        """Return ``share[slice, arc]``. After one failure, 24 rounds are enough."""
        site_count = self._topology.site_count
        rate_gbps = demands.to_dense(site_count).reshape(site_count, -1, site_count).swapaxes(0, 1)
        for _, model in self._models:
            model.set_capacity(capacity_gbps, drained_sites)
        for _ in range(round_count):
            claims = [
                model.compute_claims(rate_gbps[:, sites], self.prices.price)
                for sites, model in self._models
            ]
            claim_gbps = np.stack(claims, axis=1)
            self.prices.update(claim_gbps.sum(axis=0), capacity_gbps)
        claim, share = compute_utilization(claim_gbps, capacity_gbps), self._provisioned_share
        return divide_arcs(claim, FLOOR_FRACTION * share, share, self._settings)
