"""SIMD vectors of four float64 lanes, and one wider operation. numba has no such type.

In a kernel a vector is one register, and supports ``+``, ``-``, ``*`` and ``/``. A float operand is
broadcast. Each function's Python body defines its result on numpy arrays, and its decorator emits
the equivalent LLVM instructions, which LLVM maps to those of the CPU.
"""

import operator
from collections.abc import Callable
from functools import partial
from typing import Any, TypeAlias

import numpy as np
from llvmlite import ir
from numba import types
from numba.core.cgutils import pack_array, voidptr_t
from numba.core.datamodel import default_manager
from numba.core.typing.templates import ConcreteTemplate, infer_global
from numba.extending import lower_builtin, models, register_model, type_callable

from geltrun.model.arrays import FloatArray, IntArray
from geltrun.solver.compilation import Kernel

LANE_COUNT = 4
WIDE_LANE_COUNT = 32  # of the rows of ``relax_row``, which take several registers
Vector: TypeAlias = FloatArray  # [lane]
Matrix: TypeAlias = tuple[Vector, Vector, Vector, Vector]


class VectorType(types.Type):  # type: ignore[misc]  # numba is untyped
    pass


_VECTOR, _FLOAT = VectorType("vector"), types.float64
_MATRIX, _TABLE = types.UniTuple(_VECTOR, LANE_COUNT), types.float64[:, ::1]
_LABEL_TABLE = types.int64[:, ::1]
_REGISTER = ir.VectorType(ir.DoubleType(), LANE_COUNT)
_LANE = ir.IntType(32)
register_model(VectorType)(lambda manager, type_: models.PrimitiveModel(manager, type_, _REGISTER))


def allocate_vectors(row_count: int, value: float | None = 0.0) -> FloatArray:
    """Return a ``[row, lane]`` table of ``value``, if any, whose rows are aligned to their size."""
    buffer = np.empty((row_count + 1) * LANE_COUNT)
    if value is not None:
        buffer.fill(value)
    start = -buffer.ctypes.data // buffer.itemsize % LANE_COUNT
    return buffer[start : start + row_count * LANE_COUNT].reshape(row_count, LANE_COUNT)


def _compile_as(emit: Callable[..., Any], signature: Any) -> Callable[[Kernel], Kernel]:
    """Make kernels replace a call with the instructions of ``emit(builder, *operands)``."""

    def register(function: Kernel) -> Kernel:
        template = type("Template", (ConcreteTemplate,), {"key": function, "cases": [signature]})
        infer_global(function, types.Function(template))
        lower_builtin(function, *signature.args)(
            lambda context, builder, signature, operands: emit(builder, *operands)
        )
        return function

    return register


def _compile_by_lane(emit: Callable[..., Any]) -> Callable[[Kernel], Kernel]:
    """Like ``_compile_as``, for a function of two vectors, or of a vector and a float."""

    def emit_broadcast(builder: Any, *operands: Any) -> Any:
        return emit(builder, *(_emit_broadcast(builder, operand) for operand in operands))

    def register(function: Kernel) -> Kernel:
        for operands in (_VECTOR, _VECTOR), (_VECTOR, _FLOAT), (_FLOAT, _VECTOR):
            _compile_as(emit_broadcast, _VECTOR(*operands))(function)
        return function

    return register


def _emit_shuffle(builder: Any, first: Any, second: Any, lanes: list[int]) -> Any:
    return builder.shuffle_vector(first, second, ir.VectorType(_LANE, len(lanes))(lanes))


def _emit_broadcast(builder: Any, value: Any) -> Any:
    if isinstance(value.type, ir.VectorType):
        return value
    vector = builder.insert_element(_REGISTER(None), value, _LANE(0))
    return _emit_shuffle(builder, vector, vector, [0] * vector.type.count)


def _emit_address(builder: Any, table: Any, row: Any) -> Any:
    data = default_manager[_TABLE].get(builder, table, "data")
    return builder.gep(builder.bitcast(data, _REGISTER.as_pointer()), [row])


def _emit_load(builder: Any, table: Any, row: Any) -> Any:
    return builder.load(_emit_address(builder, table, row), align=4)


def _emit_store(builder: Any, table: Any, row: Any, vector: Any) -> None:
    builder.store(vector, _emit_address(builder, table, row), align=4)


def _emit_minimum(builder: Any, first: Any, second: Any) -> Any:
    return builder.select(builder.fcmp_ordered("<", first, second), first, second)


def _emit_maximum(builder: Any, first: Any, second: Any) -> Any:
    return builder.select(builder.fcmp_ordered(">", first, second), first, second)


def _emit_selection(builder: Any, *operands: Any) -> Any:
    value, key, bound = (_emit_broadcast(builder, operand) for operand in operands)
    return builder.select(builder.fcmp_ordered("<=", key, bound), value, _REGISTER(None))


def _emit_transpose(builder: Any, *rows: Any) -> Any:
    pairs = [
        [_emit_shuffle(builder, rows[row], rows[row + 1], lanes) for row in (0, 2)]
        for lanes in ([0, 4, 2, 6], [1, 5, 3, 7])
    ]
    halves = [0, 1, 4, 5], [2, 3, 6, 7]
    return pack_array(
        builder,
        [_emit_shuffle(builder, top, bottom, lanes) for lanes in halves for top, bottom in pairs],
    )


def _emit_reduction(emit: Callable[..., Any], builder: Any, vector: Any) -> Any:
    for bit in reversed(range(vector.type.count.bit_length() - 1)):
        lanes = [lane ^ (1 << bit) for lane in range(vector.type.count)]
        vector = emit(builder, vector, _emit_shuffle(builder, vector, vector, lanes))
    return builder.extract_element(vector, _LANE(0))


