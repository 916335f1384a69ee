"""Find the polls that overlapping exports repeat. The rows of a site's routers are no repeats.

A *series* is a pair, or one router of it if the ignored columns name routers. A *cell* holds the
samples of one series at one time.
"""

from datetime import UTC, datetime

import numpy as np
from scipy.ndimage import median, minimum

from geltrun.model.arrays import BoolArray, FloatArray, IntArray
from geltrun.model.errors import InputError
from geltrun.ops.formats.polls import MAX_MISSED_SAMPLE_COUNT, MIN_REPORTED_FRACTION

MAX_COPY_DIFFERENCE = 1e-5  # relative; a copy may also be rounded to fewer digits
MAX_JUMP_RATIO = 0.25  # of the jumps at the ends of a repeat: those of its sum to those of one copy
MIN_CHANGE_COUNT = 4
MIN_REPEATED_CELL_COUNT = 3  # fewer may be the chance result of a flow export
MAX_RETRY_FRACTION = 0.1  # of a series' polls; more polls with two times are those of two routers


def find_repeated_samples(
    origin: object,
    time_s: FloatArray,
    row: IntArray,
    pair: IntArray,
    sample_gbps: FloatArray,
    tag: IntArray,
    is_forced: bool,
) -> BoolArray:
    """Return the samples to omit. All arrays are ``[sample]``; ``tag`` hashes the ignored columns.

    Raise ``InputError`` if they may also be those of another router, unless ``is_forced``.
    """
    is_omitted, time_index = np.zeros(len(pair), bool), np.unique(time_s, return_inverse=True)[1]
    if len(np.unique(time_index * (pair.max() + 1) + pair)) == len(pair):
        return is_omitted
    cells = _Cells(time_index, row, _index_series(pair, tag), sample_gbps)
    if (is_repeated := cells.find_copied_cells()).any():
        is_overlap = is_forced or cells.classify_copies(is_repeated)
        if not is_forced and cells.has_different_tags(is_repeated, tag):
            is_overlap = None if is_overlap else False
        if is_overlap:
            is_omitted = cells.is_extra_copy & is_repeated[cells.sample_cell]
            kept = np.flatnonzero(~is_omitted)  # Some copies of the same overlap may differ.
            is_omitted[kept] = find_repeated_samples(
                origin, time_s[kept], row[kept], pair[kept], sample_gbps[kept], tag[kept], is_forced
            )
        if is_overlap is not None:
            return is_omitted
    else:
        is_repeated, usual_count = cells.find_inexact_repeats()
        if is_forced or not is_repeated.any():
            return cells.select_first_samples(is_repeated * (cells.count - usual_count))
    raise _build_error(origin, time_s, cells, is_repeated)


def find_repeated_router_samples(
    origin: object,
    time_s: FloatArray,
    row: IntArray,
    pair: IntArray,
    sample_gbps: FloatArray,
    tag: IntArray,
    router: IntArray,
    is_forced: bool,
) -> BoolArray:
    """Like ``find_repeated_samples``, for appended exports of single values of ``router``."""
    is_omitted, series = np.zeros(len(pair), bool), _index_series(pair, tag)
    _, first, count = np.unique(
        series * (row.max() + 1) + row, return_index=True, return_counts=True
    )
    for each in np.unique(router[first[count > 1]]):
        own = np.flatnonzero(router == each)
        time_index, index = (np.unique(a[own], return_inverse=True)[1] for a in (time_s, series))
        cells = _Cells(time_index, row[own], index, sample_gbps[own])
        is_repeated = cells.find_copied_cells() & cells.is_concatenated
        if is_repeated.sum() < MIN_REPEATED_CELL_COUNT:
            continue
        is_distinct = cells.has_different_tags(is_repeated, tag[own])
        is_overlap = not is_distinct and cells.classify_copies(is_repeated)
        if is_overlap is None and not is_forced:
            raise _build_error(origin, time_s[own], cells, is_repeated)
        if is_overlap is not False:
            is_omitted[own] = cells.is_extra_copy & is_repeated[cells.sample_cell]
    return is_omitted


