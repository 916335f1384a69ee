"""The paths that a plan may use: live, within the segment depth, and around drained sites."""

from dataclasses import dataclass
from functools import cached_property

import numpy as np

from geltrun.model.arrays import (
    BoolArray,
    FloatArray,
    IntArray,
    build_offsets,
    expand_offsets,
    sum_by_index,
)
from geltrun.model.deployment import Network
from geltrun.model.paths import PathSet
from geltrun.model.traffic import Demands, match_pairs
from geltrun.solver.paths import compute_demand_minimum, merge_paths, search_paths

_MIN_PRICED_GAIN = 0.01


@dataclass(frozen=True, eq=False)
class PathFinder:
    """Every result is grouped by ``demands``."""

    network: Network
    demands: Demands
    capacity_gbps: FloatArray  # [arc], 0 if dead or drained
    drained_sites: frozenset[int] = frozenset()  # they source and sink traffic, but relay none

    def collect_paths(self, candidates: PathSet, arc_weight: FloatArray) -> PathSet:
        """Return each demand's shortest path, followed by its other usable candidates."""
        shortest = self._search_paths(arc_weight, self.demands.source, self.demands.target)
        return merge_paths(shortest, self.select_usable_paths(candidates)).paths

    def select_usable_paths(self, paths: PathSet) -> PathSet:
        """``paths`` may cover any pairs, in ascending order of (source, target)."""
        topology = self.network.topology
        source = topology.arc_tail[paths.arc[paths.path_offset[:-1]]]
        target = topology.arc_head[paths.arc[paths.path_offset[1:] - 1]]
        demand = match_pairs(source, target, self.demands)
        paths, demand = paths.select_paths(demand >= 0), demand[demand >= 0]
        is_hop_blocked = self._is_from_drained_site[paths.arc]
        is_hop_blocked[paths.path_offset[:-1]] = False
        is_hop_blocked |= self.capacity_gbps[paths.arc] == 0
        return self._group_unblocked_paths(paths, demand, is_hop_blocked)

    def add_priced_paths(
        self, paths: PathSet, arc_weight: FloatArray, min_gain: float = _MIN_PRICED_GAIN
    ) -> PathSet:
        """Add each demand's shortest path where it improves on all of the demand's paths."""
        best_weight = compute_demand_minimum(paths, paths.sum_along_paths(arc_weight))
        added = self._search_paths(
            arc_weight, self.demands.source, self.demands.target, best_weight - min_gain
        )
        return merge_paths(paths, added).paths

    def find_last_hop_paths(
        self, arc_weight: FloatArray, budget_gbps: FloatArray, path_count: IntArray
    ) -> PathSet:
        """Return the shortest path over each of a target's ``path_count[demand]`` widest arcs."""
        topology, target = self.network.topology, self.demands.target
        arcs = np.flatnonzero(np.isfinite(arc_weight) & ~self._is_from_drained_site)
        arcs = arcs[np.lexsort((-budget_gbps[arcs], topology.arc_head[arcs]))]
        degree = np.bincount(topology.arc_head[arcs], minlength=topology.site_count)
        offset = build_offsets(np.minimum(path_count, degree[target]))
        demand = expand_offsets(offset)
        rank = np.arange(len(demand)) - offset[demand]
        last_arc = arcs[build_offsets(degree)[target[demand]] + rank]

        source, last_site = self.demands.source[demand], topology.arc_tail[last_arc]
        prefixes = self._search_paths(arc_weight, source, last_site, reserved_hops=1)
        prefix_offset = prefixes.path_offset[prefixes.demand_offset]
        paths = PathSet(
            offset,
            build_offsets(np.diff(prefix_offset) + 1),
            np.insert(prefixes.arc, prefix_offset[1:], last_arc),
        )
        # Block a prefix that passes the target, and a last hop that no prefix reaches.
        hop_tail = topology.arc_tail[paths.arc]
        is_hop_blocked = hop_tail == target[demand][paths.hop_path]
        is_hop_blocked[paths.path_offset[:-1]] |= hop_tail[paths.path_offset[:-1]] != source
        return self._group_unblocked_paths(paths, demand, is_hop_blocked)

    @cached_property
    def _is_from_drained_site(self) -> BoolArray:
        return np.isin(self.network.topology.arc_tail, list(self.drained_sites))

    def _group_unblocked_paths(
        self, paths: PathSet, path_demand: IntArray, is_hop_blocked: BoolArray
    ) -> PathSet:
        is_usable = sum_by_index(paths.hop_path, is_hop_blocked * 1.0, paths.path_count) == 0
        selected = paths.select_paths(is_usable)
        path_count = np.bincount(path_demand[is_usable], minlength=len(self.demands.source))
        return PathSet(build_offsets(path_count), selected.path_offset, selected.arc)

    def _search_paths(
        self,
        arc_weight: FloatArray,
        source: IntArray,
        target: IntArray,
        max_weight: FloatArray | float = np.inf,
        reserved_hops: int = 0,
    ) -> PathSet:
        topology = self.network.topology
        max_hops = self.network.max_segment_depth - reserved_hops

        def search_around(is_blocked: BoolArray, source: IntArray, target: IntArray) -> PathSet:
            weight = np.where(is_blocked | (self.capacity_gbps == 0), np.inf, arc_weight)
            return search_paths(topology, weight, source, target, max_hops, max_weight)[0]

        paths = search_around(self._is_from_drained_site, source, target)
        for site in sorted(self.drained_sites):
            # Only its own demands may leave a drained site. The others become self pairs here.
            is_blocked = self._is_from_drained_site & (topology.arc_tail != site)
            own_target = np.where(source == site, target, site)
            own_paths = search_around(is_blocked, np.full_like(source, site), own_target)
            paths = merge_paths(paths, own_paths).paths
        return paths
