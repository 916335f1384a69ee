"""Choose the interval of a traffic file whose times alone allow several.

All arrays are ``[sample]``. ``router`` hashes a sample's router column, if the file has one.
"""

import logging
from contextlib import suppress

import numpy as np

from geltrun.model.arrays import FloatArray, IntArray
from geltrun.model.errors import InputError
from geltrun.ops.formats.polls import MAX_JITTER, MIN_REPORTED_FRACTION, assign_rows

BIN_UNIT_S = 60  # the bins of a flow export are a multiple of this
MIN_CERTAIN_STEP_COUNT = 24  # so many steps are not regular by chance
MIN_ROUTER_STEP_COUNT = 10  # of named routers that are absent from many polls
MAX_UNNAMED_ROUTER_COUNT = 4
MIN_PERIOD_COUNT = 4
MAX_PERIOD_S = 1000  # a longer period may be that of the traffic
MAX_PERIODIC_CHANGE = 0.5  # of the change between rows one period apart to that of adjacent rows
MIN_BOUNDARY_GAP = 0.6  # of a pair's longest gap between the phases of its times

logger = logging.getLogger(__name__)


def infer_rows(
    origin: object,
    time_s: FloatArray,
    pair: IntArray,
    router: IntArray,
    sample_gbps: FloatArray,
    default_interval_s: float,
    may_be_poller: bool,
) -> tuple[IntArray, float]:
    """Return each sample's row and the interval, or raise ``InputError`` if that is ambiguous."""
    result = _assign_router_rows(time_s, pair, router, default_interval_s)
    if result and not may_be_poller:
        return result
    try:
        row, interval_s = assign_rows(origin, time_s, pair, default_interval_s)
    except InputError:
        if result:
            return result
        raise
    if result:
        other_s = result[1]
        cause = f"its hosts may be routers that are each polled every {other_s:g} s"
    elif other_s := _find_sparse_bin(time_s, pair, row, interval_s, default_interval_s):
        cause = f"its times also fit bins of {other_s:g} s that omit idle pairs"
    elif other_s := _find_summed_bin(time_s, pair, router, row):
        cause = f"its times also fit bins of {other_s:g} s with periodic traffic"
    elif other_s := _find_rate_period(pair, row, sample_gbps, interval_s, default_interval_s):
        cause = f"its rates alternate like those of several routers polled every {other_s:g} s"
    else:
        if row.max() and np.ptp(time_s) < MAX_JITTER * default_interval_s:
            message = "%s: reading %d polls %g s apart; if they are one poll, give it one time"
            logger.warning(message, origin, len(np.unique(row)), interval_s)
        return row, interval_s
    raise InputError(
        f"{origin} may have a poll every {interval_s:g} s, but {cause}; "
        f"pass --traffic-interval {interval_s:g} or --traffic-interval {other_s:g}"
    )


