"""Paths grouped by demand, as a two-level ragged array of arcs."""

from dataclasses import dataclass
from functools import cached_property
from typing import Self

import numpy as np

from geltrun.model.arrays import (
    BoolArray,
    FloatArray,
    IntArray,
    build_offsets,
    expand_offsets,
    select_rows,
    sum_by_index,
)


@dataclass(frozen=True, eq=False)
class PathSet:
    """A demand may have no path; a path has at least one arc. All arrays are int32."""

    demand_offset: IntArray  # [demand + 1], into the paths
    path_offset: IntArray  # [path + 1], into arc
    arc: IntArray  # [hop], in forwarding order

    @classmethod
    def from_lists(cls, demand_paths: list[list[list[int]]]) -> "PathSet":
        paths = [path for paths in demand_paths for path in paths]
        return cls(
            build_offsets(np.array([len(paths) for paths in demand_paths], np.int32)),
            build_offsets(np.array([len(path) for path in paths], np.int32)),
            np.array([arc for path in paths for arc in path], np.int32),
        )

    @property
    def demand_count(self) -> int:
        return len(self.demand_offset) - 1

    @property
    def path_count(self) -> int:
        return len(self.path_offset) - 1

    @cached_property
    def path_demand(self) -> IntArray:
        """[path], the demand index."""
        return expand_offsets(self.demand_offset)

    @cached_property
    def hop_path(self) -> IntArray:
        """[hop], the path index."""
        return expand_offsets(self.path_offset)

    def compute_arc_load(self, path_flow: FloatArray, arc_count: int) -> FloatArray:
        return sum_by_index(self.arc, path_flow.take(self.hop_path), arc_count)

    def sum_by_demand(self, path_value: FloatArray) -> FloatArray:
        return sum_by_index(self.path_demand, path_value, self.demand_count)

    def sum_along_paths(self, arc_value: FloatArray) -> FloatArray:
        return sum_by_index(self.hop_path, arc_value.take(self.arc), self.path_count)

    def compute_path_minimum(self, arc_value: FloatArray) -> FloatArray:
        hop_value = arc_value.take(self.arc)
        minimum = hop_value.take(self.path_offset[:-1])
        np.minimum.at(minimum, self.hop_path, hop_value)
        return minimum

    def compute_demand_minimum(self, path_value: FloatArray) -> FloatArray:
        """Return the least value among each demand's paths, or ``inf`` if it has none."""
        minimum = np.full(self.demand_count, np.inf)
        np.minimum.at(minimum, self.path_demand, path_value)
        return minimum

    def repeat_by_path(self, demand_value: FloatArray) -> FloatArray:
        return demand_value.take(self.path_demand)

    def rank_paths(self, sort_key: FloatArray) -> IntArray:
        """Return each path's index among its demand's paths, stably sorted by ``sort_key``."""
        # Complex numbers sort lexicographically. Unlike lexsort, this exploits the sorted demands.
        key = self.path_demand.astype(complex)
        key.imag = sort_key
        rank = np.empty(self.path_count, np.int64)
        rank[np.argsort(key, kind="stable")] = np.arange(self.path_count)
        return rank - self.demand_offset[self.path_demand]

    def redirect_paths(self, is_redirected: BoolArray, arc: int) -> Self:
        """Return the paths, with ``arc`` as the last one of those that ``is_redirected``."""
        arcs = self.arc.copy()
        arcs[self.path_offset[1:][is_redirected] - 1] = arc
        return type(self)(self.demand_offset, self.path_offset, arcs)

    def select_demands(self, demands: IntArray) -> "PathSet":
        demand_offset, paths = select_rows(self.demand_offset, demands)
        path_offset, hops = select_rows(self.path_offset, paths)
        return PathSet(demand_offset, path_offset, self.arc.take(hops))

    def select_paths(self, is_selected: BoolArray) -> "PathSet":
        """Return the same demands with only the selected paths."""
        path_offset, hops = select_rows(self.path_offset, np.flatnonzero(is_selected))
        demand_offset = build_offsets(is_selected.astype(np.int32))[self.demand_offset]
        return PathSet(demand_offset, path_offset, self.arc.take(hops))
