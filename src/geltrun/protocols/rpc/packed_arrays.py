"""Reads and writes a message's fields. Arrays are packed little-endian ``bytes`` fields."""

import math
from dataclasses import fields
from typing import Any, TypeVar

import numpy as np
from google.protobuf.message import Message

from geltrun.model.arrays import FloatArray, IntArray
from geltrun.model.classes import CLASS_COUNT, NO_CLASSES, ClassArray
from geltrun.model.errors import InputError

INT8 = np.dtype("i1")
INT32 = np.dtype("<i4")
INT64 = np.dtype("<i8")
UINT32 = np.dtype("<u4")
UINT64 = np.dtype("<u8")
FLOAT64 = np.dtype("<f8")

# Far above any real rate, and low enough that no sum of rates overflows.
MAX_RATE_GBPS = 1e12

Value = TypeVar("Value")
Encoded = TypeVar("Encoded", bound=Message)


def encode_fields(value: object, message_type: type[Encoded], **converted: object) -> Encoded:
    """Build a message from ``converted``, and from the same-named attributes of ``value``."""
    names = (each.name for each in message_type.DESCRIPTOR.fields if each.name not in converted)
    return message_type(**converted, **{name: getattr(value, name) for name in names})


def decode_fields(message: Message, value_type: type[Value], **converted: object) -> Value:
    """Build a dataclass from ``converted``, and from the same-named fields of ``message``."""
    names = (each.name for each in fields(value_type) if each.name not in converted)  # type: ignore[arg-type]
    return value_type(**converted, **{name: getattr(message, name) for name in names})


def pack_array(array: np.ndarray[Any, Any], dtype: np.dtype[Any]) -> bytes:
    return array.astype(dtype, copy=False).tobytes()


def unpack_array(
    message: Message, name: str, dtype: np.dtype[Any], length: int | None = None
) -> np.ndarray[Any, Any]:
    """Return a writable copy of field ``name``, which must have ``length`` elements if given."""
    content: bytes = getattr(message, name)
    element_count, remainder = divmod(len(content), dtype.itemsize)
    if remainder or length not in (None, element_count):
        expected = f"a multiple of {dtype.itemsize}" if length is None else length * dtype.itemsize
        raise InputError(f"field {name} has {len(content)} bytes, expected {expected}")
    return np.frombuffer(bytearray(content), dtype)


def unpack_offsets(message: Message, name: str, row_count: int, element_count: int) -> IntArray:
    offset = unpack_array(message, name, INT32, row_count + 1)
    if offset[0] != 0 or offset[-1] != element_count or (offset[:-1] > offset[1:]).any():
        raise InputError(f"field {name} does not ascend from 0 to {element_count}")
    return offset


def unpack_rates(message: Message, name: str, length: int | None = None) -> FloatArray:
    rate_gbps = unpack_array(message, name, FLOAT64, length)
    check_range(rate_gbps, name, MAX_RATE_GBPS)
    return rate_gbps


def unpack_measured_rates(message: Message, name: str, length: int) -> FloatArray:
    """As ``unpack_rates``, but NaN is a missing measurement."""
    rate_gbps = unpack_array(message, name, FLOAT64, length)
    check_range(rate_gbps[~np.isnan(rate_gbps)], name, MAX_RATE_GBPS)
    return rate_gbps


def pack_classes(traffic_class: ClassArray) -> bytes | None:
    return None if traffic_class is NO_CLASSES else pack_array(traffic_class, INT8)


def unpack_classes(message: Message, length: int) -> ClassArray:
    """Return the optional field ``traffic_class``."""
    if not message.HasField("traffic_class"):
        return NO_CLASSES
    traffic_class = unpack_array(message, "traffic_class", INT8, length)
    check_range(traffic_class, "traffic_class", CLASS_COUNT)
    return traffic_class


def unpack_offered_rates(message: Message, has_classes: bool, site_count: int) -> FloatArray:
    """Return the field ``offered_gbps`` as ``[site]`` or ``[class, site]``."""
    shape = (CLASS_COUNT, site_count) if has_classes else (site_count,)
    return unpack_rates(message, "offered_gbps", math.prod(shape)).reshape(shape)


def check_range(array: np.ndarray[Any, Any], name: str, upper_bound: float) -> None:
    """Raise ``InputError`` unless every element is in ``[0, upper_bound)``; NaN is not."""
    # On a short array these cost a fifth of ``min`` and ``max``. Both select a NaN.
    if array.size and not (
        array.item(array.argmin()) >= 0 and array.item(array.argmax()) < upper_bound
    ):
        is_valid = (array >= 0) & (array < upper_bound)
        raise InputError(
            f"field {name} holds {array[~is_valid][0]}, expected a value in [0, {upper_bound:g})"
        )
