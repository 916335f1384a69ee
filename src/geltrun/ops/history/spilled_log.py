"""A node's log whose frequent events are in a temporary file, so that few are in memory at once.

Each type is a separate part of the file. Checks select rare types once per fault or link, so a
selection must not cost as much as the whole log.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from functools import lru_cache
from itertools import chain
from operator import itemgetter
from pathlib import Path
from types import GenericAlias
from typing import Any, NamedTuple

import msgspec
import zstandard

from geltrun.model.events import Event
from geltrun.ops.history.node_logs import NodeLog, SelectedEvent

MAX_RESIDENT_EVENTS = 16  # of one type

_IndexedEvents = tuple[list[int], list[Any]]  # the events of one type, and their indexes in the log


class _Part(NamedTuple):
    path: Path
    offset: int
    byte_count: int
    event_type: type[Event]


class SpilledLog(NodeLog):
    def __init__(self, log: NodeLog, path: Path) -> None:
        """Write ``log``, whose events must hold no arrays, to the new file at ``path``."""
        self.event_counts, self.last_records = log.event_counts, log.last_records
        self.clock_corrections = log.clock_corrections
        by_type = defaultdict[type[Event], _IndexedEvents](lambda: ([], []))
        for index, event in enumerate(log.events):
            indexes, events = by_type[type(event)]
            indexes.append(index)
            events.append(event)
        self._resident_events, self._parts = dict(by_type), dict[type[Event], _Part]()
        with path.open("wb") as file:
            for event_type, count in self.event_counts.items():
                if count > MAX_RESIDENT_EVENTS:
                    content = msgspec.msgpack.encode(self._resident_events.pop(event_type))
                    offset, byte_count = file.tell(), file.write(zstandard.compress(content, 1))
                    self._parts[event_type] = _Part(path, offset, byte_count, event_type)

    @property
    def events(self) -> Sequence[Event]:
        return _read_log(self)

    def select_events(self, *event_types: type[SelectedEvent]) -> list[SelectedEvent]:
        return _merge_events(
            _read_recent_part(self._parts[each])
            if each in self._parts
            else self._resident_events.get(each, ([], []))
            for each in set(event_types)
        )

    def read_all_events(self) -> list[Event]:
        parts = map(_read_part, self._parts.values())
        return _merge_events([*self._resident_events.values(), *parts])


def _merge_events(groups: Iterable[_IndexedEvents]) -> list[Any]:
    if len(groups := [each for each in groups if each[0]]) == 1:
        return list(groups[0][1])
    pairs = chain.from_iterable(zip(*each, strict=True) for each in groups)
    return list(map(itemgetter(1), sorted(pairs, key=itemgetter(0))))


def _read_part(part: _Part) -> _IndexedEvents:
    with part.path.open("rb") as file:
        file.seek(part.offset)
        content = zstandard.decompress(file.read(part.byte_count))
    return _get_decoder(part.event_type).decode(content)


# A check compares a router's log with its controller's, or a reference.
_read_log = lru_cache(maxsize=2)(SpilledLog.read_all_events)
_read_recent_part = lru_cache(maxsize=4)(_read_part)


@lru_cache
def _get_decoder(event_type: type[Event]) -> msgspec.msgpack.Decoder[_IndexedEvents]:
    return msgspec.msgpack.Decoder(GenericAlias(tuple, (list[int], GenericAlias(list, event_type))))