def assign_fixed_rows(
    time_s: FloatArray, pair: IntArray, router: IntArray, interval_s: float
) -> IntArray:
    """Return each sample's row for a stated interval.

    Counting steps suits regular times, and a grid any times without drift. If an interval has
    several steps, the one wins whose number of samples per row varies less.
    """
    candidates = [_assign_grid_rows(time_s, pair, interval_s)]
    for series in _index_series(pair, router), pair:
        with suppress(InputError):
            row, step_s = assign_rows("", time_s, series, interval_s)
            step_count = round(interval_s / step_s)
            if abs(step_count * step_s / interval_s - 1) < 0.1:
                if step_count == 1:
                    return row
                candidates.append(row // step_count)

    def compute_irregularity(row: IntArray) -> float:
        cells, count = np.unique(row * (pair.max() + 1) + pair, return_counts=True)
        cell_pair = cells % (pair.max() + 1)
        mean_count = np.bincount(cell_pair, count) / np.bincount(cell_pair)
        return float(np.sum((count - mean_count[cell_pair]) ** 2))

    return min(candidates, key=compute_irregularity)


def _assign_grid_rows(time_s: FloatArray, pair: IntArray, interval_s: float) -> IntArray:
    """Return each sample's row. A pair's polls are divided in a long gap between its times."""
    order, row = np.lexsort((time_s, pair)), np.empty(len(pair), np.int64)
    position = (time_s - time_s.min()) / interval_s
    for samples in np.split(order, np.flatnonzero(np.diff(pair[order])) + 1):
        offset = position[samples[0]]
        phase = np.sort((position[samples] - offset) % 1)
        gap = np.diff(phase, append=1)
        index = np.flatnonzero(gap >= MIN_BOUNDARY_GAP * gap.max())[-1]
        first_row = np.floor(offset + MAX_JITTER) * (offset >= 1)
        row[samples] = first_row + np.ceil(
            position[samples] - offset - phase[index] - gap[index] / 2
        )
    return row


def _assign_router_rows(
    time_s: FloatArray, pair: IntArray, router: IntArray, default_interval_s: float
) -> tuple[IntArray, float] | None:
    """Return the rows and the interval of the named routers, unless their pairs have it too."""
    series = _index_series(pair, router)
    if series.max() == pair.max() or len(pair) < 2 * (series.max() + 1):
        return None
    result = None
    with suppress(InputError):
        result = row, interval_s = assign_rows("", time_s, series, default_interval_s)
        order = np.lexsort((row, series))
        is_single_step = np.diff(row[order])[np.diff(series[order]) == 0] <= 1
        is_dense = len(row) >= MIN_REPORTED_FRACTION * row.max() * (series.max() + 1)
        is_regular = len(is_single_step) >= MIN_ROUTER_STEP_COUNT and is_single_step.mean() > 0.9
        if not (is_dense or is_regular):  # A sparse export's routers show no interval.
            return None
        if assign_rows("", time_s, pair, default_interval_s)[1] > (1 - MAX_JITTER) * interval_s:
            return None
    return result


def _index_series(pair: IntArray, router: IntArray) -> IntArray:
    return np.unique(pair * 2**31 + router, return_inverse=True)[1]


def _compute_common_step(times_s: FloatArray) -> float:
    return float(np.gcd.reduce(np.rint(1e3 * np.diff(times_s)).astype(np.int64)) / 1e3)


def _find_summed_bin(time_s: FloatArray, pair: IntArray, router: IntArray, row: IntArray) -> float:
    """Return a bin of which a row has several of one named router, or over two of a pair; or 0."""
    bin_s = _compute_common_step(np.unique(time_s))
    if bin_s % BIN_UNIT_S or len(np.unique(time_s)) == len(np.unique(row)):
        return 0.0
    cells = np.unique(np.column_stack([router, pair, row, time_s]), axis=0)[:, :3]
    cells, time_count = np.unique(cells, axis=0, return_counts=True)
    return bin_s if np.any(time_count > 1 + (cells[:, 0] == 0)) else 0.0


def _find_sparse_bin(
    time_s: FloatArray, pair: IntArray, row: IntArray, interval_s: float, default_interval_s: float
) -> float:
    """Return a bin below ``interval_s`` that a short file's times fit exactly; or 0."""
    times_s = np.unique(time_s)
    bin_s = _compute_common_step(times_s)
    if bin_s % BIN_UNIT_S or not 0 < bin_s < (1 - MAX_JITTER) * interval_s:
        return 0.0
    cells = np.unique(pair * len(times_s) + times_s.searchsorted(time_s))
    time_count = np.bincount(cells // len(times_s))
    step_s = np.diff(times_s[cells % len(times_s)])[np.diff(cells // len(times_s)) == 0]
    is_usual = abs(interval_s / default_interval_s - 1) < 0.1 and (
        np.ptp(time_count) == 0 or not np.any(step_s % interval_s)
    )
    is_simultaneous = len(time_count) > 2 and time_count.mean() >= MIN_REPORTED_FRACTION * len(
        times_s
    )
    is_long = len(step_s) >= MIN_CERTAIN_STEP_COUNT
    return 0.0 if is_usual or is_simultaneous or is_long else float(bin_s)


def _find_rate_period(
    pair: IntArray,
    row: IntArray,
    sample_gbps: FloatArray,
    interval_s: float,
    default_interval_s: float,
) -> float:
    """Return the seconds after which the rates recur, as those of evenly spaced routers do; or 0.

    A period other than ``default_interval_s`` needs more rows, and the noise of a measurement.
    """
    cells, sample_cell = np.unique(pair * (row.max() + 2) + row, return_inverse=True)
    cell_gbps = np.bincount(sample_cell, sample_gbps)
    for period in range(2, min(MAX_UNNAMED_ROUTER_COUNT, int(MAX_PERIOD_S / interval_s)) + 1):
        first = np.flatnonzero(cells[period:] - cells[:-period] == period)
        adjacent_gbps, periodic_gbps = (
            np.nansum(np.abs(cell_gbps[first + lag] - cell_gbps[first])) for lag in (1, period)
        )
        is_default = abs(period * interval_s / default_interval_s - 1) < 0.1
        if (
            periodic_gbps < MAX_PERIODIC_CHANGE * adjacent_gbps
            and (is_default or (periodic_gbps > 0 and len(first) > 2 * MIN_CERTAIN_STEP_COUNT))
            and row.max() + 1
            >= (MIN_PERIOD_COUNT * period if is_default else MIN_CERTAIN_STEP_COUNT)
        ):
            return period * interval_s
    return 0.0
