"""Move the records that a node logged on a wrong clock to the clock that it later adopted."""

import itertools
import math
from collections.abc import Iterable, Iterator, Sequence

import msgspec

from geltrun.model.events import (
    ClockStepped,
    ControllerStarted,
    Event,
    Heartbeat,
    LinkLoadChanged,
    LogGap,
    PlanAccepted,
    PlanAcknowledged,
    RouterStarted,
    TimerDelayed,
)
from geltrun.model.settings import ClusterSettings

# The seconds to add from a node's start or clock step until the next of either.
ClockCorrections = dict[Event, float]
CORRECTED_TYPES = RouterStarted, ControllerStarted, ClockStepped
# A standby logs nothing that confirms its clock. A later step forward follows a stop of that clock.
MAX_CONTROLLER_CORRECTION_DELAY_S = 60.0
MAX_ORDER_ERROR_S = 10.0  # between the records of consecutive processes with right clocks


def find_clock_corrections(events: Iterable[Event]) -> ClockCorrections:
    processes = _split_by_process(events)
    corrections: ClockCorrections = {}
    has_node_clock = any(isinstance(e, Heartbeat) for e in itertools.chain(*processes))
    previous_s = -math.inf
    for records in processes:
        corrections |= _find_step_corrections(records)
        if has_node_clock:
            _add_group_corrections(records, corrections, previous_s)
        last_record = list(correct_times(records, corrections))[-1] if corrections else records[-1]
        previous_s = last_record.time_s
    return corrections | _find_order_corrections(processes, corrections)


def _split_by_process(events: Iterable[Event]) -> list[list[Event]]:
    """Neither a router's erasure nor a controller's start after a clock step is a new process."""
    processes: list[list[Event]] = []
    for event in events:
        is_start = isinstance(event, RouterStarted) and not event.is_erasure
        if isinstance(event, ControllerStarted) and processes:
            is_start = not isinstance(processes[-1][-1], ClockStepped)
        if is_start or not processes:
            processes.append([event])
        elif not isinstance(event, LogGap):
            processes[-1].append(event)
    return processes


def _find_step_corrections(records: Sequence[Event]) -> ClockCorrections:
    """A step before the first plan corrects the start.

    A later one is undone if the next one reverses it: a controller followed its routers to a wrong
    time and back, or a node of release 0.3 its wall clock.
    """
    corrections: ClockCorrections = {}
    start, last_step = records[0], None
    is_confirmed = not isinstance(start, RouterStarted | ControllerStarted)
    unconfirmed: list[Event] = []
    for event in records:
        is_confirmed |= isinstance(event, PlanAccepted | PlanAcknowledged)
        if isinstance(event, ClockStepped):
            uptime_s = event.time_s - event.step_s - start.time_s - corrections.get(start, 0.0)
            if isinstance(start, ControllerStarted) and event.step_s > 0:
                is_confirmed |= uptime_s > MAX_CONTROLLER_CORRECTION_DELAY_S
            if not is_confirmed:
                for earlier in unconfirmed:
                    corrections[earlier] = corrections.get(earlier, 0.0) + event.step_s
            elif (
                last_step and abs(last_step.step_s + event.step_s) <= ClusterSettings.clock_error_s
            ):
                # A controller logs a start after each step.
                stepped = unconfirmed[unconfirmed.index(last_step) :]
                corrections |= dict.fromkeys(stepped, -last_step.step_s)
                last_step = None
            else:
                last_step = event
        elif isinstance(event, PlanAccepted):
            last_step = None
        if isinstance(event, CORRECTED_TYPES):
            unconfirmed.append(event)
    return corrections


def _add_group_corrections(
    records: Sequence[Event], corrections: ClockCorrections, previous_s: float
) -> None:
    """A group without a time source installs plans on a wrong clock, and steps only afterwards.

    A right node clock never steps back, except after a jump. It steps forward after a stop, so such
    a step corrects only a start that precedes ``previous_s``, the last record of the last process.
    """
    tolerance_s = ClusterSettings.clock_error_s
    affected: list[Event] = []  # the starts and steps that share the present error
    max_delay_s = 0.0
    for event in records:
        if isinstance(event, TimerDelayed):
            max_delay_s = max(max_delay_s, event.time_s - event.due_at_s)
        if isinstance(event, ClockStepped) and affected:
            # What the step changes of the corrected times; 0 if ``corrections`` account for it.
            step_s = event.step_s + corrections.get(event, 0.0) - corrections.get(affected[-1], 0.0)
            lag_s = previous_s - records[0].time_s - corrections.get(records[0], 0.0)
            is_ahead = step_s < -tolerance_s and max_delay_s < -step_s - tolerance_s
            if is_ahead or MAX_ORDER_ERROR_S < lag_s < step_s + MAX_ORDER_ERROR_S:
                corrections |= {each: corrections.get(each, 0.0) + step_s for each in affected}
            elif abs(step_s) > tolerance_s:
                affected = []
        if isinstance(event, CORRECTED_TYPES):
            affected.append(event)


def _find_order_corrections(
    processes: Sequence[Sequence[Event]], step_corrections: ClockCorrections
) -> ClockCorrections:
    """A process that exited before it could correct its clock follows the one before it."""
    corrections: ClockCorrections = {}
    pending: list[Sequence[Event]] = []
    confirmed_at_s = previous_s = -math.inf
    for records in [*processes, [ClockStepped(math.inf, 0.0)]]:
        if not any(isinstance(e, PlanAccepted | PlanAcknowledged | ClockStepped) for e in records):
            pending.append(records)
            continue
        until_s = records[0].time_s + step_corrections.get(records[0], 0.0)
        for each in pending if confirmed_at_s > -math.inf else ():
            start_s, step_s = each[0].time_s, 0.0
            if not confirmed_at_s - MAX_ORDER_ERROR_S < start_s < until_s + MAX_ORDER_ERROR_S:
                step_s = previous_s - start_s
                corrections |= {e: step_s for e in each if isinstance(e, CORRECTED_TYPES)}
            previous_s = each[-1].time_s + step_s
        pending, confirmed_at_s, previous_s = [], records[-1].time_s, records[-1].time_s
    return corrections


def correct_times(events: Iterable[Event], corrections: ClockCorrections) -> Iterator[Event]:
    """``events`` must include the node's starts and clock steps."""
    step_s = 0.0
    for event, following in itertools.pairwise(itertools.chain(events, [Event(0.0)])):
        if isinstance(event, CORRECTED_TYPES):
            step_s = corrections.get(event, 0.0)
        elif isinstance(event, LinkLoadChanged) and isinstance(following, RouterStarted):
            step_s = corrections.get(following, 0.0)  # the data plane starts first
        if step_s and isinstance(event, TimerDelayed):
            yield TimerDelayed(event.time_s + step_s, event.due_at_s + step_s)
        else:
            yield msgspec.structs.replace(event, time_s=event.time_s + step_s) if step_s else event
