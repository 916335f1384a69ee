"""MessagePack encoding of model values, for stores, event logs and deployments."""

import hashlib
from typing import Any, TypeVar

import msgspec
import numpy as np

Value = TypeVar("Value")


def _encode_array(value: np.ndarray[Any, Any] | np.generic) -> object:
    if isinstance(value, np.generic):
        return value.item()
    return value.dtype.str, value.shape, value.tobytes()


def _decode_array(_: type, fields: tuple[str, list[int], bytes]) -> object:
    dtype, shape, content = fields
    return np.frombuffer(content, dtype).reshape(shape).copy()


def encode_value(value: object) -> bytes:
    return msgspec.msgpack.encode(value, enc_hook=_encode_array)


def decode_value(content: bytes, value_type: type[Value]) -> Value:
    """Raise ``msgspec.DecodeError`` if ``content`` is not an encoded ``value_type``."""
    return msgspec.msgpack.decode(content, type=value_type, dec_hook=_decode_array)


def compute_digest(value: object) -> str:
    return hashlib.sha256(encode_value(value)).hexdigest()[:16]
