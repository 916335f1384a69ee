"""The link-state database that a controller merges from its routers' statuses. No I/O.

A router reports an entry before it has saved or flooded it, so every copy can be lost after a
controller has read it. No router would supersede that entry, so the controller must discard it.
For the same reason, a router that is isolated or does not answer counts only for its own links.
"""

from collections.abc import Collection, Iterable, Set
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import BoolArray
from geltrun.model.intent import COPY_COUNT, IntentRecord
from geltrun.model.link_state import LinkStateDatabase, index_by_id, select_new_entries
from geltrun.model.messages import Advertisement, LinkAdvertisement, RouterStatus
from geltrun.model.topology import Topology

# A record has flooded to every connected router this long after one of them has reported it.
MAX_FLOODING_DELAY_S = 3.0
MAX_SEEN_FACTOR = 8  # times the size of the database


class _Entries(NamedTuple):
    """The advertisements of one status. Each dictionary is by ``id``."""

    complete: dict[int, Advertisement]
    own: dict[int, Advertisement]  # the router's own link advertisement, and the intent records

    @classmethod
    def from_status(cls, status: RouterStatus, previous: "_Entries") -> "_Entries":
        complete = index_by_id(status.advertisements)
        candidates = previous.own | select_new_entries(complete, previous.complete)
        own: dict[int, Advertisement] = {
            key: entry
            for key, entry in candidates.items()
            if key in complete and (entry.key == status.site or isinstance(entry, IntentRecord))
        }
        return cls(complete, own)

    def select_by_type(self, is_intent: bool) -> "_Entries":
        return _Entries(
            *(
                {key: e for key, e in each.items() if isinstance(e, IntentRecord) == is_intent}
                for each in self
            )
        )


@dataclass
class _BootReport:
    first_received_at_s: float
    clock_s: float
    entries: _Entries


