"""Array types, and operations on ragged arrays.

A ragged array is a flat array plus an ``offset`` array: row ``i`` is ``offset[i]:offset[i + 1]``.
"""

from typing import Any, TypeAlias

import numpy as np

FloatArray: TypeAlias = np.ndarray[Any, np.dtype[np.floating[Any]]]
IntArray: TypeAlias = np.ndarray[Any, np.dtype[np.integer[Any]]]
BoolArray: TypeAlias = np.ndarray[Any, np.dtype[np.bool_]]


def build_offsets(row_length: IntArray) -> IntArray:
    offset = np.zeros(len(row_length) + 1, np.int32)
    np.add.accumulate(row_length, dtype=np.int32, out=offset[1:])
    return offset


def compute_row_lengths(offset: IntArray) -> IntArray:
    """Return ``np.diff(offset)``, whose argument handling outweighs its work on a short array."""
    return offset[1:] - offset[:-1]


def expand_offsets(offset: IntArray) -> IntArray:
    """Return the row index of each element."""
    return np.arange(len(offset) - 1, dtype=np.int32).repeat(compute_row_lengths(offset))


def select_rows(offset: IntArray, rows: IntArray) -> tuple[IntArray, IntArray]:
    """Return the offsets of the selected rows, and their elements' indexes in the flat array."""
    row_length = offset[rows + 1] - offset[rows]
    selected_offset = build_offsets(row_length)
    shift = np.repeat(offset[rows] - selected_offset[:-1], row_length)
    return selected_offset, shift + np.arange(len(shift), dtype=np.int32)


def sum_by_index(index: IntArray, value: FloatArray, length: int) -> FloatArray:
    """Return ``total[length]``, where ``total[i]`` sums the values whose index is ``i``."""
    return np.bincount(index, value, length).astype(np.float64, copy=False)


def take_values(value: FloatArray, index: IntArray) -> FloatArray:
    """Unlike ``np.take``, it needs no runtime library in compiled code."""
    return value.take(index)


def replace_values(value: FloatArray, is_replaced: BoolArray, replacement: float) -> FloatArray:
    """Unlike ``np.where``, it needs no broadcasting in compiled code."""
    return np.where(is_replaced, replacement, value)


def compact_indexes(index: IntArray) -> tuple[IntArray, IntArray]:
    """Return ``np.unique(index, return_inverse=True)`` for small indexes, without a sort."""
    rank = np.bincount(index)
    present = np.flatnonzero(rank > 0)
    rank[present] = np.arange(len(present))
    return present, rank.take(index)


def resize_with_zeros(array: np.ndarray[Any, Any], length: int) -> np.ndarray[Any, Any]:
    """Return a copy whose last axis is truncated or padded to ``length``."""
    resized = np.zeros((*array.shape[:-1], length), array.dtype)
    resized[..., : array.shape[-1]] = array[..., :length]
    return resized


def take_matches(value: FloatArray, index: IntArray, default: float) -> FloatArray:
    """Return ``value[index]``, with ``default`` where the index is -1."""
    return np.append(value, default).take(index)
