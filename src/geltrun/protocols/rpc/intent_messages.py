"""Conversions between intent records and their messages in ``control.proto``."""

from collections.abc import Iterable

from geltrun.model.errors import InputError
from geltrun.model.intent import IntentKey, IntentKind, IntentRecord, Version
from geltrun.model.messages import Advertisement
from geltrun.model.migration import LoadedDeployments
from geltrun.model.shares import ShareMode
from geltrun.protocols.rpc.generated import control_pb2

_KNOWN_KINDS = frozenset(IntentKind)


def encode_intent(entries: Iterable[Advertisement]) -> list[control_pb2.IntentRecord]:
    """Encode the intent records among ``entries``."""
    return [
        control_pb2.IntentRecord(
            **record.key._asdict(),
            **record.version._asdict(),
            is_set=record.is_set,
            selections=map(vars, record.selections),
            share_mode=record.share_mode,
        )
        for record in entries
        if isinstance(record, IntentRecord)
    ]


def decode_intent(messages: Iterable[control_pb2.IntentRecord]) -> tuple[IntentRecord, ...]:
    """Skip the kinds that a later version adds."""
    return tuple(_decode_record(message) for message in messages if message.kind in _KNOWN_KINDS)


def decode_share_mode(name: str) -> ShareMode:
    try:
        return ShareMode(name or ShareMode.STATIC)
    except ValueError as error:
        raise InputError(f"field share_mode holds the unknown value {name!r}") from error


def _decode_record(message: control_pb2.IntentRecord) -> IntentRecord:
    return IntentRecord(
        IntentKey(IntentKind(message.kind), message.target),
        Version(message.sequence, message.nonce, message.step),
        message.is_set,
        tuple(
            LoadedDeployments(each.active_id, each.other_id, each.is_prepared)
            for each in message.selections
        ),
        decode_share_mode(message.share_mode),
    )
