"""When a router that is cut off is certain to reset its grants before its traffic returns.

From then on it is *isolated*, and no router awaits it. A flooded *mark*
(``GrantReset.is_isolated``) lets a router that starts or returns later skip most of the delay.
"""

import math
from collections.abc import Mapping

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray, resize_with_zeros
from geltrun.model.messages import GrantReset
from geltrun.model.topology import Topology
from geltrun.router.liveness import MAX_HOLD_TIME_S
from geltrun.router.shares.timing import FLOODING_BOUND_S
from geltrun.router.shares.view import NetworkView, find_components

# A router that reaches this fraction of its connected sites acknowledges for the others. They reach
# at most half, and so know that it may have. Two equal sides each acknowledge for the other.
MIN_PROXY_REACH = 0.5
# A single router reads of its isolation in the database of the first neighbour to return.
SINGLE_DELAY_S = 2 * FLOODING_BOUND_S
# The inner routers of a larger region must have detected it.
REGION_DELAY_S = SINGLE_DELAY_S + MAX_HOLD_TIME_S


class IsolationTimer:
    def __init__(self, now_s: float) -> None:
        self._started_at_s = now_s
        self._down_at_s: dict[int, float] = {}  # by link, when this router heard of its failure
        self._cut_at_s: FloatArray = np.zeros(0)  # [site]; inf while it is reachable
        self._joined_at_s = -math.inf  # when it returned to the majority; inf while outside
        self.is_unaware: BoolArray = np.zeros(0, bool)  # [site], it may not know of a recent cut
        self.next_deadline_s = math.inf

    def record_return(self) -> None:
        """An unreachable router has reset, so it has returned since its links failed."""
        self._down_at_s = {}

    def find_isolated_sites(
        self, topology: Topology, view: NetworkView, resets: Mapping[int, GrantReset], now_s: float
    ) -> BoolArray:
        is_reachable, site_count = view.is_reachable, topology.site_count
        is_majority = view.reachable_fraction >= MIN_PROXY_REACH
        is_marked = np.zeros(site_count, bool)
        for site in resets.keys() & np.flatnonzero(~is_reachable).tolist():
            is_marked[site] = resets[site].is_isolated
        cut_at_s = resize_with_zeros(self._cut_at_s, site_count)
        if self._joined_at_s == math.inf or not len(self._cut_at_s):
            # A mark says nothing about a cut between its site and this router's own minority.
            ends = np.array([topology.link_source, topology.link_target])
            is_old = is_marked[ends].any(axis=0) & (cut_at_s[ends] < math.inf).all(axis=0)
            self._down_at_s = dict.fromkeys(np.flatnonzero(is_old).tolist(), -math.inf)
        # The majority may hear of a minority's failures only after the heal.
        down_links = view.link_state.down_links if is_majority else ()
        self._down_at_s = {link: self._down_at_s.get(link, now_s) for link in down_links}
        self._joined_at_s = min(self._joined_at_s, now_s) if is_majority else math.inf
        self._cut_at_s = np.where(is_reachable, math.inf, cut_at_s.clip(self._started_at_s, now_s))
        is_inner = ~is_reachable[topology.arc_tail] & ~is_reachable[topology.arc_head]
        region = find_components(topology, is_inner)
        delay_s = np.where(np.bincount(region)[region] > 1, REGION_DELAY_S, SINGLE_DELAY_S)
        times_s = np.array([np.full(site_count, math.inf), self._cut_at_s + SINGLE_DELAY_S])
        isolated_at_s, aware_at_s = times_s
        if is_majority and not is_reachable.all():
            earliest_s = self._joined_at_s + SINGLE_DELAY_S
            at_s = (self._compute_cut_times(topology, region) + delay_s).clip(earliest_s)
            isolated_at_s[~is_reachable] = at_s[~is_reachable]
        self.is_unaware = (aware_at_s > now_s) & (self._cut_at_s > self._started_at_s) & ~is_marked
        self.next_deadline_s = float(times_s.min(where=times_s > now_s, initial=math.inf))
        is_isolated: BoolArray = isolated_at_s <= now_s
        return is_isolated

    def _compute_cut_times(self, topology: Topology, region: IntArray) -> FloatArray:
        """Return for each site when the last link of its ``region`` failed."""
        cut_at_s, links = np.full(topology.site_count, -math.inf), list(self._down_at_s)
        for ends in topology.link_source, topology.link_target:
            np.maximum.at(cut_at_s, region[ends[links]], list(self._down_at_s.values()))
        return cut_at_s[region]
