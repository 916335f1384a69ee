"""Arrange timestamped rates in evenly spaced rows, and fill in the polls that were missed."""

import re
from calendar import SATURDAY, SUNDAY
from contextlib import suppress
from datetime import UTC, datetime
from functools import lru_cache

import numpy as np
from scipy.ndimage import binary_opening

from geltrun.model.arrays import FloatArray, IntArray
from geltrun.model.errors import InputError
from geltrun.model.limits import MAX_TIME_S
from geltrun.ops.formats.columns import log_count

MIN_UNIX_TIME_S = 1e8  # a smaller number is a row index or a spreadsheet's day count
# The years 1989 to 2100. In this range, 202601051430 is not a time in milliseconds.
SUBSECOND_TIME_RANGE_S = (6e8, 4.1e9)
MAX_JITTER = 0.25  # of the interval
# More polls may be missed only if at least as many are present.
MAX_MISSED_POLLS = 12
MAX_MISSED_SAMPLE_COUNT = 2  # a pair that is absent from more consecutive polls is idle
MIN_REPORTED_FRACTION = 2 / 3  # of the polls; a pair with rows in fewer is idle in the others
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
    if _is_staggered(time_s[order], pair[order], default_interval_s):
        is_first = np.diff(pair[order], prepend=-1) > 0
    else:
        order, is_first = np.argsort(time_s), np.arange(len(time_s)) == 0
    time_s = time_s[order]
    step_s = np.where(is_first, 0.0, np.diff(time_s, prepend=0))
    if not step_s.any():
        return np.zeros(len(time_s), np.int64), default_interval_s
    single_step_s = step_s[(step_s > 0) & (step_s < 1.5 * step_s[step_s > 0].min())]
    interval_s = round(float(np.quantile(single_step_s, 0.5, method="lower")), 3) or 1e-3
    step_count = np.rint(step_s / interval_s)
    deviation = np.abs(step_s / interval_s - step_count)
    missed_count = np.maximum(step_count - 1, 0).sum()
    is_incomplete = missed_count > max(np.count_nonzero(step_s), MAX_MISSED_POLLS)
    if is_incomplete or deviation.max() > MAX_JITTER:
        index = (step_s if is_incomplete else deviation).argmax()
        raise InputError(
            f"{origin}: the time after {datetime.fromtimestamp(time_s[index - 1], UTC)} is "
            f"{step_s[index]:,g} s later; expected a matrix every {interval_s:g} s, "
            "with at most half of them missing"
        )
    first = np.flatnonzero(is_first)[np.cumsum(is_first) - 1]
    offset = (time_s[first] - time_s.min()) / interval_s
    first_row = np.floor(offset + MAX_JITTER) * (offset >= 1)
    row = np.empty(len(time_s), np.int64)
    row[order] = first_row + np.cumsum(step_count) - np.cumsum(step_count)[first]
    return row, interval_s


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


def _is_staggered(time_s: FloatArray, pair: IntArray, default_interval_s: float) -> bool:
    """Return whether pairs are polled regularly, but not together. Sort by (pair, time) first."""
    step_s = np.diff(time_s)
    step_s = step_s[(np.diff(pair) == 0) & (step_s > 0)]
    if len(step_s) == 0:
        return bool(np.ptp(time_s) < 0.1 * default_interval_s)
    is_regular = 2 * len(step_s) > pair[-1] and np.median(step_s) < 1.5 * step_s.min()
    return bool(is_regular and np.diff(np.unique(time_s)).min() < MAX_JITTER * step_s.min())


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


def interpolate_gaps(
    origin: object, rate_gbps: FloatArray, polled_rows: IntArray, blank_pairs: IntArray
) -> None:
    """Fill, in place, the NaN rates of ``blank_pairs`` and the rows not in ``polled_rows``."""
    blank_count = 0
    for pair in blank_pairs:
        is_blank = np.isnan(rate_gbps[polled_rows, pair])
        rows, known_rows = polled_rows[is_blank], polled_rows[~is_blank]
        known_gbps = rate_gbps[known_rows, pair]
        rate_gbps[rows, pair] = np.interp(rows, known_rows, known_gbps) if len(known_rows) else 0
        blank_count += len(rows)
    message = "blank or missed rates are interpolated, or 0 for a pair that has no other rate"
    log_count(origin, blank_count, message)
    missed_rows = np.setdiff1d(np.arange(len(rate_gbps)), polled_rows)
    for row, index in zip(missed_rows, np.searchsorted(polled_rows, missed_rows), strict=True):
        before, after = polled_rows[index - 1 : index + 1]
        weight = (row - before) / (after - before)
        rate_gbps[row] = (1 - weight) * rate_gbps[before] + weight * rate_gbps[after]
    if len(missed_rows):
        message = f"polls are missing and are interpolated; the first is cycle {missed_rows[0]}"
        log_count(origin, len(missed_rows), f"of {len(rate_gbps)} {message}")