def find_retried_samples(
    time_s: FloatArray,
    row: IntArray,
    pair: IntArray,
    sample_gbps: FloatArray,
    tag: IntArray,
    router: IntArray,
) -> BoolArray:
    """Return the samples that a later, complete poll of a regular series in their row replaces.

    ``router`` hashes the name of each sample's router, and is 0 without one.
    """
    series = np.unique(_index_series(pair, tag) * 2**31 + router, return_inverse=True)[1]
    row_count = row.max() + 1
    keys, cell = np.unique(series * row_count + row, return_inverse=True)
    cell_series, last_s = keys // row_count, np.full(len(keys), -np.inf)
    np.maximum.at(last_s, cell, time_s)
    is_early: BoolArray = time_s < last_s[cell]
    has_two_times, last_count = np.bincount(cell, is_early) > 0, np.bincount(cell, ~is_early)
    cell_count = np.bincount(cell_series)
    is_regular = (np.bincount(cell_series, has_two_times) <= MAX_RETRY_FRACTION * cell_count) & (
        cell_count >= MIN_REPORTED_FRACTION * row_count
    )
    mean_count = np.bincount(series) / cell_count
    is_retry = is_regular[cell_series] & (last_count > mean_count[cell_series] - 0.5)
    # Traffic that spreads over a further router keeps its sum.
    total_gbps, last_gbps = (
        np.bincount(cell, np.nan_to_num(sample_gbps) * each) for each in (True, ~is_early)
    )
    is_first = np.diff(cell_series, prepend=-1) > 0
    adjacent_gbps = np.where(is_first, np.roll(last_gbps, -1), np.roll(last_gbps, 1))
    max_ratio = np.where(np.bincount(cell, router) > 0, 1.0, MAX_JUMP_RATIO)
    is_retry &= np.abs(last_gbps - adjacent_gbps) < max_ratio * np.abs(total_gbps - adjacent_gbps)
    is_run = has_two_times[1:] & has_two_times[:-1] & ~is_first[1:]
    is_retry &= ~(np.append(is_run, False) | np.append(False, is_run))
    is_early &= is_retry[cell]
    return is_early


def _index_series(pair: IntArray, tag: IntArray) -> IntArray:
    tagged = np.unique(pair * 2**31 + tag, return_inverse=True)[1]
    return tagged if 2 * (tagged.max() + 1) <= len(pair) else pair


def _build_error(
    origin: object, time_s: FloatArray, cells: "_Cells", is_repeated: BoolArray
) -> InputError:
    start = datetime.fromtimestamp(time_s[is_repeated[cells.sample_cell]].min(), UTC)
    return InputError(
        f"{origin}: {cells.count_rows(is_repeated)} polls from {start} repeat their pairs' rows, "
        "which may be overlapping exports or further routers; pass --repeated-rows once to keep "
        "the last export, or --repeated-rows sum to add the rows"
    )


