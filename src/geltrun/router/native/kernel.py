"""A function of a headend's traffic and arrays, which runs as machine code once that is loaded."""

import ctypes
import struct
from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property
from typing import Any

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray, compute_row_lengths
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

    def select_demands(self, demands: IntArray) -> "LocalPaths":
        paths = super().select_demands(demands)
        return LocalPaths(paths.demand_offset, paths.path_offset, paths.arc)


@dataclass(frozen=True, eq=False)
class Traffic:
    paths: LocalPaths
    split: FloatArray  # [path], as planned
    arc_latency_ms: FloatArray
    demand_gbps: FloatArray  # [policy]

    @cached_property
    def arguments(self) -> tuple[list[Any], list[int]]:
        """Its arrays in the order of ``compiler._read_traffic``, and their descriptors."""
        paths = self.paths
        indexes = paths.arc, paths.hop_path, paths.path_demand
        arrays = [np.ascontiguousarray(each, np.int64) for each in indexes]
        arrays += _convert_to_floats(self.split, self.arc_latency_ms, self.demand_gbps)
        return arrays, _describe_arrays(arrays)


class Kernel:
    """It returns one array, of at most as many elements as the arcs, paths and demands together."""

    def __init__(self, function: Callable[..., FloatArray]) -> None:
        self.function = function
        self.symbol = f"geltrun_{function.__name__}"
        self.machine_code: Callable[..., int] | None = None

    def __call__(
        self, traffic: Traffic, *arguments: BoolArray | FloatArray | IntArray
    ) -> FloatArray:
        arrays = _convert_to_floats(*arguments)
        if self.machine_code is None:
            return self.function(traffic, *arrays)
        paths = traffic.paths
        result = np.empty(len(traffic.arc_latency_ms) + paths.path_count + paths.demand_count)
        descriptors = traffic.arguments[1] + _describe_arrays([result, *arrays])
        length, exception = ctypes.c_int64(), ctypes.c_void_p()
        packed = struct.pack(f"{len(descriptors)}q", *descriptors)
        if self.machine_code(ctypes.byref(length), ctypes.byref(exception), packed):
            shapes = [each.shape for each in traffic.arguments[0] + arrays]
            raise ValueError(f"{self.function.__name__} failed on arrays of shapes {shapes}")
        return result[: length.value].copy()


def _convert_to_floats(*arrays: Any) -> list[Any]:
    return [np.ascontiguousarray(array, np.float64) for array in arrays]


def _describe_arrays(arrays: list[Any]) -> list[int]:
    return [value for array in arrays for value in (array.ctypes.data, array.size)]
