"""The drains and freezes in force, from the routers' logs."""

import math
from bisect import bisect_right
from collections.abc import Collection, Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from geltrun.model.events import IntentChanged, LogGap, RouterStarted
from geltrun.model.link_state import LinkState
from geltrun.model.topology import Topology
from geltrun.ops.history.node_logs import NodeLog, NodeLogs


class LoggedIntent(NamedTuple):
    since_s: float
    links: frozenset[int] = frozenset()  # drained
    sites: frozenset[int] = frozenset()  # drained
    frozen_slices: frozenset[int] = frozenset()
    withdrawn_routers: frozenset[int] = frozenset()  # see ``IntentChanged``

    @classmethod
    def from_event(cls, event: IntentChanged) -> "LoggedIntent":
        targets = event.drained_links, event.drained_sites, event.frozen_slices
        return cls(event.time_s, *map(frozenset, (*targets, event.withdrawn_routers)))

    def build_link_state(self, topology: Topology, down_links: Collection[int] = ()) -> LinkState:
        """Logs before format 5 lack the kind of a drain. That of a site covers all its routers."""
        is_drained = np.isin(np.arange(topology.router_count), list(self.sites))
        is_withdrawn = is_drained & topology.find_sites_with(~is_drained)[topology.router_site]
        drained_routers = frozenset(np.flatnonzero(is_drained).tolist())
        withdrawn_routers = self.withdrawn_routers.union(np.flatnonzero(is_withdrawn).tolist())
        return LinkState(
            frozenset(down_links),
            self.links.intersection(range(topology.link_count)),
            drained_routers,
            withdrawn_routers=withdrawn_routers & drained_routers,
        )


NO_INTENT = LoggedIntent(-math.inf)


def list_intent_changes(logs: NodeLogs) -> list[LoggedIntent]:
    """A drain or a freeze starts or ends when the first router learns so.

    What a router loads from its store is no news, and may be outdated. It counts only once every
    router knows the same, as after a restore of them all.
    """
    records = [
        (intent, writer, is_stored)
        for writer, log in logs.by_writer.items()
        for intent, is_stored in _list_known_intents(log)
    ]
    changes = [NO_INTENT]
    known = {writer: NO_INTENT[1:] for _, writer, _ in records}
    for record, writer, is_stored in sorted(records, key=lambda each: each[0].since_s):
        targets = tuple(
            (current - (old - new)) | (new - old)
            for current, old, new in zip(changes[-1][1:], known[writer], record[1:], strict=True)
        )
        known[writer] = record[1:]
        if is_stored:
            is_unanimous = all(each == record[1:] for each in known.values())
            targets = record[1:] if is_unanimous else changes[-1][1:]
        if targets != changes[-1][1:]:
            changes.append(LoggedIntent(record.since_s, *targets))
    return changes


def list_drain_periods(logs: NodeLogs, router: int) -> list[LogGap]:
    """Return when ``router`` was drained, in parts that may be adjacent."""
    changes = pairwise([*list_intent_changes(logs), LoggedIntent(math.inf)])
    return [LogGap(end.since_s, start.since_s) for start, end in changes if router in start.sites]


def _list_known_intents(log: NodeLog) -> list[tuple[LoggedIntent, bool]]:
    """Return what a router knew over time, and whether it had just loaded that from its store."""
    intents: list[tuple[LoggedIntent, bool]] = []
    for event in log.select_events(IntentChanged, RouterStarted):
        start = LoggedIntent(event.time_s), True
        if isinstance(event, IntentChanged):
            if is_stored := intents[-1:] == [start]:
                intents.pop()
            intents.append((LoggedIntent.from_event(event), is_stored))
        elif isinstance(event, RouterStarted) and not event.is_erasure:
            intents.append(start)
    return intents


def find_intent(changes: Sequence[LoggedIntent], time_s: float) -> LoggedIntent:
    return changes[bisect_right(changes, time_s, key=lambda each: each.since_s) - 1]
