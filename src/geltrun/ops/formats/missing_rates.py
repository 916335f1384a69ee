"""Decide which rates of a traffic file are missing or impossible, and estimate them.

A *cell* is ``poll * series_count + series``. The values of the rates never decide what is missing.
"""

import numpy as np
from scipy.ndimage import binary_opening

from geltrun.model.arrays import BoolArray, FloatArray, IntArray
from geltrun.model.errors import InputError

MAX_MISSED_SAMPLE_COUNT = 2  # a series that is absent from more consecutive polls is idle
MIN_REPORTED_FRACTION = 2 / 3  # of the polls; a series with rows in fewer is idle in the others
MIN_PERIOD_COUNT = 2  # of one series
MIN_SOURCE_PERIOD_COUNT = 12  # of one source; a flow export may have fewer by chance
MAX_PERIOD_JITTER = 0.25
MAX_IMPOSSIBLE_FRACTION = 0.1  # of a series; more such rates are demand that does not fit
MIN_SPIKE_RATIO = 2.0  # to both the site's capacity and the other rates of the series


def find_spikes(
    rate: FloatArray, series: IntArray, cell: IntArray, max_rate: FloatArray
) -> BoolArray:
    """Select the samples that are far above both ``max_rate`` and their series in other polls."""
    is_spike: BoolArray = rate > MIN_SPIKE_RATIO * max_rate
    selected = np.flatnonzero(np.isin(series, series[is_spike]) & ~np.isnan(rate))
    for samples in split_by_key(selected, series) if len(selected) else ():
        cells, index = np.unique(cell[samples], return_inverse=True)
        largest_rate = np.zeros(len(cells))
        np.maximum.at(largest_rate, index, rate[samples])
        usual_rate = np.quantile(largest_rate, 1 - MAX_IMPOSSIBLE_FRACTION, method="lower")
        is_spike[samples] &= rate[samples] > MIN_SPIKE_RATIO * usual_rate
    return is_spike


def split_by_key(indexes: IntArray, key: IntArray) -> list[IntArray]:
    """Group ``indexes`` by ``key[indexes]``, and keep their order inside each group."""
    indexes = indexes[np.argsort(key[indexes], kind="stable")]
    return np.split(indexes, np.flatnonzero(np.diff(key[indexes])) + 1)


def find_missed_cells(cells: IntArray, polls: IntArray, series_count: int) -> IntArray:
    """Return the cells of ``polls`` that are lost samples, given the ``cells`` that have rows.

    Flow exports omit idle pairs, so only a short gap of a regularly reported series counts.
    """
    poll, series = np.divmod(cells, series_count)
    cell_count = np.bincount(series, minlength=series_count)
    is_candidate = (cell_count >= MIN_REPORTED_FRACTION * len(polls)) & (cell_count < len(polls))
    candidates, is_selected = np.flatnonzero(is_candidate), is_candidate[series]
    is_absent = np.ones((len(polls), len(candidates)), bool)
    present = polls.searchsorted(poll[is_selected]), candidates.searchsorted(series[is_selected])
    is_absent[present] = False
    is_idle = binary_opening(is_absent, np.ones((MAX_MISSED_SAMPLE_COUNT + 1, 1), bool))
    poll_index, candidate_index = np.nonzero(is_absent & ~is_idle)
    missed_cells: IntArray = polls[poll_index] * series_count + candidates[candidate_index]
    return missed_cells


