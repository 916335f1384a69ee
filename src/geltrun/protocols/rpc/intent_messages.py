"""Conversions between intent records and their messages in ``control.proto``.

Records are never deleted, and most replies repeat all of them. So each conversion is cached.
"""

from collections.abc import Iterable
from functools import lru_cache

from geltrun.model.errors import InputError
from geltrun.model.intent import IntentKey, IntentKind, IntentRecord, Version
from geltrun.model.limits import MAX_LINK_COUNT, MAX_SITE_COUNT
from geltrun.model.messages import Advertisement
from geltrun.model.migration import LoadedDeployments
from geltrun.model.shares import ShareMode
from geltrun.protocols.rpc.generated import control_pb2

_KNOWN_KINDS = frozenset(IntentKind)
# Two versions of each drain, proposal and freeze.
_MAX_CACHED_RECORD_COUNT = 4 * MAX_LINK_COUNT + 6 * MAX_SITE_COUNT
_MAX_CACHED_LIST_COUNT = 8


def encode_intent(entries: Iterable[Advertisement]) -> list[control_pb2.IntentRecord]:
    """Encode the intent records among ``entries``. The caller must not modify the messages."""
    return [_encode_record(record) for record in entries if isinstance(record, IntentRecord)]


def decode_intent(messages: Iterable[control_pb2.IntentRecord]) -> tuple[IntentRecord, ...]:
    """Skip the kinds that a later version adds."""
    return _decode_records(tuple(message.SerializeToString() for message in messages))


def decode_share_mode(name: str) -> ShareMode:
    try:
        return ShareMode(name or ShareMode.STATIC)
    except ValueError as error:
        raise InputError(f"field share_mode holds the unknown value {name!r}") from error


@lru_cache(_MAX_CACHED_RECORD_COUNT)
def _encode_record(record: IntentRecord) -> control_pb2.IntentRecord:
    return control_pb2.IntentRecord(
        **record.key._asdict(),
        **record.version._asdict(),
        is_set=record.is_set,
        selections=map(vars, record.selections),
        share_mode=record.share_mode,
    )


@lru_cache(_MAX_CACHED_LIST_COUNT)
def _decode_records(contents: tuple[bytes, ...]) -> tuple[IntentRecord, ...]:
    return tuple(filter(None, map(_decode_record, contents)))


@lru_cache(_MAX_CACHED_RECORD_COUNT)
def _decode_record(content: bytes) -> IntentRecord | None:
    message = control_pb2.IntentRecord.FromString(content)
    if message.kind not in _KNOWN_KINDS:
        return None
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
