"""The paths that a plan may use: live, within the segment depth, and around drained sites."""

from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray, build_offsets
from geltrun.model.deployment import Network
from geltrun.model.paths import PathSet
from geltrun.model.traffic import Demands
from geltrun.solver.backup_paths import find_backup_paths
from geltrun.solver.compiled_paths import compile_paths, merge_paths
from geltrun.solver.paths import find_transit_sites, search_paths
from geltrun.te.latency import compute_relative_latency


@dataclass(frozen=True, eq=False)
class PathFinder:
    """Every result is grouped by ``demands``, which has no classes."""

    network: Network
    demands: Demands
    capacity_gbps: FloatArray  # [arc], 0 if dead or drained
    drained_sites: frozenset[int] = frozenset()  # they source and sink traffic, but relay none

    @cached_property
    def shortest_paths(self) -> PathSet:
        """Each demand's path of the lowest latency."""
        return self.find_cheapest_paths(self.network.topology.arc_latency_ms)

    def has_same_graph(self, other: "PathFinder") -> bool:
        """Return whether both have the same pairs, and the same usable paths for them."""
        return (
            self.network.topology is other.network.topology
            and self.network.max_segment_depth == other.network.max_segment_depth
            and self.drained_sites == other.drained_sites
            and np.array_equal(self.capacity_gbps > 0, other.capacity_gbps > 0)
            and np.array_equal(self.demands.source, other.demands.source)
            and np.array_equal(self.demands.target, other.demands.target)
        )

    def reuse_shortest_paths(self, other: "PathFinder") -> None:
        """Fill the cache of ``shortest_paths`` from ``other``, which has the same graph."""
        vars(self)["shortest_paths"] = other.shortest_paths

    def collect_paths(self, candidates: PathSet) -> PathSet:
        """Return each demand's path of least latency cost, and then its other usable candidates."""
        cheapest = self.find_cheapest_paths(compute_relative_latency(self.network.topology))
        return merge_paths(cheapest, self.select_usable_paths(candidates)[0]).paths

    def select_usable_paths(
        self, paths: PathSet, is_selected: BoolArray | bool = True
    ) -> tuple[PathSet, IntArray]:
        """Also return their indexes. ``paths`` may cover any pairs, sorted by (source, target)."""
        topology, paths = self.network.topology, compile_paths(paths)
        first_arc = paths.arc.take(paths.path_offset[:-1])
        last_arc = paths.arc.take(paths.path_offset[1:] - 1)
        demand = self._find_demands(
            topology.arc_tail.take(first_arc), topology.arc_head.take(last_arc)
        )
        is_usable = is_selected & (demand >= 0)
        if self.drained_sites or not self.capacity_gbps.all():
            # Only the first arc may leave a drained site.
            is_drained = self._is_from_drained_site
            blocked_count = paths.sum_along_paths(is_drained + 2.0 * (self.capacity_gbps == 0))
            is_usable &= blocked_count == is_drained.take(first_arc)
        index = np.flatnonzero(is_usable)
        path_count = np.bincount(demand[index], minlength=len(self.demands.source))
        return paths.gather_paths(build_offsets(path_count), index), index

    def find_cheapest_paths(
        self, arc_weight: FloatArray, max_weight: FloatArray | float = np.inf
    ) -> PathSet:
        """Return each demand's path of least weight, if that is below ``max_weight``."""
        pairs, depth = (self.demands.source, self.demands.target), self.network.max_segment_depth
        weight = self._close_dead_arcs(arc_weight)
        return search_paths(
            self.network.topology, weight, *pairs, depth, max_weight, self.drained_sites
        )[0]

    def find_last_hop_paths(
        self, arc_weight: FloatArray, budget_gbps: FloatArray, path_count: IntArray
    ) -> PathSet:
        """Return the shortest path over each of a target's ``path_count[demand]`` widest arcs."""
        topology, demands = self.network.topology, self.demands
        weight = self._close_dead_arcs(arc_weight)
        arcs = np.flatnonzero(np.isfinite(weight) & ~self._is_from_drained_site)
        arcs = arcs[np.lexsort((-budget_gbps[arcs], topology.arc_head[arcs]))]
        in_degree = np.bincount(topology.arc_head[arcs], minlength=topology.router_count)
        path_count = np.minimum(path_count, in_degree.take(demands.target))
        offset = build_offsets(path_count)
        shift = build_offsets(in_degree).take(demands.target) - offset[:-1]
        last_arc = arcs.take(shift.repeat(path_count) + np.arange(offset[-1]))
        pairs = demands.source.repeat(path_count), topology.arc_tail.take(last_arc)
        depth = self.network.max_segment_depth - 1
        paths, _ = search_paths(
            topology, weight, *pairs, depth, np.inf, self.drained_sites, last_arc
        )
        return replace(paths, demand_offset=paths.demand_offset.take(offset))

    def find_backup_paths(
        self, arc_weight: FloatArray, primaries: PathSet, path_count: IntArray
    ) -> PathSet:
        """Return ``path_count[demand]`` paths, with repeats, that avoid their primary's risks."""
        topology, depth = self.network.topology, self.network.max_segment_depth
        weight = self._close_dead_arcs(arc_weight)
        return find_backup_paths(topology, weight, primaries, path_count, depth, self.drained_sites)

    @cached_property
    def _is_from_drained_site(self) -> BoolArray:
        topology = self.network.topology
        return ~find_transit_sites(topology.router_count, self.drained_sites).take(
            topology.arc_tail
        )

    def _close_dead_arcs(self, arc_weight: FloatArray) -> FloatArray:
        return np.where(self.capacity_gbps > 0, arc_weight, np.inf)

    def _find_demands(self, source: IntArray, target: IntArray) -> IntArray:
        """Return each pair's index in ``demands``, or -1. Row 0 is for sites without a demand."""
        demands, site_count = self.demands, self.network.topology.site_count
        is_source = np.bincount(demands.source, minlength=site_count) > 0
        row_start = np.cumsum(is_source) * is_source * site_count
        table = np.full(row_start.max() + site_count, -1)
        table[row_start.take(demands.source) + demands.target] = np.arange(len(demands.source))
        return table.take(row_start.take(source) + target)
