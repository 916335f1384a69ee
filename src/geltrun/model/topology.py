"""Sites, their routers, the full-duplex links between routers, and the arcs that paths use.

A demand runs from an ingress router to a target site, and its paths end at the first router of
that site that they reach. Without ``Topology.routers``, each site has one router of the same name
and index.

Parallel links form one bundle. Bundles are numbered in order of their first link, and bundle ``b``
has arcs ``2b`` and ``2b + 1``. So ``arc ^ 1`` is the reverse arc, and appending routers or links
renumbers nothing.
"""

from collections.abc import Collection, Iterable
from dataclasses import dataclass, replace
from functools import cached_property, lru_cache

import numpy as np
from msgspec import UNSET, UnsetType

from geltrun.model.arrays import BoolArray, FloatArray, IntArray, sum_by_index
from geltrun.model.codec import compute_digest
from geltrun.model.errors import InputError


@dataclass(frozen=True, eq=False)
class Routers:
    """The rows of ``routers.csv``, in any order. Every site has at least one."""

    names: tuple[str, ...]
    site: IntArray  # [router], int32


@dataclass(frozen=True, eq=False)
class Topology:
    site_names: tuple[str, ...]
    latitude: FloatArray  # [site], degrees; NaN if unknown
    longitude: FloatArray  # [site]
    link_source: IntArray  # [link], router index; equals link_target for a self-loop
    link_target: IntArray  # [link]
    link_capacity_gbps: FloatArray  # [link], per direction; may be 0
    link_latency_ms: FloatArray  # [link]; may be 0
    # An unset field is not encoded, so it does not change the checksum of a deployment.
    circuit_ids: dict[int, str] | UnsetType = UNSET  # by link; unique
    risk_groups: dict[str, tuple[int, ...]] | UnsetType = UNSET  # each shared-risk group's links
    # By link, from link_target to link_source, where it differs from link_capacity_gbps.
    reverse_capacity_gbps: dict[int, float] | UnsetType = UNSET
    routers: Routers | UnsetType = UNSET
    link_tags: dict[str, tuple[int, ...]] | UnsetType = UNSET  # the links of each tag
    site_tags: dict[str, tuple[int, ...]] | UnsetType = UNSET  # the sites of each tag

    @property
    def site_count(self) -> int:
        return len(self.site_names)

    @property
    def has_routers(self) -> bool:
        """Whether routers have names and indexes apart from those of their sites."""
        return self.routers is not UNSET

    @cached_property
    def router_names(self) -> tuple[str, ...]:
        return self.site_names if self.routers is UNSET else self.routers.names

    @property
    def router_count(self) -> int:
        return len(self.router_names)

    @cached_property
    def router_site(self) -> IntArray:
        """[router], int32."""
        if self.routers is UNSET:
            return np.arange(self.site_count, dtype=np.int32)
        return self.routers.site

    @cached_property
    def site_router_count(self) -> IntArray:
        """[site]"""
        return np.bincount(self.router_site, minlength=self.site_count)

    @property
    def link_count(self) -> int:
        return len(self.link_source)

    @property
    def arc_count(self) -> int:
        return len(self.arc_tail)

    @cached_property
    def link_bundle(self) -> IntArray:
        """[link], the bundle index."""
        low_router = np.minimum(self.link_source, self.link_target).astype(np.int64)
        key = low_router * self.router_count + np.maximum(self.link_source, self.link_target)
        _, first_link, key_index = np.unique(key, return_index=True, return_inverse=True)
        return np.argsort(np.argsort(first_link))[key_index].astype(np.int32)

    @cached_property
    def bundle_link_count(self) -> IntArray:
        return np.bincount(self.link_bundle).astype(np.int32)

    @cached_property
    def arc_tail(self) -> IntArray:
        """[arc], the router that sends."""
        first_link = np.unique(self.link_bundle, return_index=True)[1]
        ends = np.column_stack([self.link_source[first_link], self.link_target[first_link]])
        return ends.ravel().astype(np.int32)

    @cached_property
    def arc_head(self) -> IntArray:
        """[arc], the router that receives."""
        return self.arc_tail.reshape(-1, 2)[:, ::-1].ravel()

    @cached_property
    def arc_head_site(self) -> IntArray:
        """[arc], the site of the router that receives."""
        return self.router_site[self.arc_head]

    @cached_property
    def is_long_haul(self) -> BoolArray:
        """[arc], whether it joins two sites."""
        is_long_haul: BoolArray = self.router_site[self.arc_tail] != self.arc_head_site
        return is_long_haul

    @cached_property
    def arc_latency_ms(self) -> FloatArray:
        """[arc], with every link up."""
        return self.compute_arc_latency()

    @cached_property
    def arc_max_latency_ms(self) -> FloatArray:
        """[arc], with every link up."""
        return self.compute_arc_max_latency()

    @cached_property
    def link_arcs(self) -> IntArray:
        """[link, direction], the arc from ``link_source`` and then the arc back."""
        first_arc = 2 * self.link_bundle
        forward_arc = first_arc + (self.arc_tail[first_arc] != self.link_source)
        return np.column_stack([forward_arc, forward_arc ^ 1])

    @cached_property
    def retired_links(self) -> frozenset[int]:
        """The links that have no capacity in either direction."""
        return frozenset(np.flatnonzero(~self.compute_link_capacity().any(axis=1)).tolist())

    @cached_property
    def linked_routers(self) -> frozenset[int]:
        """The routers that have capacity to or from another router."""
        arcs = (self.compute_arc_capacity() > 0) & (self.arc_tail != self.arc_head)
        return frozenset([*self.arc_tail[arcs].tolist(), *self.arc_head[arcs].tolist()])

    @property
    def circuit_links(self) -> dict[str, int]:
        """The link of each circuit ID."""
        return {circuit_id: link for link, circuit_id in (self.circuit_ids or {}).items()}

    @property
    def group_links(self) -> dict[str, tuple[int, ...]]:
        """The links of each shared-risk group, by name."""
        return self.risk_groups or {}

    def compute_link_capacity(self, down_links: Collection[int] = ()) -> FloatArray:
        """Return live capacity in Gbps by [link, direction], ordered as ``link_arcs``."""
        capacity_gbps = self.link_capacity_gbps.repeat(2).reshape(-1, 2)
        if reverse_gbps := self.reverse_capacity_gbps:
            capacity_gbps[list(reverse_gbps), 1] = list(reverse_gbps.values())
        capacity_gbps[np.fromiter(down_links, np.intp, len(down_links))] = 0.0
        return capacity_gbps

    def compute_arc_capacity(self, down_links: Collection[int] = ()) -> FloatArray:
        """Return each arc's live capacity in Gbps.

        One change of link state has several callers, so the result for a ``frozenset`` is cached.
        """
        if isinstance(down_links, frozenset):
            return _compute_arc_capacity(self, down_links).copy()
        return self._sum_by_arc(self.compute_link_capacity(down_links))

    def select_known_links(self, links: Collection[int]) -> frozenset[int]:
        """Drop the links that only a later topology has. A ``frozenset`` without any is reused."""
        links, link_count = frozenset(links), self.link_count
        if _find_max_link(links) < link_count:
            return links
        return frozenset(link for link in links if link < link_count)

    def find_connecting_arcs(self, down_links: Collection[int] = ()) -> BoolArray:
        """Return for each arc whether its bundle has live capacity in either direction."""
        capacity_gbps = self.compute_arc_capacity(down_links)
        return np.repeat(capacity_gbps[::2] + capacity_gbps[1::2] > 0, 2)

    def compute_arc_latency(self, down_links: Collection[int] = ()) -> FloatArray:
        """Return each arc's latency in ms: the mean of its live members, weighted by capacity.

        An arc with no live capacity has the unweighted mean of all members, so it stays finite.
        """
        weight = self._compute_member_weights(down_links)
        return self._sum_by_arc(weight * self.link_latency_ms[:, None]) / self._sum_by_arc(weight)

    def compute_arc_max_latency(self, down_links: Collection[int] = ()) -> FloatArray:
        """Return the latency in ms of each arc's slowest live member, or of all if none is live.

        A bundle spreads each policy over all of them, so a latency bound applies to this.
        """
        is_counted, latency_ms = (
            self._compute_member_weights(down_links) > 0,
            np.zeros(self.arc_count),
        )
        np.maximum.at(
            latency_ms, self.link_arcs.ravel(), (is_counted * self.link_latency_ms[:, None]).ravel()
        )
        # Equal members keep the bits of their mean, so that a stored safe plan can be recomputed.
        mean_ms = self.compute_arc_latency(down_links)
        return np.where(np.isclose(latency_ms, mean_ms, rtol=1e-12, atol=0), mean_ms, latency_ms)

    def fail_links(self, down_links: Collection[int]) -> "Topology":
        """Return a topology with the same indexes in which ``down_links`` have no capacity."""
        return self.replace_capacity(self.compute_link_capacity(down_links))

    def replace_capacity(self, capacity_gbps: FloatArray) -> "Topology":
        """Return a topology with ``capacity_gbps[link, direction]``."""
        forward_gbps, reverse_gbps = capacity_gbps.T
        unequal_links = np.flatnonzero(forward_gbps != reverse_gbps).tolist()
        exceptions = {link: float(reverse_gbps[link]) for link in unequal_links}
        return replace(
            self, link_capacity_gbps=forward_gbps.copy(), reverse_capacity_gbps=exceptions or UNSET
        )

    def get_link_index(self, name: str | int) -> int:
        """Return the link that a user names: by its circuit ID, or by its row of ``links.csv``.

        An ``int`` is a row. Text that could mean two links needs the prefix ``row:`` or ``id:``.
        """
        text = name if isinstance(name, str) else f"row:{name}"
        links = {link for each, link in self.circuit_links.items() if text in (each, f"id:{each}")}
        row = text.removeprefix("row:")
        if row.isdecimal() and float(row) < self.link_count:
            links.add(int(row))
        if len(links) > 1:
            raise InputError(
                f"link {name!r} is both a circuit ID and the row of another link; "
                f"expected id:{name} or row:{name}"
            )
        if not links:
            expected = "a circuit ID or a row" if self.circuit_ids else "an ID"
            raise InputError(f"link is {name}; expected {expected} from 0 to {self.link_count - 1}")
        return links.pop()

    def get_link_name(self, link: int) -> str:
        """Return the circuit ID of ``link``, or its index if it has none."""
        return (self.circuit_ids or {}).get(link, str(link))

    def get_link_routers(self, link: int) -> tuple[str, str]:
        return self.router_names[self.link_source[link]], self.router_names[self.link_target[link]]

    def get_arc_routers(self, arc: int | np.intp) -> tuple[str, str]:
        return self.router_names[self.arc_tail[arc]], self.router_names[self.arc_head[arc]]

    def describe_link(self, link: int) -> str:
        noun = "circuit" if link in (self.circuit_ids or {}) else "link"
        source_name, target_name = self.get_link_routers(link)
        return f"{noun} {self.get_link_name(link)} between {source_name!r} and {target_name!r}"

    def get_group_links(self, group_name: str) -> tuple[int, ...]:
        if group_name not in self.group_links:
            raise InputError(f"shared-risk group {group_name!r} is not in the topology")
        return self.group_links[group_name]

    def list_link_tags(self) -> list[tuple[str, ...]]:
        return list_member_names(self.link_tags or {}, self.link_count)

    def list_site_tags(self) -> list[tuple[str, ...]]:
        return list_member_names(self.site_tags or {}, self.site_count)

    def find_tagged_links(self, tags: Iterable[str]) -> BoolArray:
        """Return for each link whether it has one of ``tags``."""
        return _select_tagged(self.link_tags or {}, tags, self.link_count)

    def find_tagged_sites(self, tags: Iterable[str]) -> BoolArray:
        """Return for each site whether it has one of ``tags``."""
        return _select_tagged(self.site_tags or {}, tags, self.site_count)

    def find_groups_within(self, links: Collection[int]) -> list[str]:
        """Return the groups whose links are all in ``links``, apart from retired ones."""
        members = {name: set(each) - self.retired_links for name, each in self.group_links.items()}
        return [name for name, each in members.items() if each and all(e in links for e in each)]

    def is_same_network(self, other: "Topology") -> bool:
        """Shared-risk groups, circuit IDs and tags may differ: they change no site or link."""
        renamed = replace(self, risk_groups=other.risk_groups, circuit_ids=other.circuit_ids)
        renamed = replace(renamed, link_tags=other.link_tags, site_tags=other.site_tags)
        return compute_digest(renamed) == compute_digest(other)

    def has_same_arcs(self, other: "Topology") -> bool:
        return (
            (self.site_names, self.router_names) == (other.site_names, other.router_names)
            and np.array_equal(self.router_site, other.router_site)
            and np.array_equal(self.arc_tail, other.arc_tail)
        )

    def get_site_index(self, site_name: str) -> int:
        if site_name not in self.site_names:
            raise InputError(f"site {site_name!r} is not in the topology")
        return self.site_names.index(site_name)

    def get_router_index(self, router_name: str) -> int:
        if router_name in self.router_names:
            return self.router_names.index(router_name)
        if router_name in self.site_names:
            routers = self.find_site_routers(self.get_site_index(router_name))
            names = ", ".join(self.router_names[router] for router in routers)
            raise InputError(f"{router_name!r} is a site; expected one of its routers: {names}")
        noun = "router" if self.has_routers else "site"
        raise InputError(f"{noun} {router_name!r} is not in the topology")

    def find_site_routers(self, site: int) -> list[int]:
        return np.flatnonzero(self.router_site == site).tolist()

    def find_router_links(self, router: int) -> list[int]:
        return np.flatnonzero((self.link_source == router) | (self.link_target == router)).tolist()

    def find_site_links(self, site: int) -> list[int]:
        """Return the links of every router of ``site``."""
        is_inside = self.router_site == site
        return np.flatnonzero(is_inside[self.link_source] | is_inside[self.link_target]).tolist()

    def find_sibling_links(self, router: int) -> dict[int, frozenset[int]]:
        """Return the links with capacity of each other router of ``router``'s site."""
        return {
            each: frozenset(self.find_router_links(each)) - self.retired_links
            for each in self.find_site_routers(self.router_site[router])
            if each != router
        }

    def find_sites_with(self, is_selected: BoolArray) -> BoolArray:
        """Return for each site whether ``is_selected[router]`` holds for any of its routers."""
        return np.bincount(self.router_site[is_selected], minlength=self.site_count) > 0

    def find_bundle_links(self, bundle: int) -> list[int]:
        return np.flatnonzero(self.link_bundle == bundle).tolist()

    def find_arc(self, source_name: str, target_name: str) -> int:
        source, target = map(self.get_router_index, (source_name, target_name))
        is_selected = (self.arc_tail == source) & (self.arc_head == target)
        if not is_selected.any():
            raise InputError(f"no link joins {source_name!r} and {target_name!r}")
        return int(is_selected.argmax())

    def find_outgoing_arcs(self, router: int) -> IntArray:
        """Return the arcs from ``router`` to its neighbours, ascending."""
        return np.flatnonzero((self.arc_tail == router) & (self.arc_head != router))

    def find_reachable_routers(self, sources: Iterable[int], is_usable: BoolArray) -> BoolArray:
        """Return whether arcs with ``is_usable[arc]`` lead from ``sources`` to each router."""
        is_reachable = np.zeros(self.router_count, bool)
        frontier: IntArray = np.fromiter(sources, np.int32)
        if np.array_equal(is_usable[::2], is_usable[1::2]):
            component = self.find_components(is_usable)
            is_reachable[component[frontier]] = True
            return is_reachable.take(component)
        while len(frontier):
            is_reachable[frontier] = True
            is_leaving = is_usable & is_reachable[self.arc_tail] & ~is_reachable[self.arc_head]
            frontier = self.arc_head[is_leaving]
        return is_reachable

    def find_components(self, is_usable: BoolArray) -> IntArray:
        """Return the lowest router connected to each. Both arcs of a bundle must agree.

        One change of link state has several callers, which share the result and must not modify it.
        """
        return _find_components(self, is_usable[::2].tobytes())

    def _compute_member_weights(self, down_links: Collection[int]) -> FloatArray:
        """Return ``[link, direction]``: the live capacity, or 1 in an arc that has none."""
        weight = self.compute_link_capacity(down_links)
        weight[self._sum_by_arc(weight)[self.link_arcs] == 0] = 1.0
        return weight

    def _sum_by_arc(self, value: FloatArray) -> FloatArray:
        """``value`` is [link, direction]."""
        return sum_by_index(self.link_arcs.ravel(), value.ravel(), self.arc_count)


