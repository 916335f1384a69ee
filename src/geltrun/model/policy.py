"""The operator's policy: utilization ceilings, excluded links and latency bounds per pair.

It is unrelated to the SR policies of ``model.plan``. Rules hold names, so they stay valid when a
migration appends sites or links. Their resolution to indexes depends on neither capacity nor link
state. A bundle spreads load over all its members, so a rule on one link binds the whole bundle, in
both directions.
"""

from dataclasses import dataclass, field, replace
from functools import lru_cache

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray
from geltrun.model.classes import CLASS_COUNT, CLASS_NAMES, ClassArray, TrafficClass, fill_classes
from geltrun.model.codec import compute_digest
from geltrun.model.topology import Topology

_CACHE_SIZE = 8


@dataclass(frozen=True)
class SitePairs:
    """The pairs from a site of ``sites`` to one of ``peer_sites``, and the reverse pairs."""

    sites: tuple[str, ...] = ()  # empty: every site
    peer_sites: tuple[str, ...] = ()  # likewise

    def compute_mask(self, topology: Topology) -> BoolArray:
        """Return ``is_selected[source site, target site]``."""
        masks = [
            np.isin(topology.site_names, names) if names else np.ones(topology.site_count, bool)
            for names in (self.sites, self.peer_sites)
        ]
        is_selected = np.outer(*masks)
        return np.logical_or(is_selected, is_selected.T)

    def find_links(self, topology: Topology) -> BoolArray:
        """Return for each link whether its ends are one of the pairs."""
        source, target = topology.router_site[[topology.link_source, topology.link_target]]
        return np.asarray(self.compute_mask(topology)[source, target])

    def __str__(self) -> str:
        if not (self.sites or self.peer_sites):
            return "between any sites"
        groups = (", ".join(names) or "any site" for names in (self.sites, self.peer_sites))
        return "between " + " and ".join(groups)


@dataclass(frozen=True)
class CeilingRule:
    """Applies to the links that any of its last three fields selects, or else to every link."""

    max_utilization: float  # of live capacity; above 0 and at most 1
    is_hard: bool = False  # otherwise traffic exceeds it instead of being dropped
    links: tuple[str, ...] = ()  # as for ``Topology.get_link_index``
    tags: tuple[str, ...] = ()  # a site's tag selects the links of that site
    pairs: SitePairs | None = None  # the links that join those sites

    @property
    def is_network_wide(self) -> bool:
        return not (self.links or self.tags or self.pairs)

    def __str__(self) -> str:
        subjects = [
            *(f"circuit {name.removeprefix('id:')}" for name in self.links),
            *(f"links tagged {tag}" for tag in self.tags),
            *([f"links {self.pairs}"] if self.pairs else []),
        ]
        kind, subject = "hard" if self.is_hard else "soft", ", ".join(subjects) or "every link"
        return f"{kind} ceiling of {100 * self.max_utilization:g}% on {subject}"


@dataclass(frozen=True)
class ExclusionRule:
    """The selected traffic uses no link with one of ``tags``, and transits no site with one.

    It is dropped if no other path is live. It may start or end at a tagged site.
    """

    tags: tuple[str, ...]
    classes: tuple[TrafficClass, ...] = tuple(TrafficClass)
    pairs: SitePairs = SitePairs()

    def __str__(self) -> str:
        names = " and ".join(CLASS_NAMES[each] for each in self.classes)
        subject = "all" if len(self.classes) == CLASS_COUNT else names
        return f"{subject} traffic {self.pairs} excludes {', '.join(self.tags)}"


@dataclass(frozen=True)
class LatencyRule:
    """Replaces the ``LatencyBound`` of the interactive traffic of ``pairs``."""

    max_latency_ms: float
    pairs: SitePairs = SitePairs()

    def __str__(self) -> str:
        return f"interactive traffic {self.pairs} takes at most {self.max_latency_ms:g} ms"


@dataclass(frozen=True, eq=False)
class ArcCeilings:
    """Fractions of live capacity, with ``0 < soft <= hard <= 1``. The arrays are shared."""

    soft: FloatArray  # [arc]; exceeded only instead of dropping traffic
    hard: FloatArray  # [arc]; never exceeded

    @property
    def has_soft_ceiling(self) -> bool:
        return bool((self.soft < self.hard).any())


@dataclass(frozen=True, eq=False)
class ExcludedArcs:
    """Demands in groups with equal exclusions. Group 0 excludes nothing. The arrays are shared."""

    group: IntArray  # [class, source site, target site]
    is_excluded: BoolArray  # [group, arc]

    def get_groups(
        self, source_site: IntArray | int, target_site: IntArray, traffic_class: ClassArray
    ) -> IntArray:
        """Return ``group[demand]``. Traffic without classes is ``DEFAULT``."""
        demand_class = fill_classes(traffic_class, len(target_site))
        group: IntArray = self.group[demand_class, source_site, target_site]
        return group


