"""Interpolate a blank rate from its own router's rates, where a pair has several rows per poll."""

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray

# Rows are in a stable order if they vary at most this many times as much as when they are sorted.
MAX_VARIATION_RATIO = 2.0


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
        is_blank = np.isnan(sample_gbps[samples])
        for each in np.unique(router[is_blank & (router >= 0)]):
            blank, known = (samples[(router == each) & mask] for mask in (is_blank, ~is_blank))
            filled_gbps[blank] = (
                np.interp(row[blank], row[known], sample_gbps[known]) if len(known) else 0.0
            )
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
