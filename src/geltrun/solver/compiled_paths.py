"""A PathSet whose operations are kernels. They give the same results without an array per hop."""

from dataclasses import dataclass
from functools import cache, cached_property
from itertools import accumulate, pairwise
from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray, select_rows, sum_by_index
from geltrun.model.classes import NO_CLASSES, ClassArray
from geltrun.model.paths import PathSet
from geltrun.solver.compilation import compile_in_place, compile_kernel

# A row is written in runs of this many elements, so that its length rarely decides a branch.
_COPY_LENGTH = 8


@dataclass(frozen=True, eq=False)
class CompiledPathSet(PathSet):
    @cached_property
    def path_key(self) -> IntArray:
        """[path], a 64-bit hash of its arcs, which also determine its endpoints."""
        arc_key = _draw_arc_keys(1 << self._min_arc_count.bit_length())
        return _hash_paths(self.path_offset, self.arc, arc_key)

    @cached_property
    def path_demand(self) -> IntArray:
        return _expand_offsets(self.demand_offset).astype(np.intp)  # the index type of numpy

    @cached_property
    def hop_path(self) -> IntArray:
        return _expand_offsets(self.path_offset)

    def compute_arc_load(self, path_flow: FloatArray, arc_count: int) -> FloatArray:
        load = _require_floats(np.zeros(arc_count), self._min_arc_count)
        _add_indexed(load, self.arc, _require_floats(path_flow, self.path_count), self.hop_path)
        return load

    def sum_by_demand(self, path_value: FloatArray) -> FloatArray:
        total = np.zeros(self.demand_count)
        add_by_index(total, self.path_demand, _require_floats(path_value, self.path_count))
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

    def compute_demand_minimum(self, path_value: FloatArray) -> FloatArray:
        return compute_demand_minimum(self, path_value)

    def select_demands(self, demands: IntArray) -> "CompiledPathSet":
        return self.gather_paths(*select_rows(self.demand_offset, demands))

    def select_paths(self, is_selected: BoolArray) -> "CompiledPathSet":
        if is_selected.all():
            return self
        demand_offset, path_index = _select_elements(self.demand_offset, is_selected.astype(bool))
        return self.gather_paths(demand_offset, path_index)

    def gather_paths(self, demand_offset: IntArray, path_index: IntArray) -> "CompiledPathSet":
        """Return the paths of ``path_index``, grouped by ``demand_offset``."""
        rows = _gather_rows(self.path_offset, self.arc, path_index.astype(np.uint32))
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


def merge_paths(*path_sets: PathSet, max_count: int = 2**31) -> MergedPaths:
    """Return each demand's distinct paths, in the order of ``path_sets``.

    The last set adds no path to a demand that has ``max_count``; such a path has no valid index.
    """
    sets = [compile_paths(paths) for paths in path_sets]
    path_demand = np.concatenate([paths.path_demand for paths in sets])
    first = _find_first_occurrences(_concatenate_keys(*sets) + path_demand)
    demand_offset = np.zeros(max(paths.demand_count for paths in sets) + 2, np.int32)
    order = _sort_distinct_paths(
        path_demand, first, demand_offset, len(first) - sets[-1].path_count, max_count
    )
    hop_start = list(accumulate((len(paths.arc) for paths in sets), initial=0))
    hop_end = [paths.path_offset[1:] + hop_start[row] for row, paths in enumerate(sets)]
    arc = np.concatenate([paths.arc for paths in sets])
    rows = _gather_rows(np.concatenate([np.zeros(1, np.int32), *hop_end]), arc, order)
    bounds = pairwise(accumulate((paths.path_count for paths in sets), initial=0))
    merged = CompiledPathSet(demand_offset[:-1], *rows)
    return MergedPaths(merged, [first[start:end] for start, end in bounds])


