"""A PathSet whose operations are kernels. They give the same results without an array per hop."""

from dataclasses import dataclass
from functools import cache, cached_property

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray, build_offsets, select_rows
from geltrun.model.paths import PathSet
from geltrun.solver.compilation import compile_in_place
from geltrun.solver.path_hashing import hash_paths

# A row is written in runs of this many elements, so that its length rarely decides a branch.
_COPY_LENGTH = 8


@dataclass(frozen=True, eq=False)
class CompiledPathSet(PathSet):
    @cached_property
    def path_key(self) -> IntArray:
        """[path], a 64-bit hash of its arcs, which also determine its endpoints."""
        arc_key = _draw_arc_keys(1 << self._min_arc_count.bit_length())
        return hash_paths(self.path_offset, self.arc, arc_key)

    @cached_property
    def path_demand(self) -> IntArray:
        return _expand_offsets(self.demand_offset)

    @cached_property
    def hop_path(self) -> IntArray:
        return _expand_offsets(self.path_offset)

    def compute_arc_load(self, path_flow: FloatArray, arc_count: int) -> FloatArray:
        load = _require_floats(np.zeros(arc_count), self._min_arc_count)
        _add_indexed(load, self.arc, _require_floats(path_flow, self.path_count), self.hop_path)
        return load

    def sum_along_paths(self, arc_value: FloatArray) -> FloatArray:
        total, value = np.zeros(self.path_count), _require_floats(arc_value, self._min_arc_count)
        _add_indexed(total, self.hop_path, value, self.arc)
        return total

    def compute_path_minimum(self, arc_value: FloatArray) -> FloatArray:
        minimum = np.full(self.path_count, np.inf)
        value = _require_floats(arc_value, self._min_arc_count)
        _minimize_indexed(minimum, self.hop_path, value, self.arc)
        return minimum

    def select_demands(self, demands: IntArray) -> "CompiledPathSet":
        return self.gather_paths(*select_rows(self.demand_offset, demands))

    def select_paths(self, is_selected: BoolArray) -> "CompiledPathSet":
        if is_selected.all():
            return self
        demand_offset = build_offsets(is_selected.astype(np.int32)).take(self.demand_offset)
        return self.gather_paths(demand_offset, np.flatnonzero(is_selected))

    def gather_paths(self, demand_offset: IntArray, path_index: IntArray) -> "CompiledPathSet":
        """Return the paths of ``path_index``, grouped by ``demand_offset``."""
        start = self.path_offset.take(path_index)
        path_offset = build_offsets(self.path_offset[1:].take(path_index) - start)
        padded_arc = np.concatenate([self.arc, np.zeros(_COPY_LENGTH, np.int32)])
        arc = np.empty(path_offset[-1] + _COPY_LENGTH, np.int32)
        _copy_rows(padded_arc, start, path_offset, arc)
        return CompiledPathSet(demand_offset, path_offset, arc[:-_COPY_LENGTH])

    @cached_property
    def _min_arc_count(self) -> int:
        return int(self.arc.max(initial=-1)) + 1


def compile_paths(paths: PathSet) -> CompiledPathSet:
    if isinstance(paths, CompiledPathSet):
        return paths
    arrays = paths.demand_offset, paths.path_offset, paths.arc
    return CompiledPathSet(*(np.require(array, np.int32, ["C", "W"]) for array in arrays))


def _require_floats(value: FloatArray, min_length: int) -> FloatArray:
    """The kernels check no index, and are compiled once for each array type."""
    if len(value) < min_length:
        raise IndexError(f"the array has {len(value)} values; expected at least {min_length}")
    return np.require(value, np.float64, ["C", "W"])


@cache
def _draw_arc_keys(arc_count: int) -> IntArray:
    return np.random.PCG64(0).random_raw(arc_count).view(np.int64)


def _expand_offsets(offset: IntArray) -> IntArray:
    row = np.empty(offset[-1] + _COPY_LENGTH, np.int32)
    _fill_row_indexes(offset, row)
    return row[:-_COPY_LENGTH]


@compile_in_place
def _fill_row_indexes(offset: IntArray, target: IntArray) -> None:
    for row in range(len(offset) - 1):
        write, end = np.uint64(offset[row]), np.uint64(offset[row + 1])
        while write < end:
            for index in range(_COPY_LENGTH):
                target[write + np.uint64(index)] = row
            write += np.uint64(_COPY_LENGTH)


@compile_in_place
def _add_indexed(total: FloatArray, target: IntArray, value: FloatArray, source: IntArray) -> None:
    for hop in range(len(target)):
        total[np.uint32(target[hop])] += value[np.uint32(source[hop])]


@compile_in_place
def _minimize_indexed(
    minimum: FloatArray, target: IntArray, value: FloatArray, source: IntArray
) -> None:
    for hop in range(len(target)):
        index = np.uint32(target[hop])
        minimum[index] = min(minimum[index], value[np.uint32(source[hop])])


@compile_in_place
def _copy_rows(source: IntArray, start: IntArray, offset: IntArray, target: IntArray) -> None:
    for row in range(len(start)):
        read, write = np.uint64(start[row]), np.uint64(offset[row])
        while write < np.uint64(offset[row + 1]):
            for index in range(_COPY_LENGTH):
                target[write + np.uint64(index)] = source[read + np.uint64(index)]
            read, write = read + np.uint64(_COPY_LENGTH), write + np.uint64(_COPY_LENGTH)
