"""The link-state database that a controller merges from its routers' statuses. No I/O.

A router reports an entry before it has saved or flooded it, so every copy can be lost after a
controller has read it. No router would supersede that entry, so the controller must discard it.
For the same reason, a router that is isolated or does not answer counts only for its own links.
"""

import math
from collections.abc import Collection, Iterable, Set
from dataclasses import dataclass
from itertools import chain
from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import BoolArray
from geltrun.model.intent import COPY_COUNT, IntentKey, IntentKind, IntentRecord
from geltrun.model.link_state import LinkStateDatabase, list_changed_indexes
from geltrun.model.messages import Advertisement, LinkAdvertisement, RouterStatus
from geltrun.model.topology import Topology

# A record has flooded to every connected router this long after one of them has reported it.
MAX_FLOODING_DELAY_S = 3.0


class _Entries(NamedTuple):
    """The advertisements of one status."""

    complete: tuple[Advertisement, ...]
    own: dict[int, Advertisement]  # by index: the router's link advertisement, and intent records

    def build_successor(self, status: RouterStatus, changed_indexes: list[int]) -> "_Entries":
        entries, router = status.advertisements, status.router
        indexes = [index for index in self.own if index < len(entries)] + changed_indexes
        own: dict[int, Advertisement] = {
            index: entry
            for index in indexes
            if isinstance(entry := entries[index], IntentRecord) or entry.key == router
        }
        return _Entries(entries, own)

    def select_by_type(self, is_intent: bool) -> "_Entries":
        def is_selected(entry: Advertisement) -> bool:
            return isinstance(entry, IntentRecord) == is_intent

        own = {index: entry for index, entry in self.own.items() if is_selected(entry)}
        return _Entries(tuple(filter(is_selected, self.complete)), own)


_NO_ENTRIES = _Entries((), {})


@dataclass
class _BootReport:
    first_received_at_s: float
    clock_s: float
    entries: _Entries
    is_merged: bool = False  # the database has all of ``entries``, not only the router's own


