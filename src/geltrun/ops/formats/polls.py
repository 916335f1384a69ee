"""Arrange timestamped rates in evenly spaced rows, and fill in the polls that were missed."""

import re
from calendar import SATURDAY, SUNDAY
from contextlib import suppress
from datetime import UTC, datetime
from functools import lru_cache

import numpy as np
from scipy.ndimage import binary_opening

from geltrun.model.arrays import BoolArray, FloatArray, IntArray
from geltrun.model.errors import InputError
from geltrun.model.limits import MAX_TIME_S
from geltrun.ops.formats.columns import log_count

MIN_UNIX_TIME_S = 1e8  # a smaller number is a row index or a spreadsheet's day count
# The years 1989 to 2100. In this range, 202601051430 is not a time in milliseconds.
SUBSECOND_TIME_RANGE_S = (6e8, 4.1e9)
MAX_JITTER = 0.25  # of the interval
SINGLE_STEP_QUANTILE = 0.2  # of the steps between times; late polls shorten fewer than this
MIN_JITTER_STEP_COUNT = 3  # fewer steps cannot tell two jittered times from another interval
MAX_SIMULTANEOUS_S = 10.0  # a pair's rows within this time are one poll, unless they continue
# More polls may be missed only if at least as many are present.
MAX_MISSED_POLLS = 12
MAX_MISSED_SAMPLE_COUNT = 2  # a pair that is absent from more consecutive polls is idle
MIN_REPORTED_FRACTION = 2 / 3  # of the polls; a pair with rows in fewer is idle in the others
MIN_PERIODIC_STEP_COUNT = 12  # of one source; a flow export may have fewer equal steps by chance
CLOCK_CHANGE_HOURS = {(SATURDAY, 23), *((SUNDAY, hour) for hour in range(4))}


@lru_cache(maxsize=4096)
def parse_time(text: str) -> float | None:
    """Return Unix seconds for ISO 8601, or for a Unix time in s, ms, us or ns; None if invalid."""
    if text.replace(".", "", 1).isdecimal():
        if MIN_UNIX_TIME_S <= float(text) <= MAX_TIME_S:
            return float(text)
        for time_s in float(text) / 1e3, float(text) / 1e6, float(text) / 1e9:
            if SUBSECOND_TIME_RANGE_S[0] <= time_s <= SUBSECOND_TIME_RANGE_S[1]:
                return time_s
        if len(text) != len("YYYYMMDD"):
            return None
    with suppress(ValueError):
        text = re.sub(r"^(\d{4})/(\d\d)/", r"\1-\2-", text).removesuffix(" UTC")
        time = datetime.fromisoformat(text)
        return time.replace(tzinfo=time.tzinfo or UTC).timestamp()
    return None


def assign_rows(
    origin: object, time_s: FloatArray, pair: IntArray, default_interval_s: float
) -> tuple[IntArray, float]:
    """Return each sample's row, and the interval between rows.

    Rows count the steps between times, so a poller's drift does not accumulate. If each pair is
    polled at its own offset, each pair's steps are counted separately.
    """
    order = np.lexsort((time_s, pair))
    is_first = np.diff(pair[order], prepend=-1) > 0
    time_s = _merge_router_times(time_s[order], is_first, default_interval_s)
    step_s = _compute_steps(time_s, is_first)
    if not step_s.any() and np.ptp(time_s) < default_interval_s:
        return np.zeros(len(time_s), np.int64), default_interval_s
    is_sparse = _is_sparse(time_s, step_s[step_s > 0])
    if is_sparse or not _is_staggered(time_s, step_s[step_s > 0], int(is_first.sum())):
        order, time_s = order[np.argsort(time_s)], np.sort(time_s)
        is_first = np.arange(len(time_s)) == 0
        step_s = _compute_steps(time_s, is_first)
    for quantile in SINGLE_STEP_QUANTILE, 0.0:
        interval_s = _estimate_interval(step_s[step_s > 0], 0.0 if is_sparse else quantile)
        step_count, is_irregular = _count_intervals(step_s, interval_s)
        first = np.flatnonzero(is_first)[np.cumsum(is_first) - 1]
        offset = (time_s[first] - time_s.min()) / interval_s
        first_row = np.floor(offset + MAX_JITTER) * (offset >= 1)
        row = np.empty(len(time_s), np.int64)
        row[order] = first_row + np.cumsum(step_count) - np.cumsum(step_count)[first]
        poll_count = len(np.unique(row))
        is_incomplete = row.max() + 1 - poll_count > max(poll_count - 1, MAX_MISSED_POLLS)
        if not (is_incomplete or is_irregular.any()):
            return row, interval_s
        if quantile:
            index = (step_s if is_incomplete else is_irregular).argmax()
            error = InputError(
                f"{origin}: the time after {datetime.fromtimestamp(time_s[index - 1], UTC)} is "
                f"{step_s[index]:,g} s later; expected a matrix every {interval_s:g} s, "
                "with at most half of them missing"
            )
        if is_first.sum() > 1:
            break  # a shorter interval would split the staggered pairs
    raise error


