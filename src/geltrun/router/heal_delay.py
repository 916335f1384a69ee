"""Keeps a healed bundle down until the routers behind it have heard of a loan revocation. No I/O.

An owner releases a revocation without the routers that are cut off (see ``shares.revocation``).
Those that have not detected the cut still send on their loans, and would do so across the heal.
A paused router hears nothing, so its neighbours probe it (see ``probes``) before the delay ends.
"""

import math
from collections.abc import Mapping

import numpy as np

from geltrun.model.link_state import LinkStateDatabase
from geltrun.model.messages import LoanRevocation
from geltrun.router.shares.timing import FLOODING_BOUND_S


class HealDelay:
    def __init__(self, router: int, database: LinkStateDatabase) -> None:
        self._router = router
        self._database = database
        self._end_times_s: dict[int, float] = {}  # by link
        self._awaited_routers: set[int] = set()  # reachable at any time during the delays
        self._entries = database.revocations  # at the last ``advance``
        self._release: tuple[tuple[int, ...], float] = (), -math.inf  # mode version and end

    @property
    def delayed_links(self) -> frozenset[int]:
        return frozenset(self._end_times_s)

    def get_next_deadline(self) -> float:
        return min(self._end_times_s.values(), default=math.inf)

    def advance(self, healed_links: list[int], now_s: float) -> bool:
        """Return whether there is a new release. It restarts the delays."""
        entries, previous = self._database.revocations, self._release
        if entries is not self._entries:
            self._entries = entries
            self._release = max((e.mode_version, e.released_until_s) for e in entries.values())
        if is_new := self._release > previous:
            healed_links = [*healed_links, *self._end_times_s]
        max_end_s = now_s + FLOODING_BOUND_S
        # The minimum bounds the delay after a backward step of the clock.
        self._end_times_s = {
            link: min(end_s, max_end_s)
            for link, end_s in self._end_times_s.items()
            if end_s > now_s
        } | dict.fromkeys(healed_links, max_end_s)
        if self._end_times_s and not (entries and self._has_uninformed_router(entries, now_s)):
            self._end_times_s = {}
        if not self._end_times_s:
            self._awaited_routers.clear()
        return is_new

    def has_missed_release(self, router: int, now_s: float) -> bool:
        """Return whether an owner has released a revocation that ``router`` has not advertised."""
        entry = self._database.revocations.get(router, LoanRevocation(router))
        return self._release[1] > now_s and (entry.mode_version, entry.until_s) < self._release

    def _has_uninformed_router(self, entries: Mapping[int, LoanRevocation], now_s: float) -> bool:
        def get_progress(router: int) -> tuple[tuple[int, ...], float]:
            entry = entries.get(router, LoanRevocation(router))
            return entry.mode_version, max(entry.until_s, now_s)

        topology, latest = self._database.topology, max(map(get_progress, entries))
        down_links = self._database.link_state.down_links - self.delayed_links
        is_live = topology.find_connecting_arcs(down_links)
        routers = np.flatnonzero(topology.find_reachable_routers([self._router], is_live)).tolist()
        self._awaited_routers.update(routers)
        return any(
            get_progress(router) < latest for router in self._awaited_routers - {self._router}
        )