def append_paths(paths: PathSet, added: PathSet) -> MergedPaths:
    """Like ``merge_paths`` for two sets of the same demands that have no path in common."""
    paths, added = compile_paths(paths), compile_paths(added)
    if paths.demand_count != added.demand_count:
        raise ValueError(f"added has {added.demand_count} demands; expected {paths.demand_count}")
    path_count = paths.path_count + added.path_count
    merged = CompiledPathSet(
        paths.demand_offset + added.demand_offset,
        np.empty(path_count + 1, np.int32),
        np.empty(len(paths.arc) + len(added.arc), np.int32),
    )
    indexes: list[IntArray] = [np.empty(each.path_count, np.intp) for each in (paths, added)]
    _insert_paths(
        paths.demand_offset, paths.path_offset, paths.arc, added.path_demand, added.path_offset,
        added.arc, merged.path_offset, merged.arc, *indexes,
    )  # fmt: skip
    return MergedPaths(merged, indexes)


def merge_flows(*flows: tuple[PathSet, FloatArray]) -> tuple[PathSet, list[FloatArray]]:
    """Return the union of the paths, and each of the flows on it."""
    paths, indexes = merge_paths(*(each for each, _ in flows))
    return paths, [
        sum_by_index(index, flow_gbps, paths.path_count)
        for index, (_, flow_gbps) in zip(indexes, flows, strict=True)
    ]


def stack_paths(*path_sets: PathSet) -> CompiledPathSet:
    """Return the demands of each set, followed by those of the next."""
    return CompiledPathSet(
        _concatenate_offsets([paths.demand_offset for paths in path_sets]),
        _concatenate_offsets([paths.path_offset for paths in path_sets]),
        np.concatenate([paths.arc for paths in path_sets], dtype=np.int32),
    )


def _concatenate_offsets(offsets: list[IntArray]) -> IntArray:
    """Return the offsets of the rows of all ``offsets``, each of which starts at 0."""
    joined = np.concatenate([np.zeros(1, np.int32), *offsets], dtype=np.int32)
    return joined[: _join_offsets(joined, np.array([len(offset) for offset in offsets]))]


def match_paths(
    paths: PathSet,
    reference: PathSet,
    traffic_class: ClassArray = NO_CLASSES,
    reference_class: ClassArray = NO_CLASSES,
) -> IntArray:
    """Return each path's index in ``reference``, or -1. The sets' demands may differ.

    If both sets have a class by demand, only paths of equal classes match.
    """
    key = _concatenate_keys(reference, paths)
    if traffic_class is not NO_CLASSES and reference_class is not NO_CLASSES:
        key += np.append(reference_class[reference.path_demand], traffic_class[paths.path_demand])
    first = _find_first_occurrences(key)[reference.path_count :]
    return (first + 1) * (first < reference.path_count) - 1


def compute_demand_minimum(paths: PathSet, path_value: FloatArray) -> FloatArray:
    """Return the least value among each demand's paths, or ``inf`` if it has none."""
    minimum, value = (
        np.full(paths.demand_count, np.inf),
        _require_floats(path_value, paths.path_count),
    )
    _minimize_indexed(minimum, paths.path_demand, value, np.arange(len(value), dtype=np.int32))
    return minimum


def _concatenate_keys(*path_sets: PathSet) -> IntArray:
    return np.concatenate([compile_paths(paths).path_key for paths in path_sets])


def _find_first_occurrences(key: IntArray) -> IntArray:
    """Return the least index of each key."""
    first, table = np.empty(len(key), np.intp), np.empty(2 << len(key).bit_length(), np.uint32)
    _match_keys(key.view(np.uint64), np.arange(len(key), dtype=np.uint32), table, first)
    return first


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
def _join_offsets(joined: IntArray, lengths: IntArray) -> int:
    """``joined`` has a 0, and then offset arrays of ``lengths``. Return the result's length."""
    end = 1
    for index in range(len(lengths)):
        shift = joined[end - 1]
        for write in range(end, end + lengths[index] - 1):
            joined[np.uint64(write)] = joined[np.uint64(write + index + 1)] + shift
        end += lengths[index] - 1
    return end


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
def add_by_index(total: FloatArray, target: IntArray, value: FloatArray) -> None:
    """Like ``np.add.at``, but ``target`` is not checked."""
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