def _compute_steps(time_s: FloatArray, is_first: BoolArray) -> FloatArray:
    return np.where(is_first, 0.0, np.diff(time_s, prepend=0))


def _merge_router_times(
    time_s: FloatArray, is_first: BoolArray, default_interval_s: float
) -> FloatArray:
    """Give the rows of one pair in one poll, as from a site's routers, the time of the first.

    ``time_s`` is sorted by (pair, time). Such rows form groups of nearby times that recur once per
    interval, which is ``default_interval_s`` or the step that covers the most time.
    """
    step_s = _compute_steps(time_s, is_first)
    sorted_s = np.sort(step_s)
    long_step_s = sorted_s[np.cumsum(sorted_s).searchsorted(sorted_s.sum() / 2)]
    for max_span_s in default_interval_s / 2, MAX_JITTER * min(long_step_s, default_interval_s):
        is_start = is_first | (step_s >= max_span_s)
        group = np.cumsum(is_start) - 1
        poll_time_s: FloatArray = time_s[is_start][group]
        span_s = np.bincount(group, step_s * ~is_start)
        poll_step_s = _compute_steps(time_s[is_start], is_first[is_start])
        poll_step_s = poll_step_s[poll_step_s > 0]
        if span_s.max() < min(MAX_SIMULTANEOUS_S, MAX_JITTER * poll_step_s.min(initial=max_span_s)):
            return poll_time_s
        if span_s.max() >= max_span_s or len(poll_step_s) < 2 * is_first.sum():
            continue
        # A group with more times than most groups of its pair holds two polls.
        time_count = np.bincount(group, is_start | (step_s > 0))
        group_pair = np.cumsum(is_first[is_start]) - 1
        mean_count = np.bincount(group_pair, time_count) / np.bincount(group_pair)
        interval_s = float(np.median(poll_step_s))
        if (
            np.all(time_count < mean_count[group_pair] + 0.5)
            and np.mean(np.abs(poll_step_s / interval_s - 1) <= MAX_JITTER) >= MIN_REPORTED_FRACTION
            and (interval_s < 1.5 * default_interval_s or max_span_s < default_interval_s / 2)
        ):
            return poll_time_s
    return time_s


def _is_sparse(time_s: FloatArray, pair_step_s: FloatArray) -> bool:
    """Return whether the steps of pairs vary by whole intervals, which jitter does not explain.

    Flow exports omit idle pairs, so the most common step may be several intervals.
    """
    common_step_s = np.diff(np.unique(time_s))
    if not len(pair_step_s):
        return False
    interval_s = _estimate_interval(common_step_s, 0.0)
    usual_step_s = _estimate_interval(pair_step_s, SINGLE_STEP_QUANTILE)
    common_deviation, pair_deviation = (
        np.abs(step - np.maximum(np.rint(step), 1))
        for step in (common_step_s / interval_s, pair_step_s / usual_step_s)
    )
    return bool(
        usual_step_s * MAX_JITTER < 1.1 * interval_s
        and common_deviation.max() < 0.1
        and np.mean(pair_deviation > 1.2 * MAX_JITTER) > SINGLE_STEP_QUANTILE / 2
    )


def _is_staggered(time_s: FloatArray, pair_step_s: FloatArray, pair_count: int) -> bool:
    """Return whether pairs are polled regularly, but not together."""
    if 2 * len(pair_step_s) < pair_count:
        return False
    interval_s = _estimate_interval(pair_step_s, SINGLE_STEP_QUANTILE)
    step = pair_step_s / interval_s
    is_regular = np.median(step) < 1.5 or np.quantile(np.abs(step - np.rint(step)), 0.95) < 0.1
    common_step_s = np.diff(np.unique(time_s))
    has_offsets = not np.isin(common_step_s[common_step_s < 0.75 * interval_s], pair_step_s).all()
    return bool(is_regular and has_offsets)


