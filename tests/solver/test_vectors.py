import numba
import numpy as np

from geltrun.solver import vectors


def apply_every_operation(table, result):
    first, second = vectors.load_vector(table, 0), vectors.load_vector(table, 1)
    vectors.prefetch_row(table, 10**6)
    columns = vectors.transpose_vectors(
        (first + second) / (2.0 - second) * 3,
        vectors.select_minimum(first, second),
        vectors.select_maximum(first, vectors.get_lane(second, 2)),
        vectors.select_within_bound(vectors.sum_lanes(first), vectors.get_lane(first, 1), first),
    )
    for row in range(vectors.LANE_COUNT):
        vectors.store_vector(result, row, columns[row])
    vectors.store_vector(result, 4, vectors.fill_vector(vectors.find_least_lane(first)))


def test_compiled_operations_equal_their_numpy_definitions():
    kernel = numba.njit(apply_every_operation)
    for table in np.random.default_rng(1).random((20, 2, vectors.LANE_COUNT)):
        actual, expected = vectors.allocate_vectors(5), vectors.allocate_vectors(5)
        kernel(table, actual)
        apply_every_operation(table, expected)
        assert np.array_equal(actual, expected)


def test_allocated_rows_are_aligned():
    tables = [vectors.allocate_vectors(row_count) for row_count in range(1, 20)]
    assert all(table.ctypes.data % table.strides[0] == 0 for table in tables)
