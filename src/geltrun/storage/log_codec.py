"""The content of an event log's records: MessagePack with packed arrays, in a zstd frame.

See journal/event-log.md for what each step saves.
"""

import struct
import threading
from enum import IntEnum
from functools import cache
from typing import Any

import msgspec
import numpy as np
import zstandard

_RAW_FRAME_START = struct.Struct("<4sBI")  # magic, descriptor and content size
_WORD_BYTES = 4


class Compression(IntEnum):
    """How a frame depends on its base, which is the content of the previous record of its type."""

    DICTIONARY = 0  # the base is zstd's dictionary
    KEYFRAME = 1  # not at all
    DIFFERENCE = 2  # it holds the bytewise difference, with the bytes of each word in four planes


def encode_content(value: object) -> bytes:
    return msgspec.msgpack.encode(value, enc_hook=_pack_array)


@cache
def get_decoder(value_type: type) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(value_type, dec_hook=_unpack_array)


def _pack_array(value: np.ndarray[Any, Any] | np.generic) -> object:
    """Use the narrowest exact type, increments for ascending integers, and no bytes for zeros."""
    if isinstance(value, np.generic):
        return value.item()
    stored, is_cumulative = value, False
    if not value.any():
        return value.dtype.str, value.shape
    if value.dtype.kind == "f":
        with np.errstate(over="ignore"):
            single = value.astype(np.float32)
        stored = single if (single == value).all() else value
    elif value.dtype.kind in "iu" and value.ndim == 1 and value.min(initial=0) == 0:
        if is_cumulative := bool((value[1:] >= value[:-1]).all()):
            stored = np.ediff1d(value, to_begin=value[:1])
        stored = stored.astype(np.min_scalar_type(stored.max(initial=0)))
    return stored.dtype.str, value.shape, stored.tobytes(), value.dtype.str, is_cumulative


def _unpack_array(_: type, fields: list[Any]) -> object:
    if len(fields) == 2:
        return np.zeros(fields[1], fields[0])
    stored = np.ndarray(fields[1], fields[0], fields[2])
    if len(fields) == 3:  # formats 1 and 2
        return stored.copy()
    return stored.cumsum(dtype=fields[3]) if fields[4] else stored.astype(fields[3])


def compress_frame(content: bytes, compression: Compression, base: bytes) -> bytes:
    if compression is Compression.DIFFERENCE:
        difference = np.frombuffer(content, np.uint8) - _align_base(base, len(content))
        planes = (difference[index::_WORD_BYTES].tobytes() for index in range(_WORD_BYTES))
        return zstandard.compress(b"".join(planes), level=1)
    base = b"" if compression is Compression.KEYFRAME else base
    dictionary = zstandard.ZstdCompressionDict(base, zstandard.DICT_TYPE_RAWCONTENT)
    return zstandard.ZstdCompressor(dict_data=dictionary).compress(content)


class _Contexts(threading.local):
    """A thread reads up to a thousand logs at once, so they share zstd's buffers."""

    def __init__(self) -> None:
        self.decompressor = zstandard.ZstdDecompressor()


_contexts = _Contexts()


def decompress_frame(frame: bytes, compression: int, base: bytes) -> bytes:
    """Raise ``zstandard.ZstdError`` or ``ValueError`` for an invalid frame."""
    decompressor = _contexts.decompressor
    if compression == Compression.DICTIONARY:
        # The dictionary is passed as a preceding frame: a decompressor for each would cost 13 us.
        return decompressor.decompress_content_dict_chain([_build_raw_frame(base), frame])
    if compression == Compression.KEYFRAME:
        return decompressor.decompress(frame)
    planes = np.frombuffer(decompressor.decompress(frame), np.uint8)
    content, start = np.empty_like(planes), 0
    for index in range(_WORD_BYTES):
        plane = content[index::_WORD_BYTES]
        plane[:] = planes[start : start + len(plane)]
        start += len(plane)
    content += _align_base(base, len(content))
    return content.tobytes()


def _build_raw_frame(content: bytes) -> bytes:
    """Return an uncompressed frame (RFC 8878, section 3.1.1), which takes a compressor 4 us."""
    if len(content) > zstandard.BLOCKSIZE_MAX:
        return zstandard.compress(content, level=-zstandard.TARGETLENGTH_MAX)
    frame_header = _RAW_FRAME_START.pack(zstandard.FRAME_HEADER, 0xA0, len(content))
    return frame_header + (len(content) << 3 | 1).to_bytes(3, "little") + content


def _align_base(base: bytes, length: int) -> np.ndarray[Any, Any]:
    """An event's arrays are at its end, after fields whose lengths can differ."""
    return np.frombuffer(base[-length:].rjust(length), np.uint8)
