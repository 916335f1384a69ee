"""Conversions of the advertisements in a status or in a link-state update.

Most of them repeat one that the node already holds. So two versions of each key are cached with
their encodings: a duplicate is not decoded, and a forwarded advertisement is not encoded again.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Hashable, Iterable
from dataclasses import fields
from functools import lru_cache
from operator import attrgetter
from typing import Any, TypeVar, get_origin

from google.protobuf.message import DecodeError

from geltrun.model.errors import InputError
from geltrun.model.limits import MAX_ADVERTISEMENT_BYTES, MAX_SITE_COUNT
from geltrun.model.link_state import is_later_version
from geltrun.model.messages import (
    Advertisement,
    FrozenShares,
    Generation,
    GrantReset,
    LinkAdvertisement,
    LoanRevocation,
    ShareRecord,
)
from geltrun.protocols.rpc.generated import control_pb2, forwarding_pb2
from geltrun.protocols.rpc.intent_messages import decode_intent, encode_intent
from geltrun.protocols.rpc.packed_arrays import Value

Carrier = TypeVar("Carrier", control_pb2.RouterStatus, forwarding_pb2.LinkStateUpdate)


class _TypeCodec:
    def __init__(self, value_type: type, field_name: str) -> None:
        self.field_name = field_name  # in a carrier
        self.decodings: dict[bytes, Advertisement] = {}  # by encoding
        self._value_type = value_type
        self._message_type = getattr(control_pb2, value_type.__name__)
        self._names = [each.name for each in fields(value_type)]
        self._get_values = attrgetter(*self._names)
        types = [get_origin(each.type) for each in fields(value_type)]
        self._tuple_indexes = [index for index, each in enumerate(types) if each is tuple]

    def encode_value(self, advertisement: Advertisement) -> bytes:
        values = zip(self._names, self._get_values(advertisement), strict=True)
        content: bytes = self._message_type(**dict(values)).SerializeToString()
        if len(content) <= MAX_ADVERTISEMENT_BYTES:
            _cache_encoding(advertisement, content)
        return content

    def convert_message(self, message: Any) -> Any:
        values = [*self._get_values(message)]
        for index in self._tuple_indexes:
            values[index] = tuple(values[index][:])  # Iteration would end with an exception.
        return self._value_type(*values)

    def parse_content(self, content: bytes) -> Any:
        try:
            return self._message_type.FromString(content)
        except DecodeError:
            raise InputError(f"field {self.field_name} holds a malformed entry") from None

    def decode_content(self, content: bytes) -> Advertisement | None:
        """Skip an oversized one, as the database ignores an invalid one."""
        if len(content) > MAX_ADVERTISEMENT_BYTES:
            return None
        advertisement: Advertisement = self.convert_message(self.parse_content(content))
        _cache_encoding(advertisement, content)
        return advertisement


_CODECS: dict[type, _TypeCodec] = {
    value_type: _TypeCodec(value_type, field_name)
    for value_type, field_name in [
        (LinkAdvertisement, "advertisements"),
        (Generation, "generations"),
        (LoanRevocation, "loan_revocations"),
        (GrantReset, "grant_resets"),
        (ShareRecord, "share_records"),
        (FrozenShares, "frozen_shares"),
    ]
}
_CODECS_BY_FIELD = {codec.field_name: codec for codec in _CODECS.values()}
# The arguments of ``encode_fields`` for a message that ``add_advertisements`` then completes.
NO_ADVERTISEMENTS = dict.fromkeys(["intent", *_CODECS_BY_FIELD])

_MAX_CACHED_COUNT = 16 * MAX_SITE_COUNT

# By key: the greatest version, and the last other one, which slower neighbours still send.
_versions: dict[Hashable, tuple[Advertisement, Advertisement | None]] = {}
_encodings: dict[int, bytes] = {}  # by the ``id`` of each of those

# A controller's routers report different versions of a key at once, as on both sides of a cut.
_decode_reported = lru_cache(2 * MAX_SITE_COUNT)(_TypeCodec.decode_content)


def add_advertisements(message: Carrier, advertisements: Collection[Advertisement]) -> Carrier:
    contents: dict[type, list[bytes]] = defaultdict(list)
    for advertisement in advertisements:
        if content := _encodings.get(id(advertisement)):
            contents[type(advertisement)].append(content)
        elif codec := _CODECS.get(type(advertisement)):
            contents[type(advertisement)].append(codec.encode_value(advertisement))
        else:
            message.intent.extend(encode_intent([advertisement]))
    is_status = isinstance(message, control_pb2.RouterStatus)
    encoded = forwarding_pb2.EncodedStatusAdvertisements() if is_status else message
    for value_type, entries in contents.items():
        getattr(encoded, _CODECS[value_type].field_name).extend(entries)
    if is_status and contents:
        message.MergeFromString(encoded.SerializeToString())
    return message


def decode_advertisements(message: Carrier) -> tuple[Advertisement, ...]:
    if isinstance(message, forwarding_pb2.LinkStateUpdate):
        return _decode_fields(message, message.ListFields(), _TypeCodec.decode_content)
    encoded = forwarding_pb2.EncodedStatusAdvertisements.FromString(message.SerializeToString())
    return _decode_fields(message, encoded.ListFields(), _decode_reported)


def count_down_links(message: forwarding_pb2.LinkStateUpdate) -> int:
    entries = map(_CODECS[LinkAdvertisement].parse_content, message.advertisements)
    return sum(len(entry.down_links) for entry in entries)


def decode_advertisement(message: Any, value_type: type[Value]) -> Value:
    value: Value = _CODECS[value_type].convert_message(message)
    return value


def _decode_fields(
    message: Carrier,
    encoded_fields: Iterable[tuple[Any, Any]],
    decode: Callable[[_TypeCodec, bytes], Advertisement | None],
) -> tuple[Advertisement, ...]:
    advertisements: list[Advertisement] = [*decode_intent(message.intent)] if message.intent else []
    for field, contents in encoded_fields:
        if codec := _CODECS_BY_FIELD.get(field.name):
            get_cached = codec.decodings.get
            entries = [get_cached(content) or decode(codec, content) for content in contents[:]]
            advertisements += filter(None, entries)
    return tuple(advertisements)


def _cache_encoding(advertisement: Advertisement, content: bytes) -> None:
    key, decodings = advertisement.key, _CODECS[type(advertisement)].decodings
    if versions := _versions.get(key):
        greatest, evicted = versions
        if evicted:
            decodings.pop(_encodings.pop(id(evicted), b""), None)
        is_later = is_later_version(advertisement, greatest)
        _versions[key] = (advertisement, greatest) if is_later else (greatest, advertisement)
    else:
        if len(_versions) >= _MAX_CACHED_COUNT:
            _encodings.clear()
            _versions.clear()
            for codec in _CODECS.values():
                codec.decodings.clear()
        _versions[key] = advertisement, None
    _encodings[id(advertisement)], decodings[content] = content, advertisement
