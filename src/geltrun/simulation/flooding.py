"""Link failures, their detection, and the flooding of advertisements over live adjacencies.

An adjacency is a reliable, ordered stream between two running routers that share a live link. It
loses the messages in flight when it breaks, and begins with an exchange of whole databases.
"""

from collections.abc import Sequence
from functools import partial
from typing import Protocol

from geltrun.model.link_state import LinkStateDatabase
from geltrun.model.messages import LinkAdvertisement
from geltrun.model.topology import Topology
from geltrun.simulation.scheduler import Scheduler

DETECTION_DELAY_S = 0.03  # three missed BFD packets at 10 ms
HOP_PROCESSING_S = 0.001


class LinkStateSpeaker(Protocol):
    """A running router. It passes what it floods to ``LinkLayer.flood_advertisements``."""

    def set_down_links(self, own_down_links: list[int]) -> None: ...

    def receive_advertisements(self, advertisements: Sequence[LinkAdvertisement]) -> None: ...

    def get_advertisements(self) -> Sequence[LinkAdvertisement]: ...


class LinkLayer:
    def __init__(self, topology: Topology, scheduler: Scheduler) -> None:
        self._scheduler = scheduler
        self._link_ends = list(
            zip(topology.link_source.tolist(), topology.link_target.tolist(), strict=True)
        )
        # By site, then by neighbour.
        self._links: list[dict[int, list[int]]] = [{} for _ in range(topology.site_count)]
        for link, (source, target) in enumerate(self._link_ends):
            if source != target:
                self._links[source].setdefault(target, []).append(link)
                self._links[target].setdefault(source, []).append(link)
        self._arc_ends = list(
            zip(topology.arc_tail.tolist(), topology.arc_head.tolist(), strict=True)
        )
        delay_s = topology.arc_latency_ms / 1000 + HOP_PROCESSING_S
        self._delay_s = dict(zip(self._arc_ends, delay_s.tolist(), strict=True))
        self._speakers: dict[int, LinkStateSpeaker] = {}
        self._adjacencies: dict[tuple[int, int], object] = {}  # a token that is new per connection
        self.failed_links: set[int] = set()

    def attach_speakers(self, speakers: dict[int, LinkStateSpeaker]) -> None:
        """Start routers, by site. A starting router reads its interfaces without delay."""
        self._speakers |= speakers
        for site in speakers:
            self._report_down_links(site)
        for site in speakers:
            self._update_neighbours(site)

    def detach_speaker(self, site: int) -> None:
        del self._speakers[site]
        self._update_neighbours(site)

    def set_link_failure(self, link: int, is_failed: bool) -> None:
        (self.failed_links.add if is_failed else self.failed_links.discard)(link)
        source, target = self._link_ends[link]
        if source != target:
            self._update_adjacency(source, target)

    def find_adjacent_arcs(self) -> list[bool]:
        """Return for each arc whether it has a live link between two running routers."""
        return [arc in self._adjacencies for arc in self._arc_ends]

    def flood_advertisements(self, site: int, advertisements: Sequence[LinkAdvertisement]) -> None:
        if advertisements:
            for neighbour in self._links[site]:
                self._send_advertisements(site, neighbour, advertisements)

    def _update_neighbours(self, site: int) -> None:
        for neighbour in self._links[site]:
            self._update_adjacency(site, neighbour)

    def _update_adjacency(self, site: int, neighbour: int) -> None:
        is_up = len(self._list_down_links(site, neighbour)) < len(self._links[site][neighbour])
        for sender, receiver in (site, neighbour), (neighbour, site):
            self._scheduler.call_later(DETECTION_DELAY_S, partial(self._report_down_links, sender))
            if not is_up:
                self._adjacencies.pop((sender, receiver), None)
            elif (sender, receiver) not in self._adjacencies:
                self._adjacencies[sender, receiver] = object()
                database = self._speakers[sender].get_advertisements()
                self._send_advertisements(sender, receiver, database)

    def _list_down_links(self, site: int, neighbour: int) -> list[int]:
        links = self._links[site][neighbour]
        if site in self._speakers and neighbour in self._speakers:
            return [link for link in links if link in self.failed_links]
        return links

    def _report_down_links(self, site: int) -> None:
        if site in self._speakers:
            self._speakers[site].set_down_links(
                [link for other in self._links[site] for link in self._list_down_links(site, other)]
            )

    def _send_advertisements(
        self, sender: int, receiver: int, advertisements: Sequence[LinkAdvertisement]
    ) -> None:
        def deliver_advertisements() -> None:
            if self._adjacencies.get((sender, receiver)) is adjacency:
                self._speakers[receiver].receive_advertisements(advertisements)

        if adjacency := self._adjacencies.get((sender, receiver)):
            self._scheduler.call_later(self._delay_s[sender, receiver], deliver_advertisements)


class TransitSpeaker:
    """A router of a slice that another world simulates. Here it only floods link state."""

    def __init__(self, topology: Topology, link_layer: LinkLayer, site: int) -> None:
        self._database = LinkStateDatabase(topology)
        self._link_layer = link_layer
        self._own = LinkAdvertisement(site, 0, ())

    def set_down_links(self, own_down_links: list[int]) -> None:
        down_links = tuple(sorted(own_down_links))
        if down_links != self._own.down_links:
            self._own = LinkAdvertisement(self._own.origin, self._own.sequence + 1, down_links)
            self.receive_advertisements([self._own])

    def receive_advertisements(self, advertisements: Sequence[LinkAdvertisement]) -> None:
        merged = self._database.merge_advertisements(advertisements)
        self._link_layer.flood_advertisements(self._own.origin, merged)

    def get_advertisements(self) -> Sequence[LinkAdvertisement]:
        return list(self._database.advertisements.values())
