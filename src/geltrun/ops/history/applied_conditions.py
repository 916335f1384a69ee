"""Which of the scenario's conditions each router had, since a stopped replayer sends none."""

import itertools
import math
from collections.abc import Iterator
from typing import NamedTuple

from geltrun.model.events import ConditionsApplied, DriverStarted, Event, LogGap, RouterStarted
from geltrun.ops.history.interruptions import subtract_gaps
from geltrun.ops.history.node_logs import NodeLog

MAX_CONDITIONS_DELAY_S = 0.25  # conditions that are applied no later count as on schedule


class ConditionsPeriod(NamedTuple):
    start_s: float
    end_s: float
    effective_at_s: float  # of the conditions in force; -inf without traffic or scheduled faults


def list_driver_periods(log: NodeLog) -> list[LogGap]:
    """A router has a driver from a start with one until a start with the emulated data plane."""
    if not log.event_counts[DriverStarted]:
        return []
    times_s: list[float] = []  # of alternating starts and ends
    started_at_s = None  # of a process that has not yet logged which data plane it has
    for event in log.select_events(ConditionsApplied, DriverStarted, RouterStarted):
        if isinstance(event, RouterStarted):
            started_at_s = started_at_s if event.is_erasure else event.time_s
            continue
        if isinstance(event, DriverStarted) == (len(times_s) % 2 == 0):
            times_s.append(event.time_s if started_at_s is None else started_at_s)
        started_at_s = None
    return list(map(LogGap, [*times_s[1::2], math.inf], times_s[::2]))


def list_conditions_periods(log: NodeLog) -> Iterator[ConditionsPeriod]:
    """The schedule applies outside these: the router was down, or its log does not say."""
    for period in list_driver_periods(log):
        yield ConditionsPeriod(period.since_s, period.time_s, -math.inf)
    if not log.event_counts[ConditionsApplied]:
        return
    records = log.select_events(ConditionsApplied, RouterStarted, LogGap)
    records = [e for e in records if not (isinstance(e, RouterStarted) and e.is_erasure)]
    for record, following in itertools.pairwise([*records, Event(math.inf)]):
        start_s, end_s = _get_change_time(record), _get_change_time(following)
        if isinstance(record, ConditionsApplied) and start_s < end_s:
            yield ConditionsPeriod(start_s, end_s, record.effective_at_s)


def _get_change_time(event: Event) -> float:
    if isinstance(event, ConditionsApplied):
        is_on_schedule = abs(event.time_s - event.effective_at_s) <= MAX_CONDITIONS_DELAY_S
        return event.effective_at_s if is_on_schedule else event.time_s
    return event.since_s if isinstance(event, LogGap) else event.time_s


def list_applied_periods(log: NodeLog, scheduled: LogGap, outages: list[LogGap]) -> list[LogGap]:
    """Return when a router had the ``scheduled`` fault. In its ``outages`` the schedule applies."""
    logged = [
        (period, has_fault)
        for start_s, end_s, effective_at_s in list_conditions_periods(log)
        if (has_fault := scheduled.since_s <= effective_at_s < scheduled.time_s)
        or (start_s < scheduled.time_s and scheduled.since_s < end_s)
        for period in subtract_gaps(LogGap(end_s, start_s), outages)
    ]
    unlogged = subtract_gaps(scheduled, (period for period, _ in logged))
    return unlogged + [period for period, has_fault in logged if has_fault]
