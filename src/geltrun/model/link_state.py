"""The link-state database that routers flood and controllers read.

It keeps the greatest advertisement of each key under a total order, so merging is commutative
and idempotent: databases that have synchronized are equal, whatever the order, loss or
duplication of messages. An origin that has never had anything to report has no entry.
"""

import math
import operator
from collections.abc import Callable, Collection, Hashable, Iterable, Sequence
from dataclasses import dataclass, fields, replace
from functools import lru_cache
from itertools import chain, compress, count, pairwise, starmap
from typing import Any, get_args

import numpy as np

from geltrun.model.arrays import BoolArray
from geltrun.model.ingress import find_routers_in_service, find_stranded_routers
from geltrun.model.intent import TURN_KEY, Intent, IntentRecord
from geltrun.model.limits import MAX_SITE_COUNT, MAX_TIME_S
from geltrun.model.messages import (
    CLAIM_RECORD_KIND,
    CUT_RECORD_KIND,
    Advertisement,
    FrozenShares,
    Generation,
    GrantReset,
    LinkAdvertisement,
    LoanRevocation,
    ShareRecord,
)
from geltrun.model.path_constraints import NO_CONSTRAINTS, PathConstraints
from geltrun.model.topology import Topology

MAX_SEQUENCE = 2**62
SHARE_RECORD_KIND_COUNT = 8
MAX_CUT_COUNT = 16  # a database keeps this many of each origin, with the greatest sequences

_FIELD_GETTERS: dict[type, Callable[[Advertisement], tuple[Any, ...]]] = {
    value_type: operator.attrgetter(*(each.name for each in fields(value_type)))
    for value_type in get_args(Advertisement)
}


@dataclass(frozen=True)
class LinkState:
    down_links: frozenset[int] = frozenset()
    drained_links: frozenset[int] = frozenset()
    drained_sites: frozenset[int] = frozenset()  # the routers that must carry no transit traffic
    unverified_links: frozenset[int] = frozenset()  # see ``LinkAdvertisement``
    withdrawn_routers: frozenset[int] = frozenset()  # the drained ones that take no ingress traffic
    stranded_routers: frozenset[int] = frozenset()  # see ``add_stranded_routers``

    def has_other_drains(self, other: "LinkState") -> bool:
        return (self.drained_links, self.drained_sites, self.withdrawn_routers) != (
            other.drained_links,
            other.drained_sites,
            other.withdrawn_routers,
        )

    def find_routers_in_service(self, topology: Topology) -> BoolArray:
        """Return whether each router takes a part of its site's traffic.

        Without routers.csv a site's only router keeps its traffic, also if it is cut off.
        """
        if not topology.has_routers:
            return ~np.isin(np.arange(topology.router_count), list(self.withdrawn_routers))
        unusable_links = self.down_links | self.drained_links
        return find_routers_in_service(topology, unusable_links, self.withdrawn_routers)

    def add_stranded_routers(self, topology: Topology) -> "LinkState":
        """Return this state, in which a router that needs a drained sibling is drained too."""
        if not (self.withdrawn_routers and topology.has_routers):
            return self
        links = self.down_links | self.drained_links
        if not (routers := find_stranded_routers(topology, links, self.withdrawn_routers)):
            return self
        drained_routers = self.drained_sites | routers
        return replace(self, drained_sites=drained_routers, stranded_routers=frozenset(routers))

    def list_avoided_routers(self, topology: Topology, source: int) -> frozenset[int]:
        """Return the routers that a path from ``source`` may not leave; see ``build_drains``."""
        return self.build_drains().list_avoided_routers(topology, source)

    def build_drains(self, enforced_routers: frozenset[int] | None = None) -> PathConstraints:
        """Return the constraints that the drained routers impose.

        Call it on the result of ``add_stranded_routers``. A leased plan avoids only
        ``enforced_routers``, but all drains decide whether a sibling can replace one of them.
        """
        constraints = NO_CONSTRAINTS.replace_drains(self)
        if enforced_routers is None:
            return constraints
        return replace(constraints, pending_routers=self.drained_sites - enforced_routers)


