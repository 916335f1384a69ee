"""Correct routers' timestamps for clock offsets, using the order in which messages travel.

A plan is accepted after it is sent and before it is acknowledged, and each log is in true order.
As with Lamport clocks, a record is delayed to the latest timestamp among those that precede it.

1. Timestamps that contradict no message stay as recorded.
2. A shrink step stays before the grow step that waited for it. Slices have separate budgets, so
   their relative order is free.
3. If every clock is within the tolerated error of true time, so is every corrected timestamp, since
   it is a reading taken no later than the record. This holds even if clocks step.
"""

import math
from collections.abc import Iterator, Mapping
from typing import NamedTuple

import msgspec
import numpy as np

from geltrun.model.events import Event, PlanAccepted, PlanAcknowledged, PlanSent
from geltrun.ops.history.node_logs import ForwardingState, NodeLog, NodeLogs

PlanKey = tuple[int, int]  # election ID, version


class ClockAlignment(NamedTuple):
    # By router, then by the index of each forwarding state whose time on the common clock differs.
    corrected_s: dict[int, dict[int, float]]
    offset_times_s: set[int]  # the seconds in which a timestamp contradicted a message


class AlignedStates(Mapping[int, list[ForwardingState]]):
    """By router, the forwarding states on a common clock and ascending in time."""

    def __init__(self, logs: NodeLogs, corrected_s: Mapping[int, Mapping[int, float]]) -> None:
        self._logs = logs
        self.corrected_s = corrected_s

    def __getitem__(self, router: int) -> list[ForwardingState]:
        states = self._logs.get_router_log(router).select_events(ForwardingState)
        for index, time_s in self.corrected_s[router].items():
            states[index] = msgspec.structs.replace(states[index], time_s=time_s)
        return states

    def __iter__(self) -> Iterator[int]:
        return iter(sorted(self.corrected_s))

    def __len__(self) -> int:
        return len(self.corrected_s)


def align_forwarding_states(
    controller_log: NodeLog, router_logs: dict[int, NodeLog], clock_error_s: float
) -> ClockAlignment:
    """Align the logs of one slice."""
    routers = {
        router_index: _RouterClock(log, clock_error_s) for router_index, log in router_logs.items()
    }
    now_s, offset_times_s = -math.inf, set()
    # A controller that starts on a clock that is ahead must not delay its routers' records.
    for time_s, event in _date_events(controller_log, clock_error_s=0.0):
        now_s = max(now_s, time_s)
        if isinstance(event, PlanSent | PlanAcknowledged) and event.headend in routers:
            router, key = routers[event.headend], (event.election_id, event.version)
            if isinstance(event, PlanSent):
                router.sent_at_s.setdefault(key, now_s)
            elif key in router.unread_keys:
                now_s = max(now_s, router.read_until_accepted(key))
        if now_s != event.time_s:
            offset_times_s.add(int(now_s))
    for router in routers.values():
        router.read_until_accepted(None)
        offset_times_s |= router.offset_times_s
    return ClockAlignment(
        {router_index: router.corrected_s for router_index, router in routers.items()},
        offset_times_s,
    )


class _RouterClock:
    def __init__(self, log: NodeLog, clock_error_s: float) -> None:
        self.sent_at_s: dict[PlanKey, float] = {}
        self.unread_keys = {(e.election_id, e.version) for e in log.select_events(PlanAccepted)}
        self.corrected_s: dict[int, float] = {}
        self._state_count = 0
        self.offset_times_s: set[int] = set()
        self._events = _date_events(log, clock_error_s)
        self._now_s = -math.inf

    def read_until_accepted(self, last_key: PlanKey | None) -> float:
        """Correct the log up to that plan, or to its end. Return the last corrected time."""
        for time_s, event in self._events:
            self._now_s = max(self._now_s, time_s)
            if isinstance(event, ForwardingState):
                if self._now_s != event.time_s:
                    self.corrected_s[self._state_count] = self._now_s
                self._state_count += 1
            elif isinstance(event, PlanAccepted):
                key = event.election_id, event.version
                self.unread_keys.discard(key)
                self._now_s = max(self._now_s, self.sent_at_s.get(key, -math.inf))
                if self._now_s != event.time_s:
                    self.offset_times_s.add(int(self._now_s))
                if key == last_key:
                    break
        return self._now_s


def _date_events(log: NodeLog, clock_error_s: float) -> Iterator[tuple[float, Event]]:
    """Cap the timestamps of a clock that was far ahead and stepped back; they would delay all."""
    events = log.events
    time_s = np.array([event.time_s for event in events])
    later_s = np.minimum.accumulate(time_s[::-1])[::-1]
    return zip(np.minimum(time_s, later_s + 2 * clock_error_s).tolist(), events, strict=True)
