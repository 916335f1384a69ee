"""What a path must satisfy besides using live arcs. Every path search takes one such value.

No path transits a drained router, and none ends at one unless it can reach no other router of its
target site. If all routers of a site are drained, they still receive and relay its own traffic,
except for the withdrawn ones, unless those are all of them.

No path uses an arc that the operator excludes for its pair and class. So the classes of a pair are
one demand of a solve only as far as they have equal exclusions: see ``merge_classes``.
"""

from dataclasses import dataclass, replace
from functools import lru_cache
from typing import Protocol

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray, sum_by_index
from geltrun.model.classes import CLASS_COUNT, NO_CLASSES, ClassArray, select_classes
from geltrun.model.paths import PathSet
from geltrun.model.policy import ExcludedArcs, ExclusionRule, OperatorPolicy
from geltrun.model.topology import Topology
from geltrun.model.traffic import Demands, match_pairs, split_pair_keys

NOT_DRAINED = -1


class Drains(Protocol):
    """A ``LinkState`` or an ``Intent``."""

    @property
    def drained_sites(self) -> frozenset[int]: ...

    @property
    def withdrawn_routers(self) -> frozenset[int]: ...

    @property
    def stranded_routers(self) -> frozenset[int]: ...


@dataclass(frozen=True)
class PathConstraints:
    max_hops: int | None = None  # None: no limit
    drained_routers: frozenset[int] = frozenset()
    exclusions: tuple[ExclusionRule, ...] = ()
    withdrawn_routers: frozenset[int] = frozenset()  # the drained ones that siblings replace
    # The drained ones that a plan in force may still use. Path searches ignore this.
    pending_routers: frozenset[int] = frozenset()

    def replace_drains(self, drains: Drains) -> "PathConstraints":
        routers = drains.withdrawn_routers | drains.stranded_routers
        return replace(self, drained_routers=drains.drained_sites, withdrawn_routers=routers)

    def remove_hop_limit(self) -> "PathConstraints":
        return replace(self, max_hops=None)

    def get_max_hops(self, topology: Topology) -> int:
        return topology.router_count if self.max_hops is None else int(self.max_hops)

    def compute_drain_groups(self, topology: Topology) -> IntArray:
        """Return ``group[router]``. A drained router relays only for sources of its own group.

        The routers that serve a wholly drained site have its index, and any other drained router
        has ``site_count`` plus its own index.
        """
        return _compute_drain_groups(topology, self.drained_routers, self.withdrawn_routers)

    def find_egress_routers(self, topology: Topology) -> BoolArray:
        """Return the routers at which a path should end."""
        is_egress = self.compute_drain_groups(topology) < topology.site_count
        return self._add_pending_routers(is_egress)

    def find_drained_ends(self, topology: Topology, paths: PathSet) -> BoolArray:
        """Return the paths that end at a drained router whose siblings replace it."""
        last_router = topology.arc_head.take(paths.arc.take(paths.path_offset[1:] - 1))
        return ~self.find_egress_routers(topology).take(last_router)

    def find_transit_routers(self, topology: Topology, source: int) -> BoolArray:
        """Return the routers that a path from ``source`` may leave."""
        group = self.compute_drain_groups(topology)
        return self._add_pending_routers((group == NOT_DRAINED) | (group == group[source]))

    def _add_pending_routers(self, is_open: BoolArray) -> BoolArray:
        """During a migration, the drains can name routers of a later topology."""
        is_open[[each for each in self.pending_routers if each < len(is_open)]] = True
        return is_open

    def list_avoided_routers(self, topology: Topology, source: int) -> frozenset[int]:
        """Return the routers that a path from ``source`` may not leave."""
        if not (self.drained_routers and topology.has_routers):
            return self.drained_routers - self.pending_routers - {source}
        return frozenset(np.flatnonzero(~self.find_transit_routers(topology, source)).tolist())

    def find_closed_paths(
        self, topology: Topology, source: int, paths: PathSet, width_gbps: FloatArray
    ) -> BoolArray:
        """Return the ``paths`` that ``source`` leaves for the drains, if it gets no others.

        They transit a drained router, or end at one that their demand does not need. It needs it if
        none of its paths to a sibling has a positive ``width_gbps[arc]``.
        """
        is_transit = self.find_transit_routers(topology, source).take(topology.arc_tail)
        is_closed: BoolArray = paths.compute_path_minimum(1.0 * is_transit) == 0
        if (is_drained := self.find_drained_ends(topology, paths)).any():
            is_live = (paths.compute_path_minimum(width_gbps) > 0) & ~is_closed
            has_sibling_path = paths.sum_by_demand(1.0 * (is_live & ~is_drained)) > 0
            is_closed |= is_drained & has_sibling_path.take(paths.path_demand)
        return is_closed

    def list_used_routers(
        self, topology: Topology, source: int, paths: PathSet, avoided_routers: frozenset[int]
    ) -> frozenset[int]:
        """Return the routers whose drain is not complete while ``source`` has ``paths``.

        It sends nothing through ``avoided_routers``, but still uses the paths that end there.
        """
        group = self.compute_drain_groups(topology)
        tails = topology.arc_tail[paths.arc]
        tails = tails[(group[tails] == NOT_DRAINED) | (group[tails] != group[source])]
        ends = topology.arc_head[paths.arc[paths.path_offset[1:] - 1]]
        ends = ends[~self.find_egress_routers(topology)[ends]] if topology.has_routers else ends[:0]
        return (frozenset(tails.tolist()) - avoided_routers).union(ends.tolist()) - {source}

    def find_drained_transits(self, topology: Topology, paths: PathSet) -> BoolArray:
        """Return the paths that transit a drained router."""
        is_violating = np.zeros(paths.path_count, bool)
        if self.drained_routers:
            hop_group = self.compute_drain_groups(topology).take(topology.arc_tail).take(paths.arc)
            hops = np.flatnonzero(hop_group != NOT_DRAINED)
            path = paths.hop_path[hops]
            is_violating[path[hop_group[hops] != hop_group[paths.path_offset[path]]]] = True
        return is_violating

    def compute_excluded_arcs(self, topology: Topology) -> ExcludedArcs:
        return OperatorPolicy(exclusions=self.exclusions).compute_excluded_arcs(topology)

    def group_by_exclusions(
        self, topology: Topology, source: IntArray, target: IntArray, traffic_class: ClassArray
    ) -> list[tuple[IntArray, BoolArray]]:
        """Partition the demands. Return each part's ascending indexes and ``is_excluded[arc]``."""
        if not (self.exclusions and len(source)):
            return [(np.arange(len(source)), np.zeros(topology.arc_count, bool))]
        excluded = self.compute_excluded_arcs(topology)
        group = excluded.get_groups(topology.router_site.take(source), target, traffic_class)
        return [
            (np.flatnonzero(group == index), excluded.is_excluded[index])
            for index in np.flatnonzero(np.bincount(group))
        ]

    def find_excluded_paths(
        self, topology: Topology, paths: PathSet, traffic_class: ClassArray
    ) -> BoolArray:
        """Return the paths that use an excluded arc. ``traffic_class`` is by their demand."""
        is_violating = np.zeros(paths.path_count, bool)
        if self.exclusions:
            hops = self.find_excluded_hops(topology, paths, traffic_class)
            is_violating[paths.hop_path[hops]] = True
        return is_violating

    def find_excluded_hops(
        self, topology: Topology, paths: PathSet, traffic_class: ClassArray
    ) -> IntArray:
        """Return the indexes in ``paths.arc`` of the arcs that are excluded for their path."""
        excluded = self.compute_excluded_arcs(topology)
        hops = np.flatnonzero(excluded.is_excluded.any(axis=0).take(paths.arc))
        path = paths.hop_path.take(hops)
        group = excluded.get_groups(
            topology.router_site[topology.arc_tail[paths.arc[paths.path_offset[path]]]],
            topology.arc_head_site[paths.arc[paths.path_offset[path + 1] - 1]],
            select_classes(traffic_class, paths.path_demand[path]),
        )
        return hops.compress(excluded.is_excluded[group, paths.arc[hops]])

    def separates_classes(self, topology: Topology) -> bool:
        """Return whether two classes of any pair have different exclusions."""
        return bool(self.exclusions) and _find_first_classes(self.exclusions, topology) is not None

    def merge_classes(self, topology: Topology, demands: Demands) -> Demands:
        """Sum the classes of each pair that have equal exclusions.

        The result has classes only if ``separates_classes``. Each sum then has the highest class
        with its exclusions, also if ``demands`` lacks that class.
        """
        if not (demands.has_classes and self.separates_classes(topology)):
            return demands.merge_classes()
        key, index = np.unique(
            self.replace_classes(topology, demands).pair_keys, return_inverse=True
        )
        source, target, traffic_class = split_pair_keys(key)
        rate_gbps = sum_by_index(index, demands.rate_gbps, len(key))
        return Demands(source, target, rate_gbps, traffic_class)

    def replace_classes(self, topology: Topology, demands: Demands) -> Demands:
        """Give each demand the class of its sum in ``merge_classes``. Pairs may then repeat."""
        if not self.exclusions or (first := _find_first_classes(self.exclusions, topology)) is None:
            return replace(demands, traffic_class=NO_CLASSES)
        source_site = topology.router_site.take(demands.source)
        return replace(
            demands, traffic_class=first[demands.pair_class, source_site, demands.target]
        )

    def find_merged_demands(
        self, topology: Topology, demands: Demands, merged: Demands
    ) -> IntArray:
        """Return each demand's index in ``merged``, a result of ``merge_classes``, or -1."""
        if merged.has_classes:
            return self.replace_classes(topology, demands).find_pairs_in(merged)
        return match_pairs(demands.source, demands.target, merged)

    def compute_class_rates(
        self, topology: Topology, demands: Demands, merged: Demands
    ) -> FloatArray:
        """Return ``rate_gbps[class, index in merged]`` of ``demands``."""
        rate_gbps = np.zeros((CLASS_COUNT, len(merged.source)))
        index = self.find_merged_demands(topology, demands, merged)
        rate_gbps[demands.pair_class, index] = demands.rate_gbps
        return rate_gbps

    def find_violating_paths(
        self, topology: Topology, paths: PathSet, traffic_class: ClassArray = NO_CLASSES
    ) -> BoolArray:
        """Also select the paths that end at a drained router as a last resort."""
        is_violating = np.diff(paths.path_offset) > self.get_max_hops(topology)
        if self.exclusions:
            is_violating |= self.find_excluded_paths(topology, paths, traffic_class)
        if self.drained_routers:
            is_violating |= self.find_drained_ends(topology, paths)
            is_violating |= self.find_drained_transits(topology, paths)
        return is_violating


NO_CONSTRAINTS = PathConstraints()


@lru_cache(maxsize=4)
def _find_first_classes(rules: tuple[ExclusionRule, ...], topology: Topology) -> IntArray | None:
    """Return ``[class, source site, target site]``, the highest class with equal exclusions.

    Return None if that is the same for all classes.
    """
    group = PathConstraints(exclusions=rules).compute_excluded_arcs(topology).group
    first: IntArray = (group[:, None] == group).argmax(axis=0).astype(np.int8)
    return first if first.any() else None


@lru_cache(maxsize=4)
def _compute_drain_groups(
    topology: Topology, drained_routers: frozenset[int], withdrawn_routers: frozenset[int]
) -> IntArray:
    routers, site = np.arange(topology.router_count), topology.router_site
    is_drained, is_withdrawn = (
        np.isin(routers, list(e)) for e in (drained_routers, withdrawn_routers)
    )
    is_replaced = topology.find_sites_with(~is_drained)[site]
    is_replaced |= is_withdrawn & topology.find_sites_with(~is_withdrawn)[site]
    group = np.where(is_replaced, topology.site_count + routers, site)
    return np.where(is_drained, group, NOT_DRAINED).astype(np.int32)
