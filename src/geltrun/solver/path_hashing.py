"""Kernels that find equal paths in two sets. ``geltrun.solver.paths`` is their interface."""

import numpy as np

from geltrun.model.arrays import IntArray
from geltrun.solver.compilation import compile_kernel


@compile_kernel
def hash_paths(path_offset: IntArray, arc: IntArray, arc_key: IntArray) -> IntArray:
    """Return the XOR of each path's arc keys.

    One loop runs over all hops, because a loop per path would mispredict its exit.
    """
    is_last = np.zeros(len(arc), np.int8)
    for end in path_offset[1:]:
        is_last[end - 1] = 1
    path_key = np.empty(len(path_offset) - 1, np.int64)
    path = key = 0
    for hop in range(len(arc)):
        path_key[path] = key = key ^ arc_key[arc[hop]]
        path += is_last[hop]
        key &= is_last[hop] - 1
    return path_key


@compile_kernel
def match_keys(key: IntArray, reference_key: IntArray, table: IntArray) -> IntArray:
    """Return each key's index in ``reference_key``, or -1, by linear probing.

    ``table`` is all -1, and its length is a power of two above the number of reference keys.
    """
    mask = len(table) - 1
    for index in range(len(reference_key)):
        slot = reference_key[index] & mask
        while table[slot] >= 0:
            slot = (slot + 1) & mask
        table[slot] = index
    match = np.empty(len(key), np.int64)
    for index in range(len(key)):
        slot = key[index] & mask
        while table[slot] >= 0 and reference_key[table[slot]] != key[index]:
            slot = (slot + 1) & mask
        match[index] = table[slot]
    return match
