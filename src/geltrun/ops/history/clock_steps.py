"""Move the records that a router logged on a wrong clock to the clock that it later adopted."""

import itertools
from collections.abc import Iterable, Iterator

import msgspec

from geltrun.model.events import ClockStepped, Event, LinkLoadChanged, PlanAccepted, RouterStarted
from geltrun.model.settings import ClusterSettings

# The seconds to add from a RouterStarted or ClockStepped event until the next of either type.
ClockCorrections = dict[Event, float]


def find_clock_corrections(events: Iterable[Event]) -> ClockCorrections:
    """A router accepts a plan only on a confirmed clock, so a step before its first corrects it.

    Later steps are those of release 0.3's wall clock. One is undone if the next one reverses it.
    """
    corrections: ClockCorrections = {}
    unconfirmed: list[Event] = []  # a start and its steps, or else the last step
    for event in events:
        if isinstance(event, RouterStarted | PlanAccepted):
            unconfirmed = [event] if isinstance(event, RouterStarted) else []
        elif isinstance(event, ClockStepped):
            match unconfirmed:
                case [RouterStarted(), *_]:
                    for earlier in unconfirmed:
                        corrections[earlier] = corrections.get(earlier, 0.0) + event.step_s
                    unconfirmed.append(event)
                case [ClockStepped(step_s=step_s)] if (
                    abs(step_s + event.step_s) <= ClusterSettings.clock_error_s
                ):
                    corrections[unconfirmed.pop()] = -step_s
                case _:
                    unconfirmed = [event]
    return corrections


def correct_times(events: Iterable[Event], corrections: ClockCorrections) -> Iterator[Event]:
    """``events`` must include the router's starts and clock steps."""
    step_s = 0.0
    for event, following in itertools.pairwise(itertools.chain(events, [Event(0.0)])):
        if isinstance(event, RouterStarted | ClockStepped):
            step_s = corrections.get(event, 0.0)
        elif isinstance(event, LinkLoadChanged) and isinstance(following, RouterStarted):
            step_s = corrections.get(following, 0.0)  # the data plane starts first
        yield msgspec.structs.replace(event, time_s=event.time_s + step_s) if step_s else event
