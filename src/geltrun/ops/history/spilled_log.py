"""A node's log whose frequent events are in a temporary file, so that few are in memory at once."""

import operator
from collections.abc import Sequence
from functools import lru_cache, reduce
from pathlib import Path
from types import GenericAlias

import msgspec
import zstandard

from geltrun.model.events import Event
from geltrun.ops.history.node_logs import NodeLog, SelectedEvent

MAX_RESIDENT_EVENTS = 16  # of one type


class SpilledLog(NodeLog):
    def __init__(self, log: NodeLog, path: Path) -> None:
        """Write ``log``, whose events must hold no arrays, to the new file at ``path``."""
        self.event_counts, self.last_records = log.event_counts, log.last_records
        self.clock_corrections, self._path = log.clock_corrections, path
        self._resident_log = NodeLog([e for e in log.events if self._is_resident(type(e))])
        path.write_bytes(zstandard.compress(msgspec.msgpack.encode(log.events), level=1))

    @property
    def events(self) -> Sequence[Event]:
        return self._load_log().events

    def select_events(self, *event_types: type[SelectedEvent]) -> list[SelectedEvent]:
        log = self._resident_log if all(map(self._is_resident, event_types)) else self._load_log()
        return log.select_events(*event_types)

    def _is_resident(self, event_type: type[Event]) -> bool:
        return self.event_counts[event_type] <= MAX_RESIDENT_EVENTS

    def _load_log(self) -> NodeLog:
        return _read_log(self._path, frozenset(self.event_counts))


@lru_cache(maxsize=2)  # a check compares a router's log with its controller's, or a reference
def _read_log(path: Path, event_types: frozenset[type[Event]]) -> NodeLog:
    return NodeLog(_get_decoder(event_types).decode(zstandard.decompress(path.read_bytes())))


@lru_cache
def _get_decoder(event_types: frozenset[type[Event]]) -> msgspec.msgpack.Decoder[list[Event]]:
    return msgspec.msgpack.Decoder(GenericAlias(list, reduce(operator.or_, event_types, Event)))