for _operator, _instruction in (
    (operator.add, ir.IRBuilder.fadd),
    (operator.sub, ir.IRBuilder.fsub),
    (operator.mul, ir.IRBuilder.fmul),
    (operator.truediv, ir.IRBuilder.fdiv),
):
    # No fused multiply-add: the rounding, and so a deployment's ID, would depend on the CPU.
    _compile_by_lane(_instruction)(_operator)


@_compile_as(_emit_broadcast, _VECTOR(_FLOAT))
def fill_vector(value: float) -> Vector:
    return np.full(LANE_COUNT, value)


@_compile_as(_emit_load, _VECTOR(_TABLE, types.intp))
def load_vector(table: FloatArray, row: int) -> Vector:
    return np.array(table[row])


@_compile_as(_emit_store, types.none(_TABLE, types.intp, _VECTOR))
def store_vector(table: FloatArray, row: int, vector: Vector) -> None:
    table[row] = vector


@_compile_as(ir.IRBuilder.extract_element, _FLOAT(_VECTOR, types.intp))
def get_lane(vector: Vector, lane: int) -> float:
    return float(vector[lane])


@_compile_by_lane(_emit_minimum)
def select_minimum(first: Vector, second: Vector | float) -> Vector:
    """Unlike ``np.minimum``, return ``second`` where ``first`` is NaN."""
    return np.where(first < second, first, second)


@_compile_by_lane(_emit_maximum)
def select_maximum(first: Vector, second: Vector | float) -> Vector:
    return np.where(first > second, first, second)


@_compile_as(_emit_selection, _VECTOR(_FLOAT, _FLOAT, _VECTOR))
def select_within_bound(value: float, key: float, bound: Vector) -> Vector:
    return np.where(key <= bound, value, 0.0)


@_compile_as(_emit_transpose, _MATRIX(*_MATRIX))
def transpose_vectors(*rows: Vector) -> Matrix:
    first, second, third, fourth = np.transpose(rows)
    return first, second, third, fourth


@_compile_as(partial(_emit_reduction, ir.IRBuilder.fadd), _FLOAT(_VECTOR))
def sum_lanes(vector: Vector) -> float:
    return sum_lanes(np.add(*np.split(vector, 2))) if len(vector) > 1 else float(vector[0])


@_compile_as(partial(_emit_reduction, _emit_minimum), _FLOAT(_VECTOR))
def find_least_lane(vector: Vector) -> float:
    return float(vector.min())


def prefetch_row(array: FloatArray | IntArray, row: int) -> None:
    """Start to load ``array[row]`` into the cache. A ``row`` out of range is harmless."""


def _emit_prefetch(context: Any, builder: Any, signature: Any, operands: Any) -> None:
    array = context.make_array(signature.args[0])(context, builder, operands[0])
    offset = builder.mul(operands[1], builder.extract_value(array.strides, 0))
    address = builder.gep(builder.bitcast(array.data, voidptr_t), [offset])
    function_type = ir.FunctionType(ir.VoidType(), [voidptr_t, _LANE, _LANE, _LANE])
    function = builder.module.declare_intrinsic("llvm.prefetch", [voidptr_t], function_type)
    builder.call(function, [address, _LANE(0), _LANE(3), _LANE(1)])  # a read, all levels, of data


type_callable(prefetch_row)(lambda context: lambda array, row: types.none(array, types.intp))
lower_builtin(prefetch_row, types.Array, types.intp)(_emit_prefetch)


def _emit_relaxation(builder: Any, *operands: Any) -> None:
    distance, label, row, start, start_row, weight, new_label = operands

    def emit_address(table: Any, table_type: Any, index: Any, element: Any) -> Any:
        data = default_manager[table_type].get(builder, table, "data")
        pointer = ir.VectorType(element.type, WIDE_LANE_COUNT).as_pointer()
        return builder.gep(builder.bitcast(data, pointer), [index])

    def emit_row(element: Any) -> Any:
        vector = ir.VectorType(element.type, WIDE_LANE_COUNT)(None)
        vector = builder.insert_element(vector, element, _LANE(0))
        return _emit_shuffle(builder, vector, vector, [0] * WIDE_LANE_COUNT)

    distance_address = emit_address(distance, _TABLE, row, weight)
    label_address = emit_address(label, _LABEL_TABLE, row, new_label)
    old, old_label = (builder.load(each, align=8) for each in (distance_address, label_address))
    new = builder.load(emit_address(start, _TABLE, start_row, weight), align=8)
    new = builder.fadd(new, emit_row(weight))
    is_shorter = builder.fcmp_ordered("<", new, old)
    builder.store(builder.select(is_shorter, new, old), distance_address, align=8)
    builder.store(
        builder.select(is_shorter, emit_row(new_label), old_label), label_address, align=8
    )


@_compile_as(
    _emit_relaxation,
    types.void(_TABLE, _LABEL_TABLE, types.int64, _TABLE, types.int64, _FLOAT, types.int64),
)
def relax_row(
    distance: FloatArray,
    label: IntArray,
    row: int,
    start: FloatArray,
    start_row: int,
    weight: float,
    new_label: int,
) -> None:
    """Lower ``distance[row]`` to ``start[start_row] + weight``, and label the lanes that change."""
    is_shorter = start[start_row] + weight < distance[row]
    distance[row, is_shorter] = start[start_row, is_shorter] + weight
    label[row, is_shorter] = new_label
