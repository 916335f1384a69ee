"""Compiles the kernels of ``router.fitting`` into an object file that needs only the C library."""

import inspect
import sys
from collections.abc import Callable
from functools import wraps
from pathlib import Path
from typing import Any, NamedTuple

import llvmlite.binding as llvm
import numba
import numpy as np
from numba import types
from numba.extending import intrinsic, overload, overload_method, register_jitable

from geltrun.model import arrays, packing, plan
from geltrun.router import fitting
from geltrun.router.native.kernel import Kernel

_OPTIONS = {"error_model": "numpy", "boundscheck": True, "no_cfunc_wrapper": True}
_UNCHECKED_OPTIONS = _OPTIONS | {"boundscheck": False}  # for the methods of ``_Paths``
_MAX_INDEX = 2**31
_TRAFFIC_ARRAY_COUNT = 6
_LIBRARY_SYMBOLS = "calloc", "exp", "floor", "free", "log", "malloc"
# What numba's code needs of its runtime, without atomic operations. The first word of a block is
# its reference count, and the fourth is the address of its data.
_RUNTIME = """
declare i8* @malloc(i64)
declare void @free(i8*)

define i8* @NRT_MemInfo_alloc_aligned(i64 %size, i32 %alignment) {
  %total = add i64 %size, 96
  %block = call i8* @malloc(i64 %total)
  %address = ptrtoint i8* %block to i64
  %has_failed = icmp eq i64 %address, 0
  br i1 %has_failed, label %end, label %initialize
initialize:
  %fields = bitcast i8* %block to i64*
  store i64 1, i64* %fields
  %unaligned = add i64 %address, 95
  %data = and i64 %unaligned, -32
  %data_field = getelementptr i64, i64* %fields, i64 3
  store i64 %data, i64* %data_field
  br label %end
end:
  ret i8* %block
}

define void @NRT_incref(i8* %block) {
  %address = ptrtoint i8* %block to i64
  %is_borrowed = icmp eq i64 %address, 0
  br i1 %is_borrowed, label %end, label %increment
increment:
  %field = bitcast i8* %block to i64*
  %count = load i64, i64* %field
  %new_count = add i64 %count, 1
  store i64 %new_count, i64* %field
  br label %end
end:
  ret void
}

define void @NRT_decref(i8* %block) {
  %address = ptrtoint i8* %block to i64
  %is_borrowed = icmp eq i64 %address, 0
  br i1 %is_borrowed, label %end, label %decrement
decrement:
  %field = bitcast i8* %block to i64*
  %count = load i64, i64* %field
  %new_count = sub i64 %count, 1
  store i64 %new_count, i64* %field
  %is_unused = icmp eq i64 %new_count, 0
  br i1 %is_unused, label %release, label %end
release:
  call void @free(i8* %block)
  br label %end
end:
  ret void
}
"""


class _Paths(NamedTuple):
    """A ``PathSet`` in compiled code. ``_METHODS`` are its methods.

    ``_read_traffic`` has checked its indexes, so a method checks only the length of its argument.
    """

    arc: Any
    hop_path: Any
    path_demand: Any
    demand_count: int
    arc_count: int


class _Traffic(NamedTuple):
    paths: _Paths
    split: Any
    arc_latency_ms: Any
    demand_gbps: Any


def _check_length(length: Any, min_length: Any) -> None:
    if length < min_length:
        raise IndexError


def _count_indexes(index: Any) -> Any:
    """Return the length of the shortest array that has every element of the unsigned ``index``."""
    maximum = np.uint64(0)
    for each in index:
        maximum = max(maximum, each)
    _check_length(_MAX_INDEX, maximum)
    return np.int64(maximum) + 1 if len(index) else 0


def _add_indexed(total: Any, target: Any, value: Any, source: Any) -> Any:
    for index in range(len(target)):
        total[target[index]] += value[source[index]]
    return total


def compute_arc_load(paths: Any, path_flow: Any, arc_count: Any) -> Any:
    _check_length(arc_count, paths.arc_count)
    _check_length(len(path_flow), len(paths.path_demand))
    return _add_indexed(np.zeros(arc_count), paths.arc, path_flow, paths.hop_path)


