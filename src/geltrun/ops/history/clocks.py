"""Correct routers' timestamps for clock offsets, using the order in which messages travel.

A plan is accepted after it is sent and before it is acknowledged, and each log is in true order.
As with Lamport clocks, a record is delayed to the latest timestamp among those that precede it.

1. Timestamps that contradict no message stay as recorded.
2. A shrink step stays before the grow step that waited for it. Slices have separate budgets, so
   their relative order is free.
3. If every clock is within the tolerated error of true time, so is every corrected timestamp, since
   it is a reading taken no later than the record. This holds even if clocks step.
"""

import itertools
import math
from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from geltrun.model.events import ClockStepped, Event, PlanAccepted, PlanAcknowledged, PlanSent
from geltrun.ops.history.node_logs import ForwardingState, NodeLog

PlanKey = tuple[int, int]  # election ID, version


class Alignment(NamedTuple):
    states: dict[int, list[ForwardingState]]  # by site, on a common clock and ascending in time
    has_offsets: bool  # some timestamp was corrected


def align_forwarding_states(
    controller_log: NodeLog, router_logs: dict[int, NodeLog], clock_error_s: float
) -> Alignment:
    """Align the logs of one slice."""
    routers = {site: _RouterClock(log, clock_error_s) for site, log in router_logs.items()}
    now_s, has_offsets = -math.inf, False
    for time_s, event in _list_timed_events(controller_log, clock_error_s):
        now_s = max(now_s, time_s)
        if isinstance(event, PlanSent | PlanAcknowledged) and event.headend in routers:
            router, key = routers[event.headend], (event.election_id, event.version)
            if isinstance(event, PlanSent):
                router.sent_at_s.setdefault(key, now_s)
            elif key in router.unread_keys:
                now_s = max(now_s, router.read_until_accepted(key))
        has_offsets |= now_s != event.time_s
    for router in routers.values():
        router.read_until_accepted(None)
        has_offsets |= router.has_offset
    return Alignment({site: router.states for site, router in routers.items()}, has_offsets)


class _RouterClock:
    def __init__(self, log: NodeLog, clock_error_s: float) -> None:
        self.sent_at_s: dict[PlanKey, float] = {}
        self.unread_keys = {(e.election_id, e.version) for e in log.select_events(PlanAccepted)}
        self.states: list[ForwardingState] = []
        self.has_offset = False
        self._events = iter(_list_timed_events(log, clock_error_s))
        self._now_s = -math.inf

    def read_until_accepted(self, last_key: PlanKey | None) -> float:
        """Correct the log up to that plan, or to its end. Return the last corrected time."""
        for time_s, event in self._events:
            self._now_s = max(self._now_s, time_s)
            if isinstance(event, ForwardingState):
                self.states.append(msgspec.structs.replace(event, time_s=self._now_s))
            elif isinstance(event, PlanAccepted):
                key = event.election_id, event.version
                self.unread_keys.discard(key)
                self._now_s = max(self._now_s, self.sent_at_s.get(key, -math.inf))
                self.has_offset |= self._now_s != event.time_s
                if key == last_key:
                    break
        return self._now_s


def undo_clock_steps(events: Sequence[Event], clock_error_s: float) -> list[float]:
    """Return the time of each event of one log, without the steps that the next step reversed.

    A router accepts a plan only on a confirmed clock, so a step before one was a correction.
    """
    times_s = [event.time_s for event in events]
    step_index, step_s = 0, math.inf
    for index, event in enumerate(events):
        if isinstance(event, PlanAccepted):
            step_s = math.inf
        if not isinstance(event, ClockStepped):
            continue
        if abs(step_s + event.step_s) <= clock_error_s:
            times_s[step_index:index] = [time_s - step_s for time_s in times_s[step_index:index]]
            step_s = math.inf
        else:
            step_index, step_s = index, event.step_s
    return times_s


def _list_timed_events(log: NodeLog, clock_error_s: float) -> list[tuple[float, Event]]:
    """Cap the timestamps of a clock that was far ahead and stepped back; they would delay all."""
    times_s = undo_clock_steps(log.events, clock_error_s)
    later_times_s = reversed(list(itertools.accumulate(reversed(times_s), min)))
    return [
        (min(time_s, later_s + 2 * clock_error_s), event)
        for event, time_s, later_s in zip(log.events, times_s, later_times_s, strict=True)
    ]