class ReportedLinkState:
    def __init__(self, topology: Topology) -> None:
        self._topology = topology
        self._reports: dict[int, dict[int, _BootReport]] = {}  # by router, then by boot nonce
        self._usable_links: dict[int, set[int]] = {}  # by router
        # By router and whether it pushed the status, since replies have another order:
        self._last_entries: dict[tuple[int, bool], _Entries] = {}
        self._merged_sources: set[tuple[int, bool]] = set()  # the database has all of those entries
        self._stored_intent: list[IntentRecord] = []
        self._answering_routers: Set[int] = set()
        self._received_at_s: dict[
            int, float
        ] = {}  # by router, of its last status, while that counts
        self._database = LinkStateDatabase(topology)
        self._is_outdated = False  # other entries count than when they were merged

    @property
    def database(self) -> LinkStateDatabase:
        """Routers that stop or return together share one update."""
        if self._is_outdated:
            self._is_outdated = False
            self._update_database()
        return self._database

    def merge_stored_intent(self, records: list[IntentRecord]) -> None:
        self._stored_intent = records
        self.database.merge_advertisements(records)

    def set_answering_routers(self, routers: Set[int]) -> bool:
        """Return whether the database may have changed."""
        if has_changed := routers != self._answering_routers:
            self._answering_routers, self._is_outdated = routers, True
        return has_changed

    def merge_status(self, status: RouterStatus, requested_at_s: float, now_s: float) -> bool:
        """Return whether the database changed. ``requested_at_s`` is -inf for a pushed status."""
        reports = self._reports.setdefault(status.router, {})
        report = _BootReport(now_s, status.clock_s, _NO_ENTRIES)
        report = reports.setdefault(status.boot_nonce, report)
        source = status.router, requested_at_s == -math.inf
        previous = self._last_entries.get(source, _NO_ENTRIES)
        indexes = list_changed_indexes(status.advertisements, previous.complete)
        entries = self._last_entries[source] = previous.build_successor(status, indexes)
        has_changed = self._merge_entries(source, entries, indexes) or self._is_outdated
        if status.clock_s >= report.clock_s:
            report.clock_s, report.entries = status.clock_s, entries
            report.is_merged = source in self._merged_sources
        earlier_nonces = [
            nonce
            for nonce, each in reports.items()
            if each is not report and each.first_received_at_s <= requested_at_s
        ]
        if earlier_nonces:
            self._discard_boots(status, earlier_nonces)
        self._received_at_s[status.router] = now_s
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
        router = max(self._received_at_s, key=self._received_at_s.__getitem__)  # It is running.
        topology, index = self._topology, np.fromiter(links, int)
        is_reachable = self.database.find_reachable_routers(router)
        is_inner = is_reachable[topology.link_source[index]]
        return frozenset(index[is_inner & is_reachable[topology.link_target[index]]].tolist())

    def select_changed_routers(self, routers: Iterable[int], since_s: float) -> set[int]:
        """Return those whose links or drain have changed. Each sequence is a time in ms."""
        database, min_sequence = self.database, 1000 * since_s
        keys = {e.key for e in database.intent_records if e.version.sequence > min_sequence}
        return {
            router
            for router in routers
            if database.get_link_advertisement(router).sequence > min_sequence
            or IntentKey(IntentKind.ROUTER_DRAIN, router) in keys
        }

    def _update_database(self) -> None:
        """Merge the entries that count now. Start anew only if one of its own no longer does."""
        reports = [
            (report, self._select_current(router, report.entries))
            for router in sorted(self._reports)  # The reporters have the latest entries.
            for report in self._reports[router].values()
        ]
        if is_rebuilt := self._has_unreported_entry(reports):
            self._database, self._merged_sources = LinkStateDatabase(self._topology), set()
        entries = dict[int, Advertisement]((id(each), each) for each in self._stored_intent)
        for report, current in reports:
            if is_rebuilt or not report.is_merged:
                entries.update(zip(map(id, current), current, strict=True))
                report.is_merged = current is report.entries.complete
        self._database.merge_advertisements(entries.values())

    def _has_unreported_entry(
        self, reports: list[tuple[_BootReport, tuple[Advertisement, ...]]]
    ) -> bool:
        """Each report is given with the entries of it that count."""
        known = self._database.advertisements
        entry_ids = set(map(id, known.values()))
        own_entries = (report.entries.own.values() for report, _ in reports)
        for entry in chain(self._stored_intent, *own_entries):
            if known.get(entry.key) == entry:  # Each reply has another copy of an intent record.
                entry_ids.discard(id(known[entry.key]))
        for _, current in reports:
            if not entry_ids:
                break
            entry_ids.difference_update(map(id, current))
        return bool(entry_ids)

    def _discard_boots(self, status: RouterStatus, nonces: list[int]) -> None:
        """A router that reaches at most half of the routers can lack a confirmed intent record."""
        reports, is_live = self._reports[status.router], self._find_live_arcs(status.advertisements)
        has_majority = self._topology.find_reachable_routers([status.router], is_live).mean() > 0.5
        for nonce in nonces:
            reports[nonce].entries = reports[nonce].entries.select_by_type(is_intent=True)
            if has_majority or not reports[nonce].entries.complete:
                del reports[nonce]
        self._is_outdated = True

    def _discard_unconfirmed_intent(self, status: RouterStatus, requested_at_s: float) -> bool:
        """Discard the intent of unresponsive routers, if ``status`` has every confirmed record.

        That holds once too few routers are out of its reach to have every copy of such a record.
        """
        if not self._database.intent_records:
            return False
        routers = [
            router
            for router in self._received_at_s.keys() - self._answering_routers
            if self._received_at_s[router] + MAX_FLOODING_DELAY_S <= requested_at_s
        ]
        entries = (
            each.entries.own for router in routers for each in self._reports[router].values()
        )
        if not any(isinstance(each, IntentRecord) for own in entries for each in own.values()):
            return False
        is_live = self._find_live_arcs(status.advertisements)
        is_reachable = self._topology.find_reachable_routers([status.router], is_live)
        is_reachable = is_reachable[list(self._topology.linked_routers)]
        if (~is_reachable).sum() >= min(COPY_COUNT, is_reachable.sum()):
            return False
        previous_records = self.database.intent_records
        for router in routers:
            del self._received_at_s[router]
            for report in self._reports[router].values():
                report.entries = report.entries.select_by_type(is_intent=False)
        self._is_outdated = True
        return self.database.intent_records != previous_records

    def _merge_entries(
        self, source: tuple[int, bool], entries: _Entries, indexes: list[int]
    ) -> bool:
        """``indexes`` are those of the entries that the last status of ``source`` lacked."""
        database, current = self._database, self._select_current(source[0], entries)
        if current is not entries.complete:
            self._merged_sources.discard(source)
        elif source in self._merged_sources:
            current = tuple(map(current.__getitem__, indexes))
        else:
            self._merged_sources.add(source)
            known_ids = set(map(id, database.advertisements.values()))
            current = tuple(each for each in current if id(each) not in known_ids)
        return bool(current and database.merge_advertisements(current))

    def _select_current(self, router: int, entries: _Entries) -> tuple[Advertisement, ...]:
        own = entries.own.values()
        down_links = (each.down_links for each in own if isinstance(each, LinkAdvertisement))
        is_linked = bool(self._find_usable_links(router).difference(*down_links))
        is_answering = router in self._answering_routers or not self._answering_routers
        return entries.complete if is_linked and is_answering else tuple(own)

    def _find_usable_links(self, router: int) -> set[int]:
        """Return those of ``router`` that have capacity in either direction."""
        if router not in self._usable_links:
            topology = self._topology
            is_own = (topology.link_source == router) | (topology.link_target == router)
            has_capacity = topology.compute_link_capacity().any(axis=1)
            self._usable_links[router] = set(np.flatnonzero(is_own & has_capacity).tolist())
        return self._usable_links[router]

    def _find_live_arcs(self, advertisements: Iterable[Advertisement]) -> BoolArray:
        entries = [e for e in advertisements if isinstance(e, LinkAdvertisement) and e.down_links]
        links = np.fromiter(chain.from_iterable(each.down_links for each in entries), int)
        origin = np.repeat([e.origin for e in entries], [len(e.down_links) for e in entries])
        topology = self._topology
        is_own = (links >= 0) & (links < topology.link_count)
        ends = np.array([topology.link_source[links[is_own]], topology.link_target[links[is_own]]])
        is_own[is_own] = (ends == origin[is_own]).any(axis=0)
        return topology.find_connecting_arcs(links[is_own].tolist())
