"""The MessagePack encoding of the share messages on one stream, which is ordered and reliable.

Each message has its sender's whole state, but most of that repeats. An array is therefore one of::

    [dtype, shape, content]
    [dtype, shape, content, mask]  # the nonzero elements, and one bit for each element
    [dtype, shape]  # equal to the stream's last large array with this dtype and rank
"""

import math
from typing import Any

import msgspec
import numpy as np

from geltrun.model.errors import InputError
from geltrun.model.shares import ShareMessage

MIN_LARGE_BYTES = 256
_DTYPES = {name: np.dtype(name) for name in ("<f8", "<f4", "<f2", "<u8", "<u2", "|u1")}

Array = np.ndarray[Any, Any]


class ShareEncoder:
    def __init__(self) -> None:
        self._arrays: dict[tuple[str, int], Array] = {}  # by dtype and rank

    def encode_message(self, message: ShareMessage) -> bytes:
        """The caller must not change the message's arrays afterwards."""
        return msgspec.msgpack.encode(message, enc_hook=self._encode_array)

    def _encode_array(self, array: Array | np.generic) -> object:
        if isinstance(array, np.generic):
            return array.item()
        dtype, content = array.dtype.str, array.tobytes()
        if array.nbytes < MIN_LARGE_BYTES:
            return dtype, array.shape, content
        previous, self._arrays[dtype, array.ndim] = self._arrays.get((dtype, array.ndim)), array
        if previous is not None and (previous.shape, previous.tobytes()) == (array.shape, content):
            return dtype, array.shape
        if array.dtype.kind == "f" and (is_nonzero := array != 0).mean() < 0.75:
            return (
                dtype,
                array.shape,
                array[is_nonzero].tobytes(),
                np.packbits(is_nonzero).tobytes(),
            )
        return dtype, array.shape, content


class ShareDecoder:
    def __init__(self) -> None:
        self._arrays: dict[tuple[str, int], Array] = {}  # by dtype and rank
        self._decoder = msgspec.msgpack.Decoder(ShareMessage, dec_hook=self._decode_array)

    def decode_message(self, content: bytes) -> ShareMessage:
        """Its arrays are read-only, and unchecked. Raise ``InputError`` if it is malformed."""
        try:
            message: ShareMessage = self._decoder.decode(content)
        except (msgspec.DecodeError, KeyError, TypeError, ValueError) as error:
            self._arrays.clear()  # The rest of the message may have replaced some.
            raise InputError(f"the share message is malformed: {error!r}") from error
        return message

    def _decode_array(self, _: type, fields: list[Any]) -> Array:
        name, shape, *contents = fields
        if not contents:
            return self._arrays[name, len(shape)].reshape(shape)
        array = np.frombuffer(contents[0], _DTYPES[name])
        if contents[1:]:
            is_nonzero = np.unpackbits(np.frombuffer(contents[1], np.uint8)).view(bool)
            is_nonzero = is_nonzero[: math.prod(shape)]
            values, array = array, np.zeros(len(is_nonzero), array.dtype)
            array[is_nonzero] = values
            array.flags.writeable = False
        array = array.reshape(shape)
        if array.nbytes >= MIN_LARGE_BYTES:
            self._arrays[name, array.ndim] = array
        return array
