"""A PathSet whose operations are kernels. They give the same results without an array per hop."""

from dataclasses import dataclass
from functools import cache, cached_property

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray, select_rows
from geltrun.model.paths import PathSet
from geltrun.solver.compilation import compile_in_place, compile_kernel
from geltrun.solver.path_hashing import hash_paths

# A row is written in runs of this many elements, so that its length rarely decides a branch.
_COPY_LENGTH = 8
_PADDING = np.zeros(_COPY_LENGTH, np.int32)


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

    def sum_by_demand(self, path_value: FloatArray) -> FloatArray:
        total = np.zeros(self.demand_count)
        _add_by_index(total, self.path_demand, _require_floats(path_value, self.path_count))
        return total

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
        demand_offset, path_index = _select_elements(self.demand_offset, is_selected.astype(bool))
        return self.gather_paths(demand_offset, path_index)

    def gather_paths(self, demand_offset: IntArray, path_index: IntArray) -> "CompiledPathSet":
        """Return the paths of ``path_index``, grouped by ``demand_offset``."""
        padded_arc = np.concatenate([self.arc, _PADDING])
        rows = _gather_rows(self.path_offset, padded_arc, path_index.astype(np.uint32))
        return CompiledPathSet(demand_offset, *rows)

    def concatenate_paths(
        self, other: "CompiledPathSet"
    ) -> tuple["CompiledPathSet", IntArray, IntArray]:
        """Append ``other``'s paths to each demand's. Also return both sets' new path indexes."""
        if other.demand_count != self.demand_count:
            raise ValueError(f"other has {other.demand_count} demands, not {self.demand_count}")
        order = np.empty(self.path_count + other.path_count, np.uint32)
        own_index = _shift_paths(self.path_demand, other.demand_offset, 0, order)
        other_index = _shift_paths(
            other.path_demand, self.demand_offset[1:], self.path_count, order
        )
        offset = np.concatenate([self.path_offset[:-1], other.path_offset + len(self.arc)])
        rows = _gather_rows(offset, np.concatenate([self.arc, other.arc, _PADDING]), order)
        paths = CompiledPathSet(self.demand_offset + other.demand_offset, *rows)
        return paths, own_index, other_index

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
    return value.astype(np.float64, "C", copy=not value.flags.writeable)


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
def _add_by_index(total: FloatArray, target: IntArray, value: FloatArray) -> None:
    for index in range(len(target)):
        total[np.uint32(target[index])] += value[index]


@compile_in_place
def _minimize_indexed(
    minimum: FloatArray, target: IntArray, value: FloatArray, source: IntArray
) -> None:
    for hop in range(len(target)):
        index = np.uint32(target[hop])
        minimum[index] = min(minimum[index], value[np.uint32(source[hop])])


@compile_kernel
def _select_elements(offset: IntArray, is_selected: BoolArray) -> tuple[IntArray, IntArray]:
    """Return the rows' offsets among the selected elements, and those elements' indexes."""
    if len(is_selected) != offset[-1]:
        raise IndexError("the length of is_selected differs from the number of paths")
    selected, rank = np.empty(len(is_selected), np.int32), np.empty(len(is_selected) + 1, np.int32)
    rank[0] = count = 0
    for index in range(len(is_selected)):
        selected[np.uint64(count)] = index
        rank[index + 1] = count = count + is_selected[index]
    selected_offset = np.empty(len(offset), np.int32)
    for row in range(len(offset)):
        selected_offset[row] = rank[np.uint32(offset[row])]
    return selected_offset, selected[:count]


@compile_kernel
def _shift_paths(path_demand: IntArray, shift: IntArray, start: int, order: IntArray) -> IntArray:
    """Return ``path + shift[demand]`` of each path, and store ``start + path`` there in order."""
    new_index = np.empty(len(path_demand), np.int64)
    for path in range(len(path_demand)):
        new_index[path] = path + shift[np.uint32(path_demand[path])]
        order[np.uint64(new_index[path])] = start + path
    return new_index


@compile_kernel
def _gather_rows(offset: IntArray, source: IntArray, rows: IntArray) -> tuple[IntArray, IntArray]:
    """Return the offsets and the elements of ``rows``. ``source`` ends with ``_PADDING``."""
    target_offset = np.empty(len(rows) + 1, np.int32)
    target_offset[0] = length = 0
    for row in range(len(rows)):
        if rows[row] >= len(offset) - 1:
            raise IndexError("path_index contains an index outside the paths")
        target_offset[row + 1] = length = length + offset[rows[row] + 1] - offset[rows[row]]
    target = np.empty(length + _COPY_LENGTH, np.int32)
    for row in range(len(rows)):
        read, write = np.uint64(offset[rows[row]]), np.uint64(target_offset[row])
        while write < np.uint64(target_offset[row + 1]):
            for index in range(_COPY_LENGTH):
                target[write + np.uint64(index)] = source[read + np.uint64(index)]
            read, write = read + np.uint64(_COPY_LENGTH), write + np.uint64(_COPY_LENGTH)
    return target_offset, target[:length]