@lru_cache(maxsize=4)
def _compute_arc_capacity(topology: Topology, down_links: frozenset[int]) -> FloatArray:
    return topology.compute_arc_capacity(tuple(down_links))


@lru_cache(maxsize=4)
def _find_max_link(links: frozenset[int]) -> int:
    return max(links, default=-1)


@lru_cache(maxsize=4)
def _find_components(topology: Topology, is_bundle_usable: bytes) -> IntArray:
    ends = topology.arc_tail.reshape(-1, 2).compress(np.frombuffer(is_bundle_usable, bool), axis=0)
    first, second = ends.T.astype(np.intp, order="C")
    component = np.arange(topology.router_count)
    while len(first):  # Each round joins components, and keeps the bundles between different ones.
        np.minimum.at(component, np.maximum(first, second), np.minimum(first, second))
        while ((root := component.take(component)) != component).any():
            component = root
        first, second = component.take(first), component.take(second)
        first, second = first[is_crossing := first != second], second[is_crossing]
    return component


def add_links(links: frozenset[int], other_links: Collection[int]) -> frozenset[int]:
    """Return the union; ``links`` itself if nothing is added, which a cache finds faster."""
    return links.union(other_links) if other_links else links


def list_member_names(members: dict[str, tuple[int, ...]], count: int) -> list[tuple[str, ...]]:
    """Return for each of ``count`` indexes the sorted keys of ``members`` that list it."""
    names: list[tuple[str, ...]] = [()] * count
    for name, indexes in sorted(members.items()):
        for index in indexes:
            names[index] += (name,)
    return names


def _select_tagged(
    indexes_by_tag: dict[str, tuple[int, ...]], tags: Iterable[str], count: int
) -> BoolArray:
    is_tagged = np.zeros(count, bool)
    is_tagged[[index for tag in tags for index in indexes_by_tag.get(tag, ())]] = True
    return is_tagged


def compute_utilization(load_gbps: FloatArray, capacity_gbps: FloatArray) -> FloatArray:
    """Traffic sent to an arc with no capacity is loss, not overload, so its utilization is 0."""
    return load_gbps / np.where(capacity_gbps > 0, capacity_gbps, np.inf)
