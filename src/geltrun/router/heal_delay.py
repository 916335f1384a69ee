"""Keeps a healed bundle down until the routers behind it have heard of a loan revocation. No I/O.

An owner releases a revocation without the routers that are cut off (see ``shares.revocation``).
Those that have not detected the cut still send on their loans, and would do so across the heal.
"""

import math
from collections.abc import Mapping

import numpy as np

from geltrun.model.link_state import LinkStateDatabase
from geltrun.model.messages import LoanRevocation
from geltrun.router.shares.timing import FLOODING_BOUND_S


class HealDelay:
    def __init__(self, site: int, database: LinkStateDatabase) -> None:
        self._site = site
        self._database = database
        self._end_times_s: dict[int, float] = {}  # by link

    @property
    def delayed_links(self) -> frozenset[int]:
        return frozenset(self._end_times_s)

    def get_next_deadline(self) -> float:
        return min(self._end_times_s.values(), default=math.inf)

    def advance(self, healed_links: list[int], now_s: float) -> None:
        max_end_s = now_s + FLOODING_BOUND_S
        # The minimum bounds the delay after a backward step of the clock.
        self._end_times_s = {
            link: min(end_s, max_end_s)
            for link, end_s in self._end_times_s.items()
            if end_s > now_s
        } | dict.fromkeys(healed_links, max_end_s)
        entries = self._database.revocations
        if self._end_times_s and not (entries and self._has_uninformed_site(entries, now_s)):
            self._end_times_s = {}

    def _has_uninformed_site(self, entries: Mapping[int, LoanRevocation], now_s: float) -> bool:
        def get_progress(site: int) -> tuple[tuple[int, ...], float]:
            entry = entries.get(site, LoanRevocation(site))
            return entry.mode_version, max(entry.until_s, now_s)

        topology, latest = self._database.topology, max(map(get_progress, entries))
        down_links = self._database.link_state.down_links - self.delayed_links
        is_live = topology.find_connecting_arcs(down_links)
        sites = np.flatnonzero(topology.find_reachable_sites([self._site], is_live)).tolist()
        return any(get_progress(site) < latest for site in sites if site != self._site)
