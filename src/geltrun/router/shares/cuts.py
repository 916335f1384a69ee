"""The evidence on which a part of the network stops awaiting the routers that it cannot reach.

One router of the part floods a *cut*: the set of routers that it reaches. A cut is *intact* at a
router until that router reaches one outside it. Each router with a link across the cut
*confirms* it while its own ends of those links are down. A link comes up only after the databases
have crossed it, so once all have confirmed, the cut precedes any traffic from outside. A restart of
one of those routers also breaks the cut, since it no longer knows whether the cut has healed.

A router that hears of a cut which excludes it goes to the floor (see ``grants``) on the arcs of the
owners inside. A cut that includes it does so for the owners that it did not reach: it may have
copied their grants from a router outside. Each cut has its own key in the database, so a writer
that has restarted cannot replace one on which other routers still rely.
``experiments/shares/cut_model.py`` checks the rules.

Every part of a partition can do this. But the routers outside an *early* cut, which precedes the
longest time for detecting a failure, must echo it (see ``hold_down``). A part with at most half
of the routers writes one only to leave the floor, since its heal makes most routers advertise.
"""

import logging
import math
from collections.abc import Collection, Iterable, Mapping
from functools import lru_cache

import numpy as np
from msgspec.structs import replace

from geltrun.model.arrays import BoolArray, resize_with_zeros
from geltrun.model.limits import MAX_SITE_COUNT
from geltrun.model.link_state import MAX_CUT_COUNT
from geltrun.model.messages import GrantReset
from geltrun.model.shares import Cut
from geltrun.model.topology import Topology
from geltrun.router.shares.flooded import FloodedValues, RecordKind
from geltrun.router.shares.floor import OVERLOAD_FACTOR
from geltrun.router.shares.timing import DETECTION_BOUND_S
from geltrun.router.shares.view import NetworkView

# The advertisements of one fault arrive within this time, and then share one cut.
WRITE_DELAY_S = 0.25
# A return breaks the cut. The next one waits this long for further returns, which it would exclude.
RETURN_DELAY_S = 1.0
MAX_RETURN_DELAY_S = 5.0
# The first of the reachable routers writes the cut. The n-th waits this times log2(n) longer, from
# the last change of those routers. Otherwise a long event would make all of them due together.
RANK_DELAY_S = 2.0

logger = logging.getLogger(__name__)


