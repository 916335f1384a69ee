"""Batches received advertisements during a flooding storm. No I/O.

Each merge costs a local repair, a log record, a status push and a message to every neighbour, and
a partition originates hundreds of advertisements. See journal/failure-detection.md.

The delay adds up at every hop, so advertisements that must flood within a second are exempt: the
failure of part of a bundle, and an operator's command.
"""

import math
from collections.abc import Iterable

import numpy as np

from geltrun.model.intent import IntentRecord
from geltrun.model.link_state import LinkStateDatabase
from geltrun.model.messages import Advertisement, LinkAdvertisement
from geltrun.model.topology import Topology

# A token bucket: this many merges are immediate, and then there is one per interval.
MERGE_BURST_COUNT = 6
MERGE_INTERVAL_S = 0.05
OVERLOADED_MERGE_INTERVAL_S = 0.2


class AdvertisementThrottle:
    def __init__(self, database: LinkStateDatabase) -> None:
        self._database = database
        self._pending: dict[Advertisement, None] = {}  # in order of arrival
        self._next_token_at_s = -math.inf
        self._is_urgent = False

    def add_advertisements(self, received: Iterable[Advertisement]) -> None:
        for each in filter(self._database.is_newer, received):
            if each not in self._pending:
                self._pending[each] = None
                self._is_urgent |= self._has_deadline(each)

    def get_next_deadline(self) -> float:
        if self._is_urgent:
            return -math.inf
        return self._next_token_at_s if self._pending else math.inf

    def take_batch(self, now_s: float, is_overloaded: bool = False) -> list[Advertisement]:
        """Return the advertisements to merge now, if any."""
        interval_s = OVERLOADED_MERGE_INTERVAL_S if is_overloaded else MERGE_INTERVAL_S
        # The minimum bounds the token deficit from urgent merges or from a backward clock step.
        self._next_token_at_s = min(self._next_token_at_s, now_s + interval_s)
        if now_s < self.get_next_deadline():
            return []
        full_bucket_s = now_s - (MERGE_BURST_COUNT - 1) * interval_s
        self._next_token_at_s = max(self._next_token_at_s, full_bucket_s) + interval_s
        batch, self._pending, self._is_urgent = list(self._pending), {}, False
        return batch

    def _has_deadline(self, advertisement: Advertisement) -> bool:
        if not isinstance(advertisement, LinkAdvertisement):
            return isinstance(advertisement, IntentRecord)
        failed_links = find_partial_failures(self._database.topology, advertisement.down_links)
        return not failed_links <= self._database.link_state.down_links


def find_partial_failures(topology: Topology, down_links: Iterable[int]) -> set[int]:
    """Return the ``down_links`` whose bundle has other members, which their load can overload."""
    links = np.array([link for link in set(down_links) if 0 <= link < topology.link_count], int)
    bundle = topology.link_bundle[links]
    is_partial = np.bincount(bundle)[bundle] < np.bincount(topology.link_bundle)[bundle]
    return set(links[is_partial].tolist())
