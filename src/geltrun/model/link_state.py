"""The link-state database that routers flood and controllers read.

It keeps the greatest advertisement of each key under a total order, so merging is commutative
and idempotent: databases that have synchronized are equal, whatever the order, loss or
duplication of messages. An origin that has never had anything to report has no entry.
"""

import math
from collections.abc import Hashable, Iterable
from dataclasses import astuple, dataclass

from geltrun.model.intent import Intent, IntentRecord
from geltrun.model.messages import Advertisement, Generation, LinkAdvertisement, LoanRevocation
from geltrun.model.topology import Topology

MAX_SEQUENCE = 2**62


@dataclass(frozen=True)
class LinkState:
    down_links: frozenset[int] = frozenset()
    drained_links: frozenset[int] = frozenset()
    drained_sites: frozenset[int] = frozenset()


class LinkStateDatabase:
    def __init__(self, topology: Topology) -> None:
        self.topology = topology
        self.advertisements: dict[Hashable, Advertisement] = {}  # by key
        self.link_state = LinkState()
        self.intent_records: tuple[IntentRecord, ...] = ()  # those of the advertisements, by key
        self.intent = Intent()
        self.generations: dict[int, Generation] = {}  # by slice

    def set_topology(self, topology: Topology) -> None:
        self.topology = topology
        self.link_state = self._compute_link_state()

    def merge_advertisements(self, advertisements: Iterable[Advertisement]) -> list[Advertisement]:
        """Return the advertisements that were new. Invalid ones are ignored."""
        merged = []
        for advertisement in advertisements:
            if self._is_newer(advertisement):
                self.advertisements[advertisement.key] = advertisement
                merged.append(advertisement)
                if isinstance(advertisement, Generation):
                    self.generations[advertisement.slice_index] = advertisement
        if any(isinstance(each, IntentRecord) for each in merged):
            entries = self.advertisements.values()
            self.intent_records = tuple(sorted(e for e in entries if isinstance(e, IntentRecord)))
            self.intent = Intent.from_records(self.intent_records)
        if merged:
            self.link_state = self._compute_link_state()
        return merged

    @property
    def revoked_until_s(self) -> float:
        entry = self.advertisements.get(LoanRevocation.key)
        return entry.until_s if isinstance(entry, LoanRevocation) else -math.inf

    def get_link_advertisement(self, origin: int) -> LinkAdvertisement:
        entry = self.advertisements.get(origin)
        return entry if isinstance(entry, LinkAdvertisement) else LinkAdvertisement(origin, 0, ())

    def _is_newer(self, advertisement: Advertisement) -> bool:
        current = self.advertisements.get(advertisement.key)
        if advertisement == current:
            return False
        if isinstance(advertisement, IntentRecord):
            is_valid = advertisement.is_valid
        elif isinstance(advertisement, LoanRevocation):
            is_valid = math.isfinite(advertisement.until_s)
        elif isinstance(advertisement, Generation):
            is_valid = (
                0 <= advertisement.slice_index < self.topology.site_count
                and advertisement.generation_id > 0
                and math.isfinite(advertisement.until_s)
            )
        else:
            is_valid = (
                0 <= advertisement.origin < self.topology.site_count
                and 0 <= advertisement.sequence <= MAX_SEQUENCE
            )
        return is_valid and (current is None or astuple(advertisement) > astuple(current))

    def _compute_link_state(self) -> LinkState:
        topology = self.topology
        down_links: set[int] = set()
        drained_links = {link for link in self.intent.drained_links if link < topology.link_count}
        drained_sites = {site for site in self.intent.drained_sites if site < topology.site_count}
        for entry in self.advertisements.values():
            if isinstance(entry, LinkAdvertisement):
                down_links.update(select_own_links(topology, entry.origin, entry.down_links))
        return LinkState(frozenset(down_links), frozenset(drained_links), frozenset(drained_sites))


def select_own_links(topology: Topology, site: int, links: Iterable[int]) -> list[int]:
    """Drop links that do not end at ``site``, or that only a later deployment has."""
    return [
        link
        for link in links
        if 0 <= link < topology.link_count
        and site in (topology.link_source[link], topology.link_target[link])
    ]
