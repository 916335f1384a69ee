"""Conversions of the advertisements in a status or in a link-state update.

Most of them repeat one that the node already holds. So each is encoded once, and an encoding that
is known is not decoded again. A cache entry lasts as long as its advertisement.
"""

from collections.abc import Collection
from dataclasses import fields
from typing import Any, TypeVar, get_origin
from weakref import WeakKeyDictionary, WeakValueDictionary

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
from geltrun.protocols.rpc.packed_arrays import decode_fields

Carrier = TypeVar("Carrier", control_pb2.RouterStatus, forwarding_pb2.LinkStateUpdate)

_FIELD_NAMES: dict[type, str] = {
    LinkAdvertisement: "advertisements",
    Generation: "generations",
    LoanRevocation: "loan_revocations",
    GrantReset: "grant_resets",
    ShareRecord: "share_records",
    FrozenShares: "frozen_shares",
}
# The arguments of ``encode_fields`` for a message that ``add_advertisements`` then completes.
NO_ADVERTISEMENTS = dict.fromkeys(["intent", *_FIELD_NAMES.values()])

_encodings = WeakKeyDictionary[Advertisement, bytes]()
_decodings = {value_type: WeakValueDictionary[bytes, Any]() for value_type in _FIELD_NAMES}


def add_advertisements(message: Carrier, advertisements: Collection[Advertisement]) -> Carrier:
    if advertisements:
        message.intent.extend(encode_intent(advertisements))
    for advertisement in advertisements:
        if field_name := _FIELD_NAMES.get(type(advertisement)):
            add_entry = getattr(message, field_name).add
            if content := _encodings.get(advertisement):
                add_entry().MergeFromString(content)
            else:
                _encodings[advertisement] = add_entry(**vars(advertisement)).SerializeToString()
    return message


def decode_advertisements(message: Carrier) -> tuple[Advertisement, ...]:
    advertisements: list[Advertisement] = [*decode_intent(message.intent)] if message.intent else []
    for value_type, field_name in _FIELD_NAMES.items():
        decodings = _decodings[value_type]
        for entry in getattr(message, field_name):
            if (advertisement := decodings.get(content := entry.SerializeToString())) is None:
                advertisement = decodings[content] = decode_advertisement(entry, value_type)
            advertisements.append(advertisement)
    return tuple(advertisements)


def decode_advertisement(message: Any, value_type: type[Any]) -> Any:
    repeated_names = (field.name for field in fields(value_type) if get_origin(field.type) is tuple)
    tuples = {name: tuple(getattr(message, name)) for name in repeated_names}
    return decode_fields(message, value_type, **tuples)
