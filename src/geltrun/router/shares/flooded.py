"""The values that the share protocol floods with link state, each as a ``ShareRecord``."""

from collections.abc import Hashable, Iterator, Mapping
from dataclasses import replace
from enum import IntEnum
from typing import TypeVar

import msgspec

from geltrun.model.codec import decode_value, encode_value
from geltrun.model.limits import MAX_SITE_COUNT
from geltrun.model.messages import CLAIM_RECORD_KIND, CUT_RECORD_KIND, ShareRecord
from geltrun.model.shares import Cut

Value = TypeVar("Value")
ShareRecords = Mapping[Hashable, ShareRecord]


class RecordKind(IntEnum):
    CUTS = CUT_RECORD_KIND  # one ``Cut`` each; see ``cuts``
    REQUEST = 1  # a ``GrantRequest``; see ``floor``
    COPY = 2  # a ``GrantCopy``
    ECHO = 3  # the ``early_until_s`` of the recent cuts that exclude this router
    CLAIM = CLAIM_RECORD_KIND  # the absent siblings; see ``router.inheritance``
    ACCEPTANCE = 5  # the IDs of claims


class FloodedValues:
    """Each value is taken once, by the part of the protocol that reads its kind."""

    def __init__(self, router: int) -> None:
        self._router = router
        self._records: ShareRecords = {}
        self._untaken: dict[int, dict[Hashable, ShareRecord]] = {kind: {} for kind in RecordKind}
        self.unflooded: dict[int, ShareRecord] = {}  # this router's own, by kind

    def set_records(self, records: ShareRecords) -> None:
        if records is self._records and not self.unflooded:
            return
        for key, record in records.items() if records is not self._records else ():
            if record is not self._records.get(key) and record.kind in self._untaken:
                self._untaken[record.kind][key] = record
        if records is not self._records:  # The database may refuse a cut that later ones exceed.
            cut = self.unflooded.get(RecordKind.CUTS)
            if cut and any(_is_later_cut(record, cut) for record in records.values()):
                del self.unflooded[RecordKind.CUTS]
        self._records = records
        self.unflooded = {
            kind: record
            for kind, record in self.unflooded.items()
            if record.key not in records or records[record.key].sequence < record.sequence
        }

    def has_values(self, kind: RecordKind) -> bool:
        return bool(self._untaken[kind])

    def take_values(self, kind: RecordKind, value_type: type[Value]) -> Iterator[tuple[int, Value]]:
        """Yield the new values with their origins. A malformed one is ignored."""
        records, self._untaken[kind] = self._untaken[kind], {}
        for record in records.values():
            try:
                yield record.origin, decode_value(record.payload, value_type)
            except (msgspec.DecodeError, TypeError, ValueError):
                continue

    def flood_cut(self, cut: Cut) -> None:
        fields = self._router, CUT_RECORD_KIND, cut.cut_id // MAX_SITE_COUNT, encode_value(cut)
        self.unflooded[RecordKind.CUTS] = ShareRecord(*fields)

    def flood_value(
        self, kind: RecordKind, value: object, now_s: float, is_repeated: bool = True
    ) -> None:
        """Unless ``is_repeated``, a value that the database already has is not flooded again.

        With the clock in it, the sequence also exceeds those of records that only others remember.
        """
        first = ShareRecord(self._router, int(kind), 0, b"")
        known, payload = self._records.get(first.key, first), encode_value(value)
        self.unflooded.pop(kind, None)
        if is_repeated or payload != known.payload:
            sequence = max(known.sequence + 1, int(1000 * now_s))
            self.unflooded[kind] = replace(first, sequence=sequence, payload=payload)


def _is_later_cut(record: ShareRecord, cut: ShareRecord) -> bool:
    return (record.origin, record.kind) == (cut.origin, cut.kind) and record.sequence > cut.sequence