INTACT_LINK_STATE = LinkState()


class _ReportedLinks:
    """The links that either end lists in one field of its advertisement."""

    def __init__(self, topology: Topology) -> None:
        self._topology = topology
        self.reports: dict[int, tuple[int, ...]] = {}  # by origin, unless it is empty
        self._origins: dict[int, tuple[int, ...]] = {}  # by link
        self.union: frozenset[int] | None = None  # None after a change

    def set_report(self, origin: int, links: tuple[int, ...]) -> None:
        if links == (previous := self.reports.get(origin, ())):
            return
        self.reports[origin], origins = links, self._origins
        if not links:
            del self.reports[origin]
        changed_links = set(links).symmetric_difference(previous)
        for link in select_own_links(self._topology, origin, changed_links):
            reporters = origins.get(link)
            if not reporters:
                origins[link], self.union = (origin,), None
            elif origin not in reporters:
                origins[link] = reporters[0], origin
            elif len(reporters) == 2:
                origins[link] = (sum(reporters) - origin,)
            else:
                del origins[link]
                self.union = None

    def get_union_without(self, origins: frozenset[int]) -> frozenset[int]:
        is_ignored = map(origins.issuperset, self._origins.values())
        return frozenset(compress(self._origins, map(operator.not_, is_ignored)))

    def get_union(self) -> frozenset[int]:
        if self.union is None:
            self.union = frozenset(self._origins)
        return self.union


