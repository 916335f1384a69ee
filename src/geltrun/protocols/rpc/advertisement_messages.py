"""Conversions of the advertisements in a status or in a link-state update.

Most of them repeat one that the node already holds. So the last version of each key is cached with
its encoding: a duplicate is not decoded, and a forwarded advertisement is not encoded again.
"""

from collections import defaultdict
from collections.abc import Collection, Hashable
from dataclasses import fields
from functools import lru_cache
from typing import Any, TypeVar, get_origin

from geltrun.model.limits import MAX_ADVERTISEMENT_BYTES, MAX_SITE_COUNT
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

_FIELD_NAMES: dict[type, str] = {
    LinkAdvertisement: "advertisements",
    Generation: "generations",
    LoanRevocation: "loan_revocations",
    GrantReset: "grant_resets",
    ShareRecord: "share_records",
    FrozenShares: "frozen_shares",
}
# By type: the name of each field, and whether it is repeated.
_FIELDS = {
    value_type: [(field.name, get_origin(field.type) is tuple) for field in fields(value_type)]
    for value_type in _FIELD_NAMES
}
_VALUE_TYPES = {field_name: value_type for value_type, field_name in _FIELD_NAMES.items()}
_ENCODED_TYPES: dict[type, Any] = {
    forwarding_pb2.LinkStateUpdate: forwarding_pb2.EncodedUpdateAdvertisements,
    control_pb2.RouterStatus: forwarding_pb2.EncodedStatusAdvertisements,
}
# The arguments of ``encode_fields`` for a message that ``add_advertisements`` then completes.
NO_ADVERTISEMENTS = dict.fromkeys(["intent", *_FIELD_NAMES.values()])

_MAX_CACHED_COUNT = 16 * MAX_SITE_COUNT

_encodings: dict[Hashable, tuple[Advertisement, bytes]] = {}  # by key
_decodings: dict[type, dict[bytes, Advertisement]] = {value_type: {} for value_type in _FIELD_NAMES}


def add_advertisements(message: Carrier, advertisements: Collection[Advertisement]) -> Carrier:
    contents: dict[str, list[bytes]] = defaultdict(list)  # by field
    for advertisement in advertisements:
        if not (field_name := _FIELD_NAMES.get(type(advertisement))):
            message.intent.extend(encode_intent([advertisement]))
        elif (cached := _encodings.get(advertisement.key)) and cached[0] is advertisement:
            contents[field_name].append(cached[1])
        else:
            entry = _get_message_type(type(advertisement))(**vars(advertisement))
            contents[field_name].append(content := entry.SerializeToString())
            _cache_encoding(advertisement, content)
    if contents:
        message.MergeFromString(_ENCODED_TYPES[type(message)](**contents).SerializeToString())
    return message


def decode_advertisements(message: Carrier) -> tuple[Advertisement, ...]:
    """Skip an oversized one, as the database ignores an invalid one."""
    advertisements: list[Advertisement] = [*decode_intent(message.intent)] if message.intent else []
    encoded = _ENCODED_TYPES[type(message)].FromString(message.SerializeToString())
    decode = _decode_reported if isinstance(message, control_pb2.RouterStatus) else _decode_content
    for field, contents in encoded.ListFields():
        decodings = _decodings[value_type := _VALUE_TYPES[field.name]]
        advertisements += [
            decodings.get(content) or decode(content, value_type)
            for content in contents
            if len(content) <= MAX_ADVERTISEMENT_BYTES
        ]
    return tuple(advertisements)


def decode_advertisement(message: Any, value_type: type[Value]) -> Value:
    values = ((getattr(message, name), is_tuple) for name, is_tuple in _FIELDS[value_type])
    return value_type(*(tuple(value) if is_tuple else value for value, is_tuple in values))


def _get_message_type(value_type: type) -> Any:
    return getattr(control_pb2, value_type.__name__)


def _decode_content(content: bytes, value_type: type[Advertisement]) -> Advertisement:
    entry = _get_message_type(value_type).FromString(content)
    _cache_encoding(advertisement := decode_advertisement(entry, value_type), content)
    return advertisement


# A controller's routers report different versions of a key at once, as on both sides of a cut.
_decode_reported = lru_cache(2 * MAX_SITE_COUNT)(_decode_content)


def _cache_encoding(advertisement: Advertisement, content: bytes) -> None:
    decodings = _decodings[type(advertisement)]
    if previous := _encodings.get(advertisement.key):
        decodings.pop(previous[1], None)
    elif len(_encodings) >= _MAX_CACHED_COUNT:
        _encodings.clear()
        for cache in _decodings.values():
            cache.clear()
    _encodings[advertisement.key], decodings[content] = (advertisement, content), advertisement
