"""Recognize the two regular layouts in which a series has several rows in one poll.

A *cell* holds the rows of one series in one poll. Arrays are ``[sample]``, in the file's order.
"""

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray

MIN_SINGLE_POLL_COUNT = 3  # with fewer, the second of two equal routers may have missed them
MAX_POLL_DURATION_S = 60.0  # and a quarter of the interval; later rows may be more frequent polls


def find_repeat_mode(
    cell: IntArray,
    series: IntArray,
    time_s: FloatArray,
    value: FloatArray,
    tag: IntArray,
    interval_s: float,
) -> str | None:
    """Return "once" for appended exports, "sum" for unnamed routers, and otherwise None.

    ``cell`` grows with the poll, and ``tag`` is a hash of the columns that are not read.
    """
    row_count = np.bincount(cell)
    _, first = np.unique(cell, return_index=True)
    if np.any(tag != tag[first][cell]):  # The column may name routers or redundant pollers.
        return None
    cell_series = series[first]
    is_repeated = row_count > 1
    is_copy = (time_s == time_s[first][cell]) & np.isclose(
        value, value[first][cell], rtol=1e-9, atol=0, equal_nan=True
    )
    # A series returns to an earlier poll where a second export starts.
    run_count = np.count_nonzero(np.diff(cell[np.argsort(series, kind="stable")])) + 1
    if run_count > len(row_count):
        single_count = np.bincount(cell_series, ~is_repeated)[cell_series[is_repeated]]
        return "once" if is_copy.all() and single_count.min() >= MIN_SINGLE_POLL_COUNT else None

    has_only_copies: BoolArray = np.bincount(cell, is_copy & (value != 0)) == row_count
    is_copied = np.bincount(cell_series, (2 * has_only_copies - 1) * is_repeated) > 0
    usual_count = compute_usual_count(row_count, cell_series)
    order = np.argsort(cell_series, kind="stable")
    is_boundary = np.diff(cell_series[order], prepend=-1, append=-1) != 0
    ends = order[is_boundary[:-1] | is_boundary[1:]]  # the first and last poll of each series
    is_regular = np.all(row_count <= usual_count) and np.all(row_count[ends] == usual_count[ends])
    is_brief = np.abs(time_s - time_s[first][cell]).max() < min(MAX_POLL_DURATION_S, interval_s / 4)
    return "sum" if is_regular and is_brief and not is_copied.any() else None


def compute_usual_count(count: IntArray, series: IntArray) -> IntArray:
    """Return the lower median of ``count`` in each element's ``series``."""
    if not np.ptp(count):
        return count
    order, size = np.lexsort((count, series)), np.bincount(series)
    usual_count: IntArray = count[order[np.cumsum(size) - size // 2 - 1]][series]
    return usual_count
