"""The link-state database that routers flood and controllers read.

It keeps the greatest advertisement of each origin under a total order, so merging is commutative
and idempotent: databases that have exchanged their contents are equal, whatever the order, loss or
duplication of messages. An origin that has never had anything to report has no entry.
"""

from collections.abc import Iterable
from dataclasses import astuple, dataclass

from geltrun.model.messages import LinkAdvertisement
from geltrun.model.topology import Topology

MAX_SEQUENCE = 2**62


@dataclass(frozen=True)
class LinkState:
    down_links: frozenset[int] = frozenset()
    drained_links: frozenset[int] = frozenset()
    drained_sites: frozenset[int] = frozenset()


class LinkStateDatabase:
    def __init__(self, topology: Topology) -> None:
        self._topology = topology
        self.advertisements: dict[int, LinkAdvertisement] = {}  # by origin
        self.link_state = LinkState()

    def merge_advertisements(
        self, advertisements: Iterable[LinkAdvertisement]
    ) -> list[LinkAdvertisement]:
        """Return the advertisements that were new. Invalid ones are ignored."""
        merged = []
        for advertisement in advertisements:
            if self._is_newer(advertisement):
                self.advertisements[advertisement.origin] = advertisement
                merged.append(advertisement)
        if merged:
            self.link_state = self._compute_link_state()
        return merged

    def _is_newer(self, advertisement: LinkAdvertisement) -> bool:
        current = self.advertisements.get(advertisement.origin)
        return (
            advertisement != current
            and 0 <= advertisement.origin < self._topology.site_count
            and 0 <= advertisement.sequence <= MAX_SEQUENCE
            and (current is None or astuple(advertisement) > astuple(current))
        )

    def _compute_link_state(self) -> LinkState:
        down_links: set[int] = set()
        drained_links: set[int] = set()
        for origin, advertisement in self.advertisements.items():
            down_links.update(self._select_own_links(origin, advertisement.down_links))
            drained_links.update(self._select_own_links(origin, advertisement.drained_links))
        drained_sites = (site for site, item in self.advertisements.items() if item.is_site_drained)
        return LinkState(frozenset(down_links), frozenset(drained_links), frozenset(drained_sites))

    def _select_own_links(self, origin: int, links: Iterable[int]) -> list[int]:
        """Drop links that do not end at ``origin``, or that only a later deployment has."""
        topology = self._topology
        return [
            link
            for link in links
            if 0 <= link < topology.link_count
            and origin in (topology.link_source[link], topology.link_target[link])
        ]
