"""Keeps a bundle down while a router behind it may send on it without knowing of a cut. No I/O.

A cut (see ``cuts``) precedes the traffic of every router that counts the bundle as down, because
flooding preserves order. Two kinds of router may not:

- This end has learnt of the failure only at the heal. So a failure that partitions the network
  lasts for at least a flooding bound from then.
- The router is behind a second failure, which neither end detects for up to a hold time. So within
  that time, the routers behind this one must first have echoed each early cut that excludes them.
"""

import math

import numpy as np

from geltrun.model.arrays import BoolArray
from geltrun.model.link_state import LinkStateDatabase
from geltrun.model.shares import Cut, ShareMode
from geltrun.router.shares.flooded import FloodedValues, RecordKind
from geltrun.router.shares.timing import DETECTION_BOUND_S, FLOODING_BOUND_S


class HoldDown:
    def __init__(self, router: int, database: LinkStateDatabase, first_mode: ShareMode) -> None:
        self._router, self._database, self._first_mode = router, database, first_mode
        self._flooded = FloodedValues(router)
        self._early_cuts: list[Cut] = []
        self._echoes: dict[int, list[float]] = {}  # by router
        self._inputs: tuple[object, ...] = ()  # of the last ``advance``
        self._down_at_s: dict[int, float] = {}  # by own link, since when either end reports that
        self._partitioned_links: set[int] = set()  # of those
        self.end_times_s: dict[int, float] = {}  # by link that is held down

    def get_next_deadline(self) -> float:
        return min(self.end_times_s.values(), default=math.inf)

    def advance(self, now_s: float) -> None:
        database, topology = self._database, self._database.topology
        down_links = database.link_state.down_links
        has_loans = (database.intent.share_mode or self._first_mode) is ShareMode.DYNAMIC
        inputs = has_loans, down_links, database.share_records
        if inputs == self._inputs and now_s < self.get_next_deadline():
            return
        self._inputs, self.end_times_s = inputs, {}
        links = down_links.intersection(topology.find_router_links(self._router))
        # The minimum bounds the delay after a backward step of the clock.
        self._down_at_s = {link: min(self._down_at_s.get(link, now_s), now_s) for link in links}
        self._partitioned_links &= links
        self._flooded.set_records(database.share_records)
        self._early_cuts += (cut for _, cut in self._flooded.take_values(RecordKind.CUTS, Cut))
        self._early_cuts = [cut for cut in self._early_cuts if cut.early_until_s > now_s]
        max_hold_s = DETECTION_BOUND_S if self._early_cuts else FLOODING_BOUND_S
        if not has_loans or all(at_s + max_hold_s <= now_s for at_s in self._down_at_s.values()):
            return
        is_live = topology.find_connecting_arcs(down_links)
        is_reachable = topology.find_reachable_routers([self._router], is_live)
        # A router that is alone has none behind it, and writes no cut.
        if min(np.count_nonzero(is_reachable), np.count_nonzero(~is_reachable)) > 1:
            ends = topology.link_source, topology.link_target
            self._partitioned_links |= {
                link for link in links if not all(is_reachable[end[link]] for end in ends)
            }
        echo_end_s = self._find_echo_timeout(is_reachable, now_s)
        for link, down_at_s in self._down_at_s.items():
            end_s = min(echo_end_s, down_at_s + DETECTION_BOUND_S)
            if link in self._partitioned_links:
                end_s = max(end_s, down_at_s + FLOODING_BOUND_S)
            if end_s > now_s:
                self.end_times_s[link] = end_s

    def _find_echo_timeout(self, is_reachable: BoolArray, now_s: float) -> float:
        """Return until when a missing echo is awaited."""
        self._echoes.update(self._flooded.take_values(RecordKind.ECHO, list[float]))
        timeout_s = now_s
        for cut in self._early_cuts:
            is_inside = cut.find_inside(len(is_reachable))
            routers = set(np.flatnonzero(is_reachable > is_inside).tolist()) - {self._router}
            is_echoed = all(cut.early_until_s in self._echoes.get(router, ()) for router in routers)
            if not (is_inside[self._router] or is_echoed):
                timeout_s = max(timeout_s, cut.early_until_s)
        return timeout_s
