"""The paths that a plan may use: live, and within its ``PathConstraints``."""

from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray, build_offsets
from geltrun.model.classes import NO_CLASSES, ClassArray, select_classes
from geltrun.model.deployment import Network
from geltrun.model.path_constraints import NOT_DRAINED, PathConstraints
from geltrun.model.paths import PathSet
from geltrun.model.traffic import Demands
from geltrun.solver.backup_paths import find_backup_paths
from geltrun.solver.compiled_paths import CompiledPathSet, compile_paths, merge_paths
from geltrun.solver.path_search import ROOT_COUNT
from geltrun.solver.paths import (
    DemandIndex,
    find_paths_over_arcs,
    search_by_exclusions,
    search_paths,
    search_paths_backward,
)
from geltrun.te.latency import compute_relative_latency

# With this many times more sources than sites, a search from the sites is faster.
_BACKWARD_FACTOR = 2


@dataclass(frozen=True, eq=False)
class PathFinder:
    """Every result is grouped by ``demands``, whose classes select their exclusions."""

    network: Network
    demands: Demands
    capacity_gbps: FloatArray  # [arc], 0 if dead or drained
    constraints: PathConstraints

    @cached_property
    def shortest_paths(self) -> PathSet:
        """Each demand's path of the lowest latency."""
        return self.find_cheapest_paths(self.network.routing_latency_ms)

    @cached_property
    def _max_latency_ms(self) -> FloatArray:
        """[demand], the bound of its interactive traffic."""
        network, paths, demands = self.network, self.shortest_paths, self.demands
        lowest_ms = paths.sum_by_demand(paths.sum_along_paths(network.topology.arc_max_latency_ms))
        return network.compute_latency_bound(lowest_ms, demands.source, demands.target)

    def find_unbounded_paths(self, paths: PathSet) -> BoolArray:
        """Return the paths above the latency bound of their demand's interactive traffic."""
        latency_ms = paths.sum_along_paths(self.network.topology.arc_max_latency_ms)
        return latency_ms > self._max_latency_ms.take(paths.path_demand)

    def has_same_graph(self, other: "PathFinder") -> bool:
        """Return whether both have the same pairs, and the same usable paths for them."""
        return (
            self.network.topology is other.network.topology
            and self.constraints == other.constraints
            and np.array_equal(self.capacity_gbps > 0, other.capacity_gbps > 0)
            and np.array_equal(self.demands.source, other.demands.source)
            and np.array_equal(self.demands.target, other.demands.target)
            and np.array_equal(self.demands.pair_class, other.demands.pair_class)
        )

    def reuse_shortest_paths(self, other: "PathFinder") -> None:
        """Fill the cache of ``shortest_paths`` from ``other``, which has the same graph."""
        vars(self)["shortest_paths"] = other.shortest_paths

    def collect_paths(self, candidates: PathSet) -> PathSet:
        """Return each demand's path of least latency cost, and then its other usable candidates."""
        cheapest = self.find_cheapest_paths(compute_relative_latency(self.network.topology))
        usable = [
            self.select_usable_paths(candidates, np.full(candidates.demand_count, traffic_class))[0]
            for traffic_class in np.unique(self.demands.pair_class)
        ]
        return merge_paths(cheapest, *usable).paths

    def find_usable_paths(self, paths: PathSet, traffic_class: ClassArray) -> BoolArray:
        """``traffic_class`` is by demand of ``paths``."""
        topology = self.network.topology
        is_usable = ~self.constraints.find_violating_paths(topology, paths, traffic_class)
        if not self.capacity_gbps.all():
            is_usable &= paths.sum_along_paths(1.0 * (self.capacity_gbps == 0)) == 0
        return is_usable

    def select_usable_paths(
        self, paths: PathSet, traffic_class: ClassArray, is_selected: BoolArray | bool = True
    ) -> tuple[PathSet, IntArray]:
        """Also return their indexes. ``paths`` may cover any pairs.

        ``traffic_class`` is by demand of ``paths``. ``demands`` is a result of ``merge_classes``.
        """
        topology, paths = self.network.topology, compile_paths(paths)
        first_arc = paths.arc.take(paths.path_offset[:-1])
        last_arc = paths.arc.take(paths.path_offset[1:] - 1)
        ends = topology.arc_tail.take(first_arc), topology.arc_head_site.take(last_arc)
        if self.demands.has_classes:
            path_class = select_classes(traffic_class, paths.path_demand)
            pairs = Demands(*ends, np.zeros(paths.path_count), path_class)
            demand = self.constraints.find_merged_demands(topology, pairs, self.demands)
        else:
            demand, traffic_class = self._find_demands(*ends), NO_CLASSES
        is_usable = is_selected & (demand >= 0) & self.find_usable_paths(paths, traffic_class)
        index = np.flatnonzero(is_usable)
        if (np.diff(demand[index]) < 0).any():
            index = index[np.argsort(demand[index], kind="stable")]
        path_count = np.bincount(demand[index], minlength=len(self.demands.source))
        return paths.gather_paths(build_offsets(path_count), index), index

    def find_cheapest_paths(
        self, arc_weight: FloatArray, max_weight: FloatArray | float = np.inf
    ) -> PathSet:
        """Return each demand's path of least weight, if that is below ``max_weight``.

        A live arc of infinite weight is full. That leaves a demand without a path, and does not
        make a drained router its last resort.
        """
        paths = self._search_paths(arc_weight, max_weight)
        if self.constraints.drained_routers and np.isinf(arc_weight[self.capacity_gbps > 0]).any():
            is_drained = self.constraints.find_drained_ends(self.network.topology, paths)
            if is_drained.any():
                paths = paths.select_paths(~is_drained | self._is_last_resort[paths.path_demand])
        return paths

    @cached_property
    def _is_last_resort(self) -> BoolArray:
        """[demand], whether only a drained router of its target has a permitted live path."""
        paths = self.shortest_paths
        is_drained = self.constraints.find_drained_ends(self.network.topology, paths)
        return paths.sum_by_demand(1.0 * is_drained) > 0

    def _search_paths(self, arc_weight: FloatArray, max_weight: FloatArray | float) -> PathSet:
        demands, weight = self.demands, self._close_dead_arcs(arc_weight)
        index: DemandIndex = slice(None)
        if isinstance(max_weight, np.ndarray) and not (is_searched := max_weight > 0).all():
            index = np.flatnonzero(is_searched)
            max_weight = max_weight.take(index)
        pairs = demands.source[index], demands.target[index]
        options = self.constraints, select_classes(demands.traffic_class, index)
        topology = self.network.topology
        source_count = np.count_nonzero(np.diff(pairs[0]))
        if (
            source_count > _BACKWARD_FACTOR * max(topology.site_count, ROOT_COUNT)
            and not self.constraints.drained_routers
        ):
            paths = search_paths_backward(topology, weight, *pairs, max_weight, *options)
        else:
            paths, _ = search_paths(topology, weight, *pairs, max_weight, *options)
        if isinstance(index, slice):
            return paths
        return replace(
            paths, demand_offset=paths.demand_offset.take(build_offsets(is_searched.view(np.int8)))
        )

    def find_last_hop_paths(
        self, arc_weight: FloatArray, budget_gbps: FloatArray, path_count: IntArray
    ) -> PathSet:
        """Return the shortest path over each of a target's ``path_count[demand]`` widest arcs."""

        def search(weight: FloatArray, index: DemandIndex) -> CompiledPathSet:
            demands = self.demands.select_pairs(index)
            return self._search_last_hops(weight, budget_gbps, demands, path_count[index])

        return self._search_by_exclusions(arc_weight, search)

    def _search_last_hops(
        self, weight: FloatArray, budget_gbps: FloatArray, demands: Demands, path_count: IntArray
    ) -> CompiledPathSet:
        topology = self.network.topology
        is_allowed = (
            self.constraints.compute_drain_groups(topology)[topology.arc_tail] == NOT_DRAINED
        )
        is_allowed &= self.constraints.find_egress_routers(topology)[topology.arc_head]
        is_allowed &= topology.is_long_haul
        arcs = np.flatnonzero(np.isfinite(weight) & is_allowed)
        arcs = arcs[np.lexsort((-budget_gbps[arcs], topology.arc_head_site[arcs]))]
        in_degree = np.bincount(topology.arc_head_site[arcs], minlength=topology.site_count)
        path_count = np.minimum(path_count, in_degree.take(demands.target))
        offset = build_offsets(path_count)
        shift = build_offsets(in_degree).take(demands.target) - offset[:-1]
        last_arc = arcs.take(shift.repeat(path_count) + np.arange(offset[-1]))
        source = demands.source.repeat(path_count)
        paths = find_paths_over_arcs(topology, weight, source, last_arc, self.constraints)
        return replace(paths, demand_offset=paths.demand_offset.take(offset))

    def find_backup_paths(
        self, arc_weight: FloatArray, primaries: PathSet, path_count: IntArray
    ) -> PathSet:
        """Return ``path_count[demand]`` paths that avoid their primary's risks, and any bypass."""
        topology = self.network.topology

        def search(weight: FloatArray, index: DemandIndex) -> CompiledPathSet:
            selected = primaries if isinstance(index, slice) else primaries.select_demands(index)
            return find_backup_paths(
                topology, weight, selected, path_count[index], self.constraints
            )

        return self._search_by_exclusions(arc_weight, search)

    def _search_by_exclusions(
        self, arc_weight: FloatArray, search: Callable[[FloatArray, DemandIndex], CompiledPathSet]
    ) -> PathSet:
        demands, weight = self.demands, self._close_dead_arcs(arc_weight)
        pairs = demands.source, demands.target, demands.traffic_class
        return search_by_exclusions(self.network.topology, weight, pairs, self.constraints, search)

    def _close_dead_arcs(self, arc_weight: FloatArray) -> FloatArray:
        return np.where(self.capacity_gbps > 0, arc_weight, np.inf)

    def _find_demands(self, source: IntArray, target: IntArray) -> IntArray:
        """Return each pair's index in ``demands``, or -1. Row 0 is for routers without a demand."""
        demands, site_count = self.demands, self.network.topology.site_count
        is_source = np.bincount(demands.source, minlength=self.network.topology.router_count) > 0
        row_start = np.cumsum(is_source) * is_source * site_count
        table = np.full(row_start.max() + site_count, -1)
        table[row_start.take(demands.source) + demands.target] = np.arange(len(demands.source))
        return table.take(row_start.take(source) + target)