class CutHistory:
    def __init__(self, router: int, flooded: FloodedValues, clock_margin_s: float) -> None:
        self._router, self._flooded, self._clock_margin_s = router, flooded, clock_margin_s
        self._known: dict[int, list[Cut]] = {}  # by origin, oldest first
        self._intact: list[Cut] = []
        self.cut: Cut | None = None  # the newest intact one
        self.cut_at_s = -math.inf  # since when it is that
        self.is_boundary: BoolArray = np.zeros(0, bool)  # [router], of that one
        self.confirmed_id = 0  # of the last cut that its whole boundary has confirmed
        self.known_ids: frozenset[int] = frozenset()
        self._is_reachable: BoolArray = np.zeros(0, bool)
        self._failed_at_s = self._returned_at_s = -math.inf  # when it last lost or gained a router
        self._needed_at_s = self.write_at_s = math.inf
        self._resets: Mapping[int, GrantReset] = {}
        self._inputs: object = None  # of the last ``update_cuts``
        self._rank = 0  # among the reachable routers
        self._has_majority, self._timeout_factor = True, 1

    def update_cuts(
        self, topology: Topology, view: NetworkView, resets: Mapping[int, GrantReset], now_s: float
    ) -> BoolArray:
        """Return the owners on whose arcs new cuts start the floor. Arrays are by router."""
        is_reachable, was_reachable = view.is_reachable, self._is_reachable
        router_count = len(is_reachable)
        previous, self._inputs = self._inputs, (topology, view.ranking.tobytes(), resets)
        if previous == self._inputs and not self._flooded.has_values(RecordKind.CUTS):
            return np.zeros(router_count, bool)
        if len(was_reachable) != router_count or (was_reachable > is_reachable).any():
            self._failed_at_s = now_s
        elif (was_reachable < is_reachable).any():
            self._returned_at_s = now_s
        self._is_reachable = is_reachable
        is_excluding = self._merge_cuts(resize_with_zeros(was_reachable, router_count), now_s)
        self._intact = [c for c in self._intact if c.find_inside(router_count)[is_reachable].all()]
        self._resets = resets
        while (newest := max(self._intact, default=None)) and (
            newest.reset_sum_s < self._sum_reset_times(topology, newest)
        ):
            self._intact.remove(newest)
        if newest != self.cut:
            self.cut, self.cut_at_s = newest, now_s
        self.is_boundary = _find_boundary(topology, self.cut, frozenset())
        is_awaited = self.cut.find_inside(router_count) if self.cut else True
        is_needed = len(view.ranking) > 1 and (is_awaited > is_reachable).any()
        self._needed_at_s = min(self._needed_at_s, now_s) if is_needed else math.inf
        self._rank = int(np.argmax(view.ranking == self._router))
        self._has_majority = view.has_majority
        self._schedule_write()
        return is_excluding

    def set_overloaded(self, is_overloaded: bool) -> None:
        """Link state is then late, so a missing cut or a minority is likely to be transient."""
        if (factor := OVERLOAD_FACTOR if is_overloaded else 1) != self._timeout_factor:
            self._timeout_factor = factor
            self._schedule_write()

    def write_cut(self, topology: Topology, now_s: float) -> None:
        """The time in its ID orders it after the cuts that a restart has made it forget."""
        last_ids = (cuts[-1].cut_id for cuts in self._known.values())
        number = max(int(1000 * now_s), max(last_ids, default=0) // MAX_SITE_COUNT + 1)
        # One router alone gets the cut from the neighbour to which it returns.
        is_early = np.count_nonzero(~self._is_reachable) > 1
        is_early &= now_s < self._failed_at_s + DETECTION_BOUND_S
        early_until_s = self._failed_at_s + DETECTION_BOUND_S + self._clock_margin_s
        cut_id, inside = number * MAX_SITE_COUNT + self._router, np.packbits(self._is_reachable)
        cut = Cut(cut_id, inside.tobytes(), early_until_s if is_early else -math.inf, 0.0)
        cut = replace(cut, reset_sum_s=self._sum_reset_times(topology, cut))
        logger.info("flooding a cut without %d sites", np.count_nonzero(~self._is_reachable))
        self._flooded.flood_cut(cut)
        self._needed_at_s = self.write_at_s = math.inf

    def find_isolated_routers(self) -> BoolArray:
        router_count = len(self._is_reachable)
        if self.cut and self.cut.cut_id == self.confirmed_id:
            return ~self.cut.find_inside(router_count)
        return np.zeros(router_count, bool)

    def has_cuts(self, cut_ids: Iterable[int]) -> bool:
        """Return whether it has heard of each cut, or of enough later ones to discard it."""
        return all(
            len(cuts := self._known.get(cut_id % MAX_SITE_COUNT, [])) == MAX_CUT_COUNT
            and cut_id < cuts[0].cut_id
            for cut_id in set(cut_ids) - self.known_ids
        )

    def get_confirmed_id(self, topology: Topology, own_down_links: Collection[int]) -> int:
        """Return the ID of the cut that this router confirms, or 0."""
        if self.cut and self.is_boundary[self._router]:
            link_count = topology.link_count
            links = frozenset(link for link in own_down_links if link < link_count)
            if not _find_boundary(topology, self.cut, links)[self._router]:
                return self.cut.cut_id
        return 0

    def _sum_reset_times(self, topology: Topology, cut: Cut) -> float:
        """Each restart of a router at the boundary of ``cut`` raises the result."""
        routers = np.flatnonzero(_find_boundary(topology, cut, frozenset())).tolist()
        return math.fsum(max(self._resets[e].time_s, 0.0) for e in routers if e in self._resets)

    def _merge_cuts(self, was_reachable: BoolArray, now_s: float) -> BoolArray:
        router_count = len(was_reachable)
        is_excluding, new_cuts = np.zeros(router_count, bool), []
        for origin, cut in self._flooded.take_values(RecordKind.CUTS, Cut):
            known = self._known.get(origin, [])
            if cut.cut_id % MAX_SITE_COUNT == origin and cut not in known:
                self._known[origin] = sorted([*known, cut])[-MAX_CUT_COUNT:]
                new_cuts.append(cut)
        if not new_cuts:
            return is_excluding
        for cut in new_cuts:
            is_inside = cut.find_inside(router_count)
            is_excluding |= is_inside & ~was_reachable if is_inside[self._router] else is_inside
        for cuts in self._known.values():
            if len(cuts) == MAX_CUT_COUNT and cuts[-1] in new_cuts:
                # The databases may have discarded a cut that has never reached this router.
                is_excluding |= ~was_reachable & ~cuts[0].find_inside(router_count)
                is_excluding |= cuts[0] in new_cuts
        known_cuts = {cut for cuts in self._known.values() for cut in cuts}
        excluding = [cut for cut in known_cuts if not cut.find_inside(router_count)[self._router]]
        self.known_ids = frozenset(cut.cut_id for cut in known_cuts)
        min_end_s = now_s - self._clock_margin_s
        ends_s = {cut.early_until_s for cut in excluding if cut.early_until_s > min_end_s}
        if any(cut.early_until_s in ends_s for cut in new_cuts):
            self._flooded.flood_value(RecordKind.ECHO, sorted(ends_s), now_s, is_repeated=False)
        self._intact = [cut for cut in self._intact + new_cuts if cut in known_cuts]
        self._needed_at_s = math.inf
        return is_excluding

    def _schedule_write(self) -> None:
        needed_at_s, factor = self._needed_at_s, self._timeout_factor
        settled_at_s = min(self._returned_at_s + RETURN_DELAY_S, needed_at_s + MAX_RETURN_DELAY_S)
        write_at_s = max(needed_at_s + WRITE_DELAY_S, settled_at_s)
        if not self._has_majority:
            write_at_s = max(write_at_s, self._failed_at_s + factor * DETECTION_BOUND_S)
        if self._rank:
            write_at_s = max(write_at_s, self._failed_at_s, self._returned_at_s)
        self.write_at_s = write_at_s + factor * RANK_DELAY_S * math.log2(1 + self._rank)


@lru_cache(maxsize=4)
def _find_boundary(topology: Topology, cut: Cut | None, down_links: frozenset[int]) -> BoolArray:
    """Return for each router whether it is inside ``cut``, with a link across it that is up."""
    if cut is None:
        return np.zeros(topology.router_count, bool)
    is_inside = cut.find_inside(topology.router_count)
    is_live = topology.find_connecting_arcs(down_links)
    is_crossing = is_live & (is_inside.take(topology.arc_tail) > is_inside.take(topology.arc_head))
    return np.bincount(topology.arc_tail[is_crossing], minlength=len(is_inside)) > 0
