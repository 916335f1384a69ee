"""Whether the link state shows all of an event, so that a relay solves once for it. No I/O.

Both ends of a link advertise its failure and its return. A link is *disputed* while one end has it
down and a reachable other end has it up. More link state then follows: from that end, or from the
other neighbours of a router that has stopped.
"""

from dataclasses import dataclass, field

import numpy as np

from geltrun.model.link_state import LinkStateDatabase


@dataclass(frozen=True)
class LinkReports:
    """It reads ``database`` on demand, since only a relay with a pending job needs the result."""

    database: LinkStateDatabase
    router: int
    _cache: dict[int, frozenset[int]] = field(default_factory=dict, compare=False)  # by version

    def find_disputed_links(self) -> frozenset[int]:
        if (version := self.database.version) not in self._cache:
            self._cache.clear()
            self._cache[version] = self._compute_disputed_links()
        return self._cache[version]

    def _compute_disputed_links(self) -> frozenset[int]:
        database, topology = self.database, self.database.topology
        links = np.fromiter(database.link_state.down_links, np.intp)
        ends = np.array([topology.link_source[links], topology.link_target[links]])
        side, index = np.nonzero(database.find_reachable_routers(self.router)[ends])
        return frozenset(
            link
            for link, router in zip(links[index].tolist(), ends[side, index].tolist(), strict=True)
            if link not in database.get_link_advertisement(router).down_links
        )
