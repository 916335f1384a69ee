"""The directions and the times that the page opens for a report's figures, which lack them."""

from dataclasses import dataclass

import numpy as np

from geltrun.ops.inspection.recording import Recording
from geltrun.ops.web.reports import RunFigures

SAMPLES_PER_CYCLE = 8


@dataclass(frozen=True)
class EventPeriod:
    """As in a ``TimelineEntry``."""

    start: str
    end: str
    start_cycle: float
    end_cycle: float


def find_worst_link(report: RunFigures, recording: Recording) -> tuple[str, str] | None:
    """Return the link with the highest peak, in the direction that is busier in that cycle."""
    topology, settings = recording.history.network.topology, recording.settings
    if not (report.cycles and 0 < len(report.link_peak_utilization) <= topology.link_count):
        return None
    arcs = np.sort(topology.link_arcs[np.argmax(report.link_peak_utilization)])
    cycle = int(max(report.cycles, key=lambda each: each.max_utilization or 0.0).cycle)
    period_s = settings.get_cycle_start(cycle), settings.compute_settled_time(cycle)
    times_s = np.linspace(*period_s, SAMPLES_PER_CYCLE).tolist()
    peak = np.zeros(2)
    for snapshot in recording.read_snapshots(times_s, has_routers=False):
        if arcs[1] < snapshot.topology.arc_count:
            peak = np.fmax(peak, snapshot.utilization[arcs])
    return topology.get_arc_routers(arcs[peak.argmax()])


def list_event_periods(report: RunFigures, recording: Recording) -> list[EventPeriod]:
    """Return the time in which the report measures the cost of each of its ``network_events``."""
    settings, format_time, periods = recording.settings, recording.calendar.format_time, []
    for event in report.network_events:
        start_s = settings.get_time(event["cycle"], event["offset_s"])
        end_s = start_s + event["window_s"]
        cycles = settings.to_cycles(start_s), settings.to_cycles(end_s)
        periods.append(EventPeriod(format_time(start_s), format_time(end_s), *cycles))
    return periods
