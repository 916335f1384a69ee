"""Find the polls that overlapping exports repeat. The rows of a site's routers are no repeats."""

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray


def find_repeated_samples(
    time_s: FloatArray, pair: IntArray, sample_gbps: FloatArray, tag: IntArray
) -> BoolArray:
    """Return the samples to omit. All arrays are ``[sample]``; ``tag`` hashes the ignored columns.

    A time is repeated if each of its rows has identical copies, and most of its pairs have more
    rows than at any time without such copies.
    """
    is_omitted = np.zeros(len(pair), bool)
    time_index, pair_count = np.unique(time_s, return_inverse=True)[1], pair.max() + 1
    sample_cells = time_index * pair_count + pair
    cells, row_count = np.unique(sample_cells, return_counts=True)
    if len(cells) == len(pair):
        return is_omitted
    keys = tag, np.nan_to_num(sample_gbps, nan=-1), pair, time_index
    order = np.lexsort(keys)
    starts = np.flatnonzero(np.any([np.diff(key[order], prepend=-2) != 0 for key in keys], axis=0))
    identical_count = np.diff(starts, append=len(order))
    copy_count = np.zeros(time_index.max() + 1, np.int64)  # [time]
    np.gcd.at(copy_count, time_index[order[starts]], identical_count)
    is_single = copy_count == 1
    # A pair's rows return to an earlier time where a second export starts.
    ordered_cells = sample_cells[np.argsort(pair, kind="stable")]
    is_concatenated = np.count_nonzero(np.diff(ordered_cells)) >= len(cells)
    if not (is_single.mean() > 0.5 or (is_concatenated and is_single[0] and is_single[-1])):
        return is_omitted  # routers that share the load equally, and miss some polls
    cell_time, cell_pair = np.divmod(cells, pair_count)
    max_count = np.zeros(pair_count, np.int64)
    np.maximum.at(max_count, cell_pair, row_count * is_single[cell_time])
    vote = np.where(row_count > max_count[cell_pair], 1, -1) * (max_count[cell_pair] > 0)
    copy_count[np.bincount(cell_time, vote) <= 0] = 1
    copy_index = np.arange(len(order)) - np.repeat(starts, identical_count)
    is_omitted[order] = copy_index % copy_count[time_index[order]] > 0
    return is_omitted