class ReportedLinkState:
    def __init__(self, topology: Topology) -> None:
        self._topology = topology
        self._reports: dict[int, dict[int, _BootReport]] = {}  # by site, then by boot nonce
        self._usable_links: dict[int, set[int]] = {}  # by site
        self._seen_entries: dict[int, Advertisement] = {}  # by ``id``; offered to the database
        self._stored_intent: list[IntentRecord] = []
        self._answering_sites: Set[int] = set()
        self._received_at_s: dict[int, float] = {}  # by site, of its last status, while that counts
        self.database = LinkStateDatabase(topology)

    def merge_stored_intent(self, records: list[IntentRecord]) -> None:
        self._stored_intent = records
        self.database.merge_advertisements(records)

    def set_answering_sites(self, sites: Set[int]) -> bool:
        """Return whether the database may have changed."""
        if has_changed := sites != self._answering_sites:
            self._answering_sites = sites
            self._rebuild_database()
        return has_changed

    def merge_status(self, status: RouterStatus, requested_at_s: float, now_s: float) -> bool:
        """Return whether the database changed. ``requested_at_s`` is -inf for a pushed status."""
        reports = self._reports.setdefault(status.site, {})
        report = _BootReport(now_s, status.clock_s, _Entries({}, {}))
        report = reports.setdefault(status.boot_nonce, report)
        entries = _Entries.from_status(status, report.entries)
        if status.clock_s >= report.clock_s:
            report.clock_s, report.entries = status.clock_s, entries
        unseen = select_new_entries(self._select_current(status.site, entries), self._seen_entries)
        if len(self._seen_entries) > MAX_SEEN_FACTOR * len(self.database.advertisements):
            self._seen_entries.clear()
        self._seen_entries |= unseen
        has_changed = bool(self.database.merge_advertisements(unseen.values()))
        earlier_nonces = [
            nonce
            for nonce, each in reports.items()
            if each is not report and each.first_received_at_s <= requested_at_s
        ]
        if earlier_nonces:
            self._discard_boots(status, earlier_nonces)
        self._received_at_s[status.site] = now_s
        has_discarded = self._discard_unconfirmed_intent(status, requested_at_s)
        return has_changed or bool(earlier_nonces) or has_discarded

    def may_reach(self, sources: Iterable[int], targets: Iterable[int], generation_id: int) -> bool:
        """Return False if each path has a bundle down at an end that knows the generation."""
        is_live = self._find_live_arcs(
            entry
            for entry in self.database.advertisements.values()
            if isinstance(entry, LinkAdvertisement) and generation_id in entry.generation_ids
        )
        return bool(self._topology.find_reachable_routers(sources, is_live)[list(targets)].any())

    def find_silent_ends(self) -> dict[int, int]:
        """Return by link the end that reports it as up, for the links that one end reports."""
        topology, entries = self._topology, self.database.advertisements.values()
        origins: dict[int, int] = {}  # by link
        for entry in entries:
            if isinstance(entry, LinkAdvertisement):
                for link in entry.down_links:
                    if origins.pop(link, None) is None:
                        origins[link] = entry.origin
        links = list(self.database.link_state.down_links.intersection(origins))
        end_sums = (topology.link_source[links] + topology.link_target[links]).tolist()
        return {link: ends - origins[link] for link, ends in zip(links, end_sums, strict=True)}

    def select_unconfirmed_links(self, links: Collection[int]) -> frozenset[int]:
        """Return those of ``find_silent_ends`` that live links lead to, at both ends.

        That end's advertisement, or those of its other neighbours if it has stopped, are under way.
        """
        if not (links and self._received_at_s):
            return frozenset()
        site = max(self._received_at_s, key=self._received_at_s.__getitem__)  # It is running.
        topology, index = self._topology, np.fromiter(links, int)
        is_reachable = self.database.find_reachable_routers(site)
        is_inner = is_reachable[topology.link_source[index]]
        return frozenset(index[is_inner & is_reachable[topology.link_target[index]]].tolist())

    def _discard_boots(self, status: RouterStatus, nonces: list[int]) -> None:
        """A router that reaches at most half of the sites can lack a confirmed intent record."""
        reports, is_live = self._reports[status.site], self._find_live_arcs(status.advertisements)
        has_majority = self._topology.find_reachable_routers([status.site], is_live).mean() > 0.5
        for nonce in nonces:
            reports[nonce].entries = reports[nonce].entries.select_by_type(is_intent=True)
            if has_majority or not reports[nonce].entries.complete:
                del reports[nonce]
        self._rebuild_database()

    def _discard_unconfirmed_intent(self, status: RouterStatus, requested_at_s: float) -> bool:
        """Discard the intent of unresponsive routers, if ``status`` has every confirmed record.

        That holds once too few routers are out of its reach to have every copy of such a record.
        """
        sites = [
            site
            for site in self._received_at_s.keys() - self._answering_sites
            if self._received_at_s[site] + MAX_FLOODING_DELAY_S <= requested_at_s
        ]
        if not (sites and self.database.intent_records):
            return False
        is_live = self._find_live_arcs(status.advertisements)
        is_reachable = self._topology.find_reachable_routers([status.site], is_live)
        is_reachable = is_reachable[list(self._topology.linked_routers)]
        if (~is_reachable).sum() >= min(COPY_COUNT, is_reachable.sum()):
            return False
        previous_records = self.database.intent_records
        for site in sites:
            del self._received_at_s[site]
            for report in self._reports[site].values():
                report.entries = report.entries.select_by_type(is_intent=False)
        self._rebuild_database()
        return self.database.intent_records != previous_records

    def _rebuild_database(self) -> None:
        entries = index_by_id(self._stored_intent)
        for site, reports in self._reports.items():
            for report in reports.values():
                entries |= self._select_current(site, report.entries)
        self.database, self._seen_entries = LinkStateDatabase(self._topology), entries
        self.database.merge_advertisements(entries.values())

    def _select_current(self, site: int, entries: _Entries) -> dict[int, Advertisement]:
        down_links = (
            e.down_links for e in entries.own.values() if isinstance(e, LinkAdvertisement)
        )
        is_linked = bool(self._find_usable_links(site).difference(*down_links))
        is_answering = site in self._answering_sites or not self._answering_sites
        return entries.complete if is_linked and is_answering else entries.own

    def _find_usable_links(self, site: int) -> set[int]:
        """Return those of ``site`` that have capacity in either direction."""
        if site not in self._usable_links:
            topology = self._topology
            is_own = (topology.link_source == site) | (topology.link_target == site)
            has_capacity = topology.compute_link_capacity().any(axis=1)
            self._usable_links[site] = set(np.flatnonzero(is_own & has_capacity).tolist())
        return self._usable_links[site]

    def _find_live_arcs(self, advertisements: Iterable[Advertisement]) -> BoolArray:
        database = LinkStateDatabase(self._topology)
        database.merge_advertisements(
            e for e in advertisements if isinstance(e, LinkAdvertisement) and e.down_links
        )
        return self._topology.find_connecting_arcs(database.link_state.down_links)
