"""The drains and freezes in force, from the routers' logs."""

import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

from geltrun.model.events import IntentChanged
from geltrun.ops.history.node_logs import NodeLogs


class LoggedIntent(NamedTuple):
    since_s: float
    links: frozenset[int] = frozenset()  # drained
    sites: frozenset[int] = frozenset()  # drained
    frozen_slices: frozenset[int] = frozenset()

    @classmethod
    def from_event(cls, event: IntentChanged) -> "LoggedIntent":
        targets = event.drained_links, event.drained_sites, event.frozen_slices
        return cls(event.time_s, *map(frozenset, targets))


NO_INTENT = LoggedIntent(-math.inf)


def list_intent_changes(logs: NodeLogs) -> list[LoggedIntent]:
    """A drain or a freeze starts or ends when the first router learns so."""
    records = [
        (LoggedIntent.from_event(event), writer)
        for writer, log in logs.by_writer.items()
        for event in log.select_events(IntentChanged)
    ]
    changes = [NO_INTENT]
    known: dict[str, LoggedIntent] = defaultdict(lambda: NO_INTENT)  # by writer
    for record, writer in sorted(records, key=lambda each: each[0].since_s):
        targets = tuple(
            (current - (old - new)) | (new - old)
            for current, old, new in zip(
                changes[-1][1:], known[writer][1:], record[1:], strict=True
            )
        )
        known[writer] = record
        if targets != changes[-1][1:]:
            changes.append(LoggedIntent(record.since_s, *targets))
    return changes


def find_intent(changes: Sequence[LoggedIntent], time_s: float) -> LoggedIntent:
    return changes[bisect_right(changes, time_s, key=lambda each: each.since_s) - 1]
