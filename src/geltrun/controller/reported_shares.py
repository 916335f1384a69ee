"""The slice's current share of each arc, as its routers report it."""

import math

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.deployment import ControllerConfig
from geltrun.model.link_state import LinkState
from geltrun.model.messages import REPORTER_COUNT
from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import decode_granted_share
from geltrun.te.shares.settings import MIN_SHARE_FRACTION


class ReportedShares:
    """Follows one router at a time, since the others repeat its changes with other delays."""

    def __init__(self, config: ControllerConfig, settings: ClusterSettings) -> None:
        self._topology = config.network.topology
        self._routers = config.network.find_slice_routers(config.slice_index)
        self._follow_duration_s = settings.share_reading_interval_s / 4
        self.share = self._provisioned_share = config.share  # [arc]
        self.granted_units = b""  # the last ones taken; empty with static shares
        self._followed_router, self.follow_until_s = -1, -math.inf

    def merge_report(
        self, router: int, granted_units: bytes, link_state: LinkState, now_s: float
    ) -> bool:
        """Take the shares of the arcs whose owners ``router`` reaches. Return False if ignored."""
        if granted_units == self.granted_units:
            return False
        is_live = self._topology.compute_arc_capacity(link_state.down_links) > 0
        is_reachable = self._topology.find_reachable_routers([router], is_live)
        is_repeated = router != self._followed_router and is_reachable[self._followed_router]
        if is_repeated and router < self._followed_router:  # It pushes its changes sooner.
            routers = self._routers[: self._routers.index(self._followed_router)]
            is_repeated = is_reachable[routers].sum() < REPORTER_COUNT
        if is_repeated and now_s < self.follow_until_s:
            return False
        self.granted_units, self._followed_router = granted_units, router
        self.follow_until_s = now_s + self._follow_duration_s
        share = decode_granted_share(granted_units, len(self.share))
        if 2 * np.count_nonzero(share) > len(share):
            # The fault is then with the other arcs' owners, and not with this router.
            share = np.maximum(share, MIN_SHARE_FRACTION * np.minimum(self._provisioned_share, 1.0))
        share = np.where((share > 0) & is_reachable[self._topology.arc_tail], share, self.share)
        self.share = share if granted_units else self._provisioned_share
        return True

    def compute_capacity(self, link_state: LinkState) -> FloatArray:
        """Return each arc's usable capacity, times the current share over the provisioned one."""
        unusable_links = link_state.down_links | link_state.drained_links
        ratio = self.share / np.where(self._provisioned_share > 0, self._provisioned_share, 1.0)
        return self._topology.compute_arc_capacity(unusable_links) * ratio