def _estimate_interval(step_s: FloatArray, quantile: float) -> float:
    """Return the median of the steps that are near this ``quantile`` of ``step_s``."""
    interval_s = float(np.quantile(step_s, quantile, method="lower"))
    for _ in range(2):
        single_step_s = step_s[np.abs(step_s / interval_s - 1) < 2 * MAX_JITTER]
        interval_s = float(np.quantile(single_step_s, 0.5, method="lower"))
    if len(step_s) < MIN_JITTER_STEP_COUNT:
        return round(interval_s, 3) or 1e-3
    # Jitter cancels in the mean, which can fit where the median does not.
    candidates_s = interval_s, float(single_step_s.mean()), float(step_s.mean())
    interval_s = next(
        (each for each in candidates_s if not _count_intervals(step_s, each)[1].any()), interval_s
    )
    return round(interval_s, 3) or 1e-3


def _count_intervals(step_s: FloatArray, interval_s: float) -> tuple[FloatArray, BoolArray]:
    """Return the intervals in each step, and which steps jitter does not explain."""
    step = step_s / interval_s
    step_count = np.maximum(np.ceil(step - 0.5), step > 0)
    deviation = (step - step_count)[step > 0]
    # Jitter does not accumulate: the bound of one step also holds for consecutive steps.
    is_irregular = np.zeros(len(step), bool)
    is_irregular[step > 0] = np.maximum(
        np.abs(deviation), np.abs(deviation + np.append(0, deviation[:-1]))
    ) > (MAX_JITTER if len(deviation) < MIN_JITTER_STEP_COUNT else 2 * MAX_JITTER)
    return step_count, is_irregular


def check_bin_lengths(origin: object, polled_rows: IntArray, interval_s: float) -> None:
    """Refuse volumes whose bins may have two lengths, of which the longer looks like gaps."""
    step_count = np.diff(polled_rows)
    is_repeated = (step_count[1:] == step_count[:-1]) & (step_count[1:] > 1)
    if (is_long := binary_opening(is_repeated, np.ones(2, bool))).any():
        raise InputError(
            f"{origin} counts bytes in bins of {interval_s:g} s and of "
            f"{step_count[is_long.argmax()] * interval_s:g} s; expected bins of one length, "
            "or rates"
        )


def check_local_times(origin: object, time_s: FloatArray, row: IntArray, pair: IntArray) -> None:
    """Refuse the hour that repeats when daylight saving time ends, whose rates would be summed."""
    cell_row = np.unique(row * (pair.max() + 1) + pair) // (pair.max() + 1)
    rows, first_sample, sample_count = np.unique(row, return_index=True, return_counts=True)
    samples_per_pair = sample_count / np.bincount(cell_row)[rows]
    is_repeated = samples_per_pair >= 1.5 * np.quantile(samples_per_pair, 0.25, method="lower")
    times = [datetime.fromtimestamp(each, UTC) for each in time_s[first_sample[is_repeated]]]
    if times and all((time.weekday(), time.hour) in CLOCK_CHANGE_HOURS for time in times):
        raise InputError(
            f"{origin}: the times from {times[0]:%Y-%m-%d %H:%M} occur twice, as when daylight "
            "saving time ends; expected Unix times, or times with an offset such as +02:00 or Z"
        )


def find_missed_cells(cells: IntArray, polled_rows: IntArray, pair_count: int) -> IntArray:
    """Return the absent cells that are lost samples. A cell is ``row * pair_count + pair``.

    Flow exports omit idle pairs, so only a short gap of a regularly reported pair counts.
    """
    row, pair = np.divmod(cells, pair_count)
    sample_count, poll_count = np.bincount(pair), len(polled_rows)
    is_candidate = (sample_count >= MIN_REPORTED_FRACTION * poll_count) & (
        sample_count < poll_count
    )
    pairs, is_selected = np.flatnonzero(is_candidate), is_candidate[pair]
    is_absent = np.ones((poll_count, len(pairs)), bool)
    is_absent[polled_rows.searchsorted(row[is_selected]), pairs.searchsorted(pair[is_selected])] = (
        False
    )
    is_idle = binary_opening(is_absent, np.ones((MAX_MISSED_SAMPLE_COUNT + 1, 1), bool))
    poll_index, pair_index = np.nonzero(is_absent & ~is_idle)
    missed_cells: IntArray = polled_rows[poll_index] * pair_count + pairs[pair_index]
    return missed_cells