@compile_in_place
def _match_keys(key: IntArray, pending: IntArray, table: IntArray, first: IntArray) -> None:
    """A key that collides in ``table`` waits for the next pass. Probing would mispredict."""
    mask, count = np.uint64(len(table) - 1), len(pending)
    while count > 0:
        for index in pending[:count][::-1]:
            table[key[index] & mask] = index
        pending, count = pending[:count], 0
        for index in pending:
            first[index] = candidate = table[key[index] & mask]
            pending[np.uint64(count)] = index
            count += key[candidate] != key[index]


@compile_kernel
def _sort_distinct_paths(
    path_demand: IntArray, first: IntArray, offset: IntArray, limit_start: int, max_count: int
) -> IntArray:
    """Return the paths that are their own ``first``, after a counting sort by demand.

    ``first`` becomes each path's index in the result, and ``offset[:-1]`` the demands' offsets.
    """
    for path in range(len(first)):
        row = np.uint32(path_demand[path] + 2)
        if offset[row] >= max_count and path >= limit_start:
            first[path] = 0
        offset[row] += first[path] == path
    for demand in range(len(offset) - 1):
        offset[demand + 1] += offset[demand]
    order = np.empty(offset[-1] + 1, np.uint32)
    for path in range(len(first)):
        row, is_first = np.uint32(path_demand[path] + 1), first[path] == path
        equal, first[path] = np.uint32(first[path]), offset[row]
        order[np.uint32((offset[row] + 1) * is_first)] = path  # index 0 absorbs the repeats
        first[path], offset[row] = first[equal], offset[row] + is_first
    return order[1:]


@compile_in_place
def _insert_paths(
    demand_offset: IntArray,
    old_offset: IntArray,
    old_arc: IntArray,
    added_demand: IntArray,
    added_offset: IntArray,
    added_arc: IntArray,
    offset: IntArray,
    arc: IntArray,
    old_index: IntArray,
    added_index: IntArray,
) -> None:
    """Fill the last four arrays. The old paths between two added ones are copied as one run."""
    offset[0] = start = 0
    for added in range(len(added_demand) + 1):
        end = demand_offset[added_demand[added] + 1 if added < len(added_demand) else -1]
        shift = added_offset[added]
        for path in range(start, end):
            old_index[np.uint64(path)] = path + added
            offset[np.uint64(path + added + 1)] = old_offset[np.uint64(path + 1)] + shift
        for hop in range(old_offset[start], old_offset[end]):
            arc[np.uint64(hop + shift)] = old_arc[np.uint64(hop)]
        if added < len(added_demand):
            added_index[added], start = end + added, end
            offset[end + added + 1] = old_offset[end] + added_offset[added + 1]
            for hop in range(shift, added_offset[added + 1]):
                arc[np.uint64(old_offset[end] + hop)] = added_arc[np.uint64(hop)]


@compile_kernel
def _gather_rows(offset: IntArray, source: IntArray, rows: IntArray) -> tuple[IntArray, IntArray]:
    """Return the offsets and the elements of ``rows``."""
    target_offset = np.empty(len(rows) + 1, np.int32)
    target_offset[0] = length = 0
    for row in range(len(rows)):
        if rows[row] >= len(offset) - 1:
            raise IndexError("path_index contains an index outside the paths")
        target_offset[row + 1] = length = length + offset[rows[row] + 1] - offset[rows[row]]
    target = np.empty(length + _COPY_LENGTH, np.int32)
    for row in range(len(rows)):
        read, write = np.uint64(offset[rows[row]]), np.uint64(target_offset[row])
        if offset[rows[row] + 1] + _COPY_LENGTH > len(source):  # A run would read past the end.
            for index in range(target_offset[row + 1] - target_offset[row]):
                target[write + np.uint64(index)] = source[read + np.uint64(index)]
            continue
        while write < np.uint64(target_offset[row + 1]):
            for index in range(_COPY_LENGTH):
                target[write + np.uint64(index)] = source[read + np.uint64(index)]
            read, write = read + np.uint64(_COPY_LENGTH), write + np.uint64(_COPY_LENGTH)
    return target_offset, target[:length]
