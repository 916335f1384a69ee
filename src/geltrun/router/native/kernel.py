"""A function of a headend's traffic and arrays, which runs as machine code once that is loaded."""

import ctypes
import struct
from collections.abc import Callable, Sequence
from functools import cached_property
from typing import Any, NamedTuple

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray, build_offsets, compute_row_lengths
from geltrun.model.paths import PathSet

# numba's calling convention: the result's length, an exception, and then the argument, which
# holds the address and length of each array. It returns 0 on success.
MachineCode = ctypes.PYFUNCTYPE(ctypes.c_int, *[ctypes.c_void_p] * 3)


class LocalPaths(PathSet):
    """Its indexes have the native size, which saves numpy a conversion in every operation."""

    @cached_property
    def path_demand(self) -> IntArray:
        return np.arange(self.demand_count).repeat(compute_row_lengths(self.demand_offset))

    @cached_property
    def hop_path(self) -> IntArray:
        return np.arange(self.path_count).repeat(compute_row_lengths(self.path_offset))

    @cached_property
    def packed_indexes(self) -> IntArray:
        return np.concatenate([self.arc, self.hop_path, self.path_demand], dtype=np.int64)

    def select_demands(self, demands: IntArray) -> "LocalPaths":
        paths = super().select_demands(demands)
        return LocalPaths(paths.demand_offset, paths.path_offset, paths.arc)

    def select_hops(self, is_path_selected: BoolArray, is_arc_selected: BoolArray) -> "LocalPaths":
        """A path of the result may have no arc, which only ``compute_path_minimum`` forbids."""
        is_selected = is_path_selected.take(self.hop_path) & is_arc_selected.take(self.arc)
        path_offset = build_offsets(is_selected.astype(np.int32)).take(self.path_offset)
        return LocalPaths(self.demand_offset, path_offset, self.arc[is_selected])


class Traffic(NamedTuple):
    paths: LocalPaths
    split: FloatArray  # [path], as planned
    arc_latency_ms: FloatArray
    demand_gbps: FloatArray  # [policy]


class Kernel:
    """It returns one array, which overwrites the packed copy of the traffic's three arrays."""

    def __init__(self, function: Callable[..., FloatArray]) -> None:
        self.function = function
        self.symbol = f"geltrun_{function.__name__}"
        self.machine_code: Callable[..., int] | None = None

    def __call__(
        self, traffic: Traffic, *arguments: BoolArray | FloatArray | IntArray
    ) -> FloatArray:
        if self.machine_code is None:
            return self.function(traffic, *(np.asarray(each, np.float64) for each in arguments))
        arrays = *traffic[1:], *arguments
        paths, buffer = traffic.paths, np.concatenate(arrays, dtype=np.float64)
        indexes = paths.arc, paths.hop_path, paths.path_demand
        descriptors = _describe_parts(paths.packed_indexes, indexes)
        descriptors += _describe_parts(buffer, arrays)
        length, exception = ctypes.c_int64(), ctypes.c_void_p()
        packed = struct.pack(f"{len(descriptors)}q", *descriptors)
        if self.machine_code(ctypes.byref(length), ctypes.byref(exception), packed):
            shapes = [each.shape for each in arrays]
            raise ValueError(f"{self.function.__name__} failed on arrays of shapes {shapes}")
        result: FloatArray = buffer[: length.value].copy()
        return result


def _describe_parts(buffer: Any, arrays: Sequence[Any]) -> list[int]:
    """Return the address and length of each of ``arrays`` in ``buffer``, their concatenation."""
    descriptors: list[int] = []
    address = buffer.ctypes.data
    for array in arrays:
        descriptors += address, len(array)
        address += buffer.itemsize * len(array)
    return descriptors
