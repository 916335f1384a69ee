"""Batches received advertisements during a flooding storm. No I/O.

Each merge costs a local repair, a log record, a status push and a message to every neighbour, and
a partition originates hundreds of advertisements. See journal/failure-detection.md.
"""

import math
from collections import Counter
from collections.abc import Collection, Iterable

import numpy as np

from geltrun.model.messages import LinkAdvertisement
from geltrun.model.topology import Topology

# A token bucket: this many merges are immediate, and then there is one per interval.
MERGE_BURST_COUNT = 6
MERGE_INTERVAL_S = 0.2


class AdvertisementThrottle:
    def __init__(self, topology: Topology) -> None:
        self._link_bundle = topology.link_bundle
        self._member_count = np.bincount(topology.link_bundle)  # [bundle]
        self._pending: set[LinkAdvertisement] = set()
        self._next_token_at_s = -math.inf
        self._is_urgent = False

    def add_advertisements(
        self, received: Iterable[LinkAdvertisement], database: Collection[LinkAdvertisement]
    ) -> None:
        if unknown := set(received).difference(self._pending, database):
            self._pending |= unknown
            down_links = collect_down_links(database)
            self._is_urgent |= any(self._can_overload(each, down_links) for each in unknown)

    def get_next_deadline(self) -> float:
        return self._next_token_at_s if self._pending else math.inf

    def take_batch(self, now_s: float) -> set[LinkAdvertisement]:
        """Return the advertisements to merge now, if any."""
        # The minimum bounds the debt of urgent merges, and the effect of a backward clock step.
        self._next_token_at_s = min(self._next_token_at_s, now_s + MERGE_INTERVAL_S)
        if now_s < self.get_next_deadline() and not self._is_urgent:
            return set()
        full_bucket_s = now_s - (MERGE_BURST_COUNT - 1) * MERGE_INTERVAL_S
        self._next_token_at_s = max(self._next_token_at_s, full_bucket_s) + MERGE_INTERVAL_S
        batch, self._pending, self._is_urgent = self._pending, set(), False
        return batch

    def _can_overload(self, advertisement: LinkAdvertisement, known_down_links: set[int]) -> bool:
        """Return whether a bundle has lost a member and keeps others, which now take its load."""
        links = {link for link in advertisement.down_links if 0 <= link < len(self._link_bundle)}
        down_count = Counter(self._link_bundle[link] for link in links)
        bundles = (self._link_bundle[link] for link in links - known_down_links)
        return any(down_count[bundle] < self._member_count[bundle] for bundle in bundles)


def collect_down_links(advertisements: Iterable[LinkAdvertisement]) -> set[int]:
    return {link for advertisement in advertisements for link in advertisement.down_links}