def count_periodic_pairs(cells: IntArray, polled_rows: IntArray, source: IntArray) -> int:
    """Count the pairs that may be polled at a multiple of the interval. ``source`` is [pair].

    They have a row in every n-th poll of the whole file. In a flow export, a few have by chance, so
    they count only if they are most of the intermittent pairs, or most of their source's.
    """
    pair_count = len(source)
    row, pair = np.divmod(cells[np.argsort(cells % pair_count, kind="stable")], pair_count)
    is_intermittent = np.bincount(pair) < MIN_REPORTED_FRACTION * len(polled_rows)
    step_count = np.zeros(pair_count, np.int64)  # 0 unless the pair is periodic
    for index, rows in enumerate(np.split(row, np.flatnonzero(np.diff(pair)) + 1)):
        if is_intermittent[index] and len(rows) > 2:
            period = np.quantile(np.diff(rows), 0.5, method="lower")
            count = np.sum(np.abs(np.diff(rows) / period - 1) < MAX_JITTER)
            is_regular = count >= MIN_REPORTED_FRACTION * max(row.max() // period, len(rows) - 1)
            step_count[index] = count * (period > 1 and is_regular)
    vote = np.where(step_count > 0, 1, -1) * is_intermittent
    is_slow_source = (np.bincount(source, vote) > 0) & (
        np.bincount(source, step_count) >= MIN_PERIODIC_STEP_COUNT
    )
    is_common = vote.sum() > 0 and not is_intermittent.all()
    return int(np.count_nonzero(step_count * (is_slow_source[source] | is_common)))


def find_incomplete_cells(
    cells: IntArray, sample_count: IntArray, polled_rows: IntArray, pair_count: int
) -> IntArray:
    """Return the cells that lack one of the rows that their pair regularly has in a poll."""
    max_count = np.zeros(pair_count, np.int64)
    np.maximum.at(max_count, cells % pair_count, sample_count)
    complete_cells = cells[sample_count == max_count[cells % pair_count]]
    return np.intersect1d(find_missed_cells(complete_cells, polled_rows, pair_count), cells)


def find_long_gaps(gap_cells: IntArray, pair_count: int) -> IntArray:
    """Return the ``gap_cells`` in runs of over ``MAX_MISSED_SAMPLE_COUNT`` rows of one pair."""
    offsets = pair_count * np.arange(MAX_MISSED_SAMPLE_COUNT + 1)
    windows = gap_cells[:, None] + offsets
    return np.unique(windows[np.isin(windows, gap_cells).all(axis=1)])


def interpolate_gaps(
    origin: object, rate_gbps: FloatArray, polled_rows: IntArray, gap_cells: IntArray
) -> None:
    """Fill, in place, ``gap_cells`` and the rows not in ``polled_rows``.

    A cell's present rate, the sum of its pair's other rows, is its minimum.
    """
    reported_gbps = rate_gbps.flat[gap_cells]
    rate_gbps.flat[gap_cells] = np.nan
    for pair in np.unique(gap_cells % rate_gbps.shape[1]):
        is_blank = np.isnan(rate_gbps[polled_rows, pair])
        rows, known_rows = polled_rows[is_blank], polled_rows[~is_blank]
        known_gbps = rate_gbps[known_rows, pair]
        rate_gbps[rows, pair] = np.interp(rows, known_rows, known_gbps) if len(known_rows) else 0
    rate_gbps.flat[gap_cells] = np.maximum(rate_gbps.flat[gap_cells], reported_gbps)
    message = "blank or missed rates are interpolated, or 0 for a pair that has no other rate"
    log_count(origin, len(gap_cells), message)
    missed_rows = np.setdiff1d(np.arange(len(rate_gbps)), polled_rows)
    for row, index in zip(missed_rows, np.searchsorted(polled_rows, missed_rows), strict=True):
        before, after = polled_rows[index - 1 : index + 1]
        weight = (row - before) / (after - before)
        rate_gbps[row] = (1 - weight) * rate_gbps[before] + weight * rate_gbps[after]
    if len(missed_rows):
        message = f"polls are missing and are interpolated; the first is cycle {missed_rows[0]}"
        log_count(origin, len(missed_rows), f"of {len(rate_gbps)} {message}")