def sum_along_paths(paths: Any, arc_value: Any) -> Any:
    _check_length(len(arc_value), paths.arc_count)
    return _add_indexed(np.zeros(len(paths.path_demand)), paths.hop_path, arc_value, paths.arc)


def sum_by_demand(paths: Any, path_value: Any) -> Any:
    total, demand = np.zeros(paths.demand_count), paths.path_demand
    _check_length(len(path_value), len(demand))
    for path in range(len(demand)):
        total[demand[path]] += path_value[path]
    return total


def compute_path_minimum(paths: Any, arc_value: Any) -> Any:
    minimum, path, arc = np.full(len(paths.path_demand), np.inf), paths.hop_path, paths.arc
    _check_length(len(arc_value), paths.arc_count)
    for hop in range(len(arc)):
        minimum[path[hop]] = min(minimum[path[hop]], arc_value[arc[hop]])
    return minimum


def compute_demand_minimum(paths: Any, path_value: Any) -> Any:
    minimum, demand = np.full(paths.demand_count, np.inf), paths.path_demand
    _check_length(len(path_value), len(demand))
    for path in range(len(demand)):
        minimum[demand[path]] = min(minimum[demand[path]], path_value[path])
    return minimum


def repeat_by_path(paths: Any, demand_value: Any) -> Any:
    value, demand = np.empty(len(paths.path_demand)), paths.path_demand
    _check_length(len(demand_value), paths.demand_count)
    for path in range(len(demand)):
        value[path] = demand_value[demand[path]]
    return value


def select_hops(paths: Any, is_path_selected: Any, is_arc_selected: Any) -> Any:
    _check_length(len(is_path_selected), len(paths.path_demand))
    _check_length(len(is_arc_selected), paths.arc_count)
    arc, path, count = np.empty_like(paths.arc), np.empty_like(paths.hop_path), 0
    for hop in range(len(arc)):
        arc[count], path[count] = paths.arc[hop], paths.hop_path[hop]
        count += is_path_selected[paths.hop_path[hop]] & is_arc_selected[paths.arc[hop]]
    return _Paths(arc[:count], path[:count], paths.path_demand, paths.demand_count, paths.arc_count)


def replace_values(value: Any, is_replaced: Any, replacement: Any) -> Any:
    result = np.empty(len(value))
    for index in range(len(value)):
        result[index] = replacement if is_replaced[index] else value[index]
    return result


def sum_by_index(index: Any, value: Any, length: Any) -> Any:
    total = np.zeros(length)
    for entry in range(len(index)):
        total[index[entry]] += value[entry]
    return total


def take_values(value: Any, index: Any) -> Any:
    result = np.empty(len(index))
    for entry in range(len(index)):
        result[entry] = value[index[entry]]
    return result


_SUBSTITUTES: dict[object, Callable[..., Any]] = {
    arrays.replace_values: replace_values,
    arrays.sum_by_index: sum_by_index,
    arrays.take_values: take_values,
}
_METHODS = (
    compute_arc_load,
    sum_by_demand,
    sum_along_paths,
    compute_path_minimum,
    compute_demand_minimum,
    repeat_by_path,
    select_hops,
)


@intrinsic  # type: ignore[untyped-decorator]  # numba has no type information
def _convert_to_pointer(_context: Any, address: Any) -> Any:
    def emit(context: Any, builder: Any, _signature: Any, operands: Any) -> Any:
        return builder.inttoptr(operands[0], context.get_value_type(types.voidptr))

    return types.voidptr(address), emit


def _read_array(descriptors: Any, index: int, dtype: Any) -> Any:
    address, length = descriptors[2 * index], descriptors[2 * index + 1]
    return numba.carray(_convert_to_pointer(address), length, dtype)


def _read_traffic(descriptors: Any) -> _Traffic:
    """Unsigned indexes spare each access the test for a negative one."""
    demand_gbps = _read_array(descriptors, 5, np.float64)
    arc, hop_path, path_demand = (
        _read_array(descriptors, 0, np.uint64),
        _read_array(descriptors, 1, np.uint64),
        _read_array(descriptors, 2, np.uint64),
    )
    _check_length(len(hop_path), len(arc))
    _check_length(len(arc), len(hop_path))
    _check_length(len(path_demand), _count_indexes(hop_path))
    _check_length(len(demand_gbps), _count_indexes(path_demand))
    paths = _Paths(arc, hop_path, path_demand, len(demand_gbps), _count_indexes(arc))
    split, latency_ms = (
        _read_array(descriptors, 3, np.float64),
        _read_array(descriptors, 4, np.float64),
    )
    return _Traffic(paths, split, latency_ms, demand_gbps)