class _Cells:
    """Arrays are ``[cell]``, sorted by series and time, unless their names say otherwise."""

    def __init__(
        self, time_index: IntArray, row: IntArray, series: IntArray, sample_gbps: FloatArray
    ) -> None:
        _, first, self.sample_cell, self.count = np.unique(
            series * (time_index.max() + 1) + time_index,
            return_index=True,
            return_inverse=True,
            return_counts=True,
        )
        self._time, self._row, self._series = time_index[first], row[first], series[first]
        self._total_gbps = np.bincount(self.sample_cell, np.nan_to_num(sample_gbps))
        # A series returns to an earlier time where a second export starts.
        ordered_cells = self.sample_cell[np.argsort(series, kind="stable")]
        self.is_concatenated = np.count_nonzero(np.diff(ordered_cells)) >= len(first)

        order = np.lexsort((sample_gbps, self.sample_cell))
        is_copy = _are_copies(sample_gbps[order[:-1]], sample_gbps[order[1:]])
        is_start = np.append(True, ~is_copy | (np.diff(self.sample_cell[order]) > 0))
        self._sample_group = np.empty(len(order), np.int64)  # the samples of a group are copies
        self._sample_group[order] = np.cumsum(is_start) - 1
        group_size = np.bincount(self._sample_group)
        copy_count = np.zeros(time_index.max() + 1, np.int64)
        np.gcd.at(copy_count, time_index[order[is_start]], group_size)
        self._copy_count = copy_count[self._time]
        size = group_size[self._sample_group]
        extra_count = size - size // copy_count[time_index]
        self.is_extra_copy: BoolArray = _rank_samples(self._sample_group) < extra_count
        has_copy = (size > 1) & (sample_gbps > 0)
        self._copied_count = np.bincount(self.sample_cell, has_copy)

    def count_rows(self, is_selected: BoolArray) -> int:
        return len(np.unique(self._row[is_selected]))

    def select_first_samples(self, count: IntArray) -> BoolArray:
        return _rank_samples(self.sample_cell) < count[self.sample_cell]

    def has_different_tags(self, is_repeated: BoolArray, tag: IntArray) -> bool:
        group, tag = (each[is_repeated[self.sample_cell]] for each in (self._sample_group, tag))
        return len(np.unique(group * 2**31 + tag)) > len(np.unique(group))

    def find_copied_cells(self) -> BoolArray:
        """Select the times with copies of each row, and more rows than the times without."""
        is_single: BoolArray = self._copy_count == 1
        max_count = np.zeros(self._series.max() + 1, np.int64)
        np.maximum.at(max_count, self._series, self.count * is_single)
        vote = np.where(self.count > max_count[self._series], 1, -1) * (max_count[self._series] > 0)
        has_more_rows: BoolArray = np.bincount(self._time, vote)[self._time] > 0
        return ~is_single & (has_more_rows | (not is_single.any()))

    def classify_copies(self, is_repeated: BoolArray) -> bool | None:
        """Return True for overlapping exports, False for routers, and None if both are likely."""
        if self._has_continuous_sum(is_repeated, self._copy_count):
            return False
        fraction = self.count_rows(is_repeated) / len(np.unique(self._row))
        may_be_missed = not self._has_long_run(~is_repeated)  # by one of the routers
        is_suspect = self._has_varying_rates(is_repeated) or not may_be_missed
        if self.is_concatenated and fraction < 1:
            return None if may_be_missed and fraction >= MIN_REPORTED_FRACTION else True
        return fraction < 0.5 or (None if is_suspect else False)

    def find_inexact_repeats(self) -> tuple[BoolArray, IntArray]:
        """Return the cells that may be an overlap whose copies differ, and their usual counts.

        That is a short excess in an otherwise regular file, or an excess that is mostly copies.
        """
        all_series = np.arange(self._series.max() + 1)
        usual_count = np.asarray(median(self.count, self._series, all_series), int)[self._series]
        is_repeated = self._select_times(self.count >= 2 * usual_count)
        is_rare = 4 * self.count_rows(is_repeated) <= len(np.unique(self._row))
        if (
            is_repeated.sum() >= (1 if is_rare else MIN_REPEATED_CELL_COUNT)
            and np.all(is_repeated | (self.count <= usual_count))
            and not self._has_long_run(is_repeated)
            and not self._has_continuous_sum(is_repeated, self.count / usual_count)
        ):
            return is_repeated, usual_count
        min_count = minimum(self.count, self._series, all_series)
        distinct_count = median(self.count - self._copied_count // 2, self._series, all_series)
        for series_count in min_count, distinct_count:
            usual_count = np.asarray(series_count, int)[self._series]
            is_repeated = self._select_times(self.count >= 2 * usual_count)
            if (
                2 * self._copied_count[is_repeated].sum() > self.count[is_repeated].sum()
                and is_repeated.sum() >= MIN_REPEATED_CELL_COUNT
                and (
                    self.is_concatenated
                    or self._has_long_run(~is_repeated)
                    or self._has_varying_rates(is_repeated & (self._copied_count > 0))
                )
                and not self._has_continuous_sum(is_repeated, self.count / usual_count)
            ):
                return is_repeated, usual_count
        return np.zeros_like(is_repeated), usual_count

    def _select_times(self, is_selected: BoolArray) -> BoolArray:
        """Return the cells of each time at which most cells are selected."""
        vote: FloatArray = np.bincount(self._time, np.where(is_selected, 1, -1)).astype(float)
        return vote[self._time] > 0

    def _has_varying_rates(self, is_selected: BoolArray) -> bool:
        """Two routers may have one constant rate, but their measured changes rarely agree."""
        has_changed = np.diff((self._total_gbps / self.count)[is_selected]) != 0
        return bool(
            np.sum(has_changed[np.diff(self._series[is_selected]) == 0]) >= MIN_CHANGE_COUNT
        )

    def _has_long_run(self, is_selected: BoolArray) -> bool:
        rows, count = np.unique(self._row[is_selected]), MAX_MISSED_SAMPLE_COUNT
        return bool(np.any(rows[count:] - rows[:-count] == count))

    def _has_continuous_sum(
        self, is_repeated: BoolArray, copy_count: IntArray | FloatArray
    ) -> bool:
        """Traffic that spreads over more routers keeps its sum, whereas an overlap doubles it."""
        is_end = (np.diff(self._series) == 0) & np.diff(is_repeated)
        sum_jump_gbps, copy_jump_gbps = (
            np.abs(np.diff(self._total_gbps / divisor))[is_end].sum()
            for divisor in (1, np.where(is_repeated, copy_count, 1))
        )
        is_significant = is_repeated.sum() >= MIN_REPEATED_CELL_COUNT
        return bool(is_significant and sum_jump_gbps < MAX_JUMP_RATIO * copy_jump_gbps)


def _rank_samples(group: IntArray) -> IntArray:
    """Return each sample's index within its group, in the order of the file."""
    order, rank = np.argsort(group, kind="stable"), np.empty(len(group), np.int64)
    rank[order] = np.arange(len(group)) - group[order].searchsorted(group[order])
    return rank


def _are_copies(first_gbps: FloatArray, second_gbps: FloatArray) -> BoolArray:
    """Return whether the rates are equal, or one is the other without its last digits."""
    is_copy: BoolArray = np.isclose(first_gbps, second_gbps, MAX_COPY_DIFFERENCE, 0, equal_nan=True)
    is_near = np.isclose(first_gbps, second_gbps, rtol=0.1, atol=0) & ~is_copy
    rates_gbps = np.stack([first_gbps[is_near], second_gbps[is_near]])
    for digit_count in range(10):
        is_rounded = np.isclose(rates_gbps.round(digit_count), rates_gbps[::-1], 1e-9, 0)
        is_copy[is_near] |= is_rounded.any(axis=0)
    return is_copy
