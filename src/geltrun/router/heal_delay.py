"""Keeps a healed bundle down until the routers behind it have heard of a loan revocation. No I/O.

An owner releases a revocation without the routers that are cut off (see ``shares.revocation``).
Those that have not detected the cut still send on their loans, and would do so across the heal.
A paused router hears nothing, so its neighbours probe it (see ``probes``) before the delay ends.
"""

import math
from collections.abc import Iterable

import numpy as np

from geltrun.model.link_state import LinkStateDatabase
from geltrun.model.messages import LoanRevocation
from geltrun.router.shares.timing import FLOODING_BOUND_S

_Progress = tuple[tuple[int, ...], float]  # a revocation's mode version and end


class HealDelay:
    def __init__(self, site: int, database: LinkStateDatabase) -> None:
        self._site = site
        self._database = database
        self._end_times_s: dict[int, float] = {}  # by link
        self._entries: object = None  # of the database, at the last ``advance``
        self._latest = self._get_progress(site)

    @property
    def delayed_links(self) -> frozenset[int]:
        return frozenset(self._end_times_s)

    def get_next_deadline(self) -> float:
        return min(self._end_times_s.values(), default=math.inf)

    def advance(self, healed_links: list[int], now_s: float) -> bool:
        """Return whether there is a new revocation. It restarts the delays."""
        entries, previous = self._database.revocations, self._latest
        if entries is not self._entries:
            self._entries = entries
            self._latest = max(map(self._get_progress, entries), default=previous)
        if is_new := self._latest > previous:
            healed_links = [*healed_links, *self._end_times_s]
        max_end_s = now_s + FLOODING_BOUND_S
        # The minimum bounds the delay after a backward step of the clock.
        self._end_times_s = {
            link: min(end_s, max_end_s)
            for link, end_s in self._end_times_s.items()
            if end_s > now_s
        } | dict.fromkeys(healed_links, max_end_s)
        if self._end_times_s and not (entries and self._has_uninformed_site(now_s)):
            self._end_times_s = {}
        return is_new

    def select_uninformed_sites(self, sites: Iterable[int], now_s: float) -> list[int]:
        """Return the ``sites`` that have not advertised the latest revocation, if it still runs."""
        return [site for site in sites if self._get_progress(site, now_s) < self._latest]

    def _get_progress(self, site: int, min_until_s: float = -math.inf) -> _Progress:
        entry = self._database.revocations.get(site, LoanRevocation(site))
        return entry.mode_version, max(entry.until_s, min_until_s)

    def _has_uninformed_site(self, now_s: float) -> bool:
        topology = self._database.topology
        down_links = self._database.link_state.down_links - self.delayed_links
        is_live = topology.find_connecting_arcs(down_links)
        sites = np.flatnonzero(topology.find_reachable_sites([self._site], is_live)).tolist()
        return bool(self.select_uninformed_sites(set(sites) - {self._site}, now_s))