def _read_floats(descriptors: Any, index: int) -> Any:
    """Index 0 is the traffic."""
    return _read_array(descriptors, _TRAFFIC_ARRAY_COUNT + index - 1, np.float64)


def _read_result(descriptors: Any) -> Any:
    """Return the three float arrays of the traffic as one."""
    length = descriptors[7] + descriptors[9] + descriptors[11]
    return numba.carray(_convert_to_pointer(descriptors[6]), length, np.float64)


def _compile_entry(kernel: Kernel) -> tuple[str, str]:
    """Return the LLVM code of a function that takes the descriptors, and its name."""
    function, argument_count = kernel.function, kernel.function.__code__.co_argcount

    def run_kernel(descriptors: Any) -> int:
        arguments = (
            _read_traffic(descriptors),
            _read_floats(descriptors, 1),
            _read_floats(descriptors, min(2, argument_count - 1)),
            _read_floats(descriptors, min(3, argument_count - 1)),
            _read_floats(descriptors, min(4, argument_count - 1)),
        )
        values, result = function(*arguments[:argument_count]), _read_result(descriptors)
        for index in range(len(values)):
            result[index] = values[index]
        return len(values)

    signature = types.int64(types.CPointer(types.int64))
    dispatcher = numba.njit(signature, no_cpython_wrapper=True, **_OPTIONS)(run_kernel)
    compiled = dispatcher.overloads[signature.args]
    return compiled.library.get_llvm_str(), compiled.fndesc.llvm_func_name


def _register_substitute(original: object, substitute: Callable[..., Any]) -> None:
    overload(original, _OPTIONS)(wraps(substitute)(lambda *_: substitute))


def _register_method(method: Callable[..., Any]) -> None:
    @wraps(method)
    def select_method(paths: Any, *_: Any) -> Any:
        return method if paths.instance_class is _Paths else None

    options = _UNCHECKED_OPTIONS
    overload_method(types.BaseNamedTuple, method.__name__, jit_options=options)(select_method)


def compile_kernels() -> bytes:
    """Return the object file. Call it at most once in a process."""
    functions: set[object] = {
        _check_length,
        _count_indexes,
        _read_array,
        _read_traffic,
        _read_floats,
        _read_result,
        *(e.function for e in fitting.KERNELS),
    }
    for module in packing, plan, fitting:
        functions |= {each for each in vars(module).values() if inspect.isfunction(each)}
    for original, substitute in _SUBSTITUTES.items():
        _register_substitute(original, substitute)
    for function in functions - _SUBSTITUTES.keys():
        register_jitable(**_OPTIONS)(function)
    register_jitable(**_UNCHECKED_OPTIONS)(_add_indexed)
    for method in _METHODS:
        _register_method(method)
    program = llvm.parse_assembly(_RUNTIME)
    for kernel in fitting.KERNELS:
        code, name = _compile_entry(kernel)
        program.link_in(llvm.parse_assembly(code))
        program.get_function(name).name = kernel.symbol
    return _optimize_program(program)


def _optimize_program(program: Any) -> bytes:
    symbols = {kernel.symbol for kernel in fitting.KERNELS}
    for value in *program.functions, *program.global_variables:
        if not value.is_declaration and value.name not in symbols:
            value.linkage = "internal"
    machine = llvm.Target.from_default_triple().create_target_machine(opt=3, jit=True)
    options = llvm.create_pipeline_tuning_options(speed_level=3)
    builder = llvm.create_pass_builder(machine, options)
    builder.getModulePassManager().run(program, builder)
    # The loader's linker would abort its process at a symbol that it cannot resolve.
    for value in *program.functions, *program.global_variables:
        is_external = value.is_declaration and not value.name.startswith("llvm.")
        if is_external and value.name not in _LIBRARY_SYMBOLS:
            raise RuntimeError(f"the kernels need {value.name}; expected only {_LIBRARY_SYMBOLS}")
    return bytes(machine.emit_object(program))


if __name__ == "__main__":
    Path(sys.argv[1]).write_bytes(compile_kernels())