def find_gap_periods(cells: IntArray, source: IntArray) -> IntArray:
    """Return the period in polls of each series whose gaps recur. ``source`` is ``[series]``.

    In a flow export a few gaps recur by chance, so series count only if they are most of those with
    gaps, in the file or at their source.
    """
    poll, series = np.divmod(cells, len(source))
    poll_count = int(poll.max()) + 1
    has_gaps = np.bincount(series) < poll_count
    period, period_count = np.zeros((2, len(source)), np.int64)
    for indexes in split_by_key(np.flatnonzero(has_gaps[series]), series) if has_gaps.any() else ():
        polls, index = poll[indexes], series[indexes[0]]
        distance = np.diff(polls[np.diff(polls, append=poll_count) > 1])  # between gaps' starts
        if len(distance) >= MIN_PERIOD_COUNT:
            period[index] = np.quantile(distance, 0.5, method="lower")
            count = np.sum(np.abs(distance / period[index] - 1) < MAX_PERIOD_JITTER)
            if count > MIN_REPORTED_FRACTION * max(poll_count // period[index] - 1, len(distance)):
                period_count[index] = count
    vote = np.where(period_count > 0, 1, -1) * has_gaps
    is_periodic_source = (np.bincount(source, vote) > 0) & (
        np.bincount(source, period_count) >= MIN_SOURCE_PERIOD_COUNT
    )
    periods: IntArray = period[(period_count > 0) & (is_periodic_source[source] | (vote.sum() > 0))]
    return periods


def check_bin_lengths(origin: object, polls: IntArray, interval_s: float) -> None:
    """Refuse volumes whose bins may have two lengths, of which the longer looks like gaps."""
    step_count = np.diff(polls)
    is_repeated = (step_count[1:] == step_count[:-1]) & (step_count[1:] > 1)
    if (is_long := binary_opening(is_repeated, np.ones(2, bool))).any():
        raise InputError(
            f"{origin} counts bytes in bins of {interval_s:g} s and of "
            f"{step_count[is_long.argmax()] * interval_s:g} s; expected bins of one length, "
            "or rates"
        )


def estimate_missing_rates(rate_gbps: FloatArray, poll: IntArray, series: IntArray) -> FloatArray:
    """Return ``rate_gbps`` without NaNs. The arrays hold the cells of one pair."""
    polls, poll_index = np.unique(poll, return_inverse=True)
    router = np.unique(series, return_inverse=True)[1]
    table_gbps = np.full((router.max() + 1, len(polls)), np.nan)
    table_gbps[router, poll_index] = rate_gbps
    estimate_gbps = rate_gbps.copy()
    for index in np.unique(router[np.isnan(rate_gbps)]):
        is_own = router == index
        estimate_gbps[is_own] = _interpolate_router(table_gbps, polls, index)[poll_index[is_own]]
    return estimate_gbps


def estimate_unnamed_rates(rate_gbps: FloatArray, cell: IntArray, series_count: int) -> FloatArray:
    """Fill the blank samples of each series whose unnamed routers keep their order in its polls."""
    estimate_gbps, (poll, series) = rate_gbps.copy(), np.divmod(cell, series_count)
    selected = np.flatnonzero(np.isin(series, series[np.isnan(rate_gbps)]))
    for own in split_by_key(selected[np.argsort(cell[selected], kind="stable")], series):
        _, index, count = np.unique(cell[own], return_inverse=True, return_counts=True)
        router_count = np.bincount(count[index]).argmax()
        own = own[count[index] == router_count]
        if router_count > 1 and _has_stable_order(rate_gbps[own].reshape(-1, router_count)):
            position = np.arange(len(own)) % router_count
            estimate_gbps[own] = estimate_missing_rates(rate_gbps[own], poll[own], position)
    return estimate_gbps


def _has_stable_order(rate_gbps: FloatArray) -> bool:
    """Return whether the columns of ``rate_gbps[poll, position]`` each follow one router."""
    is_blank = np.isnan(rate_gbps)
    complete_gbps = rate_gbps[~is_blank.any(axis=1)]
    variation_gbps, sorted_variation_gbps = (
        np.abs(np.diff(table, axis=0)).sum() for table in (complete_gbps, np.sort(complete_gbps))
    )
    change = np.diff(is_blank.astype(int), axis=0)
    swap_count = np.sum((change > 0).any(axis=1) & (change < 0).any(axis=1))
    has_moving_blanks = swap_count > 1 + is_blank.any(axis=1).sum() / 4
    return bool(variation_gbps <= 2 * sorted_variation_gbps and not has_moving_blanks)


def _interpolate_router(rate_gbps: FloatArray, polls: IntArray, router: int) -> FloatArray:
    """Interpolate one row of ``rate_gbps[router, poll]``.

    If the other routers' sum rises at an end of a gap, they have taken over that much traffic.
    """
    is_known = ~np.isnan(rate_gbps)
    own_gbps: FloatArray = np.nan_to_num(rate_gbps[router])
    if not is_known[router].any():
        return own_gbps
    count, common_count = is_known.sum(axis=1), (is_known & is_known[router]).sum(axis=1)
    # Routers that take turns carry nothing in their gaps. The others continue.
    other_gbps = np.nan_to_num(rate_gbps)
    for index in np.flatnonzero(2 * common_count > np.minimum(count, count[router])):
        known = is_known[index]
        other_gbps[index] = np.interp(polls, polls[known], rate_gbps[index, known])
    other_gbps = np.delete(other_gbps, router, axis=0).sum(axis=0)
    bounds = np.flatnonzero(np.diff(is_known[router], prepend=True, append=True))
    for start, end in bounds.reshape(-1, 2):
        # The first and last poll of a gap may have only a part of the moved traffic.
        gap_gbps = other_gbps[start:end]
        ends = {start - 1: gap_gbps[:2].max(), end: gap_gbps[-2:].max()}
        indexes = [index for index in ends if 0 <= index < len(polls)]
        moved_gbps = (np.array([ends[index] for index in indexes]) - other_gbps[indexes]).clip(0)
        kept_gbps = (own_gbps[indexes] - moved_gbps).clip(0)
        own_gbps[start:end] = np.interp(polls[start:end], polls[indexes], kept_gbps)
    return own_gbps


def interpolate_polls(rate_gbps: FloatArray, polls: IntArray) -> IntArray:
    """Fill the rows of ``rate_gbps`` that are not in ``polls``, in place, and return them."""
    missed_polls = np.setdiff1d(np.arange(len(rate_gbps)), polls)
    for poll, index in zip(missed_polls, polls.searchsorted(missed_polls), strict=True):
        before, after = polls[index - 1 : index + 1]
        weight = (poll - before) / (after - before)
        rate_gbps[poll] = (1 - weight) * rate_gbps[before] + weight * rate_gbps[after]
    return missed_polls
