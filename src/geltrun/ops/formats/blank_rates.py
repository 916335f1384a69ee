"""Interpolate a blank rate from its own router's rates, where a pair has several rows per poll."""

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray

# Rows are in a stable order if they vary at most this many times as much as when they are sorted.
MAX_VARIATION_RATIO = 2.0
# Traffic has moved to other routers if their rate jumps by this many of its median changes.
MIN_MOVED_CHANGE_COUNT = 4.0
MIN_CONCURRENT_FRACTION = 0.5  # of the polls of a router; with fewer in common, two take turns


def fill_blank_rates(
    sample_gbps: FloatArray, row: IntArray, pair: IntArray, tag: IntArray
) -> FloatArray:
    """Return ``sample_gbps`` without the NaNs whose router is known. All arrays are ``[sample]``.

    ``tag`` is a hash of the sample's ignored columns, which may name its router.
    """
    filled_gbps = sample_gbps.copy()
    selected = np.flatnonzero(np.isin(pair, pair[np.isnan(sample_gbps)]))
    selected = selected[np.lexsort((row[selected], pair[selected]))]
    for samples in np.split(selected, np.flatnonzero(np.diff(pair[selected])) + 1):
        if len(np.unique(row[samples])) == len(samples):
            continue
        router = _identify_routers(sample_gbps[samples], row[samples], tag[samples])
        samples, router = samples[router >= 0], router[router >= 0]
        rows, poll = np.unique(row[samples], return_inverse=True)
        rate_gbps = np.full((router.max(initial=0) + 1, len(rows)), np.nan)
        rate_gbps[router, poll] = sample_gbps[samples]
        for each in np.unique(router[np.isnan(sample_gbps[samples])]):
            is_own = router == each
            filled_gbps[samples[is_own]] = _fill_router(rate_gbps, rows, each)[poll[is_own]]
    return filled_gbps


def _fill_router(rate_gbps: FloatArray, rows: IntArray, router: int) -> FloatArray:
    """Interpolate ``rate_gbps[router, poll]``, without the traffic that other routers took over."""
    is_known = ~np.isnan(rate_gbps)
    count, common_count = is_known.sum(axis=1), (is_known & is_known[router]).sum(axis=1)
    is_concurrent = common_count > MIN_CONCURRENT_FRACTION * np.minimum(count, count[router])
    other_gbps = np.nan_to_num(rate_gbps)
    for index in np.flatnonzero(is_concurrent):
        other_gbps[index] = np.interp(
            rows, rows[is_known[index]], rate_gbps[index, is_known[index]]
        )
    other_gbps = np.delete(other_gbps, router, axis=0).sum(axis=0)
    change_gbps = np.abs(np.diff(other_gbps, prepend=other_gbps[0]))
    min_moved_gbps = MIN_MOVED_CHANGE_COUNT * np.quantile(change_gbps, 0.5, method="lower")
    filled_gbps: FloatArray = np.nan_to_num(rate_gbps[router])
    bounds = np.flatnonzero(np.diff(is_known[router], prepend=True, append=True))
    for start, end in bounds.reshape(-1, 2) if count[router] else ():
        # A poll at either end of the gap may have only a part of the moved traffic.
        gap_gbps = other_gbps[start:end]
        ends = [(start - 1, gap_gbps[:2].max()), (end, gap_gbps[-2:].max())]
        polls, inner_gbps = map(list, zip(*(e for e in ends if 0 <= e[0] < len(rows)), strict=True))
        moved_gbps = inner_gbps - other_gbps[polls]
        kept_gbps = (filled_gbps[polls] - moved_gbps * (moved_gbps > min_moved_gbps)).clip(0)
        filled_gbps[start:end] = np.interp(rows[start:end], rows[polls], kept_gbps)
    return filled_gbps


def _identify_routers(sample_gbps: FloatArray, row: IntArray, tag: IntArray) -> IntArray:
    """Return an index for each sample of one pair, or -1 if it is unknown. ``row`` is sorted."""
    tags, tag_index = np.unique(tag, return_inverse=True)
    _, first, poll, count = np.unique(
        row, return_index=True, return_inverse=True, return_counts=True
    )
    is_unique = len(np.unique(poll * len(tags) + tag_index)) == len(row)
    is_blank = np.isnan(sample_gbps)
    # A tag that only blank rows have, such as an error message, names no router.
    if is_unique and 2 * len(tags) <= len(row) and np.isin(tag[is_blank], tag[~is_blank]).all():
        return tag_index
    regular_count = np.bincount(count[poll]).argmax()
    is_regular = count[poll] == regular_count
    rate_gbps = sample_gbps[is_regular].reshape(-1, regular_count)
    complete_gbps = rate_gbps[~np.isnan(rate_gbps).any(axis=1)]
    variation_gbps, sorted_variation_gbps = (
        np.abs(np.diff(each, axis=0)).sum() for each in (complete_gbps, np.sort(complete_gbps))
    )
    has_stable_rates = variation_gbps <= MAX_VARIATION_RATIO * sorted_variation_gbps
    is_stable = has_stable_rates and not _has_moving_blanks(np.isnan(rate_gbps))
    return np.where(is_regular & is_stable, np.arange(len(row)) - first[poll], -1)


def _has_moving_blanks(is_blank: BoolArray) -> bool:
    """Return whether blanks often change their index. ``is_blank`` is ``[poll, row of poll]``."""
    is_repeated = is_blank[1:].any(axis=1) & is_blank[:-1].any(axis=1)
    is_swapped = (is_blank[1:] > is_blank[:-1]).any(axis=1) & (is_blank[1:] < is_blank[:-1]).any(1)
    return bool(is_swapped.sum() > 1 + is_repeated.sum() / 4)