class LinkStateDatabase:
    def __init__(self, topology: Topology) -> None:
        self.topology = topology
        self.advertisements: dict[Hashable, Advertisement] = {}  # by key
        self.version = 0  # increases with each change of those
        self.link_state = LinkState()  # replaced only when it changes, like its ``down_links``
        self.intent_records: tuple[IntentRecord, ...] = ()  # those of the advertisements, by key
        self.command_records: tuple[IntentRecord, ...] = ()  # those, without the turn
        self.intent = Intent()
        self.generations: dict[int, Generation] = {}  # by slice
        self.revoked_routers: frozenset[int] = frozenset()  # by any of those
        self._down_links, self._unverified_links = (
            _ReportedLinks(topology),
            _ReportedLinks(topology),
        )
        self.resets: dict[int, GrantReset] = {}  # by origin; replaced when it changes
        self.revocations: dict[int, LoanRevocation] = {}  # likewise
        self.frozen_shares: dict[int, FrozenShares] = {}  # likewise
        self.share_records: dict[Hashable, ShareRecord] = {}  # by key; likewise
        self.claims: dict[int, ShareRecord] = {}  # by origin, unless it has withdrawn its claim
        self._cuts: dict[int, list[ShareRecord]] = {}  # by origin, oldest first
        self._routing_state: LinkState | None = None
        self._reachability: dict[int, BoolArray] = {}  # by source, for the current down links

    @property
    def routing_state(self) -> LinkState:
        """``link_state``, in which a router that needs a drained sibling counts as drained too."""
        if self._routing_state is None:
            self._routing_state = self.link_state.add_stranded_routers(self.topology)
        return self._routing_state

    def set_topology(self, topology: Topology) -> None:
        self.topology, self._reachability, self._routing_state = topology, {}, None
        self._down_links, self._unverified_links = (
            _ReportedLinks(topology),
            _ReportedLinks(topology),
        )
        entries = self.advertisements.values()
        self._update_link_state(each for each in entries if isinstance(each, LinkAdvertisement))

    def merge_advertisements(self, advertisements: Iterable[Advertisement]) -> list[Advertisement]:
        """Return the advertisements that were new. Invalid ones are ignored."""
        merged: list[Advertisement] = []
        by_type: dict[type, list[Any]] = {}
        for advertisement in advertisements:
            if self.is_newer(advertisement):
                self.advertisements[advertisement.key] = advertisement
                merged.append(advertisement)
                by_type.setdefault(type(advertisement), []).append(advertisement)
        if generations := by_type.get(Generation):
            self.generations.update((each.slice_index, each) for each in generations)
            self._update_revoked_routers()
        if resets := by_type.get(GrantReset):
            self.resets = self.resets | {each.origin: each for each in resets}
        if revocations := by_type.get(LoanRevocation):
            self.revocations = self.revocations | {each.origin: each for each in revocations}
        if frozen_shares := by_type.get(FrozenShares):
            self.frozen_shares = self.frozen_shares | {each.origin: each for each in frozen_shares}
        if records := by_type.get(ShareRecord):
            self._merge_share_records(records)
        if IntentRecord in by_type:
            entries = self.advertisements.values()
            self.intent_records = tuple(sorted(e for e in entries if isinstance(e, IntentRecord)))
            self.command_records = tuple(e for e in self.intent_records if e.key != TURN_KEY)
            self.intent = Intent.from_records(self.intent_records)
        if merged:
            self.version += 1
        if LinkAdvertisement in by_type or IntentRecord in by_type:
            self._update_link_state(by_type.get(LinkAdvertisement, ()))
        return merged

    def discard_generation(self, generation: Generation) -> None:
        del self.generations[generation.slice_index], self.advertisements[generation.key]
        self.version += 1
        self._update_revoked_routers()

    def find_reachable_routers(self, source: int) -> BoolArray:
        """Return [router], over the links that are up. The caller must not modify it."""
        if source not in self._reachability:
            is_live = self.topology.find_connecting_arcs(self.link_state.down_links)
            self._reachability[source] = self.topology.find_reachable_routers([source], is_live)
        return self._reachability[source]

    def get_link_advertisement(self, origin: int) -> LinkAdvertisement:
        entry = self.advertisements.get(origin)
        return entry if isinstance(entry, LinkAdvertisement) else _build_empty_entry(origin)

    def get_links_reported_down(self, ignored_origins: Collection[int]) -> frozenset[int]:
        """Return the links that a router other than ``ignored_origins`` advertises as down."""
        return self._down_links.get_union_without(frozenset(ignored_origins))

    def list_reporting_origins(self) -> Collection[int]:
        """Return the routers that advertise a link as down. The result follows each merge."""
        return self._down_links.reports.keys()

    def get_frozen_shares(self, origin: int) -> FrozenShares:
        return self.frozen_shares.get(origin) or FrozenShares(origin)

    def is_newer(self, advertisement: Advertisement) -> bool:
        current = self.advertisements.get(advertisement.key)
        if advertisement is current or not is_later_version(advertisement, current):
            return False
        if isinstance(advertisement, LinkAdvertisement):
            # The origin may be a router of a migration that this router has yet to apply.
            is_valid = (
                0 <= advertisement.origin < MAX_SITE_COUNT
                and 0 <= advertisement.sequence <= MAX_SEQUENCE
            )
        elif isinstance(advertisement, IntentRecord):
            is_valid = advertisement.is_valid
        elif isinstance(advertisement, LoanRevocation):
            is_valid = 0 <= advertisement.origin < MAX_SITE_COUNT
            is_valid &= advertisement.sequence <= MAX_SEQUENCE
            is_valid &= advertisement.released_until_s <= advertisement.until_s
        elif isinstance(advertisement, GrantReset):
            origin, time_s = advertisement.origin, advertisement.time_s
            is_valid = 0 <= origin < MAX_SITE_COUNT and time_s < MAX_TIME_S
        elif isinstance(advertisement, ShareRecord):
            is_valid = 0 <= advertisement.origin < MAX_SITE_COUNT
            is_valid &= 0 <= advertisement.kind < SHARE_RECORD_KIND_COUNT
            is_valid &= advertisement.sequence <= MAX_SEQUENCE
            cuts = self._cuts.get(advertisement.origin, [])
            if advertisement.kind == CUT_RECORD_KIND and len(cuts) == MAX_CUT_COUNT:
                is_valid &= advertisement.sequence >= cuts[0].sequence
        elif isinstance(advertisement, FrozenShares):
            is_valid = (
                0 <= advertisement.origin < MAX_SITE_COUNT
                and advertisement.sequence <= MAX_SEQUENCE
                and len(advertisement.freeze_ids) == len(advertisement.share_units)
                and not any(len(units) % 2 for units in advertisement.share_units)
            )
        else:
            is_valid = (
                0 <= advertisement.slice_index < self.topology.router_count
                and advertisement.generation_id > 0
                and math.isfinite(advertisement.until_s)
                and are_ascending_routers(advertisement.revoked_sites)
            )
        return is_valid

    def _update_revoked_routers(self) -> None:
        routers = (each.revoked_sites for each in self.generations.values())
        self.revoked_routers = frozenset(chain.from_iterable(routers))

    def _merge_share_records(self, records: list[ShareRecord]) -> None:
        self.share_records = self.share_records | {record.key: record for record in records}
        if claims := {each.origin: each for each in records if each.kind == CLAIM_RECORD_KIND}:
            self.claims = {origin: e for origin, e in (self.claims | claims).items() if e.payload}
        for record in (each for each in records if each.kind == CUT_RECORD_KIND):
            cuts = [e for e in self._cuts.get(record.origin, []) if e.sequence != record.sequence]
            self._cuts[record.origin] = cuts = sorted([*cuts, record], key=lambda e: e.sequence)
            if len(cuts) > MAX_CUT_COUNT:
                key = cuts.pop(0).key
                self.share_records.pop(key, None)
                self.advertisements.pop(key, None)

    def _update_link_state(self, changed_entries: Iterable[LinkAdvertisement]) -> None:
        topology, intent = self.topology, self.intent
        for entry in changed_entries:
            self._down_links.set_report(entry.origin, entry.down_links)
            self._unverified_links.set_report(entry.origin, entry.unverified_links)
        previous, down_links = self.link_state, self._down_links.get_union()
        if down_links is previous.down_links or down_links == previous.down_links:
            down_links = self._down_links.union = previous.down_links
        else:
            self._reachability = {}
        link_state = LinkState(
            down_links,
            frozenset(link for link in intent.drained_links if link < topology.link_count),
            frozenset(router for router in intent.drained_sites if router < topology.router_count),
            self._unverified_links.get_union(),
            frozenset(each for each in intent.withdrawn_routers if each < topology.router_count),
        )
        if link_state != previous:
            self.link_state, self._routing_state = link_state, None


