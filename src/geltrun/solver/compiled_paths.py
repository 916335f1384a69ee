"""A PathSet whose operations are kernels. They give the same results without an array per hop."""

from dataclasses import dataclass
from functools import cache, cached_property, lru_cache
from itertools import accumulate, pairwise
from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray, compute_row_lengths, select_rows
from geltrun.model.paths import PathSet
from geltrun.solver.compilation import compile_in_place, compile_kernel

# A row is written in runs of this many elements, so that its length rarely decides a branch.
_COPY_LENGTH = 8
_PADDING = np.zeros(_COPY_LENGTH, np.int32)
_MIN_TABLE_LENGTH = 2048  # of a hash table, so that the few paths of one demand rarely collide


@dataclass(frozen=True, eq=False)
class CompiledPathSet(PathSet):
    @cached_property
    def path_key(self) -> IntArray:
        """[path], a 64-bit hash of its arcs, which also determine its endpoints."""
        arc_key = _draw_arc_keys(1 << self._min_arc_count.bit_length())
        return _hash_paths(self.path_offset, self.arc, arc_key)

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

    @cached_property
    def _min_arc_count(self) -> int:
        return int(self.arc.max(initial=-1)) + 1


class MergedPaths(NamedTuple):
    paths: CompiledPathSet
    indexes: list[IntArray]  # for each merged set, the index in paths of each of its paths


def compile_paths(paths: PathSet) -> CompiledPathSet:
    if isinstance(paths, CompiledPathSet):
        return paths
    arrays = paths.demand_offset, paths.path_offset, paths.arc
    return CompiledPathSet(*(np.require(array, np.int32, ["C", "W"]) for array in arrays))


def merge_paths(*path_sets: PathSet) -> MergedPaths:
    """Return each demand's distinct paths, in the order of ``path_sets``."""
    sets = [compile_paths(paths) for paths in path_sets]
    path_start = list(accumulate((paths.path_count for paths in sets), initial=0))
    hop_start = list(accumulate((len(paths.arc) for paths in sets), initial=0))
    set_offset = np.array([each.demand_offset + path_start[row] for row, each in enumerate(sets)])
    demand_offset, order, index = _find_distinct_paths(set_offset, sets)
    hop_end = [each.path_offset[1:] + hop_start[row] for row, each in enumerate(sets)]
    arc = np.concatenate([*(paths.arc for paths in sets), _PADDING])
    rows = _gather_rows(np.concatenate([_PADDING[:1], *hop_end]), arc, order)
    indexes = [index[start:end] for start, end in pairwise(path_start)]
    return MergedPaths(CompiledPathSet(demand_offset, *rows), indexes)


@lru_cache(maxsize=1)  # a solve matches the same sets for its anchor and for its warm start
def match_paths(paths: PathSet, reference: PathSet) -> IntArray:
    """Return each path's index in ``reference``, or -1. The sets' demands may differ."""
    count = reference.path_count
    set_offset = np.array([[0, count], [count, count + paths.path_count]], np.int32)
    _, order, index = _find_distinct_paths(
        set_offset, [compile_paths(reference), compile_paths(paths)]
    )
    first = order.take(index[count:]).astype(np.intp)
    return (first + 1) * (first < count) - 1


def compute_demand_minimum(paths: PathSet, path_value: FloatArray) -> FloatArray:
    """Return the least value among each demand's paths, or ``inf`` if it has none."""
    minimum, value = (
        np.full(paths.demand_count, np.inf),
        _require_floats(path_value, paths.path_count),
    )
    _minimize_indexed(minimum, paths.path_demand, value, np.arange(len(value), dtype=np.int32))
    return minimum


def _find_distinct_paths(
    set_offset: IntArray, sets: list[CompiledPathSet]
) -> tuple[IntArray, IntArray, IntArray]:
    max_count = int(compute_row_lengths(set_offset.sum(axis=0)).max(initial=0))
    table = np.full(max(4 << max_count.bit_length(), _MIN_TABLE_LENGTH), -1, np.int32)
    return _merge_keys(set_offset, np.concatenate([paths.path_key for paths in sets]), table)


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
def _hash_paths(path_offset: IntArray, arc: IntArray, arc_key: IntArray) -> IntArray:
    """Return the XOR of each path's arc keys. A loop per path would mispredict its exit."""
    prefix, path_key = np.empty(len(arc) + 1, np.int64), np.empty(len(path_offset) - 1, np.int64)
    prefix[0] = key = 0
    for hop in range(len(arc)):
        prefix[hop + 1] = key = key ^ arc_key[np.uint32(arc[hop])]
    for path in range(len(path_key)):
        start, end = np.uint32(path_offset[path]), np.uint32(path_offset[path + 1])
        path_key[path] = prefix[start] ^ prefix[end]
    return path_key


@compile_kernel
def _merge_keys(
    set_offset: IntArray, key: IntArray, table: IntArray
) -> tuple[IntArray, IntArray, IntArray]:
    """List each row's distinct keys over all sets. ``set_offset[set, row + 1]`` indexes ``key``.

    Return the rows' offsets in the list, each entry's index in ``key``, and each key's entry.
    ``table`` is all -1. It serves every row, because an entry of an earlier row counts as empty.
    """
    row_offset = np.empty(set_offset.shape[1], np.int32)
    entry_index, key_entry = np.empty(len(key), np.uint32), np.empty(len(key), np.int64)
    mask = len(table) - 1
    row_offset[0] = count = 0
    for row in range(len(row_offset) - 1):
        start = count
        for each in range(len(set_offset)):
            for index in range(
                np.uint32(set_offset[each, row]), np.uint32(set_offset[each, row + 1])
            ):
                slot = np.uint32(key[index] & mask)
                while table[slot] >= start and key[entry_index[table[slot]]] != key[index]:
                    slot = np.uint32((slot + 1) & mask)
                if table[slot] < start:
                    table[slot], entry_index[np.uint64(count)], count = count, index, count + 1
                key_entry[index] = table[slot]
        row_offset[row + 1] = count
    return row_offset, entry_index[:count], key_entry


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
