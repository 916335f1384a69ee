"""Brings the bundles of a large cut up together. No I/O. See journal/heal-barrier.md.

Each change of link state costs every router a refit, and every slice a plan. On scarce CPUs that
work delays the synchronizations of the cut's other bundles, each of which then causes it again.

So the ends in the largest component advertise their bundles first, which changes nothing. The other
ends follow once nearly all of those have. No safety argument depends on this.
"""

import math
from collections.abc import Collection

import numpy as np

from geltrun.model.arrays import BoolArray, IntArray
from geltrun.model.link_state import LinkStateDatabase

MIN_BUNDLE_COUNT = 16  # The few changes of a smaller cut cost less than the further flood.
MAX_PENDING_FRACTION = 0.1  # of the bundles; they may be slow, or stay down


class HealBarrier:
    def __init__(self, router: int, database: LinkStateDatabase) -> None:
        self._router, self._database = router, database
        self.held_neighbours: set[int] = set()
        self._pending_count = math.inf  # the least since the wait began
        self._began_at_s = self._progressed_at_s = math.inf

    def compute_release_time(
        self, neighbours: Collection[int], timeout_s: float, max_wait_s: float, now_s: float
    ) -> float:
        """Take those whose bundles nothing else holds. Return the end for ``held_neighbours``.

        The wait also ends after ``timeout_s`` without another bundle, since the rest may stay down.
        """
        is_crossing = self._find_crossing_arcs() if neighbours else None
        database, self.held_neighbours = self._database, set()
        if is_crossing is not None:
            far_ends = database.topology.arc_tail[is_crossing].tolist()
            self.held_neighbours = set(neighbours).intersection(far_ends)
        if is_crossing is None or not self.held_neighbours:
            self._pending_count = self._began_at_s = self._progressed_at_s = math.inf
            return -math.inf
        own_routers = np.flatnonzero(database.find_reachable_routers(self._router)).tolist()
        is_up = database.topology.find_connecting_arcs(
            database.get_links_reported_down(own_routers)
        )
        pending_count = int(np.count_nonzero(is_crossing > is_up))
        if pending_count <= MAX_PENDING_FRACTION * np.count_nonzero(is_crossing):
            return -math.inf
        if pending_count < self._pending_count:
            self._pending_count, self._progressed_at_s = pending_count, now_s
        # The minimums also bound the wait after a backward step of the clock.
        self._began_at_s = min(self._began_at_s, now_s)
        self._progressed_at_s = min(self._progressed_at_s, now_s)
        return min(self._progressed_at_s + timeout_s, self._began_at_s + max_wait_s)

    def count_detached_routers(self) -> int:
        """Return how many routers are outside the largest component; 0 if this one is inside."""
        sizes = np.bincount(component := self._find_components())
        return 0 if component[self._router] == sizes.argmax() else int(sizes.sum() - sizes.max())

    def _find_components(self) -> IntArray:
        topology, down_links = self._database.topology, self._database.link_state.down_links
        return topology.find_components(topology.find_connecting_arcs(down_links))

    def _find_crossing_arcs(self) -> BoolArray | None:
        """Return the arcs from the largest component to this router's, if they are a large cut."""
        topology, component = self._database.topology, self._find_components()
        own, largest = component[self._router], np.bincount(component).argmax()
        if own == largest:
            return None
        is_crossing: BoolArray = topology.find_connecting_arcs(frozenset())
        is_crossing &= component.take(topology.arc_tail) == largest
        is_crossing &= component.take(topology.arc_head) == own
        return is_crossing if np.count_nonzero(is_crossing) >= MIN_BUNDLE_COUNT else None