@lru_cache(MAX_SITE_COUNT)
def _build_empty_entry(origin: int) -> LinkAdvertisement:
    return LinkAdvertisement(int(origin), 0, ())


def list_changed_indexes(
    entries: Sequence[Advertisement], previous: Sequence[Advertisement]
) -> list[int]:
    """Return where ``entries`` has another object than ``previous``.

    A status repeats most entries of the one before in the same order. No Python code runs for them.
    """
    changed = compress(count(), map(operator.is_not, entries, previous))
    return [*changed, *range(len(previous), len(entries))]


def select_changed_entries(
    entries: Sequence[Advertisement], previous: Sequence[Advertisement]
) -> list[Advertisement]:
    return [entries[index] for index in list_changed_indexes(entries, previous)]


def is_later_version(advertisement: Advertisement, current: Advertisement | None) -> bool:
    """Both have the same key. Every field counts: equal generations can differ in their routers."""
    get_values = _FIELD_GETTERS[type(advertisement)]
    return current is None or get_values(advertisement) > get_values(current)


def are_ascending_routers(routers: Iterable[int]) -> bool:
    return all(starmap(operator.lt, pairwise(chain([-1], routers, [MAX_SITE_COUNT]))))


def select_own_links(topology: Topology, router: int, links: Iterable[int]) -> list[int]:
    """Drop links that do not end at ``router``, or that only a later deployment has."""
    get_source, get_target = topology.link_source.item, topology.link_target.item
    link_count = topology.link_count
    return [
        link
        for link in links
        if 0 <= link < link_count and router in (get_source(link), get_target(link))
    ]