@dataclass(frozen=True)
class OperatorPolicy:
    """A value that can be compared and hashed. It is false if it has no rule."""

    ceilings: tuple[CeilingRule, ...] = ()
    exclusions: tuple[ExclusionRule, ...] = ()
    latency_bounds: tuple[LatencyRule, ...] = ()
    name: str = field(default="", compare=False)  # for display

    def __bool__(self) -> bool:
        return bool(self.ceilings or self.exclusions or self.latency_bounds)

    def __str__(self) -> str:
        """Identify the policy in one line: its name, a checksum of its rules, and their count."""
        if not (rules := self.describe_rules()):
            return "none"
        checksum = compute_digest((self.ceilings, self.exclusions, self.latency_bounds))[:8]
        summary = rules[0] if len(rules) == 1 else f"{len(rules)} rules"
        return f"{self.name} {checksum} ({summary})".lstrip()

    def describe_rules(self) -> list[str]:
        return list(map(str, (*self.ceilings, *self.exclusions, *self.latency_bounds)))

    @property
    def tags(self) -> frozenset[str]:
        """The tags that any rule names."""
        rules: list[CeilingRule | ExclusionRule] = [*self.ceilings, *self.exclusions]
        return frozenset(tag for rule in rules for tag in rule.tags)

    def has_same_tags(self, first: Topology, second: Topology) -> bool:
        """Return whether each tag of a rule has the same sites and unretired links in both."""

        def list_members(topology: Topology, tag: str) -> tuple[set[int], set[int]]:
            links = set((topology.link_tags or {}).get(tag, ())) - topology.retired_links
            return links, set((topology.site_tags or {}).get(tag, ()))

        return all(list_members(first, tag) == list_members(second, tag) for tag in self.tags)

    def compute_ceilings(self, topology: Topology) -> ArcCeilings:
        """Return each arc's ceilings, which are 1 without a rule.

        Soft and hard rules resolve separately. A rule that selects a link overrides the
        network-wide rule, and the lowest of several such rules applies.
        """
        return _compute_ceilings(self.ceilings, topology)

    def limit_utilization(self, max_utilization: float) -> "OperatorPolicy":
        """Return the policy with a hard ceiling of at most ``max_utilization`` on every link."""
        rules = (
            replace(rule, max_utilization=min(rule.max_utilization, max_utilization))
            for rule in self.ceilings
        )
        return replace(self, ceilings=(*rules, CeilingRule(max_utilization, is_hard=True)))

    def compute_excluded_arcs(self, topology: Topology) -> ExcludedArcs:
        return _compute_excluded_arcs(self.exclusions, topology)

    def compute_pair_latency_bounds(self, topology: Topology) -> FloatArray:
        """Return ``max_latency_ms[source site, target site]``: the lowest rule's, or infinity."""
        return _compute_pair_latency_bounds(self.latency_bounds, topology)


NO_POLICY = OperatorPolicy()


@lru_cache(maxsize=_CACHE_SIZE)
def _compute_ceilings(rules: tuple[CeilingRule, ...], topology: Topology) -> ArcCeilings:
    soft, hard = (
        _resolve_ceiling([rule for rule in rules if rule.is_hard == is_hard], topology)
        for is_hard in (False, True)
    )
    return ArcCeilings(np.minimum(soft, hard), hard)


def _resolve_ceiling(rules: list[CeilingRule], topology: Topology) -> FloatArray:
    default = min((rule.max_utilization for rule in rules if rule.is_network_wide), default=1.0)
    link_ceiling = np.full(topology.link_count, np.inf)
    for rule in rules:
        is_tagged = topology.find_tagged_sites(rule.tags)[topology.router_site]
        is_selected = topology.find_tagged_links(rule.tags)
        is_selected |= is_tagged[topology.link_source] | is_tagged[topology.link_target]
        is_selected[[topology.get_link_index(name) for name in rule.links]] = True
        if rule.pairs:
            is_selected |= rule.pairs.find_links(topology)
        link_ceiling[is_selected] = np.minimum(link_ceiling[is_selected], rule.max_utilization)
    ceiling = np.full(topology.arc_count, np.inf)
    np.minimum.at(ceiling, topology.link_arcs, link_ceiling[:, None])
    return np.where(np.isfinite(ceiling), ceiling, default)


@lru_cache(maxsize=_CACHE_SIZE)
def _compute_excluded_arcs(rules: tuple[ExclusionRule, ...], topology: Topology) -> ExcludedArcs:
    group = np.zeros((CLASS_COUNT, topology.site_count, topology.site_count), np.int32)
    masks = [np.zeros(topology.arc_count, bool)]
    groups_by_mask = {masks[0].tobytes(): 0}
    tail_site = topology.router_site[topology.arc_tail]

    def add_exclusion(is_selected: BoolArray, is_excluded: BoolArray) -> None:
        successor = np.arange(len(masks), dtype=np.int32)
        for previous in np.unique(group[is_selected]).tolist():
            mask = masks[previous] | is_excluded
            successor[previous] = groups_by_mask.setdefault(mask.tobytes(), len(masks))
            if successor[previous] == len(masks):
                masks.append(mask)
        group[is_selected] = successor[group[is_selected]]

    for rule in rules:
        is_selected = np.zeros(group.shape, bool)
        is_selected[list(rule.classes)] = rule.pairs.compute_mask(topology)
        is_tagged_arc = np.zeros(topology.arc_count, bool)
        is_tagged_arc[topology.link_arcs[topology.find_tagged_links(rule.tags)]] = True
        is_tagged_site = topology.find_tagged_sites(rule.tags)
        is_transit = is_tagged_site[tail_site]
        add_exclusion(is_selected & ~is_tagged_site[:, None], is_tagged_arc | is_transit)
        for site in np.flatnonzero(is_tagged_site).tolist():
            is_source = np.arange(topology.site_count)[:, None] == site
            add_exclusion(is_selected & is_source, is_tagged_arc | is_transit & (tail_site != site))
    used_groups = np.union1d(group, [0])
    return ExcludedArcs(
        np.searchsorted(used_groups, group).astype(np.int32), np.array(masks)[used_groups]
    )


@lru_cache(maxsize=_CACHE_SIZE)
def _compute_pair_latency_bounds(rules: tuple[LatencyRule, ...], topology: Topology) -> FloatArray:
    bound_ms = np.full((topology.site_count, topology.site_count), np.inf)
    for rule in rules:
        np.minimum(
            bound_ms, rule.max_latency_ms, out=bound_ms, where=rule.pairs.compute_mask(topology)
        )
    return bound_ms
